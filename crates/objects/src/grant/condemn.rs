//! Puts off killing a process for one object's sake, while its other objects have promised work and time to do it,
//! or while it is working through a queue of hand-overs.

use std::{
    sync::atomic::{AtomicBool, Ordering::SeqCst},
    time::{Duration, Instant},
};

use futures::future::{join, join_all};
use leasehold_runtime::Order;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use super::{Grant, life::Stay};
use crate::handover::{DEADLINE, WORK_PATIENCE, Work};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A process that has let an object go this lately is getting on with the others.
const PROGRESS: Duration = Duration::from_secs(3);
/// So many sockets of other objects are worth the wait too.
const MANY_SOCKETS: usize = 16;

/// What a process's hand-overs share.
#[derive(Default)]
pub struct Hearing {
    /// Only one of them asks about the others' work.
    turn: tokio::sync::Mutex<()>,
    let_go_at: Mutex<Option<Instant>>,
    is_lost: AtomicBool,
}

impl Hearing {
    pub(super) fn note_letting_go(&self) {
        *self.let_go_at.lock() = Some(Instant::now());
    }

    fn shows_progress(&self) -> bool {
        self.let_go_at.lock().is_some_and(|at| at.elapsed() < PROGRESS)
    }

    /// Whether a hand-over has killed the process.
    pub(super) fn is_lost(&self) -> bool {
        self.is_lost.load(SeqCst)
    }
}

impl Grant {
    fn has_time_for_work(&self) -> bool {
        let state = self.state.lock();
        state.ajar.as_ref().is_some_and(|ajar| ajar.limit.is_none_or(|limit| Instant::now() < limit))
    }
}

impl Stay<'_> {
    /// Kills the process once that cuts no such work. Drop this if the object lets go after all.
    ///
    /// A process that answers nothing may have any work, and gets until the deadline of a hand-over that began at `since`.
    pub async fn condemn(&self, reason: &'static str, mut since: Instant) {
        let host = self.host();
        let _alone = host.hearing.turn.lock().await;
        // Among thousands of rooms, one that only waits its turn looks blocked.
        let answers = host.orders.answers().all;
        let has_rooms = || {
            host.crowd.guests() >= self.grant.sockets() as usize + MANY_SOCKETS
                && (since.elapsed() < DEADLINE || host.orders.answers().all != answers)
        };
        while (has_rooms() || host.hearing.shows_progress()) && since.elapsed() < WORK_PATIENCE {
            sleep(LOOK_EVERY).await;
        }
        let others = || host.running().filter(|other| other.key != *self.key() && other.has_time_for_work());
        while self.may_finish_work() && others().next().is_some() {
            let looks = others().map(|other| async move {
                let is_called = other.state.lock().promised_calls > 0;
                is_called || other.work(host, Duration::ZERO).await == Work::Promised
            });
            let answers = join(join_all(looks), host.orders.ask(Order::Check));
            match timeout(DEADLINE.saturating_sub(since.elapsed()).max(LOOK_EVERY), answers).await {
                Ok((are_working, _)) if are_working.contains(&true) => since = Instant::now(),
                _ => break,
            }
            sleep(LOOK_EVERY).await;
        }
        host.hearing.is_lost.store(true, SeqCst);
        host.fail(reason);
    }
}
