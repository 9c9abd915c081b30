//! Functions' code and secrets, encrypted in the bucket. A version never changes, so a cached copy
//! is never stale. A node asks its [`Neighbours`] before the bucket, whose store the leases depend on.
//!
//! The file `versions/<id>`:
//!
//! | Bytes | Content |
//! | --- | --- |
//! | 4 | `LHVN` |
//! | 1 | Format, 1 |
//! | rest | The [`Version`] as CBOR, compressed with zstd, then sealed with the cluster's secret |
//!
//! The seal is also the checksum. It covers the file's name, so one version can't pose as another.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, persist_for, read_named};
use leasehold_model::{
    Env, LoadingLru, VersionId,
    version::{Binding, Code, Version},
};
use leasehold_peer::Secret;
use metrics::counter;
use tokio::sync::Semaphore;

const HEADER: &[u8] = b"LHVN\x01";
const CACHE_BYTES: usize = 256 << 20;
/// More reads of the bucket than these wait.
const READS_AT_ONCE: usize = 8;
const STORE_PATIENCE: Duration = Duration::from_secs(20);
/// While the bucket doesn't answer.
const ASK_ANOTHER: Duration = Duration::from_secs(1);

/// Other nodes, which may spare this one a read of the bucket.
#[async_trait::async_trait]
pub trait Neighbours: Send + Sync + 'static {
    /// What [`Versions::file`] gives on one of them, if it answers promptly.
    /// Each `turn` after the first asks another.
    async fn file(&self, id: VersionId, turn: usize) -> Option<Bytes>;
}

#[derive(Clone, Debug, thiserror::Error)]
pub enum VersionError {
    #[error("version {0} is not in the bucket")]
    NotFound(VersionId),
    #[error("version {0} is damaged, or was saved with another cluster secret")]
    Corrupt(VersionId),
    #[error("the bucket is unavailable: {0}")]
    Unavailable(String),
}

#[derive(Clone)]
pub struct Versions {
    bucket: Bucket,
    secret: Secret,
    cache: Arc<LoadingLru<VersionId, Arc<Version>, VersionError>>,
    /// Keeps nothing. It joins this node's own callers, whose read of the bucket another node may have begun.
    wanted: Arc<LoadingLru<VersionId, Arc<Version>, VersionError>>,
    neighbours: Option<Arc<dyn Neighbours>>,
    reads: Arc<Semaphore>,
}

impl Versions {
    pub fn new(bucket: Bucket, secret: &Secret) -> Self {
        let [cache, wanted] = [CACHE_BYTES, 0]
            .map(|bytes| Arc::new(LoadingLru::new(bytes, |version: &Arc<_>| weight(version))));
        let reads = Semaphore::new(READS_AT_ONCE).into();
        Self { bucket, secret: secret.clone(), cache, wanted, neighbours: None, reads }
    }

    pub fn with_neighbours(self, neighbours: impl Neighbours) -> Self {
        Self { neighbours: Some(Arc::new(neighbours)), ..self }
    }

    pub async fn put(&self, version: &Version) -> Result<(), VersionError> {
        let version = Arc::new(version.clone());
        let (key, file) = (key(version.id), self.encode(version.clone()).await);
        let env = Env::system();
        patiently(version.id, || self.bucket.put_hedged(&env, &key, &file)).await?;
        self.cache.insert(version.id, version);
        Ok(())
    }

    /// Callers that ask at the same time share one read.
    pub async fn get(&self, id: VersionId) -> Result<Arc<Version>, VersionError> {
        match self.cache.get(&id) {
            Some(version) => Ok(version),
            // Boxed, since this future is part of every request's.
            None => Box::pin(self.read(id)).await,
        }
    }

    async fn read(&self, id: VersionId) -> Result<Arc<Version>, VersionError> {
        self.wanted.get_or_load(&id, || self.clone().read_anywhere(id)).await
    }

    /// This node alone may have lost the store.
    async fn read_anywhere(self, id: VersionId) -> Result<Arc<Version>, VersionError> {
        let from_others = async {
            for turn in 1.. {
                tokio::time::sleep(ASK_ANOTHER).await;
                if let Some(version) = self.read_neighbour(id, turn).await {
                    self.cache.insert(id, version.clone());
                    return Some(version);
                }
            }
            None
        };
        tokio::select! {
            read = self.cache.get_or_load(&id, || self.clone().read_nearest(id)) => read,
            Some(version) = from_others => Ok(version),
        }
    }

    async fn read_nearest(self, id: VersionId) -> Result<Arc<Version>, VersionError> {
        match self.read_neighbour(id, 0).await {
            Some(version) => Ok(version),
            None => self.read_bucket(id).await,
        }
    }

    async fn read_neighbour(&self, id: VersionId, turn: usize) -> Option<Arc<Version>> {
        let version = self.decode(id, self.neighbours.as_ref()?.file(id, turn).await?).await.ok()?;
        counter!("leasehold_runtime_code_reads_total", "from" => "node").increment(1);
        Some(version)
    }

    /// The version as it is stored, for another node.
    pub async fn file(&self, id: VersionId) -> Result<Bytes, VersionError> {
        let version = self.cache.get_or_load(&id, || self.clone().read_bucket(id)).await?;
        Ok(self.encode(version).await)
    }

    async fn read_bucket(self, id: VersionId) -> Result<Arc<Version>, VersionError> {
        let key = key(id);
        let read = || async {
            let _turn = self.reads.acquire().await;
            read_named(&Env::system(), 0, || self.bucket.get_named(&key)).await
        };
        let file = patiently(id, read).await?;
        counter!("leasehold_runtime_code_reads_total", "from" => "bucket").increment(1);
        self.decode(id, file).await
    }

    async fn encode(&self, version: Arc<Version>) -> Bytes {
        let secret = self.secret.clone();
        Env::system().offload(move || encode(&secret, &version)).await.into()
    }

    async fn decode(&self, id: VersionId, file: Bytes) -> Result<Arc<Version>, VersionError> {
        let secret = self.secret.clone();
        let version = Env::system().offload(move || decode(&secret, id, &file)).await;
        version.map(Arc::new).ok_or(VersionError::Corrupt(id))
    }

    /// Where a version lies in the bucket.
    pub fn key(id: VersionId) -> String {
        key(id)
    }

    /// Whether a stored file is that version. Without the secret, only its header can be checked.
    pub fn is_sound(id: VersionId, file: &[u8], secret: Option<&Secret>) -> bool {
        secret.map_or(file.starts_with(HEADER), |secret| decode(secret, id, file).is_some())
    }

    pub async fn delete(&self, id: VersionId) -> Result<(), VersionError> {
        self.cache.remove(&id);
        patiently(id, || self.bucket.delete(vec![key(id)])).await
    }
}

/// Rides out a brief fault of the store, but gives up while someone may still be waiting.
async fn patiently<T, F>(id: VersionId, attempt: impl FnMut() -> F) -> Result<T, VersionError>
where
    F: Future<Output = Result<T, BucketError>>,
{
    persist_for(&Env::system(), STORE_PATIENCE, attempt).await.map_err(|error| match error {
        BucketError::NotFound => VersionError::NotFound(id),
        // The cause names the bucket, and this may reach a tenant.
        _ => VersionError::Unavailable("timed out".into()),
    })
}

fn key(id: VersionId) -> String {
    format!("versions/{id}")
}

fn encode(secret: &Secret, version: &Version) -> Vec<u8> {
    let mut cbor = Vec::new();
    ciborium::into_writer(version, &mut cbor).expect("a version encodes into memory");
    let packed = zstd::bulk::compress(&cbor, 1).expect("bytes compress into memory");
    [HEADER, &secret.seal(&key(version.id), &packed)].concat()
}

fn decode(secret: &Secret, id: VersionId, file: &[u8]) -> Option<Version> {
    let packed = secret.open(&key(id), file.strip_prefix(HEADER)?).ok()?;
    ciborium::from_reader(&*zstd::decode_all(&*packed).ok()?).ok()
}

/// About how much memory a version takes.
fn weight(version: &Version) -> usize {
    let code = match &version.code {
        Code::Modules(modules) => modules.iter().map(|module| module.content.len()).sum(),
        Code::ServiceWorker(script) => script.len(),
        Code::None => 0,
    };
    let bindings = version.bindings.values().map(|binding| match binding {
        Binding::Text(text) | Binding::Secret(text) | Binding::Json(text) => text.len(),
        Binding::Data(bytes) | Binding::Wasm(bytes) => bytes.len(),
        _ => 0,
    });
    2048 + code + bindings.sum::<usize>()
}

#[cfg(test)]
mod tests {
    use leasehold_model::{FunctionId, TenantId};
    use proptest::prelude::*;

    use super::*;

    const GOLDEN: &[u8] = include_bytes!("../tests/golden/version");
    const ID: VersionId = VersionId([1; 16]);

    fn secret(digit: &str) -> Secret {
        digit.repeat(64).parse().unwrap()
    }

    fn example() -> Version {
        let mut version =
            Version::new(ID, TenantId([2; 16]), FunctionId([3; 16]), Code::ServiceWorker("code".into()));
        version.bindings.insert("KEY".into(), Binding::Secret("hunter2".into()));
        version
    }

    #[test]
    fn a_stored_file_stays_readable() {
        let read = decode(&secret("a"), ID, GOLDEN).unwrap();
        assert_eq!(serde_json::json!(read), serde_json::json!(example()));
    }

    #[test]
    fn a_file_opens_only_with_its_secret_and_under_its_name() {
        let file = encode(&secret("a"), &example());
        assert!(decode(&secret("a"), ID, &file).is_some());
        assert!(!file.windows(7).any(|window| window == b"hunter2"));
        assert!(decode(&secret("b"), ID, &file).is_none());
        assert!(decode(&secret("a"), VersionId([9; 16]), &file).is_none());
    }

    proptest! {
        #[test]
        fn damage_is_noticed(at in 0..GOLDEN.len(), flip in 1..=u8::MAX) {
            let mut file = GOLDEN.to_vec();
            file[at] ^= flip;
            prop_assert!(decode(&secret("a"), ID, &file).is_none());
            prop_assert!(decode(&secret("a"), ID, &GOLDEN[..at]).is_none());
        }
    }
}
