//! The sweep is given a map that is older than the files.

use leasehold_bucket::Store;
use leasehold_storage::{Known, SweepError, settle, sweep};
use tokio::time::sleep;

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn the_sweep_deletes_nothing_of_an_owner_that_its_map_has_missed() {
    // Before the heir's first checkpoint, and after.
    for wait in [0, 10] {
        let world = World::new();
        let first = world.owner_of(2);
        first.write(place(0, 0), b"before").await;
        let (old_map, heir) = (world.roots(), world.join());
        world.hand_over(&first, &heir, &shards(0..1)).await;
        heir.write(place(0, 0), b"after").await;
        sleep(seconds(wait)).await;
        [&first, &heir].into_iter().for_each(|node| node.storage.stop());

        let swept = sweep(&world.env, &world.buckets, || async { Some(old_map.clone()) }).await;
        assert_eq!(world.fail_over(&heir).await.read(place(0, 0)).await, b"after");
        assert!(matches!(swept, Err(SweepError::Behind(_))));
        // A map that has gone on from the old one may reach the same epochs by another way.
        assert!(matches!(world.sweep().await, Err(SweepError::Behind(_))));
    }
}

/// The copy is from the middle of a drain, after which the node erased its log.
#[tokio::test(start_paused = true)]
async fn a_log_that_is_gone_is_not_waited_for_if_its_node_has_left_an_estate() {
    let world = World::new();
    let (node, control) = (world.owner_of(1), world.buckets.control());
    node.write(place(0, 0), b"kept").await;
    let (owned, estate) = (world.owned_by(&node), node.storage.release(&shards(0..1)).await.unwrap());
    node.storage.stop();
    world.store.files.delete(world.keys("logs/").await).await.unwrap();

    let (known, began) =
        (Known { sources: [(owned[0].0, Some(estate.id))].into(), ..Known::default() }, world.env.now());
    let reported = node.storage.needed_slots();
    assert_eq!(
        settle(&world.env, &world.buckets, control, node.id, &owned, reported, known).await.shards,
        []
    );
    assert!(world.env.now() - began < seconds(5));
}
