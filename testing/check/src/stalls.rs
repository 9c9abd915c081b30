//! How long an object kept its clients waiting.
//!
//! A stall runs from the start of a call until that call, or any later one of the same kind, is answered.
//! Reads and writes count apart, so reads that go on can't hide writes that have stopped.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::history::{Call, Micros};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Stall {
    pub object: String,
    /// Since the run began.
    pub from: Duration,
    pub length: Duration,
    pub writes: bool,
}

impl Stall {
    pub(crate) fn longest(object: &str, calls: &[Call], since: Micros) -> Option<Self> {
        let (length, call) = waits(calls, since).max_by_key(|(length, _)| *length)?;
        Some(Self::new(object, call, length))
    }

    /// Each stall of a second or more, but for those that lie within another of their kind.
    pub(crate) fn all_long(object: &str, calls: &[Call]) -> Vec<Self> {
        let long: Vec<_> = waits(calls, 0).filter(|(length, _)| *length >= 1_000_000).collect();
        let (mut ends, mut stalls) = ([0; 2], Vec::new());
        for (length, call) in long.into_iter().rev() {
            let end = &mut ends[usize::from(call.outcome.is_write())];
            if call.start + length > *end {
                *end = call.start + length;
                stalls.push(Self::new(object, call, length));
            }
        }
        stalls
    }

    fn new(object: &str, call: &Call, length: Micros) -> Self {
        let [from, length] = [call.start, length].map(Duration::from_micros);
        Self { object: object.into(), from, length, writes: call.outcome.is_write() }
    }
}

/// Each call with the stall that it began, latest first.
fn waits(calls: &[Call], since: Micros) -> impl Iterator<Item = (Micros, &Call)> {
    let mut calls: Vec<_> = calls.iter().filter(|call| call.timed && call.start >= since).collect();
    calls.sort_by_key(|call| call.start);
    let mut next_answer = [Micros::MAX; 2];
    calls.into_iter().rev().map(move |call| {
        let next_answer = &mut next_answer[usize::from(call.outcome.is_write())];
        if call.outcome.seen().is_some() {
            *next_answer = call.end.min(*next_answer);
        }
        // With no later answer, all that we know is how long the client kept trying.
        let until = if *next_answer == Micros::MAX { call.end } else { *next_answer };
        (until - call.start, call)
    })
}

impl fmt::Display for Stall {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let kind = if self.writes { "writes to" } else { "reads of" };
        write!(f, "{:.2?} from {:.2?} on, for {kind} {}", self.length, self.from, self.object)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::history::Outcome::{self, *};
    use crate::history::Seen;

    const SEEN: Seen = Seen { version: 0, part: 0, value: 0 };

    fn longest(calls: &[(Micros, Micros, Outcome)]) -> (u128, u128) {
        let calls: Vec<_> =
            calls.iter().map(|&(start, end, outcome)| Call { start, end, outcome, timed: true }).collect();
        let stall = Stall::longest("object", &calls, 0).unwrap();
        (stall.from.as_micros(), stall.length.as_micros())
    }

    #[test]
    fn quick_failures_add_up_to_one_stall() {
        assert_eq!(longest(&[(10, 11, ReadFailed), (20, 21, ReadFailed), (30, 32, Read(SEEN))]), (10, 22));
    }

    #[test]
    fn reads_do_not_hide_stalled_writes() {
        assert_eq!(
            longest(&[(10, 11, InDoubt(1)), (12, 13, Read(SEEN)), (50, 51, Wrote(2, SEEN))]),
            (10, 41)
        );
    }

    #[test]
    fn an_answer_to_a_later_call_ends_a_stall_and_idle_time_is_none() {
        assert_eq!(longest(&[(10, 90, Read(SEEN)), (12, 15, Read(SEEN)), (500, 501, Read(SEEN))]), (10, 5));
    }
}
