//! How long calls in flight are waited for: by a move before it asks for its objects (`doors` says why), and then by each object.
//!
//! A long poll would never finish, and stalls other callers for as long as it is waited for. A call on a busy node,
//! or behind a slow store, will finish. So the time is short, and grows only on evidence: the calls are finishing, or
//! a probe that takes their way, through the process and its gate, is slow too.

use std::time::{Duration, Instant};

use leasehold_model::flaw;

use super::{CALL_GRACE, DEADLINE};

/// The part of the calls that must finish in one [`CALL_GRACE`] to earn the next.
const PROGRESS: f32 = 0.1;
/// A call gets as long as this many probes, since it may go through several objects and commits.
const PROBES_A_CALL: u32 = 8;
/// For the answers that were waiting with the probe.
const AFTER_PROBE: Duration = Duration::from_millis(20);
const THIRD: Duration = DEADLINE.checked_div(3).unwrap();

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
    /// A move's hold has the first third of the deadline.
    pub fn of_hold(now: Instant, calls: u32) -> Self {
        let limit = now + if flaw("endless-hold") { DEADLINE * 9 } else { THIRD };
        Self { began: now, ends: now + CALL_GRACE, limit, calls_before: calls, is_probed: false }
    }

    /// When a hold that began then must be over.
    pub fn end_of_hold(began: Instant) -> Instant {
        began + THIRD
    }

    /// An object leaves the last third to its process.
    pub(super) fn of_object(now: Instant, calls: u32) -> Self {
        Self { limit: now + THIRD * 2, ..Self::of_hold(now, calls) }
    }

    pub(super) fn keep_to(&mut self, deadline: Instant) {
        self.limit = self.limit.min(deadline - THIRD);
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
