//! Keeps a rotten file of an earlier backup from stopping every later one. MinIO answers for it as for an outage.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::SECRET_CHECK;

/// When each file first and last failed, in an unbroken run of failures during which its store answered for another.
#[derive(Clone, Default)]
pub(crate) struct Rot(Arc<Mutex<BTreeMap<String, (Instant, Instant)>>>);

impl Rot {
    pub fn has(&self, key: &str) -> bool {
        // A reader of packs gives up after the whole of that time, and must have the verdict before.
        let patience = BucketError::ROT_PATIENCE * 3 / 4;
        self.0.lock().get(key).is_some_and(|(first, last)| *last - *first >= patience)
    }

    /// One try, after which a file that keeps failing is missing. It is only for a reader that can do without the file.
    pub async fn read(
        &self,
        place: &Bucket,
        key: &str,
        read: impl Future<Output = Result<Bytes, BucketError>>,
    ) -> Result<Bytes, BucketError> {
        if self.has(key) {
            return Err(BucketError::NotFound);
        }
        let answer = read.await;
        let may_be_rotten = matches!(&answer, Err(it @ BucketError::Unavailable(_)) if !it.is_throttling());
        if may_be_rotten && place.get(SECRET_CHECK).await.is_ok() {
            let now = Instant::now();
            self.0.lock().entry(key.into()).or_insert((now, now)).1 = now;
        } else {
            self.0.lock().remove(key);
        }
        answer
    }
}
