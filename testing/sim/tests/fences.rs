//! Scenes that are aimed at the end of an owner's log, where chance would seldom strike.

#![cfg(feature = "flaws")]

#[path = "common/caught.rs"]
mod caught;
mod common;

use std::{sync::Arc, time::Duration};

use caught::assert_is_caught;
use common::with_each_seed;
use leasehold_sim::{Clients, Cluster, CutKind, Lie, ProcessId, Shape, Side, Sim, Violation};
use leasehold_storage::Options;

const SEEDS: u64 = 16;
const FAULT: Duration = Duration::from_secs(8);

/// Strikes an owner under load. Its objects must then come back with all that it confirmed.
fn play<F>(
    seed: u64,
    shape: Shape,
    strike: impl FnOnce(Arc<Cluster>, ProcessId) -> F + Send + 'static,
) -> Result<(), Violation>
where
    F: Future<Output = ()> + Send,
{
    Sim::run(seed, async move |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), shape).await;
        let clients = Clients::start(&cluster, 100, 800);
        sim.sleep(sim.dice.millis(5000..7000)).await;
        strike(cluster.clone(), cluster.owners(0)[0]).await;
        sim.sleep(FAULT + Duration::from_secs(3)).await;
        let since = sim.now();
        sim.sleep(Duration::from_secs(5)).await;
        assert!(clients.longest_stall(since) < Duration::from_secs(4), "an object takes no writes");
    })
}

fn assert_needs(cure_undone: &'static str, run: impl Fn(u64) -> Result<(), Violation> + Sync) {
    with_each_seed(SEEDS, |seed| assert_eq!(run(seed), Ok(()), "seed {seed}"));
    assert_is_caught(cure_undone, run);
}

/// The owner goes on writing for its own clients, over any seal.
fn write_over_seals(seed: u64, denies_mark: bool) -> Result<(), Violation> {
    play(seed, Shape::default(), async move |cluster, owner| {
        cluster.lie(Lie::IgnoresConditions, FAULT);
        denies_mark.then(|| cluster.lie(Lie::DeniesMarks(owner), FAULT));
        for peers in [Side::Nodes, Side::Coordinators] {
            cluster.cut_both_ways(Side::One(owner), peers, CutKind::Refuse, FAULT);
        }
    })
}

#[test]
fn no_log_is_sealed_while_its_lease_runs() {
    assert_needs("early-seal", |seed| write_over_seals(seed, false));
}

#[test]
fn a_deposed_owner_confirms_nothing_on_a_store_that_ignores_conditions_and_denies_the_mark() {
    assert_needs("absent-mark-is-open", |seed| write_over_seals(seed, true));
}

#[test]
fn no_seal_replaces_a_segment_on_a_store_that_ignores_conditions_and_denies_that() {
    assert_needs("seals-on-a-denial", |seed| {
        play(seed, Shape::default(), async |cluster, owner| {
            cluster.lie(Lie::SealsOverwrite, FAULT);
            cluster.lie(Lie::DeniesSlots(cluster.sim.dice.pick(&[300, 1000])), FAULT);
            cluster.sim.kill(owner);
        })
    });
}

/// Both scribes miss a batch and save the next, and the owner dies with neither in its own log.
#[test]
fn no_batch_counts_that_follows_a_gap() {
    assert_needs("reads-past-gap", |seed| {
        let storage = Options { scribes_from: 2, scribes_from_rate: 0, ..Options::default() };
        play(seed, Shape { nodes: 6, objects: 2, storage, ..Shape::default() }, async |cluster, owner| {
            let (sim, gap) = (&cluster.sim, cluster.sim.dice.millis(5..30));
            cluster.cut(Side::One(owner), Side::Stores, CutKind::Drop, FAULT);
            cluster.cut(Side::One(owner), Side::Nodes, CutKind::Drop, gap);
            sim.sleep(gap + sim.dice.millis(5..50)).await;
            sim.kill(owner);
        })
    });
}

/// An open bug. The machine thaws with what is left of its lease.
#[test]
#[should_panic(expected = "stale read")]
fn expected_failure_a_machine_that_is_frozen_with_its_clocks_serves_no_stale_read() {
    for seed in 0..SEEDS {
        let outcome = play(seed, Shape::default(), async |cluster, owner| {
            cluster.stop_time(owner, FAULT - Duration::from_secs(2));
            for side in [Side::Nodes, Side::Coordinators, Side::Stores] {
                cluster.cut_both_ways(Side::One(owner), side, CutKind::Drop, FAULT);
            }
        });
        assert_eq!(outcome, Ok(()), "seed {seed}");
    }
}
