//! Orders to the glue inside a process.
//!
//! The glue runs an object's code only while it has that object's grant. Anything that wakes an
//! object without one, such as a stale alarm timer or a closing socket, meets an inert instance.

use std::time::Duration;

use futures::future::pending;
use leasehold_runtime::{Order, Process};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, Semaphore, oneshot},
    time::{Instant, sleep, timeout_at},
};

const MAX_BATCH: usize = 512;
/// How often a process that has run code is asked whether it still has its grants. Running out of
/// memory loses them, and may end its last instance too.
const CHECK_EVERY: Duration = Duration::from_millis(500);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// Orders that start or stop an instance each take about a millisecond of the process's time.
const MAX_INSTANCE_ORDERS: usize = 64;

pub struct Orders {
    /// At most two for each grant.
    queue: Mutex<Vec<(Order, oneshot::Sender<()>)>>,
    queued: Notify,
    pub aborts: Semaphore,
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
            answers: Mutex::default(),
        }
    }
}

impl Orders {
    /// Queues a grant or a revocation at once, and resolves when the glue has applied it. If the
    /// process ends first, it never resolves.
    pub fn change_grant(&self, order: Order) -> impl Future<Output = ()> + use<> {
        let (done, applied) = oneshot::channel();
        self.queue.lock().push((order, done));
        self.queued.notify_one();
        async {
            if applied.await.is_err() {
                pending().await
            }
        }
    }

    pub fn answers(&self) -> Answers {
        *self.answers.lock()
    }

    fn count_answer(&self, is_check: bool) {
        let mut answers = self.answers.lock();
        *answers = Answers { checks: answers.checks + u64::from(is_check), all: answers.all + 1 };
    }

    /// Sends the queue in order, as many in one request as have gathered. Returns on a failure,
    /// after which nobody knows which grants the process has.
    pub async fn send_grants(&self, process: &Process, has_run: impl Fn() -> bool) -> String {
        let (mut next_check, mut is_in_doubt) = (Instant::now() + CHECK_EVERY, false);
        loop {
            if next_check <= Instant::now() {
                is_in_doubt |= has_run();
                // A request that gets no answer proves nothing.
                if is_in_doubt && let Ok(answers) = process.order(&[Order::Check]).await {
                    if let Err(failure) = answers.into_iter().collect::<Result<(), _>>() {
                        return failure;
                    }
                    self.count_answer(true);
                    is_in_doubt = false;
                }
                next_check = Instant::now() + CHECK_EVERY;
            }
            let (orders, waiters): (Vec<_>, Vec<_>) = {
                let mut queue = self.queue.lock();
                let count = queue.len().min(MAX_BATCH);
                queue.drain(..count).unzip()
            };
            if orders.is_empty() {
                _ = timeout_at(next_check, self.queued.notified()).await;
            } else if let Err(failure) = apply(process, &orders).await {
                return failure;
            } else {
                self.count_answer(false);
                waiters.into_iter().for_each(|waiter| _ = waiter.send(()));
            }
        }
    }
}

/// workerd may close an idle connection just as it is used. A request that was lost that way can't
/// take effect later, and a batch that did take effect is harmless to repeat.
async fn apply(process: &Process, orders: &[Order]) -> Result<(), String> {
    let answers = match process.order(orders).await {
        Ok(answers) => answers,
        Err(_) => {
            sleep(RETRY_PAUSE).await;
            process.order(orders).await.map_err(|error| error.to_string())?
        }
    };
    answers.into_iter().collect()
}
