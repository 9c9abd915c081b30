//! Finds out whether a process is still working after its responses, as `waitUntil` lets it.
//!
//! `glue/afterwork.js` keeps the count. It is asked only when someone wants the process gone, so a
//! request pays nothing. An answer holds only for the requests that had ended before the question:
//!
//! ```text
//! node      asks ············ books a request  ── hears "none" ── may not stop it
//! process          answers "none" ·········· calls waitUntil
//! ```

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::body::Body;
use http::{StatusCode, header::HOST};
use leasehold_model::TenantId;
use parking_lot::Mutex;
use tokio::time::{sleep, timeout};

use crate::{
    RunError, Runtimes, config::AFTERWORK_HOST, connections::Connections, life::Life, watchdog::TICK,
};

/// How long work may go on after a response.
pub(super) const AFTERWORK_TIME: Duration = Duration::from_secs(30);

#[derive(Clone, Copy, PartialEq)]
enum Knowledge {
    Asking,
    /// The process had no work left after this many arrivals, of which so many were requests that were still open.
    Finished((u64, u32)),
}

pub(crate) struct Afterwork(Arc<Mutex<Knowledge>>);

impl Afterwork {
    /// Starts the count. It must come before the process's first request.
    pub async fn begin(life: &Life) -> Result<Self, RunError> {
        match timeout(AFTERWORK_TIME, has_none(life, "begin")).await {
            Ok(true) => Ok(Self(Arc::new(Mutex::new(Knowledge::Finished((0, 0)))))),
            _ => Err(RunError::not_started("its process does not answer")),
        }
    }

    /// Whether the process has been asked, and has yet to say that it has finished.
    pub fn is_awaited(&self) -> bool {
        *self.0.lock() == Knowledge::Asking
    }

    /// Whether a process with no request to answer is known to have finished. If not, it is asked.
    pub fn is_finished(&self, life: &Arc<Life>) -> bool {
        self.is_finished_after(life.requests.load(Relaxed), life)
    }

    pub async fn finished(&self, life: &Arc<Life>) {
        while !self.is_finished(life) {
            sleep(TICK).await;
        }
    }

    /// [`Self::is_finished`], for work that anything but a request may begin too.
    pub fn is_finished_after(&self, arrivals: u64, life: &Arc<Life>) -> bool {
        let mut known = self.0.lock();
        let requests = (arrivals, life.in_flight.load(Relaxed));
        if *known == Knowledge::Finished(requests) {
            return true;
        }
        if std::mem::replace(&mut *known, Knowledge::Asking) != Knowledge::Asking {
            let (known, life) = (self.0.clone(), life.clone());
            tokio::spawn(async move {
                let finished = async {
                    while life.is_alive() && !has_none(&life, "").await {
                        sleep(TICK).await;
                    }
                };
                let _ = timeout(AFTERWORK_TIME, finished).await;
                *known.lock() = Knowledge::Finished(requests);
            });
        }
        false
    }
}

/// Tells a process that a client has left with no answer. It then stops keeping requests for their unanswered
/// fetches, since it can't tell which was that client's. See `glue/calls/unawaited.js`.
#[derive(Default)]
pub(super) struct Departures(Arc<AtomicBool>);

impl Departures {
    /// Those of one [`TICK`] are told together.
    pub fn tell(&self, life: &Arc<Life>) {
        let Ok(runtime) = tokio::runtime::Handle::try_current() else { return };
        if !self.0.swap(true, Relaxed) {
            let (is_telling, life) = (self.0.clone(), life.clone());
            runtime.spawn(async move {
                sleep(TICK).await;
                is_telling.store(false, Relaxed);
                has_none(&life, "left").await;
            });
        }
    }
}

impl Runtimes {
    /// How long work may go on after a response.
    pub const AFTERWORK_TIME: Duration = AFTERWORK_TIME;

    /// Whether any of a tenant's processes here has ever asked to work on after a response.
    pub fn uses_afterwork(&self, tenant: TenantId) -> bool {
        let lives = self.pool.launcher.lives();
        lives.iter().any(|life| life.version.tenant == tenant && life.has_afterwork.load(Relaxed))
    }
}

pub(super) fn question(path: &str) -> crate::Request {
    let question = http::Request::get(format!("http://{AFTERWORK_HOST}/{path}")).header(HOST, AFTERWORK_HOST);
    question.body(Body::empty()).expect("the address is valid")
}

async fn has_none(life: &Life, path: &str) -> bool {
    let Some(socket) = life.afterwork_socket.get() else { return false };
    let answer = Connections::new(socket.clone()).send(question(path)).await;
    answer.is_ok_and(|(answer, _)| answer.status() == StatusCode::NO_CONTENT)
}
