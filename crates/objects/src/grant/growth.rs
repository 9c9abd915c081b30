//! An object that grows large among others moves to a process of its own, at a moment when that cuts no call and no work.

use std::time::{Duration, Instant};

use leasehold_bucket::Backoff;
use tokio::time::sleep;

use super::{Size, life::Stay};
use crate::handover::Work;

/// A burst of writes gets this long to end.
const FIRST_LOOK: Duration = Duration::from_millis(1500);
const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A try holds new calls for a moment, so an object that always has a call or work is tried less and less often.
const LONGEST_PAUSE: Duration = Duration::from_secs(600);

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
            // Only the end of its instance shows that work which can't be seen is over.
            let is_fit = match (self.grant.calls() > 0, began.elapsed()) {
                (true, waited) => {
                    waited >= pause && self.grant.sockets() == 0 && self.work().await != Work::Unseen
                }
                (false, waited) => {
                    waited >= FIRST_LOOK && !self.has_other_work() && self.work().await == Work::None
                }
            };
            if is_fit && hosts.has_place_for_large(self.host().version.id) {
                return true;
            }
            sleep(LOOK_EVERY).await;
        }
        false
    }

    /// Whether it has a socket, a stream or a due alarm.
    pub fn has_other_work(&self) -> bool {
        self.grant.state.lock().visits > 0 || self.due_alarm().is_some()
    }
}
