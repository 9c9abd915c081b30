//! Calls on one stub start in the order in which they were made, however each is routed.
//!
//! A *lane* is a run of a stub's calls that arrive in order. A call takes its turn once
//! the one before it has been handed to its callee's process. It doesn't wait for that call's result.
//!
//! Connections race, and so do a `fetch` and an RPC. So the glue ends a lane with a last call, and
//! starts one that follows it. See `glue/calls/lanes.js`.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use foldhash::{HashMap, HashSet};
use leasehold_runtime::ProcessId;
use parking_lot::Mutex;
use tokio::{
    sync::{
        Notify,
        oneshot::{self, error::TryRecvError},
    },
    time::{Instant, timeout_at},
};

use crate::failure::Failure;

/// How long a lane waits for the last call of the one that it follows. That never comes if its
/// request was cancelled before it was sent.
const PATIENCE: Duration = Duration::from_secs(5);
/// The end of a lane is remembered for this long at least, unless this many others end after it.
const MEMORY: (Duration, usize) = (Duration::from_secs(30), 1 << 18);

/// Where a call stands among those of its process.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    /// Zero for a call that needs no order.
    lane: u64,
    /// The lane that this one follows, and when to stop waiting for its end.
    after: Option<(u64, Instant)>,
    is_last: bool,
}

impl Place {
    pub fn new(lane: u64, after: u64, is_last: bool) -> Self {
        Self { lane, after: (after != 0).then(|| (after, Instant::now() + PATIENCE)), is_last }
    }
}

/// The order of each process that has a connection open.
#[derive(Default)]
pub struct Orders(Mutex<HashMap<ProcessId, Weak<Order>>>);

impl Orders {
    pub fn of(&self, process: ProcessId) -> Arc<Order> {
        let mut orders = self.0.lock();
        orders.get(&process).and_then(Weak::upgrade).unwrap_or_else(|| {
            if orders.len() == orders.capacity() {
                orders.retain(|_, order| order.strong_count() > 0);
            }
            let order = Arc::default();
            orders.insert(process, Arc::downgrade(&order));
            order
        })
    }
}

#[derive(Default)]
pub struct Order {
    lanes: Mutex<Lanes>,
    a_lane_ended: Notify,
}

#[derive(Default)]
struct Lanes {
    /// The latest call of each lane, for as long as it may be unstarted.
    latest: HashMap<u64, oneshot::Receiver<Failure>>,
    sweep_at: usize,
    /// The lanes that have ended since `ended_since`, and those of the period before.
    ended: [HashSet<u64>; 2],
    ended_since: Option<Instant>,
}

/// Dropping a turn lets the next call go.
pub struct Turn {
    previous: Option<oneshot::Receiver<Failure>>,
    next: oneshot::Sender<Failure>,
    after: Option<(Arc<Order>, u64, Instant)>,
}

fn is_unstarted(call: &mut oneshot::Receiver<Failure>) -> bool {
    call.try_recv() == Err(TryRecvError::Empty)
}

impl Lanes {
    fn join(&mut self, lane: u64) -> Turn {
        if self.latest.len() > self.sweep_at {
            self.latest.retain(|_, call| is_unstarted(call));
            self.sweep_at = 2 * self.latest.len() + 16;
        }
        let (next, latest) = oneshot::channel();
        let mut previous = (lane != 0).then(|| self.latest.insert(lane, latest)).flatten();
        Turn { previous: previous.take_if(is_unstarted), next, after: None }
    }

    fn end(&mut self, lane: u64) {
        if self.ended_since.is_none_or(|since| since.elapsed() > MEMORY.0) || self.ended[0].len() >= MEMORY.1
        {
            self.ended = [HashSet::default(), std::mem::take(&mut self.ended[0])];
            self.ended_since = Some(Instant::now());
        }
        self.ended[0].insert(lane);
    }
}

impl Order {
    pub fn join(self: &Arc<Self>, Place { lane, after, is_last }: Place) -> Turn {
        let mut lanes = self.lanes.lock();
        if is_last {
            lanes.end(lane);
            self.a_lane_ended.notify_waiters();
        }
        Turn { after: after.map(|(after, until)| (self.clone(), after, until)), ..lanes.join(lane) }
    }

    async fn ended(&self, lane: u64) {
        loop {
            let changed = self.a_lane_ended.notified();
            if self.lanes.lock().ended.iter().any(|ended| ended.contains(&lane)) {
                return;
            }
            changed.await;
        }
    }
}

impl Turn {
    /// Fails if the call ahead never started, so that a queue of calls is held once, not once each.
    pub async fn wait(&mut self) -> Result<(), Failure> {
        self.wait_in_lane().await?;
        let Some((order, lane, until)) = self.after.take() else { return Ok(()) };
        let _ = timeout_at(until, order.ended(lane)).await;
        let mut behind_all = order.lanes.lock().join(lane);
        behind_all.wait_in_lane().await
    }

    async fn wait_in_lane(&mut self) -> Result<(), Failure> {
        let Some(previous) = self.previous.take() else { return Ok(()) };
        previous.await.map_or(Ok(()), Err)
    }

    pub fn fail(self, failure: Failure) {
        let _ = self.next.send(failure);
    }

    /// Gives up the turn of a call that won't start. The next still waits for those before it.
    pub fn pass(mut self) {
        if self.previous.is_some() || self.after.is_some() {
            tokio::spawn(async move { self.wait().await.unwrap_or_else(|failure| self.fail(failure)) });
        }
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    fn join(order: &Arc<Order>, lane: u64) -> Turn {
        order.join(Place::new(lane, 0, false))
    }

    #[tokio::test]
    async fn a_call_waits_for_its_own_lane_alone() {
        let order = Arc::default();
        let (first, mut second, mut other) = (join(&order, 1), join(&order, 1), join(&order, 2));
        assert_eq!(other.wait().now_or_never(), Some(Ok(())));
        let mut waiting = Box::pin(second.wait());
        assert!(poll!(&mut waiting).is_pending());
        drop(first);
        assert_eq!(waiting.await, Ok(()));
    }

    #[tokio::test]
    async fn a_failure_reaches_the_calls_queued_behind_it_and_no_later_one() {
        let order = Arc::default();
        let (first, mut second) = (join(&order, 1), join(&order, 1));
        first.fail(Failure::UNAVAILABLE);
        assert_eq!(second.wait().await, Err(Failure::UNAVAILABLE));
        second.fail(Failure::UNAVAILABLE);
        assert_eq!(join(&order, 1).wait().await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lane_that_arrives_early_waits_for_all_of_the_one_that_it_follows() {
        let order = Arc::<Order>::default();
        let mut early = order.join(Place::new(2, 1, false));
        let mut waiting = Box::pin(early.wait());
        assert!(poll!(&mut waiting).is_pending());
        let held = join(&order, 1);
        order.join(Place::new(1, 0, true)).pass();
        assert!(tokio::time::timeout(2 * PATIENCE, &mut waiting).await.is_err());
        drop(held);
        assert_eq!(waiting.await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lane_that_never_ends_is_not_awaited_for_ever() {
        let began = Instant::now();
        assert_eq!(Arc::<Order>::default().join(Place::new(2, 1, false)).wait().await, Ok(()));
        assert_eq!(began.elapsed(), PATIENCE);
    }

    #[tokio::test]
    async fn started_calls_and_ended_lanes_are_forgotten() {
        let order = Arc::<Order>::default();
        (1..3 * MEMORY.1 as u64).for_each(|lane| drop(order.join(Place::new(lane, 0, true))));
        let lanes = order.lanes.lock();
        assert!(lanes.latest.len() < 32 && lanes.ended.iter().all(|ended| ended.len() <= MEMORY.1));
    }
}
