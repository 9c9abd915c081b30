//! Keeps a crowd's calls to objects that are not open from opening them long before those calls can start.
//!
//! An open object is its node's to hand over, and takes a place in a process. One whose first call is still queued gains
//! nothing by that. So only a few such calls go on at a time, and the rest can follow their shard to another owner at no cost.

use std::{sync::Arc, time::Duration};

use foldhash::HashMap;
use leasehold_model::NamespaceId;
use parking_lot::Mutex;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::timeout,
};

/// For each class. It is about two of a busy process's batches.
const TURNS: usize = 64;
/// An opening that takes this long waits for the store, a process or memory, and others may pass it.
const HOLD: Duration = Duration::from_millis(50);

#[derive(Default)]
pub struct Newcomers(Mutex<HashMap<NamespaceId, Arc<Semaphore>>>);

/// Keep it until the call has been sent to its process.
#[derive(Default)]
pub struct Newcomer(Option<OwnedSemaphorePermit>);

impl Newcomers {
    pub async fn take_turn(&self, class: NamespaceId) -> Newcomer {
        Newcomer(self.of(class).acquire_owned().await.ok())
    }

    fn of(&self, class: NamespaceId) -> Arc<Semaphore> {
        let mut classes = self.0.lock();
        if classes.len() == classes.capacity() && !classes.contains_key(&class) {
            classes.retain(|_, turns| Arc::strong_count(turns) > 1);
        }
        classes.entry(class).or_insert_with(|| Semaphore::new(TURNS).into()).clone()
    }
}

impl Newcomer {
    pub async fn opening<T>(&mut self, mut open: impl Future<Output = T> + Unpin) -> T {
        if self.0.is_some() {
            match timeout(HOLD, &mut open).await {
                Ok(opened) => return opened,
                Err(_) => self.0 = None,
            }
        }
        open.await
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::future::join_all;
    use tokio::time::{Instant, sleep};

    use super::*;

    const CARTS: NamespaceId = NamespaceId([1; 16]);

    /// When each call's object began to open.
    async fn opened_at(calls: usize, opening: Duration, queued: Duration) -> Vec<Duration> {
        let (newcomers, began) = (Newcomers::default(), Instant::now());
        let call = async |_| {
            let mut turn = newcomers.take_turn(CARTS).await;
            let opened_at = began.elapsed();
            turn.opening(pin!(sleep(opening))).await;
            sleep(queued).await;
            opened_at
        };
        join_all((0..calls).map(call)).await
    }

    #[tokio::test(start_paused = true)]
    async fn few_objects_are_open_for_calls_that_are_still_queued() {
        let queued = HOLD * 20;
        let times = opened_at(3 * TURNS, Duration::ZERO, queued).await;
        assert_eq!(times, [[Duration::ZERO; TURNS], [queued; TURNS], [2 * queued; TURNS]].concat());
    }

    #[tokio::test(start_paused = true)]
    async fn slow_restores_keep_no_others_out() {
        let times = opened_at(2 * TURNS, HOLD * 100, Duration::ZERO).await;
        assert_eq!(times, [[Duration::ZERO; TURNS], [HOLD; TURNS]].concat());
    }
}
