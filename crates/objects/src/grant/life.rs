//! A grant from its opening to its end.
//!
//! Moves, deploys, migrations, crashes, idleness and being deposed all end a grant the same way:
//!
//! 1. Hold new calls, and give those in flight a moment to finish.
//! 2. Revoke the grant in the glue, so that no new instance runs user code. Cut what is left.
//! 3. Abort the object until the ring shows that it has no instance, or else reap the process.
//! 4. Remove its files, wait until its commits are saved, and hand it back to storage.
//!
//! Commits are accepted up to the end of step 3, so none that user code made is discarded.

use std::{
    io,
    sync::{Arc, atomic::AtomicBool},
    time::{Duration, SystemTime},
};

use leasehold_capture::FileId;
use leasehold_model::ObjectKey;
use leasehold_runtime::Order;
use leasehold_storage::OpenObject;
use metrics::{counter, gauge};
use rustix::fs::{StatVfs, statvfs};
use tokio::time::{sleep, timeout};
use tokio_util::sync::CancellationToken;

use super::{Grant, Phase, Placement};
use crate::{
    Refusal,
    gate::ObjectGate,
    host::Host,
    objects::Node,
    patience::{self, Awaited},
    pool::Seat,
    target::Target,
};

/// How long a hand-over waits for calls in flight.
const CALL_GRACE: Duration = Duration::from_millis(400);
/// An instance that the glue could not wrap outlives any number. These take at least 3 s.
const MOST_ABORTS: u32 = 40;
/// How often an object is looked at. workerd itself drops an instance after ten idle seconds.
const IDLE_CHECK: Duration = Duration::from_secs(12);
/// An idle object keeps its files this long, in case it is called again.
const IDLE_CHECKS_KEPT: u32 = 3;
/// A large one is costly to restore. It stays a check longer for each MiB, up to an hour.
const MOST_CHECKS_FOR_SIZE: u64 = 300;
/// That needs this much of the disk to be free.
const SPARE_DISK_BYTES: u64 = 4 << 30;
/// It keeps them for an alarm that is this near, or is being retried.
const ALARM_HORIZON: Duration = Duration::from_secs(600);

pub async fn live(node: Arc<Node>, grant: Arc<Grant>) {
    gauge!("leasehold_objects_granted").increment(1);
    // Opening and leaving are boxed, so that the many grants that only wait stay small.
    let refusal = match Box::pin(Stay::begin(&node, &grant)).await {
        Ok(stay) => stay.run(&node).await.err(),
        Err(refusal) => Some(refusal),
    };
    if let Some(Refusal::Corrupt(reason) | Refusal::Unavailable(reason)) = &refusal {
        counter!("leasehold_object_open_failures_total").increment(1);
        tracing::debug!(object = %grant.key, reason, "an object did not open");
    }
    node.grants.lock().remove(&grant.key);
    grant.enter_phase(Phase::Ended(refusal));
    gauge!("leasehold_objects_granted").decrement(1);
}

struct Stay<'a> {
    grant: &'a Grant,
    object: Arc<OpenObject>,
    seat: Seat,
    class: String,
    cut: CancellationToken,
}

impl<'a> Stay<'a> {
    async fn begin(node: &Node, grant: &'a Grant) -> Result<Self, Refusal> {
        let storage = node.member.storage().borrow().clone().ok_or(Refusal::NotHere)?;
        let object = Arc::new(storage.open(grant.shard, grant.key).await?);
        let catalog = node.member.catalog();
        let target = Target::of(&catalog, grant.key.namespace)?;
        let version = node.version(target).await?;
        let class = version.classes.iter().find(|(_, class)| class.namespace == grant.key.namespace);
        let class = class.ok_or(Refusal::Gone)?.0.clone();
        let seat = node.pool.seat(&storage, target.tenant, &version);
        let seat = seat.map_err(|error| Refusal::because("its process did not start", error))?;
        Ok(Self { grant, object, seat, class, cut: CancellationToken::new() })
    }

    fn host(&self) -> &Host {
        &self.seat.0
    }

    fn key(&self) -> &ObjectKey {
        &self.grant.key
    }

    async fn run(self, node: &Node) -> Result<(), Refusal> {
        let outcome = tokio::select! {
            biased;
            () = self.object.wanted_back() => Ok(()),
            served = self.serve(node) => served,
            // Callers that heard nothing of a failed start would ask for another at once.
            () = self.host().ended() => self.host().process().await.map(drop),
        };
        Box::pin(self.hand_over()).await;
        outcome
    }

    async fn serve(&self, node: &Node) -> Result<(), Refusal> {
        self.grant.enter_phase(Phase::Serving(Box::pin(self.place()).await?));
        counter!("leasehold_object_opens_total").increment(1);
        // A deploy that landed during the opening has not seen this grant.
        let current = Target::version_of(&node.member.catalog(), self.key().namespace);
        self.grant.leave_if(|host| Some(host.version.id) != current);

        let mut idle_checks = 0;
        while timeout(IDLE_CHECK, self.grant.attention.notified()).await.is_err() {
            let mut state = self.grant.state.lock();
            let is_idle = state.is_idle_for(IDLE_CHECK) && !self.host().intake().is_running(self.key());
            idle_checks = if is_idle { idle_checks + 1 } else { 0 };
            let worth_keeping = self.object.size() > 0 && !node.is_crowded();
            if idle_checks > 0 && !(worth_keeping && (self.may_linger(idle_checks) || self.alarm_is_near())) {
                self.grant.begin_leaving(&mut state);
            }
        }
        Ok(())
    }

    fn may_linger(&self, idle_checks: u32) -> bool {
        let Some(further) = idle_checks.checked_sub(IDLE_CHECKS_KEPT) else { return true };
        let has_room = |disk: StatVfs| disk.f_bavail * disk.f_frsize > SPARE_DISK_BYTES;
        u64::from(further) < (self.object.size() >> 20).min(MOST_CHECKS_FOR_SIZE)
            && statvfs(self.host().folder.path()).is_ok_and(has_room)
    }

    fn alarm_is_near(&self) -> bool {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
        self.object.alarm().is_some_and(|at_ms| Duration::from_millis(at_ms).abs_diff(now) < ALARM_HORIZON)
    }

    /// Puts the object's files in place, and tells the process that the object is its own.
    async fn place(&self) -> Result<Arc<Placement>, Refusal> {
        let (host, key) = (self.host(), *self.key());
        if !self.object.is_new() {
            self.object.restore_into(&host.folder.of(key.namespace)).await?;
        }
        let process = host.process().await?.clone();
        let name = self.object.name().or_else(|| self.grant.state.lock().name.take());
        self.grant.state.lock().name.clone_from(&name);
        // An inert instance may have opened the database before its file was there...
        self.stop_instances().await;
        host.intake().hold(self.object.clone(), name.clone());
        let named = AtomicBool::new(name.is_some());
        host.orders.change_grant(Order::Grant { key, name: name.as_deref().map(Into::into) }).await;
        // ...or have been made just before the grant arrived.
        self.stop_instances().await;

        let gate =
            ObjectGate { host: self.seat.0.clone(), key, saved: self.object.gate(), cut: self.cut.clone() };
        let class = self.class.clone();
        Ok(Arc::new(Placement { process, class, gate: gate.into(), named, woken: AtomicBool::new(false) }))
    }

    /// Resolves once the ring shows that the object has no instance. If the process can't show
    /// that, it is being ended, and this never resolves.
    async fn stop_instances(&self) {
        let host = self.host();
        let stopped = || host.drained().is_ok_and(|intake| !intake.is_running(self.key()));
        let (mut pause, mut aborts) = (Duration::from_millis(1), 0);
        while !stopped() {
            if aborts == MOST_ABORTS {
                host.fail("an object ignores the order to abort");
            }
            self.abort().await;
            aborts += 1;
            // The record of the closing may come just after the answer.
            sleep(pause).await;
            pause = (pause * 2).min(Duration::from_millis(100));
        }
    }

    async fn abort(&self) {
        if let Ok(process) = self.host().process().await {
            let _turn = self.host().orders.aborts.acquire().await;
            // The ring is the proof, so the answer doesn't matter.
            _ = self.in_time(Awaited::Object, process.order(&[Order::Abort(*self.key())])).await;
        }
    }

    /// An object can keep its process busy, or itself unreachable, for half a minute. Its own
    /// callers must wait for that, but the other objects of a shard that is moving need not.
    async fn in_time<T>(&self, awaited: Awaited, order: impl Future<Output = T>) -> T {
        let watch = async {
            self.object.wanted_back().await;
            let host = self.host();
            if let Ok(process) = host.process().await {
                host.fail(patience::run_out(process, &host.orders, awaited).await);
            }
            std::future::pending().await
        };
        tokio::select! {
            biased;
            answer = order => answer,
            never = watch => never,
        }
    }

    async fn hand_over(&self) {
        let host = self.host();
        self.grant.enter_phase(Phase::Leaving);
        let stop = async {
            let finished = async {
                while self.grant.state.lock().in_flight > 0 {
                    self.grant.attention.notified().await;
                }
            };
            if timeout(CALL_GRACE, finished).await.is_err() {
                counter!("leasehold_object_hand_overs_forced_total").increment(1);
            }
            self.in_time(Awaited::Process, host.orders.change_grant(Order::Revoke(*self.key()))).await;
            if self.object.files().iter().any(|suffix| *suffix == FileId::FACET_INDEX.suffix()) {
                // Drops the sockets of sleeping facets, which the cut would otherwise wake.
                self.abort().await;
            }
            self.cut.cancel();
            self.stop_instances().await;
        };
        tokio::select! {
            biased;
            () = host.ended() => self.cut.cancel(),
            () = stop => {}
        }

        if let Err(breach) = host.intake().let_go(self.key()) {
            host.breach(&breach);
        }
        if let Err(error) = self.remove_files().await {
            host.fail(&format!("removing an object's file: {error}"));
        }
        // This fails only if the node is deposed, and then storage discards what wasn't saved.
        _ = self.object.gate().pass().await;
    }

    async fn remove_files(&self) -> io::Result<()> {
        let suffixes = self.object.files();
        // The folder of a process that has ended is removed whole.
        if suffixes.is_empty() || self.host().has_ended() {
            return Ok(());
        }
        let (folder, id) = (self.host().folder.of(self.key().namespace), self.key().id);
        let remove = move |suffix: String| match std::fs::remove_file(folder.join(format!("{id}{suffix}"))) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(()),
            removed => removed,
        };
        tokio::task::spawn_blocking(|| suffixes.into_iter().try_for_each(remove)).await?
    }
}
