//! One event at `examples/tickets/big-sale`: buyers who write to its blocks, polls of what is free, and people who wait on WebSockets.
//!
//! Several processes may share the event. Each has carts and people of its own, reads every block's whole ledger, and checks
//! what it was told itself, on its own clock.

mod figures;
mod lines;
mod sightings;
#[cfg(test)]
mod tests;
mod waiting;

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use clap::value_parser;
use hmac::{Hmac, KeyInit, Mac};
use http::HeaderName;
use http::header::{AUTHORIZATION, COOKIE};
use parking_lot::Mutex;
use rustix::process::{Resource, getrlimit};
use serde::Deserialize;
use serde_json::json;
use sha2::Sha256;
use tokio::sync::Semaphore;

pub use self::figures::{EventFigures, EventTallies};
use self::sightings::Sightings;
use self::waiting::Waiting;
use super::{OnSale, Share, Workload, up_to};
use crate::apps::SALE_SECRET;
use crate::balancer::{Attempt, Request};
use crate::fleet::Dependency;
use crate::history::{Breach, Call, Entry};
use crate::session::{Due, Kind, LONG_TIMEOUT, ObjectNumber, Session};
use crate::summary::grown;

/// So many that no block sells out.
const SEATS: u64 = 24_000_000;
/// People's sockets leave a fifth of the process's open files to the requests.
const SPARE_ONE_IN: u64 = 5;
const MOST_POLLS_IN_FLIGHT: u64 = 8_000;
const OPENING_PAUSE: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct OneEvent {
    /// The share of requests that are buyers' writes. The rest are polls
    #[arg(long, default_value_t = 0.04, value_parser = up_to::<1>)]
    pub writes: f64,
    /// The seat maps that the hall is split into
    #[arg(long, default_value_t = 32, value_parser = value_parser!(u64).range(1..=256))]
    pub blocks: u64,
    /// The exponent of the Zipf distribution over them
    #[arg(long, default_value_t = 0.99, value_parser = up_to::<10>)]
    pub block_skew: f64,
    /// How many people wait on WebSockets, in all
    #[arg(long, default_value_t = 1000)]
    pub waiting: u64,
    /// The sale has a waiting room for every so many
    #[arg(long, default_value_t = 16_000, value_parser = value_parser!(u64).range(1..=32_000))]
    pub room_size: u64,
    /// They arrive evenly over this long
    #[arg(long, value_name = "SECONDS", default_value_t = 10)]
    pub join_seconds: u32,
    /// The time between two updates
    #[arg(long, default_value_t = 2000, value_parser = value_parser!(u64).range(100..=60_000))]
    pub update_ms: u64,
    /// The shop's SALE_SECRET, with which the load opens the sale and signs its buyers' passes
    #[arg(long, default_value = SALE_SECRET)]
    pub secret: String,
    /// Audit one cart in this many. Every block is audited, with every cart's holds and purchases
    #[arg(long, default_value_t = 1, value_parser = value_parser!(u64).range(1..))]
    pub audit_every: u64,
    #[arg(skip)]
    share: Option<Share>,
    #[arg(skip)]
    open: OnceLock<Open>,
}

/// This process's buyers at a sale. Their turn has come already.
#[derive(Clone)]
pub(super) struct Buyers {
    pub sale: String,
    pub share: Share,
    secret: String,
}

#[derive(Clone, Copy, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Terms {
    blocks: usize,
    seats: u64,
    rooms: u64,
    update_ms: u64,
    /// In Unix milliseconds, by the board's clock.
    opened_at: u64,
}

struct Open {
    terms: Terms,
    buying: OnSale,
    poll: Request,
    /// Apart from the session's connections, so that polls that hang can't keep a write from being sent.
    poll_connections: Semaphore,
    sightings: Mutex<Sightings>,
    waiting: Waiting,
}

impl Buyers {
    pub fn owns(&self, cart: u64) -> bool {
        cart % self.share.processes == self.share.index
    }

    pub fn cookie(&self, buyer: &str) -> (HeaderName, String) {
        (COOKIE, format!("pass-{}={}", self.sale, self.pass(buyer)))
    }

    fn pass(&self, buyer: &str) -> String {
        let signer = Hmac::<Sha256>::new_from_slice(self.secret.as_bytes()).expect("a key of any length");
        hex::encode(signer.chain_update(format!("pass/{}/{buyer}", self.sale)).finalize().into_bytes())
    }

    fn get(&self, session: &Session, rest: &str) -> Request {
        Request::get(&session.hosts[0], format!("/api/sales/{}{rest}", self.sale))
    }
}

impl OneEvent {
    /// With every flag's default.
    pub fn new(share: Share) -> Result<Self> {
        let flags = <Self as clap::Args>::augment_args(clap::Command::new("one-event"));
        let mut event: Self = clap::FromArgMatches::from_arg_matches(&flags.get_matches_from(["one-event"]))?;
        event.share(share).map(|()| event)
    }

    /// The most people that one process can have waiting.
    pub fn most_people() -> u64 {
        open_files() - open_files() / SPARE_ONE_IN
    }

    /// How many open files are left for requests, in a process with this part of the load.
    pub fn spare_files(&self, fraction: f64) -> Result<u64> {
        let (people, most) = (self.people(fraction), Self::most_people());
        ensure!(
            people <= most,
            "a client that may open {} files holds {most} people, not {people}; --waiting {} takes {} clients",
            open_files(),
            self.waiting,
            self.waiting.div_ceil(most)
        );
        Ok(open_files() - people)
    }

    fn people(&self, fraction: f64) -> u64 {
        (self.waiting as f64 * fraction).round() as u64
    }

    fn opened(&self) -> &Open {
        self.open.get().expect("the event has begun")
    }

    /// Every process asks for the same terms, and the first opens the sale.
    async fn open_sale(&self, session: &Session, buyers: &Buyers) -> Result<Terms> {
        let Share { processes, fraction, seconds, .. } = buyers.share;
        let people = self.people(fraction) * processes;
        let terms = json!({
            "blocks": self.blocks,
            "seats": SEATS,
            "rooms": people.div_ceil(self.room_size).max(1),
            // So that about half have had their turn by the end.
            "admitPerSecond": (people / u64::from(seconds.max(1)) / 2).max(1),
            "updateMs": self.update_ms,
            "seconds": u64::from(seconds) + session.patience.as_secs() + 1,
        });
        let request = Request {
            body: Some(terms.to_string().into()),
            credential: Some((AUTHORIZATION, format!("Bearer {}", self.secret))),
            ..buyers.get(session, "")
        };
        loop {
            match session.balancer.send(&session.node_for(&request.host), &request, LONG_TIMEOUT).await {
                Attempt::Answered(body) => return Ok(serde_json::from_slice(&body)?),
                Attempt::Unsent(why) | Attempt::Failed { why, .. }
                    if why.starts_with('4') || Duration::from_micros(session.now()) > LONG_TIMEOUT =>
                {
                    bail!(why)
                }
                _ => tokio::time::sleep(OPENING_PAUSE).await,
            }
        }
    }
}

fn open_files() -> u64 {
    getrlimit(Resource::Nofile).maximum.unwrap_or(u64::MAX)
}

impl Open {
    /// A poll is not repeated, since the next one comes anyway.
    async fn poll(&self, session: &Session, due: Due) {
        let start = session.now();
        let attempt = match self.poll_connections.try_acquire() {
            Ok(_connection) => {
                session.balancer.send(&session.node_for(&self.poll.host), &self.poll, session.timeout).await
            }
            Err(_) => {
                grown(&mut session.summary.lock().seconds, second(due.0)).client.unsent += 1;
                Attempt::Unsent("the client has no connection to spare for a poll".into())
            }
        };
        let end = session.now();
        let answer = match attempt {
            Attempt::Answered(body) => session.parse(&self.poll, &body),
            Attempt::Unsent(why) | Attempt::Failed { why, .. } => {
                session.summary.lock().add_errors(why, 1);
                None
            }
        };
        session.count(Kind::Read, due, end, answer.as_ref().map(|_| true), 0);
        if let Some(answer) = answer {
            self.sightings.lock().add_poll(answer, second(due.0), start, end);
        }
    }
}

fn second(time: u64) -> usize {
    (time / 1_000_000) as usize
}

impl Workload for OneEvent {
    fn share(&mut self, share: Share) -> Result<()> {
        ensure!(
            share.processes == 1 || share.start_at.is_some(),
            "clients that share an event need --start-at"
        );
        self.share = Some(share);
        self.spare_files(share.fraction).map(drop)
    }

    async fn begin(self: Arc<Self>, session: &Arc<Session>) -> Result<()> {
        ensure!(
            session.hosts.len() == 1,
            "one event is at one function, and {} are named",
            session.hosts.len()
        );
        let share = self.share.expect("`new` and the command both tell it its share");
        let shared = share.start_at.filter(|_| share.processes > 1);
        let sale = shared.map_or(session.run.clone(), |time| format!("at{time}"));
        let buyers = Buyers { sale, share, secret: self.secret.clone() };
        let most_polls = MOST_POLLS_IN_FLIGHT.min(self.spare_files(share.fraction)? / 2);
        let terms = self.open_sale(session, &buyers).await.context("cannot open the sale")?;
        let arrivals = Duration::from_secs(self.join_seconds.into());
        let waiting = Waiting::start(session, &buyers, terms, self.people(share.fraction), arrivals)?;
        self.open.get_or_init(|| Open {
            terms,
            poll: buyers.get(session, "/availability"),
            poll_connections: Semaphore::new(most_polls as usize),
            buying: OnSale::of_one_event(buyers, self.blocks, self.block_skew, self.audit_every),
            sightings: Mutex::default(),
            waiting,
        });
        Ok(())
    }

    async fn request(&self, session: &Arc<Session>, due: Due) {
        match rand::random_bool(self.writes) {
            true => self.opened().buying.buy(session, due).await,
            false => self.opened().poll(session, due).await,
        }
    }

    async fn settle(&self, session: &Session) {
        let Open { terms, poll, sightings, waiting, .. } = self.opened();
        let mut sightings = std::mem::take(&mut *sightings.lock());
        waiting.settle(&mut sightings).await;
        let mut calls = session.calls.lock();
        let numbers = Vec::from_iter((0..terms.blocks).map(OnSale::seat_map));
        let mut blocks =
            Vec::from_iter(numbers.iter().map(|number| calls.remove(number).unwrap_or_default()));
        let garbled = |evidence| session.report(Breach::GarbledAnswer, poll.path.clone(), evidence);
        let ages = sightings.add_to(&mut blocks, terms.seats, garbled);
        calls.extend(numbers.into_iter().zip(blocks));
        for (second, ages) in ages.into_iter().enumerate() {
            grown(&mut session.summary.lock().seconds, second).event.ages = ages;
        }
    }

    fn name(&self, session: &Session, object: ObjectNumber) -> String {
        self.opened().buying.name(session, object)
    }

    fn dependencies(&self, session: &Session, object: ObjectNumber, writes: bool) -> Option<Vec<Dependency>> {
        self.opened().buying.dependencies(session, object, writes)
    }

    fn audits(&self, object: ObjectNumber) -> bool {
        self.opened().buying.audits(object)
    }

    async fn ledger(
        &self,
        session: &Session,
        object: ObjectNumber,
        calls: &mut Vec<Call>,
    ) -> Result<Vec<Entry>> {
        self.opened().buying.ledger(session, object, calls).await
    }
}
