//! The pauses between tries, and waiting out a store that is down.

use std::{pin::pin, time::Duration};

use futures::future::{Either, select};
use leasehold_model::Env;

use crate::{BucketError, Progress};

/// Pauses that double, up to a limit.
pub struct Backoff {
    next: Duration,
    longest: Duration,
}

impl Default for Backoff {
    /// From 10 ms to half a second, so that an outage's end is noticed quickly.
    fn default() -> Self {
        Self::new(Duration::from_millis(10), Duration::from_millis(500))
    }
}

impl Backoff {
    pub const fn new(first: Duration, longest: Duration) -> Self {
        Self { next: first, longest }
    }

    /// For a caller that waits in its own way, such as until there is news.
    pub fn next_pause(&mut self) -> Duration {
        let later = self.pause_after(1);
        std::mem::replace(&mut self.next, later)
    }

    /// For a caller that counts its tries, and keeps no other state.
    pub fn pause_after(&self, earlier_pauses: u32) -> Duration {
        self.next.saturating_mul(2_u32.saturating_pow(earlier_pauses)).min(self.longest)
    }

    /// Sleeps for between half and all of the next pause, so that callers who failed together spread out.
    pub async fn wait(&mut self, env: &Env) {
        env.sleep(env.jitter(self.next_pause())).await;
    }
}

/// Repeats a request until the store answers, so the error is never `Unavailable`.
/// It has no time limit; [`persist_for`] has one.
pub async fn persist<T, F>(env: &Env, mut request: impl FnMut() -> F) -> Result<T, BucketError>
where
    F: Future<Output = Result<T, BucketError>>,
{
    let mut backoff = Backoff::default();
    let mut failures = 0_u64;
    loop {
        match request().await {
            Err(BucketError::Unavailable(cause)) => {
                failures += 1;
                if failures % 64 == 8 {
                    tracing::warn!(failures, cause, "the store is not answering; still trying");
                }
            }
            answer => return answer,
        }
        backoff.wait(env).await;
    }
}

/// Like [`persist`], but gives up after `patience`. An attempt that is under way then goes on for as long as it moves.
pub async fn persist_for<T, F>(
    env: &Env,
    patience: Duration,
    mut request: impl FnMut() -> F,
) -> Result<T, BucketError>
where
    F: Future<Output = Result<T, BucketError>>,
{
    let (mut timer, progress, mut backoff) = (env.sleep(patience), Progress::new(env), Backoff::default());
    let mut failure = BucketError::Unavailable("it does not answer".into());
    loop {
        match select(pin!(progress.watch(request())), &mut timer).await {
            Either::Left((Err(outage @ BucketError::Unavailable(_)), _)) => failure = outage,
            Either::Left((answer, _)) => return answer,
            Either::Right(((), attempt)) => {
                return progress.wait(env.now(), patience, attempt).await.unwrap_or(Err(failure));
            }
        }
        if let Either::Right(_) = select(pin!(backoff.wait(env)), &mut timer).await {
            return Err(failure);
        }
    }
}
