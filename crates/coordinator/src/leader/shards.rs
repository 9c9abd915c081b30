//! Takes shards from one owner to the next.
//!
//! This is the fence: a shard is vacated only by its owner's saved release or by the settling of
//! that owner's sealed log, and only a vacant shard is assigned. `placement` says to whom.

use std::time::Duration;

use leasehold_control::{
    EXPIRY, Span, Standing,
    state::Change,
    timing::SUSPICION,
    wire::{Handover, Load},
};
use leasehold_model::{Epoch, Format, Incarnation, ShardId, Tick};

use super::{
    Effect, Leader,
    health::Verdict,
    placement::{Facts, Fleet, Move, Reason, Warm},
};

const ROUND: Duration = Duration::from_millis(500);
/// The same while some group has a surge.
const QUICK_ROUND: Duration = Duration::from_millis(125);
/// When a whole cluster starts, its shards wait this long for each further node, within a limit.
const GATHER: Duration = Duration::from_millis(300);
/// Nodes and tenants come in bursts. Balancing waits this long for each further one, within a limit.
const SETTLE: Duration = Duration::from_secs(1);
const BURST_LIMIT: u32 = 10;
/// How long a drained node stays, so that its last answers arrive before it is seen to be gone.
const LINGER: Duration = Duration::from_millis(400);
/// A move of shards that keep fewer cores busy doesn't show in any report.
const SLIGHT: f32 = 0.005;

/// How many nodes a grant names as lagging.
const MOST_NAMED: usize = 32;

/// When placement may run.
pub(super) struct Schedule {
    next_round: Tick,
    gathering: Burst,
    settling: Burst,
    /// A new leader knows no loads until every node has reported.
    loads_known: Tick,
    pub is_stopping: bool,
    wall_ms: u64,
    /// In a large fleet, when vacant shards may next be placed, and whether some wait for that.
    next_heirs: Tick,
    owes_heirs: bool,
    /// When a slot of this term was last saved, if the leader is told.
    pub last_saved: Option<Tick>,
}

#[derive(Default)]
struct Burst {
    began: Tick,
    until: Tick,
}

impl Burst {
    fn extend(&mut self, now: Tick, by: Duration) {
        // The gap after a burst that hit its limit lets the waiting work run.
        if now >= self.until + ROUND {
            self.began = now;
        }
        self.until = (now + by).min(self.began + by * BURST_LIMIT);
    }
}

impl Schedule {
    pub fn new(now: Tick) -> Self {
        let (gathering, settling) = Default::default();
        Self {
            next_round: now,
            gathering,
            settling,
            loads_known: now + EXPIRY,
            is_stopping: false,
            wall_ms: 0,
            next_heirs: now,
            owes_heirs: false,
            last_saved: None,
        }
    }

    pub fn hurry(&mut self) {
        self.next_round = Tick::default();
    }

    pub fn joined(&mut self, now: Tick, is_restart: bool) {
        if is_restart || now < self.gathering.until {
            self.gathering.extend(now, GATHER);
            self.next_round = self.gathering.until;
        }
        self.settling.extend(now, SETTLE);
    }

    pub fn opened(&mut self, now: Tick) {
        self.settling.extend(now, SETTLE);
    }
}

impl Leader {
    /// The time of day matters only to announced sales.
    pub fn set_wall_clock(&mut self, wall_ms: u64) {
        self.schedule.wall_ms = wall_ms;
    }

    pub(super) fn note_load(&mut self, now: Tick, node: Incarnation, load: &Load) {
        if let Some(measured) = &load.usage.measured {
            self.delays.report(now, node, measured);
        }
        self.usages.report(now, node, load);
        if self.weights.report(now, &self.state.map, node, load, &self.delays) {
            self.schedule.hurry();
        }
    }

    /// Scribes are chosen from the last nodes, so those come first.
    pub(super) fn lagging_beside(&self, node: Incarnation) -> Vec<Incarnation> {
        let region = |node: &Incarnation| self.state.map.nodes.get(node).map(|it| &it.region);
        self.delays.lagged().rev().filter(|other| region(other) == region(&node)).take(MOST_NAMED).collect()
    }

    /// An expired node's releases are left to its settling, which finds them in its log.
    pub fn released(&mut self, now: Tick, node: Incarnation, handover: &Handover) {
        if self.leases.contains_key(&node) {
            self.vacate(now, node, handover);
            if self.state.map.standing(node) != Some(Standing::Serving) {
                self.schedule.hurry();
            }
        }
    }

    pub(super) fn settle(&mut self, node: Incarnation) {
        if self.puts_off_settling(node) {
            return;
        }
        let bucket = self.state.map.nodes[&node].log_bucket.clone();
        self.effects.push(Effect::Settle { node, bucket, held: self.held_by(node) });
    }

    pub fn held_by(&self, node: Incarnation) -> Vec<(ShardId, Epoch)> {
        let runs = self.state.map.runs_of(node);
        runs.flat_map(|(span, holding)| span.shards().map(move |shard| (shard, holding.epoch))).collect()
    }

    /// The node's [notice](leasehold_control::settlement::notice_key) is in its log bucket.
    pub fn gave_notice(&mut self, node: Incarnation) {
        self.silenced.insert(node);
    }

    pub fn settled(&mut self, now: Tick, node: Incarnation, handover: &Handover) {
        assert_eq!(self.state.map.standing(node), Some(Standing::Expired));
        self.shards_failed_over += handover.0.iter().map(|(span, ..)| u64::from(span.count())).sum::<u64>();
        self.vacate(now, node, handover);
        // A late survey has shown that it held more.
        if self.state.map.runs_of(node).next().is_some() {
            return self.settle(node);
        }
        self.record(Change::Depart(node));
        self.silenced.remove(&node);
        handover.0.iter().for_each(|(span, ..)| self.usages.note_failover(now, span.group()));
        // Moves would compete with the heirs' restores.
        self.schedule.settling.extend(now, 2 * SETTLE);
        self.assign_vacant(now);
    }

    /// Matching the epoch makes a repeated or late report harmless.
    fn vacate(&mut self, now: Tick, node: Incarnation, handover: &Handover) {
        for (span, epoch, estate) in &handover.0 {
            let runs = self.state.map.holdings.runs(*span);
            let held: Vec<_> =
                runs.filter(|(_, held)| held.owner == Some(node) && held.epoch == *epoch).collect();
            for (span, holding) in held {
                self.record(Change::Vacate(span, estate.clone()));
                self.rest(now, node, span);
                let can_inherit = |heir: &Incarnation| {
                    self.state.map.standing(*heir) == Some(Standing::Serving)
                        && !self.leases[heir].is_suspect(now)
                };
                match holding.heir.filter(can_inherit) {
                    Some(heir) => self.assign(now, span, heir),
                    None => self.schedule.hurry(),
                }
            }
        }
    }

    /// A span gets one epoch, past the highest in it, so that runs merge again as they move.
    fn assign(&mut self, now: Tick, span: Span, heir: Incarnation) {
        let mut epoch = Epoch::default();
        for (_, holding) in self.state.map.holdings.runs(span) {
            assert!(holding.owner.is_none(), "only a vacant shard is assigned");
            epoch = epoch.max(holding.epoch.next());
        }
        self.go_on();
        self.descend();
        self.end_hold_offs(now, heir, span.group());
        self.rest(now, heir, span);
        self.usages.rest_group(now, span.group());
        self.record(Change::Assign(span, heir, epoch));
    }

    fn rest(&mut self, now: Tick, node: Incarnation, moved: Span) {
        if self.leases.contains_key(&node) && self.weights.cpu_of(moved) > SLIGHT {
            self.usages.rest(now, node);
        }
    }

    fn fleet(&self, now: Tick) -> Fleet<'_> {
        let is_fit = |node| self.leases[&node].is_responsive(now);
        let is_last_resort =
            |node| self.verdict(now, node) != Verdict::Well || self.log_bucket_is_down(now, node);
        let (map, weights, usages, delays) = (&self.state.map, &self.weights, &self.usages, &self.delays);
        Fleet::new(
            Facts { now, map, weights, usages, delays, group_width: self.group_width },
            is_fit,
            is_last_resort,
            self.unreached_newcomers(now),
        )
    }

    fn warm(&self) -> Warm {
        let mut warm = Warm::new();
        for (node, lease) in &self.leases {
            lease.inheriting.iter().for_each(|group| warm.entry(*group).or_default().push(*node));
        }
        warm
    }

    /// Whether some nodes are likely to turn up in a moment.
    fn is_gathering(&self, now: Tick) -> bool {
        now < self.schedule.gathering.until
            || (now - self.started < SUSPICION && self.leases.values().any(|lease| !lease.has_spoken))
    }

    pub(super) fn assign_vacant(&mut self, now: Tick) {
        if self.state.map.vacant_shards() == 0 || !self.trusts_state() {
            return;
        }
        // Each plan tallies the whole fleet, so the nodes of a lost region share a few.
        self.schedule.owes_heirs = self.state.map.is_large() && now < self.schedule.next_heirs;
        if self.schedule.owes_heirs {
            return;
        }
        if self.is_gathering(now) {
            return self.schedule.hurry();
        }
        self.schedule.next_heirs = now + ROUND / 2;
        self.end_shared_hold_offs(now);
        for (span, heir) in self.fleet(now).place_vacant(&self.warm()) {
            self.assign(now, span, heir);
        }
    }

    pub(super) fn place(&mut self, now: Tick) {
        if std::mem::take(&mut self.schedule.owes_heirs) {
            self.assign_vacant(now);
        }
        if now < self.schedule.next_round {
            return;
        }
        self.weights.look_ahead(now, self.schedule.wall_ms, &self.state.catalog);
        self.schedule.next_round = now + if self.weights.has_surge() { QUICK_ROUND } else { ROUND };
        if now < self.schedule.loads_known {
            self.weights.presume_unreported(&self.state.map);
        }
        self.assign_vacant(now);
        if now < self.schedule.gathering.until || self.schedule.is_stopping {
            return;
        }
        if now - self.started >= ROUND {
            self.warn_heirs(now);
        }
        if self.is_gathering(now) {
            return;
        }
        let mut balancer = std::mem::take(&mut self.balancer);
        let mut fleet = self.fleet(now);
        fleet.evacuate();
        let stepping = if balancer.shares_cores { Vec::new() } else { fleet.meet_crowds() };
        let Schedule { settling, loads_known, .. } = &self.schedule;
        let is_early =
            !self.unreached_newcomers(now).is_empty() && now < settling.began + SETTLE * BURST_LIMIT;
        let is_settled = now >= settling.until.max(*loads_known) && !is_early;
        let lagging = if is_settled { balancer.plan(&mut fleet) } else { Vec::new() };
        let moves = fleet.moves;
        self.balancer = balancer;
        stepping.into_iter().for_each(|group| self.weights.note_step(now, group));
        lagging.into_iter().for_each(|node| self.delays.note_lag(now, node));
        moves.into_iter().for_each(|planned| self.recall(now, planned));
    }

    fn recall(&mut self, now: Tick, Move { reason, group, donor, heir, spans, is_urgent }: Move) {
        let name = |node: Incarnation| self.state.map.nodes[&node].name.as_str();
        let shards: u32 = spans.iter().map(|span| span.count()).sum();
        tracing::info!(
            ?reason,
            group = group.0,
            shards,
            is_urgent,
            from = name(donor),
            to = heir.map(name),
            "moving shards"
        );
        if reason == Reason::Relieve {
            tracing::info!(name = name(donor), "relieving a node that is short of memory");
            heir.into_iter().chain([donor]).for_each(|node| self.usages.outdate(now, node));
        }
        self.shards_moved += u64::from(shards);
        let at_once = is_urgent && self.state.map.format() >= Format::V0_4;
        let recall = if at_once { Change::RecallAtOnce } else { Change::Recall };
        spans.into_iter().for_each(|span| self.record(recall(span, heir)));
    }

    /// Works out who would inherit from the suspects, and tells them with their next grant.
    fn warn_heirs(&mut self, now: Tick) {
        let is_lost = |node: Incarnation| !self.leases.contains_key(&node) || self.is_failing(now, node);
        let lost: Vec<_> = self.state.map.nodes.keys().copied().filter(|node| is_lost(*node)).collect();
        if !lost.is_empty() {
            self.end_shared_hold_offs(now);
        }
        let heirs = if lost.is_empty() { Vec::new() } else { self.fleet(now).heirs_of(&lost, &self.warm()) };
        self.leases.values_mut().for_each(|lease| lease.inheriting.clear());
        for (span, heir) in heirs {
            let groups = &mut self.leases.get_mut(&heir).expect("an heir is live").inheriting;
            if !groups.contains(&span.group()) {
                groups.push(span.group());
            }
        }
    }

    pub(super) fn has_drained(&mut self, now: Tick, node: Incarnation) -> bool {
        let map = &self.state.map;
        if map.standing(node) != Some(Standing::Draining) || map.runs_of(node).next().is_some() {
            return false;
        }
        let lease = self.leases.get_mut(&node).expect("a draining node is live");
        now - *lease.empty_since.get_or_insert(now) >= LINGER || map.serving_nodes().next().is_none()
    }
}
