use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use leasehold_bucket::Store;
use leasehold_model::{NamespaceId, ObjectKey};
use leasehold_storage::Change;
use tokio::time::{sleep, timeout};

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn the_bucket_stays_bounded_under_endless_overwrites_and_then_goes_quiet() {
    let world = World::new();
    let node = world.owner_of(16);
    let (mut most_bytes, mut most_files, mut most_packs) = (0, 0, 0);
    for second in 0..1200 {
        let write = async |number| node.write(place(number % 16, number), &world.noise(4000)).await;
        join_all((0..20).map(|offset| write((second * 20 + offset) % 500))).await;
        sleep(seconds(1)).await;
        most_packs = most_packs.max(node.storage.health().packs);
        if second % 30 == 0 {
            world.sweep().await.unwrap();
            most_bytes = most_bytes.max(world.stored_bytes().await);
            most_files = most_files.max(world.keys("").await.len());
        }
    }
    println!("{most_bytes} bytes, {most_files} files, {most_packs} packs");
    assert!(most_bytes < 6 * 500 * 4000 && most_files < 50 && most_packs <= 13);

    sleep(seconds(120)).await;
    let writes = world.store.writes.load(Relaxed);
    sleep(seconds(3600)).await;
    assert_eq!(world.store.writes.load(Relaxed), writes);
}

#[tokio::test(start_paused = true)]
async fn deleted_and_forgotten_objects_leave_the_bucket() {
    let world = World::new();
    let node = world.owner_of(1);
    for forget in [false, true] {
        node.write(place(0, 0), &world.noise(3 << 20)).await;
        sleep(seconds(5)).await;
        assert_eq!(node.storage.objects(NAMESPACE).await.unwrap()[0].size, 3 << 20);
        if forget {
            node.storage.forget(NAMESPACE);
        } else {
            let mut change = Change::new();
            change.remove_file(".sqlite");
            node.save(place(0, 0), change).await;
        }
        sleep(seconds(60)).await;
        world.sweep().await.unwrap();
        assert!(world.stored_bytes().await < 2000);
        assert_eq!(node.storage.objects(NAMESPACE).await.unwrap(), []);
    }
}

#[tokio::test(start_paused = true)]
async fn an_heir_is_told_what_it_inherited_and_erases_even_a_little_of_it() {
    let world = World::new();
    let node = world.owner_of(1);
    let (shard, key) = place(0, 1);
    let (neighbour, kept) =
        ((shard, ObjectKey { namespace: NamespaceId([2; 16]), ..key }), world.noise(1 << 20));
    let secret = world.noise(100);
    node.write(place(0, 0), &secret).await;
    node.write(neighbour, &kept).await;
    sleep(seconds(5)).await;

    let heir = world.fail_over(&node).await;
    assert!(heir.storage.inherited().await.unwrap().contains(&(key.kind, NAMESPACE)));
    heir.storage.forget(NAMESPACE);
    sleep(seconds(60)).await;
    world.sweep().await.unwrap();
    for key in world.keys("").await {
        let file = world.store.files.get(&key, None).await.unwrap();
        assert!(!file.windows(32).any(|bytes| *bytes == secret[..32]), "{key} still has it");
    }
    assert_eq!(heir.read(neighbour).await, kept);
}

#[tokio::test(start_paused = true)]
async fn a_dead_node_leaves_only_its_seal_once_its_heirs_have_copied_their_parts() {
    let world = World::new();
    let node = world.owner_of(4);
    let contents = Vec::from_iter((0..4).map(|_| world.noise(1 << 20)));
    join_all((0..4).map(|shard| node.write(place(shard, 0), &contents[shard as usize]))).await;
    for _ in 0..5 {
        node.write(place(0, 1), b"the last few segments stay, to keep the seal findable").await;
    }
    node.storage.stop();
    for shard in world.bury(&node).await {
        world.assign(&world.join(), &[shard]);
        sleep(seconds(30)).await;
        world.sweep().await.unwrap();
    }
    assert_eq!(world.keys(&format!("state/{}/", node.id)).await, [""; 0]);
    assert!(world.stored_bytes().await < 5 << 20);
    for (shard, heir) in (0..).zip(world.live()) {
        assert!(world.fail_over(&heir).await.read(place(shard, 0)).await == contents[shard as usize]);
    }
}

#[tokio::test(start_paused = true)]
async fn a_large_commit_is_held_back_but_small_ones_are_not() {
    let world = World::new();
    let node = world.owner_of(1);
    let (large, small) = (node.restored(place(0, 0)).await, node.restored(place(0, 1)).await);
    let mut content = world.noise(100 << 20);
    let upload = async {
        for (piece, bytes) in (0..).zip(content.chunks(1 << 20)) {
            let mut change = Change::new();
            (piece * 256..)
                .zip(bytes.chunks(4096))
                .for_each(|(at, page)| change.put_page(".sqlite", at, page));
            large.room().await.unwrap();
            large.stage(change).unwrap();
            let health = node.storage.health();
            assert!(health.unsaved_bytes < 10 << 20 && health.tail_bytes < 50 << 20, "{health:?}");
        }
    };
    let outage = async {
        world.store.down.store(true, Relaxed);
        sleep(seconds(20)).await;
        assert!(timeout(seconds(1), large.room()).await.is_err());
        small.room().await.unwrap();
        world.store.down.store(false, Relaxed);
    };
    tokio::join!(upload, outage);
    large.commit(Change::new()).unwrap();

    for _ in 0..8 {
        let mut change = Change::new();
        for index in (0..500).map(|_| world.roll(25_600)) {
            let (page, new) = (&mut content[index * 4096..][..4096], world.noise(4096));
            change.write_page(".sqlite", index as u32, page, &new);
            page.copy_from_slice(&new);
        }
        large.commit(change).unwrap();
        sleep(seconds(5)).await;
    }
    assert!(world.fail_over(&node).await.read(place(0, 0)).await == content);
}

#[tokio::test(start_paused = true)]
async fn a_sweep_finishes_although_many_nodes_trim_as_it_reads() {
    let world = World::new();
    let write = async |shard| {
        sleep(ROUND_TRIP * 3 * shard).await;
        let node = world.join();
        world.assign(&node, &shards(shard..shard + 1));
        let object = node.restored(place(shard, 0)).await;
        loop {
            object.commit(put(&world.noise(8))).unwrap();
            sleep(ROUND_TRIP / 2).await;
        }
    };
    let sweeps = async {
        for _ in 0..4 {
            sleep(seconds(9)).await;
            assert!(world.sweep().await.unwrap().deleted_files > 0);
        }
    };
    tokio::select! {
        () = sweeps => {}
        _ = join_all((0..64).map(write)) => {}
    }
}

#[tokio::test(start_paused = true)]
async fn an_heir_copies_its_part_of_a_pack_out_at_4_mib_a_second_however_long_it_had_idled() {
    let mut world = World::new();
    world.options.fold_interval = seconds(1);
    let (node, heir) = (world.owner_of(3), world.join());
    let contents = [0, 1, 2].map(|_| world.noise(1 << 20));
    for number in 0..24 {
        join_all((0..3).map(|shard| node.write(place(shard, number), &contents[shard as usize]))).await;
    }
    sleep(seconds(60)).await;
    node.storage.stop();
    world.bury(&node).await;
    let before = world.stored_bytes().await;
    world.assign(&heir, &shards(0..1));
    sleep(seconds(3)).await;
    let early = world.stored_bytes().await - before;
    sleep(seconds(12)).await;
    let in_the_end = world.stored_bytes().await - before;
    assert!(early <= 16 << 20 && in_the_end >= 24 << 20, "{early}, and then {in_the_end}");
}
