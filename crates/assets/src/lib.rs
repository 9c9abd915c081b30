//! Static assets: uploaded once to the bucket, and served by any node from a bounded cache under
//! Cloudflare's routing rules, without starting the function.

mod html;
mod manifest;
mod rules;
mod serve;
mod site;
mod upload;

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, persist};
use leasehold_model::{Env, record::Record};
use moka::{future::Cache, policy::EvictionPolicy};
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_64;

pub use crate::{
    manifest::Config,
    serve::Routed,
    upload::{Declared, Part, Stored, Upload},
};
use crate::{
    manifest::{File, Manifest},
    site::Site,
};

/// How long a request waits for a store that is down.
const PATIENCE: Duration = Duration::from_secs(10);
/// Files that are read from the bucket at once. Further reads wait their turn.
const CONCURRENT_READS: usize = 32;
/// Long enough for a page to load.
const STRETCH_TIME: Duration = Duration::from_secs(10);

#[derive(Clone, Debug, thiserror::Error)]
pub enum AssetError {
    /// The uploader must change something.
    #[error("{0}")]
    Invalid(String),
    #[error("the store is unavailable")]
    Unavailable,
    #[error("{key} can't be read: {why}")]
    Damaged { key: String, why: String },
}

#[derive(Clone)]
pub struct Assets {
    env: Env,
    bucket: Bucket,
    sites: Cache<String, Arc<Site>>,
    /// By pack, offset and length.
    contents: Cache<(Arc<str>, u64, u64), Bytes>,
    /// Parts of packs that were read for one small file. A page asks for its neighbours next.
    stretches: Cache<(Arc<str>, Range<u64>), Bytes>,
    reads: Arc<Semaphore>,
}

impl Assets {
    /// Half of `cache_bytes` is for contents, an eighth for stretches of packs, and the rest for manifests.
    pub fn new(bucket: Bucket, cache_bytes: u64) -> Self {
        let weight = |bytes: usize| u32::try_from(bytes + 256).unwrap_or(u32::MAX);
        Self {
            env: Env::system(),
            bucket,
            sites: (Cache::builder().max_capacity(cache_bytes / 8 * 3))
                .weigher(move |_, site: &Arc<Site>| weight(site.rough_bytes()))
                .build(),
            contents: (Cache::builder().max_capacity(cache_bytes / 2))
                .weigher(move |_, content: &Bytes| weight(content.len()))
                .build(),
            stretches: (Cache::builder().max_capacity(cache_bytes / 8).time_to_live(STRETCH_TIME))
                .eviction_policy(EvictionPolicy::lru())
                .weigher(move |_, bytes: &Bytes| weight(bytes.len()))
                .build(),
            reads: Arc::new(Semaphore::new(CONCURRENT_READS)),
        }
    }

    async fn site(&self, key: &str) -> Result<Arc<Site>, AssetError> {
        let load = async {
            let manifest: Manifest = self.read(key).await?;
            Ok(Arc::new(self.env.offload(|| Site::new(manifest)).await))
        };
        self.sites.try_get_with_by_ref(key, load).await.map_err(Arc::unwrap_or_clone)
    }

    async fn content(&self, site: &Site, file: &File) -> Result<Bytes, AssetError> {
        let load = async {
            let whole = file.offset..file.offset.saturating_add(file.length);
            let content = match site.stretch_around(file) {
                Some(stretch) => {
                    let (key, skipped) = ((file.pack.clone(), stretch.clone()), whole.start - stretch.start);
                    let read = self.stretches.try_get_with_by_ref(&key, self.read_range(&file.pack, stretch));
                    let bytes = read.await.map_err(Arc::unwrap_or_clone)?;
                    let content =
                        bytes.get(skipped as usize..).and_then(|rest| rest.get(..file.length as usize));
                    Bytes::copy_from_slice(content.unwrap_or_default())
                }
                None => self.read_range(&file.pack, whole).await?,
            };
            if xxh3_64(&content) != file.checksum {
                return Err(AssetError::Damaged { key: file.pack.to_string(), why: "wrong checksum".into() });
            }
            Ok(content)
        };
        let place = (file.pack.clone(), file.offset, file.length);
        self.contents.try_get_with(place, load).await.map_err(Arc::unwrap_or_clone)
    }

    async fn read_range(&self, pack: &str, range: Range<u64>) -> Result<Bytes, AssetError> {
        let read = || async {
            let _turn = self.reads.acquire().await;
            self.bucket.get_range(pack, range.clone()).await
        };
        // A slice of the store's buffer could keep much more alive than a cache counts.
        self.ask(pack, read).await.map(|bytes| Bytes::copy_from_slice(&bytes))
    }

    async fn read<T: Record + Send + 'static>(&self, key: &str) -> Result<T, AssetError> {
        let bytes = self.ask(key, || self.bucket.get(key)).await?;
        let record = self.env.offload(move || T::decode(&bytes)).await;
        record.map_err(|why| AssetError::Damaged { key: key.into(), why: why.to_string() })
    }

    async fn write(&self, key: &str, bytes: Bytes) -> Result<(), AssetError> {
        self.ask(key, || self.bucket.put(key, bytes.clone())).await
    }

    async fn ask<T, F>(&self, key: &str, request: impl FnMut() -> F) -> Result<T, AssetError>
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        let answer = self.env.timeout(PATIENCE, persist(&self.env, request)).await;
        (answer.map_err(|_| AssetError::Unavailable)?)
            .map_err(|why| AssetError::Damaged { key: key.into(), why: why.to_string() })
    }
}

#[cfg(test)]
mod tests;
