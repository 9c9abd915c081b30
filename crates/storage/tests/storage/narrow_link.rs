//! The store is sound, and the link to it is the limit. Everything takes as long as its bytes need, and nothing fails.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::join_all;
use leasehold_bucket::Progress;
use leasehold_log::first_answer;
use leasehold_storage::Change;
use tokio::time::{Instant, sleep, timeout};

use crate::world::*;

const MEGABYTE: usize = 1 << 20;
/// A megabyte a second.
const PACKET_TIME: Duration = Duration::from_millis((1024 * PACKET_BYTES / MEGABYTE) as u64);

#[tokio::test(start_paused = true)]
async fn restores_that_share_a_link_all_finish() {
    let world = World::new();
    let node = world.owner_of(1);
    let objects = Vec::from_iter((0..200).map(|number| (place(0, number), world.noise(MEGABYTE / 4))));
    for (place, content) in &objects {
        node.write(*place, content).await;
    }
    sleep(seconds(60)).await;
    let heir = world.fail_over(&node).await;
    heir.read(place(0, 1000)).await;

    *world.store.packet_time.lock().await = PACKET_TIME;
    let began = Instant::now();
    let reads = join_all(objects.iter().map(|(place, _)| heir.try_read(*place))).await;
    for (read, (_, content)) in reads.into_iter().zip(&objects) {
        assert!(read.unwrap() == *content);
    }
    assert!(began.elapsed() < seconds(75), "50 MB took {:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_large_write_is_sent_once_and_its_log_is_not_taken_for_stalled() {
    let mut world = World::new();
    world.options.fold_interval = seconds(600);
    let node = world.owner_of(1);
    *world.store.packet_time.lock().await = PACKET_TIME;
    let content = world.noise(2 * MEGABYTE);
    let write = join_all((0..4).map(|number| node.write(place(0, number), &content)));
    let watch = async {
        loop {
            assert_eq!(node.storage.health().failing_for, None);
            sleep(ROUND_TRIP).await;
        }
    };
    tokio::select! { _ = write => {}, () = watch => {} }
    assert!(world.store.written_bytes.load(Relaxed) < 9 * MEGABYTE as u64);
}

#[tokio::test(start_paused = true)]
async fn a_request_that_crawls_on_a_free_link_is_overtaken() {
    let (world, began) = (World::new(), Instant::now());
    let request = || async {
        let is_crawling = began.elapsed().is_zero();
        for _ in (0..500).filter(|_| is_crawling) {
            sleep(Duration::from_millis(100)).await;
            Progress::current().iter().for_each(Progress::note);
        }
    };
    first_answer(&world.env, 0, request).await;
    assert!(began.elapsed() < seconds(2), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_log_that_is_far_behind_on_a_narrow_link_says_so() {
    let world = World::new();
    let node = world.owner_of(1);
    *world.store.packet_time.lock().await = PACKET_TIME;
    let content = world.noise(2 * MEGABYTE);
    for number in 0..12 {
        node.restored(place(0, number)).await.commit(put(&content)).unwrap();
    }
    let is_saved = timeout(seconds(15), node.write(place(0, 100), b"small")).await.is_ok();
    assert!(is_saved || node.storage.health().failing_for.is_some(), "a small write stalled unreported");
}

#[tokio::test(start_paused = true)]
async fn large_writes_that_each_take_a_moment_are_no_crawl_however_many_follow() {
    let mut world = World::new();
    (world.options.fold_interval, world.options.fold_bytes) = (seconds(600), 1 << 30);
    let node = world.owner_of(1);
    *world.store.packet_time.lock().await = PACKET_TIME;
    let writes = async {
        for (megabytes, rest) in [(1, 0), (4, 3)] {
            for _ in 0..12 {
                node.write(place(0, 0), &world.noise(megabytes * MEGABYTE)).await;
                sleep(seconds(rest)).await;
            }
        }
    };
    let watch = async {
        while !node.storage.health().is_crawling {
            sleep(ROUND_TRIP).await;
        }
    };
    tokio::select! { () = writes => {}, () = watch => panic!("it was said to crawl") }
}

#[tokio::test(start_paused = true)]
async fn a_node_that_stops_breaks_off_its_slow_puts() {
    let world = World::new();
    let node = world.owner_of(1);
    let object = node.restored(place(0, 0)).await;
    let before = world.keys("logs/").await;
    *world.store.packet_time.lock().await = PACKET_TIME;
    object.commit(put(&world.noise(8 * MEGABYTE))).unwrap();
    sleep(seconds(1)).await;
    node.storage.stop();
    sleep(seconds(30)).await;
    assert_eq!(world.keys("logs/").await, before);
}

/// A known issue. Each pack's patch is read, though a later one replaces all its pages.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "older states were read")]
async fn a_rewritten_object_is_restored_from_its_last_state_alone() {
    const BYTES: usize = 12 * MEGABYTE;
    let (world, folder) = (World::new(), tempfile::tempdir().unwrap());
    let node = world.owner_of(1);
    for _ in 0..3 {
        let mut change = Change::new();
        (0..)
            .zip(world.noise(BYTES).chunks(4096))
            .for_each(|(index, page)| change.put_page(".sqlite", index, page));
        node.save(place(0, 0), change).await;
        sleep(seconds(5)).await;
    }
    let (heir, (shard, key)) = (world.fail_over(&node).await, place(0, 0));
    let object = heir.storage.open(shard, key).await.unwrap();
    *world.store.tap.lock() = Some(Vec::new());
    object.restore_on_demand(folder.path()).await.unwrap();
    let read: usize = world.store.tap.lock().iter().flatten().map(|bytes| bytes.len()).sum();
    assert!(read < 2 * BYTES, "older states were read: {read} bytes");
}
