//! A follower: a node that confirms other nodes' batches from its own disk, a second before their logs have them.
//!
//! | Module | Job |
//! | --- | --- |
//! | `streams` | Which batches it holds, and for whom it takes more |
//! | `journal` | It syncs those to disk, and reads what an earlier process left |
//! | `deposit` | It puts a stream that has ended in the bucket |
//! | `format` | The stored and sent bytes |
//!
//! An owner picks followers and sends to them as it does with [scribes](crate::node::scribes). A batch is dropped
//! only when the owner says that its own log holds it, or once the bucket has the stream's deposit.
//!
//! A stream is closed before it is deposited, and only the process that opened it ever takes its batches. So a
//! deposit has every batch that its follower has answered for or ever will. That is the fence, and it is why a settler
//! needs only the bucket. It is safe to end a stream at any time.

pub mod deposit;
pub mod format;
mod journal;
mod streams;
#[cfg(test)]
mod tests;

use std::{collections::BTreeSet, sync::Arc};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use leasehold_bucket::{BucketUrl, Buckets};
use leasehold_model::{Env, Incarnation, Slot, flaw};
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

pub use self::journal::Disk;
use self::{format::ToFollower, streams::Streams};
use crate::{
    node::scribes::format::{Message, Receipt},
    times::{ABANDONED_AFTER, ROSTER_LOOK_EVERY},
};

/// It belongs to a process, and outlives that process's incarnations.
pub struct Follower {
    env: Env,
    buckets: Buckets,
    /// Its owners' log bucket, which is its node's too. `None` is the control bucket.
    bucket: Option<BucketUrl>,
    disk: Arc<dyn Disk>,
    streams: Mutex<Streams>,
    unwritten: Notify,
    closed: Notify,
    /// How many of the journal's entries are on the disk.
    synced: watch::Sender<Slot>,
    /// It changes with each deposit, and is true once those of an earlier process are made.
    deposited: watch::Sender<bool>,
}

impl Follower {
    pub fn new(env: Env, buckets: Buckets, bucket: Option<BucketUrl>, disk: Arc<dyn Disk>) -> Self {
        let (streams, unwritten, closed, synced, deposited) = Default::default();
        Self { env, buckets, bucket, disk, streams, unwritten, closed, synced, deposited }
    }

    /// Never returns. It needs no coordinator and no peer, so the order in which nodes restart doesn't matter.
    pub async fn run(&self) {
        let left = self.on_disk(|| self.disk.files()).await;
        let recover = async {
            self.deposit_left(left).await;
            self.deposited.send_replace(true);
        };
        futures::join!(recover, self.write_journal(), self.deposit_closed());
    }

    pub fn is_for_follower(message: &[u8]) -> bool {
        message.starts_with(&ToFollower::MAGIC)
    }

    /// Answers an owner once its batch is on the disk. `None` is a refusal.
    ///
    /// A node that has joined again may be in a roster twice. So it answers only as its `present` incarnation, or one
    /// disk could count as two.
    pub async fn follow(&self, present: Incarnation, message: Bytes) -> Option<Bytes> {
        let ToFollower(delivery) =
            ToFollower::decode(message).ok().filter(|it| it.0.log.scribe == present)?;
        let (number, entry) = self.streams.lock().take(&self.env, delivery)?;
        let mut synced = self.synced.subscribe();
        if let Some(entry) = entry {
            self.unwritten.notify_one();
            synced.wait_for(|synced| *synced > entry || flaw("follower-answers-early")).await.ok()?;
        }
        Some(Receipt { number, saved: *synced.borrow() }.encode(0))
    }

    /// Ends the streams of owners whose settlers are waiting.
    pub fn note_expired(&self, owners: BTreeSet<Incarnation>) {
        self.streams.lock().expired = owners;
        self.closed.notify_one();
    }

    /// Ends every stream, and waits until none needs this disk.
    pub async fn leave(&self) {
        self.streams.lock().is_leaving = true;
        self.closed.notify_one();
        let is_done = |has_recovered: &bool| *has_recovered && self.streams.lock().is_empty();
        drop(self.deposited.subscribe().wait_for(is_done).await);
    }

    async fn deposit_closed(&self) {
        let mut under_way = FuturesUnordered::new();
        loop {
            let closed = self.streams.lock().close_ended(self.env.now(), ABANDONED_AFTER);
            under_way.extend(closed.into_iter().map(|copy| async move {
                let number = copy.number;
                self.deposit(self.bucket.as_ref(), copy, None).await;
                number
            }));
            tokio::select! {
                biased;
                Some(number) = under_way.next() => {
                    self.streams.lock().remove(number);
                    self.unwritten.notify_one();
                    self.deposited.send_modify(|_| {});
                }
                _ = self.env.timeout(ROSTER_LOOK_EVERY, self.closed.notified()) => {}
            }
        }
    }
}
