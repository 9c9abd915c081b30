//! One runtime process that hosts objects, with its folder and its ring.
//!
//! However the process ends, it is reaped and its ring drained before [`Host::ended`] says so.
//! That is the proof, always available, that none of its objects can commit again.

use std::{
    error::Error,
    io,
    sync::{
        Arc, OnceLock,
        atomic::{
            AtomicUsize,
            Ordering::{Relaxed, SeqCst},
        },
    },
    time::Duration,
};

use leasehold_capture::{Doorbell, LOST_TURN, Ring};
use leasehold_model::{
    NamespaceId,
    catalog::{Catalog, Tenant},
    version::Version,
};
use leasehold_runtime::{Closed, Exit, HostStart, ObjectHost, Order, Process, Runner, Runtimes, Strain};
use leasehold_storage::{JointGate, Storage};
use metrics::{counter, gauge};
use parking_lot::{Mutex, MutexGuard};
use tokio::{
    sync::{Notify, SetOnce},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Caller, Refusal,
    gate::ProcessGate,
    grant::Hearing,
    guests::Crowd,
    hosts::{Folder, Hosts},
    intake::{Breach, Intake},
    library,
    orders::Orders,
    pace::Pace,
    relief::{Growth, relieve},
    suspects::Fault,
    target::Target,
    waiting::Waiting,
};

/// How long the ring is left to the gates after the doorbell has been answered. They drain it
/// anyway, so a busy process is spared a system call for each commit.
const DOORBELL_REST: Duration = Duration::from_millis(4);
/// A retired process that doesn't say this soon whether an alarm is running is taken to have none.
const ASK_PATIENCE: Duration = Duration::from_millis(500);
const RETIRED_PAUSE: Duration = Duration::from_millis(10);

pub struct Host {
    pub runner: Arc<Runner>,
    pub version: Arc<Version>,
    pub storage: Storage,
    /// Waits for the commits of all its objects.
    pub saved: JointGate,
    pub folder: Folder,
    pub orders: Orders,
    /// Calls in flight.
    pub calls: Arc<AtomicUsize>,
    /// That of calls from outside.
    pub pace: Arc<Pace>,
    pub waiting: Arc<Waiting>,
    /// Each object that may still have a call or work here holds it once more.
    pub in_use: Arc<()>,
    pub hearing: Hearing,
    /// Each object whose files are worth keeping holds it once more, until they are closed. So does one with guests to list.
    pub files_to_keep: Arc<()>,
    pub crowd: Crowd,
    /// The objects that have come here, less those that have left with all their commits saved.
    pub unsettled_objects: AtomicUsize,
    /// Set before it has ended, if its code ended it.
    pub fault: OnceLock<Fault>,
    pub heap_grew: Notify,
    growth: Mutex<Growth>,
    intake: Mutex<Intake>,
    process: SetOnce<Result<Process, Refusal>>,
    ended: CancellationToken,
}

impl Host {
    /// Begins to start a process. Files can be restored into its folder meanwhile.
    pub fn start(
        hosts: &Hosts,
        start: HostStart,
        storage: Storage,
        tenant: Arc<Tenant>,
        version: Arc<Version>,
    ) -> io::Result<Arc<Self>> {
        let folder = hosts.folder(&version)?;
        let (ring, doorbell, descriptors) = Ring::new()?;
        let saved = storage.gate().joint();
        let counts = ring.polls_and_messages();
        let strain = ring.strain();
        start.runner.watch_strain(move || {
            let (first_heap_bytes, heap_bytes, is_in_long_turn) = strain();
            Strain { first_heap_bytes, heap_bytes, is_in_long_turn }
        });
        let host = Arc::new(Self {
            intake: Mutex::new(Intake::new(ring, folder.namespaces_by_inode.clone(), saved.clone())),
            runner: start.runner.clone(),
            saved,
            version,
            storage,
            folder,
            orders: Orders::default(),
            calls: Arc::default(),
            pace: Pace::new(Caller::Outside),
            waiting: Arc::default(),
            in_use: Arc::default(),
            hearing: Hearing::default(),
            files_to_keep: Arc::default(),
            crowd: Crowd::default(),
            unsettled_objects: AtomicUsize::new(0),
            fault: OnceLock::new(),
            heap_grew: Notify::new(),
            growth: Mutex::default(),
            process: SetOnce::new(),
            ended: CancellationToken::new(),
        });
        let settings =
            hosts.settings(host.folder.path(), descriptors, Arc::new(ProcessGate(Arc::downgrade(&host))));
        leasehold_tasks::spawn_own(host.clone().run(
            start,
            tenant,
            settings,
            doorbell,
            counts,
            (hosts.runtimes.clone(), hosts.start_failed.clone()),
        ));
        Ok(host)
    }

    async fn run(
        self: Arc<Self>,
        start: HostStart,
        tenant: Arc<Tenant>,
        settings: ObjectHost,
        doorbell: Doorbell,
        counts: impl Fn() -> (u32, u32) + Send + Sync + 'static,
        (runtimes, start_failed): (Runtimes, Arc<Notify>),
    ) {
        gauge!("leasehold_object_processes").increment(1);
        match self.spawn(start, &tenant, settings).await {
            Ok(process) => {
                let calls = self.calls.clone();
                process.watch_work(move || {
                    let (polls, messages) = counts();
                    [polls, messages, calls.load(Relaxed) as u32]
                });
                _ = self.process.set(Ok(process.clone()));
                let has_run = || self.intake().take_has_run();
                let orders = self.orders.send_grants(&process, has_run);
                tokio::select! {
                    () = self.pump(&doorbell) => {}
                    () = self.confirm_removals() => {}
                    never = relieve(&self, &runtimes) => match never {},
                    failure = orders => self.fail(&format!("an order failed: {failure}")),
                    () = self.run_until_retired() => {}
                    () = self.runner.killed() => {}
                    () = self.deposed_with_objects() => {}
                    () = self.saved.broken() => self.fail("an object that stayed behind a move has lost its new owner"),
                    exit = process.exited() => self.fail(&exit.to_string()),
                }
                self.runner.kill();
                let objects = self.runner.seats();
                let is_for_memory =
                    process.exited().await == Exit::MemoryLimit || self.orders.lost_grants.load(Relaxed);
                if is_for_memory
                    || process.was_ended_by_its_code().await
                    || process.has_exited_with(LOST_TURN).await
                {
                    _ = self.fault.set(Fault::new(process.id(), objects, is_for_memory));
                }
            }
            Err(error) => {
                tracing::warn!(function = self.version.function_name, %error, "an object process did not start");
                _ = self.process.set(Err(Refusal::because("its process did not start", error)));
                start_failed.notify_one();
                self.runner.kill();
            }
        }
        if let Ok(mut intake) = self.drained() {
            intake.close();
        }
        self.ended.cancel();
        gauge!("leasehold_object_processes").decrement(1);

        // Whoever drops the last handle removes the folder, and that can take a while.
        while Arc::strong_count(&self) > 1 {
            sleep(Duration::from_millis(100)).await;
        }
        tokio::task::spawn_blocking(|| drop(self));
    }

    /// The loader ignores a library that it can't load. Every gate would then find an empty ring,
    /// and confirm writes that nothing saves.
    async fn spawn(
        &self,
        start: HostStart,
        tenant: &Arc<Tenant>,
        settings: ObjectHost,
    ) -> Result<Process, Box<dyn Error + Send + Sync>> {
        let library = settings.preload.clone();
        tokio::task::spawn_blocking(move || library::mend(&library)).await??;
        let process = start.run(tenant, self.version.clone(), settings).await?;
        self.runner.count_afterwork().await?;
        self.intake()
            .is_attached()
            .then_some(process)
            .ok_or_else(|| "it did not load the capture library".into())
    }

    /// Drains the ring of commits that have no output behind them. While storage has no room the
    /// ring fills, and the process stops until it has.
    async fn pump(&self, doorbell: &Doorbell) {
        loop {
            doorbell.records().await;
            loop {
                // A bulk writer waits sooner, which leaves room for other processes' commits.
                let bulk_room = self.intake().take_bulk_writer().map(|object| object.room());
                _ = match bulk_room {
                    Some(room) => room.await,
                    None => self.storage.room().await,
                };
                if self.drained().is_err() {
                    return;
                }
                tokio::select! {
                    () = doorbell.starved() => {}
                    () = sleep(DOORBELL_REST) => break,
                }
            }
        }
    }

    /// A turn that runs out of memory after `deleteAll()` leaves the same trace as one that ends there. But
    /// its isolate is then replaced, so the next check fails, and the process ends with the removal unsaved.
    async fn confirm_removals(&self) {
        let (mut removals, mut confirmed) = (self.intake().bare_removals(), 0);
        while let Ok(count) = removals.wait_for(|count| *count > confirmed).await.map(|count| *count) {
            self.orders.change_grant(Order::Check).await;
            if let Err(breach) = self.intake().confirm_removals(count) {
                return self.breach(&breach);
            }
            confirmed = count;
        }
    }

    /// Returns once it is no longer wanted, and its end would lose nothing. That hands all its idle objects over at once.
    async fn run_until_retired(&self) {
        self.runner.winding_down().await;
        self.runner.retire();
        while [&self.in_use, &self.files_to_keep].iter().any(|holders| Arc::strong_count(holders) > 1)
            || self.runner.may_have_afterwork()
            || timeout(ASK_PATIENCE, self.has_ringing_object()).await == Ok(true)
        {
            sleep(RETIRED_PAUSE).await;
        }
    }

    /// A drained node's log is sealed too, and by then the process has no objects.
    async fn deposed_with_objects(&self) {
        self.storage.deposed().await;
        if self.is_settled() {
            self.runner.retire();
            std::future::pending().await
        }
    }

    /// Whether all that it can know of its objects is saved, and was so while this node still had them.
    /// Its output then needs neither the log nor the lease, like that of a stateless process.
    pub fn is_settled(&self) -> bool {
        self.unsettled_objects.load(SeqCst) == 0
    }

    pub fn classes(&self) -> impl Iterator<Item = NamespaceId> {
        self.version.classes.values().map(|class| class.namespace)
    }

    /// Whether no object should run its code.
    pub fn is_outdated(&self, catalog: &Catalog) -> bool {
        !self
            .classes()
            .flat_map(|class| Target::all_of(catalog, class))
            .any(|it| it.version == self.version.id)
    }

    /// The intake, holding everything that the process published before this call.
    pub fn drained(&self) -> Result<MutexGuard<'_, Intake>, Closed> {
        let mut intake = self.intake.lock();
        if let Err(breach) = intake.drain() {
            self.breach(&breach);
        }
        self.runner.set_instances(intake.instances());
        if self.growth.lock().note(self.runner.heap_share()) {
            self.heap_grew.notify_one();
        }
        if let Some(Ok(process)) = self.process.get() {
            process.report_objects(intake.instances(), intake.alarm_signs());
        }
        if intake.is_closed() { Err(Closed) } else { Ok(intake) }
    }

    /// The intake as it was last drained.
    pub fn intake(&self) -> MutexGuard<'_, Intake> {
        self.intake.lock()
    }

    pub async fn process(&self) -> Result<&Process, Refusal> {
        self.process.wait().await.as_ref().map_err(Clone::clone)
    }

    /// Its process, if that has started.
    pub fn started(&self) -> Option<&Process> {
        self.process.get()?.as_ref().ok()
    }

    pub fn failure_to_start(&self) -> Option<Refusal> {
        self.process.get()?.as_ref().err().cloned()
    }

    pub fn breach(&self, breach: &Breach) {
        if self.storage.is_deposed() { self.runner.kill() } else { self.fail(&breach.to_string()) }
    }

    /// Ends the process now, because of something that an operator should hear of.
    pub fn fail(&self, reason: &str) {
        if !self.runner.is_killed() {
            counter!("leasehold_object_process_failures_total").increment(1);
            tracing::warn!(function = self.version.function_name, reason, "resetting an object process");
        }
        self.runner.kill();
    }

    pub async fn ended(&self) {
        self.ended.cancelled().await;
    }

    pub fn has_ended(&self) -> bool {
        self.ended.is_cancelled()
    }
}
