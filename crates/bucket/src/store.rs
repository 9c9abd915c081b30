//! The few requests that Leasehold needs from a store.

use std::{
    ops::Range,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::future::BoxFuture;
use leasehold_model::Env;

use crate::{BucketUrl, LandedSlot, MemoryStore, first_answer, identity::Entrance};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BucketError {
    #[error("the file is not in the bucket")]
    NotFound,
    /// A create found the key taken or being written, perhaps by an earlier attempt of its own.
    #[error("the file exists already")]
    Exists,
    /// There was no answer. A write may have landed, or may land later.
    #[error("the store is unavailable: {0}")]
    Unavailable(String),
}

impl BucketError {
    /// MinIO answers for a rotten file as for an outage. So one that fails for this long, while its store answers for
    /// others, is taken for rotten.
    pub const ROT_PATIENCE: Duration = Duration::from_secs(10);

    /// Whether the store has asked for fewer requests. That may last, and be for one prefix, but says nothing of the file.
    pub fn is_throttling(&self) -> bool {
        // MinIO's code for a rotten file is `SlowDownRead`.
        let words = ["<Code>SlowDown</Code>", "<Code>ServerBusy</Code>", "429 Too Many Requests"];
        matches!(self, Self::Unavailable(cause) if words.iter().any(|it| cause.contains(it)))
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Listed {
    /// The whole key, prefix included.
    pub key: String,
    pub size: u64,
}

/// What a [`Bucket`] is made of. Keys are names of our own making, joined by `/`.
#[async_trait::async_trait]
pub trait Store: Send + Sync + 'static {
    /// A range is cut short at the end of the file.
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError>;
    /// For a file that is the same in any store that has it.
    async fn get_named(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.get(key, range).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError>;
    /// Puts only if the key is free, atomically.
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError>;
    /// Every file below `prefix`, which is empty or ends in `/`, in key order.
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError>;
    /// Those of them whose keys come after `after`.
    async fn glance(&self, prefix: &str, after: &str) -> Result<Vec<Listed>, BucketError> {
        Ok(self.list(prefix).await?.into_iter().filter(|file| *file.key > *after).collect())
    }
    /// Keys that are already gone are no error.
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError>;
    /// When a file was written, by the store's own clock, in milliseconds since 1970. Zero if it keeps no times.
    async fn written_ms(&self, _key: &str) -> Result<u64, BucketError> {
        Ok(0)
    }
    /// Puts an anchor once the newest that the process knows of is `age` old. Only a cluster's buckets have any.
    async fn renew_anchor(&self, _age: Duration) -> Result<(), BucketError> {
        std::future::pending().await
    }
    async fn trusted(&self) -> Result<(), BucketError> {
        Ok(())
    }
    async fn confirm(&self, _slot: LandedSlot) -> Result<(), BucketError> {
        Ok(())
    }
    /// The store that has the anchors, if it is not this one.
    async fn top(&self) -> Result<Option<Arc<dyn Store>>, BucketError> {
        Ok(None)
    }
}

/// Waits until a write of so many bytes may begin.
type Pacer = dyn Fn(u64) -> BoxFuture<'static, ()> + Send + Sync;

/// A [`Store`] with a name, whose requests are counted and timed.
#[derive(Clone)]
pub struct Bucket {
    url: BucketUrl,
    store: Arc<dyn Store>,
    entrance: Option<Arc<Entrance>>,
    pacer: Option<Arc<Pacer>>,
}

impl Bucket {
    pub fn new(url: BucketUrl, store: Arc<dyn Store>) -> Self {
        Self { url, store, entrance: None, pacer: None }
    }

    /// The same bucket, in which each request but a read first waits for `pacer`.
    #[must_use]
    pub fn paced_by(self, pacer: impl Fn(u64) -> BoxFuture<'static, ()> + Send + Sync + 'static) -> Self {
        Self { pacer: Some(Arc::new(pacer)), ..self }
    }

    async fn pace(&self, bytes: usize) {
        if let Some(pacer) = &self.pacer {
            pacer(bytes as u64).await;
        }
    }

    pub(crate) fn entered_by(self, entrance: Entrance) -> Self {
        Self { entrance: Some(entrance.into()), ..self }
    }

    pub(crate) fn entrance(&self) -> Option<&Entrance> {
        self.entrance.as_deref()
    }

    /// An empty bucket for tests.
    pub fn in_memory() -> Self {
        Self::new(BucketUrl::memory("control"), Arc::new(MemoryStore::default()))
    }

    pub fn url(&self) -> &BucketUrl {
        &self.url
    }

    /// The whole bucket, of which a restored cluster uses one folder.
    pub(crate) async fn top(&self) -> Result<Self, BucketError> {
        Ok(self.store.top().await?.map_or_else(|| self.clone(), |top| Self::new(self.url.clone(), top)))
    }

    pub(crate) fn into_store(self) -> Arc<dyn Store> {
        self.store
    }

    pub async fn get(&self, key: &str) -> Result<Bytes, BucketError> {
        measured("get", self.store.get(key, None)).await
    }

    /// The first bytes of a file, or all if it has fewer.
    pub async fn get_start(&self, key: &str, bytes: u64) -> Result<Bytes, BucketError> {
        measured("get", self.store.get(key, Some(0..bytes))).await
    }

    /// Reads from a file that a saved record names. Such a name never gets other data, so it doesn't matter which store
    /// has it. The answer is shorter than the range if the file ends first.
    pub async fn get_range(&self, key: &str, range: Range<u64>) -> Result<Bytes, BucketError> {
        if range.is_empty() {
            return Ok(Bytes::new());
        }
        measured("get", self.store.get_named(key, Some(range))).await
    }

    /// The whole of a file that is the same in any store that has it.
    pub async fn get_named(&self, key: &str) -> Result<Bytes, BucketError> {
        measured("get", self.store.get_named(key, None)).await
    }

    pub async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.pace(content.len()).await;
        count_put("put", key);
        measured("put", self.store.put(key, content)).await
    }

    /// Puts with `If-None-Match: *`.
    pub async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.pace(content.len()).await;
        count_put("create", key);
        measured("create", self.store.create(key, content)).await
    }

    /// Every file below `prefix`, which is empty or ends in `/`, in key order.
    pub async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.pace(0).await;
        measured("list", self.store.list(prefix)).await
    }

    /// Those of them whose keys come after `after`, in any order, and from whichever store answers.
    pub async fn glance(&self, prefix: &str, after: &str) -> Result<Vec<Listed>, BucketError> {
        measured("glance", self.store.glance(prefix, after)).await
    }

    pub async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        if keys.is_empty() {
            return Ok(());
        }
        self.pace(0).await;
        measured("delete", self.store.delete(keys)).await
    }

    /// Has this process always know of a file that a copy older than `age` lacks.
    pub async fn keep_anchored(self, env: Env, age: Duration) {
        loop {
            if self.store.renew_anchor(age).await.is_err() {
                env.sleep(env.jitter(age)).await;
            }
        }
    }

    /// Waits until this process can be sure that no other knows the bucket for an old copy.
    pub async fn trusted(&self) -> Result<(), BucketError> {
        self.store.trusted().await
    }

    /// Waits until others may be told of a slot. That is at once, unless the process has been out of touch.
    /// From then on, a store that lacks the slot is a wrong one.
    pub async fn confirm(&self, slot: LandedSlot) -> Result<(), BucketError> {
        self.store.confirm(slot).await
    }

    /// `env`, with a wall clock that is checked against the store's.
    pub fn as_witness_of(&self, env: &Env) -> Env {
        let (bucket, machine) = (self.clone(), env.clone());
        env.witnessed_by(move || bucket.clone().clock_ms(machine.clone()))
    }

    async fn clock_ms(self, machine: Env) -> Option<u64> {
        let key = format!("probes/{:016x}", machine.random());
        first_answer(&machine, 0, || self.put(&key, Bytes::new())).await.ok()?;
        let written_ms = first_answer(&machine, 0, || measured("get", self.store.written_ms(&key))).await;
        machine.spawn(async move { _ = self.delete(vec![key]).await });
        // A store that dates no file has nothing to say against the machine.
        written_ms.ok().map(|ms| if ms == 0 { machine.wall_ms() } else { ms })
    }
}

/// Puts are most of a store's bill, and a key's first folder says what each was for.
fn count_put(operation: &'static str, key: &str) {
    let folder = key.split_once('/').unwrap_or_default().0.to_owned();
    metrics::counter!("leasehold_store_puts_total", "folder" => folder, "operation" => operation)
        .increment(1);
}

pub(crate) async fn measured<T>(
    operation: &'static str,
    request: impl Future<Output = Result<T, BucketError>>,
) -> Result<T, BucketError> {
    metrics::counter!("leasehold_store_requests_total", "operation" => operation).increment(1);
    let start = Instant::now();
    let result = request.await;
    metrics::histogram!("leasehold_store_request_seconds", "operation" => operation).record(start.elapsed());
    if matches!(result, Err(BucketError::Unavailable(_))) {
        metrics::counter!("leasehold_store_failures_total", "operation" => operation).increment(1);
    }
    result
}
