//! Large packs, whose indexes stay in the bucket. Blocks of two entries make a few hundred objects enough.

use std::{collections::BTreeMap, ops::Range, sync::atomic::Ordering::Relaxed};

use futures::{StreamExt, future::join_all};
use leasehold_bucket::Store;
use leasehold_model::{Format, Jurisdiction, Kind, NamespaceId, ObjectKey, ShardId};
use leasehold_storage::{Change, Finding, OpenError, Portion, Remains};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::{damage::flip, world::*};

/// Three sheets' worth.
const CARTS: u32 = 600;

fn small_blocks() -> World {
    let mut world = World::new();
    world.options.index.block_entries = 2;
    world
}

fn cart(number: u32) -> Place {
    place(number % 4, number)
}

fn content(number: u32) -> Vec<u8> {
    format!("cart {number:04}").into()
}

/// Leaves these carts in one pack, and the cache empty.
async fn fill(node: &TestNode, numbers: Range<u32>, alarm_ms: impl Fn(u32) -> Option<u64>) {
    let save = |number| {
        let mut change = put(&content(number));
        change.set_alarm(alarm_ms(number));
        node.save(cart(number), change)
    };
    join_all(numbers.map(save)).await;
    sleep(seconds(60)).await;
}

async fn filled(world: &World) -> TestNode {
    let node = world.owner_of(4);
    fill(&node, 0..CARTS, |_| None).await;
    node
}

async fn assert_whole(node: &TestNode) {
    let read = join_all((0..CARTS).map(|number| node.read(cart(number)))).await;
    assert!(read == Vec::from_iter((0..CARTS).map(content)));
}

async fn named(world: &World, part: &str) -> Vec<String> {
    world.keys("state/").await.into_iter().filter(|key| key.contains(part)).collect()
}

/// Flips a bit in an index block of the large pack, and returns that pack's key.
async fn damage_a_block(world: &World) -> String {
    let pack = named(world, ".sheet-0").await[0].replace("sheet-", "");
    let bytes = world.store.files.get(&pack, None).await.unwrap();
    let block = bytes.windows(4).position(|magic| magic == b"LHI\x01").unwrap();
    flip(world, &pack, |_| block + 20).await;
    pack
}

/// The carts that are refused as damaged. All others must be right.
async fn damaged_carts(node: &TestNode) -> Vec<u32> {
    let mut damaged = Vec::new();
    for number in 0..CARTS {
        match node.try_read(cart(number)).await {
            Err(OpenError::Corrupt(_)) => damaged.push(number),
            read => assert_eq!(read, Ok(content(number))),
        }
    }
    damaged
}

/// Clears each alarm that is offered, until none comes for an hour. It returns when each was offered.
async fn ring_all(world: &World, node: &TestNode) -> BTreeMap<Place, u64> {
    let (mut due, mut rung) = (node.storage.due_alarms(Kind::Durable), BTreeMap::new());
    while let Ok(Some(alarm)) = timeout(seconds(3600), due.next()).await {
        assert_eq!(rung.insert((alarm.shard, alarm.key), world.env.wall_ms()), None);
        let mut change = Change::new();
        change.set_alarm(None);
        node.save((alarm.shard, alarm.key), change).await;
    }
    rung
}

#[tokio::test(start_paused = true)]
async fn an_heir_reads_only_sheets_then_nothing_for_a_new_object_and_once_for_a_cold_one() {
    let world = small_blocks();
    let node = filled(&world).await;
    node.storage.stop();
    world.bury(&node).await;
    let before = world.store.gets.load(Relaxed);
    let heir = world.owner_of(4);
    for number in CARTS..CARTS + 100 {
        assert!(heir.restored(cart(number)).await.is_new());
    }
    assert_eq!(world.store.gets.load(Relaxed) - before, 1 + 3, "the estate and its sheets");

    let start = Instant::now();
    assert_eq!(heir.read(cart(3)).await, content(3));
    assert_eq!(start.elapsed(), ROUND_TRIP);
    assert_whole(&heir).await;
    assert_eq!(world.findings().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_cold_object_is_not_taken_for_new_while_the_store_is_down_or_hides_its_files() {
    let world = small_blocks();
    let (node, (shard, key)) = (filled(&world).await, cart(7));
    world.store.down.store(true, Relaxed);
    assert!(matches!(node.try_read(cart(7)).await, Err(OpenError::Unavailable(_))));
    assert!(node.storage.describe(shard, key).await.is_err());
    world.store.down.store(false, Relaxed);
    *world.store.hidden.lock() = Some("state/");
    assert!(matches!(node.try_read(cart(7)).await, Err(OpenError::Corrupt(_))));
    *world.store.hidden.lock() = None;
    assert_whole(&node).await;
}

#[tokio::test(start_paused = true)]
async fn a_sheet_that_is_lost_damaged_or_misplaced_loses_nothing_and_is_written_again() {
    let world = small_blocks();
    let node = filled(&world).await;
    let (sheets, files) = (named(&world, ".sheet-").await, &world.store.files);
    files.put(&sheets[0], files.get(&sheets[1], None).await.unwrap()).await.unwrap();
    flip(&world, &sheets[1], |length| length / 2).await;
    files.delete(vec![sheets[2].clone()]).await.unwrap();
    let heir = world.fail_over(&node).await;
    assert_whole(&heir).await;
    sleep(seconds(120)).await;
    world.sweep().await.unwrap();
    let again = named(&world, ".sheet-").await;
    assert!(again.len() == 3 && again.iter().all(|key| key.contains(&heir.id.to_string())), "{again:?}");
    assert_whole(&heir).await;
}

#[tokio::test(start_paused = true)]
async fn packs_are_as_the_last_release_wrote_them_until_the_clusters_format_rises() {
    let mut world = small_blocks();
    world.format = Format::V0_3;
    let heir = world.fail_over(&filled(&world).await).await;
    assert_whole(&heir).await;
    sleep(seconds(120)).await;
    for key in world.keys("state/").await {
        assert!(key.ends_with(".0") || key.ends_with(".1"), "{key}");
        let file = world.store.files.get(&key, None).await.unwrap();
        let mut from_index = file.windows(4).skip_while(|magic| magic != b"LHI\x01");
        assert!(from_index.all(|magic| magic != b"LHP\x01"), "{key} has patches after its index");
    }
    heir.storage.allow_format(Format::V0_4);
    sleep(seconds(120)).await;
    assert_eq!(named(&world, ".sheet-").await.len(), 3);
    assert_whole(&heir).await;
}

#[tokio::test(start_paused = true)]
async fn stored_alarms_ring_on_time_and_those_that_were_moved_or_cleared_do_not() {
    for (fails_over, loses_lists) in [(false, false), (true, false), (true, true)] {
        let world = small_blocks();
        let (mut node, now_ms) = (world.owner_of(4), world.env.wall_ms());
        let first = |number| Some(now_ms + 1_200_000 + u64::from(number) * 1000);
        // Too few to be merged with the first pack, and enough for sheets of their own.
        let second = |number| {
            first(number).filter(|_| number % 3 > 0).map(|at| at - 900_500 + u64::from(number % 3) * 600_100)
        };
        fill(&node, 0..CARTS, first).await;
        fill(&node, 0..270, second).await;
        assert_eq!(named(&world, ".sheet-0").await.len(), 2);
        // An abandoned commit changes no alarm.
        for number in 300..570 {
            node.restored(cart(number)).await.stage(put(b"half")).unwrap();
        }
        sleep(seconds(60)).await;
        // Wherever a fold has divided those, they are now merged with the others, in a pack with a fourth sheet.
        assert_eq!(named(&world, ".sheet-384").await.len(), 1);
        if loses_lists {
            world.store.files.delete(named(&world, ".alarms-").await).await.unwrap();
        }
        if fails_over {
            node = world.fail_over(&node).await;
        }
        let at = |number| Some((cart(number), if number < 270 { second(number) } else { first(number) }?));
        assert!(ring_all(&world, &node).await == (0..CARTS).filter_map(at).collect());
    }
}

#[tokio::test(start_paused = true)]
async fn stored_alarms_leave_with_their_shard_or_their_namespace() {
    let world = small_blocks();
    let (node, heirs, now_ms) = (world.owner_of(4), [world.join(), world.join()], world.env.wall_ms());
    fill(&node, 0..CARTS, |number| Some(now_ms + 95_000 + u64::from(number) * 100)).await;
    world.hand_over(&node, &heirs[0], &shards(0..1)).await;
    world.hand_over(&node, &heirs[1], &shards(1..2)).await;
    heirs[1].storage.forget(NAMESPACE);
    node.storage.release(&shards(2..3)).await.unwrap();
    let rung = join_all([&node, &heirs[0], &heirs[1]].map(|node| ring_all(&world, node))).await;
    let shards_of = |rung: &BTreeMap<Place, u64>| Vec::from_iter(rung.keys().map(|(shard, _)| shard.0));
    assert_eq!(Vec::from_iter(rung.iter().map(shards_of)), [vec![3; 150], vec![0; 150], vec![]]);
}

#[tokio::test(start_paused = true)]
async fn a_node_at_rest_reads_nothing() {
    let world = small_blocks();
    let node = world.owner_of(4);
    fill(&node, 0..CARTS, |_| Some(u64::MAX)).await;
    node.write(cart(0), &world.noise(1 << 20)).await;
    sleep(seconds(120)).await;
    let before = world.store.gets.load(Relaxed);
    sleep(seconds(3600)).await;
    assert_eq!(world.store.gets.load(Relaxed), before);
}

#[tokio::test(start_paused = true)]
async fn a_damaged_block_bars_only_its_objects_through_a_failover_until_the_loss_is_accepted() {
    let world = small_blocks();
    let node = filled(&world).await;
    let pack = damage_a_block(&world).await;
    let heir = world.fail_over(&node).await;
    let [replaced, lost] = damaged_carts(&heir).await[..] else { panic!("a block has two objects") };
    assert!(matches!(&world.findings().await[..], [Finding::Entries(_, 2, cause)] if cause.contains(&pack)));

    let (shard, key) = cart(replaced);
    let object = heir.storage.open_to_replace(shard, key).await.unwrap();
    object.commit_replacement(put(&content(replaced))).unwrap();
    drop(object);
    assert_eq!(damaged_carts(&heir).await, [lost]);

    let isolated = heir.isolate_losses(&[].into()).await.unwrap();
    assert_eq!((isolated.whole, isolated.emptied), (0, 1));
    let (heir, (shard, key)) = (world.fail_over(&heir).await, cart(lost));
    assert_eq!(damaged_carts(&heir).await, [lost]);
    assert_eq!(heir.storage.remains(shard, key).await, Ok(Some(Remains::Nothing)));
    assert_eq!(heir.accept_losses().await, Ok(1));
    assert_eq!(heir.read(cart(lost)).await, b"");
    assert_eq!(world.findings().await, []);
}

#[tokio::test(start_paused = true)]
async fn a_holder_saves_an_object_whose_entry_is_lost() {
    let world = small_blocks();
    let (node, file) = (filled(&world).await, tempfile::NamedTempFile::new().unwrap());
    let object = node.restored(cart(5)).await;
    std::fs::write(&file, content(5)).unwrap();
    sleep(seconds(60)).await;
    world.store.files.delete(vec![damage_a_block(&world).await]).await.unwrap();
    let hold = async move {
        object.wanted_back().await;
        object.rescue(move |_| file.reopen()).await;
    };
    assert_eq!(tokio::join!(node.accept_losses(), hold).0, Ok(4));
    assert_eq!(world.fail_over(&node).await.read(cart(5)).await, content(5));
}

#[tokio::test(start_paused = true)]
async fn deleted_objects_stay_deleted_and_then_leave_the_bucket() {
    let world = small_blocks();
    let node = world.owner_of(4);
    let contents = Vec::from_iter((0..CARTS).map(|_| world.noise(2000)));
    join_all((0..).zip(&contents).map(|(number, content)| node.write(cart(number), content))).await;
    for numbers in Vec::from_iter(0..CARTS).chunks(20) {
        sleep(seconds(5)).await;
        for number in numbers {
            let mut deletion = Change::new();
            deletion.remove_file(".sqlite");
            node.save(cart(*number), deletion).await;
        }
        assert_eq!(node.read(cart(0)).await, b"");
    }
    sleep(seconds(120)).await;
    world.sweep().await.unwrap();
    assert_eq!(node.storage.objects(NAMESPACE).await, Ok(Vec::new()));
    // Of 1.2 MB. A merge leaves 256 KiB of waste alone, and twice what it reckons these deletions to need.
    let left = world.stored_bytes().await;
    println!("{left} bytes");
    assert!(left < 450_000, "{left} bytes");
}

#[tokio::test(start_paused = true)]
async fn an_heir_reads_no_sheet_block_or_patch_of_another_jurisdiction() {
    let first_shard = |it: Jurisdiction| it.group().shards().next().unwrap().0;
    let numbers = [0, first_shard(Jurisdiction::Us), first_shard(Jurisdiction::Eu)];
    let world = small_blocks();
    let node = world.join();
    world.assign(&node, &numbers.map(ShardId));
    let objects = Vec::from_iter((0..450).map(|n| (place(numbers[n as usize % 3], n), world.noise(40))));
    let save = |(place, content): &(Place, Vec<u8>)| {
        let mut change = put(content);
        change.set_alarm(Some(1));
        node.save(*place, change)
    };
    join_all(objects.iter().map(save)).await;
    sleep(seconds(5)).await;
    node.storage.stop();
    world.bury(&node).await;
    assert_eq!(named(&world, ".sheet-").await.len(), 3);

    for shard in numbers.map(ShardId) {
        *world.store.tap.lock() = Some(Vec::new());
        let heir = world.join();
        world.assign(&heir, &[shard]);
        for (place, content) in objects.iter().filter(|(place, _)| place.0 == shard) {
            assert_eq!(&heir.read(*place).await, content);
        }
        sleep(seconds(60)).await;
        let read = world.store.tap.lock().take().unwrap().concat();
        let read = std::collections::HashSet::<_>::from_iter(read.windows(16));
        for ((home, key), content) in &objects {
            assert_eq!(read.contains(&content[10..26]), *home == shard);
            assert_eq!(read.contains(&key.id.0[8..24]), *home == shard);
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_second_backup_rebuilds_only_what_has_changed_and_restores_with_its_sheets() {
    let (world, backup) = (small_blocks(), World::seeded(1));
    let node = filled(&world).await;
    let table =
        (ShardId(0), ObjectKey { kind: Kind::numbered(1), namespace: NamespaceId([2; 16]), ..cart(0).1 });
    node.write(table, b"names other files").await;
    sleep(seconds(5)).await;
    let back_up = async || {
        let (checked, had) = (backup.archive().checked().await.unwrap(), backup.keys("").await);
        let rebuilt = Mutex::new(Vec::new());
        let copy = async |portion: Portion| {
            let (estate, copy) =
                portion.copy_to(backup.buckets.control(), |key| had.iter().any(|it| it == key)).await?;
            backup.plant(&estate);
            let note = async |object: leasehold_storage::ObjectInfo, _| {
                rebuilt.lock().push((object.shard, object.key));
                Ok(())
            };
            copy.passing_over(&checked, |kind| kind == Kind::Durable).rebuild(|_| true, |_| None, note).await
        };
        assert_eq!(world.archive().read_confirmed(|_| true, copy).await.unwrap(), []);
        rebuilt.into_inner()
    };
    assert_eq!(back_up().await.len(), CARTS as usize + 1);
    assert_eq!(back_up().await, [table]);
    node.write(cart(9), b"changed").await;
    assert_eq!(back_up().await, [table, cart(9)]);

    let before = backup.store.gets.load(Relaxed);
    let restored = backup.owner_of(4);
    assert_eq!([restored.read(cart(8)).await, restored.read(cart(9)).await], [content(8), b"changed".into()]);
    assert!(backup.store.gets.load(Relaxed) - before < 12);
}

#[tokio::test(start_paused = true)]
async fn a_listing_is_whole_or_refused() {
    let world = small_blocks();
    let node = filled(&world).await;
    node.save(cart(CARTS), put(b"in no pack yet")).await;
    let list = async |node: &TestNode, last| {
        node.storage.list(ShardId(0)..=ShardId(last), cart(0).1.namespace).await
    };
    let all = (0..=CARTS).map(cart).map(|(shard, key)| (shard, key.id));
    assert_eq!(list(&node, 3).await.unwrap(), Some(all.collect()));
    assert_eq!(list(&node, 4).await.unwrap(), None, "it lacks a shard");

    node.storage.stop();
    world.bury(&node).await;
    assert!(!matches!(list(&node, 3).await, Ok(Some(_))), "it is deposed");
    damage_a_block(&world).await;
    let heir = world.owner_of(4);
    sleep(seconds(1)).await;
    assert!(matches!(list(&heir, 3).await, Err(leasehold_storage::Fault::Damaged(_))));
}
