//! Objects go back to earlier moments, through folds, moves and deaths.

use std::{collections::BTreeMap, sync::atomic::Ordering::Relaxed, time::Duration};

use futures::{StreamExt, future::join_all};
use leasehold_bucket::{Store, identity::entry_key};
use leasehold_model::{Format, GroupId, Kind, NamespaceId, ObjectKey, ShardId};
use leasehold_storage::{
    Bookmark, Change, History, HistoryError, HistoryOptions, Keeper, PAGE_BYTES, Rounds,
};
use tokio::time::sleep;

use crate::{retiring::add_log_bucket, world::*};

type Files = BTreeMap<String, Vec<u8>>;

const DAY: u64 = 86_400;

fn keeping(seed: u64, days: u64) -> World {
    let mut world = World::seeded(seed);
    world.options.history =
        Some(HistoryOptions { retention: seconds(days * DAY), kinds: |kind| kind == Kind::Durable });
    world
}

impl TestNode {
    fn history(&self) -> History {
        self.storage.history(&[])
    }

    async fn files(&self, (shard, key): Place) -> Files {
        self.storage.open(shard, key).await.unwrap().read_files().await.unwrap()
    }

    /// As SQLite's writes come: with the old content of each page.
    async fn edit(&self, place: Place, page: u32, content: &[u8]) {
        let (file, mut change) = (self.read(place).await, Change::new());
        let old = file.chunks(PAGE_BYTES).nth(page as usize).unwrap_or_default();
        let mut new = [0; PAGE_BYTES];
        new[..old.len()].copy_from_slice(old);
        new[..content.len()].copy_from_slice(content);
        change.write_page(".sqlite", page, old, &new);
        self.save(place, change).await;
    }

    /// Gives the bookmark that undoes it.
    async fn go_back(&self, place: Place, bookmark: Bookmark) -> Result<Bookmark, HistoryError> {
        let (history, dir) = (self.history(), tempfile::tempdir().unwrap());
        let past = history.find(&[place], bookmark).await?.remove(0);
        Ok(history.rewind(&[(place, past)], dir.path()).await?.remove(0))
    }

    async fn now(&self, world: &World) -> Bookmark {
        self.history().at(world.env.wall_ms(), 0).await.unwrap()
    }

    async fn tend(&self, world: &World, keeper: &mut Keeper, gone: Option<NamespaceId>) {
        tend(world, &self.history(), keeper, gone).await;
    }
}

async fn tend(world: &World, history: &History, keeper: &mut Keeper, gone: Option<NamespaceId>) {
    let is_deleted = &|(_, namespace)| Some(namespace) == gone;
    let nodes = &world.roots().incarnations.into_iter().collect();
    let rounds = Rounds { groups: &[GroupId(0)], now_ms: world.env.wall_ms(), is_deleted, nodes };
    keeper.tend(history, rounds).await;
}

/// Without the file that says when history began.
async fn files_of_undos(world: &World) -> Vec<String> {
    world.keys("history/").await.into_iter().filter(|key| key != "history/since").collect()
}

/// Says whether it may have been in bulk, which is without showing the old pages.
async fn change_somehow(world: &World, node: &TestNode, place: Place) -> bool {
    let (page, mut change) = (world.roll(6) as u32, Change::new());
    match world.roll(16) {
        0 => node.files(place).await.keys().for_each(|suffix| change.remove_file(suffix)),
        1 => change.set_pages(".sqlite", page),
        2 => change.put_file(".facets", &world.noise(world.roll(9000))),
        3 => change.put_page(".sqlite", page, &world.noise(PAGE_BYTES)),
        4 => {
            let object = node.storage.open_to_replace(place.0, place.1).await.unwrap();
            object.commit_replacement(put(&world.noise(3 * PAGE_BYTES))).unwrap();
            return object.gate().pass().await.is_ok();
        }
        5 => {
            // A large commit, whose pieces a fold may part.
            let object = node.restored(place).await;
            for page in [page, page + 300] {
                let mut piece = Change::new();
                piece.put_page(".sqlite", page, &world.noise(PAGE_BYTES));
                object.stage(piece).unwrap();
                sleep(Duration::from_millis(world.roll(3000) as u64)).await;
            }
            object.commit(change).unwrap();
            return object.gate().pass().await.is_ok();
        }
        _ => {
            node.edit(place, page, &world.noise(1 + world.roll(200))).await;
            return false;
        }
    }
    node.save(place, change).await;
    true
}

/// Every bookmark gives its very state, and so does every time that no death came soon after. One that follows a bulk write
/// in the same fold gives the state before that.
async fn wander(seed: u64) {
    let world = keeping(seed, 30);
    let places = [place(0, 0), place(0, 1), place(1, 0)];
    let (mut node, mut keeper) = (world.owner_of(2), Keeper::default());
    let (mut sure, mut recent, mut bulk) = (Vec::new(), Vec::new(), Vec::new());
    for _ in 0..120 {
        let place = places[world.roll(3)];
        match world.roll(24) {
            0 => {
                recent.clear();
                (node, keeper) = (world.fail_over(&node).await, Keeper::default());
            }
            1 => {
                let heir = world.join();
                world.hand_over(&node, &heir, &shards(0..2)).await;
                if world.roll(2) == 0 {
                    recent.clear();
                    node.storage.stop();
                    world.bury(&node).await;
                }
                (node, keeper) = (heir, Keeper::default());
            }
            2..5 => {
                sleep(seconds(7 + world.roll(400) as u64)).await;
                sure.append(&mut recent);
                node.tend(&world, &mut keeper, None).await;
                world.sweep().await.unwrap();
            }
            5..7 => sure.push((
                place,
                node.history().current(place).await.unwrap(),
                vec![node.files(place).await],
            )),
            7..10 => {
                bulk.retain(|(_, ms, _)| ms + 4500 > world.env.wall_ms());
                let earlier = bulk.iter().filter(|it| it.0 == place).map(|it: &(_, _, Files)| it.2.clone());
                let files = Vec::from_iter(earlier.chain([node.files(place).await]));
                sleep(Duration::from_millis(1)).await;
                recent.push((place, node.now(&world).await, files));
            }
            10..12 if !sure.is_empty() => {
                let (place, bookmark, files) = sure[world.roll(sure.len())].clone();
                let before = node.files(place).await;
                sure.push((place, node.go_back(place, bookmark).await.unwrap(), vec![before]));
                assert!(files.contains(&node.files(place).await), "seed {seed}: {bookmark:?}");
            }
            _ => {
                let before = node.files(place).await;
                if change_somehow(&world, &node, place).await {
                    bulk.push((place, world.env.wall_ms(), before));
                }
            }
        }
    }
    let node = world.fail_over(&node).await;
    for (place, bookmark, files) in sure {
        node.go_back(place, bookmark).await.unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert!(files.contains(&node.files(place).await), "seed {seed}: {bookmark:?}");
    }
    assert_eq!(world.findings().await, []);
}

#[tokio::test(start_paused = true)]
async fn any_run_of_commits_moves_deaths_and_restores_can_be_taken_back() {
    for seed in 0..std::env::var("LEASEHOLD_SEEDS").map_or(12, |count| count.parse().unwrap()) {
        wander(seed).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_time_among_a_dead_nodes_last_commits_gives_the_state_before_them() {
    let world = keeping(0, 30);
    let (node, object) = (world.owner_of(1), place(0, 0));
    node.edit(object, 0, b"folded").await;
    let folded = node.files(object).await;
    node.history().current(object).await.unwrap();
    node.edit(object, 0, b"in the tail").await;
    let between = node.now(&world).await;
    node.edit(object, 1, b"too late").await;
    // The heir dies too, before it has written their undo.
    let heir = world.fail_over(&node).await;
    heir.read(object).await;
    let heir = world.fail_over(&heir).await;
    heir.go_back(object, between).await.unwrap();
    assert_eq!(heir.files(object).await, folded);
}

#[tokio::test(start_paused = true)]
async fn a_busy_object_goes_back_to_the_second_and_a_bulk_writer_to_the_fold() {
    let world = keeping(0, 30);
    let (node, busy, bulk) = (world.owner_of(1), place(0, 0), place(0, 1));
    let mut times = Vec::new();
    for count in 0..200_u8 {
        node.edit(busy, 0, &[count]).await;
        times.push((world.env.wall_ms(), node.now(&world).await));
    }
    for (count, (ms, bookmark)) in times.iter().enumerate().take(190).skip(30).step_by(13) {
        node.go_back(busy, *bookmark).await.unwrap();
        let reached = usize::from(node.read(busy).await[0]);
        assert!(reached <= count && times[reached + 1].0 + 1000 > *ms, "{reached} for {count}");
    }

    let old = world.noise(24 << 20);
    node.write(bulk, &old).await;
    let bookmark = node.history().current(bulk).await.unwrap();
    node.write(bulk, &world.noise(20 << 20)).await;
    node.go_back(bulk, bookmark).await.unwrap();
    assert!(node.read(bulk).await == old);
}

#[tokio::test(start_paused = true)]
async fn a_restore_logs_only_the_pages_that_differ_and_keeps_no_guest_list() {
    let world = keeping(0, 30);
    let (node, object) = (world.owner_of(1), place(0, 0));
    let mut change = put(&world.noise(4 << 20));
    change.set_alarm(Some(u64::MAX));
    change.set_name("alice");
    node.save(object, change).await;
    let files = node.files(object).await;
    node.restored(object).await.commit_note(Some([7].into())).unwrap();
    let bookmark = node.history().current(object).await.unwrap();
    node.edit(object, 500, b"bad").await;
    let mut change = Change::new();
    change.set_alarm(None);
    node.save(object, change).await;

    let written = world.store.written_bytes.load(Relaxed);
    node.go_back(object, bookmark).await.unwrap();
    assert!(world.store.written_bytes.load(Relaxed) - written < 20_000);
    assert!(node.files(object).await == files);
    let info = node.storage.describe(object.0, object.1).await.unwrap().unwrap();
    assert_eq!((info.alarm_ms, info.name.as_deref()), (Some(u64::MAX), Some("alice")));
}

#[tokio::test(start_paused = true)]
async fn a_promise_outlives_its_node_and_can_be_undone_to_the_end_of_its_session() {
    let world = keeping(0, 30);
    let (node, object, dir) = (world.owner_of(1), place(0, 0), tempfile::tempdir().unwrap());
    node.edit(object, 0, b"good").await;
    let (good, bookmark) = (node.files(object).await, node.history().current(object).await.unwrap());
    node.edit(object, 0, b"bad").await;
    let past = node.history().find(&[object], bookmark).await.unwrap().remove(0);
    assert!(node.restored(object).await.commit_promise(&past).unwrap());
    let undo = node.history().current(object).await.unwrap().at_end_of_session();
    node.edit(object, 1, b"later in the session").await;
    let last = node.read(object).await;

    let heir = world.fail_over(&node).await;
    let (shard, key) = object;
    let opened = heir.storage.open(shard, key).await.unwrap();
    opened.restore_into(dir.path()).await.unwrap();
    assert_eq!(opened.files(), [".sqlite"]);
    heir.history().keep_promise(opened.into(), dir.path()).await.unwrap();
    assert_eq!(heir.files(object).await, good);
    heir.edit(object, 0, b"next session").await;
    let heir = world.fail_over(&heir).await;
    heir.go_back(object, undo).await.unwrap();
    assert_eq!(heir.files(object).await, [(".sqlite".into(), last)].into());
}

#[tokio::test(start_paused = true)]
async fn a_promise_makes_its_object_due_and_its_undo_has_the_objects_own_alarm() {
    let world = keeping(0, 30);
    let (node, object, dir) = (world.owner_of(1), place(0, 0), tempfile::tempdir().unwrap());
    let ((shard, key), [good, bad, last]) = (object, [1, 2, 3].map(|less| Some(u64::MAX - less)));
    let with_alarm = |at_ms, mut change: Change| {
        change.set_alarm(at_ms);
        change
    };
    node.save(object, with_alarm(good, put(b"good"))).await;
    let bookmark = node.history().current(object).await.unwrap();
    node.save(object, with_alarm(bad, put(b"bad"))).await;
    let past = node.history().find(&[object], bookmark).await.unwrap().remove(0);
    let opened = node.restored(object).await;
    assert!(opened.commit_promise(&past).unwrap());
    let promised = node.history().current(object).await.unwrap();
    assert_eq!(opened.alarm(), bad);
    opened.commit(with_alarm(last, Change::new())).unwrap();
    assert_eq!(opened.alarm(), last);
    opened.gate().pass().await.unwrap();
    drop(opened);

    let heir = world.fail_over(&node).await;
    let due = tokio::time::timeout(seconds(5), heir.storage.due_alarms(key.kind).next()).await;
    assert_eq!(due.unwrap().unwrap().key, key);
    let opened = heir.storage.open(shard, key).await.unwrap();
    opened.restore_into(dir.path()).await.unwrap();
    heir.history().keep_promise(opened.into(), dir.path()).await.unwrap();
    let saved_alarm = async || heir.storage.describe(shard, key).await.unwrap().unwrap().alarm_ms;
    assert_eq!(saved_alarm().await, good);
    for (bookmark, alarm) in [(promised.at_end_of_session(), last), (promised, bad)] {
        heir.go_back(object, bookmark).await.unwrap();
        assert_eq!(saved_alarm().await, alarm);
    }
}

#[tokio::test(start_paused = true)]
async fn what_is_missing_damaged_or_unlisted_is_an_error_and_changes_nothing() {
    let world = keeping(0, 30);
    let (node, object) = (world.owner_of(1), place(0, 0));
    node.edit(object, 0, b"first").await;
    let bookmarks = [node.history().current(object).await.unwrap(), node.now(&world).await];
    for content in [b"2", b"3"] {
        node.edit(object, 0, content).await;
        sleep(seconds(6)).await;
    }
    let (files, store) = (node.files(object).await, &world.store);
    let refusals = async || {
        let refusals = bookmarks.map(async |it| node.go_back(object, it).await.unwrap_err().to_string());
        let [first, second] = refusals;
        let refusals = format!("{}\n{}", first.await, second.await);
        assert_eq!(node.files(object).await, files);
        refusals
    };
    store.blank.store(true, Relaxed);
    assert_eq!(refusals().await.matches("out of date").count(), 2);
    store.blank.store(false, Relaxed);

    sleep(seconds(1)).await;
    let middle =
        files_of_undos(&world).await.into_iter().filter(|key| key.contains("recent")).nth(1).unwrap();
    let mut bytes = store.files.get(&middle, None).await.unwrap().to_vec();
    *bytes.last_mut().unwrap() ^= 1;
    store.files.put(&middle, bytes.into()).await.unwrap();
    assert_eq!(refusals().await.matches("is damaged").count(), 2);
    store.files.delete(vec![middle]).await.unwrap();
    assert_eq!(refusals().await.matches("has a gap").count(), 2);
}

/// Whichever files are lost, and whether the object was written, made or deleted in them, a time gives its state or an error.
#[tokio::test(start_paused = true)]
async fn no_set_of_lost_files_gives_a_wrong_state_or_hides_a_changed_object() {
    let world = keeping(0, 30);
    let (node, [written, made, deleted]) = (world.owner_of(1), [0, 1, 2].map(|number| place(0, number)));
    join_all([node.edit(written, 0, b"good"), node.edit(deleted, 0, b"good")]).await;
    sleep(seconds(3600)).await;
    let (then, places) = (node.now(&world).await, [written, made, deleted]);
    let mut removal = Change::new();
    removal.remove_file(".sqlite");
    node.save(deleted, removal).await;
    for (object, content) in [(made, "new"), (written, "bad"), (written, "worse")] {
        sleep(seconds(6)).await;
        node.edit(object, 0, content.as_bytes()).await;
    }
    // Merges reach the oldest pack, where a deletion would otherwise leave no trace.
    let mut keeper = Keeper::default();
    for _ in 0..40 {
        sleep(seconds(6)).await;
        let other = (ShardId(0), ObjectKey { kind: Kind::numbered(1), ..place(0, 9).1 });
        node.write(other, &world.noise(100)).await;
    }
    node.tend(&world, &mut keeper, None).await;
    let (history, keys, files) = (node.history(), files_of_undos(&world).await, &world.store.files);
    let contents = join_all(keys.iter().map(|key| files.get(key, None))).await;
    let right = history.find(&places, then).await.unwrap();
    assert!(keys.len() == 5 && right.iter().all(|past| past.is_changed()), "{keys:?}");

    let mut refusals = 0;
    for lost in 0..1 << keys.len() {
        for (at, key) in keys.iter().enumerate() {
            match lost >> at & 1 {
                0 => files.put(key, contents[at].clone().unwrap()).await.unwrap(),
                _ => files.delete(vec![key.clone()]).await.unwrap(),
            }
        }
        let changed = history.changed(ShardId(0), (Kind::Durable, NAMESPACE), then).await.unwrap();
        assert!(changed.len() == 3 && places.iter().all(|place| changed.contains(place)));
        for (place, right) in places.iter().zip(&right) {
            match history.find(&[*place], then).await {
                Err(HistoryError::Gap(_)) => refusals += 1,
                found => assert_eq!(found.as_deref(), Ok(std::slice::from_ref(right)), "{lost:b}"),
            }
        }
    }
    // Each is refused just when one of its own files is lost: one, one and two of the five.
    assert_eq!(refusals, 16 + 16 + 24);
}

#[tokio::test(start_paused = true)]
async fn a_fold_costs_one_put_however_many_tenants_it_has() {
    let world = keeping(0, 30);
    let (node, mut keeper) = (world.join(), Keeper::default());
    let places = Vec::from_iter((0..50).map(|group| place(group * GroupId::SHARDS, 0)));
    world.assign(&node, &Vec::from_iter(places.iter().map(|place| place.0)));
    node.tend(&world, &mut keeper, None).await;
    let then = node.now(&world).await;
    for round in 0..3 {
        join_all(places.iter().map(async |place| node.edit(*place, 0, &[round + 1]).await)).await;
        sleep(seconds(8)).await;
    }
    assert_eq!(files_of_undos(&world).await.len(), 3);
    sleep(seconds(120)).await;
    node.tend(&world, &mut keeper, None).await;
    assert_eq!((files_of_undos(&world).await.len(), world.keys("history/recent/").await.len()), (50, 0));
    node.go_back(places[17], then).await.unwrap();
    assert_eq!(node.read(places[17]).await, b"");
}

#[tokio::test(start_paused = true)]
async fn the_moment_before_a_bulk_write_is_exact() {
    let world = keeping(0, 30);
    let (node, object) = (world.owner_of(1), place(0, 0));
    node.edit(object, 3, b"old").await;
    node.history().current(object).await.unwrap();
    node.edit(object, 0, b"the last sale").await;
    let (files, then) = (node.files(object).await, node.now(&world).await);
    node.write(object, b"a bad migration").await;
    node.edit(object, 1, b"and more").await;
    node.go_back(object, then).await.unwrap();
    assert_eq!(node.files(object).await, files);
}

#[tokio::test(start_paused = true)]
async fn the_moment_after_a_restore_is_exact() {
    for is_promised in [true, false] {
        let world = keeping(0, 30);
        let (node, object, dir) = (world.owner_of(1), place(0, 0), tempfile::tempdir().unwrap());
        node.edit(object, 0, b"good").await;
        let bookmark = node.history().current(object).await.unwrap();
        node.edit(object, 0, b"bad").await;
        if is_promised {
            let past = node.history().find(&[object], bookmark).await.unwrap().remove(0);
            let opened = node.restored(object).await;
            assert!(opened.commit_promise(&past).unwrap());
            node.history().keep_promise(opened.into(), dir.path()).await.unwrap();
        } else {
            node.go_back(object, bookmark).await.unwrap();
        }
        let files = node.files(object).await;
        sleep(Duration::from_millis(1)).await;
        let then = node.now(&world).await;
        node.edit(object, 1, b"later").await;
        node.go_back(object, then).await.unwrap();
        assert!(node.read(object).await.starts_with(b"good") && node.files(object).await == files);
    }
}

#[tokio::test(start_paused = true)]
async fn no_time_before_a_shard_was_lost_with_its_history_empties_its_objects() {
    let world = keeping(0, 30);
    let (node, object) = (world.owner_of(1), place(0, 0));
    node.edit(object, 0, b"good").await;
    sleep(seconds(6)).await;
    let then = node.now(&world).await;
    node.storage.stop();
    let lost = [files_of_undos(&world).await, world.keys("state/").await].concat();
    world.store.files.delete(lost).await.unwrap();
    let heir = world.fail_over(&node).await;
    heir.accept_losses().await.unwrap();
    heir.edit(object, 0, b"from a backup").await;
    assert!(matches!(heir.go_back(object, then).await, Err(HistoryError::TooEarly(_))));
}

#[tokio::test(start_paused = true)]
async fn no_time_leads_back_past_the_replacement_of_an_object_that_has_lost_writes() {
    let world = keeping(0, 30);
    let (node, object) = (world.owner_of(1), place(0, 0));
    node.edit(object, 0, b"old").await;
    node.history().current(object).await.unwrap();
    node.edit(object, 0, b"lost").await;
    let segment = world.keys(&format!("logs/{}/0", node.id)).await.pop().unwrap();
    let then = node.now(&world).await;
    node.edit(place(0, 1), 0, b"a later segment").await;
    world.store.files.delete(vec![segment]).await.unwrap();
    let heir = world.fail_over(&node).await;
    assert!(heir.try_read(object).await.is_err());
    let replaced = heir.storage.open_to_replace(object.0, object.1).await.unwrap();
    replaced.commit_replacement(put(b"imported")).unwrap();
    replaced.gate().pass().await.unwrap();
    drop(replaced);
    assert!(matches!(heir.go_back(object, then).await, Err(HistoryError::Gap(_))));
}

#[tokio::test(start_paused = true)]
async fn a_bucket_that_has_lost_its_last_node_is_soon_emptied() {
    let mut world = keeping(0, 30);
    let (elsewhere, bucket) = add_log_bucket(&mut world);
    let urls = [bucket.url().clone()];
    let (node, heir, object) = (world.join_logging_to(bucket), world.join(), place(0, 0));
    world.assign(&node, &shards(0..1));
    let old = world.noise(20 << 20);
    node.write(object, &old).await;
    let bookmark = node.history().current(object).await.unwrap();
    node.write(object, b"bad").await;
    node.history().find(&[object], bookmark).await.unwrap();
    node.edit(object, 0, b"worse").await;
    world.hand_over(&node, &heir, &shards(0..1)).await;
    node.storage.stop();
    world.bury(&node).await;
    let (history, mut keeper) = (heir.storage.history(&urls), Keeper::default());
    for _ in 0..12 {
        sleep(seconds(2)).await;
        tend(&world, &history, &mut keeper, None).await;
    }
    assert_eq!(elsewhere.keys("history/").await, [""; 0]);
    heir.go_back(object, bookmark).await.unwrap();
    assert!(heir.read(object).await == old);
}

#[tokio::test(start_paused = true)]
async fn an_heir_writes_the_undo_that_a_dead_owner_was_still_reading_among_merges() {
    let world = keeping(0, 30);
    let (node, object, old) = (world.owner_of(1), place(0, 0), world.noise(12 << 20));
    node.write(object, &old).await;
    let bookmark = node.history().current(object).await.unwrap();
    *world.store.packet_time.lock().await = Duration::from_millis(20);
    node.write(object, b"bad").await;
    for round in 0..7 {
        node.edit(place(0, 1), 0, &[round + 1]).await;
        sleep(seconds(5)).await;
    }
    assert_eq!(world.keys("state/").await.iter().filter(|key| key.ends_with(".owed")).count(), 1);
    node.storage.stop();
    *world.store.packet_time.lock().await = Duration::ZERO;
    let heir = world.fail_over(&node).await;
    heir.go_back(object, bookmark).await.unwrap();
    assert!(heir.read(object).await == old);
}

#[tokio::test(start_paused = true)]
async fn a_new_nodes_first_fold_is_not_taken_for_a_gap() {
    let world = keeping(0, 30);
    let (node, heir, object) = (world.owner_of(1), world.join(), place(0, 0));
    node.edit(object, 0, b"good").await;
    let bookmark = node.history().current(object).await.unwrap();
    node.edit(object, 0, b"bad").await;
    world.hand_over(&node, &heir, &shards(0..1)).await;
    heir.read(object).await;
    // The search waits for what the heir may owe, and the fold comes meanwhile.
    let (history, places) = (heir.history(), [object]);
    let write = async {
        sleep(Duration::from_millis(100)).await;
        heir.edit(object, 1, b"meanwhile").await;
        history.current(object).await.unwrap();
    };
    assert!(futures::join!(history.find(&places, bookmark), write).0.unwrap()[0].is_changed());
}

#[tokio::test(start_paused = true)]
async fn a_silent_log_bucket_is_waited_for_until_the_operator_gives_it_up() {
    let mut world = keeping(0, 30);
    let (elsewhere, bucket) = add_log_bucket(&mut world);
    let (urls, claim) = ([bucket.url().clone()], entry_key(bucket.url()));
    world.store.files.put(&claim, Default::default()).await.unwrap();
    let (node, heir, object) = (world.join_logging_to(bucket), world.join(), place(0, 0));
    world.assign(&node, &shards(0..1));
    let (empty, then) = (node.history().current(object).await.unwrap(), node.now(&world).await);
    node.edit(object, 0, b"bad").await;
    world.hand_over(&node, &heir, &shards(0..1)).await;
    sleep(seconds(120)).await;

    let history = heir.storage.history(&urls);
    elsewhere.store.down.store(true, Relaxed);
    for bookmark in [empty, then] {
        assert!(matches!(history.find(&[object], bookmark).await, Err(HistoryError::Unavailable(_))));
    }
    elsewhere.store.down.store(false, Relaxed);
    let mut keeper = Keeper::default();
    node.storage.stop();
    world.bury(&node).await;
    for _ in 0..3 {
        tend(&world, &history, &mut keeper, None).await;
        sleep(seconds(3600)).await;
    }
    assert_eq!(elsewhere.keys("history/").await, [""; 0]);
    elsewhere.store.down.store(true, Relaxed);
    assert!(history.find(&[object], empty).await.unwrap()[0].is_changed());
    assert!(history.find(&[object], then).await.unwrap()[0].is_changed());
    world.store.files.delete(files_of_undos(&world).await).await.unwrap();
    assert!(history.find(&[object], then).await.unwrap_err().to_string().contains(&claim));
    world.store.files.delete(vec![claim]).await.unwrap();
    assert!(matches!(history.find(&[object], then).await, Err(HistoryError::Gap(_))));
}

#[tokio::test(start_paused = true)]
async fn a_deposed_node_restores_nothing() {
    let world = keeping(0, 30);
    let (node, object, dir) = (world.owner_of(1), place(0, 0), tempfile::tempdir().unwrap());
    let empty = node.history().current(object).await.unwrap();
    node.write(object, b"confirmed").await;
    let past = node.history().find(&[object], empty).await.unwrap().remove(0);
    node.storage.end_lease();
    let heir = world.join();
    world.assign(&heir, &world.bury(&node).await);
    assert!(!node.history().rewind(&[(object, past)], dir.path()).await.unwrap_err().is_lasting());
    assert_eq!(world.fail_over(&heir).await.read(object).await, b"confirmed");
}

#[tokio::test(start_paused = true)]
async fn files_stay_few_and_expire_and_a_longer_retention_does_not_bring_their_times_back() {
    let mut world = keeping(0, 2);
    world.options.fold_interval = seconds(600);
    let (node, object, mut keeper) = (world.owner_of(1), place(0, 0), Keeper::default());
    let (mut times, mut most) = (Vec::new(), 0);
    for hour in 0..100 {
        for _ in 0..6 {
            node.edit(object, 0, &[hour]).await;
            sleep(seconds(600)).await;
            node.tend(&world, &mut keeper, None).await;
        }
        times.push(node.now(&world).await);
        most = most.max(files_of_undos(&world).await.len());
    }
    assert!(most <= 10, "{most} files");
    assert!(matches!(node.go_back(object, times[50]).await, Err(HistoryError::TooEarly(_))));
    node.go_back(object, times[53]).await.unwrap();
    assert_eq!(node.read(object).await[0], 53);
    let future = node.history().at(world.env.wall_ms() + 60_000, 0).await;
    assert!(matches!(future, Err(HistoryError::InFuture(_))));

    world.options.history.as_mut().unwrap().retention = seconds(30 * DAY);
    let heir = world.fail_over(&node).await;
    assert!(matches!(heir.go_back(object, times[10]).await, Err(HistoryError::Gap(_))));

    sleep(seconds(1)).await;
    world.options.history.as_mut().unwrap().retention = Duration::ZERO;
    let (heir, mut keeper) = (world.fail_over(&heir).await, Keeper::default());
    for _ in 0..3 {
        sleep(seconds(3600)).await;
        heir.tend(&world, &mut keeper, None).await;
    }
    assert_eq!(heir.history().current(object).await, Err(HistoryError::NotKept));
    assert_eq!(files_of_undos(&world).await, [""; 0]);
}

#[tokio::test(start_paused = true)]
async fn a_deleted_namespace_is_erased_from_the_history_and_its_neighbour_is_not() {
    let world = keeping(0, 30);
    let (node, doomed, secret) = (world.owner_of(1), place(0, 0), world.noise(100));
    let neighbour = (doomed.0, ObjectKey { namespace: NamespaceId([2; 16]), ..doomed.1 });
    join_all([node.edit(doomed, 0, &secret), node.edit(neighbour, 0, b"old")]).await;
    let bookmark = node.history().current(neighbour).await.unwrap();
    join_all([node.edit(doomed, 0, &[0; 100]), node.edit(neighbour, 0, b"new")]).await;
    let holders = async |prefix| {
        let files =
            join_all(world.keys(prefix).await.iter().map(|key| world.store.files.get(key, None))).await;
        files.into_iter().flatten().filter(|file| file.windows(32).any(|it| *it == secret[..32])).count()
    };
    sleep(seconds(6)).await;
    assert_eq!(holders("history/").await, 1);

    let (heir, mut keeper) = (world.fail_over(&node).await, Keeper::default());
    heir.storage.forget(NAMESPACE);
    keeper.hasten(GroupId(0), world.env.now());
    for _ in 0..6 {
        sleep(seconds(10)).await;
        heir.tend(&world, &mut keeper, Some(NAMESPACE)).await;
    }
    world.sweep().await.unwrap();
    assert_eq!(holders("").await, 0);
    heir.go_back(neighbour, bookmark).await.unwrap();
    assert!(heir.read(neighbour).await.starts_with(b"old"));
}

#[tokio::test(start_paused = true)]
async fn a_shards_changed_objects_go_back_together() {
    let world = keeping(0, 30);
    let (node, dir) = (world.owner_of(2), tempfile::tempdir().unwrap());
    join_all((0..600).map(async |number| node.edit(place(number % 2, number), 0, b"old").await)).await;
    let then = node.now(&world).await;
    join_all((400..1000).map(async |number| node.edit(place(number % 2, number), 0, b"new").await)).await;
    let history = node.history();
    let changed = history.changed(ShardId(0), (Kind::Durable, NAMESPACE), then).await.unwrap();
    assert_eq!(changed.len(), 300);
    let found = history.find(&changed, then).await.unwrap();
    history.rewind(&Vec::from_iter(changed.into_iter().zip(found)), dir.path()).await.unwrap();
    for (number, start) in [(0, &b"old"[..]), (500, b"old"), (501, b"new"), (700, b""), (701, b"new")] {
        assert_eq!(node.read(place(number % 2, number)).await.get(..3).unwrap_or_default(), start);
    }
}

#[tokio::test(start_paused = true)]
async fn nothing_is_recorded_until_the_clusters_format_allows_it() {
    let mut world = keeping(0, 30);
    world.format = Format::V0_5;
    let (node, object) = (world.owner_of(1), place(0, 0));
    node.write(object, b"before").await;
    let before = world.env.wall_ms();
    sleep(seconds(6)).await;
    node.write(place(0, 1), b"in the tail").await;
    let node = world.fail_over(&node).await;
    assert_eq!(node.history().current(object).await, Err(HistoryError::NotYetKept));
    assert!(world.keys("").await.iter().all(|key| !key.contains("history") && !key.contains("owed")));
    node.storage.allow_format(Format::V0_6);
    sleep(seconds(1)).await;
    assert!(matches!(node.history().at(before, 0).await, Err(HistoryError::TooEarly(_))));
    let first = node.now(&world).await;
    node.write(object, b"after").await;
    node.go_back(object, first).await.unwrap();
    assert_eq!(node.read(object).await, b"before");
}
