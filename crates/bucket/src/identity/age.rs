//! Shows whether a bucket has come from an earlier state of itself, or from a copy that was older than that.
//!
//! Epochs and revisions can't show it, since a cluster that starts on a copy raises them again. But no anchor is ever
//! deleted or wound back, and such a cluster puts new series. So it never gets the anchors that the copy lacked.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use futures::{StreamExt, TryStreamExt, stream};
use leasehold_model::Env;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use super::{ANCHORS, LOG_BUCKETS, note::accepted_in, series::Anchor};
use crate::{Bucket, BucketError, first_answer, persist_for, read_named};

pub(super) const READS_AT_ONCE: usize = 32;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Age {
    /// The number in each file.
    anchors: BTreeMap<String, u64>,
    accepted: BTreeSet<String>,
    /// A hash of each. A log bucket that was lost has another, even if it had no anchor yet or is gone again.
    #[serde(default)]
    claims: BTreeMap<String, u64>,
}

impl Age {
    /// A listing may leave files out, so this also asks for those that an `earlier` reading found. It does without a
    /// damaged file, and waits for an outage as long as `patience`.
    pub async fn of(
        env: &Env,
        bucket: &Bucket,
        earlier: &Self,
        patience: Duration,
    ) -> Result<Self, BucketError> {
        let top = &persist_for(env, patience, || bucket.top()).await?;
        let list = || persist_for(env, patience, || first_answer(env, 0, || top.list(ANCHORS)));
        let listed = list().await?.into_iter().map(|file| file.key).filter(|key| Anchor::is_key(key));
        let keys = BTreeSet::from_iter(listed.chain(earlier.anchors.keys().cloned()));
        let read = async |key: String| {
            let file = unless_rotten(env, || read_named(env, 0, || top.get_named(&key)), list).await?;
            Ok::<_, BucketError>(
                file.and_then(|file| Anchor::number_in(&file)).map(|number| (key.clone(), number)),
            )
        };
        let found = stream::iter(keys).map(read).buffer_unordered(READS_AT_ONCE);
        let anchors = found.try_collect::<Vec<_>>().await?.into_iter().flatten().collect();
        let accepted = unless_rotten(env, || accepted_in(env, bucket), list).await?;
        let listed = persist_for(env, patience, || first_answer(env, 0, || bucket.list(LOG_BUCKETS))).await?;
        let mut claims = BTreeMap::new();
        for key in
            BTreeSet::from_iter(listed.into_iter().map(|file| file.key).chain(earlier.claims.keys().cloned()))
        {
            let file = unless_rotten(env, || read_named(env, 0, || bucket.get(&key)), list).await?;
            claims.extend(file.map(|file| (key, xxh3_64(&file))));
        }
        Ok(Self { anchors, accepted: accepted.unwrap_or_default(), claims })
    }

    /// The operator's word that it is a copy outweighs the anchors, which a young copy has too.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.accepted == earlier.accepted
            && earlier.claims.iter().all(|(key, then)| self.claims.get(key) == Some(then))
            && earlier.anchors.iter().all(|(key, then)| self.anchors.get(key) >= Some(then))
    }

    /// A file that is missing may only have been lost, but one with a lower number has gone back in time.
    pub fn has_gone_back_from(&self, earlier: &Self) -> bool {
        earlier.anchors.iter().any(|(key, then)| self.anchors.get(key).is_some_and(|now| now < then))
    }

    pub fn has_no_anchor(&self) -> bool {
        self.anchors.is_empty()
    }
}

/// `None` for a file that is missing, or that fails both before and after the store has answered `probe`.
pub(super) async fn unless_rotten<T, U, R, P>(
    env: &Env,
    read: impl Fn() -> R,
    probe: impl Fn() -> P,
) -> Result<Option<T>, BucketError>
where
    R: Future<Output = Result<T, BucketError>>,
    P: Future<Output = Result<U, BucketError>>,
{
    let mut answer = persist_for(env, BucketError::ROT_PATIENCE / 2, &read).await;
    if matches!(answer, Err(BucketError::Unavailable(_))) {
        probe().await?;
        answer = persist_for(env, BucketError::ROT_PATIENCE / 2, &read).await;
    }
    answer.map(Some).or_else(|error| if error.is_throttling() { Err(error) } else { Ok(None) })
}
