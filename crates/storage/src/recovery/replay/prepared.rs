//! Replays a silent node's logs while its lease runs out, so that its settlement need only seal them and write.
//!
//! The node may be alive, and go on confirming. So a preparation saves nothing, leaves the node's own log open, and counts
//! only if each log that it read is found to end there once the node has been expired. Slots are written once, so a
//! replay would then read the very same.
//!
//! Shared logs keep growing for their other owners, so those are sealed first. That alone would not do:
//!
//! 1. A store ignores conditions, and a scribe writes over the seal.
//! 2. The owner has a lease, so it confirms that batch without looking at any mark.

use futures::future::join_all;
use leasehold_bucket::{Bucket, Buckets};
use leasehold_log::SealedLog;
use leasehold_model::{Env, Epoch, Incarnation, ShardId, Slot, flaw};

use super::shared::Kept;
use crate::{
    Fault, Known,
    format::Epochs,
    holdings::Holdings,
    node::scribes::format::{Saver, SharedLogId},
    packs::Files,
    recovery::Home,
};

/// A node's holdings, if it has saved nothing since they were read.
pub struct Prepared {
    pub(in crate::recovery) holdings: Holdings,
    pub(in crate::recovery) basis: Basis,
}

/// What a preparation went by.
pub(in crate::recovery) struct Basis {
    pub assigned: Epochs,
    end: Slot,
    shared_ends: Vec<(SharedLogId, Slot)>,
}

/// Takes what [`settle`](crate::settle) does. It gives nothing if a file can't be read, since only a settler may judge that.
pub async fn prepare(
    env: &Env,
    buckets: &Buckets,
    bucket: &Bucket,
    incarnation: Incarnation,
    assigned: &[(ShardId, Epoch)],
    reported: Slot,
    Known { shared_lengths, .. }: Known,
) -> Option<Prepared> {
    let files = Files::new(env.clone(), buckets.clone());
    let home = Home { shared_lengths, ..Home::new(&files, bucket, incarnation) };
    let assigned = Epochs::from_iter(assigned.iter().copied());
    let (end, mut shared_ends) = (home.log.clone().reaching(reported).current_end().await, Vec::new());
    let tail = async {
        let Some(roster) = home.roster(None, end).await? else { return Ok(Default::default()) };
        // Followers that are read can take nothing more, and the node may be alive.
        if roster.saver == Saver::Follower {
            return Err(Fault::Unavailable("only a settler may read followers".into()));
        }
        let copies = home.read_copies(&roster, true).await?;
        shared_ends.extend(copies.iter().filter_map(|copy| copy.end()));
        Ok::<_, Fault>((Some(roster), Kept::of_all(copies)))
    };
    let (holdings, losses) = home.replay_in(None, end, &assigned, tail).await.ok()?;
    let is_whole = losses.is_empty() && holdings.manifest.lost_shards().is_empty();
    is_whole.then_some(Prepared { holdings, basis: Basis { assigned, end, shared_ends } })
}

impl Basis {
    pub fn last_slot(&self) -> Option<Slot> {
        self.end.0.checked_sub(1).map(Slot)
    }

    /// As in any settlement, the shared logs are sealed after the node's `own`, whose mark stops an owner that has no lease.
    pub async fn holds(&self, home: &Home, bucket: &Bucket, own: &SealedLog) -> bool {
        let ends_there = async |&(id, end): &(SharedLogId, Slot)| {
            let log = home.shared_log(bucket, id, end).seen_at(end.0.checked_sub(1).map(Slot));
            log.seal().await.end() == end
        };
        (own.end() == self.end || flaw("prepared-end-unchecked"))
            && !join_all(self.shared_ends.iter().map(ends_there)).await.contains(&false)
    }
}
