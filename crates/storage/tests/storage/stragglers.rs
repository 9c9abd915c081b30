//! Objects that run on after their shard has left. The simulation has the races; these have the limits and the costs.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::{
        Arc,
        atomic::{AtomicBool, AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, StreamExt, future::join_all};
use leasehold_bucket::Store;
use leasehold_model::{Address, CallError, GroupId, Incarnation, Kind, ShardId, Transport};
use leasehold_storage::{Change, CommitError, Deposed, Heir, OpenError, OpenObject, Owners};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use crate::world::*;

#[derive(Default)]
struct Network {
    nodes: Mutex<BTreeMap<Address, TestNode>>,
    is_cut: AtomicBool,
    messages: AtomicU64,
}

#[async_trait::async_trait]
impl Transport for Network {
    async fn call(&self, to: &Address, message: Bytes) -> Result<Bytes, CallError> {
        self.messages.fetch_add(1, Relaxed);
        if self.is_cut.load(Relaxed) {
            return std::future::pending().await;
        }
        let node = self.nodes.lock()[to].clone();
        Ok(node.storage.act_as_heir(message).await.unwrap_or_default())
    }
}

fn address(node: Incarnation) -> Address {
    node.to_string().as_str().into()
}

struct Map {
    owners: BTreeMap<ShardId, Heir>,
    live: BTreeSet<Incarnation>,
    next: Option<Incarnation>,
}

impl Owners for Map {
    fn of(&self, shard: ShardId) -> Option<Heir> {
        self.owners.get(&shard).cloned()
    }

    fn next_of(&self, _: ShardId) -> Option<(Incarnation, Address)> {
        self.next.map(|node| (node, address(node)))
    }

    fn is_live(&self, node: Incarnation) -> bool {
        self.live.contains(&node)
    }
}

struct Fleet {
    world: World,
    network: Arc<Network>,
    old: TestNode,
    heir: TestNode,
}

impl Fleet {
    fn new(shards: u32) -> Self {
        let world = World::new();
        Self { old: world.owner_of(shards), heir: world.join(), world, network: Arc::default() }
    }

    fn publish(&self, next: Option<&TestNode>) {
        let nodes = self.world.live();
        let owned = |node: &TestNode| {
            let heir = |epoch| Heir { node: node.id, address: address(node.id), epoch };
            Vec::from_iter(self.world.owned_by(node).into_iter().map(|(shard, epoch)| (shard, heir(epoch))))
        };
        let (owners, live) = (nodes.iter().flat_map(owned).collect(), nodes.iter().map(|it| it.id).collect());
        let map = Arc::new(Map { owners, live, next: next.map(|node| node.id) });
        for node in nodes {
            node.storage.follow_owners(self.network.clone(), map.clone());
            self.network.nodes.lock().insert(address(node.id), node);
        }
    }

    async fn straggler(&self, place: Place) -> OpenObject {
        let object = self.old.restored(place).await;
        object.allow_straggling();
        object
    }

    /// The leader's put takes its round trip too.
    async fn hand_over(&self, from: &TestNode, to: &TestNode, shards: &[ShardId]) {
        self.publish(Some(to));
        let mut held = self.world.owned_by(from);
        held.retain(|(shard, _)| shards.contains(shard));
        self.world.record(&from.storage.release_at_once(shards).await.unwrap());
        sleep(ROUND_TRIP).await;
        self.world.assign(to, shards);
        from.storage.discard(&held);
        self.publish(None);
    }

    async fn move_first_shard(&self) {
        self.hand_over(&self.old, &self.heir, &shards(0..1)).await;
    }

    /// What a node that knows only the bucket finds.
    async fn saved(&self, owner: &TestNode, place: Place) -> Vec<u8> {
        self.old.storage.stop();
        self.world.bury(&self.old).await;
        let next = self.fail_over(owner).await;
        next.storage.nodes_with_stragglers(&[GroupId(0)].into()).await.unwrap();
        next.storage.until_all_back(&[place.0].into()).await;
        next.read(place).await
    }

    async fn fail_over(&self, node: &TestNode) -> TestNode {
        let next = self.world.fail_over(node).await;
        self.publish(None);
        next
    }
}

async fn save(object: &OpenObject, content: &[u8]) {
    object.commit(put(content)).unwrap();
    object.gate().pass().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_move_stalls_a_straggler_for_five_puts_even_just_after_another() {
    let fleet = Fleet::new(2);
    let objects = [fleet.straggler(place(0, 0)).await, fleet.straggler(place(1, 0)).await];
    join_all(objects.iter().map(|object| save(object, b"before"))).await;
    for object in &objects {
        object.commit(put(b"unsaved")).unwrap();
        let (began, shard) = (Instant::now(), [object.shard()]);
        let write = object.left_behind().then(|()| save(object, b"after"));
        tokio::join!(fleet.hand_over(&fleet.old, &fleet.heir, &shard), write);
        assert!(began.elapsed() < ROUND_TRIP * 6, "{:?}", began.elapsed());
        assert!(object.wanted_back().now_or_never().is_none());
    }
    assert_eq!(fleet.heir.try_read(place(0, 0)).await, Err(OpenError::At(fleet.old.id)));
    assert_eq!(fleet.heir.read(place(0, 1)).await, b"");
    assert_eq!(fleet.saved(&fleet.heir, place(1, 0)).await, b"after");
}

#[tokio::test(start_paused = true)]
async fn a_straggler_follows_its_shard_on_and_back_and_is_then_opened_with_its_last_commit() {
    let fleet = Fleet::new(1);
    let (object, third) = (fleet.straggler(place(0, 0)).await, fleet.world.join());
    for (from, to) in [(&fleet.old, &fleet.heir), (&fleet.heir, &third), (&third, &fleet.old)] {
        object.commit(put(b"in flight")).unwrap();
        fleet.hand_over(from, to, &shards(0..1)).await;
        save(&object, &to.id.0).await;
        assert_eq!(to.try_read(place(0, 0)).await, Err(OpenError::At(fleet.old.id)));
        let nodes = to.storage.nodes_with_stragglers(&[GroupId(0)].into()).await;
        assert_eq!(nodes, Ok([fleet.old.id].into()));
    }
    object.commit(put(b"last word")).unwrap();
    drop(object);
    assert!(fleet.old.storage.has_stragglers());
    fleet.old.storage.until_all_back(&[ShardId(0)].into()).await;
    assert_eq!(fleet.old.read(place(0, 0)).await, b"last word");
    sleep(ROUND_TRIP).await;
    assert!(!fleet.old.storage.has_stragglers());
}

#[tokio::test(start_paused = true)]
async fn a_commit_that_is_half_staged_at_the_release_counts_whole_or_not_at_all() {
    for is_finished in [true, false] {
        let fleet = Fleet::new(1);
        let object = fleet.straggler(place(0, 0)).await;
        save(&object, b"old").await;
        let page = |index, byte| {
            let mut change = Change::new();
            change.put_page(".sqlite", index, &[byte; 4096]);
            change
        };
        object.stage(page(0, 1)).unwrap();
        fleet.move_first_shard().await;
        object.stage(page(1, 2)).unwrap();
        sleep(seconds(10)).await;
        if is_finished {
            object.commit(page(2, 3)).unwrap();
        }
        object.gate().pass().await.unwrap();
        let expected = if is_finished { [[1; 4096], [2; 4096], [3; 4096]].concat() } else { b"old".into() };
        assert!(fleet.saved(&fleet.heir, place(0, 0)).await == expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_holder_that_may_not_straggle_is_waited_for_while_its_neighbour_serves() {
    let fleet = Fleet::new(1);
    let (straggler, native) = (fleet.straggler(place(0, 0)).await, fleet.old.restored(place(0, 1)).await);
    let close = async {
        native.wanted_back().await;
        save(&straggler, b"not yet left behind").await;
        assert!(!straggler.is_straggler());
        native.commit(put(b"last word")).unwrap();
        drop(native);
    };
    tokio::join!(fleet.move_first_shard(), close);
    assert!(straggler.is_straggler());
    assert_eq!(fleet.heir.read(place(0, 1)).await, b"last word");
}

#[tokio::test(start_paused = true)]
async fn a_process_with_thousands_of_stragglers_asks_their_heir_once_and_at_a_pace() {
    let fleet = Fleet::new(256);
    let objects = join_all((0..10_000).map(|number| fleet.straggler(place(number % 256, number)))).await;
    let process = fleet.old.storage.gate().joint();
    objects.iter().for_each(|object| process.enter(&object.gate()));
    fleet.hand_over(&fleet.old, &fleet.heir, &shards(0..256)).await;
    process.pass(None).await.unwrap();
    sleep(ROUND_TRIP).await;

    let (before, began) = (fleet.network.messages.load(Relaxed), Instant::now());
    process.pass(None).await.unwrap();
    assert_eq!((fleet.network.messages.load(Relaxed) - before, began.elapsed()), (1, Duration::ZERO));

    for _ in 0..1000 {
        timeout(ROUND_TRIP / 4, process.pass(None)).await.unwrap().unwrap();
    }
    assert!(began.elapsed() > seconds(1), "{:?}", began.elapsed());
}

#[tokio::test(start_paused = true)]
async fn a_dropped_straggler_shuts_the_gate_of_the_process_that_can_still_run_it() {
    let fleet = Fleet::new(1);
    let objects = [fleet.straggler(place(0, 0)).await, fleet.straggler(place(0, 1)).await];
    let [running, left] = [0, 1].map(|_| fleet.old.storage.gate().joint());
    running.enter(&objects[0].gate());
    left.enter(&objects[1].gate());
    fleet.move_first_shard().await;
    objects[1].gate().pass().await.unwrap();
    left.leave(&objects[1].gate());

    fleet.heir.storage.drop_stragglers(fleet.old.id);
    fleet.heir.write(place(0, 0), b"the heir's").await;
    assert_eq!(running.pass(None).await, Err(Deposed));
    tokio::join!(running.broken(), objects[0].wanted_back());
    assert_eq!(objects[0].commit(put(b"too late")), Err(CommitError::Deposed));
    drop(objects);
    assert_eq!((running.pass(None).await, left.pass(None).await), (Err(Deposed), Ok(())));
    assert!(!fleet.old.storage.has_stragglers());
}

#[tokio::test(start_paused = true)]
async fn a_straggler_and_its_process_outlive_its_heirs_before_and_after_a_checkpoint() {
    let fleet = Fleet::new(1);
    let (object, gone) = (fleet.straggler(place(0, 0)).await, fleet.straggler(place(0, 1)).await);
    let process = fleet.old.storage.gate().joint();
    process.enter(&object.gate());
    fleet.move_first_shard().await;
    save(&gone, b"has left").await;
    drop(gone);
    let mut heir = fleet.heir.clone();
    for (lived, is_saved) in [(0, false), (0, true), (30, false), (30, true)] {
        save(&object, &heir.id.0).await;
        sleep(seconds(lived)).await;
        *fleet.world.store.cut_off.lock() = (!is_saved).then_some(heir.id);
        object.commit(put(b"unconfirmed")).unwrap();
        sleep(ROUND_TRIP * 3 / 4).await;
        heir.storage.stop();
        sleep(seconds(4)).await;
        heir = fleet.fail_over(&heir).await;
        process.pass(None).await.unwrap();
        assert_eq!(heir.try_read(place(0, 0)).await, Err(OpenError::At(fleet.old.id)));
        assert_eq!(heir.read(place(0, 1)).await, b"has left");
    }
    assert_eq!(fleet.saved(&heir, place(0, 0)).await, b"unconfirmed");
}

#[tokio::test(start_paused = true)]
async fn an_heir_opens_a_dropped_object_only_once_no_later_heir_would_list_it() {
    for is_saved in [true, false] {
        let fleet = Fleet::new(1);
        let object = fleet.straggler(place(0, 0)).await;
        fleet.move_first_shard().await;
        save(&object, b"first").await;
        fleet.network.is_cut.store(true, Relaxed);
        *fleet.world.store.cut_off.lock() = (!is_saved).then_some(fleet.heir.id);
        fleet.heir.storage.drop_stragglers(fleet.old.id);
        assert_eq!(timeout(seconds(1), fleet.heir.read(place(0, 0))).await.is_ok(), is_saved);
        fleet.fail_over(&fleet.heir).await;
        fleet.network.is_cut.store(false, Relaxed);
        assert_eq!(object.gate().pass().await.is_err(), is_saved);
    }
}

#[tokio::test(start_paused = true)]
async fn a_dead_heirs_log_with_a_gap_lists_no_straggler() {
    let fleet = Fleet::new(1);
    let object = fleet.straggler(place(0, 0)).await;
    fleet.move_first_shard().await;
    save(&object, b"first").await;
    fleet.network.is_cut.store(true, Relaxed);
    fleet.heir.storage.drop_stragglers(fleet.old.id);
    fleet.heir.read(place(0, 0)).await;
    let the_drop = fleet.world.keys(&format!("logs/{}/0", fleet.heir.id)).await.pop();
    fleet.heir.write(place(0, 1), b"a later segment").await;
    fleet.world.store.files.delete(Vec::from_iter(the_drop)).await.unwrap();
    let next = fleet.fail_over(&fleet.heir).await;
    assert_eq!(next.read(place(0, 0)).await, b"first");
}

#[tokio::test(start_paused = true)]
async fn both_ends_wait_out_a_short_cut_and_give_up_in_a_long_one() {
    let fleet = Fleet::new(1);
    let object = fleet.straggler(place(0, 0)).await;
    fleet.move_first_shard().await;
    save(&object, b"first").await;
    fleet.network.is_cut.store(true, Relaxed);
    let heal = sleep(seconds(1)).map(|()| fleet.network.is_cut.store(false, Relaxed));
    tokio::join!(save(&object, b"confirmed"), heal);

    fleet.network.is_cut.store(true, Relaxed);
    object.commit(put(b"never sent")).unwrap();
    assert_eq!(timeout(seconds(7), object.gate().pass()).await, Ok(Err(Deposed)));
    sleep(seconds(1)).await;
    assert_eq!(fleet.heir.read(place(0, 0)).await, b"confirmed");
}

#[tokio::test(start_paused = true)]
async fn a_straggler_waits_out_an_outage_of_the_store() {
    let fleet = Fleet::new(1);
    let object = fleet.straggler(place(0, 0)).await;
    fleet.move_first_shard().await;
    save(&object, b"first").await;
    fleet.world.store.down.store(true, Relaxed);
    let mend = sleep(seconds(60)).map(|()| fleet.world.store.down.store(false, Relaxed));
    tokio::join!(save(&object, b"second"), mend);
    assert_eq!(fleet.saved(&fleet.heir, place(0, 0)).await, b"second");
}

#[tokio::test(start_paused = true)]
async fn a_straggler_waits_out_a_short_outage_in_the_middle_of_its_adoption() {
    let fleet = Fleet::new(1);
    let object = fleet.straggler(place(0, 0)).await;
    fleet.move_first_shard().await;
    fleet.world.store.down.store(true, Relaxed);
    let mend = sleep(seconds(8)).map(|()| fleet.world.store.down.store(false, Relaxed));
    tokio::join!(save(&object, b"saved"), mend);
}

#[tokio::test(start_paused = true)]
async fn a_bulk_writer_that_has_filled_its_heir_costs_no_other_party_its_place() {
    let fleet = Fleet::new(2);
    let (bulk, idle) = (fleet.straggler(place(0, 0)).await, fleet.straggler(place(1, 0)).await);
    fleet.hand_over(&fleet.old, &fleet.heir, &shards(0..2)).await;
    save(&idle, b"first").await;
    fleet.world.store.down.store(true, Relaxed);
    fleet.heir.restored(place(0, 1)).await.commit(put(&fleet.world.noise(20 << 20))).unwrap();
    (0..4).for_each(|_| bulk.commit(put(&fleet.world.noise(1 << 20))).unwrap());
    sleep(seconds(10)).await;
    fleet.world.store.down.store(false, Relaxed);
    save(&idle, b"second").await;
    bulk.gate().pass().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_bulk_writer_is_held_back_while_its_shard_has_no_owner_and_is_given_up_in_the_end() {
    let fleet = Fleet::new(2);
    let object = fleet.straggler(place(0, 0)).await;
    fleet.old.storage.release_at_once(&shards(0..1)).await.unwrap();
    let mut megabytes = 0;
    while timeout(seconds(1), object.room()).await.is_ok() {
        object.commit(put(&fleet.world.noise(1 << 20))).unwrap();
        megabytes += 1;
        assert!(megabytes <= 9);
    }
    assert!(fleet.old.storage.has_room());
    fleet.old.write(place(1, 0), b"a neighbour").await;
    timeout(seconds(15), object.wanted_back()).await.unwrap();
    assert!(object.is_dropped());
    object.room().await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_replacement_asks_a_straggler_back_and_comes_after_its_last_commit() {
    let fleet = Fleet::new(1);
    let (object, (shard, key)) = (fleet.straggler(place(0, 0)).await, place(0, 0));
    fleet.move_first_shard().await;
    let leave = async move {
        object.wanted_back().await;
        save(&object, b"last word").await;
    };
    let (replacement, ()) = tokio::join!(fleet.heir.storage.open_to_replace(shard, key), leave);
    let replacement = replacement.unwrap();
    replacement.commit_replacement(put(b"imported")).unwrap();
    drop(replacement);
    assert_eq!(fleet.heir.read(place(0, 0)).await, b"imported");
}

#[tokio::test(start_paused = true)]
async fn an_alarm_that_a_straggler_leaves_due_is_offered_as_soon_as_it_is_back() {
    let fleet = Fleet::new(1);
    let object = fleet.straggler(place(0, 0)).await;
    fleet.move_first_shard().await;
    let mut change = Change::new();
    change.set_alarm(Some(1));
    object.commit(change).unwrap();
    let mut alarms = fleet.heir.storage.due_alarms(Kind::Durable);
    assert_eq!(alarms.next().await.unwrap().key, object.key());
    drop(object);
    timeout(ROUND_TRIP, alarms.next()).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn a_straggler_can_still_be_restored_after_its_heir_has_merged_its_packs_away() {
    let fleet = Fleet::new(1);
    let content = fleet.world.noise(8 << 20);
    fleet.old.write(place(0, 0), &content).await;
    sleep(seconds(10)).await;
    let old_bytes = async || {
        let files = fleet.world.store.files.list(&format!("state/{}/", fleet.old.id)).await.unwrap();
        files.iter().map(|file| file.size).sum::<u64>()
    };
    let object = fleet.old.storage.open(ShardId(0), place(0, 0).1).await.unwrap();
    object.allow_straggling();
    fleet.move_first_shard().await;
    for _ in 0..12 {
        fleet.heir.write(place(0, 1), &fleet.world.noise(8 << 20)).await;
        sleep(seconds(10)).await;
        fleet.world.sweep().await.unwrap();
    }
    assert!(object.read_files().await.unwrap()[".sqlite"] == content);
    save(&object, b"restored").await;
    sleep(seconds(10)).await;
    fleet.world.sweep().await.unwrap();
    assert!(old_bytes().await < 1 << 20, "only the straggler needed its pack");
}
