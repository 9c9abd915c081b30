//! Says that a delay is high at once, and that it is over only when that has lasted.

use std::time::{Duration, Instant};

use leasehold_model::Delay;

const CALM: Duration = Duration::from_secs(1);

#[derive(Default)]
pub(super) struct Latch {
    wait: Duration,
    /// While it is high, when it was last over half of the target.
    high: Option<Instant>,
}

impl Latch {
    pub fn set(&mut self, wait: Duration, now: Instant) {
        let bar = if self.high.is_some() { Delay::TARGET / 2 } else { Delay::TARGET };
        self.high = if wait > bar { Some(now) } else { self.high.filter(|high| now - *high < CALM) };
        self.wait = wait;
    }

    pub fn delay(&self) -> Delay {
        Delay { micros: self.wait.as_micros().try_into().unwrap_or(u32::MAX), is_high: self.high.is_some() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_delay_that_wavers_about_the_target_rises_once_and_falls_once() {
        let (mut latch, start) = (Latch::default(), Instant::now());
        let readings = [(0, 9), (1, 11), (2, 2), (9, 6), (15, 4), (18, 1), (19, 4), (20, 9)];
        let states = readings.map(|(tenths, millis)| {
            latch.set(Duration::from_millis(millis), start + CALM * tenths / 10);
            u8::from(latch.delay().is_high)
        });
        assert_eq!(states, [0, 1, 1, 1, 1, 1, 0, 0]);
    }
}
