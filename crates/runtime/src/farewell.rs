//! Closes the WebSockets of a node that is stopping, a few at a time, so that their clients don't come back as one crowd.
//! Those of a tenant that is stopped close at once, since some have no process here that could be ended.

use std::{collections::HashMap, sync::Arc, time::Duration};

use leasehold_model::TenantId;
use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};
use tokio_util::{
    sync::CancellationToken,
    task::{TaskTracker, task_tracker::TaskTrackerToken},
};

/// They make 5 s.
const STEPS: usize = 100;
const STEP: Duration = Duration::from_millis(50);
/// For the last clients to answer, and their objects to hear that.
const LAST_ANSWERS: Duration = Duration::from_secs(1);

pub(crate) struct Farewell {
    sockets: TaskTracker,
    turns: Semaphore,
    tenants: Mutex<HashMap<TenantId, CancellationToken>>,
}

/// A client's leave to keep its socket open.
pub struct Leave {
    farewell: Arc<Farewell>,
    is_stopped: CancellationToken,
    _counted: TaskTrackerToken,
}

impl Leave {
    /// Resolves if the node is stopping, when it is this socket's turn to close.
    pub async fn turn(&self) {
        _ = self.farewell.turns.acquire().await.map(|turn| turn.forget());
    }

    /// Resolves when its tenant's processes are stopped.
    pub async fn stopped(&self) {
        self.is_stopped.cancelled().await;
    }
}

impl Default for Farewell {
    fn default() -> Self {
        Self { sockets: TaskTracker::new(), turns: Semaphore::new(0), tenants: Mutex::default() }
    }
}

impl Farewell {
    pub fn leave(self: &Arc<Self>, tenant: TenantId) -> Leave {
        let is_stopped = self.tenants.lock().entry(tenant).or_default().child_token();
        Leave { farewell: self.clone(), is_stopped, _counted: self.sockets.token() }
    }

    pub fn stop_tenants(&self, is_barred: impl Fn(TenantId) -> bool) {
        self.tenants
            .lock()
            .extract_if(|tenant, _| is_barred(*tenant))
            .for_each(|(_, sockets)| sockets.cancel());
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
