use std::{ops::Range, sync::Arc, time::Duration};

use leasehold_model::Env;
use parking_lot::Mutex;
use tokio::time::sleep;

use super::*;
use crate::{BucketUrl, Buckets, Listed, MemoryStore, Store};

/// An address that leads to one store at a time.
#[derive(Default)]
struct Address {
    real: MemoryStore,
    wrong: MemoryStore,
    /// For each of the next requests, whether the wrong store gets it. The last goes for all the rest.
    route: Mutex<Vec<bool>>,
    requests: Mutex<usize>,
    put_time: Mutex<Duration>,
    /// Two requests in a row are dropped, out of this many.
    drops_every: Mutex<Option<usize>>,
    loses_next_get: Mutex<bool>,
    /// Gets of these keys fail.
    rotten: Mutex<Vec<String>>,
    /// Gets wait while this is held.
    silence: tokio::sync::RwLock<()>,
}

impl Address {
    fn store(&self) -> &MemoryStore {
        *self.requests.lock() += 1;
        let mut route = self.route.lock();
        let is_wrong = if route.len() > 1 { route.remove(0) } else { route.first() == Some(&true) };
        if is_wrong { &self.wrong } else { &self.real }
    }

    fn flaky_store(&self) -> Result<&MemoryStore, BucketError> {
        let store = self.store();
        match self.drops_every.lock().is_some_and(|nth| *self.requests.lock() % nth < 2) {
            true => Err(BucketError::Unavailable("dropped".into())),
            false => Ok(store),
        }
    }

    async fn entered() -> (Arc<Self>, Bucket) {
        let address = Arc::new(Self::default());
        address.real.put(SECRET_CHECK, "ours".into()).await.unwrap();
        (address.clone(), address.enter().await)
    }

    async fn enter(self: Arc<Self>) -> Bucket {
        let bucket = Bucket::new(BucketUrl::memory("control"), self);
        enter(&Env::paused(0), &bucket).await.unwrap()
    }

    async fn copy(&self) {
        for Listed { key, .. } in self.real.list("").await.unwrap() {
            self.wrong.put(&key, self.real.get(&key, None).await.unwrap()).await.unwrap();
        }
    }
}

#[async_trait::async_trait]
impl Store for Address {
    async fn get(&self, key: &str, range: Option<Range<u64>>) -> Result<Bytes, BucketError> {
        if std::mem::take(&mut *self.loses_next_get.lock()) {
            return std::future::pending().await;
        }
        drop(self.silence.read().await);
        if self.rotten.lock().iter().any(|rotten| rotten == key) {
            return Err(BucketError::Unavailable("rotten".into()));
        }
        self.flaky_store()?.get(key, range).await
    }
    async fn put(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        let (store, time) = (self.store(), *self.put_time.lock());
        sleep(time).await;
        store.put(key, content).await
    }
    async fn create(&self, key: &str, content: Bytes) -> Result<(), BucketError> {
        self.flaky_store()?.create(key, content).await
    }
    async fn list(&self, prefix: &str) -> Result<Vec<Listed>, BucketError> {
        self.store().list(prefix).await
    }
    async fn delete(&self, keys: Vec<String>) -> Result<(), BucketError> {
        self.store().delete(keys).await
    }
}

/// Has a process put anchors as a leader does.
fn lead(bucket: &Bucket) -> Buckets {
    tokio::spawn(bucket.clone().keep_anchored(Env::paused(0), Duration::from_secs(2)));
    let buckets = Buckets::new(bucket.clone());
    buckets.newest_anchors();
    buckets
}

fn is_outage<T>(answer: Result<T, BucketError>) -> bool {
    matches!(answer, Err(BucketError::Unavailable(_)))
}

#[tokio::test(start_paused = true)]
async fn a_wrong_store_is_an_outage_until_the_right_one_is_back() {
    for identity in [None, Some("theirs")] {
        let (address, bucket) = Address::entered().await;
        bucket.put("state/1", "kept".into()).await.unwrap();
        if let Some(identity) = identity {
            address.wrong.put(SECRET_CHECK, identity.into()).await.unwrap();
        }
        address.wrong.put("logs/1", "their seal".into()).await.unwrap();
        *address.route.lock() = vec![true];
        assert!(is_outage(bucket.create("logs/2", "write".into()).await));
        assert!(is_outage(bucket.get_start("logs/1", 40).await));
        assert!(is_outage(bucket.get_range("state/1", 0..4).await));
        assert!(is_outage(bucket.list("state/").await));
        assert!(is_outage(bucket.delete(vec!["logs/1".into()]).await));
        assert!(address.wrong.get("logs/1", None).await.is_ok());

        *address.route.lock() = vec![false];
        assert_eq!(bucket.create("logs/2", "write".into()).await, Ok(()));
        assert_eq!(bucket.get("logs/1").await, Err(BucketError::NotFound));
    }
}

#[tokio::test(start_paused = true)]
async fn looks_add_no_failures_to_those_of_a_flaky_store() {
    for nth in 6..12 {
        let (address, bucket) = Address::entered().await;
        *address.drops_every.lock() = Some(nth);
        for key in (0..40).map(|slot| format!("logs/{slot}")) {
            let answer = bucket.create(&key, "write".into()).await;
            assert_eq!(answer.is_ok(), address.real.get(&key, None).await.is_ok(), "{key}, two in {nth}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_counts_only_if_the_right_store_has_it_whenever_the_stores_are_swapped() {
    for (before, visit) in (0..12).flat_map(|before| (1..12).map(move |visit| (before, visit))) {
        let (address, bucket) = Address::entered().await;
        *address.route.lock() = [vec![false; before], vec![true; visit], vec![false]].concat();
        for key in (0..12).map(|slot| format!("logs/{slot}")) {
            if bucket.create(&key, "write".into()).await.is_ok() {
                let is_kept = address.real.get(&key, None).await.is_ok();
                assert!(is_kept, "{key}, after {before} requests and a visit of {visit}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_put_that_the_wrong_store_answers_after_the_right_one_is_back_does_not_count() {
    let (address, bucket) = Address::entered().await;
    *address.put_time.lock() = Duration::from_secs(10);
    *address.route.lock() = vec![true];
    let back = async {
        sleep(Duration::from_secs(3)).await;
        *address.route.lock() = vec![false];
    };
    assert!(is_outage(tokio::join!(bucket.put("state/1", "pack".into()), back).0));
    assert_eq!(bucket.put("state/1", "pack".into()).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_a_processs_writes_is_a_wrong_store() {
    let (address, bucket) = Address::entered().await;
    lead(&bucket);
    for slot in 0..30 {
        if slot == 20 {
            address.copy().await;
        }
        bucket.create(&format!("logs/{slot}"), "write".into()).await.unwrap();
        sleep(Duration::from_secs(1)).await;
    }
    *address.route.lock() = vec![true];
    assert!(is_outage(bucket.create("logs/30", "write".into()).await));
}

#[tokio::test(start_paused = true)]
async fn a_process_that_hears_of_anchors_puts_none_and_a_leader_keeps_four_files() {
    let (address, bucket) = Address::entered().await;
    let leader = lead(&address.clone().enter().await);
    tokio::spawn(bucket.clone().keep_anchored(Env::paused(0), Duration::from_secs(5)));
    for _ in 0..600 {
        Buckets::new(bucket.clone()).hear_of(Some(leader.newest_anchors()));
        sleep(Duration::from_secs(1)).await;
    }
    assert!(*address.requests.lock() <= 2 + 300 * 3);
    assert_eq!(address.real.list(ANCHORS).await.unwrap().len(), 4);
}

#[tokio::test(start_paused = true)]
async fn a_restored_cluster_has_a_folder_of_its_own() {
    let (address, generation) = (Arc::new(Address::default()), Generation::draw(&Env::paused(0)));
    address.real.put(SECRET_CHECK, format!("{generation}\n").into()).await.unwrap();
    address.real.put("logs/1", "a stray put".into()).await.unwrap();
    let bucket = address.clone().enter().await;
    bucket.create("logs/1", "write".into()).await.unwrap();
    assert_eq!(bucket.list("").await.unwrap(), [Listed { key: "logs/1".into(), size: 5 }]);
    assert_eq!(address.real.get(&format!("{generation}logs/1"), None).await.unwrap(), "write");
}

async fn on_amazon() -> (Arc<Address>, Bucket) {
    let (address, _) = Address::entered().await;
    // Only a name: every request goes to the store in memory.
    let url = "s3://shop/p?region=us-east-1&endpoint=https://s3.us-east-1.amazonaws.com".parse().unwrap();
    let bucket = Bucket::new(url, address.clone());
    (address, enter(&Env::paused(0), &bucket).await.unwrap())
}

#[tokio::test(start_paused = true)]
async fn on_amazon_a_bucket_that_is_wound_back_is_an_outage() {
    let (address, bucket) = on_amazon().await;
    lead(&bucket);
    sleep(Duration::from_secs(10)).await;
    address.copy().await;
    sleep(Duration::from_secs(10)).await;
    *address.route.lock() = vec![true];
    sleep(Duration::from_secs(6)).await;
    assert!(is_outage(bucket.put("file", "write".into()).await));
}

#[tokio::test(start_paused = true)]
async fn on_amazon_a_put_is_one_request_and_an_emptied_bucket_is_soon_an_outage() {
    let (address, bucket) = on_amazon().await;
    *address.put_time.lock() = Duration::from_millis(20);
    for _ in 0..1000 {
        bucket.put("file", "write".into()).await.unwrap();
    }
    assert!(*address.requests.lock() < 1030);
    *address.route.lock() = vec![true];
    for put in 0..1000 {
        assert!(is_outage(bucket.put("file", "write".into()).await) || put <= 100);
    }
}

#[tokio::test(start_paused = true)]
async fn one_miss_puts_every_request_that_is_under_way_in_doubt() {
    let (address, bucket) = Address::entered().await;
    *address.put_time.lock() = Duration::from_secs(3);
    // The put, and the look that is sent while it waits.
    *address.route.lock() = vec![true, true, false];
    assert!(is_outage(bucket.put("state/1", "pack".into()).await));
}

/// The leader's next anchor lands in the copy, and may be in the very file that the process looks at.
#[tokio::test(start_paused = true)]
async fn a_process_at_rest_tells_an_old_copy_from_its_bucket_however_long_ago_it_last_heard() {
    for unheard in 0..12 {
        let (address, bucket) = Address::entered().await;
        let leader = lead(&address.clone().enter().await);
        bucket.create("logs/1", "write".into()).await.unwrap();
        sleep(Duration::from_secs(60)).await;
        address.copy().await;
        sleep(Duration::from_secs(60)).await;
        Buckets::new(bucket.clone()).hear_of(Some(leader.newest_anchors()));
        sleep(Duration::from_secs(unheard)).await;
        *address.route.lock() = vec![true];
        sleep(Duration::from_secs(20)).await;
        assert!(is_outage(bucket.create("logs/2", "write".into()).await));
        *address.route.lock() = vec![false];
        assert_eq!(bucket.create("logs/2", "write".into()).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_process_follows_no_leader_into_a_copy() {
    let (address, bucket) = Address::entered().await;
    address.copy().await;
    let process = lead(&bucket);
    sleep(Duration::from_secs(9)).await;
    *address.route.lock() = vec![true];
    let in_copy = Bucket::new(BucketUrl::memory("control"), address.clone());
    let in_copy = lead(&enter(&Env::paused(1), &in_copy).await.unwrap());
    sleep(Duration::from_secs(9)).await;
    process.hear_of(Some(in_copy.newest_anchors()));
    assert!(is_outage(bucket.create("logs/1", "write".into()).await));
}

/// It has heard of the real anchor, but has never seen it.
#[tokio::test(start_paused = true)]
async fn a_process_at_rest_follows_no_leader_into_a_copy() {
    let (address, bucket) = Address::entered().await;
    address.copy().await;
    let (leader, process) = (lead(&address.clone().enter().await), Buckets::new(bucket.clone()));
    sleep(Duration::from_secs(9)).await;
    process.hear_of(Some(leader.newest_anchors()));
    *address.route.lock() = vec![true];
    let in_copy = Bucket::new(BucketUrl::memory("control"), address.clone());
    let in_copy = lead(&enter(&Env::paused(7), &in_copy).await.unwrap());
    sleep(Duration::from_secs(9)).await;
    process.hear_of(Some(in_copy.newest_anchors()));
    assert!(bucket.create("logs/1", "write".into()).await.is_err(), "the put was confirmed");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_stands_in_for_one_put_is_noticed() {
    let (address, bucket) = Address::entered().await;
    *address.route.lock() = vec![true, false];
    assert!(bucket.create("logs/1", "write".into()).await.is_err(), "the put was confirmed");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_refuses_a_repeated_put_and_shows_the_first_is_noticed() {
    let (address, bucket) = Address::entered().await;
    address.wrong.put("logs/1", "write".into()).await.unwrap();
    *address.route.lock() = vec![true, true, false];
    assert_eq!(bucket.create("logs/1", "write".into()).await, Err(BucketError::Exists));
    assert!(is_outage(after_refusal(bucket.get("logs/1")).await), "the put was confirmed");
}

/// An open bug. Each request that names the new file goes to the wrong store, and each other to the right one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the put was confirmed")]
async fn expected_failure_a_store_that_stands_in_for_a_put_and_its_reading_back_is_noticed() {
    let (address, bucket) = Address::entered().await;
    *address.route.lock() = vec![true, false, true, false];
    assert!(bucket.create("logs/1", "write".into()).await.is_err(), "the put was confirmed");
}

/// A leader that has saved `logs/0`, and another process that has long heard from it. No anchor is due for a second.
async fn two_writers(address: &Arc<Address>, env: &Env) -> (Bucket, Bucket) {
    let ((_, first), (told, second)) = (writer(address, env, true).await, writer(address, env, true).await);
    let leader = lead(&first);
    tokio::spawn(async move {
        loop {
            told.hear_of(Some(leader.newest_anchors()));
            told.regain_trust(told.control().entrance().unwrap().env.now());
            sleep(Duration::from_millis(300)).await;
        }
    });
    sleep(Duration::from_millis(20_500)).await;
    save(env, &first, "logs/0").await.unwrap();
    (first, second)
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_lacks_only_the_last_slot_takes_nobodys_write() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let (first, second) = two_writers(&address, &env).await;
    address.copy().await;
    save(&env, &first, "logs/1").await.unwrap();
    *address.route.lock() = vec![true];
    for _ in 0..60 {
        assert!(is_outage(first.put("file", "write".into()).await), "the put was confirmed");
        sleep(Duration::from_millis(500)).await;
        assert!(is_outage(second.put("file", "write".into()).await), "another's put was confirmed");
    }
    *address.route.lock() = vec![false];
    assert_eq!(save(&env, &first, "logs/2").await, Ok(()));
    assert_eq!(second.put("file", "write".into()).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn another_clusters_slot_of_the_same_name_is_no_landmark() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let (bucket, _) = two_writers(&address, &env).await;
    address.wrong.put("logs/0", "other".into()).await.unwrap();
    *address.route.lock() = vec![true];
    assert!(is_outage(bucket.put("file", "write".into()).await), "the put was confirmed");
}

/// The copy lacks one slot, which is sent so long after an anchor was seen, and gets a second put of the next.
async fn put_a_slot_in_both_stores(since_anchor: Duration) {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let (_, bucket) = two_writers(&address, &env).await;
    bucket.put("file", "write".into()).await.unwrap();
    sleep(since_anchor).await;
    address.copy().await;
    save(&env, &bucket, "logs/1").await.unwrap();
    save_as(&env, &bucket, "logs/2", false).await.unwrap();
    address.wrong.put("logs/2", "write".into()).await.unwrap();
    *address.route.lock() = vec![true];
    assert!(is_outage(save(&env, &bucket, "logs/3").await), "the put was confirmed");
    *address.route.lock() = vec![false];
    assert_eq!(save(&env, &bucket, "logs/3").await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn a_copy_that_gets_a_second_put_of_the_last_slot_is_noticed() {
    put_a_slot_in_both_stores(Duration::from_millis(10)).await;
}

/// An open bug. The slot that the copy lacks doesn't stand in for that anchor, so no look asks for it.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the put was confirmed")]
async fn expected_failure_a_copy_that_gets_a_second_put_just_after_an_anchor_is_noticed() {
    put_a_slot_in_both_stores(Duration::ZERO).await;
}

/// An open bug. The copy is taken for a store that has lost a put.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the put was confirmed")]
async fn expected_failure_a_copy_that_lacks_only_the_last_slot_is_refused_for_over_a_minute() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let (bucket, _) = two_writers(&address, &env).await;
    address.copy().await;
    save(&env, &bucket, "logs/1").await.unwrap();
    *address.route.lock() = vec![true];
    for _ in 0..90 {
        assert!(is_outage(bucket.put("file", "write".into()).await), "the put was confirmed");
        sleep(Duration::from_secs(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_in_which_a_log_has_been_cleared_away_is_still_the_right_one() {
    for is_sealed in [false, true] {
        let ((address, _), env) = (Address::entered().await, Env::paused(1));
        let (bucket, _) = two_writers(&address, &env).await;
        save(&env, &bucket, "logs/1").await.unwrap();
        match is_sealed {
            true => address.real.put("logs/-sealed", Landmark::SEALED).await.unwrap(),
            false => address.real.delete(vec!["logs/0".into()]).await.unwrap(),
        }
        address.real.delete(vec!["logs/1".into()]).await.unwrap();
        assert_eq!(bucket.put("file", "write".into()).await, Ok(()));
    }
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_loses_all_its_anchors_while_the_leader_logs_there_is_soon_used_again() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let (leader, other) = two_writers(&address, &env).await;
    other.put("file", "before".into()).await.unwrap();
    let anchors = address.real.list(ANCHORS).await.unwrap();
    address.real.delete(anchors.into_iter().map(|file| file.key).collect()).await.unwrap();
    for slot in 1..40 {
        assert_eq!(save(&env, &leader, &format!("logs/{slot}")).await, Ok(()));
        _ = other.put("file", "meanwhile".into()).await;
        sleep(Duration::from_millis(260)).await;
    }
    assert_eq!(other.put("file", "after".into()).await, Ok(()));
}

/// Returns what a process noted after the copy was made. The address then leads to the copy.
async fn go_back_in_time(address: &Arc<Address>, env: &Env, earlier: Note) -> Note {
    let (buckets, bucket) = writer(address, env, true).await;
    buckets.recall(earlier).await;
    address.copy().await;
    buckets.newest_anchors();
    let life = bucket.keep_anchored(env.clone(), Duration::from_secs(2));
    assert!(env.timeout(Duration::from_secs(60), life).await.is_err());
    *address.route.lock() = vec![true];
    Note::decode(&buckets.note().unwrap().encode()).unwrap()
}

async fn starts_with(address: &Arc<Address>, env: &Env, note: &Note) -> bool {
    let (buckets, _) = writer(address, env, true).await;
    env.timeout(Duration::from_secs(60), buckets.recall(note.clone())).await.is_ok()
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_goes_back_in_time_while_every_process_is_down_is_noticed() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let note = go_back_in_time(&address, &env, Note::default()).await;
    let (buckets, diskless) = writer(&address, &env, true).await;
    buckets.withdraw_trust();
    let (has_started, saved) =
        tokio::join!(starts_with(&address, &env, &note), save(&env, &diskless, "logs/1"));
    assert!(!has_started && saved.is_err(), "the put was confirmed");
    *address.route.lock() = vec![false];
    assert!(starts_with(&address, &env, &note).await);
}

#[tokio::test(start_paused = true)]
async fn a_rotten_anchor_stops_no_start() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let note = go_back_in_time(&address, &env, Note::default()).await;
    *address.route.lock() = vec![false];
    let anchors = address.real.list(ANCHORS).await.unwrap();
    *address.rotten.lock() = anchors.into_iter().map(|file| file.key).collect();
    assert!(starts_with(&address, &env, &note).await);
}

#[tokio::test(start_paused = true)]
async fn a_rotten_record_of_acceptances_stops_only_a_start_on_a_copy_and_no_backup() {
    let ((address, bucket), env) = (Address::entered().await, Env::paused(1));
    accept_copy(&env, &bucket).await.unwrap();
    let note = go_back_in_time(&address, &env, Note::default()).await;
    *address.rotten.lock() = vec!["anchors/accepted".into()];
    for is_copy in [true, false] {
        *address.route.lock() = vec![is_copy];
        let (buckets, _) = writer(&address, &env, true).await;
        let start = async {
            tokio::select! {
                () = buckets.recall(note.clone()) => {}
                () = buckets.until_acceptances_prove_rotten() => {}
            }
        };
        assert_eq!(env.timeout(Duration::from_secs(60), start).await.is_err(), is_copy);
    }
    Age::of(&env, &bucket, &Age::default(), Duration::from_secs(1)).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_note_from_a_fork_stops_no_process_that_has_a_leader() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let note = go_back_in_time(&address, &env, Note::default()).await;
    let restart = async {
        sleep(Duration::from_secs(5)).await;
        let (buckets, bucket) = writer(&address, &env, true).await;
        buckets.withdraw_trust();
        assert_eq!(bucket.get("claim").await, Err(BucketError::NotFound));
        buckets.regain_trust(env.now());
        save(&env, &bucket, "logs/1").await
    };
    assert_eq!(tokio::join!(starts_with(&address, &env, &note), restart), (false, Ok(())));
}

#[tokio::test(start_paused = true)]
async fn a_copy_at_another_address_has_a_note_of_its_own() {
    let (address, original) = Address::entered().await;
    let drill = enter(&Env::paused(1), &Bucket::new(BucketUrl::memory("drill"), address)).await.unwrap();
    assert_ne!(Buckets::new(original).note_name(), Buckets::new(drill).note_name());
}

#[tokio::test(start_paused = true)]
async fn to_accept_a_copy_voids_only_the_notes_from_before() {
    let ((address, bucket), env) = (Address::entered().await, Env::paused(1));
    accept_copy(&env, &bucket).await.unwrap();
    let note = go_back_in_time(&address, &env, Note::default()).await;
    assert!(!starts_with(&address, &env, &note).await);
    let accept = async {
        sleep(Duration::from_secs(5)).await;
        accept_copy(&env, &bucket).await.unwrap();
    };
    assert!(tokio::join!(starts_with(&address, &env, &note), accept).0);
    assert!(starts_with(&address, &env, &note).await);
}

#[tokio::test(start_paused = true)]
async fn a_process_that_refuses_a_copy_does_not_hear_that_it_was_accepted() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let (buckets, running) = writer(&address, &env, true).await;
    address.copy().await;
    buckets.newest_anchors();
    _ = env
        .timeout(Duration::from_secs(20), running.keep_anchored(env.clone(), Duration::from_secs(2)))
        .await;
    *address.route.lock() = vec![true];
    accept_copy(&env, &address.clone().enter().await).await.unwrap();
    _ = env.timeout(Duration::from_secs(20), buckets.read_acceptances()).await;
    assert!(starts_with(&address, &env, &buckets.note().unwrap()).await);
}

#[tokio::test(start_paused = true)]
async fn a_note_tells_a_copy_that_lacks_its_slot_from_a_log_that_has_been_trimmed() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let (buckets, bucket) = writer(&address, &env, true).await;
    buckets.newest_anchors();
    save(&env, &bucket, "logs/0").await.unwrap();
    address.copy().await;
    save(&env, &bucket, "logs/1").await.unwrap();
    let last = buckets.last_slot();
    let starts = async || {
        let (buckets, _) = writer(&address, &env, true).await;
        buckets.recall_slot(last.clone());
        env.timeout(Duration::from_secs(600), buckets.recall(Note::default())).await.is_ok()
    };
    save(&env, &bucket, "logs/2").await.unwrap();
    bucket.delete(vec!["logs/1".into()]).await.unwrap();
    assert!(starts().await);
    *address.route.lock() = vec![true];
    assert!(!starts().await);
    // A leader has gone on there.
    address.wrong.put("logs/-sealed", Landmark::SEALED).await.unwrap();
    assert!(starts().await);
}

/// An open bug. A node notes only its slots in the control bucket.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the copy was used")]
async fn expected_failure_a_node_that_restarts_on_a_young_copy_of_its_log_bucket_refuses_it() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let (last, bucket) = writer(&address, &env, false).await;
    last.newest_anchors();
    save(&env, &bucket, "logs/0").await.unwrap();
    address.copy().await;
    save(&env, &bucket, "logs/1").await.unwrap();
    *address.route.lock() = vec![true];
    let (next, bucket) = writer(&address, &env, false).await;
    next.recall_slot(last.last_slot());
    next.recall(last.note().unwrap()).await;
    assert!(is_outage(bucket.get("logs/0").await), "the copy was used");
}

/// An open bug. The note is from a copy that had this address, and nothing shows which of the two is the original.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "no process may lead")]
async fn expected_failure_a_note_from_a_fork_stops_no_cluster_that_has_no_leader() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let note = go_back_in_time(&address, &env, Note::default()).await;
    let (buckets, bucket) = writer(&address, &env, true).await;
    buckets.newest_anchors();
    assert!(
        env.timeout(Duration::from_secs(60), bucket.keep_anchored(env.clone(), Duration::from_secs(2)))
            .await
            .is_err()
    );
    let restart = async {
        let (buckets, bucket) = writer(&address, &env, true).await;
        buckets.withdraw_trust();
        bucket.trusted().await
    };
    assert!(tokio::join!(starts_with(&address, &env, &note), restart).1.is_ok(), "no process may lead");
}

#[tokio::test(start_paused = true)]
async fn a_restored_clusters_copy_is_older_however_long_a_cluster_runs_there() {
    let (address, env) = (Arc::new(Address::default()), Env::paused(1));
    address.real.put(SECRET_CHECK, format!("{}\n", Generation::draw(&env)).into()).await.unwrap();
    let age_after_a_term = async || {
        let bucket = enter(&env, &Bucket::new(BucketUrl::memory("control"), address.clone())).await.unwrap();
        Buckets::new(bucket.clone()).newest_anchors();
        _ = env
            .timeout(
                Duration::from_secs(20),
                bucket.clone().keep_anchored(env.clone(), Duration::from_secs(2)),
            )
            .await;
        Age::of(&env, &bucket, &Age::default(), Duration::from_secs(1)).await.unwrap()
    };
    let first = age_after_a_term().await;
    address.copy().await;
    let second = age_after_a_term().await;
    *address.route.lock() = vec![true];
    let in_copy = age_after_a_term().await;
    assert!(second.follows(&first) && in_copy.follows(&first) && !in_copy.follows(&second));
}

#[tokio::test(start_paused = true)]
async fn a_watch_ends_on_a_store_that_is_silent_for_six_seconds_at_a_time() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let (buckets, bucket) = writer(&address, &env, true).await;
    buckets.withdraw_trust();
    tokio::spawn(async move {
        loop {
            let silence = address.silence.write().await;
            sleep(Duration::from_secs(6)).await;
            drop(silence);
            sleep(Duration::from_millis(200)).await;
        }
    });
    let watched = env.timeout(Duration::from_secs(60), crate::persist(&env, || bucket.trusted())).await;
    assert!(watched.is_ok(), "the watch never ended");
}

#[tokio::test(start_paused = true)]
async fn work_that_runs_ahead_of_its_looks_is_done_again_if_a_wrong_store_answered() {
    let (address, bucket) = Address::entered().await;
    bucket.put("file", "kept".into()).await.unwrap();
    *address.route.lock() = vec![true, true, false];
    assert_eq!(ahead_of_looks(|| bucket.get("file")).await.unwrap(), "kept");
}

#[tokio::test(start_paused = true)]
async fn work_that_runs_ahead_of_its_looks_does_not_wait_for_one_that_is_lost() {
    let ((address, bucket), tries) = (Address::entered().await, Mutex::new(0));
    *address.loses_next_get.lock() = true;
    let work = ahead_of_looks(|| {
        *tries.lock() += 1;
        bucket.put("file", "kept".into())
    });
    assert_eq!(tokio::time::timeout(Duration::from_secs(2), work).await, Ok(Ok(())));
    assert_eq!(*tries.lock(), 2, "an answer with no look must not count");
}

#[tokio::test(start_paused = true)]
async fn an_anchor_that_goes_astray_is_not_taken() {
    let (address, bucket) = Address::entered().await;
    bucket.create("logs/1", "write".into()).await.unwrap();
    lead(&bucket);
    *address.route.lock() = vec![true, false];
    sleep(Duration::from_secs(20)).await;
    assert_eq!(address.wrong.list(ANCHORS).await.unwrap().len(), 1);
    assert_eq!(bucket.create("logs/2", "write".into()).await, Ok(()));
}

/// A node or coordinator that is told of no anchor.
async fn stranger(address: &Arc<Address>) -> Bucket {
    let bucket = address.clone().enter().await;
    Buckets::new(bucket.clone()).heed_objections();
    bucket
}

/// Returns the task of a process that knows better.
async fn swap_for_a_copy(address: &Address, bucket: Bucket) -> tokio::task::JoinHandle<()> {
    address.copy().await;
    Buckets::new(bucket.clone()).newest_anchors();
    let task = tokio::spawn(bucket.keep_anchored(Env::paused(0), Duration::from_secs(5)));
    sleep(Duration::from_secs(31)).await;
    *address.route.lock() = vec![true];
    task
}

async fn reader(address: &Arc<Address>) -> Bucket {
    let bucket = address.clone().enter().await;
    Buckets::new(bucket.clone()).become_reader();
    bucket
}

#[tokio::test(start_paused = true)]
async fn a_command_reads_nothing_from_a_copy_whenever_that_comes_and_goes() {
    for (comes_ms, stays_ms) in (0..30).flat_map(|step| [300, 1500, 4000].map(|stays| (step * 200, stays))) {
        let (address, bucket) = Address::entered().await;
        bucket.put("file", "old".into()).await.unwrap();
        lead(&bucket);
        sleep(Duration::from_secs(9)).await;
        address.copy().await;
        bucket.put("file", "new".into()).await.unwrap();
        // The leader itself would take a younger copy for the original.
        sleep(Duration::from_secs(6)).await;
        let visit = async {
            sleep(Duration::from_millis(comes_ms)).await;
            *address.route.lock() = vec![true];
            sleep(Duration::from_millis(stays_ms)).await;
            *address.route.lock() = vec![false];
        };
        let command = async {
            sleep(Duration::from_secs(1)).await;
            let (reader, env) = (reader(&address).await, Env::paused(0));
            for _ in 0..40 {
                let read = crate::persist_for(&env, Duration::from_secs(60), || reader.get("file")).await;
                assert_eq!(read.unwrap(), "new", "the copy came at {comes_ms} ms, for {stays_ms}");
                sleep(Duration::from_millis(100)).await;
            }
        };
        tokio::join!(visit, command);
    }
}

#[tokio::test(start_paused = true)]
async fn a_command_reads_a_copy_once_nobody_objects() {
    let (address, bucket) = Address::entered().await;
    bucket.put("file", "old".into()).await.unwrap();
    let objector = swap_for_a_copy(&address, bucket).await;
    sleep(Duration::from_secs(5)).await;
    let (reader, env) = (reader(&address).await, Env::paused(0));
    let read = || crate::persist_for(&env, Duration::from_secs(60), || reader.get("file"));
    assert!(is_outage(read().await));
    objector.abort();
    assert_eq!(read().await.unwrap(), "old");
}

#[tokio::test(start_paused = true)]
async fn a_copy_takes_no_strangers_write_for_as_long_as_a_process_that_knows_better_runs() {
    let (address, bucket) = Address::entered().await;
    let paused = stranger(&address).await;
    paused.put("file", "before".into()).await.unwrap();
    let objector = swap_for_a_copy(&address, bucket).await;
    sleep(Duration::from_secs(5)).await;
    let started = stranger(&address).await;
    for _ in 0..60 {
        for process in [&paused, &started] {
            assert!(is_outage(process.put("file", "meanwhile".into()).await));
        }
        sleep(Duration::from_secs(1)).await;
    }
    objector.abort();
    for _ in 0..11 {
        _ = started.put("file", "meanwhile".into()).await;
        sleep(Duration::from_secs(1)).await;
    }
    for process in [started, stranger(&address).await] {
        assert_eq!(process.put("file", "after".into()).await, Ok(()));
    }
}

/// A process whose log is in the control bucket, or else in a log bucket.
async fn writer(address: &Arc<Address>, env: &Env, is_control: bool) -> (Buckets, Bucket) {
    let (url, identity) = (BucketUrl::memory("log"), || Bytes::from("ours"));
    let store = Bucket::new(url.clone(), address.clone());
    let buckets = match is_control {
        true => Buckets::new(enter_by(env, &store, identity())),
        false => {
            let control = Bucket::in_memory();
            control.put(SECRET_CHECK, identity()).await.unwrap();
            Buckets::new(enter_by(env, &control, identity())).with_entered(store, identity())
        }
    };
    buckets.heed_objections();
    buckets.expect_a_leader();
    (buckets.clone(), buckets.open(&url).unwrap())
}

async fn save(env: &Env, bucket: &Bucket, key: &str) -> Result<(), BucketError> {
    save_as(env, bucket, key, true).await
}

async fn save_as(env: &Env, bucket: &Bucket, key: &str, was_sent_once: bool) -> Result<(), BucketError> {
    let sent = env.now();
    bucket.create(key, "write".into()).await?;
    let landmark = Landmark {
        key: key.into(),
        header: "write".into(),
        first_key: "logs/0".into(),
        mark_key: "logs/-sealed".into(),
    };
    bucket.confirm(LandedSlot { landmark, content: "write".into(), first_sent: sent, was_sent_once }).await
}

#[tokio::test(start_paused = true)]
async fn a_stranger_that_is_first_to_meet_a_copy_confirms_nothing() {
    for (is_control, phase) in (0..20).flat_map(|phase| [(true, phase), (false, phase)]) {
        let ((address, _), env) = (Address::entered().await, Env::paused(1));
        let (_, paused) = writer(&address, &env, is_control).await;
        address.copy().await;
        // A node at rest, which has no leader and so keeps looking for one.
        let (node, bucket) = writer(&address, &Env::paused(2), is_control).await;
        node.newest_anchors();
        tokio::spawn(bucket.keep_anchored(Env::paused(0), Duration::from_secs(5)));
        tokio::spawn(async move {
            loop {
                _ = Hint::NotFound.of(node.control().get("terms/2")).await;
                sleep(Duration::from_millis(600)).await;
            }
        });
        sleep(Duration::from_millis(30_001 + 250 * phase)).await;
        *address.route.lock() = vec![true];
        assert!(is_outage(save(&env, &paused, "logs/1").await), "the put was confirmed");
        *address.route.lock() = vec![false];
        assert_eq!(save(&env, &paused, "logs/1").await, Ok(()));
    }
}

/// An open bug. The one process that knows better meets the store only every 5 s, and the stranger watches for 3.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the put was confirmed")]
async fn expected_failure_a_stranger_that_is_first_to_meet_a_copy_confirms_nothing_though_no_objection_comes_soon()
 {
    let (address, bucket) = Address::entered().await;
    let paused = stranger(&address).await;
    swap_for_a_copy(&address, bucket).await;
    assert!(save(&Env::paused(0), &paused, "logs/1").await.is_err(), "the put was confirmed");
}

#[tokio::test(start_paused = true)]
async fn a_process_that_wakes_on_a_copy_after_a_short_pause_confirms_nothing_and_goes_back_to_the_original() {
    let ((address, leader), env) = (Address::entered().await, Env::paused(1));
    let (buckets, paused) = writer(&address, &env, true).await;
    buckets.newest_anchors();
    save(&env, &paused, "logs/1").await.unwrap();
    address.copy().await;
    lead(&leader);
    let asked_at = env.now();
    sleep(Duration::from_millis(6100)).await;
    *address.route.lock() = vec![true];
    buckets.regain_trust(asked_at);
    tokio::spawn(paused.clone().keep_anchored(env.clone(), Duration::from_secs(5)));
    assert!(is_outage(save(&env, &paused, "logs/2").await), "the put was confirmed");
    sleep(Duration::from_secs(10)).await;
    *address.route.lock() = vec![false];
    sleep(Duration::from_secs(30)).await;
    assert!(save(&env, &paused, "logs/2").await.is_ok(), "the original is refused");
}

#[tokio::test(start_paused = true)]
async fn a_put_that_waits_for_trust_counts_only_in_the_store_that_is_then_trusted() {
    for is_told in [false, true] {
        let ((address, _), env) = (Address::entered().await, Env::paused(1));
        let (buckets, paused) = writer(&address, &env, true).await;
        address.copy().await;
        sleep(Duration::from_secs(30)).await;
        *address.route.lock() = vec![true];
        let back = async {
            sleep(Duration::from_millis(1100)).await;
            *address.route.lock() = vec![false];
            is_told.then(|| buckets.regain_trust(env.now()))
        };
        assert!(is_outage(tokio::join!(save(&env, &paused, "logs/1"), back).0));
    }
}

#[tokio::test(start_paused = true)]
async fn only_a_process_that_has_been_out_of_touch_waits() {
    let ((address, _), env) = (Address::entered().await, Env::paused(1));
    let (buckets, bucket) = writer(&address, &env, true).await;
    let seconds_to_save = async |key| {
        let began = env.now();
        save(&env, &bucket, key).await.map(|()| (env.now() - began).as_secs())
    };
    // It gets no anchor, so 3 s is the longest that it may go unheard.
    for _ in 0..17 {
        sleep(Duration::from_secs(3)).await;
        buckets.keep_trust(env.now());
    }
    assert_eq!(seconds_to_save("logs/1").await, Ok(0));
    sleep(Duration::from_secs(30)).await;
    buckets.regain_trust(env.now());
    assert_eq!(seconds_to_save("logs/2").await, Ok(0));
    // It reads an answer from before a pause, and then one that can only keep its trust.
    let asked_at = env.now();
    sleep(Duration::from_secs(30)).await;
    buckets.regain_trust(asked_at);
    buckets.keep_trust(env.now());
    assert_eq!(seconds_to_save("logs/3").await, Ok(3));
    assert_eq!(seconds_to_save("logs/4").await, Ok(0));
}

#[tokio::test(start_paused = true)]
async fn an_objection_that_lands_in_the_right_store_stops_nobody() {
    let (address, bucket) = Address::entered().await;
    swap_for_a_copy(&address, bucket).await;
    sleep(Duration::from_secs(5)).await;
    let key = address.wrong.list("anchors/missed-").await.unwrap().remove(0).key;
    address.real.put(&key, address.wrong.get(&key, None).await.unwrap()).await.unwrap();
    *address.route.lock() = vec![false];
    assert_eq!(stranger(&address).await.put("file", "write".into()).await, Ok(()));
}

#[tokio::test(start_paused = true)]
async fn no_objection_is_left_in_an_empty_bucket() {
    let (address, bucket) = Address::entered().await;
    swap_for_a_copy(&address, bucket).await;
    address.wrong.delete(vec![SECRET_CHECK.into()]).await.unwrap();
    sleep(Duration::from_secs(20)).await;
    assert_eq!(address.wrong.list("anchors/missed-").await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_loses_any_one_anchor_is_still_the_right_one() {
    for lost in 0..4 {
        let (address, bucket) = Address::entered().await;
        lead(&bucket);
        sleep(Duration::from_secs(21)).await;
        let key = address.real.list(ANCHORS).await.unwrap().remove(lost).key;
        address.real.delete(vec![key]).await.unwrap();
        for _ in 0..10 {
            assert_eq!(bucket.put("file", "write".into()).await, Ok(()));
            sleep(Duration::from_secs(1)).await;
        }
        assert_eq!(address.real.list(ANCHORS).await.unwrap().len(), 4);
    }
}
