//! Tells the door how a request's call has fared in a swamped object's queue. Its handler may answer anything.
//!
//! A request is known by its ray. The door asks as soon as it has the answer, and needs to hear only of most. So a ray is kept
//! in one of a fixed number of slots until another takes that, and a request whose calls don't wait costs one load.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::Duration,
};

const SLOTS: usize = 1 << 13;
/// A queue of this length keeps any object busy.
const AMPLE_WAIT: Duration = Duration::from_millis(100);

/// The ray of a call that was refused, or the complement of that of one that was late.
static RAYS: [AtomicU64; SLOTS] = [const { AtomicU64::new(0) }; SLOTS];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Prompt,
    Late,
    Refused,
}

fn slot(ray: u64) -> &'static AtomicU64 {
    &RAYS[ray as usize % SLOTS]
}

/// Says how long a request's call has waited for a turn.
pub fn note_wait(ray: Option<u64>, waited: Duration) {
    ray.filter(|_| waited > AMPLE_WAIT).inspect(|ray| slot(*ray).store(!ray, Relaxed));
}

pub fn note_refusal(ray: Option<u64>) {
    ray.inspect(|ray| slot(*ray).store(*ray, Relaxed));
}

pub fn of(ray: u64) -> Fate {
    match slot(ray).load(Relaxed) {
        noted if noted == ray => Fate::Refused,
        noted if noted == !ray => Fate::Late,
        _ => Fate::Prompt,
    }
}
