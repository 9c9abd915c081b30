//! Keeps a rotten file of an earlier backup from stopping every later one. MinIO answers for it as for an outage.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError};
use parking_lot::Mutex;

use crate::SECRET_CHECK;

const FAILURES_WHILE_STORE_ANSWERS: u32 = 4;

/// How often in a row each file has failed while its store answered for another.
#[derive(Clone, Default)]
pub(crate) struct Rot(Arc<Mutex<BTreeMap<String, u32>>>);

impl Rot {
    pub fn has(&self, key: &str) -> bool {
        self.0.lock().get(key) >= Some(&FAILURES_WHILE_STORE_ANSWERS)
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
        if matches!(answer, Err(BucketError::Unavailable(_))) && place.get(SECRET_CHECK).await.is_ok() {
            *self.0.lock().entry(key.into()).or_default() += 1;
        } else {
            self.0.lock().remove(key);
        }
        answer
    }
}
