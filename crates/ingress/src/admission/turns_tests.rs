use std::collections::VecDeque;

use leasehold_model::FunctionId;

use super::*;

const CORES: usize = 4;

fn key(tenant: u8, function: u8) -> Key {
    (TenantId([tenant; 16]), FunctionId([function; 16]))
}

/// A node that finishes its running requests in order. A waiter is the tick of its arrival.
struct Node {
    turns: Turns<u64>,
    running: VecDeque<Key>,
    /// Each request that got a turn, and how many ticks it waited.
    admitted: Vec<(Key, u64)>,
    arrivals: usize,
}

impl Node {
    fn new() -> Self {
        Self { turns: Turns::new(CORES), running: VecDeque::new(), admitted: Vec::new(), arrivals: 0 }
    }

    fn admit(&mut self, key: Key, arrived: u64) {
        self.running.push_back(key);
        self.admitted.push((key, self.turns.now - arrived));
    }

    fn promote(&mut self) {
        while let Some((key, arrived)) = self.turns.promote() {
            self.admit(key, arrived);
        }
    }

    /// In each tick these requests arrive, and up to `capacity` finish.
    fn run(&mut self, ticks: usize, arrivals: &[Key], capacity: usize, is_full: bool) {
        let steps = arrivals.len().max(capacity);
        for _ in 0..ticks {
            for step in 0..steps {
                if let Some(&key) = arrivals.get(step) {
                    let (now, mut waits) = (self.turns.now, false);
                    self.turns.arrive(key, || (waits = true, (None, now)).1);
                    self.arrivals += 1;
                    if !waits {
                        self.admit(key, now);
                    }
                }
                if (step + 1) * capacity / steps > step * capacity / steps
                    && let Some(key) = self.running.pop_front()
                {
                    self.turns.leave(key);
                    self.promote();
                }
            }
            self.turns.tick(is_full);
            self.promote();
        }
    }

    fn refused(&self) -> usize {
        self.arrivals - self.admitted.len() - self.turns.count.waiting
    }

    fn waits_of(&self, key: Key) -> Vec<u64> {
        self.admitted.iter().filter(|(of, _)| *of == key).map(|(_, waited)| *waited).collect()
    }
}

/// 2,000 requests for 100 functions of 6 tenants.
fn spike() -> Vec<Key> {
    (0..2000).map(|request| (request % 100) as u8).map(|function| key(function % 6, function)).collect()
}

#[test]
fn a_tenfold_spike_on_every_function_keeps_its_goodput_with_few_running_and_short_waits() {
    let mut node = Node::new();
    node.run(10, &spike(), 200, true);
    node.admitted.clear();
    node.run(50, &spike(), 200, true);
    assert!(node.admitted.len() >= 50 * 199, "{}", node.admitted.len());
    assert!(node.admitted.iter().all(|(_, waited)| *waited <= 2));
    assert!(node.running.len() <= 32 * CORES, "{}", node.running.len());
    assert!((0..100).all(|function| node.waits_of(key(function % 6, function)).len() >= 50));

    node.run(5, &spike()[..100], 200, true);
    assert_eq!(node.turns.count.waiting, 0);
}

#[test]
fn neighbours_of_a_spike_do_not_wait() {
    let (mut node, [sibling, other]) = (Node::new(), [key(1, 2), key(2, 3)]);
    let arrivals = [vec![key(1, 1); 2000], vec![sibling; 3], vec![other; 3]].concat();
    node.run(50, &arrivals, 200, true);
    assert_eq!([sibling, other].map(|key| node.waits_of(key)), [[0; 150], [0; 150]]);
}

#[test]
fn neighbours_do_not_wait_for_turns_that_are_stuck() {
    let mut node = Node::new();
    node.run(5, &[key(1, 1); 200], 0, true);
    node.run(1, &[key(1, 2), key(2, 3)], 0, true);
    assert_eq!([key(1, 2), key(2, 3)].map(|key| node.waits_of(key)), [[0], [0]]);
}

#[test]
fn a_burst_is_served_whole() {
    let mut node = Node::new();
    node.run(1, &[key(1, 1); 3000], 200, true);
    node.run(15, &[], 200, true);
    assert_eq!(node.admitted.len(), 3000);
}

#[test]
fn a_crowd_that_meets_a_cold_function_is_not_refused() {
    let mut node = Node::new();
    // Its process takes a second to start. Then each answer brings its client's next request.
    node.run(1, &[key(1, 1); 512], 0, true);
    node.run(10, &[], 0, true);
    node.run(100, &[key(1, 1); 60], 60, true);
    assert_eq!(node.refused(), 0);
}

#[test]
fn requests_that_only_wait_are_not_refused() {
    let mut node = Node::new();
    node.run(40, &spike()[..200], 0, false);
    assert_eq!((node.refused(), node.turns.count.waiting), (0, 0));
}
