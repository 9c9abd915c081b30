//! Faults that look like a dead node and are not: the leader's own pause or isolation.
//! No shard's safety rests on this. It keeps healthy nodes in place.

use std::{collections::BTreeSet, time::Duration};

use leasehold_control::timing::SUSPICION;
use leasehold_model::{Incarnation, Tick};

use super::{Effect, Leader};

/// A longer gap between ticks means that this process was not listening.
const PAUSE: Duration = Duration::from_millis(500);
/// Short enough that an isolated leader knows before the first lease runs out.
const UNHEARD: Duration = Duration::from_secs(2);
/// The longest that a leader which hears no node keeps its term. The nodes may be back, and cut from it alone.
const LONGEST_ALONE: Duration = Duration::from_secs(10);

impl Leader {
    pub(super) fn excuse_own_pause(&mut self, now: Tick) {
        let gap = now - std::mem::replace(&mut self.last_tick, now);
        if gap > PAUSE {
            self.woke_at = Some(now);
            for lease in self.leases.values_mut() {
                (lease.began, lease.heard) = (now.min(lease.began + gap), now.min(lease.heard + gap));
            }
        }
    }

    /// A leader that hears under half of the fleet is more likely cut off than right, so it
    /// resigns. A successor that hears as few, but some, concludes that the nodes are gone.
    pub(super) fn hears_enough(&mut self, now: Tick) -> bool {
        let (heard, fleet) = self.roll_call(now);
        if heard == 0 {
            self.alone_at = now;
        }
        if 2 * heard >= fleet {
            // A slow fleet may keep falling silent, and a change of leader each time helps nobody.
            if now - self.started > UNHEARD && !self.patience.is_extended() {
                self.resignations = 0;
            }
            return true;
        }
        if self.resignations > 0 && heard > 0 {
            return true;
        }
        // If the store is down there can be no successor, and if it isn't there will be one anyway.
        if self.schedule.last_saved.is_some_and(|saved| now - saved > SUSPICION) {
            return false;
        }
        // With every node stopped the coordinators take turns, more slowly after the first few.
        if now - self.started
            >= LONGEST_ALONE.min(UNHEARD * (1 << self.resignations.saturating_sub(2).min(3)))
        {
            tracing::warn!(heard, fleet, "hearing under half of the nodes; resigning");
            self.resignations = self.resignations.saturating_add(1);
            self.effects.push(Effect::Resign);
        }
        false
    }

    pub fn saved_a_slot(&mut self, now: Tick) {
        self.schedule.last_saved = Some(now);
    }

    /// Whether a message that was read at `heard` can't have waited through a pause of this process.
    pub(super) fn is_fresh(&self, now: Tick, heard: Tick) -> bool {
        now - self.last_tick <= PAUSE && self.woke_at.is_none_or(|woke| heard > woke + PAUSE)
    }

    /// Counts by name, so that a node which has restarted isn't also counted as missing.
    fn roll_call(&self, now: Tick) -> (usize, usize) {
        let lately = UNHEARD.max(self.patience.longest_silence());
        if self.leases.values().all(|lease| now - lease.heard < lately) {
            return (self.leases.len(), self.leases.len());
        }
        let (mut heard, mut fleet) = (BTreeSet::new(), BTreeSet::new());
        for node in self.state.map.live_nodes() {
            let is_heard = now - self.leases[&node.incarnation].heard < lately;
            heard.extend(is_heard.then_some(&node.name));
            fleet.extend((is_heard || !self.is_held_off(now, node.incarnation)).then_some(&node.name));
        }
        (heard.len(), fleet.len().max(1))
    }

    pub(super) fn has_restarted(&self, now: Tick, node: Incarnation) -> bool {
        let name = &self.state.map.nodes[&node].name;
        let [first, last] = [0, 255].map(|byte| (name.clone(), Incarnation([byte; 8])));
        let mut others = self.named.range(first..=last).filter(|(_, other)| *other != node);
        others.any(|(_, other)| self.leases.get(other).is_some_and(|lease| lease.is_responsive(now)))
    }
}
