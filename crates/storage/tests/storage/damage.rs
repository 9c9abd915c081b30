use leasehold_bucket::Store;
use leasehold_storage::{Finding, OpenError};
use tokio::time::sleep;

use crate::world::*;

pub async fn flip(world: &World, key: &str, at: impl Fn(usize) -> usize) -> bytes::Bytes {
    let sound = world.store.files.get(key, None).await.unwrap();
    let mut bytes = sound.to_vec();
    bytes[at(sound.len())] ^= 1;
    world.store.files.put(key, bytes.into()).await.unwrap();
    sound
}

pub async fn assert_damaged(node: &TestNode, place: Place, file: &str) {
    let Err(error @ OpenError::Corrupt(_)) = node.try_read(place).await else { panic!("it was served") };
    let message = error.to_string();
    assert!(message.contains(&place.1.to_string()) && message.contains(file), "{message}");
}

/// Six objects in three shards, each with an old value in a pack and half with a new one in the tail.
pub async fn populate(world: &World) -> (TestNode, Vec<(Place, Vec<u8>)>) {
    let node = world.owner_of(4);
    let mut objects = Vec::from_iter((0..6).map(|number| (place(number % 3, number), world.noise(300))));
    for (place, content) in &objects {
        node.write(*place, content).await;
    }
    sleep(seconds(5)).await;
    for (place, content) in &mut objects[..3] {
        *content = world.noise(300);
        node.write(*place, content).await;
    }
    (node, objects)
}

#[tokio::test(start_paused = true)]
async fn no_damage_to_any_one_file_gives_an_old_or_empty_object() {
    let mut noticed = 0;
    for seed in 0..600 {
        let world = World::seeded(seed);
        let (node, objects) = populate(&world).await;
        node.storage.stop();
        let mut keys = world.keys("").await;
        let settled_first = world.roll(2) == 0;
        if settled_first {
            world.bury(&node).await;
            keys = world.keys("state/").await;
        }
        let key = keys.swap_remove(world.roll(keys.len()));
        match world.roll(3) {
            0 => world.store.files.delete(vec![key.clone()]).await.unwrap(),
            1 => world.store.files.put(&key, "short".into()).await.unwrap(),
            _ => drop(flip(&world, &key, |length| world.roll(length)).await),
        }
        let findings = world.findings().await;
        let heir = if settled_first { world.owner_of(4) } else { world.fail_over(&node).await };
        for (place, content) in objects {
            match heir.try_read(place).await {
                Ok(read) => assert!(read == content, "seed {seed}: {key} changed an object"),
                Err(OpenError::Corrupt(damage)) => {
                    assert!(damage.cause.contains(&key) && !findings.is_empty(), "seed {seed}: {damage}");
                    noticed += 1;
                }
                Err(other) => panic!("seed {seed}: {other}"),
            }
        }
    }
    assert!(noticed > 100);
}

#[tokio::test(start_paused = true)]
async fn any_one_segment_of_a_node_that_has_gone_quiet_may_vanish_at_no_cost() {
    for from_end in 1..=3 {
        let world = World::new();
        let (node, objects) = populate(&world).await;
        sleep(seconds(5)).await;
        let segment = world.keys("logs/").await.into_iter().nth_back(from_end - 1);
        world.store.files.delete(segment.into_iter().collect()).await.unwrap();
        let heir = world.fail_over(&node).await;
        for (place, content) in objects {
            assert_eq!(heir.read(place).await, content, "segment {from_end} from the end");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_lost_segment_costs_only_its_own_objects_until_they_are_replaced_or_accepted() {
    let world = World::new();
    let (node, objects) = populate(&world).await;
    node.write(place(3, 0), b"a witness").await;
    let slots = world.keys("logs/").await;
    let (first, third) = (&slots[slots.len() - 4], &slots[slots.len() - 2]);
    world.store.files.delete(vec![first.clone()]).await.unwrap();
    flip(&world, third, |length| length - 1).await;

    let heir = world.fail_over(&node).await;
    heir.read(objects[1].0).await;
    let heir = world.fail_over(&heir).await;
    assert_damaged(&heir, objects[0].0, first).await;
    assert_damaged(&heir, objects[2].0, third).await;
    for (place, content) in objects[1..2].iter().chain(&objects[3..]) {
        assert_eq!(&heir.read(*place).await, content);
    }
    assert!(matches!(world.findings().await[..], [Finding::Object(_), Finding::Object(_)]));

    let (shard, key) = objects[0].0;
    heir.storage.open_to_replace(shard, key).await.unwrap().commit_replacement(put(b"backup")).unwrap();
    assert_eq!(heir.read((shard, key)).await, b"backup");
    assert_damaged(&heir, objects[2].0, third).await;
    assert_eq!(heir.accept_losses().await, Ok(1));
    assert_ne!(heir.read(objects[2].0).await, objects[2].1);
    assert_eq!(world.findings().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_lost_adoption_does_not_bring_back_the_old_source() {
    let world = World::new();
    let (node, objects) = populate(&world).await;
    let heir = world.fail_over(&node).await;
    heir.write(objects[0].0, b"newer").await;
    let adoption = format!("logs/{}/{:016x}", heir.id, 0);
    flip(&world, &adoption, |length| length - 1).await;

    let heir = world.fail_over(&heir).await;
    assert_damaged(&heir, objects[0].0, &adoption).await;
    assert_eq!(heir.read(objects[1].0).await, objects[1].1);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_pack_is_kept_through_merges_and_sweeps_and_serves_once_repaired() {
    for in_index in [false, true] {
        let world = World::new();
        let node = world.owner_of(2);
        node.write(place(0, 0), b"precious").await;
        node.storage.stop();
        world.bury(&node).await;
        let keys = world.keys("state/").await;
        let pack = keys.iter().find(|key| !keys.contains(&key.replace(".0", ".1"))).unwrap();
        let sound = flip(&world, pack, |length| if in_index { length - 1 } else { 15 }).await;

        let heir = world.owner_of(2);
        for number in 0..40 {
            heir.write(place(1, number), b"others serve").await;
            sleep(seconds(5)).await;
            world.sweep().await.unwrap();
        }
        assert!(heir.storage.health().packs < 8);
        assert_damaged(&heir, place(0, 0), pack).await;
        assert_eq!(world.findings().await.len(), 1);

        assert!(world.keys("state/").await.contains(pack));
        world.store.files.put(pack, sound).await.unwrap();
        sleep(seconds(11)).await;
        assert_eq!(heir.read(place(0, 0)).await, b"precious");
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_whose_pack_is_gone_for_good_serves_the_rest_once_the_loss_is_accepted() {
    let world = World::new();
    let node = world.owner_of(1);
    node.write(place(0, 0), b"in the first pack").await;
    sleep(seconds(5)).await;
    let first_pack = world.keys("state/").await.remove(0);
    node.write(place(0, 1), b"in the second").await;
    world.store.files.delete(vec![first_pack.clone()]).await.unwrap();

    let heir = world.fail_over(&node).await;
    assert_damaged(&heir, place(0, 1), &first_pack).await;
    assert_eq!(heir.accept_losses().await, Ok(1));
    let heir = world.fail_over(&heir).await;
    assert_eq!(heir.read(place(0, 0)).await, b"");
    assert_eq!(heir.read(place(0, 1)).await, b"in the second");
    assert_eq!(world.findings().await, []);
}
