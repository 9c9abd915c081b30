//! Takes shards from a node that keeps falling silent, and keeps them from it when it is back.
//!
//! Such a node may never be silent for a whole lease, and yet be away most of the time. On probation
//! its silence is its own, and no sign that the fleet is overloaded or that the leader is cut off.

use std::{collections::BTreeMap, time::Duration};

use leasehold_model::{Incarnation, Tick};

use super::Leader;
use crate::{EXPIRY, timing::SUSPICION};

const PROBATION: Duration = Duration::from_secs(10);
/// A node that is seldom awake takes long to join again.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);
/// No one silence counts for this much.
const MOST_ABSENCE: Duration = Duration::from_secs(5);

/// Until when, by name, since the node comes back as another incarnation.
#[derive(Default)]
pub(super) struct Probations(BTreeMap<String, Tick>);

/// By how much a node's recent silences exceed the time between them.
#[derive(Clone, Copy, Default)]
pub(super) struct Absence(Duration);

impl Absence {
    /// Takes the time between two renewals.
    pub fn note(&mut self, gap: Duration) {
        let more = (self.0 + gap.min(EXPIRY)).min(MOST_ABSENCE);
        self.0 = if gap > SUSPICION { more } else { self.0.saturating_sub(gap) };
    }
}

impl Leader {
    /// Whether a node that has just renewed must give its lease up. One on probation has no shards to
    /// lose, and only stays on it for longer.
    pub(super) fn judge_absence(&mut self, now: Tick, node: Incarnation) -> bool {
        if self.is_on_probation(now, node) {
            self.judge_relapse(now, node);
            return false;
        }
        self.leases[&node].absence.0 >= MOST_ABSENCE && self.silences.is_confined()
    }

    /// Puts the node on probation if it has lately come back from a silence.
    pub(super) fn judge_relapse(&mut self, now: Tick, node: Incarnation) {
        let lease = &self.leases[&node];
        if !lease.absence.0.is_zero() || (lease.is_suspect(now) && self.is_on_probation(now, node)) {
            self.probations.0.retain(|_, until| now < *until + REMEMBERED_FOR);
            self.probations.0.insert(self.state.map.nodes[&node].name.clone(), now + PROBATION);
        }
    }

    pub(super) fn resume_probation(&mut self, now: Tick, name: &str) {
        if let Some(until) = self.probations.0.get_mut(name).filter(|until| now < **until + REMEMBERED_FOR) {
            *until = now + PROBATION;
        }
    }

    /// For a node that is given shards, even if only for want of another.
    pub(super) fn end_probation(&mut self, node: Incarnation) {
        self.probations.0.remove(&self.state.map.nodes[&node].name);
    }

    pub(super) fn is_on_probation(&self, now: Tick, node: Incarnation) -> bool {
        let Probations(names) = &self.probations;
        !names.is_empty() && names.get(&self.state.map.nodes[&node].name).is_some_and(|until| now < *until)
    }

    /// In a strained fleet many have been absent, and the rest could not take their share.
    pub(super) fn is_last_resort(&self, now: Tick, node: Incarnation) -> bool {
        self.is_on_probation(now, node)
            || !(self.leases[&node].absence.0.is_zero() || self.silences.is_high())
    }
}
