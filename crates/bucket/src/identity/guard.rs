//! A log bucket that answers nothing until it is known to be this cluster's.

use std::{
    ops::Range,
    sync::{Arc, OnceLock},
};

use bytes::Bytes;

use super::{Mark, log_bucket::locate};
use crate::{Bucket, BucketError, BucketUrl, Listed, Store};

pub(crate) struct Guarded {
    control: Bucket,
    mark: Option<Mark>,
    url: BucketUrl,
    located: OnceLock<Arc<dyn Store>>,
}

impl Guarded {
    pub fn new(control: Bucket, mark: Option<Mark>, url: BucketUrl) -> Self {
        Self { control, mark, url, located: OnceLock::new() }
    }

    /// Until one check has passed each request makes its own, so that one which hangs holds up no other.
    async fn store(&self) -> Result<&Arc<dyn Store>, BucketError> {
        if let Some(store) = self.located.get() {
            return Ok(store);
        }
        let bucket = locate(&self.control, self.mark, &self.url).await?;
        Ok(self.located.get_or_init(|| bucket.into_store()))
    }
}

#[async_trait::async_trait]
impl Store for Guarded {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.store().await?.get(key, range).await
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.store().await?.put(key, content).await
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.store().await?.create(key, content).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.store().await?.list(prefix).await
    }

    async fn written_ms(&self, key: &str) -> Result<u64, BucketError> {
        self.store().await?.written_ms(key).await
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.store().await?.delete(keys).await
    }
}
