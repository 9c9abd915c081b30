//! Lets a leader that has lost the store show that it has no successor.
//!
//! To the leader, an outage of the store looks just like a cut with the store and a standby on the other side.
//! That standby takes over and confirms changes, which the nodes on this side would miss. So standbys make
//! themselves known, and the leader speaks for the catalog only if none of them has seen a later term.

use std::{collections::BTreeMap, time::Duration};

use futures::future::try_join_all;
use leasehold_control::{
    term::Term,
    timing::{LEASE, RENEW_EVERY},
    wire::{Reply, Request},
};
use leasehold_model::{Address, Tick, Transport, record::Record};

use super::{Shared, leadership::Leadership};

/// A standby that is silent for this long, while the leader's log grows, is taken to have stopped.
const MEMORY: Duration = Duration::from_secs(10);

/// When each was last heard.
#[derive(Default)]
pub(super) struct Standbys(BTreeMap<Address, Tick>);

impl Standbys {
    pub fn hear(&mut self, now: Tick, standby: Address) {
        self.0.insert(standby, now);
    }

    /// For when a slot has been saved. At any other time, a silent standby may be the successor.
    pub fn forget_silent(&mut self, now: Tick) {
        self.0.retain(|_, heard| now - *heard < MEMORY);
    }
}

/// Tells each leader, for as long as it leads, that this coordinator stands by.
pub(super) async fn report(shared: &Shared) -> ! {
    let Shared { env, transport, config, latest, .. } = shared;
    let message = Request::StandsBy(config.address.clone()).encode();
    loop {
        let leader = latest.lock().1.clone();
        if let Some(leader) = leader {
            _ = env.timeout(LEASE, transport.call(&leader, message.clone())).await;
        }
        env.sleep(RENEW_EVERY).await;
    }
}

impl Leadership {
    /// The last change to the catalog that can have been confirmed, if no later term can have confirmed another.
    pub async fn last_change(&self, transport: &dyn Transport) -> Reply {
        // A leader that has lost most nodes is the likeliest to have been replaced by one that it doesn't know.
        let ((version, hears_half), slot) =
            self.decide(|leader, now| (leader.state().catalog_version, leader.hears_half(now)));
        let version = version.min(self.feed.borrow().version);
        let standbys = Vec::from_iter(self.core.lock().standbys.0.keys().cloned());
        let agree = standbys.iter().map(|standby| is_latest(transport, standby, self.claim.term));
        tokio::select! {
            biased;
            saved = self.saved(slot) => saved.map_or(Reply::NotLeader, |()| Reply::LastChange(version)),
            Ok(_) = try_join_all(agree), if hears_half => Reply::LastChange(version),
            () = self.env.sleep(LEASE) => Reply::NotYet,
        }
    }
}

async fn is_latest(transport: &dyn Transport, standby: &Address, term: Term) -> Result<(), ()> {
    let answer = transport.call(standby, Request::IsLatest(term).encode()).await.map_err(drop)?;
    matches!(Reply::decode(&answer), Ok(Reply::Done)).then_some(()).ok_or(())
}
