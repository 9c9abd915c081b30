//! Whether a process can have missed the anchors that would show it an old copy.
//!
//! One that has been out of touch, as in a pause or a cut, may have been replaced. A copy from before its log was sealed
//! would take its writes, and it knows nothing that the copy lacks. So it loses its *trust* in the bucket, and confirms
//! nothing until it has that back: from a leader, who hands on the newest anchors, or by [watching](super::anchor) for an
//! objection. A coordinator starts with none.
//!
//! An outage of the store costs no trust while the leader still hears everyone, since nobody has then gone on without it.

use std::{collections::BTreeMap, time::Duration};

use leasehold_model::{Tick, flaw};
use parking_lot::Mutex;
use tokio::sync::Notify;

use super::series::BucketId;

/// A node at rest that has no leader meets its log bucket every 5 s, and must keep its trust by that.
const LONGEST_ABSENCE: Duration = Duration::from_millis(7500);
/// A node that has been in touch this lately has not been replaced. Only such a leader speaks for others, or their
/// absence would add to its own.
const LATELY: Duration = Duration::from_secs(3);
/// A running process gets a new anchor within 5 s. With an older one, its next sight could be of an old copy.
const OLDEST_ANCHOR: Duration = Duration::from_millis(5500);

struct Standing {
    touched_at: Tick,
    anchored_at: Tick,
    trusted_since: Option<Tick>,
}

impl Standing {
    fn since(&mut self, now: Tick) -> Option<Tick> {
        let longest = if now - self.anchored_at > OLDEST_ANCHOR { LATELY } else { LONGEST_ABSENCE };
        self.trusted_since.take_if(|_| now - self.touched_at > longest);
        self.trusted_since
    }

    fn touch(&mut self, at: Tick) {
        self.since(at);
        self.touched_at = self.touched_at.max(at);
    }
}

/// For each bucket that a copy could stand in for. Any other is always trusted.
#[derive(Default)]
pub(super) struct Trust {
    buckets: Mutex<BTreeMap<BucketId, Standing>>,
    regained: Notify,
}

impl Trust {
    /// A node has nothing to confirm until a leader has given it shards, and anchors with them.
    pub fn open(&self, bucket: BucketId, now: Tick) {
        let standing = Standing { touched_at: now, anchored_at: now, trusted_since: Some(now) };
        self.buckets.lock().entry(bucket).or_insert(standing);
    }

    pub fn since(&self, bucket: BucketId, now: Tick) -> Option<Tick> {
        let mut all = self.buckets.lock();
        let standing = all.get_mut(&bucket).filter(|_| !flaw("trusts-at-once"));
        standing.map_or(Some(Tick::default()), |standing| standing.since(now))
    }

    pub fn is_in_touch(&self, bucket: BucketId, now: Tick) -> bool {
        self.since(bucket, now).is_some()
            && self.buckets.lock().get(&bucket).is_none_or(|standing| now - standing.touched_at <= LATELY)
    }

    /// `None` stands for every bucket.
    fn edit(&self, only: Option<BucketId>, edit: impl FnMut(&mut Standing)) {
        let mut all = self.buckets.lock();
        let chosen = all.iter_mut().filter(|(bucket, _)| only.is_none_or(|only| only == **bucket));
        chosen.map(|(_, standing)| standing).for_each(edit);
    }

    pub fn withdraw(&self, bucket: BucketId) {
        self.edit(Some(bucket), |standing| standing.trusted_since = None);
    }

    pub fn note_anchor(&self, bucket: BucketId, at: Tick) {
        self.edit(Some(bucket), |standing| {
            standing.since(at);
            standing.anchored_at = standing.anchored_at.max(at);
        });
    }

    /// Keeps trust that had not been lost by then.
    pub fn keep(&self, only: Option<BucketId>, at: Tick) {
        self.edit(only, |standing| standing.touch(at));
    }

    /// The process has found out by `now` that it had missed nothing `at` that time.
    pub fn regain(&self, only: Option<BucketId>, at: Tick, now: Tick) {
        self.keep(only, at);
        if now - at <= LATELY {
            self.edit(only, |standing| _ = standing.trusted_since.get_or_insert(now));
            self.regained.notify_waiters();
        }
    }

    pub async fn until_regained(&self, is_trusted: impl Fn() -> bool) {
        loop {
            let regained = self.regained.notified();
            if is_trusted() {
                return;
            }
            regained.await;
        }
    }
}
