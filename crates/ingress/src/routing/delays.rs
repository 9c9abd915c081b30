//! What this node has lately heard of the delays in its region, and which nodes therefore *lag*.
//!
//! A node lags only beside others that are prompt. When most are delayed, none does, and no work moves.

use std::{
    collections::HashMap,
    time::{Duration, Instant},
};

use leasehold_model::{Address, Delay};
use parking_lot::Mutex;

/// After this long a node that lagged is asked again.
pub(super) const MEMORY: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Lag {
    pub wait: Duration,
    pub lasted: Duration,
}

struct Heard {
    wait: Duration,
    at: Instant,
    /// Since when every word of it has been that it is delayed.
    delayed_since: Option<Instant>,
}

/// It has this node's own too.
#[derive(Default)]
pub(super) struct Delays(Mutex<HashMap<Address, Heard>>);

impl Delays {
    pub fn hear(&self, node: &Address, delay: Delay, now: Instant) {
        let is_delayed = delay.is_high && delay.wait() > Delay::TARGET / 2;
        let mut all = self.0.lock();
        let mut heard = Heard { wait: delay.wait(), at: now, delayed_since: is_delayed.then_some(now) };
        match all.get_mut(node) {
            Some(before) => {
                // A node that lags is left alone for as long as that is remembered.
                if is_delayed && now - before.at < 2 * MEMORY {
                    heard.delayed_since = before.delayed_since.or(heard.delayed_since);
                }
                *before = heard;
            }
            None => {
                all.retain(|_, it| now - it.at < 2 * MEMORY);
                all.insert(node.clone(), heard);
            }
        }
    }

    /// The median. Of two, it is the lesser.
    pub fn usual(&self, now: Instant) -> Duration {
        let all = self.0.lock();
        let mut waits = Vec::from_iter(all.values().filter(|it| now - it.at < MEMORY).map(|it| it.wait));
        waits.len().checked_sub(1).map_or(Duration::ZERO, |last| *waits.select_nth_unstable(last / 2).1)
    }

    pub fn is_region_slow(&self, now: Instant) -> bool {
        self.usual(now) > Delay::TARGET
    }

    pub fn lag_of(&self, node: &Address, now: Instant) -> Option<Lag> {
        let lag = {
            let all = self.0.lock();
            let heard = all.get(node).filter(|it| now - it.at < MEMORY)?;
            Lag { wait: heard.wait, lasted: heard.at - heard.delayed_since? }
        };
        let usual = self.usual(now);
        (usual <= Delay::TARGET && lag.wait > 2 * usual).then_some(lag)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delay(millis: u32) -> Delay {
        Delay { micros: millis * 1000, is_high: millis > 10 }
    }

    fn lagging(waits: &[u32]) -> Vec<usize> {
        let (delays, now) = (Delays::default(), Instant::now());
        let node = |index: usize| Address(index.to_string().into());
        waits.iter().enumerate().for_each(|(index, wait)| delays.hear(&node(index), delay(*wait), now));
        (0..waits.len()).filter(|index| delays.lag_of(&node(*index), now).is_some()).collect()
    }

    #[test]
    fn a_node_lags_only_beside_a_region_that_is_prompt() {
        assert_eq!(lagging(&[1, 30, 2, 9, 12]), [1]);
        assert_eq!(lagging(&[1, 30]), [1]);
        assert_eq!(lagging(&[30]), [0; 0], "it has heard of nobody else");
        assert_eq!(lagging(&[1, 500, 12, 15, 20]), [0; 0], "the region is slow");
    }

    #[test]
    fn a_lag_lasts_until_a_word_of_calm_and_is_soon_forgotten() {
        let (delays, start) = (Delays::default(), Instant::now());
        let (slow, prompt) = (Address::from("slow"), Address::from("prompt"));
        let lasted =
            [(0, Some(30)), (900, None), (1100, None), (1200, Some(30)), (1300, Some(1)), (1400, Some(30))]
                .map(|(millis, wait)| {
                    let now = start + Duration::from_millis(millis);
                    delays.hear(&prompt, delay(1), now);
                    wait.into_iter().for_each(|wait| delays.hear(&slow, delay(wait), now));
                    delays.lag_of(&slow, now).map(|lag| lag.lasted.as_millis())
                });
        assert_eq!(lasted, [Some(0), Some(0), None, Some(1200), None, Some(0)]);
    }
}
