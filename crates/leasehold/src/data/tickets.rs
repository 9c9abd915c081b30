//! Keeps an upload that was given up from replacing an object after its repeat has.
//!
//! A command asks the object's owner for a ticket, and sends it with the upload. Only the newest counts, once:
//!
//! ```text
//! first    ticket 1 ── upload ·············· lost in a cut ·············· arrives, and is refused
//! repeat                        ticket 2 ── upload ── clients write
//! ```

use std::{collections::HashMap, sync::Arc, time::Duration};

use leasehold_model::{Env, Epoch, ObjectKey, Tick};
use parking_lot::Mutex;

/// Longer than an upload waits for its owner and the object's holder.
const LIFE: Duration = Duration::from_secs(120);

struct Ticket {
    number: u64,
    /// An owner in between would not have known of it.
    epoch: Epoch,
    issued: Tick,
}

#[derive(Clone)]
pub struct Tickets(Env, Arc<Mutex<HashMap<ObjectKey, Ticket>>>);

impl Tickets {
    pub fn new(env: &Env) -> Self {
        Self(env.clone(), Arc::default())
    }

    pub fn issue(&self, key: ObjectKey, epoch: Epoch) -> u64 {
        let (number, issued, mut tickets) = (self.0.random(), self.0.now(), self.1.lock());
        tickets.retain(|_, ticket| issued - ticket.issued < LIFE);
        tickets.insert(key, Ticket { number, epoch, issued });
        number
    }

    /// Whether the ticket still counted. Call it while holding the object.
    pub fn redeem(&self, key: ObjectKey, epoch: Epoch, number: u64) -> bool {
        let mut tickets = self.1.lock();
        let is_newest = tickets.get(&key).is_some_and(|ticket| ticket.number == number);
        let ticket = is_newest.then(|| tickets.remove(&key)).flatten();
        ticket.is_some_and(|ticket| ticket.epoch == epoch && self.0.now() - ticket.issued < LIFE)
    }
}
