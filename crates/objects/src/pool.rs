//! Which process a newly opened object goes to.
//!
//! workerd runs on one thread, and opening an object takes it about a millisecond. So a function
//! has one process while that keeps up, and up to one a core when it doesn't: under a stream of
//! new objects, or when a failover brings thousands at once. When many functions are behind, the
//! cores are what they lack, and more processes would only add their starts to the work.

use std::{
    collections::HashMap,
    io,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use leasehold_model::{VersionId, catalog::Tenant, version::Version};
use leasehold_storage::Storage;
use parking_lot::Mutex;

use crate::host::{Host, Launcher};

/// Rough costs on workerd's thread. They are doubled, so that a process counts as falling behind
/// when it is half busy.
pub const CALL_COST: Duration = Duration::from_micros(250);
const OPEN_COST: Duration = Duration::from_micros(1500);
const START_COST: Duration = Duration::from_millis(50);
/// A shorter backlog counts as none, which leaves the later processes to empty and exit.
const NEGLIGIBLE: Duration = Duration::from_millis(10);
/// Errors in the estimates must not add up without end.
const MAX_BACKLOG: Duration = Duration::from_secs(2);
/// SQLite searches a list of all open databases to open another, and a process's objects share one
/// JavaScript heap. So a process with this many instances is given no more, if that can be helped.
const CROWDED: usize = 1000;
const MAX_PROCESSES: usize = 32;
/// How long a process with no objects stays: a function's only one, and any further one.
const EMPTY_LINGER: Duration = Duration::from_secs(300);
const SPARE_LINGER: Duration = Duration::from_secs(30);
/// About the least that ending a process frees.
const PROCESS_BYTES: u64 = 12 << 20;

/// An estimate of how long a process needs for the work that it has been given.
pub struct Backlog {
    origin: Instant,
    clear_at_micros: AtomicU64,
}

impl Backlog {
    pub fn of_new_process() -> Self {
        Self { origin: Instant::now(), clear_at_micros: AtomicU64::new(START_COST.as_micros() as u64) }
    }

    pub fn add(&self, cost: Duration) {
        let now = self.origin.elapsed();
        let later = |clear_at| (now.max(Duration::from_micros(clear_at)) + cost).min(now + MAX_BACKLOG);
        self.clear_at_micros.update(Relaxed, Relaxed, |clear_at| later(clear_at).as_micros() as u64);
    }

    fn clear_at(&self) -> Instant {
        self.origin + Duration::from_micros(self.clear_at_micros.load(Relaxed))
    }
}

/// A place in a process, held for the length of a grant.
pub struct Seat(pub Arc<Host>);

impl Drop for Seat {
    fn drop(&mut self) {
        self.0.grants.fetch_sub(1, Relaxed);
    }
}

pub struct Pool {
    pub launcher: Launcher,
    cores: usize,
    hosts: Mutex<HashMap<VersionId, Vec<Arc<Host>>>>,
}

impl Pool {
    pub fn new(launcher: Launcher, cores: usize) -> Self {
        Self { launcher, cores, hosts: Mutex::default() }
    }

    pub fn seat(&self, storage: &Storage, tenant: &Arc<Tenant>, version: &Arc<Version>) -> io::Result<Seat> {
        let mut all = self.hosts.lock();
        // A node has one storage at a time, and an earlier one is deposed before the next starts.
        all.entry(version.id).or_default().retain(|host| !host.is_retired() && !host.storage.is_deposed());
        let (hosts, now) = (&all[&version.id], Instant::now());
        let crowding = |host: &Host| host.instances.load(Relaxed).saturating_sub(CROWDED);
        let wait = |host: &Host| host.backlog.clear_at().saturating_duration_since(now + NEGLIGIBLE);
        let has_spare_core = || {
            let is_behind =
                |host: &&Arc<Host>| crowding(host) == 0 && (host.is_starting() || !wait(host).is_zero());
            all.values().flatten().filter(is_behind).nth(self.cores - 1).is_none()
        };
        let wants_another = |best: &Host| crowding(best) > 0 || wait(best) > START_COST && has_spare_core();
        let can_grow = || hosts.len() < MAX_PROCESSES && self.launcher.runtimes.has_room();
        let host = match hosts.iter().min_by_key(|host| (crowding(host), wait(host))) {
            Some(best) if !wants_another(best) || !can_grow() => best.clone(),
            _ => {
                let host = Host::start(&self.launcher, storage.clone(), tenant.clone(), version.clone())?;
                all.entry(version.id).or_default().push(host.clone());
                host
            }
        };
        host.backlog.add(OPEN_COST);
        host.grants.fetch_add(1, Relaxed);
        Ok(Seat(host))
    }

    /// Retires the processes that `unwanted` picks.
    pub fn retire(&self, mut unwanted: impl FnMut(&Host) -> bool) {
        self.hosts.lock().retain(|_, hosts| {
            hosts.extract_if(.., |host| host.is_retired() || unwanted(host)).for_each(|host| host.retire());
            !hosts.is_empty()
        });
    }

    /// Retires the processes that have long had no objects, and more of those when memory is short.
    pub fn retire_empty(&self) {
        let all = self.hosts.lock();
        let mut empty = Vec::new();
        for (index, host) in all.values().flat_map(|hosts| hosts.iter().enumerate()) {
            if host.grants.load(Relaxed) == 0 && !host.is_retired() {
                let linger = if index == 0 { EMPTY_LINGER } else { SPARE_LINGER };
                empty.push((host.backlog.clear_at() + linger, host));
            }
        }
        empty.sort_by_key(|(due, _)| *due);
        let overdue = empty.partition_point(|(due, _)| *due < Instant::now());
        let in_the_way = self.launcher.runtimes.bytes_over_budget().div_ceil(PROCESS_BYTES) as usize;
        empty.iter().take(overdue.max(in_the_way)).for_each(|(_, host)| host.retire());
        drop(all);
        self.retire(|_| false);
    }

    pub fn hosts(&self) -> Vec<Arc<Host>> {
        self.hosts.lock().values().flatten().cloned().collect()
    }
}
