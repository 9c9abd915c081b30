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
