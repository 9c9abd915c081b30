//! The job of sealing and folding a dead node's log, which the leader does or hands to a node.

use std::{collections::BTreeMap, sync::Arc};

use futures::FutureExt;
use leasehold_bucket::{BucketUrl, Buckets, OpenError};
use leasehold_model::{Env, Epoch, Incarnation, ShardId, Slot, Task};
use leasehold_storage::{EstateId, Known, Prepared, prepare, settle};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Span, timing::LONG_POLL, wire::Handover};

/// How far each scribe has said that its shared logs are saved, by their numbers.
pub type SharedLengths = BTreeMap<Incarnation, BTreeMap<u64, Slot>>;

/// A file in the log bucket of a node whose log the leader may not read, and so can't seal. The node makes it, and takes
/// its unsealed log for a sign that it has missed no change only until the leader empties it. It goes after the seal.
pub fn notice_key(node: Incarnation) -> String {
    format!("changes/expired-{node}")
}

/// What the leader knows of a node whose log is to be settled.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Settlement {
    pub node: Incarnation,
    pub bucket: Option<BucketUrl>,
    pub held: Vec<(Span, Epoch)>,
    pub needed_slots: Slot,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shared_lengths: SharedLengths,
    /// Those that `held` were assigned with. An earlier leader sends none.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub sources: Vec<(Span, Option<EstateId>)>,
}

impl Settlement {
    fn held(&self) -> Vec<(ShardId, Epoch)> {
        self.held.iter().flat_map(|(span, epoch)| span.shards().map(|shard| (shard, *epoch))).collect()
    }

    fn known(&self) -> Known {
        let sources =
            self.sources.iter().flat_map(|(span, source)| span.shards().map(|shard| (shard, source.clone())));
        Known { shared_lengths: self.shared_lengths.clone(), sources: sources.collect(), prepared: None }
    }
}

type Preparation = Task<Option<Prepared>>;

/// One process's part in settlements.
#[derive(Clone)]
pub struct Settler {
    env: Env,
    buckets: Buckets,
    prepared: Arc<Mutex<BTreeMap<Incarnation, Preparation>>>,
}

impl Settler {
    pub fn new(env: Env, buckets: Buckets) -> Self {
        Self { env, buckets, prepared: Arc::default() }
    }

    /// Starts to read the logs of a node that is about to be expired. It may not be, so the result is soon dropped.
    pub fn prepare(&self, job: Settlement) {
        let Self { env, buckets, prepared } = self.clone();
        let Ok(bucket) = buckets.named(job.bucket.as_ref()) else { return };
        let node = job.node;
        let reading = self.env.task(async move {
            prepare(&env, &buckets, &bucket, node, &job.held(), job.needed_slots, job.known()).await
        });
        prepared.lock().insert(node, reading);
        self.env.spawn(self.env.sleep(LONG_POLL).map(move |()| drop(prepared.lock().remove(&node))));
    }

    /// Only once the node's expiry is saved. It is safe to do any number of times.
    pub async fn carry_out(&self, job: &Settlement) -> Result<Handover, OpenError> {
        let Self { env, buckets, prepared } = self;
        let (bucket, held) = (buckets.named(job.bucket.as_ref())?, job.held());
        // One that is not done by now may be stuck.
        let prepared = prepared.lock().remove(&job.node).and_then(FutureExt::now_or_never).flatten();
        let known = Known { prepared, ..job.known() };
        let estate = settle(env, buckets, &bucket, job.node, &held, job.needed_slots, known).await;
        Ok(Handover::new(&held, &estate))
    }
}
