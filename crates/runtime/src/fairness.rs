//! Puts a tenant that fills the node behind the quiet ones.
//!
//! The kernel shares CPU out by process, and makes a waking one wait for the running one's turn to
//! end. That is little for throughput, but several times a small request's latency. So while a
//! tenant uses over a quarter of the cores and a quieter one is active, its processes give way.
//! They stop doing so when that leaves them less than the quarter, so nobody is starved.

use std::{
    collections::HashMap,
    num::NonZero,
    sync::{Arc, atomic::Ordering::Relaxed},
    thread::available_parallelism,
    time::{Duration, Instant},
};

use leasehold_model::TenantId;
use parking_lot::Mutex;

use crate::{life::Life, watchdog::TICK};

/// How long a tenant counts as heavy after it last was. It bridges the gap between a process that
/// is killed and its successor, and is also the longest that a tenant can go without CPU.
const HEAVY_FOR: Duration = Duration::from_millis(700);
const ACTIVE_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Fairness {
    /// The CPU time in a tick that makes a tenant heavy.
    heavy: Duration,
    records: Mutex<HashMap<TenantId, Record>>,
    /// CPU time since the last review.
    used: Mutex<HashMap<TenantId, Duration>>,
}

struct Record {
    active: Instant,
    heavy: Option<Instant>,
    gives_way: bool,
}

impl Default for Fairness {
    fn default() -> Self {
        Self::of_cores(available_parallelism().map_or(1, NonZero::get))
    }
}

impl Fairness {
    fn of_cores(cores: usize) -> Self {
        Self { heavy: TICK * cores.max(2) as u32 / 4, records: Mutex::default(), used: Mutex::default() }
    }

    pub fn gives_way(&self, tenant: TenantId) -> bool {
        self.records.lock().get(&tenant).is_some_and(|record| record.gives_way)
    }

    /// Counts CPU time toward the next review. A process that has ended counts like any other.
    pub fn charge(&self, tenant: TenantId, cpu: Duration) {
        *self.used.lock().entry(tenant).or_default() += cpu;
    }

    /// Call it every [`TICK`], after examining the processes.
    pub fn review(&self, lives: &[Arc<Life>]) {
        self.settle(Instant::now());
        // An idle process loses nothing by staying as it is, until it has worked for a tick.
        for life in lives.iter().filter(|life| life.idle_ticks.load(Relaxed) == 0 || life.gives_way()) {
            life.give_way(self.gives_way(life.version.tenant));
        }
    }

    fn settle(&self, now: Instant) {
        let mut records = self.records.lock();
        for (tenant, cpu) in std::mem::take(&mut *self.used.lock()) {
            let record =
                records.entry(tenant).or_insert(Record { active: now, heavy: None, gives_way: false });
            record.active = now;
            record.heavy = (cpu > self.heavy).then_some(now).or(record.heavy);
        }
        records.retain(|_, record| now - record.active < ACTIVE_FOR);
        let is_heavy = |record: &Record| record.heavy.is_some_and(|heavy| now - heavy < HEAVY_FOR);
        let anyone_to_yield_to = !records.values().all(is_heavy);
        records.values_mut().for_each(|record| record.gives_way = anyone_to_yield_to && is_heavy(record));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_heavy_tenant_gives_way_only_while_a_light_one_is_active_and_it_gets_its_quarter() {
        let (fairness, start) = (Fairness::of_cores(4), Instant::now());
        let [one, other] = [1, 2].map(|id| TenantId([id; 16]));
        let at = |ticks, percents: &[(TenantId, u32)]| {
            percents.iter().for_each(|(tenant, percent)| fairness.charge(*tenant, TICK * *percent / 100));
            fairness.settle(start + TICK * ticks);
            [one, other].map(|tenant| fairness.gives_way(tenant))
        };
        assert_eq!(at(0, &[(one, 200)]), [false, false]);
        assert_eq!(at(1, &[(one, 60), (one, 60), (other, 2)]), [true, false]);
        assert_eq!(at(2, &[(other, 2)]), [true, false], "between two of its processes");
        assert_eq!(at(5, &[(one, 90), (other, 2)]), [false, false]);
        assert_eq!(at(40, &[(one, 200)]), [false, false]);
    }
}
