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
/// With no leader, a node puts one every 5 s. To give up on one that is only late would keep a backup for good.
const CONTROL_ANCHOR_WAIT: Duration = Duration::from_secs(8);
const BETWEEN_READS: Duration = Duration::from_millis(250);
/// For a log bucket that a backup may do without.
const SHORT_PATIENCE: Duration = Duration::from_secs(2);

/// How old the cluster's buckets were once a backup had been read from them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Lineage {
    pub control: Age,
    logs: BTreeMap<BucketUrl, Age>,
    /// No anchor came after the cluster's last writes, so a copy that lacks those is just as old.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_stopped: bool,
}

impl Lineage {
    /// For a run that has yet to read anything.
    pub async fn at_start(source: &Source, earlier: Option<&Self>) -> Result<Self> {
        let Self { control, logs, .. } = earlier.cloned().unwrap_or_default();
        let control = Age::of(&Env::system(), &source.control, &control, STORE_PATIENCE).await;
        let control = control.with_context(|| format!("cannot read {}", source.control.url()))?;
        Ok(Self { control, logs, is_stopped: false })
    }

    /// For a run that has read everything. It is `None` if one of the log buckets that it `needed` can no longer be read.
    /// Any other that is down or removed keeps the age at which it was last seen.
    pub async fn at_end(&self, source: &Source, needed: &BTreeSet<BucketUrl>) -> Result<Option<Self>> {
        let (url, blank) = (source.control.url(), &Age::default());
        let log = async |url: BucketUrl| {
            let patience = if needed.contains(&url) { STORE_PATIENCE } else { SHORT_PATIENCE };
            let bucket = source.buckets.open(&url).ok()?;
            let earlier = self.logs.get(&url).unwrap_or(blank);
            let (Next::Came(age) | Next::Missed(age)) =
                next_age(&bucket, earlier, ANCHOR_WAIT, patience).await.ok()?;
            Some((url, age))
        };
        let log_buckets = source.newest.lock().log_buckets.clone();
        let (control, read) = futures::join!(
            next_age(&source.control, &self.control, CONTROL_ANCHOR_WAIT, STORE_PATIENCE),
            join_all(log_buckets.iter().filter(|it| *it != url).cloned().map(log))
        );
        let (control, is_stopped) = match control.with_context(|| format!("cannot read {url}"))? {
            Next::Came(age) => (age, false),
            // A cluster of 0.3.0 never puts one.
            Next::Missed(age) => (age.clone(), !age.has_no_anchor()),
        };
        ensure!(
            control.follows(&self.control),
            "{url} was swapped for a copy meanwhile; run the backup again"
        );
        let read = BTreeMap::from_iter(read.into_iter().flatten());
        let is_known =
            log_buckets.iter().all(|it| it == url || read.contains_key(it) || !needed.contains(it));
        let unseen = log_buckets.iter().filter(|it| *it != url).map(|it| (it.clone(), Age::default()));
        let logs = unseen.chain(self.logs.clone()).chain(read).collect();
        Ok(is_known.then_some(Self { control, logs, is_stopped }))
    }

    /// A stopped cluster's backup is followed only while that stays stopped, when their [extents](crate::extent) order the two.
    /// A log bucket that is new since may have taken the data and been lost, which no earlier age would show.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.control.follows(&earlier.control)
            && (!earlier.is_stopped || self.control == earlier.control)
            && self.logs.keys().eq(earlier.logs.keys())
            && earlier.logs.iter().all(|(url, then)| self.logs.get(url).is_some_and(|now| now.follows(then)))
    }
}

/// A bucket's age after a wait for an anchor.
enum Next {
    Came(Age),
    Missed(Age),
}

/// A copy from a moment ago has the present anchors, and may lack writes that have been read. So this waits for another.
async fn next_age(
    bucket: &Bucket,
    earlier: &Age,
    wait: Duration,
    patience: Duration,
) -> Result<Next, BucketError> {
    let env = Env::system();
    let present = Age::of(&env, bucket, earlier, patience).await?;
    let deadline = env.now() + wait;
    while !present.has_no_anchor() && env.now() < deadline {
        env.sleep(BETWEEN_READS).await;
        let next = Age::of(&env, bucket, &present, patience).await?;
        if !present.follows(&next) {
            return Ok(Next::Came(next));
        }
    }
    Ok(Next::Missed(present))
}
