//! A cluster's store is swapped and comes back. Then every process dies.

#![cfg(feature = "flaws")]

#[path = "common/caught.rs"]
mod caught;
mod common;

use std::{ops::Range, sync::Arc, time::Duration};

use caught::assert_is_caught;
use common::with_each_seed;
use leasehold_model::set_flaw;
use leasehold_sim::{Clients, Cluster, CutKind, Shape, Side, Sim, StandIn, Violation, Weather};
use leasehold_storage::Options;

const SEEDS: u64 = 16;
const AGE_OF_AN_OLD_COPY: Duration = Duration::from_secs(12);
const AN_OLD_COPY: StandIn = StandIn::Copy(AGE_OF_AN_OLD_COPY);

async fn start_any_cluster(sim: &Sim) -> Arc<Cluster> {
    let storage =
        Options { scribes_from: sim.dice.pick(&[2, 12]), scribes_from_rate: 0, ..Options::default() };
    let shape = Shape { nodes: 4, regions: sim.dice.pick(&[1, 2]), storage, ..Shape::default() };
    Cluster::start(sim.clone(), shape).await
}

fn run(seed: u64, stand_in: StandIn, swap_ms: Range<u64>) -> Result<(), Violation> {
    Sim::run(seed, async move |sim: Sim| {
        let cluster = start_any_cluster(&sim).await;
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
    /// The same, with only nodes that log in the copy, so that no other can be given the objects.
    NewCoordinatorOfOneRegion,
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
            NewNode | Standby | NewCoordinator | NewCoordinatorOfOneRegion => 1,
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
            // A node that wakes sooner is among those that are `Absent`, below.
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
                NewCoordinatorOfOneRegion => {
                    kill([cluster.coordinators(), cluster.nodes()].concat());
                    cluster.start_coordinator(0);
                    [1, 3].into_iter().for_each(|seat| cluster.start_node(seat));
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

#[test]
fn no_write_is_lost_to_an_empty_bucket_that_stands_in_briefly() {
    assert_none_fails(StandIn::Empty, 200..4000);
}

/// A busy node tells a copy by its own slots. These write nothing between the copy and the swap, so only anchors tell.
fn write_again_on_an_old_copy(seed: u64) -> Result<(), Violation> {
    Sim::run(seed, async move |sim: Sim| {
        let cluster = start_any_cluster(&sim).await;
        let clients = Clients::start(&cluster, 100, 800);
        sim.sleep(sim.dice.millis(2000..3000)).await;
        let until_the_copy = sim.dice.millis(8000..9000);
        clients.rest(until_the_copy + AGE_OF_AN_OLD_COPY);
        sim.sleep(until_the_copy).await;
        let region = sim.dice.within(0..cluster.shape.regions as u64) as usize;
        cluster.swap_store(region, AN_OLD_COPY, sim.dice.millis(200..10_000)).await;
        restart_everything(&cluster, &clients).await;
    })
}

#[test]
fn no_write_is_lost_to_an_old_copy_of_the_bucket() {
    assert_none_fails(AN_OLD_COPY, 200..10_000);
    with_each_seed(SEEDS, |seed| assert_eq!(write_again_on_an_old_copy(seed), Ok(()), "seed {seed}"));
    assert_is_caught("anchor-stays", write_again_on_an_old_copy);
}

#[test]
fn a_process_that_has_not_used_a_bucket_since_it_was_copied_tells_the_copy() {
    use Stranger::*;
    // In this case the copy does harm in only 1 run of 300 even if nobody is told of anchors.
    with_each_seed(SEEDS, |seed| assert_eq!(meet_an_old_copy(seed, NewCoordinator), Ok(()), "seed {seed}"));
    for stranger in [NodeAtRest, NodeAtRestWithNoCoordinator, NewNode, Standby, NewCoordinatorOfOneRegion] {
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

/// Those who have been away since before the copy was made.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Absent {
    /// It is cut from every other process when it wakes.
    PausedNode,
    /// The same, and no coordinator is left.
    PausedNodeWithNoLeader,
    /// A leader and a node, as on one machine. They wake together, and can reach only each other and the store.
    PausedMachine,
    /// The same two run on, cut from the store too until then.
    CutMachine,
    /// The same, when they had led on alone for a while before they lost the store.
    MachineCutInTwoSteps,
}

/// They meet the copy within a moment of the swap, and are asked to write at once.
fn be_first_to_meet_a_copy(seed: u64, absent: Absent) -> Result<(), Violation> {
    use Absent::*;
    Sim::run(seed, async move |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape { nodes: 4, regions: 2, ..Shape::default() }).await;
        let region = sim.dice.pick(&[0, 1]);
        let others = cluster.nodes().into_iter().skip(1 - region).step_by(2);
        futures::future::join_all(others.map(|node| cluster.terminate(node))).await;
        let readers = Clients::start(&cluster, 50, 0);
        sim.sleep(sim.dice.millis(2000..4000)).await;
        readers.stop();
        sim.sleep(sim.dice.millis(5000..10_000)).await;
        let (node, age) = (cluster.owners(0)[0], Duration::from_secs(20));
        let absence = age + sim.dice.millis(0..200);
        let away = match absent {
            PausedNode | PausedNodeWithNoLeader => vec![node],
            PausedMachine | CutMachine | MachineCutInTwoSteps => [vec![node], cluster.leaders()].concat(),
        };
        for &process in &away {
            let peers = cluster.nodes().into_iter().chain(cluster.coordinators());
            for peer in peers.filter(|peer| !away.contains(peer)) {
                cluster.cut_both_ways(Side::One(process), Side::One(peer), CutKind::Drop, 10 * absence);
            }
        }
        if absent == MachineCutInTwoSteps {
            sim.sleep(sim.dice.millis(8000..12_000)).await;
        }
        for &process in &away {
            match absent {
                CutMachine | MachineCutInTwoSteps => {
                    cluster.cut_both_ways(Side::One(process), Side::Stores, CutKind::Refuse, absence)
                }
                _ => sim.pause(process, 0, absence),
            }
        }
        let arrive = async {
            sim.sleep(absence / 2).await;
            if absent == PausedNodeWithNoLeader {
                cluster.coordinators().into_iter().for_each(|process| sim.kill(process));
            }
            sim.sleep(absence / 2).await;
            Clients::start(&cluster, 50, 800)
        };
        let swap = cluster.swap_store(region, StandIn::Copy(age), Duration::from_secs(10));
        let ((), clients) = futures::join!(swap, arrive);
        sim.sleep(sim.dice.millis(0..3000)).await;
        restart_everything(&cluster, &clients).await;
    })
}

#[test]
fn a_process_that_is_first_to_meet_a_copy_confirms_nothing_there() {
    use Absent::*;
    for absent in [PausedNode, PausedNodeWithNoLeader, PausedMachine, CutMachine, MachineCutInTwoSteps] {
        let run = |seed| be_first_to_meet_a_copy(seed, absent);
        with_each_seed(SEEDS / 2, |seed| assert_eq!(run(seed), Ok(()), "{absent:?}, seed {seed}"));
    }
    assert_is_caught("trusts-at-once", |seed| be_first_to_meet_a_copy(seed, PausedNode));
    assert_is_caught("no-roll-call", |seed| be_first_to_meet_a_copy(seed, CutMachine));
    assert_is_caught("roll-call-forgets", |seed| be_first_to_meet_a_copy(seed, MachineCutInTwoSteps));
}

/// The copy was made while the cluster was stopped, so a leader there has no node to wait for. One node that knows better is left.
fn start_on_a_copy_of_a_stopped_cluster(seed: u64) -> Result<(), Violation> {
    Sim::run(seed, async move |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape { nodes: 3, ..Shape::default() }).await;
        for process in [cluster.nodes(), cluster.coordinators()].concat() {
            cluster.terminate(process).await;
        }
        let (age, copied_at) = (Duration::from_secs(20), sim.now());
        let run_and_restart = async {
            cluster.fill_seats();
            let readers = Clients::start(&cluster, 50, 0);
            sim.sleep(sim.dice.millis(10_000..14_000)).await;
            readers.stop();
            let all = [cluster.coordinators(), cluster.nodes()].concat();
            let (last, others) = all.split_last().expect("there are nodes");
            others.iter().for_each(|process| sim.kill(*process));
            // It meets the copy as late as it can.
            sim.sleep(age - (sim.now() - copied_at)).await;
            sim.pause(*last, 0, Duration::from_millis(2600));
        };
        let arrive = async {
            run_and_restart.await;
            sim.sleep(sim.dice.millis(1..50)).await;
            cluster.fill_seats();
            Clients::start(&cluster, 50, 800)
        };
        let swap = cluster.swap_store(0, StandIn::Copy(age), Duration::from_secs(10));
        let ((), clients) = futures::join!(swap, arrive);
        restart_everything(&cluster, &clients).await;
    })
}

#[test]
fn a_cluster_that_starts_on_a_copy_before_anyone_has_objected_confirms_nothing_there() {
    let run = start_on_a_copy_of_a_stopped_cluster;
    with_each_seed(SEEDS, |seed| assert_eq!(run(seed), Ok(()), "seed {seed}"));
    assert_is_caught("trusts-at-once", run);
}

fn stall_after_an_outage(seed: u64, flaw: Option<&'static str>) -> Duration {
    set_flaw(flaw);
    let (tell, told) = std::sync::mpsc::channel();
    let outcome = Sim::run(seed, async move |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape { nodes: 4, regions: 2, ..Shape::default() }).await;
        let (clients, outage) = (Clients::start(&cluster, 50, 800), Duration::from_secs(20));
        sim.sleep(sim.dice.millis(3000..5000)).await;
        cluster.cut_both_ways(Side::Everything, Side::Stores, CutKind::Refuse, outage);
        sim.sleep(outage).await;
        let since = sim.now();
        sim.sleep(Duration::from_secs(8)).await;
        tell.send(clients.longest_stall(since)).unwrap();
    });
    assert_eq!(outcome, Ok(()), "seed {seed}");
    told.recv().unwrap()
}

#[test]
fn nobody_waits_for_an_objection_after_an_outage_of_the_store() {
    with_each_seed(4, |seed| {
        assert_eq!(stall_after_an_outage(seed, None), stall_after_an_outage(seed, Some("trusts-at-once")));
    });
}

#[test]
fn each_cheaper_check_loses_writes() {
    for flaw in ["no-look", "look-beside", "look-after-failure", "no-landmark"] {
        assert_is_caught(flaw, |seed| run(seed, StandIn::Empty, 200..4000));
    }
}

/// Each visit is shorter than a round trip, and the next comes long after.
fn flicker(seed: u64) -> Result<(), Violation> {
    Sim::run(seed, async move |sim: Sim| {
        let weather = Weather { latency_ms: sim.dice.pick(&[2..6, 15..25]), mishaps: 0 };
        let cluster =
            Cluster::start(sim.clone(), Shape { weather: weather.clone(), ..Shape::default() }).await;
        let clients = Clients::start(&cluster, 50, 800);
        sim.sleep(Duration::from_secs(4)).await;
        for _ in 0..8 {
            sim.sleep(sim.dice.millis(300..400)).await;
            cluster.swap_store(0, StandIn::Empty, sim.dice.millis(weather.latency_ms.clone()) / 2).await;
        }
        sim.sleep(Duration::from_millis(100)).await;
        restart_everything(&cluster, &clients).await;
    })
}

#[test]
fn no_write_is_lost_to_a_store_that_comes_and_goes_between_two_requests() {
    with_each_seed(SEEDS, |seed| assert_eq!(flicker(seed), Ok(()), "seed {seed}"));
    assert_is_caught("no-read-back", flicker);
}

/// A replica lags by less than an anchor's age, and by more than the time between any node's writes.
fn fail_over_to_a_replica(seed: u64) -> Result<(), Violation> {
    Sim::run(seed, async move |sim: Sim| {
        let weather = Weather { latency_ms: sim.dice.pick(&[2..6, 15..25]), mishaps: 0 };
        let shape = Shape { nodes: 4, regions: sim.dice.pick(&[1, 2]), weather, ..Shape::default() };
        let cluster = Cluster::start(sim.clone(), shape).await;
        let clients = Clients::start(&cluster, 150, 800);
        sim.sleep(sim.dice.millis(12_000..14_000)).await;
        let region = sim.dice.within(0..cluster.shape.regions as u64) as usize;
        cluster
            .swap_store(region, StandIn::Copy(sim.dice.millis(500..1500)), sim.dice.millis(200..10_000))
            .await;
        sim.sleep(sim.dice.millis(0..3000)).await;
        restart_everything(&cluster, &clients).await;
    })
}

#[test]
fn no_write_is_lost_to_a_copy_that_is_a_second_old() {
    with_each_seed(SEEDS, |seed| assert_eq!(fail_over_to_a_replica(seed), Ok(()), "seed {seed}"));
    assert_is_caught("last-slot-unasked", fail_over_to_a_replica);
}

/// For two minutes, no object may go 15 s without a write.
async fn assert_writes_go_on(sim: &Sim, clients: &Clients) {
    let since = sim.now();
    sim.sleep(Duration::from_secs(120)).await;
    let stall = clients.longest_stall(since);
    assert!(stall < Duration::from_secs(15), "writes stalled for {stall:?}");
}

fn lose_a_newest_slot(seed: u64) -> Result<(), Violation> {
    Sim::run(seed, async move |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape { objects: 4, ..Shape::default() }).await;
        let clients = Clients::start(&cluster, 10, 1000);
        sim.sleep(sim.dice.millis(12_000..14_000)).await;
        let (owner, _) = cluster.member(cluster.owners(0)[0]).incarnation().expect("it owns an object");
        let slots = cluster.files(&format!("logs/{owner}/0")).await.into_iter().map(|(key, _)| key);
        cluster.lose(Vec::from_iter(slots.max())).await;
        assert_writes_go_on(&sim, &clients).await;
    })
}

/// An open bug. That store is just what a copy is that lacks only this slot.
#[test]
#[should_panic(expected = "writes stalled")]
fn expected_failure_a_store_that_loses_a_live_nodes_newest_slot_stalls_nobody() {
    (0..SEEDS).for_each(|seed| assert_eq!(lose_a_newest_slot(seed), Ok(()), "seed {seed}"));
}

/// An open bug. The leader has no slot there that could stand in for them.
#[test]
#[should_panic(expected = "writes stalled")]
fn expected_failure_a_log_bucket_that_loses_its_anchors_is_soon_used_again() {
    let outcome = Sim::run(0, async |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape { nodes: 2, regions: 2, ..Shape::default() }).await;
        cluster.terminate(cluster.nodes()[0]).await;
        sim.sleep(Duration::from_secs(20)).await;
        cluster.lose(cluster.files("anchors/").await.into_iter().map(|(key, _)| key).collect()).await;
        assert_writes_go_on(&sim, &Clients::start(&cluster, 20, 1000)).await;
    });
    assert_eq!(outcome, Ok(()));
}

/// An open bug. The leader tries a quiet region's bucket only while some node is in trouble.
#[test]
#[should_panic(expected = "writes stalled")]
fn expected_failure_a_planned_move_passes_by_a_quiet_region_whose_bucket_is_down() {
    for seed in 0..SEEDS {
        let outcome = Sim::run(seed, async |sim: Sim| {
            let shape = Shape { nodes: 3, regions: 3, ..Shape::default() };
            let cluster = Cluster::start(sim.clone(), shape).await;
            let clients = Clients::start(&cluster, 20, 1000);
            sim.sleep(Duration::from_secs(20)).await;
            cluster.cut_both_ways(
                Side::One(cluster.store(2)),
                Side::Everything,
                CutKind::Drop,
                Duration::from_secs(600),
            );
            sim.sleep(Duration::from_secs(20)).await;
            futures::join!(cluster.terminate(cluster.nodes()[0]), assert_writes_go_on(&sim, &clients));
        });
        assert_eq!(outcome, Ok(()), "seed {seed}");
    }
}

/// No process lives through the swap, or through the original's return.
fn restart_on_a_copy(seed: u64) -> Result<(), Violation> {
    Sim::run(seed, async move |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape::default()).await;
        *cluster.keeps_disks.lock() = true;
        let (clients, age) = (Clients::start(&cluster, 50, 800), sim.dice.millis(3000..12_000));
        sim.sleep(sim.dice.millis(3000..5000)).await;
        let restart = async {
            sim.sleep(age).await;
            [cluster.nodes(), cluster.coordinators()].concat().into_iter().for_each(|it| sim.kill(it));
            sim.sleep(sim.dice.millis(1..2000)).await;
            cluster.fill_seats();
        };
        futures::join!(cluster.swap_store(0, StandIn::Copy(age), Duration::from_secs(20)), restart);
        restart_everything(&cluster, &clients).await;
    })
}

#[test]
fn a_cluster_that_restarts_on_a_copy_confirms_nothing_there_if_its_nodes_have_their_disks() {
    with_each_seed(SEEDS, |seed| assert_eq!(restart_on_a_copy(seed), Ok(()), "seed {seed}"));
    assert_is_caught("no-note", restart_on_a_copy);
}

#[test]
fn a_coordinator_that_starts_on_a_very_slow_store_comes_to_lead() {
    let run = async |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape::default()).await;
        cluster.set_weather(&Weather { latency_ms: 1000..5000, mishaps: 0 });
        cluster.coordinators().into_iter().for_each(|process| sim.kill(process));
        cluster.fill_seats();
        let began = sim.now();
        while cluster.leaders().is_empty() {
            assert!(sim.now() - began < Duration::from_secs(240), "no coordinator leads");
            sim.sleep(Duration::from_secs(1)).await;
        }
    };
    with_each_seed(SEEDS, |seed| assert_eq!(Sim::run(seed, run), Ok(()), "seed {seed}"));
}
