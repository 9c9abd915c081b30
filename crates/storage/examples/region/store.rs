//! A store whose requests are delayed at random, and whose puts are counted by what they are for.

use std::{collections::BTreeMap, ops::Range, time::Duration};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, Listed, Store};
use leasehold_model::Env;
use parking_lot::Mutex;

/// Above zero, and at most one.
pub fn uniform() -> f64 {
    ((Env::system().random() >> 11) + 1) as f64 / (1_u64 << 53) as f64
}

pub struct Delayed {
    pub files: Bucket,
    /// The median and the 99th percentile of a lognormal delay.
    pub delay_ms: Option<(f64, f64)>,
    pub puts: Mutex<BTreeMap<&'static str, u64>>,
}

impl Delayed {
    async fn delayed(&self) -> &Bucket {
        if let Some((p50, p99)) = self.delay_ms {
            let normal = (-2.0 * uniform().ln()).sqrt() * (std::f64::consts::TAU * uniform()).cos();
            tokio::time::sleep(Duration::from_secs_f64(p50 * (p99 / p50).powf(normal / 2.326) / 1e3)).await;
        }
        &self.files
    }

    fn count(&self, kind: &'static str) {
        *self.puts.lock().entry(kind).or_default() += 1;
    }
}

#[async_trait::async_trait]
impl Store for Delayed {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        match range {
            Some(range) => self.delayed().await.get_range(key, range).await,
            None => self.delayed().await.get(key).await,
        }
    }

    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.count(match key.starts_with("state/") {
            true if content.starts_with(b"LHC") => "checkpoints",
            true => "packs",
            false => "signposts",
        });
        self.delayed().await.put(key, content).await
    }

    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.count(if key.starts_with("shared/") { "shared" } else { "own" });
        self.delayed().await.create(key, content).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.count("listings");
        self.delayed().await.list(prefix).await
    }

    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.delayed().await.delete(keys).await
    }
}
