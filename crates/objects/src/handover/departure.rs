//! When an object that has to leave, and has work, holds its calls. Until then it serves them all.
//!
//! Its work may be waiting for any call, and nothing tells that call from a new order. So calls are held only on *trial*:
//! a hold that would have to cut something is called off instead. Only the last, at the deadline, is not.
//!
//! | The object | Its calls are held |
//! | --- | --- |
//! | Has a moment with no work | For [`BRIEF`], while those in flight finish |
//! | Has had none in [`ROUNDS`], each of which lasts until the work that it began with has ended | For twice the longest round |
//! | Has reached the deadline | Until its work has ended or been cut |
//!
//! Work that waits for a call can't end its round, so it never earns a hold.

use std::time::{Duration, Instant};

use leasehold_model::flaw;

use super::{WORK_LIMIT, grace::PROBES_A_CALL};

/// A call that only waits for the store ends in this time, and an object that is then opened again has stalled for under 250 ms.
const BRIEF: Duration = Duration::from_millis(150);
const ROUNDS: u32 = 3;
/// After a hold that was called off, it serves this many times as long.
const SERVES_PER_HOLD: u32 = 3;
const LEAST_PAUSE: Duration = Duration::from_millis(5);
const MOST_PAUSE: Duration = Duration::from_millis(250);

/// An object's promised work, calls and streams.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Doing {
    Nothing,
    /// Some of it is from before this round.
    OldWork,
    NewWork,
}

/// A hold that cuts no promised work, call or stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Trial {
    pub longest: Duration,
    /// Otherwise it waits only for calls.
    pub awaits_work: bool,
    /// Whether it is called off for background work too.
    pub spares_background: bool,
}

impl Trial {
    pub const BRIEF: Self = Self { longest: BRIEF, awaits_work: false, spares_background: false };
    pub const LONGEST: Self = Self { longest: WORK_LIMIT, awaits_work: true, ..Self::BRIEF };

    /// As brief as it can be where an answer takes this long to get through the process and its gate.
    pub fn brief_behind(backlog: Duration) -> Self {
        Self { longest: WORK_LIMIT.min(BRIEF + backlog * PROBES_A_CALL), ..Self::BRIEF }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Step {
    /// Look again then.
    Serve(Instant),
    /// All that it is doing is old work from here on.
    BeginRound,
    /// It may go, if anything waits for that.
    Pause,
    Try(Trial),
    Force,
}

pub struct Departure {
    deadline: Instant,
    /// When this round began.
    round: Option<Instant>,
    rounds: u32,
    longest_round: Duration,
    /// It doubles with each hold for work, since the last was too short.
    least_hold: Duration,
    serves_until: Instant,
}

impl Departure {
    pub fn new(now: Instant, deadline: Instant) -> Self {
        let longest_round = Duration::ZERO;
        Self { deadline, round: None, rounds: 0, longest_round, least_hold: BRIEF, serves_until: now }
    }

    pub fn deadline(&self) -> Instant {
        self.deadline
    }

    pub fn hasten(&mut self, deadline: Instant) {
        self.deadline = self.deadline.min(deadline);
    }

    /// Whether it is too soon after a hold that was called off for another.
    pub fn must_serve(&self, now: Instant) -> bool {
        now < self.serves_until.min(self.deadline)
    }

    /// When the round began, before which work counts as old.
    pub fn round(&self) -> Option<Instant> {
        self.round
    }

    pub fn next(&mut self, now: Instant, doing: Doing) -> Step {
        if now >= self.deadline && !flaw("old-code-stays") {
            return if doing == Doing::Nothing { Step::Pause } else { Step::Force };
        }
        if now < self.serves_until {
            return Step::Serve(self.serves_until.min(self.deadline));
        }
        match (doing, self.round) {
            (Doing::Nothing, _) => Step::Pause,
            (Doing::OldWork, Some(began)) => {
                Step::Serve(now + ((now - began) / 4).clamp(LEAST_PAUSE, MOST_PAUSE))
            }
            (_, began) => {
                if let Some(began) = began {
                    (self.rounds, self.longest_round) =
                        (self.rounds + 1, self.longest_round.max(now - began));
                }
                if self.rounds < ROUNDS {
                    self.round = Some(now);
                    return Step::BeginRound;
                }
                let longest = self.least_hold.max(2 * self.longest_round).min(WORK_LIMIT);
                self.least_hold = 2 * longest;
                Step::Try(Trial { longest: longest.min(self.deadline.duration_since(now)), ..Trial::LONGEST })
            }
        }
    }

    pub fn called_off(&mut self, now: Instant, held: Duration) {
        self.serves_until = now + held * SERVES_PER_HOLD;
        (self.round, self.rounds, self.longest_round) = (None, 0, Duration::ZERO);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const DEADLINE_MS: u64 = 30_000;

    /// The first step that ends its serving, and when, for jobs that each last from one millisecond to another.
    fn first_step(jobs: impl IntoIterator<Item = (u64, u64)>) -> (u64, Step) {
        let (start, jobs) = (Instant::now(), Vec::from_iter(jobs));
        let (mut now, ms) = (start, |at: Instant| (at - start).as_millis() as u64);
        let mut departure = Departure::new(start, start + Duration::from_millis(DEADLINE_MS));
        loop {
            let oldest =
                jobs.iter().filter(|(from, to)| (*from..*to).contains(&ms(now))).map(|job| job.0).min();
            let doing = match oldest {
                None => Doing::Nothing,
                Some(began) if departure.round().is_none_or(|round| began <= ms(round)) => Doing::OldWork,
                Some(_) => Doing::NewWork,
            };
            match departure.next(now, doing) {
                Step::Serve(until) => now = until,
                Step::BeginRound => {}
                step => return (ms(now), step),
            }
        }
    }

    fn endless(every_ms: u64, each_ms: u64) -> impl Iterator<Item = (u64, u64)> {
        (0..2 * DEADLINE_MS / every_ms).map(move |job| (job * every_ms, job * every_ms + each_ms))
    }

    #[test]
    fn no_call_is_held_while_one_piece_of_work_lasts() {
        let (at, step) = first_step(endless(10, 20).take(1000).chain([(0, 20_000)]));
        assert!(step == Step::Pause && (20_000..=20_250).contains(&at), "{step:?} at {at}");
        let (at, step) = first_step([(0, u64::MAX)]);
        assert!(step == Step::Force && at >= DEADLINE_MS, "{step:?} at {at}");
    }

    #[test]
    fn work_that_never_pauses_earns_a_hold_in_which_it_fits() {
        for each_ms in [20, 300, 2000, 7000] {
            let (at, Step::Try(trial)) = first_step(endless(10, each_ms)) else { panic!("{each_ms}") };
            let longest = trial.longest.as_millis() as u64;
            assert!(
                at <= 4 * each_ms && (each_ms..=150 + 3 * each_ms).contains(&longest),
                "{trial:?} at {at}"
            );
        }
    }

    #[test]
    fn a_hold_that_is_called_off_is_followed_by_serving_and_then_by_a_longer_one() {
        let mut now = Instant::now();
        let mut departure = Departure::new(now, now + Duration::from_secs(60));
        let mut holds = Vec::new();
        while holds.len() < 3 {
            match departure.next(now, Doing::NewWork) {
                Step::Try(Trial { longest, .. }) => {
                    holds.push(longest);
                    now += longest;
                    departure.called_off(now, longest);
                    assert_eq!(departure.next(now, Doing::Nothing), Step::Serve(now + 3 * longest));
                }
                Step::Serve(until) => now = until,
                step => assert_eq!(step, Step::BeginRound),
            }
        }
        assert_eq!(holds, [BRIEF, 2 * BRIEF, 4 * BRIEF]);
    }
}
