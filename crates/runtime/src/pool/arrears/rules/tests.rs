//! A process and its callee, in steps of 10 ms.

use std::collections::VecDeque;

use super::*;

const TICK: Duration = Duration::from_millis(10);

/// When the calls of a request end.
#[derive(Clone, Copy)]
enum Callee {
    /// It serves so many a tick, in order.
    Serves(u32),
    /// After so many ticks, however many there are.
    Waits(u32),
}

struct World {
    rules: Rules,
    start: Instant,
    tick: u32,
    /// Each request's path, its calls, and the tick of its answer.
    working: VecDeque<(&'static str, u32, u32)>,
    /// For a process of the tenant, beside this work.
    others_queue: Duration,
    memory_holds: usize,
}

#[derive(Debug, Default)]
struct Outcome {
    passed: usize,
    longest_at_door: Duration,
    longest_work: Duration,
    most_working: usize,
}

impl World {
    fn new() -> Self {
        let (start, working) = (Instant::now(), VecDeque::new());
        let rules = Rules::new(start);
        Self { rules, start, tick: 0, working, others_queue: Duration::ZERO, memory_holds: usize::MAX }
    }

    fn passes(&mut self, path: &str) -> bool {
        matches!(self.rules.arrive(&Words::new("POST", path)), Verdict::Pass(_))
    }

    /// So many orders come each tick, and wait for as long as it takes.
    fn run(&mut self, seconds: u32, orders: usize, calls: u32, callee: Callee) -> Outcome {
        let (mut outcome, mut door, mut _waiter) = (Outcome::default(), VecDeque::new(), None);
        for _ in 0..100 * seconds {
            self.tick += 1;
            let now = self.tick;
            door.extend(std::iter::repeat_n(now, orders));
            while let Some(arrived) = door.front() {
                outcome.longest_at_door = outcome.longest_at_door.max(TICK * (now - arrived));
                if let Verdict::Wait(_, waiting) = self.rules.arrive(&Words::new("POST", "/api/order")) {
                    _waiter = Some(waiting);
                    break;
                }
                (outcome.passed, _waiter) = (outcome.passed + 1, None);
                door.pop_front();
                self.working.push_back(("/api/order", calls, now));
            }
            let oldest = self.working.front().map_or(Duration::ZERO, |(.., at)| TICK * (now - at));
            outcome.longest_work = outcome.longest_work.max(oldest);
            outcome.most_working = outcome.most_working.max(self.working.len());
            let queued = self.work(callee, oldest);
            self.report(queued);
        }
        outcome
    }

    fn work(&mut self, callee: Callee, oldest: Duration) -> Duration {
        match callee {
            Callee::Waits(ticks) => {
                self.working.retain(|(.., at)| self.tick - at < ticks);
                self.others_queue
            }
            Callee::Serves(mut left) => {
                self.working.retain_mut(|(_, calls, _)| {
                    let served = left.min(*calls);
                    (left, *calls) = (left - served, *calls - served);
                    *calls > 0
                });
                oldest
            }
        }
    }

    fn report(&mut self, queued: Duration) {
        let step = self.working.len().div_ceil(16).max(1);
        let rows = self.working.iter().step_by(step).map(|&(path, calls, at)| Row {
            target: format!("POST http://shop{path}"),
            requests: step as f32,
            calls: calls as f32,
            age_ms: if calls > 0 { 10.0 * (self.tick - at) as f32 } else { 0.0 },
        });
        let is_full = self.working.len() > self.memory_holds;
        self.rules.ask();
        self.rules.hear(rows.collect(), queued, is_full, self.start + TICK * self.tick);
    }
}

#[test]
fn a_crowd_is_let_in_as_fast_as_its_calls_are_served_and_its_callbacks_always_are() {
    for (calls, served) in [(1, 1), (3, 10), (20, 1), (1, 20)] {
        let mut world = World::new();
        let outcome = world.run(20, 40 / calls as usize + 4, calls, Callee::Serves(served));
        let possible = (2000 * served / calls) as usize;
        assert!(outcome.passed >= possible * 95 / 100, "{outcome:?} of {possible}");
        assert!(outcome.longest_work < Duration::from_secs(5), "{outcome:?}");
        assert!((0..1000).all(|_| world.passes("/api/paid")));
        assert!((0..1000).any(|_| !world.passes("/api/order")));
    }
}

/// As for a slow provider, a failover or an outage of the store.
#[test]
fn calls_that_only_wait_keep_nobody_out() {
    for ticks in [3, 200, 2500] {
        let outcome = World::new().run(40, 5, 1, Callee::Waits(ticks));
        assert!(outcome.passed == 20_000 && outcome.longest_at_door <= STEP, "{outcome:?}");
    }
}

#[test]
fn a_queue_keeps_nobody_out_whose_work_is_not_in_it() {
    for (calls, ticks) in [(0, 1000), (3, 5)] {
        let mut world = World { others_queue: Duration::from_secs(10), ..World::new() };
        let outcome = world.run(20, 5, calls, Callee::Waits(ticks));
        assert_eq!(outcome.longest_at_door, Duration::ZERO);
    }
}

#[test]
fn one_request_that_leaves_thousands_of_calls_keeps_not_even_its_own_kind_out() {
    let mut world = World::new();
    world.working.push_back(("/api/order", 5000, 0));
    world.run(5, 0, 0, Callee::Serves(1));
    assert!(world.passes("/api/order"));
}

#[test]
fn work_that_fills_memory_is_replaced_only_as_it_ends() {
    let mut world = World { memory_holds: 300, ..World::new() };
    let outcome = world.run(20, 2, 0, Callee::Waits(500));
    assert!(outcome.most_working < 330 && outcome.passed > 1000, "{outcome:?}");
    assert!(world.passes("/api/paid"));
}
