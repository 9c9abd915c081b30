//! How far each node, or its scribes, have said that its logs are saved. A log that lost its last puts, or that is
//! missing from a copy of the bucket, looks just like a shorter one, so this is kept outside it.

use std::collections::BTreeMap;

use leasehold_control::{settlement::SharedLengths, state::Map, wire::Renewal};
use leasehold_model::{Incarnation, Slot};

/// How many nodes an entry of the leader's log speaks for. A larger fleet takes turns.
const IN_ONE_ENTRY: usize = 64;

#[derive(Clone, Default)]
pub(super) struct Lengths {
    pub slots: BTreeMap<Incarnation, Slot>,
    pub shared: SharedLengths,
    /// Their last checkpoints. These are not saved, since a sweep can wait for the next report.
    pub checkpoints: BTreeMap<Incarnation, u64>,
}

impl Lengths {
    pub fn hear(&mut self, renewal: &Renewal) {
        self.note(renewal.node, renewal.needed_slots);
        renewal.owners_lengths.iter().for_each(|(owner, length)| self.note(*owner, *length));
        if !renewal.shared_lengths.is_empty() {
            self.shared.insert(renewal.node, renewal.shared_lengths.clone());
        }
        if renewal.checkpoint > self.checkpoints.get(&renewal.node).copied() {
            self.checkpoints.extend(renewal.checkpoint.map(|number| (renewal.node, number)));
        }
    }

    pub fn note(&mut self, node: Incarnation, length: Slot) {
        if length > self.of(node) {
            self.slots.insert(node, length);
        }
    }

    pub fn of(&self, node: Incarnation) -> Slot {
        self.slots.get(&node).copied().unwrap_or_default()
    }

    /// Those that go in the entry in `slot`. Nodes that have departed are forgotten.
    pub fn for_entry(&mut self, slot: Slot, map: &Map) -> Vec<(Incarnation, Slot)> {
        self.slots.retain(|node, _| map.nodes.contains_key(node));
        self.shared.retain(|node, _| map.nodes.contains_key(node));
        self.checkpoints.retain(|node, _| map.nodes.contains_key(node));
        let turns = self.slots.len().div_ceil(IN_ONE_ENTRY).max(1);
        let turn = self.slots.iter().skip(slot.0 as usize % turns).step_by(turns);
        turn.map(|(node, length)| (*node, *length)).collect()
    }
}
