//! The requests that one process has, and whether it has finished with them.

use std::{
    sync::{
        Arc, LazyLock,
        atomic::{AtomicU32, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use parking_lot::Mutex;

use super::{
    afterwork::{AFTERWORK_TIME, Afterwork, Departures},
    arrears::Arrears,
};
use crate::{Process, RunError, farewell::Farewell, life::Life};

/// A process with this many requests in flight gets no more. They are WebSockets, as a rule, and each
/// takes 90 KB and two descriptors there. One with subrequests takes more, and workerd exits when it has none left.
static FULL_REQUESTS: LazyLock<u32> =
    LazyLock::new(|| (leasehold_annex::descriptor_limit() / 8).min(2500) as u32);
static FULL_CONNECTIONS: LazyLock<usize> =
    LazyLock::new(|| (leasehold_annex::descriptor_limit() / 8).min(8192));

pub(super) struct Reception {
    process: Process,
    last_ended: Mutex<Instant>,
    afterwork: Afterwork,
    pub arrears: Arc<Arrears>,
    departures: Departures,
    /// How many of the requests in flight have been answered, and stay open as WebSockets.
    sockets: AtomicU32,
    farewell: Arc<Farewell>,
}

/// Keeps a process running for one request.
pub struct Booking(Arc<Reception>);

/// A request that has been sent to its process. Dropping this says that its client has left.
pub struct Awaited<'a>(&'a Reception);

impl Awaited<'_> {
    pub fn answered(self) {
        std::mem::forget(self);
    }
}

impl Drop for Awaited<'_> {
    fn drop(&mut self) {
        self.0.departures.tell(self.0.process.life());
    }
}

impl Booking {
    pub fn await_answer(&self) -> Awaited<'_> {
        Awaited(&self.0)
    }

    pub fn process(&self) -> &Process {
        &self.0.process
    }

    pub(crate) fn farewell(&self) -> &Arc<Farewell> {
        &self.0.farewell
    }

    /// Holds the booking for a WebSocket's life, which a drain doesn't wait for.
    pub(crate) async fn hold_for_socket(self, socket: impl Future<Output = ()>) {
        *self.0.last_ended.lock() = Instant::now();
        self.0.sockets.fetch_add(1, Relaxed);
        socket.await;
        self.0.sockets.fetch_sub(1, Relaxed);
    }
}

impl Drop for Booking {
    fn drop(&mut self) {
        let mut last_ended = self.0.last_ended.lock();
        *last_ended = Instant::now();
        self.0.life().in_flight.fetch_sub(1, Relaxed);
    }
}

impl Reception {
    pub async fn open(process: Process, farewell: Arc<Farewell>) -> Result<Arc<Self>, RunError> {
        let afterwork = Afterwork::begin(process.life()).await?;
        // A moment for the requests that it was started for to take their bookings.
        let last_ended = Mutex::new(Instant::now() + Duration::from_secs(1));
        Ok(Arc::new(Self {
            arrears: Arrears::new(process.life().clone()),
            process,
            last_ended,
            afterwork,
            departures: Departures::default(),
            sockets: 0.into(),
            farewell,
        }))
    }

    pub fn process(&self) -> &Process {
        &self.process
    }

    pub fn book(self: &Arc<Self>) -> Booking {
        self.life().in_flight.fetch_add(1, Relaxed);
        self.life().requests.fetch_add(1, Relaxed);
        Booking(self.clone())
    }

    pub fn life(&self) -> &Life {
        self.process.life()
    }

    /// How long it has had no request, unless it is thought to be working.
    pub fn idle_time(&self) -> Option<Duration> {
        let last_ended = self.last_ended.lock();
        let idle = Instant::now().checked_duration_since(*last_ended)?;
        let is_working =
            self.life().in_flight.load(Relaxed) > 0 || idle < AFTERWORK_TIME && self.afterwork.is_awaited();
        (!is_working).then_some(idle)
    }

    /// Whether it may still be answering, or doing what it was asked to do after a response. If so it is asked,
    /// and a later call knows better. The caller holds the crew's lock.
    pub fn may_have_afterwork(&self) -> bool {
        let life = self.process.life();
        let is_recent = self.last_ended.lock().elapsed() < AFTERWORK_TIME;
        let is_answering = life.in_flight.load(Relaxed) > self.sockets.load(Relaxed);
        life.is_alive() && (is_answering || (is_recent && !self.afterwork.is_finished(life)))
    }

    pub fn serves(&self) -> bool {
        self.life().is_alive() && !self.life().has_stalled.load(Relaxed) && !self.is_full()
    }

    /// Most of its connections are left for the requests that it has.
    pub fn is_full(&self) -> bool {
        self.life().in_flight.load(Relaxed) >= *FULL_REQUESTS
            || Arc::strong_count(&self.life().connections) > *FULL_CONNECTIONS
    }
}
