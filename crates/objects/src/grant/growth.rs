//! An object that grows large among others moves to a process of its own, at a moment when that fails no call.

use std::time::{Duration, Instant};

use leasehold_bucket::Backoff;
use tokio::time::sleep;

use super::{Size, life::Stay};

/// Long enough to tell whether the object writes on with no call.
const FIRST_LOOK: Duration = Duration::from_millis(1500);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A try holds new calls for a moment, so an object that always has a long one is tried less and less often.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);
/// A commit that comes this soon after a call is taken to belong to it.
const CALLS_TAIL: Duration = Duration::from_millis(700);
/// An object that has committed nothing for this long is taken to have finished its work.
const RESTED: Duration = Duration::from_secs(10);

impl Stay<'_> {
    /// Resolves when it is time to try the move, after so many tries that were called off.
    pub async fn outgrown(&self, tries: u32) {
        self.note_size();
        while !(self.size() == Size::Large && Box::pin(self.until_fit_to_move(tries)).await) {
            self.grant.resized.notified().await;
            self.note_size();
        }
    }

    /// False if there is no need to move.
    async fn until_fit_to_move(&self, tries: u32) -> bool {
        let (hosts, began) = (&self.node.hosts, Instant::now());
        let pause = Backoff::new(FIRST_LOOK, LONGEST_PAUSE).pause_after(tries);
        while self.size() == Size::Large && !hosts.runtimes.reserve_for_large(&self.seat) {
            let is_fit = match (self.grant.calls() > 0, began.elapsed()) {
                (true, waited) => waited >= pause && self.grant.sockets() == 0,
                (false, waited) => waited >= FIRST_LOOK && !self.has_other_work(),
            };
            if is_fit && hosts.has_place_for_large(self.host().version.id) {
                return true;
            }
            sleep(LOOK_EVERY).await;
        }
        false
    }

    /// Whether it has a socket, a stream or a due alarm, or has lately committed with no call in flight.
    pub fn has_other_work(&self) -> bool {
        let worked = self.host().intake().worked(self.key());
        let state = self.grant.state.lock();
        let works_on = |at: Instant| at > state.visited + CALLS_TAIL && at.elapsed() < RESTED;
        state.visits > 0 || worked.is_some_and(works_on) || self.due_alarm().is_some()
    }
}
