//! The hibernatable sockets of one stay, and where each gathered message belongs among a socket's own.
//!
//! A socket's own messages come on its line, and gathered ones in batches on the [feed](super::feed). Both are read from one
//! connection, but workerd queues each socket by itself, and each waits at the gate by itself. Three rules restore the order:
//!
//! 1. A message that is *marked* goes where its batch's marker is on the line. The glue marks it if the line had anything queued.
//! 2. Any other goes before the first thing on the line that was read after its batch, or that is a marker for it.
//! 3. Nothing leaves a line until the batches that come before it have been spread.
//!
//! A socket that would miss a message is *cut*: it is closed, and is on no list.

use std::{collections::VecDeque, sync::Arc, time::Instant};

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::{
    REJOIN_PATIENCE,
    batch::Batch,
    parcel::{Lag, Parcel},
    spread::{Gathered, Outlet, Spreader},
};
use crate::wire::Malformed;

/// Eight times the sockets that workerd lets an object have.
const MOST_SEATS: usize = 1 << 18;
/// Of all seats together.
const MOST_WAITING: usize = 1 << 21;

#[derive(Default)]
pub struct Audience {
    state: Mutex<State>,
    /// A batch has been spread, or seats have been cut.
    progress: Notify,
}

#[derive(Default)]
struct State {
    seats: HashMap<u64, Seat>,
    /// The last batch that has been read, and the last that has been spread.
    seen: u64,
    spread: u64,
    feeds: u64,
    has_feed: bool,
    /// A seat with a lower number that is taken from now on may have missed something.
    sound_from: u64,
    waiting: usize,
    swept_at: Option<Instant>,
}

/// The glue may send to a socket before its line is here, and after that has gone.
#[derive(Default)]
struct Seat {
    /// Tells its socket of a cut. Present while that is here.
    cut: Option<Arc<Notify>>,
    outlet: Option<Outlet>,
    /// How many messages have been read from its line, and how many gathered ones it has been sent.
    read: u64,
    gathered: u64,
    /// The last batch that a marker has named.
    marked: u64,
    stops: VecDeque<Stop>,
    waiting: VecDeque<Waiting>,
    lag: Lag,
    /// The last batch that it has whole, if it has been cut.
    cut_after: Option<u64>,
    is_behind: bool,
    is_stale: bool,
}

/// A place on a line that the batches up to one come before.
struct Stop {
    batch: u64,
    marker: u64,
    after: u64,
}

struct Waiting {
    batch: u64,
    is_marked: bool,
    message: Parcel,
}

impl Seat {
    /// Sends what has found its place, and says how many that were.
    fn release(&mut self, spread: u64, spreader: &mut Spreader) -> usize {
        let before = self.waiting.len();
        while let Some(next) = self.waiting.front()
            && let Some(after) = self.place_of(next)
            && let Some(Waiting { message, .. }) = self.waiting.pop_front()
        {
            self.lag.remove(message.weight());
            self.send(after, message, spreader);
        }
        let needed = self.waiting.front().map_or(spread + 1, |next| next.batch);
        while self.stops.pop_front_if(|stop| stop.batch < needed).is_some() {}
        if self.waiting.is_empty() {
            self.waiting = VecDeque::new();
        }
        before - self.waiting.len()
    }

    fn place_of(&self, &Waiting { batch, is_marked, .. }: &Waiting) -> Option<u64> {
        self.outlet.as_ref()?;
        let stop = self.stops.iter().find(|stop| batch <= if is_marked { stop.marker } else { stop.batch });
        stop.map(|stop| stop.after).or((!is_marked).then_some(self.read))
    }

    fn send(&mut self, after: u64, message: Parcel, spreader: &mut Spreader) {
        self.gathered += 1;
        self.outlet
            .iter()
            .for_each(|outlet| spreader.add(outlet, Gathered { after, message: message.clone() }));
    }

    /// Says how many messages it has dropped.
    fn cut(&mut self, spread: u64) -> usize {
        self.cut_after.get_or_insert(self.waiting.front().map_or(spread, |next| next.batch - 1));
        self.cut.iter().for_each(|cut| cut.notify_one());
        self.stops = VecDeque::new();
        std::mem::take(&mut self.waiting).len()
    }
}

impl State {
    /// Forgets the seats that have had no socket for longer than one may take to come.
    fn sweep(&mut self) {
        if self.swept_at.get_or_insert_with(Instant::now).elapsed() < REJOIN_PATIENCE {
            return;
        }
        self.swept_at = None;
        self.seats.retain(|number, seat| {
            let stays = seat.cut.is_some() || !std::mem::replace(&mut seat.is_stale, true);
            if !stays {
                self.sound_from = self.sound_from.max(number.saturating_add(1));
                self.waiting -= seat.waiting.len();
            }
            stays
        });
    }
}

impl Audience {
    /// Gives nothing if another socket has that seat. Its line's messages are to be [noted](Place::note) before it is [opened](Place::open).
    pub fn take_seat(self: &Arc<Self>, number: u64) -> Option<Place> {
        let (state, cut) = (&mut *self.state.lock(), Arc::<Notify>::default());
        let is_sound = number >= state.sound_from;
        let seat = state.seats.entry(number).or_default();
        if seat.cut.is_some() {
            return None;
        }
        seat.cut = Some(cut.clone());
        if !is_sound || seat.cut_after.is_some() {
            state.waiting -= seat.cut(0);
        }
        Some(Place { audience: self.clone(), number, cut })
    }

    /// Gives the new feed's number, unless there is one.
    pub fn begin_feed(&self) -> Option<u64> {
        let mut state = self.state.lock();
        (!std::mem::replace(&mut state.has_feed, true)).then(|| {
            state.feeds += 1;
            state.feeds
        })
    }

    pub fn has_had_feed(&self) -> bool {
        self.state.lock().feeds > 0
    }

    /// `sent` is the glue's last count of its batches and seats, if that could be had.
    pub fn end_feed(&self, sent: Option<(u64, u64)>) {
        let state = &mut *self.state.lock();
        let (batches, seats) = sent.unwrap_or((u64::MAX - 1, u64::MAX));
        if batches != state.spread {
            state.seats.values_mut().for_each(|seat| state.waiting -= seat.cut(state.spread));
            (state.seen, state.spread, state.sound_from) = (batches, batches, seats);
        }
        state.has_feed = false;
        self.progress.notify_waiters();
    }

    /// Call it as the batch is read.
    pub fn note_batch(&self, number: u64) {
        let mut state = self.state.lock();
        state.seen = state.seen.max(number);
    }

    /// Call it once the batch has passed the gate.
    pub fn spread(&self, Batch { number, messages, deliveries }: Batch) -> Result<(), Malformed> {
        let state = &mut *self.state.lock();
        // It is dropped first, so all that it has is sent under the lock.
        let mut spreader = Spreader::default();
        state.sweep();
        if number.checked_sub(1) != Some(state.spread) || state.seats.len() > MOST_SEATS {
            return Err(Malformed);
        }
        for delivery in deliveries {
            let seat = state.seats.entry(delivery.seat).or_default();
            let message = messages[delivery.message].clone();
            let next = Waiting { batch: number, is_marked: delivery.is_marked, message };
            match seat.place_of(&next).filter(|_| seat.waiting.is_empty()) {
                _ if seat.cut_after.is_some() => {}
                Some(after) => seat.send(after, next.message, &mut spreader),
                None if seat.lag.is_too_much() || state.waiting > MOST_WAITING => {
                    seat.is_behind = true;
                    state.waiting -= seat.cut(state.spread);
                }
                None => {
                    seat.lag.add(next.message.weight());
                    state.waiting += 1;
                    seat.waiting.push_back(next);
                }
            }
        }
        state.spread = number;
        self.progress.notify_waiters();
        Ok(())
    }

    async fn until<T>(&self, find: impl Fn(&State) -> Option<T>) -> T {
        loop {
            let progress = self.progress.notified();
            if let Some(found) = find(&self.state.lock()) {
                return found;
            }
            progress.await;
        }
    }

    /// Or until the seats have been cut for want of it.
    pub async fn until_spread(&self, batch: u64) {
        self.until(|state| (state.spread >= batch || !state.has_feed).then_some(())).await;
    }
}

/// A socket's hold on its seat.
pub struct Place {
    audience: Arc<Audience>,
    number: u64,
    cut: Arc<Notify>,
}

impl Place {
    fn edit(&self, edit: impl FnOnce(&mut Seat, u64, u64)) {
        let state = &mut *self.audience.state.lock();
        if let Some(seat) = state.seats.get_mut(&self.number) {
            edit(seat, state.seen, state.spread);
            state.waiting -= seat.release(state.spread, &mut Spreader::default());
        }
    }

    /// Call it as each of its line's messages is read.
    pub fn note(&self, marker: Option<u64>) {
        self.edit(|seat, seen, spread| {
            // When those from before it was opened were read is not known. None of them is an automatic response.
            let (seen, marker) = (if seat.outlet.is_some() { seen } else { 0 }, marker.unwrap_or(0));
            let batch = seen.max(marker);
            let is_news = marker > seat.marked || seat.stops.back().is_none_or(|last| last.batch < batch);
            if is_news && (batch > spread || !seat.waiting.is_empty()) && seat.cut_after.is_none() {
                seat.stops.push_back(Stop { batch, marker, after: seat.read });
            }
            (seat.read, seat.marked) = (seat.read + 1, seat.marked.max(marker));
        });
    }

    pub fn open(&self, outlet: Outlet) {
        self.edit(|seat, _, _| seat.outlet = Some(outlet));
    }

    /// Gathered messages wait until it is opened again.
    pub fn close(&self) {
        self.edit(|seat, _, _| seat.outlet = None);
    }

    pub fn is_at(&self, audience: &Arc<Audience>, number: u64) -> bool {
        Arc::ptr_eq(&self.audience, audience) && self.number == number
    }

    /// How many gathered messages it has been sent. Nothing, if it has been cut or some are waiting.
    pub fn count(&self) -> Option<u64> {
        let state = self.audience.state.lock();
        let seat = state.seats.get(&self.number)?;
        (seat.cut_after.is_none() && seat.waiting.is_empty()).then_some(seat.gathered)
    }

    /// Whether it has been cut because too much was waiting.
    pub fn is_behind(&self) -> bool {
        self.audience.state.lock().seats.get(&self.number).is_some_and(|seat| seat.is_behind)
    }

    pub async fn was_cut(&self) {
        self.cut.notified().await;
    }

    /// Rule 3, for what has been read from its line so far. The result says whether that may leave, and is absent if it can at once.
    pub fn earlier_batches(&self) -> Option<impl Future<Output = bool> + use<>> {
        let (audience, number, state) = (self.audience.clone(), self.number, self.audience.state.lock());
        let batch = state.seats.get(&number).map_or(0, |seat| seat.marked).max(state.seen);
        let verdict = move |state: &State| match state.seats.get(&number).map(|seat| seat.cut_after) {
            Some(None) => (state.spread >= batch).then_some(true),
            Some(Some(whole)) => Some(whole >= batch),
            None => Some(false),
        };
        (verdict(&state) != Some(true)).then_some(async move { audience.until(verdict).await })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let state = &mut *self.audience.state.lock();
        let Some(seat) = state.seats.remove(&self.number) else { return };
        state.waiting -= seat.waiting.len();
        // It can be taken again only if it has been sent nothing, and no more is to be kept for it.
        if seat.gathered > 0 || !seat.waiting.is_empty() || seat.cut_after.is_some() {
            if state.seats.len() < MOST_SEATS / 2 {
                state.seats.insert(self.number, Seat { cut_after: Some(0), ..Seat::default() });
            } else {
                state.sound_from = state.sound_from.max(self.number.saturating_add(1));
            }
        }
        state.sweep();
    }
}

#[cfg(test)]
mod tests;
