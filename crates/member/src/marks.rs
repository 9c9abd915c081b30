//! What stands in for a [voucher](leasehold_control::voucher) while a cluster is upgraded from 0.3.0, whose
//! processes know nothing else. A change leaves an empty file, and a node with no lease lists them.

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, persist};
use leasehold_control::{
    StateVersion,
    voucher::{MARKS, mark_key},
};

use super::{Member, Unavailable, requests::PATIENCE};

/// More than one stay, as a listing may miss both a file that comes and one that goes while it runs.
const KEPT_MARKS: usize = 4;

impl Member {
    /// Tells the nodes that [`Self::everywhere`] does not wait for that there is a change, unless the leader does.
    pub async fn mark(&self, version: StateVersion) -> Result<(), Unavailable> {
        let (env, bucket, key) = (&self.shared.env, self.shared.buckets.control().clone(), mark_key(version));
        if self.shared.voucher.lock().is_some() {
            return Ok(());
        }
        let put = env.timeout(PATIENCE, persist(env, || bucket.put(&key, Bytes::new()))).await;
        put.ok().and_then(Result::ok).ok_or(Unavailable)?;
        // What fails here is left to the next change.
        env.spawn(async move { _ = delete_old(&bucket).await });
        Ok(())
    }
}

pub(super) async fn newest(bucket: &Bucket) -> Option<StateVersion> {
    Some(list(bucket).await.ok()?.pop().unwrap_or_default())
}

/// The oldest first.
async fn list(bucket: &Bucket) -> Result<Vec<StateVersion>, BucketError> {
    let version = |key: &str| Some(StateVersion(key.strip_prefix(MARKS)?.parse().ok()?));
    Ok(bucket.list(MARKS).await?.iter().filter_map(|file| version(&file.key)).collect())
}

async fn delete_old(bucket: &Bucket) -> Result<(), BucketError> {
    let old = Vec::from_iter(list(bucket).await?.into_iter().rev().skip(KEPT_MARKS).map(mark_key));
    if old.is_empty() { Ok(()) } else { bucket.delete(old).await }
}
