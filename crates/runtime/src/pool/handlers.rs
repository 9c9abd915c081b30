//! Visitors' requests in a process that hosts objects.
//!
//! They share the objects' one thread. So the process takes them all only while it has time to spare,
//! and a smaller share of them the longer it stays busy. The rest run in stateless processes.
//!
//! It also takes only so many at once. It can drop none, so the backlog after a failover would be served
//! when its clients had left, and their retries would keep it so. Calls from elsewhere queue in the node.

use std::{
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::Duration,
};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::reception::{Booking, Reception};
use crate::{Process, RunError};

/// Above this use of a core, the share falls. Below the second figure it grows.
const BUSY_PERCENT: u32 = 75;
const CALM_PERCENT: u32 = 55;
const WHOLE: u32 = 1000;
/// What the share grows by in a tick, so that a function returns in 20 s.
const STEP: u32 = 10;
/// How many requests may be waiting for their answers to begin.
const MOST_UNANSWERED: usize = 64;

pub struct Handlers {
    reception: Arc<Reception>,
    /// Held while a booking is taken, so that none is taken after [`Self::close`].
    is_closed: Mutex<bool>,
    /// The share of requests that it takes, out of [`WHOLE`].
    share: AtomicU32,
    places: Arc<Semaphore>,
}

impl Handlers {
    pub(super) async fn new(process: Process) -> Result<Self, RunError> {
        let (reception, places) =
            (Reception::open(process).await?, Arc::new(Semaphore::new(MOST_UNANSWERED)));
        Ok(Self { reception, is_closed: false.into(), share: WHOLE.into(), places })
    }

    /// `None` if this request should run in a stateless process. Keep the permit until the answer begins.
    pub fn book(&self) -> Option<(Booking, OwnedSemaphorePermit)> {
        let place = self.places.clone().try_acquire_owned().ok()?;
        let (is_closed, share) = (self.is_closed.lock(), self.share.load(Relaxed));
        let is_welcome = !*is_closed && self.reception.serves() && rand::random_range(0..WHOLE) < share;
        is_welcome.then(|| (self.reception.book(), place))
    }

    pub fn close(&self) {
        *self.is_closed.lock() = true;
    }

    /// Whether it has requests, or may have work left from earlier ones. A later call knows better.
    pub fn is_working(&self) -> bool {
        let _no_new_booking = self.is_closed.lock();
        self.reception.life().in_flight.load(Relaxed) > 0 || self.reception.may_have_afterwork()
    }

    /// Whether a request may be what ended the process.
    pub fn had_requests_just_now(&self) -> bool {
        self.reception.idle_time().is_none_or(|idle| idle < Duration::from_millis(200))
    }

    pub(super) fn may_have_afterwork(&self) -> bool {
        let _no_new_booking = self.is_closed.lock();
        self.reception.may_have_afterwork()
    }

    /// Call it every tick.
    pub(super) fn tend(&self) {
        self.reception.process().handlers().close_idle();
        let load_percent = self.reception.life().load_percent.load(Relaxed);
        self.share.store(next_share(self.share.load(Relaxed), load_percent), Relaxed);
    }
}

fn next_share(share: u32, load_percent: u32) -> u32 {
    match load_percent {
        ..CALM_PERCENT => (share + STEP).min(WHOLE),
        CALM_PERCENT..BUSY_PERCENT => share,
        _ => share * 3 / 4,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The share after a minute, where the load is the objects' own plus that share of the handlers'.
    fn settled(start: u32, objects_percent: u32, handlers_percent: u32) -> u32 {
        (0..300).fold(start, |share, _| next_share(share, objects_percent + handlers_percent * share / WHOLE))
    }

    #[test]
    fn handlers_get_only_the_time_that_objects_leave() {
        assert_eq!(settled(0, 20, 30), WHOLE);
        assert!((175..275).contains(&settled(WHOLE, 20, 200)));
        assert_eq!(settled(WHOLE, 80, 30), 0);
    }
}
