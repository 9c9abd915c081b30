//! Static assets: uploaded once to the bucket, and served by any node from a bounded cache under
//! Cloudflare's routing rules, without starting the function.

mod check;
#[doc(hidden)]
pub mod fuzz;
mod html;
mod manifest;
mod pattern;
mod rules;
mod serve;
mod site;
mod upload;

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, persist};
use leasehold_model::{Env, LoadingLru, Shares, TenantId, record::Record};
use xxhash_rust::xxh3::xxh3_64;

pub use crate::{
    check::PackContents,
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
const CONCURRENT_READS: u64 = 44;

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

type Cache<K, V> = Arc<LoadingLru<K, V, AssetError>>;

#[derive(Clone)]
pub struct Assets {
    env: Env,
    bucket: Bucket,
    sites: Cache<String, Arc<Site>>,
    /// By pack, offset and length.
    contents: Cache<(Arc<str>, u64, u64), Bytes>,
    /// Parts of packs that were read for one small file. A page asks for its neighbours next.
    stretches: Cache<(Arc<str>, Range<u64>), Bytes>,
    reads: Shares,
}

impl Assets {
    /// Half of `cache_bytes` is for contents, an eighth for stretches of packs, and the rest for manifests.
    pub fn new(bucket: Bucket, cache_bytes: u64) -> Self {
        let cache_bytes = cache_bytes as usize;
        Self {
            env: Env::system(),
            bucket,
            sites: Arc::new(LoadingLru::new(cache_bytes / 8 * 3, |site| site.rough_bytes())),
            contents: Arc::new(LoadingLru::new(cache_bytes / 2, Bytes::len)),
            stretches: Arc::new(LoadingLru::new(cache_bytes / 8, Bytes::len)),
            reads: Shares::new(CONCURRENT_READS),
        }
    }

    async fn site(&self, key: &str) -> Result<Arc<Site>, AssetError> {
        let load = async {
            let manifest: Manifest = self.read(key).await?;
            Ok(Arc::new(self.env.offload(|| Site::new(manifest)).await))
        };
        self.sites.get_or_load(&key.to_owned(), load).await
    }

    async fn content(&self, tenant: TenantId, site: &Site, file: &File) -> Result<Bytes, AssetError> {
        let load = async {
            let whole = file.offset..file.offset.saturating_add(file.length);
            let content = match site.stretch_around(file) {
                Some(stretch) => {
                    let (key, skipped) = ((file.pack.clone(), stretch.clone()), whole.start - stretch.start);
                    let read = self.stretches.get_or_load(&key, self.read_range(tenant, &file.pack, stretch));
                    let bytes = read.await?;
                    let content =
                        bytes.get(skipped as usize..).and_then(|rest| rest.get(..file.length as usize));
                    Bytes::copy_from_slice(content.unwrap_or_default())
                }
                None => self.read_range(tenant, &file.pack, whole).await?,
            };
            if xxh3_64(&content) != file.checksum {
                // The pack may be put right.
                site.stretch_around(file)
                    .inspect(|stretch| self.stretches.remove(&(file.pack.clone(), stretch.clone())));
                return Err(AssetError::Damaged { key: file.pack.to_string(), why: "wrong checksum".into() });
            }
            Ok(content)
        };
        let place = (file.pack.clone(), file.offset, file.length);
        self.contents.get_or_load(&place, load).await
    }

    async fn read_range(&self, tenant: TenantId, pack: &str, range: Range<u64>) -> Result<Bytes, AssetError> {
        let read = || async {
            let _turn = self.reads.wait(tenant, 1).await;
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
