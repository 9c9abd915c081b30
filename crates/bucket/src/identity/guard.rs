//! A log bucket that answers nothing until it is known to be this cluster's.

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use parking_lot::Mutex;

use super::{
    Mark,
    log_bucket::{Located, locate},
};
use crate::{Bucket, BucketError, BucketUrl, LandedSlot, Listed, Store};

pub(crate) struct Guarded {
    control: Bucket,
    mark: Option<Mark>,
    url: BucketUrl,
    /// This process's own log is there, so no other bucket may take its place.
    is_home: bool,
    located: Mutex<Option<Arc<Located>>>,
}

impl Guarded {
    pub fn new(control: Bucket, mark: Option<Mark>, url: BucketUrl, is_home: bool) -> Self {
        Self { control, mark, url, is_home, located: Mutex::default() }
    }

    /// Until one check has passed each request makes its own, so that one which hangs holds up no other.
    async fn store(&self) -> Result<Arc<dyn Store>, BucketError> {
        let known = self.located.lock().clone();
        if let Some(known) = &known
            && (self.is_home || !known.is_replaced(&self.control, &self.url).await?)
        {
            return Ok(known.store.clone());
        }
        let found = Arc::new(locate(&self.control, self.mark, &self.url).await?);
        let mut located = self.located.lock();
        located.take_if(|located| known.is_some_and(|known| Arc::ptr_eq(located, &known)));
        Ok(located.get_or_insert(found).store.clone())
    }
}

#[async_trait::async_trait]
impl Store for Guarded {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.store().await?.get(key, range).await
    }

    async fn get_named(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.store().await?.get_named(key, range).await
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

    async fn renew_anchor(&self, age: Duration) -> Result<(), BucketError> {
        self.store().await?.renew_anchor(age).await
    }

    async fn trusted(&self) -> Result<(), BucketError> {
        self.store().await?.trusted().await
    }

    async fn confirm(&self, slot: LandedSlot) -> Result<(), BucketError> {
        self.store().await?.confirm(slot).await
    }

    async fn glance(&self, prefix: &str, after: &str) -> Result<Vec<Listed>, BucketError> {
        self.store().await?.glance(prefix, after).await
    }

    async fn top(&self) -> Result<Option<Arc<dyn Store>>, BucketError> {
        self.store().await?.top().await
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.store().await?.delete(keys).await
    }
}
