//! What stands in for a [voucher](leasehold_control::voucher) while a cluster is upgraded from 0.3.0, whose
//! processes know nothing else. A change leaves an empty file, and a node with no lease lists them.

use bytes::Bytes;
use leasehold_bucket::{Bucket, persist};
use leasehold_control::{
    StateVersion,
    voucher::{MARKS, mark_key},
};

use super::{Member, Unavailable, requests::PATIENCE};

impl Member {
    /// Tells the nodes that [`Self::everywhere`] does not wait for that there is a change, unless the leader does.
    pub async fn mark(&self, version: StateVersion) -> Result<(), Unavailable> {
        let (env, bucket, key) = (&self.shared.env, self.shared.buckets.control(), mark_key(version));
        if self.shared.voucher.lock().is_some() {
            return Ok(());
        }
        let put = env.timeout(PATIENCE, persist(env, || bucket.put(&key, Bytes::new()))).await;
        put.ok().and_then(Result::ok).ok_or(Unavailable)
    }
}

pub(super) async fn newest(bucket: &Bucket) -> Option<StateVersion> {
    let files = bucket.list(MARKS).await.ok()?;
    let versions = files.iter().filter_map(|file| file.key.strip_prefix(MARKS)?.parse().ok());
    Some(StateVersion(versions.max().unwrap_or_default()))
}
