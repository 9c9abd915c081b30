//! Lets one request call the function while the others with its key wait.

use std::{
    collections::{HashMap, hash_map::Entry},
    sync::Arc,
    time::Duration,
};

use parking_lot::Mutex;
use tokio::{sync::watch, time::Instant};

use super::entry::Slot;

/// When a call has taken this long, the next request makes another, and those who wait take whichever ends first.
pub(super) const PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Outcome {
    /// The store has whatever there is to know.
    Done,
    Failed,
    Late,
}

#[derive(Clone)]
pub(super) struct Flight {
    led_at: Instant,
    outcome: watch::Sender<Option<Outcome>>,
}

#[derive(Clone, Default)]
pub(super) struct Flights(Arc<Mutex<HashMap<Slot, Flight>>>);

pub(super) enum Role {
    Lead(Lead),
    Wait(Flight),
}

/// If it is dropped, as when its client leaves, one of those who wait takes its place.
pub(super) struct Lead {
    flights: Flights,
    slot: Slot,
    flight: Flight,
    outcome: Outcome,
}

impl Flights {
    pub fn join(&self, slot: Slot) -> Role {
        let led_at = Instant::now();
        let flight = match self.0.lock().entry(slot) {
            Entry::Occupied(it) if led_at < it.get().led_at + PATIENCE => {
                return Role::Wait(it.get().clone());
            }
            Entry::Occupied(mut it) => {
                it.get_mut().led_at = led_at;
                it.get().clone()
            }
            Entry::Vacant(it) => it.insert(Flight { led_at, outcome: watch::Sender::default() }).clone(),
        };
        Role::Lead(Lead { flights: self.clone(), slot, flight, outcome: Outcome::Done })
    }
}

impl Flight {
    pub async fn outcome(self) -> Outcome {
        let mut outcome = self.outcome.subscribe();
        let ended = tokio::time::timeout_at(self.led_at + PATIENCE, outcome.wait_for(Option::is_some)).await;
        ended.ok().and_then(|ended| *ended.ok()?).unwrap_or(Outcome::Late)
    }
}

impl Lead {
    pub fn end(mut self, outcome: Outcome) {
        self.outcome = outcome;
    }
}

impl Drop for Lead {
    fn drop(&mut self) {
        if let Entry::Occupied(it) = self.flights.0.lock().entry(self.slot)
            && it.get().outcome.same_channel(&self.flight.outcome)
        {
            it.remove();
        }
        self.flight.outcome.send_replace(Some(self.outcome));
    }
}
