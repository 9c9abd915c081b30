//! Whose request runs next. The node's turns are shared among its tenants, and a tenant's among its functions.
//!
//! A free turn goes to whoever has the fewest. And one that has less than an even share needn't wait for
//! a free one, since those who hold them all may be stuck. So a spike is refused without its neighbours waiting behind it.

use std::{collections::HashMap, time::Duration};

use leasehold_model::{FunctionId, TenantId};

use super::{
    pressure::{Flow, Pressure},
    queue::Queue,
};

/// A tenant may run this many however many tenants are busy.
const LEAST_SHARE: usize = 2;
/// `limit / hold` requests a second get in however slow they are, so the hold is longer when
/// slowness is likely to be overload.
const LEAST_HOLD: Duration = Duration::from_millis(250);
const LEAST_HOLD_WHEN_FULL: Duration = Duration::from_secs(1);
/// A process that is woken for several requests spends far less on each. So a function takes this many of its tenant's turns in a row.
const TURNS_IN_A_ROW: usize = 8;
const IDLE_TICKS_KEPT: u64 = 10;

pub(super) type Key = (TenantId, FunctionId);

pub(super) struct Turns<Waiter> {
    pressure: Pressure,
    are_processors_full: bool,
    now: u64,
    flow: Flow,
    count: Count,
    tenants: HashMap<TenantId, Lanes<Waiter>>,
}

#[derive(Default)]
struct Count {
    running: usize,
    waiting: usize,
    /// How many of its tenants or functions had requests at the last tick.
    busy: usize,
}

impl Count {
    fn is_busy(&self) -> bool {
        self.running + self.waiting > 0
    }

    /// Each one's part of `whole`, with one part kept for a newcomer.
    fn share_of(&self, whole: usize) -> usize {
        whole / (self.busy + 1)
    }
}

/// One tenant's.
struct Lanes<Waiter> {
    count: Count,
    lanes: HashMap<FunctionId, Lane<Waiter>>,
    /// The function that was last promoted, and how many times in a row.
    run: Option<(FunctionId, usize)>,
}

/// One function's.
struct Lane<Waiter> {
    running: usize,
    waiting: Queue<Waiter>,
    /// The tick in which it was last given a turn.
    served: u64,
    quickest_this_tick: Option<Duration>,
    quickest: Duration,
}

impl<Waiter> Lane<Waiter> {
    fn new(now: u64) -> Self {
        let waiting = Queue::default();
        Self { running: 0, waiting, served: now, quickest_this_tick: None, quickest: Duration::ZERO }
    }

    fn is_busy(&self) -> bool {
        self.running > 0 || !self.waiting.is_empty()
    }
}

fn may_run(limit: usize, node: &Count, tenant: &Count, function_running: usize) -> bool {
    let share = node.share_of(limit).max(LEAST_SHARE);
    node.running < limit || tenant.running < share || function_running < tenant.share_of(share)
}

impl<Waiter> Turns<Waiter> {
    pub fn new(cores: usize) -> Self {
        Self {
            pressure: Pressure::new(cores),
            are_processors_full: false,
            now: 0,
            flow: Flow::default(),
            count: Count::default(),
            tenants: HashMap::new(),
        }
    }

    pub fn is_idle(&self) -> bool {
        self.tenants.is_empty()
    }

    /// Gives the request a turn, or else queues what `waiter` gives: when it first failed, and itself.
    ///
    /// Returns for how long it is to count as running. One that is much slower than its function's quickest
    /// is waiting for something other than a processor, and must not keep others out.
    pub fn arrive(&mut self, key: Key, waiter: impl FnOnce() -> (Option<u32>, Waiter)) -> Duration {
        let new = || Lanes { count: Count::default(), lanes: HashMap::new(), run: None };
        let Lanes { count, lanes, .. } = self.tenants.entry(key.0).or_insert_with(new);
        let lane = lanes.entry(key.1).or_insert_with(|| Lane::new(self.now));
        self.flow.arrived += 1;
        if lane.waiting.is_empty() && may_run(self.pressure.limit(), &self.count, count, lane.running) {
            (lane.running, lane.served) = (lane.running + 1, self.now);
            [count, &mut self.count].into_iter().for_each(|count| count.running += 1);
        } else {
            let (since, waiter) = waiter();
            lane.waiting.push(self.now, since, waiter);
            [count, &mut self.count].into_iter().for_each(|count| count.waiting += 1);
        }
        (lane.quickest * 4).max(if self.are_processors_full { LEAST_HOLD_WHEN_FULL } else { LEAST_HOLD })
    }

    /// The next waiter that may run. It counts as running.
    pub fn promote(&mut self) -> Option<(Key, Waiter)> {
        if self.count.waiting == 0 {
            return None;
        }
        let (limit, node) = (self.pressure.limit(), &self.count);
        let waited_at = self.tenants.iter().filter(|(_, tenant)| tenant.count.waiting > 0);
        let claims = waited_at.flat_map(|(tenant, Lanes { count, lanes, run })| {
            let favoured = run.filter(|(_, turns)| *turns < TURNS_IN_A_ROW).map(|(function, _)| function);
            (lanes.iter())
                .filter(|(_, lane)| !lane.waiting.is_empty() && may_run(limit, node, count, lane.running))
                .map(move |(function, lane)| {
                    (
                        (count.running, favoured != Some(*function), lane.running, lane.served),
                        (*tenant, *function),
                    )
                })
        });
        let (_, key) = claims.min_by_key(|(claim, _)| *claim)?;
        let Lanes { count, lanes, run } = self.tenants.get_mut(&key.0)?;
        *run = Some((key.1, run.filter(|(last, _)| *last == key.1).map_or(1, |(_, turns)| turns + 1)));
        let lane = lanes.get_mut(&key.1)?;
        (lane.running, lane.served) = (lane.running + 1, self.now);
        for count in [count, &mut self.count] {
            (count.running, count.waiting) = (count.running + 1, count.waiting - 1);
        }
        Some((key, lane.waiting.pop()?))
    }

    /// A request no longer counts as running.
    pub fn leave(&mut self, key: Key) {
        let Lanes { count, lanes, .. } = self.tenants.get_mut(&key.0).expect("a busy tenant is kept");
        lanes.get_mut(&key.1).expect("a busy function is kept").running -= 1;
        [count, &mut self.count].into_iter().for_each(|count| count.running -= 1);
        self.flow.left += 1;
    }

    pub fn answered(&mut self, key: Key, took: Duration) {
        if let Some(lane) = self.tenants.get_mut(&key.0).and_then(|tenant| tenant.lanes.get_mut(&key.1)) {
            lane.quickest_this_tick = Some(lane.quickest_this_tick.map_or(took, |least| least.min(took)));
        }
    }

    /// Drops the waiters that have waited too long.
    pub fn tick(&mut self, are_processors_full: bool) {
        let Count { running, waiting, .. } = self.count;
        self.pressure.tick(are_processors_full, std::mem::take(&mut self.flow), running, waiting);
        (self.now, self.are_processors_full) = (self.now + 1, are_processors_full);
        let oldest = self.now.saturating_sub(self.pressure.longest_wait_ticks());
        self.tenants.retain(|_, Lanes { count, lanes, .. }| {
            lanes.retain(|_, lane| {
                let refused = lane.waiting.drop_those_before(oldest);
                count.waiting -= refused;
                self.flow.refused += refused;
                lane.quickest = lane.quickest_this_tick.take().unwrap_or(lane.quickest);
                lane.is_busy() || self.now - lane.served < IDLE_TICKS_KEPT
            });
            count.busy = lanes.values().filter(|lane| lane.is_busy()).count();
            !lanes.is_empty()
        });
        self.count.waiting -= self.flow.refused;
        self.count.busy = self.tenants.values().filter(|tenant| tenant.count.is_busy()).count();
    }
}

#[cfg(test)]
#[path = "turns_tests.rs"]
mod tests;
