//! What the node that a request comes in at does about a function whose requests are being refused.
//!
//! A refusal on another node costs a hop there, and that node has no time for it. So such a function may have only
//! as many requests forwarded from here as are being served, and a few more to find new room.
//!
//! Every refused client comes back. It is kept away for longer the larger the excess, but never for longer than
//! the overload has lasted, which is the best guess at what is left of it.

use std::collections::HashMap;

use leasehold_model::FunctionId;
use leasehold_turns::Name;

use super::TICK;

/// A request spends one credit, and its answer earns this many. So about one in nine is refused further on.
const CREDITS_AN_ANSWER: f64 = 1.125;
/// An answer that has queued for long earns this many, so that the queue shrinks.
const CREDITS_A_LATE_ANSWER: f64 = 0.875;
const CREDITS_A_TICK: f64 = 0.1;
/// How long a function is held back after the last refusal at a door.
const REMEMBERED_TICKS: u32 = 30;
/// Of `Retry-After`, for each refusal that there is for each answer.
const SECONDS_AN_EXCESS: f64 = 4.0;
const LONGEST_RETRY_SECONDS: f64 = 30.0;
/// What is kept of the counts at each tick, so that they are about a second's.
const FADING: f64 = 0.9;

pub(super) struct Throttle<Key = FunctionId>(HashMap<Key, Held>);

impl<Key> Default for Throttle<Key> {
    fn default() -> Self {
        Self(HashMap::new())
    }
}

#[derive(Default)]
struct Held {
    credits: f64,
    ticks: u32,
    quiet_ticks: u32,
    answered: f64,
    refused: f64,
}

impl Held {
    /// Refusals for each answer. A function that is seldom asked has no crowd, even if it is always refused.
    fn excess(&self) -> f64 {
        self.refused / self.answered.max(10.0)
    }
}

impl<Key: Name> Throttle<Key> {
    pub fn holds(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }

    pub fn is_in_use(&self) -> bool {
        !self.0.is_empty()
    }

    pub fn has_crowd(&self) -> bool {
        self.0.values().any(|held| held.excess() > 1.0)
    }

    /// Whether to forward a request.
    pub fn pass(&mut self, function: Key) -> bool {
        self.0
            .get_mut(&function)
            .is_none_or(|held| (held.credits >= 1.0).then(|| held.credits -= 1.0).is_some())
    }

    pub fn answered(&mut self, function: Key) {
        if let Some(held) = self.0.get_mut(&function) {
            (held.credits, held.answered) = (held.credits + CREDITS_AN_ANSWER, held.answered + 1.0);
        }
    }

    pub fn answered_late(&mut self, key: Key) {
        if let Some(held) = self.0.get_mut(&key) {
            (held.credits, held.quiet_ticks) = (held.credits + CREDITS_A_LATE_ANSWER, 0);
        }
    }

    /// Gives the most seconds for which to keep the client away.
    pub fn refused(&mut self, function: Key, had_passed: bool) -> u16 {
        let held = self.0.entry(function).or_default();
        held.refused += 1.0;
        if had_passed {
            held.quiet_ticks = 0;
        }
        let lasted = (TICK * held.ticks).as_secs_f64();
        lasted.min(SECONDS_AN_EXCESS * held.excess()).clamp(1.0, LONGEST_RETRY_SECONDS) as u16
    }

    pub fn tick(&mut self) {
        self.0.retain(|_, held| {
            (held.ticks, held.quiet_ticks) = (held.ticks.saturating_add(1), held.quiet_ticks + 1);
            (held.answered, held.refused) = (FADING * held.answered, FADING * held.refused);
            held.credits += CREDITS_A_TICK;
            held.quiet_ticks < REMEMBERED_TICKS
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHOP: FunctionId = FunctionId([1; 16]);
    const OTHER: FunctionId = FunctionId([2; 16]);

    /// One tick, in which the far end answers up to 200 of the requests that the last one passed on.
    /// Gives how many pass now, and the last wait that was asked for.
    fn tick(throttle: &mut Throttle, under_way: usize, arrivals: usize) -> (usize, u16) {
        (200..under_way).for_each(|_| _ = throttle.refused(SHOP, true));
        (0..under_way.min(200)).for_each(|_| throttle.answered(SHOP));
        let passed = (0..arrivals).filter(|_| throttle.pass(SHOP)).count();
        let seconds = (passed..arrivals).fold(0, |_, _| throttle.refused(SHOP, false));
        throttle.tick();
        (passed, seconds)
    }

    fn after(ticks: usize, arrivals: usize, throttle: &mut Throttle) -> (usize, u16) {
        (0..ticks).fold((0, 0), |(under_way, _), _| tick(throttle, under_way, arrivals))
    }

    #[test]
    fn a_spike_is_refused_here_and_the_usual_load_passes_as_soon_as_it_ends() {
        let mut throttle = Throttle::default();
        let (under_way, _) = after(100, 2000, &mut throttle);
        assert!((201..230).contains(&under_way), "{under_way}");
        assert!(throttle.pass(OTHER) && throttle.has_crowd());
        assert_eq!(tick(&mut throttle, under_way, 150), (150, 0));
        after(REMEMBERED_TICKS as usize, 150, &mut throttle);
        assert!(!throttle.is_in_use());
    }

    #[test]
    fn clients_are_kept_away_for_long_only_by_a_spike_that_is_both_large_and_long() {
        let seconds = [(260, 200), (2000, 10), (2000, 35), (2000, 600)]
            .map(|(arrivals, ticks)| after(ticks, arrivals, &mut Throttle::default()).1);
        assert_eq!(seconds, [1, 1, 3, 30]);

        let mut throttle = Throttle::default();
        after(200, 2000, &mut throttle);
        assert_eq!(throttle.refused(OTHER, true), 1);
    }
}
