//! Orders to the glue inside a process.
//!
//! The glue runs an object's code only while it has that object's grant. Anything that wakes an
//! object without one, such as a stale alarm timer or a closing socket, meets an inert instance.
//!
//! A request wakes the process, which costs as much as a call. So a grant or revocation may be *posted* in shared memory
//! instead, where the glue looks before it makes an instance or obeys a request. journal/posting-grants.md says why that is safe.

use std::{
    sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use futures::{FutureExt, future::pending};
use leasehold_capture::Noticeboard;
use leasehold_runtime::{Answer, Order, Process, RunError};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, oneshot},
    time::{Instant, sleep, sleep_until, timeout},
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
    queue: Mutex<Queue>,
    queued: Notify,
    pub aborts: Semaphore,
    /// Whether a check has failed, which means that the code ran out of memory.
    pub lost_grants: AtomicBool,
    watchers: AtomicUsize,
    answers: Mutex<Answers>,
}

struct Queue {
    /// At most a few for each grant.
    unsent: Vec<(Order, oneshot::Sender<Outcome>)>,
    /// How many have been sent and not answered.
    unanswered: usize,
    /// The process's CPU time when it was last asked a check that it passed.
    cpu_when_checked: Duration,
}

impl Queue {
    fn has_computed(&self, process: &Process) -> bool {
        process.cpu_time().saturating_sub(self.cpu_when_checked) >= CHECK_AFTER_CPU
    }
}

/// How many requests the process has answered.
#[derive(Clone, Copy, Default)]
pub struct Answers {
    pub checks: u64,
    pub all: u64,
}

impl Default for Orders {
    fn default() -> Self {
        let unsent = vec![(Order::Begin, oneshot::channel().0)];
        Self {
            queue: Mutex::new(Queue { unsent, unanswered: 0, cpu_when_checked: Duration::ZERO }),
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
        self.queue.lock().unsent.push((order, done));
        self.queued.notify_one();
        async {
            match applied.await {
                Ok(outcome) => outcome,
                Err(_) => pending().await,
            }
        }
    }

    /// Posts a grant or a revocation, which then counts as applied, and says whether it could. It can't pass an earlier
    /// order, and a process that is due for a check must be asked.
    pub fn post(&self, order: &Order, process: &Process, board: &Noticeboard) -> bool {
        let (notice, queue) = (format!("{},", order.encode()), self.queue.lock());
        let is_posted = queue.unsent.len() + queue.unanswered == 0
            && !queue.has_computed(process)
            && board.post(notice.as_bytes());
        metrics::counter!("leasehold_object_orders_posted_total").increment(is_posted.into());
        is_posted
    }

    pub fn answers(&self) -> Answers {
        *self.answers.lock()
    }

    pub fn watch(&self) -> Watching<'_> {
        self.watchers.fetch_add(1, Relaxed);
        self.queued.notify_one();
        Watching(self)
    }

    fn count_answer(&self, is_check: bool) {
        let mut answers = self.answers.lock();
        *answers = Answers { checks: answers.checks + u64::from(is_check), all: answers.all + 1 };
    }

    /// Ends when a check may be due. A node has hundreds of quiet processes, so none of them has a short timer.
    async fn until_doubt(&self, process: &Process, answered: Instant) {
        if self.watchers.load(Relaxed) == 0 {
            let enough = self.queue.lock().cpu_when_checked + CHECK_AFTER_CPU;
            let left = CHECK_AFTER.checked_sub(answered.elapsed()).unwrap_or(CHECK_AFTER);
            _ = timeout(left, process.until_cpu_time(enough)).await;
        }
    }

    /// Sends the queue in order, as many in one request as have gathered, with a check behind them. Returns
    /// on a failure, after which nobody knows which grants the process has.
    pub async fn send_grants(&self, process: &Process, has_run: impl Fn() -> bool) -> String {
        let mut answered = Instant::now();
        let mut next_look = answered + LOOK_EVERY;
        loop {
            let (mut orders, waiters): (Vec<_>, Vec<_>) = {
                let mut queue = self.queue.lock();
                let count = queue.unsent.len().min(MAX_BATCH);
                queue.unanswered = count;
                queue.unsent.drain(..count).unzip()
            };
            let is_time = next_look <= Instant::now();
            if is_time {
                next_look = Instant::now() + LOOK_EVERY;
            }
            let is_in_doubt = || {
                self.watchers.load(Relaxed) > 0
                    || self.queue.lock().has_computed(process)
                    || answered.elapsed() >= CHECK_AFTER && has_run()
            };
            if orders.is_empty() && !(is_time && is_in_doubt()) {
                let look = async {
                    self.until_doubt(process, answered).await;
                    sleep_until(next_look).await;
                };
                tokio::select! {
                    biased;
                    () = self.queued.notified() => {}
                    () = look => {}
                }
                continue;
            }
            orders.push(Order::Check);
            let cpu_when_asked = process.cpu_time();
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
            {
                let mut queue = self.queue.lock();
                (queue.unanswered, queue.cpu_when_checked) = (0, cpu_when_asked);
            }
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
