//! Files of a dead node's tail that are put back after its failover.

use bytes::Bytes;
use leasehold_bucket::Store;
use leasehold_storage::Change;
use tokio::time::sleep;

use crate::{
    damage::{assert_damaged, flip, populate},
    world::*,
};

/// Gives the heir, and the segment that had the change.
async fn lose_a_change(world: &World, change: Change) -> (TestNode, String, Bytes) {
    let (first, _) = populate(world).await;
    // So that its log builds on another node's packs.
    let node = world.fail_over(&first).await;
    node.save(place(0, 0), change).await;
    let key = world.keys(&format!("logs/{}", node.id)).await.pop().unwrap();
    node.write(place(3, 0), b"a witness").await;
    let segment = flip(world, &key, |length| length - 1).await;
    let heir = world.fail_over(&node).await;
    assert_damaged(&heir, place(0, 0), &key).await;
    (heir, key, segment)
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_put_back_after_moves_merges_and_sweeps_mends_its_objects() {
    let (mut deletion, mut alarm) = (Change::new(), Change::new());
    deletion.remove_file(".sqlite");
    alarm.set_alarm(Some(1 << 50));
    for (change, length, alarm_ms) in
        [(put(b"confirmed"), 9, None), (deletion, 0, None), (alarm, 300, Some(1 << 50))]
    {
        let world = World::new();
        let (mut heir, key, segment) = lose_a_change(&world, change).await;
        for _ in 0..2 {
            heir.write(place(0, 3), b"its neighbour").await;
            sleep(seconds(60)).await;
            assert!(world.sweep().await.unwrap().deleted_files > 0);
            heir = world.fail_over(&heir).await;
            world.sweep().await.unwrap();
        }
        assert_damaged(&heir, place(0, 0), &key).await;

        world.store.files.put(&key, segment).await.unwrap();
        sleep(seconds(15)).await;
        assert_eq!(heir.read(place(0, 0)).await.len(), length);
        assert_eq!(heir.restored(place(0, 0)).await.alarm(), alarm_ms);
        assert_eq!(heir.read(place(0, 3)).await, b"its neighbour");
        sleep(seconds(10)).await;
        world.sweep().await.unwrap();
        assert!(!world.keys("logs/").await.contains(&key));
        assert_eq!(world.findings().await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn a_segment_that_is_put_back_undoes_no_later_write() {
    for is_accepted in [false, true] {
        let (world, object @ (shard, object_key)) = (World::new(), place(0, 0));
        let (heir, key, segment) = lose_a_change(&world, put(b"earlier")).await;
        let import = heir.storage.open_to_replace(shard, object_key).await.unwrap();
        world.store.files.put(&key, segment).await.unwrap();
        if is_accepted {
            drop(import);
            heir.accept_losses().await.unwrap();
            heir.write(object, b"later").await;
        } else {
            sleep(seconds(15)).await;
            import.commit_replacement(put(b"later")).unwrap();
            drop(import);
        }
        sleep(seconds(30)).await;
        assert_eq!(heir.read(object).await, b"later");
    }
}

/// An open bug. A mended object is written as one commit.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "it stays barred")]
async fn expected_failure_a_segment_that_is_put_back_mends_a_large_object() {
    let world = World::new();
    let (heir, key, segment) = lose_a_change(&world, put(&vec![0; 65 << 20])).await;
    world.store.files.put(&key, segment).await.unwrap();
    sleep(seconds(60)).await;
    assert!(heir.try_read(place(0, 0)).await.is_ok(), "it stays barred");
}
