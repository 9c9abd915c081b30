//! One hibernatable WebSocket's hold on its object.

use std::{sync::Arc, time::Instant};

use leasehold_model::flaw;
use leasehold_runtime::{Gate, Order};

use super::{Crowd, Guests, Stage, Wire};
use crate::{Objects, Visit, gate::CallGate, grant::Grant};

/// The glue is told of ended sockets this many at a time.
const FORGOTTEN_AT_ONCE: usize = 16;

pub struct Guest {
    visit: Visit,
    id: String,
    _counted: Arc<()>,
}

/// Messages on their way into a process. They count as a call in flight.
pub struct Delivery(Arc<Grant>);

impl Drop for Delivery {
    fn drop(&mut self) {
        self.0.finish_delivery();
    }
}

impl Visit {
    fn guests(&self) -> &Arc<Guests> {
        &self.placement().guests
    }

    /// Whether an entry that has `received` so many of this socket's messages may join it again.
    pub fn expects(&mut self, id: &str, received: u64) -> bool {
        let mut state = self.guests().state.lock();
        // Automatic responses may have followed the list.
        let is_expected =
            state.expected.get(id).is_some_and(|sent| received >= *sent || flaw("guests-uncounted"));
        state.are_returning |= is_expected;
        let returning = is_expected.then(|| state.returning.get_or_insert_default().clone());
        drop(state);
        self.returning = returning;
        is_expected
    }

    /// Where the glue has seated a socket that it expects, if it gathers for that.
    pub fn seat_of(&self, id: &str) -> Option<u64> {
        self.guests().state.lock().seats.get(id).copied()
    }

    /// Keep the result while the socket that this call joins is still coming.
    pub fn keep_returning(&self) -> Option<Arc<()>> {
        self.returning.clone()
    }

    /// Tells whether the object is being stopped. The end of a socket is then none of its own doing.
    pub fn watch_stopping(&self) -> impl Fn() -> bool + Send + Sync + use<> {
        let guests = self.guests().clone();
        move || guests.has_reached(Stage::Stopping)
    }

    /// Call the result when the client has closed this socket, and keep what that gives for as long as the visit.
    pub fn count_as_closed(&self) -> impl Fn() -> Arc<()> + Send + Sync + use<> {
        let guests = self.guests().clone();
        move || guests.closed.clone()
    }

    /// Call the result when the object is the first to close this socket.
    pub fn expect_close(&self) -> impl Fn() + Send + Sync + use<> {
        let guests = self.guests().clone();
        move || guests.state.lock().closed_one_at = Some(Instant::now())
    }

    /// Resolves before the object is aborted.
    pub fn stopping(&self) -> impl Future<Output = ()> + Send + use<> {
        let guests = self.guests().clone();
        async move { guests.until(|| guests.has_reached(Stage::Stopping)).await }
    }

    /// Lets the glue forget a socket.
    pub fn forget_socket(&self, id: String) {
        let mut state = self.guests().state.lock();
        if state.stage > Stage::Serving {
            return;
        }
        state.ended.push(id);
        if state.ended.len() >= FORGOTTEN_AT_ONCE {
            let order = Order::ForgetSockets(self.grant.key, std::mem::take(&mut state.ended));
            drop(self.placement().host().orders.change_grant(order));
        }
    }
}

impl Objects {
    /// For a call that has become the socket `id`. Gives nothing if it has been cut, or the id is taken.
    pub fn seat_guest(&self, mut visit: Visit, id: String, wire: Arc<dyn Wire>) -> Option<Guest> {
        {
            let (guests, is_first) = (visit.guests(), visit.guests().is_empty());
            let mut state = guests.state.lock();
            if state.stage > Stage::Serving || state.joined.contains_key(&id) {
                return None;
            }
            state.process = Some(visit.placement().host().files_to_keep.clone());
            let is_last_back = state.expected.remove(&id).is_some() && state.expected.is_empty();
            state.seats.remove(&id);
            state.joined.insert(id.clone(), wire);
            if state.joined.len() == Crowd::LARGE {
                visit.grant.grew.notify_one();
            }
            if is_first || is_last_back {
                guests.changed.notify_waiters();
            }
        }
        visit.idle();
        visit.linger();
        let _counted = visit.placement().host().crowd.guests.clone();
        Some(Guest { visit, id, _counted })
    }
}

impl Guest {
    /// What the socket's output must pass. It stays open for the last frames.
    pub fn gate(&self) -> Arc<dyn Gate> {
        Arc::new(CallGate::new(self.visit.placement().gate.past_the_cut()))
    }

    /// Waits until the object may be given more. Once it is leaving, it gets only what `answers_close` of its own.
    /// `are_all` says whether all that it will be given is this text.
    pub async fn admit(&self, answers_close: bool, are_all: impl FnOnce(&str) -> bool) -> Delivery {
        let (grant, placement) = (&self.visit.grant, self.visit.placement());
        if !(answers_close && grant.begin_last_delivery(placement)) {
            if placement.agent.reservation().is_some() {
                Box::pin(placement.agent.until_admitted(None)).await;
            }
            while !grant.begin_delivery(placement) {
                grant.until_served_at(placement).await;
            }
        }
        let sleeps_on = placement.guests.state.lock().auto_request.as_deref().is_some_and(are_all);
        let stirred = if sleeps_on { Ok(()) } else { placement.host().intake().stir(&grant.key) };
        stirred.unwrap_or_else(|breach| placement.host().breach(&breach));
        Delivery(grant.clone())
    }

    /// Resolves when the object has left its process.
    pub async fn parted(&self) {
        let guests = self.visit.guests();
        guests.until(|| guests.has_reached(Stage::Parted)).await;
    }

    /// Whether the object's next process will expect this socket.
    pub fn has_moved(&self) -> bool {
        self.visit.guests().state.lock().moved.contains(&self.id)
    }
}

impl Drop for Guest {
    fn drop(&mut self) {
        let mut state = self.visit.guests().state.lock();
        let wire = state.joined.remove(&self.id);
        if state.joined.is_empty() && state.expected.is_empty() {
            state.process = None;
        }
        if state.joined.len() <= 1 {
            self.visit.guests().changed.notify_waiters();
        }
        drop((state, wire));
        self.visit.forget_socket(std::mem::take(&mut self.id));
    }
}
