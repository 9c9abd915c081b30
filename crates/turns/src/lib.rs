//! The one queue for overload. It stands wherever more can be asked than done.
//!
//! | Where | A turn is | Parties | Their lanes |
//! | --- | --- | --- | --- |
//! | A node's door | A request that runs | Tenants | Functions, by the first part of the path |
//! | A caller, for each owner and tenant | A call that is sent and has not started | Handlers, and objects | Each object's kinds of call |
//! | A busy object | A call that is being handed to its process | One | Kinds of call |
//!
//! Turns are shared evenly among parties, and a party's among its lanes. A burst waits in order and is served whole.
//! Nothing tells it from an overload but that waiting stops paying: waiters are *lost*, as their callers leave or their
//! time runs out. That party's newest then go first, since their callers are still there, and the rest are refused after
//! [`SHORT_WAIT`]. journal/one-queue.md has the reasons.

pub mod fates;
mod kind;
mod lane;
mod rules;

use std::{pin::pin, sync::Arc, time::Duration};

pub use kind::Kind;
use parking_lot::Mutex;
pub use rules::{MOST_WAITING, Name, PARKED_AN_OPEN, SHORT_WAIT};
use rules::{Rules, Stage};
use tokio::{
    sync::{Notify, oneshot},
    time::{Instant, sleep, timeout},
};

type State<Party, Lane> = Rules<Party, Lane, oneshot::Sender<()>>;

#[derive(Clone)]
pub struct Queue<Party, Lane>(Arc<Shared<Party, Lane>>);

struct Shared<Party, Lane> {
    rules: Mutex<State<Party, Lane>>,
    /// An overload shows when the oldest callers leave. Those just behind must be refused before they do too.
    overload_began: Notify,
}

/// A turn, and a part of its party's limit. Dropping it gives both back. If it has not stepped aside, its work was given up.
pub struct Turn<Party: Name, Lane: Name> {
    queue: Queue<Party, Lane>,
    key: (Party, Lane),
    kind: Kind,
    stage: Stage,
    arrived: Instant,
    promoted: Instant,
}

impl<Party: Name, Lane: Name> Queue<Party, Lane> {
    pub fn new(turns: usize) -> Self {
        Self(Arc::new(Shared { rules: Rules::new(turns).into(), overload_began: Notify::new() }))
    }

    pub fn set_turns(&self, turns: usize) {
        self.change(|rules| rules.limit = turns);
    }

    pub fn running(&self) -> usize {
        self.0.rules.lock().running()
    }

    pub fn is_idle(&self) -> bool {
        self.0.rules.lock().is_idle()
    }

    /// Refuses one that has yet to come, if its party is overloaded and its lane has waiters enough.
    pub fn turns_away(&self, key: (Party, Lane), kind: Kind) -> bool {
        self.0.rules.lock().turn_away(key, kind, Instant::now())
    }

    /// Waits for a turn, while the party has under `most_open`. `None` is a refusal.
    ///
    /// From [`SHORT_WAIT`] on, `is_too_late` is asked now and then, with the time waited.
    pub fn enter(
        &self,
        key: (Party, Lane),
        most_open: usize,
        is_too_late: impl Fn(Duration) -> bool,
    ) -> impl Future<Output = Option<Turn<Party, Lane>>> {
        self.enter_as(key, Kind::default(), most_open, is_too_late)
    }

    /// The same, for a lane of several kinds. One that is rare there goes ahead.
    pub async fn enter_as(
        &self,
        key: (Party, Lane),
        kind: Kind,
        most_open: usize,
        is_too_late: impl Fn(Duration) -> bool,
    ) -> Option<Turn<Party, Lane>> {
        let (arrived, mut promotion) = (Instant::now(), None);
        let stage = self.0.rules.lock().arrive(key, kind, most_open, arrived, || {
            let (waiter, promoted) = oneshot::channel();
            promotion = Some(promoted);
            waiter
        })?;
        let mut turn = Turn { queue: self.clone(), key, kind, stage, arrived, promoted: arrived };
        let Some(mut promotion) = promotion else { return Some(turn) };
        loop {
            let is_promoted = tokio::select! {
                biased;
                _ = &mut promotion => true,
                () = sleep(SHORT_WAIT) => false,
                () = self.0.overload_began.notified(), if arrived.elapsed() >= SHORT_WAIT => false,
            };
            let now = Instant::now();
            let is_shed = !is_promoted && self.0.rules.lock().sheds(key.0, now);
            if is_shed || now - arrived >= SHORT_WAIT && is_too_late(now - arrived) {
                return None;
            }
            if is_promoted {
                (turn.stage, turn.promoted) = (Stage::Running, now);
                return Some(turn);
            }
        }
    }

    fn change(&self, change: impl FnOnce(&mut State<Party, Lane>)) {
        let (now, mut rules) = (Instant::now(), self.0.rules.lock());
        change(&mut rules);
        while let Some(waiter) = rules.promote(now) {
            // One that is being dropped gives the turn back.
            _ = waiter.send(());
        }
    }
}

impl<Party: Name, Lane: Name> Turn<Party, Lane> {
    /// Gives the turn back, and keeps the part of the party's limit.
    pub fn step_aside(&mut self) {
        if self.stage == Stage::Running {
            self.stage = Stage::Open;
            self.queue.change(|rules| rules.step_aside(self.key));
        }
    }

    /// Gives that part back too, since its work only waits. Says whether there was room: a party may park
    /// [`PARKED_AN_OPEN`] times its limit. The kinds that hold them are then refused, and the others go on.
    pub fn park(&mut self) -> bool {
        self.step_aside();
        if self.stage == Stage::Open {
            self.queue.change(|rules| {
                if rules.park(self.key, self.kind) {
                    self.stage = Stage::Parked;
                }
            });
        }
        self.stage == Stage::Parked
    }

    /// Steps aside when `work` ends, or has taken `hold`. Work that is stuck must not keep others out.
    pub async fn during<T>(&mut self, hold: Duration, work: impl Future<Output = T>) -> T {
        let mut work = pin!(work);
        let early = timeout(hold, &mut work).await;
        self.step_aside();
        match early {
            Ok(done) => done,
            Err(_) => work.await,
        }
    }

    /// About the least that its lane's work has taken of late.
    pub fn quickest(&self) -> Duration {
        self.queue.0.rules.lock().quickest(self.key)
    }

    /// Says how long its work took to succeed. That of work which only waited says nothing.
    pub fn took(&self, time: Duration) {
        if self.stage != Stage::Parked {
            self.queue.0.rules.lock().took(self.key, time);
        }
    }
}

impl<Party: Name, Lane: Name> Drop for Turn<Party, Lane> {
    fn drop(&mut self) {
        let waited_in_vain = match self.stage {
            Stage::Waiting(_) => self.arrived.elapsed(),
            // If these didn't count, each that left would start the next, just before that one left too.
            Stage::Running => self.promoted - self.arrived,
            Stage::Open | Stage::Parked => Duration::ZERO,
        };
        let mut begins_overload = false;
        self.queue.change(|rules| {
            if waited_in_vain >= SHORT_WAIT {
                begins_overload = rules.lose(self.key.0, self.stage == Stage::Running, Instant::now());
            }
            rules.leave(self.key, self.kind, self.stage);
        });
        if begins_overload {
            self.queue.0.overload_began.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests;
