//! Tells a few nodes' faults from a fleet that is merely slow.
//!
//! Machines fail one at a time, and overload comes to all at once. Acting on overload feeds it:
//!
//! 1. Saturated nodes are late, and the latest of them are sealed.
//! 2. Their heirs, as saturated, start processes and restore objects, and are later still.
//!
//! So while more than a few nodes are in trouble, every verdict waits for longer than any node has lately
//! needed to come back. A slow node gets a word in by then, and a dead rack or region does not.

use std::{collections::VecDeque, time::Duration};

use leasehold_control::{
    EXPIRY,
    timing::{RENEW_EVERY, SUSPICION},
};
use leasehold_model::{Incarnation, Tick};

use super::{Health, LONGEST_STALL};
use crate::leader::{Leader, leases::Lease};

/// The shortest wait while many nodes are in trouble.
pub(super) const SHORTEST: Duration = LONGEST_STALL.checked_div(3).unwrap();
/// The longest while most nodes are steady. It leaves the heirs time to keep the promise.
pub(super) const LONGEST: Duration = LONGEST_STALL.saturating_sub(EXPIRY).saturating_sub(SUSPICION);
/// The dead are replaced in the end, whatever the living do.
pub(super) const LONGEST_IN_OVERLOAD: Duration = LONGEST_STALL.saturating_mul(2);
/// A node is always given this much longer than the slowest that came back, within those limits.
const MARGIN: Duration = EXPIRY.saturating_sub(SUSPICION);
/// Nodes that fail together have all been silent for this long by the time of their verdict.
const JUST_SILENT: Duration = SHORTEST.saturating_sub(RENEW_EVERY.saturating_mul(2));
/// How long a silence counts after it has ended.
const MEMORY: Duration = LONGEST;

#[derive(Default)]
pub(in crate::leader) struct Patience {
    /// The silences that have lately ended: when, and how long each was.
    silences: VecDeque<(Tick, Duration)>,
    /// Zero unless many nodes are in trouble.
    wait: Duration,
    longest_silence: Duration,
    /// Most nodes are in trouble, and they keep coming back. No node would make a better owner.
    pub is_overloaded: bool,
    /// A third of the nodes are in no trouble, and would have room for the load of the rest.
    pub has_steady_heirs: bool,
    /// How many have lately come back from a silence, or are silent on a machine that is up.
    pub slow_nodes: usize,
}

impl Patience {
    /// How long to wait before acting on what would usually take `usual`.
    pub fn extend(&self, usual: Duration) -> Duration {
        self.wait.max(usual)
    }

    pub fn is_extended(&self) -> bool {
        !self.wait.is_zero()
    }

    /// The longest silence that a node of a slow fleet has lately come back from.
    pub fn longest_silence(&self) -> Duration {
        self.longest_silence
    }
}

/// How many nodes can be in trouble together by chance.
pub(super) fn by_chance(fleet: usize) -> usize {
    3 + fleet / 100
}

pub(in crate::leader) fn few(fleet: usize) -> usize {
    by_chance(fleet).min(fleet / 2)
}

impl Leader {
    /// Takes the time between two of a node's renewals.
    pub(in crate::leader) fn note_silence(&mut self, now: Tick, node: Incarnation, silence: Duration) {
        if silence > SUSPICION && !self.is_held_off(now, node) {
            self.patience.silences.push_back((now, silence));
            self.leases.entry(node).and_modify(|lease| lease.health.came_back = Some(now));
        }
    }

    pub(in crate::leader) fn measure_patience(&mut self, now: Tick) {
        while self.patience.silences.pop_front_if(|(at, _)| now - *at > MEMORY).is_some() {}
        // Trouble that stays, as behind a bucket that is down, must not slow verdicts for good.
        let is_news = |time: Duration| (SUSPICION..LONGEST_IN_OVERLOAD).contains(&time);
        let came_back = |health: &Health| health.came_back.is_some_and(|at| now - at <= MEMORY);
        let is_in_trouble = |Lease { heard, health, .. }: &&Lease| {
            is_news(now - *heard)
                || is_news(health.log_lag)
                || health.defect.is_some_and(|(_, since)| is_news(now - since + SUSPICION))
                || came_back(health)
        };
        // A node that is held off has shown that its trouble is its own.
        let counted = self.leases.iter().filter(|(node, _)| !self.is_held_off(now, **node));
        let counted = Vec::from_iter(counted.map(|(_, lease)| lease));
        let (fleet, troubled) = (counted.len(), counted.iter().copied().filter(is_in_trouble).count());

        let patience = &mut self.patience;
        let is_slow = |lease: &&&Lease| came_back(&lease.health) || lease.health.is_listening == Some(true);
        patience.slow_nodes = counted.iter().filter(is_slow).count();
        let mut returns = Vec::from_iter(patience.silences.iter().map(|(_, silence)| *silence));
        returns.sort_unstable();
        patience.has_steady_heirs = 3 * (fleet - troubled) >= fleet.max(1);
        let is_most = 2 * troubled > fleet;
        patience.is_overloaded = is_most && patience.silences.len() > few(fleet);
        // One long return may be two stalls in a row, and must not cost the dead their promise.
        let [first, second] = [returns.pop(), returns.pop()].map(Option::unwrap_or_default);
        let mut longest = first.min(second.max(LONGEST));
        // As overload grows, the silences that have ended lag behind those that go on. Those are of every
        // length, while many dead leave a gap behind them. The few longest may be the dead's in any case.
        if patience.is_overloaded {
            let mut open = Vec::from_iter(counted.iter().map(|lease| now - lease.heard));
            open.sort_unstable();
            for silence in &open[..fleet - few(fleet)] {
                longest = if *silence < longest + MARGIN { longest.max(*silence) } else { break };
            }
        }
        let limit = if patience.is_overloaded { LONGEST_IN_OVERLOAD } else { LONGEST };
        // A rack fails at once. Overload takes one node after another, and at its onset none has come back yet.
        let just_silent =
            counted.iter().filter(|lease| (SUSPICION..JUST_SILENT).contains(&(now - lease.heard)));
        let least = if just_silent.count() > by_chance(fleet) { LONGEST } else { longest + SHORTEST };
        // The slowest are sealed and so are never seen to come back. Once the living break the promise, allow for them.
        let margin = MARGIN + longest.saturating_sub(LONGEST);
        let wait = least.min(LONGEST).max(longest + margin).min(limit);
        let is_slow = troubled > few(fleet);
        if is_slow != patience.is_extended() {
            tracing::warn!(troubled, fleet, is_slow, "the wait for a verdict on a node changes");
            metrics::gauge!("leasehold_coordinator_strained").set(u8::from(is_slow));
        }
        (patience.wait, patience.longest_silence) =
            if is_slow { (wait, longest) } else { Default::default() };
    }
}
