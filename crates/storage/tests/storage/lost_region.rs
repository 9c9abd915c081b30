//! A log bucket that is down costs only the objects that have state in it.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use leasehold_storage::{Change, PAGE_BYTES};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

use crate::{retiring::add_log_bucket, world::*};

const FAR_OBJECTS: u32 = 200;

/// The node has shard 0 at home. It has inherited shard 1, whose bucket then went down.
async fn heir_of_a_lost_region(object_bytes: usize) -> (World, TestNode) {
    let mut world = World::new();
    let (elsewhere, bucket) = add_log_bucket(&mut world);
    let (near, far, heir) = (world.owner_of(1), world.join_logging_to(bucket), world.join());
    world.assign(&far, &shards(1..2));
    near.write(place(0, 0), b"near").await;
    for number in 0..FAR_OBJECTS {
        far.write(place(1, number), &world.noise(object_bytes)).await;
    }
    world.hand_over(&near, &heir, &shards(0..1)).await;
    // Its cache empties.
    sleep(seconds(120)).await;
    world.hand_over(&far, &heir, &shards(1..2)).await;
    heir.read(place(1, FAR_OBJECTS)).await;
    elsewhere.store.down.store(true, Relaxed);
    (world, heir)
}

#[tokio::test(start_paused = true)]
async fn shards_are_adopted_without_those_whose_bucket_is_down() {
    let (world, node) = heir_of_a_lost_region(10).await;
    let heir = world.join();
    let moved = async {
        world.hand_over(&node, &heir, &shards(0..2)).await;
        heir.read(place(0, 0)).await
    };
    assert_eq!(timeout(seconds(1), moved).await.expect("it waited for the other bucket"), b"near");
}

#[tokio::test(start_paused = true)]
async fn reads_do_not_queue_behind_those_of_a_bucket_that_is_down() {
    let (_world, node) = heir_of_a_lost_region(300_000).await;
    let far = join_all((0..FAR_OBJECTS).map(|number| node.try_read(place(1, number))));
    let near = async {
        sleep(seconds(1)).await;
        timeout(seconds(1), node.read(place(0, 0))).await
    };
    tokio::select! {
        biased;
        near = near => assert_eq!(near.expect("it waited for the other bucket"), b"near"),
        _ = far => panic!("nothing waited for the other bucket"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_object_opens_and_arrives_beside_those_whose_bucket_is_down() {
    let mut world = World::new();
    let (elsewhere, bucket) = add_log_bucket(&mut world);
    let (near, far, heir) = (world.owner_of(1), world.join_logging_to(bucket), world.join());
    world.assign(&far, &shards(1..2));
    let sparse = |suffixes: &[&str]| {
        let mut change = Change::new();
        for suffix in suffixes {
            (0..20_000).step_by(20).for_each(|index| {
                change.write_page(suffix, index, &[0; PAGE_BYTES], &world.noise(PAGE_BYTES))
            });
        }
        change
    };
    near.save(place(0, 0), sparse(&[".1.sqlite", ".sqlite"])).await;
    far.save(place(1, 0), sparse(&[".1.sqlite", ".sqlite"])).await;
    far.save(place(1, 1), sparse(&[".sqlite"])).await;
    world.hand_over(&near, &heir, &shards(0..1)).await;
    world.hand_over(&far, &heir, &shards(1..2)).await;
    let open = async |(shard, key)| heir.storage.open(shard, key).await.unwrap();
    let (near, opening, streaming) =
        (open(place(0, 0)).await, open(place(1, 0)).await, open(place(1, 1)).await);
    let folders = [(); 3].map(|()| TempDir::new().unwrap());
    let restore_near = async {
        // By then the other has begun to read its first file.
        streaming.restore_on_demand(folders[0].path()).await.unwrap();
        elsewhere.store.down.store(true, Relaxed);
        sleep(seconds(1)).await;
        let opened = timeout(seconds(2), near.restore_on_demand(folders[1].path())).await;
        opened.expect("its opening waited for the other bucket").unwrap();
        sleep(seconds(2)).await;
        assert!(near.is_whole() && !streaming.is_whole());
    };
    tokio::select! {
        biased;
        _ = opening.restore_on_demand(folders[2].path()) => panic!("nothing waited for the other bucket"),
        () = restore_near => {}
    }
}
