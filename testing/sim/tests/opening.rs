//! A sale opens on 100 nodes of 4 cores. Members, the leader, hand-overs and a sample of checked calls are real, and
//! the crowd's CPU is a model: an owner answers what it has the cores for, and its report shows no more than that.
//! What it can't answer queues up, and shows in its delay a tenth of a second later.

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use leasehold_control::{GroupUse, Measured};
use leasehold_model::{
    Delay, FunctionId, GroupId,
    catalog::{Edit, Function, Sale, Tenant, Transaction},
};
use leasehold_sim::{Clients, Cluster, ProcessId, Shape, Sim};

const NODES: usize = 100;
const OBJECTS: usize = 240;
const CORES: f32 = 4.0;
/// What other tenants keep busy on each node.
const OTHERS_CORES: f32 = 1.2;
/// CPU seconds a request, in its handler and at its objects' owner.
const HANDLER: f32 = 0.001;
const OWNER: f32 = 0.001_5;
const CROWD: f32 = 10_000.0;
/// Past this many seconds, calls wait in their callers, where no probe meets them.
const LONGEST_WAIT: f32 = 0.05;
/// What a swamped owner needed to hand shards over on 100 machines, when it had to wait for its objects to rest.
const TIME_TO_REST: Duration = Duration::from_millis(2400);
const STEP: Duration = Duration::from_millis(50);

struct Scene {
    cluster: Arc<Cluster>,
    clients: Clients,
    /// What the crowd's requests cost their owners.
    cost: f32,
    /// The parts of a request and of an answer that each node has yet to count.
    owed: [f32; 2],
    /// The seconds of work in each node's queue, and what they were one and two steps ago.
    queues: BTreeMap<ProcessId, [f32; 3]>,
    /// Nodes of 0.5.0 don't.
    tells_delay: bool,
    /// What work waits on every node besides.
    regions_wait: Duration,
}

#[derive(Debug, Default)]
struct Course {
    /// The last time at which some request went unanswered.
    short_until: f32,
    /// The share of the crowd that did, times the seconds.
    shortfall: f32,
    width: usize,
    /// When nine in ten of those nodes had shards.
    heirs_at: f32,
}

impl Scene {
    fn shares(&self) -> BTreeMap<ProcessId, f32> {
        let mut shares = BTreeMap::new();
        for owner in (0..OBJECTS).filter_map(|object| self.cluster.owners(object).pop()) {
            *shares.entry(owner).or_default() += 1.0 / OBJECTS as f32;
        }
        shares
    }

    async fn run(&mut self, seconds: f32, rate_at: impl Fn(f32) -> f32) -> Course {
        let (mut course, mut widths) = (Course::default(), Vec::new());
        for step in 0..(seconds / STEP.as_secs_f32()) as u32 {
            let (at, nodes, shares) = ((STEP * step).as_secs_f32(), self.cluster.nodes(), self.shares());
            let (rate, each) = (rate_at(at), rate_at(at) / nodes.len() as f32);
            let (stateless_cpu, mut served) = (OTHERS_CORES + each * HANDLER, 0.0);
            for node in &nodes {
                let share = shares.get(node).copied().unwrap_or(0.0);
                let asked = share * rate * self.cost;
                let cpu = asked.min(0.97 * CORES - stateless_cpu);
                served += if cpu < asked { share * cpu / asked } else { share };
                let queue = self.queues.entry(*node).or_default();
                let growth = (asked / (0.97 * CORES - stateless_cpu) - 1.0) * STEP.as_secs_f32();
                *queue = [(queue[0] + growth).clamp(0.0, LONGEST_WAIT), queue[0], queue[1]];
                let wait = self.regions_wait
                    + Duration::from_secs_f32(if self.tells_delay { queue[2] } else { 0.0 });
                let groups = [(GroupId(0), GroupUse { processes: 1, cpu, ..GroupUse::default() })].into();
                let measured = Measured {
                    cores: CORES,
                    memory_budget_mb: 8192.0,
                    delay: Delay { micros: wait.as_micros() as u32, is_high: wait > Delay::TARGET },
                    stateless_cpu,
                    groups,
                    ..Measured::default()
                };
                self.cluster.set_measured(*node, measured);
            }
            let due = [0, 1].map(|it| self.owed[it] + each * STEP.as_secs_f32() * [1.0, served][it]);
            self.owed = due.map(f32::fract);
            for member in nodes.iter().map(|node| self.cluster.member(*node)) {
                (0..due[0] as u32).for_each(|_| member.count_request(GroupId(0)));
                (0..due[1] as u32).for_each(|_| member.count_answer(GroupId(0)));
            }
            if rate > 0.0 && served < 0.999 {
                course.short_until = at;
                course.shortfall += (1.0 - served) * rate / CROWD * STEP.as_secs_f32();
            }
            course.width = shares.len();
            widths.push((at, course.width));
            self.cluster.sim.sleep(STEP).await;
        }
        course.heirs_at = widths.iter().find(|(_, width)| 10 * width >= 9 * course.width).unwrap().0;
        course
    }

    fn make_moves_dear(&self) {
        self.cluster.nodes().into_iter().for_each(|node| self.cluster.set_time_to_rest(node, TIME_TO_REST));
    }

    /// The crowd takes `ramp` seconds to arrive, and then stays for eight.
    async fn open(&mut self, crowd: f32, ramp: f32) -> Course {
        let course = self.run(ramp + 8.0, |at| crowd * (at / ramp).min(1.0)).await;
        println!("{crowd} a second in {ramp} s: {course:.2?}");
        course
    }

    async fn announce(&self, notice: Duration) {
        let opens_ms = self.cluster.wall_ms() + notice.as_millis() as u64;
        let commit = async move |member: leasehold_member::Member| {
            let catalog = member.catalog();
            let tenant = Tenant::clone(catalog.tenants().next().unwrap());
            let (id, function) = (tenant.id, Function::new(FunctionId([1; 16]), tenant.id, "tickets"));
            let sales = vec![Sale { function: function.id, opens_ms, rate: CROWD as u32 }];
            let edits = vec![Edit::PutFunction(function), Edit::PutTenant(Tenant { sales, ..tenant })];
            member.commit(Transaction { tenant: id, revision: catalog.revision(id), edits }).await.unwrap();
        };
        self.cluster.on(self.cluster.nodes()[0], commit).await;
    }
}

fn play<F: Future<Output = ()> + Send>(seed: u64, story: impl FnOnce(Scene) -> F + Send + 'static) {
    let run = async move |sim: Sim| {
        let shape = Shape { nodes: NODES, objects: OBJECTS, group_width: 1, ..Shape::default() };
        let cluster = Cluster::start(sim, shape).await;
        let (clients, queues) = (Clients::start(&cluster, 400, 170), BTreeMap::new());
        let mut scene = Scene {
            clients,
            cluster,
            cost: OWNER,
            owed: [0.0; 2],
            queues,
            tells_delay: true,
            regions_wait: Duration::ZERO,
        };
        scene.run(4.0 + 0.3 * seed as f32, |_| 0.0).await;
        story(scene).await;
    };
    Sim::run(seed, run).unwrap_or_else(|violation| panic!("seed {seed}: {violation:?}"));
}

#[test]
fn a_crowd_that_comes_in_a_second_has_its_nodes_within_two() {
    for (seed, crowd, widths) in [(0, CROWD, 8..=80), (1, CROWD / 4.0, 2..=20), (2, 4.0 * CROWD, 80..=100)] {
        play(seed, async move |mut scene| {
            let course = scene.open(crowd, 1.0).await;
            assert!(course.short_until <= 2.0 && widths.contains(&course.width), "{course:?}");
            assert_eq!(scene.clients.failures(), 0);
        });
    }
}

#[test]
fn an_owner_with_a_queue_has_its_heirs_before_the_crowd_has_all_come() {
    for seed in 0..3 {
        play(seed, async |mut scene| {
            let course = scene.open(CROWD, 1.0).await;
            assert!(course.heirs_at.max(course.short_until) < 1.0, "{course:?}");
        });
    }
}

/// A second step would cost as much again.
#[test]
fn where_moves_are_dear_the_first_is_enough_with_or_without_word_of_the_queue() {
    for (seed, crowd, tells_delay) in
        [(0, CROWD, true), (1, CROWD / 4.0, true), (2, 4.0 * CROWD, true), (3, CROWD, false)]
    {
        play(seed, async move |mut scene| {
            scene.make_moves_dear();
            scene.tells_delay = tells_delay;
            let course = scene.open(crowd, 1.0).await;
            assert!(course.heirs_at >= TIME_TO_REST.as_secs_f32(), "{course:?}");
            assert!(course.short_until <= 2.0 + TIME_TO_REST.as_secs_f32(), "{course:?}");
        });
    }
}

#[test]
fn a_crowd_that_needs_every_node_has_them_within_two_seconds() {
    for seed in 0..9 {
        play(seed, async |mut scene| {
            let course = scene.open(4.0 * CROWD, 1.0).await;
            assert!(course.short_until <= 2.0, "the spread is slow: {course:?}");
        });
    }
}

/// An open bug. The region has room for it.
#[test]
#[should_panic(expected = "the spread is slow")]
fn expected_failure_a_crowd_that_fills_two_thirds_of_the_region() {
    // Seeds are searched, since any change to the code changes what a seed does.
    for seed in 2..26 {
        play(seed, async |mut scene| {
            let course = scene.open(6.0 * CROWD, 1.0).await;
            assert_eq!(scene.clients.failures(), 0);
            assert!(course.short_until <= 2.0, "the spread is slow: {course:?}");
        });
    }
}

#[test]
fn a_crowd_that_takes_ten_seconds_is_met_on_its_way() {
    play(3, async |mut scene| {
        let course = scene.open(CROWD, 10.0).await;
        assert!(course.shortfall < 0.2 && course.width <= 80, "{course:?}");
    });
}

#[test]
fn the_heirs_of_an_owner_that_dies_before_any_move_can_serve_its_crowd() {
    play(0, async |mut scene| {
        let owner = scene.cluster.owners(0)[0];
        // Otherwise its shards would have left by then.
        scene.cluster.set_time_to_rest(owner, TIME_TO_REST);
        assert_eq!(scene.run(0.6, |_| CROWD).await.width, 1);
        scene.cluster.sim.kill(owner);
        let course = scene.run(8.0, |_| CROWD).await;
        println!("with the owner killed: {course:.2?}");
        assert!(course.short_until <= 4.0, "{course:?}");
    });
}

#[test]
fn a_crowd_is_not_rushed_to_nodes_that_are_all_swamped_too() {
    play(0, async |mut scene| {
        scene.regions_wait = Duration::from_millis(40);
        assert_eq!(scene.run(2.0, |_| CROWD / 4.0).await.width, 1);
        scene.regions_wait = Duration::ZERO;
        assert!(scene.run(2.0, |_| CROWD / 4.0).await.width > 1);
    });
}

#[test]
fn a_crowd_that_calls_no_object_moves_nothing() {
    play(0, async |mut scene| {
        scene.cost = 0.0;
        assert_eq!(scene.open(CROWD, 1.0).await.width, 1);
    });
}

#[test]
fn an_announced_crowd_finds_its_nodes_ready_though_the_leader_has_changed() {
    play(1, async |mut scene| {
        scene.announce(Duration::from_secs(123)).await;
        assert_eq!(scene.run(2.0, |_| 0.0).await.width, 1);
        scene.announce(Duration::from_secs(6)).await;
        scene.cluster.sim.kill(scene.cluster.leaders()[0]);
        assert!((8..=60).contains(&scene.run(6.0, |_| 0.0).await.width));
        assert_eq!(scene.open(CROWD, 1.0).await.shortfall, 0.0);
    });
}
