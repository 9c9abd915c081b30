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
use leasehold_model::{
    FunctionId, GroupId, Kind, NamespaceId, ObjectId, ObjectKey, TenantId,
    catalog::{Detail, Edit, Namespace, Tenant},
};
use leasehold_storage::{Archive, Assignment, Change, Portion, Roots, Storage};

use crate::*;

/// A store that has a fault after so many requests.
struct Failing {
    bucket: Bucket,
    requests: AtomicI64,
    /// Without one it goes down for good.
    pause: Option<Duration>,
    /// Reads of the keys that begin so always fail.
    rotten: Option<&'static str>,
}

impl Failing {
    fn with(pause: Option<Duration>, requests: i64, bucket: &Bucket) -> Bucket {
        let store = Self { bucket: bucket.clone(), requests: requests.into(), pause, rotten: None };
        Bucket::new(BucketUrl::memory("failing"), Arc::new(store))
    }

    fn after(requests: i64, bucket: &Bucket) -> Bucket {
        Self::with(None, requests, bucket)
    }

    async fn bucket(&self) -> Result<&Bucket, BucketError> {
        match (self.requests.fetch_sub(1, Relaxed), self.pause) {
            (..=0, None) => return Err(BucketError::Unavailable("it is down".into())),
            (0, Some(pause)) => tokio::time::sleep(pause).await,
            _ => {}
        }
        Ok(&self.bucket)
    }
}

#[async_trait::async_trait]
impl Store for Failing {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        if self.rotten.is_some_and(|rotten| key.starts_with(rotten)) {
            return Err(BucketError::Unavailable("it is rotten".into()));
        }
        match range {
            Some(range) => self.bucket().await?.get_range(key, range).await,
            None => self.bucket().await?.get(key).await,
        }
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.bucket().await?.put(key, content).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.bucket().await?.create(key, content).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.bucket().await?.list(prefix).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.bucket().await?.delete(keys).await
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
        let target = leasehold_bucket::identity::enter(&Env::system(), &target).await.unwrap();
        assert!(read_saved(&Env::system(), &target).await.unwrap().is_some());
        is_done
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_goes_on_after_its_repeat_leaves_the_cluster_its_identity() {
    let place = Bucket::in_memory();
    back_up(cluster_with(GroupId(0)).await, place.clone()).await.unwrap();
    let repository = Repository::open(place).await.unwrap();
    let into = async |target| {
        restore(&repository, repository.backup(None).await?, target, false, &Progress::default()).await
    };
    for requests in 0..20 {
        let target = Bucket::in_memory();
        let repeat = async {
            tokio::time::sleep(Duration::from_millis(100)).await;
            _ = into(target.clone()).await;
            Source::fingerprint_of(&target).await.unwrap()
        };
        let stalled = into(Failing::with(Some(Duration::from_millis(500)), requests, &target));
        assert_eq!(tokio::join!(stalled, repeat).1, Source::fingerprint_of(&target).await.unwrap());
    }
}

async fn cluster_with_an_object() -> Bucket {
    let (env, control) = (Env::system(), Bucket::in_memory());
    let elsewhere = Buckets::new(Bucket::in_memory());
    let storage = Storage::standalone(env.clone(), elsewhere.clone()).await;
    let key = ObjectKey { kind: Kind::Durable, namespace: NamespaceId([1; 16]), id: ObjectId([2; 32]) };
    let (shard, mut change) = (key.shard(GroupId(0)), Change::new());
    change.put_file(".sqlite", b"precious");
    storage.open(shard, key).await.unwrap().commit(change).unwrap();
    let mut seed = Seed { homes: [(GroupId(0), String::new())].into(), ..Seed::default() };
    let (tenant, detail) = (TenantId([1; 16]), Detail::Durable { function: FunctionId([1; 16]), sql: true });
    seed.catalog.apply(Edit::PutTenant(Tenant::new(tenant, "shop", GroupId(0))));
    let class = Namespace { id: key.namespace, tenant, name: "Cart".into(), created_ms: 0, detail };
    seed.catalog.apply(Edit::PutNamespace(class));
    // It is copied as for a restore, since a node's own files would be later than this map.
    let source = Some(storage.release(&[shard]).await.unwrap().id);
    let shards = vec![(None, Assignment { shard, epoch: Default::default(), source })];
    let copied = std::cell::OnceCell::new();
    let copy = async |portion: Portion| {
        copied.set(portion.copy_to(&control, |_| false).await?.0.id).unwrap();
        Ok(Vec::new())
    };
    let archive = Archive::new(env.clone(), elsewhere, Roots { shards, ..Roots::default() });
    archive.read_confirmed(|_| true, copy).await.unwrap();
    seed.set_sources([(shard, copied.into_inner().unwrap())].into());
    drop(storage);
    seed.plant(&env, &Buckets::new(control.clone())).await.unwrap();
    control.put(SECRET_CHECK, "sealed".into()).await.unwrap();
    control
}

async fn flip_a_bit_in_each_pack(bucket: &Bucket) {
    for file in bucket.list("").await.unwrap() {
        let mut content = bucket.get(&file.key).await.unwrap().to_vec();
        if content.starts_with(b"LHP") {
            content[20] ^= 1;
            bucket.put(&file.key, content.into()).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_damaged_pack_is_copied_again_only_once_it_has_been_put_right() {
    let (control, place) = (cluster_with_an_object().await, Bucket::in_memory());
    let packs = Vec::from_iter(control.list("state/").await.unwrap().into_iter().map(|file| file.key));
    let is_sound_and_run = async || {
        let backup = back_up(control.clone(), place.clone()).await.unwrap().backup;
        (backup.problems.is_empty(), packs.iter().find_map(|key| backup.files.get(key)).unwrap().run)
    };
    flip_a_bit_in_each_pack(&control).await;
    assert_eq!([is_sound_and_run().await, is_sound_and_run().await], [(false, 1); 2]);
    flip_a_bit_in_each_pack(&control).await;
    assert_eq!(is_sound_and_run().await, (true, 3));
}

#[tokio::test(start_paused = true)]
async fn a_backup_rebuilds_no_unchanged_object_and_shares_no_pack_that_has_gone_bad() {
    let (control, place) = (cluster_with_an_object().await, Bucket::in_memory());
    let rebuilt_and_spoiled = async || {
        let (options, progress) = (Options { secret: None, full: false, keep: Some(1) }, Progress::default());
        let taken = take(control.clone(), place.clone(), options, &progress).await.unwrap();
        (progress.tally().objects, taken.spoiled.len())
    };
    assert_eq!([rebuilt_and_spoiled().await, rebuilt_and_spoiled().await], [(1, 0), (0, 0)]);
    flip_a_bit_in_each_pack(&place).await;
    assert_eq!([rebuilt_and_spoiled().await, rebuilt_and_spoiled().await], [(1, 1), (0, 0)]);
}

#[tokio::test(start_paused = true)]
async fn a_rotten_backup_stops_no_later_one() {
    for full in [false, true] {
        let (control, bucket) = (cluster_with_an_object().await, Bucket::in_memory());
        back_up(control.clone(), bucket.clone()).await.unwrap();
        let rotten = Some("files/0000000001/state/");
        let store = Failing { bucket, requests: i64::MAX.into(), pause: None, rotten };
        let place = Bucket::new(BucketUrl::memory("rotten"), Arc::new(store));
        let options = Options { secret: None, full, keep: Some(1) };
        let Taken { backup, pruned, .. } = take(control, place, options, &Progress::default()).await.unwrap();
        assert_eq!((backup.problems, pruned.deleted), (Vec::new(), 1));
    }
}

#[tokio::test(start_paused = true)]
async fn a_rotten_record_stops_no_backup_or_pruning_and_its_files_are_kept() {
    let (control, bucket) = (cluster_with_an_object().await, Bucket::in_memory());
    back_up(control.clone(), bucket.clone()).await.unwrap();
    let store = Failing {
        bucket: bucket.clone(),
        requests: i64::MAX.into(),
        pause: None,
        rotten: Some("backups/0000000001"),
    };
    let place = Bucket::new(BucketUrl::memory("rotten"), Arc::new(store));
    let files_of = async |run: u64| bucket.list(&format!("files/{run:010}/")).await.unwrap().len();
    let files = files_of(1).await;
    for (keep, deleted) in [(2, 0), (2, 0), (1, 2)] {
        let options = Options { secret: None, full: true, keep: Some(keep) };
        let pruned =
            take(control.clone(), place.clone(), options, &Progress::default()).await.unwrap().pruned;
        assert_eq!((pruned.rotten, pruned.deleted), (vec![1], deleted));
    }
    assert_eq!([files_of(1).await, files_of(2).await, files_of(3).await], [files, 0, 0]);
    assert_eq!(Repository::open(bucket).await.unwrap().numbers().await.unwrap(), [1, 4]);
}

/// Refuses reads of a place's folder with these words, for some time from the first.
struct Busy {
    bucket: Bucket,
    folder: &'static str,
    refusal: (&'static str, Duration),
    since: std::sync::OnceLock<tokio::time::Instant>,
}

#[async_trait::async_trait]
impl Store for Busy {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        let (words, time) = self.refusal;
        if key.starts_with(self.folder) && self.since.get_or_init(tokio::time::Instant::now).elapsed() < time
        {
            return Err(BucketError::Unavailable(words.into()));
        }
        self.bucket.get_range(key, range.unwrap_or(0..u64::MAX)).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.bucket.put(key, content).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.bucket.create(key, content).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.bucket.list(prefix).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.bucket.delete(keys).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_that_is_throttled_or_fails_briefly_is_not_taken_for_rotten() {
    let refusals = [("<Code>SlowDown</Code>", 40), ("502 Bad Gateway", 5)];
    for (folder, (words, seconds)) in
        ["backups/", "files/"].into_iter().flat_map(|it| refusals.map(|r| (it, r)))
    {
        let (control, bucket) = (cluster_with_an_object().await, Bucket::in_memory());
        back_up(control.clone(), bucket.clone()).await.unwrap();
        let store = Busy {
            bucket,
            folder,
            refusal: (words, Duration::from_secs(seconds)),
            since: Default::default(),
        };
        let place = Bucket::new(BucketUrl::memory("busy"), Arc::new(store));
        let options = Options { secret: None, full: false, keep: Some(3) };
        let Taken { since, spoiled, pruned, .. } =
            take(control, place, options, &Progress::default()).await.unwrap();
        assert_eq!((since, spoiled.len(), pruned.rotten), (Some(1), 0, vec![]), "{words} for {folder}");
    }
}

async fn restore_into(target: &Bucket, place: &Bucket) -> anyhow::Result<Vec<Problem>> {
    back_up(cluster_with(GroupId(0)).await, place.clone()).await.unwrap();
    let repository = Repository::open(place.clone()).await.unwrap();
    restore(&repository, repository.backup(None).await?, target.clone(), false, &Progress::default()).await
}

#[tokio::test(start_paused = true)]
async fn a_restore_takes_a_bucket_that_has_only_what_a_lost_clusters_processes_have_put_there() {
    let strays = ["control/logs/0000000001/0000000000000040", "generations/00000000000000ab/logs/01/02"];
    let others =
        ["identity", "owner", "versions/1", "generations/00000000000000ab/identity", "photos/1", "logs"];
    for other in others.map(Some).into_iter().chain([None]) {
        let target = Bucket::in_memory();
        for key in strays.into_iter().chain(other) {
            target.put(key, "x".into()).await.unwrap();
        }
        assert_eq!(restore_into(&target, &Bucket::in_memory()).await.is_ok(), other.is_none(), "{other:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_backup_is_marked_with_its_clusters_format_so_that_older_releases_refuse_it() {
    let place = Bucket::in_memory();
    back_up(cluster_with(GroupId(0)).await, place.clone()).await.unwrap();
    let record = place.get("backups/0000000001").await.unwrap();
    assert_eq!(record[4..6], leasehold_model::Format::NEWEST.0.to_le_bytes());
}

#[tokio::test(start_paused = true)]
async fn a_drill_whose_own_mark_is_not_found_is_still_not_its_original() {
    let (drill, place) = (Bucket::in_memory(), Bucket::in_memory());
    restore_into(&drill, &place).await.unwrap();
    let mark = drill.list("").await.unwrap().into_iter().find(|file| file.key.ends_with("/restored"));
    drill.delete(vec![mark.unwrap().key]).await.unwrap();
    assert!(back_up(drill, place).await.is_err_and(|error| error.to_string().contains("another cluster")));
}
