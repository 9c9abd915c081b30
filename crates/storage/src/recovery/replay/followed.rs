//! Reads what followers have deposited of an owner's batches.
//!
//! Two followers confirm a batch, so the deposits of all but one have every confirmed batch between them. With fewer,
//! the owner's shards are barred until more come. A follower that is silent or has an empty disk makes no deposit, and
//! one whose disk is older than the roster says has no vote.

use futures::future::join_all;
use leasehold_bucket::Backoff;
use leasehold_log::{Entry, Log};
use leasehold_model::{Slot, flaw};

use super::shared::Kept;
use crate::{
    Fault,
    follower::{
        deposit::write_once,
        format::{Deposit, STREAM_NUMBERS},
    },
    format::Framed,
    node::scribes::format::{Roster, Saver},
    recovery::Home,
    times::{ABANDONED_AFTER, BETWEEN_READINGS, LAST_VOTE_PATIENCE},
};

/// The part, beside the deposits, that has the batches which the first settler chose.
const TAIL: &str = "tail";

#[derive(Clone, Copy, PartialEq)]
enum Votes {
    TooFew,
    /// A disk that is no older than the owner's last segment looks sound, and then only a missing deposit may have the last batches.
    Enough,
    /// No other deposit could have a confirmed batch that these lack.
    Conclusive,
}

impl Home {
    /// For a log that is sealed. Deposits differ in batches that were never confirmed, and one object's commit may
    /// follow from another's. So whoever first has enough of them saves the choice for all.
    pub(super) async fn read_followers(&self, roster: &Roster) -> Result<Kept, Fault> {
        let (env, file) = (&self.files.env, self.file(STREAM_NUMBERS));
        let (began, mut enough_since, mut backoff) = (env.now(), None, Backoff::default());
        loop {
            let (chosen, counted) =
                futures::join!(self.read_beside(STREAM_NUMBERS, TAIL), self.count(roster));
            if let Some(chosen) = chosen?.flatten() {
                return Ok(chosen);
            }
            let (kept, votes) = counted?;
            let waited = env.now() - *enough_since.get_or_insert(env.now());
            match votes {
                Votes::TooFew if env.now() - began >= BETWEEN_READINGS => return Ok(kept),
                Votes::TooFew => enough_since = None,
                Votes::Enough if waited < LAST_VOTE_PATIENCE && !flaw("last-vote-unawaited") => {}
                _ => {
                    let bucket = self.files.buckets.named(self.bucket.as_ref())?;
                    let stored = write_once(env, &bucket, &file.key(TAIL), kept.to_frame()).await;
                    return Ok(Kept::from_frame(&stored).unwrap_or(kept));
                }
            }
            backoff.wait(env).await;
        }
    }

    /// For a log that may be live, and ended at `first_end` when its reader began. Waits until the bucket has all that
    /// was confirmed by then, and returns the log's end and what follows that.
    pub(super) async fn outwait_followers(&self, log: &Log, first_end: Slot) -> Result<(Slot, Kept), Fault> {
        let (env, mut end) = (&self.files.env, first_end);
        let given_up_at = env.now() + ABANDONED_AFTER + LAST_VOTE_PATIENCE;
        loop {
            let roster = self.roster(None, end).await?.filter(|roster| roster.saver == Saver::Follower);
            let Some(roster) = roster else { return Ok((end, Kept::default())) };
            // Then it was cut after a slot was saved that the reader had found free.
            if matches!(log.read(Slot(end.0 - 1)).await, Ok(Entry::Segment { saved_through, .. }) if saved_through > first_end)
            {
                return Ok((end, Kept::default()));
            }
            let (kept, votes) = self.count(&roster).await?;
            let is_late = env.now() >= given_up_at;
            if votes != Votes::Conclusive && !is_late {
                env.sleep(BETWEEN_READINGS).await;
            }
            let before = std::mem::replace(&mut end, log.current_end().await);
            if end == before && (votes == Votes::Conclusive || is_late) {
                return Ok((end, kept));
            }
        }
    }

    /// All the batches that any deposit has, since a copy of one is as good from an old disk.
    async fn count(&self, roster: &Roster) -> Result<(Kept, Votes), Fault> {
        let read = join_all(roster.logs.iter().map(|(stream, _)| self.deposits(stream.number))).await;
        let (mut copies, mut outage) = (Vec::new(), None);
        let (mut heard, mut sound, mut from_memory) = (0, 0, 0);
        for (deposits, (_, noted)) in read.into_iter().zip(&roster.logs) {
            let deposits = deposits.map_err(|fault| outage = Some(fault)).unwrap_or_default();
            let any = |test: &dyn Fn(&Deposit) -> bool| usize::from(deposits.iter().any(test));
            heard += any(&|_| true);
            sound += any(&|it| it.reaches(*noted) || flaw("old-disk-votes"));
            from_memory += any(&|it| it.reach.is_none());
            copies.extend(deposits.into_iter().map(|Deposit { stream, .. }| Kept {
                batches: Vec::from_iter(stream.batches),
                logged: stream.logged,
                damage: Vec::new(),
            }));
        }
        let mut kept = copies.into_iter().reduce(Kept::merged).unwrap_or_default();
        let needed = (roster.logs.len() + 1).saturating_sub(Saver::Follower.receipts_needed());
        let needed = needed - usize::from(flaw("one-vote-too-few") && needed > 1);
        let votes = if from_memory >= needed || (sound >= needed && heard == roster.logs.len()) {
            Votes::Conclusive
        } else if sound >= needed || flaw("silent-follower-is-empty") {
            Votes::Enough
        } else {
            outage.map_or(Ok(()), Err)?;
            let cause = format!(
                "the last writes of node {} are on its followers' disks, and too few of those are back",
                self.incarnation
            );
            kept.damage.push((Slot(u64::MAX), cause.into()));
            Votes::TooFew
        };
        Ok((kept, votes))
    }

    async fn deposits(&self, stream: u64) -> Result<Vec<Deposit>, Fault> {
        let mut deposits = Vec::<Deposit>::new();
        for earlier in 0.. {
            let Some(deposit) = self.read_beside(stream, &Deposit::part(earlier)).await? else { break };
            deposits.extend(deposit);
            if deposits.last().is_some_and(|it| it.reach.is_none()) {
                break;
            }
        }
        Ok(deposits)
    }

    /// `None` if the file is not found, and `Some(None)` if it is damaged.
    async fn read_beside<T: Framed>(&self, number: u64, part: &str) -> Result<Option<Option<T>>, Fault> {
        let file = self.file(number);
        let frame = match self.files.read_dispensable(&file, part, None).await {
            Ok(frame) => frame,
            Err(fault) => return fault.damage().map(|_| None),
        };
        match T::from_frame(&frame) {
            Ok(value) => Ok(Some(Some(value))),
            Err(cause) => Fault::undecodable(&file.key(part), cause).damage().map(|_| Some(None)),
        }
    }
}
