//! The gate of a cron run, and of the functions that it calls through service bindings.
//!
//! An object's output may arrive late and still be right. A run's may not, since its heir may have begun. So
//! what has passed the gate is also checked as it is written: the node must have its lease, or have been known
//! to be unsealed so lately that no heir can have waited out [`HEIRS_WAIT`].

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

/// How long a passing of the gate stands in for the lease, as while no coordinator leads. It counts from when
/// the passing began, and that takes several requests, so on a slower store a run with no lease waits.
const PROOF_LASTS: Duration = Duration::from_secs(3);
/// Longer than that, even if the two nodes' clocks run at different rates.
pub(super) const HEIRS_WAIT: Duration = Duration::from_millis(3750);

/// An incarnation that has saved the end of its last run. No heir repeats any, so what its runs' callees still
/// do in `waitUntil` needs no fence, and goes on after the node has handed its shards over.
pub(super) type Retired = Arc<OnceLock<Incarnation>>;

#[derive(Clone)]
pub(super) struct Fence {
    env: Env,
    runner: Incarnation,
    storage: Storage,
    proven_until: Arc<Mutex<Tick>>,
    retired: Retired,
}

impl Fence {
    pub fn new(env: Env, runner: Incarnation, storage: Storage, retired: Retired) -> Self {
        Self { env, runner, storage, proven_until: Arc::default(), retired }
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
        let (until, proven_until) = (self.env.lease_now() + PROOF_LASTS, self.proven_until.clone());
        let prove = move |()| {
            let mut proven_until = proven_until.lock();
            *proven_until = until.max(*proven_until);
        };
        self.storage.gate().pass().map_ok(prove).map_err(|_| Closed).boxed()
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
        let is_safe = self.storage.is_leased() || self.env.lease_now() < *self.proven_until.lock();
        (!is_safe && !self.is_lifted()).then(|| self.pass().map_err(io::Error::other).boxed())
    }
}
