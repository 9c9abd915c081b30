//! A log bucket that is down costs only the objects that have state in it.

use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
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
