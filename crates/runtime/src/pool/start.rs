//! Starts every process: each waits for the memory and the turn that its kind is due.
//!
//! | For | Memory | Turn |
//! | --- | --- | --- |
//! | Requests and queue batches, which can run elsewhere or later | Waits for room within the budget | Behind the rest, and may be refused |
//! | Objects, which can run on no other node | Overdraws up to [`Mark::NoStarts`], and waits there | By tenant |
//! | A cron run | Waits until its whole heap fits | By tenant |
//! | The check of an upload | None, since it ends at once | By tenant |

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use leasehold_model::{TenantId, VersionId, catalog::Tenant, version::Version};
use metrics::counter;
use parking_lot::Mutex;
use tokio::time::timeout;

use super::{
    Key, Pool,
    budget::Mark,
    crew::Crew,
    ledger::{Claim, Ledger},
    reception::Reception,
    runner::Runner,
};
use crate::{Gate, ObjectHost, Process, RunError, Runtimes, config::Role, life::NEW_PROCESS_BYTES};

/// How long a cold request waits for memory before it is refused.
const ROOM_TIME: Duration = Duration::from_secs(2);

fn no_room() -> RunError {
    RunError::not_started("the node's memory budget is used up")
}

fn may_overdraw(ledger: &Ledger) -> bool {
    ledger.used_bytes() <= Mark::NoStarts.of(ledger.measured.budget)
}

/// Counts a new process's memory until it has been measured.
struct Starting(Arc<Mutex<Ledger>>);

impl Drop for Starting {
    fn drop(&mut self) {
        let mut ledger = self.0.lock();
        (ledger.starting, ledger.unmeasured) = (ledger.starting - 1, ledger.unmeasured + 1);
    }
}

/// A process for objects that the pool has decided on. Their host starts it, once it has made its folder.
pub struct HostStart {
    pool: Arc<Pool>,
    pub runner: Arc<Runner>,
    memory: Option<Starting>,
}

impl HostStart {
    pub async fn run(
        self,
        tenant: &Tenant,
        version: Arc<Version>,
        objects: ObjectHost,
    ) -> Result<Process, RunError> {
        let gate = Some(objects.gate.clone());
        let (pool, key) = (&self.pool, (version.id, Role::Objects));
        let memory = match self.memory {
            Some(memory) => Ok(memory),
            None => pool.wait_until(ROOM_TIME, may_overdraw, |ledger| pool.count_start(ledger)).await,
        };
        pool.note_room(key, tenant.id, memory.is_ok());
        let started = match memory {
            Ok(_memory) => pool.start_in_turn(tenant, version, Role::Objects, gate, Some(objects)).await,
            Err(error) => Err(error),
        };
        _ = self.runner.process.set(started.clone());
        started
    }
}

impl Runtimes {
    /// Starts a process for objects that no other object will be seated in. It ends with its last handle.
    pub async fn spawn(
        &self,
        tenant: &Tenant,
        version: Arc<Version>,
        objects: ObjectHost,
    ) -> Result<Process, RunError> {
        self.pool.prepare_for_objects(Runner::new(Role::Objects)).run(tenant, version, objects).await
    }
}

impl Pool {
    pub(super) fn prepare_for_objects(self: &Arc<Self>, runner: Arc<Runner>) -> HostStart {
        let mut ledger = self.ledger.lock();
        let fits = may_overdraw(&ledger);
        HostStart { pool: self.clone(), runner, memory: fits.then(|| self.count_start(&mut ledger)) }
    }

    /// Keep the claim until the run has had time to grow.
    pub async fn start_for_cron(
        &self,
        tenant: &Tenant,
        version: Arc<Version>,
        role: Role,
        gate: Option<Arc<dyn Gate>>,
    ) -> Result<(Process, Claim), RunError> {
        let bytes =
            (u64::from(tenant.limits.memory_mb) << 20).min(self.launcher.options.memory_budget_bytes / 8);
        let fits = |ledger: &Ledger| ledger.room_for(tenant.id) >= bytes.cast_signed();
        let claim =
            self.wait_until(ROOM_TIME, fits, |ledger| ledger.claim(&self.ledger, tenant.id, bytes)).await?;
        Ok((self.start_in_turn(tenant, version, role, gate, None).await?, claim))
    }

    pub async fn start_for_check(
        &self,
        tenant: &Tenant,
        version: Arc<Version>,
        role: Role,
    ) -> Result<Process, RunError> {
        self.start_in_turn(tenant, version, role, None, None).await
    }

    /// Adds a stateless process. The start runs on its own, since the request that asked for it may be cancelled.
    pub(super) fn grow(self: &Arc<Self>, crew: &mut Crew, (id, role): Key) -> Arc<Runner> {
        let runner = Runner::new(role);
        self.enlist(crew, runner.clone());
        let (pool, tenant, gate, is_roomy, new) =
            (self.clone(), crew.tenant.clone(), crew.gate.clone(), crew.is_roomy, runner.clone());
        tokio::spawn(async move {
            let started =
                pool.start_stateless(&tenant, id, &new, is_roomy, gate).await.inspect_err(|error| {
                    counter!("leasehold_runtime_failed_starts_total").increment(1);
                    tracing::warn!(tenant = %tenant.id, version = %id, %error, "a function did not start");
                });
            _ = new
                .process
                .set(started.map(|reception| new.reception.get_or_init(|| reception).process().clone()));
        });
        runner
    }

    async fn start_stateless(
        &self,
        tenant: &Tenant,
        id: VersionId,
        runner: &Runner,
        is_roomy: bool,
        gate: Option<Arc<dyn Gate>>,
    ) -> Result<Arc<Reception>, RunError> {
        let version = self.versions.get(id).await.map_err(RunError::not_started)?;
        let role = runner.role;
        // Memory is taken only once the turn has come, or a queue of starts would evict every warm
        // process. It is waited for before, so that no turn is spent on waiting.
        runner.awaits_room.store(true, Relaxed);
        let room = self.wait_for_room(tenant.id, ROOM_TIME, |_| ()).await;
        runner.awaits_room.store(false, Relaxed);
        self.note_room((id, role), tenant.id, room.is_ok());
        room?;
        let start = async {
            let _memory =
                self.wait_for_room(tenant.id, ROOM_TIME / 10, |ledger| self.count_start(ledger)).await?;
            let process = self.launcher.start(gate, tenant, version, role, is_roomy, None).await?;
            Reception::open(process, self.launcher.farewell.clone()).await
        };
        self.launcher.starts.for_visitor(tenant.id, start).await
    }

    async fn start_in_turn(
        &self,
        tenant: &Tenant,
        version: Arc<Version>,
        role: Role,
        gate: Option<Arc<dyn Gate>>,
        objects: Option<ObjectHost>,
    ) -> Result<Process, RunError> {
        self.launcher
            .starts
            .in_turn(tenant.id, self.launcher.start(gate, tenant, version, role, false, objects))
            .await
    }

    fn count_start(&self, ledger: &mut Ledger) -> Starting {
        ledger.starting += 1;
        Starting(self.ledger.clone())
    }

    async fn wait_for_room<T>(
        &self,
        tenant: TenantId,
        limit: Duration,
        take: impl FnOnce(&mut Ledger) -> T,
    ) -> Result<T, RunError> {
        let fits =
            |ledger: &Ledger| ledger.used_bytes() + NEW_PROCESS_BYTES <= ledger.measured.limit_for(tenant);
        self.wait_until(limit, fits, take).await
    }

    async fn wait_until<T>(
        &self,
        limit: Duration,
        fits: impl Fn(&Ledger) -> bool,
        take: impl FnOnce(&mut Ledger) -> T,
    ) -> Result<T, RunError> {
        let wait = async {
            loop {
                let made_room = self.made_room.notified();
                {
                    let mut ledger = self.ledger.lock();
                    if fits(&ledger) {
                        return take(&mut ledger);
                    }
                    ledger.is_room_wanted = true;
                }
                self.short_of_room.notify_one();
                made_room.await;
            }
        };
        timeout(limit, wait).await.map_err(|_| {
            self.ledger.lock().refused_at = Some(Instant::now());
            no_room()
        })
    }
}
