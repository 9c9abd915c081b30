//! The one judgement of each node's health.
//!
//! | Symptom | Avoid | Drain | Seal |
//! | --- | --- | --- | --- |
//! | It is silent | At once | | Once its lease has run out, unless [its peers reach it](signs) |
//! | It keeps pausing | At once | | Once it is away more than it is there |
//! | It only surfaces between pauses | At once | | As if it were silent, if a third of the fleet is steady |
//! | Its log stalls, though its bucket is well | At once | | If that lasts |
//! | It has found a [`Defect`] in itself | At once | If few others are out, or it is the disk | If it can't let its shards go |
//! | It is on the losing side of a [cut](cuts) | At once | If that lasts | If it can't let its shards go |
//!
//! Every wait grows by one [`Patience`] while many nodes are in trouble, and every way back is through
//! one [hold-off](HoldOffs). Safety needs none of this: it rests on the lease and the seal alone.

mod crawlers;
mod cuts;
mod hold_off;
mod patience;
mod signs;

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_control::{
    EXPIRY, Standing,
    state::Change,
    timing::{RENEW_EVERY, SUSPICION},
    wire::{Defect, Pauses},
};
use leasehold_model::{Incarnation, Tick, flaw};

use self::patience::LONGEST;
pub(crate) use self::signs::LONGEST_KNOCK;
pub(super) use self::{
    crawlers::Crawlers,
    cuts::Cuts,
    hold_off::HoldOffs,
    patience::{Patience, few},
};
use super::{Effect, Leader};

/// The longest that a failed node's objects may stall.
const LONGEST_STALL: Duration = Duration::from_secs(15);
/// How long a log may stall.
const LONGEST_LAG: Duration = RENEW_EVERY.saturating_mul(4);
/// The same, if its bucket is slow.
const LONGEST_LAG_IF_SLOW: Duration = LONGEST_LAG.saturating_mul(3);
/// How long a drain may take. A release waits for files to close, which on a hung disk they never do.
const LONGEST_DRAIN: Duration = RENEW_EVERY.saturating_mul(3);
/// By how much a node's silences may exceed the time between them. No one silence counts for this much.
const MOST_ABSENCE: Duration = LONGEST_STALL.checked_div(3).unwrap();

/// The steps of the ladder, from the mildest.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) enum Verdict {
    Well,
    /// It keeps its shards, and gets more only if no other node may take them.
    Avoid,
    /// It hands its shards over, and keeps its lease.
    Drain(Symptom),
    /// Its lease ends, and its log is sealed.
    Seal(Symptom),
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(super) enum Symptom {
    Silent,
    KeepsPausing,
    StalledLog,
    Defect(Defect),
    CutFromPeers,
}

/// What is known of one node, beside when it was last heard.
#[derive(Default)]
pub(super) struct Health {
    pub log_lag: Duration,
    /// With the time since when it has had one.
    pub defect: Option<(Defect, Tick)>,
    /// The peers that it says it can't reach, and since when.
    pub cannot_reach: BTreeMap<Incarnation, Tick>,
    /// The peers that it says are well.
    reached: Vec<Incarnation>,
    /// Those that say so of it.
    reached_by: BTreeSet<Incarnation>,
    /// Whether its machine takes connections for it, if that has been tried since it was last heard.
    is_listening: Option<bool>,
    /// Whether its settlement has been prepared since then.
    is_prepared: bool,
    /// By how much its recent silences exceed the time between them.
    absence: Duration,
    /// By its own count, or else by its silences, which a bad link causes too.
    submerged: Pauses,
    /// When it last came back from a silence.
    came_back: Option<Tick>,
    /// Since when it has had shards to hand over for a fault.
    draining_since: Option<Tick>,
    /// When it last had a fault that calls for a drain, or may have had.
    faulty_at: Option<Tick>,
}

impl Health {
    /// Takes the time between two renewals, under this leader or the last.
    pub fn note_silence(&mut self, silence: Duration, pauses: Option<Pauses>) {
        self.submerged = pauses.unwrap_or(self.submerged.after(silence));
    }

    /// Takes what a renewal says, and the time since the one before.
    pub fn note(
        &mut self,
        now: Tick,
        gap: Duration,
        log_lag: Duration,
        defect: Option<Defect>,
        peers: &[Incarnation],
    ) {
        let more = (self.absence + gap.min(EXPIRY)).min(MOST_ABSENCE);
        self.absence = if gap > SUSPICION { more } else { self.absence.saturating_sub(gap) };
        (self.log_lag, self.is_listening, self.is_prepared) = (log_lag, None, false);
        self.defect = defect.map(|defect| (defect, self.defect.map_or(now, |(_, since)| since)));
        let since = |peer| self.cannot_reach.get(peer).copied().unwrap_or(now);
        self.cannot_reach = peers.iter().map(|peer| (*peer, since(peer))).collect();
    }
}

impl Leader {
    pub(super) fn verdict(&self, now: Tick, node: Incarnation) -> Verdict {
        let (lease, patience) = (&self.leases[&node], &self.patience);
        let (health, is_held_off) = (&lease.health, self.is_held_off(now, node));
        let has_lasted =
            |since: Option<Tick>, usual| since.is_some_and(|at| now - at >= patience.extend(usual));
        // In a slow fleet many have been absent, and the rest could not take their share.
        let absence = if patience.is_extended() { Duration::ZERO } else { health.absence };
        let calls_for_drain = |&(defect, since): &(Defect, Tick)| match defect {
            Defect::BadDisk => has_lasted(Some(since), Duration::ZERO),
            // Others that share it have said so by then.
            _ => has_lasted(Some(since), SUSPICION) && self.is_one_of_few_out(now, node),
        };
        let defect = health.defect.filter(|defect| self.has_better_owner && calls_for_drain(defect));
        let fault = (defect.map(|(defect, _)| Symptom::Defect(defect)))
            .or(self.cuts.must_drain(node).then_some(Symptom::CutFromPeers));
        let keeps_pausing = (absence >= MOST_ABSENCE && !is_held_off) || self.only_surfaces(node);
        if self.is_gone(now, node) {
            Verdict::Seal(Symptom::Silent)
        } else if keeps_pausing && self.state.map.is_replaceable(node) {
            Verdict::Seal(Symptom::KeepsPausing)
        } else if self.has_better_owner
            && health.log_lag >= patience.extend(LONGEST_LAG)
            && (self.bucket_is_well(now, node)
                || (health.log_lag >= patience.extend(LONGEST_LAG_IF_SLOW)
                    && self.bucket_is_steady(now, node)))
        {
            Verdict::Seal(Symptom::StalledLog)
        } else if let Some(fault) = fault {
            if has_lasted(health.draining_since, LONGEST_DRAIN) {
                Verdict::Seal(fault)
            } else {
                Verdict::Drain(fault)
            }
        } else if is_held_off || !absence.is_zero() || !lease.is_sound(now) || self.cuts.is_losing(node) {
            Verdict::Avoid
        } else {
            Verdict::Well
        }
    }

    /// The cap on drains for a defect. One that comes with the load, as a limit on tasks does, would follow the shards to
    /// each heir in turn. And unlike a node with no disk, this one still serves the objects that it has open.
    fn is_one_of_few_out(&self, now: Tick, node: Incarnation) -> bool {
        let map = &self.state.map;
        let region = || map.live_nodes().filter(|other| other.region == map.nodes[&node].region);
        let is_out =
            |node: &Incarnation| self.leases[node].health.defect.is_some() || self.is_held_off(now, *node);
        let mut out = region().map(|node| node.incarnation).filter(is_out);
        map.standing(node) == Some(Standing::Sidelined) || out.nth(few(region().count()).max(1)).is_none()
    }

    /// Whether its lease has run out, and it has been waited for long enough.
    fn is_gone(&self, now: Tick, node: Incarnation) -> bool {
        let least = if flaw("early-expiry") { SUSPICION } else { EXPIRY };
        let head_start = self.head_start(node);
        let Pauses { count: silences, total: submerged } = self.leases[&node].health.submerged;
        let is_overdue = |silence| {
            silence + head_start >= self.wait_for(node, least)
                || (self.patience.has_steady_heirs && silences > 0 && silence + submerged >= LONGEST)
                || self.has_restarted(now, node)
        };
        now - self.leases[&node].heard + head_start >= least
            && self.unexcused_silence(now, node).is_some_and(is_overdue)
            && !self.is_vouched_for(now, node)
    }

    /// Whether its lease must end now to have run out in time, though no one silence is long enough for that.
    fn only_surfaces(&self, node: Incarnation) -> bool {
        let Pauses { count, total } = self.leases[&node].health.submerged;
        self.patience.has_steady_heirs
            && count > 1
            && total + EXPIRY >= LONGEST
            && self.state.map.runs_of(node).next().is_some()
    }

    /// Whether the node will probably be sealed in about the time that its heirs need to start processes.
    pub(super) fn is_failing(&self, now: Tick, node: Incarnation) -> bool {
        let (lease, wait) = (&self.leases[&node], self.wait_for(node, EXPIRY) - (EXPIRY - SUSPICION));
        let is_late = now - lease.heard + self.head_start(node) > wait;
        lease.dismissed || (is_late && !self.is_vouched_for(now, node)) || lease.health.log_lag >= wait
    }

    /// Acts on every node's verdict, but for the seal of one that still renews: that is told to give its
    /// lease up, which is quicker than waiting it out.
    pub(super) fn judge_health(&mut self, now: Tick) {
        let is_sound = |node: &Incarnation| self.leases[node].is_sound(now);
        self.has_better_owner = !self.patience.is_overloaded
            && self.state.map.serving_nodes().any(|node| is_sound(&node.incarnation));
        self.judge_cuts(now);
        for node in Vec::from_iter(self.leases.keys().copied()) {
            let (standing, verdict) = (self.state.map.standing(node), self.verdict(now, node));
            self.prolong_hold_off(now, node);
            let is_suspect = self.leases[&node].is_suspect(now);
            if is_suspect && !self.leases[&node].dismissed && flaw("early-seal") {
                self.leases.entry(node).and_modify(|lease| lease.dismissed = true);
                self.settle(node);
            }
            if is_suspect {
                self.prepare_settlement(now, node);
            }
            match (standing, verdict) {
                (_, Verdict::Seal(Symptom::Silent)) => self.expire(now, node, "its lease ran out"),
                (Some(Standing::Serving), Verdict::Drain(symptom)) if !is_suspect => {
                    tracing::info!(name = self.state.map.nodes[&node].name, ?symptom, "draining a node");
                    self.hold_off(now, node);
                    self.stand(node, Standing::Sidelined);
                }
                (Some(Standing::Sidelined | Standing::Draining), _) => {
                    self.follow_drain(now, node, is_suspect || verdict > Verdict::Avoid);
                }
                _ => {}
            }
        }
    }

    /// It costs a tail's memory and its scribes' logs, so it is done only while few nodes are in trouble.
    fn prepare_settlement(&mut self, now: Tick, node: Incarnation) {
        let is_due = !self.leases[&node].health.is_prepared
            && !self.patience.is_extended()
            && self.is_failing(now, node)
            && self.trusts_state();
        if is_due {
            self.leases.entry(node).and_modify(|lease| lease.health.is_prepared = true);
            self.effects.push(Effect::Prepare(node));
        }
    }

    fn follow_drain(&mut self, now: Tick, node: Incarnation, is_faulty: bool) {
        let map = &self.state.map;
        let health = &mut self.leases.get_mut(&node).expect("only a live node is judged").health;
        let is_holding_on = is_faulty && map.runs_of(node).any(|(_, holding)| holding.leaving);
        health.draining_since = is_holding_on.then(|| health.draining_since.unwrap_or(now));
        health.faulty_at.take_if(|_| is_faulty);
        // A new leader needs this long to hear of the fault from every node.
        let is_over = now - *health.faulty_at.get_or_insert(now) >= EXPIRY;
        if is_over && map.standing(node) == Some(Standing::Sidelined) {
            health.faulty_at = None;
            tracing::info!(name = map.nodes[&node].name, "a drained node's fault has passed");
            self.stand(node, Standing::Serving);
        }
    }

    pub(super) fn stand(&mut self, node: Incarnation, standing: Standing) {
        self.record(Change::Stand(node, standing));
        self.schedule.hurry();
    }
}
