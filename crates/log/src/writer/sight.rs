//! Sees a slot land in the right store while its put's answer is still on the way, which spares a round trip.
//!
//! A look for the anchor can only be sent once the put is answered. But a listing that shows the new slot beside a
//! recent one, which no other store was sent, needs no order: one store has both. So a writer whose store is far lists the
//! end of its log a little after each put. A listing that is early, late or blank shows nothing, and the look follows.

use std::{collections::VecDeque, sync::Weak, time::Duration};

use leasehold_bucket::Listed;
use leasehold_model::{Slot, Tick, flaw};
use tokio::sync::oneshot;

use super::Shared;

/// A store is far if none of the last few looks took less than this. A listing costs it more than a look does.
const FAR: Duration = Duration::from_millis(5);
const LOOKS: usize = 8;
/// Any later copy of the bucket has the landmark too, so it may be no older than an anchor.
const OLDEST_LANDMARK: Duration = Duration::from_secs(2);

/// A saved slot whose put was sent just once.
#[derive(Clone, Copy)]
pub(super) struct Landmark {
    pub slot: Slot,
    pub bytes: usize,
    pub sent: Tick,
}

#[derive(Default)]
pub(super) struct Sight {
    pub landmark: Option<Landmark>,
    looks: VecDeque<Duration>,
    /// How long after its put a listing is sent.
    lag: Option<Duration>,
}

impl Sight {
    pub fn looked(&mut self, took: Duration) {
        self.looks.push_front(took);
        self.looks.truncate(LOOKS);
    }

    /// A look's time, if the store is far.
    fn round_trip(&self) -> Option<Duration> {
        self.looks.iter().copied().min().filter(|least| *least >= FAR)
    }

    /// The lag settles where one listing in 32 fails. If all do, it outgrows the puts, and hardly any are sent.
    fn adjust(&mut self, round_trip: Duration, has_failed: bool) {
        let adjusted = |lag: Duration| match has_failed {
            true => lag + round_trip / 16,
            false => lag.saturating_sub(round_trip.max(lag) / 512),
        };
        self.lag = self.lag.map(adjusted);
    }
}

/// Call it as a slot is first put, and await it once that put has succeeded. It says whether the right store has the slot.
pub(super) fn watch_for(
    writer: &Weak<Shared>,
    slot: Slot,
    bytes: usize,
) -> Option<impl Future<Output = bool> + use<>> {
    let (shared, writer) = (writer.upgrade()?, writer.clone());
    let (log, env) = (shared.log.clone(), shared.log.env.clone());
    let sight = &mut shared.state.lock().sight;
    let landmark = sight.landmark.filter(|landmark| env.now() - landmark.sent <= OLDEST_LANDMARK)?;
    let round_trip = sight.round_trip()?;
    let before =
        landmark.slot.0.checked_sub(1).map_or(format!("{}0", log.prefix), |slot| log.key(Slot(slot)));
    let due = env.now() + *sight.lag.get_or_insert(round_trip / 4);
    let (tell, verdict) = oneshot::channel();
    // In a task, since to cancel a request closes its connection.
    env.spawn(async move {
        log.env.sleep_until(due).await;
        if !tell.is_closed() {
            let files = log.bucket.glance(&log.prefix, &before).await.unwrap_or_default();
            // A seal is shorter than any segment.
            let has = |slot, bytes| files.contains(&Listed { key: log.key(slot), size: bytes as u64 });
            _ = tell.send(has(slot, bytes) && (has(landmark.slot, landmark.bytes) || flaw("no-landmark")));
        }
    });
    Some(async move {
        let is_sent = env.now() >= due;
        let is_seen = is_sent && env.timeout(round_trip, verdict).await.is_ok_and(|seen| seen == Ok(true));
        if let Some(shared) = writer.upgrade() {
            let mut state = shared.state.lock();
            state.sight.adjust(round_trip, is_sent && !is_seen);
            if let Some(sent) = state.sent_mut(slot) {
                (sent.is_seen, sent.answered_at) = (is_seen, Some(env.now()));
            }
        }
        is_seen
    })
}
