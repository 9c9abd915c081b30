//! Tells a bucket that is down from one that is slow, for commands, which can't wait out an outage as a node does.

use std::{collections::BTreeMap, sync::Arc};

use leasehold_bucket::{Bucket, BucketError, BucketUrl, identity::SECRET_CHECK, persist_for};
use leasehold_log::first_answer;
use leasehold_model::Env;
use parking_lot::Mutex;
use tokio::sync::OnceCell;

use crate::times::LONGEST_OUTAGE;

/// Why the bucket gives no answer, if it keeps giving none.
pub async fn outage_of(env: &Env, bucket: &Bucket) -> Option<String> {
    match persist_for(env, LONGEST_OUTAGE, || first_answer(env, 0, || bucket.get(SECRET_CHECK))).await {
        Err(cause @ BucketError::Unavailable(_)) => Some(format!("can't read {}: {cause}", bucket.url())),
        _ => None,
    }
}

type Verdict = Arc<OnceCell<Option<Arc<str>>>>;

/// The log buckets that a reader does without. Each is judged once, when it is first needed.
#[derive(Default)]
pub struct Unreachable(Mutex<BTreeMap<BucketUrl, Verdict>>);

impl Unreachable {
    pub async fn cause(&self, env: &Env, bucket: &Bucket) -> Option<Arc<str>> {
        let verdict = self.0.lock().entry(bucket.url().clone()).or_default().clone();
        verdict.get_or_init(async || outage_of(env, bucket).await.map(Arc::from)).await.clone()
    }

    pub fn has_given(&self, cause: &str) -> bool {
        self.0.lock().values().any(|verdict| verdict.get().and_then(Option::as_deref) == Some(cause))
    }
}
