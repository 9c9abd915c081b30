use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use leasehold_model::Env;
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::*;

async fn behaves_as_a_bucket(bucket: Bucket) {
    probe(&Env::system(), &bucket).await.unwrap();
    assert_eq!(bucket.list("").await.unwrap(), []);
    assert_eq!(bucket.get("a/1").await, Err(BucketError::NotFound));

    bucket.create("a/2", "first".into()).await.unwrap();
    assert_eq!(bucket.create("a/2", "second".into()).await, Err(BucketError::Exists));
    assert_eq!(bucket.get("a/2").await.unwrap(), "first");
    assert_eq!(bucket.get_range("a/2", 3..99).await.unwrap(), "st");
    assert_eq!(bucket.get_range("a/2", 9..99).await.unwrap(), "");

    for key in ["a/2", "a/1/deep", "ab/1"] {
        bucket.put(key, "new".into()).await.unwrap();
    }
    let listed = |key: &str| Listed { key: key.into(), size: 3 };
    assert_eq!(bucket.list("a/").await.unwrap(), [listed("a/1/deep"), listed("a/2")]);
    bucket.delete(vec!["a/2".into(), "a/never".into()]).await.unwrap();
    assert_eq!(bucket.list("a/").await.unwrap(), [listed("a/1/deep")]);
}

#[tokio::test]
async fn memory_behaves_as_a_bucket() {
    behaves_as_a_bucket(Bucket::in_memory()).await;
}

#[tokio::test]
async fn a_folder_behaves_as_a_bucket() {
    let folder = tempfile::Builder::new().prefix("with space é").tempdir().unwrap();
    behaves_as_a_bucket(BucketUrl::folder(folder.path()).unwrap().open().unwrap()).await;
}

#[tokio::test]
async fn a_folder_that_vanishes_is_an_outage_and_not_an_empty_bucket() {
    let folder = tempfile::tempdir().unwrap();
    let bucket = BucketUrl::folder(folder.path()).unwrap().open().unwrap();
    drop(folder);
    assert!(matches!(bucket.get("a").await, Err(BucketError::Unavailable(_))));
    assert!(matches!(bucket.list("a/").await, Err(BucketError::Unavailable(_))));
    assert!(matches!(bucket.create("a/b", "x".into()).await, Err(BucketError::Unavailable(_))));
}

#[derive(Clone, Copy, PartialEq)]
enum Quirk {
    /// Looks, and then writes: right one at a time, and wrong in a race.
    Racy,
    IgnoresConditions,
    /// Takes one write a second.
    Throttles,
    RefusesDeletes,
    IgnoresDeletes,
    /// Its first put takes 5 s, and then fails.
    StartsBadly,
    /// Its request with this number gets no answer for a minute.
    Hangs(u32),
}

struct Quirky {
    files: MemoryStore,
    quirks: Vec<Quirk>,
    written: Mutex<Option<Instant>>,
    requests: AtomicU32,
}

impl Quirky {
    async fn hang(&self) {
        if self.quirks.contains(&Quirk::Hangs(self.requests.fetch_add(1, Relaxed))) {
            tokio::time::sleep(Duration::from_secs(60)).await;
        }
    }
}

#[async_trait::async_trait]
impl Store for Quirky {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.hang().await;
        self.files.get(key, range).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        *self.written.lock() = Some(Instant::now());
        self.files.put(key, content).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        if self.quirks.contains(&Quirk::StartsBadly) && self.written.lock().is_none() {
            tokio::time::sleep(Duration::from_secs(5)).await;
            *self.written.lock() = Some(Instant::now());
            return Err(BucketError::Unavailable("reset".into()));
        }
        let is_soon = self.written.lock().is_some_and(|at| at.elapsed() < Duration::from_secs(1));
        if is_soon && self.quirks.contains(&Quirk::Throttles) {
            return Err(BucketError::Unavailable("SlowDown".into()));
        }
        if !self.quirks.contains(&Quirk::IgnoresConditions) && self.get(key, None).await.is_ok() {
            return Err(BucketError::Exists);
        }
        if self.quirks.contains(&Quirk::Racy) {
            tokio::task::yield_now().await;
        }
        self.put(key, content).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.files.list(prefix).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.hang().await;
        match self.quirks[..] {
            [Quirk::RefusesDeletes] => Err(BucketError::Unavailable("AccessDenied".into())),
            [Quirk::IgnoresDeletes] => Ok(()),
            _ => self.files.delete(keys).await,
        }
    }
}

async fn probe_with(quirks: &[Quirk]) -> Result<(), ProbeError> {
    let (files, written, requests) = Default::default();
    let store = Quirky { files, quirks: quirks.to_vec(), written, requests };
    probe(&Env::paused(1), &Bucket::new(BucketUrl::memory("quirky"), Arc::new(store))).await
}

#[tokio::test(start_paused = true)]
async fn the_probe_tries_again_however_late_its_first_failure_comes() {
    probe_with(&[Quirk::StartsBadly]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn the_probe_refuses_a_store_that_ignores_conditions_in_a_race_or_behind_a_throttle() {
    use Quirk::*;
    for quirks in [&[Racy][..], &[IgnoresConditions], &[IgnoresConditions, Throttles]] {
        assert!(matches!(probe_with(quirks).await, Err(ProbeError::IgnoresConditions { .. })));
    }
    probe_with(&[Throttles]).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_one_request_holds_up_the_probe() {
    for number in 0..25 {
        let started = Instant::now();
        probe_with(&[Quirk::Hangs(number)]).await.unwrap();
        assert!(started.elapsed() < Duration::from_secs(2), "request {number} held it up");
        let ignores = probe_with(&[Quirk::Hangs(number), Quirk::IgnoresConditions]).await;
        assert!(matches!(ignores, Err(ProbeError::IgnoresConditions { .. })));
    }
}

#[tokio::test(start_paused = true)]
async fn the_probe_refuses_a_store_that_does_not_delete() {
    for quirk in [Quirk::RefusesDeletes, Quirk::IgnoresDeletes] {
        assert!(matches!(probe_with(&[quirk]).await, Err(ProbeError::CannotDelete { .. })));
    }
}

#[test]
fn a_bucket_url_holds_no_keys() {
    assert!("s3://bucket/prefix?endpoint=http://store:9000".parse::<BucketUrl>().is_ok());
    for bad in ["s3://key:secret@bucket", "bucket/prefix", "gs://bucket", "s3://", ""] {
        assert!(bad.parse::<BucketUrl>().is_err(), "{bad}");
    }
}
