//! What the node that a request comes in at does about a kind of request that is being refused.
//!
//! A refusal on another node costs a hop there, and that node has no time for it. So such a kind may have only
//! as many requests forwarded from here as are being served, and a few more to find new room.
//!
//! Every refused client comes back. It is kept away for longer the larger the excess, but never for longer than
//! the overload has lasted, which is the best guess at what is left of it.
//!
//! That is too soon for a node whose cores stay full. Its refusals take cores from its answers, and the crowd that they
//! leave would keep it overloaded after the load has fallen. So while it is *pressed*, the wait grows with the square of
//! the time. journal/no-collapse.md has the figures.
//!
//! A failover's backlog presses the heirs too, but it ends by itself. Those that were sent away for longer would only be stalled
//! beside idle nodes: see journal/the-lower-peak.md.

use std::collections::HashMap;

use leasehold_turns::Name;

use super::{Lane, TICK};

/// A request spends one credit, and its answer earns this many. So about one in nine is refused further on.
const CREDITS_AN_ANSWER: f64 = 1.125;
/// An answer that has queued for long earns this many, so that the queue shrinks.
const CREDITS_A_LATE_ANSWER: f64 = 0.875;
const CREDITS_A_TICK: f64 = 0.1;
/// How long a kind is held back after the last refusal at a door.
const REMEMBERED_TICKS: u32 = 30;
/// Of `Retry-After`, for each refusal that there is for each answer.
const SECONDS_AN_EXCESS: f64 = 4.0;
const LONGEST_RETRY_SECONDS: f64 = 30.0;
/// A delayed node is pressed while it refuses one request for so many that it answers. Fewer cost it little.
const ANSWERS_A_REFUSAL: f64 = 4.0;
/// Pressure adds nothing for this long, since an opening is over by then.
const PASSING_SECONDS: f64 = 4.0;
/// After a failover it doesn't count for the rest of the 15 s for which a lost node's objects may stall.
const BACKLOG_TICKS: u32 = 120;
/// What is kept of the counts at each tick, so that they are about a second's.
const FADING: f64 = 0.9;

pub(super) struct Throttle<Key = Lane> {
    held: HashMap<Key, Held>,
    /// Of all requests, for as long as any are held.
    all: Counts,
    is_pressed: bool,
    failovers: u64,
    /// How many of [`BACKLOG_TICKS`] are left.
    backlog_ticks: u32,
}

impl<Key> Default for Throttle<Key> {
    fn default() -> Self {
        Self {
            held: HashMap::new(),
            all: Counts::default(),
            is_pressed: false,
            failovers: 0,
            backlog_ticks: 0,
        }
    }
}

#[derive(Default)]
struct Held {
    credits: f64,
    ticks: u32,
    quiet_ticks: u32,
    /// For how long the node has been pressed meanwhile, less the time for which it has not.
    pressed_seconds: f64,
    /// The last wait that another node has asked for. That one sees all of a crowd, and this one may see little.
    told_seconds: u16,
    counts: Counts,
}

#[derive(Default)]
struct Counts {
    answered: f64,
    refused: f64,
}

impl Counts {
    fn fade(&mut self) {
        (self.answered, self.refused) = (FADING * self.answered, FADING * self.refused);
    }

    /// Refusals for each answer. A kind that is seldom asked for has no crowd, even if it is always refused.
    fn excess(&self) -> f64 {
        self.refused / self.answered.max(10.0)
    }
}

impl<Key: Name> Throttle<Key> {
    pub fn holds(&self, key: &Key) -> bool {
        self.held.contains_key(key)
    }

    pub fn is_in_use(&self) -> bool {
        !self.held.is_empty()
    }

    pub fn has_crowd(&self) -> bool {
        self.is_pressed || self.held.values().any(|held| held.counts.excess() > 1.0)
    }

    /// Whether to forward a request.
    pub fn pass(&mut self, key: Key) -> bool {
        self.held
            .get_mut(&key)
            .is_none_or(|held| (held.credits >= 1.0).then(|| held.credits -= 1.0).is_some())
    }

    pub fn answered(&mut self, key: Key) {
        self.all.answered += 1.0;
        if let Some(held) = self.held.get_mut(&key) {
            held.credits += CREDITS_AN_ANSWER;
            held.counts.answered += 1.0;
        }
    }

    pub fn answered_late(&mut self, key: Key) {
        if let Some(held) = self.held.get_mut(&key) {
            (held.credits, held.quiet_ticks) = (held.credits + CREDITS_A_LATE_ANSWER, 0);
        }
    }

    /// Gives the seconds for which to keep the client away. `told_seconds` is 0 for a request that did not pass.
    pub fn refused(&mut self, key: Key, told_seconds: u16) -> u16 {
        let held = self.held.entry(key).or_default();
        self.all.refused += 1.0;
        held.counts.refused += 1.0;
        if told_seconds > 0 {
            (held.quiet_ticks, held.told_seconds) = (0, told_seconds);
        }
        let by_excess = (TICK * held.ticks).as_secs_f64().min(SECONDS_AN_EXCESS * held.counts.excess());
        let by_pressure = held.pressed_seconds.powi(2) / PASSING_SECONDS;
        let longest = by_excess.max(by_pressure).clamp(1.0, LONGEST_RETRY_SECONDS) as u16;
        rand::random_range(longest / 2 + 1..=longest).max(held.told_seconds)
    }

    /// Requests pile up while their objects have no owner, which says nothing of how long the heirs will need.
    pub fn note_failovers(&mut self, count: u64) {
        if std::mem::replace(&mut self.failovers, count) != count {
            self.held.values_mut().for_each(|held| (held.ticks, held.pressed_seconds) = (0, 0.0));
            self.backlog_ticks = BACKLOG_TICKS;
        }
    }

    pub fn tick(&mut self, is_delayed: bool) {
        self.is_pressed = is_delayed && self.all.excess() > 1.0 / ANSWERS_A_REFUSAL;
        self.backlog_ticks = self.backlog_ticks.saturating_sub(1);
        let pressure =
            TICK.as_secs_f64() * if self.is_pressed && self.backlog_ticks == 0 { 1.0 } else { -1.0 };
        let most_pressed = (LONGEST_RETRY_SECONDS * PASSING_SECONDS).sqrt();
        self.all.fade();
        self.held.retain(|_, held| {
            (held.ticks, held.quiet_ticks) = (held.ticks.saturating_add(1), held.quiet_ticks + 1);
            held.pressed_seconds = (held.pressed_seconds + pressure).clamp(0.0, most_pressed);
            held.counts.fade();
            held.credits += CREDITS_A_TICK;
            held.quiet_ticks < REMEMBERED_TICKS
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SHOP: u8 = 1;
    const OTHER: u8 = 2;

    #[derive(Default)]
    struct Entry {
        throttle: Throttle<u8>,
        is_delayed: bool,
    }

    impl Entry {
        /// One tick, in which the far end answers up to 200 of the requests that the last one passed on.
        /// Gives how many pass now, and the longest wait that is asked for.
        fn tick(&mut self, under_way: usize, arrivals: usize) -> (usize, u16) {
            let throttle = &mut self.throttle;
            (200..under_way).for_each(|_| _ = throttle.refused(SHOP, 1));
            (0..under_way.min(200)).for_each(|_| throttle.answered(SHOP));
            let passed = (0..arrivals).filter(|_| throttle.pass(SHOP)).count();
            let seconds = (passed..arrivals).map(|_| throttle.refused(SHOP, 0)).max();
            throttle.tick(self.is_delayed);
            (passed, seconds.unwrap_or(0))
        }

        fn after(&mut self, ticks: usize, arrivals: usize) -> (usize, u16) {
            (0..ticks).fold((0, 0), |(under_way, _), _| self.tick(under_way, arrivals))
        }
    }

    #[test]
    fn a_spike_is_refused_here_and_the_usual_load_passes_as_soon_as_it_ends() {
        let mut entry = Entry::default();
        let (under_way, _) = entry.after(100, 2000);
        assert!((201..230).contains(&under_way), "{under_way}");
        assert!(entry.throttle.pass(OTHER) && entry.throttle.has_crowd());
        assert_eq!(entry.tick(under_way, 150), (150, 0));
        entry.after(REMEMBERED_TICKS as usize, 150);
        assert!(!entry.throttle.is_in_use());
    }

    #[test]
    fn clients_are_kept_away_for_long_only_by_a_spike_that_is_both_large_and_long() {
        let seconds = [(260, 200), (2000, 10), (2000, 35), (2000, 600)]
            .map(|(arrivals, ticks)| Entry::default().after(ticks, arrivals).1);
        assert_eq!(seconds, [1, 1, 3, 30]);

        let mut entry = Entry::default();
        entry.after(200, 2000);
        assert_eq!(entry.throttle.refused(OTHER, 1), 1);
    }

    #[test]
    fn a_node_whose_cores_stay_full_keeps_even_a_twofold_excess_away_for_long() {
        let delayed = || Entry { is_delayed: true, ..Entry::default() };
        let seconds = [(240, 200), (600, 20), (600, 40), (600, 84), (600, 200)]
            .map(|(arrivals, ticks)| delayed().after(ticks, arrivals).1);
        assert!(matches!(seconds, [1, 1, 3, 16, 29..=30]), "{seconds:?}");

        let mut entry = delayed();
        entry.after(200, 600);
        assert_eq!(entry.throttle.refused(OTHER, 1), 1);
    }

    #[test]
    fn an_overload_counts_from_the_end_of_a_failover() {
        let mut entry = Entry { is_delayed: true, ..Entry::default() };
        let mut last = (0, 0);
        let seconds = [(0, 40), (1, 19), (1, 21)].map(|(failovers, ticks)| {
            entry.throttle.note_failovers(failovers);
            last = (0..ticks).fold(last, |(under_way, _), _| entry.tick(under_way, 600));
            last.1
        });
        assert_eq!(seconds, [3, 1, 3]);
    }

    #[test]
    fn a_failovers_backlog_keeps_clients_away_for_long_only_once_it_has_outlasted_the_promised_stall() {
        let seconds = [100, 160, 300].map(|ticks| {
            let mut entry = Entry { is_delayed: true, ..Entry::default() };
            entry.throttle.note_failovers(1);
            entry.after(ticks, 350).1
        });
        assert!(matches!(seconds, [..=3, ..=4, 29..=30]), "{seconds:?}");
    }

    #[test]
    fn the_wait_that_a_home_asks_for_holds_for_those_that_are_not_sent_there() {
        let mut throttle = Throttle::<u8>::default();
        assert_eq!([20, 0, 1, 0].map(|told| throttle.refused(SHOP, told)), [20, 20, 1, 1]);
    }
}
