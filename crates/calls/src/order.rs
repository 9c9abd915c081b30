//! Calls on one stub start in the order in which they were made, however each is routed.
//!
//! A call takes its turn once those before it have been handed to their callee's process, or have
//! failed. It doesn't wait for their results.
//!
//! Calls don't all arrive in order: connections race, and so do a `fetch` and an RPC. So the glue
//! numbers the runs of calls that do, as *lanes*, and marks the last call of each. A lane starts
//! once the one before it has ended, or once the node has given up on that. A call that it has given
//! up on fails if it does arrive. See `glue/calls/lanes.js`.

use std::{
    collections::BTreeMap,
    ops::Bound::{Excluded, Unbounded},
    sync::{Arc, Weak},
    time::Duration,
};

use foldhash::HashMap;
use leasehold_runtime::ProcessId;
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, timeout_at},
};

use crate::failure::Failure;

/// How long a lane waits for the last call of the one that it follows. That never comes if its
/// request was cancelled before it was sent.
const PATIENCE: Duration = Duration::from_secs(5);
/// The end of a lane is remembered for this long at least, unless this many others end after it.
const ENDS_KEPT: (Duration, usize) = (Duration::from_secs(30), 1 << 18);
/// The same for having given up on a stub's earlier lanes.
const GIVING_UP_KEPT: (Duration, usize) = (Duration::from_secs(3600), 1 << 16);

/// Where a call stands among those of its process.
#[derive(Clone, Copy, Debug)]
pub struct Place {
    /// Zero for a call that needs no order.
    stub: u64,
    lane: u64,
    /// The lane that this one follows, and when to stop waiting for its end.
    after: Option<(u64, Instant)>,
    is_last: bool,
}

impl Place {
    /// A lane names itself as `after` if the one before it is too old to be waited for.
    pub fn new(stub: u64, lane: u64, after: u64, is_last: bool) -> Self {
        Self { stub, lane, after: (after != 0).then(|| (after, Instant::now() + PATIENCE)), is_last }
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

/// A stub, a lane, and a count of arrivals.
type Position = (u64, u64, u64);

#[derive(Default)]
struct Lanes {
    /// The calls that have not started, each with those that wait for it.
    unstarted: BTreeMap<Position, Vec<oneshot::Sender<Failure>>>,
    arrivals: u64,
    ended: Recent<()>,
    /// By stub, the lane before which no more calls may arrive.
    given_up: Recent<u64>,
}

/// A map that keeps the entries of this period and of the one before.
#[derive(Default)]
struct Recent<T> {
    periods: [HashMap<u64, T>; 2],
    since: Option<Instant>,
}

impl<T> Recent<T> {
    fn insert(&mut self, key: u64, value: T, (time, count): (Duration, usize)) {
        if self.since.is_none_or(|since| since.elapsed() > time) || self.periods[0].len() >= count {
            self.periods = [HashMap::default(), std::mem::take(&mut self.periods[0])];
            self.since = Some(Instant::now());
        }
        self.periods[0].insert(key, value);
    }

    fn get(&self, key: u64) -> Option<&T> {
        self.periods.iter().find_map(|period| period.get(&key))
    }
}

/// Dropping a turn lets the next call go.
pub struct Turn {
    order: Arc<Order>,
    position: Position,
    after: Option<(u64, Instant)>,
    is_late: bool,
}

impl Lanes {
    /// Says when the nearest unstarted call ahead of `position` starts or fails, if there is one.
    fn ahead_of(&mut self, position @ (stub, ..): Position) -> Option<oneshot::Receiver<Failure>> {
        let (_, waiting) = self.unstarted.range_mut((stub, 0, 0)..position).next_back()?;
        let (sender, receiver) = oneshot::channel();
        waiting.push(sender);
        Some(receiver)
    }

    fn is_late(&self, stub: u64, lane: u64) -> bool {
        self.given_up.get(stub).is_some_and(|before| lane < *before)
    }

    fn give_up_before(&mut self, stub: u64, lane: u64) {
        if !self.is_late(stub, lane) {
            self.given_up.insert(stub, lane, GIVING_UP_KEPT);
        }
    }
}

impl Order {
    pub fn join(self: &Arc<Self>, Place { stub, lane, after, is_last }: Place) -> Turn {
        let mut lanes = self.lanes.lock();
        lanes.arrivals += 1;
        let position = (stub, lane, lanes.arrivals);
        let is_late = lanes.is_late(stub, lane);
        if stub != 0 && !is_late {
            lanes.unstarted.insert(position, Vec::new());
        }
        if is_last {
            lanes.ended.insert(lane, (), ENDS_KEPT);
            self.a_lane_ended.notify_waiters();
        }
        Turn { order: self.clone(), position, after, is_late }
    }

    async fn ended(&self, lane: u64) {
        loop {
            let changed = self.a_lane_ended.notified();
            if self.lanes.lock().ended.get(lane).is_some() {
                return;
            }
            changed.await;
        }
    }
}

impl Turn {
    /// Fails if the call ahead never started, so that a queue of calls is held once, not once each.
    pub async fn wait(&mut self) -> Result<(), Failure> {
        if self.is_late {
            return Err(Failure::LOST);
        }
        self.wait_for_arrivals().await;
        loop {
            let Some(ahead) = self.order.lanes.lock().ahead_of(self.position) else { return Ok(()) };
            ahead.await.map_or(Ok(()), Err)?;
        }
    }

    async fn wait_for_arrivals(&mut self) {
        let (Some((after, until)), (stub, lane, _)) = (self.after.take(), self.position) else { return };
        if after == lane || timeout_at(until, self.order.ended(after)).await.is_err() {
            self.order.lanes.lock().give_up_before(stub, lane);
        }
    }

    /// Whether a later call on its stub has arrived.
    pub fn is_followed(&self) -> bool {
        let lanes = self.order.lanes.lock();
        let next = lanes.unstarted.range((Excluded(self.position), Unbounded)).next();
        next.is_some_and(|((stub, ..), _)| *stub == self.position.0)
    }

    pub fn fail(self, failure: Failure) {
        let waiting = self.order.lanes.lock().unstarted.remove(&self.position);
        waiting.into_iter().flatten().for_each(|next| drop(next.send(failure.clone())));
    }

    /// Gives up the turn of a call that won't start. It holds the next one back until the calls
    /// before it have arrived.
    pub fn pass(mut self) {
        if self.after.is_some() {
            tokio::spawn(async move { self.wait_for_arrivals().await });
        }
    }
}

impl Drop for Turn {
    fn drop(&mut self) {
        self.order.lanes.lock().unstarted.remove(&self.position);
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, poll};

    use super::*;

    fn join(order: &Arc<Order>, stub: u64) -> Turn {
        order.join(Place::new(stub, 1, 0, false))
    }

    #[tokio::test]
    async fn a_call_waits_for_its_own_stub_alone() {
        let order = Arc::default();
        let (first, mut second, mut other) = (join(&order, 1), join(&order, 1), join(&order, 2));
        assert_eq!([&first, &second, &other].map(Turn::is_followed), [true, false, false]);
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
        let (waited, ()) = tokio::join!(biased; second.wait(), async { first.fail(Failure::UNAVAILABLE) });
        assert_eq!(waited, Err(Failure::UNAVAILABLE));
        second.fail(Failure::UNAVAILABLE);
        assert_eq!(join(&order, 1).wait().await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_lane_that_arrives_early_waits_for_all_of_the_one_that_it_follows() {
        let order = Arc::<Order>::default();
        let mut early = order.join(Place::new(1, 2, 1, false));
        let mut waiting = Box::pin(early.wait());
        assert!(poll!(&mut waiting).is_pending());
        let held = join(&order, 1);
        order.join(Place::new(1, 1, 0, true)).pass();
        assert!(tokio::time::timeout(2 * PATIENCE, &mut waiting).await.is_err());
        drop(held);
        assert_eq!(waiting.await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_is_lost_on_its_way_lets_none_overtake_those_before_it() {
        let order = Arc::<Order>::default();
        let held = order.join(Place::new(1, 1, 0, true));
        let mut later = order.join(Place::new(1, 3, 2, false));
        let mut waiting = Box::pin(later.wait());
        assert!(tokio::time::timeout(2 * PATIENCE, &mut waiting).await.is_err());
        drop(held);
        assert_eq!(waiting.await, Ok(()));
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_that_was_given_up_on_fails_when_it_arrives() {
        for (after, waits) in [(1, PATIENCE), (2, Duration::ZERO)] {
            let (order, began) = (Arc::<Order>::default(), Instant::now());
            assert_eq!(order.join(Place::new(1, 2, after, false)).wait().await, Ok(()));
            assert_eq!(began.elapsed(), waits);
            assert_eq!(order.join(Place::new(1, 1, 0, true)).wait().await, Err(Failure::LOST));
            assert_eq!(order.join(Place::new(1, 2, 0, false)).wait().await, Ok(()));
            assert_eq!(join(&order, 2).wait().await, Ok(()));
        }
    }

    #[tokio::test]
    async fn started_calls_and_ended_lanes_are_forgotten() {
        let order = Arc::<Order>::default();
        (1..3 * ENDS_KEPT.1 as u64).for_each(|lane| drop(order.join(Place::new(1, lane, 0, true))));
        let lanes = order.lanes.lock();
        assert!(
            lanes.unstarted.is_empty() && lanes.ended.periods.iter().all(|ended| ended.len() <= ENDS_KEPT.1)
        );
    }
}
