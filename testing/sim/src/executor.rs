//! Runs every process's tasks on one thread, in an order that the seed picks.
//!
//! Time stands still while any task can run, and then jumps to the next timer. A paused process's
//! tasks are set aside, and a killed one's are dropped wherever they stood.

use std::{
    cell::{Cell, RefCell},
    collections::BTreeMap,
    panic::{self, AssertUnwindSafe},
    pin::Pin,
    sync::{Arc, Once},
    task::{Context, Poll, Wake, Waker},
    time::Duration,
};

use futures::{FutureExt, future::BoxFuture};
use parking_lot::Mutex;

use crate::{
    dice::{Dice, Stream},
    effort::{Effort, cpu_time},
};

/// More steps than this at one instant means that something spins.
const MAX_STEPS_AT_ONCE: u64 = 2_000_000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessId(pub usize);

/// Clients, faults and messages in flight run here. It is never paused or killed.
pub const WORLD: ProcessId = ProcessId(0);

/// A broken promise, or a panic anywhere.
#[derive(Clone, Debug, PartialEq)]
pub struct Violation {
    pub at: Duration,
    pub what: String,
}

thread_local! {
    static STEP: Cell<Option<(Duration, ProcessId)>> = const { Cell::new(None) };
    static PANIC: RefCell<Option<String>> = const { RefCell::new(None) };
}

/// The simulated time and the process that is running, for log lines.
pub fn current_step() -> Option<(Duration, ProcessId)> {
    STEP.get()
}

#[derive(Default)]
struct Process {
    is_dead: bool,
    paused_until: Duration,
    /// It is paused for this long after so many more steps.
    fuse: Option<(u64, Duration)>,
    effort: Option<Effort>,
}

struct Task {
    process: ProcessId,
    /// `None` while it is being polled.
    future: Option<BoxFuture<'static, ()>>,
    waker: Waker,
    is_queued: bool,
}

#[derive(Default)]
struct State {
    now: Duration,
    steps: u64,
    next_id: u64,
    processes: Vec<Process>,
    tasks: BTreeMap<u64, Task>,
    ready: Vec<u64>,
    timers: BTreeMap<(Duration, u64), Waker>,
    has_killed: bool,
}

struct Wakeup {
    task: u64,
    woken: Arc<Mutex<Vec<u64>>>,
}

impl Wake for Wakeup {
    fn wake(self: Arc<Self>) {
        self.woken.lock().push(self.task);
    }
}

#[derive(Clone)]
pub struct Sim {
    state: Arc<Mutex<State>>,
    woken: Arc<Mutex<Vec<u64>>>,
    /// For the plot alone: the cluster's shape, and its faults.
    pub dice: Arc<Dice>,
    streams_seed: u64,
}

impl Sim {
    /// Runs `main` to its end, or until any task panics.
    pub fn run<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        seed: u64,
        main: impl FnOnce(Self) -> F,
    ) -> Result<T, Violation> {
        record_panics();
        let dice = Arc::new(Dice::new(seed));
        let sim = Self { state: Arc::default(), woken: Arc::default(), streams_seed: dice.next(), dice };
        let schedule = sim.stream(Stream::Schedule);
        sim.new_process();
        let (done, mut result) = tokio::sync::oneshot::channel();
        sim.spawn(WORLD, main(sim.clone()).map(|value| drop(done.send(value))));
        let mut instant = (Duration::ZERO, 0);
        let outcome = loop {
            let has_run = sim.step(&schedule);
            let (at, steps) = (sim.now(), sim.steps());
            instant = if at == instant.0 { instant } else { (at, steps) };
            let what = match (PANIC.take(), result.try_recv()) {
                (Some(what), _) => what,
                (None, Ok(value)) => break Ok(value),
                _ if !has_run => "every task is stuck".to_owned(),
                _ if steps - instant.1 > MAX_STEPS_AT_ONCE => "a task spins".to_owned(),
                _ => continue,
            };
            break Err(Violation { at, what });
        };
        let processes = sim.state.lock().processes.len();
        (0..processes).for_each(|id| sim.kill(ProcessId(id)));
        sim.reap();
        STEP.set(None);
        outcome
    }

    /// A stream from its start, so its user keeps it.
    pub(crate) fn stream(&self, stream: Stream) -> Dice {
        stream.dice(self.streams_seed)
    }

    pub fn now(&self) -> Duration {
        self.state.lock().now
    }

    pub fn steps(&self) -> u64 {
        self.state.lock().steps
    }

    pub fn sleep(&self, time: Duration) -> Sleep {
        let mut state = self.state.lock();
        state.next_id += 1;
        Sleep { state: self.state.clone(), key: (state.now + time, state.next_id) }
    }

    pub fn sleep_until(&self, time: Duration) -> Sleep {
        self.sleep(time.saturating_sub(self.now()))
    }

    pub async fn timeout<T>(&self, limit: Duration, work: impl Future<Output = T>) -> Option<T> {
        tokio::select! {
            biased;
            value = work => Some(value),
            () = self.sleep(limit) => None,
        }
    }

    pub fn spawn(&self, process: ProcessId, future: impl Future<Output = ()> + Send + 'static) {
        if self.is_alive(process) {
            let mut state = self.state.lock();
            state.next_id += 1;
            let task = state.next_id;
            let waker = Arc::new(Wakeup { task, woken: self.woken.clone() }).into();
            state.tasks.insert(task, Task { process, future: Some(future.boxed()), waker, is_queued: true });
            state.ready.push(task);
        }
    }

    /// Runs work in another process. The result is `None` if that is killed first.
    pub fn within<T: Send + 'static, F: Future<Output = T> + Send + 'static>(
        &self,
        process: ProcessId,
        work: F,
    ) -> impl Future<Output = Option<T>> + use<T, F> {
        let (done, result) = tokio::sync::oneshot::channel();
        self.spawn(process, work.map(|value| drop(done.send(value))));
        result.map(Result::ok)
    }

    pub(crate) fn new_process(&self) -> ProcessId {
        let processes = &mut self.state.lock().processes;
        processes.push(Process::default());
        ProcessId(processes.len() - 1)
    }

    pub fn is_alive(&self, process: ProcessId) -> bool {
        !self.state.lock().processes[process.0].is_dead
    }

    pub fn kill(&self, process: ProcessId) {
        let mut state = self.state.lock();
        state.processes[process.0].is_dead = true;
        state.has_killed = true;
    }

    /// Stops a process for a time, once it has taken `after_steps` more steps. Its clock runs on.
    pub fn pause(&self, process: ProcessId, after_steps: u64, time: Duration) {
        self.state.lock().processes[process.0].fuse = Some((after_steps, time));
    }

    /// What a process has cost since the last call, before which nothing is measured.
    pub fn take_effort(&self, process: ProcessId) -> Effort {
        self.state.lock().processes[process.0].effort.replace(Effort::default()).unwrap_or_default()
    }

    /// Polls one task, or moves the clock. Returns false if there is neither to do.
    fn step(&self, schedule: &Dice) -> bool {
        self.reap();
        // Channels wake their waiters in an order of their own, which must not reach the schedule.
        let mut woken = std::mem::take(&mut *self.woken.lock());
        woken.sort_unstable();
        let mut guard = self.state.lock();
        let state = &mut *guard;
        for id in woken {
            if state.tasks.get_mut(&id).is_some_and(|task| !std::mem::replace(&mut task.is_queued, true)) {
                state.ready.push(id);
            }
        }
        if state.ready.is_empty() {
            let Some(((at, _), waker)) = state.timers.pop_first() else { return false };
            state.now = at;
            drop(guard);
            waker.wake();
            return true;
        }
        let id = state.ready.swap_remove(schedule.within(0..state.ready.len() as u64) as usize);
        let Some(task) = state.tasks.get_mut(&id) else { return true };
        task.is_queued = false;
        let process = &mut state.processes[task.process.0];
        match &mut process.fuse {
            Some((0, time)) => (process.paused_until, process.fuse) = (state.now + *time, None),
            Some((steps, _)) => *steps -= 1,
            None => {}
        }
        if process.paused_until > state.now {
            state.timers.insert((process.paused_until, id), task.waker.clone());
            return true;
        }
        let watched = process.effort.is_some().then(|| (task.process, state.now, cpu_time()));
        state.steps += 1;
        STEP.set(Some((state.now, task.process)));
        let (mut future, waker) = (task.future.take().expect("one task runs at a time"), task.waker.clone());
        drop(guard);
        match panic::catch_unwind(AssertUnwindSafe(|| future.poll_unpin(&mut Context::from_waker(&waker)))) {
            Ok(Poll::Pending) => {
                self.state.lock().tasks.entry(id).and_modify(|task| task.future = Some(future));
            }
            _ => drop(self.state.lock().tasks.remove(&id)),
        }
        if let Some((process, now, began)) = watched {
            self.state.lock().processes[process.0]
                .effort
                .get_or_insert_default()
                .add(now, cpu_time() - began);
        }
        true
    }

    /// Drops dead processes' tasks, outside the lock because their destructors take it.
    fn reap(&self) {
        let mut guard = self.state.lock();
        let State { tasks, processes, has_killed, .. } = &mut *guard;
        if std::mem::take(has_killed) {
            let dead: Vec<_> = tasks.extract_if(.., |_, task| processes[task.process.0].is_dead).collect();
            drop(guard);
            drop(dead);
        }
    }
}

/// A task's handle would swallow its panic, so panics are caught where they start.
fn record_panics() {
    static HOOK: Once = Once::new();
    HOOK.call_once(|| {
        let usual = panic::take_hook();
        panic::set_hook(Box::new(move |info| match (STEP.get(), info.location()) {
            (Some(_), Some(place)) => PANIC.with_borrow_mut(|first| {
                first.get_or_insert(format!("{} ({place})", info.payload_as_str().unwrap_or("panic")));
            }),
            _ => usual(info),
        }));
    });
}

pub struct Sleep {
    state: Arc<Mutex<State>>,
    key: (Duration, u64),
}

impl Future for Sleep {
    type Output = ();

    fn poll(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<()> {
        let mut state = self.state.lock();
        if state.now >= self.key.0 {
            return Poll::Ready(());
        }
        state.timers.insert(self.key, context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Sleep {
    fn drop(&mut self) {
        self.state.lock().timers.remove(&self.key);
    }
}
