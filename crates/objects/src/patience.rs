//! Tells a process that is stuck from one that is only slow, while a move waits for it.
//!
//! Killing a slow process would feed the overload that slowed it: its objects must be restored and
//! its code loaded again. So the clock alone condemns a process only as a last resort.

use std::time::Duration;

use leasehold_runtime::Process;
use tokio::time::{Instant, sleep};

use crate::orders::{Answers, Orders};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// No process is stuck before this, and it may compute for as long between two answers.
const LEAST: Duration = Duration::from_secs(3);
/// A process that has answered this many later checks has had every chance to obey.
const OVERTAKING_CHECKS: u64 = 5;
/// The objects of the moving shards all stall meanwhile, and may do so for 15 s.
const MOST: Duration = Duration::from_secs(12);

/// What an order is waiting for.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Awaited {
    /// Its turn in the queue of grants and revocations, which checks rightly overtake.
    Process,
    /// An object, which can block itself while its process runs on.
    Object,
}

/// What has happened since the order was given.
#[derive(Clone, Copy, Default)]
struct Wait {
    time: Duration,
    checks_answered: u64,
    cpu_since_answer: Duration,
}

impl Wait {
    fn verdict(self, awaited: Awaited) -> Option<&'static str> {
        if self.time < LEAST {
            None
        } else if awaited == Awaited::Object && self.checks_answered >= OVERTAKING_CHECKS {
            Some("an object that is moving has blocked itself")
        } else if self.cpu_since_answer >= LEAST {
            Some("it computes without pause while an object is moving")
        } else {
            (self.time >= MOST).then_some("it is too slow to let go of an object that is moving")
        }
    }
}

/// Resolves, with the reason, once an order that is still unanswered has been waited for enough.
pub async fn run_out(process: &Process, orders: &Orders, awaited: Awaited) -> &'static str {
    let (began, Answers { checks, mut all }) = (Instant::now(), orders.answers());
    let mut cpu_at_answer = process.cpu_time();
    loop {
        sleep(LOOK_EVERY).await;
        let (answers, cpu) = (orders.answers(), process.cpu_time());
        if std::mem::replace(&mut all, answers.all) != answers.all {
            cpu_at_answer = cpu;
        }
        let wait = Wait {
            time: began.elapsed(),
            checks_answered: answers.checks - checks,
            cpu_since_answer: cpu.saturating_sub(cpu_at_answer),
        };
        if let Some(reason) = wait.verdict(awaited) {
            return reason;
        }
    }
}
