//! Ends a log, whether its writer is dead, paused or writing at full speed.
//!
//! The race that the second look prevents:
//!
//! 1. The sealer lists the log, picks slot 5, and is paused.
//! 2. The writer confirms slots 5 to 9, and trims those below 8.
//! 3. The sealer wakes, and its seal lands in slot 5, which is free again.
//!
//! Slot 5 is not the end. The writer trims only below the `saved_through` of a segment that it
//! keeps, so the sealer finds that segment when it lists again, and starts over.

use bytes::Bytes;
use futures::future::join_all;
use leasehold_bucket::{Backoff, BucketError, persist};
use leasehold_model::{Slot, flaw};

use crate::{
    Entry, Log, MAX_WINDOW, ReadError,
    entry::{HEADER_BYTES, Header},
};

/// How many slots are looked at, or sealed, at once to begin with.
const STRIDE: usize = 4;

/// A log that can't grow. The slots below its end are all that its writer ever confirmed, and
/// perhaps a few more.
#[derive(Clone)]
pub struct SealedLog {
    log: Log,
    end: Slot,
}

enum Occupant {
    Seal,
    Segment { saved_through: Slot },
}

/// A slot that was there a moment ago is gone, so the log has been trimmed since.
struct Trimmed;

impl Log {
    /// Seals the log. Any number of sealers, at any time, find the same end.
    pub async fn seal(&self) -> SealedLog {
        let mut backoff = Backoff::default();
        loop {
            if let Ok(end) = self.try_seal().await {
                return self.sealed_at(end);
            }
            backoff.wait(&self.env).await;
        }
    }

    /// This log, whose end an earlier [`Self::seal`] found and a saved record holds.
    pub fn sealed_at(&self, end: Slot) -> SealedLog {
        SealedLog { log: self.clone(), end }
    }

    /// A length that the saved prefix has reached. The log may be live.
    pub async fn saved_at_least(&self) -> Slot {
        let mut backoff = Backoff::default();
        loop {
            if let Ok(floor) = self.floor(&self.slots().await).await {
                return floor;
            }
            backoff.wait(&self.env).await;
        }
    }

    async fn try_seal(&self) -> Result<Slot, Trimmed> {
        let slots = self.slots().await;
        let mut next = self.floor(&slots).await?;
        if flaw("no-seal") {
            return Ok((next.0..).map(Slot).find(|slot| !slots.contains(slot)).unwrap_or(next));
        }
        // The stride grows, to overtake a writer that is as quick as we are.
        let mut stride = STRIDE as u64;
        let end = 'search: loop {
            let claims = join_all((next.0..next.0 + stride).map(|slot| self.claim(Slot(slot)))).await;
            for claim in claims {
                match claim? {
                    Occupant::Seal => break 'search next,
                    Occupant::Segment { .. } => next = next.next(),
                }
            }
            stride = (stride * 2).min(2 * MAX_WINDOW as u64);
        };
        if !flaw("no-second-look") && self.floor(&self.slots().await).await? > end {
            return Err(Trimmed);
        }
        Ok(end)
    }

    /// The highest `saved_through` among `slots`, which is that of the last segment.
    async fn floor(&self, slots: &[Slot]) -> Result<Slot, Trimmed> {
        for last in slots.rchunks(2 * STRIDE) {
            for occupant in join_all(last.iter().rev().map(|slot| self.occupant(*slot))).await {
                if let Occupant::Segment { saved_through } = occupant? {
                    return Ok(saved_through);
                }
            }
        }
        Ok(Slot(0))
    }

    /// Puts a seal in the slot if it is free, and says what is there now.
    async fn claim(&self, slot: Slot) -> Result<Occupant, Trimmed> {
        let (key, seal) = (self.key(slot), Entry::Seal.encode(slot));
        match persist(&self.env, || self.bucket.create(&key, seal.clone())).await {
            Ok(()) => Ok(Occupant::Seal),
            Err(_) => self.occupant(slot).await,
        }
    }

    async fn occupant(&self, slot: Slot) -> Result<Occupant, Trimmed> {
        let key = self.key(slot);
        let header = persist(&self.env, || self.bucket.get_range(&key, 0..HEADER_BYTES as u64)).await;
        Ok(match Header::decode(slot, &header.map_err(|_| Trimmed)?) {
            Some(Header { is_seal: true, .. }) => Occupant::Seal,
            Some(Header { saved_through, .. }) => Occupant::Segment { saved_through },
            // It may have been confirmed, so it and all before it stay in the log for readers to report.
            None => Occupant::Segment { saved_through: slot },
        })
    }
}

impl SealedLog {
    /// The slot that holds the seal, which is also the number of segments.
    pub fn end(&self) -> Slot {
        self.end
    }

    /// The payload of a slot below the end.
    pub async fn read(&self, slot: Slot) -> Result<Bytes, ReadError> {
        assert!(slot < self.end, "read past the seal");
        self.log.payload(slot).await
    }

    /// Deletes the segments, once saved records no longer need them. Slot 0, the last few
    /// segments and the seal stay: a stalled writer must still meet the seal, and a stalled
    /// sealer must still find the same end.
    pub async fn discard(&self) -> Result<(), BucketError> {
        let slots = self.log.slots().await;
        if flaw("seal-collected") {
            return self.log.delete(slots.into_iter()).await;
        }
        let Ok(floor) = self.log.floor(&slots).await else { return Ok(()) };
        self.log.delete(slots.into_iter().filter(|slot| (1..floor.min(self.end).0).contains(&slot.0))).await
    }
}
