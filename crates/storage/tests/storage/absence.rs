//! Nothing is served as empty, and nothing is deleted, because the store failed to show it.

use std::{sync::atomic::Ordering::Relaxed, time::Duration};

use leasehold_bucket::Store;
use leasehold_storage::{Finding, OpenError, SweepError, erase_log};
use tokio::time::{sleep, timeout};
use xxhash_rust::xxh3::xxh3_64;

use crate::{damage::*, world::*};

async fn assert_whole(node: &TestNode, objects: &[(Place, Vec<u8>)]) {
    for (place, content) in objects {
        assert_eq!(&node.read(*place).await, content);
    }
}

#[tokio::test(start_paused = true)]
async fn blank_listings_cost_nothing() {
    let world = World::new();
    let (node, objects) = populate(&world).await;
    world.store.blank.store(true, Relaxed);
    world.sweep().await.unwrap();
    assert_eq!(world.findings().await, []);
    assert_whole(&world.fail_over(&node).await, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn files_that_are_not_found_for_a_while_are_waited_for() {
    for (prefix, time) in [("logs/", seconds(300)), ("state/", seconds(20)), ("", seconds(300))] {
        let world = World::new();
        let (node, objects) = populate(&world).await;
        *world.store.hidden.lock() = Some(prefix);
        let (heir, ()) = tokio::join!(world.fail_over(&node), async {
            sleep(time).await;
            *world.store.hidden.lock() = None;
        });
        assert_whole(&heir, &objects).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_that_ends_before_what_its_node_reported_is_not_served() {
    let world = World::new();
    let (node, objects) = populate(&world).await;
    let last = world.keys("logs/").await.pop().unwrap();
    world.store.files.delete(vec![last.clone()]).await.unwrap();
    assert_damaged(&world.fail_over(&node).await, objects[2].0, &last).await;
}

#[tokio::test(start_paused = true)]
async fn a_copy_without_a_nodes_log_is_neither_sound_nor_served() {
    let world = World::new();
    let (node, objects) = populate(&world).await;
    world.store.files.delete(world.keys("logs/").await).await.unwrap();
    assert!(matches!(&world.findings().await[..], [Finding::Shards(shards, _)] if shards.len() == 4));
    assert_damaged(&world.fail_over(&node).await, objects[5].0, "logs/").await;
}

#[tokio::test(start_paused = true)]
async fn nothing_is_swept_after_a_checkpoint_is_lost_until_the_loss_is_accepted() {
    let world = World::new();
    let (node, _) = populate(&world).await;
    node.storage.stop();
    let files = world.keys("state/").await;
    for copy in files.iter().filter(|key| key.ends_with(".1")) {
        flip(&world, copy, |length| length - 1).await;
        flip(&world, &copy.replace(".1", ".0"), |length| length - 1).await;
    }
    let heir = world.fail_over(&node).await;
    // The loss is first known from the estate, and later from the heir's checkpoint.
    for _ in 0..2 {
        assert!(matches!(world.sweep().await, Err(SweepError::LossPending(..))));
        sleep(seconds(5)).await;
    }
    let kept = world.keys("state/").await;
    assert!(files.iter().all(|file| kept.contains(file)));

    heir.accept_losses().await.unwrap();
    sleep(seconds(5)).await;
    world.sweep().await.unwrap();
    assert_eq!(world.keys(&format!("state/{}/", node.id)).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn lost_shards_come_back_with_their_file_though_the_deposed_node_clears_up() {
    for is_checkpoint in [true, false] {
        let world = World::new();
        let (node, objects) = populate(&world).await;
        node.storage.stop();
        let keys = match is_checkpoint {
            true => world.keys("state/").await,
            false => Vec::from_iter(world.keys("logs/").await.pop()),
        };
        let mut hidden = Vec::new();
        for key in &keys {
            hidden.push(world.store.files.get(key, None).await.unwrap());
        }
        world.store.files.delete(keys.clone()).await.unwrap();
        let heir = world.fail_over(&node).await;
        let (env, bucket) = (world.env.clone(), world.buckets.control().clone());
        let erased = tokio::spawn(async move { erase_log(&env, &bucket, node.id, true).await });
        sleep(seconds(300)).await;
        let heir = world.fail_over(&heir).await;
        assert_damaged(&heir, objects[0].0, if is_checkpoint { "state/" } else { "logs/" }).await;
        assert!(matches!(world.sweep().await, Err(SweepError::LossPending(..))));

        for (key, bytes) in keys.iter().zip(hidden) {
            world.store.files.put(key, bytes).await.unwrap();
        }
        sleep(seconds(20)).await;
        assert_whole(&heir, &objects).await;
        world.sweep().await.unwrap();
        timeout(seconds(60), erased).await.unwrap().unwrap();
        assert_eq!(world.keys(&format!("logs/{}/", node.id)).await, [""; 0]);
        assert_whole(&world.fail_over(&heir).await, &objects).await;
    }
}

/// Sets one byte of every segment, and makes its checksums right again.
async fn rewrite_segments(world: &World, offset: usize, value: u8) {
    for key in world.keys("logs/").await {
        let mut bytes = world.store.files.get(&key, None).await.unwrap().to_vec();
        let end = bytes.len();
        // Marks, seals and signposts are shorter.
        if end > 48 {
            bytes[offset] = value;
            for (covered, at) in [(40..end - 8, end - 8), (40..end, 24), (0..32, 32)] {
                let checksum = xxh3_64(&bytes[covered]).to_le_bytes();
                bytes[at..at + 8].copy_from_slice(&checksum);
            }
            world.store.files.put(&key, bytes.into()).await.unwrap();
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_log_in_a_newer_format_is_neither_settled_nor_swept() {
    let (slot_version, frame_version) = (4, 43);
    for offset in [slot_version, frame_version] {
        let world = World::new();
        let (node, objects) = populate(&world).await;
        node.storage.stop();
        let files = world.keys("").await;
        rewrite_segments(&world, offset, 200).await;
        assert!(timeout(seconds(600), world.bury(&node)).await.is_err());
        assert!(world.sweep().await.unwrap_err().to_string().contains("newer release"));
        let kept = world.keys("").await;
        assert!(files.iter().all(|file| kept.contains(file)));

        rewrite_segments(&world, offset, 1).await;
        assert_whole(&world.fail_over(&node).await, &objects).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_patch_in_a_newer_format_is_waited_for() {
    let world = World::new();
    let node = world.owner_of(1);
    node.write(place(0, 0), b"precious").await;
    node.storage.stop();
    world.bury(&node).await;
    let keys = world.keys("state/").await;
    let pack = keys.iter().find(|key| !keys.contains(&key.replace(".0", ".1"))).unwrap();
    let today = world.store.files.get(pack, None).await.unwrap();
    let mut newer = today.to_vec();
    assert_eq!(&newer[..4], b"LHP\x01");
    newer[3] = 200;
    let end = 12 + u32::from_le_bytes(newer[4..8].try_into().unwrap()) as usize;
    let checksum = xxh3_64(&newer[..end]).to_le_bytes();
    newer[end..end + 8].copy_from_slice(&checksum);
    world.store.files.put(pack, newer.into()).await.unwrap();

    let heir = world.owner_of(1);
    let refusal = heir.try_read(place(0, 0)).await.unwrap_err();
    assert!(matches!(&refusal, OpenError::Unavailable(why) if why.contains("newer release")), "{refusal}");
    world.store.files.put(pack, today).await.unwrap();
    assert_eq!(heir.read(place(0, 0)).await, b"precious");
}

#[tokio::test(start_paused = true)]
async fn a_store_that_ignores_conditions_loses_no_confirmed_write() {
    let world = World::new();
    let (node, objects) = populate(&world).await;
    let object = node.restored(objects[0].0).await;
    world.store.unconditional.store(true, Relaxed);
    node.storage.end_lease();
    let (shards, heir) = (world.bury(&node).await, world.join());
    world.assign(&heir, &shards);

    object.commit(put(b"over the seal")).unwrap();
    assert!(timeout(Duration::from_secs(1), object.gate().pass()).await.unwrap().is_err());
    assert_whole(&heir, &objects).await;
}

#[tokio::test(start_paused = true)]
async fn a_store_that_ignores_conditions_and_denies_files_still_fences() {
    let world = World::new();
    let (node, objects) = populate(&world).await;
    let object = node.restored(objects[0].0).await;
    node.storage.end_lease();
    world.store.unconditional.store(true, Relaxed);
    world.bury(&node).await;
    *world.store.hidden.lock() = Some("logs/");

    object.commit(put(b"over the seal")).unwrap();
    let answer = timeout(seconds(10), object.gate().pass()).await;
    assert_ne!(answer, Ok(Ok(())), "the write was confirmed");
}

/// An open bug. To the sealer, the store is a sound one that was never sent the slot.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "a seal replaced the write")]
async fn expected_failure_a_store_that_overlooks_the_last_slot_in_every_way_loses_no_write() {
    let world = World::new();
    let (node, objects) = populate(&world).await;
    let (reported, place) = (node.storage.needed_slots(), objects[0].0);
    node.write(place, b"since the last renewal").await;
    node.storage.stop();
    *world.store.overlooked.lock() = world.keys(&format!("logs/{}/0", node.id)).await.pop();
    let (shards, heir) = (world.bury_as_reported(&node, reported).await, world.join());
    world.assign(&heir, &shards);
    assert!(heir.read(place).await == b"since the last renewal", "a seal replaced the write");
}

#[tokio::test(start_paused = true)]
async fn an_owner_with_no_lease_confirms_only_by_a_mark_that_it_put_before_a_grant() {
    let world = World::new();
    let node = world.owner_of(1);
    let object = node.restored(place(0, 0)).await;
    sleep(seconds(1)).await;
    node.storage.end_lease();
    // An earlier put of its own lands late, as it could over a sealer's.
    let late = "open 0000000000000000\n".into();
    world.store.files.put(&format!("logs/{}/-sealed", node.id), late).await.unwrap();

    object.commit(put(b"in doubt")).unwrap();
    let is_confirmed = async || timeout(seconds(10), object.gate().pass()).await == Ok(Ok(()));
    // After the first grant it puts a new mark, which the second shows to have replaced no sealer's.
    for _ in 0..2 {
        assert!(!is_confirmed().await, "the write was confirmed");
        node.storage.note_grant(world.env.now());
    }
    assert!(is_confirmed().await);
}

/// An heir that has read its estate but none of the objects.
async fn heir_with_cold_objects(world: &World) -> (TestNode, Vec<(Place, Vec<u8>)>) {
    let (node, objects) = populate(world).await;
    let heir = world.fail_over(&node).await;
    sleep(seconds(100)).await;
    (heir, objects)
}

#[tokio::test(start_paused = true)]
async fn a_pack_that_is_not_found_for_a_moment_only_delays_its_readers() {
    let world = World::new();
    let (heir, objects) = heir_with_cold_objects(&world).await;
    *world.store.hidden.lock() = Some("state/");
    let reads = futures::future::join_all(objects.iter().map(async |(place, content)| {
        let start = tokio::time::Instant::now();
        assert_eq!(heir.try_read(*place).await.as_ref(), Ok(content));
        assert!(start.elapsed() >= seconds(1), "it was not read from the store");
    }));
    let reveal = async {
        sleep(seconds(1)).await;
        *world.store.hidden.lock() = None;
    };
    futures::join!(reads, reveal);
}

#[tokio::test(start_paused = true)]
async fn all_readers_of_a_pack_that_stays_missing_hear_of_damage_after_one_wait() {
    let world = World::new();
    let (heir, objects) = heir_with_cold_objects(&world).await;
    *world.store.hidden.lock() = Some("state/");
    let start = tokio::time::Instant::now();
    let refusals = objects.iter().map(|(place, _)| crate::damage::assert_damaged(&heir, *place, "state/"));
    futures::future::join_all(refusals).await;
    assert!(start.elapsed() < seconds(6), "{:?}", start.elapsed());
    *world.store.hidden.lock() = None;
    assert_eq!(heir.try_read(objects[0].0).await.as_ref(), Ok(&objects[0].1));
}

#[tokio::test(start_paused = true)]
async fn a_loss_can_still_be_mended_after_the_record_of_its_logs_end_was_not_found() {
    let world = World::new();
    let (node, objects) = populate(&world).await;
    node.storage.stop();
    let last = world.keys("logs/").await.pop().unwrap();
    let sound = flip(&world, &last, |length| length - 1).await;
    let shards = world.bury(&node).await;
    let log_end = world.keys("state/").await.into_iter().find(|key| key.ends_with(".2")).unwrap();
    *world.store.hidden.lock() = Some(log_end.leak());
    let heir = world.join();
    world.assign(&heir, &shards);
    assert_damaged(&heir, objects[0].0, &last).await;

    *world.store.hidden.lock() = None;
    world.store.files.put(&last, sound).await.unwrap();
    sleep(seconds(20)).await;
    assert_whole(&heir, &objects).await;
}
