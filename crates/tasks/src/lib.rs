//! Keeps the steps of a request on one thread, until that thread falls behind.
//!
//! A request passes through up to ten tasks of a few microseconds each. tokio wakes another thread whenever two
//! are ready, and the wake-up and that core's cold caches cost more than the task. So these tasks wait in one
//! queue, which tokio sees as a single task, the *runner*. A further runner starts, up to one a core, only when
//! the task at the head has waited too long. Each ends when it finds the queue empty.
//!
//! The node's own work, such as the log, renewals and hand-overs, has a lane of its own there, and waits for one step of
//! tenants' work however much of that is ready. So a task for each request, call or connection belongs in the other lane.
//!
//! journal/the-path-apart.md and journal/fewer-wake-ups.md have the reasons.

use std::{
    cell::Cell,
    collections::VecDeque,
    sync::OnceLock,
    time::{Duration, Instant},
};

use async_task::Runnable;
use futures::future::BoxFuture;
use parking_lot::{Mutex, MutexGuard};
use tokio::{runtime::Handle, task::coop::consume_budget};

/// Several times what waking a thread costs.
const LONGEST_WAIT: Duration = Duration::from_micros(400);
/// After this many steps of the node's own, one of tenants' goes, so that thousands of restores don't stop all requests.
const MOST_OWN_STEPS: usize = 8;

thread_local! {
    static IS_IN_A_STEP: Cell<bool> = const { Cell::new(false) };
}

static QUEUE: OnceLock<Queue> = OnceLock::new();

/// From now on, [`spawn`] uses one queue on the current runtime. That must be the process's only runtime.
pub fn share_one_queue() {
    QUEUE.get_or_init(|| Queue::new(LONGEST_WAIT));
}

/// Starts a task on a request's path. Without [`share_one_queue`], it is an ordinary one of tokio's.
pub fn spawn(future: impl Future<Output: Send> + Send + 'static) {
    match QUEUE.get() {
        Some(queue) => queue.spawn(future),
        None => drop(tokio::spawn(future)),
    }
}

/// The same for the node's own work, which goes ahead of those.
pub fn spawn_own(future: impl Future<Output: Send> + Send + 'static) {
    match QUEUE.get() {
        Some(queue) => queue.spawn_in(Lane::Own, future),
        None => drop(tokio::spawn(future)),
    }
}

/// [`spawn`], for hyper.
#[derive(Clone, Copy)]
pub struct Executor;

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, future: F) {
        spawn(future);
    }
}

#[derive(Clone, Copy)]
enum Lane {
    Own,
    Tenants,
}

struct Queue {
    runtime: Handle,
    most_runners: usize,
    longest_wait: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// By lane. A task is here at most once.
    ready: [VecDeque<(Runnable, Instant)>; 2],
    own_steps_in_a_row: usize,
    runners: usize,
    /// The runners that have been spawned, and have yet to look for a task.
    starting: usize,
}

impl State {
    fn next(&mut self) -> Option<Runnable> {
        let [own, tenants] = &mut self.ready;
        let is_own = !own.is_empty() && (self.own_steps_in_a_row < MOST_OWN_STEPS || tenants.is_empty());
        self.own_steps_in_a_row = if is_own { self.own_steps_in_a_row.saturating_add(1) } else { 0 };
        if is_own { own } else { tenants }.pop_front().map(|(task, _)| task)
    }

    fn waiting_since(&self) -> Option<Instant> {
        self.ready.iter().filter_map(|lane| Some(lane.front()?.1)).min()
    }
}

impl Queue {
    fn new(longest_wait: Duration) -> Self {
        let runtime = Handle::current();
        Self { most_runners: runtime.metrics().num_workers(), runtime, longest_wait, state: Mutex::default() }
    }

    fn spawn(&'static self, future: impl Future<Output: Send> + Send + 'static) {
        self.spawn_in(Lane::Tenants, future);
    }

    fn spawn_in(&'static self, lane: Lane, future: impl Future<Output: Send> + Send + 'static) {
        // As in tokio, a panic ends only its own task.
        let builder = async_task::Builder::new().propagate_panic(true);
        let (runnable, task) = builder.spawn(|()| future, move |runnable| self.push(lane, runnable));
        task.detach();
        runnable.schedule();
    }

    fn push(&'static self, lane: Lane, task: Runnable) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.ready[lane as usize].push_back((task, now));
        // The node's own work must not wait for another thread, which may be blocked or have no core.
        if matches!(lane, Lane::Own) && state.starting == 0 && !IS_IN_A_STEP.get() {
            return self.add_runner(state);
        }
        self.add_runner_if_behind(state, || now);
    }

    fn add_runner_if_behind(&'static self, state: MutexGuard<State>, now: impl Fn() -> Instant) {
        let (is_first, Some(since)) = (state.runners == 0, state.waiting_since()) else { return };
        if is_first {
            self.add_runner(state);
        } else if state.runners < self.most_runners && now() - since >= self.longest_wait {
            self.add_runner(state);
            // tokio keeps a thread's newest task for that thread, which may be the one that is behind.
            self.runtime.spawn(async {});
        }
    }

    fn add_runner(&'static self, mut state: MutexGuard<State>) {
        if state.runners < self.most_runners {
            (state.runners, state.starting) = (state.runners + 1, state.starting + 1);
            drop(state);
            self.runtime.spawn(self.run());
        }
    }

    fn pop(&'static self, is_start: bool) -> Option<Runnable> {
        let mut state = self.state.lock();
        let task = state.next();
        state.starting -= usize::from(is_start);
        state.runners -= usize::from(task.is_none());
        self.add_runner_if_behind(state, Instant::now);
        task
    }

    fn run(&'static self) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            let mut is_start = true;
            while let Some(task) = self.pop(std::mem::take(&mut is_start)) {
                IS_IN_A_STEP.set(true);
                task.run();
                IS_IN_A_STEP.set(false);
                // This lets timers, sockets and tokio's own tasks have their turns.
                consume_budget().await;
            }
        })
    }
}

#[cfg(test)]
mod tests {
    use std::sync::{
        Arc, Barrier,
        atomic::{AtomicUsize, Ordering::SeqCst},
    };

    use tokio::sync::mpsc;

    use super::*;

    fn queue(longest_wait: Duration) -> &'static Queue {
        Box::leak(Queue::new(longest_wait).into())
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn tasks_that_have_not_waited_long_run_one_at_a_time() {
        let (queue, running) = (queue(Duration::MAX), Arc::new(AtomicUsize::new(0)));
        let (report, mut reports) = mpsc::unbounded_channel();
        for _ in 0..2000 {
            let (running, report) = (running.clone(), report.clone());
            queue.spawn(async move {
                tokio::task::yield_now().await;
                let others = running.fetch_add(1, SeqCst);
                std::thread::yield_now();
                running.fetch_sub(1, SeqCst);
                report.send(others).unwrap();
            });
        }
        for _ in 0..2000 {
            assert_eq!(reports.recv().await, Some(0));
        }
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn tasks_that_have_waited_too_long_get_every_thread() {
        let (queue, all_at_once) = (queue(Duration::ZERO), Arc::new(Barrier::new(4)));
        let (report, mut reports) = mpsc::unbounded_channel();
        queue.spawn(async move {
            for _ in 0..3 {
                let all_at_once = all_at_once.clone();
                queue.spawn(async move { all_at_once.wait() });
            }
            all_at_once.wait();
            report.send(()).unwrap();
        });
        assert_eq!(reports.recv().await, Some(()));
    }

    #[tokio::test]
    async fn a_queue_that_is_never_empty_leaves_other_tasks_their_turns() {
        queue(Duration::MAX).spawn(std::future::poll_fn(|context| {
            context.waker().wake_by_ref();
            std::task::Poll::<()>::Pending
        }));
        assert_eq!(tokio::spawn(async { 1 }).await.unwrap(), 1);
    }

    #[tokio::test]
    async fn the_nodes_own_tasks_go_first_and_leave_tenants_some_turns() {
        let (queue, (report, mut reports)) = (queue(Duration::MAX), mpsc::unbounded_channel());
        for (lane, name, count) in [(Lane::Tenants, 't', 4), (Lane::Own, 'o', 20)] {
            for report in vec![report.clone(); count] {
                queue.spawn_in(lane, async move { report.send(name) });
            }
        }
        drop(report);
        let mut order = String::new();
        while let Some(name) = reports.recv().await {
            order.push(name);
        }
        assert_eq!(order, "ooooooootooooooootoooott");
    }

    #[tokio::test(flavor = "multi_thread", worker_threads = 4)]
    async fn the_nodes_own_task_does_not_wait_for_a_runner_that_is_blocked() {
        let (queue, both) = (queue(Duration::MAX), Arc::new(Barrier::new(2)));
        let ((report, mut reports), other) = (mpsc::unbounded_channel(), both.clone());
        queue.spawn(async move { (report.send("blocked"), other.wait(), report.send("freed")) });
        assert_eq!(reports.recv().await, Some("blocked"));
        queue.spawn_in(Lane::Own, async move { both.wait() });
        assert_eq!(reports.recv().await, Some("freed"));
    }

    #[tokio::test]
    async fn a_panic_ends_only_its_own_task() {
        let (queue, (report, mut reports)) = (queue(Duration::MAX), mpsc::unbounded_channel());
        queue.spawn(async { panic!("on purpose") });
        queue.spawn(async move { report.send(()) });
        assert_eq!(reports.recv().await, Some(()));
    }
}
