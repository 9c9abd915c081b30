//! Keeps a busy process's queue in the node, where a call can still be dropped or sent elsewhere.
//!
//! A process starts its calls in order and drops none. So a long queue there holds up each step of its objects' pending
//! work and of their hand-overs, and goes on being served after the callers have left. A process that has fallen behind is
//! therefore given calls in batches, each followed by a ping. Its answer shows only that they have *started*: calls that wait
//! for the store, a timer or each other never keep another out. While calls are cheap it has two batches at a time, so that it
//! works on one while the node hears of the other.
//!
//! | Calls | Are paced together with |
//! | --- | --- |
//! | From outside | All others from outside to that process |
//! | From objects | Only their like to the same object, while that has a crowd. They finish work that has begun |
//!
//! journal/pacing-a-process.md has the reasons.

use std::{collections::VecDeque, sync::Arc, time::Duration};

use futures::{FutureExt, future::BoxFuture};
use leasehold_runtime::Process;
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    time::Instant,
};

use crate::Caller;

/// So many calls may be in a process unstarted while nothing is known of their cost.
pub const FIRST_BATCH: usize = 8;
const MOST_BATCH: usize = 256;
/// About how long its batches should keep the process's other work waiting. It is in the process's CPU time, since on a
/// full node a ping is slow whatever went before it.
const BATCH_TIME: Duration = Duration::from_millis(30);
/// Large answers keep those behind them waiting for longer than they took to make. A node relays about 250 MB a second.
const RELAY_NANOS_A_BYTE: u64 = 4;
/// After a batch that took twice that, the process gets up to this many pings in all to finish what the calls led to.
const MOST_PINGS: usize = 3;
/// A batch is at most this many times the last, in a process that spends its time on other things. Otherwise it doubles.
const MOST_GROWTH: f64 = 8.0;
/// A crowd that comes this long after the last owes nothing to the cost of that one's calls.
const MEMORY: Duration = Duration::from_secs(1);

/// The way by which calls reach a process.
pub trait Connection: Send + Sync + 'static {
    /// How many of the calls that it was sent the process has not yet shown to have started.
    fn unstarted(&self) -> usize;
    /// Ends once it has started them all, or has gone.
    fn ping(&self) -> BoxFuture<'_, ()>;
    /// All that the process has sent on it.
    fn heard_bytes(&self) -> u64;
}

/// Gives how long the process's work so far has kept a ping waiting, as if it and its node had cores of their own.
pub async fn ping(process: &Process, connection: &impl Connection) -> Duration {
    let (cpu_before, bytes_before) = (process.cpu_time(), connection.heard_bytes());
    connection.ping().await;
    let to_relay = Duration::from_nanos((connection.heard_bytes() - bytes_before) * RELAY_NANOS_A_BYTE);
    process.cpu_time().saturating_sub(cpu_before).max(to_relay)
}

pub struct Pace {
    caller: Caller,
    /// The places in this batch. It has none from its last call until the next batch, so no call passes one that waits.
    places: Semaphore,
    state: Mutex<State>,
}

struct State {
    batch: usize,
    /// The places whose calls have yet to be sent, taken or not.
    unspent: usize,
    /// The calls that needed no place, and have yet to be sent.
    unsent: usize,
    /// The sizes of the batches that have been sent, and have not been heard of.
    unheard: VecDeque<usize>,
    /// How many of those it may have. It is one while they take it long, since its pings must then tell what else it does.
    at_a_time: usize,
    /// The objects that have a [`Crowd`] waiting.
    crowds: usize,
    behind_at: Instant,
}

/// Counts an object among those that share each batch.
pub struct Crowd(Arc<Pace>);

/// Leave to send one call. If it is dropped instead, the next call has its place.
pub struct Pass<'a> {
    pace: &'a Arc<Pace>,
    place: Option<SemaphorePermit<'a>>,
    is_free: bool,
}

impl Pace {
    pub fn new(caller: Caller) -> Arc<Self> {
        let state = State {
            batch: FIRST_BATCH,
            unspent: 1,
            unsent: 0,
            unheard: VecDeque::new(),
            at_a_time: 1,
            crowds: 0,
            behind_at: Instant::now(),
        };
        Arc::new(Self { caller, places: Semaphore::new(1), state: state.into() })
    }

    /// A process that keeps up costs its calls no more than this.
    pub fn try_pass(self: &Arc<Self>, unstarted: usize) -> Option<Pass<'_>> {
        let mut state = self.state.lock();
        let keeps_up = |state: &State| unstarted + state.unsent < state.batch.min(FIRST_BATCH);
        let places = self.places.available_permits();
        if places == 0 {
            return None;
        }
        if !keeps_up(&state) {
            let now = Instant::now();
            if now - std::mem::replace(&mut state.behind_at, now) > MEMORY {
                (state.batch, state.at_a_time) = (FIRST_BATCH, 1);
                let stale = (places - 1).min(state.unspent - 1);
                state.unspent -= self.places.forget_permits(stale);
            }
        }
        keeps_up(&state).then(|| {
            state.unsent += 1;
            Pass { pace: self, place: None, is_free: true }
        })
    }

    pub async fn pass(self: &Arc<Self>, unstarted: usize) -> Pass<'_> {
        match self.try_pass(unstarted) {
            Some(pass) => pass,
            None => Pass { pace: self, place: self.places.acquire().await.ok(), is_free: false },
        }
    }

    pub fn add_crowd(self: &Arc<Self>) -> Crowd {
        self.state.lock().crowds += 1;
        Crowd(self.clone())
    }

    /// Follows a batch, with which the process has been sent so many `calls` that it has not been heard to start.
    /// `ping` stands for [`ping`].
    async fn hear_of_batch<F: Future<Output = Duration>>(&self, calls: usize, ping: impl Fn() -> F) {
        let (least, most_pings) = match self.caller {
            Caller::Outside => (1, MOST_PINGS),
            Caller::Object => (FIRST_BATCH, 1),
        };
        let is_slow = |ping: &Duration| *ping > BATCH_TIME * 2;
        let is_alone =
            || matches!(&*self.state.lock(), State { unheard, unspent: 0, .. } if unheard.len() == 1);
        let mut pings = vec![ping().await];
        while pings.len() < most_pings && pings.last().is_some_and(is_slow) && is_alone() {
            pings.push(ping().await);
        }
        let mut state = self.state.lock();
        // A process that starts a batch before the next is sent never has two, and would never be given more.
        let calls = if pings[0] < BATCH_TIME / 4 { calls.max(state.at_a_time * state.batch) } else { calls };
        let calls = (calls as f64 * growth(&pings)).round() as usize;
        state.at_a_time = if calls > 2 * FIRST_BATCH && !is_slow(&pings[0]) { 2 } else { 1 };
        state.batch = calls.div_ceil(state.at_a_time).clamp(least, MOST_BATCH);
        state.unheard.pop_front();
        self.begin_batch_if_due(&mut state);
    }

    fn begin_batch_if_due(&self, state: &mut State) {
        if state.unspent == 0 && state.unheard.len() < state.at_a_time {
            (state.unspent, state.behind_at) = (state.batch, Instant::now());
            self.places.add_permits(state.batch);
        }
    }
}

impl Crowd {
    /// How many of its calls should stand ready for the next batch.
    pub fn share(&self) -> usize {
        let state = self.0.state.lock();
        (state.batch / state.crowds).max(FIRST_BATCH)
    }
}

impl Drop for Crowd {
    fn drop(&mut self) {
        self.0.state.lock().crowds -= 1;
    }
}

/// The next batch against the last, from the CPU time of the pings that followed that.
///
/// What even the quickest of several took is other work, such as sockets' messages or a long job. Holding calls back would
/// not end that, so they get as much time as it does.
fn growth(pings: &[Duration]) -> f64 {
    let quickest = pings[1..].iter().min().map_or(Duration::ZERO, |later| pings[0].min(*later));
    let other = quickest * pings.len() as u32;
    let own = pings.iter().sum::<Duration>() - other;
    let aim = if quickest > BATCH_TIME * 2 { other } else { BATCH_TIME };
    aim.div_duration_f64(own.max(BATCH_TIME / 2)).min(MOST_GROWTH)
}

impl Pass<'_> {
    /// Says that the call has been sent. If it was its batch's last, `make_ping` gives what [`Pace::hear_of_batch`] needs.
    pub fn sent<P, F>(mut self, make_ping: impl FnOnce() -> P)
    where
        P: Fn() -> F + Send + Sync + 'static,
        F: Future<Output = Duration> + Send,
    {
        let Some(place) = self.place.take() else { return };
        place.forget();
        let mut state = self.pace.state.lock();
        state.unspent -= 1;
        if state.unspent == 0 {
            metrics::counter!("leasehold_object_call_batches_total").increment(1);
            let State { unheard, batch, .. } = &mut *state;
            unheard.push_back(*batch);
            let (pace, calls, ping) = (self.pace.clone(), unheard.iter().sum(), make_ping());
            drop(state);
            // Its first poll sends the ping, which must go ahead of the next batch.
            let mut hearing = Box::pin(async move { pace.hear_of_batch(calls, ping).await });
            if (&mut hearing).now_or_never().is_none() {
                tokio::spawn(hearing);
            }
            self.pace.begin_batch_if_due(&mut self.pace.state.lock());
        }
    }
}

impl Drop for Pass<'_> {
    fn drop(&mut self) {
        if self.is_free {
            self.pace.state.lock().unsent -= 1;
        }
    }
}

#[cfg(test)]
pub mod tests;
