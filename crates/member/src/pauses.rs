//! Counts this process's own pauses for the leader, which can't tell how long it ran between two of them,
//! and forgets them with its term.

use std::sync::Arc;

use leasehold_control::{timing::HEARTBEAT, wire::Pauses};
use leasehold_model::Tick;
use parking_lot::Mutex;

use super::Shared;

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
    loop {
        let now = env.now();
        let so_far = pauses.read(now);
        *pauses.0.lock() = Some((now, so_far));
        env.sleep(HEARTBEAT).await;
    }
}
