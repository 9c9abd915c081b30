//! Grants leases, and ends them.
//!
//! A node is expired only once it can't be answering reads on its lease: [`EXPIRY`] after its last
//! renewal arrived, as long after the last leader could have taken one, when it says that it has stopped, or when
//! its [death](super::deaths) is proved.

use std::{collections::BTreeSet, time::Duration};

use leasehold_control::{
    EXPIRY, Node, Standing,
    state::{Change, StateVersion},
    term::Term,
    timing::{RENEW_EVERY, SUSPICION},
    wire::{Defect, Grant, Intent, Renewal, Reply},
};
use leasehold_model::{Address, Format, GroupId, Incarnation, Tick};

use super::{
    Leader,
    deaths::Renewals,
    health::{Health, Verdict, few},
};

#[derive(Default)]
pub(super) struct Lease {
    /// When the node joined, or else when this term began.
    pub began: Tick,
    /// No lease that the node holds was asked for after this.
    pub heard: Tick,
    /// False until the node is heard in this term.
    pub has_spoken: bool,
    /// Until then, for how long earlier leaders had not heard it. That shortens the leader's patience
    /// with it, and never the wait for its lease.
    pub earlier_silence: Duration,
    pub renewals: Renewals,
    pub applied: StateVersion,
    /// The highest format that it reads, once it has said so in this term.
    pub reads: Option<Format>,
    pub health: Health,
    /// The nodes that were there before it are not yet known to reach it, or to reach it again.
    pub is_newcomer: bool,
    /// It has joined in this term, and no peer has said since that it answers.
    pub is_unreached: bool,
    /// It is granted nothing more.
    pub dismissed: bool,
    /// Since when it has been draining with no shards left.
    pub empty_since: Option<Tick>,
    pub inheriting: Vec<GroupId>,
}

impl Lease {
    pub fn inherited(now: Tick) -> Self {
        Self { began: now, heard: now, ..Self::default() }
    }

    pub fn is_suspect(&self, now: Tick) -> bool {
        now - self.heard > SUSPICION
    }

    /// Whether the node would take shards that it was given.
    pub fn is_responsive(&self, now: Tick) -> bool {
        self.has_spoken && !self.dismissed && !self.is_suspect(now) && self.health.log_lag < SUSPICION
    }

    /// Whether it could also serve them, by its own account.
    pub fn is_sound(&self, now: Tick) -> bool {
        self.is_responsive(now) && self.health.defect.is_none()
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
        if let Some(refusal) = self.refuse_older(node.reads) {
            return refusal;
        }
        let is_restart =
            !self.state.map.homes.is_empty() && !self.leases.values().any(|lease| lease.is_responsive(now));
        self.schedule.joined(now, is_restart);
        self.resume_hold_off(now, &node.name);
        let is_unreached = self.has_watchers(now, &node.region);
        let lease = Lease { has_spoken: true, is_newcomer: true, is_unreached, ..Lease::inherited(now) };
        self.leases.insert(incarnation, Lease { reads: Some(node.reads), ..lease });
        self.record(Change::Join(Node { standing: Standing::Serving, ..node }));
        self.note_heard(incarnation);
        Reply::Done
    }

    pub fn renew(&mut self, now: Tick, renewal: Renewal) -> Reply {
        let Renewal {
            node,
            number,
            intent,
            applied,
            reads,
            log_lag_ms,
            log_crawls,
            unreachable,
            reached,
            pauses,
            defect,
            bad_disk,
            load,
            has_stragglers,
            ..
        } = renewal;
        if self.leases.contains_key(&node) {
            self.note_heard(node);
        }
        let was_serving = self.leases.contains_key(&node) && self.is_vouched_for(now, node);
        let Some(lease) = self.leases.get_mut(&node) else { return Reply::Expired };
        lease.renewals.hear(now, number);
        if intent == Intent::Surrender {
            self.expire(now, node, "it gave its lease up");
            return Reply::Expired;
        }
        if lease.dismissed {
            return Reply::GiveUp;
        }
        let last_heard = std::mem::replace(&mut lease.heard, now);
        let gap = if was_serving { RENEW_EVERY } else { now - last_heard };
        // If a node finds a new leader at once, its silence was the last leader's fault.
        let earlier = std::mem::take(&mut lease.earlier_silence);
        let silence = if gap > SUSPICION { gap + earlier } else { gap };
        (lease.has_spoken, lease.reads) = (true, Some(reads));
        lease.health.note_silence(silence, pauses);
        lease.applied = lease.applied.max(applied);
        let is_excused = log_crawls && !self.crawlers.is_alone(now, &self.state.map.nodes[&node].name);
        let log_lag = Duration::from_millis(if is_excused { 0 } else { log_lag_ms });
        lease.health.note(now, gap, log_lag, defect.or(bad_disk.then_some(Defect::BadDisk)), &unreachable);
        let grant = Grant {
            inheriting: lease.inheriting.clone(),
            catalog: self.state.catalog_version,
            try_every_peer: self.cuts.must_try_every_peer(node, &self.state.map),
            anchors: None,
            lagging: self.lagging_beside(node),
        };
        if let Some(load) = load {
            self.note_load(now, node, &load);
        }
        if intent == Intent::Drain && self.state.map.standing(node) != Some(Standing::Draining) {
            self.stand(node, Standing::Draining);
        }
        self.note_silence(now, node, silence);
        self.note_reached(node, reached);
        if let Verdict::Seal(symptom) = self.verdict(now, node) {
            tracing::info!(name = self.state.map.nodes[&node].name, ?symptom, "ending a node's lease");
            // This renewal is not granted, so there is no need to wait it out.
            self.leases.entry(node).and_modify(|lease| lease.heard = last_heard);
        } else if !self.has_drained(now, node) || has_stragglers && !self.cuts.is_out_of_reach(node) {
            return Reply::Granted(grant);
        }
        self.leases.entry(node).and_modify(|lease| lease.dismissed = true);
        Reply::GiveUp
    }

    pub fn applied(&mut self, node: Incarnation, version: StateVersion) {
        self.leases.entry(node).and_modify(|lease| lease.applied = lease.applied.max(version));
    }

    /// The newest version that every node has applied, leaving out those whose lease has run out.
    pub fn applied_everywhere(&self, now: Tick) -> StateVersion {
        let leases = self.leases.values().filter(|lease| now - lease.heard < EXPIRY);
        leases.map(|lease| lease.applied).min().unwrap_or(self.state.version)
    }

    /// The groups that [await](leasehold_control::state::Map::awaits) a node which may not have applied `version`.
    /// Such a node serves them without a lease, and even once it is expired, until its log is sealed.
    pub fn groups_behind(&self, version: StateVersion) -> BTreeSet<GroupId> {
        let nodes = BTreeSet::from_iter(self.nodes_behind(version));
        if nodes.is_empty() {
            return BTreeSet::new();
        }
        let runs = self.state.map.runs();
        let held = runs.filter(|(_, holding)| holding.owner.is_some_and(|owner| nodes.contains(&owner)));
        let regions = self.regions_behind(version);
        let at_home = self.state.map.homes.iter().filter(|(_, home)| regions.contains(home));
        held.map(|(span, _)| span.group()).chain(at_home.map(|(group, _)| *group)).collect()
    }

    fn nodes_behind(&self, version: StateVersion) -> impl Iterator<Item = &Incarnation> {
        let nodes = self.state.map.nodes.keys();
        nodes.filter(move |node| self.leases.get(node).is_none_or(|lease| lease.applied < version))
    }

    /// The regions where a node may be serving the tenants that it takes to be at home, without `version`.
    pub(super) fn regions_behind(&self, version: StateVersion) -> BTreeSet<&String> {
        let speaking = self.nodes_behind(version).filter(|node| !self.silenced.contains(node));
        speaking.filter_map(|node| self.state.map.nodes[node].region_with_own_bucket()).collect()
    }

    /// The nodes that may not know of this term yet.
    pub fn unheard(&self) -> Vec<Address> {
        let unheard = self.state.map.live_nodes().filter(|node| !self.leases[&node.incarnation].has_spoken);
        unheard.map(|node| node.address.clone()).collect()
    }

    /// How much of its lease a node had used up by the start of this term, if it is one of a few that have not been heard
    /// since. While many have not, they are more likely still looking for the leader.
    pub(super) fn head_start(&self, node: Incarnation) -> Duration {
        let mut unheard = self.leases.values().filter(|lease| !lease.has_spoken);
        let is_straggler = !self.leases[&node].has_spoken && unheard.nth(few(self.leases.len())).is_none();
        if is_straggler { self.interregnum } else { Duration::ZERO }
    }

    /// What a successor should know of the nodes that are late.
    pub fn silences(&self, now: Tick) -> Vec<(Incarnation, Duration)> {
        let late = self.leases.iter().filter(|(_, lease)| lease.is_suspect(now));
        late.filter_map(|(node, _)| Some((*node, self.unexcused_silence(now, *node)?))).collect()
    }

    /// `None` unless the node's bucket takes writes.
    pub(super) fn unexcused_silence(&self, now: Tick, node: Incarnation) -> Option<Duration> {
        // When a cut heals, the first node or bucket to be heard says nothing about the rest.
        let (lease, excused) = (&self.leases[&node], self.alone_at.max(self.bucket_up_since(now, node)?));
        Some(if excused > lease.heard { now - excused } else { now - lease.heard + lease.earlier_silence })
    }

    pub(super) fn expire(&mut self, now: Tick, node: Incarnation, reason: &str) {
        tracing::info!(name = self.state.map.nodes[&node].name, incarnation = %node, reason, "expiring a node");
        self.hold_off_on_return(now, node);
        self.leases.remove(&node);
        self.usages.forget(node);
        self.delays.forget(node);
        self.weights.forget(node);
        self.expired.insert(node);
        self.record(Change::Stand(node, Standing::Expired));
        self.settle(node);
    }
}
