//! The shapes that users have, against a model of what requests cost nodes. `--nocapture` prints the figures.

use std::collections::BTreeSet;

use leasehold_control::{GroupUse, Measured};
use leasehold_model::Delay;

use super::*;

/// CPU seconds a request: at the node that it enters, in the owner's own process, in the objects'
/// process together and apart, and in a stateless process.
const ENTRY: f32 = 0.000_4;
const OWNER: f32 = 0.000_8;
const TOGETHER: f32 = 0.001_6;
const APART: f32 = 0.002_2;
const STATELESS: f32 = 0.001_5;
/// A function with more requests a second runs apart, even in a whole group.
const MOST_TOGETHER: f32 = 1000.0;

pub(super) struct Traffic {
    pub cores: f32,
    /// Each function's requests a second.
    pub rates: BTreeMap<GroupId, Vec<f32>>,
    /// Scales every cost.
    relative_cost: f32,
    dice: u64,
    roughness: Option<Roughness>,
    machine_busy: f32,
    /// The part of each node's cores that its host takes.
    pub stolen: BTreeMap<Incarnation, f32>,
    /// The cores that each node spends on starting processes.
    pub starting: BTreeMap<Incarnation, f32>,
    /// A shard with nine tenths of its group's calls, which wait for its process.
    pub swamped: Option<ShardId>,
    /// The seconds that work waits on each node for other programs, which its size doesn't show.
    waits: BTreeMap<Incarnation, f32>,
    /// Nodes of 0.5.0 don't.
    pub tells_delay: bool,
    pub shares_processors: bool,
}

/// What real machines add to the reports.
#[derive(Default)]
struct Roughness {
    /// For how many seconds each node has run each group. New processes are dearer until their code is compiled.
    ages: BTreeMap<(Incarnation, GroupId), f32>,
    /// By how much each node's cores are slower than usual. It wanders over some seconds.
    slowness: BTreeMap<Incarnation, f32>,
}

impl Roughness {
    /// For a second's report. The roll is from 0 up to 1.
    fn apply(&mut self, node: Incarnation, measured: &mut Measured, roll: f32) {
        self.ages.retain(|(other, group), _| *other != node || measured.groups.contains_key(group));
        for (group, used) in &mut measured.groups {
            let age = self.ages.entry((node, *group)).or_default();
            used.cpu *= 1.0 + (-*age / 10.0).exp();
            *age += 1.0;
        }
        let slowness = self.slowness.entry(node).or_default();
        *slowness = 0.85 * *slowness + 0.12 * (roll - 0.5);
        measured.cores /= 1.0 + *slowness;
    }
}

impl Traffic {
    pub fn none() -> Self {
        let rates = BTreeMap::new();
        Self {
            cores: 4.0,
            rates,
            relative_cost: 1.0,
            dice: 1,
            roughness: None,
            machine_busy: 0.0,
            stolen: BTreeMap::new(),
            starting: BTreeMap::new(),
            swamped: None,
            waits: BTreeMap::new(),
            tells_delay: true,
            shares_processors: false,
        }
    }

    /// A hundred functions a node under Zipf 0.99, dealt to the groups at random.
    pub fn zipf(map: &Map, rate_per_node: f32, seed: u64) -> Self {
        let mut traffic = Self { dice: seed, ..Self::none() };
        let (groups, functions) = (Vec::from_iter(map.homes.keys().copied()), 100 * map.nodes.len());
        let weight = |rank: usize| (rank as f32).powf(-0.99);
        let scale = rate_per_node * map.nodes.len() as f32 / (1..=functions).map(weight).sum::<f32>();
        for rank in 1..=functions {
            let group = groups[(traffic.roll() * groups.len() as f32) as usize];
            traffic.rates.entry(group).or_default().push(scale * weight(rank));
        }
        traffic
    }

    pub fn rough(self) -> Self {
        Self { roughness: Some(Roughness::default()), ..self }
    }

    /// From 0 up to 1.
    pub fn roll(&mut self) -> f32 {
        self.dice = self.dice.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.dice >> 40) as f32 / (1 << 24) as f32
    }

    /// What each node would use, if it had the cores.
    pub fn demands(&self, map: &Map) -> BTreeMap<Incarnation, Load> {
        let mut measures = BTreeMap::<Incarnation, (Load, Measured)>::new();
        let (mut entry, mut stateless) = (0.0, 0.0);
        for group in map.homes.keys() {
            let runs = Vec::from_iter(map.holdings.runs(Span::of_group(*group)));
            let is_whole = BTreeSet::from_iter(runs.iter().map(|run| run.1.owner)).len() == 1;
            let rates = self.rates.get(group).map_or(&[][..], Vec::as_slice);
            let all = rates.iter().sum::<f32>() * self.relative_cost;
            let apart = rates.iter().filter(|rate| !is_whole || **rate > MOST_TOGETHER).sum::<f32>()
                * self.relative_cost;
            (entry, stateless) = (entry + all * ENTRY, stateless + apart * STATELESS);
            for (span, holding) in runs {
                let Some(owner) = holding.owner else { continue };
                let ((load, measured), part) =
                    (measures.entry(owner).or_default(), span.count() as f32 / 256.0);
                let swamped = self.swamped.filter(|shard| shard.group() == *group);
                let hot = swamped.filter(|hot| span.shards().any(|shard| shard == *hot));
                let part = if swamped.is_some() { 0.1 * part + hot.map_or(0.0, |_| 0.9) } else { part };
                *load.groups.entry(*group).or_default() += all * part;
                measured.own_cpu += all * part * OWNER;
                let used: &mut GroupUse = measured.groups.entry(*group).or_default();
                used.cpu += part * ((all - apart) * TOGETHER + apart * APART);
                used.processes = rates.len() as u32;
                if let Some(hot) = hot {
                    used.wait = Duration::from_millis(30);
                    load.hot.push((hot, 0.9 * all));
                    *load.groups.entry(*group).or_default() -= 0.9 * all;
                }
            }
        }
        let nodes = map.live_nodes().count() as f32;
        let demand = |node: Incarnation| {
            let (mut load, mut measured) = measures.remove(&node).unwrap_or_default();
            let stolen = self.stolen.get(&node).copied().unwrap_or(0.0);
            (measured.cores, measured.memory_budget_mb) = (self.cores * (1.0 - stolen.min(0.75)), 8192.0);
            measured.starting_cpu = self.starting.get(&node).copied().unwrap_or(0.0);
            measured.processors = self.shares_processors.then_some(1);
            measured.machine_busy = self.machine_busy;
            (measured.own_cpu, measured.stateless_cpu) =
                (measured.own_cpu + entry / nodes, stateless / nodes);
            load.usage.measured = Some(measured);
            (node, load)
        };
        map.live_nodes().map(|node| node.incarnation).map(demand).collect()
    }

    /// A node's delay in seconds. Real ones had 3 ms when 40% busy, 9 when 75% busy, and 18 with a third of their cores taken.
    pub fn delay(&self, node: Incarnation, measured: &Measured) -> f32 {
        let stolen = self.stolen.get(&node).copied().unwrap_or(0.0);
        let busy = ((measured.used() + measured.starting_cpu) / (self.cores * (1.0 - stolen))).min(0.99);
        0.003 * busy / (1.0 - busy) + 0.045 * stolen + self.waits.get(&node).unwrap_or(&0.0)
    }

    /// Each is up to a tenth off, and none shows more than the node's cores.
    pub fn reports(&mut self, map: &Map) -> BTreeMap<Option<Incarnation>, Load> {
        let mut reports = BTreeMap::new();
        for (node, mut load) in self.demands(map) {
            if let Some(mut roughness) = self.roughness.take() {
                roughness.apply(node, load.usage.measured.as_mut().unwrap(), self.roll());
                self.roughness = Some(roughness);
            }
            let busy = load.busy().unwrap();
            let measured = load.usage.measured.as_mut().unwrap();
            let left = self.cores * (1.0 - self.stolen.get(&node).unwrap_or(&0.0));
            let scale = (0.9 + 0.2 * self.roll()).min(0.97 / busy).min(0.97 * left / measured.used());
            if self.tells_delay {
                let wait = Duration::from_secs_f32(self.delay(node, measured) * (0.6 + 0.8 * self.roll()));
                measured.delay = Delay { micros: wait.as_micros() as u32, is_high: wait > Delay::TARGET };
            }
            let groups = measured.groups.values_mut().map(|group| &mut group.cpu);
            groups.chain([&mut measured.own_cpu, &mut measured.stateless_cpu]).for_each(|cpu| *cpu *= scale);
            reports.insert(Some(node), load);
        }
        reports
    }
}

impl World {
    /// The least, the mean and the most that a node is asked for, as shares of its cores.
    fn asked(&self) -> [f32; 3] {
        let demands = self.traffic.as_ref().unwrap().demands(self.map());
        let busy = || demands.values().map(|load| load.busy().unwrap());
        [busy().fold(9.0, f32::min), busy().sum::<f32>() / demands.len() as f32, busy().fold(0.0, f32::max)]
    }
}

#[test]
fn a_cold_cluster_under_zipf_is_balanced_within_a_minute_and_then_left_alone() {
    for (nodes, groups, rates) in [(3, 18, [500, 900]), (30, 180, [500, 700]), (300, 480, [500, 600])] {
        for (rate, seed) in rates.into_iter().flat_map(|rate| (1..=3).map(move |seed| (rate, seed))) {
            let mut world = World::with_tenants(nodes, groups);
            world.traffic = Some(Traffic::zipf(world.map(), rate as f32, seed));
            let mut most = vec![world.asked()[2]];
            for seconds in [10.0, 20.0, 30.0] {
                world.run(seconds);
                most.push(world.asked()[2]);
            }
            let ([least, mean, _], moved) = (world.asked(), world.leader.shards_moved as f32 / 256.0);
            world.run(60.0);
            let later = world.leader.shards_moved as f32 / 256.0 - moved;
            let widest = world.map().homes.keys().map(|group| world.owners(*group).len()).max().unwrap();
            println!(
                "{nodes} nodes at {rate}/s: busiest {most:.2?} after 0, 10, 30 and 60 s, mean {mean:.2}, least \
                 {least:.2}; {moved:.0} groups' worth moved, and {later:.1} in the next minute; {} split, over up to {widest}",
                world.split_groups()
            );
            assert!(most[3] < f32::max(0.76, mean + 0.1) && later <= 1.0 + nodes as f32 / 10.0);
        }
    }
}

#[test]
fn an_on_sale_spreads_within_seconds_over_the_nodes_that_it_needs() {
    for (nodes, cores, rate, widths, seconds) in
        [(3, 2.0, 2500.0, 3..=3, 3.5), (30, 4.0, 10_000.0, 4..=12, 10.0)]
    {
        let mut world = World::with_tenants(nodes, 1);
        // One hot function's requests are cheap.
        world.traffic = Some(Traffic { cores, relative_cost: 0.36, ..Traffic::none() });
        world.run(10.0);
        world.traffic.as_mut().unwrap().rates.insert(GroupId(0), vec![rate]);
        world.run(seconds);
        println!("{nodes} nodes: {:.2?} over {}", world.asked(), world.owners(GroupId(0)).len());
        assert!(world.asked()[2] < 0.85, "{:?}", world.asked());
        world.settle(30.0);
        assert!(widths.contains(&world.owners(GroupId(0)).len()), "{}", world.owners(GroupId(0)).len());
    }
}

/// Five nodes have the groups, and a sixth joins. The last `slow` of them are delayed.
fn with_a_slow_newcomer(slow: u64) -> World {
    let mut world = World::with_tenants(5, 18);
    world.traffic =
        Some(Traffic { stolen: (6 - slow..6).map(|it| (World::nth(it), 0.55)).collect(), ..Traffic::none() });
    world.run(2.0);
    world.join("a", 1);
    world.run(1.5);
    world
}

#[test]
fn a_delayed_node_is_given_no_shards_unless_most_of_its_region_is_delayed_too() {
    for (slow, is_passed_over) in [(1, true), (2, true), (4, false)] {
        let (mut world, newcomer) = (with_a_slow_newcomer(slow), World::nth(5));
        let shards = |world: &World| {
            let coming = world.map().runs().filter(|(_, it)| it.leaving && it.heir == Some(newcomer));
            world.shards_of(newcomer) + coming.map(|(span, _)| span.count()).sum::<u32>()
        };
        let before = shards(&world);
        (0..6).for_each(|_| _ = world.add_tenant(None));
        world.actor(0).is_heard = false;
        world.run(10.0);
        world.traffic.as_mut().unwrap().rates.insert(GroupId(1), vec![1200.0; 2]);
        world.run(30.0);
        assert!(world.map().runs().all(|(_, it)| it.owner.is_some()) && world.owners(GroupId(1)).len() > 1);
        assert_eq!(shards(&world) == before, is_passed_over, "with {slow} slow");
    }
}

#[test]
fn a_failovers_backlog_is_spread_only_once_most_nodes_are_at_ease() {
    for (others_rate, machine_busy, is_spread_at_once) in
        [(100.0, 0.0, true), (1050.0, 0.0, false), (100.0, 0.95, false)]
    {
        let mut world = World::with_tenants(9, 9);
        let rates = BTreeMap::from_iter((1..=5).map(|group| (GroupId(group), vec![others_rate / 2.0; 2])));
        world.traffic = Some(Traffic { machine_busy, ..Traffic::none() });
        world.run(3.0);
        world.actor(0).is_heard = false;
        world.run(3.5);
        let traffic = world.traffic.as_mut().unwrap();
        traffic.rates = rates;
        traffic.rates.insert(GroupId(0), vec![900.0; 3]);
        world.run(8.0);
        assert_eq!(world.owners(GroupId(0)).len() > 1, is_spread_at_once);
        world.traffic.as_mut().unwrap().rates.retain(|group, _| *group == GroupId(0));
        world.run(12.0);
        assert!(world.owners(GroupId(0)).len() > 1);
    }
}

#[test]
fn a_swamped_owner_is_hurried_only_once_every_process_can_read_that() {
    for format in [Format::V0_3, Format::V0_4] {
        let mut world = World::with_tenants(5, 1);
        world.leader.record(leasehold_control::state::Change::raise(format));
        let rates = [(GroupId(0), vec![2000.0])].into();
        world.traffic = Some(Traffic { rates, ..Traffic::none() });
        let recalled = (0..100).find_map(|_| {
            world.run(0.05);
            world.map().runs().find(|(_, holding)| holding.leaving)
        });
        assert_eq!(recalled.unwrap().1.is_urgent, format == Format::V0_4);
    }
}

#[test]
fn nothing_moves_when_every_node_is_full_and_a_new_node_is_then_used() {
    for (nodes, groups) in [(3, 18), (30, 180)] {
        let mut world = World::with_tenants(nodes, groups);
        world.traffic = Some(Traffic::zipf(world.map(), 500.0, 1));
        world.run(60.0);
        world.traffic.as_mut().unwrap().relative_cost = 6.0;
        world.run(2.0);
        assert!(world.asked()[0] > 0.9, "{:?}", world.asked());
        assert_eq!(world.settle(60.0), 0);
        let new = world.join("a", 1)[0];
        world.run(30.0);
        assert!(world.shards_of(new) > 0);
    }
}

#[test]
fn a_crowd_is_not_spread_to_full_nodes_for_their_calm_moments() {
    let mut world = World::with_tenants(30, 1);
    world.traffic = Some(Traffic::none());
    for second in 0..50 {
        let (traffic, full) =
            (world.traffic.as_mut().unwrap(), (0..30).filter(|node| second < 10 || *node != second % 30));
        traffic.waits = full.map(|node| (World::nth(node), 0.03)).collect();
        traffic.rates.extend((second == 10).then(|| (GroupId(0), vec![2000.0])));
        world.run(1.0);
    }
    assert_eq!(world.owners(GroupId(0)).len(), 1);
    world.traffic.as_mut().unwrap().waits.clear();
    world.run(30.0);
    assert!(world.owners(GroupId(0)).len() > 1);
}

/// Any group would take another node past the target.
#[test]
fn in_a_busy_region_a_robbed_node_sheds_only_once_it_is_swamped() {
    for (wait, sheds) in [(0.03, false), (1.0, true)] {
        let mut world = World::with_tenants(6, 36);
        let rates = world.map().homes.keys().map(|group| (*group, vec![160.0])).collect();
        world.traffic = Some(Traffic { rates, ..Traffic::none() });
        world.run(30.0);
        let (robbed, before) = (World::nth(2), world.shards_of(World::nth(2)));
        world.traffic.as_mut().unwrap().waits.insert(robbed, wait);
        world.run(6.0);
        assert_eq!(world.shards_of(robbed) < before, sheds, "at {wait} s");
    }
}

#[test]
fn a_busy_fleet_of_uneven_machines_comes_to_rest() {
    for (nodes, tenants) in [(15, 24), (30, 180), (100, 160), (100, 600)] {
        for seed in 1..=3 {
            let mut world = World::new(nodes);
            (0..tenants).for_each(|_| _ = world.add_tenant(None));
            world.run(10.0);
            let traffic = Traffic::zipf(world.map(), 750.0, seed);
            world.traffic = Some(traffic.rough());
            world.run(60.0);
            let ([_, _, early], before) = (world.asked(), world.leader.shards_moved);
            world.run(240.0);
            let [_, mean, most] = world.asked();
            let moved = (world.leader.shards_moved - before) as f32 / 256.0 / 4.0;
            println!(
                "{nodes} nodes, {tenants} tenants: mean {mean:.2}, busiest {early:.2} after one minute and {most:.2} \
                 after five; {moved:.1} groups' worth moved a minute; {} split",
                world.split_groups()
            );
            assert!(early.max(most) < 1.0 && moved < nodes as f32 / 4.0);
        }
    }
}

#[test]
fn a_large_cluster_gives_each_tenant_a_group() {
    let mut world = World::new(100);
    let groups = |world: &mut World| BTreeSet::from_iter((0..600).map(|_| world.add_tenant(None)));
    let first = groups(&mut world);
    assert_eq!(first.len(), 600);
    let later = groups(&mut world);
    assert_eq!(first.union(&later).count(), 800);
    assert!(later.iter().all(|group| group.jurisdiction().is_none()));
    world.run(10.0);
    assert!(world.actors.keys().all(|node| world.shards_of(*node) >= 6 * GroupId::SHARDS));
}
