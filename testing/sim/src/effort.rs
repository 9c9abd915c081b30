//! The real CPU time that a process's steps take. It is only reported: simulated time doesn't depend on it.

use std::{collections::BTreeMap, fmt, time::Duration};

use rustix::time::{ClockId, clock_gettime};

pub(crate) fn cpu_time() -> Duration {
    clock_gettime(ClockId::ThreadCPUTime).try_into().expect("CPU time is positive")
}

#[derive(Default)]
pub struct Effort {
    /// For each simulated second.
    seconds: BTreeMap<u64, Duration>,
    longest_step: Duration,
}

impl Effort {
    pub(crate) fn add(&mut self, now: Duration, step: Duration) {
        *self.seconds.entry(now.as_secs()).or_default() += step;
        self.longest_step = self.longest_step.max(step);
    }
}

impl fmt::Display for Effort {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (all, step) = (self.seconds.values().sum::<Duration>(), self.longest_step);
        let busiest = self.seconds.values().copied().max().unwrap_or_default();
        write!(f, "{all:.1?} in all, {busiest:.1?} in its busiest second, and {step:.1?} in its longest step")
    }
}
