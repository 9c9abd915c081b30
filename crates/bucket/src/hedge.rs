//! No single request may hold up a log, a failover or a client. One that goes unanswered, as on a pooled
//! connection that has died, is sent again beside itself, and the first answer counts. One whose bytes
//! are still moving may only be sharing a narrow link, so it gets one brief copy.

use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, StreamExt, stream::FuturesUnordered};
use leasehold_model::{Env, Tick};
use tokio::sync::Semaphore;

use crate::{Bucket, BucketError, Progress, persist};

const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// Large requests get longer, as if the store moved this many bytes a second.
pub const BYTES_PER_SECOND: f64 = 8e6;
/// Each waits three times as long as the last, so that a store that is merely slow gets few of them.
const EXTRA_COPIES: u32 = 3;
const READS_OF_A_NAMED_FILE: u32 = 6;
const BETWEEN_READS: Duration = Duration::from_millis(50);
/// Copies of requests that are moving. The whole process shares one link, and so this limit.
static RACES: Semaphore = Semaphore::const_new(2);

/// Like [`persist`], for a request of about `bytes` that is safe to run several times at once.
pub async fn hedged<T, F>(env: &Env, bytes: u64, request: impl Fn() -> F) -> Result<T, BucketError>
where
    F: Future<Output = Result<T, BucketError>>,
{
    persist(env, || first_answer(env, bytes, &request)).await
}

/// One try, whose failure is left to the caller.
pub async fn first_answer<F: Future>(env: &Env, bytes: u64, request: impl Fn() -> F) -> F::Output {
    let patience = FIRST_PATIENCE + Duration::from_secs_f64(bytes as f64 / BYTES_PER_SECOND);
    let progress = Progress::new(env);
    let request = || progress.watch(request());
    let mut copies = FuturesUnordered::from_iter([request().left_future()]);
    let mut rival = Some(race(env, 3 * patience, &request));
    for extra in 0..EXTRA_COPIES {
        let patience = patience * 3_u32.pow(extra);
        let mut answer = env.timeout(patience, copies.select_next_some()).await;
        if answer.is_err() && progress.moved_at() != Tick::default() {
            copies.extend(rival.take().map(FutureExt::right_future));
            answer = progress.wait(env.now(), patience, copies.select_next_some()).await;
        }
        match answer {
            Ok(answer) => return answer,
            Err(_) => copies.push(request().left_future()),
        }
    }
    copies.select_next_some().await
}

impl Bucket {
    /// One try at a put, by [`first_answer`].
    pub async fn put_hedged(&self, env: &Env, key: &str, content: &Bytes) -> Result<(), BucketError> {
        first_answer(env, content.len() as u64, || self.put(key, content.clone())).await
    }
}

/// One try at reading a file that a saved record names. "Not found" is only a hint, so that is asked again.
pub async fn read_named<T, F>(env: &Env, bytes: u64, read: impl Fn() -> F) -> Result<T, BucketError>
where
    F: Future<Output = Result<T, BucketError>>,
{
    for _ in 1..READS_OF_A_NAMED_FILE {
        match first_answer(env, bytes, &read).await {
            Err(BucketError::NotFound) => env.sleep(BETWEEN_READS).await,
            answer => return answer,
        }
    }
    first_answer(env, bytes, read).await
}

/// Finds out whether a request that crawls has a bad connection or a narrow link. On a narrow link the copy is given up.
async fn race<F: Future>(env: &Env, limit: Duration, request: impl Fn() -> F) -> F::Output {
    let turn = RACES.acquire().await;
    if let Ok(answer) = env.timeout(limit, request()).await {
        return answer;
    }
    drop(turn);
    std::future::pending().await
}
