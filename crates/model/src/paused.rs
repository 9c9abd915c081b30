//! A machine for tests that pause tokio's clock.

use std::{
    panic::AssertUnwindSafe,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use tokio::time::{Instant, sleep};
use xxhash_rust::xxh3::xxh3_64;

use crate::{Env, Machine, Tick};

struct Paused {
    began: Instant,
    rolls: AtomicU64,
}

impl Env {
    /// For tests only: tokio's clock, and numbers that follow from `seed`. A task that panics ends
    /// the process, since nobody may be waiting for it.
    pub fn paused(seed: u64) -> Self {
        Self::new(Arc::new(Paused { began: Instant::now(), rolls: (seed << 32).into() }))
    }
}

impl Machine for Paused {
    fn now(&self) -> Tick {
        Tick(self.began.elapsed() + Duration::from_secs(1000))
    }

    fn wall_ms(&self) -> u64 {
        self.now().0.as_millis() as u64
    }

    fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
        sleep(time).boxed()
    }

    fn spawn(&self, task: BoxFuture<'static, ()>) {
        tokio::spawn(async {
            if AssertUnwindSafe(task).catch_unwind().await.is_err() {
                std::process::abort();
            }
        });
    }

    fn offload(&self, work: Box<dyn FnOnce() + Send>) {
        self.spawn(async { work() }.boxed());
    }

    fn random(&self) -> u64 {
        xxh3_64(&self.rolls.fetch_add(1, Relaxed).to_le_bytes())
    }
}
