//! Sheds excess load at the door, where a refusal costs least. Each function has its own lane, so
//! a spike on one is refused without its neighbours waiting behind it.

mod lane;

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use lane::{Lane, TICK, Verdict};
use leasehold_model::{FunctionId, TenantId, catalog::Tenant};
use leasehold_runtime::Runtimes;
use parking_lot::Mutex;
use tokio::sync::oneshot;

use crate::{processors::Processors, refusal::Refusal};

const MAX_WAIT: Duration = Duration::from_millis(1200);

#[derive(Default)]
struct State {
    lanes: HashMap<FunctionId, Lane<oneshot::Sender<()>>>,
    /// Requests that have a turn or once had one, and have no answer yet.
    in_progress: HashMap<TenantId, u32>,
}

pub(crate) struct Admission(Arc<Mutex<State>>);

/// A request's place among its lane's running requests, or its claim to one.
struct Turn<'a> {
    state: &'a Mutex<State>,
    function: FunctionId,
    awaited: Option<oneshot::Receiver<()>>,
}

/// A request's place within its tenant's limit.
struct Counted<'a> {
    state: &'a Mutex<State>,
    tenant: TenantId,
    function: FunctionId,
    took: Option<Duration>,
}

fn promote(lane: &mut Lane<oneshot::Sender<()>>) {
    while let Some(waiter) = lane.promote() {
        if waiter.send(()).is_err() {
            lane.forfeit();
        }
    }
}

impl Admission {
    pub fn start(runtimes: Runtimes) -> Self {
        let state = Arc::new(Mutex::new(State::default()));
        let watched = Arc::downgrade(&state);
        // A thread of its own, so that it keeps time when the tasks are behind.
        std::thread::spawn(move || {
            let mut processors = Processors::now();
            while let Some(state) = watched.upgrade() {
                let idle = state.lock().lanes.is_empty();
                let full = !idle && processors.were_full(Processors::now(), || runtimes.busy_cores());
                state.lock().lanes.retain(|_, lane| {
                    let in_use = lane.tick(full);
                    promote(lane);
                    in_use
                });
                std::thread::sleep(TICK);
            }
        });
        Self(state)
    }

    /// Runs `work` when it is the request's turn, or refuses without having started it.
    pub async fn admit<T>(
        &self,
        tenant: &Tenant,
        function: FunctionId,
        mut work: impl Future<Output = T> + Unpin,
    ) -> Result<T, Refusal> {
        let (mut turn, hold) = self.arrive(function)?;
        if let Some(awaited) = &mut turn.awaited {
            tokio::time::timeout(MAX_WAIT, awaited)
                .await
                .ok()
                .and_then(Result::ok)
                .ok_or(Refusal::Overloaded { retry_seconds: 1 })?;
            turn.awaited = None;
        }
        let mut counted = self.count(tenant, function)?;
        let start = Instant::now();
        let early = tokio::time::timeout(hold, &mut work).await;
        drop(turn);
        let answer = match early {
            Ok(answer) => answer,
            Err(_) => work.await,
        };
        counted.took = Some(start.elapsed());
        Ok(answer)
    }

    fn arrive(&self, function: FunctionId) -> Result<(Turn<'_>, Duration), Refusal> {
        let mut state = self.0.lock();
        let lane = state.lanes.entry(function).or_default();
        let awaited = match lane.arrive() {
            Verdict::Run => None,
            Verdict::Refuse => return Err(Refusal::Overloaded { retry_seconds: lane.retry_seconds() }),
            Verdict::Wait => {
                let (waiter, awaited) = oneshot::channel();
                lane.enqueue(waiter);
                Some(awaited)
            }
        };
        Ok((Turn { state: &self.0, function, awaited }, lane.hold()))
    }

    fn count(&self, tenant: &Tenant, function: FunctionId) -> Result<Counted<'_>, Refusal> {
        let mut state = self.0.lock();
        let in_progress = state.in_progress.entry(tenant.id).or_default();
        if *in_progress >= tenant.limits.concurrent_requests {
            return Err(Refusal::Overloaded { retry_seconds: 1 });
        }
        *in_progress += 1;
        Ok(Counted { state: &self.0, tenant: tenant.id, function, took: None })
    }
}

impl Drop for Turn<'_> {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        // Turns are handed out under the same lock, so this one has come already or never will.
        let had_turn = self.awaited.take().is_none_or(|mut awaited| awaited.try_recv().is_ok());
        if let Some(lane) = state.lanes.get_mut(&self.function).filter(|_| had_turn) {
            lane.leave();
            promote(lane);
        }
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let mut state = self.state.lock();
        state.in_progress.entry(self.tenant).and_modify(|in_progress| *in_progress -= 1);
        if let (Some(took), Some(lane)) = (self.took, state.lanes.get_mut(&self.function)) {
            lane.answered(took);
        }
    }
}
