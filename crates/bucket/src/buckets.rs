//! A cluster's buckets: the control bucket, and any others that saved records name.

use std::{collections::BTreeMap, sync::Arc};

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::{
    Bucket, BucketUrl, OpenError,
    identity::{Guarded, Mark},
};

/// A short name for a log bucket, for rows that each say where a file is. It is stored, so it never changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BucketTag(pub i64);

#[derive(Clone)]
pub struct Buckets {
    control: Bucket,
    mark: Option<Mark>,
    opened: Arc<Mutex<BTreeMap<BucketUrl, Bucket>>>,
}

impl Buckets {
    pub fn new(control: Bucket) -> Self {
        Self { control, mark: None, opened: Arc::default() }
    }

    /// For a process that writes: a log bucket must belong to the very bucket that it left its mark
    /// in. For a reader, a copy of that will do.
    #[must_use]
    pub fn for_process(self, mark: Mark) -> Self {
        self.heed_objections();
        self.expect_a_leader();
        Self { mark: Some(mark), ..self }
    }

    /// Adds a bucket that [`Self::open`] could not make from its URL, such as a simulated one.
    #[must_use]
    pub fn with(self, bucket: Bucket) -> Self {
        self.opened.lock().insert(bucket.url().clone(), bucket);
        self
    }

    /// The bucket that holds the coordinator's log and the tenants' code.
    pub fn control(&self) -> &Bucket {
        &self.control
    }

    /// Every request fails as unavailable unless the bucket is this cluster's.
    pub fn open(&self, url: &BucketUrl) -> Result<Bucket, OpenError> {
        Ok(self.at(url))
    }

    fn at(&self, url: &BucketUrl) -> Bucket {
        if url == self.control.url() {
            return self.control.clone();
        }
        self.opened.lock().entry(url.clone()).or_insert_with(|| self.guarded(url, false)).clone()
    }

    /// A restored cluster has other tags than its original, even for the same addresses.
    pub fn tag(&self, url: &BucketUrl) -> BucketTag {
        let generation = self.control.entrance().map(|entrance| entrance.generation).unwrap_or_default();
        BucketTag(xxh3_64(format!("{generation}{url}").as_bytes()).cast_signed())
    }

    /// Where a file is, given all the log buckets that the cluster has had. A tag that none of them has is an earlier
    /// cluster's, whose files the restore put in the control bucket.
    pub fn tagged(&self, tag: Option<BucketTag>, log_buckets: &[BucketUrl]) -> Bucket {
        self.at(log_buckets.iter().find(|url| Some(self.tag(url)) == tag).unwrap_or(self.control.url()))
    }

    /// Says that this process will keep its own log in a log bucket, before it opens that. It then waits for that very
    /// bucket, even once the operator has given it up for lost.
    pub fn make_home(&self, url: &BucketUrl) {
        self.opened.lock().insert(url.clone(), self.guarded(url, true));
    }

    fn guarded(&self, url: &BucketUrl, is_home: bool) -> Bucket {
        Bucket::new(
            url.clone(),
            Arc::new(Guarded::new(self.control.clone(), self.mark, url.clone(), is_home)),
        )
    }

    /// Opens a bucket as stored records name it: `None` is the control bucket, wherever that has
    /// been moved or copied to.
    pub fn named(&self, url: Option<&BucketUrl>) -> Result<Bucket, OpenError> {
        url.map_or_else(|| Ok(self.control.clone()), |url| self.open(url))
    }
}
