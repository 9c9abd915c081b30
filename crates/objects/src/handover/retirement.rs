//! When a process that is no longer wanted ends, as after a deploy.
//!
//! Ending it hands all its objects over at once, where aborting them takes a millisecond each. So it
//! ends as soon as that loses nothing. If it has to stay, its objects leave it one by one instead.

use std::time::{Duration, Instant};

use leasehold_model::flaw;

/// How long a process that is not needed gone at once keeps its objects for their `waitUntil` work.
/// It stays for that anyway, and handing its objects over one by one would only slow it.
const WINDING_DOWN: Duration = Duration::from_secs(20);
/// How long it is kept for the calls that it has in flight.
const GRACE: Duration = Duration::from_secs(1);
/// The same if it is not needed gone at once. Calls that are left then get their objects' own grace.
const UNHURRIED_GRACE: Duration = Duration::from_millis(2500);
/// Asking whether it has such work may wake it, so that is done less often.
const AFTERWORK_PAUSE: Duration = Duration::from_millis(50);
const PAUSE: Duration = Duration::from_millis(2);

/// What a process still has.
#[derive(Clone, Copy, Debug)]
pub struct Remaining {
    /// Work that its objects gave to `waitUntil`.
    pub afterwork: bool,
    pub calls: bool,
    /// Objects whose files are worth keeping, which takes an orderly close.
    pub files_to_keep: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    Wait(Instant),
    /// Give its objects no more calls.
    Retire,
    /// Hand over each of its objects.
    Empty,
    End,
}

#[derive(Clone, Copy)]
enum Stage {
    WindingDown { until: Instant },
    Retired { until: Instant, is_hurried: bool, is_emptying: bool },
}

/// It begins once the process is no longer wanted.
pub struct Retirement(Stage);

impl Retirement {
    pub fn new(now: Instant) -> Self {
        Self(Stage::WindingDown { until: now + WINDING_DOWN })
    }

    /// `is_hurried` says that its objects can't wait for that work, since their code is outdated.
    pub fn next(&mut self, now: Instant, is_hurried: bool, remaining: Remaining) -> Step {
        let Remaining { afterwork, calls, files_to_keep } = remaining;
        let files_to_keep = files_to_keep && !flaw("ends-before-closing");
        let wait = Step::Wait(now + if afterwork { AFTERWORK_PAUSE } else { PAUSE });
        match self.0 {
            Stage::WindingDown { until } if afterwork && !is_hurried && now < until => wait,
            Stage::WindingDown { .. } => {
                let until = now + if is_hurried { GRACE } else { UNHURRIED_GRACE };
                self.0 = Stage::Retired { until, is_hurried, is_emptying: false };
                Step::Retire
            }
            Stage::Retired { until, is_hurried, .. }
                if !(afterwork || files_to_keep || calls && (now < until || !is_hurried)) =>
            {
                Step::End
            }
            Stage::Retired { until, is_hurried, is_emptying: false }
                if (afterwork || now >= until) && !flaw("old-code-stays") =>
            {
                self.0 = Stage::Retired { until, is_hurried, is_emptying: true };
                Step::Empty
            }
            Stage::Retired { .. } => wait,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The second of each step that is no wait, for a process whose calls end after 6 s.
    fn steps(is_hurried: bool) -> Vec<(u64, Step)> {
        let start = Instant::now();
        let (mut retirement, mut now, mut steps) = (Retirement::new(start), start, Vec::new());
        while !matches!(steps.last(), Some((_, Step::End))) {
            let second = (now - start).as_secs();
            let remaining = Remaining { afterwork: false, calls: second < 6, files_to_keep: false };
            match retirement.next(now, is_hurried || !steps.is_empty(), remaining) {
                Step::Wait(until) => now = until,
                step => steps.push((second, step)),
            }
        }
        steps
    }

    #[test]
    fn only_a_hurried_end_cuts_slow_calls() {
        assert_eq!(steps(true), [(0, Step::Retire), (1, Step::End)]);
        assert_eq!(steps(false), [(0, Step::Retire), (2, Step::Empty), (6, Step::End)]);
    }
}
