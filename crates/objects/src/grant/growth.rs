//! An object changes process for its neighbours' sake, at a moment when that cuts no call and no work.
//!
//! One that is [heavy](crate::apart) or large goes to a process of its own, and any may [relieve](crate::relief) a heap.

use std::time::{Duration, Instant};

use leasehold_bucket::Backoff;
use tokio::time::sleep;

use super::{Grant, Size, State, life::Stay};
use crate::{
    guests::{Crowd, GuestList},
    handover::Work,
    host::Host,
};

/// A burst of writes gets this long to end.
const FIRST_LOOK: Duration = Duration::from_millis(1500);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A try holds new calls for a moment, so an object that always has a call or work is tried less and less often.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

impl State {
    fn may_make_way(&self, host: &Host) -> bool {
        let is_here = |at: &&_| self.is_served_at(at) && std::ptr::eq(at.host(), host);
        let at = self.placement.as_deref().filter(is_here);
        at.is_some_and(|at| !at.guests.has_plain_socket())
            && !self.is_departing()
            && self.straggling.is_none()
    }
}

impl Grant {
    pub fn note_long_turn(&self, turn: Duration) {
        self.state.lock().long_turn = Some(turn);
        self.grew.notify_one();
    }

    /// When a call last began or ended, as far as is known.
    pub fn last_used(&self) -> Instant {
        let state = self.state.lock();
        if state.in_flight + state.deliveries > 0 { Instant::now() } else { state.visited }
    }

    /// Whether it serves in that process, and has no socket that would keep it there.
    pub fn may_make_way(&self, host: &Host) -> bool {
        self.state.lock().may_make_way(host)
    }

    /// Begins a hand-over that takes its hibernatable sockets along, and is called off if it would cut anything.
    pub fn make_way(&self, host: &Host) {
        let mut state = self.state.lock();
        if state.may_make_way(host) {
            self.begin_leaving(&mut state);
            (state.may_stay, state.is_making_way) = (true, true);
        }
    }
}

impl Stay<'_> {
    /// Resolves when it is time to try the move, after so many tries that were called off.
    pub async fn outgrown(&self, tries: u32) {
        loop {
            self.note_size();
            if let Some(latest) = self.grant.state.lock().long_turn.take() {
                self.node.apart.add_long_turn(*self.key(), latest);
            }
            if self.guests.count() >= Crowd::LARGE {
                self.node.apart.add_heavy(*self.key());
            }
            if self.is_heavy() && Box::pin(self.until_fit_to_move(tries)).await {
                break;
            }
            self.grant.grew.notified().await;
        }
        let takes_guests = self.node.apart.is_heavy(self.key());
        self.grant.state.lock().is_making_way = takes_guests;
    }

    /// Whether it is making way, and a long turn has kept its calls waiting since this was last asked.
    pub fn is_held_up(&self) -> bool {
        let mut state = self.grant.state.lock();
        state.is_making_way && (state.long_turn.take().is_some() || self.host().runner.is_in_long_turn())
    }

    pub fn is_heavy(&self) -> bool {
        self.size() == Size::Large || self.node.apart.is_heavy(self.key())
    }

    /// Whether the object turns out to bring a crowd, and should be seated again before any of that joins this process.
    pub fn is_misplaced_with(&self, guests: &GuestList) -> bool {
        guests.sent.len() >= Crowd::LARGE
            && self.node.apart.add_heavy(*self.key())
            && self.needs_to_move()
            && self.node.hosts.has_place_for_heavy(self.host().version.id)
    }

    fn needs_to_move(&self) -> bool {
        self.is_heavy() && !self.node.hosts.runtimes.reserve_for_heavy(&self.seat)
    }

    /// False if there is no need to move.
    async fn until_fit_to_move(&self, tries: u32) -> bool {
        let (hosts, began) = (&self.node.hosts, Instant::now());
        let pause = Backoff::new(FIRST_LOOK, LONGEST_PAUSE).pause_after(tries);
        while self.needs_to_move() {
            let takes_guests = self.node.apart.is_heavy(self.key());
            // Only the end of its instance shows that work which can't be seen is over.
            let is_fit = match (self.grant.calls() > 0, began.elapsed()) {
                (true, waited) => {
                    let has_sockets = match takes_guests && !self.guests.is_empty() {
                        true => self.guests.would_lose_any(),
                        false => self.grant.sockets() > 0,
                    };
                    waited >= pause && !has_sockets && self.work().await != Work::Unseen
                }
                (false, waited) => {
                    waited >= FIRST_LOOK
                        && !self.has_other_work(takes_guests)
                        && self.work().await == Work::None
                }
            };
            if is_fit && hosts.has_place_for_heavy(self.host().version.id) {
                return true;
            }
            sleep(LOOK_EVERY).await;
        }
        false
    }

    /// Whether it has a stream, a due alarm, or a socket that would not go with it.
    pub fn has_other_work(&self, takes_guests: bool) -> bool {
        let (has_visits, has_open_calls) = {
            let state = self.grant.state.lock();
            (state.visits > 0, state.open_calls.any() || state.promised_calls > 0)
        };
        let are_all_guests = || {
            let guests = &self.guests;
            takes_guests && !(has_open_calls || guests.is_empty() || guests.would_lose_any())
        };
        has_visits && !are_all_guests() || self.due_alarm().is_some()
    }
}
