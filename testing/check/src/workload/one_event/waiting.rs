//! People who wait on WebSockets, and come back when one closes.
//!
//! They have threads of their own. An update wakes them all at once, and on the requests' threads that would be timed as slow writes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use futures::StreamExt;
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::Deserialize;
use tokio::time::{sleep, timeout};
use tokio_tungstenite::tungstenite::Message;
use tokio_util::sync::{CancellationToken, DropGuard};

use super::lines::{Lines, Schedule};
use super::sightings::Sightings;
use super::{Buyers, Terms};
use crate::balancer::Request;
use crate::history::{Breach, Micros};
use crate::session::{LONG_TIMEOUT, Session};
use crate::summary::grown;
use crate::workload::socket::open_one_of_many;

/// On average, as in the shop's page.
const REOPEN_PAUSE: Duration = Duration::from_secs(2);
const LOOKING_EVERY: Duration = Duration::from_millis(100);
/// How many people ask for their place and their pass in the end.
const AUDITED: usize = 64;

/// The sockets stay open until it is dropped, since closing them is a load that other processes might still time.
pub struct Waiting {
    crowd: Arc<Crowd>,
    _leave: DropGuard,
}

struct Crowd {
    session: Arc<Session>,
    buyers: Buyers,
    lines: Mutex<Lines>,
    /// From then on nobody comes or comes back. A crowd that can't get in would otherwise shut out the audit too.
    is_counted: AtomicBool,
}

#[derive(Debug, Deserialize)]
pub struct Standing {
    place: Option<u64>,
    pass: Option<String>,
}

impl Waiting {
    pub fn start(
        session: &Arc<Session>,
        buyers: &Buyers,
        terms: Terms,
        people: u64,
        over: Duration,
    ) -> Result<Self> {
        let began = (session.summary.lock().began_unix * 1e6) as i64;
        let schedule =
            Schedule { opened: terms.opened_at as i64 * 1000 - began, every: terms.update_ms as i64 * 1000 };
        let first = session.now();
        let arrivals = (0..people).map(|person| first + over.as_micros() as Micros * person / people);
        let lines = Mutex::new(Lines::new(schedule, terms.rooms, arrivals));
        let crowd = Arc::new(Crowd {
            session: session.clone(),
            buyers: buyers.clone(),
            lines,
            is_counted: false.into(),
        });

        let threads =
            tokio::runtime::Builder::new_multi_thread().thread_name("waiting").enable_all().build()?;
        (0..people as usize).for_each(|person| drop(threads.spawn(crowd.clone().wait(person))));
        let leave = CancellationToken::new();
        let left = leave.clone().cancelled_owned();
        std::thread::spawn(move || threads.block_on(left));
        Ok(Self { crowd, _leave: leave.drop_guard() })
    }

    /// Gives the updates that were due during the load as long to arrive as a request has, and then counts them.
    pub async fn settle(&self, sightings: &mut Sightings) {
        let Crowd { session, lines, is_counted, .. } = &*self.crowd;
        let (end, began) = ((session.summary.lock().length_seconds * 1e6) as Micros, Instant::now());
        let is_worth_it = || session.summary.lock().is_correct() && began.elapsed() < session.patience;
        while is_worth_it() && !lines.lock().have_heard_until(end) {
            sleep(LOOKING_EVERY).await;
        }
        is_counted.store(true, Relaxed);
        let tallies = lines.lock().tallies(end);
        for (second, tallies) in tallies.iter().enumerate() {
            grown(&mut session.summary.lock().seconds, second).event.merge(tallies);
        }
        lines.lock().show(sightings);

        let audited = {
            let lines = lines.lock();
            let placed = (0..)
                .zip(&lines.people)
                .filter_map(|(person, it)| Some((person, it.place?.place, it.is_admitted)));
            placed.sample(&mut rand::rng(), AUDITED)
        };
        let audit = |(person, place, is_admitted)| self.crowd.audit(person, place, is_admitted);
        futures::future::join_all(audited.into_iter().map(audit)).await;
    }
}

impl Crowd {
    fn name(&self, person: usize) -> String {
        format!("waiter{}x{person}", self.buyers.share.index)
    }

    fn get(&self, person: usize, step: &str) -> Request {
        self.buyers.get(&self.session, &format!("/buyers/{}/{step}", self.name(person)))
    }

    async fn wait(self: Arc<Self>, person: usize) {
        let arrives = self.lines.lock().people[person].arrives;
        sleep(Duration::from_micros(arrives.saturating_sub(self.session.now()))).await;
        while !self.is_counted.load(Relaxed)
            && let Err(error) = self.attend(person).await
        {
            self.lines.lock().hang_up(person);
            self.session.summary.lock().add_errors(format!("waiting: {error}"), 1);
            sleep(REOPEN_PAUSE.mul_f64(rand::random_range(0.5..1.5))).await;
        }
    }

    /// Returns when the socket closes. A person who was told something wrong doesn't come back.
    async fn attend(&self, person: usize) -> Result<()> {
        let request = self.get(person, "wait");
        // On the heap, so that the handshake's state isn't kept for as long as the person waits.
        let mut socket = Box::pin(timeout(LONG_TIMEOUT, open_one_of_many(&self.session, &request))).await??;
        loop {
            let text = match socket.next().await.transpose()? {
                Some(Message::Text(text)) => text,
                Some(Message::Close(Some(close))) => bail!("a socket was closed: {close}"),
                Some(Message::Close(None)) | None => bail!("a socket was closed"),
                Some(_) => continue,
            };
            let now = self.session.now();
            let verdict = self.lines.lock().hear(person, text.as_bytes(), now);
            if let Err((breach, evidence)) = verdict {
                self.session.report(breach, request.path, evidence);
                return Ok(());
            }
        }
    }

    async fn audit(&self, person: usize, place: u64, is_admitted: bool) {
        let request = Request { body: Some("".into()), ..self.get(person, "pass") };
        let (breach, evidence) = match self.session.audit::<Standing>(&request).await {
            Ok(standing) if standing.upholds(place, is_admitted, &self.buyers.pass(&self.name(person))) => {
                return;
            }
            Ok(standing) => {
                (Breach::LostWrite, format!("{standing:?}, after place {place}, admitted: {is_admitted}"))
            }
            Err(error) => (Breach::Unreachable, format!("{error:#}")),
        };
        self.session.report(breach, request.path, evidence);
    }
}

impl Standing {
    /// A person's turn may have come since the last update that they heard.
    pub fn upholds(&self, place: u64, was_admitted: bool, pass: &str) -> bool {
        self.place == Some(place) && self.pass.as_ref().map_or(!was_admitted, |given| given == pass)
    }
}
