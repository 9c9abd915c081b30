use std::{collections::BTreeMap, sync::Arc, time::Duration};

use futures::{StreamExt, future::BoxFuture};
use leasehold_model::{Env, Kind, Machine, Tick};
use leasehold_storage::{Change, DueAlarm};
use tokio::time::{Instant, sleep, timeout};

use crate::world::*;

fn alarm(at_ms: Option<u64>) -> Change {
    let mut change = Change::new();
    change.set_alarm(at_ms);
    change
}

#[tokio::test(start_paused = true)]
async fn files_are_restored_to_disk_with_their_lengths_and_holes() {
    let world = World::new();
    let (node, (shard, key)) = (world.owner_of(1), place(0, 0));
    let mut change = put(&[7; 10_000]);
    change.set_pages(".sqlite", 1);
    change.put_page(".sqlite", 3, b"end");
    change.put_file(".facets", b"");
    change.put_file(".1.sqlite", b"removed");
    change.remove_file(".1.sqlite");
    change.set_name("cart");
    node.save((shard, key), change).await;
    let mut overlong = put(b"shares the index");
    overlong.set_name(&String::from_iter(world.noise(9 << 20).into_iter().map(char::from)));
    node.save(place(0, 1), overlong).await;

    let object = world.fail_over(&node).await.storage.open(shard, key).await.unwrap();
    let dir = tempfile::tempdir().unwrap();
    assert!(object.restore_into(&dir.path().join("missing")).await.is_err());
    object.restore_into(dir.path()).await.unwrap();
    let files = std::fs::read_dir(dir.path()).unwrap().map(Result::unwrap);
    let files =
        files.map(|file| (file.file_name().into_string().unwrap(), std::fs::read(file.path()).unwrap()));
    let database = [&[7; 4096][..], &[0; 8192], b"end"].concat();
    let expected = [(format!("{}.facets", key.id), Vec::new()), (format!("{}.sqlite", key.id), database)];
    assert_eq!(BTreeMap::from_iter(files), expected.into());
    assert_eq!((object.name().as_deref(), object.size()), (Some("cart"), 3 * 4096 + 3));
    assert_eq!(object.files(), [".facets", ".sqlite"]);
}

#[tokio::test(start_paused = true)]
async fn staged_pieces_count_only_with_their_commit() {
    let world = World::new();
    let node = world.owner_of(1);
    node.write(place(0, 0), b"before").await;
    let object = node.restored(place(0, 0)).await;
    for index in 0..10 {
        let mut piece = Change::new();
        piece.put_page(".sqlite", index, &[1; 4096]);
        object.stage(piece).unwrap();
        sleep(seconds(5)).await;
    }
    let heir = world.fail_over(&node).await;
    assert_eq!(heir.read(place(0, 0)).await, b"before");

    let object = heir.restored(place(0, 0)).await;
    object.stage(put(b"after")).unwrap();
    sleep(seconds(5)).await;
    object.commit(Change::new()).unwrap();
    object.gate().pass().await.unwrap();
    assert_eq!(world.fail_over(&heir).await.read(place(0, 0)).await, b"after");
}

#[tokio::test(start_paused = true)]
async fn an_alarm_outlives_its_owner_and_is_offered_until_it_is_cleared() {
    let world = World::new();
    let (node, (shard, key)) = (world.owner_of(1), place(0, 0));
    let at_ms = world.env.wall_ms() + 30_000;
    node.save((shard, key), alarm(Some(at_ms - 20_000))).await;
    node.save((shard, key), alarm(Some(at_ms))).await;
    let heir = world.fail_over(&node).await;
    assert_eq!(node.storage.due_alarms(Kind::Durable).next().await, None);

    let mut due = heir.storage.due_alarms(Kind::Durable);
    assert_eq!(due.next().await, Some(DueAlarm { shard, key, at_ms }));
    assert_eq!(world.env.wall_ms(), at_ms);
    let start = Instant::now();
    assert_eq!(due.next().await, Some(DueAlarm { shard, key, at_ms }));
    assert_eq!(start.elapsed(), seconds(2));
    heir.save((shard, key), alarm(None)).await;
    assert!(timeout(seconds(600), due.next()).await.is_err());
}

#[tokio::test(start_paused = true)]
async fn the_pause_between_offers_of_an_alarm_grows_with_its_lateness() {
    let node = World::new().owner_of(1);
    node.save(place(0, 0), alarm(Some(1))).await;
    let (mut due, start) = (node.storage.due_alarms(Kind::Durable), Instant::now());
    due.next().await.unwrap();
    while start.elapsed() < seconds(600) {
        let lateness = start.elapsed();
        due.next().await.unwrap();
        let expected = (seconds(2) + lateness / 8).min(seconds(60));
        assert!((start.elapsed() - lateness).abs_diff(expected) < seconds(1) / 10, "after {lateness:?}");
    }
}

#[tokio::test(start_paused = true)]
async fn alarms_fall_due_by_their_consumers_clock() {
    const FAR_MS: u64 = 1 << 50;
    struct Later;
    impl Machine for Later {
        fn now(&self) -> Tick {
            Tick::default()
        }
        fn wall_ms(&self) -> u64 {
            FAR_MS
        }
        fn sleep(&self, time: Duration) -> BoxFuture<'static, ()> {
            Box::pin(sleep(time))
        }
        fn spawn(&self, _: BoxFuture<'static, ()>) {}
        fn offload(&self, _: Box<dyn FnOnce() + Send>) {}
        fn random(&self) -> u64 {
            0
        }
    }
    let node = World::new().owner_of(1);
    node.save(place(0, 0), alarm(Some(FAR_MS))).await;
    assert!(timeout(seconds(10), node.storage.due_alarms(Kind::Durable).next()).await.is_err());
    let mut due = node.storage.due_alarms_by(Env::new(Arc::new(Later)), Kind::Durable);
    assert_eq!(timeout(seconds(10), due.next()).await.unwrap().unwrap().at_ms, FAR_MS);
}

#[tokio::test(start_paused = true)]
async fn alarms_move_with_their_shard() {
    let world = World::new();
    let (from, to) = (world.owner_of(1), world.join());
    from.save(place(0, 0), alarm(Some(1))).await;
    world.hand_over(&from, &to, &shards(0..1)).await;
    assert!(timeout(seconds(100), from.storage.due_alarms(Kind::Durable).next()).await.is_err());
    assert_eq!(to.storage.due_alarms(Kind::Durable).next().await.unwrap().key, place(0, 0).1);
}

#[tokio::test(start_paused = true)]
async fn a_replacement_goes_before_other_waiters_and_drops_the_old_files() {
    let world = World::new();
    let (node, (shard, key)) = (world.owner_of(1), place(0, 0));
    let mut change = put(&[9; 9000]);
    change.put_file(".facets", b"old");
    node.save((shard, key), change).await;
    sleep(seconds(5)).await;

    let holder = node.restored((shard, key)).await;
    let hold = async move { holder.wanted_back().await };
    let replace = async {
        let object = node.storage.open_to_replace(shard, key).await.unwrap();
        object.commit_replacement(put(b"new")).unwrap();
    };
    assert_eq!(tokio::join!(biased; node.read((shard, key)), replace, hold).0, b"new");
    assert_eq!(world.fail_over(&node).await.restored((shard, key)).await.files(), [".sqlite"]);
}

#[tokio::test(start_paused = true)]
async fn the_archive_exports_from_a_log_and_from_an_estate() {
    let world = World::new();
    let node = world.owner_of(2);
    node.write(place(0, 0), b"folded").await;
    sleep(seconds(5)).await;
    node.write(place(1, 0), b"in the tail").await;
    let export = async || crate::archive::contents(world.archive()).await;
    let expected = [(place(0, 0).1, b"folded".into()), (place(1, 0).1, b"in the tail".into())].into();
    assert_eq!(export().await, expected);
    node.storage.stop();
    world.bury(&node).await;
    assert_eq!(export().await, expected);
}
