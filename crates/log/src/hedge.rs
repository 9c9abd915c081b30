//! No single request may hold up a log or a failover. One that goes unanswered, as on a pooled
//! connection that has died, is sent again beside itself, and the first answer counts. One whose bytes
//! are still moving gets no copy, which would only share its link.

use std::time::Duration;

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_bucket::{BucketError, Progress, persist};
use leasehold_model::Env;

const FIRST_PATIENCE: Duration = Duration::from_secs(1);
/// Large requests get longer, as if the store moved this many bytes a second.
pub(crate) const BYTES_PER_SECOND: f64 = 8e6;
/// Each waits three times as long as the last, so that a store that is merely slow gets few of them.
const EXTRA_COPIES: u32 = 3;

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
    let mut copies = FuturesUnordered::from_iter([request()]);
    for extra in 0..EXTRA_COPIES {
        let patience = patience * 3_u32.pow(extra);
        match progress.wait(env.now() + patience, patience, copies.select_next_some()).await {
            Ok(answer) => return answer,
            Err(_) => copies.push(request()),
        }
    }
    copies.select_next_some().await
}
