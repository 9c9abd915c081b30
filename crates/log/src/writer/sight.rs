//! Sees a slot land in the right store while its put's answer is still on the way, which spares a round trip.
//!
//! A look for the anchor can only be sent once the put is answered. But a listing that shows the new slot beside a
//! recent one, which no other store was sent, needs no order: one store has both. So a writer whose store is far lists the
//! end of its log a little after each put. A listing that is late or blank shows nothing, and the look follows.

use std::{collections::VecDeque, sync::Weak, time::Duration};

use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_bucket::Listed;
use leasehold_model::{Slot, Tick, flaw};
use tokio::sync::{oneshot, watch};

use super::Shared;

/// A store is far if none of the last few looks took less than this. A listing costs it more than a look does.
const FAR: Duration = Duration::from_millis(5);
const LOOKS: usize = 8;
/// A listing that is this far behind its put's answer, or that came too early, is sent again.
const LATE: Duration = Duration::from_millis(100);
/// Any later copy of the bucket has the landmark too, so it may be no older than an anchor.
const OLDEST_LANDMARK: Duration = Duration::from_secs(2);
const SLOWEST_LANDMARK: Duration = Duration::from_secs(8);

/// A saved slot.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Neighbour {
    pub slot: Slot,
    pub bytes: usize,
    good_until: Tick,
}

impl Neighbour {
    pub fn new(slot: Slot, bytes: usize, sent: Tick, saved: Tick) -> Self {
        // An anchor takes as long as a slot to put, and as long again to hand on.
        Self { slot, bytes, good_until: sent + OLDEST_LANDMARK + 2 * SLOWEST_LANDMARK.min(saved - sent) }
    }
}

#[derive(Default)]
pub(super) struct Sight {
    /// The latest that only one store can have.
    pub landmark: Option<Neighbour>,
    /// A copy that is a moment old may lack only this one.
    pub highest: Option<Neighbour>,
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

/// Call it as a slot is put, and await it once that put has succeeded. It says whether the right store has the slot.
/// The copies of a put share `is_shown`, so one's listing serves whichever succeeds.
pub(super) fn watch_for(
    writer: &Weak<Shared>,
    slot: Slot,
    bytes: usize,
    is_shown: &watch::Sender<bool>,
) -> Option<impl Future<Output = bool> + use<>> {
    let (shared, writer) = (writer.upgrade()?, writer.clone());
    let (log, env) = (shared.log.clone(), shared.log.env.clone());
    let state = &mut *shared.state.lock();
    // When a store turns slow, it takes that long to give a newer landmark, or a newer anchor.
    let waited = state.sent.front().map_or(Duration::ZERO, |oldest| env.now() - oldest.first_sent);
    let sight = &mut state.sight;
    let landmark = sight.landmark.filter(|it| env.now() <= it.good_until + waited.min(SLOWEST_LANDMARK))?;
    let (round_trip, highest) = (sight.round_trip()?, sight.highest?);
    let before =
        landmark.slot.0.checked_sub(1).map_or(format!("{}0", log.prefix), |slot| log.key(Slot(slot)));
    let (began, due) = (env.now(), env.now() + *sight.lag.get_or_insert(round_trip / 4));
    let (mut shown, is_shown) = (is_shown.subscribe(), is_shown.clone());
    let list = move |due| {
        let is_shown = is_shown.clone();
        let ((tell, verdict), log, before) = (oneshot::channel(), log.clone(), before.clone());
        // In a task, since to cancel a request closes its connection.
        log.env.clone().spawn(async move {
            log.env.sleep_until(due).await;
            if !tell.is_closed() {
                let files = log.bucket.glance(&log.prefix, &before).await.unwrap_or_default();
                // A seal is shorter than any segment.
                let has = |slot, bytes| files.contains(&Listed { key: log.key(slot), size: bytes as u64 });
                if [landmark, highest].iter().all(|it| has(it.slot, it.bytes)) || flaw("no-landmark") {
                    is_shown.send_modify(|is_shown| *is_shown |= has(slot, bytes));
                    _ = tell.send(has(slot, bytes));
                }
            }
        });
        verdict
    };
    let mut verdicts = FuturesUnordered::from_iter([list(due)]);
    Some(async move {
        let (is_sent, patience) = (env.now() >= due, 3 * round_trip.max(env.now() - began));
        let mut has_failed = false;
        let own = async {
            let first = env.timeout(round_trip.min(LATE), verdicts.next()).await;
            has_failed = !matches!(first, Ok(Some(Ok(true))));
            if !matches!(first, Ok(Some(Ok(false))) | Err(_)) {
                return !has_failed;
            }
            // Another takes one round trip, where a look and the reading back take two.
            verdicts.push(list(env.now()));
            let is_shown = verdicts.any(|verdict| std::future::ready(verdict == Ok(true)));
            env.timeout(patience, is_shown).await.unwrap_or(false)
        };
        let is_seen = tokio::select! {
            biased;
            () = async {}, if !is_sent => false,
            true = async { shown.wait_for(|is_shown| *is_shown).await.is_ok() } => true,
            is_seen = own => is_seen,
        };
        if let Some(shared) = writer.upgrade() {
            let mut state = shared.state.lock();
            state.sight.adjust(round_trip, has_failed);
            if let Some(sent) = state.sent_mut(slot) {
                (sent.is_seen, sent.answered_at) = (is_seen, Some(env.now()));
            }
        }
        is_seen
    })
}
