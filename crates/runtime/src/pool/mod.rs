//! Processes for stateless work: started when first needed, multiplied when busy, and stopped when
//! idle or when others need their memory.

mod afterwork;
mod budget;
mod group;

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

pub(crate) use budget::overdraft_limit;
use futures::FutureExt;
pub use group::Lease;
use leasehold_model::{TenantId, VersionId, catalog::Tenant};
use metrics::{counter, gauge};
use parking_lot::{Mutex, RwLock};
use tokio::{sync::Notify, time::timeout};

use self::{
    budget::{Candidate, Holdings},
    group::{Group, Member, Starting},
};
use crate::{
    Exit, RunError, Versions, config::Role, launcher::Launcher, life::NEW_PROCESS_BYTES, watchdog::TICK,
};

/// How long a cold request waits for memory before it is refused.
const ROOM_TIME: Duration = Duration::from_secs(2);

/// A function that was used this recently counts toward the memory that the node wants.
const IN_USE: Duration = Duration::from_secs(30);

type Key = (VersionId, Role);
type SharedGroup = Arc<Mutex<Group>>;

pub(crate) struct Pool {
    pub launcher: Arc<Launcher>,
    pub versions: Versions,
    /// Asks for [`Self::make_room`] before the next tick.
    pub short_of_room: Notify,
    groups: RwLock<HashMap<Key, SharedGroup>>,
    /// Each tenant's processes beyond the first of a group.
    extras: Mutex<HashMap<TenantId, usize>>,
    ledger: Mutex<Ledger>,
    made_room: Notify,
    /// Versions that are in use and have no process for lack of room: their last use, and their bytes.
    crowded_out: Mutex<HashMap<VersionId, (Instant, u64)>>,
}

/// The memory of all the node's processes, those of objects included.
#[derive(Default)]
struct Ledger {
    measured: Holdings,
    measured_bytes: u64,
    starting: u64,
    /// Processes that have started since the measuring began.
    unmeasured: u64,
}

impl Ledger {
    fn used_bytes(&self) -> u64 {
        self.measured_bytes + (self.starting + self.unmeasured) * NEW_PROCESS_BYTES
    }
}

impl Pool {
    pub fn new(launcher: Arc<Launcher>, versions: Versions) -> Arc<Self> {
        let measured = Holdings { budget: launcher.options.memory_budget_bytes, ..Holdings::default() };
        Arc::new(Self {
            launcher,
            versions,
            short_of_room: Notify::new(),
            groups: RwLock::default(),
            extras: Mutex::default(),
            ledger: Mutex::new(Ledger { measured, ..Ledger::default() }),
            made_room: Notify::new(),
            crowded_out: Mutex::default(),
        })
    }

    pub fn is_warm(&self, version: VersionId) -> bool {
        let key = (version, Role::Requests { traced: false });
        self.groups.read().get(&key).is_some_and(|group| group.lock().is_warm())
    }

    pub fn may_have_afterwork(&self) -> bool {
        let working = |(_, group): (Key, SharedGroup)| {
            group.lock().members.iter().filter(|it| it.may_have_afterwork()).count()
        };
        // It doesn't stop at the first, so that all are asked at once.
        self.groups().into_iter().map(working).sum::<usize>() > 0
    }

    pub fn used_bytes(&self) -> u64 {
        self.ledger.lock().used_bytes()
    }

    /// The memory that all functions in use would take.
    pub fn wanted_bytes(&self) -> u64 {
        let mut lives = self.launcher.lives();
        lives.retain(|life| TICK * life.idle_ticks.load(Relaxed) < IN_USE);
        let crowded_out: u64 = self.crowded_out.lock().values().map(|(_, bytes)| bytes).sum();
        crowded_out + lives.iter().map(|life| life.memory_bytes.load(Relaxed)).sum::<u64>()
    }

    /// Whether someone is tailing the version's function.
    pub async fn is_traced(&self, version: VersionId) -> bool {
        let tails = &self.launcher.tails;
        tails.any() && self.versions.get(version).await.is_ok_and(|version| tails.follows(version.function))
    }

    pub async fn lease(self: &Arc<Self>, tenant: &Arc<Tenant>, key: Key) -> Result<Lease, RunError> {
        let known = self.groups.read().get(&key).cloned();
        let group = known.unwrap_or_else(|| {
            let new = || {
                Arc::new(Mutex::new(Group { tenant: tenant.clone(), members: Vec::new(), starting: None }))
            };
            self.groups.write().entry(key).or_insert_with(new).clone()
        });
        let mut tries = 0;
        while tries < 3 {
            let starting = {
                let mut locked = group.lock();
                let lease = locked.lease().or_else(|| {
                    let stuck =
                        locked.starting.is_none() && locked.extras() > 0 && !self.allow_extra(tenant.id);
                    stuck.then(|| locked.lease_any())?
                });
                match lease {
                    Some(lease) if lease.process().life().version.tenant == tenant.id => return Ok(lease),
                    Some(_) => return Err(RunError::not_started("the version belongs to another tenant")),
                    None => locked.tenant = tenant.clone(),
                }
                // A burst may fill one new process after another.
                tries += usize::from(!locked.is_full());
                locked.starting.get_or_insert_with(|| self.grow(&group, tenant, key)).clone()
            };
            starting.await?;
        }
        Err(RunError::not_started("its process keeps ending"))
    }

    /// A tenant's busy functions may not take every core between them.
    fn allow_extra(&self, tenant: TenantId) -> bool {
        let mut extras = self.extras.lock();
        let count = extras.entry(tenant).or_default();
        *count += 1;
        *count < self.launcher.options.busy_processes
    }

    /// The start runs on its own, since the request that asked for it may be cancelled.
    fn grow(self: &Arc<Self>, group: &SharedGroup, tenant: &Arc<Tenant>, (id, role): Key) -> Starting {
        let (pool, group, tenant) = (self.clone(), group.clone(), tenant.clone());
        let task = tokio::spawn(async move {
            let start = pool.start(&tenant, id, role);
            let started = start.await.inspect_err(|error| {
                counter!("leasehold_runtime_failed_starts_total").increment(1);
                tracing::warn!(tenant = %tenant.id, version = %id, %error, "a function did not start");
            });
            let mut group = group.lock();
            group.starting = None;
            group.members.push(started?);
            Ok(())
        });
        task.map(|ended| ended.map_err(RunError::not_started)?).boxed().shared()
    }

    async fn start(&self, tenant: &Tenant, id: VersionId, role: Role) -> Result<Arc<Member>, RunError> {
        let version = self.versions.get(id).await.map_err(RunError::not_started)?;
        let asked = Instant::now();
        // Memory is taken only once the turn has come, or a queue of starts would evict every warm
        // process. It is waited for before, so that no turn is spent on waiting.
        let room = self.wait_for_room(tenant.id, ROOM_TIME, |_| ()).await;
        match room {
            Ok(()) => self.crowded_out.lock().remove(&id),
            Err(_) => self.crowded_out.lock().insert(id, (asked, NEW_PROCESS_BYTES)),
        };
        room?;
        let start = async {
            self.wait_for_room(tenant.id, ROOM_TIME / 10, |ledger| ledger.starting += 1).await?;
            let started =
                async { Member::new(self.launcher.start_now(tenant, version, role, None).await?).await }
                    .await;
            let mut ledger = self.ledger.lock();
            (ledger.starting, ledger.unmeasured) = (ledger.starting - 1, ledger.unmeasured + 1);
            started
        };
        self.launcher.starts.for_visitor(tenant.id, start).await
    }

    async fn wait_for_room(
        &self,
        tenant: TenantId,
        limit: Duration,
        take: impl FnOnce(&mut Ledger),
    ) -> Result<(), RunError> {
        let wait = async {
            loop {
                let made_room = self.made_room.notified();
                {
                    let mut ledger = self.ledger.lock();
                    if ledger.used_bytes() + NEW_PROCESS_BYTES <= ledger.measured.limit_for(tenant) {
                        return take(&mut ledger);
                    }
                }
                self.short_of_room.notify_one();
                made_room.await;
            }
        };
        timeout(limit, wait).await.map_err(|_| RunError::not_started("the node's memory budget is used up"))
    }

    /// Gives each function the number of processes that its load calls for.
    pub fn tend(self: &Arc<Self>) {
        let groups = self.groups();
        let mut extras = HashMap::new();
        let mut hot = Vec::new();
        for (key, group) in groups {
            let mut locked = group.lock();
            if locked.tend(self.launcher.options.idle_time) {
                hot.push((key, group.clone()));
            }
            *extras.entry(locked.tenant.id).or_default() += locked.extras();
        }
        *self.extras.lock() = extras;
        for (key, group) in hot {
            let mut locked = group.lock();
            if locked.starting.is_none() && self.allow_extra(locked.tenant.id) {
                locked.starting = Some(self.grow(&group, &locked.tenant, key));
            }
        }
        self.crowded_out.lock().retain(|_, (used, _)| used.elapsed() < IN_USE);
        // Whoever else holds a group is about to add to it.
        self.groups
            .write()
            .retain(|_, group| Arc::strong_count(group) > 1 || !group.lock().members.is_empty());
    }

    /// Stops processes until some of the budget is free, so that a cold request needn't wait.
    pub fn make_room(&self) {
        let budget = self.launcher.options.memory_budget_bytes;
        let now_measured = self.ledger.lock().unmeasured;
        let mut held = Holdings { budget, ..Holdings::default() };
        for life in self.launcher.lives() {
            *held.by_tenant.entry(life.version.tenant).or_default() += life.memory_bytes.load(Relaxed);
        }
        let (mut used, spare) = (held.total(), (4 * NEW_PROCESS_BYTES).max(budget / 16));
        let victims =
            if used + spare > budget { held.make_room(self.candidates(), spare) } else { Vec::new() };
        for Candidate { process: (group, member), bytes, idle, .. } in victims {
            let mut group = group.lock();
            match (idle, member.idle_time()) {
                (None, _) => member.life().kill(Exit::MemoryLimit),
                // It has been given a request meanwhile.
                (Some(_), None) => continue,
                (Some(_), Some(_)) if member.may_have_afterwork() => {
                    // The next round has its answer.
                    self.short_of_room.notify_one();
                    continue;
                }
                (Some(_), Some(_)) => group.members.retain(|other| !Arc::ptr_eq(other, &member)),
            }
            let last_used = Instant::now() - idle.unwrap_or_default();
            self.crowded_out.lock().insert(member.life().version.id, (last_used, bytes));
            used = used.saturating_sub(bytes);
            counter!("leasehold_runtime_evictions_total").increment(1);
        }
        let mut ledger = self.ledger.lock();
        (ledger.measured, ledger.measured_bytes) = (held, used);
        ledger.unmeasured -= now_measured;
        self.made_room.notify_waiters();
        gauge!("leasehold_runtime_memory_bytes").set(used as f64);
    }

    fn candidates(&self) -> Vec<Candidate<(SharedGroup, Arc<Member>)>> {
        let mut candidates = Vec::new();
        for (_, group) in self.groups() {
            let locked = group.lock();
            candidates.extend(locked.members.iter().filter(|it| it.life().is_alive()).map(|member| {
                Candidate {
                    process: (group.clone(), member.clone()),
                    tenant: member.life().version.tenant,
                    bytes: member.life().memory_bytes.load(Relaxed),
                    idle: member.idle_time(),
                }
            }));
        }
        candidates
    }

    fn groups(&self) -> Vec<(Key, SharedGroup)> {
        self.groups.read().iter().map(|(key, group)| (*key, group.clone())).collect()
    }
}
