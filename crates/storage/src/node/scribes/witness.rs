//! What a scribe knows to be saved. A log whose last puts the store has lost looks like a shorter one,
//! and a dead owner can't say otherwise. Its scribes can, so they tell the leader, which tells the settler.

use std::collections::BTreeMap;

use leasehold_model::{Incarnation, Slot, flaw};

use crate::Storage;

/// How many slots of each log are saved, at least.
#[derive(Clone, Default)]
pub struct Witnessed {
    pub own_logs: BTreeMap<Incarnation, Slot>,
    pub shared_logs: BTreeMap<u64, Slot>,
}

impl Storage {
    fn witnessed(&self) -> Witnessed {
        if flaw("scribes-report-nothing") {
            Witnessed::default()
        } else {
            self.node.scribe.witnessed.lock().clone()
        }
    }

    /// The [`needed_slots`](Self::needed_slots) of each owner that has used this node as a scribe.
    pub fn owners_lengths(&self) -> BTreeMap<Incarnation, Slot> {
        self.witnessed().own_logs
    }

    /// How far this node's shared logs are saved, by their numbers, until they are emptied.
    pub fn shared_lengths(&self) -> BTreeMap<u64, Slot> {
        self.witnessed().shared_logs
    }
}
