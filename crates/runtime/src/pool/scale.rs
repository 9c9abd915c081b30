//! When a version gets another process, and when one goes.
//!
//! workerd runs on one thread. So a version has one process for each role while that keeps up, and gets
//! another when it is *behind*, if a core is spare. When many are behind, the cores are what they lack,
//! and more processes would only add their starts to the work.
//!
//! What a request costs can only be measured. Opening an object costs about a millisecond, and a failover
//! brings thousands between two measurings, so that work is estimated as it is handed out.

use std::{
    sync::atomic::{AtomicU64, Ordering::Relaxed},
    time::{Duration, Instant},
};

use super::{Pool, runner::Runner};

/// Rough costs on workerd's thread. They are doubled, so that a process counts as falling behind
/// when it is half busy.
const CALL_COST: Duration = Duration::from_micros(250);
const OPEN_COST: Duration = Duration::from_micros(1500);
const START_COST: Duration = Duration::from_millis(50);
/// A shorter backlog counts as none, which leaves the later processes to empty and exit.
const NEGLIGIBLE: Duration = Duration::from_millis(10);
/// Errors in the estimates must not add up without end.
const MAX_BACKLOG: Duration = Duration::from_secs(2);

/// SQLite searches a list of all open databases to open another, and a process's objects share one
/// JavaScript heap. So a process with this many instances is given no more, if that can be helped.
const CROWDED: usize = 1000;

/// A process with objects is behind once it is measured to be this busy, whatever its estimate. Its objects can't be
/// spread as requests can, and on a busy machine it has to wait for its core as well.
const BUSY_PERCENT: u32 = 50;
/// Stateless processes that are each this busy are behind.
const HOT_PERCENT: u32 = 75;
/// If one fewer would leave each at most this busy, one goes.
const COOL_PERCENT: u32 = 30;
/// A process stays at least this long, so that a load that wavers doesn't churn them.
pub(super) const SETTLING_TIME: Duration = Duration::from_secs(10);
/// How long a process with nothing to do stays, unless it is its version's first.
pub(super) const SPARE_IDLE_TIME: Duration = Duration::from_secs(30);

/// An estimate of how long a process needs for the objects' work that it has been given.
pub(super) struct Backlog {
    origin: Instant,
    clear_at_micros: AtomicU64,
}

impl Backlog {
    pub fn of_new_process() -> Self {
        Self { origin: Instant::now(), clear_at_micros: AtomicU64::new(START_COST.as_micros() as u64) }
    }

    pub fn add_call(&self) {
        self.add(CALL_COST);
    }

    pub fn add_opening(&self) {
        self.add(OPEN_COST);
    }

    fn add(&self, cost: Duration) {
        let now = self.origin.elapsed();
        let later = |clear_at| (now.max(Duration::from_micros(clear_at)) + cost).min(now + MAX_BACKLOG);
        self.clear_at_micros.update(Relaxed, Relaxed, |clear_at| later(clear_at).as_micros() as u64);
    }

    pub fn clear_at(&self) -> Instant {
        self.origin + Duration::from_micros(self.clear_at_micros.load(Relaxed))
    }

    pub fn wait(&self, now: Instant) -> Duration {
        self.clear_at().saturating_duration_since(now + NEGLIGIBLE)
    }

    /// Whether a new process would get to more work sooner.
    pub fn is_behind(&self, now: Instant) -> bool {
        self.wait(now) > START_COST
    }
}

/// The sums over a version's stateless processes, as last measured.
#[derive(Clone, Copy, Default)]
pub(super) struct Load {
    pub processes: u32,
    pub percent: u32,
    pub in_flight: u32,
}

impl Load {
    /// A single request gains nothing from a second process.
    pub fn is_behind(self) -> bool {
        self.processes > 0 && self.percent >= HOT_PERCENT * self.processes && self.in_flight > self.processes
    }

    pub fn needs_fewer(self) -> bool {
        self.processes > 1 && self.percent <= COOL_PERCENT * (self.processes - 1)
    }
}

impl Runner {
    pub(super) fn crowding(&self) -> usize {
        self.instances().saturating_sub(CROWDED)
    }

    /// By how many percent of a core it is busier than new objects should find it.
    pub(super) fn overwork(&self) -> u32 {
        self.started().map_or(0, |it| it.life().load_percent.load(Relaxed).saturating_sub(BUSY_PERCENT))
    }

    fn needs_a_core(&self, now: Instant) -> bool {
        match self.hosts_objects() {
            true if self.is_in_long_turn() || self.overwork() > 0 => true,
            true => self.crowding() == 0 && (self.is_starting() || !self.backlog.wait(now).is_zero()),
            false => self.serving().is_some_and(|it| it.life().load_percent.load(Relaxed) >= HOT_PERCENT),
        }
    }
}

impl Pool {
    pub(super) fn has_spare_core(&self) -> bool {
        let (now, cores) = (Instant::now(), self.launcher.options.cores);
        self.runners().iter().filter(|it| !it.is_retired() && it.needs_a_core(now)).count() < cores
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn there_is_a_wide_band_between_one_more_process_and_one_fewer() {
        let verdict = |processes, percent, in_flight| {
            let load = Load { processes, percent, in_flight };
            i32::from(load.is_behind()) - i32::from(load.needs_fewer())
        };
        assert_eq!([verdict(1, 90, 2), verdict(1, 100, 1), verdict(1, 0, 0), verdict(0, 0, 0)], [1, 0, 0, 0]);
        assert_eq!([verdict(2, 150, 9), verdict(2, 90, 9), verdict(2, 30, 9)], [1, 0, -1]);
    }
}
