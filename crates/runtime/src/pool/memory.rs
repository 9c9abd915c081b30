//! Keeps the ledger up to date, and ends the processes that the budget has no room for.

use std::{
    cmp::Reverse,
    collections::{HashMap, HashSet},
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use leasehold_model::TenantId;
use metrics::{counter, gauge};

use super::{
    Key, Pool, SharedCrew,
    budget::{Candidate, Mark, MemoryUse, WARM},
    crew::retire_if_idle,
    ledger::{BytesByTenant, Claim},
    runner::Runner,
};
use crate::{
    Exit, Process,
    config::Role,
    life::{Life, NEW_PROCESS_BYTES},
    watchdog::TICK,
};

/// A function that was used this recently counts toward the memory that the node wants.
const IN_USE: Duration = Duration::from_secs(30);
/// A process that has been without objects for less may have been started for some that are on their way.
const LEAST_EMPTY: Duration = Duration::from_secs(1);

/// A process that may be stopped, with its crew if it is in one.
type Stoppable = (Arc<Life>, Option<(SharedCrew, Arc<Runner>)>);

pub(super) struct CrowdedOut {
    tenant: TenantId,
    last_used: Instant,
    bytes: u64,
}

impl Pool {
    pub fn used_bytes(&self) -> u64 {
        self.ledger.lock().used_bytes()
    }

    pub fn room_for(&self, tenant: TenantId) -> i64 {
        self.ledger.lock().room_for(tenant)
    }

    pub fn is_exhausted_for(&self, tenant: TenantId) -> bool {
        self.ledger.lock().is_exhausted_for(tenant)
    }

    pub fn is_past(&self, mark: Mark) -> bool {
        self.ledger.lock().is_past(mark)
    }

    pub fn claim(&self, tenant: TenantId, bytes: u64) -> Claim {
        self.ledger.lock().claim(&self.ledger, tenant, bytes)
    }

    /// Call it just before measuring, and give its result to [`Self::make_room`] afterwards.
    pub fn take_spent(&self) -> BytesByTenant {
        self.ledger.lock().take_spent()
    }

    /// The memory that can't be taken back, and that the functions in use would take if their tenants are at home here.
    /// A guest's idle process counts for nothing, or a node that stands in for others would never be given their shards.
    pub fn wanted_bytes(&self, is_at_home: impl Fn(TenantId) -> bool) -> u64 {
        let staying = self.runners().into_iter().filter(|runner| runner.has_declined_within(IN_USE));
        let staying = HashSet::<_>::from_iter(staying.filter_map(|runner| runner.started().map(Process::id)));
        let mut lives = self.launcher.lives();
        let running =
            HashSet::<_>::from_iter(lives.iter().map(|life| (life.version.id, life.hosts_objects())));
        lives.retain(|life| {
            let is_in_use = TICK * life.idle_ticks.load(Relaxed) < IN_USE;
            is_in_use && is_at_home(life.version.tenant)
                || life.in_flight.load(Relaxed) > 0
                || staying.contains(&life.id)
        });
        let crowded_out = self.crowded_out.lock();
        let missing = crowded_out.iter().filter(|(key, it)| !running.contains(key) && is_at_home(it.tenant));
        missing.map(|(_, it)| it.bytes).chain(lives.iter().map(|life| life.memory_bytes.load(Relaxed))).sum()
    }

    /// How long no tenant has had room for a stateless process.
    pub fn full_for(&self) -> Duration {
        self.ledger.lock().full_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Notes whether a start has found room.
    pub(super) fn note_room(&self, (version, role): Key, tenant: TenantId, is_found: bool) {
        let (key, mut crowded_out) = ((version, role == Role::Objects), self.crowded_out.lock());
        match is_found {
            true => crowded_out.remove(&key),
            false => crowded_out
                .insert(key, CrowdedOut { tenant, last_used: Instant::now(), bytes: NEW_PROCESS_BYTES }),
        };
    }

    /// Stops processes until some of the budget is free, so that a cold request needn't wait.
    pub fn make_room(&self, spent: BytesByTenant) {
        let budget = self.launcher.options.memory_budget_bytes;
        let now_measured = self.ledger.lock().unmeasured;
        let mut held = MemoryUse { budget, ..MemoryUse::default() };
        let mut cold_bytes = 0;
        for life in self.launcher.lives() {
            let bytes = life.memory_bytes.load(Relaxed);
            *held.by_tenant.entry(life.version.tenant).or_default() += bytes;
            let is_idle = life.in_flight.load(Relaxed) == 0 && TICK * life.idle_ticks.load(Relaxed) >= WARM;
            cold_bytes += if is_idle && !life.hosts_objects() { bytes } else { 0 };
        }
        let (mut used, spare) = (held.total(), (4 * NEW_PROCESS_BYTES).max(budget - Mark::Evict.of(budget)));
        if let Some(over) = used.checked_sub(Mark::Trim.of(budget)) {
            self.retire_empty_hosts(over);
        }
        let victims =
            if used + spare > budget { held.make_room(self.candidates(), spare) } else { Vec::new() };
        if std::mem::take(&mut self.ledger.lock().is_room_wanted) && victims.is_empty() {
            self.give_notice_to_coldest();
        }
        for Candidate { process: (life, pooled), tenant, bytes, idle } in victims {
            let note_use = |last_used| {
                self.crowded_out
                    .lock()
                    .insert((life.version.id, life.hosts_objects()), CrowdedOut { tenant, last_used, bytes });
            };
            if let Some((crew, runner)) = pooled.filter(|_| idle.is_some()) {
                if runner.hosts_objects() {
                    if self.give_notice(&runner) {
                        note_use(runner.backlog.clear_at());
                    }
                    continue;
                }
                let mut crew = crew.lock();
                if !retire_if_idle(&runner, Duration::ZERO) {
                    // Unless it has been given a request, the next round knows whether it is still working.
                    runner.idle_time().inspect(|_| self.short_of_room.notify_one());
                    continue;
                }
                crew.drop_retired();
                cold_bytes = u64::saturating_sub(cold_bytes, bytes);
            } else {
                life.kill(Exit::Evicted);
            }
            note_use(Instant::now() - idle.unwrap_or_default());
            used = used.saturating_sub(bytes);
            counter!("leasehold_runtime_evictions_total").increment(1);
        }
        let mut ledger = self.ledger.lock();
        let is_full = used + NEW_PROCESS_BYTES > held.limit_for_modest();
        ledger.full_since = is_full.then(|| ledger.full_since.unwrap_or_else(Instant::now));
        (ledger.measured, ledger.measured_bytes, ledger.cold_bytes) = (held, used, cold_bytes);
        ledger.unmeasured -= now_measured;
        ledger.release(spent);
        self.made_room.notify_waiters();
        gauge!("leasehold_runtime_memory_bytes").set(used as f64);
        self.crowded_out.lock().retain(|_, it| it.last_used.elapsed() < IN_USE);
    }

    /// Objects and cron runs wait well before the budget is full. Cold stateless processes don't count against them, but these do.
    fn give_notice_to_coldest(&self) {
        let hosts = self
            .runners()
            .into_iter()
            .filter(|it| it.hosts_objects() && it.started().is_some_and(Process::is_alive));
        let resting = hosts.filter_map(|runner| Some((runner.rest().filter(|rest| *rest >= WARM)?, runner)));
        if let Some((_, coldest)) = resting.max_by_key(|(rest, _)| *rest) {
            self.give_notice(&coldest);
        }
    }

    /// Empty processes for objects go before stateless ones, which a function has fewer of and so uses more often.
    fn retire_empty_hosts(&self, mut wanted_bytes: u64) {
        let bytes =
            |runner: &Runner| runner.started().filter(|it| it.is_alive()).map_or(0, Process::memory_bytes);
        // A retired process stays for its requests, and a stream may last for hours.
        let leaving = self.runners().into_iter().filter(|it| it.is_retired() && !it.has_requests());
        wanted_bytes = wanted_bytes.saturating_sub(leaving.map(|runner| bytes(&runner)).sum());
        let mut empty = Vec::new();
        for (_, crew) in self.crews() {
            for (index, runner) in crew.lock().runners.iter().enumerate().filter(|(_, it)| it.hosts_objects())
            {
                empty
                    .extend(runner.idle_time().map(|idle| ((index > 0, idle), crew.clone(), runner.clone())));
            }
        }
        // A version's first process goes last.
        empty.sort_by_key(|(order, ..)| Reverse(*order));
        for (_, crew, runner) in empty {
            let _no_new_seat = crew.lock();
            if wanted_bytes > 0 && !runner.is_retired() && retire_if_idle(&runner, LEAST_EMPTY) {
                wanted_bytes = wanted_bytes.saturating_sub(bytes(&runner));
            }
        }
    }

    /// Cron runs always count as working.
    fn candidates(&self) -> Vec<Candidate<Stoppable>> {
        let mut pooled = HashMap::new();
        for (_, crew) in self.crews() {
            for runner in &crew.lock().runners {
                pooled.extend(runner.started().map(|process| (process.id(), (crew.clone(), runner.clone()))));
            }
        }
        // An empty process for objects is no reason to end another's work. It has just been started ahead of them, and is
        // trimmed if none come, or else it is already ending.
        let is_empty = |it: &Runner| it.hosts_objects() && it.idle_time().is_some() && it.rest().is_none();
        let mut lives = self.launcher.lives();
        lives.retain(|life| !pooled.get(&life.id).is_some_and(|(_, runner)| is_empty(runner)));
        let candidate = |life: Arc<Life>| {
            let pooled = pooled.remove(&life.id);
            Candidate {
                tenant: life.version.tenant,
                bytes: life.memory_bytes.load(Relaxed),
                idle: pooled
                    .as_ref()
                    .and_then(|(_, it)| if it.hosts_objects() { it.rest() } else { it.idle_time() }),
                process: (life, pooled),
            }
        };
        lives.into_iter().map(candidate).collect()
    }
}
