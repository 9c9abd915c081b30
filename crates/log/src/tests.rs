use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, BucketUrl, Listed, MemoryStore, Store};
use leasehold_model::{Env, Slot};
use proptest::prelude::*;
use xxhash_rust::xxh3::xxh3_64;

use crate::*;

/// Delays every request on its way in and out, sometimes for long, and loses some answers.
struct Moody {
    inner: Arc<MemoryStore>,
    dice: AtomicU64,
    /// How many more puts land with no answer at all.
    silences: AtomicU64,
    /// Listings are empty, and a third of reads find nothing.
    lies: bool,
}

impl Moody {
    fn log(inner: &Arc<MemoryStore>, seed: u64) -> Log {
        Self::silent_log(inner, seed, 0)
    }

    fn silent_log(inner: &Arc<MemoryStore>, seed: u64, silences: u64) -> Log {
        Self { inner: inner.clone(), dice: (seed << 32).into(), silences: silences.into(), lies: false }
            .into_log()
    }

    fn into_log(self) -> Log {
        Log::new(Env::system(), Bucket::new(BucketUrl::memory("moody"), Arc::new(self)), "log")
    }

    fn roll(&self, sides: u64) -> u64 {
        xxh3_64(&self.dice.fetch_add(1, Ordering::Relaxed).to_le_bytes()) % sides
    }

    async fn pass<T>(&self, request: impl Future<Output = Result<T, BucketError>>) -> Result<T, BucketError> {
        let delay = || Duration::from_millis(if self.roll(20) == 0 { self.roll(900) } else { self.roll(9) });
        tokio::time::sleep(delay()).await;
        let answer = request.await;
        tokio::time::sleep(delay()).await;
        if self.roll(10) == 0 { Err(BucketError::Unavailable("lost".into())) } else { answer }
    }
}

#[async_trait::async_trait]
impl Store for Moody {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        if self.lies && self.roll(3) == 0 {
            return Err(BucketError::NotFound);
        }
        self.pass(self.inner.get(key, range)).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.pass(self.inner.put(key, content)).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        if self.silences.try_update(Ordering::Relaxed, Ordering::Relaxed, |left| left.checked_sub(1)).is_ok()
        {
            _ = self.inner.create(key, content).await;
            return std::future::pending().await;
        }
        self.pass(self.inner.create(key, content)).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        if self.lies { Ok(Vec::new()) } else { self.pass(self.inner.list(prefix)).await }
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.pass(self.inner.delete(keys)).await
    }
}

#[tokio::test(start_paused = true)]
async fn racing_sealers_agree_on_an_end_that_covers_all_a_trimming_writer_confirmed() {
    for seed in 0..2000 {
        let store = Arc::new(MemoryStore::default());
        let writer = Moody::log(&store, 4 * seed).writer(3);
        let write = async {
            while writer.room().await.is_ok() && !writer.progress().borrow().deposed {
                writer.append("segment".into());
                let trimmer = writer.clone();
                tokio::spawn(async move { trimmer.trim(Slot(u64::MAX)).await });
            }
        };
        let seal = async |who| {
            tokio::time::sleep(Duration::from_millis(seed % 300)).await;
            Moody::log(&store, 4 * seed + who).seal().await
        };
        let ((), first, second) = tokio::join!(write, seal(1), seal(2));
        assert_eq!(first.end(), second.end(), "seed {seed}");
        assert_eq!(writer.saved(first.end()).await, Err(Deposed), "seed {seed}");
        assert_eq!(writer.progress().borrow().saved_through, first.end(), "seed {seed}");

        while first.discard().await.is_err() {}
        assert_eq!(seal(3).await.end(), first.end(), "seed {seed}");
    }
}

#[tokio::test(start_paused = true)]
async fn three_lost_answers_in_a_row_stall_a_log_for_under_two_seconds() {
    let writer = Moody::silent_log(&Arc::default(), 0, 3).writer(1);
    let start = tokio::time::Instant::now();
    writer.saved(writer.append("segment".into())).await.unwrap();
    assert!((1500..2000).contains(&start.elapsed().as_millis()), "{:?}", start.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_store_that_was_quick_may_lose_five() {
    save_after_losing(5).await;
}

/// A known issue. The leader's probe may get through meanwhile, and the node is then blamed for its store.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "long enough to be deposed")]
async fn a_store_that_loses_six_answers_deposes_no_node() {
    save_after_losing(6).await;
}

async fn save_after_losing(answers: u64) {
    let moody = Moody { inner: Arc::default(), dice: 0.into(), silences: 0.into(), lies: false };
    let moody = Arc::new(moody);
    let writer =
        Log::new(Env::paused(0), Bucket::new(BucketUrl::memory("moody"), moody.clone()), "log").writer(1);
    for _ in 0..20 {
        writer.saved(writer.append("segment".into())).await.unwrap();
    }
    tokio::time::sleep(Duration::from_secs(5)).await;
    moody.silences.store(answers, Ordering::Relaxed);
    let start = tokio::time::Instant::now();
    writer.saved(writer.append("segment".into())).await.unwrap();
    assert!(
        start.elapsed() < Duration::from_secs(2),
        "stalled for long enough to be deposed: {:?}",
        start.elapsed()
    );
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_slot_that_a_late_put_brings_back_is_trimmed_again() {
    let store = Arc::new(MemoryStore::default());
    let moody = Arc::new(Moody { inner: store.clone(), dice: 0.into(), silences: 0.into(), lies: false });
    let log = Log::new(Env::paused(0), Bucket::new(BucketUrl::memory("moody"), moody.clone()), "log");
    let (writer, key) = (log.writer(1), log.key(Slot(3)));
    for slot in 0..10 {
        moody.silences.store((slot == 3).into(), Ordering::Relaxed);
        writer.saved(writer.append("deleted data".into())).await.unwrap();
    }
    let late = store.get(&key, None).await.unwrap();
    while writer.trim(Slot(8)).await.is_err() {}
    store.create(&key, late).await.unwrap();
    tokio::time::sleep(Duration::from_secs(61)).await;
    while writer.trim(Slot(9)).await.is_err() {}
    assert_eq!(store.get(&key, None).await, Err(BucketError::NotFound));
}

#[tokio::test(start_paused = true)]
async fn a_gradual_trim_deletes_a_little_at_a_time_and_gets_past_failures() {
    let store = Arc::new(MemoryStore::default());
    let writer = Moody::log(&store, 0).writer(16);
    for _ in 0..1000 {
        writer.room().await.unwrap();
        writer.append("segment".into());
    }
    writer.saved(Slot(999)).await.unwrap();
    let count = async || store.list("log/").await.unwrap().len();
    let soon = async {
        tokio::time::sleep(Duration::from_millis(1500)).await;
        count().await
    };
    let trim = async { while writer.trim_gradually(Slot(950)).await.is_err() {} };
    let (soon, trimmed) = tokio::join!(soon, tokio::time::timeout(Duration::from_secs(60), trim));
    assert!(soon > 400 && trimmed.is_ok() && count().await < 80, "{soon}, then {}", count().await);
}

fn quiet_log() -> (Bucket, Log) {
    let bucket = Bucket::in_memory();
    (bucket.clone(), Log::new(Env::system(), bucket, "log"))
}

#[tokio::test]
async fn one_of_two_rivals_gets_slot_zero() {
    let (_, log) = quiet_log();
    let (first, second) = (log.writer(1), log.writer(1));
    assert_eq!(first.saved(first.append("a".into())).await, Ok(()));
    assert_eq!(second.saved(second.append("b".into())).await, Err(Deposed));
    assert_eq!(log.payload(Slot(0)).await.unwrap(), "a");
}

#[tokio::test]
async fn a_damaged_last_segment_is_reported_and_not_cut_off() {
    let (bucket, log) = quiet_log();
    let writer = log.writer(1);
    for _ in 0..5 {
        writer.saved(writer.append("segment".into())).await.unwrap();
    }
    writer.trim(Slot(5)).await.unwrap();
    bucket.put(&log.key(Slot(4)), "rubbish".into()).await.unwrap();
    let sealed = log.seal().await;
    assert_eq!(sealed.end(), Slot(5));
    assert_eq!(sealed.read(Slot(4)).await, Err(ReadError::Damaged { key: log.key(Slot(4)) }));
}

#[test]
fn version_1_bytes_are_stable() {
    let entry = Entry::Segment { saved_through: Slot(2), payload: "hi".into() };
    let golden = "4c484c4701000000030000000000000002000000000000009a6eead7bb00232a452c900edc5e1ee16869";
    assert_eq!(hex::encode(entry.encode(Slot(3))), golden);
    assert_eq!(Entry::decode(Slot(3), hex::decode(golden).unwrap().into()), Some(entry));
}

#[tokio::test(start_paused = true)]
async fn a_trimmed_log_is_sealed_at_its_end_though_listings_are_blank_and_reads_miss() {
    for length in 1..300 {
        let store = Arc::new(MemoryStore::default());
        let writer = Moody::log(&store, length).writer(1 + length as usize % 5);
        for slot in 0..length {
            writer.room().await.unwrap();
            writer.append("segment".into());
            while slot % 7 == length % 7 && writer.trim(Slot(slot)).await.is_err() {}
        }
        writer.saved(Slot(length - 1)).await.unwrap();
        assert!(store.list("log/").await.unwrap().len() < 40, "the trims left too much of {length}");
        let liar = Moody { inner: store, dice: length.into(), silences: 0.into(), lies: true };
        let sealed = liar.into_log().seal().await;
        assert_eq!(sealed.end(), Slot(length));
        assert_eq!(sealed.read(Slot(length - 1)).await.unwrap(), "segment");
    }
}

/// Says of one read that its file is not there.
struct Forgetful {
    inner: Bucket,
    reads_before: AtomicU64,
}

#[async_trait::async_trait]
impl Store for Forgetful {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        if self.reads_before.fetch_sub(1, Ordering::Relaxed) == 0 {
            return Err(BucketError::NotFound);
        }
        self.inner.get_range(key, range.unwrap_or(0..u64::MAX)).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.inner.list(prefix).await
    }
    async fn put(&self, _: &str, _: Bytes) -> Result<(), BucketError> {
        unreachable!("a reader writes nothing")
    }
    async fn create(&self, _: &str, _: Bytes) -> Result<(), BucketError> {
        unreachable!("a reader writes nothing")
    }
    async fn delete(&self, _: Vec<String>) -> Result<(), BucketError> {
        unreachable!("a reader writes nothing")
    }
}

#[tokio::test(start_paused = true)]
async fn no_stray_not_found_shortens_a_log_for_its_reader() {
    let (bucket, log) = quiet_log();
    let writer = log.writer(3);
    for burst in [1, 3, 2] {
        let slots = Vec::from_iter((0..burst).map(|_| writer.append("segment".into())));
        writer.saved(slots[burst - 1]).await.unwrap();
        for reads_before in 0..100 {
            let store = Arc::new(Forgetful { inner: bucket.clone(), reads_before: reads_before.into() });
            let reader = Log::new(Env::paused(0), Bucket::new(bucket.url().clone(), store), "log");
            assert_eq!(reader.current_end().await, writer.next_slot(), "read {reads_before}");
        }
    }
}

#[tokio::test]
async fn a_log_that_was_trimmed_without_signposts_is_found_by_its_listing() {
    let (bucket, log) = quiet_log();
    for slot in [0, 75, 76, 77].map(Slot) {
        let segment = Entry::Segment { saved_through: slot, payload: "segment".into() };
        bucket.put(&log.key(slot), segment.encode(slot)).await.unwrap();
    }
    assert_eq!(log.later_than(Slot(0)).await, Some(Slot(77)));
    assert_eq!(log.seal().await.end(), Slot(78));
}

#[tokio::test(start_paused = true)]
async fn a_seal_that_is_never_answered_is_sent_again() {
    let start = tokio::time::Instant::now();
    assert_eq!(Moody::silent_log(&Arc::default(), 0, 1).seal().await.end(), Slot(0));
    assert!(start.elapsed() < Duration::from_secs(4), "{:?}", start.elapsed());
}

proptest! {
    #[test]
    fn any_damage_is_noticed(payload: Vec<u8>, at: prop::sample::Index, flip in 1..=255_u8, cut: bool) {
        let mut bytes = Entry::Segment { saved_through: Slot(1), payload: payload.into() }.encode(Slot(2)).to_vec();
        let at = at.index(bytes.len());
        if cut { bytes.truncate(at) } else { bytes[at] ^= flip }
        prop_assert_eq!(Entry::decode(Slot(2), bytes.into()), None);
    }
}

/// Takes 20 to 30 ms over a put, and 400 ms over one in `slow_one_in`. It refuses those that come
/// sooner than `least_gap` after the last that it took.
struct Strained {
    moody: Moody,
    slow_one_in: u64,
    least_gap: Duration,
    last_taken: parking_lot::Mutex<tokio::time::Instant>,
    puts: AtomicU64,
}

#[async_trait::async_trait]
impl Store for Strained {
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.puts.fetch_add(1, Ordering::Relaxed);
        if self.last_taken.lock().elapsed() < self.least_gap {
            return Err(BucketError::Unavailable("SlowDown".into()));
        }
        *self.last_taken.lock() = tokio::time::Instant::now();
        let ms = if self.moody.roll(self.slow_one_in) == 0 { 400 } else { 20 + self.moody.roll(10) };
        tokio::time::sleep(Duration::from_millis(ms)).await;
        self.moody.inner.create(key, content).await
    }
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.moody.inner.get(key, range).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.moody.inner.put(key, content).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.moody.inner.list(prefix).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.moody.inner.delete(keys).await
    }
}

/// Appends 2,000 segments as fast as the writer's pace allows. Returns how many puts that took, and
/// how many segments waited over 150 ms.
async fn strain(slow_one_in: u64, least_gap: Duration) -> (u64, usize) {
    let moody = Moody { inner: Arc::default(), dice: 0.into(), silences: 0.into(), lies: false };
    let last_taken = tokio::time::Instant::now().into();
    let store = Arc::new(Strained { moody, slow_one_in, least_gap, last_taken, puts: 0.into() });
    let bucket = Bucket::new(BucketUrl::memory("strained"), store.clone());
    let (writer, mut waits) = (Log::new(Env::paused(0), bucket, "log").writer(16), Vec::new());
    for _ in 0..2000 {
        writer.unhindered().await.unwrap();
        let (slot, sent, watcher) =
            (writer.append("segment".into()), tokio::time::Instant::now(), writer.clone());
        waits.push(tokio::spawn(async move { watcher.saved(slot).await.map(|()| sent.elapsed()).unwrap() }));
        tokio::time::sleep(writer.gap().max(Duration::from_millis(5))).await;
    }
    let waits = futures::future::try_join_all(waits).await.unwrap();
    (store.puts.load(Ordering::Relaxed), waits.iter().filter(|wait| wait.as_millis() > 150).count())
}

#[tokio::test(start_paused = true)]
async fn slow_puts_are_overtaken_by_copies_that_add_a_tenth_at_most() {
    // With no copies, one slow put in 100 holds up about a seventh of all segments.
    let (puts, held_up) = strain(100, Duration::ZERO).await;
    assert!(puts <= 2200 && held_up <= 40, "{puts} puts, {held_up} held up");
    let (puts, _) = strain(4, Duration::ZERO).await;
    assert!(puts <= 2200, "{puts} puts");
}

#[tokio::test(start_paused = true)]
async fn a_writer_finds_the_rate_that_a_throttling_store_takes() {
    let (began, (puts, _)) =
        (tokio::time::Instant::now(), strain(u64::MAX, Duration::from_millis(100)).await);
    assert!(puts < 2500 && began.elapsed().as_secs() < 280, "{puts} puts in {:?}", began.elapsed());
}
