//! Keeps the steps of a request on one thread, until that thread falls behind.
//!
//! A request passes through up to ten tasks of a few microseconds each. tokio wakes another thread whenever two
//! are ready, and the wake-up and that core's cold caches cost more than the task. So these tasks wait in one
//! queue, which tokio sees as a single task, the *runner*. A further runner starts, up to one a core, only when
//! the task at the head has waited too long. Each ends when it finds the queue empty.
//!
//! That also keeps tenants' work behind the node's own. Renewals, pings, the log and hand-overs are tokio's tasks, and wait
//! for one turn of a runner however long this queue is. So a task for each request, call or connection belongs here.
//!
//! journal/the-path-apart.md has the reasons.

use std::{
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

/// [`spawn`], for hyper.
#[derive(Clone, Copy)]
pub struct Executor;

impl<F: Future<Output: Send> + Send + 'static> hyper::rt::Executor<F> for Executor {
    fn execute(&self, future: F) {
        spawn(future);
    }
}

struct Queue {
    runtime: Handle,
    most_runners: usize,
    longest_wait: Duration,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// A task is here at most once.
    ready: VecDeque<(Runnable, Instant)>,
    runners: usize,
}

impl Queue {
    fn new(longest_wait: Duration) -> Self {
        let runtime = Handle::current();
        Self { most_runners: runtime.metrics().num_workers(), runtime, longest_wait, state: Mutex::default() }
    }

    fn spawn(&'static self, future: impl Future<Output: Send> + Send + 'static) {
        let (runnable, task) = async_task::spawn(future, |runnable| self.push(runnable));
        task.detach();
        runnable.schedule();
    }

    fn push(&'static self, task: Runnable) {
        let (now, mut state) = (Instant::now(), self.state.lock());
        state.ready.push_back((task, now));
        self.add_runner_if_needed(state, || now);
    }

    fn add_runner_if_needed(&'static self, mut state: MutexGuard<State>, now: impl Fn() -> Instant) {
        let (is_first, Some((_, since))) = (state.runners == 0, state.ready.front()) else { return };
        if is_first || state.runners < self.most_runners && now() - *since >= self.longest_wait {
            state.runners += 1;
            drop(state);
            self.runtime.spawn(self.run());
            if !is_first {
                // tokio keeps a thread's newest task for that thread, which may be the one that is behind.
                self.runtime.spawn(async {});
            }
        }
    }

    fn pop(&'static self) -> Option<Runnable> {
        let mut state = self.state.lock();
        let task = state.ready.pop_front().map(|(task, _)| task);
        state.runners -= usize::from(task.is_none());
        self.add_runner_if_needed(state, Instant::now);
        task
    }

    fn run(&'static self) -> BoxFuture<'static, ()> {
        Box::pin(async move {
            while let Some(task) = self.pop() {
                task.run();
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
}
