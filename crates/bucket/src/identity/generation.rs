//! Keeps a restored cluster's files where no process of an earlier cluster writes.
//!
//! A restored bucket may take the lost one's address. A process that was paused, or one of 0.3.0, then seals, overwrites
//! and deletes there, by names that the new cluster would use too. So each restore draws a folder of its own, which the
//! cluster uses in every bucket. Marks are among its files, so such a process is no peer either.

use std::{fmt, ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use leasehold_model::Env;

use crate::{Bucket, BucketError, LandedSlot, Landmark, Listed, Store};

const FOLDER: &str = "generations/";

/// A cluster that was never restored has the default, and its files are at the top of each bucket.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Generation(Option<u64>);

impl Generation {
    pub fn draw(env: &Env) -> Self {
        Self(Some(env.random()))
    }

    /// The one whose folder is all that the file says.
    pub fn named_in(file: &[u8]) -> Self {
        let number =
            |text: &str| u64::from_str_radix(text.trim().strip_prefix(FOLDER)?.strip_suffix('/')?, 16).ok();
        Self(str::from_utf8(file).ok().and_then(number))
    }

    pub fn entered_in(control: &Bucket) -> Self {
        control.entrance().map(|entrance| entrance.generation).unwrap_or_default()
    }

    /// A restored cluster that is in the bucket, unless this one is.
    pub async fn hidden_in(self, bucket: &Bucket) -> Result<Option<Self>, BucketError> {
        let folder = |file: &Listed| file.key.split_inclusive('/').take(2).collect::<String>();
        let found = Vec::from_iter(
            bucket.list(FOLDER).await?.iter().map(|file| Self::named_in(folder(file).as_bytes())),
        );
        Ok(found.first().copied().filter(|_| !found.contains(&self)))
    }

    pub(super) fn of(self, store: Arc<dyn Store>) -> Arc<dyn Store> {
        if self.0.is_none() { store } else { Arc::new(Within { store, folder: self.to_string() }) }
    }
}

/// Its folder.
impl fmt::Display for Generation {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.map_or(Ok(()), |number| write!(f, "{FOLDER}{number:016x}/"))
    }
}

struct Within {
    store: Arc<dyn Store>,
    folder: String,
}

impl Within {
    fn inside(&self, files: Vec<Listed>) -> Vec<Listed> {
        let inside = |file: Listed| Some(Listed { key: file.key.strip_prefix(&self.folder)?.into(), ..file });
        files.into_iter().filter_map(inside).collect()
    }

    fn key(&self, key: &str) -> String {
        format!("{}{key}", self.folder)
    }
}

#[async_trait::async_trait]
impl Store for Within {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.store.get(&self.key(key), range).await
    }

    async fn get_named(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.store.get_named(&self.key(key), range).await
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.store.put(&self.key(key), content).await
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.store.create(&self.key(key), content).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        Ok(self.inside(self.store.list(&self.key(prefix)).await?))
    }

    async fn glance(&self, prefix: &str, after: &str) -> Result<Vec<Listed>, BucketError> {
        Ok(self.inside(self.store.glance(&self.key(prefix), &self.key(after)).await?))
    }

    async fn written_ms(&self, key: &str) -> Result<u64, BucketError> {
        self.store.written_ms(&self.key(key)).await
    }

    async fn renew_anchor(&self, age: Duration) -> Result<(), BucketError> {
        self.store.renew_anchor(age).await
    }

    async fn trusted(&self) -> Result<(), BucketError> {
        self.store.trusted().await
    }

    async fn confirm(&self, mut slot: LandedSlot) -> Result<(), BucketError> {
        let Landmark { key, first_key, mark_key, .. } = &mut slot.landmark;
        [key, first_key, mark_key].into_iter().for_each(|key| key.insert_str(0, &self.folder));
        self.store.confirm(slot).await
    }

    async fn top(&self) -> Result<Option<Arc<dyn Store>>, BucketError> {
        Ok(Some(self.store.clone()))
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.store.delete(keys.iter().map(|key| self.key(key)).collect()).await
    }
}
