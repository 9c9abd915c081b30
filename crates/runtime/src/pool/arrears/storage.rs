//! A process's calls on KV, D1 and queues. Their bindings are workerd's own, so the glue doesn't see them, and the node does.
//!
//! Each is quick unless it has queued, which is not so of R2's, AI's or an outside server's.

use std::{sync::Arc, time::Duration};

use leasehold_model::version::Binding;
use parking_lot::Mutex;
use tokio::time::Instant;

use super::rules::Row;
use crate::Response;

/// The mean is of about so many calls.
const RECENT_CALLS: u32 = 8;

#[derive(Default)]
pub(crate) struct StorageCalls {
    /// Has a clone for each that has no answer yet.
    open: Arc<()>,
    /// Of those that succeeded. In an outage few do, so that is not taken for a queue.
    mean_time: Mutex<Duration>,
}

impl StorageCalls {
    pub fn are_made_on(binding: &Binding) -> bool {
        binding.platform().is_some_and(|it| matches!(it.r#type.as_str(), "kv_namespace" | "d1" | "queue"))
    }

    pub async fn count(&self, call: impl Future<Output = Response>) -> Response {
        let (_open, began) = (self.open.clone(), Instant::now());
        let response = call.await;
        if response.status().is_success() {
            let mut mean = self.mean_time.lock();
            *mean = (*mean * (RECENT_CALLS - 1) + began.elapsed()) / RECENT_CALLS;
        }
        response
    }

    /// Puts the open calls down to the answered requests that are at work, evenly, but for one for each `unanswered`.
    /// Gives how long they take.
    pub(super) fn add_to(&self, rows: &mut [Row], unanswered: u32) -> Duration {
        let calls = (Arc::strong_count(&self.open) - 1).saturating_sub(unanswered as usize);
        if calls == 0 {
            return Duration::ZERO;
        }
        let (working, time) = (rows.iter().map(|row| row.requests).sum::<f32>(), *self.mean_time.lock());
        let each = calls as f32 / working.max(1.0);
        for row in rows {
            row.calls += each;
            // Only so many of them can be waiting for one.
            row.age_ms = row.age_ms.max(time.as_millis() as f32 * each.min(1.0));
        }
        time
    }
}
