//! Refuses a store that can't fence. Some stores accept `If-None-Match` and ignore it, always or
//! only in a race, and on one of those two owners would both confirm writes. Only a refusal of
//! the condition counts as a pass: a store that throttles a key also lets just one racer win.

use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use leasehold_model::Env;
use parking_lot::Mutex;

use crate::{Backoff, Bucket, BucketError, BucketUrl, first_answer};

const RACES: usize = 2;
const RACERS: u8 = 8;
/// How long a store may go on failing before the probe gives up on it. It counts from the first failure, which on a busy
/// machine may itself come later than this.
const PATIENCE: Duration = Duration::from_secs(3);

#[derive(Debug, thiserror::Error)]
pub enum ProbeError {
    #[error("cannot use {url}: {cause}")]
    Unusable { url: BucketUrl, cause: BucketError },
    #[error(
        "{url} ignores conditional puts (If-None-Match), so it could lose confirmed writes; \
         use a store that enforces them, such as Amazon S3 or MinIO"
    )]
    IgnoresConditions { url: BucketUrl },
    #[error(
        "cannot delete files in the bucket {url}, so it would grow for ever; allow s3:DeleteObject ({cause})"
    )]
    CannotDelete { url: BucketUrl, cause: BucketError },
}

/// Races writers for fresh keys, and removes what they wrote.
pub async fn probe(env: &Env, bucket: &Bucket) -> Result<(), ProbeError> {
    let url = bucket.url().clone();
    let keys = Mutex::new(Vec::new());
    let mut outcome = Ok(true);
    for _ in 0..RACES {
        if outcome == Ok(true) {
            outcome = patiently(env, || {
                let key = format!("probes/{:016x}", env.random());
                keys.lock().push(key.clone());
                race(env, bucket, key)
            })
            .await;
        }
    }
    let keys = keys.into_inner();
    if outcome != Ok(true) {
        let _ = first_answer(env, 0, || bucket.delete(keys.clone())).await;
    }
    match outcome {
        Ok(true) => patiently(env, || remove(bucket, &keys))
            .await
            .map_err(|cause| ProbeError::CannotDelete { url, cause }),
        Ok(false) => Err(ProbeError::IgnoresConditions { url }),
        Err(cause) => Err(ProbeError::Unusable { url, cause }),
    }
}

/// An attempt that goes unanswered gets another beside it.
async fn patiently<T, F>(env: &Env, attempt: impl Fn() -> F) -> Result<T, BucketError>
where
    F: Future<Output = Result<T, BucketError>>,
{
    let (mut deadline, mut backoff) = (None, Backoff::default());
    loop {
        match first_answer(env, 0, &attempt).await {
            Err(_) if env.now() <= *deadline.get_or_insert(env.now() + PATIENCE) => backoff.wait(env).await,
            outcome => return outcome,
        }
    }
}

/// Whether at most one racer won, and a latecomer was told that the key is taken.
async fn race(env: &Env, bucket: &Bucket, key: String) -> Result<bool, BucketError> {
    let enter = |racer: u8| bucket.create(&key, Bytes::from(vec![racer; 2]));
    let answers = join_all((0..RACERS).map(enter)).await;
    let winners: Vec<u8> = (0..).zip(&answers).filter(|(_, answer)| answer.is_ok()).map(|(i, _)| i).collect();
    let winner = match winners[..] {
        [] => return Err(answers.into_iter().find_map(Result::err).unwrap_or(BucketError::Exists)),
        [winner] => winner,
        _ => return Ok(false),
    };
    let is_refused = || async {
        match enter(RACERS).await {
            Err(BucketError::Exists) => Ok(true),
            answer => answer.map(|()| false),
        }
    };
    // A range, since a store that can't serve those would otherwise show it only at a failover.
    Ok(patiently(env, is_refused).await?
        && patiently(env, || bucket.get_range(&key, 1..2)).await?[..] == [winner])
}

/// Some stores report a delete that they didn't make.
async fn remove(bucket: &Bucket, keys: &[String]) -> Result<(), BucketError> {
    bucket.delete(keys.to_vec()).await?;
    let is_gone = async |key: &String| match bucket.get(key).await {
        Err(BucketError::NotFound) => Ok(()),
        Err(failure) => Err(failure),
        Ok(_) => Err(BucketError::Unavailable("a deleted file is still there".into())),
    };
    join_all(keys.iter().map(is_gone)).await.into_iter().collect()
}
