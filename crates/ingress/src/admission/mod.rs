//! Sheds excess load at the door, before any handler runs.
//!
//! Requests take [turns](leasehold_turns) on the node that runs them. Many at once are no sign of overload: they may be
//! waiting on a slow upstream, or on objects that are failing over. So there are few turns only while the node's processors
//! are full. The node is one process among its runtimes, and with more inside them it could not read requests fast enough to refuse them.

mod throttle;

use std::{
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
use leasehold_turns::{MOST_WAITING, Queue};
use parking_lot::Mutex;
use throttle::Throttle;
use tokio::sync::Semaphore;

use crate::{processors::Processors, refusal::Refusal, unsent::Unsent};

const TICK: Duration = Duration::from_millis(100);
/// For each core: the turns while the processors stay full, and while they have long been free.
const LEAST_TURNS: usize = 24;
const USUAL_TURNS: usize = 96;
/// How long a slow request keeps its turn. `turns / hold` requests a second get in however slow they are,
/// so the hold is longer when slowness is likely to be overload.
const HOLD: Duration = Duration::from_millis(250);
const HOLD_WHEN_FULL: Duration = Duration::from_secs(1);
const LONGEST_WAIT: Duration = Duration::from_secs(4);

/// The node that the request came in at decides how long its client should stay away.
const OVERLOADED: Refusal = Refusal::Overloaded { retry_seconds: 1 };
const NOT_FORWARDED: Refusal = Refusal::Overloaded { retry_seconds: 0 };

type Answer = Result<Response, Refusal>;

struct Shared {
    queue: Queue<TenantId, FunctionId>,
    are_processors_full: AtomicBool,
    throttle: Mutex<Throttle>,
    /// Whether the throttle knows of any function.
    is_shedding: AtomicBool,
    /// For requests that wait for a deploy's new process.
    room_to_wait: Semaphore,
}

pub(crate) struct Admission(Arc<Shared>);

fn next_turns(turns: usize, cores: usize, are_processors_full: bool, running: usize) -> usize {
    match are_processors_full {
        true => (turns * 3 / 4).max(LEAST_TURNS * cores),
        false => (turns * 3 / 2).min((USUAL_TURNS * cores).max(2 * running)),
    }
}

impl Admission {
    pub fn start(runtimes: Runtimes) -> Self {
        let cores = std::thread::available_parallelism().map_or(1, NonZero::get);
        let mut turns = USUAL_TURNS * cores;
        let shared = Arc::new(Shared {
            queue: Queue::new(turns),
            are_processors_full: false.into(),
            throttle: Mutex::default(),
            is_shedding: false.into(),
            room_to_wait: Semaphore::new(2 * MOST_WAITING),
        });
        let watched = Arc::downgrade(&shared);
        // A thread of its own, so that it keeps time when the tasks are behind.
        std::thread::spawn(move || {
            let mut processors = Processors::now();
            while let Some(shared) = watched.upgrade() {
                let Shared { queue, throttle, .. } = &*shared;
                let are_full =
                    !queue.is_idle() && processors.were_full(Processors::now(), || runtimes.busy_cores());
                shared.are_processors_full.store(are_full, Relaxed);
                turns = next_turns(turns, cores, are_full, queue.running());
                queue.set_turns(turns);
                let mut throttle = throttle.lock();
                throttle.tick();
                shared.is_shedding.store(throttle.is_in_use(), Relaxed);
                runtimes.set_overloaded(throttle.has_crowd());
                drop(throttle);
                std::thread::sleep(TICK);
            }
        });
        Self(shared)
    }

    /// Refuses to send a request on to another node, if it would probably be refused there.
    pub fn before_forwarding(&self, function: FunctionId) -> Result<(), Refusal> {
        let passes = !self.0.is_shedding.load(Relaxed) || self.0.throttle.lock().pass(function);
        passes.then_some(()).ok_or(NOT_FORWARDED)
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
        function: FunctionId,
        work: impl Future<Output = Answer> + Unpin,
    ) -> Answer {
        let (key, limit) = ((tenant.id, function), tenant.limits.concurrent_requests as usize);
        let mut turn =
            self.0.queue.enter(key, limit, |waited| waited > LONGEST_WAIT).await.ok_or(OVERLOADED)?;
        let hold = if self.0.are_processors_full.load(Relaxed) { HOLD_WHEN_FULL } else { HOLD };
        let start = Instant::now();
        let response = turn.during(hold, work).await?;
        if !response.status().is_server_error() {
            turn.took(start.elapsed());
        }
        // A streamed answer holds its process's connection until its end.
        Ok(response.map(|body| Unsent::track(body, Arc::new(turn))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn turns_are_few_only_while_the_processors_are_full() {
        let after_a_second = |turns, are_full| (0..10).fold(turns, |it, _| next_turns(it, 4, are_full, it));
        assert_eq!(after_a_second(4 * USUAL_TURNS, true), 4 * LEAST_TURNS);
        assert!(after_a_second(4 * LEAST_TURNS, false) > 5000);
        assert_eq!(next_turns(5000, 4, false, 0), 4 * USUAL_TURNS);
    }
}
