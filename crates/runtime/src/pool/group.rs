//! The processes that do one version's stateless work.
//!
//! A [`Lease`] is taken, and a process is removed, only under the group's lock. So a process is
//! never stopped under a request, and a deploy drops nothing: the old version's processes simply
//! get no new leases.

use std::{
    sync::{Arc, LazyLock, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use futures::future::{BoxFuture, Shared};
use leasehold_model::{
    catalog::Tenant,
    version::{Code, Version},
};
use memchr::memmem;
use parking_lot::Mutex;

use crate::{Process, RunError, life::Life};

/// How long `waitUntil` may go on after a response.
const WAIT_UNTIL_TIME: Duration = Duration::from_secs(30);

/// A process with this many requests in flight gets no more. They are WebSockets, as a rule, and each
/// takes 90 KB and two descriptors there, so more would run it into its limits.
static FULL_REQUESTS: LazyLock<u32> =
    LazyLock::new(|| (leasehold_annex::descriptor_limit() / 4).min(2500) as u32);

/// With each process this busy, the function gets another.
const HOT_PERCENT: u32 = 75;

/// If one process fewer would leave each at most this busy, one goes.
const COOL_PERCENT: u32 = 30;

/// A process stays at least this long, so that a load that wavers doesn't churn them.
const SETTLING_TIME: Duration = Duration::from_secs(10);

pub(super) type Starting = Shared<BoxFuture<'static, Result<(), RunError>>>;

pub(super) struct Group {
    /// As of the last start, for starts that no request asked for.
    pub tenant: Arc<Tenant>,
    pub members: Vec<Arc<Member>>,
    pub starting: Option<Starting>,
}

pub(super) struct Member {
    process: Process,
    started: Instant,
    last_ended: Mutex<Instant>,
    /// How long after its last request it may still be working.
    afterwork: Duration,
}

/// Keeps a stateless process running.
pub struct Lease(Arc<Member>);

impl Lease {
    pub fn process(&self) -> &Process {
        &self.0.process
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        let mut last_ended = self.0.last_ended.lock();
        *last_ended = Instant::now();
        self.0.life().in_flight.fetch_sub(1, Relaxed);
    }
}

impl Member {
    pub fn new(process: Process) -> Arc<Self> {
        let afterwork =
            if may_wait_until(&process.life().version) { WAIT_UNTIL_TIME } else { Duration::ZERO };
        process.life().has_afterwork.store(!afterwork.is_zero(), Relaxed);
        // A moment for the requests that it was started for to take their leases.
        let now = Instant::now();
        Arc::new(Self {
            process,
            started: now,
            last_ended: Mutex::new(now + Duration::from_secs(1)),
            afterwork,
        })
    }

    pub fn life(&self) -> &Life {
        self.process.life()
    }

    /// How long it has had no request, if it can be stopped without cutting any work short.
    pub fn idle_time(&self) -> Option<Duration> {
        let last_ended = self.last_ended.lock();
        let idle = Instant::now().checked_duration_since(*last_ended)?;
        (self.life().in_flight.load(Relaxed) == 0 && idle >= self.afterwork).then_some(idle)
    }

    /// Whether it may still be doing what it was asked to do after a response.
    pub fn may_have_afterwork(&self) -> bool {
        self.life().is_alive() && self.last_ended.lock().elapsed() < self.afterwork
    }

    fn serves(&self) -> bool {
        self.life().is_alive() && !self.life().retired.load(Relaxed) && !self.is_full()
    }

    fn is_full(&self) -> bool {
        self.life().in_flight.load(Relaxed) >= *FULL_REQUESTS
    }
}

/// workerd doesn't say when background work ends. But to start any, code must name `waitUntil`: in
/// so many letters, or as an obfuscator does, with escapes or by calling a method that it computes.
fn may_wait_until(version: &Version) -> bool {
    const CALLS: [&str; 5] = ["](", "]?.(", "].call(", "].apply(", "].bind("];
    const ESCAPES: [&str; 6] = [r"\u005", r"\u006", r"\u007", r"\x5", r"\x6", r"\x7"];
    let names_it = |code: &[u8]| {
        ["waitUntil"]
            .iter()
            .chain(&CALLS)
            .chain(&ESCAPES)
            .any(|sign| memmem::find(code, sign.as_bytes()).is_some())
    };
    match &version.code {
        Code::Modules(modules) => modules.iter().any(|module| names_it(&module.content)),
        Code::ServiceWorker(script) => names_it(script.as_bytes()),
        Code::None => false,
    }
}

impl Group {
    pub fn is_warm(&self) -> bool {
        self.serving().next().is_some()
    }

    /// A lease on the serving process with the fewest requests in flight.
    pub fn lease(&self) -> Option<Lease> {
        Self::lease_among(self.serving())
    }

    /// For when all have stalled, and no more may be started.
    pub fn lease_any(&self) -> Option<Lease> {
        Self::lease_among(self.members.iter().filter(|member| member.life().is_alive()))
    }

    fn lease_among<'a>(members: impl Iterator<Item = &'a Arc<Member>>) -> Option<Lease> {
        let member = members.min_by_key(|member| member.life().in_flight.load(Relaxed))?;
        member.life().in_flight.fetch_add(1, Relaxed);
        member.life().requests.fetch_add(1, Relaxed);
        Some(Lease(member.clone()))
    }

    /// The processes beyond the first that may be computing. A full one is taken to be waiting.
    pub fn extras(&self) -> usize {
        let busy = |member: &&Arc<Member>| {
            member.serves() || (member.life().in_flight.load(Relaxed) > 0 && !member.is_full())
        };
        (self.members.iter().filter(busy).count() + usize::from(self.starting.is_some())).saturating_sub(1)
    }

    /// Stops the processes that are no longer needed. Says whether another is.
    pub fn tend(&mut self, idle_time: Duration) -> bool {
        self.members.retain(|member| {
            member.process.connections().close_idle();
            let most_idle = if member.serves() { idle_time } else { Duration::ZERO };
            member.life().is_alive() && member.idle_time().is_none_or(|idle| idle < most_idle)
        });
        let Some(newest) = self.serving().last() else { return false };
        let count = self.serving().count() as u32;
        let load: u32 = self.serving().map(|member| member.life().load_percent.load(Relaxed)).sum();
        if count > 1 && load <= COOL_PERCENT * (count - 1) && newest.started.elapsed() > SETTLING_TIME {
            newest.life().retired.store(true, Relaxed);
        }
        // A single request gains nothing from a second process.
        let in_flight: u32 = self.serving().map(|member| member.life().in_flight.load(Relaxed)).sum();
        load >= HOT_PERCENT * count && in_flight > count && self.starting.is_none()
    }

    fn serving(&self) -> impl Iterator<Item = &Arc<Member>> {
        self.members.iter().filter(|member| member.serves())
    }
}
