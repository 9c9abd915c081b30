//! Keeps a busy object's queue in the node, where a call can still be dropped.
//!
//! A process starts its calls in order and drops none. So a long queue there holds up its other objects,
//! and goes on being served after the callers have left. An object is therefore given a batch of calls at a
//! time, and the next once the process has answered a ping that followed them. That shows only that they
//! have *started*: calls that wait for the store, a timer or each other never keep another out.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use leasehold_turns::{Queue, SHORT_WAIT, Turn};
use tokio::time::Instant;

use crate::Caller;

/// A call with fewer ahead of it than this goes straight on.
pub const LEAST_BATCH: usize = 8;
const MOST_BATCH: usize = 128;
/// About how long a batch should keep the process's other objects waiting. It is in the process's CPU time, since on a
/// full node a ping is slow whatever went before it.
const BATCH_TIME: Duration = Duration::from_millis(30);
/// A burst of calls is served whole while their callers stay. This is in the process's CPU time, since
/// one that only lacks a core is not overloaded by its calls.
const LONGEST_WAIT: Duration = Duration::from_secs(15);
const MOST_IN_FLIGHT: usize = 1024;

/// A call's part of the number that its object may have in flight.
pub type Flight = Turn<(), Caller>;

/// The queue has one turn, and only the call that has it reads the counts.
pub struct Pace {
    queue: Queue<(), Caller>,
    batch: AtomicUsize,
    given: AtomicUsize,
}

impl Default for Pace {
    fn default() -> Self {
        Self { queue: Queue::new(1), batch: LEAST_BATCH.into(), given: 0.into() }
    }
}

impl Pace {
    /// The object has no call in flight. Its next crowd owes nothing to the cost of the last one's calls.
    pub fn catch_up(&self) {
        self.batch.store(LEAST_BATCH, Relaxed);
        self.given.store(0, Relaxed);
    }

    /// Waits for a call's turn. `None` if it must not start.
    pub async fn admit(
        &self,
        caller: Caller,
        ping: impl Future<Output = ()>,
        has_left: impl Fn() -> bool,
        cpu_time: impl Fn() -> Duration,
    ) -> Option<Flight> {
        let (arrived, cpu_before) = (Instant::now(), cpu_time());
        // Only outside callers show how patient callers are. Objects also leave in crowds when their process ends.
        let is_too_late = |waited| {
            caller == Caller::Outside && has_left()
                || waited > LONGEST_WAIT && cpu_time().saturating_sub(cpu_before) > LONGEST_WAIT
        };
        let mut turn = self.queue.enter(((), caller), MOST_IN_FLIGHT, is_too_late).await?;
        let batch = self.batch.load(Relaxed);
        if self.given.load(Relaxed) >= batch {
            let cpu_at_ping = cpu_time();
            ping.await;
            let scale = BATCH_TIME.div_duration_f64(cpu_time().saturating_sub(cpu_at_ping)).min(2.0);
            self.batch.store(((batch as f64 * scale) as usize).clamp(LEAST_BATCH, MOST_BATCH), Relaxed);
            self.given.store(0, Relaxed);
        }
        let waited = arrived.elapsed();
        let starts = waited <= SHORT_WAIT || !(has_left() || is_too_late(waited));
        self.given.fetch_add(starts.into(), Relaxed);
        turn.step_aside();
        starts.then_some(turn)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    /// Calls of 10 ms arrive `gap` apart. Gives how many were started, and how many of those finished in time.
    async fn served(calls: u32, gap: Duration, patience: Duration) -> (usize, usize) {
        let (pace, clear_at) = (Pace::default(), parking_lot::Mutex::new(Instant::now()));
        let began = Instant::now();
        let call = async |number| {
            sleep(gap * number).await;
            let deadline = Instant::now() + patience;
            let backlog_end = || *clear_at.lock();
            let ping = async { sleep_until(backlog_end()).await };
            pace.admit(Caller::Outside, ping, || Instant::now() > deadline, || began.elapsed()).await.map(
                |_| {
                    let mut clear_at = clear_at.lock();
                    *clear_at = Instant::now().max(*clear_at) + Duration::from_millis(10);
                    *clear_at <= deadline
                },
            )
        };
        let started = Vec::from_iter(join_all((0..calls).map(call)).await.into_iter().flatten());
        (started.len(), started.iter().filter(|is_in_time| **is_in_time).count())
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_served_whole_while_its_callers_stay() {
        assert_eq!(served(1000, Duration::ZERO, Duration::from_secs(60)).await, (1000, 1000));
    }

    #[tokio::test(start_paused = true)]
    async fn objects_that_are_reset_do_not_cut_the_wait_of_those_behind_them() {
        let pace = Pace::default();
        let call = |number| {
            pace.admit(Caller::Object, sleep(SHORT_WAIT * 2), move || number < 100, Duration::default)
        };
        let started = Vec::from_iter(join_all((0..120).map(call)).await.iter().map(Option::is_some));
        assert_eq!(started, [&[true; LEAST_BATCH][..], &[false; 100 - LEAST_BATCH], &[true; 20]].concat());
    }

    #[tokio::test(start_paused = true)]
    async fn a_patient_crowd_is_served_whole_just_after_one_that_left() {
        let pace = Pace::default();
        for have_left in [true, false] {
            let call =
                |_| pace.admit(Caller::Outside, sleep(SHORT_WAIT * 2), move || have_left, Duration::default);
            let started = join_all((0..40).map(call)).await;
            assert_eq!(started.iter().any(Option::is_none), have_left);
            pace.catch_up();
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_wait_is_refused_only_if_the_process_spent_it_working() {
        for (cpu_share, is_started) in [(0.1, true), (1.0, false)] {
            let (pace, start) = (Pace::default(), Instant::now());
            let cpu_time = || start.elapsed().mul_f64(cpu_share);
            let call = |_| pace.admit(Caller::Outside, sleep(LONGEST_WAIT * 2), || false, cpu_time);
            assert_eq!(join_all((0..=LEAST_BATCH).map(call)).await[LEAST_BATCH].is_some(), is_started);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn impatient_callers_get_nearly_all_that_the_object_can_do() {
        let (started, in_time) = served(10_000, Duration::from_millis(2), Duration::from_secs(2)).await;
        assert!(in_time >= 1950 && started < in_time + 50, "{in_time} of {started}");
    }
}
