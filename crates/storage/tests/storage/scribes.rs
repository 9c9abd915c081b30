//! What readers of the bucket make of shared logs. The simulation has the protocol's races.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::future::join_all;
use leasehold_bucket::Store;
use leasehold_log::SEAL_BYTES;
use leasehold_model::{Address, CallError, Slot, Transport};
use leasehold_storage::{OpenError, Prepared, Storage, settle};
use tokio::time::{Instant, sleep, timeout};

use crate::{archive::contents, world::*};

struct Direct(Vec<TestNode>);

#[async_trait::async_trait]
impl Transport for Direct {
    async fn call(&self, to: &Address, message: Bytes) -> Result<Bytes, CallError> {
        let scribe = &self.0[to.0.parse::<usize>().unwrap()];
        scribe.storage.act_as_scribe(message).await.ok_or(CallError::NotSent("refused".into()))
    }
}

/// Gives `owner` the second and third nodes as its scribes.
fn advise(world: &World, owner: &TestNode) {
    let scribes = world.live()[1..3].to_vec();
    let named = Vec::from_iter(scribes.iter().zip(["0", "1"]).map(|(node, at)| (node.id, at.into())));
    let transport = Arc::new(Direct(scribes));
    for node in world.live() {
        let named = if node.id == owner.id { named.clone() } else { Vec::new() };
        node.storage.advise(transport.clone(), named, world.live().iter().map(|node| node.id).collect());
    }
}

/// An owner of shard 0 that has two scribes, and nothing yet to save.
async fn with_scribes() -> (World, TestNode) {
    with_scribes_in(World::new()).await
}

async fn with_scribes_in(mut world: World) -> (World, TestNode) {
    world.options.scribes_from_rate = 0;
    let (owner, ..) = (world.owner_of(1), world.join(), world.join());
    advise(&world, &owner);
    // Until just after the first fold.
    sleep(seconds(14)).await;
    assert_eq!(owner.storage.scribes().len(), 2);
    (world, owner)
}

/// Writes objects 0 to 4, and checks that the owner's own log has none of that.
async fn write_through_scribes(world: &World, owner: &TestNode) {
    let before = world.keys("logs/").await;
    for number in 0..5 {
        owner.write(place(0, number), b"only with scribes").await;
    }
    assert_eq!(world.keys("logs/").await, before);
}

#[tokio::test(start_paused = true)]
async fn a_scribe_puts_at_once_while_its_store_has_room() {
    let (world, owner) = with_scribes().await;
    let objects = join_all((0..2).map(|number| owner.restored(place(0, number)))).await;
    let write = async |object: usize, after: Duration| {
        sleep(after).await;
        let began = Instant::now();
        objects[object].commit(put(b"only with scribes")).unwrap();
        objects[object].gate().pass().await.unwrap();
        began.elapsed()
    };
    let before = world.keys("logs/").await;
    for round in 0..10 {
        let times = tokio::join!(write(0, Duration::ZERO), write(1, ROUND_TRIP / 4));
        assert_eq!(times, (ROUND_TRIP, ROUND_TRIP), "round {round}");
        sleep(Duration::from_millis(round)).await;
    }
    assert_eq!(world.keys("logs/").await, before);
}

#[tokio::test(start_paused = true)]
async fn an_archive_has_every_write_that_was_confirmed_before_it_was_read() {
    let (world, owner) = with_scribes().await;
    write_through_scribes(&world, &owner).await;
    assert_eq!(contents(world.archive()).await.len(), 5);
    // As the commands do on a running cluster, it reads again if a trim overtakes it.
    let live_archive = || {
        let roots = world.roots();
        world.archive().following(move || std::future::ready(Ok(roots.clone())))
    };
    // Through several folds and trims.
    for round in 0..100_u8 {
        owner.write(place(0, 0), &[round]).await;
        assert_eq!(contents(live_archive()).await[&place(0, 0).1], [round]);
        sleep(Duration::from_millis(130)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn one_scribes_copy_makes_up_for_a_damaged_slot_and_with_neither_the_shard_is_barred() {
    for damaged_logs in [1, 2] {
        let (world, owner) = with_scribes().await;
        write_through_scribes(&world, &owner).await;
        owner.storage.stop();
        sleep(Duration::from_millis(100)).await;
        world.live().iter().for_each(|node| node.storage.stop());
        let mut with_data = world.store.files.list("shared/").await.unwrap();
        with_data.retain(|file| file.size > 100);
        // The third write, in each log.
        for log in with_data.chunks(with_data.len() / 2).take(damaged_logs) {
            world.store.files.put(&log[log.len() - 3].key, "rubbish".into()).await.unwrap();
        }
        assert_eq!(world.findings().await.is_empty(), damaged_logs == 1);
        match world.fail_over(&owner).await.try_read(place(0, 4)).await {
            Ok(content) => assert_eq!((damaged_logs, &content[..]), (1, &b"only with scribes"[..])),
            Err(error) => assert!(damaged_logs == 2 && matches!(error, OpenError::Corrupt(_)), "{error}"),
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_shared_slot_that_is_put_back_mends_its_shard() {
    for from_end in [1, 3] {
        let (world, owner) = with_scribes().await;
        write_through_scribes(&world, &owner).await;
        owner.storage.stop();
        sleep(Duration::from_millis(100)).await;
        world.live().iter().for_each(|node| node.storage.stop());
        let (mut with_data, mut slots) = (world.store.files.list("shared/").await.unwrap(), Vec::new());
        with_data.retain(|file| file.size > 100);
        for log in with_data.chunks(with_data.len() / 2) {
            let key = &log[log.len() - from_end].key;
            slots.push((key, crate::damage::flip(&world, key, |length| length - 1).await));
        }
        let heir = world.fail_over(&owner).await;
        sleep(seconds(15)).await;
        assert!(matches!(heir.try_read(place(0, 4)).await, Err(OpenError::Corrupt(_))));

        // With no last slot, the settler could copy nothing.
        if from_end > 1 {
            world.store.files.delete(world.keys("shared/").await).await.unwrap();
        }
        for (key, slot) in slots {
            world.store.files.put(key, slot).await.unwrap();
        }
        sleep(seconds(15)).await;
        for number in 0..5 {
            assert_eq!(heir.read(place(0, number)).await, b"only with scribes");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_is_mended_has_the_writes_that_scribes_have_dropped_since() {
    let (world, owner) = with_scribes().await;
    write_through_scribes(&world, &owner).await;
    world.live().iter().for_each(|node| node.storage.stop());
    let mut checkpoints = Vec::new();
    for key in world.keys("state/").await {
        checkpoints.push((world.store.files.get(&key, None).await.unwrap(), key));
    }
    world.store.files.delete(world.keys("state/").await).await.unwrap();
    let heir = world.fail_over(&owner).await;
    assert!(matches!(heir.try_read(place(0, 4)).await, Err(OpenError::Corrupt(_))));

    world.store.files.delete(world.keys("shared/").await).await.unwrap();
    for (content, key) in checkpoints {
        world.store.files.put(&key, content).await.unwrap();
    }
    sleep(seconds(15)).await;
    assert_eq!(heir.read(place(0, 4)).await, b"only with scribes");
}

#[tokio::test(start_paused = true)]
async fn nothing_that_was_written_stays_in_a_shared_log_at_rest() {
    let (world, owner) = with_scribes().await;
    write_through_scribes(&world, &owner).await;
    let holds_data = async || {
        let files = world.store.files.list("shared/").await.unwrap();
        files.iter().any(|file| file.size > 100)
    };
    assert!(holds_data().await);
    sleep(seconds(15)).await;
    assert!(!holds_data().await);
}

#[tokio::test(start_paused = true)]
async fn a_second_settler_learns_of_a_lost_put_from_the_logs_that_scribes_have_emptied() {
    let mut world = World::new();
    world.options.fold_interval = seconds(60);
    let (world, owner) = with_scribes_in(world).await;
    let (reported, last) = (owner.storage.needed_slots(), world.keys("logs/").await);
    write_through_scribes(&world, &owner).await;
    sleep(Duration::from_millis(2500)).await;
    owner.storage.stop();
    let mut lost = world.keys(&format!("logs/{}/", owner.id)).await;
    lost.retain(|key| !last.contains(key));
    world.store.files.delete(lost).await.unwrap();

    // The first settler seals the shared logs, and dies while it reads them again.
    let (owned, bucket) = (world.owned_by(&owner), world.buckets.control());
    let settle =
        || settle(&world.env, &world.buckets, bucket, owner.id, &owned, reported, Default::default());
    assert!(timeout(seconds(5), settle()).await.is_err());
    // Another owner's batch makes the scribes meet the seals, and so empty those logs.
    let neighbour = world.join();
    world.assign(&neighbour, &shards(1..2));
    advise(&world, &neighbour);
    sleep(seconds(3)).await;
    neighbour.write(place(1, 0), b"next").await;
    sleep(seconds(5)).await;
    assert_eq!(world.keys("shared/").await.iter().filter(|key| key.ends_with("-released")).count(), 2);

    world.record(&settle().await);
    let heir = world.owner_of(1);
    // Also after the heir has tried to mend the shard.
    for _ in 0..2 {
        crate::damage::assert_damaged(&heir, place(0, 4), "told a scribe").await;
        sleep(seconds(30)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn scribes_that_were_settled_and_swept_confirm_nothing_for_an_owner_that_was_settled_too() {
    let (world, owner) = with_scribes().await;
    let object = owner.restored(place(0, 0)).await;
    for node in world.live() {
        world.bury(&node).await;
    }
    let swept = Storage::list_shared(world.buckets.control()).await.unwrap();
    assert_eq!(swept.len(), 2);
    world.store.files.delete(swept.into_values().flatten().collect()).await.unwrap();

    object.commit(put(b"too late")).unwrap();
    assert!(object.gate().pass().await.is_err());
}

#[tokio::test(start_paused = true)]
async fn a_sweep_reads_only_the_last_second_of_an_owners_commits() {
    const BYTES: usize = 50_000;
    let (world, owner) = with_scribes().await;
    for number in 0..8 {
        owner.write(place(0, number), &world.noise(BYTES)).await;
        sleep(Duration::from_millis(1200)).await;
    }
    *world.store.tap.lock() = Some(Vec::new());
    world.sweep().await.unwrap();
    let read: usize = world.store.tap.lock().iter().flatten().map(Bytes::len).sum();
    assert!((BYTES..2 * BYTES).contains(&read), "{read} bytes were read");
}

#[tokio::test(start_paused = true)]
async fn a_last_segment_that_is_put_back_brings_the_writes_that_only_scribes_had() {
    let (world, owner) = with_scribes().await;
    write_through_scribes(&world, &owner).await;
    world.live().iter().for_each(|node| node.storage.stop());
    let last = world.keys(&format!("logs/{}/", owner.id)).await.pop().unwrap();
    let sound = crate::damage::flip(&world, &last, |length| length - 1).await;
    let heir = world.fail_over(&owner).await;
    assert!(matches!(heir.try_read(place(0, 4)).await, Err(OpenError::Corrupt(_))));

    world.store.files.delete(world.keys("shared/").await).await.unwrap();
    world.store.files.put(&last, sound).await.unwrap();
    sleep(seconds(15)).await;
    assert_eq!(heir.read(place(0, 4)).await, b"only with scribes");
}

/// Kills the owner, and gives an heir, with the round trips that the settlement took.
async fn inherit(world: &World, owner: &TestNode, prepared: Option<Prepared>) -> (TestNode, u128) {
    owner.storage.stop();
    let began = Instant::now();
    let (shards, heir) = (world.bury_with(owner, Slot(0), prepared).await, world.join());
    world.assign(&heir, &shards);
    (heir, began.elapsed().as_millis() / ROUND_TRIP.as_millis())
}

#[tokio::test(start_paused = true)]
async fn a_prepared_settlement_takes_a_few_round_trips() {
    let mut round_trips = Vec::new();
    for prepares in [false, true] {
        let (world, owner) = with_scribes().await;
        write_through_scribes(&world, &owner).await;
        owner.storage.stop();
        let prepared = if prepares { world.prepare(&owner).await } else { None };
        let (heir, took) = inherit(&world, &owner, prepared).await;
        assert_eq!(heir.try_read(place(0, 4)).await.unwrap(), b"only with scribes");
        round_trips.push(took);
    }
    assert!(round_trips[1] <= 7 && round_trips[0] > 12, "{round_trips:?}");
}

#[tokio::test(start_paused = true)]
async fn a_settlement_has_what_was_confirmed_after_it_was_prepared() {
    for store_loses_seals in [false, true] {
        let (world, owner) = with_scribes().await;
        write_through_scribes(&world, &owner).await;
        // Until the owner's own log has those, and rests.
        sleep(seconds(2)).await;
        let (before, prepared) = (world.keys("logs/").await, world.prepare(&owner).await);
        assert!(prepared.is_some());
        if store_loses_seals {
            // To a scribe, that is a store which ignores conditions.
            let mut seals = world.store.files.list("shared/").await.unwrap();
            seals.retain(|file| file.size == SEAL_BYTES);
            world.store.files.delete(seals.into_iter().map(|file| file.key).collect()).await.unwrap();
        }
        owner.write(place(0, 0), b"later").await;
        assert_eq!(world.keys("logs/").await == before, store_loses_seals);
        let (heir, _) = inherit(&world, &owner, prepared).await;
        assert_eq!(heir.try_read(place(0, 0)).await.unwrap(), b"later");
    }
}
