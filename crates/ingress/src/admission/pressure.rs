//! How many requests the node runs at once, and for how long the rest may wait.
//!
//! Concurrency alone is no sign of overload: a function may be waiting on a slow upstream, or on objects that
//! are failing over. So the limit falls only while the node's processors are full, and rises whenever they are not.
//!
//! It is one limit for all functions. The node is one process among its runtimes, and gets its turn on a core
//! only as they run out of work. With more inside them it could not read requests fast enough to refuse them.

use std::time::Duration;

pub(super) const TICK: Duration = Duration::from_millis(100);
/// For each core: the limit while the processors stay full, and while they have long been free.
const LEAST_RUNNING: usize = 24;
const USUAL_RUNNING: usize = 96;
/// A burst gets its turn, as when a crowd meets a cold function.
const BURST_WAIT_TICKS: u64 = 40;
/// A queue that has stood for this long is no burst.
const BURST_TICKS: u32 = 30;
const STANDING_WAIT_TICKS: u64 = 10;
/// A queue that has grown in this many ticks is overload, and so is one of more than a few seconds' work.
const GROWING_TICKS: u32 = 8;
const MOST_WAITING: usize = 4096;
const OVERLOAD_WAIT_TICKS: u64 = 2;

/// What happened in one tick.
#[derive(Clone, Copy, Default)]
pub(super) struct Flow {
    pub arrived: usize,
    pub left: usize,
    pub refused: usize,
}

pub(super) struct Pressure {
    cores: usize,
    limit: usize,
    /// For how many ticks the queue has not been empty, and in how many of those far more came than left.
    standing_ticks: u32,
    growing_ticks: u32,
    left_per_tick: f64,
}

impl Pressure {
    pub fn new(cores: usize) -> Self {
        Self { cores, limit: USUAL_RUNNING * cores, standing_ticks: 0, growing_ticks: 0, left_per_tick: 0.0 }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    pub fn longest_wait_ticks(&self) -> u64 {
        match (self.growing_ticks, self.standing_ticks) {
            (GROWING_TICKS.., _) => OVERLOAD_WAIT_TICKS,
            (_, BURST_TICKS..) => STANDING_WAIT_TICKS,
            _ => BURST_WAIT_TICKS,
        }
    }

    pub fn tick(&mut self, are_processors_full: bool, flow: Flow, running: usize, waiting: usize) {
        let (least, usual) = (LEAST_RUNNING * self.cores, USUAL_RUNNING * self.cores);
        self.limit = match are_processors_full {
            true => (self.limit * 3 / 4).max(least),
            false => (self.limit * 3 / 2).min(usual.max(2 * running)),
        };
        self.left_per_tick = 0.7 * self.left_per_tick + 0.3 * flow.left as f64;
        let has_grown = flow.arrived as f64 > 1.5 * self.left_per_tick.max(flow.left as f64);
        self.standing_ticks = if waiting > 0 { self.standing_ticks.saturating_add(1) } else { 0 };
        self.growing_ticks = match waiting {
            0 if flow.refused == 0 => 0,
            _ if waiting > MOST_WAITING * self.cores.div_ceil(4) => GROWING_TICKS,
            _ => (self.growing_ticks + u32::from(has_grown || flow.refused > 0)).min(GROWING_TICKS),
        };
    }
}
