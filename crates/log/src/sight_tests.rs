//! Listings as the proof of a put, on a store that may be swapped.

use std::{
    ops::Range,
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use leasehold_bucket::{
    Bucket, BucketError, BucketUrl, Buckets, Listed, MemoryStore, Store,
    identity::{SECRET_CHECK, enter},
};
use leasehold_model::{Env, Slot};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{Log, LogWriter};

fn millis(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Leads to one of two stores. A request takes effect half way through its time.
#[derive(Default)]
struct Address {
    real: MemoryStore,
    wrong: MemoryStore,
    /// The requests that the wrong store gets, numbered as they take effect.
    visit: Mutex<Range<u64>>,
    requests: AtomicU64,
    listings: AtomicU64,
    request_ms: AtomicU64,
    /// What a listing takes besides.
    listing_ms: AtomicU64,
    lists_nothing: AtomicBool,
    /// What befalls the next puts of slots, the last first.
    mishaps: Mutex<Vec<Mishap>>,
}

enum Mishap {
    Late(Duration),
    /// A proxy sends it twice, and passes on the second answer.
    Repeated,
}

impl Address {
    async fn new(request_ms: u64) -> Arc<Self> {
        let address = Self { request_ms: request_ms.into(), ..Self::default() };
        address.real.put(SECRET_CHECK, "ours".into()).await.unwrap();
        address.into()
    }

    /// A process of a cluster that has something to lose.
    async fn process(self: &Arc<Self>, env: &Env) -> Buckets {
        let bucket = Bucket::new(BucketUrl::memory("control"), self.clone());
        let buckets = Buckets::new(enter(env, &bucket).await.unwrap());
        buckets.heed_objections();
        buckets.newest_anchors();
        buckets
    }

    /// It has saved a few slots.
    async fn writer(self: &Arc<Self>, folder: &str) -> LogWriter {
        let env = Env::paused(0);
        let process = self.process(&env).await;
        tokio::spawn(process.control().clone().keep_anchored(env.clone(), Duration::from_secs(5)));
        let writer = Log::new(env, process.control().clone(), folder).writer(16);
        for _ in 0..3 {
            save(&writer).await;
        }
        writer
    }

    async fn copy(&self) {
        for Listed { key, .. } in self.real.list("").await.unwrap() {
            self.wrong.put(&key, self.real.get(&key, None).await.unwrap()).await.unwrap();
        }
    }

    /// Counted from the next request.
    fn swap(&self, requests: Range<u64>) {
        let next = self.requests.load(Relaxed);
        *self.visit.lock() = next + requests.start..next.saturating_add(requests.end);
    }

    async fn ask<'a, F: Future>(
        &'a self,
        extra_ms: u64,
        request: impl FnOnce(&'a MemoryStore) -> F,
    ) -> F::Output {
        let half = millis(self.request_ms.load(Relaxed) + extra_ms) / 2;
        sleep(half).await;
        let is_wrong = self.visit.lock().contains(&self.requests.fetch_add(1, Relaxed));
        let answer = request(if is_wrong { &self.wrong } else { &self.real }).await;
        sleep(half).await;
        answer
    }

    async fn assert_has_all_that_is_saved(&self, writer: &LogWriter, case: impl std::fmt::Debug) {
        let saved_through = writer.progress().borrow().saved_through;
        for key in (0..saved_through.0).map(|slot| writer.log().key(Slot(slot))) {
            assert!(self.real.get(&key, None).await.is_ok(), "{key} is lost: {case:?}");
        }
    }
}

#[async_trait::async_trait]
impl Store for Address {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        self.ask(0, |store| store.get(key, range)).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.ask(0, |store| store.put(key, content)).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        let mishap = self.mishaps.lock().pop();
        match mishap {
            Some(Mishap::Late(delay)) => sleep(delay).await,
            Some(Mishap::Repeated) => _ = self.ask(0, |store| store.create(key, content.clone())).await,
            None => {}
        }
        self.ask(0, |store| store.create(key, content)).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.listings.fetch_add(1, Relaxed);
        let files = self.ask(self.listing_ms.load(Relaxed), |store| store.list(prefix)).await;
        if self.lists_nothing.load(Relaxed) { Ok(Vec::new()) } else { files }
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.ask(0, |store| store.delete(keys)).await
    }
}

async fn save(writer: &LogWriter) -> Duration {
    let began = Instant::now();
    writer.saved(writer.append("segment".into())).await.unwrap();
    began.elapsed()
}

/// Appends as a busy owner does.
async fn keep_busy(writer: &LogWriter, slots: u64) {
    for _ in 0..slots {
        writer.unhindered().await.unwrap();
        writer.append("segment".into());
        sleep(writer.gap().max(millis(5))).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_save_takes_little_more_than_one_round_trip_and_one_listing_at_any_distance() {
    for request_ms in [4, 20, 200] {
        let address = Address::new(request_ms).await;
        let writer = address.writer("log").await;
        let (mut times, listings) = (Vec::new(), address.listings.load(Relaxed));
        for _ in 0..200 {
            times.push(save(&writer).await);
        }
        times.sort();
        assert!(times[160] <= millis(request_ms) * 3 / 2, "{:?} at {request_ms} ms", times[160]);
        assert!(
            address.listings.load(Relaxed) - listings <= 240,
            "{:?} at {request_ms} ms",
            address.listings
        );
    }
}

#[tokio::test(start_paused = true)]
async fn a_busy_log_asks_less_of_a_store_the_slower_that_is() {
    let mut rates = Vec::new();
    for request_ms in [2, 8, 32, 128, 384] {
        let address = Address::new(request_ms).await;
        let (writer, began) = (address.writer("log").await, Instant::now());
        keep_busy(&writer, 500).await;
        rates.push(address.requests.load(Relaxed) as f64 / began.elapsed().as_secs_f64());
    }
    assert!(
        rates.is_sorted_by(|quick, slow| *slow <= 1.02 * quick) && rates[4] < rates[0] / 10.0,
        "{rates:?}"
    );
}

#[tokio::test(start_paused = true)]
async fn listings_that_are_blank_or_slow_are_seldom_sent_until_they_mend() {
    for (lists_nothing, listing_ms) in [(true, 0), (false, 60), (false, 2000)] {
        let address = Address::new(10).await;
        address.lists_nothing.store(lists_nothing, Relaxed);
        address.listing_ms.store(listing_ms, Relaxed);
        let writer = address.writer("log").await;
        keep_busy(&writer, 1000).await;
        address.listings.store(0, Relaxed);
        keep_busy(&writer, 1000).await;
        assert!(address.listings.load(Relaxed) < 100, "{:?} at {listing_ms} ms", address.listings);

        address.lists_nothing.store(false, Relaxed);
        address.listing_ms.store(0, Relaxed);
        keep_busy(&writer, 1000).await;
        sleep(millis(100)).await;
        assert!(save(&writer).await <= millis(20), "at {listing_ms} ms");
    }
}

#[tokio::test(start_paused = true)]
async fn no_visit_of_an_empty_store_or_a_young_copy_takes_a_confirmed_slot() {
    let lengths = [1, 2, 3, 5, 8, 13, 40];
    for (from, length, is_copy) in
        (0..24).flat_map(|from| lengths.map(|it| [(from, it, false), (from, it, true)])).flatten()
    {
        let address = Address::new(20).await;
        let writer = address.writer("log").await;
        keep_busy(&writer, 40).await;
        if is_copy {
            address.copy().await;
            // Nothing tells a copy that lacks nothing.
            writer.append("segment".into());
            sleep(millis(11)).await;
        }
        address.swap(from..from + length);
        keep_busy(&writer, 20).await;
        writer.saved(Slot(writer.next_slot().0 - 1)).await.unwrap();
        address.assert_has_all_that_is_saved(&writer, (from, length, is_copy)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_late_put_whose_copy_landed_and_was_refused_proves_no_store() {
    let address = Address::new(20).await;
    let writer = address.writer("log").await;
    *address.mishaps.lock() = vec![Mishap::Repeated, Mishap::Late(millis(950))];
    let took = save(&writer).await;
    assert!(took < millis(950), "the late put was waited for");
    address.swap(0..u64::MAX);
    sleep(millis(1000) - took).await;
    assert_eq!(address.wrong.list("log").await.unwrap().len(), 1);
    let saved = timeout(millis(5000), save(&writer)).await;
    assert!(saved.is_err(), "it confirmed a slot in an empty store");
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_slots_are_all_in_a_copy_heeds_anothers_objection() {
    let address = Address::new(2).await;
    let (busy, rested) = (address.writer("busy").await, address.writer("rested").await);
    address.copy().await;
    save(&busy).await;
    address.swap(0..u64::MAX);
    assert!(timeout(millis(600), save(&busy)).await.is_err(), "it confirmed a slot in the copy");
    assert!(timeout(millis(600), save(&rested)).await.is_err(), "the other confirmed a slot in the copy");
}

#[tokio::test(start_paused = true)]
async fn a_writer_whose_slots_are_all_in_a_copy_misses_an_anchor_that_it_has_just_heard_of() {
    let (address, env) = (Address::new(2).await, Env::paused(0));
    let (leader, node) = (address.process(&env).await, address.process(&env).await);
    let writer = Log::new(env.clone(), node.control().clone(), "log").writer(16);
    for _ in 0..3 {
        save(&writer).await;
    }
    address.copy().await;
    _ = timeout(millis(100), leader.control().clone().keep_anchored(env, millis(20))).await;
    node.hear_of(Some(leader.newest_anchors()));
    address.swap(0..u64::MAX);
    assert!(timeout(millis(600), save(&writer)).await.is_err(), "it confirmed a slot in the copy");
}
