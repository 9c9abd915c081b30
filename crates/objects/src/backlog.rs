//! Clears a process's backlog of calls before its objects move.
//!
//! `pace` bounds each object's calls in a process, but many busy objects can still queue seconds of work there. Every order
//! of a hand-over, and every step of a payment, would wait that long. So the hand-over would cut that work, or miss its
//! deadline and kill the process, with the objects that stay too. A move whose wait for work has run out therefore looks
//! for such a backlog. It then lets outside calls in only a few at a time, and holds none until the backlog has gone.

use std::{
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use tokio::{
    sync::Semaphore,
    time::{sleep, timeout},
};

use crate::{
    handover::{DEADLINE, WORK_PATIENCE},
    pace::LEAST_BATCH,
};

/// A payment waits for its process several times. If each wait is shorter, they all fit in a move's hold.
const SLOW_ANSWER: Duration = Duration::from_millis(300);
/// One that has computed for less in that time lacks a core, and fewer calls would not help it.
const LEAST_CPU: Duration = Duration::from_millis(20);
/// How soon a waiting call notices that its shard is held, and a move that the backlog has gone.
const LOOK_EVERY: Duration = Duration::from_millis(100);

pub struct Backlog {
    throttled_until: Mutex<Option<Instant>>,
    turns: Semaphore,
    /// Whether a ping has been answered that followed all unthrottled calls.
    is_clear: AtomicBool,
}

impl Default for Backlog {
    fn default() -> Self {
        Self { throttled_until: Mutex::default(), turns: Semaphore::new(LEAST_BATCH), is_clear: true.into() }
    }
}

impl Backlog {
    /// The pending `work` then gets as long as the backlog took.
    /// The throttle lasts until it is lifted, or the hand-over must be over.
    pub async fn clear<F: Future>(
        &self,
        answer: impl Fn() -> F,
        cpu_time: impl Fn() -> Duration,
        work: impl Future,
    ) {
        let cpu_before = cpu_time();
        if timeout(SLOW_ANSWER, answer()).await.is_ok() || cpu_time() < cpu_before + LEAST_CPU {
            return;
        }
        *self.throttled_until.lock() = Some(Instant::now() + WORK_PATIENCE + DEADLINE);
        self.is_clear.store(false, Relaxed);
        let began = Instant::now();
        let cleared = async {
            answer().await;
            // An answer can overtake calls, which a ping can't.
            while !self.is_clear.load(Relaxed) && self.turns.available_permits() < LEAST_BATCH {
                sleep(LOOK_EVERY).await;
            }
            _ = timeout(began.elapsed(), work).await;
        };
        _ = timeout(WORK_PATIENCE, cleared).await;
    }

    pub fn lift_throttle(&self) {
        *self.throttled_until.lock() = None;
    }

    pub fn is_throttled(&self) -> bool {
        self.throttled_until.lock().is_some_and(|until| Instant::now() < until)
    }

    /// Waits for an outside call's turn. False if a move has begun to hold such calls, since this one would only add work to cut.
    pub async fn admit(&self, ping: impl Future<Output = ()>, is_held: impl Fn() -> bool) -> bool {
        let turn = async {
            let _turn = self.turns.acquire().await;
            ping.await;
            self.is_clear.store(true, Relaxed);
        };
        let held = async {
            while !is_held() {
                sleep(LOOK_EVERY).await;
            }
        };
        tokio::select! {
            () = turn => !is_held(),
            () = held => false,
        }
    }
}
