//! Tells a process that is stuck from one that is only slow, before the deadline has to.
//!
//! Killing a slow process would feed the overload that slowed it: its objects must be restored and
//! its code loaded again. So the evidence is the process's own, and not the clock's.

use std::time::{Duration, Instant};

/// No process is stuck before this, and it may compute for as long between two answers.
const LEAST: Duration = Duration::from_secs(3);
/// Over twice what workerd takes to drop an aborted object's socket. It drops them all in one turn.
const FOR_A_GUEST: Duration = Duration::from_micros(500);
/// A process that has answered this many later checks has had every chance to obey.
const OVERTAKING_CHECKS: u64 = 5;

/// A process's totals since it started.
#[derive(Clone, Copy, Debug, Default)]
pub struct Signs {
    pub cpu: Duration,
    /// The requests that it has answered, and those of them that were the regular checks.
    pub answers: u64,
    pub checks: u64,
    /// The hibernatable sockets that it has now.
    pub guests: u32,
}

/// Watches a process while it owes an answer to one order.
pub struct Patience {
    began: Instant,
    least: Duration,
    checks_before: u64,
    at_last_answer: Signs,
}

impl Patience {
    pub fn new(now: Instant, signs: Signs) -> Self {
        Self {
            began: now,
            least: LEAST + FOR_A_GUEST * signs.guests,
            checks_before: signs.checks,
            at_last_answer: signs,
        }
    }

    /// Why the process is stuck, if it is. Checks rightly overtake an order that stands in the queue
    /// of grants, but one that `is_for_object` waits only for an object that has blocked itself.
    pub fn verdict(&mut self, now: Instant, signs: Signs, is_for_object: bool) -> Option<&'static str> {
        if signs.answers != self.at_last_answer.answers {
            self.at_last_answer = signs;
        }
        if now < self.began + self.least {
            None
        } else if is_for_object && signs.checks - self.checks_before >= OVERTAKING_CHECKS {
            Some("an object that is moving has blocked itself")
        } else {
            (signs.cpu.saturating_sub(self.at_last_answer.cpu) >= self.least)
                .then_some("it computes without pause while an object is moving")
        }
    }
}
