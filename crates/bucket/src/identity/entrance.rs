//! How a process or a command comes to use a cluster's buckets.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_model::{Address, Env};
use xxhash_rust::xxh3::xxh3_64;

use super::{
    ANCHORS, Generation, SECRET_CHECK,
    anchor::{Anchor, Anchored},
};
use crate::{Bucket, BucketError, BucketUrl, read_named};

/// What its use of the control bucket and of each log bucket have in common.
#[derive(Clone)]
pub(crate) struct Entrance {
    env: Env,
    pub(super) generation: Generation,
    address: Option<Address>,
}

impl Entrance {
    /// The cluster's files in a bucket in which `anchor` has just been read. A process may know it by several URLs.
    pub(super) fn to(&self, url: &BucketUrl, bucket: Bucket, anchor: Anchor) -> (Bucket, Arc<Anchored>) {
        // A restart at this address finds the folder again, and so leaves no more files.
        let folder = |address: &Address| {
            format!("{ANCHORS}{:016x}/", xxh3_64(format!("{} {url}", address.0).as_bytes()))
        };
        let anchored = Anchored::new(&self.env, bucket, anchor, self.address.as_ref().map(folder));
        (Bucket::new(url.clone(), self.generation.of(anchored.clone())).entered_by(self.clone()), anchored)
    }
}

/// The files of the cluster that is in a control bucket now. Should its address come to lead to any other bucket, every
/// request fails as unavailable. A process that goes on writing gives its own address.
///
/// The error is `NotFound` if no cluster is there. To enter a bucket again changes nothing.
pub async fn enter(env: &Env, bucket: &Bucket, address: Option<&Address>) -> Result<Bucket, BucketError> {
    if bucket.entrance().is_some() {
        return Ok(bucket.clone());
    }
    let identity = read_named(env, 0, || bucket.get(SECRET_CHECK)).await?;
    Ok(enter_by(env, bucket, identity, address))
}

/// The same, for a caller that has just read the bucket's `identity`.
pub fn enter_by(env: &Env, bucket: &Bucket, identity: Bytes, address: Option<&Address>) -> Bucket {
    Generation::named_in(&identity).enter(env, bucket, identity, address)
}

impl Generation {
    /// The same, for a restore, whose `identity` must lead nobody to its files yet.
    pub fn enter(self, env: &Env, bucket: &Bucket, identity: Bytes, address: Option<&Address>) -> Bucket {
        let entrance = Entrance { env: env.clone(), generation: self, address: address.cloned() };
        entrance.to(bucket.url(), bucket.clone(), Anchor { key: SECRET_CHECK.into(), content: identity }).0
    }
}
