//! The saved record that one backup descends from another. Without it, the earlier one may have writes that no other has.

use std::{collections::BTreeMap, time::Duration};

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

    /// For a run that has read everything, from the control bucket and from `log_buckets`.
    pub async fn at_end(&self, source: &Source, log_buckets: Vec<BucketUrl>, is_whole: bool) -> Result<Self> {
        let (url, blank) = (source.control.url(), &Age::default());
        let log = async |url: BucketUrl| {
            let patience = if is_whole { STORE_PATIENCE } else { SHORT_PATIENCE };
            match next_age(&source.buckets.open(&url)?, self.logs.get(&url).unwrap_or(blank), patience).await
            {
                Err(_) if !is_whole => Ok(None),
                age => Ok(Some((url.clone(), age.with_context(|| format!("cannot read {url}"))?))),
            }
        };
        let (control, logs) = futures::join!(
            next_age(&source.control, &self.control, STORE_PATIENCE),
            join_all(log_buckets.into_iter().filter(|it| it != url).map(log))
        );
        let control = control.with_context(|| format!("cannot read {url}"))?;
        ensure!(
            control.follows(&self.control),
            "{url} was swapped for a copy meanwhile; run the backup again"
        );
        Ok(Self { control, logs: logs.into_iter().filter_map(Result::transpose).collect::<Result<_>>()? })
    }

    /// For that of a sound backup, which needs nothing of a log bucket that it doesn't name.
    pub fn follows(&self, earlier: &Self) -> bool {
        self.control.follows(&earlier.control)
            && self.logs.iter().all(|(url, now)| earlier.logs.get(url).is_none_or(|then| now.follows(then)))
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
