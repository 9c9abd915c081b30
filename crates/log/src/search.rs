//! Finds the end of a trimmed log from what its slots hold, since a listing may be blank, late or slow.
//!
//! A trim leaves *signposts*: each power of two, and each number that the trim's bound starts with
//! in binary. A trim below 22 (`10110`) leaves 1, 2, 4, 8, 16 (`10000`) and 20 (`10100`). So from any
//! slot short of the end, one of the next multiples of 1, 2, 4, 8 and so on holds a segment.
//! A signpost loses its payload, so that nothing which was deleted lingers in it.

use std::time::Duration;

use futures::future::join_all;
use leasehold_bucket::{Backoff, Hint};
use leasehold_model::{Slot, flaw};

use crate::{
    Log, ReadError,
    entry::{HEADER_BYTES, Header},
    hedged,
};

/// Written before a log's first trim. Release 0.2.1 left no signposts, so its logs must be listed.
pub(crate) const SIGNPOSTS: &str = "-signposts";
/// What is left of a signpost's payload.
pub(crate) const SIGNPOST: &[u8] = b"trimmed";
/// How many listed slots are looked at together.
const LISTED_AT_ONCE: usize = 8;
/// How many bits of the last slot's number one round of reads finds.
const DOUBLINGS: u32 = 4;
/// How often a slot must be "not found" to end a log. It is the likelier to be true if no later one has been seen.
const READS_BELOW_LAST: u32 = 20;
const READS_OF_FIRST: u32 = 3;
const BETWEEN_READS: Duration = Duration::from_millis(100);

/// A segment, as far as its header tells.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Found {
    pub slot: Slot,
    pub saved_through: Slot,
}

#[derive(Clone, Copy)]
pub(crate) enum SlotContent {
    Seal,
    Segment(Found),
}

impl SlotContent {
    pub fn segment(self) -> Option<Found> {
        if let Self::Segment(found) = self { Some(found) } else { None }
    }
}

/// The slots that a trim below `below` deletes, and one below `before` did not.
pub(crate) fn trimmed_between(before: Slot, below: Slot) -> impl Iterator<Item = Slot> {
    let starts =
        (1..u64::BITS).filter(move |bit| before.0 >> bit & 1 == 1).map(move |bit| before.0 >> bit << bit);
    let kept_so_far = starts.filter(move |slot| *slot < before.0);
    kept_so_far.chain(before.0..below.0).map(Slot).filter(move |slot| is_trimmed(*slot, below))
}

/// The slots that it turns into signposts.
pub(crate) fn signposts_between(before: Slot, below: Slot) -> impl Iterator<Item = Slot> {
    (before.0.max(1)..below.0).map(Slot).filter(move |slot| !is_trimmed(*slot, below))
}

pub(crate) fn is_trimmed(Slot(slot): Slot, below: Slot) -> bool {
    slot.count_ones() > 1 && slot.saturating_add(1 << slot.trailing_zeros()) <= below.0
}

/// The next multiple of each power of two, in order, as far as `doublings` past the first that is
/// itself such a power.
pub(crate) fn next_signposts(Slot(from): Slot, doublings: u32) -> impl Iterator<Item = Slot> {
    let bits = (u64::BITS - from.leading_zeros() + doublings).min(u64::BITS - 1);
    (0..=bits).filter(move |bit| from >> bit & 1 == 0).map(move |bit| Slot((from >> bit | 1) << bit))
}

impl Log {
    /// The end of the saved prefix of a log that may be live, found without writing to it.
    pub async fn current_end(&self) -> Slot {
        let last = self.search(self.last_listed().await).await;
        let floor = last.saved_through.max(self.reported);
        let reads = if last == Found::default() { READS_OF_FIRST } else { READS_BELOW_LAST };
        let occupants = join_all((floor.0..=last.slot.0).map(|slot| self.insist(Slot(slot), reads))).await;
        Slot(floor.0 + occupants.into_iter().map_while(|content| content?.segment()).count() as u64)
    }

    /// A reader can't prove that a slot is free, as a sealer does, so it asks several times.
    async fn insist(&self, slot: Slot, reads: u32) -> Option<SlotContent> {
        for _ in 1..reads {
            if let Some(content) = self.content(slot).await {
                return Some(content);
            }
            self.env.sleep(BETWEEN_READS).await;
        }
        self.content(slot).await
    }

    /// A segment after `from`, in one round trip. Asking again from there comes to the last one in as
    /// many steps as its number has bits, at most.
    pub async fn later_than(&self, from: Slot) -> Option<Slot> {
        let found = Hint::NotFound.of(self.last_among(next_signposts(from, DOUBLINGS)));
        let (has_signposts, found) = futures::join!(self.has_signposts(), found);
        let listed = if has_signposts || found.is_some() { None } else { self.slots().await.pop() };
        found.map(|found| found.slot).or(listed.filter(|listed| *listed > from))
    }

    /// The best guess at the last segment. An answer of "not found" can make it too early.
    pub(crate) async fn guess_last(&self) -> Found {
        if flaw("trusts-listing") {
            return self.last_listed().await;
        }
        if let Some(Slot(seen)) = self.seen {
            let end = seen + LISTED_AT_ONCE as u64;
            match Hint::NotFound.of(self.last_among((seen..=end).map(Slot))).await {
                Some(last) if last.slot.0 < end => return last,
                _ => {}
            }
        }
        let reported = Found { slot: Slot(self.reported.0.saturating_sub(1)), saved_through: self.reported };
        let listed = async { if self.has_signposts().await { reported } else { self.last_listed().await } };
        let (listed, found) = futures::join!(listed, Hint::NotFound.of(self.search(reported)));
        listed.max(found)
    }

    /// Its steps shrink, so it ends however fast the log grows.
    async fn search(&self, mut last: Found) -> Found {
        let mut bound = None;
        loop {
            let asked = match bound {
                None => Vec::from_iter(next_signposts(last.slot, DOUBLINGS)),
                Some(Slot(bound)) => {
                    let step = ((bound - last.slot.0) >> DOUBLINGS).max(1);
                    Vec::from_iter((last.slot.0 + step..bound).step_by(step as usize).map(Slot))
                }
            };
            if asked.is_empty() {
                return last;
            }
            last = self.last_among(asked.iter().copied()).await.unwrap_or(last);
            bound = asked.into_iter().find(|slot| *slot > last.slot).or(bound);
        }
    }

    async fn last_among(&self, slots: impl Iterator<Item = Slot>) -> Option<Found> {
        let occupants = join_all(slots.map(|slot| self.content(slot))).await;
        occupants.into_iter().flatten().filter_map(SlotContent::segment).max()
    }

    async fn last_listed(&self) -> Found {
        let mut backoff = Backoff::default();
        'listing: loop {
            for slots in self.slots().await.rchunks(LISTED_AT_ONCE) {
                for content in join_all(slots.iter().rev().map(|slot| self.content(*slot))).await {
                    match content {
                        Some(SlotContent::Segment(found)) => return found,
                        Some(SlotContent::Seal) => {}
                        // It has been trimmed since.
                        None => {
                            backoff.wait(&self.env).await;
                            continue 'listing;
                        }
                    }
                }
            }
            return Found::default();
        }
    }

    /// Whether the log has been trimmed, by a release that leaves signposts.
    pub async fn has_signposts(&self) -> bool {
        self.has_mark(SIGNPOSTS).await
    }

    /// It waits while the slot is in a newer format, since nothing may be concluded from that.
    pub(crate) async fn content(&self, slot: Slot) -> Option<SlotContent> {
        let (key, mut backoff) = (self.key(slot), Backoff::default());
        let mut is_reported = false;
        loop {
            let bytes =
                hedged(&self.env, 0, || self.bucket.get_start(&key, HEADER_BYTES as u64)).await.ok()?;
            return Some(match Header::decode(slot, &bytes) {
                Some(Header { is_seal: true, .. }) => SlotContent::Seal,
                Some(Header { saved_through, .. }) => SlotContent::Segment(Found { slot, saved_through }),
                None if Header::is_newer(&bytes) => {
                    if !std::mem::replace(&mut is_reported, true) {
                        tracing::error!(cause = %ReadError::Newer { key: key.clone() }, "waiting");
                    }
                    backoff.wait(&self.env).await;
                    continue;
                }
                // It may have been confirmed, so it and all before it stay in the log for readers to report.
                None => SlotContent::Segment(Found { slot, saved_through: slot }),
            });
        }
    }
}
