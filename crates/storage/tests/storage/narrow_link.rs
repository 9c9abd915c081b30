//! The store is sound, and the link to it is the limit. Everything takes as long as its bytes need, and nothing fails.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use futures::future::join_all;
use tokio::time::{Instant, sleep};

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
