//! What a listing of the log's end proves, with no clock and no store.
//!
//! A look for the anchor can only be sent once the put is answered, and the reading back only after that. But a listing
//! that shows a new slot beside a recent one, which no other store was sent, needs no order: one store has both. So it
//! may be sent while the put's answer is still on the way, and it serves every slot in flight.
//!
//! It proves only an unbroken run of slots. A copy that was made while one was on its way may have those on both sides:
//!
//! 1. Slot 7 is saved, and the bucket is copied.
//! 2. Slot 8 lands in the original, and a listing there shows it.
//! 3. The stores are swapped. Slot 9 lands in the copy, and a listing there shows 7 and 9.

use std::time::Duration;

use leasehold_model::{Slot, Tick, flaw};

/// Any later copy of the bucket has the landmark too, so it may be no older than an anchor.
const OLDEST_LANDMARK: Duration = Duration::from_secs(2);
const SLOWEST_LANDMARK: Duration = Duration::from_secs(8);

/// A slot and its length. A seal is shorter than any segment.
pub(super) type File = (Slot, u64);

/// A slot that the right store has.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Neighbour {
    file: File,
    good_until: Tick,
}

impl Neighbour {
    pub fn new(file: File, sent: Tick, saved: Tick) -> Self {
        // An anchor takes as long as a slot to put, and as long again to hand on.
        Self { file, good_until: sent + OLDEST_LANDMARK + 2 * SLOWEST_LANDMARK.min(saved - sent) }
    }
}

#[derive(Default)]
pub(super) struct Sight {
    /// The latest that only one store can have.
    landmark: Option<Neighbour>,
    /// A copy that is a moment old may lack only this one.
    highest: Option<Neighbour>,
    seen_through: Slot,
}

/// What a listing must show. It is fixed before the listing is sent.
pub(super) struct Question {
    known: [File; 2],
    /// Every slot that was sent and not yet saved.
    pub unsaved: Vec<File>,
}

impl Question {
    /// The listing need have nothing before this.
    pub fn first(&self) -> Slot {
        self.known.iter().chain(self.unsaved.first()).map(|(slot, _)| *slot).fold(Slot(u64::MAX), Slot::min)
    }
}

impl Sight {
    pub fn note_ours(&mut self, slot: Neighbour) {
        self.highest = self.highest.max(Some(slot));
    }

    /// For a slot that is ours, of which just one put was not refused.
    pub fn note_sent_once(&mut self, slot: Neighbour) {
        self.landmark = self.landmark.max(Some(slot));
    }

    /// Whether the right store has been seen to have a segment of our length there. That it is ours takes a put's answer.
    pub fn has_seen(&self, slot: Slot) -> bool {
        slot < self.seen_through
    }

    /// `None` if no listing could prove anything. `waited` is how long the oldest of `unsaved` has been on its way.
    pub fn question(&self, now: Tick, waited: Duration, unsaved: Vec<File>) -> Option<Question> {
        // When a store turns slow, it takes that long to give a newer landmark, or a newer anchor.
        let landmark = self.landmark.filter(|it| now <= it.good_until + waited.min(SLOWEST_LANDMARK))?;
        Some(Question { known: [landmark.file, self.highest?.file], unsaved })
    }

    /// Takes a listing. Returns the slots of the question that it fails to show in the right store.
    pub fn answer(&mut self, question: &Question, has: impl Fn(&File) -> bool) -> Vec<Slot> {
        let is_right_store = question.known.iter().all(&has) || flaw("no-landmark");
        let is_shown = |file: &&File| is_right_store && has(file);
        let run = question.unsaved.iter().take_while(is_shown);
        self.seen_through = run.map(|(slot, _)| slot.next()).fold(self.seen_through, Slot::max);
        question.unsaved.iter().filter(|file| !is_shown(file)).map(|(slot, _)| *slot).collect()
    }
}
