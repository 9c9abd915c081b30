//! A request's id. It begins with its minute, so a search knows where to look, and the rest is random.

use std::{fmt, ops::RangeInclusive, str::FromStr};

use serde::{Deserialize, Serialize};

const MINUTE_MS: u64 = 60_000;
const RANDOM_BITS: u32 = 48;
const RANDOM: u64 = (1 << RANDOM_BITS) - 1;
/// For clocks that differ.
const SLACK_MINUTES: u64 = 5;
/// Twice the longest that a handler may take.
const LASTING_MINUTES: u64 = 30;

/// `glue/calls/logs.js` makes them too, for events that are not requests.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Ray(u64);

impl Ray {
    pub fn new(now_ms: u64, random: u64) -> Self {
        Self((now_ms / MINUTE_MS) << RANDOM_BITS | random & RANDOM)
    }

    /// Every node gives the same answer, so a request is kept whole or not at all.
    pub(crate) fn is_within(self, share: f64) -> bool {
        ((self.0 & RANDOM) as f64) < share * (RANDOM + 1) as f64
    }

    /// When its entries were made.
    pub(crate) fn period_ms(self, now_ms: u64) -> RangeInclusive<u64> {
        let latest = now_ms / MINUTE_MS + SLACK_MINUTES;
        let age = (latest as u16).wrapping_sub((self.0 >> RANDOM_BITS) as u16);
        let minute = latest.saturating_sub(age.into());
        minute.saturating_sub(SLACK_MINUTES) * MINUTE_MS..=(minute + LASTING_MINUTES) * MINUTE_MS
    }
}

impl fmt::Display for Ray {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

impl FromStr for Ray {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let digits = Some(text.trim()).filter(|it| it.len() == 16 && !it.starts_with('+'));
        (digits.and_then(|it| u64::from_str_radix(it, 16).ok()).map(Self))
            .ok_or("a ray is the 16 hexadecimal digits of a response's CF-Ray")
    }
}

impl From<Ray> for u64 {
    fn from(ray: Ray) -> Self {
        ray.0
    }
}

impl From<Ray> for String {
    fn from(ray: Ray) -> Self {
        ray.to_string()
    }
}

impl TryFrom<String> for Ray {
    type Error = &'static str;

    fn try_from(text: String) -> Result<Self, Self::Error> {
        text.parse()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_ray_tells_its_time_for_as_long_as_entries_are_kept() {
        let days_ms = u64::from(crate::MOST_DAYS) * 1440 * MINUTE_MS;
        for made_ms in (1_800_000_000_000..).step_by(987_654_321).take(20) {
            let ray: Ray = Ray::new(made_ms, u64::MAX).to_string().to_uppercase().parse().unwrap();
            for now_ms in [made_ms - MINUTE_MS, made_ms, made_ms + days_ms] {
                assert!(ray.period_ms(now_ms).contains(&made_ms));
            }
            assert!(ray.is_within(1.0) && !ray.is_within(0.99) && !Ray::new(made_ms, 0).is_within(0.0));
        }
    }
}
