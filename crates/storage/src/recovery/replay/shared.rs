//! Reads what scribes have saved of an owner's batches.
//!
//! Either scribe's receipt confirms, so both logs are read, and a settler first seals both. It asks
//! nothing of any node, so it makes no difference whether the scribes live, and all settlers agree.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use leasehold_bucket::Bucket;
use leasehold_log::{Log, hedged};
use leasehold_model::{Slot, flaw};

use crate::{
    Fault,
    format::{Framed, LogEnd, Segment, wire_struct},
    node::scribes::format::{Released, Roster, SHARED_PREFIX, Saver, SharedLogId, SharedSlot},
    recovery::Home,
};

const READS_IN_FLIGHT: usize = 64;
const LOGS_AT_ONCE: usize = 16;

/// What some shared logs or deposits hold of one owner.
#[derive(Debug, Default, PartialEq)]
pub(super) struct Kept {
    pub batches: Vec<(Slot, Bytes)>,
    /// How far the owner had told a scribe that its own log goes.
    pub logged: Slot,
    /// Slots that can't be read, each with a batch number that nothing in it reached.
    pub damage: Vec<(Slot, Arc<str>)>,
}

wire_struct!(Kept { batches, logged, damage });

impl Framed for Kept {
    const MAGIC: [u8; 3] = *b"LHK";
}

impl Kept {
    /// Where it lies beside an estate that has lost shards.
    pub const PART: u64 = LogEnd::PART + 1;

    pub fn of_all(copies: Vec<LogCopy>) -> Self {
        copies.into_iter().map(|copy| copy.kept).reduce(Self::merged).unwrap_or_default()
    }

    pub fn merged(mut self, other: Self) -> Self {
        if flaw("shortest-copy") {
            self.batches.retain(|batch| other.batches.contains(batch));
        } else {
            self.batches.extend(other.batches);
        }
        self.logged = self.logged.max(other.logged);
        self.damage.extend(other.damage);
        self
    }

    /// The batches that carry on from the owner's log, and why a confirmed one may be missing. Any
    /// that follow a gap were never confirmed, unless damage made the gap.
    pub fn tail(self, mut next: Slot) -> (Vec<Segment>, Option<Arc<str>>) {
        if self.logged > next {
            let cause = format!("a node's log lacks batch {next}, which it told a scribe that it had saved");
            return (Vec::new(), Some(cause.into()));
        }
        let (mut batches, mut segments) = (BTreeMap::from_iter(self.batches), Vec::new());
        while let Some(frame) = batches.remove(&next) {
            match Segment::from_frame(&frame) {
                Ok(segment) => segments.push(segment),
                Err(cause) => {
                    return (segments, Some(format!("batch {next} in a shared log: {cause}").into()));
                }
            }
            let past_gap = batches.range(next..).next().filter(|_| flaw("reads-past-gap"));
            next = past_gap.map_or(next.next(), |(number, _)| *number);
        }
        let uncovered = self.damage.into_iter().find(|(bound, _)| *bound > next && !flaw("gap-is-the-end"));
        (segments, uncovered.map(|(_, cause)| cause))
    }
}

/// What one shared log holds of an owner.
#[derive(Debug, PartialEq)]
pub(super) struct LogCopy {
    id: SharedLogId,
    /// The slots below this one are accounted for.
    reach: Slot,
    kept: Kept,
}

wire_struct!(LogCopy { id, reach, kept });

impl LogCopy {
    /// `None` if its scribe has given the log up.
    pub fn end(&self) -> Option<(SharedLogId, Slot)> {
        (self.reach < Slot(u64::MAX)).then_some((self.id, self.reach))
    }
}

/// Takes the place of [`Kept`] when the segment that names the owner's scribes can't be read.
#[derive(Debug, PartialEq)]
pub(super) struct KeptAnywhere(Vec<LogCopy>);

wire_struct!(KeptAnywhere { 0 });

impl Framed for KeptAnywhere {
    const MAGIC: [u8; 3] = *b"LHW";
}

impl KeptAnywhere {
    pub const PART: u64 = Kept::PART + 1;

    /// `None` unless it has all of each log that the roster names.
    pub fn of(mut self, roster: &Roster) -> Option<Kept> {
        let copies = roster.logs.iter().map(|(id, saved)| {
            let at = self.0.iter().position(|copy| copy.id == *id && copy.reach >= *saved)?;
            Some(self.0.swap_remove(at).kept)
        });
        copies.collect::<Option<Vec<_>>>()?.into_iter().reduce(Kept::merged)
    }
}

impl Home {
    /// Seals and reads every shared log that the bucket lists. Their scribes go on in new ones.
    pub(super) async fn read_every_shared(&self) -> Result<KeptAnywhere, Fault> {
        let bucket = self.files.buckets.named(self.bucket.as_ref())?;
        let listed = hedged(&self.files.env, 0, || bucket.list(SHARED_PREFIX)).await.unwrap_or_default();
        let logs = BTreeSet::from_iter(listed.iter().filter_map(|file| SharedLogId::of(&file.key)));
        let reads = stream::iter(logs).map(|id| self.read_shared(id, Slot(0), true));
        reads.buffered(LOGS_AT_ONCE).try_collect().await.map(KeptAnywhere)
    }

    pub(super) async fn read_roster(&self, roster: &Roster, seals: bool) -> Result<Kept, Fault> {
        if roster.saver == Saver::Follower {
            return self.read_followers(roster).await;
        }
        self.read_copies(roster, seals).await.map(Kept::of_all)
    }

    pub(super) async fn read_copies(&self, roster: &Roster, seals: bool) -> Result<Vec<LogCopy>, Fault> {
        let logs = roster.logs.iter().take(if flaw("one-scribe-read") { 1 } else { usize::MAX });
        let copies = try_join_all(logs.map(|(id, saved)| async move {
            let read = self.read_shared(*id, *saved, seals && !flaw("scribes-unsealed"));
            if flaw("silent-log-is-empty") {
                return self.files.env.timeout(Duration::from_secs(1), read).await.unwrap_or(Ok(LogCopy {
                    id: *id,
                    reach: *saved,
                    kept: Kept::default(),
                }));
            }
            read.await
        }));
        copies.await
    }

    pub(super) fn shared_log(&self, bucket: &Bucket, id: SharedLogId, saved: Slot) -> Log {
        let reported = self.shared_lengths.get(&id.scribe).and_then(|logs| logs.get(&id.number));
        let saved = saved.max(reported.copied().unwrap_or_default());
        Log::new(self.files.env.clone(), bucket.clone(), &id.folder()).reaching(saved)
    }

    async fn read_shared(&self, id: SharedLogId, saved: Slot, seals: bool) -> Result<LogCopy, Fault> {
        let (env, bucket) = (&self.files.env, self.files.buckets.named(self.bucket.as_ref())?);
        let log = self.shared_log(&bucket, id, saved);
        let end = if seals { log.seal().await.end() } else { log.current_end().await };
        let (mut kept, mut reach) = (self.read_below(&log, end).await?, end);
        // It is written before anything is deleted, so it is read last.
        let key = id.released_key();
        if let Ok(mark) = hedged(env, 0, || bucket.get(&key)).await {
            match Released::from_frame(&mark) {
                Ok(Released(owners)) => {
                    let own = owners.into_iter().filter(|(owner, _)| *owner == self.incarnation);
                    kept.logged = own.map(|(_, logged)| logged).fold(kept.logged, Slot::max);
                    kept.damage.clear();
                    reach = Slot(u64::MAX);
                }
                Err(cause) => kept.damage.push((Slot(u64::MAX), Fault::undecodable(&key, cause).damage()?)),
            }
        }
        Ok(LogCopy { id, reach, kept })
    }

    async fn read_below(&self, log: &Log, end: Slot) -> Result<Kept, Fault> {
        let read = |slot| read_slot(log.clone(), Slot(slot));
        let mut kept = Kept::default();
        let account = match read(end.0.saturating_sub(1)).await {
            Ok(last) => last.accounts.into_iter().find(|account| account.owner == self.incarnation),
            Err(fault) => (kept.damage.push((Slot(u64::MAX), fault.damage()?)), None).1,
        };
        if let Some(account) = account {
            kept.logged = account.logged;
            let slots = account.slots.map_or(0..0, |(first, last)| first.0..last.next().min(end).0);
            let mut slots = stream::iter(slots).map(read).buffered(READS_IN_FLIGHT);
            while let Some(slot) = slots.next().await {
                match slot {
                    Ok(SharedSlot { batches, .. }) => {
                        let own = batches.iter().filter(|batch| batch.owner == self.incarnation);
                        // Copied, so that other owners' batches don't stay in memory with it.
                        kept.batches.extend(own.map(|it| (it.number, Bytes::copy_from_slice(&it.frame))));
                    }
                    Err(fault) => kept.damage.push((account.next_batch, fault.damage()?)),
                }
            }
        }
        Ok(kept)
    }

    /// Adds the slots that a settler found damaged, and that have been put back since.
    pub(super) async fn with_returned_slots(&self, mut kept: Kept) -> Result<Kept, Fault> {
        let bucket = self.files.buckets.named(self.bucket.as_ref())?;
        let named_by = |cause: &str| {
            let key = cause.split([' ', ':']).next()?;
            let log = Log::new(self.files.env.clone(), bucket.clone(), &SharedLogId::of(key)?.folder());
            Some((log, Slot(u64::from_str_radix(key.rsplit('/').next()?, 16).ok()?)))
        };
        for (bound, cause) in std::mem::take(&mut kept.damage) {
            match named_by(&cause) {
                Some((log, slot)) if read_slot(log.clone(), slot).await.is_ok() => {
                    kept = kept.merged(self.read_below(&log, slot.next()).await?);
                }
                _ => kept.damage.push((bound, cause)),
            }
        }
        Ok(kept)
    }
}

async fn read_slot(log: Log, slot: Slot) -> Result<SharedSlot, Fault> {
    let frame = log.payload(slot).await?;
    SharedSlot::from_frame(&frame).map_err(|cause| Fault::undecodable(&log.key(slot), cause))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn batches_kept_anywhere_of_version_1_are_still_read() {
        let kept = Kept { batches: vec![(Slot(4), "a batch".into())], logged: Slot(3), damage: Vec::new() };
        let id = SharedLogId { scribe: "00000000000000ab".parse().unwrap(), number: 2 };
        let anywhere = KeptAnywhere(vec![LogCopy { id, reach: Slot(7), kept }]);
        crate::format::tests::matches_golden("kept-anywhere.v1", anywhere);
    }

    #[test]
    fn kept_batches_of_version_1_are_still_read() {
        let (batches, damage) = (vec![(Slot(4), "a batch".into())], vec![(Slot(9), "a cause".into())]);
        crate::format::tests::matches_golden("kept.v1", Kept { batches, logged: Slot(3), damage });
    }

    /// One object's commit may follow from another's in an earlier batch.
    #[test]
    fn no_batch_counts_after_one_that_is_missing() {
        let frame = Segment { checkpoint: None, previous: Vec::new(), records: Vec::new() }.to_frame();
        let batches = [4, 5, 7].map(|number| (Slot(number), frame.clone())).into();
        let (segments, damage) = Kept { batches, ..Kept::default() }.tail(Slot(4));
        assert_eq!((segments.len(), damage), (2, None));
    }
}
