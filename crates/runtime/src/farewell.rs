//! Closes the WebSockets of a node that is stopping, a few at a time, so that their clients don't come back as one crowd.

use std::time::Duration;

use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::task::TaskTracker;

/// They make 5 s.
const STEPS: usize = 100;
const STEP: Duration = Duration::from_millis(50);
/// For the last clients to answer, and their objects to hear that.
const LAST_ANSWERS: Duration = Duration::from_secs(1);

pub(crate) struct Farewell {
    pub sockets: TaskTracker,
    turns: Semaphore,
}

impl Default for Farewell {
    fn default() -> Self {
        Self { sockets: TaskTracker::new(), turns: Semaphore::new(0) }
    }
}

impl Farewell {
    /// Resolves when one socket is to close.
    pub async fn turn(&self) {
        _ = self.turns.acquire().await.map(|turn| turn.forget());
    }

    pub async fn close_all(&self) {
        let count = self.sockets.len();
        let at_once = count.div_ceil(STEPS).max(1);
        for _ in (at_once..count).step_by(at_once) {
            self.turns.add_permits(at_once);
            sleep(STEP).await;
        }
        self.turns.close();
        self.sockets.close();
        _ = timeout(LAST_ANSWERS, self.sockets.wait()).await;
    }
}
