//! Tells a request that is slow from one that has stalled.
//!
//! Requests share a link, so how long one takes depends on how many there are. With a limit on the total time they
//! would all fail together, be sent again, and fail again. So every limit counts from when bytes last moved.

use std::{pin::pin, sync::Arc, time::Duration};

use leasehold_model::{Env, Tick, TimedOut};
use parking_lot::Mutex;

tokio::task_local!(static CURRENT: Progress);

/// When the requests that it watches last moved some of a body.
#[derive(Clone)]
pub struct Progress(Arc<Watcher>);

struct Watcher {
    env: Env,
    moved_at: Mutex<Tick>,
    /// It watches the code that made this one.
    outer: Option<Progress>,
}

impl Progress {
    pub fn new(env: &Env) -> Self {
        Self(Arc::new(Watcher { env: env.clone(), moved_at: Mutex::default(), outer: Self::current() }))
    }

    /// For a store, to report on the request that it is making.
    pub fn current() -> Option<Self> {
        CURRENT.try_with(Self::clone).ok()
    }

    pub fn note(&self) {
        *self.0.moved_at.lock() = self.0.env.now();
        self.0.outer.iter().for_each(Self::note);
    }

    /// The start of time if nothing has moved.
    pub fn moved_at(&self) -> Tick {
        *self.0.moved_at.lock()
    }

    /// Has the requests that `work` makes report here. Those of tasks that it starts don't.
    pub fn watch<F: Future>(&self, work: F) -> impl Future<Output = F::Output> + use<F> {
        CURRENT.scope(self.clone(), work)
    }

    /// Waits for `work` until `deadline`, and then for as long as something has moved within `patience`.
    pub async fn wait<T>(
        &self,
        mut deadline: Tick,
        patience: Duration,
        work: impl Future<Output = T>,
    ) -> Result<T, TimedOut> {
        let (env, mut work) = (&self.0.env, pin!(work));
        loop {
            let outcome = env.timeout(deadline - env.now(), &mut work).await;
            let moved_at = self.moved_at();
            deadline = moved_at + patience;
            if outcome.is_ok() || moved_at == Tick::default() || deadline <= env.now() {
                return outcome;
            }
        }
    }
}
