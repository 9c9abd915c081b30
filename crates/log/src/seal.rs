//! Ends a log, whether its writer is dead, paused or writing at full speed.
//!
//! A free slot need not be the end:
//!
//! 1. The sealer picks slot 5, because it was paused since it looked, or was told "not found".
//! 2. The writer has confirmed slots 5 to 9, and trimmed those below 8.
//! 3. The seal lands in slot 5, which is free again.
//!
//! So the sealer goes on to claim the next signposts (see `search`). Each either takes a seal, which
//! the writer can never pass, or shows a segment, from which the sealer goes on. It ends at a segment
//! that says how far the log was saved. No listing and no "not found" has a part in that verdict.

use std::time::Duration;

use bytes::Bytes;
use futures::{
    FutureExt,
    future::{Shared, join_all},
};
use leasehold_bucket::{Backoff, BucketError, Hint, ahead_of_looks};
use leasehold_model::{Slot, Task, flaw};

use crate::{
    Entry, Log, MAX_WINDOW, ReadError, hedged,
    mark::SEALED,
    search::{SlotContent, is_trimmed, next_signposts},
};

/// How many slots are sealed at once to begin with.
const STRIDE: u64 = 4;
/// How often a store that ignores conditions must deny a slot before a seal is put there.
const DENIALS: u32 = 10;
const BETWEEN_DENIALS: Duration = Duration::from_millis(30);

/// One test of the store serves all the slots that are claimed together.
type Honours = Shared<Task<bool>>;

/// A log that can't grow. The slots below its end are all that its writer ever confirmed, and
/// perhaps a few more.
#[derive(Clone)]
pub struct SealedLog {
    log: Log,
    end: Slot,
}

impl Log {
    /// Seals the log. Any number of sealers, at any time, find the same end.
    pub async fn seal(&self) -> SealedLog {
        // A seal does no harm in any slot of a log that is being sealed.
        self.sealed_at(ahead_of_looks(|| self.seal_end()).await)
    }

    async fn seal_end(&self) -> Slot {
        let ((), last) = futures::join!(self.put_mark(SEALED), self.guess_last());
        let mut floor = last.saved_through.max(self.reported);
        // The guess is nearly always right, so both steps are first taken together.
        let guess = last.slot.next().max(floor);
        let (mut end, beyond_guess) = futures::join!(self.seal_first_free(floor), self.saved_beyond(guess));
        floor = if end == guess { beyond_guess } else { self.saved_beyond(end).await };
        while floor > end {
            end = self.seal_first_free(floor).await;
            floor = self.saved_beyond(end).await;
        }
        end
    }

    /// This log, whose end an earlier [`Self::seal`] found and a saved record holds.
    pub fn sealed_at(&self, end: Slot) -> SealedLog {
        SealedLog { log: self.clone(), end }
    }

    async fn seal_first_free(&self, mut next: Slot) -> Slot {
        // The stride grows, to overtake a writer that is as quick as we are.
        let mut stride = STRIDE;
        loop {
            for content in self.claim_all((next.0..next.0 + stride).map(Slot)).await {
                match content {
                    SlotContent::Seal => return next,
                    SlotContent::Segment(_) => next = next.next(),
                }
            }
            stride = (stride * 2).min(2 * MAX_WINDOW as u64);
        }
    }

    /// How far the segments after a seal say that the log was saved.
    async fn saved_beyond(&self, seal: Slot) -> Slot {
        let (mut from, mut saved) = (seal, Slot(0));
        while !flaw("no-second-look") && !flaw("trusts-listing") {
            let occupants = self.claim_all(next_signposts(from, 0)).await;
            let Some(last) = occupants.into_iter().filter_map(SlotContent::segment).max() else { break };
            (from, saved) = (last.slot, saved.max(last.saved_through));
        }
        saved
    }

    fn test_conditions(&self) -> Honours {
        let log = self.clone();
        self.env
            .task(async move { flaw("seals-on-a-denial") || log.are_conditions_honoured().await })
            .shared()
    }

    async fn claim_all(&self, slots: impl Iterator<Item = Slot>) -> Vec<SlotContent> {
        let honours = self.test_conditions();
        join_all(slots.map(|slot| self.claim(slot, honours.clone()))).await
    }

    /// Whether the store keeps denying a slot, to reads and in a listing, while it shows the mark beside it.
    async fn is_surely_free(&self, slot: Slot) -> bool {
        let (mut denials, mut sights) = (0, 0);
        while denials < DENIALS || sights < DENIALS / 2 {
            self.env.sleep(BETWEEN_DENIALS).await;
            let (content, has_mark) =
                Hint::AnyAnswer.of(async { futures::join!(self.content(slot), self.has_mark(SEALED)) }).await;
            if content.is_some() || denials == 4 * DENIALS {
                return false;
            }
            (denials, sights) = (denials + 1, sights + u32::from(has_mark));
        }
        let files = hedged(&self.env, 0, || self.bucket.list(&self.prefix)).await.unwrap_or_default();
        let is_listed = |key: String| files.iter().any(|file| file.key == key);
        is_listed(self.mark_key(SEALED)) && !is_listed(self.key(slot))
    }

    /// Puts a seal in the slot if it is free, and says what is there now. On a store that ignores the
    /// condition, only reads keep that from replacing a confirmed segment.
    async fn claim(&self, slot: Slot, mut honours: Honours) -> SlotContent {
        let (key, seal, mut backoff) = (self.key(slot), Entry::Seal.encode(slot), Backoff::default());
        let mut is_first_try = true;
        loop {
            if let Some(content) = Hint::NotFound.of(self.content(slot)).await {
                return content;
            }
            if !is_first_try {
                honours = self.test_conditions();
            }
            let is_safe = honours.clone().await || Box::pin(self.is_surely_free(slot)).await;
            if flaw("no-seal")
                || (is_safe && hedged(&self.env, 0, || self.bucket.create(&key, seal.clone())).await.is_ok())
            {
                return SlotContent::Seal;
            }
            if !std::mem::take(&mut is_first_try) {
                backoff.wait(&self.env).await;
            }
        }
    }
}

impl SealedLog {
    /// The slot that holds the seal, which is also the number of segments.
    pub fn end(&self) -> Slot {
        self.end
    }

    /// The payload of a slot below the end. It is missing only if the store takes a seal in its place.
    pub async fn read(&self, slot: Slot) -> Result<Bytes, ReadError> {
        assert!(slot < self.end, "read past the seal");
        let mut backoff = Backoff::default();
        loop {
            match self.log.payload(slot).await {
                Err(ReadError::Missing { .. })
                    if !flaw("trusts-404")
                        && self.log.claim(slot, self.log.test_conditions()).await.segment().is_some() => {}
                answer => return answer,
            }
            backoff.wait(&self.log.env).await;
        }
    }

    /// Deletes the segments, once saved records no longer need them. The signposts, the last few
    /// segments and the seals stay: a stalled writer must still meet the seal, and a stalled
    /// sealer must still find the same end.
    pub async fn discard(&self) -> Result<(), BucketError> {
        let slots = self.log.slots().await.into_iter();
        if flaw("seal-collected") {
            return self.log.delete(slots).await;
        }
        let last = self.log.content(Slot(self.end.0.saturating_sub(1))).await.and_then(SlotContent::segment);
        let floor = last.unwrap_or_default().saved_through;
        self.log.delete(slots.filter(|slot| is_trimmed(*slot, floor))).await
    }
}
