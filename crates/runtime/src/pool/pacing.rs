//! Keeps a process from answering requests faster than it can do the work that they leave to `waitUntil`.
//!
//! A request's turn at the door ends with its answer, so nothing there bounds that work. While a process has too many
//! [calls waiting](crate::Arrears), requests go in a few at a time, and only if few earlier ones are still at work.
//! So a crowd is refused before it is told yes, and one request that leaves thousands of calls keeps nobody out.
//!
//! Only visitors wait. A function that calls may have answered already, so its call goes in, and its own visitors wait here.

use std::{collections::HashMap, time::Duration};

use leasehold_turns::{MOST_WAITING, Queue};
use parking_lot::Mutex;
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
/// A lane whose requests have been followed by no call for this long is not what the process is behind with.
const HARMLESS_AFTER: Duration = Duration::from_secs(1);

/// After so many requests and so long with no call from it, a process is left alone for a moment.
const UNHEARD_REQUESTS: u32 = 12;
const UNHEARD_TIME: Duration = Duration::from_millis(50);
const MOMENT: Duration = Duration::from_millis(1);

/// The requests that have gone in since a process last sent calls, or was left idle.
struct Unheard {
    calls: u64,
    since: Instant,
    requests: u32,
}

impl Unheard {
    fn after(calls: u64) -> Self {
        Self { calls, since: Instant::now(), requests: 0 }
    }
}

pub(super) struct Pacing {
    unheard: tokio::sync::Mutex<Unheard>,
    queue: Queue<(), u8>,
    /// For each lane: how many calls the process had made when its last request went in, and when the first went in at that count.
    let_in: Mutex<HashMap<u8, (u64, Instant)>>,
}

impl Default for Pacing {
    fn default() -> Self {
        Self { unheard: Unheard::after(0).into(), queue: Queue::new(TURNS), let_in: Mutex::default() }
    }
}

impl Pacing {
    /// workerd sends its calls only when it has nothing else to do, so a crowd would hide its own.
    pub async fn let_it_idle(&self, reception: &Reception) {
        let (mut unheard, calls) = (self.unheard.lock().await, || reception.life().arrears.arrived());
        if unheard.calls != calls() {
            *unheard = Unheard::after(calls());
        } else if unheard.requests >= UNHEARD_REQUESTS && unheard.since.elapsed() >= UNHEARD_TIME {
            // The answer follows the requests that it has.
            _ = timeout(LONGEST_WAIT, requests_at_work(reception.life())).await;
            sleep(MOMENT).await;
            *unheard = Unheard::after(calls());
        }
        unheard.requests += 1;
    }

    /// `None` is a refusal. Drop the result when the request ends.
    pub async fn wait(&self, reception: &Reception, lane: u8) -> Option<DropGuard> {
        let deadline = Instant::now() + LONGEST_WAIT;
        let mut turn = self.queue.enter(((), lane), usize::MAX, |waited| waited > LONGEST_WAIT).await?;
        let calls = || reception.life().arrears.arrived();
        let quiet_since = || self.let_in.lock().get(&lane).filter(|it| it.0 == calls()).map(|it| it.1);
        let has_caught_up = async {
            while reception.excess_calls() > 0 && quiet_since().is_none_or(|at| at.elapsed() < HARMLESS_AFTER)
            {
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
        let note = (calls(), quiet_since().unwrap_or_else(Instant::now));
        self.let_in.lock().insert(lane, note);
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
