//! Hosts take their machines' cores, and moves have their price. `--nocapture` prints the figures.

use super::{replay::Traffic, *};

/// What a move costs its callers, in seconds.
#[derive(Clone, Copy, Debug)]
struct Moves {
    /// From the order to the release.
    take: f32,
    /// For how long calls are held on a prompt node, and as long again for each `doubled_at` of its delay.
    stall: f32,
    doubled_at: f32,
}

/// The owner waits for its objects to rest, as below format 5.
const DEAR: Moves = Moves { take: 1.0, stall: 0.6, doubled_at: 0.05 };
/// It waits for nothing, and calls wait for the storage and the heir's process.
const CHEAP: Moves = Moves { take: 0.0, stall: 0.24, doubled_at: 0.5 };
/// A request that waits longer is late.
const LIMIT: f32 = 0.1;
/// The CPU seconds for each function that an heir starts.
const START: f32 = 0.09;

/// Of one machine, as standard scores: its lasting luck with its host, and that of the last second or two.
#[derive(Default)]
struct Luck {
    lasting: f32,
    passing: f32,
}

struct Region {
    world: World,
    moves: Moves,
    luck: BTreeMap<Incarnation, Luck>,
    /// How much the passing luck counts.
    gusts: f32,
}

#[derive(Debug, Default)]
struct Outcome {
    /// Percentages of the requests.
    late_for_delay: f32,
    late_for_moves: f32,
    groups_moved_a_minute: f32,
    starts_a_minute: f32,
}

impl Region {
    fn new(nodes: usize, rate_per_node: f32, moves: Moves, seed: u64) -> Self {
        let mut world = World::with_tenants(nodes, 6 * nodes);
        world.traffic = Some(Traffic::zipf(world.map(), rate_per_node, seed).rough());
        world.move_time = Duration::from_secs_f32(moves.take);
        Self { world, moves, luck: BTreeMap::new(), gusts: 0.0 }
    }

    fn traffic(&mut self) -> &mut Traffic {
        self.world.traffic.as_mut().unwrap()
    }

    fn score(&mut self) -> f32 {
        (0..12).map(|_| self.traffic().roll()).sum::<f32>() - 6.0
    }

    /// Hosts take 14% on average and half of some, and a machine's loss correlates at 0.7 with its loss 50 s later.
    fn on_borrowed_machines(mut self, gusts: f32) -> Self {
        for node in Vec::from_iter(self.world.actors.keys().copied()) {
            let lasting = self.score();
            self.luck.insert(node, Luck { lasting, passing: 0.0 });
        }
        Self { gusts, ..self }
    }

    fn change_luck(&mut self) {
        for (node, mut luck) in std::mem::take(&mut self.luck) {
            for (score, kept) in [(&mut luck.lasting, 0.7_f32.powf(1.0 / 50.0)), (&mut luck.passing, 0.5)] {
                *score = kept * *score + (1.0 - kept * kept).sqrt() * self.score();
            }
            let stolen = 0.1 * (0.9 * luck.lasting + self.gusts * luck.passing).exp();
            self.traffic().stolen.insert(node, stolen.min(0.6));
            self.luck.insert(node, luck);
        }
    }

    /// A node's waits are taken to be exponential, and a write to meet twice its owner's delay. Other nodes' are left out.
    fn run(&mut self, seconds: u32) -> Outcome {
        let (mut outcome, moved) = (Outcome::default(), self.world.leader.shards_moved);
        let each = 100.0 / self.traffic().rates.values().flatten().sum::<f32>() / seconds as f32;
        for _ in 0..seconds {
            self.change_luck();
            let before = self.world.map().clone();
            self.world.run(1.0);
            let (map, traffic) = (&self.world.leader.state.map, self.world.traffic.as_mut().unwrap());
            let mut delays = BTreeMap::new();
            for (node, load) in traffic.demands(map) {
                let delay = *delays.entry(node).or_insert(traffic.delay(node, &load.usage.measured.unwrap()));
                outcome.late_for_delay +=
                    each * load.groups.values().sum::<f32>() * (-LIMIT / (2.0 * delay)).exp();
            }
            traffic.starting.clear();
            let mut started = Vec::new();
            for (span, held) in map.runs() {
                let (group, heir) = (span.group(), held.owner.unwrap());
                let rates = traffic.rates.get(&group).map_or(&[][..], Vec::as_slice);
                for (span, was) in before.holdings.runs(span).filter(|(_, was)| was.owner != held.owner) {
                    let stall =
                        self.moves.stall * (1.0 + delays[&was.owner.unwrap()] / self.moves.doubled_at);
                    let rate = rates.iter().sum::<f32>() * span.count() as f32 / 256.0;
                    outcome.late_for_moves += each * rate * (stall - LIMIT);
                    let mut earlier = before.holdings.runs(Span::of_group(group));
                    if !started.contains(&(heir, group)) && earlier.all(|(_, it)| it.owner != held.owner) {
                        started.push((heir, group));
                        *traffic.starting.entry(heir).or_default() += START * rates.len() as f32;
                        outcome.starts_a_minute += rates.len() as f32 * 60.0 / seconds as f32;
                    }
                }
            }
        }
        let groups = (self.world.leader.shards_moved - moved) as f32 / 256.0;
        Outcome { groups_moved_a_minute: groups * 60.0 / seconds as f32, ..outcome }
    }
}

impl Outcome {
    fn late(&self) -> f32 {
        self.late_for_delay + self.late_for_moves
    }
}

impl Region {
    /// Twelve nodes at ease, which have come to rest.
    fn small(moves: Moves) -> Self {
        let mut region = Self::new(12, 300.0, moves, 1);
        region.run(30);
        region
    }

    fn rob(&mut self, nodes: impl IntoIterator<Item = u64>, part: f32) {
        self.traffic().stolen = nodes.into_iter().map(|node| (World::nth(node), part)).collect();
    }

    fn shards_of(&self, nodes: [u64; 2]) -> u32 {
        nodes.into_iter().map(|node| self.world.shards_of(World::nth(node))).sum()
    }
}

#[test]
fn slow_machines_are_emptied_in_steps_and_take_nothing_back_at_once() {
    for moves in [CHEAP, DEAR] {
        let mut region = Region::small(moves);
        for slow in [[2, 7], [4, 9]] {
            let before = region.shards_of(slow);
            region.rob(slow, 0.7);
            let first = region.run(1).late_for_delay;
            region.run(3);
            assert!((before / 2..before).contains(&region.shards_of(slow)), "{slow:?}, with {moves:?}");
            assert!(region.run(1).late_for_delay < 0.65 * first, "the busiest go first");
            assert!(slow == [2, 7] || region.shards_of([2, 7]) == 0, "they were slow a moment ago");
            region.run(55);
            assert_eq!(region.shards_of(slow), 0, "{slow:?}, with {moves:?}");
            let outcome = region.run(30);
            assert!(outcome.late() < 0.1 && outcome.groups_moved_a_minute == 0.0, "{outcome:?}");
        }
        region.rob([], 0.0);
        region.run(400);
        assert!(region.shards_of([2, 7]) > 0 && region.shards_of([4, 9]) > 0);
    }
}

#[test]
fn a_machine_that_turns_slow_just_after_another_does_not_wait_for_the_takers_to_rest() {
    for moves in [CHEAP, DEAR] {
        let mut region = Region::new(6, 150.0, moves, 1);
        region.run(30);
        let (slow, takers) = (World::nth(4), [0, 1, 2, 3, 5].map(World::nth));
        let before = region.world.shards_of(slow);
        region.rob([4], 0.7);
        let mut seconds = 0;
        while region.world.shards_of(slow) == before && seconds < 30 {
            seconds += 1;
            takers.iter().for_each(|taker| region.world.leader.usages.rest(region.world.now, *taker));
            region.run(1);
        }
        assert!(seconds <= 8, "{moves:?}");
    }
}

#[test]
fn nothing_moves_for_a_delay_that_a_move_would_not_end() {
    let causes: [(_, fn(&mut Region)); 4] = [
        ("the whole region is slow", |region| region.rob(0..12, 0.4)),
        ("most of it is", |region| region.rob(0..8, 0.3)),
        ("all nodes share their processors", |region| {
            region.traffic().shares_processors = true;
            region.rob([2], 0.4);
        }),
        ("it is one bad second", |region| {
            region.rob([2], 0.7);
            region.run(1);
            region.rob([], 0.0);
        }),
    ];
    for (cause, bring_about) in causes {
        let mut region = Region::new(12, 200.0, CHEAP, 1);
        region.run(30);
        let before = region.world.leader.shards_moved;
        bring_about(&mut region);
        region.run(60);
        assert_eq!(region.world.leader.shards_moved, before, "{cause}");
    }
}

#[test]
fn a_node_that_is_slow_from_starting_processes_keeps_its_shards() {
    let mut region = Region::small(CHEAP);
    region.traffic().starting.insert(World::nth(2), 3.5);
    assert_eq!(region.world.settle(10.0), 0);
}

#[test]
fn the_neighbours_of_a_swamped_object_leave_it_and_stay_away() {
    let mut region = Region::small(CHEAP);
    let (group, hot) = (GroupId(5), GroupId(5).shards().next().unwrap());
    let home = region.world.map().holdings.get(hot);
    region.traffic().rates.insert(group, vec![300.0]);
    region.traffic().swamped = Some(hot);
    for seconds in [5, 400] {
        region.run(seconds);
        assert_eq!(region.world.map().holdings.get(hot), home);
        let runs = region.world.map().runs_of(home.owner.unwrap());
        assert_eq!(runs.filter(|run| run.0.group() == group).map(|run| run.0.count()).sum::<u32>(), 1);
    }
}

/// The shape of one region at full size. A leader that is told no delays, as in a roll from 0.5.0, goes by CPU alone.
#[test]
fn on_borrowed_machines_delay_makes_fewer_requests_late_than_cpu_alone_and_moves_stay_few() {
    for (gusts, moves) in [(0.3, DEAR), (0.3, CHEAP), (0.8, DEAR), (0.8, CHEAP)] {
        let [by_cpu, by_delay] = [false, true].map(|tells_delay| {
            let mut region = Region::new(100, 500.0, moves, 1).on_borrowed_machines(gusts);
            region.traffic().tells_delay = tells_delay;
            region.run(40);
            region.run(150)
        });
        println!("gusts of {gusts}, {moves:?}:\n  by CPU: {by_cpu:.2?}\n  by delay: {by_delay:.2?}");
        assert!(by_delay.late() < 0.95 * by_cpu.late() && by_delay.groups_moved_a_minute < 75.0);
    }
}
