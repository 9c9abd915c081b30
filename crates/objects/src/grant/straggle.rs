//! An object whose shard has moved while it was in a process. It is a *straggler*: it serves on here, the heir saves its
//! commits, and it leaves by itself, as in a deploy.
//!
//! ```text
//! release ── the heir has adopted ── background work has had its time ── it departs ──▶ the heir opens it
//!                                                                            └─ idle: closed ── called, asleep, or its turn ──▶
//! ```
//!
//! No call is held before the heir could answer it. Idle objects leave slowly, since each abort takes their process over a
//! millisecond, and one that workerd has put to sleep needs none.

use std::{
    convert::Infallible,
    future::pending,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use leasehold_runtime::Order;
use metrics::gauge;
use tokio::time::{sleep, timeout};

use super::{
    Grant,
    depart::{ASK_PATIENCE, CHECK_EVERY},
    life::Stay,
    work::LOOKS,
};
use crate::handover::{Trial, WORK_BEFORE_MOVE, WORK_PATIENCE, Work};

/// How long calls, streams and promised work keep an object on a node that is in no hurry to lose it.
const LONGEST_STRAGGLE: Duration = Duration::from_secs(300);
/// One idle object leaves the node in each, which takes about a quarter of a core.
const STEP: Duration = Duration::from_millis(5);
/// A process that has nothing but this many idle stragglers is ended instead.
const MANY: usize = 64;

/// What a node's stragglers share.
#[derive(Default)]
pub struct Stragglers {
    /// Each holds it once more.
    count: Arc<()>,
    turn: tokio::sync::Mutex<()>,
    pub is_node_strained: AtomicBool,
}

impl Stragglers {
    pub fn are_any(&self) -> bool {
        Arc::strong_count(&self.count) > 1
    }
}

pub(super) struct Straggling {
    since: Instant,
    /// How long its process took over the last look, or has taken so far.
    backlog: Duration,
    _counted: Arc<()>,
}

impl Straggling {
    fn begin(all: &Stragglers, since: Instant) -> Self {
        gauge!("leasehold_stragglers").increment(1);
        Self { since, backlog: Duration::ZERO, _counted: all.count.clone() }
    }

    /// In a swamped process no brief one could succeed, its callers would wait anyway, and only holds relieve it.
    pub(super) fn trial(&self) -> Trial {
        if self.backlog >= ASK_PATIENCE { Trial::LONGEST } else { Trial::brief_behind(self.backlog) }
    }
}

impl Drop for Straggling {
    fn drop(&mut self) {
        gauge!("leasehold_stragglers").decrement(1);
    }
}

impl Grant {
    pub fn is_straggler(&self) -> bool {
        self.straggles_since().is_some()
    }

    pub(super) fn note_backlog(&self, backlog: Duration) {
        self.state.lock().straggling.iter_mut().for_each(|it| it.backlog = backlog);
    }

    fn straggles_since(&self) -> Option<Instant> {
        self.state.lock().straggling.as_ref().map(|it| it.since)
    }
}

impl Stay<'_> {
    /// Sends the object off once its shard has moved.
    pub async fn straggle(&self) -> Infallible {
        self.object.left_behind().await;
        let since = Instant::now();
        self.grant.state.lock().straggling = Some(Straggling::begin(&self.node.stragglers, since));
        let send_off = async {
            // If its gate fails, the object is wanted back.
            _ = tokio::join!(self.object.gate().pass(), self.finish_background_work());
            self.grant.send_off(self.host(), since + self.time_to_straggle());
        };
        Box::pin(send_off).await;
        pending().await
    }

    /// From now on.
    pub fn time_to_straggle(&self) -> Duration {
        match &self.node.member {
            member if member.is_unfit() => Duration::ZERO,
            member if member.is_draining() => self.node.time_in_drain,
            _ => LONGEST_STRAGGLE,
        }
    }

    /// What is left of a straggler's time for background work.
    pub fn time_for_background_work(&self) -> Option<Duration> {
        let is_hurried = self.node.stragglers.is_node_strained.load(Relaxed);
        let time = if is_hurried { WORK_BEFORE_MOVE } else { WORK_PATIENCE };
        Some(time.min(self.time_to_straggle()).saturating_sub(self.grant.straggles_since()?.elapsed()))
    }

    /// A departure gives timers only a moment once their object is called, since a deploy waits. Nothing waits for a straggler.
    async fn finish_background_work(&self) {
        let mut has_seen_any = false;
        for looks in 0.. {
            // A socket never ends.
            if self.time_for_background_work().is_none_or(|time| time.is_zero())
                || self.grant.sockets() as usize > self.guests.closed()
            {
                return;
            }
            let asked = Instant::now();
            let look = timeout(ASK_PATIENCE, self.grant.look(self.host(), Duration::ZERO)).await;
            self.grant.note_backlog(asked.elapsed());
            match look {
                Ok(Some(Work::Background)) => has_seen_any = true,
                // A call that happens to be in flight hides a timer, and so does a socket's Close.
                Ok(None) if std::mem::take(&mut has_seen_any) || self.guests.closed() > 0 => {}
                _ => return,
            }
            sleep(LOOKS.pause_after(looks)).await;
        }
    }

    /// For a straggler that is closed, and has no `work` that can be seen. Resolves when it is to leave though nothing wants it.
    pub async fn wait_idle(&self, work: Work) {
        let (host, stragglers) = (self.host(), &self.node.stragglers);
        self.counted_as_idle.get_or_init(|| host.crowd.count_idle_straggler());
        if work == Work::None && !self.silence().await {
            return;
        }
        let is_asleep = async {
            while host.drained().is_ok_and(|intake| intake.is_running(self.key())) {
                sleep(CHECK_EVERY).await;
            }
        };
        let has_turn = async {
            let _turn = stragglers.turn.lock().await;
            loop {
                sleep(STEP).await;
                if host.crowd.idle_stragglers() >= host.runner.seats().max(MANY) {
                    host.runner.retire();
                }
                if !stragglers.is_node_strained.load(Relaxed) || self.node.member.is_draining() {
                    return;
                }
            }
        };
        tokio::select! {
            biased;
            () = is_asleep => {}
            _ = timeout(WORK_PATIENCE, has_turn) => {}
        }
    }

    /// Sees to it that none of the object's code runs here again. From then on its process's output needs no word from its
    /// heir, and outlives that heir. Fails if its alarm may have begun.
    async fn silence(&self) -> bool {
        let (host, key) = (self.host(), *self.key());
        if self.object.alarm().is_some() {
            host.orders.change_grant(Order::StopAlarms(key, None)).await;
        }
        if self.due_alarm().is_some() || self.grant.state.lock().visits > 0 {
            return false;
        }
        host.orders.change_grant(Order::Revoke(key)).await;
        let is_whole = host.drained().is_ok_and(|intake| intake.is_whole(&key));
        let gate = self.object.gate();
        let is_saved = is_whole && gate.pass().await.is_ok();
        if is_saved {
            host.saved.leave(&gate);
        }
        is_saved
    }
}
