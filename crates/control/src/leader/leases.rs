//! Grants leases, and ends them.
//!
//! A node is expired only once it can't be answering reads on its lease: [`EXPIRY`] after its last
//! renewal arrived, as long after this term began, or when it says that it has stopped.

use std::{collections::BTreeSet, time::Duration};

use leasehold_model::{Address, GroupId, Incarnation, Tick, flaw};

use super::{Leader, probation::Absence};
use crate::{
    EXPIRY, Node, Standing,
    state::{Change, Version},
    term::Term,
    timing::SUSPICION,
    wire::{Grant, Intent, Renewal, Reply},
};

#[derive(Default)]
pub(super) struct Lease {
    /// No lease that the node holds was asked for after this.
    pub heard: Tick,
    /// False until the node is heard in this term.
    pub has_spoken: bool,
    /// Until then, for how long earlier leaders had not heard it. That shortens the leader's patience
    /// with it, and never the wait for its lease.
    pub earlier_silence: Duration,
    pub absence: Absence,
    pub applied: Version,
    pub log_lag: Duration,
    pub accuses: Vec<Incarnation>,
    /// How many witnesses can't reach it.
    pub accusers: u32,
    pub has_bad_disk: bool,
    /// Since when it has been sidelined and has yet to hand its shards over.
    pub holding_on_since: Option<Tick>,
    /// Since when its standing has not fitted what is known of it.
    pub disputed_since: Option<Tick>,
    /// It is granted nothing more.
    pub dismissed: bool,
    /// Since when it has been draining with no shards left.
    pub empty_since: Option<Tick>,
    pub has_reported_load: bool,
    pub inheriting: Vec<GroupId>,
}

impl Lease {
    pub fn inherited(now: Tick) -> Self {
        Self { heard: now, ..Self::default() }
    }

    pub fn is_suspect(&self, now: Tick) -> bool {
        now - self.heard > SUSPICION
    }

    /// Whether it renews, and yet should own nothing.
    pub fn is_impugned(&self) -> bool {
        self.accusers >= 2 || self.has_bad_disk
    }

    /// Whether it is wise to give the node shards.
    pub fn is_fit(&self, now: Tick) -> bool {
        self.has_spoken && !self.dismissed && !self.is_suspect(now) && self.log_lag < SUSPICION
    }
}

impl Leader {
    pub fn join(&mut self, now: Tick, term: Term, node: Node) -> Reply {
        let incarnation = node.incarnation;
        if self.leases.contains_key(&incarnation) {
            return Reply::Done;
        }
        if term != self.term || self.expired.contains(&incarnation) {
            return Reply::Expired;
        }
        let is_restart =
            !self.state.map.homes.is_empty() && !self.leases.values().any(|lease| lease.is_fit(now));
        self.schedule.joined(now, is_restart);
        self.resume_probation(now, &node.name);
        self.leases.insert(incarnation, Lease { has_spoken: true, ..Lease::inherited(now) });
        self.record(Change::Join(Node { standing: Standing::Serving, ..node }));
        Reply::Done
    }

    pub fn renew(&mut self, now: Tick, renewal: Renewal) -> Reply {
        let Renewal { node, intent, applied, log_lag_ms, unreachable, bad_disk, load } = renewal;
        let Some(lease) = self.leases.get_mut(&node) else { return Reply::Expired };
        if intent == Intent::Surrender {
            self.expire(now, node, "it gave its lease up");
            return Reply::Expired;
        }
        if lease.dismissed {
            return Reply::GiveUp;
        }
        let gap = now - std::mem::replace(&mut lease.heard, now);
        self.returns.note(now, gap + std::mem::take(&mut lease.earlier_silence));
        lease.absence.note(gap);
        lease.has_spoken = true;
        lease.applied = lease.applied.max(applied);
        lease.log_lag = Duration::from_millis(log_lag_ms);
        lease.accuses = unreachable;
        lease.has_bad_disk = bad_disk;
        let grant = Grant { inheriting: lease.inheriting.clone(), catalog: self.state.catalog_version };
        if let Some(load) = load {
            let is_first = !std::mem::replace(&mut lease.has_reported_load, true);
            self.weights.report(&self.state.map, node, &load, is_first);
            self.usages.report(now, node, &load.usage);
        }
        if intent == Intent::Drain && self.state.map.standing(node) != Some(Standing::Draining) {
            self.record(Change::Stand(node, Standing::Draining));
            self.schedule.hurry();
        }
        if self.judge_absence(now, node)
            || self.fails_alone(now, node)
            || self.cannot_let_go(now, node)
            || self.has_drained(now, node)
        {
            self.leases.entry(node).and_modify(|lease| lease.dismissed = true);
            return Reply::GiveUp;
        }
        Reply::Granted(grant)
    }

    pub fn applied(&mut self, node: Incarnation, version: Version) {
        self.leases.entry(node).and_modify(|lease| lease.applied = lease.applied.max(version));
    }

    /// The newest version that every node has applied, leaving out those whose lease has run out.
    pub fn applied_everywhere(&self, now: Tick) -> Version {
        let leases = self.leases.values().filter(|lease| now - lease.heard < EXPIRY);
        leases.map(|lease| lease.applied).min().unwrap_or(self.state.version)
    }

    /// The groups with an owner that may not have applied `version`. A node serves its objects without
    /// a lease, and even once it is expired, until its log is sealed.
    pub fn groups_behind(&self, version: Version) -> BTreeSet<GroupId> {
        let is_behind =
            |node: &&Incarnation| self.leases.get(node).is_none_or(|lease| lease.applied < version);
        let nodes: BTreeSet<_> = self.state.map.nodes.keys().filter(is_behind).collect();
        if nodes.is_empty() {
            return BTreeSet::new();
        }
        let runs = self.state.map.runs();
        let held = runs.filter(|(_, holding)| holding.owner.is_some_and(|owner| nodes.contains(&owner)));
        held.map(|(span, _)| span.group()).collect()
    }

    /// The nodes that may not know of this term yet.
    pub fn unheard(&self) -> Vec<Address> {
        let unheard = self.state.map.live_nodes().filter(|node| !self.leases[&node.incarnation].has_spoken);
        unheard.map(|node| node.address.clone()).collect()
    }

    pub(super) fn expire_silent(&mut self, now: Tick) {
        let least = if flaw("early-expiry") { SUSPICION } else { EXPIRY };
        let wait = self.longest_silence(least);
        let overdue = self.leases.iter().filter(|(_, lease)| now - lease.heard >= least);
        for node in overdue.map(|(node, _)| *node).collect::<Vec<_>>() {
            let Some(silence) = self.unexcused_silence(now, node) else { continue };
            if silence >= wait || self.has_restarted(now, node) {
                self.expire(now, node, "its lease ran out");
            }
        }
    }

    /// What a successor should know of the nodes that are late.
    pub fn silences(&self, now: Tick) -> Vec<(Incarnation, Duration)> {
        let late = self.leases.iter().filter(|(_, lease)| lease.is_suspect(now));
        late.filter_map(|(node, _)| Some((*node, self.unexcused_silence(now, *node)?))).collect()
    }

    /// `None` unless the node's bucket takes writes.
    fn unexcused_silence(&self, now: Tick, node: Incarnation) -> Option<Duration> {
        // When a cut heals, the first node or bucket to be heard says nothing about the rest.
        let (lease, excused) = (&self.leases[&node], self.alone_at.max(self.bucket_up_since(now, node)?));
        Some(if excused > lease.heard { now - excused } else { now - lease.heard + lease.earlier_silence })
    }

    fn expire(&mut self, now: Tick, node: Incarnation, reason: &str) {
        tracing::info!(name = self.state.map.nodes[&node].name, incarnation = %node, reason, "expiring a node");
        self.judge_relapse(now, node);
        self.leases.remove(&node);
        self.usages.forget(node);
        self.expired.insert(node);
        self.record(Change::Stand(node, Standing::Expired));
        self.settle(node);
    }
}
