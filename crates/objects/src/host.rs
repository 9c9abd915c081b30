//! One runtime process that hosts objects, with its folder and its ring.
//!
//! However the process ends, it is reaped and its ring drained before [`Host::ended`] says so.
//! That is the proof, always available, that none of its objects can commit again.

use std::{
    collections::HashMap,
    error::Error,
    fs, io,
    os::{fd::OwnedFd, unix::fs::MetadataExt},
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use leasehold_capture::{Doorbell, Ring};
use leasehold_model::{NamespaceId, catalog::Tenant, version::Version};
use leasehold_runtime::{Closed, Gate, ObjectHost, Process, Runtimes};
use leasehold_storage::Storage;
use metrics::{counter, gauge};
use parking_lot::{Mutex, MutexGuard};
use tempfile::TempDir;
use tokio::{
    sync::SetOnce,
    time::{Instant, sleep},
};
use tokio_util::sync::CancellationToken;

use crate::{
    Refusal,
    gate::ProcessGate,
    intake::{Breach, Intake},
    library,
    orders::Orders,
    pool::Backlog,
};

/// How long the ring is left to the gates after the doorbell has been answered. They drain it
/// anyway, so a busy process is spared a system call for each commit.
const DOORBELL_REST: Duration = Duration::from_millis(4);
/// How long a retired process may take over the calls that it has in flight.
const RETIREMENT_GRACE: Duration = Duration::from_secs(1);

/// What every process of a node is started with.
pub struct Launcher {
    pub runtimes: Runtimes,
    pub dir: PathBuf,
    pub library: PathBuf,
}

/// A process's folder, with one inside it for each namespace.
pub struct Folder {
    root: TempDir,
    pub namespaces_by_inode: HashMap<u64, NamespaceId>,
}

impl Launcher {
    /// Empties the folder, since no local file outlives the node that wrote it.
    pub fn prepare(dir: &Path, runtimes: Runtimes) -> io::Result<Self> {
        if dir.exists() {
            fs::remove_dir_all(dir)?;
        }
        fs::create_dir_all(dir)?;
        let dir = dir.canonicalize()?;
        let library = library::install(&dir)?;
        Ok(Self { runtimes, dir, library })
    }

    pub fn folder(&self, version: &Version) -> io::Result<Folder> {
        let mut folder =
            Folder { root: TempDir::with_prefix_in("", &self.dir)?, namespaces_by_inode: HashMap::new() };
        for class in version.classes.values() {
            let path = folder.of(class.namespace);
            fs::create_dir_all(&path)?;
            folder.namespaces_by_inode.insert(fs::metadata(path)?.ino(), class.namespace);
        }
        Ok(folder)
    }

    pub fn settings(&self, dir: &Path, ring: [OwnedFd; 2], gate: Arc<dyn Gate>) -> ObjectHost {
        ObjectHost {
            dir: dir.to_owned(),
            preload: self.library.clone(),
            fds: ring.into(),
            env: Vec::new(),
            gate,
        }
    }
}

impl Folder {
    pub fn path(&self) -> &Path {
        self.root.path()
    }

    pub fn of(&self, namespace: NamespaceId) -> PathBuf {
        self.path().join(namespace.to_string())
    }
}

pub struct Host {
    pub version: Arc<Version>,
    pub storage: Storage,
    pub folder: Folder,
    pub orders: Orders,
    pub backlog: Backlog,
    /// Calls in flight.
    pub calls: AtomicUsize,
    /// Grants, from the choice of this process to their end.
    pub grants: AtomicUsize,
    /// Instances of objects and facets, as of the last drain.
    pub instances: AtomicUsize,
    intake: Mutex<Intake>,
    process: SetOnce<Result<Process, Refusal>>,
    /// Each of these implies those before it.
    retired: CancellationToken,
    killed: CancellationToken,
    ended: CancellationToken,
}

impl Host {
    /// Begins to start a process. Files can be restored into its folder meanwhile.
    pub fn start(
        launcher: &Launcher,
        storage: Storage,
        tenant: Arc<Tenant>,
        version: Arc<Version>,
    ) -> io::Result<Arc<Self>> {
        let folder = launcher.folder(&version)?;
        let (ring, doorbell, descriptors) = Ring::new()?;
        let killed = CancellationToken::new();
        let host = Arc::new(Self {
            intake: Mutex::new(Intake::new(ring, folder.namespaces_by_inode.clone())),
            version,
            storage,
            folder,
            orders: Orders::default(),
            backlog: Backlog::of_new_process(),
            calls: AtomicUsize::new(0),
            grants: AtomicUsize::new(0),
            instances: AtomicUsize::new(0),
            process: SetOnce::new(),
            retired: killed.child_token(),
            killed,
            ended: CancellationToken::new(),
        });
        let settings =
            launcher.settings(host.folder.path(), descriptors, Arc::new(ProcessGate(Arc::downgrade(&host))));
        tokio::spawn(host.clone().run(launcher.runtimes.clone(), tenant, settings, doorbell));
        Ok(host)
    }

    async fn run(
        self: Arc<Self>,
        runtimes: Runtimes,
        tenant: Arc<Tenant>,
        settings: ObjectHost,
        doorbell: Doorbell,
    ) {
        gauge!("leasehold_object_processes").increment(1);
        match self.spawn(&runtimes, &tenant, settings).await {
            Ok(process) => {
                _ = self.process.set(Ok(process.clone()));
                tokio::select! {
                    () = self.pump(&doorbell) => {}
                    failure = self.orders.send_grants(&process, || self.intake().take_has_run()) => self.fail(&format!("an order failed: {failure}")),
                    () = self.finish_calls_once_retired(&process) => {}
                    () = self.killed.cancelled() => {}
                    () = self.storage.deposed() => {}
                    exit = process.exited() => self.fail(&exit.to_string()),
                }
                self.killed.cancel();
                process.kill();
                process.exited().await;
            }
            Err(error) => {
                tracing::warn!(function = self.version.function_name, %error, "an object process did not start");
                _ = self.process.set(Err(Refusal::because("its process did not start", error)));
                self.killed.cancel();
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
        runtimes: &Runtimes,
        tenant: &Arc<Tenant>,
        settings: ObjectHost,
    ) -> Result<Process, Box<dyn Error + Send + Sync>> {
        let library = settings.preload.clone();
        tokio::task::spawn_blocking(move || library::mend(&library)).await??;
        let process = runtimes.spawn(tenant, self.version.clone(), settings).await?;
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

    async fn finish_calls_once_retired(&self, process: &Process) {
        self.retired.run_until_cancelled(process.superseded()).await;
        self.retire();
        let deadline = Instant::now() + RETIREMENT_GRACE;
        while self.calls.load(Relaxed) > 0 && Instant::now() < deadline {
            sleep(Duration::from_millis(2)).await;
        }
    }

    /// The intake, holding everything that the process published before this call.
    pub fn drained(&self) -> Result<MutexGuard<'_, Intake>, Closed> {
        let mut intake = self.intake.lock();
        if let Err(breach) = intake.drain() {
            self.breach(&breach);
        }
        self.instances.store(intake.instances(), Relaxed);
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

    pub fn is_starting(&self) -> bool {
        !self.process.initialized()
    }

    /// Takes no more calls, and ends once those in flight have.
    pub fn retire(&self) {
        self.retired.cancel();
    }

    pub fn is_retired(&self) -> bool {
        self.retired.is_cancelled()
    }

    pub fn breach(&self, breach: &Breach) {
        if self.storage.is_deposed() { self.killed.cancel() } else { self.fail(&breach.to_string()) }
    }

    /// Ends the process now, because of something that an operator should hear of.
    pub fn fail(&self, reason: &str) {
        if !self.killed.is_cancelled() {
            counter!("leasehold_object_process_failures_total").increment(1);
            tracing::warn!(function = self.version.function_name, reason, "resetting an object process");
        }
        self.killed.cancel();
    }

    pub async fn ended(&self) {
        self.ended.cancelled().await;
    }

    pub fn has_ended(&self) -> bool {
        self.ended.is_cancelled()
    }
}
