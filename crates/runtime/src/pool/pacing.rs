//! Keeps a process from answering requests faster than it can do the work that they leave to `waitUntil`.
//!
//! A request's turn at the door ends with its answer, so nothing there bounds that work. While a process has too many
//! [calls waiting](crate::Arrears), requests go in a few at a time, and only if few earlier ones are still at work.
//! So a crowd is refused before it is told yes, and one request that leaves thousands of calls keeps nobody out.

use std::time::Duration;

use leasehold_turns::{MOST_WAITING, Queue};
use tokio::time::{Instant, sleep, timeout, timeout_at};
use tokio_util::sync::{CancellationToken, DropGuard};

use super::{afterwork::requests_at_work, reception::Reception};

const TURNS: usize = 8;
/// A request keeps its turn until its end or for this long, by when its first calls are counted.
const HOLD: Duration = Duration::from_millis(20);
/// This many requests at work after their answers are a crowd.
const CROWD: u32 = 32;
/// As at the door.
const LONGEST_WAIT: Duration = Duration::from_secs(4);
const LOOK_EVERY: Duration = Duration::from_millis(5);
const ASK_EVERY: Duration = Duration::from_millis(200);

pub(super) struct Pacing(Queue<(), u8>);

impl Default for Pacing {
    fn default() -> Self {
        Self(Queue::new(TURNS))
    }
}

impl Pacing {
    /// `None` is a refusal. Drop the result when the request ends.
    pub async fn wait(&self, reception: &Reception, lane: u8) -> Option<DropGuard> {
        let deadline = Instant::now() + LONGEST_WAIT;
        let mut turn = self.0.enter(((), lane), usize::MAX, |waited| waited > LONGEST_WAIT).await?;
        let has_caught_up = async {
            while reception.excess_calls() > 0 {
                sleep(LOOK_EVERY).await;
            }
        };
        let may_go = async {
            tokio::select! {
                biased;
                () = has_caught_up => {}
                () = until_few_are_at_work(reception) => {}
            }
        };
        timeout_at(deadline, may_go).await.ok()?;
        let ended = CancellationToken::new();
        let guard = ended.clone().drop_guard();
        leasehold_tasks::spawn(async move {
            _ = timeout(HOLD, ended.cancelled()).await;
            turn.step_aside();
        });
        Some(guard)
    }
}

async fn until_few_are_at_work(reception: &Reception) {
    // A process that has ended is left for the request to meet.
    while let Some(at_work) = requests_at_work(reception.life()).await {
        // Past what one object may have waiting, a second such request is a crowd.
        let crowd = if reception.excess_calls() > MOST_WAITING as u64 { 2 } else { CROWD };
        if at_work.saturating_sub(reception.unanswered()) < crowd {
            return;
        }
        sleep(ASK_EVERY).await;
    }
}
