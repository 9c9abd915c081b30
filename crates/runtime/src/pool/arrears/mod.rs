//! Keeps out the requests that would add to work which can't be finished, and no others.
//!
//! A request that has been answered can no longer be refused, so its `waitUntil` work has to be bounded before it runs.
//! `glue/calls/arrears.js` says which requests are still at work, and how many calls they wait for. New requests *of the
//! same kind* then wait their turn. Any other may be the callback that this work needs.
//!
//! journal/work-behind-answers.md has the reasons.

mod kinds;
mod memory;
mod rules;
mod storage;

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use axum::body::Body;
use http::{Method, Uri};
use leasehold_model::{
    FunctionId, VersionId,
    version::{Binding, Version},
};
use leasehold_turns::Queue;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};

pub(crate) use self::storage::StorageCalls;
use self::{
    kinds::{Kind, Words},
    rules::{LEAST_REQUESTS, Row, Rules, STEP, Verdict},
};
use super::{Pool, afterwork::question};
use crate::{ProcessId, Runtimes, config::Role, connections::Connections, life::Life};

/// A process is asked after this many requests while it has work left, and after 16 times as many at the latest.
const ASKED_EVERY: u64 = 8;
const BETWEEN_QUESTIONS: Duration = Duration::from_millis(10);
const LONGEST_REPORT: usize = 256 << 10;

/// The node's part.
pub(super) struct Entrance {
    /// The first of each kind has its turn, and waits for room. The rest wait as at any door.
    waiters: Queue<(ProcessId, Kind), ()>,
    /// For each function, the longest that one of its calls has lately waited to start, and when it started.
    late_starts: Mutex<HashMap<FunctionId, (Duration, Instant)>>,
}

impl Default for Entrance {
    fn default() -> Self {
        Self { waiters: Queue::new(1), late_starts: Mutex::default() }
    }
}

/// One process's part.
pub(super) struct Arrears {
    life: Arc<Life>,
    state: Mutex<State>,
    heard: Notify,
    connections: Option<Connections>,
}

struct State {
    rules: Rules,
    /// How many requests the process had been given when it was last asked.
    asked_after: u64,
    is_asking: bool,
}

/// Counts a request as one whose work is still to come. Keep it until the answer.
#[derive(Default)]
pub struct Expected(Vec<Arc<()>>);

impl Arrears {
    pub fn new(life: Arc<Life>) -> Arc<Self> {
        let state = Mutex::new(State { rules: Rules::new(Instant::now()), asked_after: 0, is_asking: false });
        let connections = life.afterwork_socket.get().cloned().map(Connections::new);
        Arc::new(Self { life, state, heard: Notify::new(), connections })
    }

    fn arrive(self: &Arc<Self>, pool: &Arc<Pool>, words: impl Fn() -> Words) -> Verdict {
        let mut state = self.state.lock();
        let verdict =
            if state.rules.has_lines() { state.rules.arrive(&words()) } else { Verdict::Pass(None) };
        if !state.is_asking && self.is_due(&state) {
            state.is_asking = true;
            leasehold_tasks::spawn(self.clone().keep_asking(pool.clone()));
        }
        verdict
    }

    /// A crowd can keep a process from saying that it has begun to use `waitUntil`, so all are asked now and then.
    fn is_due(&self, state: &State) -> bool {
        let is_suspect = state.rules.has_lines() || self.life.has_afterwork.load(Relaxed);
        let every =
            if is_suspect { ASKED_EVERY } else { state.asked_after.clamp(ASKED_EVERY, 16 * ASKED_EVERY) };
        state.rules.has_waiters() || self.life.requests.load(Relaxed) >= state.asked_after + every
    }

    async fn keep_asking(self: Arc<Self>, pool: Arc<Pool>) {
        loop {
            {
                let mut state = self.state.lock();
                state.is_asking = self.is_due(&state);
                if !state.is_asking {
                    return;
                }
                state.asked_after = self.life.requests.load(Relaxed);
                state.rules.ask();
            }
            // A process that doesn't say, or has ended, keeps nobody out.
            let mut rows = self.ask().await.unwrap_or_default();
            let at_storage = self.life.storage_calls.add_to(&mut rows, self.life.in_flight.load(Relaxed));
            let owes_calls = rows.iter().any(|row| row.calls > 0.0);
            let queued =
                if owes_calls { pool.queued(&self.life.version).max(at_storage) } else { Duration::ZERO };
            let is_crowd = rows.iter().map(|row| row.requests).sum::<f32>() >= LEAST_REQUESTS;
            let is_short = is_crowd && self.life.may_be_near_heap_limit();
            if is_short && !self.life.is_roomy {
                pool.replace_with_roomy(&self.life);
            }
            self.state.lock().rules.hear(rows, queued, is_short && self.life.is_roomy, Instant::now());
            self.heard.notify_waiters();
            sleep(BETWEEN_QUESTIONS).await;
        }
    }

    async fn ask(&self) -> Option<Vec<Row>> {
        let connections = self.connections.as_ref()?;
        let (answer, connection) = connections.send(question("arrears")).await.ok()?;
        let rows = axum::body::to_bytes(Body::new(answer.into_body()), LONGEST_REPORT).await.ok()?;
        connections.keep(connection);
        serde_json::from_slice(&rows).ok()
    }

    /// `None` is a refusal.
    async fn wait(
        self: &Arc<Self>,
        pool: &Arc<Pool>,
        kind: Kind,
        words: Words,
        most: Duration,
    ) -> Option<Option<Arc<()>>> {
        let began = Instant::now();
        let waiters = &pool.entrance.waiters;
        let mut turn = waiters.enter(((self.life.id, kind), ()), usize::MAX, |waited| waited > most).await?;
        let mut _waiting;
        loop {
            let heard = self.heard.notified();
            match self.arrive(pool, || words) {
                Verdict::Wait(_, waiting) => _waiting = waiting,
                Verdict::Pass(open) => {
                    turn.step_aside();
                    return Some(open);
                }
            }
            timeout(most.checked_sub(began.elapsed())?, heard).await.ok()?;
        }
    }
}

impl Pool {
    /// Leaves a process to finish its work, and starts one with a larger heap. Its memory may as well be a cache or garbage,
    /// so this refuses nobody. Those would not fill the larger heap.
    fn replace_with_roomy(self: &Arc<Self>, life: &Life) {
        let key = (life.version.id, life.role);
        let Some(crew) = self.known_crew(key) else { return };
        let mut crew = crew.lock();
        let runner = crew.runners.iter().find(|it| it.serving().is_some_and(|it| it.life().id == life.id));
        if runner.inspect(|runner| runner.wind_down()).is_some() {
            crew.is_roomy = true;
            if crew.starting().is_none() {
                self.grow(&mut crew, key);
            }
        }
    }

    /// How long the work of a function, and of the services behind it, has lately waited for a process: here, or as a
    /// call on its way to an object anywhere. A queue at any other function holds up none of it.
    fn queued(&self, version: &Version) -> Duration {
        let mut others = self.launcher.lives();
        others.retain(|life| life.version.tenant == version.tenant);
        let (mut names, mut longest) = (vec![version.function_name.clone()], Duration::ZERO);
        let mut late_starts = self.entrance.late_starts.lock();
        late_starts.retain(|_, (_, started)| started.elapsed() < 8 * STEP);
        while let Some(name) = names.pop() {
            for life in others.extract_if(.., |life| life.version.function_name == name) {
                let late = late_starts.get(&life.version.function).map(|(waited, _)| *waited);
                // No call starts late until its process has loaded, and the window must not grow meanwhile.
                let loading =
                    if life.is_alive() && life.socket.get().is_none() { STEP } else { Duration::ZERO };
                longest = longest.max(late.unwrap_or(loading)).max(self.delays.at(life.id));
                names.extend(life.version.bindings.values().filter_map(|binding| match binding {
                    Binding::Service { function, .. } => Some(function.clone()),
                    _ => None,
                }));
            }
        }
        longest
    }
}

impl Runtimes {
    /// Waits, for up to `most`, while requests like this one have left more work than can soon be done. `None` is a refusal.
    pub async fn wait_for_arrears(
        &self,
        version: VersionId,
        method: &Method,
        url: &Uri,
        most: Duration,
    ) -> Option<Expected> {
        let words = || Words::new(method.as_str(), url.path_and_query().map_or("", |it| it.as_str()));
        let traced = self.pool.is_traced(version).await;
        let role = Role::Requests { traced, depth: 0, runner: None, for_objects: false };
        let all = self.pool.known_crew((version, role)).map_or(Vec::new(), |crew| {
            crew.lock().serving().map(|reception| reception.arrears.clone()).collect()
        });
        let (mut expected, began) = (Expected::default(), Instant::now());
        for arrears in all {
            expected.0.extend(match arrears.arrive(&self.pool, words) {
                Verdict::Pass(open) => open,
                Verdict::Wait(kind, _waiting) => {
                    metrics::counter!("leasehold_requests_held_for_afterwork_total").increment(1);
                    Box::pin(arrears.wait(&self.pool, kind, words(), most.saturating_sub(began.elapsed())))
                        .await?
                }
            });
        }
        Some(expected)
    }

    /// Says how long a function's call has waited for an object to start it. Calls that never start say nothing,
    /// since they may be waiting for the store.
    pub fn note_start(&self, caller: FunctionId, waited: Duration) {
        if waited >= STEP {
            let (now, mut late_starts) = (Instant::now(), self.pool.entrance.late_starts.lock());
            let last = late_starts.entry(caller).or_insert((waited, now));
            if waited > last.0 || now - last.1 > STEP {
                *last = (waited, now);
            }
        }
    }
}
