//! A process's calls that are waiting for their objects, and whether there are more than those can soon serve.
//!
//! Their number alone doesn't tell. A failover holds many for seconds, and then serves them at once. So the judgement is made
//! whenever a call's wait ends, from how long that was and how many came behind it.

use std::{sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::time::Instant;

/// The work that may wait. An object refuses a call after 15 s, and `waitUntil` has 30.
const HORIZON: Duration = Duration::from_secs(5);
const LEAST_WAITING: u64 = 32;
/// Enough to keep an owner busy. Each takes tens of kilobytes in its caller.
const MOST_WAITING: u64 = 768;
/// A shorter wait says nothing of the pace.
const LEAST_WAIT: Duration = Duration::from_millis(50);
/// A judgement holds for as long as its call had waited, and at least for this.
const LEAST_KEPT: Duration = Duration::from_secs(1);

#[derive(Clone, Default)]
pub struct Arrears(Arc<Mutex<Counts>>);

#[derive(Default)]
struct Counts {
    arrived: u64,
    left: u64,
    /// How many may wait, and until when that holds.
    most: Option<(u64, Instant)>,
}

/// One call. Drop it when its wait ends.
pub struct Waiting {
    arrears: Arrears,
    since: Instant,
    arrived_before: u64,
    left_before: u64,
}

impl Arrears {
    pub fn add(&self) -> Waiting {
        let (since, mut counts) = (Instant::now(), self.0.lock());
        counts.arrived += 1;
        Waiting { arrears: self.clone(), since, arrived_before: counts.arrived, left_before: counts.left }
    }

    /// How many more are waiting than should.
    pub(crate) fn excess(&self) -> u64 {
        let counts = self.0.lock();
        let most = counts.most.filter(|(_, until)| Instant::now() < *until);
        most.map_or(0, |(most, _)| (counts.arrived - counts.left).saturating_sub(most))
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let (now, mut counts) = (Instant::now(), self.arrears.0.lock());
        counts.left += 1;
        let (waited, waiting) = (now - self.since, counts.arrived - counts.left);
        if waited >= LEAST_WAIT {
            let served = (counts.left - self.left_before).min(waiting) as f64;
            let most =
                ((served * HORIZON.div_duration_f64(waited)) as u64).clamp(LEAST_WAITING, MOST_WAITING);
            if (counts.arrived - self.arrived_before).min(waiting) > most / 2 {
                counts.most = Some((most, now + waited.clamp(LEAST_KEPT, HORIZON)));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tokio::time::advance;

    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    #[tokio::test(start_paused = true)]
    async fn a_slow_object_is_left_no_more_than_it_serves_in_time() {
        let (arrears, mut queue) = (Arrears::default(), VecDeque::new());
        for step in 1..=6000 {
            queue.extend((arrears.excess() == 0).then(|| arrears.add()));
            advance(STEP).await;
            if step % 10 == 0 {
                let waited = queue.pop_front().expect("the object is kept busy").since.elapsed();
                assert!(waited < 2 * HORIZON, "{waited:?}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_a_failover_holds_are_no_excess() {
        let (arrears, mut held, mut served) = (Arrears::default(), Vec::new(), VecDeque::new());
        for _ in 0..1500 {
            held.push(arrears.add());
            served.push_back(arrears.add());
            advance(STEP).await;
            served.pop_front_if(|call| call.since.elapsed() > 2 * LEAST_WAIT);
            assert_eq!(arrears.excess(), 0);
        }
    }
}
