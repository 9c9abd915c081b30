//! A coordinator process: it stands by, wins a term, leads until it is deposed, and stands by again.
//!
//! Coordinators keep nothing on disk. The bucket elects the leader, fences the last one and holds
//! the state, so one coordinator is a whole quorum. The calls that they make only save time.

mod answer;
mod duties;
mod election;
mod feed;
mod pulse;
mod recover;
mod reign;
pub(crate) mod stored;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use leasehold_bucket::Buckets;
use leasehold_model::{Address, Env, Task, Transport, record::Record};
use tokio::sync::watch;

pub use self::recover::{Saved, Unread, Unrecoverable, read_saved};
use self::{election::Standby, reign::Reign};
use crate::{
    member::until,
    wire::{Reply, Request},
};

#[derive(Clone, Debug)]
pub struct CoordinatorConfig {
    /// Where nodes reach this coordinator.
    pub address: Address,
    /// The state is written whole after this many slots, which bounds what a successor reads.
    pub snapshot_slots: u64,
    /// How often files that nothing refers to are deleted, at most.
    pub sweep_every: Duration,
}

impl CoordinatorConfig {
    pub fn new(address: Address) -> Self {
        Self { address, snapshot_slots: 128, sweep_every: Duration::from_secs(30) }
    }
}

struct Shared {
    env: Env,
    buckets: Buckets,
    transport: Arc<dyn Transport>,
    config: CoordinatorConfig,
    reign: watch::Sender<Option<Arc<Reign>>>,
    stopping: watch::Sender<bool>,
    stopped: watch::Sender<bool>,
}

/// It stops, as if it had crashed, once every clone is dropped.
#[derive(Clone)]
pub struct Coordinator {
    shared: Arc<Shared>,
    _task: Arc<Task<()>>,
}

impl Coordinator {
    pub fn start(
        env: Env,
        buckets: Buckets,
        transport: Arc<dyn Transport>,
        config: CoordinatorConfig,
    ) -> Self {
        let (reign, stopping, stopped) = Default::default();
        let shared =
            Arc::new(Shared { env: env.clone(), buckets, transport, config, reign, stopping, stopped });
        Self { _task: Arc::new(env.task(run(shared.clone()))), shared }
    }

    /// The term that it leads, or believes that it does.
    pub fn leading(&self) -> Option<u64> {
        self.shared.reign.borrow().as_ref().map(|reign| reign.claim.term.0)
    }

    /// Answers a control message from a node.
    pub async fn handle(&self, message: Bytes) -> Bytes {
        let reign = self.shared.reign.borrow().clone();
        let reply = match (Request::decode(&message), reign) {
            (Ok(request), Some(reign)) => reign.answer(request).await,
            (Ok(_), None) => Reply::NotLeader,
            (Err(error), _) => Reply::Unreadable(error.to_string()),
        };
        reply.encode()
    }

    /// Resigns if it leads, so that a successor need not wait, and stands no more.
    pub async fn stop(&self) {
        self.shared.stopping.send_replace(true);
        let stopped = until(&self.shared.stopped, |stopped| *stopped);
        let _ = self.shared.env.timeout(Duration::from_secs(2), stopped).await;
    }
}

async fn run(shared: Arc<Shared>) {
    let mut standby = Standby::new(&shared);
    loop {
        let claim = tokio::select! {
            biased;
            () = until(&shared.stopping, |stopping| *stopping) => break,
            claim = standby.win() => claim,
        };
        reign::lead(&shared, &claim).await;
    }
    shared.stopped.send_replace(true);
}
