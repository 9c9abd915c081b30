//! Sheds excess load at the door, before any handler runs.
//!
//! Requests take [turns](leasehold_turns) on the node that runs them. Many at once are no sign of overload: they may be
//! waiting on a slow upstream, or on objects that are failing over. So there are few turns only while work is waiting for
//! the node's cores. The node is one process among its runtimes, and with more inside them it could not read requests fast enough to refuse them.

mod swamped;
mod throttle;

use std::{
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{body::HttpBody, response::Response};
use http::{Method, Uri};
use leasehold_member::Member;
use leasehold_model::{Delay, FunctionId, TenantId, VersionId, catalog::Tenant};
use leasehold_runtime::{Expected, Request, Runtimes};
use leasehold_turns::{Kind, MOST_WAITING, Queue, SHORT_WAIT, Turn, fates};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use swamped::Swamped;
use throttle::Throttle;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep, timeout},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::{refusal::Refusal, unsent::Unsent};

const TICK: Duration = Duration::from_millis(100);
/// For each core: the turns while the node stays delayed, and while it has long been prompt.
const LEAST_TURNS: usize = 24;
const USUAL_TURNS: usize = 96;
/// How long a slow request keeps its turn. `turns / hold` requests a second get in however slow they are,
/// so the hold is longer when slowness is likely to be overload.
const HOLD: Duration = Duration::from_millis(250);
/// On a delayed node it goes by the tenant's [weight](Runtimes::weight), since requests that only wait free no CPU by being kept out.
const LEAST_HOLD: Duration = Duration::from_millis(50);
const MOST_HOLD: Duration = Duration::from_secs(1);
/// About the weight of a tenant that fills a node. The node itself takes the rest.
const FULL_WEIGHT: f32 = 0.6;
/// A heavy tenant's requests may compute for longer still. One that takes this many times its lane's quickest is waiting.
const SLOW: u32 = 4;
const LONGEST_WAIT: Duration = Duration::from_secs(4);

/// [`Admission::settle`] decides how long the client should stay away.
const OVERLOADED: Refusal = Refusal::Overloaded { retry_seconds: 1 };
const NOT_FORWARDED: Refusal = Refusal::Overloaded { retry_seconds: 0 };

type Answer = Result<Response, Refusal>;

/// A function's requests of one kind.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Lane(pub FunctionId, pub Route);

/// What the door looks at of a request.
#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Route {
    /// Of its path's first part.
    section: u8,
    kind: u32,
}

/// A function's sections have even shares of its tenant's turns. So requests that wait for an object keep no other section out.
type Section = (FunctionId, u8);

impl Lane {
    pub fn of(function: FunctionId, method: &Method, path: &str) -> Self {
        let section = xxh3_64(path.split('/').nth(1).unwrap_or_default().as_bytes()) as u8;
        Self(function, Route { section, kind: Kind::of_request(method.as_str(), path).0 })
    }

    fn section(self) -> Section {
        (self.0, self.1.section)
    }

    fn kind(self) -> Kind {
        Kind(self.1.kind)
    }
}

/// A handler may hold an upload in its heap for as long as it waits, so only the tenant's usual limit keeps that heap from filling.
pub(crate) fn may_be_poll(request: &Request) -> bool {
    const MOST_BYTES: u64 = 4096;
    request.method().is_safe() || request.body().size_hint().upper().is_some_and(|bytes| bytes <= MOST_BYTES)
}

/// Marks a request that a function has made. That may have answered its own client already.
#[derive(Clone, Copy)]
pub(crate) struct FromFunction;

/// Keeps a visitor waiting while requests like it have left more work than can soon be done. It has no turn meanwhile,
/// since that work may be waiting for another request. Keep the result until the answer.
pub(crate) fn wait_for_arrears<'a>(
    runtimes: &'a Runtimes,
    version: VersionId,
    request: &'a Request,
) -> impl Future<Output = Result<Expected, Refusal>> + Send + 'a {
    let (method, url) = (request.method(), request.uri());
    let is_visitor = request.extensions().get::<FromFunction>().is_none();
    async move {
        match is_visitor {
            true => runtimes.wait_for_arrears(version, method, url, LONGEST_WAIT).await.ok_or(OVERLOADED),
            false => Ok(Expected::default()),
        }
    }
}

struct Shared {
    queue: Queue<TenantId, Section>,
    is_delayed: AtomicBool,
    throttle: Mutex<Throttle>,
    /// Whether the throttle knows of any lane.
    is_shedding: AtomicBool,
    swamped: Swamped,
    /// For requests that wait for a deploy's new process, or for their refusal.
    room_to_wait: Semaphore,
    weight: Box<dyn Fn(TenantId) -> f32 + Send + Sync>,
    /// Whether the version's requests may be waiting for its processes.
    has_queue: Box<dyn Fn(VersionId) -> bool + Send + Sync>,
}

pub(crate) struct Admission(Arc<Shared>);

fn next_turns(turns: usize, cores: usize, is_delayed: bool, running: usize) -> usize {
    match is_delayed {
        true => (turns * 3 / 4).max(LEAST_TURNS * cores),
        false => (turns * 3 / 2).min((USUAL_TURNS * cores).max(2 * running)),
    }
}

impl Shared {
    fn new(
        turns: usize,
        weight: impl Fn(TenantId) -> f32 + Send + Sync + 'static,
        has_queue: impl Fn(VersionId) -> bool + Send + Sync + 'static,
    ) -> Arc<Self> {
        Arc::new(Self {
            queue: Queue::new(turns),
            is_delayed: false.into(),
            throttle: Mutex::default(),
            is_shedding: false.into(),
            swamped: Swamped::default(),
            room_to_wait: Semaphore::new(2 * MOST_WAITING),
            weight: Box::new(weight),
            has_queue: Box::new(has_queue),
        })
    }

    fn hold(&self, tenant: TenantId, turn: &Turn<TenantId, Section>) -> Duration {
        if !self.is_delayed.load(Relaxed) {
            return HOLD;
        }
        let hold = MOST_HOLD.mul_f32((self.weight)(tenant) / FULL_WEIGHT).clamp(LEAST_HOLD, MOST_HOLD);
        if hold > MOST_HOLD / 2 { hold.max(turn.quickest() * SLOW) } else { hold }
    }

    /// A request that lasts while its function's processes have no queue is only waiting, as a long poll or an event stream is.
    fn park_once_it_only_waits(
        self: &Arc<Self>,
        turn: &Arc<Mutex<Turn<TenantId, Section>>>,
        version: VersionId,
    ) {
        let (shared, turn) = (self.clone(), Arc::downgrade(turn));
        leasehold_tasks::spawn(async move {
            loop {
                let had_queue = (shared.has_queue)(version);
                sleep(HOLD).await;
                let Some(turn) = turn.upgrade() else { return };
                if !had_queue && !(shared.has_queue)(version) && turn.lock().park() {
                    return;
                }
            }
        });
    }

    fn adjust(&self, turns: &mut usize, cores: usize, is_delayed: bool) {
        self.is_delayed.store(is_delayed, Relaxed);
        *turns = next_turns(*turns, cores, is_delayed, self.queue.running());
        self.queue.set_turns(*turns);
    }
}

impl Admission {
    pub fn start(runtimes: Runtimes, member: Member) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let mut turns = USUAL_TURNS * cores;
        let (weighed, probed) = (runtimes.clone(), runtimes.clone());
        let shared = Shared::new(
            turns,
            move |tenant| weighed.weight(tenant),
            move |version| probed.has_queue(version, HOLD),
        );
        let watched = Arc::downgrade(&shared);
        // A thread of its own, so that it keeps time when the tasks are behind.
        std::thread::spawn(move || {
            while let Some(shared) = watched.upgrade() {
                // Not `is_high`, which lingers: the turns must grow again as soon as cores fall idle.
                let delay = runtimes.core_delay();
                shared.adjust(&mut turns, cores, delay.wait() > Delay::TARGET);
                let mut throttle = shared.throttle.lock();
                throttle.note_failovers(member.failovers());
                throttle.tick(delay.is_high);
                shared.is_shedding.store(throttle.is_in_use(), Relaxed);
                runtimes.set_overloaded(throttle.has_crowd());
                drop(throttle);
                shared.swamped.tick();
                std::thread::sleep(TICK);
            }
        });
        Self(shared)
    }

    /// Refuses to send a request on to another node, if it would probably be refused there. As at the door,
    /// a refusal comes late, or clients that retry at once would take the cores that could serve them.
    pub async fn before_forwarding(&self, lane: Lane) -> Result<(), Refusal> {
        let passes = || !self.0.is_shedding.load(Relaxed) || self.0.throttle.lock().pass(lane);
        if passes() {
            return Ok(());
        }
        sleep(SHORT_WAIT).await;
        passes().then_some(()).ok_or(NOT_FORWARDED)
    }

    /// Refuses a request if its object would. That too comes late.
    pub async fn before_calling(&self, lane: Lane, url: &Uri) -> Result<(), Refusal> {
        if self.0.swamped.pass(lane, url) {
            return Ok(());
        }
        self.wait_for(sleep(SHORT_WAIT)).await;
        Err(NOT_FORWARDED)
    }

    /// Learns from a request that a handler has answered here.
    pub fn handled(&self, lane: Lane, url: &Uri, ray: u64) {
        self.0.swamped.learn(lane, url, fates::of(ray), self.0.is_delayed.load(Relaxed));
    }

    /// Refuses a request that another node only offers, if it would be refused once it had been sent. Gives the seconds for its client to wait.
    pub fn turn_away(&self, tenant: TenantId, lane: Lane) -> Option<u16> {
        self.0.queue.turns_away((tenant, lane.section()), lane.kind()).then(|| self.refused(lane, 1))
    }

    /// Whether work is waiting for the node's cores.
    pub fn is_delayed(&self) -> bool {
        self.0.is_delayed.load(Relaxed)
    }

    /// Learns from the answer to a request that came in or ran here, and says when a refused client should return.
    pub fn settle(&self, lane: Lane, answer: Answer) -> Answer {
        if let Err(Refusal::Overloaded { retry_seconds }) = answer {
            return Err(Refusal::Overloaded { retry_seconds: self.refused(lane, retry_seconds) });
        }
        if self.0.is_shedding.load(Relaxed) {
            self.0.throttle.lock().answered(lane);
        }
        answer
    }

    fn refused(&self, lane: Lane, told_seconds: u16) -> u16 {
        let mut throttle = self.0.throttle.lock();
        self.0.is_shedding.store(true, Relaxed);
        throttle.refused(lane, told_seconds)
    }

    /// Waits for the process of a function's new version. With a turn, requests would use up their tenant's limit meanwhile.
    pub async fn wait_for(&self, start: impl Future<Output = ()>) {
        if let Ok(_room) = self.0.room_to_wait.try_acquire() {
            start.await;
        }
    }

    /// Runs `work` when it is the request's turn, or refuses without having started it.
    pub async fn admit(
        &self,
        tenant: &Tenant,
        lane: Lane,
        version: VersionId,
        may_be_poll: bool,
        mut work: impl Future<Output = Answer> + Unpin,
    ) -> Answer {
        let (key, limit) = ((tenant.id, lane.section()), tenant.limits.concurrent_requests as usize);
        let mut turn = self
            .0
            .queue
            .enter_as(key, lane.kind(), limit, |waited| waited > LONGEST_WAIT)
            .await
            .ok_or(OVERLOADED)?;
        let (start, hold) = (Instant::now(), self.0.hold(tenant.id, &turn));
        let early = timeout(hold, &mut work).await.ok();
        turn.step_aside();
        let (turn, is_slow) = (Arc::new(Mutex::new(turn)), early.is_none());
        let is_watched = is_slow && may_be_poll;
        if is_watched {
            self.0.park_once_it_only_waits(&turn, version);
        }
        let response = if let Some(answer) = early { answer } else { work.await }?;
        if !is_watched && response.body().size_hint().exact().is_none() {
            self.0.park_once_it_only_waits(&turn, version);
        }
        if !response.status().is_server_error() {
            turn.lock().took(start.elapsed());
        }
        // A streamed answer holds its process's connection until its end.
        Ok(response.map(|body| Unsent::track(body, turn)))
    }
}

#[cfg(test)]
mod tests;
