//! Every decision that the leader makes, as a pure core: events and the time go in, and changes
//! and effects come out.
//!
//! The state here runs ahead of the log. Nothing that the core returns may be acted on until a
//! slot that was first sent afterwards is saved. That one rule makes changes durable before they
//! take effect, and proves for each answer that no successor had yet sealed this term.

mod buckets;
mod faults;
mod groups;
mod leases;
mod placement;
mod probation;
mod report;
mod shards;
mod sideline;
mod strain;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_bucket::BucketUrl;
use leasehold_model::{
    Epoch, GroupId, Incarnation, ShardId, Tick,
    catalog::{Conflict, Edit, Transaction},
};

use self::{
    buckets::BucketWatch,
    leases::Lease,
    placement::{Balancer, Usages, Weights},
    probation::Probations,
    strain::{Returns, Strain},
};
use crate::{
    Standing,
    state::{Batch, Change, State, Version},
    term::Term,
};

/// A release follows its recall within this time, and nodes have heard of the heir in as long again.
const LONGEST_STEP: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Effect {
    /// Try a write to this log bucket, and tell [`Leader::probed`]. It need not wait for the log.
    Probe(Option<BucketUrl>),
    /// Seal this node's log, and tell [`Leader::settled`].
    Settle { node: Incarnation, bucket: Option<BucketUrl>, held: Vec<(ShardId, Epoch)> },
    /// End the term, and let another coordinator try.
    Resign,
}

pub(crate) struct Leader {
    term: Term,
    state: State,
    unlogged: Vec<Change>,
    effects: Vec<Effect>,
    /// When the earlier terms were known to be sealed. Their leases may run until one lease later.
    started: Tick,
    last_tick: Tick,
    /// One for each node that is not expired.
    leases: BTreeMap<Incarnation, Lease>,
    /// Who was expired in this term.
    expired: BTreeSet<Incarnation>,
    buckets: BTreeMap<Option<BucketUrl>, BucketWatch>,
    /// How many leaders in a row have resigned because they heard under half of the fleet.
    doubts: u32,
    /// The last time at which no node at all had been heard lately.
    alone_at: Tick,
    /// Late renewals.
    silences: Strain,
    /// Those, and stalled logs, bad disks and peers' complaints.
    ailments: Strain,
    returns: Returns,
    probations: Probations,
    weights: Weights,
    usages: Usages,
    balancer: Balancer,
    /// How many tenants each group has once those that were sent to it are in the catalog.
    promised_tenants: BTreeMap<GroupId, usize>,
    schedule: shards::Schedule,
    moving_until: Tick,
    shards_moved: u64,
    shards_failed_over: u64,
}

impl Leader {
    pub fn new(
        now: Tick,
        term: Term,
        state: State,
        doubts: u32,
        silences: &[(Incarnation, Duration)],
    ) -> Self {
        let mut leader = Self {
            term,
            leases: state.map.live_nodes().map(|node| (node.incarnation, Lease::inherited(now))).collect(),
            state,
            unlogged: Vec::new(),
            effects: Vec::new(),
            started: now,
            last_tick: now,
            expired: BTreeSet::new(),
            buckets: BTreeMap::new(),
            doubts,
            alone_at: now,
            silences: Strain::default(),
            ailments: Strain::default(),
            returns: Returns::default(),
            probations: Probations::default(),
            weights: Weights::default(),
            usages: Usages::default(),
            balancer: Balancer::default(),
            promised_tenants: BTreeMap::new(),
            schedule: shards::Schedule::new(now),
            moving_until: now,
            shards_moved: 0,
            shards_failed_over: 0,
        };
        for (node, silence) in silences {
            leader.leases.entry(*node).and_modify(|lease| lease.earlier_silence = *silence);
        }
        let nodes = leader.state.map.nodes.clone();
        for node in nodes.values().filter(|node| node.standing == Standing::Expired) {
            leader.settle(node.incarnation);
        }
        leader
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn doubts(&self) -> u32 {
        self.doubts
    }

    /// How soon to replace this leader if it falls silent, while calls may be waiting on it for a
    /// hand-over. A takeover has every node connect anew, so a large fleet waits longer, and a
    /// strained one is not hurried at all.
    pub fn short_patience(&self) -> Option<Duration> {
        let patience = Duration::from_millis(200 + self.leases.len() as u64 / 2);
        (self.last_tick < self.moving_until && !self.silences.is_high()).then_some(patience)
    }

    pub fn unlogged(&self) -> usize {
        self.unlogged.len()
    }

    /// The changes since the last call, for the next slot.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let changes = std::mem::take(&mut self.unlogged);
        let after = crate::CatalogVersion(self.state.version.0 - changes.len() as u64);
        (!changes.is_empty()).then_some(Batch { after, changes })
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    /// To be called many times a second.
    pub fn tick(&mut self, now: Tick) {
        self.excuse_own_pause(now);
        self.measure_strain(now);
        if self.hears_enough(now) {
            self.expire_silent(now);
            self.judge_fitness(now);
            self.place(now);
        }
        self.probe_troubled_buckets(now);
    }

    /// Returns the version that shows the outcome.
    pub fn commit(
        &mut self,
        now: Tick,
        id: u64,
        transaction: Transaction,
    ) -> (Version, Result<(), Conflict>) {
        if self.state.last_commits.get(&transaction.tenant) == Some(&id) {
            return (self.state.version, Ok(()));
        }
        let tenants = transaction.edits.iter().filter_map(|edit| match edit {
            Edit::PutTenant(tenant) => Some(tenant.group),
            _ => None,
        });
        let groups: Vec<_> = tenants.collect();
        let change = Change::Commit(id, transaction);
        let outcome = self.state.apply(&change);
        if outcome.is_ok() {
            self.unlogged.push(change);
            groups.into_iter().for_each(|group| self.open(now, group));
        }
        (self.state.version, outcome)
    }

    fn record(&mut self, change: Change) {
        if matches!(change, Change::Recall(..) | Change::Vacate(..)) {
            self.moving_until = self.last_tick + LONGEST_STEP;
        }
        self.state.apply(&change).expect("only a transaction can conflict");
        self.unlogged.push(change);
    }
}
