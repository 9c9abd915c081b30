//! The queue of one object that has a crowd. It sheds what the object can't serve, and sends its callers to the process's
//! [`Pace`] a batch at a time, so that they take turns there with those of other objects. Kinds of call take turns here,
//! so a rare one passes a common one's crowd.

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use leasehold_turns::{Kind, Queue, SHORT_WAIT};
use parking_lot::Mutex;
use tokio::time::Instant;

use crate::{
    Caller,
    pace::{Crowd, FIRST_BATCH, Pace},
};

/// A burst of calls is served whole while their callers stay. This is in the process's CPU time, since
/// one that only lacks a core is not overloaded by its calls.
const LONGEST_WAIT: Duration = Duration::from_secs(15);

/// Each kind of caller has a line of its own, so neither waits behind the other.
pub struct CallQueue {
    from_outside: Line,
    from_objects: Line,
}

struct Line {
    pace: Arc<Pace>,
    /// A turn is leave to wait at the pace. A call gets to use one only when its task next runs, which on a busy node takes
    /// milliseconds. So there are enough to fill a batch in one go.
    turns: Queue<(), Kind>,
    /// Each call that is waiting holds it.
    crowd: Mutex<Weak<Crowd>>,
}

impl Line {
    fn new(pace: Arc<Pace>) -> Self {
        Self { pace, turns: Queue::new(FIRST_BATCH), crowd: Mutex::default() }
    }

    fn join(&self) -> Arc<Crowd> {
        let mut known = self.crowd.lock();
        known.upgrade().unwrap_or_else(|| {
            let crowd = Arc::new(self.pace.add_crowd());
            *known = Arc::downgrade(&crowd);
            crowd
        })
    }
}

impl CallQueue {
    pub fn new(pace_of_process: &Arc<Pace>) -> Self {
        Self {
            from_outside: Line::new(pace_of_process.clone()),
            from_objects: Line::new(Pace::new(Caller::Object)),
        }
    }

    /// Waits for a call's turn, and then for its `pass` from the pace that it is given. `None` if it must not start.
    ///
    /// That is also given how many calls have no turn. A process that they wait for doesn't keep up, however soon it starts the rest.
    pub async fn admit<'a, F: Future>(
        &'a self,
        (caller, kind): (Caller, Kind),
        pass: impl FnOnce(&'a Arc<Pace>, usize) -> F,
        has_left: impl Fn() -> bool,
        cpu_time: impl Fn() -> Duration,
    ) -> Option<F::Output> {
        let (arrived, cpu_before) = (Instant::now(), cpu_time());
        // Only outside callers show how patient callers are. Objects also leave in crowds when their process ends.
        let is_too_late = |waited| {
            caller == Caller::Outside && has_left()
                || waited > LONGEST_WAIT && cpu_time().saturating_sub(cpu_before) > LONGEST_WAIT
        };
        let line = if caller == Caller::Outside { &self.from_outside } else { &self.from_objects };
        let crowd = line.join();
        let mut turn = line.turns.enter(((), kind), usize::MAX, is_too_late).await?;
        let pass = pass(&line.pace, Arc::strong_count(&crowd).saturating_sub(line.turns.running())).await;
        let waited = arrived.elapsed();
        let starts = waited <= SHORT_WAIT || !(has_left() || is_too_late(waited));
        line.turns.set_turns(crowd.share());
        turn.step_aside();
        starts.then_some(pass)
    }
}

#[cfg(test)]
mod tests {
    use futures::future::join_all;
    use tokio::time::{sleep, sleep_until};

    use super::*;
    use crate::pace::tests::Model;

    fn outside() -> (Caller, Kind) {
        (Caller::Outside, Kind::of_method("read"))
    }

    /// Calls of 10 ms arrive `gap` apart. Gives how many were started, and how many of those finished in time.
    async fn served(calls: u32, gap: Duration, patience: Duration) -> (usize, usize) {
        let (pace, process) = (Pace::new(Caller::Outside), Model::new());
        let queue = CallQueue::new(&pace);
        let call = async |number| {
            sleep(gap * number).await;
            let deadline = Instant::now() + patience;
            let pass = async { pace.pass(process.unstarted()).await };
            let has_left = || Instant::now() > deadline;
            let pass = queue.admit(outside(), |_, _| pass, has_left, || process.cpu_time()).await?;
            Some(process.send(pass, Duration::from_millis(10)) <= deadline)
        };
        let started = Vec::from_iter(join_all((0..calls).map(call)).await.into_iter().flatten());
        (started.len(), started.iter().filter(|is_in_time| **is_in_time).count())
    }

    /// The pass of the call with this number, if each batch takes `time`.
    fn in_batches(number: usize, time: Duration) -> impl Future<Output = ()> {
        sleep_until(Instant::now() + time * (number / FIRST_BATCH) as u32)
    }

    #[tokio::test(start_paused = true)]
    async fn a_crowd_is_served_no_more_slowly_than_an_object_just_short_of_one() {
        let (pace, process) = (Pace::new(Caller::Outside), Model::new());
        let queue = CallQueue::new(&pace);
        let ends = Instant::now() + Duration::from_secs(60);
        let client = async |is_in_crowd| {
            let mut calls = 0;
            while Instant::now() < ends {
                let pass = async { pace.pass(process.unstarted()).await };
                let pass = match is_in_crowd {
                    true => queue.admit(outside(), |_, _| pass, || false, Duration::default).await.unwrap(),
                    false => pass.await,
                };
                sleep_until(process.send(pass, Duration::from_millis(30))).await;
                calls += 1;
            }
            calls
        };
        // The first 70 are those of ten other objects.
        let calls: Vec<u32> = join_all((0..100).map(|number| client(number >= 70))).await;
        let (of_others, of_crowd) = (calls[..70].iter().sum::<u32>(), calls[70..].iter().sum::<u32>());
        assert!(of_crowd >= of_others / 10, "{of_crowd} against {of_others}");
    }

    /// Each call's task runs 2 ms after it has its turn, as on a busy node.
    #[tokio::test(start_paused = true)]
    async fn a_crowd_keeps_its_process_busy_and_a_rare_kind_of_call_passes_it() {
        let (pace, process, ms) = (Pace::new(Caller::Outside), Model::new(), Duration::from_millis(1));
        let (queue, began) = (CallQueue::new(&pace), Instant::now());
        let call = async |method, after| {
            sleep(after).await;
            let pass = async |pace, waiting| {
                sleep(ms * 2).await;
                Pace::pass(pace, process.unstarted() + waiting).await
            };
            let pass =
                queue.admit((Caller::Outside, Kind::of_method(method)), pass, || false, Duration::default);
            process.send(pass.await.unwrap(), ms / 10) - began - after
        };
        let reads = join_all((0..8000).map(|_| call("read", Duration::ZERO)));
        let (reads, hold) = futures::join!(reads, call("hold", ms * 300));
        let last = reads.into_iter().max().unwrap();
        assert!(last < ms * 900 && hold < ms * 70, "{last:?}, {hold:?}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_burst_is_served_whole_while_its_callers_stay() {
        assert_eq!(served(1000, Duration::ZERO, Duration::from_secs(60)).await, (1000, 1000));
    }

    #[tokio::test(start_paused = true)]
    async fn objects_that_are_reset_do_not_cut_the_wait_of_those_behind_them() {
        let queue = CallQueue::new(&Pace::new(Caller::Outside));
        let call = |number| {
            let pass = in_batches(number, SHORT_WAIT * 2);
            queue.admit(
                (Caller::Object, Kind::default()),
                |_, _| pass,
                move || number < 100,
                Duration::default,
            )
        };
        let started = Vec::from_iter(join_all((0..120).map(call)).await.iter().map(Option::is_some));
        assert_eq!(started, [&[true; FIRST_BATCH][..], &[false; 100 - FIRST_BATCH], &[true; 20]].concat());
    }

    #[tokio::test(start_paused = true)]
    async fn a_patient_crowd_is_served_whole_just_after_one_that_left() {
        let queue = CallQueue::new(&Pace::new(Caller::Outside));
        for have_left in [true, false] {
            let call = |number| {
                let pass = in_batches(number, SHORT_WAIT * 2);
                queue.admit(outside(), |_, _| pass, move || have_left, Duration::default)
            };
            let started = join_all((0..40).map(call)).await;
            assert_eq!(started.iter().any(Option::is_none), have_left);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_wait_is_refused_only_if_the_process_spent_it_working() {
        for (cpu_share, is_started) in [(0.1, true), (1.0, false)] {
            let (queue, start) = (CallQueue::new(&Pace::new(Caller::Outside)), Instant::now());
            let cpu_time = || start.elapsed().mul_f64(cpu_share);
            let call = |number| {
                queue.admit(outside(), move |_, _| in_batches(number, LONGEST_WAIT * 2), || false, cpu_time)
            };
            assert_eq!(join_all((0..=FIRST_BATCH).map(call)).await[FIRST_BATCH].is_some(), is_started);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn impatient_callers_get_nearly_all_that_the_object_can_do() {
        let (started, in_time) = served(10_000, Duration::from_millis(2), Duration::from_secs(2)).await;
        assert!(in_time >= 1950 && started < in_time + 50, "{in_time} of {started}");
    }

    #[tokio::test(start_paused = true)]
    async fn a_call_from_an_object_waits_for_none_from_outside() {
        let (queue, start) = (CallQueue::new(&Pace::new(Caller::Outside)), Instant::now());
        let from_outside = |_| queue.admit(outside(), |_, _| sleep(SHORT_WAIT), || false, Duration::default);
        let from_object = async {
            assert!(
                queue
                    .admit((Caller::Object, Kind::default()), |_, _| async {}, || false, Duration::default)
                    .await
                    .is_some()
            );
            start.elapsed()
        };
        assert_eq!(futures::join!(join_all((0..20).map(from_outside)), from_object).1, Duration::ZERO);
    }
}
