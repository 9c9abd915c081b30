//! The ceiling on a log's puts, which sets what a node can cost at its store.

use std::time::Duration;

use leasehold_model::Tick;

use crate::{Options, times::MESSAGE_COST};

/// A token bucket, kept as the time at which it is full again.
pub struct Budget {
    full_at: Tick,
    cost: Duration,
    burst: Duration,
}

impl Budget {
    pub fn new(options: &Options) -> Self {
        let cost = Duration::from_secs(1) / options.puts_per_second.max(1);
        Self { full_at: Tick::default(), cost, burst: cost * options.put_burst }
    }

    /// A pair of scribes costs what one owner does. Twice the slots would also take a dead owner's sealer twice the reads.
    pub fn for_scribe(options: &Options) -> Self {
        let owners = Self::new(options);
        Self { cost: 2 * owners.cost, burst: 2 * owners.burst, ..owners }
    }

    /// Once its budget is spent, a scribe puts on a beat of the wall clock, and the second of a pair half a beat later.
    /// That halves a batch's wait, as far as their clocks agree.
    pub fn next_shared_put(&self, now: Tick, wall_ms: u64, is_second: bool) -> Tick {
        let (wait, beat_ms) = (self.next_put() - now, (self.cost.as_millis() as u64).max(1));
        if wait.is_zero() {
            return now;
        }
        let shifted_ms = wall_ms + u64::from(is_second) * beat_ms / 2;
        now + Duration::from_millis(
            (shifted_ms + wait.as_millis() as u64).next_multiple_of(beat_ms) - shifted_ms,
        )
        .max(wait)
    }

    pub fn next_put(&self) -> Tick {
        Tick(self.full_at.0.saturating_sub(self.burst))
    }

    pub fn spend_on_put(&mut self, at: Tick) {
        self.full_at = self.full_at.max(at) + self.cost;
    }

    /// For a batch that goes only to scribes.
    pub fn spend_on_message(&mut self, at: Tick) {
        self.full_at = self.full_at.max(at) + self.cost.min(MESSAGE_COST);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The milliseconds at which a scribe that always has batches puts.
    fn puts(is_second: bool) -> Vec<u64> {
        let (mut budget, mut now) =
            (Budget::for_scribe(&Options::default()), Tick(Duration::from_millis(5003)));
        let put = |_| {
            now = budget.next_shared_put(now, now.0.as_millis() as u64, is_second);
            budget.spend_on_put(now);
            now.0.as_millis() as u64
        };
        (0..104).map(put).collect()
    }

    #[test]
    fn scribes_put_at_once_until_their_budgets_are_spent_and_then_in_turn() {
        assert_eq!(puts(false)[100..], [5003, 5020, 5030, 5040]);
        assert_eq!(puts(true)[100..], [5003, 5015, 5025, 5035]);
    }
}
