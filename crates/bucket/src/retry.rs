//! The pauses between tries, and waiting out a store that is down.

use std::time::Duration;

use leasehold_model::Env;

use crate::BucketError;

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
/// It has no time limit; a caller that has one wraps it in [`Env::timeout`].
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
