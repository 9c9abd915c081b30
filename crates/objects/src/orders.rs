//! Orders to the glue inside a process.
//!
//! The glue runs an object's code only while it has that object's grant. Anything that wakes an
//! object without one, such as a stale alarm timer or a closing socket, meets an inert instance.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::pending};
use leasehold_runtime::{Answer, Order, Process, RunError};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, oneshot},
    time::{Instant, sleep, timeout_at},
};

const MAX_BATCH: usize = 512;
/// A process that has run code is asked whether it still has its grants, since running out of memory
/// loses them. That takes computing, so a quiet process is asked seldom: waking it costs as much as a request.
const LOOK_EVERY: Duration = Duration::from_millis(500);
const CHECK_AFTER_CPU: Duration = Duration::from_millis(30);
const CHECK_AFTER: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Orders that start or stop an instance each take about a millisecond of the process's time.
const MAX_INSTANCE_ORDERS: usize = 64;

/// What went wrong with an order, if anything.
type Outcome = Result<(), String>;

pub struct Orders {
    /// At most a few for each grant.
    queue: Mutex<Vec<(Order, oneshot::Sender<Outcome>)>>,
    queued: Notify,
    pub aborts: Semaphore,
    /// Whether a check has failed, which means that the code ran out of memory.
    pub lost_grants: AtomicBool,
    watchers: AtomicUsize,
    answers: Mutex<Answers>,
}

/// How many requests the process has answered.
#[derive(Clone, Copy, Default)]
pub struct Answers {
    pub checks: u64,
    pub all: u64,
}

impl Default for Orders {
    fn default() -> Self {
        let queue = Mutex::new(vec![(Order::Begin, oneshot::channel().0)]);
        Self {
            queue,
            queued: Notify::new(),
            aborts: Semaphore::new(MAX_INSTANCE_ORDERS),
            lost_grants: AtomicBool::new(false),
            watchers: AtomicUsize::new(0),
            answers: Mutex::default(),
        }
    }
}

/// While this lives, checks go out as often as they can.
pub struct Watching<'a>(&'a Orders);

impl Drop for Watching<'_> {
    fn drop(&mut self) {
        self.0.watchers.fetch_sub(1, Relaxed);
    }
}

impl Orders {
    /// Queues an order that must keep its place at once, and says when the glue has applied it whether it
    /// succeeded. If the process ends first, it never resolves.
    pub fn change_grant(&self, order: Order) -> impl Future<Output = bool> + use<> {
        self.ask(order).map(|outcome| outcome.is_ok())
    }

    /// The same, with the glue's words for a failure.
    pub fn ask(&self, order: Order) -> impl Future<Output = Outcome> + use<> {
        let (done, applied) = oneshot::channel();
        self.queue.lock().push((order, done));
        self.queued.notify_one();
        async {
            match applied.await {
                Ok(outcome) => outcome,
                Err(_) => pending().await,
            }
        }
    }

    pub fn answers(&self) -> Answers {
        *self.answers.lock()
    }

    pub fn watch(&self) -> Watching<'_> {
        self.watchers.fetch_add(1, Relaxed);
        Watching(self)
    }

    fn count_answer(&self, is_check: bool) {
        let mut answers = self.answers.lock();
        *answers = Answers { checks: answers.checks + u64::from(is_check), all: answers.all + 1 };
    }

    /// Sends the queue in order, as many in one request as have gathered, with a check behind them. Returns
    /// on a failure, after which nobody knows which grants the process has.
    pub async fn send_grants(&self, process: &Process, has_run: impl Fn() -> bool) -> String {
        let (mut answered, mut cpu_when_answered) = (Instant::now(), Duration::ZERO);
        let mut next_look = answered + LOOK_EVERY;
        loop {
            let (mut orders, waiters): (Vec<_>, Vec<_>) = {
                let mut queue = self.queue.lock();
                let count = queue.len().min(MAX_BATCH);
                queue.drain(..count).unzip()
            };
            let is_time = next_look <= Instant::now();
            if is_time {
                next_look = Instant::now() + LOOK_EVERY;
            }
            let is_in_doubt = || {
                self.watchers.load(Relaxed) > 0
                    || process.cpu_time().saturating_sub(cpu_when_answered) >= CHECK_AFTER_CPU
                    || answered.elapsed() >= CHECK_AFTER && has_run()
            };
            if orders.is_empty() && !(is_time && is_in_doubt()) {
                _ = timeout_at(next_look, self.queued.notified()).await;
                continue;
            }
            orders.push(Order::Check);
            cpu_when_answered = process.cpu_time();
            let mut answer = match apply(process, &orders).await {
                Ok(answer) => answer,
                // A check that gets no answer proves nothing.
                Err(_) if waiters.is_empty() => continue,
                Err(error) => return error.to_string(),
            };
            if let Some(Err(failure)) = answer.pop() {
                self.lost_grants.store(true, Relaxed);
                return failure;
            }
            answered = Instant::now();
            self.count_answer(is_time);
            for (waiter, outcome) in waiters.into_iter().zip(answer) {
                _ = waiter.send(outcome);
            }
        }
    }
}

/// workerd may close an idle connection just as it is used. A request that was lost that way can't
/// take effect later, and a batch that did take effect is harmless to repeat.
async fn apply(process: &Process, orders: &[Order]) -> Result<Answer, RunError> {
    if let Ok(answer) = process.order(orders).await {
        return Ok(answer);
    }
    sleep(RETRY_PAUSE).await;
    process.order(orders).await
}
