//! Puts a tenant that fills the node behind the quiet ones.
//!
//! The kernel shares CPU out by process, and makes a waking one wait for the running one's turn to
//! end. That is little for throughput, but several times a small request's latency. So while a
//! tenant uses over a quarter of the cores and a quieter one is active, its processes stay off
//! a quarter of them.
//!
//! While heavy tenants alone keep the node busy, nobody gains from interrupting. The node and its
//! processes then wait for each other's turns to end, so that each finds a batch of messages when it
//! runs, and keeps the core's caches for all of them. So it is while the node refuses a crowd, whoever is
//! active, since each refusal would otherwise interrupt a request.

use std::{
    collections::HashMap,
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::available_parallelism,
    time::{Duration, Instant},
};

use leasehold_model::TenantId;
use leasehold_sandbox::Manner;
use parking_lot::Mutex;

use crate::{Runtimes, life::Life, watchdog::TICK};

/// How long a tenant counts as heavy after it last was. It bridges the gap between a process that
/// is killed and its successor.
const HEAVY_FOR: Duration = Duration::from_secs(5);
const ACTIVE_FOR: Duration = Duration::from_secs(5);
/// How long threads stay patient after the node was last busy.
const BUSY_FOR: Duration = Duration::from_secs(1);

pub(crate) struct Fairness {
    /// The CPU time in a tick that makes a tenant heavy.
    heavy: Duration,
    /// What all the cores have in a tick.
    whole: Duration,
    /// The processes' CPU time in a tick that makes the node busy. The node itself adds about half.
    busy: Duration,
    /// As of the last tick.
    is_busy: AtomicBool,
    /// When the node was last busy, for as long as threads are patient.
    last_busy: Mutex<Option<Instant>>,
    pub is_overloaded: AtomicBool,
    records: Mutex<HashMap<TenantId, Record>>,
    /// CPU time since the last review.
    used: Mutex<HashMap<TenantId, Duration>>,
    /// How long processes have had work and no core meanwhile.
    waited: Mutex<Duration>,
}

struct Record {
    active: Instant,
    heavy: Option<Instant>,
    gives_way: bool,
    /// In the last tick.
    weight: f32,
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
            whole: TICK * cores as u32,
            busy: TICK * cores as u32 * 2 / 5,
            is_busy: false.into(),
            last_busy: Mutex::default(),
            is_overloaded: false.into(),
            records: Mutex::default(),
            used: Mutex::default(),
            waited: Mutex::default(),
        }
    }

    fn gives_way(&self, tenant: TenantId) -> bool {
        self.records.lock().get(&tenant).is_some_and(|record| record.gives_way)
    }

    fn weight(&self, tenant: TenantId) -> f32 {
        self.records.lock().get(&tenant).map_or(0.0, |record| record.weight)
    }

    /// The manner of the node's own threads, and of processes that don't give way.
    fn usual_manner(&self) -> Manner {
        if self.last_busy.lock().is_some() { Manner::Patient } else { Manner::Prompt }
    }

    /// Counts CPU time toward the next review. A process that has ended counts like any other.
    pub fn charge(&self, tenant: TenantId, cpu: Duration) {
        *self.used.lock().entry(tenant).or_default() += cpu;
    }

    /// Counts time for which a process had work and no core.
    pub fn note_wait(&self, time: Duration) {
        *self.waited.lock() += time;
    }

    /// Call it every [`TICK`], after examining the processes.
    pub fn review(&self, lives: &[Arc<Life>]) {
        let before = self.usual_manner();
        self.settle(Instant::now());
        if self.usual_manner() != before {
            // A node that may not do this is only a little slower.
            self.usual_manner().set(std::process::id());
        }
        lives.iter().for_each(|life| self.place(life));
    }

    /// Makes a process give way if its tenant does, and only then.
    pub fn place(&self, life: &Life) {
        life.behave(if self.gives_way(life.version.tenant) { Manner::GivesWay } else { self.usual_manner() });
    }

    fn settle(&self, now: Instant) {
        let mut records = self.records.lock();
        let mut used = Vec::from_iter(self.used.lock().drain());
        used.sort_by_key(|(_, cpu)| *cpu);
        records.values_mut().for_each(|record| record.weight = 0.0);
        let (all_cpu, mut cpu_so_far) = (used.iter().map(|(_, cpu)| *cpu).sum::<Duration>(), Duration::ZERO);
        let wanted =
            (all_cpu + std::mem::take(&mut *self.waited.lock())).div_duration_f32(self.whole).min(1.0);
        for (tenant, cpu) in used {
            let new = Record { active: now, heavy: None, gives_way: false, weight: 0.0 };
            let record = records.entry(tenant).or_insert(new);
            cpu_so_far += cpu;
            (record.active, record.weight) =
                (now, wanted * cpu_so_far.div_duration_f32(all_cpu.max(Duration::from_nanos(1))));
            record.heavy = (cpu > self.heavy).then_some(now).or(record.heavy);
        }
        records.retain(|_, record| now - record.active < ACTIVE_FOR);
        let is_heavy = |record: &Record| record.heavy.is_some_and(|heavy| now - heavy < HEAVY_FOR);
        let anyone_to_yield_to = !records.values().all(is_heavy);
        records.values_mut().for_each(|record| record.gives_way = anyone_to_yield_to && is_heavy(record));
        self.is_busy.store(all_cpu > self.busy, Relaxed);
        let mut last_busy = self.last_busy.lock();
        let is_overloaded = self.is_overloaded.load(Relaxed);
        *last_busy = (all_cpu > self.busy || is_overloaded)
            .then_some(now)
            .or(*last_busy)
            .filter(|last| now - *last < BUSY_FOR && (is_overloaded || !anyone_to_yield_to));
    }
}

impl Runtimes {
    /// Whether the node's own work has just taken about three fifths of its cores, or more.
    pub fn is_busy(&self) -> bool {
        self.pool.launcher.fairness.is_busy.load(Relaxed)
    }

    /// The share of the cores that the tenant's processes have just used, with those of all lighter tenants.
    /// So it is small only if holding back all such tenants would free little.
    ///
    /// Processes that are starved use little, and are the last that should be given more. So their waits for a core
    /// count too, up to the whole node, and are put down to tenants by what each used.
    pub fn weight(&self, tenant: TenantId) -> f32 {
        self.pool.launcher.fairness.weight(tenant)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_weighs_what_it_and_all_lighter_ones_use() {
        let (fairness, tenants) = (Fairness::of_cores(4), [0, 1, 2].map(|id| TenantId([id; 16])));
        let weights = |percents: &[u32]| {
            tenants
                .iter()
                .zip(percents)
                .for_each(|(it, percent)| fairness.charge(*it, TICK * *percent / 100));
            fairness.settle(Instant::now());
            tenants.map(|tenant| (100.0 * fairness.weight(tenant)).round())
        };
        assert_eq!(weights(&[300, 40, 4]), [86.0, 11.0, 1.0]);
        assert_eq!(weights(&[100, 120]), [25.0, 55.0, 0.0]);
    }

    #[test]
    fn waiting_for_cores_adds_weight_to_those_who_use_them() {
        let (fairness, tenants) = (Fairness::of_cores(4), [0, 1, 2].map(|id| TenantId([id; 16])));
        for (cores_awaited, weights) in
            [(9, [100.0, 50.0, 4.0]), (1, [50.0, 25.0, 2.0]), (0, [25.0, 12.5, 1.0])]
        {
            tenants
                .iter()
                .zip([50, 46, 4])
                .for_each(|(it, percent)| fairness.charge(*it, TICK * percent / 100));
            fairness.note_wait(TICK * cores_awaited);
            fairness.settle(Instant::now());
            assert_eq!(tenants.map(|tenant| (1000.0 * fairness.weight(tenant)).round() / 10.0), weights);
        }
    }

    #[test]
    fn a_heavy_tenant_gives_way_only_while_a_light_one_is_active() {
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
        assert_eq!(at(30, &[(one, 90), (other, 2)]), [false, false]);
        assert_eq!(at(60, &[(one, 200)]), [false, false]);
    }

    #[test]
    fn threads_are_patient_only_while_heavy_tenants_alone_keep_the_node_busy_or_it_is_overloaded() {
        let (fairness, start) = (Fairness::of_cores(2), Instant::now());
        let at = |millis, loads: &[(u8, u32)]| {
            loads
                .iter()
                .for_each(|(id, percent)| fairness.charge(TenantId([*id; 16]), TICK * *percent / 100));
            fairness.settle(start + Duration::from_millis(millis));
            fairness.usual_manner()
        };
        assert_eq!(at(0, &[(1, 60)]), Manner::Prompt);
        assert_eq!(at(100, &[(1, 120)]), Manner::Patient);
        assert_eq!(at(600, &[(1, 60)]), Manner::Patient);
        assert_eq!(at(1200, &[(1, 60)]), Manner::Prompt);
        assert_eq!(at(1300, &[(1, 120), (2, 1)]), Manner::Prompt);
        fairness.is_overloaded.store(true, Relaxed);
        assert_eq!(at(1400, &[(1, 120), (2, 1)]), Manner::Patient);
    }
}
