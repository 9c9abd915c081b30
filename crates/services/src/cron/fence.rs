//! The gate of a cron run, and of the functions that it calls through service bindings.
//!
//! An object's output may arrive late and still be right. A run's may not, since its heir may have begun. So
//! what has passed the gate is also checked as it is written: the node must have its lease, or have been known
//! to be unsealed so lately that no heir can have waited out its [`heirs_wait`].
//!
//! A slow store may take longer than that to show it. The runner then saves that its heir must wait longer.

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use futures::{FutureExt, TryFutureExt, future::BoxFuture};
use leasehold_model::{Env, Incarnation, Tick};
use leasehold_runtime::{Closed, Gate};
use leasehold_storage::Storage;
use leasehold_streams::{Brake, Hold};
use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio_util::task::TaskTracker;

/// How long a passing of the gate stands in for the lease, as while no coordinator leads. It counts from when
/// the passing began, and that takes several requests.
const PROOF_LASTS: Duration = Duration::from_secs(3);
/// The same for a run that is saved as slow.
const SLOW_PROOF_LASTS: Duration = Duration::from_secs(30);
/// Far less than [`PROOF_LASTS`], since saving that a run is slow takes as long again.
const SLOW_PASS: Duration = Duration::from_millis(500);

/// Longer than a proof lasts, even if the two nodes' clocks run at different rates.
pub(crate) fn heirs_wait(is_slow: bool) -> Duration {
    (if is_slow { SLOW_PROOF_LASTS } else { PROOF_LASTS }) * 5 / 4
}

/// What the fences of a node share, since one callee's process serves all of its runs.
pub(crate) struct Pace {
    /// The runs in progress that are not saved as slow.
    pub brisk_runs: TaskTracker,
    /// Told of each slow passing with no lease.
    is_slow: Notify,
    /// One run times the store for all.
    timing: tokio::sync::Mutex<()>,
}

impl Default for Pace {
    fn default() -> Self {
        let brisk_runs = TaskTracker::new();
        // It still counts, and can now be waited on to be empty.
        brisk_runs.close();
        Self { brisk_runs, is_slow: Notify::new(), timing: Default::default() }
    }
}

impl Pace {
    /// Returns once the node has no lease, and its store answers slowly. A node that gets no answer may be cut off, and
    /// must not make its heir wait.
    ///
    /// One read shows that sooner than a passing, which may wait for earlier commits and then for several requests.
    pub async fn until_slow(&self, env: &Env, storage: &Storage) {
        let time_reads = async {
            let _turn = self.timing.lock().await;
            loop {
                env.sleep(SLOW_PASS).await;
                if !storage.is_leased()
                    && storage.time_a_read().await > Some(SLOW_PASS)
                    && !storage.is_leased()
                {
                    return self.is_slow.notify_waiters();
                }
            }
        };
        tokio::select! { biased; () = self.is_slow.notified() => {}, () = time_reads => {} }
    }
}

/// An incarnation that has saved the end of its last run. No heir repeats any, so what its runs' callees still
/// do in `waitUntil` needs no fence, and goes on after the node has handed its shards over.
pub(super) type Retired = Arc<OnceLock<Incarnation>>;

#[derive(Clone)]
pub(crate) struct Fence {
    env: Env,
    runner: Incarnation,
    storage: Storage,
    /// When the latest passing that succeeded began.
    proven_at: Arc<Mutex<Option<Tick>>>,
    retired: Retired,
    pace: Arc<Pace>,
}

impl Fence {
    pub fn new(env: Env, runner: Incarnation, storage: Storage, retired: Retired, pace: Arc<Pace>) -> Self {
        Self { env, runner, storage, proven_at: Arc::default(), retired, pace }
    }

    fn is_proven(&self) -> bool {
        let lasts = if self.pace.brisk_runs.is_empty() { SLOW_PROOF_LASTS } else { PROOF_LASTS };
        // A deposed node's runs have ended, and so are not counted.
        !self.storage.is_deposed()
            && self.proven_at.lock().is_some_and(|at| self.env.lease_now() < at + lasts)
    }

    fn is_lifted(&self) -> bool {
        self.retired.get() == Some(&self.runner)
    }
}

impl Gate for Fence {
    fn pass(&self) -> BoxFuture<'static, Result<(), Closed>> {
        if self.is_lifted() {
            return futures::future::ok(()).boxed();
        }
        let (began, was_leased, fence) = (self.env.lease_now(), self.storage.is_leased(), self.clone());
        let prove = move |()| {
            let mut proven_at = fence.proven_at.lock();
            *proven_at = Some(began).max(*proven_at);
            if !was_leased && !fence.storage.is_leased() && fence.env.lease_now() - began > SLOW_PASS {
                fence.pace.is_slow.notify_waiters();
            }
        };
        let passing = self.storage.gate().pass().map_ok(prove).map_err(|_| Closed).boxed();
        if was_leased {
            return passing;
        }
        // A slow run goes on by its last proof, while this one is made.
        let (passing, fence) = (passing.shared(), self.clone());
        self.env.spawn(passing.clone().map(drop));
        async move {
            let goes_on = fence.pace.brisk_runs.wait().map(|()| fence.is_proven());
            tokio::select! { biased; passed = passing => passed, true = goes_on => Ok(()) }
        }
        .boxed()
    }

    fn runner(&self) -> Option<Incarnation> {
        Some(self.runner)
    }

    fn brake(&self) -> Option<Arc<dyn Brake>> {
        Some(Arc::new(self.clone()))
    }
}

impl Brake for Fence {
    fn hold(&self) -> Option<Hold> {
        let is_safe = self.storage.is_leased() || self.is_proven();
        (!is_safe && !self.is_lifted()).then(|| self.pass().map_err(io::Error::other).boxed())
    }
}
