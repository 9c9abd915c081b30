use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use leasehold_model::{Epoch, ShardId};
use leasehold_storage::{Assignment, Deposed, OpenError};
use tokio::time::{Instant, sleep, timeout};

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn a_release_waits_for_the_holder_and_takes_its_last_commit() {
    let world = World::new();
    let (from, to) = (world.owner_of(2), world.join());
    let object = from.restored(place(0, 0)).await;
    let gate = object.gate();
    let holder = async move {
        object.wanted_back().await;
        sleep(seconds(5)).await;
        object.commit(put(b"last word")).unwrap();
        let reply = object.gate().pass();
        drop(object);
        reply.await.unwrap();
    };
    tokio::join!(holder, world.hand_over(&from, &to, &[ShardId(0)]));

    assert_eq!(gate.pass().await, Err(Deposed));
    assert_eq!(from.try_read(place(0, 0)).await, Err(OpenError::NotHere));
    assert_eq!(to.read(place(0, 0)).await, b"last word");
    from.write(place(1, 0), b"the other shard stays").await;

    from.storage.adopt(vec![Assignment { shard: ShardId(0), epoch: Epoch(1), source: None }]);
    assert_eq!(from.try_read(place(0, 0)).await, Err(OpenError::NotHere));
}

#[tokio::test(start_paused = true)]
async fn a_release_does_not_wait_for_a_delete() {
    let world = World::new();
    let (from, to) = (world.owner_of(1), world.join());
    world.store.loses_deletes.store(true, Relaxed);
    for _ in 0..30 {
        from.write(place(0, 0), b"saved").await;
        sleep(seconds(1)).await;
    }
    timeout(seconds(1), world.hand_over(&from, &to, &shards(0..1))).await.unwrap();
    assert_eq!(to.read(place(0, 0)).await, b"saved");
}

#[tokio::test(start_paused = true)]
async fn an_adoption_ends_soon_after_an_outage_of_any_length() {
    for outage in (180..210).step_by(3).map(seconds) {
        let world = World::new();
        let (from, to) = (world.owner_of(1), world.join());
        from.write(place(0, 0), b"saved").await;
        world.record(&from.storage.release(&shards(0..1)).await.unwrap());
        world.store.down.store(true, Relaxed);
        world.assign(&to, &shards(0..1));
        sleep(outage).await;
        world.store.down.store(false, Relaxed);
        sleep(seconds(2)).await;
        assert!(to.storage.serving_epoch(ShardId(0)).is_some(), "after {outage:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn an_owner_may_die_before_its_release_is_recorded() {
    let world = World::new();
    let node = world.owner_of(1);
    node.write(place(0, 0), b"saved").await;
    node.storage.release(&shards(0..1)).await.unwrap();
    sleep(seconds(20)).await;
    world.sweep().await.unwrap();
    assert_eq!(world.fail_over(&node).await.read(place(0, 0)).await, b"saved");
}

#[tokio::test(start_paused = true)]
async fn an_estate_that_is_recorded_late_survives_sweeps() {
    let world = World::new();
    let (from, to) = (world.owner_of(2), world.join());
    from.write(place(0, 0), b"saved").await;
    let estate = from.storage.release(&shards(0..1)).await.unwrap();
    for number in 0..10 {
        from.write(place(1, number), b"makes packs to merge").await;
        sleep(seconds(5)).await;
        world.sweep().await.unwrap();
    }
    world.record(&estate);
    world.assign(&to, &shards(0..1));
    assert_eq!(to.read(place(0, 0)).await, b"saved");
}

#[tokio::test(start_paused = true)]
async fn heirs_may_die_at_any_point_of_adopting() {
    let world = World::new();
    let mut node = world.owner_of(1);
    node.write(place(0, 0), b"saved").await;
    for lifetime in 0..20 {
        node = world.fail_over(&node).await;
        sleep(ROUND_TRIP * lifetime / 4).await;
        node.storage.stop();
        world.sweep().await.unwrap();
    }
    assert_eq!(world.fail_over(&node).await.read(place(0, 0)).await, b"saved");
}

#[tokio::test(start_paused = true)]
async fn a_shard_may_come_back_to_the_same_incarnation() {
    let world = World::new();
    let (home, away) = (world.owner_of(1), world.join());
    for (from, to, content) in [(&home, &away, b"1"), (&away, &home, b"2"), (&home, &home, b"3")] {
        from.write(place(0, 0), content).await;
        world.hand_over(from, to, &shards(0..1)).await;
        assert_eq!(to.read(place(0, 0)).await, content);
    }
    assert_eq!(world.fail_over(&home).await.read(place(0, 0)).await, b"3");
}

#[tokio::test(start_paused = true)]
async fn an_object_has_one_holder_and_reopening_it_reads_nothing() {
    let world = World::new();
    let node = world.owner_of(1);
    let first = node.restored(place(0, 0)).await;
    assert!(timeout(seconds(1), node.read(place(0, 0))).await.is_err());
    first.commit(put(b"not yet saved")).unwrap();
    drop(first);
    assert_eq!(node.read(place(0, 0)).await, b"not yet saved");
    sleep(seconds(10)).await;
    assert_eq!(node.storage.health().packs, 1);
    assert_eq!(node.read(place(0, 0)).await, b"not yet saved");
    assert_eq!(world.store.gets.load(Relaxed), 0);
}

#[tokio::test(start_paused = true)]
async fn failover_costs_far_less_than_a_request_an_object() {
    let world = World::new();
    let node = world.owner_of(43_000);
    let places = Vec::from_iter((0..6000).map(|number| place(number % 2048, number)));
    let contents = Vec::from_iter(places.iter().map(|_| world.noise(2000)));
    for chunk in Vec::from_iter(places.iter().zip(&contents)).chunks(10) {
        join_all(chunk.iter().map(|(place, content)| node.write(**place, content))).await;
        sleep(ROUND_TRIP * 4).await;
    }
    let requests = || world.store.gets.load(Relaxed) + world.store.writes.load(Relaxed);
    let (before, start) = (requests(), Instant::now());
    let heir = world.fail_over(&node).await;
    assert!(join_all(places.iter().map(|place| heir.read(*place))).await == contents);
    let (requests, round_trips) = (requests() - before, start.elapsed().div_duration_f64(ROUND_TRIP));
    println!("{requests} requests in {round_trips} round trips");
    assert!(requests < 600 && round_trips < 30.0, "{requests} requests in {round_trips} round trips");
}

#[tokio::test(start_paused = true)]
async fn an_archive_follows_shards_that_have_moved_since_it_was_opened() {
    let world = World::new();
    let (first, second) = (world.owner_of(1), world.join());
    first.write(place(0, 1), b"saved").await;
    let archive = world.archive();
    world.hand_over(&first, &second, &shards(0..1)).await;
    world.bury(&first).await;
    first.storage.stop();
    leasehold_storage::erase_log(&world.env, world.buckets.control(), first.id, false).await;
    let roots = world.roots();
    let archive = archive.following(move || std::future::ready(Ok(roots.clone())));
    assert_eq!(crate::archive::contents(archive).await, [(place(0, 1).1, b"saved".into())].into());
}
