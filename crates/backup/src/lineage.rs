//! The saved record that one backup descends from another. Without it, the earlier one may have writes that no other has.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use anyhow::{Context, Result, ensure};
use futures::future::join_all;
use leasehold_bucket::{Bucket, BucketError, BucketUrl, identity::Age};
use leasehold_model::Env;
use serde::{Deserialize, Serialize};

use crate::{STORE_PATIENCE, Source};

/// A leader puts an anchor in each bucket every 2 s, and a stopped cluster puts none.
const ANCHOR_WAIT: Duration = Duration::from_secs(3);
const BETWEEN_READS: Duration = Duration::from_millis(250);
/// For a log bucket that a backup may do without.
const SHORT_PATIENCE: Duration = Duration::from_secs(2);

/// How old the cluster's buckets were once a backup had been read from them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub control: Age,
    logs: BTreeMap<BucketUrl, Age>,
}

impl Lineage {
    /// For a run that has yet to read anything.
    pub async fn at_start(source: &Source, earlier: Option<&Self>) -> Result<Self> {
        let Self { control, logs } = earlier.cloned().unwrap_or_default();
        let control = Age::of(&Env::system(), &source.control, &control, STORE_PATIENCE).await;
        Ok(Self { control: control.with_context(|| format!("cannot read {}", source.control.url()))?, logs })
    }

    /// For a run that has read everything. It is `None` if one of the log buckets that it `needed` can no longer be read.
    /// Any other that is down or removed keeps the age at which it was last seen.
    pub async fn at_end(&self, source: &Source, needed: &BTreeSet<BucketUrl>) -> Result<Option<Self>> {
        let (url, blank) = (source.control.url(), &Age::default());
        let log = async |url: BucketUrl| {
            let patience = if needed.contains(&url) { STORE_PATIENCE } else { SHORT_PATIENCE };
            let bucket = source.buckets.open(&url).ok()?;
            let age = next_age(&bucket, self.logs.get(&url).unwrap_or(blank), patience).await.ok()?;
            Some((url, age))
        };
        let log_buckets = source.newest.lock().log_buckets.clone();
        let (control, read) = futures::join!(
            next_age(&source.control, &self.control, STORE_PATIENCE),
            join_all(log_buckets.iter().filter(|it| *it != url).cloned().map(log))
        );
        let control = control.with_context(|| format!("cannot read {url}"))?;
        ensure!(
            control.follows(&self.control),
            "{url} was swapped for a copy meanwhile; run the backup again"
        );
        let read = BTreeMap::from_iter(read.into_iter().flatten());
        let is_known =
            log_buckets.iter().all(|it| it == url || read.contains_key(it) || !needed.contains(it));
        Ok(is_known.then(|| Self { control, logs: self.logs.clone().into_iter().chain(read).collect() }))
    }

    pub fn follows(&self, earlier: &Self) -> bool {
        self.control.follows(&earlier.control)
            && earlier.logs.iter().all(|(url, then)| self.logs.get(url).is_some_and(|now| now.follows(then)))
    }
}

/// A copy from a moment ago has the present anchors, and may lack writes that have been read. So this waits for another.
async fn next_age(bucket: &Bucket, earlier: &Age, patience: Duration) -> Result<Age, BucketError> {
    let env = Env::system();
    let present = Age::of(&env, bucket, earlier, patience).await?;
    let deadline = env.now() + ANCHOR_WAIT;
    while !present.has_no_anchor() && env.now() < deadline {
        env.sleep(BETWEEN_READS).await;
        let next = Age::of(&env, bucket, &present, patience).await?;
        if !present.follows(&next) {
            return Ok(next);
        }
    }
    Ok(present)
}
