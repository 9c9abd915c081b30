//! What one bucket shows of the cluster's past. The leader reads that itself, or has a node there do it.

use leasehold_bucket::{BucketUrl, Buckets};
use leasehold_model::{Env, ShardId};
use leasehold_storage::{Descents, Fault, SweptBy, Trace, Traces};
use serde::{Deserialize, Serialize};

use crate::{Span, StateVersion};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    traces: Vec<(Span, Trace)>,
    #[serde(default)]
    pub descents: Descents,
    /// The map's, when traces were last deleted there.
    pub swept_by: StateVersion,
    /// The log buckets that it mentions.
    pub mentioned: Vec<BucketUrl>,
}

impl Survey {
    /// The only error is an outage.
    pub async fn of(env: &Env, buckets: &Buckets, url: Option<&BucketUrl>) -> Result<Self, Fault> {
        let bucket = buckets.named(url)?;
        let (traces, SweptBy(version), mentioned) = tokio::join!(
            Traces::survey(env, buckets, &bucket),
            SweptBy::read(env, &bucket),
            bucket.mentioned(env)
        );
        let mentioned =
            mentioned.map_err(|cause| Fault::Unavailable(format!("{}: {cause}", bucket.url())))?;
        let (lines, descents) = traces?;
        let traces = lines.into_iter().flat_map(|line| Span::gather_by(line.0)).collect();
        Ok(Self { traces, descents, swept_by: StateVersion(version), mentioned })
    }

    pub fn traces(&self) -> impl Iterator<Item = (ShardId, Trace)> {
        self.traces.iter().flat_map(|(span, trace)| span.shards().map(|shard| (shard, trace.clone())))
    }
}
