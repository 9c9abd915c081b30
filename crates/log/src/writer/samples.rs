//! How long the latest requests of one kind took.

use std::{collections::VecDeque, time::Duration};

#[derive(Default)]
pub(super) struct Samples<const MOST: usize> {
    /// Oldest first.
    latest: VecDeque<Duration>,
    pub median: Duration,
    pub p90: Duration,
}

impl<const MOST: usize> Samples<MOST> {
    pub fn push(&mut self, took: Duration) {
        if self.latest.len() == MOST {
            self.latest.pop_front();
        }
        self.latest.push_back(took);
        let mut sorted = Vec::from_iter(self.latest.iter().copied());
        sorted.sort_unstable();
        (self.median, self.p90) = (sorted[sorted.len() / 2], sorted[sorted.len() * 9 / 10]);
    }

    pub fn count(&self) -> usize {
        self.latest.len()
    }

    fn last(&self) -> Duration {
        self.latest.back().copied().unwrap_or_default()
    }

    /// One quick request shows that a slow spell is over.
    pub fn at_best(&self) -> Duration {
        self.median.min(self.last())
    }

    /// One slow request may show that one has begun.
    pub fn at_worst(&self) -> Duration {
        self.median.max(self.last())
    }
}
