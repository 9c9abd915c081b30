//! When this node's last batches were sent and saved. That explains a wait at the gate afterwards, so the gate has no stamp.

use std::{
    collections::{BTreeMap, VecDeque},
    time::{Duration, Instant},
};

use leasehold_model::{Address, Incarnation, Slot};
use parking_lot::Mutex;

const KEPT_SAVES: usize = 8192;

static SAVES: Mutex<Saves> = Mutex::new(Saves { saved: VecDeque::new(), receipts: BTreeMap::new() });

struct Saves {
    /// Oldest first.
    saved: VecDeque<Save>,
    /// The first for each batch that is not yet saved.
    receipts: BTreeMap<Slot, (Address, u64)>,
}

#[derive(Clone)]
pub(crate) struct Save {
    pub sent: Instant,
    pub saved: Instant,
    /// The scribe and its leg, unless the node's own put came first.
    pub scribe: Option<(Address, u64)>,
}

/// The number under which a scribe [keeps](crate::Timer::for_peer) its leg for a batch.
pub fn leg_of(owner: Incarnation, batch: Slot) -> u64 {
    u64::from_le_bytes(owner.0).wrapping_add(batch.0)
}

/// A scribe has said that it saved one of this node's batches.
pub fn receipt(owner: Incarnation, batch: Slot, scribe: &Address) {
    SAVES.lock().receipts.entry(batch).or_insert_with(|| (scribe.clone(), leg_of(owner, batch)));
}

/// The gate is about to open for a batch that was sent `took` ago.
pub fn saved(batch: Slot, took: Duration) {
    let saves = &mut *SAVES.lock();
    let (now, scribe) = (Instant::now(), saves.receipts.remove(&batch));
    saves.receipts.retain(|later, _| *later > batch);
    if saves.saved.len() == KEPT_SAVES {
        saves.saved.pop_front();
    }
    saves.saved.push_back(Save { sent: now.checked_sub(took).unwrap_or(now), saved: now, scribe });
}

/// Of the batches that were saved during a wait, the first that was sent after it began, or else the last.
pub(crate) fn awaited(from: Instant, until: Instant) -> Option<Save> {
    let saved = &SAVES.lock().saved;
    let [first, end] = [from, until].map(|time| saved.partition_point(|save| save.saved <= time));
    let mut during = saved.range(first..end);
    during.clone().find(|save| save.sent >= from).or_else(|| during.next_back()).cloned()
}
