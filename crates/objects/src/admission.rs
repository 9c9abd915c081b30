//! Bounds the calls that one object has in flight or waiting.
//!
//! A burst is queued, as on Cloudflare. A queue that stays long is overload, and then calls are
//! refused at once, which keeps the wait of those that are admitted short.

use std::time::{Duration, Instant};

const STANDING_LIMIT: usize = 1024;
const BURST_LIMIT: usize = 8192;
const BURST_TIME: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Admission {
    calls: usize,
    /// When the queue became long. It stops being so once it has halved.
    long_since: Option<Instant>,
}

impl Admission {
    pub fn admit(&mut self, now: impl FnOnce() -> Instant) -> bool {
        if self.calls >= STANDING_LIMIT {
            let now = now();
            if self.calls >= BURST_LIMIT || now - *self.long_since.get_or_insert(now) > BURST_TIME {
                return false;
            }
        }
        self.calls += 1;
        true
    }

    pub fn finish(&mut self) {
        self.calls -= 1;
        if self.calls <= STANDING_LIMIT / 2 {
            self.long_since = None;
        }
    }

    pub fn len(&self) -> usize {
        self.calls
    }

    pub fn is_empty(&self) -> bool {
        self.calls == 0
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn fill(admission: &mut Admission, now: Instant) -> usize {
        std::iter::from_fn(|| admission.admit(|| now).then_some(())).count()
    }

    #[test]
    fn a_burst_is_queued_but_lasting_overload_is_not() {
        let (mut admission, start) = (Admission::default(), Instant::now());
        assert_eq!(fill(&mut admission, start), BURST_LIMIT);

        let later = start + BURST_TIME * 2;
        (0..BURST_LIMIT - STANDING_LIMIT + 10).for_each(|_| admission.finish());
        assert_eq!(fill(&mut admission, later), 10);

        (0..STANDING_LIMIT).for_each(|_| admission.finish());
        assert_eq!(fill(&mut admission, later), BURST_LIMIT);
    }
}
