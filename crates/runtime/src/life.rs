//! What the node knows of a process from its start until it has gone, and the watchdog's rounds.

use std::{
    fmt,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::BoxFuture;
use leasehold_model::{Tally, catalog::Tenant, version::Version};
use leasehold_sandbox::{Child, Manner};
use metrics::{Counter, counter};
use parking_lot::Mutex;
use tokio::{io::AsyncWrite, sync::Notify};
use tokio_util::{io::InspectWriter, sync::CancellationToken};

use crate::{
    Buffers,
    config::{Plan, Role},
    connections::Listening,
    fairness::Fairness,
    pool::StorageCalls,
    probe::Probe,
    watchdog::{Limits, REQUEST_BYTES, STALL, Sample, TICK, Verdict, Watchdog},
};

/// What a process is taken to use until it has been measured.
pub(crate) const NEW_PROCESS_BYTES: u64 = 12 << 20;

/// The kernel's memory for a process: page tables, stacks, namespaces and sockets.
const KERNEL_BYTES: u64 = 1 << 20;

/// workerd's housekeeping stays under this share of a core.
const IDLE_LOAD: f32 = 0.001;

/// Names a process for the life of its node. Unlike a pid, it is never used twice.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct ProcessId(pub u64);

impl fmt::Display for ProcessId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// Why a process ended.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Exit {
    #[error("the process was no longer needed")]
    Stopped,
    #[error("the code exceeded its CPU time limit")]
    CpuLimit,
    #[error("the code exceeded its memory limit")]
    MemoryLimit,
    /// It broke no limit of its own, so what it was running uses no retry.
    #[error("the node needed the process's memory")]
    Evicted,
    #[error("the process was frozen")]
    Frozen,
    #[error("the process ended with {0}")]
    Crashed(String),
}

impl Exit {
    /// As Cloudflare names the outcome of a request that ends this way.
    pub(crate) fn outcome(&self) -> &'static str {
        match self {
            Self::Stopped => "canceled",
            Self::CpuLimit => "exceededCpu",
            Self::MemoryLimit | Self::Evicted => "exceededMemory",
            Self::Frozen | Self::Crashed(_) => "unknown",
        }
    }
}

/// Counts what arrives for a process's code. As on Cloudflare, each arrival renews an object's CPU time.
#[derive(Clone, Default)]
pub struct EventCount(Arc<AtomicU64>);

impl EventCount {
    pub fn add(&self) {
        self.0.fetch_add(1, Relaxed);
    }

    /// Counts every write to the process on this stream.
    pub fn writes_to<W: AsyncWrite>(&self, stream: W) -> InspectWriter<W, impl FnMut(&[u8])> {
        InspectWriter::new(stream, |_| self.add())
    }
}

pub(crate) const USUAL_CPU_MS: u32 = 30_000;

/// The CPU time that one request or object may use.
pub(crate) fn cpu_limit(tenant: &Tenant, version: &Version) -> Duration {
    Duration::from_millis(version.cpu_ms.unwrap_or(USUAL_CPU_MS).min(tenant.limits.cpu_ms).into())
}

fn limits(tenant: &Tenant, version: &Version, role: Role, is_roomy: bool) -> Limits {
    // workerd limits the JavaScript heap, late and loosely. This catches what gets past it.
    // Databases and WebSockets lie outside that heap.
    let beside_heap_mb = if role == Role::Objects { 2048 } else { 256 };
    let memory_bytes = (3 * u64::from(role.heap_mb(tenant, is_roomy)) + beside_heap_mb) << 20;
    Limits { cpu: cpu_limit(tenant, version), memory_bytes }
}

type Chore = Box<dyn Fn() -> BoxFuture<'static, ()> + Send>;

pub(crate) struct Life {
    pub id: ProcessId,
    pub version: Arc<Version>,
    pub child: Child,
    /// Set once the code has loaded.
    pub socket: OnceLock<Arc<Listening>>,
    pub debug_port: OnceLock<Listening>,
    pub afterwork_socket: OnceLock<Arc<Listening>>,
    pub exceptions: OnceLock<Arc<crate::output::Exceptions>>,
    pub verdicts: Arc<crate::output::Verdicts>,
    /// The first cause wins, so a process that we kill isn't reported as a crash.
    pub exit: OnceLock<Exit>,
    pub exited: CancellationToken,
    pub turns: AtomicU64,
    pub in_flight: AtomicU32,
    pub requests: AtomicU64,
    /// Whether any request has asked to work on after its response.
    pub has_afterwork: AtomicBool,
    pub events: EventCount,
    pub agent: Arc<crate::Agent>,
    /// Has a clone for each connection that its bindings and outbound traffic have open.
    pub connections: Arc<()>,
    pub buffers: Buffers,
    pub visitors: crate::visitors::Visitors,
    pub storage_calls: StorageCalls,
    /// The most that is allowed for those. A process that has its node to itself has no other bound.
    budget_bytes: u64,
    pub objects: AtomicU32,
    /// Its polls, the socket messages that have run, and the calls that share it.
    pub activity: OnceLock<Box<dyn Fn() -> [u32; 3] + Send + Sync>>,
    pub end_answered_calls: Mutex<Option<Chore>>,
    pub alarm_signs: AtomicU64,
    /// As of its last answer to an order. Unlike `alarm_signs`, it counts alarms that threw.
    pub alarms_ended: AtomicU32,
    pub traced_share: Option<f64>,
    is_drill: bool,
    /// Once set, the process gets no more stateless requests.
    pub has_stalled: AtomicBool,
    pub memory_bytes: AtomicU64,
    /// Its recent use of one core.
    pub load_percent: AtomicU32,
    /// For how many ticks it has done no work.
    pub idle_ticks: AtomicU32,
    /// Its [arrivals](Self::arrivals) when the measuring of delays last left it out for being quiet.
    pub arrivals_at_rest: AtomicU64,
    tenants_cpu: Counter,
    functions_cpu: Counter,
    manner: Mutex<Manner>,
    pub role: Role,
    pub is_roomy: bool,
    pub heap_bytes: u64,
    limits: Limits,
    watch: Mutex<Watch>,
    awaited_cpu_nanos: AtomicU64,
    has_computed: Notify,
}

#[derive(Default)]
struct Watch {
    watchdog: Watchdog,
    /// With the time at which it was sent.
    probe: Option<(Probe, Instant)>,
    cpu: Duration,
    queued: Duration,
    cpu_when_weighed: Duration,
}

impl Life {
    pub fn new(
        id: ProcessId,
        version: Arc<Version>,
        plan: &Plan,
        events: EventCount,
        budget_bytes: u64,
        child: Child,
        exited: CancellationToken,
    ) -> Self {
        let Plan { role, is_roomy, tenant: Tenant { name, .. }, .. } = *plan;
        let limits = limits(plan.tenant, &version, role, is_roomy);
        let labels = [("tenant", name.clone()), ("function", version.function_name.clone())];
        Self {
            id,
            version,
            child,
            socket: OnceLock::new(),
            debug_port: OnceLock::new(),
            exceptions: OnceLock::new(),
            verdicts: Arc::default(),
            visitors: Default::default(),
            afterwork_socket: OnceLock::new(),
            exit: OnceLock::new(),
            exited,
            agent: Arc::default(),
            turns: 0.into(),
            in_flight: 0.into(),
            buffers: Buffers::default(),
            storage_calls: StorageCalls::default(),
            budget_bytes,
            requests: 0.into(),
            has_afterwork: false.into(),
            events,
            connections: Arc::default(),
            objects: 0.into(),
            activity: OnceLock::new(),
            end_answered_calls: Mutex::default(),
            alarm_signs: 0.into(),
            alarms_ended: 0.into(),
            traced_share: plan.traced_share,
            is_drill: plan.tenant.is_drill,
            idle_ticks: 0.into(),
            arrivals_at_rest: 0.into(),
            has_stalled: false.into(),
            memory_bytes: NEW_PROCESS_BYTES.into(),
            load_percent: 0.into(),
            tenants_cpu: counter!("leasehold_runtime_cpu_microseconds_total", "tenant" => name.clone()),
            functions_cpu: counter!("leasehold_function_cpu_microseconds_total", &labels),
            manner: Mutex::default(),
            role,
            is_roomy,
            heap_bytes: u64::from(role.heap_mb(plan.tenant, is_roomy)) << 20,
            limits,
            watch: Mutex::default(),
            awaited_cpu_nanos: u64::MAX.into(),
            has_computed: Notify::new(),
        }
    }

    pub fn is_alive(&self) -> bool {
        self.exit.get().is_none()
    }

    /// Whether it would have the same limits if it were started now.
    pub fn has_settings_of(&self, tenant: &Tenant, reports: &crate::output::Reports) -> bool {
        self.limits == limits(tenant, &self.version, self.role, self.is_roomy)
            && self.is_drill == tenant.is_drill
            && self.traced_share == reports.traced_share(&self.version, self.role)
    }

    pub fn kill(&self, why: Exit) {
        self.exit.get_or_init(|| why);
        self.child.kill();
    }

    pub async fn exited(&self) -> Exit {
        self.exited.cancelled().await;
        self.exit.get().cloned().unwrap_or(Exit::Stopped)
    }

    /// Since when it has not answered a probe, and so has taken up nothing new.
    pub fn silent_since(&self) -> Option<Instant> {
        self.watch.lock().probe.as_ref().map(|(_, sent)| *sent)
    }

    /// The CPU time that it has used since it was last examined.
    pub fn unexamined_cpu(&self) -> Duration {
        self.child.cpu_time().saturating_sub(self.watch.lock().cpu)
    }

    /// Ends with the first round that finds it to have used this much CPU time in all. Only one task may wait.
    pub async fn until_cpu(&self, cpu: Duration) {
        loop {
            self.awaited_cpu_nanos.store(cpu.as_nanos() as u64, Relaxed);
            self.has_computed.notified().await;
            if self.child.cpu_time() >= cpu {
                return;
            }
        }
    }

    /// How long its main thread has been ready and not running. A kernel that doesn't count that gives zero.
    fn time_without_a_core(&self) -> Duration {
        let stat =
            std::fs::read_to_string(format!("/proc/{}/schedstat", self.child.pid())).unwrap_or_default();
        Duration::from_nanos(stat.split(' ').nth(1).and_then(|nanos| nanos.parse().ok()).unwrap_or(0))
    }

    /// Puts CPU time down to its tenant.
    pub fn charge(&self, fairness: &Fairness, cpu: Duration) {
        fairness.charge(self.version.tenant, cpu);
        self.tenants_cpu.increment(cpu.as_micros() as u64);
        self.functions_cpu.increment(cpu.as_micros() as u64);
    }

    pub fn behave(&self, manner: Manner) {
        if std::mem::replace(&mut *self.manner.lock(), manner) != manner {
            manner.set(self.child.pid());
        }
    }

    /// One round of the watchdog. It blocks, but for a quiet process only on one system call.
    pub fn examine(&self, fairness: &Fairness, may_be_frozen: bool) {
        let mut watch = self.watch.lock();
        let cpu = self.child.cpu_time();
        let used = cpu.saturating_sub(std::mem::replace(&mut watch.cpu, cpu));
        if !used.is_zero() {
            Tally::of(self.version.tenant).add_cpu(used);
        }
        if cpu >= Duration::from_nanos(self.awaited_cpu_nanos.load(Relaxed)) {
            self.awaited_cpu_nanos.store(u64::MAX, Relaxed);
            self.has_computed.notify_one();
        }
        let load = used.div_duration_f32(TICK);
        if load > IDLE_LOAD {
            self.charge(fairness, used);
            let queued = self.time_without_a_core();
            fairness.note_wait(queued.saturating_sub(std::mem::replace(&mut watch.queued, queued)));
        }
        self.load_percent.store((self.load_percent.load(Relaxed) + (load * 100.0) as u32) / 2, Relaxed);
        let idle_ticks = if load > IDLE_LOAD { 0 } else { self.idle_ticks.load(Relaxed).saturating_add(1) };
        self.idle_ticks.store(idle_ticks, Relaxed);
        let started = self.socket.get().is_some();
        // Memory hardly changes without computing.
        if cpu.saturating_sub(watch.cpu_when_weighed) > Duration::from_millis(2) {
            let least = if started { 0 } else { NEW_PROCESS_BYTES };
            self.memory_bytes.store(least.max(self.child.private_bytes() + KERNEL_BYTES), Relaxed);
            watch.cpu_when_weighed = cpu;
        }

        let sample =
            Sample { frozen: may_be_frozen && self.child.is_frozen(), ..self.sample(&mut watch, cpu) };
        let verdict = watch.watchdog.judge(sample, &self.limits);
        self.carry_out(verdict, &mut watch);
    }

    /// Whether its limit on CPU time is too short to be left to [`Self::examine`].
    pub fn needs_glances(&self) -> bool {
        self.limits.cpu < STALL && self.role != Role::Objects
    }

    pub fn glance(&self) {
        if self.in_flight.load(Relaxed) > 0 {
            let mut watch = self.watch.lock();
            let sample = self.sample(&mut watch, self.child.cpu_time());
            let verdict = watch.watchdog.glance(sample, &self.limits);
            self.carry_out(verdict, &mut watch);
        }
    }

    /// The heap's size can't be read, but it is less than the process's. That is measured afresh, and room is left for the requests on their way.
    pub fn may_be_near_heap_limit(&self) -> bool {
        let for_requests =
            u64::from(self.in_flight.load(Relaxed)) * REQUEST_BYTES + self.buffers.most_bytes();
        self.child.private_bytes() > self.heap_bytes * 3 / 4 + for_requests
    }

    /// How much it uses of the memory that it would be killed past, as last measured.
    pub fn memory_share(&self) -> f32 {
        self.memory_bytes.load(Relaxed) as f32 / (self.limits.memory_bytes + self.buffers.most_bytes()) as f32
    }

    /// How many requests, calls and socket messages it has been given.
    pub fn arrivals(&self) -> u64 {
        self.requests.load(Relaxed) + self.events.0.load(Relaxed)
    }

    pub fn takes_requests(&self) -> bool {
        matches!(self.role, Role::Requests { .. })
    }

    pub fn hosts_objects(&self) -> bool {
        self.role == Role::Objects
    }

    /// `cpu` was read before the probe is, so all of it was used before any answer.
    fn sample(&self, watch: &mut Watch, cpu: Duration) -> Sample {
        if watch.probe.take_if(|(probe, _)| probe.is_answered()).is_some() {
            self.turns.fetch_add(1, Relaxed);
        }
        let requests = self.requests.load(Relaxed);
        let alarms = self.alarm_signs.load(Relaxed) + u64::from(self.alarms_ended.load(Relaxed));
        let [polls, messages, calls] = self.activity.get().map(|read| read()).unwrap_or_default();
        Sample {
            started: self.socket.get().is_some(),
            frozen: false,
            cpu,
            memory_bytes: self.memory_bytes.load(Relaxed),
            turns: self.turns.load(Relaxed) + u64::from(polls),
            is_probed: watch.probe.is_some(),
            events: requests + self.events.0.load(Relaxed) + alarms + u64::from(messages),
            in_flight: self.in_flight.load(Relaxed) + calls,
            buffer_bytes: self.buffers.most_bytes().min(self.budget_bytes),
            objects: self.objects.load(Relaxed).max(self.hosts_objects().into()),
            lingering: if self.has_afterwork.load(Relaxed) { requests } else { 0 },
        }
    }

    fn carry_out(&self, verdict: Verdict, watch: &mut Watch) {
        if verdict == Verdict::Stalled && !self.hosts_objects() && !self.has_stalled.swap(true, Relaxed) {
            self.child.demote();
        }
        match verdict {
            Verdict::Probe | Verdict::Stalled if watch.probe.is_none() => {
                watch.probe =
                    self.socket.get().and_then(|socket| Some((Probe::send(socket).ok()?, Instant::now())));
            }
            Verdict::Fine | Verdict::Probe | Verdict::Stalled => {}
            Verdict::OverCpu => self.kill(Exit::CpuLimit),
            Verdict::OverMemory => self.kill(Exit::MemoryLimit),
            Verdict::Frozen => self.kill(Exit::Frozen),
        }
    }
}

#[cfg(test)]
mod tests {
    use leasehold_model::{FunctionId, GroupId, Incarnation, TenantId, VersionId, version::Code};

    use super::*;

    /// V8 collects later in a larger heap, so what it has yet to free grows with that.
    #[test]
    fn a_process_that_runs_share_has_room_beside_its_larger_heap() {
        let tenant = Tenant::new(TenantId([0; 16]), "tenant", GroupId(0));
        let version = Version::new(VersionId([0; 16]), tenant.id, FunctionId([0; 16]), Code::None);
        let limit_mb = |lane| {
            let role = Role::Workflows { traced: false, runner: Incarnation([0; 8]), lane };
            limits(&tenant, &version, role, false).memory_bytes >> 20
        };
        assert_eq!([0, 1].map(limit_mb), [3 * 512 + 256, 3 * 128 + 256]);
    }
}
