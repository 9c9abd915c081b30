//! Static assets: uploaded once to the bucket, and served by any node from a bounded cache under
//! Cloudflare's routing rules, without starting the function.

mod check;
mod content;
#[doc(hidden)]
pub mod fuzz;
mod html;
mod manifest;
mod pattern;
mod rules;
mod serve;
mod site;
mod skipped;
mod upload;

use std::{ops::Range, sync::Arc, time::Duration};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, persist_for, read_named};
use leasehold_model::{Env, LoadingLru, Shares, TenantId, record::Record};

pub use crate::{
    check::PackContents,
    manifest::Config,
    serve::Routed,
    upload::{Declared, Part, Stored, Upload, folder},
};
use crate::{manifest::Manifest, site::Site};

/// How long a request waits for a store that is down.
const PATIENCE: Duration = Duration::from_secs(10);
/// Files that are read from the bucket at once. Further reads wait their turn.
const CONCURRENT_READS: u64 = 44;
/// The same for manifests, each of which may take tens of megabytes to parse.
const CONCURRENT_SITE_LOADS: u64 = 32;

#[derive(Clone, Debug, thiserror::Error)]
pub enum AssetError {
    /// The uploader must change something.
    #[error("{0}")]
    Invalid(String),
    #[error("the store is unavailable")]
    Unavailable,
    #[error("{key} can't be read: {why}")]
    Damaged { key: String, why: String },
    #[error("the tenant is suspended or deleted")]
    Barred,
}

/// A pack's key, and some of its bytes.
type Place = (Arc<str>, Range<u64>);
type Cache<K, V> = Arc<LoadingLru<K, V, AssetError>>;

#[derive(Clone)]
pub struct Assets {
    env: Env,
    bucket: Bucket,
    sites: Cache<String, Arc<Site>>,
    /// Small files, and the chunks of large ones.
    contents: Cache<Place, Bytes>,
    /// Parts of packs that were read for one small file. A page asks for its neighbours next.
    stretches: Cache<Place, Bytes>,
    reads: Shares,
    site_loads: Shares,
    is_served: Arc<dyn Fn(TenantId) -> bool + Send + Sync>,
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
            site_loads: Shares::new(CONCURRENT_SITE_LOADS),
            is_served: Arc::new(|_| true),
        }
    }

    /// Downloads in progress are cut once `is_served` no longer holds for their tenant.
    pub fn only_for(self, is_served: impl Fn(TenantId) -> bool + Send + Sync + 'static) -> Self {
        Self { is_served: Arc::new(is_served), ..self }
    }

    async fn site(&self, tenant: TenantId, key: &str) -> Result<Arc<Site>, AssetError> {
        let load = || {
            let (assets, key) = (self.clone(), key.to_owned());
            async move {
                let turn = assets.env.timeout(PATIENCE, assets.site_loads.wait(tenant, 1)).await;
                let _turn = turn.map_err(|_| AssetError::Unavailable)?;
                let manifest: Manifest = assets.read(&key).await?;
                Ok(Arc::new(assets.env.offload(|| Site::new(manifest)).await))
            }
        };
        self.sites.get_or_load(&key.to_owned(), load).await
    }

    async fn read<T: Record + Send + 'static>(&self, key: &str) -> Result<T, AssetError> {
        let bytes = self.ask(key, || read_named(&self.env, 0, || self.bucket.get(key))).await?;
        let record = self.env.offload(move || T::decode(&bytes)).await;
        record.map_err(|why| AssetError::Damaged { key: key.into(), why: why.to_string() })
    }

    async fn write(&self, key: &str, bytes: Bytes) -> Result<(), AssetError> {
        self.ask(key, || self.bucket.put_hedged(&self.env, key, &bytes)).await
    }

    async fn ask<T, F>(&self, key: &str, request: impl FnMut() -> F) -> Result<T, AssetError>
    where
        F: Future<Output = Result<T, BucketError>>,
    {
        persist_for(&self.env, PATIENCE, request).await.map_err(|why| match why {
            BucketError::Unavailable(_) => AssetError::Unavailable,
            _ => AssetError::Damaged { key: key.into(), why: why.to_string() },
        })
    }
}

#[cfg(test)]
mod tests;

/// Where all of a tenant's files are.
pub fn folder_of_tenant(tenant: TenantId) -> String {
    format!("assets/{tenant}/")
}
