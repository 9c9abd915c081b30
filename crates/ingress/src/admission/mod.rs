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

use axum::response::Response;
use http::{Method, Uri};
use leasehold_model::{Delay, FunctionId, TenantId, VersionId, catalog::Tenant};
use leasehold_runtime::{Expected, Request, Runtimes};
use leasehold_turns::{Kind, MOST_WAITING, Queue, SHORT_WAIT, Turn, fates};
use parking_lot::Mutex;
use swamped::Swamped;
use throttle::Throttle;
use tokio::{
    sync::Semaphore,
    time::{Instant, sleep},
};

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

/// The node that the request came in at decides how long its client should stay away.
const OVERLOADED: Refusal = Refusal::Overloaded { retry_seconds: 1 };
const NOT_FORWARDED: Refusal = Refusal::Overloaded { retry_seconds: 0 };

type Answer = Result<Response, Refusal>;

/// A function's requests of one kind. Those that wait for an object then keep none of its other kinds out.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Lane(FunctionId, Kind);

impl Lane {
    pub fn of(function: FunctionId, method: &Method, path: &str) -> Self {
        Self(function, Kind::of_request(method.as_str(), path))
    }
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
    queue: Queue<TenantId, Lane>,
    is_delayed: AtomicBool,
    throttle: Mutex<Throttle>,
    /// Whether the throttle knows of any function.
    is_shedding: AtomicBool,
    swamped: Swamped,
    /// For requests that wait for a deploy's new process, or for their refusal.
    room_to_wait: Semaphore,
    weight: Box<dyn Fn(TenantId) -> f32 + Send + Sync>,
}

pub(crate) struct Admission(Arc<Shared>);

fn next_turns(turns: usize, cores: usize, is_delayed: bool, running: usize) -> usize {
    match is_delayed {
        true => (turns * 3 / 4).max(LEAST_TURNS * cores),
        false => (turns * 3 / 2).min((USUAL_TURNS * cores).max(2 * running)),
    }
}

impl Shared {
    fn new(turns: usize, weight: impl Fn(TenantId) -> f32 + Send + Sync + 'static) -> Arc<Self> {
        Arc::new(Self {
            queue: Queue::new(turns),
            is_delayed: false.into(),
            throttle: Mutex::default(),
            is_shedding: false.into(),
            swamped: Swamped::default(),
            room_to_wait: Semaphore::new(2 * MOST_WAITING),
            weight: Box::new(weight),
        })
    }

    fn hold(&self, tenant: TenantId, turn: &Turn<TenantId, Lane>) -> Duration {
        if !self.is_delayed.load(Relaxed) {
            return HOLD;
        }
        let hold = MOST_HOLD.mul_f32((self.weight)(tenant) / FULL_WEIGHT).clamp(LEAST_HOLD, MOST_HOLD);
        if hold > MOST_HOLD / 2 { hold.max(turn.quickest() * SLOW) } else { hold }
    }

    fn adjust(&self, turns: &mut usize, cores: usize, is_delayed: bool) {
        self.is_delayed.store(is_delayed, Relaxed);
        *turns = next_turns(*turns, cores, is_delayed, self.queue.running());
        self.queue.set_turns(*turns);
    }
}

impl Admission {
    pub fn start(runtimes: Runtimes) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let mut turns = USUAL_TURNS * cores;
        let measured = runtimes.clone();
        let shared = Shared::new(turns, move |tenant| measured.weight(tenant));
        let watched = Arc::downgrade(&shared);
        // A thread of its own, so that it keeps time when the tasks are behind.
        std::thread::spawn(move || {
            while let Some(shared) = watched.upgrade() {
                // Not `is_high`, which lingers: the turns must grow again as soon as cores fall idle.
                shared.adjust(&mut turns, cores, runtimes.core_delay().wait() > Delay::TARGET);
                let mut throttle = shared.throttle.lock();
                throttle.tick();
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
    pub async fn before_forwarding(&self, function: FunctionId) -> Result<(), Refusal> {
        let passes = || !self.0.is_shedding.load(Relaxed) || self.0.throttle.lock().pass(function);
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

    /// Learns from the answer to a client's request, wherever that ran, and says when a refused client should return.
    pub fn settle(&self, function: FunctionId, answer: Answer) -> Answer {
        if let Err(refusal @ Refusal::Overloaded { .. }) = answer {
            let mut throttle = self.0.throttle.lock();
            self.0.is_shedding.store(true, Relaxed);
            let longest = throttle.refused(function, refusal != NOT_FORWARDED);
            return Err(Refusal::Overloaded { retry_seconds: rand::random_range(longest / 2 + 1..=longest) });
        }
        if self.0.is_shedding.load(Relaxed) {
            self.0.throttle.lock().answered(function);
        }
        answer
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
        work: impl Future<Output = Answer> + Unpin,
    ) -> Answer {
        let (key, limit) = ((tenant.id, lane), tenant.limits.concurrent_requests as usize);
        let mut turn =
            self.0.queue.enter(key, limit, |waited| waited > LONGEST_WAIT).await.ok_or(OVERLOADED)?;
        let (start, hold) = (Instant::now(), self.0.hold(tenant.id, &turn));
        let response = turn.during(hold, work).await?;
        if !response.status().is_server_error() {
            turn.took(start.elapsed());
        }
        // A streamed answer holds its process's connection until its end.
        Ok(response.map(|body| Unsent::track(body, Arc::new(turn))))
    }
}

#[cfg(test)]
mod tests;
