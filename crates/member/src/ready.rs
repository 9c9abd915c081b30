//! Says whether requests that are sent to this node will be served, for load balancers.
//!
//! A node needs neither shards nor the store for that: it can route to the owners. A fault that every node
//! shares, such as a dead peer or an outage of the store or of the coordinators, must leave them all
//! ready, since there is no better node to send requests to.

use std::{sync::atomic::Ordering, time::Duration};

use leasehold_control::{
    EXPIRY, Standing,
    timing::{RENEW_EVERY, SUSPICION},
    wire::{Defect, Intent},
};
use leasehold_model::{Incarnation, ShardId};
use leasehold_storage::Storage;
use tokio::time::Instant;

use super::{Member, Shared, View};

/// The rounds of pings in which a leader drains a node that has joined on the wrong side of a cut, with time to spare.
const ROUNDS_TO_A_VERDICT: u32 = 16;

/// How long a node with no memory stays unready once a peer has had some. Its next cold request then asks again.
const DEFERS_FOR: Duration = Duration::from_secs(10);

impl Member {
    /// A process needs a folder for its sockets too.
    pub fn can_start_processes(&self) -> bool {
        !self.has_bad_disk() && !self.shared.defects.borrow().contains(&Defect::NoStarts)
    }

    /// Notes that a peer with memory to spare has taken a request, while this node has long had no memory for any process.
    pub fn defer_to_peers(&self) {
        *self.shared.deferred_at.lock() = Some(Instant::now());
    }

    /// Says whether the node is so much slower than its peers that its load balancer should pass it over.
    pub fn set_lagging(&self, is_lagging: bool) {
        self.shared.is_lagging.store(is_lagging, Ordering::Relaxed);
    }

    pub fn is_draining(&self) -> bool {
        *self.shared.wish.borrow() != Intent::Serve
    }

    /// Whether it is giving its shards up for a fault, so that nothing should go on running here.
    pub fn is_unfit(&self) -> bool {
        let is_sidelined = |View { map, local, .. }: &View| {
            local.as_ref().is_some_and(|(me, _)| map.standing(*me) == Some(Standing::Sidelined))
        };
        self.shared.is_hurried.load(Ordering::Relaxed)
            || self.has_bad_disk()
            || is_sidelined(&self.shared.view.borrow())
    }

    /// The time since a renewal was granted. A leader that can't save its log is still heard, but grants nothing.
    pub fn unrenewed_for(&self) -> Duration {
        self.shared.link.unanswered_for()
    }

    /// Whether it can serve the functions that are warm here, as one with no memory for more still can.
    pub fn is_ready(&self) -> bool {
        self.fitness().is_ok()
    }

    /// An error says why a load balancer should send requests elsewhere.
    pub fn readiness(&self) -> Result<(), &'static str> {
        self.fitness()?;
        if self.shared.is_lagging.load(Ordering::Relaxed) {
            return Err("far slower than its peers");
        }
        match self.shared.deferred_at.lock().is_some_and(|at| at.elapsed() < DEFERS_FOR) {
            true => Err("out of memory for processes"),
            false => Ok(()),
        }
    }

    fn fitness(&self) -> Result<(), &'static str> {
        let shared = &self.shared;
        if self.is_draining() {
            return Err("draining");
        }
        if shared.is_too_old.load(Ordering::Relaxed) {
            return Err("too old for the cluster's format");
        }
        if !shared.has_joined.load(Ordering::Relaxed) {
            return Err("joining");
        }
        let view = shared.view.borrow().clone();
        if shared.has_lost_a_cut(&view) {
            return Err("cut off from nodes that serve");
        }
        // The leader sidelines only a few nodes for a defect, so one that all share leaves the rest ready.
        if shared.defects.borrow().contains(&Defect::NoStarts) && !is_serving(&view) {
            return Err("unable to start processes");
        }
        if shared.link.unheard_for() >= EXPIRY {
            if shared.peers.most_neighbours_are_silent() {
                return Err("cut off from the coordinators and from its peers");
            }
            if view.local.as_ref().is_some_and(|(_, storage)| storage.health().failing_for >= Some(EXPIRY)) {
                return Err("cut off from the coordinators and from the store");
            }
        }
        if self.has_no_witness() {
            return Err("cut off from the store, and from every leader that could speak for it");
        }
        Ok(())
    }

    /// Whether its shards may as well stay with it, if it is cut off from the leader.
    pub(super) fn is_well(&self) -> bool {
        let is_saving = |(_, storage): (_, Storage)| storage.health().failing_for < Some(RENEW_EVERY);
        self.incarnation().is_some_and(is_saving)
            && self.shared.defects.borrow().is_empty()
            && !self.shared.peers.most_neighbours_are_silent()
            && self.is_ready()
    }

    /// For work that is saved in `shard` as this incarnation's, which no heir may take up while it lives. If it has lost a cut,
    /// has handed its shards over and can't reach that shard's owner, it gives its lease up.
    pub fn surrender_if_cut_from(&self, me: Incarnation, shard: ShardId) {
        let view = self.shared.view.borrow().clone();
        let owner = view.map.holdings.get(shard).owner;
        if view.map.standing(me) == Some(Standing::Sidelined)
            && view.map.runs_of(me).next().is_none()
            && view
                .map
                .serving_nodes()
                .any(|it| Some(it.incarnation) == owner && !self.is_answering(&it.address))
        {
            *self.shared.peers.surrendering.lock() = Some(me);
        }
    }
}

fn is_serving(view: &View) -> bool {
    view.local.as_ref().is_some_and(|(me, _)| view.map.standing(*me) == Some(Standing::Serving))
}

impl Shared {
    /// A leader that hears of a silent peer, and lets this node serve on, blames the peer. That may be dead, and listed
    /// only because its bucket is down.
    pub(super) fn count_round(&self, view: &View) {
        let rounds = &self.peers.rounds_in_doubt;
        let left = match (self.has_lost_a_cut(view), is_serving(view)) {
            (false, _) => 0,
            (true, false) => ROUNDS_TO_A_VERDICT,
            (true, true) => {
                rounds.load(Ordering::Relaxed) - u32::from(self.link.unanswered_for() < SUSPICION)
            }
        };
        rounds.store(left, Ordering::Relaxed);
    }

    /// While a node serves, a peer that it can't reach is about to be drained or sealed. But one that has lost
    /// a cut stays out until that heals, even if it has joined again meanwhile.
    fn has_lost_a_cut(&self, view: &View) -> bool {
        let silent = self.peers.silent.borrow();
        (!is_serving(view) || self.peers.rounds_in_doubt.load(Ordering::Relaxed) > 0)
            && view.map.serving_nodes().any(|node| silent.contains(&node.address))
    }
}
