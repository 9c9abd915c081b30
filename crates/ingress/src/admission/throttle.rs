//! Refuses a request where it comes in, if the place that would run it has been refusing its function's.
//!
//! A refusal there costs a wait, and usually a hop, on a node that has no time for either. So such a function
//! may have only as many requests under way from here as are being served, and a few more to find new room.
//!
//! Every refused client comes back. Each is told to come after those before it, at a pace that leaves room
//! for new requests. So a crowd is refused about once, and doesn't keep the node full after its spike.

use std::collections::HashMap;

use leasehold_model::FunctionId;

use super::pressure::TICK;

/// A request spends one credit, and its answer earns this many. So about one in nine is refused further on.
const CREDITS_AN_ANSWER: f64 = 1.125;
const CREDITS_A_TICK: f64 = 0.1;
/// How long a function is held back after the last refusal from further on.
const REMEMBERED_TICKS: u32 = 30;
/// The part of the node's rate of answers at which refused clients are asked to return.
const RETURNING_SHARE: f64 = 0.5;
/// What a core is taken to be good for. A node that is cold answers far less than it soon will.
const LEAST_ANSWERS_A_TICK: f64 = 40.0;
const LONGEST_RETRY_SECONDS: f64 = 60.0;

pub(super) struct Throttle {
    functions: HashMap<FunctionId, Held>,
    least_answers_a_tick: f64,
    answers_a_tick: f64,
    answered: u32,
    /// How long it would take those who have been refused to return, and how much of that is from this tick.
    backlog_seconds: f64,
    added_seconds: f64,
}

#[derive(Default)]
struct Held {
    credits: f64,
    quiet_ticks: u32,
    refusals: u16,
    was_returning: bool,
}

impl Throttle {
    pub fn new(cores: usize) -> Self {
        Self {
            functions: HashMap::new(),
            least_answers_a_tick: LEAST_ANSWERS_A_TICK * cores as f64,
            answers_a_tick: 0.0,
            answered: 0,
            backlog_seconds: 0.0,
            added_seconds: 0.0,
        }
    }

    pub fn is_in_use(&self) -> bool {
        !self.functions.is_empty()
    }

    /// Whether clients are being refused faster than they could return.
    pub fn has_crowd(&self) -> bool {
        self.backlog_seconds > 1.0
    }

    /// An error gives the seconds after which to try again. A request that has failed before may borrow
    /// the next credit, so those take turns with new ones however few they are.
    pub fn pass(&mut self, function: FunctionId, is_returning: impl FnOnce() -> bool) -> Result<(), u16> {
        let Some(held) = self.functions.get_mut(&function) else { return Ok(()) };
        let borrows = held.credits < 1.0;
        if borrows && (held.was_returning || !is_returning()) {
            return Err(self.retry_seconds(function));
        }
        (held.credits, held.was_returning) = (held.credits - 1.0, borrows);
        Ok(())
    }

    pub fn answered(&mut self, function: FunctionId) {
        self.answered += 1;
        self.functions.entry(function).and_modify(|held| held.credits += CREDITS_AN_ANSWER);
    }

    /// A request that had passed was refused. Gives the seconds after which to try again.
    pub fn refused(&mut self, function: FunctionId) -> u16 {
        self.functions.entry(function).or_default().quiet_ticks = 0;
        self.retry_seconds(function)
    }

    fn retry_seconds(&mut self, function: FunctionId) -> u16 {
        let returning_a_tick = RETURNING_SHARE * self.answers_a_tick.max(self.least_answers_a_tick);
        self.added_seconds += TICK.as_secs_f64() / returning_a_tick;
        let seconds = match self.backlog_seconds + self.added_seconds {
            seconds @ ..LONGEST_RETRY_SECONDS => seconds,
            _ => rand::random_range(LONGEST_RETRY_SECONDS / 2.0..LONGEST_RETRY_SECONDS),
        };
        // A function that is seldom refused is not behind the crowd.
        let held = self.functions.entry(function).or_default();
        held.refusals = held.refusals.saturating_add(1);
        (seconds as u16 + 1).min(held.refusals)
    }

    pub fn tick(&mut self) {
        self.answers_a_tick = 0.7 * self.answers_a_tick + 0.3 * f64::from(std::mem::take(&mut self.answered));
        self.backlog_seconds = match std::mem::take(&mut self.added_seconds) - TICK.as_secs_f64() {
            growth @ 0.0.. => (self.backlog_seconds + growth).min(LONGEST_RETRY_SECONDS),
            // Many of them will have given up.
            _ => self.backlog_seconds * 0.9,
        };
        self.functions.retain(|_, held| {
            (held.credits, held.quiet_ticks) = (held.credits + CREDITS_A_TICK, held.quiet_ticks + 1);
            held.quiet_ticks < REMEMBERED_TICKS
        });
    }
}

#[cfg(test)]
mod tests {
    use leasehold_model::FunctionId;

    use super::*;

    const SHOP: FunctionId = FunctionId([1; 16]);
    const OTHER: FunctionId = FunctionId([2; 16]);

    /// One tick, in which the far end answers up to 200 of the requests that the last one passed on.
    /// Gives how many pass now, and the last wait that was asked for.
    fn tick(throttle: &mut Throttle, under_way: usize, arrivals: usize) -> (usize, u16) {
        (200..under_way).for_each(|_| _ = throttle.refused(SHOP));
        (0..under_way.min(200)).for_each(|_| throttle.answered(SHOP));
        let verdicts = Vec::from_iter((0..arrivals).map(|_| throttle.pass(SHOP, || false)));
        throttle.tick();
        (verdicts.iter().flatten().count(), verdicts.iter().rev().find_map(|it| it.err()).unwrap_or(0))
    }

    fn after(ticks: usize, arrivals: usize, throttle: &mut Throttle) -> (usize, u16) {
        (0..ticks).fold((0, 0), |(under_way, _), _| tick(throttle, under_way, arrivals))
    }

    #[test]
    fn a_spike_is_refused_here_and_the_usual_load_passes_as_soon_as_it_ends() {
        let mut throttle = Throttle::new(4);
        let (under_way, _) = after(100, 2000, &mut throttle);
        assert!((201..230).contains(&under_way), "{under_way}");
        assert_eq!(throttle.pass(OTHER, || false), Ok(()));
        assert_eq!(tick(&mut throttle, under_way, 150), (150, 0));
        after(REMEMBERED_TICKS as usize, 150, &mut throttle);
        assert!(!throttle.is_in_use());
    }

    #[test]
    fn clients_are_kept_away_for_as_long_as_those_before_them_need() {
        let seconds = [(260, 200), (2000, 5), (2000, 200)]
            .map(|(arrivals, ticks)| after(ticks, arrivals, &mut Throttle::new(4)).1);
        assert!(matches!(seconds, [1, 8..=12, 31..=60]), "{seconds:?}");

        let mut throttle = Throttle::new(4);
        after(200, 2000, &mut throttle);
        assert_eq!(throttle.refused(OTHER), 1);
    }

    #[test]
    fn those_who_return_get_every_second_credit() {
        let mut throttle = Throttle::new(4);
        throttle.refused(SHOP);
        assert_eq!([false, true, true].map(|it| throttle.pass(SHOP, || it).is_ok()), [false, true, false]);
        (0..2).for_each(|_| throttle.answered(SHOP));
        assert_eq!([false, false, true].map(|it| throttle.pass(SHOP, || it).is_ok()), [true, false, true]);
    }
}
