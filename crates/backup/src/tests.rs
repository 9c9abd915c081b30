use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicI64, Ordering::Relaxed},
    },
};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketUrl, Buckets, Listed, Store};
use leasehold_coordinator::{Seed, read_saved};
use leasehold_model::GroupId;

use crate::*;

/// A store that goes down for good after so many requests.
struct Failing(Bucket, AtomicI64);

impl Failing {
    fn after(requests: i64, bucket: &Bucket) -> Bucket {
        Bucket::new(BucketUrl::memory("failing"), Arc::new(Self(bucket.clone(), requests.into())))
    }

    fn bucket(&self) -> Result<&Bucket, BucketError> {
        let is_up = self.1.fetch_sub(1, Relaxed) > 0;
        is_up.then_some(&self.0).ok_or_else(|| BucketError::Unavailable("it is down".into()))
    }
}

#[async_trait::async_trait]
impl Store for Failing {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        match range {
            Some(range) => self.bucket()?.get_range(key, range).await,
            None => self.bucket()?.get(key).await,
        }
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.bucket()?.put(key, content).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.bucket()?.create(key, content).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.bucket()?.list(prefix).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.bucket()?.delete(keys).await
    }
}

async fn cluster_with(group: GroupId) -> Bucket {
    let (control, seed) =
        (Bucket::in_memory(), Seed { homes: [(group, String::new())].into(), ..Seed::default() });
    seed.plant(&Env::system(), &Buckets::new(control.clone())).await.unwrap();
    control.put(SECRET_CHECK, "sealed".into()).await.unwrap();
    control
}

async fn back_up(control: Bucket, place: Bucket) -> anyhow::Result<Taken> {
    take(control, place, Options { secret: None, full: false, keep: None }, &Progress::default()).await
}

/// Gives the command one more request each time, until it succeeds.
async fn ends_whenever_the_store_goes_down(command: impl AsyncFn(i64) -> bool) {
    for requests in 0..1000 {
        let ended = tokio::time::timeout(Duration::from_secs(600), command(requests)).await;
        if ended.unwrap_or_else(|_| panic!("it hangs after {requests} requests")) {
            return assert_ne!(requests, 0);
        }
    }
    panic!("it never succeeds");
}

#[tokio::test(start_paused = true)]
async fn a_backup_ends_whenever_either_store_goes_down() {
    let control = cluster_with(GroupId(0)).await;
    let read = async |after| back_up(Failing::after(after, &control), Bucket::in_memory()).await.is_ok();
    ends_whenever_the_store_goes_down(read).await;
    let write =
        async |after| back_up(control.clone(), Failing::after(after, &Bucket::in_memory())).await.is_ok();
    ends_whenever_the_store_goes_down(write).await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_ends_whenever_its_store_goes_down_and_can_then_be_finished() {
    let place = Bucket::in_memory();
    back_up(cluster_with(GroupId(0)).await, place.clone()).await.unwrap();
    let repository = Repository::open(place).await.unwrap();
    let into = async |target| {
        restore(&repository, repository.backup(None).await?, target, false, &Progress::default()).await
    };
    ends_whenever_the_store_goes_down(async |after| {
        let target = Bucket::in_memory();
        let is_done = into(Failing::after(after, &target)).await.is_ok();
        if !is_done {
            into(target.clone()).await.unwrap();
        }
        assert!(read_saved(&Env::system(), &target).await.unwrap().is_some());
        is_done
    })
    .await;
}
