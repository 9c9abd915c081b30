//! Tells the door which requests have had a call refused by a swamped object. Their handlers may answer anything.
//!
//! A request is known by its ray. The door asks as soon as it has the answer, and needs only most of them. So a ray is kept
//! in one of a fixed number of slots until another takes that, and a request that is not refused costs one load.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

const SLOTS: usize = 1 << 13;

static RAYS: [AtomicU64; SLOTS] = [const { AtomicU64::new(0) }; SLOTS];

pub fn note_call_of(ray: u64) {
    RAYS[ray as usize % SLOTS].store(ray, Relaxed);
}

pub fn had_call(ray: u64) -> bool {
    RAYS[ray as usize % SLOTS].load(Relaxed) == ray
}
