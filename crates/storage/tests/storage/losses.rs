//! Files are lost while their node lives.

use futures::future::join_all;
use leasehold_bucket::Store;
use leasehold_storage::{Change, Portion, Remains};
use tokio::time::{sleep, timeout};

use crate::{
    damage::{assert_damaged, flip, populate},
    world::*,
};

#[tokio::test(start_paused = true)]
async fn accepting_the_loss_of_a_live_nodes_pack_serves_what_is_left_and_bars_nothing_later() {
    let world = World::new();
    let node = world.owner_of(1);
    let [only_there, ends_there, passes_through, starts_there, elsewhere] =
        [0, 1, 2, 3, 4].map(|it| place(0, it));
    let mut packs = Vec::new();
    for (content, places) in [
        (b"first", &[ends_there, passes_through][..]),
        (b"lost!", &[only_there, ends_there, passes_through, starts_there]),
        (b"third", &[passes_through, starts_there, elsewhere]),
    ] {
        let earlier = world.keys("state/").await;
        for place in places {
            node.write(*place, content).await;
        }
        sleep(seconds(5)).await;
        packs.extend(world.keys("state/").await.into_iter().find(|key| !earlier.contains(key)));
    }
    // The cache empties.
    sleep(seconds(60)).await;
    world.store.files.delete(vec![packs[1].clone()]).await.unwrap();
    assert_damaged(&node, only_there, &packs[1]).await;

    assert_eq!(node.accept_losses().await, Ok(1));
    let check = async |node: &TestNode| {
        let left = [(only_there, ""), (ends_there, "first"), (passes_through, "first"), (starts_there, "")];
        for (place, content) in left.into_iter().chain([(elsewhere, "third")]) {
            assert_eq!(node.read(place).await, content.as_bytes());
        }
    };
    check(&node).await;
    let heir = world.fail_over(&node).await;
    check(&heir).await;
    assert_eq!(heir.accept_losses().await, Ok(0));
    assert_eq!(world.findings().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_last_segment_of_a_quiet_node_does_not_stop_the_sweep() {
    let world = World::new();
    let (node, objects) = populate(&world).await;
    sleep(seconds(10)).await;
    flip(&world, &world.keys("logs/").await.pop().unwrap(), |length| length - 1).await;
    assert!(world.sweep().await.unwrap().deleted_files > 0);
    sleep(seconds(60)).await;
    for (place, content) in objects {
        assert_eq!(node.read(place).await, content);
    }
}

#[tokio::test(start_paused = true)]
async fn accepting_a_loss_brings_no_deleted_object_back() {
    let world = World::new();
    let node = world.owner_of(1);
    node.write(place(0, 0), b"first").await;
    sleep(seconds(5)).await;
    let earlier = world.keys("state/").await;
    node.write(place(0, 0), b"lost!").await;
    sleep(seconds(5)).await;
    let pack = world.keys("state/").await.into_iter().find(|key| !earlier.contains(key)).unwrap();
    let mut deletion = Change::new();
    deletion.remove_file(".sqlite");
    node.save(place(0, 0), deletion).await;
    world.store.files.delete(vec![pack]).await.unwrap();
    assert_eq!(node.accept_losses().await, Ok(1));
    assert_eq!(node.read(place(0, 0)).await, b"");
    assert_eq!(world.findings().await, []);
}

#[tokio::test(start_paused = true)]
async fn accepting_losses_saves_a_merge_that_has_replaced_a_lost_pack() {
    let world = World::new();
    let node = world.owner_of(1);
    for number in 0..3 {
        node.write(place(0, number), b"cached").await;
        sleep(seconds(5)).await;
    }
    let first_pack = world.keys("state/").await.remove(0);
    world.store.files.delete(vec![first_pack]).await.unwrap();
    node.write(place(0, 3), b"cached").await;
    while node.storage.health().packs > 1 {
        sleep(ROUND_TRIP).await;
    }
    assert_eq!(node.accept_losses().await, Ok(0));
    assert_eq!(world.fail_over(&node).await.read(place(0, 0)).await, b"cached");
}

#[tokio::test(start_paused = true)]
async fn accepting_the_loss_of_an_index_keeps_the_objects_that_its_node_can_read() {
    let world = World::new();
    let node = world.owner_of(1);
    node.write(place(0, 0), b"confirmed").await;
    sleep(seconds(60)).await;
    flip(&world, &world.keys("state/").await.remove(0), |length| length - 1).await;
    assert_eq!(node.accept_losses().await, Ok(0));
    assert_eq!(world.fail_over(&node).await.read(place(0, 0)).await, b"confirmed");
    assert_eq!(world.findings().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_holder_saves_an_object_whose_history_is_lost_unless_its_files_are_damaged() {
    for is_damaged in [false, true] {
        let world = World::new();
        let (node, folder) = (world.owner_of(1), tempfile::tempdir().unwrap());
        let (content, object) = (world.noise(2_500_000), node.restored(place(0, 0)).await);
        let mut change = put(&content);
        change.put_file(".1.sqlite", b"facet");
        change.set_alarm(Some(u64::MAX));
        change.set_name("named");
        object.commit(change).unwrap();
        std::fs::write(folder.path().join(".sqlite"), &content).unwrap();
        std::fs::write(folder.path().join(".1.sqlite"), if is_damaged { b"fAcet" } else { b"facet" })
            .unwrap();
        sleep(seconds(60)).await;
        world.store.files.delete(vec![world.keys("state/").await.remove(0)]).await.unwrap();

        let hold = async move {
            object.wanted_back().await;
            object.rescue(move |suffix| std::fs::File::open(folder.path().join(suffix))).await;
        };
        assert_eq!(tokio::join!(node.accept_losses(), hold).0, Ok(1));
        let (heir, (shard, key)) = (world.fail_over(&node).await, place(0, 0));
        let object = heir.storage.open(shard, key).await.unwrap();
        let files = Vec::from_iter(object.read_files().await.unwrap().into_values());
        if is_damaged {
            assert!(files.is_empty());
        } else {
            assert!(files == [b"facet".to_vec(), content]);
            assert_eq!((object.alarm(), object.name()), (Some(u64::MAX), Some("named".into())));
        }
    }
}

#[tokio::test(start_paused = true)]
async fn neither_a_replay_nor_a_merge_hides_the_gap_that_a_lost_segment_leaves() {
    for is_first_folded in [false, true] {
        let world = World::new();
        let node = world.owner_of(1);
        let object = node.restored(place(0, 0)).await;
        let mut segments = Vec::new();
        for index in 0..4 {
            let mut change = Change::new();
            change.put_page(".sqlite", index, b"page");
            object.commit(change).unwrap();
            object.gate().pass().await.unwrap();
            segments.extend(world.keys("logs/").await.pop());
            sleep(seconds(if index == 0 && is_first_folded { 5 } else { 0 })).await;
        }
        node.storage.stop();
        flip(&world, &segments[1], |length| length - 1).await;
        let heir = world.fail_over(&node).await;
        for number in 1..10 {
            heir.write(place(0, number), b"so that packs are merged").await;
            sleep(seconds(5)).await;
        }
        assert_eq!(heir.accept_losses().await, Ok(1));
        assert_eq!(heir.read(place(0, 0)).await, b"page");
        assert_ne!(heir.storage.wind_backs(), 0);
    }
}

#[tokio::test(start_paused = true)]
async fn a_cluster_restored_with_a_gap_merges_its_packs_and_still_sees_the_gap() {
    let world = World::new();
    let node = world.owner_of(1);
    node.write(place(0, 1), b"unharmed").await;
    let (object, mut segments) = (node.restored(place(0, 0)).await, Vec::new());
    for index in 0..4 {
        let mut change = Change::new();
        change.put_page(".sqlite", index, b"page");
        object.commit(change).unwrap();
        object.gate().pass().await.unwrap();
        segments.extend(world.keys("logs/").await.pop());
    }
    node.storage.stop();
    flip(&world, &segments[1], |length| length - 1).await;

    let restored = World::seeded(1);
    let copy = async |portion: Portion| {
        let (estate, _) = portion.copy_to(restored.buckets.control(), |_| false).await?;
        restored.plant(&estate);
        Ok(Vec::new())
    };
    world.archive().read_confirmed(|_| true, copy).await.unwrap();
    let heir = restored.owner_of(1);
    for number in 2..20 {
        heir.write(place(0, number), b"so that packs are merged").await;
        sleep(seconds(5)).await;
    }
    assert!(heir.storage.health().packs < 8);
    assert_damaged(&heir, place(0, 0), &segments[1]).await;
    assert_eq!(heir.accept_losses().await, Ok(1));
    assert_eq!(heir.read(place(0, 0)).await, b"page");
    assert_eq!(heir.read(place(0, 1)).await, b"unharmed");
    assert_eq!(restored.findings().await, []);
}

#[tokio::test(start_paused = true)]
async fn accepting_the_loss_of_one_part_of_a_pack_leaves_no_record_that_needs_it() {
    let world = World::new();
    let node = world.owner_of(1);
    let objects = Vec::from_iter((0..10).map(|number| (place(0, number), world.noise(1_000_000))));
    for (place, content) in &objects {
        node.write(*place, content).await;
    }
    sleep(seconds(60)).await;
    world.store.files.delete(vec![world.keys("state/").await.remove(0)]).await.unwrap();
    let mut left = Vec::new();
    for (place, _) in &objects {
        left.push(node.try_read(*place).await.unwrap_or_default());
    }
    assert!(left.iter().any(Vec::is_empty) && !left.iter().all(Vec::is_empty));
    assert_eq!(node.accept_losses().await, Ok(1));
    assert_eq!(world.findings().await, []);
    for ((place, _), content) in objects.iter().zip(left) {
        assert!(node.read(*place).await == content);
    }
}

#[tokio::test(start_paused = true)]
async fn a_deletion_outlasts_the_loss_of_its_own_pack() {
    let world = World::new();
    let node = world.owner_of(1);
    node.write(place(0, 0), b"first").await;
    sleep(seconds(5)).await;
    let (earlier, mut deletion) = (world.keys("state/").await, Change::new());
    deletion.remove_file(".sqlite");
    node.save(place(0, 0), deletion).await;
    sleep(seconds(5)).await;
    let pack = world.keys("state/").await.into_iter().find(|key| !earlier.contains(key)).unwrap();
    world.store.files.delete(vec![pack]).await.unwrap();
    node.accept_losses().await.unwrap();
    assert_eq!(world.fail_over(&node).await.read(place(0, 0)).await, b"");
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_its_dead_heir_had_not_adopted_comes_from_the_owner_before() {
    for is_put_back in [false, true] {
        let world = World::new();
        let (first, second) = (world.owner_of(1), world.join());
        first.write(place(0, 0), b"confirmed").await;
        world.assign(&second, &shards(1..2));
        second.write(place(1, 0), b"its own").await;
        second.storage.stop();
        first.storage.stop();
        world.assign(&second, &world.bury(&first).await);
        let last = world.keys(&format!("logs/{}/", second.id)).await.pop().unwrap();
        let sound = flip(&world, &last, |length| length - 1).await;
        let heir = world.fail_over(&second).await;
        assert_damaged(&heir, place(0, 0), &last).await;

        assert!(world.sweep().await.is_err());
        if is_put_back {
            world.store.files.put(&last, sound).await.unwrap();
            sleep(seconds(15)).await;
        } else {
            assert_eq!(heir.accept_losses().await, Ok(2));
        }
        sleep(seconds(10)).await;
        world.sweep().await.unwrap();
        assert_eq!(world.fail_over(&heir).await.read(place(0, 0)).await, b"confirmed");
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_stopped_in_mid_commit_saves_no_half_of_it() {
    let world = World::new();
    let (node, file) = (world.owner_of(1), tempfile::NamedTempFile::new().unwrap());
    let object = node.restored(place(0, 0)).await;
    object.commit(put(b"whole")).unwrap();
    object.stage(put(b"half")).unwrap();
    std::fs::write(&file, b"half").unwrap();
    sleep(seconds(60)).await;
    world.store.files.delete(vec![world.keys("state/").await.remove(0)]).await.unwrap();
    let hold = async move {
        object.wanted_back().await;
        object.rescue(move |_| file.reopen()).await;
    };
    assert_eq!(tokio::join!(node.accept_losses(), hold).0, Ok(1));
    assert_eq!(node.read(place(0, 0)).await, b"");
}

#[tokio::test(start_paused = true)]
async fn an_object_is_opened_as_lost_only_once_not_even_the_cache_has_it() {
    for is_cached in [true, false] {
        let world = World::new();
        let (node, (shard, key), dir) = (world.owner_of(1), place(0, 0), tempfile::tempdir().unwrap());
        node.write((shard, key), b"confirmed").await;
        sleep(seconds(if is_cached { 5 } else { 60 })).await;
        world.store.files.delete(vec![world.keys("state/").await.remove(0)]).await.unwrap();
        let opened = node.storage.open_if_lost(shard, key, dir.path()).await.unwrap();
        assert_eq!(opened.is_none(), is_cached);
        if is_cached {
            sleep(seconds(60)).await;
            assert_eq!(node.read((shard, key)).await, b"confirmed");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn an_acceptance_that_is_cut_short_and_repeated_saves_every_open_object() {
    for round_trips in 0..150 {
        let world = World::new();
        let (node, file) = (world.owner_of(1), tempfile::NamedTempFile::new().unwrap());
        let object = node.restored(place(0, 0)).await;
        object.commit(put(b"confirmed")).unwrap();
        std::fs::write(&file, b"confirmed").unwrap();
        sleep(seconds(60)).await;
        world.store.files.delete(vec![world.keys("state/").await.remove(0)]).await.unwrap();
        tokio::spawn(async move {
            object.wanted_back().await;
            object.rescue(move |_| file.reopen()).await;
        });
        let first = timeout(ROUND_TRIP * round_trips, node.accept_losses()).await;
        node.accept_losses().await.unwrap();
        assert_eq!(world.fail_over(&node).await.read(place(0, 0)).await, b"confirmed");
        if first.is_ok() {
            return;
        }
    }
    panic!("the first run never ended");
}

async fn put_back(node: &TestNode, (shard, key): Place) {
    assert_eq!(node.storage.remains(shard, key).await.unwrap(), Some(Remains::Nothing));
    let object = node.storage.open_to_replace(shard, key).await.unwrap();
    object.commit_replacement(put(b"backup")).unwrap();
    object.gate().pass().await.unwrap();
    assert_eq!(node.storage.remains(shard, key).await.unwrap(), None);
}

#[tokio::test(start_paused = true)]
async fn lost_shards_stay_barred_through_moves_and_failovers_until_the_loss_is_accepted() {
    for folder in ["", "state/"] {
        let world = World::new();
        let (node, objects) = populate(&world).await;
        let [first, second] = [objects[0].0, objects[1].0];
        node.storage.stop();
        if !folder.is_empty() {
            world.bury(&node).await;
        }
        world.store.files.delete(world.keys(folder).await).await.unwrap();
        let heir = if folder.is_empty() { world.fail_over(&node).await } else { world.owner_of(4) };
        let isolated = heir.isolate_losses(&[].into()).await.unwrap();
        assert_eq!(isolated.whole, 4);
        put_back(&heir, first).await;
        assert_damaged(&heir, second, folder).await;

        let next = world.join();
        world.hand_over(&heir, &next, &shards(0..4)).await;
        assert_damaged(&next, second, folder).await;
        next.storage.accept_losses(isolated.shards).await.unwrap();
        assert_damaged(&next, second, folder).await;
        let last = world.fail_over(&next).await;
        assert_damaged(&last, second, folder).await;

        let isolated = last.isolate_losses(&[].into()).await.unwrap();
        assert_eq!(last.storage.remains(first.0, first.1).await.unwrap(), None);
        put_back(&last, second).await;
        last.storage.accept_losses(isolated.shards).await.unwrap();
        assert_eq!(
            last.storage.remains(objects[2].0.0, objects[2].0.1).await.unwrap(),
            None,
            "a late upload would land"
        );
        let last = world.fail_over(&last).await;
        assert_eq!([last.read(first).await, last.read(second).await], [b"backup"; 2]);
        assert_eq!(world.findings().await, []);
    }
}

#[tokio::test(start_paused = true)]
async fn the_objects_of_a_live_nodes_lost_pack_stay_barred_and_those_with_nothing_left_take_a_backup() {
    let world = World::new();
    let node = world.owner_of(1);
    let [only_there, starts_there, ends_there, elsewhere] = [0, 1, 2, 3].map(|it| place(0, it));
    node.write(ends_there, b"first").await;
    sleep(seconds(5)).await;
    let earlier = world.keys("state/").await;
    for place in [only_there, starts_there, ends_there] {
        node.write(place, b"lost!").await;
    }
    sleep(seconds(5)).await;
    let pack = world.keys("state/").await.into_iter().find(|key| !earlier.contains(key)).unwrap();
    node.write(starts_there, b"third").await;
    node.write(elsewhere, b"third").await;
    sleep(seconds(60)).await;
    world.store.files.delete(vec![pack.clone()]).await.unwrap();

    let isolated = node.isolate_losses(&[].into()).await.unwrap();
    assert_eq!((isolated.whole, isolated.emptied), (0, 2));
    let heir = world.fail_over(&node).await;
    for place in [only_there, starts_there, ends_there] {
        assert_damaged(&heir, place, &pack).await;
    }
    assert_eq!(heir.read(elsewhere).await, b"third");
    assert!(matches!(
        heir.storage.remains(ends_there.0, ends_there.1).await.unwrap(),
        Some(Remains::Earlier(_))
    ));
    assert_eq!(heir.storage.remains(elsewhere.0, elsewhere.1).await.unwrap(), None);
    for place in [only_there, starts_there] {
        put_back(&heir, place).await;
    }
    assert_eq!(heir.accept_losses().await, Ok(1));
    assert_eq!([heir.read(only_there).await, heir.read(starts_there).await], [b"backup"; 2]);
    assert_eq!(heir.read(ends_there).await, b"first");
}

/// Returns the key of the pack that has these writes.
async fn fold(world: &World, node: &TestNode, writes: &[(Place, &[u8])]) -> String {
    let earlier = world.keys("state/").await;
    for (place, content) in writes {
        node.write(*place, content).await;
    }
    sleep(seconds(5)).await;
    world.keys("state/").await.into_iter().find(|key| !earlier.contains(key)).unwrap()
}

pub async fn back_up(world: &World) -> World {
    let backup = World::seeded(1);
    let copy = async |portion: Portion| {
        backup.plant(&portion.copy_to(backup.buckets.control(), |_| false).await?.0);
        Ok(Vec::new())
    };
    world.archive().read_confirmed(|_| true, copy).await.unwrap();
    backup
}

#[tokio::test(start_paused = true)]
async fn the_owner_before_a_lost_one_is_gone_back_to_only_if_no_backup_is_newer() {
    let world = World::new();
    let (first, second) = (world.owner_of(2), world.join());
    let [moved_before, moved_after] = [place(0, 0), place(1, 0)];
    first.write(moved_before, b"outdated").await;
    world.hand_over(&first, &second, &shards(0..1)).await;
    second.write(moved_before, b"backup").await;
    let backup = back_up(&world).await;
    first.write(moved_after, b"newer").await;
    world.hand_over(&first, &second, &shards(1..2)).await;
    second.write(moved_after, b"lost").await;
    second.storage.stop();
    world.store.files.delete(world.keys(&format!("logs/{}/", second.id)).await).await.unwrap();

    let backed_up = backup.archive().backed_up(|_| true).await.unwrap();
    let heir = world.fail_over(&second).await;
    heir.isolate_losses(&backed_up).await.unwrap();
    // The run is cut short, and its repeat finds another heir.
    heir.storage.stop();
    let heir = world.fail_over(&heir).await;
    let isolated = heir.isolate_losses(&backed_up).await.unwrap();
    put_back(&heir, moved_before).await;
    assert_eq!(heir.storage.remains(moved_after.0, moved_after.1).await.unwrap(), None);
    heir.storage.accept_losses(isolated.shards).await.unwrap();
    assert_eq!(heir.read(moved_before).await, b"backup");
    assert_eq!(heir.read(moved_after).await, b"newer");
}

#[tokio::test(start_paused = true)]
async fn a_backup_improves_on_what_a_lost_pack_leaves_only_if_that_is_from_before_it() {
    let world = World::new();
    let node = world.owner_of(1);
    let [outdated, newer] = [0, 1].map(|it| place(0, it));
    let fold = async |writes: &[(Place, &[u8])]| fold(&world, &node, writes).await;
    // So large that it is not merged with those that follow.
    fold(&[(outdated, b"first"), (newer, b"first"), (place(0, 2), &world.noise(4 << 20))]).await;
    let second = fold(&[(outdated, b"second")]).await;
    let backup = back_up(&world).await;
    fold(&[(newer, b"third")]).await;
    let fourth = fold(&[(newer, b"fourth")]).await;
    sleep(seconds(60)).await;
    world.store.files.delete(vec![second, fourth]).await.unwrap();

    assert_eq!(node.isolate_losses(&[].into()).await.unwrap().emptied, 0);
    let judge = async |portion: Portion| {
        let improves = async |(shard, key)| {
            portion
                .improves_on(shard, key, node.storage.remains(shard, key).await.unwrap().unwrap())
                .await
                .unwrap()
        };
        assert_eq!(join_all([outdated, newer].map(improves)).await, [true, false]);
        Ok(Vec::new())
    };
    backup.archive().read_confirmed(|_| true, judge).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_no_survey_has_shown_is_neither_isolated_nor_offered_for_acceptance() {
    let world = World::new();
    let (node, _) = populate(&world).await;
    node.storage.stop();
    world.store.files.delete(world.keys("").await).await.unwrap();
    let heir = world.fail_over(&node).await;
    let isolated = heir.storage.isolate_losses([(shards(0..1)[0], None)].into()).await.unwrap();
    assert_eq!((Vec::from_iter(isolated.shards.into_keys()), isolated.whole), (shards(0..1), 4));
}

/// Only the dead node knew which objects the pack had.
#[tokio::test(start_paused = true)]
async fn a_pack_that_is_lost_with_its_node_leaves_nothing_older_than_the_backup() {
    lose_a_pack_with_its_node(false).await;
    lose_a_pack_with_its_node(true).await;
}

async fn lose_a_pack_with_its_node(is_cut_short: bool) {
    let world = World::new();
    let node = world.owner_of(1);
    let all @ [outdated, untouched, newer, returned] = [0, 1, 2, 3].map(|it| place(0, it));
    // So large that it is not merged with those that follow.
    node.write(place(0, 4), &world.noise(4 << 20)).await;
    fold(&world, &node, &all.map(|place| (place, &b"first"[..]))).await;
    let pack = fold(&world, &node, &[(outdated, b"later")]).await;
    fold(&world, &node, &[(returned, b"later")]).await;
    let backup = back_up(&world).await;
    fold(&world, &node, &[(newer, b"later"), (returned, b"first")]).await;
    world.store.files.delete(vec![pack]).await.unwrap();

    let backed_up = backup.archive().backed_up(|_| true).await.unwrap();
    let mut heir = world.fail_over(&node).await;
    assert_eq!(heir.isolate_losses(&backed_up).await.unwrap().whole, 1);
    // Its repeat finds another heir.
    if is_cut_short {
        heir = world.fail_over(&heir).await;
        assert_eq!(heir.isolate_losses(&backed_up).await.unwrap().whole, 1);
    }
    let judge = async |portion: Portion| {
        let improves = async |(shard, key)| match heir.storage.remains(shard, key).await.unwrap() {
            Some(remains) => !world
                .archive()
                .improved_by(&portion, shard, vec![(key, remains)])
                .await
                .unwrap()
                .0
                .is_empty(),
            None => false,
        };
        assert!(improves(outdated).await, "a state from before the backup would serve");
        assert_eq!(join_all([untouched, newer, returned].map(improves)).await, [false; 3]);
        Ok(Vec::new())
    };
    backup.archive().read_confirmed(|_| true, judge).await.unwrap();
    assert_eq!(heir.accept_losses().await, Ok(1));
    assert_eq!([heir.read(newer).await, heir.read(returned).await], [b"later", b"first"]);
}

#[tokio::test(start_paused = true)]
async fn a_shard_that_moves_while_losses_are_isolated_counts_as_examined_by_neither_owner() {
    let world = World::new();
    let (owner, heir) = (world.owner_of(3), world.join());
    world.hand_over(&owner, &heir, &shards(2..3)).await;
    owner.write(place(0, 0), b"lost!").await;
    heir.write(place(2, 0), b"lost!").await;
    // Each step waits for the holder of an only copy.
    let held = (owner.restored(place(0, 0)).await, heir.restored(place(2, 0)).await);
    sleep(seconds(65)).await;
    for key in world.keys("state/").await {
        if world.store.files.get(&key, None).await.unwrap().starts_with(b"LHP") {
            world.store.files.delete(vec![key]).await.unwrap();
        }
    }

    let examine = async |node: &TestNode| {
        Vec::from_iter(node.isolate_losses(&Default::default()).await.unwrap().examined.into_keys())
    };
    let move_one = async {
        sleep(seconds(5)).await;
        world.hand_over(&owner, &heir, &shards(1..2)).await;
        heir.write(place(1, 0), b"moved").await;
        drop(held);
    };
    assert_eq!(tokio::join!(examine(&owner), examine(&heir), move_one), (shards(0..1), shards(2..3), ()));
    assert_eq!(examine(&heir).await, shards(1..3));
}

/// `witnessed` has another object change before the lost pack, and after the backup.
async fn repeat_an_earlier_step(is_after_lost_pack: bool, is_witnessed: bool) {
    let world = World::new();
    let (node, repeating) = (world.owner_of(1), place(0, 0));
    // Each is so much larger that it is not merged with those that follow.
    fold(&world, &node, &[(repeating, b"first"), (place(0, 1), &world.noise(4 << 20))]).await;
    let mut pack = fold(&world, &node, &[(place(0, 2), &world.noise(256 << 10))]).await;
    fold(&world, &node, &[(repeating, b"later")]).await;
    let backup = back_up(&world).await;
    node.save(repeating, deletion()).await;
    if is_witnessed {
        node.write(place(0, 3), b"new").await;
    }
    fold(&world, &node, &[(repeating, b"first")]).await;
    if !is_after_lost_pack {
        pack = fold(&world, &node, &[(place(0, 4), b"lost")]).await;
    }
    assert!(!would_be_put_back(&world, &node, &backup, pack).await, "an intact object would be wound back");
}

fn deletion() -> Change {
    let mut deletion = Change::new();
    deletion.remove_file(".sqlite");
    deletion
}

/// Whether the first object would get the backup's state, once `pack` is lost with its node.
async fn would_be_put_back(world: &World, node: &TestNode, backup: &World, pack: String) -> bool {
    world.store.files.delete(vec![pack]).await.unwrap();
    let (heir, (shard, key), is_improved) =
        (world.fail_over(node).await, place(0, 0), std::cell::Cell::new(false));
    heir.isolate_losses(&backup.archive().backed_up(|_| true).await.unwrap()).await.unwrap();
    let judge = async |portion: Portion| {
        let lost = vec![(key, heir.storage.remains(shard, key).await.unwrap().unwrap())];
        let (improved, problems) = world.archive().improved_by(&portion, shard, lost).await?;
        is_improved.set(is_improved.get() || !improved.is_empty());
        Ok(problems)
    };
    assert_eq!(backup.archive().read_confirmed(|_| true, judge).await.unwrap(), []);
    is_improved.get()
}

#[tokio::test(start_paused = true)]
async fn an_intact_object_that_repeats_an_earlier_step_is_not_wound_back() {
    repeat_an_earlier_step(true, false).await;
    repeat_an_earlier_step(false, true).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_step_that_is_its_shards_only_change_is_not_wound_back() {
    repeat_an_earlier_step(false, false).await;
}

#[tokio::test(start_paused = true)]
async fn a_repeated_step_from_before_the_backup_gives_way_to_it() {
    let world = World::new();
    let (node, repeating) = (world.owner_of(1), place(0, 0));
    fold(&world, &node, &[(repeating, b"first"), (place(0, 1), &world.noise(4 << 20))]).await;
    node.save(repeating, deletion()).await;
    fold(&world, &node, &[(repeating, b"first"), (place(0, 2), &world.noise(256 << 10))]).await;
    let pack = fold(&world, &node, &[(repeating, b"later")]).await;
    assert!(
        would_be_put_back(&world, &node, &back_up(&world).await, pack).await,
        "an older state would serve"
    );
}

/// An open bug. A merge has made one step of the first and its repeat, and left no pack that the backup has.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "an intact object would be wound back")]
async fn expected_failure_a_repeated_step_that_is_merged_with_the_first_is_not_wound_back() {
    let world = World::new();
    let (node, repeating, other) = (world.owner_of(2), place(0, 0), place(1, 0));
    fold(&world, &node, &[(repeating, b"first"), (other, &world.noise(256 << 10))]).await;
    fold(&world, &node, &[(repeating, b"later")]).await;
    let backup = back_up(&world).await;
    node.save(repeating, deletion()).await;
    node.write(repeating, b"first").await;
    for _ in 0..8 {
        fold(&world, &node, &[(other, &world.noise(256 << 10))]).await;
    }
    let pack = fold(&world, &node, &[(place(0, 4), b"lost")]).await;
    assert!(!would_be_put_back(&world, &node, &backup, pack).await, "an intact object would be wound back");
}
