//! The processes that do one version's stateless work.
//!
//! A [`Lease`] is taken, and a process is removed, only under the group's lock. So a process is
//! never stopped under a request, and a deploy drops nothing: the old version's processes simply
//! get no new leases.

use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use futures::future::{BoxFuture, Shared};
use leasehold_model::catalog::Tenant;
use parking_lot::Mutex;

use super::afterwork::{AFTERWORK_TIME, Afterwork};
use crate::{Process, RunError, life::Life};

/// A process with this many requests in flight gets no more. They are WebSockets, as a rule, and each
/// takes 90 KB and two descriptors there. One with subrequests takes more, and workerd exits when it has none left.
static FULL_REQUESTS: LazyLock<u32> =
    LazyLock::new(|| (leasehold_annex::descriptor_limit() / 8).min(2500) as u32);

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
    afterwork: Afterwork,
    /// How many of the requests in flight have been answered, and stay open as WebSockets.
    sockets: AtomicU32,
}

/// Keeps a stateless process running.
pub struct Lease(Arc<Member>);

impl Lease {
    pub fn process(&self) -> &Process {
        &self.0.process
    }

    /// Holds the lease for a WebSocket's life, which a drain doesn't wait for.
    pub(crate) async fn hold_for_socket(self, socket: impl Future<Output = ()>) {
        *self.0.last_ended.lock() = Instant::now();
        self.0.sockets.fetch_add(1, Relaxed);
        socket.await;
        self.0.sockets.fetch_sub(1, Relaxed);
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
    pub async fn new(process: Process) -> Result<Arc<Self>, RunError> {
        let afterwork = Afterwork::begin(process.life()).await?;
        // A moment for the requests that it was started for to take their leases.
        let now = Instant::now();
        let last_ended = Mutex::new(now + Duration::from_secs(1));
        Ok(Arc::new(Self { process, started: now, last_ended, afterwork, sockets: 0.into() }))
    }

    pub fn life(&self) -> &Life {
        self.process.life()
    }

    /// How long it has had no request, unless it is thought to be working.
    pub fn idle_time(&self) -> Option<Duration> {
        let last_ended = self.last_ended.lock();
        let idle = Instant::now().checked_duration_since(*last_ended)?;
        let is_working =
            self.life().in_flight.load(Relaxed) > 0 || idle < AFTERWORK_TIME && self.afterwork.is_awaited();
        (!is_working).then_some(idle)
    }

    /// Whether it may still be doing what it was asked to do after a response. If so it is asked,
    /// and a later call knows better. The caller holds the group's lock.
    pub fn may_have_afterwork(&self) -> bool {
        let life = self.process.life();
        let is_recent = life.is_alive() && self.last_ended.lock().elapsed() < AFTERWORK_TIME;
        let is_answering = life.in_flight.load(Relaxed) > self.sockets.load(Relaxed);
        is_recent && (is_answering || !self.afterwork.is_finished(life))
    }

    fn serves(&self) -> bool {
        self.life().is_alive() && !self.life().retired.load(Relaxed) && !self.is_full()
    }

    fn is_full(&self) -> bool {
        self.life().in_flight.load(Relaxed) >= *FULL_REQUESTS
    }
}

impl Group {
    pub fn is_warm(&self) -> bool {
        self.serving().next().is_some()
    }

    /// Whether the newest process is sound, and has all the requests that it may.
    pub fn is_full(&self) -> bool {
        self.members.last().is_some_and(|newest| newest.life().is_alive() && newest.is_full())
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
            member.life().is_alive()
                && (member.idle_time().is_none_or(|idle| idle < most_idle) || member.may_have_afterwork())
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
