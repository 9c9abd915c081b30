//! Keeps a node that has missed a confirmed change from serving as if it had not.
//!
//! A change can't wait for a node whose lease is over, since that node may be dead. Nor can the node
//! stop serving when its lease ends, since the coordinators may be what is dead. The bucket tells the
//! two apart. A change leaves an empty file, `changes/<state version>`, before it is confirmed, and a
//! node with no lease lists that folder after a request arrives and before it runs.
//!
//! If the store is silent too, the fault may be the store's, so the node serves on unless it has also lost its peers.

use std::{pin::pin, sync::Arc, time::Duration};

use bytes::Bytes;
use leasehold_bucket::{Bucket, BucketError, persist};
use leasehold_control::{LEASE, state::StateVersion, timing::LONG_POLL, watch::until};
use parking_lot::Mutex;
use tokio::sync::watch;

use super::{Member, Shared, Unavailable, requests::PATIENCE};

const FOLDER: &str = "changes/";
/// More than one stay, as a listing may miss both a file that comes and one that goes while it runs.
const KEPT_MARKS: usize = 4;
/// With every coordinator dead, the whole fleet looks. Requests that arrive meanwhile share the next look.
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// Once a look has taken this long, requests wait for none until one is quicker.
const SLOW_LOOK: Duration = Duration::from_millis(500);
/// How long a request waits for a change that this node lacks.
const CATCH_UP: Duration = Duration::from_secs(2);

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("this node is cut off from its cluster, and may have missed a change")]
pub struct OutOfDate;

#[derive(Default)]
pub(super) struct Marks {
    /// The newest that this node has left.
    left: Mutex<StateVersion>,
    /// How many requests have asked for a look.
    asked: watch::Sender<u64>,
    seen: watch::Sender<Seen>,
}

#[derive(Clone, Copy, Default)]
struct Seen {
    /// The requests that had asked when the last look began.
    answers: u64,
    newest: StateVersion,
    store_is_silent: bool,
}

fn key(version: StateVersion) -> String {
    format!("{FOLDER}{:020}", version.0)
}

/// The oldest first.
async fn list(bucket: &Bucket) -> Result<Vec<StateVersion>, BucketError> {
    let version = |key: &str| Some(StateVersion(key.strip_prefix(FOLDER)?.parse().ok()?));
    Ok(bucket.list(FOLDER).await?.iter().filter_map(|file| version(&file.key)).collect())
}

async fn delete_old(bucket: &Bucket) -> Result<(), BucketError> {
    let old = Vec::from_iter(list(bucket).await?.into_iter().rev().skip(KEPT_MARKS).map(key));
    if old.is_empty() { Ok(()) } else { bucket.delete(old).await }
}

impl Member {
    /// Tells the nodes that [`Self::everywhere`] does not wait for that there is a change.
    pub async fn mark(&self, version: StateVersion) -> Result<(), Unavailable> {
        let Shared { env, buckets, marks, .. } = &*self.shared;
        if version <= *marks.left.lock() {
            return Ok(());
        }
        let (bucket, key) = (buckets.control().clone(), key(version));
        let put = env.timeout(PATIENCE, persist(env, || bucket.put(&key, Bytes::new()))).await;
        put.ok().and_then(Result::ok).ok_or(Unavailable)?;
        let mut left = marks.left.lock();
        *left = version.max(*left);
        // What fails here is left to the next change.
        env.spawn(async move { _ = delete_old(&bucket).await });
        Ok(())
    }

    /// Whether a request that has just arrived may run on [`Self::catalog`]. While the lease holds, it costs nothing.
    pub async fn check_up_to_date(&self) -> Result<(), OutOfDate> {
        // Boxed, since this future is part of every request's.
        if self.is_caught_up() { Ok(()) } else { Box::pin(self.ask_the_bucket()).await }
    }

    /// Whether work that is already running should end too. A node that hears its leader is only slow.
    pub async fn is_left_behind(&self) -> bool {
        self.check_up_to_date().await.is_err() && self.shared.link.unheard_for() >= LONG_POLL + LEASE
    }

    async fn ask_the_bucket(&self) -> Result<(), OutOfDate> {
        let Shared { env, marks, link, peers, applied, .. } = &*self.shared;
        let mut turn = 0;
        marks.asked.send_modify(|asked| (*asked, turn) = (*asked + 1, *asked + 1));
        if turn == 1 {
            self.tasks.lock().push(env.task(look_when_asked(self.shared.clone())));
        }
        until(&marks.seen, |seen| seen.answers >= turn || seen.store_is_silent).await;
        let Seen { newest, store_is_silent, .. } = *marks.seen.borrow();
        if store_is_silent && link.unheard_for() >= LEASE && peers.most_neighbours_are_silent() {
            return Err(OutOfDate);
        }
        env.timeout(CATCH_UP, until(applied, |applied| *applied >= newest)).await.map_err(|_| OutOfDate)
    }
}

async fn look_when_asked(shared: Arc<Shared>) {
    let Shared { env, buckets, marks: Marks { asked, seen, .. }, .. } = &*shared;
    loop {
        let last = *seen.borrow();
        let is_asked = until(asked, |asked| *asked > last.answers);
        if last.store_is_silent {
            // Or the first requests of the next fault would take the store to be silent still.
            let _ = env.timeout(LEASE, is_asked).await;
        } else {
            is_asked.await;
        }
        let (answers, start) = (*asked.borrow(), env.now());
        let mut look = pin!(env.timeout(LONG_POLL, list(buckets.control())));
        let (found, was_slow) = match env.timeout(SLOW_LOOK, &mut look).await {
            Ok(found) => (found, false),
            Err(_) => {
                seen.send_modify(|seen| seen.store_is_silent = true);
                (look.await, true)
            }
        };
        let found = found.ok().and_then(Result::ok);
        seen.send_modify(|seen| {
            let newest = found.iter().flatten().copied().fold(seen.newest, Ord::max);
            *seen = Seen { answers, newest, store_is_silent: was_slow || found.is_none() };
        });
        env.sleep_until(start + LOOK_EVERY).await;
    }
}
