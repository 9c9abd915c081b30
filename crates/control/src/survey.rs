//! What one bucket shows of the cluster's past. The leader reads that itself, or has a node there do it.

use std::collections::BTreeSet;

use leasehold_bucket::{BucketUrl, Buckets};
use leasehold_log::first_answer;
use leasehold_model::{Env, Incarnation};
use leasehold_storage::{Fault, Trace, Traces};
use serde::{Deserialize, Serialize};

use crate::Span;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Survey {
    traces: Vec<(Span, Trace)>,
    writers: BTreeSet<Incarnation>,
    /// The log buckets that it mentions.
    pub mentioned: Vec<BucketUrl>,
}

impl Survey {
    /// The only error is an outage.
    pub async fn of(env: &Env, buckets: &Buckets, url: Option<&BucketUrl>) -> Result<Self, Fault> {
        let bucket = buckets.named(url)?;
        let (traces, mentioned) =
            tokio::join!(Traces::survey(env, buckets, &bucket), first_answer(env, 0, || bucket.mentioned()));
        let Traces(traces, writers) = traces?;
        let mentioned =
            mentioned.map_err(|cause| Fault::Unavailable(format!("{}: {cause}", bucket.url())))?;
        Ok(Self { traces: Span::gather_by(traces), writers, mentioned })
    }

    pub fn traces(&self) -> Traces {
        let traces =
            self.traces.iter().flat_map(|(span, trace)| span.shards().map(|shard| (shard, trace.clone())));
        Traces(traces.collect(), self.writers.clone())
    }
}
