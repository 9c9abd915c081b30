//! Orders the changes of each entry, so that a put which arrives late undoes nothing that came after it.
//!
//! A put takes a ticket from the entry's owner before it is sent. Its sender may give up on it, and tell
//! its function that all is well, but by then the owner knows of it:
//!
//! ```text
//! sender   ticket 7 ── put ·· cut off, gives up ·················· healed
//! owner                                          delete voids 7    the put arrives, and is dropped
//! ```

use leasehold_model::Lru;
use parking_lot::Mutex;

use super::store::Key;

/// For some 65,000 entries with puts under way. To forget an entry's tickets voids them.
const BUDGET_BYTES: usize = 16 << 20;

pub(super) type Ticket = u64;

pub(super) struct Tickets {
    /// Also held while an entry changes.
    last: Mutex<Ticket>,
    /// The oldest and the newest that are good, for each entry that has any.
    good: Lru<Key, (Ticket, Ticket)>,
}

impl Tickets {
    pub fn new() -> Self {
        Self { last: Mutex::new(0), good: Lru::new(BUDGET_BYTES) }
    }

    pub fn issue(&self, key: Key) -> Ticket {
        let mut last = self.last.lock();
        *last += 1;
        self.good.update(key, |good| Some(((good.map_or(*last, |((oldest, _), _)| oldest), *last), 0)));
        *last
    }

    /// Voids a ticket and its entry's older ones. `change` is told whether it was good.
    pub fn spend<T>(&self, key: Key, ticket: Ticket, change: impl FnOnce(bool) -> T) -> T {
        let _changing = self.last.lock();
        let good = self.good.get(&key).filter(|(oldest, newest)| (oldest..=newest).contains(&&ticket));
        if let Some((_, newest)) = good {
            self.good.update(key, |_| (ticket < newest).then_some(((ticket + 1, newest), 0)));
        }
        change(good.is_some())
    }
}
