//! Counts this process's own pauses for the leader, which can't tell how long it ran between two of them,
//! and forgets them with its term.

use std::sync::Arc;

use leasehold_control::{
    timing::HEARTBEAT,
    wire::{Defect, Pauses},
};
use leasehold_model::Tick;
use parking_lot::Mutex;

use super::Shared;

/// A node stutters once this many beats in a row have each taken three times as long as they should.
const LATE_BEATS: u32 = 5;

/// When the process was last known to run, and its pauses until then.
#[derive(Default)]
pub(super) struct PauseCounter(Mutex<Option<(Tick, Pauses)>>);

impl PauseCounter {
    /// It includes a pause that has only just ended.
    pub fn read(&self, now: Tick) -> Pauses {
        self.0.lock().map_or_else(Pauses::default, |(ran, pauses)| pauses.after(now - ran))
    }
}

pub(super) async fn run(shared: Arc<Shared>) {
    let Shared { env, pauses, .. } = &*shared;
    let mut late_beats = 0;
    loop {
        let now = env.now();
        let so_far = pauses.read(now);
        *pauses.0.lock() = Some((now, so_far));
        env.sleep(HEARTBEAT).await;
        late_beats = if env.now() - now > 3 * HEARTBEAT { late_beats + 1 } else { 0 };
        shared.set_defect(Defect::Stutters, late_beats >= LATE_BEATS);
    }
}
