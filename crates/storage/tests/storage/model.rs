//! Random writes, hand-overs, crashes, zombies and sweeps, all at once and on a bad store. Every
//! read must give the last confirmed state, or a later one that was committed but not confirmed.

use std::{
    cell::Cell,
    collections::BTreeMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use leasehold_model::ShardId;
use leasehold_storage::{Change, IndexLimits, OpenError, OpenObject, Options, PAGE_BYTES};
use tokio::time::sleep;

use crate::world::*;

const SHARDS: u32 = 6;
const OBJECTS: u32 = 10;
const SUFFIXES: [&str; 3] = [".sqlite", ".1.sqlite", ".facets"];

#[derive(Clone, Debug, Default, PartialEq)]
struct State {
    files: BTreeMap<String, Vec<u8>>,
    alarm: Option<u64>,
}

/// Makes the same random edits to the model and to a change.
fn edit(world: &World, state: &mut State) -> Change {
    let mut change = Change::new();
    for _ in 0..world.roll(4) {
        let suffix = SUFFIXES[world.roll(3)];
        match world.roll(24) {
            0 => {
                SUFFIXES.iter().for_each(|suffix| change.remove_file(suffix));
                state.files.clear();
            }
            1 => {
                change.remove_file(suffix);
                state.files.remove(suffix);
            }
            2..4 => {
                let count = world.roll(6);
                change.set_pages(suffix, count as u32);
                state.files.entry(suffix.into()).or_default().resize(count * PAGE_BYTES, 0);
            }
            4..6 => {
                let content = world.noise(if world.roll(40) == 0 { 700_000 } else { world.roll(9000) });
                change.put_file(suffix, &content);
                state.files.insert(suffix.into(), content);
            }
            6..8 => {
                state.alarm = (world.roll(2) == 0).then(|| world.env.random());
                change.set_alarm(state.alarm);
            }
            kind => {
                let file = state.files.entry(suffix.into()).or_default();
                let index = world.roll(file.len() / PAGE_BYTES + 3);
                file.resize(file.len().max((index + 1) * PAGE_BYTES), 0);
                let page = &mut file[index * PAGE_BYTES..][..PAGE_BYTES];
                let (old, bytes) = (page.to_vec(), world.noise(world.roll(100)));
                page[world.roll(PAGE_BYTES - 100)..][..bytes.len()].copy_from_slice(&bytes);
                if kind % 4 == 0 {
                    change.put_page(suffix, index as u32, page);
                } else {
                    change.write_page(suffix, index as u32, &old, page);
                }
            }
        }
    }
    change
}

async fn pause(world: &World, most_ms: usize) {
    sleep(Duration::from_millis(1 + world.roll(most_ms) as u64)).await;
}

async fn patiently<T>(world: &World, work: impl Future<Output = T>) -> Option<T> {
    world.env.timeout(Duration::from_millis(200 + world.roll(1500) as u64), work).await.ok()
}

/// Returns `None` for a state that the node could not vouch for.
async fn observe(node: &TestNode, (shard, key): Place) -> Option<(OpenObject, State)> {
    let read = async {
        let object = node.storage.open(shard, key).await?;
        let state = State { files: object.read_files().await?, alarm: object.alarm() };
        Ok((object, state))
    };
    match read.await {
        Ok((object, state)) => object.gate().pass().await.ok().map(|()| (object, state)),
        Err(OpenError::Corrupt(damage)) => {
            assert!(node.storage.gate().pass().await.is_err(), "{damage}");
            None
        }
        Err(_) => None,
    }
}

/// One object's only client. It remembers a node, so that it also talks to old owners.
async fn client(world: &World, place: Place, done: &Cell<bool>) -> usize {
    let (mut possible, mut reads) = (vec![State::default()], 0);
    let mut nodes = Vec::new();
    loop {
        pause(world, if world.roll(6) == 0 { 4000 } else { 300 }).await;
        nodes.extend(world.owner(place.0));
        nodes.dedup_by_key(|node| node.id);
        let Some(node) = nodes.get(nodes.len().saturating_sub(1 + world.roll(3) / 2)) else { continue };
        let finishing = done.get();
        let Some((object, mut state)) = patiently(world, observe(node, place)).await.flatten() else {
            continue;
        };
        assert!(possible.contains(&state), "an object has a state that it should not have");
        (possible, reads) = (vec![state.clone()], reads + 1);
        if finishing {
            return reads;
        }
        for _ in 0..world.roll(2) * world.roll(10) {
            let staged = world.roll(4) == 0;
            let change = edit(world, &mut state);
            if if staged { object.stage(change) } else { object.commit(change) }.is_err() {
                break;
            }
            if !staged {
                possible.push(state.clone());
            }
            if world.roll(2) == 0 && patiently(world, object.gate().pass()).await == Some(Ok(())) {
                possible.drain(..possible.len() - 1);
            }
            pause(world, 150).await;
        }
    }
}

fn spread(world: &World, shards: Vec<ShardId>) {
    let live = world.live();
    shards.into_iter().for_each(|shard| world.assign(&live[world.roll(live.len())], &[shard]));
}

async fn operator(world: &World, done: &Cell<bool>) {
    let join = || drop(if world.roll(2) == 0 { world.join() } else { world.join_unleased() });
    (0..3).for_each(|_| join());
    spread(world, shards(0..SHARDS));
    for _ in 0..25 {
        pause(world, 2500).await;
        *world.store.cut_off.lock() = None;
        let live = world.live();
        let (node, other) = (&live[world.roll(live.len())], &live[world.roll(live.len())]);
        let owned = world.owned_by(node).into_iter().map(|(shard, _)| shard);
        let some = Vec::from_iter(owned.filter(|_| world.roll(2) == 0));
        match world.roll(6) {
            0..3 => {
                world.hand_over(node, other, &some).await;
                continue;
            }
            3 => {
                let limit = Duration::from_millis(world.roll(2000) as u64);
                drop(world.env.timeout(limit, node.storage.release(&some)).await);
                node.storage.stop();
            }
            4 => node.storage.stop(),
            _ => {
                // It keeps its lease for a while, so anything that it confirms meanwhile is lost.
                *world.store.cut_off.lock() = Some(node.id);
                pause(world, 1500).await;
            }
        }
        node.storage.end_lease();
        let orphans = world.bury(node).await;
        pause(world, 500).await;
        join();
        spread(world, orphans);
    }
    *world.store.cut_off.lock() = None;
    done.set(true);
}

/// Returns a number that depends on every step of the run.
async fn run(seed: u64, index: IndexLimits) -> u64 {
    let mut world = World::seeded(seed);
    let fold_interval = Duration::from_millis(50 + world.roll(1000) as u64);
    world.options =
        Options { fold_interval, fold_slots: 4 + world.roll(60) as u64, index, ..Options::default() };
    world.store.stormy.store(true, Relaxed);
    let done = Cell::new(false);
    let clients = join_all((0..OBJECTS).map(|number| client(&world, place(number % SHARDS, number), &done)));
    let sweeper = async {
        let mut deleted = 0;
        while !done.get() {
            deleted += world.sweep().await.map_or(0, |swept| swept.deleted_files);
        }
        deleted
    };
    let all = async { tokio::join!(biased; clients, operator(&world, &done), sweeper) };
    let (reads, (), deleted) = world.env.timeout(seconds(3600), all).await.expect("it stalled");
    assert!(reads.iter().all(|reads| *reads > 3) && deleted > 0, "{reads:?} reads, {deleted} deleted");
    world.live().iter().for_each(|node| node.storage.stop());
    sleep(seconds(60)).await;
    assert_eq!(world.findings().await, []);
    world.env.random() ^ world.store.written_bytes.load(Relaxed)
}

fn run_alone(seed: u64, index: IndexLimits) -> u64 {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().start_paused(true).build();
    runtime.unwrap().block_on(run(seed, index))
}

/// Runs seeds eight at a time, and returns those that fail.
fn failures(
    seeds: std::ops::Range<u64>,
    index: IndexLimits,
    prepare: impl Fn() + Send + Sync + 'static,
) -> Vec<u64> {
    let prepare = Arc::new(prepare);
    let start = |seed| {
        let prepare = prepare.clone();
        let run = move || {
            prepare();
            run_alone(seed, index);
        };
        (seed, std::thread::Builder::new().name(format!("seed {seed}")).spawn(run).unwrap())
    };
    let seeds = Vec::from_iter(seeds);
    let threads = seeds.chunks(8).flat_map(|seeds| Vec::from_iter(seeds.iter().copied().map(start)));
    threads.filter_map(|(seed, thread)| thread.join().is_err().then_some(seed)).collect()
}

#[test]
fn confirmed_state_survives_crashes_moves_and_sweeps() {
    let count = std::env::var("SEEDS").map_or(200, |count| count.parse().unwrap());
    assert_eq!(failures(0..count, IndexLimits::default(), || {}), [0_u64; 0]);
}

#[test]
fn confirmed_state_survives_with_no_index_in_memory() {
    let count = std::env::var("SEEDS").map_or(100, |count| count.parse().unwrap());
    assert_eq!(failures(0..count, IndexLimits { block_entries: 2, resident_blocks: 0 }, || {}), [0_u64; 0]);
}

#[test]
fn a_seed_fixes_its_run() {
    let runs = || Vec::from_iter((0..8).map(|seed| run_alone(seed, IndexLimits::default())));
    assert_eq!(runs(), runs());
}

#[cfg(feature = "flaws")]
#[test]
fn the_model_catches_broken_variants() {
    let flaws =
        ["early-reply", "no-lease-check", "commit-after-release", "shared-pack-deleted", "release-forgets"];
    for flaw in flaws {
        assert_ne!(
            failures(0..48, IndexLimits::default(), move || leasehold_model::set_flaw(Some(flaw))),
            [0_u64; 0],
            "{flaw} went unnoticed"
        );
    }
}
