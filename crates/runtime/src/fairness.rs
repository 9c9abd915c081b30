//! Puts a tenant that fills the node behind the quiet ones.
//!
//! The kernel shares CPU out by process, and makes a waking one wait for the running one's turn to
//! end. That is little for throughput, but several times a small request's latency. So while a
//! tenant uses over a quarter of the cores and a quieter one is active, its processes give way.
//! They stop doing so when that leaves them less than the quarter, so nobody is starved.

use std::{
    collections::HashMap,
    num::NonZero,
    sync::{Arc, OnceLock},
    thread::available_parallelism,
    time::{Duration, Instant},
};

use leasehold_model::TenantId;
use parking_lot::Mutex;

use crate::{
    life::Life,
    sandbox::{Child, Way},
    watchdog::TICK,
};

/// How long a tenant counts as heavy after it last was. It bridges the gap between a process that
/// is killed and its successor, and is also the longest that a tenant can go without CPU.
const HEAVY_FOR: Duration = Duration::from_millis(700);
const ACTIVE_FOR: Duration = Duration::from_secs(5);

pub(crate) struct Fairness {
    /// The CPU time in a tick that makes a tenant heavy.
    heavy: Duration,
    way: OnceLock<Way>,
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
        Self {
            heavy: TICK * cores.max(2) as u32 / 4,
            way: OnceLock::new(),
            records: Mutex::default(),
            used: Mutex::default(),
        }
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
        lives.iter().for_each(|life| self.place(life));
    }

    /// Makes a process give way if its tenant does, and only then.
    pub fn place(&self, life: &Life) {
        if let Some(way) = self.way.get() {
            life.give_way(*way, self.gives_way(life.version.tenant));
        }
    }

    /// Finds out what the node may do, on a process that is about to be stopped.
    pub fn choose_way(&self, trial: &Child) {
        self.way.get_or_init(|| {
            if trial.give_way(Way::Idle, true) && trial.give_way(Way::Idle, false) {
                return Way::Idle;
            }
            tracing::info!("a busy tenant will be kept off a quarter of the cores; `ulimit -e 20` lets it use them while they are idle");
            Way::Cores
        });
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
