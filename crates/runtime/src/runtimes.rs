//! A node's runtime processes.

use std::{
    fs, io,
    os::unix::fs::DirBuilderExt,
    sync::{Arc, atomic::Ordering::Relaxed},
};

use leasehold_model::{
    FunctionId, GroupId, TenantId, VersionId,
    catalog::Tenant,
    version::{Code, Version},
};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::net::UnixStream;

use crate::{
    Backend, ClusterHosts, EventCount, Lease, ObjectHost, Options, Process, ProcessId, Request, Response,
    RunError, Tail, Versions,
    config::Role,
    egress::Network,
    launcher::Launcher,
    pool::{Pool, overdraft_limit},
    relay::relay,
    sandbox::Sandbox,
    supervisor::supervise,
};

#[derive(Debug, thiserror::Error)]
pub enum StartError {
    #[error(
        "this host can't sandbox functions ({0}). A node needs Linux 5.11 or later, and user namespaces: \
         see docs/security.md for the settings that forbid them"
    )]
    NoSandbox(RunError),
    #[error("workerd does not run ({0})")]
    Workerd(RunError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

#[derive(Clone)]
pub struct Runtimes {
    pub(crate) pool: Arc<Pool>,
}

impl Runtimes {
    /// Fails unless a trial process starts in the sandbox.
    pub async fn start(mut options: Options, versions: Versions) -> Result<Self, StartError> {
        // Each process takes about ten descriptors, and the usual soft limit is 1,024.
        let maximum = getrlimit(Resource::Nofile).maximum;
        setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum }).map_err(io::Error::from)?;
        if options.dir.exists() {
            fs::remove_dir_all(&options.dir)?;
        }
        fs::DirBuilder::new().recursive(true).mode(0o700).create(&options.dir)?;
        options.dir = options.dir.canonicalize()?;
        options.workerd = options.workerd.canonicalize()?;

        let workerd = options.workerd.clone();
        if let Ok(Err(error)) = tokio::task::spawn_blocking(move || crate::program::load(&workerd)).await {
            tracing::debug!(%error, "workerd stays in small pages");
        }

        let network = Arc::new(Network::new(&options)?);
        let sandbox = Sandbox::new(&options.workerd, &options.dir)?;
        let mut launcher = Launcher::new(options.clone(), Some(sandbox), network.clone());
        if let Err(cause) = trial(&launcher).await {
            launcher = Launcher::new(options, None, network);
            trial(&launcher).await.map_err(StartError::Workerd)?;
            let refusal = StartError::NoSandbox(cause);
            if !launcher.options.allow_unsandboxed {
                return Err(refusal);
            }
            tracing::warn!("running functions with no sandbox: {refusal}");
        }
        let pool = Pool::new(launcher, versions);
        tokio::spawn(supervise(Arc::downgrade(&pool)));
        Ok(Self { pool })
    }

    /// Says who serves bindings. It is set apart from [`Self::start`] because they need this in turn.
    pub fn set_backend(&self, backend: Arc<dyn Backend>) {
        assert!(self.pool.launcher.backend.set(backend).is_ok(), "the backend is set once");
    }

    /// Says how to list the cluster's machines, which code may not reach even if their addresses are
    /// public. They are asked for up to once a second, while code dials out.
    pub fn set_cluster(&self, hosts: ClusterHosts) {
        assert!(self.pool.launcher.network.cluster.hosts.set(hosts).is_ok(), "the cluster is set once");
    }

    pub fn versions(&self) -> &Versions {
        &self.pool.versions
    }

    pub fn is_sandboxed(&self) -> bool {
        self.pool.launcher.is_sandboxed()
    }

    /// Runs a `fetch` handler. The request needs a whole URL or a `Host` header, and may have a
    /// [`CfBlob`](crate::CfBlob) and hyper's `OnUpgrade` among its extensions.
    pub async fn fetch(
        &self,
        tenant: &Arc<Tenant>,
        version: VersionId,
        request: Request,
    ) -> Result<Response, RunError> {
        relay(self.lease(tenant, version).await?, request).await
    }

    /// A stateless process of this version, to be held for the length of one request.
    pub async fn lease(&self, tenant: &Arc<Tenant>, version: VersionId) -> Result<Lease, RunError> {
        let traced = self.pool.is_traced(version).await;
        self.pool.lease(tenant, (version, Role::Requests { traced })).await
    }

    /// Waits until the work that was given to `waitUntil` has finished, or has had its time.
    pub async fn finish_afterwork(&self) {
        while self.pool.may_have_afterwork() {
            tokio::time::sleep(crate::watchdog::TICK).await;
        }
    }

    /// The stream is not gated, and gives full access to the process. Writes to it must be counted,
    /// or busy objects are taken for loops.
    pub async fn connect_debug_port(&self, process: ProcessId) -> io::Result<(UnixStream, EventCount)> {
        let life = self.pool.launcher.life(process).ok_or(io::ErrorKind::NotFound)?;
        Ok((life.debug_port.get().ok_or(io::ErrorKind::NotFound)?.connect().await?, life.events.clone()))
    }

    /// Kills these tenants' stateless processes, with the sockets and streams that they serve.
    pub fn stop_tenants(&self, is_barred: impl Fn(TenantId) -> bool) {
        for life in self.pool.launcher.lives() {
            if !life.hosts_objects() && is_barred(life.version.tenant) {
                life.kill(crate::Exit::Stopped);
            }
        }
    }

    /// Whether a request would find a process running.
    pub fn is_warm(&self, version: VersionId) -> bool {
        self.pool.is_warm(version)
    }

    /// Whether a process takes the function's requests on another version, as just after a deploy.
    pub fn runs_other_version(&self, function: FunctionId, version: VersionId) -> bool {
        let mut lives = self.pool.launcher.lives().into_iter().filter(|life| life.takes_requests());
        lives.any(|life| life.version.function == function && life.version.id != version)
    }

    /// Whether processes use under half of the memory budget.
    pub fn has_room(&self) -> bool {
        self.pool.used_bytes() < self.pool.launcher.options.memory_budget_bytes / 2
    }

    /// How much memory idle object processes should give back. They do so before stateless ones,
    /// of which a function has fewer, and so uses each more often.
    pub fn bytes_over_budget(&self) -> u64 {
        self.pool.used_bytes().saturating_sub(self.pool.launcher.options.memory_budget_bytes / 8 * 7)
    }

    /// The memory that the functions used in the last 30 s would need in order to stay warm together,
    /// as a share of the budget. Over 1, the node stops processes only to start them again.
    pub fn memory_pressure(&self) -> f32 {
        self.pool.wanted_bytes() as f32 / self.pool.launcher.options.memory_budget_bytes.max(1) as f32
    }

    /// How many cores the processes have kept busy of late.
    pub fn busy_cores(&self) -> f64 {
        let lives = self.pool.launcher.lives();
        f64::from(lives.iter().map(|life| life.load_percent.load(Relaxed)).sum::<u32>()) / 100.0
    }

    pub fn process_count(&self) -> usize {
        self.pool.launcher.count()
    }

    /// Starts a process for objects. The caller decides how long it lives.
    pub async fn spawn(
        &self,
        tenant: &Arc<Tenant>,
        version: Arc<Version>,
        objects: ObjectHost,
    ) -> Result<Process, RunError> {
        self.overdraw()?;
        self.pool.launcher.start(tenant, version, Role::Objects, Some(objects)).await
    }

    /// Work that can run on no other node is refused only at the limit of the overdraft.
    pub(crate) fn overdraw(&self) -> Result<(), RunError> {
        if self.pool.used_bytes() > overdraft_limit(self.pool.launcher.options.memory_budget_bytes) {
            return Err(RunError::not_started("the node's memory budget is used up"));
        }
        Ok(())
    }

    /// Follows what a function does on this node, until the [`Tail`] is dropped.
    pub fn tail(&self, function: FunctionId) -> Tail {
        self.pool.launcher.tails.subscribe(function)
    }
}

async fn trial(launcher: &Arc<Launcher>) -> Result<(), RunError> {
    let tenant = Tenant::new(TenantId([0; 16]), "leasehold", GroupId(0));
    let code = Code::ServiceWorker("addEventListener('fetch', () => {})".into());
    let version = Version::new(VersionId([0; 16]), tenant.id, FunctionId([0; 16]), code);
    launcher.start(&tenant, version.into(), Role::Requests { traced: false }, None).await.map(drop)
}
