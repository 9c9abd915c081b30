//! Keeps shards from a node that was expired for falling silent again and again, and is back.
//!
//! It will probably do so once more. Meanwhile its silence is its own, and no sign that the fleet
//! is overloaded or that the leader is cut off.

use std::{collections::BTreeMap, time::Duration};

use leasehold_model::{Incarnation, Tick};

use super::Leader;

const PROBATION: Duration = Duration::from_secs(10);

/// Until when, by name, since the node comes back as another incarnation.
#[derive(Default)]
pub(super) struct Probations(BTreeMap<String, Tick>);

impl Leader {
    /// For a node that is about to be expired for its silence.
    pub(super) fn judge_relapse(&mut self, now: Tick, node: Incarnation) {
        if self.silences.has_relapsed(node) || self.is_on_probation(now, node) {
            self.probations.0.retain(|_, until| now < *until);
            self.probations.0.insert(self.state.map.nodes[&node].name.clone(), now + PROBATION);
        }
    }

    /// For a node that is given shards all the same, for want of another.
    pub(super) fn end_probation(&mut self, node: Incarnation) {
        self.probations.0.remove(&self.state.map.nodes[&node].name);
    }

    pub(super) fn is_on_probation(&self, now: Tick, node: Incarnation) -> bool {
        let Probations(names) = &self.probations;
        !names.is_empty() && names.get(&self.state.map.nodes[&node].name).is_some_and(|until| now < *until)
    }
}
