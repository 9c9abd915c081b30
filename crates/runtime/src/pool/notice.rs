//! Asks a process that has objects to give its memory back.
//!
//! The pool sees only that it has had no call of late. Its host knows whether its objects have other work, so the pool gives
//! it notice, and the host either winds it down or says that it stays. It is never killed for being idle, since its files may
//! be an object's only copy.

use std::{
    any::Any,
    sync::Arc,
    time::{Duration, Instant},
};

use super::{Pool, runner::Runner};
use crate::Runtimes;

/// So a process serves for at least this long, however many others want its room.
const LEAST_IDLE: Duration = Duration::from_secs(1);
/// How long its memory is counted on, before others are stopped in its place.
const LEAVING_TIME: Duration = Duration::from_secs(1);
/// How long one that stays counts as working. It is then the last in line.
const STAYING_TIME: Duration = Duration::from_secs(2);

#[derive(Clone, Copy, Default)]
pub(super) enum Notice {
    #[default]
    None,
    Given {
        at: Instant,
        is_heard: bool,
    },
    Declined(Instant),
}

impl Runner {
    /// How long a process for objects seems to have done nothing. One that has been given notice stays first in line.
    pub(super) fn rest(&self) -> Option<Duration> {
        let called = self.backlog.clear_at();
        let since = match *self.notice.lock() {
            Notice::None => called,
            Notice::Given { at, .. } => return (at.elapsed() < LEAVING_TIME).then_some(Duration::MAX),
            Notice::Declined(at) => called.max(at + STAYING_TIME),
        };
        Some(since.elapsed())
            .filter(|rest| *rest >= LEAST_IDLE && !self.has_requests() && !self.is_winding_down())
    }

    pub(super) fn has_declined_within(&self, time: Duration) -> bool {
        matches!(*self.notice.lock(), Notice::Declined(at) if at.elapsed() < time)
    }

    /// Whether it has had a call or a new object since it was given notice.
    pub fn is_wanted_again(&self) -> bool {
        self.backlog.clear_at().elapsed() < LEAST_IDLE || self.has_requests()
    }

    pub fn decline_notice(&self) {
        *self.notice.lock() = Notice::Declined(Instant::now());
    }

    fn hear_notice(&self) -> bool {
        match &mut *self.notice.lock() {
            Notice::Given { is_heard, .. } => !std::mem::replace(is_heard, true),
            _ => false,
        }
    }
}

impl Pool {
    /// Says whether it had none yet.
    pub(super) fn give_notice(&self, runner: &Runner) -> bool {
        let mut notice = runner.notice.lock();
        let is_new = !matches!(*notice, Notice::Given { .. });
        if is_new {
            *notice = Notice::Given { at: Instant::now(), is_heard: false };
            self.gave_notice.notify_one();
        }
        is_new
    }
}

impl Runtimes {
    /// The hosts of the next processes whose memory is wanted. Each must wind down, or decline.
    pub async fn hosts_given_notice<Host: Any + Send + Sync>(&self) -> Vec<Arc<Host>> {
        self.pool.gave_notice.notified().await;
        self.pool.runners().iter().filter(|it| it.hear_notice()).filter_map(|it| it.host()).collect()
    }

    /// Says that something waits for memory, though the budget may not be full. Processes of sleeping objects then give way.
    pub fn want_room(&self) {
        self.pool.ledger.lock().is_room_wanted = true;
    }
}
