//! A cluster's store is swapped and comes back. Then every process dies.

#![cfg(feature = "flaws")]

mod common;

use std::{ops::Range, sync::Arc, time::Duration};

use common::with_each_seed;
use leasehold_model::set_flaw;
use leasehold_sim::{Clients, Cluster, CutKind, Shape, Side, Sim, StandIn, Violation};
use leasehold_storage::Options;

const SEEDS: u64 = 16;
const AN_OLD_COPY: StandIn = StandIn::Copy(Duration::from_secs(12));

fn run(seed: u64, stand_in: StandIn, swap_ms: Range<u64>) -> Result<(), Violation> {
    Sim::run(seed, async move |sim: Sim| {
        let storage =
            Options { scribes_from: sim.dice.pick(&[2, 12]), scribes_from_rate: 0, ..Options::default() };
        let shape = Shape { nodes: 4, regions: sim.dice.pick(&[1, 2]), storage, ..Shape::default() };
        let cluster = Cluster::start(sim.clone(), shape).await;
        let clients = Clients::start(&cluster, 100, 800);
        for _ in 0..2 {
            sim.sleep(sim.dice.millis(8000..9000)).await;
            let region = sim.dice.within(0..cluster.shape.regions as u64) as usize;
            cluster.swap_store(region, stand_in, sim.dice.millis(swap_ms.clone())).await;
        }
        restart_everything(&cluster, &clients).await;
    })
}

async fn restart_everything(cluster: &Arc<Cluster>, clients: &Clients) {
    let sim = &cluster.sim;
    cluster.nodes().into_iter().chain(cluster.coordinators()).for_each(|process| sim.kill(process));
    cluster.fill_seats();
    sim.sleep(Duration::from_secs(15)).await;
    let since = sim.now();
    sim.sleep(Duration::from_secs(5)).await;
    assert!(clients.longest_stall(since) < Duration::from_secs(4), "an object takes no writes");
}

/// A process that has made no use of the bucket since it was copied.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Stranger {
    NodeAtRest,
    NodeAtRestWithNoCoordinator,
    NewNode,
    Standby,
    NewCoordinator,
    /// The copy is of the control bucket, and a node that knows better lives on.
    NewLeader,
    /// The same, for one that wakes as the leader dies.
    PausedStandby,
    /// It wakes with no way to any other process.
    PausedNode,
}

/// It meets the copy at any moment, from just before the swap until just before the original is back.
fn meet_an_old_copy(seed: u64, stranger: Stranger) -> Result<(), Violation> {
    use Stranger::*;
    Sim::run(seed, async move |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape { nodes: 4, regions: 2, ..Shape::default() }).await;
        let region = match stranger {
            NodeAtRest | NodeAtRestWithNoCoordinator | PausedNode => sim.dice.pick(&[0, 1]),
            NewNode | Standby | NewCoordinator => 1,
            NewLeader | PausedStandby => 0,
        };
        let others = Vec::from_iter(cluster.nodes().into_iter().skip(1 - region).step_by(2));
        let move_objects_in =
            || futures::future::join_all(others.iter().map(|node| cluster.terminate(*node)));
        if stranger != NewNode {
            move_objects_in().await;
        }
        let readers = Clients::start(&cluster, 50, 0);
        sim.sleep(sim.dice.millis(2000..4000)).await;
        readers.stop();
        sim.sleep(Duration::from_secs(10)).await;
        let kill = |processes: Vec<_>| processes.into_iter().for_each(|process| sim.kill(process));
        if stranger == NodeAtRestWithNoCoordinator {
            kill(cluster.coordinators());
        }
        let arrive = async {
            // A node that wakes writes at once, so the promises assume that another has met the copy first.
            let absence = sim.dice.millis(if stranger == PausedNode { 15_000 } else { 11_000 }..31_000);
            let pause = |process| sim.pause(process, 0, absence);
            if stranger == PausedStandby {
                cluster
                    .coordinators()
                    .into_iter()
                    .filter(|it| !cluster.leaders().contains(it))
                    .for_each(pause);
            } else if stranger == PausedNode {
                let node = cluster.owners(0)[0];
                pause(node);
                for peers in [Side::Nodes, Side::Coordinators] {
                    cluster.cut_both_ways(Side::One(node), peers, CutKind::Drop, 10 * absence);
                }
            }
            sim.sleep(absence).await;
            let clients = Clients::start(&cluster, 50, 800);
            match stranger {
                NodeAtRest | NodeAtRestWithNoCoordinator | PausedNode => {}
                PausedStandby => {
                    kill(cluster.leaders());
                    [4, 6].into_iter().for_each(|seat| cluster.start_node(seat));
                }
                NewNode => {
                    cluster.start_node(5);
                    sim.sleep(Duration::from_secs(2)).await;
                    move_objects_in().await;
                }
                Standby => kill([cluster.leaders(), cluster.owners(0)].concat()),
                NewLeader => {
                    kill([cluster.coordinators(), cluster.owners(0)].concat());
                    cluster.fill_seats();
                }
                NewCoordinator => {
                    kill([cluster.coordinators(), cluster.nodes()].concat());
                    cluster.fill_seats();
                }
            }
            clients
        };
        let ((), clients) =
            futures::join!(cluster.swap_store(region, AN_OLD_COPY, Duration::from_secs(20)), arrive);
        sim.sleep(sim.dice.millis(0..3000)).await;
        restart_everything(&cluster, &clients).await;
    })
}

fn assert_none_fails(stand_in: StandIn, swap_ms: Range<u64>) {
    with_each_seed(SEEDS, |seed| assert_eq!(run(seed, stand_in, swap_ms.clone()), Ok(()), "seed {seed}"));
}

/// Seeds are searched, since any change to the code changes what a seed does.
fn assert_is_caught(flaw: &'static str, run: impl Fn(u64) -> Result<(), Violation>) {
    let run_with = |flaw, seed| (set_flaw(flaw), run(seed)).1;
    let caught = (0..500).find_map(|seed| Some((seed, run_with(Some(flaw), seed).err()?)));
    let (seed, violation) = caught.unwrap_or_else(|| panic!("{flaw} is not caught"));
    println!("{flaw}: seed {seed}: {}", violation.what);
    assert_eq!(run_with(None, seed), Ok(()), "seed {seed} fails without {flaw} too");
}

#[test]
fn no_write_is_lost_to_an_empty_bucket_that_stands_in_briefly() {
    assert_none_fails(StandIn::Empty, 200..4000);
}

#[test]
fn no_write_is_lost_to_an_old_copy_of_the_bucket() {
    assert_none_fails(AN_OLD_COPY, 200..10_000);
    assert_is_caught("anchor-stays", |seed| run(seed, AN_OLD_COPY, 200..10_000));
}

#[test]
fn a_process_that_has_not_used_a_bucket_since_it_was_copied_tells_the_copy() {
    use Stranger::*;
    for stranger in [NodeAtRest, NodeAtRestWithNoCoordinator, NewNode, Standby, NewCoordinator] {
        let run = |seed| meet_an_old_copy(seed, stranger);
        with_each_seed(SEEDS, |seed| assert_eq!(run(seed), Ok(()), "{stranger:?}, seed {seed}"));
        let is_at_rest = matches!(stranger, NodeAtRest | NodeAtRestWithNoCoordinator);
        assert_is_caught(if is_at_rest { "anchor-stays" } else { "anchors-untold" }, run);
    }
}

fn assert_heeds_objections(stranger: Stranger) {
    let run = |seed| meet_an_old_copy(seed, stranger);
    with_each_seed(SEEDS, |seed| assert_eq!(run(seed), Ok(()), "{stranger:?}, seed {seed}"));
    assert_is_caught("no-objection", run);
}

#[test]
fn a_coordinator_that_starts_on_an_old_copy_does_not_lead() {
    assert_heeds_objections(Stranger::NewLeader);
}

#[test]
fn a_process_that_was_paused_since_a_copy_was_made_confirms_nothing_there() {
    assert_heeds_objections(Stranger::PausedStandby);
    assert_heeds_objections(Stranger::PausedNode);
}

#[test]
fn each_cheaper_check_loses_writes() {
    for flaw in ["no-look", "look-beside", "look-after-failure", "no-landmark"] {
        assert_is_caught(flaw, |seed| run(seed, StandIn::Empty, 200..4000));
    }
}
