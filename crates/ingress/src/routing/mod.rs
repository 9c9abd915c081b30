//! Chooses the node that runs a request's handler. No node tells another what it runs, and the leader has no part.
//!
//! | Module | Decides |
//! | --- | --- |
//! | `homes` | Which few nodes may run a function |
//! | `traffic` | How many of them its traffic needs |
//! | `delays` | Which nodes lag behind their region |
//! | `plan` | In which order they are asked, and what may be asked of each |
//! | `offer` | The question, and how a node answers it |
//! | `search` | When to ask the next |
//! | `withdrawal` | When a lagging node tells its load balancer |
//!
//! A start costs as much as fifty requests. So slowness alone never obliges a node to start a function: that would
//! slow it in turn, and its own functions would then start on yet more nodes. journal/where-a-handler-runs.md has the trace.

mod delays;
mod homes;
mod offer;
mod plan;
mod search;
mod traffic;
mod withdrawal;

use std::{sync::Arc, time::Duration};

use leasehold_member::Member;
use leasehold_peer::{Peers, Shunned};
use leasehold_runtime::Runtimes;

use self::delays::Delays;
pub(crate) use self::{
    offer::{ASK_TIMEOUT, READY_PATH, ready},
    traffic::{Rate, Traffic},
};

/// How long a node that didn't answer is passed over.
const SHUNNED: Duration = Duration::from_secs(3);

pub(crate) struct Routing {
    member: Member,
    runtimes: Runtimes,
    peers: Peers,
    delays: Delays,
    pub traffic: Traffic,
    pub shunned: Shunned,
}

impl Routing {
    pub fn start(member: Member, runtimes: Runtimes, peers: Peers) -> Arc<Self> {
        let (delays, traffic, shunned) = (Delays::default(), Traffic::default(), Shunned::new(SHUNNED));
        let routing = Arc::new(Self { member, runtimes, peers, delays, traffic, shunned });
        tokio::spawn(withdrawal::run(Arc::downgrade(&routing)));
        routing
    }
}

fn off(what: &str) -> bool {
    static OFF: std::sync::LazyLock<String> = std::sync::LazyLock::new(|| std::env::var("ROUTING_OFF").unwrap_or_default());
    OFF.contains(what)
}
