//! A store in memory that answers at once, for tests and the simulation to build on.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    ops::{Bound, Range},
};

use bytes::Bytes;
use parking_lot::Mutex;

use crate::{BucketError, Listed, Store};

#[derive(Default)]
pub struct MemoryStore {
    files: Mutex<BTreeMap<String, Bytes>>,
}

#[async_trait::async_trait]
impl Store for MemoryStore {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let content = self.files.lock().get(key).cloned().ok_or(BucketError::NotFound)?;
        let clamp = |offset: u64| offset.min(content.len() as u64) as usize;
        Ok(range.map_or(content.clone(), |range| content.slice(clamp(range.start)..clamp(range.end))))
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.files.lock().insert(key.to_owned(), content);
        Ok(())
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        match self.files.lock().entry(key.to_owned()) {
            Entry::Occupied(_) => Err(BucketError::Exists),
            Entry::Vacant(free) => {
                free.insert(content);
                Ok(())
            }
        }
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.glance(prefix, prefix).await
    }

    async fn glance(&self, prefix: &str, after: &str) -> Result<Vec<Listed>, BucketError> {
        let files = self.files.lock();
        let below = files
            .range::<str, _>((Bound::Excluded(after), Bound::Unbounded))
            .take_while(|(key, _)| key.starts_with(prefix));
        Ok(below.map(|(key, content)| Listed { key: key.clone(), size: content.len() as u64 }).collect())
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        let mut files = self.files.lock();
        for key in &keys {
            files.remove(key);
        }
        Ok(())
    }
}
