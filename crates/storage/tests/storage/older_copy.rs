//! The nodes' bucket is put back to an older copy, and the loss is accepted.

use std::time::Duration;

use bytes::Bytes;
use leasehold_bucket::Store;
use leasehold_model::Tick;
use leasehold_storage::{Archive, Portion, Roots};
use tokio::time::sleep;

use crate::{losses::back_up, retiring::add_log_bucket, world::*};

async fn copy(world: &World) -> Vec<(String, Bytes)> {
    let mut files = Vec::new();
    for file in world.store.files.list("").await.unwrap() {
        files.push((file.key.clone(), world.store.files.get(&file.key, None).await.unwrap()));
    }
    files
}

async fn put_back(world: &World, files: Vec<(String, Bytes)>) {
    world.store.files.delete(copy(world).await.into_iter().map(|(key, _)| key).collect()).await.unwrap();
    for (key, content) in files {
        world.store.files.put(&key, content).await.unwrap();
    }
}

/// Gives what an object in the copy's packs, and one in its log, read if no backup is put back.
async fn what_is_left(failovers: usize, is_settled: bool, is_backup_later: bool) -> [Vec<u8>; 2] {
    let world = World::new();
    let (mut node, [folded, logged]) = (world.owner_of(1), [place(0, 0), place(0, 1)]);
    node.write(folded, b"backed up").await;
    sleep(seconds(5)).await;
    let mut backup = back_up(&world).await;
    node.write(folded, b"copied").await;
    sleep(seconds(4)).await;
    node.write(logged, b"copied").await;
    let files = copy(&world).await;
    for _ in 0..failovers {
        node = world.fail_over(&node).await;
    }
    for count in 0..30 {
        node.write(folded, &[count]).await;
    }
    sleep(seconds(5)).await;
    if is_backup_later {
        backup = back_up(&world).await;
    }
    node.storage.stop();
    if is_settled {
        world.bury(&node).await;
    }
    put_back(&world, files).await;

    let heir = if is_settled { world.owner_of(1) } else { world.fail_over(&node).await };
    assert!(heir.try_read(folded).await.is_err() && world.sweep().await.is_err());
    // An heir that has adopted nothing leaves its note.
    let heir = world.fail_over(&heir).await;
    let backed_up = backup.archive().backed_up(|_| true).await.unwrap();
    heir.storage.accept_losses(heir.isolate_losses(&backed_up).await.unwrap().shards).await.unwrap();
    sleep(seconds(10)).await;
    world.sweep().await.unwrap();
    assert_eq!(world.findings().await, []);
    let last = world.fail_over(&heir).await;
    [last.read(folded).await, last.read(logged).await]
}

const HISTORIES: [(usize, bool); 4] = [(0, false), (0, true), (1, false), (2, true)];

#[tokio::test(start_paused = true)]
async fn all_that_an_older_copy_has_is_kept_whoever_has_owned_it_since() {
    for (failovers, is_settled) in HISTORIES {
        assert_eq!(
            what_is_left(failovers, is_settled, false).await,
            [b"copied"; 2],
            "{failovers}, {is_settled}"
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_older_copy_makes_way_for_a_later_backup() {
    for (failovers, is_settled) in HISTORIES {
        assert_eq!(what_is_left(failovers, is_settled, true).await, [b""; 2], "{failovers}, {is_settled}");
    }
}

#[tokio::test(start_paused = true)]
async fn a_copy_and_a_backup_with_no_fold_between_them_are_ordered_too() {
    for (is_backup_later, is_of_0_4) in [(false, false), (true, false), (false, true), (true, true)] {
        let world = World::new();
        let (node, object) = (world.owner_of(1), place(0, 0));
        node.write(object, b"first").await;
        sleep(seconds(16)).await;
        node.write(object, b"in both tails").await;
        let (mut files, mut backup) = (copy(&world).await, back_up(&world).await);
        node.write(object, b"second").await;
        if is_backup_later {
            backup = back_up(&world).await;
        } else {
            files = copy(&world).await;
        }
        for count in 0..30 {
            node.write(object, &[count]).await;
        }
        node.storage.stop();
        put_back(&world, files).await;
        // That release left no word of how far it had read.
        let said = backup.keys("state/").await.into_iter().filter(|key| is_of_0_4 && key.ends_with(".6"));
        backup.store.files.delete(said.collect()).await.unwrap();
        let (heir, backed_up) =
            (world.fail_over(&node).await, backup.archive().backed_up(|_| true).await.unwrap());
        heir.isolate_losses(&backed_up).await.unwrap();
        assert_eq!(heir.storage.remains(object.0, object.1).await.unwrap().is_some(), is_backup_later);
    }
}

/// The copy has a fold's pack, but not its checkpoint. So its log leads past the state in that pack in one step.
#[tokio::test(start_paused = true)]
async fn a_copy_that_was_taken_in_mid_fold_improves_on_that_folds_pack() {
    let mut world = World::new();
    let (elsewhere, bucket) = add_log_bucket(&mut world);
    let buckets = vec![bucket.url().clone()];
    let (node, heir, object @ (shard, key)) = (world.join_logging_to(bucket), world.join(), place(0, 0));
    node.storage.extend_lease(Tick(Duration::MAX));
    world.assign(&node, &[shard]);
    node.write(object, b"checkpointed").await;
    sleep(seconds(6)).await;
    node.write(object, b"folded").await;
    let count = elsewhere.keys("state/").await.len();
    node.storage.prepare_release();
    sleep(Duration::from_millis(1)).await;
    node.write(object, b"logged").await;
    let files = copy(&elsewhere).await;
    assert_eq!(elsewhere.keys("state/").await.len(), count + 1);
    node.write(object, b"lost").await;
    world.hand_over(&node, &heir, &[shard]).await;
    heir.read(object).await;
    node.storage.stop();
    world.bury(&node).await;
    heir.storage.stop();
    put_back(&elsewhere, files).await;

    let heir = world.fail_over(&heir).await;
    heir.isolate_losses(&Default::default()).await.unwrap();
    let lost = vec![(key, heir.storage.remains(shard, key).await.unwrap().unwrap())];
    let archive = Archive::new(world.env.clone(), world.buckets.clone(), Roots { buckets, ..world.roots() });
    let improved = parking_lot::Mutex::new(Vec::new());
    let visit = async |portion: Portion| {
        let (more, problems) = archive.improved_by(&portion, shard, lost.clone()).await?;
        improved.lock().extend(more);
        Ok(problems)
    };
    archive.read_former_buckets(|_| true, &Default::default(), visit).await.unwrap();
    assert_eq!(improved.into_inner(), lost);
}
