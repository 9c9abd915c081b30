//! Works out an incarnation's holdings from its last checkpoint and the tail of its log, which goes on
//! in the shared logs or the streams that its last segment names.
//!
//! A segment that can't be read is never skipped in silence. The segment after it names the
//! objects that it touched, and those are marked as lost. With no such witness, all are.

mod followed;
pub(super) mod prepared;
mod shared;

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, future::join_all, stream};
use leasehold_bucket::{Bucket, Hint};
use leasehold_log::{Entry, ReadError, SealedLog, hedged};
use leasehold_model::{Slot, flaw};

use self::shared::{Kept, KeptAnywhere};
use super::Home;
use crate::{
    Fault,
    format::{Checkpoint, Epochs, FileId, Framed, Loss, PART_BYTES, Reach, STATE_PREFIX, Segment, Touched},
    holdings::Holdings,
    node::scribes::format::{Bundle, Roster, Saver},
};

const READS_IN_FLIGHT: usize = 128;
/// How far back from an unreadable last segment to look for one that points to a checkpoint.
const POINTER_SEARCH_SLOTS: usize = 8;

impl Home {
    pub async fn segment(&self, slot: Slot) -> Result<Segment, Fault> {
        self.decode(slot, self.log.payload(slot).await)
    }

    fn decode(&self, slot: Slot, payload: Result<Bytes, ReadError>) -> Result<Segment, Fault> {
        Ok(self.open(slot, payload)?.0)
    }

    fn open(
        &self,
        slot: Slot,
        payload: Result<Bytes, ReadError>,
    ) -> Result<(Segment, Option<Roster>), Fault> {
        Bundle::open(&payload?).map_err(|cause| Fault::undecodable(&self.log.key(slot), cause))
    }

    /// The roster in the last segment below `end`.
    async fn roster(&self, sealed: Option<&SealedLog>, end: Slot) -> Result<Option<Roster>, Fault> {
        let Some(last) = end.0.checked_sub(1).map(Slot) else { return Ok(None) };
        let payload = match sealed {
            Some(sealed) => sealed.read(last).await,
            None => self.log.payload(last).await,
        };
        Ok(self.open(last, payload)?.1)
    }

    /// With `sealed`, a segment is missing only once the store has proved that, which takes a write.
    /// The inner error is damage.
    async fn read(&self, sealed: Option<&SealedLog>, slot: Slot) -> Result<Result<Segment, Arc<str>>, Fault> {
        let segment = match sealed {
            Some(sealed) => self.decode(slot, sealed.read(slot).await),
            None => self.segment(slot).await,
        };
        match segment {
            Err(Fault::Damaged(cause)) => Ok(Err(cause)),
            other => other.map(Ok),
        }
    }

    /// The checkpoint that a recent slot in the saved prefix points to. The log may be live, so this
    /// takes only two or three round trips, and still fails if the slot is trimmed in between. A listing that
    /// leaves slots out gives an earlier checkpoint or none, for which a sweep keeps more.
    pub async fn recent_pointer(&self) -> Result<Option<u64>, Fault> {
        // A segment is its writer's true word on what was saved, whichever store it is found in.
        Hint::AnyAnswer.of(self.listed_pointer()).await
    }

    async fn listed_pointer(&self) -> Result<Option<u64>, Fault> {
        let (listed, mut saved) = (self.log.slots().await, Slot(0));
        // With scribes a segment holds a second of commits, and was sent once all before it were saved.
        let (earlier, last) = listed.split_at(listed.len().saturating_sub(1));
        for slots in [last].into_iter().chain(earlier.rchunks(POINTER_SEARCH_SLOTS)) {
            let entries = join_all(slots.iter().map(|slot| self.log.read(*slot))).await;
            for (slot, entry) in slots.iter().zip(entries).rev() {
                // An idle node would never write past a damaged segment.
                let entry = if let Err(ReadError::Damaged { .. }) = entry { continue } else { entry? };
                let Entry::Segment { saved_through, payload } = entry else { continue };
                saved = saved.max(saved_through);
                if *slot <= saved {
                    return Ok(self.decode(*slot, Ok(payload))?.checkpoint);
                }
            }
        }
        Ok(None)
    }

    /// The last checkpoint that a segment below `end` points to, with its number.
    pub async fn checkpoint(&self, end: Slot) -> Result<(Option<u64>, Checkpoint), Fault> {
        self.checkpoint_in(None, end).await
    }

    async fn checkpoint_in(
        &self,
        sealed: Option<&SealedLog>,
        end: Slot,
    ) -> Result<(Option<u64>, Checkpoint), Fault> {
        let mut first_failure = None;
        for slot in (0..end.0).rev().take(POINTER_SEARCH_SLOTS) {
            match self.read(sealed, Slot(slot)).await?.map(|segment| segment.checkpoint) {
                Ok(Some(number)) => {
                    return Ok((Some(number), self.files.read_manifest(&self.file(number)).await?));
                }
                Ok(None) => return Ok((None, Checkpoint::default())),
                Err(cause) => drop(first_failure.get_or_insert(cause)),
            }
        }
        first_failure.map_or(Ok((None, Checkpoint::default())), |cause| Err(Fault::Damaged(cause)))
    }

    /// What an incarnation, which may be live, has confirmed of the `assigned` shards. Damage becomes
    /// losses in the result, so the only errors are an outage and a newer format.
    pub async fn replay(&self, reported: Slot, assigned: &Epochs) -> Result<Holdings, Fault> {
        let log = self.log.clone().reaching(reported);
        let (mut end, mut kept) = (log.current_end().await, Ok(Kept::default()));
        match self.roster(None, end).await {
            Ok(Some(roster)) if roster.saver == Saver::Follower => {
                kept = self.outwait_followers(&log, end).await.map(|(later, kept)| (end = later, kept).1);
            }
            // Scribes drop a batch once the owner's log has it, so that log must be read after theirs.
            Ok(Some(roster)) if !roster.logs.is_empty() => {
                kept = self.read_roster(&roster, false).await;
                end = log.current_end().await;
            }
            other => kept = other.and(kept),
        }
        let tail = async { Ok((self.roster(None, end).await?, kept?)) };
        Ok(self.replay_in(None, end, assigned, tail).await?.0)
    }

    /// The same for an incarnation whose settler found the log's `end` and wrote the `estate`.
    pub(super) async fn replay_settled(
        &self,
        estate: &FileId,
        end: Slot,
        assigned: &Epochs,
    ) -> Result<Holdings, Fault> {
        let tail = async {
            match self.roster(None, end).await? {
                Some(roster) if roster.saver == Saver::Follower => {
                    self.read_followers(&roster).await.map(|kept| (Some(roster), kept))
                }
                Some(roster) if !roster.logs.is_empty() => {
                    let kept = self.saved_kept(estate, &roster).await?;
                    Ok((Some(roster), self.with_returned_slots(kept).await?))
                }
                _ => Ok(Default::default()),
            }
        };
        Ok(self.replay_in(None, end, assigned, tail).await?.0)
    }

    /// Scribes drop a settled owner's batches, so a loss can be mended only from a copy of those.
    pub(super) async fn save_kept(&self, bucket: &Bucket, estate: &FileId, log: &SealedLog) {
        let copy = match self.roster(Some(log), log.end()).await {
            Ok(None | Some(Roster { saver: Saver::Follower, .. })) => return,
            Ok(Some(roster)) => self.read_roster(&roster, true).await.map(|it| (Kept::PART, it.to_frame())),
            Err(_) => self.read_every_shared().await.map(|it| (KeptAnywhere::PART, it.to_frame())),
        };
        if let Ok((part, frame)) = copy {
            self.files.write(bucket, estate.key(part), frame).await;
        }
    }

    async fn saved_kept(&self, estate: &FileId, roster: &Roster) -> Result<Kept, Fault> {
        match self.files.read_copy(estate, Kept::PART).await {
            Err(absent @ Fault::Damaged(_)) => {
                let anywhere: KeptAnywhere = self.files.read_copy(estate, KeptAnywhere::PART).await?;
                anywhere.of(roster).ok_or(absent)
            }
            kept => kept,
        }
    }

    /// The same for a settler, with the losses that this log has added.
    pub(super) async fn replay_sealed(
        &self,
        log: &SealedLog,
        assigned: &Epochs,
    ) -> Result<(Holdings, Vec<Loss>), Fault> {
        let tail = async {
            let Some(mut roster) = self.roster(Some(log), log.end()).await? else {
                return Ok(Default::default());
            };
            if flaw("roster-before-seal") {
                let before = self.roster(None, Slot(log.end().0 - 1)).await.ok().flatten();
                roster.logs = before.map_or(roster.logs, |before| before.logs);
            }
            let kept = self.read_roster(&roster, true).await?;
            Ok((Some(roster), kept))
        };
        self.replay_in(Some(log), log.end(), assigned, tail).await
    }

    /// Release 0.2.1 trimmed without a trace and recorded no log's length, so a copy that missed its
    /// live slots has only slot 0, as a new log has. A checkpoint of later slots tells the two apart.
    async fn require_untrimmed(&self, end: Slot) -> Result<(), Fault> {
        if end <= Slot(1) && self.last_listed_checkpoint().await?.1.replay_from > end {
            return Err(Fault::damaged(&self.log.key(end), "the log is cut short here"));
        }
        Ok(())
    }

    /// Any checkpoint holds only saved records, though no segment may point to it.
    pub(super) async fn last_listed_checkpoint(&self) -> Result<(Option<u64>, Checkpoint), Fault> {
        let bucket = self.files.buckets.named(self.bucket.as_ref())?;
        let folder = format!("{STATE_PREFIX}{}/", self.incarnation);
        let listed = hedged(&self.files.env, 0, || bucket.list(&folder)).await.unwrap_or_default();
        let manifests = listed.iter().filter(|file| file.key.ends_with(".1") && file.size != PART_BYTES);
        let numbers = manifests.filter_map(|file| Some(FileId::parse_key(&file.key)?.1));
        for number in BTreeSet::from_iter(numbers).into_iter().rev() {
            match self.files.read_manifest::<Checkpoint>(&self.file(number)).await {
                Ok(checkpoint) => return Ok((Some(number), checkpoint)),
                Err(fault) => drop(fault.damage()?),
            }
        }
        Ok(Default::default())
    }

    /// `tail` gives the roster at `end`, and what scribes have kept.
    async fn replay_in(
        &self,
        sealed: Option<&SealedLog>,
        end: Slot,
        assigned: &Epochs,
        tail: impl Future<Output = Result<(Option<Roster>, Kept), Fault>>,
    ) -> Result<(Holdings, Vec<Loss>), Fault> {
        let (own, tail) = futures::join!(self.replay_own(sealed, end), tail);
        let (mut holdings, mut losses) = own?;
        let (segments, damage) = match tail {
            Ok((Some(roster), kept)) if losses.awaiting_witness.is_none() => kept.tail(roster.next_batch),
            Ok(_) => (Vec::new(), None),
            Err(fault) => (Vec::new(), Some(fault.damage()?)),
        };
        for segment in segments.into_iter().map(Ok) {
            losses.count(&segment);
            segment.into_iter().flat_map(|segment| segment.records).for_each(|record| holdings.apply(record));
        }
        losses.unwitnessed = losses.unwitnessed.or(damage);
        // What is missing may be no more than a party's drop.
        holdings.parties.retain(|_| losses.cause.is_none() && losses.unwitnessed.is_none());
        let mut others = holdings.manifest.epochs.clone();
        others.retain(|shard, epoch| assigned.get(shard) != Some(epoch));
        holdings.remove(&others);
        let losses = losses.charge(&mut holdings, assigned);
        Ok((holdings, losses))
    }

    async fn replay_own(&self, sealed: Option<&SealedLog>, end: Slot) -> Result<(Holdings, Losses), Fault> {
        let mut losses = Losses::default();
        let found = async {
            self.require_untrimmed(end).await?;
            self.checkpoint_in(sealed, end).await
        };
        let (number, checkpoint) = match found.await {
            Ok(found) => found,
            // Every shard is lost, but an older copy of the bucket still has their state up to some point.
            Err(Fault::Damaged(cause)) => {
                losses.unwitnessed = Some(cause);
                match self.keeps_remains {
                    true => self.last_listed_checkpoint().await?,
                    false => (None, Checkpoint { replay_from: end, ..Checkpoint::default() }),
                }
            }
            Err(outage) => return Err(outage),
        };
        let (mut holdings, is_cut_short) = (Holdings::new(checkpoint.manifest), losses.unwitnessed.is_some());
        holdings.reached =
            Reach { checkpoint: number, slots: number.map_or(Slot(0), |_| checkpoint.replay_from) };
        holdings.passed = self.keeps_remains.then(Default::default);
        let mut next = checkpoint.replay_from;
        let slots = stream::iter(checkpoint.replay_from.0..end.0);
        let read = |slot| self.read(sealed.filter(|_| !is_cut_short), Slot(slot));
        let mut segments = slots.map(read).buffered(READS_IN_FLIGHT);
        while let Some(segment) = segments.next().await.transpose()?.filter(|it| it.is_ok() || !is_cut_short)
        {
            losses.count(&segment);
            next = next.next();
            let Ok(Segment { checkpoint, records, .. }) = segment else { continue };
            holdings.passed.take_if(|_| losses.cause.is_some());
            holdings.reached = Reach { checkpoint: holdings.reached.checkpoint.max(checkpoint), slots: next };
            records.into_iter().for_each(|record| holdings.apply(record));
        }
        Ok((holdings, losses))
    }
}

/// What unreadable segments took with them.
#[derive(Default)]
struct Losses {
    /// Why the latest segment could not be read.
    awaiting_witness: Option<Arc<str>>,
    unwitnessed: Option<Arc<str>>,
    victims: Vec<(Touched, Arc<str>)>,
    /// The latest cause, and the commits since the first. Their shards' adoption may have been lost.
    cause: Option<Arc<str>>,
    later: BTreeSet<Touched>,
}

impl Losses {
    fn count(&mut self, segment: &Result<Segment, Arc<str>>) {
        match (self.awaiting_witness.take(), segment) {
            (Some(cause), Ok(witness)) => {
                self.victims.extend(witness.previous.iter().map(|t| (*t, cause.clone())))
            }
            (Some(cause), Err(_)) => self.unwitnessed = Some(cause),
            (None, _) => {}
        }
        match segment {
            Ok(segment) if self.cause.is_some() => self.later.extend(segment.touched()),
            Ok(_) => {}
            Err(cause) => (self.awaiting_witness, self.cause) = (Some(cause.clone()), Some(cause.clone())),
        }
    }

    fn charge(self, holdings: &mut Holdings, assigned: &Epochs) -> Vec<Loss> {
        let is_assigned = |touched: &Touched| assigned.get(&touched.shard) == Some(&touched.epoch);
        let mut whole = BTreeSet::new();
        let mut losses = Vec::new();
        if let Some(cause) = self.unwitnessed.or(self.awaiting_witness) {
            whole.extend(assigned.keys().map(|shard| (*shard, cause.clone())));
        } else if let Some(cause) = self.cause {
            let touched = self.later.iter().chain(self.victims.iter().map(|(touched, _)| touched));
            let orphans = touched.filter(|t| is_assigned(t) && !holdings.holds(t.shard, t.epoch));
            whole.extend(orphans.map(|touched| (touched.shard, cause.clone())));
            let victims = self.victims.into_iter().filter(|(touched, _)| is_assigned(touched));
            losses.extend(victims.map(|(t, cause)| Loss { shard: t.shard, object: Some(t.object), cause }));
        }
        let manifest = &mut holdings.manifest;
        manifest.epochs.extend(whole.iter().map(|(shard, _)| (*shard, assigned[shard])));
        losses.extend(whole.into_iter().map(|(shard, cause)| Loss { shard, object: None, cause }));
        manifest.losses.extend(losses.iter().cloned());
        manifest.losses.sort_by_key(|loss| loss.shard);
        losses
    }
}
