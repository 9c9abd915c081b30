//! The rules of a seat map, written apart from the shop's own code, and applied to its ledger.

use std::collections::HashMap;

use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64;

use crate::history::{Breach, Call, Entry, Key, Outcome, Seen};

pub const SECTION_SEATS: u64 = 240;
const EMPTY_SECTION: [u8; SECTION_SEATS as usize] = [b'.'; SECTION_SEATS as usize];

/// The parts of a seat map that an answer can speak of.
#[derive(Clone, Copy)]
pub enum Part {
    /// A section's [`drawing`].
    Section(u64),
    /// Whether a seat is held or sold.
    Taken(u64),
    /// The cart that holds a seat.
    Holder(u64),
    /// The cart that bought a seat.
    Buyer(u64),
    /// How many seats a cart holds.
    Holds(u64),
    /// How many seats are held or sold.
    AllTaken,
}

const BUYER: u64 = 3;

impl Part {
    fn number(self) -> u64 {
        let (index, kind) = match self {
            Self::Section(section) => (section, 0),
            Self::Taken(seat) => (seat, 1),
            Self::Holder(seat) => (seat, 2),
            Self::Buyer(seat) => (seat, BUYER),
            Self::Holds(cart) => (cart, 4),
            Self::AllTaken => (0, 5),
        };
        index * 10 + kind
    }

    pub fn seen(self, version: u64, value: u64) -> Seen {
        Seen { version, part: self.number(), value }
    }
}

/// A section's hash, which is 0 while it is empty.
pub fn drawing(seats: &[u8]) -> u64 {
    xxh3_64(seats) ^ xxh3_64(&EMPTY_SECTION)
}

#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Action {
    Hold,
    Release,
    Sell,
    Expire,
}

#[derive(Debug, Deserialize)]
pub struct Line {
    key: Option<String>,
    action: Action,
    cart: String,
    seats: Vec<u64>,
}

impl Line {
    fn cart(&self) -> u64 {
        self.cart.parse().unwrap_or(u64::MAX)
    }

    /// Another process answers for the writes of its own carts. Here they count as the object's own doing.
    pub fn disown_unless(&mut self, is_own: impl FnOnce(u64) -> bool) {
        let is_own = is_own(self.cart());
        self.key.take_if(|_| !is_own);
    }
}

/// The shop's idempotency keys are text.
pub fn key_of(text: &str) -> Key {
    xxh3_64(text.as_bytes())
}

/// Turns the shop's ledger into the checker's, and reports each line that the rules forbid.
pub fn replay(lines: &[Line], mut report: impl FnMut(Breach, String)) -> Vec<Entry> {
    let (mut sections, mut holders, mut holds) = (HashMap::new(), HashMap::new(), HashMap::<u64, u64>::new());
    let mut all_taken = 0;
    let entry = |line: &Line| {
        let cart = line.cart();
        let mut sets = Vec::new();
        for &seat in &line.seats {
            let section = sections.entry(seat / SECTION_SEATS).or_insert(EMPTY_SECTION);
            let mark = &mut section[(seat % SECTION_SEATS) as usize];
            let held_by_cart = holders.remove(&seat) == Some(cart);
            let (allowed, next) = match line.action {
                Action::Hold => (*mark == b'.', b'h'),
                Action::Sell => (held_by_cart, b's'),
                Action::Release | Action::Expire => (held_by_cart, b'.'),
            };
            if !allowed {
                let breach =
                    if (*mark, next) == (b's', b's') { Breach::SoldTwice } else { Breach::ImpossibleLedger };
                report(breach, format!("{line:?} found the seat marked '{}'", *mark as char));
            }
            all_taken = all_taken + u64::from(next != b'.') - u64::from(*mark != b'.');
            *mark = next;
            let count = holds.entry(cart).or_default();
            *count = if next == b'h' { *count + 1 } else { count.saturating_sub(1) };
            holders.extend((next == b'h').then_some((seat, cart)));
            let parts = [
                (Part::Section(seat / SECTION_SEATS), drawing(section)),
                (Part::Taken(seat), u64::from(next != b'.')),
                (Part::Holder(seat), if next == b'h' { cart } else { 0 }),
                (Part::Buyer(seat), if next == b's' { cart } else { 0 }),
                (Part::Holds(cart), *count),
                (Part::AllTaken, all_taken),
            ];
            sets.extend(parts.map(|(part, value)| (part.number(), value)));
        }
        Entry { key: line.key.as_deref().map(key_of), sets }
    };
    lines.iter().map(entry).collect()
}

/// Reports each seat that two buyers were told they had bought, whatever the ledger says.
pub fn check_receipts(calls: &[Call], mut report: impl FnMut(Breach, String)) {
    let mut buyers = HashMap::new();
    for call in calls {
        if let Outcome::Wrote(_, Seen { part, value: cart, .. }) = call.outcome
            && part % 10 == BUYER
            && let Some(other) = buyers.insert(part, cart).filter(|other| *other != cart)
        {
            report(Breach::SoldTwice, format!("carts {other} and {cart} were both sold seat {}", part / 10));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::Action::*;
    use super::*;
    use crate::history::History;

    fn replayed(steps: &[(Action, u64)]) -> (Vec<Entry>, Vec<Breach>) {
        let line = |&(action, cart): &(Action, u64)| Line {
            key: None,
            action,
            cart: cart.to_string(),
            seats: vec![241],
        };
        let mut breaches = Vec::new();
        (replay(&steps.iter().map(line).collect::<Vec<_>>(), |breach, _| breaches.push(breach)), breaches)
    }

    fn call(outcome: Outcome) -> Call {
        Call { start: 0, end: 1, outcome, timed: true }
    }

    #[test]
    fn a_seat_is_sold_once_and_only_to_its_holder() {
        assert_eq!(replayed(&[(Hold, 1), (Expire, 1), (Hold, 2), (Sell, 2)]).1, []);
        assert_eq!(replayed(&[(Hold, 1), (Sell, 1), (Sell, 2)]).1, [Breach::SoldTwice]);
        assert_eq!(replayed(&[(Hold, 1), (Hold, 2)]).1, [Breach::ImpossibleLedger]);
        assert_eq!(replayed(&[(Hold, 1), (Sell, 2)]).1, [Breach::ImpossibleLedger]);
        assert_eq!(replayed(&[(Hold, 1), (Sell, 1), (Expire, 1)]).1, [Breach::ImpossibleLedger]);
    }

    #[test]
    fn two_receipts_for_one_seat_are_caught_without_a_ledger() {
        let receipts = [1, 2].map(|cart| call(Outcome::Wrote(cart, Part::Buyer(7).seen(2, cart))));
        let mut breaches = Vec::new();
        check_receipts(&receipts, |breach, _| breaches.push(breach));
        assert_eq!(breaches, [Breach::SoldTwice]);
    }

    #[test]
    fn a_drawing_must_match_the_ledger_at_its_version() {
        let mut held = EMPTY_SECTION;
        held[1] = b'h';
        let agrees = |version| {
            let calls = vec![call(Outcome::Read(Part::Section(1).seen(version, drawing(&held))))];
            let ledger = replayed(&[(Hold, 1), (Sell, 1)]).0;
            History { object: "map".into(), calls, ledger }.violations().is_empty()
        };
        assert_eq!([0, 1, 2].map(agrees), [false, true, false]);
    }
}
