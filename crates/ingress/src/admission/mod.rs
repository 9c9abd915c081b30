//! Sheds excess load at the door, where a refusal costs least.
//!
//! | Module | Where | Decides |
//! | --- | --- | --- |
//! | `lobby` | On the node that runs a request | When those that met a deploy come to the door |
//! | `pressure` | The same | How many run at once, and how long the rest may wait |
//! | `turns`, `queue` | The same | Whose request is next |
//! | `throttle` | Where it came in | Whether it is worth sending on, and when a refused client should return |

mod lobby;
mod pressure;
mod queue;
mod retries;
mod throttle;
mod turns;

use std::{
    collections::HashMap,
    num::NonZero,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::response::Response;
use leasehold_model::{FunctionId, TenantId, catalog::Tenant};
use leasehold_runtime::Runtimes;
use lobby::Lobby;
use parking_lot::Mutex;
use pressure::TICK;
pub(crate) use retries::Fingerprint;
use retries::Retries;
use throttle::Throttle;
use tokio::{sync::oneshot, time::timeout};
use turns::{Key, Turns};

use crate::{processors::Processors, refusal::Refusal, unsent::Unsent};

/// The node that the request came in at decides how long its client should stay away.
const OVERLOADED: Refusal = Refusal::Overloaded { retry_seconds: 1 };

type Answer = Result<Response, Refusal>;

struct State {
    turns: Turns<oneshot::Sender<()>>,
    throttle: Throttle,
    /// Requests that have a turn or once had one, and whose answer has not ended.
    in_progress: HashMap<TenantId, u32>,
    retries: Retries,
}

struct Shared {
    state: Mutex<State>,
    is_shedding: AtomicBool,
    lobby: Lobby,
}

pub(crate) struct Admission(Arc<Shared>);

/// A request's place among the running requests, or its claim to one.
struct Turn<'a> {
    state: &'a Mutex<State>,
    key: Key,
    awaited: Option<oneshot::Receiver<()>>,
}

/// A request until its end. One that ends with no answer may come back.
struct Attempt<'a> {
    state: &'a Mutex<State>,
    key: Key,
    request: Fingerprint,
    took: Option<Duration>,
}

/// A request's place within its tenant's limit.
struct Counted(Arc<Shared>, TenantId);

impl State {
    fn promote(&mut self) {
        while let Some((key, waiter)) = self.turns.promote() {
            if waiter.send(()).is_err() {
                self.turns.leave(key);
            }
        }
    }
}

impl Shared {
    fn tick(&self, are_processors_full: bool) {
        let state = &mut *self.state.lock();
        state.turns.tick(are_processors_full);
        state.promote();
        state.throttle.tick();
        state.retries.tick();
        self.is_shedding.store(state.throttle.is_in_use(), Relaxed);
    }
}

impl Admission {
    pub fn start(runtimes: Runtimes) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let state = State {
            turns: Turns::new(cores),
            throttle: Throttle::new(cores),
            in_progress: HashMap::new(),
            retries: Retries::default(),
        };
        let shared =
            Arc::new(Shared { state: state.into(), is_shedding: false.into(), lobby: Lobby::default() });
        let watched = Arc::downgrade(&shared);
        // A thread of its own, so that it keeps time when the tasks are behind.
        std::thread::spawn(move || {
            let mut processors = Processors::now();
            while let Some(shared) = watched.upgrade() {
                let idle = shared.state.lock().turns.is_idle();
                shared.tick(!idle && processors.were_full(Processors::now(), || runtimes.busy_cores()));
                runtimes.set_overloaded(shared.state.lock().throttle.has_crowd());
                std::thread::sleep(TICK);
            }
        });
        Self(shared)
    }

    pub fn lobby(&self) -> &Lobby {
        &self.0.lobby
    }

    /// Whether [`Self::check`] is worth its cost.
    pub fn is_shedding(&self) -> bool {
        self.0.is_shedding.load(Relaxed)
    }

    /// Refuses a client's request before any work is done on it, if it would probably be refused later.
    pub fn check(&self, function: FunctionId, request: Fingerprint) -> Result<(), Refusal> {
        let State { throttle, retries, .. } = &mut *self.0.state.lock();
        throttle.pass(function, || retries.since(request).is_some()).map_err(|retry_seconds| {
            retries.failed(request);
            Refusal::Overloaded { retry_seconds }
        })
    }

    /// Learns from the answer to a client's request, wherever that ran.
    pub fn settle(&self, function: FunctionId, request: Fingerprint, answer: Answer) -> Answer {
        if let Err(Refusal::Overloaded { .. }) = answer {
            let mut state = self.0.state.lock();
            state.retries.failed(request);
            self.0.is_shedding.store(true, Relaxed);
            return Err(Refusal::Overloaded { retry_seconds: state.throttle.refused(function) });
        }
        if self.is_shedding() {
            let mut state = self.0.state.lock();
            state.throttle.answered(function);
            if is_answered(&answer) {
                state.retries.answered(request);
            }
        }
        answer
    }

    /// Runs `work` when it is the request's turn, or refuses without having started it.
    pub async fn admit(
        &self,
        tenant: &Tenant,
        function: FunctionId,
        request: Fingerprint,
        mut work: impl Future<Output = Answer> + Unpin,
    ) -> Answer {
        let (state, key) = (&self.0.state, (tenant.id, function));
        let mut attempt = Attempt { state, key, request, took: None };
        let (mut turn, hold) = self.arrive(key, request);
        if let Some(awaited) = &mut turn.awaited {
            awaited.await.or(Err(OVERLOADED))?;
            turn.awaited = None;
        }
        let (counted, turn) = match self.count(tenant) {
            Some(counted) => (counted, Some(turn)),
            None => {
                drop(turn);
                (self.0.lobby.place(tenant, || self.count(tenant)).await.ok_or(OVERLOADED)?, None)
            }
        };
        let start = Instant::now();
        let early = timeout(hold, &mut work).await;
        drop(turn);
        let answer = match early {
            Ok(answer) => answer,
            Err(_) => work.await,
        };
        attempt.took = is_answered(&answer).then(|| start.elapsed());
        // A streamed answer holds its process's connection until its end.
        answer.map(|response| response.map(|body| Unsent::track(body, Arc::new(counted))))
    }

    fn arrive(&self, key: Key, request: Fingerprint) -> (Turn<'_>, Duration) {
        let State { turns, retries, .. } = &mut *self.0.state.lock();
        let mut awaited = None;
        let hold = turns.arrive(key, || {
            let (waiter, turn) = oneshot::channel();
            awaited = Some(turn);
            (retries.since(request), waiter)
        });
        (Turn { state: &self.0.state, key, awaited }, hold)
    }

    fn count(&self, tenant: &Tenant) -> Option<Counted> {
        let mut state = self.0.state.lock();
        let in_progress = state.in_progress.entry(tenant.id).or_default();
        if *in_progress >= tenant.limits.concurrent_requests {
            return None;
        }
        *in_progress += 1;
        Some(Counted(self.0.clone(), tenant.id))
    }
}

fn is_answered(answer: &Answer) -> bool {
    answer.as_ref().is_ok_and(|response| !response.status().is_server_error())
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        // Turns are handed out under the same lock, so this one has come already or never will.
        if self.awaited.take().is_none_or(|mut awaited| awaited.try_recv().is_ok()) {
            state.turns.leave(self.key);
            state.promote();
        }
    }
}

impl Drop for Counted {
    fn drop(&mut self) {
        self.0.state.lock().in_progress.entry(self.1).and_modify(|in_progress| *in_progress -= 1);
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        let Some(took) = self.took else { return state.retries.failed(self.request) };
        state.retries.answered(self.request);
        state.turns.answered(self.key, took);
    }
}
