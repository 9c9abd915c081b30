//! Buyers at `examples/tickets`. Of six requests, four look at seats, one looks at a cart and one writes.
//!
//! A write holds a seat in a new cart, or pays for an earlier one. Three carts in ten are abandoned, and
//! expire by alarm. One hold in twenty goes for a seat that someone else has already tried.

use std::collections::{HashMap, VecDeque};
use std::sync::Arc;

use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::one_event::Buyers;
use super::seat_ledger::{self, Action, Line, Part, SECTION_SEATS, drawing, key_of};
use super::{Workload, paged_ledger, read, up_to, zipf};
use crate::balancer::Request;
use crate::fleet::Dependency;
use crate::history::{Call, Entry, Key, Micros, Outcome, Seen};
use crate::session::{Due, Exchange, Kind, ObjectNumber, Session};

const TIME_TO_PAY: Micros = 1_000_000;
const RECENT_CARTS: usize = 64;

#[derive(clap::Args)]
pub struct OnSale {
    /// Seat maps for each function
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u64).range(1..=10_000))]
    pub events: u64,
    /// The exponent of the Zipf distribution over a function's seat maps
    #[arg(long, default_value_t = 1.2, value_parser = up_to::<10>)]
    pub event_skew: f64,
    /// The exponent of the Zipf distribution over functions
    #[arg(long, default_value_t = 0.99, value_parser = up_to::<10>)]
    pub host_skew: f64,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(1..=120))]
    pub hold_seconds: u32,
    /// Audit one cart in this many. Every seat map is audited, with every cart's holds and purchases
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    pub audit_every: u64,
    /// Only make carts, so many for each function, and then end. Use it with --clients
    #[arg(long, value_name = "CARTS", requires = "clients")]
    pub fill: Option<u32>,
    #[arg(skip)]
    crowd: Mutex<Crowd>,
    /// If the seat maps are the blocks of one event.
    #[arg(skip)]
    buyers: Option<Buyers>,
}

impl Default for OnSale {
    fn default() -> Self {
        Self {
            events: 20,
            event_skew: 1.2,
            host_skew: 0.99,
            hold_seconds: 10,
            audit_every: 1,
            fill: None,
            crowd: Mutex::default(),
            buyers: None,
        }
    }
}

#[derive(Default)]
struct Crowd {
    carts: u32,
    is_full: bool,
    /// By seat map: the first seat that nobody has tried.
    next_seats: HashMap<u32, u64>,
    will_pay: VecDeque<(Micros, Object)>,
    recent: VecDeque<Object>,
}

/// A seat map, with `cart` 0, or one of its carts.
#[derive(Clone, Copy)]
struct Object {
    map: u32,
    cart: u32,
}

impl Object {
    fn number(self) -> ObjectNumber {
        u64::from(self.map) << 32 | u64::from(self.cart)
    }

    fn numbered(number: ObjectNumber) -> Self {
        Self { map: (number >> 32) as u32, cart: number as u32 }
    }

    fn seat_map(self) -> Self {
        Self { cart: 0, ..self }
    }
}

#[derive(Deserialize)]
struct Section {
    version: u64,
    seats: String,
}

#[derive(Deserialize)]
struct Cart {
    changes: Vec<Change>,
}

#[derive(Deserialize)]
struct Change {
    key: Option<String>,
    action: Action,
}

#[derive(Deserialize)]
struct Receipt {
    accepted: bool,
    version: u64,
    seats: Vec<u64>,
    cart: Cart,
}

impl Cart {
    /// A cart's one part is a running hash of its changes.
    fn ledger(&self) -> Vec<Entry> {
        let entry = |hash: &mut u64, change: &Change| {
            *hash = xxh3_64_with_seed(
                change.key.as_deref().unwrap_or("").as_bytes(),
                *hash ^ change.action as u64,
            );
            Some(Entry { key: change.key.as_deref().map(key_of), sets: vec![(0, *hash)] })
        };
        self.changes.iter().scan(0, entry).collect()
    }

    /// The cart as the write with this key left it, or else as it is now.
    fn seen(&self, key: Option<Key>) -> Seen {
        let ledger = self.ledger();
        let written = key.and_then(|key| ledger.iter().position(|entry| entry.key == Some(key)));
        let version = written.map_or(ledger.len(), |index| index + 1);
        Seen {
            version: version as u64,
            part: 0,
            value: ledger[..version].last().map_or(0, |entry| entry.sets[0].1),
        }
    }
}

impl OnSale {
    pub(super) fn of_one_event(buyers: Buyers, blocks: u64, skew: f64, audit_every: u64) -> Self {
        Self { events: blocks, event_skew: skew, audit_every, buyers: Some(buyers), ..Self::default() }
    }

    pub(super) fn seat_map(map: usize) -> ObjectNumber {
        Object { map: map as u32, cart: 0 }.number()
    }

    /// This process's nth cart or seat. Those that share seat maps take turns at the numbers.
    fn own(&self, nth: u64) -> u64 {
        self.buyers.as_ref().map_or(nth, |buyers| nth * buyers.share.processes + buyers.share.index)
    }

    fn nth(&self, own: u64) -> u64 {
        self.buyers.as_ref().map_or(own, |buyers| own / buyers.share.processes)
    }

    fn get(&self, session: &Session, object: Object, rest: &str) -> Request {
        let host = &session.hosts[(u64::from(object.map) / self.events) as usize];
        Request::get(host, format!("/api/events/{}{rest}", self.name(session, object.number())))
    }

    /// Pays for a cart whose time has come, or else holds a seat.
    pub(super) async fn buy(&self, session: &Session, due: Due) {
        let ready = self.crowd.lock().will_pay.pop_front_if(|(time, _)| *time <= due.0);
        match ready {
            Some((_, cart)) => self.pay(session, due, cart).await,
            None => self.hold(session, due).await,
        }
    }

    fn pick_map(&self, session: &Session) -> u32 {
        (zipf(session.hosts.len() as u64, self.host_skew) * self.events + zipf(self.events, self.event_skew))
            as u32
    }

    async fn look_at_seats(&self, session: &Session, due: Due) {
        let map = Object { map: self.pick_map(session), cart: 0 };
        let on_sale = self.crowd.lock().next_seats.get(&map.map).map_or(0, |seat| seat / SECTION_SEATS);
        // Mostly the section that is selling, and sometimes one where holds are expiring.
        let section = if rand::random_ratio(1, 10) { rand::random_range(0..=on_sale) } else { on_sale };
        let seen = |view: &Section| Part::Section(section).seen(view.version, drawing(view.seats.as_bytes()));
        read(session, due, map.number(), || self.get(session, map, &format!("/sections/{section}")), seen)
            .await;
    }

    async fn hold(&self, session: &Session, due: Due) {
        let (cart, seat) = {
            let mut crowd = self.crowd.lock();
            let map = match self.fill {
                None => self.pick_map(session),
                Some(each) if crowd.carts / session.hosts.len() as u32 >= each => {
                    crowd.is_full = true;
                    return;
                }
                Some(_) => crowd.carts % session.hosts.len() as u32 * self.events as u32,
            };
            crowd.carts += 1;
            let cart = Object { map, cart: self.own(crowd.carts.into()) as u32 };
            let next = crowd.next_seats.entry(map).or_default();
            if self.fill.is_none() && *next > 0 && rand::random_ratio(1, 20) {
                let untried = self.own(*next);
                (cart, rand::random_range(untried.saturating_sub(SECTION_SEATS)..untried))
            } else {
                (cart, self.own(std::mem::replace(next, *next + 1)))
            }
        };
        let body = format!(r#"{{"seat":{seat},"seconds":{}}}"#, self.hold_seconds);
        let claim = |receipt: &Receipt| match receipt.accepted {
            true => Part::Holder(seat).seen(receipt.version, cart.cart.into()),
            false => Part::Taken(seat).seen(receipt.version, 1),
        };
        if self.write(session, due, cart, "hold", body, claim).await {
            let mut crowd = self.crowd.lock();
            crowd.recent.truncate(RECENT_CARTS - 1);
            crowd.recent.push_front(cart);
            crowd.will_pay.extend(rand::random_ratio(7, 10).then(|| (session.now() + TIME_TO_PAY, cart)));
        }
    }

    async fn pay(&self, session: &Session, due: Due, cart: Object) {
        let claim = |receipt: &Receipt| match receipt.seats.first() {
            Some(&seat) => Part::Buyer(seat).seen(receipt.version, cart.cart.into()),
            None => Part::Holds(cart.cart.into()).seen(receipt.version, 0),
        };
        self.write(session, due, cart, "checkout", String::new(), claim).await;
    }

    /// One request is a write to two objects. Returns whether it was accepted.
    async fn write(
        &self,
        session: &Session,
        due: Due,
        cart: Object,
        step: &str,
        body: String,
        claim: impl FnOnce(&Receipt) -> Seen,
    ) -> bool {
        let key = key_of(&format!("{}/{step}/1", cart.cart));
        let request = |_| Request {
            body: Some(body.clone().into()),
            credential: self.buyers.as_ref().map(|buyers| buyers.cookie(&cart.cart.to_string())),
            ..self.get(session, cart, &format!("/{step}"))
        };
        let exchange: Exchange<Receipt> =
            session.exchange(Kind::Write, due, request, |r: &Receipt| r.accepted).await;
        let receipt = exchange.answer.as_ref();
        let accepted = receipt.is_some_and(|receipt| receipt.accepted);
        let claims = [receipt.map(claim), receipt.map(|receipt| receipt.cart.seen(Some(key)))];
        for (object, seen) in [cart.seat_map(), cart].into_iter().zip(claims) {
            let outcome = match seen {
                None => Outcome::InDoubt(key),
                Some(seen) if accepted => Outcome::Wrote(key, seen),
                Some(seen) if exchange.in_doubt => Outcome::RefusedInDoubt(key, seen),
                Some(seen) => Outcome::Refused(seen),
            };
            session.record(object.number(), exchange.call(outcome));
        }
        accepted
    }
}

impl Workload for OnSale {
    async fn request(&self, session: &Arc<Session>, due: Due) {
        if self.fill.is_some() {
            return self.hold(session, due).await;
        }
        let cart = match rand::random_range(0..6) {
            0 => return self.buy(session, due).await,
            1 => self.crowd.lock().recent.iter().choose(&mut rand::rng()).copied(),
            _ => None,
        };
        match cart {
            Some(cart) => {
                read(
                    session,
                    due,
                    cart.number(),
                    || self.get(session, cart, ""),
                    |now: &Cart| now.seen(None),
                )
                .await;
            }
            None => self.look_at_seats(session, due).await,
        }
    }

    fn name(&self, session: &Session, object: ObjectNumber) -> String {
        let run = self.buyers.as_ref().map_or(&session.run, |buyers| &buyers.sale);
        match Object::numbered(object) {
            Object { map, cart: 0 } => format!("{run}-{map}"),
            Object { map, cart } => format!("{run}-{map}/carts/{cart}"),
        }
    }

    fn is_done(&self) -> bool {
        self.crowd.lock().is_full
    }

    fn dependencies(&self, session: &Session, number: ObjectNumber, writes: bool) -> Option<Vec<Dependency>> {
        let object = Object::numbered(number);
        let host = String::from_utf8_lossy(self.get(session, object, "").host.as_bytes()).into_owned();
        let event = self.name(session, object.seat_map().number());
        let cart = Dependency { host: host.clone(), class: "Cart", name: format!("{event}/{}", object.cart) };
        let class = if self.buyers.is_some() { "Block" } else { "SeatMap" };
        let seat_map = Dependency { host, class, name: event };
        match (object.cart, writes) {
            (0, true) => None,
            (0, false) => Some(vec![seat_map]),
            (_, true) => Some(vec![cart, seat_map]),
            (_, false) => Some(vec![cart]),
        }
    }

    fn audits(&self, object: ObjectNumber) -> bool {
        self.nth(Object::numbered(object).cart.into()).is_multiple_of(self.audit_every)
    }

    async fn ledger(
        &self,
        session: &Session,
        number: ObjectNumber,
        calls: &mut Vec<Call>,
    ) -> anyhow::Result<Vec<Entry>> {
        let object = Object::numbered(number);
        if object.cart != 0 {
            return Ok(session.audit::<Cart>(&self.get(session, object, "")).await?.ledger());
        }
        // The seats are stored apart from the ledger, so look at them all once more.
        let last = self.crowd.lock().next_seats.get(&object.map).map(|nth| self.own(*nth) / SECTION_SEATS);
        for section in last.into_iter().flat_map(|last| 0..=last) {
            let start = session.now();
            let view: Section =
                session.audit(&self.get(session, object, &format!("/sections/{section}"))).await?;
            let outcome =
                Outcome::Read(Part::Section(section).seen(view.version, drawing(view.seats.as_bytes())));
            calls.push(Call { start, end: session.now(), outcome, timed: false });
        }
        let mut lines: Vec<Line> =
            paged_ledger(session, |after| self.get(session, object, &format!("/ledger?after={after}")))
                .await?;
        let is_own = |cart| self.buyers.as_ref().is_none_or(|buyers| buyers.owns(cart));
        lines.iter_mut().for_each(|line| line.disown_unless(is_own));
        let report = |breach, evidence| session.report(breach, self.name(session, number), evidence);
        seat_ledger::check_receipts(calls, report);
        Ok(seat_ledger::replay(&lines, report))
    }
}
