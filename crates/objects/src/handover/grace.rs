//! How long calls in flight are waited for, unless they count as promised work.
//!
//! A long poll would never finish, and stalls other callers for as long as it is waited for. A call on a busy node,
//! or behind a slow store, will finish. So the time is short, and grows only on evidence: the calls are finishing, or
//! a probe that takes their way, through the process and its gate, is slow too.

use std::time::{Duration, Instant};

use leasehold_model::flaw;

use super::{CALL_GRACE, DEADLINE, WORK_LIMIT};

/// The part of the calls that must finish in one [`CALL_GRACE`] to earn the next.
const PROGRESS: f32 = 0.1;
/// A call gets as long as this many probes, since it may go through several objects and commits.
pub(super) const PROBES_A_CALL: u32 = 8;
/// For the answers that were waiting with the probe.
const AFTER_PROBE: Duration = Duration::from_millis(20);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Waiting {
    Until(Instant),
    /// Send a probe, and tell [`Grace::probed`] of its answer unless the [`Grace::limit`] comes first.
    Probe,
    Over,
}

pub struct Grace {
    began: Instant,
    ends: Instant,
    limit: Instant,
    calls_before: u32,
    is_probed: bool,
}

impl Grace {
    pub fn new(now: Instant, calls: u32) -> Self {
        let (ends, limit) = (now + CALL_GRACE, now + WORK_LIMIT);
        Self { began: now, ends, limit, calls_before: calls, is_probed: false }
    }

    pub(super) fn keep_to(&mut self, deadline: Instant) {
        self.limit = self.limit.min(deadline - (DEADLINE - WORK_LIMIT));
    }

    pub fn limit(&self) -> Instant {
        self.limit
    }

    /// Ask while calls remain.
    pub fn next(&mut self, now: Instant, calls: u32) -> Waiting {
        if now >= self.ends && (calls as f32) < self.calls_before as f32 * (1.0 - PROGRESS) {
            (self.ends, self.calls_before, self.is_probed) = (now + CALL_GRACE, calls, false);
        }
        match self.ends.min(self.limit) {
            until if now < until => Waiting::Until(until),
            _ if now < self.limit && !self.is_probed && !flaw("fixed-grace") => Waiting::Probe,
            _ => Waiting::Over,
        }
    }

    pub fn probed(&mut self, now: Instant, sent: Instant) {
        self.stretch(now - sent);
        self.is_probed = self.ends <= now + AFTER_PROBE;
        self.ends = self.ends.max(now + AFTER_PROBE);
    }

    /// The process took this long to answer.
    pub(super) fn stretch(&mut self, took: Duration) {
        self.ends = self.ends.max(self.began + took * PROBES_A_CALL);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long calls that end after these times are waited for, and how many are left.
    fn wait_for(calls_ms: impl IntoIterator<Item = u64>, probe_ms: u64) -> (u128, u32) {
        let start = Instant::now();
        let ends = Vec::from_iter(calls_ms.into_iter().map(|ms| start + Duration::from_millis(ms)));
        let left = |now| ends.iter().filter(|end| **end > now).count() as u32;
        let (mut now, mut grace) = (start, Grace::new(start, left(start)));
        while let Some(&last) = ends.iter().max().filter(|last| **last > now) {
            match grace.next(now, left(now)) {
                Waiting::Until(until) => now = until.min(last),
                Waiting::Probe => {
                    let sent = now;
                    now = (sent + Duration::from_millis(probe_ms)).min(grace.limit()).min(last);
                    grace.probed(now, sent);
                }
                Waiting::Over => break,
            }
        }
        ((now - start).as_millis(), left(now))
    }

    #[test]
    fn a_queue_that_drains_is_waited_for_and_long_polls_are_not() {
        assert_eq!(wait_for([], 0), (0, 0));
        assert_eq!(wait_for((0..100).map(|call| call * 20 + 1), 0), (1981, 0));
        assert_eq!(wait_for((1..=100).map(|call| call * 300), 0), (420, 99));
    }

    #[test]
    fn a_slow_node_gets_longer_but_never_more_than_the_limit() {
        assert_eq!(wait_for([1501], 300), (1501, 0));
        assert_eq!(wait_for([60_000], 60_000), (8000, 1));
    }
}
