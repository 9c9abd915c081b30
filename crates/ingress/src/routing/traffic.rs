//! What this node has seen of each function's requests.
//!
//! An entry sees too few of them to tell a crowd from one page's parts. A home sees them all, so it is the home that says
//! when it is *crowded*. Each entry that hears so doubles the function's homes, which takes a crowd across a region in a few round trips.

use std::{
    collections::{HashMap, VecDeque},
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_control::Node;
use leasehold_member::Member;
use leasehold_model::{FunctionId, GroupId, VersionId};
use parking_lot::Mutex;

use crate::resolve::Target;

/// A function is forgotten after so long with no request, and its homes are halved this often.
const WINDOW: Duration = Duration::from_secs(10);
/// A rate is timed over so many requests. Fewer may be chance.
const TIMED_REQUESTS: usize = 24;
/// For this long after one of its requests has failed, a function's rate may be mostly retries. Clients that time out fail in waves.
const RETRIED_WITHIN: Duration = Duration::from_secs(3);
/// A home that is offered so many of a function's requests a second is crowded. That is well short of what fills a process.
const RATE_PER_HOME: u32 = 200;
/// A function that is this busy on one node earns a process there, which saves the hop.
const RATE_FOR_OWN_PROCESS: u32 = 10;
/// A node starts this many functions rather than have their requests depend on a second node.
const FEW_PROCESSES: usize = 32;

/// Of a function's requests that enter here.
#[derive(Clone, Copy)]
pub(crate) struct Rate {
    pub(super) earns_process: bool,
    pub(super) has_retries: bool,
}

/// When the last few requests came.
#[derive(Default)]
struct Arrivals(VecDeque<Instant>);

impl Arrivals {
    fn count(&mut self, now: Instant) {
        if self.0.len() > TIMED_REQUESTS {
            self.0.pop_front();
        }
        self.0.push_back(now);
    }

    fn exceed(&self, a_second: u32, now: Instant) -> bool {
        self.0.len() > TIMED_REQUESTS
            && (now - self.0[0]) * a_second <= Duration::from_secs(TIMED_REQUESTS as u64)
    }

    fn are_recent(&self, now: Instant) -> bool {
        self.0.back().is_some_and(|at| now - *at <= WINDOW)
    }
}

#[derive(Default)]
struct Known {
    requests: Arrivals,
    offers: Arrivals,
    last_failure: Option<Instant>,
    /// The other node that last took one of its requests.
    last_taker: Option<Arc<Node>>,
    homes: usize,
    /// Whether a home has been crowded in this window.
    was_crowded: bool,
}

/// A client's request, from its arrival. It has failed unless it is [answered](Self::answered).
pub(crate) struct Attempt<'a> {
    traffic: &'a Traffic,
    function: FunctionId,
    group: GroupId,
    pub rate: Rate,
}

impl Attempt<'_> {
    pub fn answered(self, member: &Member) {
        member.count_answer(self.group);
        std::mem::forget(self);
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        let now = Instant::now();
        self.traffic.0.lock().of(self.function, now).last_failure = Some(now);
    }
}

#[derive(Default)]
struct Functions {
    since: Option<Instant>,
    known: HashMap<FunctionId, Known>,
    /// The functions that were started here only so that their requests need no other node.
    kept_here: HashMap<FunctionId, VersionId>,
}

impl Functions {
    fn of(&mut self, function: FunctionId, now: Instant) -> &mut Known {
        if self.since.is_none_or(|since| now - since > WINDOW) {
            self.since = Some(now);
            self.known.retain(|_, known| {
                known.homes /= if std::mem::take(&mut known.was_crowded) { 1 } else { 2 };
                known.requests.are_recent(now) || known.offers.are_recent(now)
            });
        }
        self.known.entry(function).or_default()
    }
}

#[derive(Default)]
pub(crate) struct Traffic(Mutex<Functions>);

impl Traffic {
    /// Counts a client's request, for its function here and for its group's placement.
    pub fn arrive(&self, member: &Member, target: &Target) -> Attempt<'_> {
        let (function, group) = (target.function, target.tenant.group);
        member.count_request(group);
        let (mut functions, now) = (self.0.lock(), Instant::now());
        let known = functions.of(function, now);
        known.requests.count(now);
        let has_retries = known.last_failure.is_some_and(|at| now - at < RETRIED_WITHIN);
        let earns_process = !has_retries && known.requests.exceed(RATE_FOR_OWN_PROCESS, now);
        Attempt { traffic: self, function, group, rate: Rate { earns_process, has_retries } }
    }

    /// Whether other nodes offer this one a crowd's worth. A request that is offered again is not counted again.
    pub(super) fn is_crowded(&self, function: FunctionId, is_new: bool, now: Instant) -> bool {
        let mut functions = self.0.lock();
        let offers = &mut functions.of(function, now).offers;
        if is_new {
            offers.count(now);
        }
        offers.exceed(RATE_PER_HOME, now)
    }

    /// Notes that one of so many homes was crowded. Answers to requests that were sent together double them only once.
    pub(super) fn widen(&self, function: FunctionId, homes: usize, now: Instant) {
        let mut functions = self.0.lock();
        let known = functions.of(function, now);
        (known.homes, known.was_crowded) = (known.homes.max(2 * homes), true);
    }

    pub(super) fn note_taker(&self, function: FunctionId, node: &Arc<Node>, now: Instant) {
        self.0.lock().of(function, now).last_taker = Some(node.clone());
    }

    /// How many homes the function has, and the node that last took one of its requests.
    pub(super) fn homes(&self, function: FunctionId, now: Instant) -> (usize, Option<Arc<Node>>) {
        let mut functions = self.0.lock();
        let known = functions.of(function, now);
        (known.homes.max(1), known.last_taker.clone())
    }

    /// Takes one of the few places for a process, if the function has one or one is free.
    pub(super) fn keep_here(&self, target: &Target, is_warm: impl Fn(VersionId) -> bool) -> bool {
        let Functions { known, kept_here, .. } = &mut *self.0.lock();
        // One that was asked for lately may still be starting.
        if kept_here.len() >= FEW_PROCESSES {
            kept_here.retain(|function, version| known.contains_key(function) || is_warm(*version));
        }
        let has_place = kept_here.len() < FEW_PROCESSES || kept_here.contains_key(&target.function);
        kept_here.extend(has_place.then_some((target.function, target.version)));
        has_place
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHOP: FunctionId = FunctionId([1; 16]);

    #[test]
    fn a_home_knows_a_crowd_within_25_requests_and_one_pages_parts_are_none() {
        let (traffic, start) = (Traffic::default(), Instant::now());
        let offer = |micros: u64| traffic.is_crowded(SHOP, true, start + Duration::from_micros(micros));
        assert!(!(0..500).any(|step| offer(step * 10_000)), "100 a second");
        assert!(!(0..20).any(|step| offer(6_000_000 + step)));
        assert_eq!((0..100).position(|step| offer(7_000_000 + step * 100)), Some(TIMED_REQUESTS));
        assert!(!offer(7_200_000));
    }

    #[test]
    fn homes_double_once_for_each_round_trip_and_halve_in_each_calm_window() {
        let (traffic, start) = (Traffic::default(), Instant::now());
        [1, 1, 1, 2, 1, 4, 4].into_iter().for_each(|homes| traffic.widen(SHOP, homes, start));
        let homes = Vec::from_iter((0..9).map(|step| {
            let now = start + Duration::from_secs(6 * step);
            traffic.is_crowded(SHOP, true, now);
            traffic.homes(SHOP, now).0
        }));
        assert_eq!(homes, [8, 8, 8, 8, 4, 4, 2, 2, 1]);
    }
}
