//! What the clients do.

mod chat;
mod counters;
mod on_sale;
mod one_event;
mod registers;
mod seat_ledger;
mod socket;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rand_distr::{Distribution, Zipf};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

pub use chat::Chat;
pub use counters::Counters;
pub use on_sale::OnSale;
pub use one_event::{EventFigures, EventTallies, OneEvent};
pub use registers::Registers;

use self::socket::open_socket;
use crate::balancer::Request;
use crate::fleet::Dependency;
use crate::history::{Call, Entry, Key, Outcome, Seen};
use crate::session::{Due, Kind, ObjectNumber, Session};

/// One process's place among those that load the same functions together.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Share {
    pub index: u64,
    pub processes: u64,
    /// Its part of the whole load, which other regions' processes share too.
    pub fraction: f64,
    /// The Unix time at which they all begin.
    pub start_at: Option<u64>,
    pub seconds: u32,
}

impl Share {
    pub fn alone(seconds: u32) -> Self {
        Self { index: 0, processes: 1, fraction: 1.0, start_at: None, seconds }
    }
}

pub trait Workload: Send + Sync + 'static {
    /// Tells it of the other processes, before it begins. Most workloads have objects of their own, and don't care.
    fn share(&mut self, _: Share) -> anyhow::Result<()> {
        Ok(())
    }

    /// Starts whatever runs beside the requests.
    fn begin(self: Arc<Self>, _: &Arc<Session>) -> impl Future<Output = anyhow::Result<()>> + Send {
        async { Ok(()) }
    }

    /// Makes one request, and records it.
    fn request(&self, session: &Arc<Session>, due: Due) -> impl Future<Output = ()> + Send;

    /// Whether a closed loop's clients have nothing more to do.
    fn is_done(&self) -> bool {
        false
    }

    /// Gathers any evidence that is still out, once the requests have ended.
    fn settle(&self, _: &Session) -> impl Future<Output = ()> + Send {
        async {}
    }

    fn name(&self, session: &Session, object: ObjectNumber) -> String {
        format!("{}-{object}", session.run)
    }

    /// The objects that a read or write of this one needs, or `None` if its stalls are counted at another.
    fn dependencies(&self, _: &Session, _: ObjectNumber, _writes: bool) -> Option<Vec<Dependency>> {
        Some(Vec::new())
    }

    fn audits(&self, _: ObjectNumber) -> bool {
        true
    }

    /// Reads an object's ledger. It may add final reads to the calls.
    fn ledger(
        &self,
        session: &Session,
        object: ObjectNumber,
        calls: &mut Vec<Call>,
    ) -> impl Future<Output = anyhow::Result<Vec<Entry>>> + Send;
}

/// Parses a flag whose number must be from 0 to `MOST`.
fn up_to<const MOST: u8>(text: &str) -> Result<f64, String> {
    let number = text.parse().ok().filter(|number| (0.0..=MOST.into()).contains(number));
    number.ok_or_else(|| format!("it must be a number from 0 to {MOST}"))
}

/// Draws from `0..count`, with the chance of the nth falling as n to the power `-skew`.
fn zipf(count: u64, skew: f64) -> u64 {
    let ranks = Zipf::new(count as f64, skew).expect("a count above zero and a skew of zero or more");
    ranks.sample(&mut rand::rng()) as u64 - 1
}

/// Objects of counter and register workloads are dealt out over the hosts.
fn request_for(session: &Session, object: ObjectNumber, path: String, body: Option<String>) -> Request {
    let host = &session.hosts[object as usize % session.hosts.len()];
    Request { body: body.map(Into::into), ..Request::get(host, path) }
}

async fn read<T: DeserializeOwned>(
    session: &Session,
    due: Due,
    object: ObjectNumber,
    request: impl Fn() -> Request,
    seen: impl FnOnce(&T) -> Seen,
) {
    let exchange = session.exchange(Kind::Read, due, |_| request(), |_| true).await;
    session.record(
        object,
        exchange.call(exchange.answer.as_ref().map(seen).map_or(Outcome::ReadFailed, Outcome::Read)),
    );
}

/// A write that isn't idempotent. Each attempt that may have run is a write of its own, with its own key.
async fn write_afresh<T: DeserializeOwned>(
    session: &Session,
    due: Due,
    object: ObjectNumber,
    request: impl Fn(Key) -> Request,
    seen: impl FnOnce(&T) -> Seen,
) -> Option<Seen> {
    let (mut key, mut sent) = (fresh_key(), 0);
    let attempt = |unanswered: Option<_>| {
        if let Some((start, end)) = unanswered {
            session.record(object, Call { start, end, outcome: Outcome::InDoubt(key), timed: true });
            key = fresh_key();
        } else if sent > 0 {
            return request(key);
        }
        sent = session.now();
        request(key)
    };
    let exchange = session.exchange(Kind::Write, due, attempt, |_| true).await;
    let seen = exchange.answer.as_ref().map(seen);
    let outcome = seen.map_or(Outcome::InDoubt(key), |seen| Outcome::Wrote(key, seen));
    session.record(object, Call { start: sent, ..exchange.call(outcome) });
    seen
}

fn fresh_key() -> Key {
    static NEXT: AtomicU64 = AtomicU64::new(1);
    NEXT.fetch_add(1, Relaxed)
}

/// Reads a ledger page by page, up to the version that its first page names. Entry `i` has version `i + 1`.
async fn paged_ledger<T: DeserializeOwned>(
    session: &Session,
    request: impl Fn(usize) -> Request,
) -> anyhow::Result<Vec<T>> {
    #[derive(Deserialize)]
    struct Page<T> {
        version: usize,
        entries: Vec<Numbered<T>>,
    }
    #[derive(Deserialize)]
    struct Numbered<T> {
        version: usize,
        #[serde(flatten)]
        entry: T,
    }
    let (mut entries, mut wanted) = (Vec::new(), None);
    while wanted.is_none_or(|wanted| entries.len() < wanted) {
        let page: Page<T> = session.audit(&request(entries.len())).await?;
        let wanted = *wanted.get_or_insert(page.version);
        anyhow::ensure!(wanted == 0 || !page.entries.is_empty(), "its ledger ends before version {wanted}");
        for Numbered { version, entry } in page.entries {
            anyhow::ensure!(version == entries.len() + 1, "its ledger has a gap before version {version}");
            entries.push(entry);
        }
    }
    Ok(entries)
}
