use std::sync::atomic::Ordering::Relaxed;

use futures::future::join_all;
use leasehold_storage::{Change, CommitError, Deposed};
use tokio::time::{Instant, sleep, timeout};

use crate::world::*;

#[tokio::test(start_paused = true)]
async fn an_idle_write_is_one_put_and_a_leased_read_is_none() {
    let world = World::new();
    let object = world.owner_of(1).restored(place(0, 0)).await;
    let (before, start) = (world.store.writes.load(Relaxed), Instant::now());
    object.commit(put(b"sold")).unwrap();
    assert!(!object.gate().is_open());
    object.gate().pass().await.unwrap();
    assert_eq!(start.elapsed(), ROUND_TRIP);
    assert!(object.gate().is_open());
    assert_eq!((world.store.writes.load(Relaxed) - before, world.store.gets.load(Relaxed)), (1, 0));
}

#[tokio::test(start_paused = true)]
async fn a_gate_waits_only_for_its_own_object_and_heals_after_an_outage() {
    let world = World::new();
    let node = world.owner_of(1);
    let (writer, reader) = (node.restored(place(0, 0)).await, node.restored(place(0, 1)).await);
    world.store.down.store(true, Relaxed);
    writer.commit(put(b"sold")).unwrap();
    reader.gate().pass().await.unwrap();
    assert!(timeout(seconds(30), writer.gate().pass()).await.is_err());
    assert!(timeout(seconds(30), node.storage.gate().pass()).await.is_err());
    assert!(node.storage.health().failing_for >= Some(seconds(59)));

    world.store.down.store(false, Relaxed);
    writer.gate().pass().await.unwrap();
    assert_eq!(node.storage.health().failing_for, None);
    assert_eq!(world.fail_over(&node).await.read(place(0, 0)).await, b"sold");
}

#[tokio::test(start_paused = true)]
async fn reads_on_a_lapsed_lease_share_a_few_puts() {
    let world = World::new();
    let node = world.join_unleased();
    world.assign(&node, &shards(0..1));
    let gate = node.restored(place(0, 0)).await.gate();
    let before = world.store.writes.load(Relaxed);
    let reads = (0..1000).map(async |millisecond| {
        sleep(seconds(millisecond) / 1000).await;
        gate.pass().await.unwrap();
    });
    join_all(reads).await;
    assert!((25..=52).contains(&(world.store.writes.load(Relaxed) - before)));
}

#[tokio::test(start_paused = true)]
async fn a_put_sent_before_a_read_does_not_confirm_it() {
    let world = World::new();
    let old = world.join_unleased();
    world.assign(&old, &shards(0..1));
    let (stale, other) = (old.restored(place(0, 0)).await, old.restored(place(0, 1)).await);
    world.store.slow_answers_ms.store(450, Relaxed);
    other.commit(put(b"lands before the seal")).unwrap();
    let write = other.gate().pass();
    sleep(ROUND_TRIP).await;
    world.store.slow_answers_ms.store(0, Relaxed);

    let heir = world.join();
    world.assign(&heir, &world.bury(&old).await);
    heir.write(place(0, 0), b"newer").await;
    assert!(old.storage.health().unsaved_bytes > 0, "the answer is still on its way");
    assert_eq!(stale.gate().pass().await, Err(Deposed));
    assert_eq!(write.await, Err(Deposed));
}

#[tokio::test(start_paused = true)]
async fn a_deposed_owner_confirms_nothing_and_its_writes_are_never_read() {
    let world = World::new();
    let old = world.owner_of(1);
    old.write(place(0, 0), b"saved").await;
    let object = old.restored(place(0, 0)).await;
    let shards = world.bury(&old).await;

    object.commit(put(b"too late")).unwrap();
    assert_eq!(object.gate().pass().await, Err(Deposed));
    object.wanted_back().await;
    assert_eq!(object.commit(put(b"later")), Err(CommitError::Deposed));
    let heir = world.join();
    world.assign(&heir, &shards);
    assert_eq!(heir.read(place(0, 0)).await, b"saved");
}

#[tokio::test(start_paused = true)]
async fn an_ended_lease_stays_ended() {
    let world = World::new();
    let node = world.owner_of(1);
    assert!(node.storage.gate().is_open());
    node.storage.end_lease();
    node.storage.extend_lease(world.env.now() + seconds(3));
    assert!(!node.storage.gate().is_open());
}

#[tokio::test(start_paused = true)]
async fn a_change_against_the_wrong_page_closes_the_gate_and_saves_nothing() {
    let world = World::new();
    let node = world.owner_of(1);
    node.write(place(0, 0), b"stored").await;
    let bad: [fn(&mut Change); 4] = [
        |change| change.write_page(".sqlite", 0, b"not stored", b"new"),
        |change| change.put_page("/../escape", 0, b"new"),
        |change| change.put_page(".sqlite", 0, &[1; 4097]),
        |change| change.put_page(".sqlite", u32::MAX, b"new"),
    ];
    for spoil in bad {
        let (object, mut change) = (node.restored(place(0, 0)).await, Change::new());
        spoil(&mut change);
        assert!(matches!(object.commit(change), Err(CommitError::Diverged(_))));
        assert!(object.commit(put(b"built on it")).is_err());
        assert_eq!(object.gate().pass().await, Err(Deposed));
    }
    assert_eq!(node.read(place(0, 0)).await, b"stored");
}

/// The leader moves shards only from a node whose log stalls, and this one has had nothing to save.
#[tokio::test(start_paused = true)]
async fn a_node_that_cannot_read_its_objects_shows_that_its_log_fails() {
    for needs_the_store in ["nothing", "an adoption", "an opening"] {
        let world = World::new();
        let (first, heir) = (world.owner_of(1), world.join());
        first.write(place(0, 0), b"sold").await;
        first.storage.stop();
        let shards = world.bury(&first).await;
        if needs_the_store != "an adoption" {
            world.assign(&heir, &shards);
            sleep(seconds(120)).await;
        }
        world.store.down.store(true, Relaxed);
        match needs_the_store {
            "an adoption" => world.assign(&heir, &shards),
            "an opening" => assert!(timeout(seconds(1), heir.try_read(place(0, 0))).await.is_err()),
            _ => {}
        }
        sleep(seconds(2)).await;
        let is_failing = heir.storage.health().failing_for.is_some();
        assert_eq!(is_failing, needs_the_store != "nothing", "{needs_the_store}");
        world.store.down.store(false, Relaxed);
        assert_eq!(heir.read(place(0, 0)).await, b"sold");
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_through_two_objects_is_one_put() {
    let world = World::new();
    let node = world.owner_of(2);
    let (seats, cart) = (node.restored(place(0, 0)).await, node.restored(place(1, 0)).await);
    let (process, before, start) =
        (node.storage.gate().joint(), world.store.writes.load(Relaxed), Instant::now());
    let carts_turn = seconds(1) / 500;
    seats.commit(put(b"held")).unwrap();
    assert!(process.hear(&process.pass_ahead(Some(&seats.gate())).await.unwrap().unwrap()));
    sleep(carts_turn).await;
    cart.commit(put(b"in the cart")).unwrap();
    assert!(process.has_heard_of_unsaved());
    process.pass(Some(&cart.gate())).await.unwrap();
    assert!(!process.has_heard_of_unsaved());
    assert_eq!((start.elapsed(), world.store.writes.load(Relaxed) - before), (carts_turn + ROUND_TRIP, 1));
}

#[tokio::test(start_paused = true)]
async fn nothing_goes_ahead_to_another_log_or_of_a_large_commit_or_a_failing_store() {
    let world = World::new();
    let node = world.owner_of(1);
    let (object, process) = (node.restored(place(0, 0)).await, node.storage.gate().joint());
    object.commit(put(b"held")).unwrap();
    let unsaved = process.pass_ahead(Some(&object.gate())).await.unwrap().unwrap();
    assert!(!world.join().storage.gate().joint().hear(&unsaved));

    let large = node.restored(place(0, 1)).await;
    large.commit(put(&world.noise(3 << 20))).unwrap();
    assert!(process.pass_ahead(Some(&large.gate())).await.unwrap().is_none() && large.gate().is_open());

    let late = node.restored(place(0, 2)).await;
    world.store.down.store(true, Relaxed);
    late.commit(put(b"sold")).unwrap();
    sleep(seconds(1)).await;
    assert!(timeout(seconds(1), process.pass_ahead(Some(&late.gate()))).await.is_err());
}
