//! Every decision that the leader makes, as a pure core: events and the time go in, and changes
//! and effects come out.
//!
//! The state here runs ahead of the log. Nothing that the core returns may be acted on until a
//! slot that was first sent afterwards is saved. That one rule makes changes durable before they
//! take effect, and proves for each answer that no successor had yet sealed this term.

mod buckets;
mod deaths;
mod descent;
mod doubt;
mod faults;
mod format;
mod groups;
mod health;
mod leases;
mod names;
mod placement;
mod rehoming;
mod report;
mod rivals;
mod shards;
#[cfg(test)]
mod tests;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_bucket::BucketUrl;
use leasehold_control::{
    Node, Standing,
    state::{Batch, Change, State, StateVersion},
    term::Term,
    timing::SUSPICION,
};
use leasehold_model::{
    Epoch, GroupId, Incarnation, ShardId, Tick,
    catalog::{Conflict, Edit, Transaction},
};
use leasehold_timing::steps;

use self::{
    buckets::BucketWatch,
    format::Upgrade,
    health::{Crawlers, Cuts, HoldOffs, Patience},
    leases::Lease,
    placement::{Balancer, Delays, Usages, Weights},
};
pub(crate) use self::{
    buckets::STEADY,
    descent::Ancestors,
    format::too_old,
    health::LONGEST_KNOCK,
    rivals::{Quorum, Rival},
};

/// A release follows its recall within this time, and nodes have heard of the heir in as long again.
pub(crate) const LONGEST_MOVE: Duration = Duration::from_secs(4);

#[derive(Clone, Debug, PartialEq)]
pub(crate) enum Effect {
    /// Try a write to this log bucket, and tell [`Leader::probed`]. It need not wait for the log.
    Probe(Option<BucketUrl>),
    /// Have this silent node's logs read, in case it is expired. It need not wait for the log.
    Prepare(Incarnation),
    /// Seal this node's log, and tell [`Leader::settled`].
    Settle { node: Incarnation, bucket: Option<BucketUrl>, held: Vec<(ShardId, Epoch)> },
    /// Read the traces in this bucket, and tell [`Leader::surveyed`].
    Survey(Option<BucketUrl>),
    /// End the term, and let another coordinator try.
    Resign,
}

pub(crate) struct Leader {
    term: Term,
    claim_id: u64,
    ancestors: Ancestors,
    state: State,
    unlogged: Vec<Change>,
    effects: Vec<Effect>,
    /// When the earlier terms were known to be sealed. Their leases may run until one lease later.
    started: Tick,
    /// For how long before that they are known to have granted none, as far as that may count.
    interregnum: Duration,
    last_tick: Tick,
    /// When this process last came out of a pause.
    woke_at: Option<Tick>,
    rivals: Vec<Rival>,
    /// One for each node that is not expired.
    leases: BTreeMap<Incarnation, Lease>,
    /// The incarnations in the map under each name.
    named: BTreeSet<(String, Incarnation)>,
    /// Who was expired in this term.
    expired: BTreeSet<Incarnation>,
    /// The expired nodes that have been given notice, and so no longer serve their regions' tenants.
    silenced: BTreeSet<Incarnation>,
    buckets: BTreeMap<Option<BucketUrl>, BucketWatch>,
    /// How many leaders in a row have resigned because they heard under half of the fleet.
    resignations: u32,
    /// The last time at which no node at all had been heard lately.
    alone_at: Tick,
    patience: Patience,
    cuts: Cuts,
    crawlers: Crawlers,
    hold_offs: HoldOffs,
    /// Whether any node could take the shards of one whose disk or log is at fault.
    has_better_owner: bool,
    weights: Weights,
    usages: Usages,
    delays: Delays,
    balancer: Balancer,
    /// The fewest nodes that each group is kept on.
    group_width: usize,
    /// How many tenants each group has once those that were sent to it are in the catalog.
    promised_tenants: BTreeMap<GroupId, usize>,
    upgrade: Upgrade,
    doubt: Option<doubt::Doubt>,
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
        resignations: u32,
        silences: &[(Incarnation, Duration)],
    ) -> Self {
        let lease = |node: &Node| Lease {
            is_newcomer: node.standing == Standing::Sidelined,
            ..Lease::inherited(now)
        };
        let mut leader = Self {
            term,
            claim_id: 0,
            ancestors: Ancestors::default(),
            leases: state.map.live_nodes().map(|node| (node.incarnation, lease(node))).collect(),
            named: state.map.nodes.values().map(|node| (node.name.clone(), node.incarnation)).collect(),
            state,
            unlogged: Vec::new(),
            effects: Vec::new(),
            started: now,
            interregnum: Duration::ZERO,
            last_tick: now,
            woke_at: None,
            rivals: Vec::new(),
            expired: BTreeSet::new(),
            silenced: BTreeSet::new(),
            buckets: BTreeMap::new(),
            resignations,
            alone_at: now,
            patience: Patience::default(),
            cuts: Cuts::default(),
            crawlers: Crawlers::default(),
            hold_offs: HoldOffs::default(),
            has_better_owner: false,
            weights: Weights::default(),
            usages: Usages::default(),
            delays: Delays::default(),
            balancer: Balancer::default(),
            group_width: 1,
            promised_tenants: BTreeMap::new(),
            upgrade: Upgrade::new(now),
            doubt: None,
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

    /// `since` is a time after which no earlier leader received a renewal that it granted. Live nodes need most of a
    /// lease to find this leader, so only a part of the time since then counts.
    pub fn with_no_renewal_since(self, since: Option<Tick>) -> Self {
        Self {
            interregnum: since.map_or(Duration::ZERO, |since| SUSPICION.min(self.started - since)),
            ..self
        }
    }

    pub fn with_shared_cores(mut self, shares_cores: bool) -> Self {
        self.balancer.shares_cores = shares_cores;
        self
    }

    pub fn with_group_width(self, group_width: usize) -> Self {
        Self { group_width, ..self }
    }

    pub fn state(&self) -> &State {
        &self.state
    }

    pub fn resignations(&self) -> u32 {
        self.resignations
    }

    /// How soon to replace this leader if it falls silent, while calls may be waiting on it for a
    /// hand-over. A takeover has every node connect anew, so a large fleet waits longer, and a
    /// slow one is not hurried at all.
    pub fn short_patience(&self) -> Option<Duration> {
        let patience = Duration::from_millis(200 + self.leases.len() as u64 / 2);
        (self.last_tick < self.moving_until && !self.patience.is_extended()).then_some(patience)
    }

    /// For a leader that is about to resign. It recalls nothing more.
    pub fn stop_moving(&mut self) {
        self.schedule.is_stopping = true;
    }

    /// Whether some shard is between owners, by the map or as far as some node knows.
    pub fn is_moving(&self, now: Tick) -> bool {
        let map = &self.state.map;
        now < self.moving_until
            && (map.runs().any(|(_, holding)| holding.leaving) || self.applied_everywhere(now) < map.version)
    }

    pub fn unlogged(&self) -> usize {
        self.unlogged.len()
    }

    /// The changes since the last call, for the next slot.
    pub fn take_batch(&mut self) -> Option<Batch> {
        let changes = std::mem::take(&mut self.unlogged);
        let after = leasehold_control::StateVersion(self.state.version.0 - changes.len() as u64);
        (!changes.is_empty()).then_some(Batch { after, changes })
    }

    pub fn take_effects(&mut self) -> Vec<Effect> {
        std::mem::take(&mut self.effects)
    }

    /// To be called many times a second.
    pub fn tick(&mut self, now: Tick) {
        self.excuse_own_pause(now);
        self.part_namesakes();
        self.outlast_rivals(now);
        self.follow_upgrade(now);
        self.finish_rehomings();
        self.measure_patience(now);
        self.resolve_doubt(now);
        if self.hears_enough(now) {
            self.judge_health(now);
            self.place(now);
        }
        self.probe_troubled_buckets(now);
        metrics::gauge!("leasehold_coordinator_unserved_shards").set(self.unserved_shards(now));
    }

    /// Returns the version that shows the outcome.
    pub fn commit(
        &mut self,
        now: Tick,
        id: u64,
        transaction: Transaction,
    ) -> (StateVersion, Result<(), Conflict>) {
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

    pub fn vouch(&mut self, key: String) {
        self.record(Change::Vouch(key));
    }

    fn record(&mut self, change: Change) {
        match &change {
            Change::Recall(span, _) | Change::RecallAtOnce(span, _) => {
                steps::step(steps::ORDERED, span.shards())
            }
            Change::Stand(node, Standing::Expired) => {
                steps::step(
                    steps::EXPIRED,
                    self.state.map.runs_of(*node).flat_map(|(span, _)| span.shards()),
                );
            }
            _ => {}
        }
        if matches!(change, Change::Recall(..) | Change::RecallAtOnce(..) | Change::Vacate(..)) {
            self.moving_until = self.last_tick + LONGEST_MOVE;
        }
        if let Change::Join(Node { incarnation, .. }) | Change::Depart(incarnation) = change
            && let Some(old) = self.state.map.nodes.get(&incarnation)
        {
            self.named.remove(&(old.name.clone(), incarnation));
        }
        if let Change::Join(node) = &change {
            self.named.insert((node.name.clone(), node.incarnation));
        }
        self.state.apply(&change).expect("only a transaction can conflict");
        self.unlogged.push(change);
    }
}
