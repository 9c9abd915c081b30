//! How long each fault stops objects for, in simulated time, on a store that takes 20 ms.

mod common;

use std::{ops::Range, sync::Arc, time::Duration};

use leasehold_model::Incarnation;
use leasehold_sim::{Clients, Cluster, CutKind, ProcessId, Shape, Side, Sim, Weather};

const SEEDS: u64 = 12;
const KINDS: [CutKind; 3] = [CutKind::Hold, CutKind::Drop, CutKind::Refuse];

fn seconds(count: f32) -> Duration {
    Duration::from_secs_f32(count)
}

struct Scene {
    cluster: Arc<Cluster>,
    clients: Clients,
    owner: ProcessId,
    leader: ProcessId,
    kind: CutKind,
}

impl Scene {
    fn cut(&self, process: ProcessId, from: Side, time: f32) {
        self.cluster.cut_both_ways(Side::One(process), from, self.kind, seconds(time));
    }

    async fn wait(&self, time: f32) {
        self.cluster.sim.sleep(seconds(time)).await;
    }
}

#[derive(Debug, Default)]
struct Worst {
    stall: Duration,
    slowest_call: Duration,
    failures: u64,
    deposed: usize,
}

async fn incarnations(cluster: &Cluster) -> Vec<Incarnation> {
    let status = cluster.status().await.expect("there is a leader");
    assert_eq!(status.nodes.len(), cluster.nodes().len(), "every node that runs has joined");
    status.nodes.iter().map(|node| node.node.incarnation).collect()
}

/// Plays a fault under load, gives it half a minute more, and returns the worst of several seeds.
fn play<F>(name: &str, shape: Shape, fault: impl Fn(Arc<Scene>) -> F + Copy + Send + Sync + 'static) -> Worst
where
    F: Future<Output = ()> + Send,
{
    let play_seed = move |seed: u64| {
        let shape = Shape { objects: 6, ..shape.clone() };
        let run = async move |sim: Sim| {
            let cluster = Cluster::start(sim.clone(), shape).await;
            let clients = Clients::start(&cluster, 200, 800);
            sim.sleep(Duration::from_millis(4000 + 130 * seed)).await;
            let (before, began) = (incarnations(&cluster).await, sim.now());
            let (owner, leader, kind) =
                (cluster.owners(0)[0], cluster.leaders()[0], KINDS[seed as usize % 3]);
            fault(Arc::new(Scene {
                cluster: cluster.clone(),
                clients: clients.clone(),
                owner,
                leader,
                kind,
            }))
            .await;
            sim.sleep(seconds(30.0)).await;
            let after = incarnations(&cluster).await;
            let deposed = before.iter().filter(|node| !after.contains(node)).count();
            Worst {
                stall: clients.longest_stall(began),
                slowest_call: clients.slowest(),
                failures: clients.failures(),
                deposed,
            }
        };
        Sim::run(seed, run).unwrap_or_else(|violation| panic!("{name}, seed {seed}: {violation:?}"))
    };
    let runs = std::thread::scope(|scope| {
        let play_seed = &play_seed;
        let threads = Vec::from_iter((0..SEEDS).map(|seed| scope.spawn(move || play_seed(seed))));
        Vec::from_iter(
            threads
                .into_iter()
                .map(|thread| thread.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic))),
        )
    });
    let mut worst = Worst::default();
    for this in runs {
        worst.stall = worst.stall.max(this.stall);
        worst.slowest_call = worst.slowest_call.max(this.slowest_call);
        worst.failures = worst.failures.max(this.failures);
        worst.deposed = worst.deposed.max(this.deposed);
    }
    println!("{name}: {worst:.2?}");
    worst
}

impl Worst {
    #[track_caller]
    fn is_within(&self, stall: f32, deposed: usize) -> &Self {
        assert!(self.stall <= seconds(stall) && self.deposed <= deposed, "{self:?}");
        self
    }
}

#[test]
fn a_dead_or_paused_owner_is_replaced_in_four_and_a_half_seconds() {
    play("killed", Shape::default(), async |it| it.cluster.sim.kill(it.owner)).is_within(4.5, 1);
    play("paused", Shape::default(), async |it| it.cluster.sim.pause(it.owner, 0, seconds(20.0)))
        .is_within(4.5, 1);
}

#[test]
fn an_owner_that_is_cut_off_is_replaced_in_five_seconds() {
    for side in [Side::Nodes, Side::Coordinators, Side::Stores, Side::Everything] {
        for (way, out, back) in [("both ways", true, true), ("outward", true, false), ("inward", false, true)]
        {
            let cut = move |it: Arc<Scene>| async move {
                // Calls that enter at the owner would hide that no other node can reach it.
                it.clients.avoid(it.owner);
                out.then(|| it.cluster.cut(Side::One(it.owner), side, it.kind, seconds(20.0)));
                back.then(|| it.cluster.cut(side, Side::One(it.owner), it.kind, seconds(20.0)));
            };
            play(&format!("cut from {side:?}, {way}"), Shape::default(), cut).is_within(5.0, 1);
        }
    }
}

#[test]
fn an_owner_that_is_cut_from_a_slow_store_loses_its_shards() {
    let cut = async |it: Arc<Scene>| {
        it.cluster.set_weather(&Weather { latency_ms: 510..550, mishaps: 0 });
        it.cut(it.owner, Side::Stores, 25.0);
        it.wait(9.0).await;
        assert_ne!(it.cluster.owners(0), [it.owner], "it kept its shards");
        it.cluster.set_weather(&it.cluster.shape.weather);
    };
    play("cut from a slow store", Shape::default(), cut).is_within(15.0, 1);
}

#[test]
fn an_owner_that_runs_for_a_moment_each_second_loses_its_shards() {
    let stutter = async |it: Arc<Scene>| {
        for _ in 0..13 {
            it.cluster.sim.pause(it.owner, 0, seconds(1.0));
            it.wait(1.02).await;
        }
        assert!(it.cluster.owners(0).iter().any(|owner| *owner != it.owner), "it kept its shards");
    };
    play("stuttering", Shape::default(), stutter).is_within(15.0, 1);
}

#[test]
fn a_node_that_has_lost_only_the_coordinator_still_routes() {
    let cut = async |it: Arc<Scene>| {
        it.cluster
            .nodes()
            .into_iter()
            .filter(|node| *node != it.owner)
            .for_each(|node| it.clients.avoid(node));
        it.cut(it.owner, Side::Coordinators, 20.0);
    };
    play("entered at the cut node", Shape::default(), cut).is_within(5.0, 1);
}

#[test]
fn losing_the_leader_stalls_nothing_and_deposes_nobody() {
    let shape = Shape::default;
    for worst in [
        play("leader killed", shape(), async |it| it.cluster.sim.kill(it.leader)),
        play("leader paused", shape(), async |it| it.cluster.sim.pause(it.leader, 0, seconds(20.0))),
        play("leader cut from nodes", shape(), async |it| it.cut(it.leader, Side::Nodes, 20.0)),
        play("leader cut from the store", shape(), async |it| it.cut(it.leader, Side::Stores, 20.0)),
        play("leader cut from all", shape(), async |it| it.cut(it.leader, Side::Everything, 20.0)),
        play("no coordinator for a minute", shape(), async |it| {
            it.cluster.coordinators().into_iter().for_each(|process| it.cluster.sim.kill(process));
            it.wait(60.0).await;
            it.cluster.fill_seats();
        }),
    ] {
        assert_eq!(worst.is_within(1.0, 0).failures, 0);
    }
}

/// The hand-over begins after 0.25 s and takes 0.2 s.
async fn lose_the_leader_in_a_hand_over(it: Arc<Scene>, cut_from: Option<Side>, after_ms: Range<u64>) {
    let sim = &it.cluster.sim;
    it.clients.avoid(it.owner);
    let fault = async {
        sim.sleep(sim.dice.millis(after_ms)).await;
        cut_from.map_or_else(|| sim.kill(it.leader), |side| it.cut(it.leader, side, 20.0));
    };
    futures::join!(it.cluster.terminate(it.owner), fault);
}

/// An open bug, in under 1 run of 100. Any change can move it to other seeds, so this searches for such a run.
#[test]
#[should_panic(expected = "stalled for just over a second")]
fn expected_failure_a_hand_over_that_loses_its_leader_stalls_nothing_for_a_second_on_any_seed() {
    const BATCH: u64 = 24;
    let play = |seed: u64| {
        let run = async move |sim: Sim| {
            let cluster = Cluster::start(sim.clone(), Shape { objects: 6, ..Shape::default() }).await;
            sim.sleep(Duration::from_millis(3000 + 130 * (seed % SEEDS))).await;
            let clients = Clients::start(&cluster, 200, 800);
            sim.sleep(seconds(1.0)).await;
            let (owner, leader, began) = (cluster.owners(0)[0], cluster.leaders()[0], sim.now());
            let scene = Scene { cluster, clients: clients.clone(), owner, leader, kind: CutKind::Hold };
            lose_the_leader_in_a_hand_over(scene.into(), Some(Side::Nodes), 280..400).await;
            sim.sleep(seconds(3.0)).await;
            (clients.longest_stall(began), clients.failures())
        };
        (seed, Sim::run(seed, run).unwrap())
    };
    let batch = |number| common::with_each_seed(BATCH, |offset| play(number * BATCH + offset));
    for (seed, (stall, failures)) in (0..3000 / BATCH).flat_map(batch) {
        assert!(failures == 0 && stall < seconds(1.25), "seed {seed}: {stall:?}, and {failures} failures");
        assert!(stall <= seconds(1.0), "seed {seed} stalled for just over a second: {stall:?}");
    }
}

#[test]
fn losing_the_leader_in_the_middle_of_a_hand_over_stalls_nothing_for_a_second() {
    for cut_from in [None, Some(Side::Everything), Some(Side::Nodes), Some(Side::Stores)] {
        let lose = move |it| lose_the_leader_in_a_hand_over(it, cut_from, 220..480);
        let worst =
            play(&format!("leader lost in a hand-over, cut from {cut_from:?}"), Shape::default(), lose);
        assert_eq!(worst.is_within(1.0, 1).failures, 0);
    }
}

#[test]
fn losing_the_leader_and_a_node_together_takes_under_ten_seconds() {
    let both = async |it: Arc<Scene>| {
        [it.leader, it.owner].into_iter().for_each(|process| it.cluster.sim.kill(process))
    };
    play("leader and owner killed", Shape::default(), both).is_within(10.0, 1);
}

#[test]
fn a_store_outage_deposes_nobody() {
    for time in [2.0, 60.0] {
        let outage = move |it: Arc<Scene>| async move {
            it.cut(it.cluster.store(0), Side::Everything, time);
            it.wait(time).await;
        };
        play(&format!("store down for {time} s"), Shape::default(), outage).is_within(time + 5.0, 0);
    }
    for weather in
        [|| Weather { latency_ms: 1000..4000, mishaps: 0 }, || Weather { latency_ms: 15..25, mishaps: 40 }]
    {
        let storm = move |it: Arc<Scene>| async move {
            it.cluster.set_weather(&weather());
            it.wait(40.0).await;
            it.cluster.set_weather(&it.cluster.shape.weather);
        };
        play(&format!("{:?}", weather()), Shape::default(), storm).is_within(15.0, 0);
    }
}

#[test]
fn with_no_coordinator_writes_go_on_between_the_stores_pauses() {
    let stutter = async |it: Arc<Scene>| {
        it.cluster.coordinators().into_iter().for_each(|process| it.cluster.sim.kill(process));
        it.wait(10.0).await;
        for _ in 0..5 {
            it.cluster.cut_both_ways(Side::Stores, Side::Everything, CutKind::Hold, seconds(6.0));
            it.wait(8.0).await;
        }
        it.cluster.fill_seats();
    };
    play("no coordinator, and the store pauses", Shape::default(), stutter).is_within(15.0, 0);
}

#[test]
fn adding_nodes_and_restarting_each_in_turn_fails_no_call() {
    let roll = async |it: Arc<Scene>| {
        it.cluster.start_node(3);
        it.wait(5.0).await;
        for node in it.cluster.nodes().into_iter().take(3) {
            it.clients.avoid(node);
            it.cluster.terminate(node).await;
            it.cluster.fill_seats();
            it.wait(1.0).await;
        }
        for coordinator in it.cluster.coordinators() {
            it.cluster.terminate(coordinator).await;
            it.cluster.fill_seats();
            it.wait(1.0).await;
        }
    };
    let worst = play("rolling restart", Shape::default(), roll);
    assert!(worst.failures == 0 && worst.slowest_call < seconds(1.0), "{worst:?}");
}

/// The last node is still being filled as the coordinators stop, and each takes two seconds to be back.
#[test]
fn a_rolling_restart_with_no_pauses_holds_no_call_for_a_second() {
    for coordinators in [1, 2, 3] {
        let roll = async |it: Arc<Scene>| {
            let cluster = &it.cluster;
            for node in cluster.nodes() {
                it.clients.avoid(node);
                cluster.terminate(node).await;
                it.wait(2.0).await;
                cluster.fill_seats();
                cluster.on(*cluster.nodes().last().unwrap(), async |member| member.ready().await).await;
            }
            cluster.sim.sleep(cluster.sim.dice.millis(1100..1900)).await;
            for coordinator in cluster.coordinators() {
                cluster.terminate(coordinator).await;
                it.wait(2.0).await;
                cluster.fill_seats();
            }
        };
        let worst =
            play(&format!("{coordinators} coordinators"), Shape { coordinators, ..Shape::default() }, roll);
        assert!(worst.failures == 0 && worst.slowest_call < seconds(1.0), "{worst:?}");
    }
}

#[test]
fn a_region_whose_nodes_are_lost_fails_over_to_another() {
    let lose = async |it: Arc<Scene>| {
        let home: Vec<_> = (0..6).flat_map(|object| it.cluster.owners(object)).collect();
        home.into_iter().for_each(|node| it.cluster.sim.kill(node));
    };
    play("region lost", Shape { nodes: 6, regions: 3, ..Shape::default() }, lose).is_within(15.0, 2);
    let lose_with_leader = async |it: Arc<Scene>| {
        let home = it.cluster.nodes().into_iter().step_by(3);
        home.chain([it.leader]).for_each(|process| it.cluster.sim.kill(process));
    };
    let large = Shape { nodes: 18, regions: 3, ..Shape::default() };
    play("large region and leader lost", large, lose_with_leader).is_within(15.0, 6);
}

#[test]
fn a_dead_node_is_settled_though_the_leader_alone_is_cut_from_its_log_bucket() {
    for kind in KINDS {
        let run = async move |sim: Sim| {
            let cluster =
                Cluster::start(sim.clone(), Shape { nodes: 6, regions: 2, ..Shape::default() }).await;
            sim.sleep(seconds(5.0)).await;
            let (leader, witness) = (cluster.leaders()[0], cluster.member(cluster.nodes()[0]));
            cluster.cut_both_ways(Side::One(leader), Side::One(cluster.store(1)), kind, seconds(60.0));
            let node = cluster.nodes()[1];
            let (dead, _) = cluster.member(node).incarnation().unwrap();
            sim.kill(node);
            sim.sleep(seconds(7.0)).await;
            assert!(witness.has_departed(dead), "{kind:?}");
        };
        Sim::run(0, run).unwrap();
    }
}

#[test]
fn a_log_bucket_that_fails_the_leader_and_one_node_deposes_nobody() {
    let run = async |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape { nodes: 6, regions: 2, ..Shape::default() }).await;
        sim.sleep(seconds(5.0)).await;
        let (node, before) = (cluster.nodes()[1], incarnations(&cluster).await);
        for process in [cluster.leaders()[0], node] {
            cluster.cut_both_ways(
                Side::One(process),
                Side::One(cluster.store(1)),
                CutKind::Drop,
                seconds(5.0),
            );
        }
        let write = async |member: leasehold_member::Member| {
            let (_, storage) = member.incarnation().unwrap();
            storage.end_lease();
            storage.gate().pass().await.is_ok()
        };
        assert_eq!(cluster.on(node, write).await, Some(true));
        assert_eq!(incarnations(&cluster).await, before);
    };
    Sim::run(0, run).unwrap();
}

/// `time` is in seconds, and should hold whole rounds of sweeping.
fn assert_store_is_asked_little(nodes: usize, time: u64) {
    let run = move |sim: Sim| async move {
        let cluster = Cluster::start(sim.clone(), Shape { nodes, ..Shape::default() }).await;
        sim.sleep(seconds(35.0)).await;
        let before = cluster.store_requests();
        sim.sleep(Duration::from_secs(time)).await;
        (cluster.store_requests() - before) / time
    };
    let rate = Sim::run(0, run).unwrap();
    println!("{nodes} nodes at rest: {rate} store requests a second");
    assert!(rate < 50);
}

#[test]
fn the_store_is_asked_no_more_for_a_large_fleet_at_rest_than_for_a_small_one() {
    [3, 100, 200].into_iter().for_each(|nodes| assert_store_is_asked_little(nodes, 60));
}

#[test]
#[ignore = "takes minutes"]
fn nor_for_a_thousand_nodes() {
    assert_store_is_asked_little(1000, 330);
}

/// An open bug. No node is left in that bucket to show that it takes writes, or to seal the log.
#[test]
#[should_panic(expected = "a dead node waited for the whole cut")]
fn expected_failure_a_buckets_only_node_is_settled_though_the_leader_alone_is_cut_from_that_bucket() {
    let run = async |sim: Sim| {
        let cluster = Cluster::start(sim.clone(), Shape { nodes: 3, regions: 2, ..Shape::default() }).await;
        sim.sleep(seconds(5.0)).await;
        let (leader, witness) = (cluster.leaders()[0], cluster.member(cluster.nodes()[0]));
        cluster.cut_both_ways(Side::One(leader), Side::One(cluster.store(1)), CutKind::Drop, seconds(60.0));
        let node = cluster.nodes()[1];
        let (dead, _) = cluster.member(node).incarnation().unwrap();
        sim.kill(node);
        sim.sleep(seconds(15.0)).await;
        let is_in_time = witness.has_departed(dead);
        sim.sleep(seconds(44.0)).await;
        assert_eq!(witness.has_departed(dead), is_in_time, "it was settled late, during the cut");
        sim.sleep(seconds(40.0)).await;
        assert!(witness.has_departed(dead), "it was not settled even after the cut");
        is_in_time
    };
    assert!(Sim::run(0, run).unwrap(), "a dead node waited for the whole cut");
}
