//! How long work waits for a core. A thread sleeps, wakes, and sends a task through the queue of tenants' tasks.
//!
//! Whatever keeps cores from the node makes that task late: the node's own load, other programs, a container's quota,
//! or a host that has taken the core. The kernel's counts of waiting miss the last.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_model::Delay;
use parking_lot::Mutex;

use super::latch::Latch;

/// A request wakes about this many threads and tasks on a node, one after another.
const WAKE_UPS: u32 = 10;
const SAMPLES: usize = 20;

#[derive(Default)]
pub(super) struct Cores {
    window: Mutex<Window>,
}

#[derive(Default)]
struct Window {
    samples: [Duration; SAMPLES],
    next: usize,
    /// There is one probe at a time, so that one stall is one sample.
    is_probed: bool,
    last_ended: Option<Instant>,
    latch: Latch,
}

impl Window {
    /// The worst sample is left out, since any machine stalls once in a while.
    fn add(&mut self, late: Duration, now: Instant) {
        self.samples[self.next] = late;
        self.next = (self.next + 1) % SAMPLES;
        let (all, worst) = (self.samples.iter().sum::<Duration>(), self.samples.iter().max());
        let mean = (all - worst.copied().unwrap_or_default()) / (SAMPLES as u32 - 1);
        self.latch.set(mean * WAKE_UPS, now);
    }
}

impl Cores {
    pub fn delay(&self) -> Delay {
        self.window.lock().latch.delay()
    }

    pub fn probe_after(self: &Arc<Self>, sleep: Duration) {
        let due = Instant::now() + sleep;
        std::thread::sleep(sleep);
        if std::mem::replace(&mut self.window.lock().is_probed, true) {
            return;
        }
        let cores = self.clone();
        leasehold_tasks::spawn(async move {
            let (now, mut window) = (Instant::now(), cores.window.lock());
            // The last probe may have ended after this one was due, in the same stall.
            let began = window.last_ended.replace(now).map_or(due, |ended| ended.max(due));
            window.add(now - began, now);
            window.is_probed = false;
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After each of these samples, which are in microseconds and follow a calm.
    fn are_high(samples: impl IntoIterator<Item = u64>) -> Vec<bool> {
        let (mut window, now) = (Window::default(), Instant::now());
        let all = [120; SAMPLES].into_iter().chain(samples).map(|micros| {
            window.add(Duration::from_micros(micros), now);
            window.latch.delay().is_high
        });
        all.collect::<Vec<_>>().split_off(SAMPLES)
    }

    #[test]
    fn one_stall_is_no_delay_and_a_second_is() {
        assert_eq!(are_high([900_000, 120, 120, 30_000]), [false, false, false, true]);
    }

    #[test]
    fn cores_that_are_taken_half_of_the_time_show_within_150_ms() {
        let first = are_high([120, 4000].repeat(10)).iter().position(|is_high| *is_high);
        assert!(first.is_some_and(|beats| beats < 15), "{first:?}");
    }
}
