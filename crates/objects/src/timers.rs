//! When a process's own timers will wake objects.
//!
//! workerd keeps a timer for each alarm that was set in it, even after the object has left, and makes an
//! instance when the timer fires. The node can't slow that. It can only see it coming.

use std::{
    collections::{BTreeMap, HashMap},
    hash::Hash,
    time::SystemTime,
};

/// workerd keeps an instance for this long, so a nearer alarm needs no new one.
const INSTANCE_KEPT_MS: u64 = 10_000;
/// Long enough for a process to finish its calls and end.
const NOTICE_SECONDS: u64 = 6;

pub fn now_ms() -> u64 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64
}

pub struct Timers<Key> {
    seconds: HashMap<Key, u64>,
    counts: BTreeMap<u64, usize>,
    /// How many of `seconds` have passed.
    stale: usize,
}

impl<Key> Default for Timers<Key> {
    fn default() -> Self {
        Self { seconds: HashMap::new(), counts: BTreeMap::new(), stale: 0 }
    }
}

impl<Key: Eq + Hash> Timers<Key> {
    pub fn set(&mut self, key: Key, at_ms: Option<u64>, now_ms: u64) {
        let second = at_ms.filter(|at_ms| *at_ms > now_ms + INSTANCE_KEPT_MS).map(|at_ms| at_ms / 1000);
        let earlier = match second {
            Some(second) => {
                *self.counts.entry(second).or_default() += 1;
                self.seconds.insert(key, second)
            }
            None => self.seconds.remove(&key),
        };
        if let Some(earlier) = earlier {
            match self.counts.get_mut(&earlier) {
                Some(1) => drop(self.counts.remove(&earlier)),
                Some(count) => *count -= 1,
                None => {}
            }
        }
    }

    /// The most that will fire in any one of the next few seconds.
    pub fn coming_burst(&mut self, now_ms: u64) -> usize {
        let now = now_ms / 1000;
        self.stale += self.counts.extract_if(..now, |_, _| true).map(|(_, count)| count).sum::<usize>();
        if self.stale > self.seconds.len() / 2 {
            self.seconds.retain(|_, second| *second >= now);
            self.stale = 0;
        }
        self.counts.range(now + 1..=now + NOTICE_SECONDS).map(|(_, count)| *count).max().unwrap_or(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_alarms_that_still_stand_and_will_need_an_instance_make_a_burst() {
        let mut timers = Timers::default();
        (0..100).for_each(|key| timers.set(key, Some(60_000), 0));
        (0..10).for_each(|key| timers.set(key, None, 0));
        (10..30).for_each(|key| timers.set(key, Some(90_000), 0));
        (100..200).for_each(|key| timers.set(key, Some(60_000), 51_000));
        assert_eq!([51, 57, 61, 88, 91].map(|second| timers.coming_burst(second * 1000)), [0, 70, 0, 20, 0]);
        assert!(timers.seconds.is_empty() && timers.counts.is_empty());
    }
}
