//! The store is sound, and the link to it is the limit. Everything takes as long as its bytes need, and nothing fails.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::join_all;
use leasehold_bucket::Progress;
use leasehold_log::first_answer;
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

/// A known issue. The leader hears nothing of such a node, and so can't give its shards to one with a wider link.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a small write stalled unreported")]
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
