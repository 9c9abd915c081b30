//! A process's calls that are waiting for their objects, and whether there are more than those can soon serve.
//!
//! Their number alone doesn't tell. A failover holds many for seconds, and an outage of the store until they fail. So the
//! judgement is made whenever a call is answered, from how long it waited and how many came behind it. A crowd can be
//! quicker than its first answer, so the calls of the last second are bounded too.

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
const LEAST_KEPT: Duration = Duration::from_secs(2);
/// For so many ticks, the present one included, a call counts with no judgement.
const YOUNG_TICKS: usize = 4;
const TICK: Duration = Duration::from_millis(250);
/// Nothing is known of what these cost, so they are few.
const MOST_YOUNG: u64 = 256;

#[derive(Clone)]
pub struct Arrears(Arc<Mutex<Counts>>);

struct Counts {
    began: Instant,
    arrived: u64,
    left: u64,
    /// A ring of the last ticks, each with how many of its calls still wait.
    young: [(usize, u64); YOUNG_TICKS],
    /// How many may wait, and until when that holds.
    most: Option<(u64, Instant)>,
}

impl Counts {
    fn tick(&self, at: Instant) -> usize {
        (at - self.began).div_duration_f64(TICK) as usize
    }

    /// How many calls of that moment's tick still wait, unless a later tick has its place.
    fn young(&mut self, at: Instant) -> Option<&mut u64> {
        let tick = self.tick(at);
        let place = &mut self.young[tick % YOUNG_TICKS];
        if place.0 < tick {
            *place = (tick, 0);
        }
        (place.0 == tick).then_some(&mut place.1)
    }
}

/// One call, until its wait ends or it fails.
pub struct Waiting {
    arrears: Arrears,
    since: Instant,
    arrived_before: u64,
    left_before: u64,
}

/// What one call's wait says of how many may wait. It counts for nothing until it is confirmed.
pub struct Pace {
    arrears: Arrears,
    most: u64,
    kept: Duration,
}

impl Default for Arrears {
    fn default() -> Self {
        let began = Instant::now();
        Self(Arc::new(Mutex::new(Counts { began, arrived: 0, left: 0, young: <_>::default(), most: None })))
    }
}

impl Arrears {
    pub fn add(&self) -> Waiting {
        let (since, mut counts) = (Instant::now(), self.0.lock());
        counts.arrived += 1;
        counts.young(since).into_iter().for_each(|calls| *calls += 1);
        Waiting { arrears: self.clone(), since, arrived_before: counts.arrived, left_before: counts.left }
    }

    pub(crate) fn arrived(&self) -> u64 {
        self.0.lock().arrived
    }

    /// How many more are waiting than should.
    pub(crate) fn excess(&self) -> u64 {
        let (now, counts) = (Instant::now(), self.0.lock());
        if let Some((most, _)) = counts.most.filter(|(_, until)| now < *until) {
            return (counts.arrived - counts.left).saturating_sub(most);
        }
        let young = counts.young.iter().filter(|(tick, _)| counts.tick(now) < tick + YOUNG_TICKS);
        young.map(|(_, calls)| calls).sum::<u64>().saturating_sub(MOST_YOUNG)
    }
}

impl Waiting {
    /// Gives nothing unless a queue has formed behind the call.
    pub fn end(self) -> Option<Pace> {
        let waited = Some(self.since.elapsed()).filter(|waited| *waited >= LEAST_WAIT)?;
        let counts = self.arrears.0.lock();
        let waiting = counts.arrived - counts.left - 1;
        let served = (counts.left + 1 - self.left_before).min(waiting) as f64;
        let behind = (counts.arrived - self.arrived_before).min(waiting);
        drop(counts);
        let most = ((served * HORIZON.div_duration_f64(waited)) as u64).clamp(LEAST_WAITING, MOST_WAITING);
        let kept = waited.clamp(LEAST_KEPT, HORIZON);
        (behind > most / 2).then(|| Pace { arrears: self.arrears.clone(), most, kept })
    }
}

impl Drop for Waiting {
    fn drop(&mut self) {
        let mut counts = self.arrears.0.lock();
        counts.left += 1;
        counts.young(self.since).into_iter().for_each(|calls| *calls -= 1);
    }
}

impl Pace {
    /// Its call has been answered. In an outage calls also start, as earlier ones fail, and nothing is served.
    pub fn confirm(self) {
        self.arrears.0.lock().most = Some((self.most, Instant::now() + self.kept));
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use tokio::time::advance;

    use super::*;

    const STEP: Duration = Duration::from_millis(10);

    fn answer(call: Option<Waiting>) {
        call.and_then(Waiting::end).into_iter().for_each(Pace::confirm);
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_object_is_left_no_more_than_it_serves_in_time() {
        let (arrears, mut queue) = (Arrears::default(), VecDeque::new());
        for step in 1..=6000 {
            queue.extend((arrears.excess() == 0).then(|| arrears.add()));
            advance(STEP).await;
            if step % 10 == 0 {
                let waited = queue.front().expect("the object is kept busy").since.elapsed();
                assert!(waited < 2 * HORIZON, "{waited:?}");
                answer(queue.pop_front());
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_bounded_before_its_first_answer() {
        let (arrears, mut queue) = (Arrears::default(), Vec::new());
        for _ in 0..90 {
            queue.extend((0..50).filter(|_| arrears.excess() == 0).map(|_| arrears.add()));
            advance(STEP).await;
        }
        assert_eq!(queue.len() as u64, MOST_YOUNG + 1);
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_a_failover_holds_are_no_excess() {
        let (arrears, mut held, mut served) = (Arrears::default(), Vec::new(), VecDeque::new());
        for _ in 0..1500 {
            held.push(arrears.add());
            served.push_back(arrears.add());
            advance(STEP).await;
            answer(served.pop_front_if(|call| call.since.elapsed() > 2 * LEAST_WAIT));
            assert_eq!(arrears.excess(), 0);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn calls_that_an_outage_fails_are_no_excess() {
        let (arrears, mut queue) = (Arrears::default(), VecDeque::new());
        for _ in 0..9000 {
            queue.push_back(arrears.add());
            advance(STEP).await;
            queue.pop_front_if(|call| call.since.elapsed() > Duration::from_secs(30)).and_then(Waiting::end);
            assert_eq!(arrears.excess(), 0);
        }
    }
}
