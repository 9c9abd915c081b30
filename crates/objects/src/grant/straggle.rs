//! An object whose shard has moved while it was in a process. It is a *straggler*: it serves on here, the heir saves its
//! commits, and it leaves by itself, as in a deploy.
//!
//! ```text
//! release ── the heir has adopted ── it departs ──▶ the heir opens it
//!                                        └─ idle: closed ── called, asleep, or its turn ──▶
//! ```
//!
//! No call is held before the heir could answer it. Idle objects leave slowly, since each abort takes their process over a
//! millisecond, and one that workerd has put to sleep needs none.

use std::{
    convert::Infallible,
    future::pending,
    sync::{
        Arc, OnceLock,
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
    /// When a node that is stopping began to wait for its objects' work.
    pub stop_began: OnceLock<Instant>,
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
    /// To its heir's gate, which may be in another region.
    round_trip: Duration,
    /// Whether its last trial was called off for background work.
    has_timers: bool,
    _counted: Arc<()>,
}

impl Straggling {
    fn begin(all: &Stragglers, since: Instant) -> Self {
        gauge!("leasehold_stragglers").increment(1);
        let (backlog, round_trip) = Default::default();
        Self { since, backlog, round_trip, has_timers: false, _counted: all.count.clone() }
    }

    /// In a swamped process no brief one could succeed, its callers would wait anyway, and only holds relieve it.
    pub(super) fn trial(&self) -> Trial {
        if self.backlog >= ASK_PATIENCE {
            Trial::LONGEST
        } else {
            Trial::brief_behind(self.backlog + self.round_trip)
        }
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

    pub(super) fn note_called_off(&self, work: Work) {
        self.state.lock().straggling.iter_mut().for_each(|it| it.has_timers = work == Work::Background);
    }

    pub(super) fn has_timers(&self) -> bool {
        self.state.lock().straggling.as_ref().is_some_and(|it| it.has_timers)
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
        let time_a_look = async {
            if self.is_in_use() {
                let asked = Instant::now();
                _ = timeout(ASK_PATIENCE, self.grant.work(self.host(), Duration::ZERO)).await;
                self.grant.note_backlog(asked.elapsed());
            }
        };
        let send_off = async {
            // A socket that is still on its way from the last move would close, if it has been sent anything here.
            _ = timeout(self.time_to_straggle().min(WORK_PATIENCE), self.guests.until_returned()).await;
            tokio::join!(self.reach_heir(), time_a_look);
            self.grant.send_off(self.host(), since + self.time_to_straggle());
        };
        Box::pin(send_off).await;
        pending().await
    }

    /// If the gate fails, the object is wanted back.
    async fn reach_heir(&self) {
        let gate = self.object.gate();
        _ = gate.pass().await;
        let asked = Instant::now();
        _ = gate.pass().await;
        self.grant.state.lock().straggling.iter_mut().for_each(|it| it.round_trip = asked.elapsed());
    }

    /// From now on.
    pub fn time_to_straggle(&self) -> Duration {
        match &self.node.member {
            member if member.is_unfit() => Duration::ZERO,
            member if member.is_draining() => self.node.time_in_drain,
            _ => LONGEST_STRAGGLE,
        }
    }

    /// What is left of a straggler's time for background work. `None` if a deploy waits for it, which spares none once the object is called.
    pub fn time_for_background_work(&self) -> Option<Duration> {
        let (since, stragglers) = (self.grant.straggles_since()?, &self.node.stragglers);
        if self.host().runner.is_retired() || self.is_outdated(&self.node.member.catalog()) {
            return None;
        }
        let least = since + WORK_BEFORE_MOVE;
        let ends = match stragglers.stop_began.get() {
            Some(&began) => least.max(began + WORK_PATIENCE),
            None if stragglers.is_node_strained.load(Relaxed) => least,
            None => since + WORK_PATIENCE,
        };
        Some(ends.min(since + self.time_to_straggle()).saturating_duration_since(Instant::now()))
    }

    /// A socket that can't hibernate looks like background work, and never ends.
    pub fn spares_background_work(&self) -> bool {
        self.time_for_background_work().is_some_and(|time| !time.is_zero()) && !self.guests.has_plain_socket()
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
