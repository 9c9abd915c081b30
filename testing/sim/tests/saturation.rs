//! Slowness must not become failover: a fleet whose machines and control store are saturated keeps
//! its nodes.

mod common;

use std::{collections::BTreeSet, ops::Range, sync::Arc, time::Duration};

use common::with_each_seed;
use leasehold_control::{
    LEASE,
    timing::{HEARTBEAT, SUSPICION},
};
use leasehold_sim::{Clients, Cluster, CutKind, ProcessId, Shape, Side, Sim, Weather};
use parking_lot::Mutex;

const NODES: usize = 60;
const SEEDS: u64 = 24;
const SPELL: Duration = Duration::from_secs(40);

#[derive(Clone, Copy, Debug)]
enum Ill {
    /// Each request to the control store takes up to this many milliseconds.
    SlowControlStore(u64),
    LeaderDies,
    /// Each node's messages are late by a time that wanders up to this many milliseconds, each way.
    LateMessages(u64),
    /// Each node gets no processor now and then, for up to this many milliseconds.
    Stalls(u64),
    /// The same, and for at least half as many.
    LongStalls(u64),
    /// One node stalls for almost so long, and the others' stalls begin half way through that.
    StallsAfterOne(u64),
}

type Stalls = Vec<(ProcessId, Range<Duration>)>;

impl Ill {
    async fn strike(self, cluster: Arc<Cluster>) -> Stalls {
        let stalls = Mutex::new(Stalls::new());
        let (sim, end) = (&cluster.sim, cluster.sim.now() + SPELL);
        let lag = async |node: ProcessId, most: u64| {
            while sim.now() < end {
                cluster.set_lag(node, sim.dice.millis(0..most));
                sim.sleep(sim.dice.millis(1000..8000)).await;
            }
            cluster.set_lag(node, Duration::ZERO);
        };
        let stall = async |node: ProcessId, least: u64, most: u64| {
            while sim.now() < end {
                let time = sim.dice.millis(least..most);
                sim.sleep(sim.dice.millis(0..15_000)).await;
                sim.pause(node, 0, time);
                stalls.lock().push((node, sim.now()..sim.now() + time));
                sim.sleep(time).await;
            }
        };
        let nodes = cluster.nodes().into_iter();
        match self {
            Self::SlowControlStore(most) => {
                cluster.set_control_weather(Weather { latency_ms: most / 8..most, mishaps: 0 });
                sim.sleep(SPELL).await;
                cluster.set_control_weather(cluster.shape.weather.clone());
            }
            Self::LeaderDies => {
                sim.sleep(Duration::from_secs(2)).await;
                cluster.leaders().into_iter().for_each(|leader| sim.kill(leader));
            }
            Self::LateMessages(most) => {
                drop(futures::future::join_all(nodes.map(|node| lag(node, most))).await)
            }
            Self::Stalls(most) => {
                drop(futures::future::join_all(nodes.map(|node| stall(node, 0, most))).await)
            }
            Self::StallsAfterOne(most) => {
                sim.pause(cluster.nodes()[0], 0, Duration::from_millis(most - 1));
                sim.sleep(Duration::from_millis(most / 2)).await;
                drop(futures::future::join_all(nodes.skip(1).map(|node| stall(node, 0, most))).await)
            }
            Self::LongStalls(most) => {
                drop(futures::future::join_all(nodes.map(|node| stall(node, most / 2, most))).await)
            }
        }
        stalls.into_inner()
    }
}

async fn under_load(sim: &Sim) -> (Arc<Cluster>, Clients) {
    let shape = Shape { nodes: NODES, regions: 3, objects: 120, ..Shape::default() };
    let cluster = Cluster::start(sim.clone(), shape).await;
    let clients = Clients::start(&cluster, 40, 500);
    sim.sleep(Duration::from_secs(5)).await;
    (cluster, clients)
}

/// How many of the nodes, which all live, were expired.
async fn casualties(sim: Sim, ills: &'static [Ill]) -> usize {
    expired(sim, ills).await.0.len()
}

async fn expired(sim: Sim, ills: &'static [Ill]) -> (Vec<ProcessId>, Stalls) {
    let (cluster, clients) = under_load(&sim).await;
    let incarnations = async || {
        let status = cluster.status().await.expect("there is a leader");
        BTreeSet::from_iter(status.nodes.iter().map(|node| node.node.incarnation))
    };
    let id = |node| cluster.member(node).incarnation().expect("it has joined").0;
    let before = Vec::from_iter(cluster.nodes().into_iter().map(|node| (node, id(node))));
    assert_eq!(incarnations().await.len(), before.len());
    let stalls = futures::future::join_all(ills.iter().map(|ill| ill.strike(cluster.clone()))).await;
    clients.stop();
    sim.sleep(Duration::from_secs(15)).await;
    let after = incarnations().await;
    (
        before.into_iter().filter(|(_, id)| !after.contains(id)).map(|(node, _)| node).collect(),
        stalls.concat(),
    )
}

/// How long it takes until an owner that dies in the thick of it has heirs.
async fn burial(sim: Sim, ill: Ill) -> Duration {
    burial_after(sim, ill, |cluster, owner| cluster.sim.kill(owner)).await
}

async fn burial_after(sim: Sim, ill: Ill, kill: fn(&Cluster, ProcessId)) -> Duration {
    let (cluster, _clients) = under_load(&sim).await;
    let death = async {
        sim.sleep(SPELL / 3).await;
        let owner = (0..).find_map(|object| cluster.owners(object).pop()).expect("an owner");
        let (dead, died) = (cluster.member(owner).incarnation().expect("it is live").0, sim.now());
        kill(&cluster, owner);
        // A node whose map is behind has never heard of an owner that has just joined.
        let mut witnesses = Vec::from_iter(cluster.nodes().into_iter().map(|node| cluster.member(node)));
        witnesses.retain(|member| !member.has_departed(dead));
        while !witnesses.iter().any(|member| member.has_departed(dead)) {
            sim.sleep(Duration::from_millis(100)).await;
        }
        sim.now() - died
    };
    futures::join!(ill.strike(cluster.clone()), death).1
}

fn most_casualties(ills: &'static [Ill]) -> usize {
    let counts = with_each_seed(SEEDS, |seed| Sim::run(seed, move |sim| casualties(sim, ills)).unwrap());
    println!("{ills:?}: {counts:?} of {NODES} were expired");
    counts.into_iter().max().unwrap_or_default()
}

#[test]
fn a_slow_control_store_expires_nobody() {
    assert_eq!(most_casualties(&[Ill::SlowControlStore(4000)]), 0);
}

#[test]
fn a_change_of_leader_on_a_slow_control_store_expires_nobody() {
    assert_eq!(most_casualties(&[Ill::SlowControlStore(8000), Ill::LeaderDies]), 0);
}

#[test]
fn late_messages_expire_nobody() {
    assert_eq!(most_casualties(&[Ill::LateMessages(2000)]), 0);
}

/// The nodes that had been stalled for a whole lease before more than a few were late. Up to then the run is just
/// that of a node which is paused for good, and must be replaced.
fn stalled_alone(stalls: &Stalls) -> Vec<ProcessId> {
    const FEW: usize = 3;
    let lasting = |time| stalls.iter().filter(move |(_, stall)| stall.end - stall.start > time);
    let shown = lasting(SUSPICION).nth(FEW).expect("many stall").1.start + SUSPICION;
    lasting(LEASE - HEARTBEAT)
        .filter(|(_, stall)| stall.start + LEASE - HEARTBEAT < shown)
        .map(|(node, _)| *node)
        .collect()
}

#[test]
fn nodes_that_are_short_of_processor_time_are_not_expired() {
    let runs =
        with_each_seed(SEEDS, |seed| Sim::run(seed, |sim| expired(sim, &[Ill::Stalls(4000)])).unwrap());
    for (seed, (expired, stalls)) in runs.into_iter().enumerate() {
        assert!(expired.iter().all(|node| stalled_alone(&stalls).contains(node)), "seed {seed}: {expired:?}");
    }
}

#[test]
fn all_of_these_together_expire_nobody() {
    let ills = &[Ill::SlowControlStore(4000), Ill::LateMessages(1000), Ill::Stalls(3000)];
    assert_eq!(most_casualties(ills), 0);
}

#[test]
fn a_fleet_that_is_swamped_loses_few() {
    let casualties = [most_casualties(&[Ill::Stalls(10_000)]), most_casualties(&[Ill::LateMessages(4000)])];
    assert!(casualties.iter().all(|count| *count <= NODES / 10));
}

#[test]
fn a_fleet_that_is_silent_for_longer_than_a_failover_may_take_keeps_most_nodes() {
    assert!(most_casualties(&[Ill::Stalls(20_000)]) <= NODES / 3);
}

#[test]
fn a_node_that_dies_in_a_swamped_fleet_has_heirs_in_time() {
    // The dead node's last renewal is as late as any other message.
    for (ill, late_ms) in [(Ill::Stalls(6000), 0), (Ill::Stalls(10_000), 0), (Ill::LateMessages(4000), 4000)]
    {
        let times = with_each_seed(SEEDS, |seed| Sim::run(seed, move |sim| burial(sim, ill)).unwrap());
        println!("{ill:?}: a dead node had heirs after {times:.1?}");
        // That leaves the heirs as much of the 15 s as they have of the usual 5 s.
        assert!(times.iter().all(|time| *time <= Duration::from_millis(13_200 + late_ms)));
    }
}

/// Two nodes pause for 2 s and then for `pause_ms` at a time, with `gap_ms` between. A third may die as
/// the third pause begins. Gives the time from which the other nodes own every object.
async fn flapping(sim: Sim, nodes: usize, (pause_ms, gap_ms): (u64, u64), with_a_death: bool) -> Duration {
    const WATCHED: Duration = Duration::from_secs(40);
    let cluster = Cluster::start(sim.clone(), Shape { nodes, objects: 40, ..Shape::default() }).await;
    let _clients = Clients::start(&cluster, 10, 500);
    sim.sleep(Duration::from_secs(5) + sim.dice.millis(0..500)).await;
    let (all, start) = (cluster.nodes(), sim.now());
    let steady = &all[2 + usize::from(with_a_death)..];
    let faults = async {
        for round in (0..).take_while(|_| sim.now() - start < WATCHED) {
            if with_a_death && round == 2 {
                sim.kill(all[2]);
            }
            let pause = Duration::from_millis(if round == 0 { 2000 } else { pause_ms });
            all[..2].iter().for_each(|node| sim.pause(*node, 0, pause));
            sim.sleep(pause + Duration::from_millis(gap_ms)).await;
        }
    };
    let watch = async {
        let mut since = Duration::ZERO;
        while sim.now() - start < WATCHED {
            sim.sleep(Duration::from_millis(100)).await;
            if !(0..40).all(|object| cluster.owners(object).iter().any(|owner| steady.contains(owner))) {
                since = sim.now() - start;
            }
        }
        since
    };
    futures::join!(faults, watch).1
}

#[test]
fn a_few_nodes_that_keep_falling_silent_lose_their_shards_and_get_none_back() {
    let cases = [
        ((4000, 700), false, 8),
        ((4000, 700), true, 12),
        ((2400, 300), false, 12),
        ((1500, 300), false, 12),
    ];
    for (rhythm, with_a_death, limit) in cases {
        for nodes in [4, 8] {
            let run = |seed| Sim::run(seed, move |sim| flapping(sim, nodes, rhythm, with_a_death)).unwrap();
            let times = with_each_seed(SEEDS, run);
            println!(
                "{nodes} nodes, {rhythm:?}, a death: {with_a_death}: all objects were safe after {times:.1?}"
            );
            assert!(times.iter().all(|time| *time <= Duration::from_secs(limit)));
        }
    }
}

/// All but `steady` of the nodes pause together, again and again. Gives the longest stall of any object.
async fn stall_while_most_keep_pausing(
    sim: Sim,
    (nodes, steady): (usize, usize),
    pause: Duration,
    gap_ms: u64,
) -> Duration {
    let cluster = Cluster::start(sim.clone(), Shape { nodes, objects: 16, ..Shape::default() }).await;
    let clients = Clients::start(&cluster, 100, 900);
    sim.sleep(Duration::from_secs(5) + sim.dice.millis(0..500)).await;
    let (pausing, start) = (cluster.nodes().split_off(steady), sim.now());
    pausing.iter().for_each(|node| clients.avoid(*node));
    while sim.now() - start < SPELL {
        pausing.iter().for_each(|node| sim.pause(*node, 0, pause));
        sim.sleep(pause + Duration::from_millis(gap_ms)).await;
    }
    clients.longest_stall(start)
}

#[test]
fn however_many_nodes_keep_pausing_no_object_stalls_for_fifteen_seconds() {
    for (nodes, pause_ms) in [(4, 2400), (4, 4000), (8, 4000), (8, 8000), (8, 20_000)] {
        let pause = Duration::from_millis(pause_ms);
        let run = |seed| {
            Sim::run(seed, move |sim| stall_while_most_keep_pausing(sim, (nodes, 1), pause, 700)).unwrap()
        };
        let stall = with_each_seed(SEEDS, run).into_iter().max().unwrap();
        println!("{} nodes of {nodes} pause for {pause:?}: the longest stall was {stall:.1?}", nodes - 1);
        assert!(stall <= Duration::from_millis(13_200));
    }
}

fn longest_burial(seeds: u64, ill: Ill) -> Duration {
    let times = with_each_seed(seeds, |seed| Sim::run(seed, move |sim| burial(sim, ill)).unwrap());
    times.into_iter().max().unwrap()
}

#[test]
fn a_node_that_dies_among_long_stalls_has_heirs_in_fifteen_seconds() {
    let time = longest_burial(4, Ill::Stalls(20_000));
    assert!(time <= Duration::from_secs(15), "a dead node had heirs only after {time:?}");
}

#[test]
fn late_messages_leave_heirs_their_share_of_the_fifteen_seconds() {
    let time = longest_burial(SEEDS, Ill::LateMessages(4000));
    assert!(time <= Duration::from_millis(13_200), "a dead node had heirs only after {time:?}");
}

#[test]
fn most_nodes_pausing_for_just_under_a_lease_stall_nothing_for_fifteen_seconds() {
    let stall = |sim| stall_while_most_keep_pausing(sim, (6, 2), Duration::from_secs(3), 20);
    let stall = with_each_seed(SEEDS, |seed| Sim::run(seed, stall).unwrap()).into_iter().max().unwrap();
    assert!(stall <= Duration::from_secs(15), "an object stalled for {stall:?}");
}

#[test]
fn a_machine_that_vanishes_from_a_swamped_fleet_has_heirs_in_fifteen_seconds() {
    let vanish = |cluster: &Cluster, owner| {
        cluster.cut_both_ways(Side::One(owner), Side::Everything, CutKind::Drop, 2 * SPELL);
        cluster.sim.kill(owner);
    };
    for ill in [Ill::Stalls(20_000), Ill::LateMessages(4000)] {
        let times =
            with_each_seed(8, |seed| Sim::run(seed, move |sim| burial_after(sim, ill, vanish)).unwrap());
        assert!(times.iter().all(|time| *time <= Duration::from_millis(13_200)), "{ill:?}: {times:?}");
    }
}

/// Every process dies under load, and they start again over five seconds, each short of processor time for ten.
#[test]
fn after_every_machine_has_lost_power_objects_answer_within_fifteen_seconds_of_the_last_start() {
    const STARTING: Duration = Duration::from_secs(5);
    let run = async |sim: Sim| {
        let shape = Shape { nodes: 18, regions: 3, objects: 36, ..Shape::default() };
        let cluster = Cluster::start(sim.clone(), shape).await;
        let clients = Clients::start(&cluster, 150, 900);
        sim.sleep(Duration::from_secs(5)).await;
        [cluster.nodes(), cluster.coordinators()].concat().into_iter().for_each(|process| sim.kill(process));
        let back = sim.now() + STARTING;
        let delay = || sim.sleep(sim.dice.millis(0..STARTING.as_millis() as u64));
        let coordinator = async |seat| {
            delay().await;
            cluster.start_coordinator(seat);
        };
        let node = async |seat| {
            delay().await;
            cluster.start_node(seat);
            let (node, end) = (*cluster.nodes().last().unwrap(), sim.now() + 2 * STARTING);
            while sim.now() < end {
                let time = sim.dice.millis(0..2000);
                sim.pause(node, 0, time);
                sim.sleep(time + sim.dice.millis(300..2000)).await;
            }
        };
        let coordinators = futures::future::join_all((0..3).map(coordinator));
        futures::join!(coordinators, futures::future::join_all((0..18).map(node)));
        sim.sleep(Duration::from_secs(30)).await;
        clients.longest_stall(back)
    };
    let stalls = with_each_seed(12, |seed| Sim::run(seed, run).unwrap());
    println!("the longest stalls were {stalls:.1?}");
    assert!(stalls.iter().all(|stall| *stall <= Duration::from_secs(15)));
}

/// An open bug. A frozen node looks like any other that stalls, and the living need longer than the promise allows.
#[test]
#[should_panic(expected = "a frozen node had heirs only after")]
fn expected_failure_a_node_that_freezes_among_long_stalls_has_heirs_in_fifteen_seconds() {
    let run =
        |seed| Sim::run(seed, move |sim| burial_after(sim, Ill::Stalls(20_000), Cluster::freeze)).unwrap();
    let time = with_each_seed(8, run).into_iter().max().unwrap();
    assert!(time <= Duration::from_secs(15), "a frozen node had heirs only after {time:?}");
}

/// An open bug. With stalls from 0 s up it shows in about 1 run of 100, and with only long ones in most.
#[test]
#[should_panic(expected = "over a third of the fleet was expired")]
fn expected_failure_a_fleet_whose_stalls_are_all_long_keeps_most_nodes() {
    for seed in 0..SEEDS {
        let count = Sim::run(seed, |sim| casualties(sim, &[Ill::LongStalls(20_000)])).unwrap();
        assert!(count <= NODES / 3, "over a third of the fleet was expired: {count}, with seed {seed}");
    }
}

/// For a minute after the fault, every process waits up to 1 s for a processor, and keeps it for up to 0.1 s.
/// Gives the longest stall in that minute. With processor time, every object must then answer promptly.
fn longest_stall_with_no_cpu_to_spare(fault: fn(&Arc<Cluster>)) -> Duration {
    let run = move |sim: Sim| async move {
        let cluster = Cluster::start(sim.clone(), Shape { nodes: 6, ..Shape::default() }).await;
        let clients = Clients::start(&cluster, 50, 900);
        sim.sleep(Duration::from_secs(5)).await;
        fault(&cluster);
        let began = sim.now();
        let starve = async |process| {
            while sim.now() - began < Duration::from_secs(60) {
                let time = sim.dice.millis(0..1000);
                sim.pause(process, 0, time);
                sim.sleep(time + sim.dice.millis(1..100)).await;
            }
        };
        let processes = [cluster.nodes(), cluster.coordinators()].concat();
        futures::future::join_all(processes.into_iter().map(starve)).await;
        let (stall, fed) = (clients.longest_stall(began), sim.now());
        sim.sleep(Duration::from_secs(20)).await;
        assert!(
            clients.longest_stall(fed) <= Duration::from_secs(15),
            "it did not recover with time to spare"
        );
        stall
    };
    with_each_seed(8, |seed| Sim::run(seed, run).unwrap()).into_iter().max().unwrap()
}

#[test]
fn with_no_cpu_to_spare_and_no_other_fault_nothing_stalls_for_fifteen_seconds() {
    assert!(longest_stall_with_no_cpu_to_spare(|_| {}) <= Duration::from_secs(15));
}

/// An open bug.
#[test]
#[should_panic(expected = "a starved failover took")]
fn expected_failure_with_no_cpu_to_spare_a_dead_nodes_objects_answer_in_fifteen_seconds() {
    let stall = longest_stall_with_no_cpu_to_spare(|cluster| cluster.sim.kill(cluster.owners(0)[0]));
    assert!(stall <= Duration::from_secs(15), "a starved failover took {stall:?}");
}

/// An open bug.
#[test]
#[should_panic(expected = "a starved start took")]
fn expected_failure_with_no_cpu_to_spare_objects_answer_in_fifteen_seconds_after_a_loss_of_power() {
    let stall = longest_stall_with_no_cpu_to_spare(|cluster| {
        [cluster.nodes(), cluster.coordinators()].concat().into_iter().for_each(|it| cluster.sim.kill(it));
        cluster.fill_seats();
    });
    assert!(stall <= Duration::from_secs(15), "a starved start took {stall:?}");
}

/// An open bug. A node that is first to stall for a lease looks like one that is paused for good.
#[test]
#[should_panic(expected = "a node that only stalled was expired")]
fn expected_failure_no_node_at_all_is_expired_among_short_stalls() {
    assert_eq!(most_casualties(&[Ill::StallsAfterOne(4000)]), 0, "a node that only stalled was expired");
}
