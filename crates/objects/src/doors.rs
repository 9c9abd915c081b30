//! A pause in outside calls just before shards move, so that the move fails no call.
//!
//! Without it, a call from one moving object to another is a deadlock that only a cut can end:
//!
//! ```text
//! the cart admits a call ── the move begins ── the cart calls the seat map, and is held
//!                           the move waits for the cart, which waits for the move
//! ```
//!
//! So outside calls are held first, while calls between objects still pass. Once the outside calls
//! in flight have finished, nothing in those shards is waiting on another object.

use std::{
    collections::BTreeSet,
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
    time::{Duration, Instant},
};

use leasehold_model::ShardId;
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout_at},
};

use crate::handover::{Grace, Waiting};

const HELD: u32 = 1 << 31;

pub struct Doors {
    /// For each shard, its outside calls in flight, and the [`HELD`] bit.
    doors: Box<[AtomicU32]>,
    reopened: Notify,
    /// When the last hold began. A node holds one set of shards at a time.
    shut_at: Mutex<Instant>,
}

/// An outside call in flight.
pub struct Inside(Arc<Doors>, ShardId);

/// Outside calls to these shards are held until this is dropped.
pub struct Shut(Arc<Doors>, BTreeSet<ShardId>);

impl Doors {
    pub fn new() -> Arc<Self> {
        let doors = (0..ShardId::COUNT).map(|_| AtomicU32::new(0)).collect();
        Arc::new(Self { doors, reopened: Notify::new(), shut_at: now().into() })
    }

    /// A peer may name any number as a shard. Storage refuses those that don't exist.
    fn of(&self, shard: ShardId) -> &AtomicU32 {
        &self.doors[(shard.0 % ShardId::COUNT) as usize]
    }

    pub async fn pass(self: &Arc<Self>, shard: ShardId) -> Inside {
        loop {
            let reopened = self.reopened.notified();
            if self.of(shard).try_update(SeqCst, SeqCst, |calls| (calls < HELD).then_some(calls + 1)).is_ok()
            {
                return Inside(self.clone(), shard);
            }
            reopened.await;
        }
    }

    /// Holds outside calls, and waits for nothing. A [`Self::hold`] of the same shards may follow.
    pub fn shut(self: &Arc<Self>, shards: &[ShardId]) -> Shut {
        let were_held = shards.iter().filter(|shard| self.of(**shard).fetch_or(HELD, SeqCst) >= HELD).count();
        if were_held == 0 {
            *self.shut_at.lock() = now();
        }
        Shut(self.clone(), shards.iter().copied().collect())
    }

    /// `probe` must take about as long as a call to those shards that has nothing to do.
    pub async fn hold<F: Future>(self: Arc<Self>, shards: Vec<ShardId>, probe: impl Fn() -> F) -> Shut {
        let shut = self.shut(&shards);
        let in_flight = || shut.1.iter().map(|shard| self.of(*shard).load(SeqCst) & !HELD).sum::<u32>();
        let finished = async || {
            while in_flight() > 0 {
                sleep(Duration::from_millis(2)).await;
            }
        };
        let mut grace = Grace::of_hold(now(), in_flight());
        while in_flight() > 0 {
            let sent = now();
            match grace.next(sent, in_flight()) {
                Waiting::Until(until) => _ = timeout_at(until.into(), finished()).await,
                Waiting::Probe => tokio::select! {
                    _ = timeout_at(grace.limit().into(), probe()) => grace.probed(now(), sent),
                    () = finished() => {}
                },
                Waiting::Over => break,
            }
        }
        shut
    }

    /// Since when a move has held the shard's outside calls, if one does.
    pub fn held_since(&self, shard: ShardId) -> Option<Instant> {
        (self.of(shard).load(SeqCst) >= HELD).then(|| *self.shut_at.lock())
    }
}

fn now() -> Instant {
    tokio::time::Instant::now().into_std()
}

impl Drop for Inside {
    fn drop(&mut self) {
        self.0.of(self.1).fetch_sub(1, SeqCst);
    }
}

impl Shut {
    /// Gives these shards a hold of their own.
    pub fn split_off(&mut self, shards: &[ShardId]) -> Self {
        Self(self.0.clone(), shards.iter().filter_map(|shard| self.1.take(shard)).collect())
    }
}

impl Drop for Shut {
    fn drop(&mut self) {
        self.1.iter().for_each(|shard| _ = self.0.of(*shard).fetch_and(!HELD, SeqCst));
        self.0.reopened.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a hold takes with calls that end after these times, and how many it leaves in flight.
    async fn hold_with(calls_ms: impl IntoIterator<Item = u64>, probe_ms: u64) -> (u128, u32) {
        let (doors, shard, start) = (Doors::new(), ShardId(7), now());
        for ms in calls_ms {
            let inside = doors.pass(shard).await;
            tokio::spawn(async move {
                sleep(Duration::from_millis(ms)).await;
                drop(inside);
            });
        }
        let _shut = doors.clone().hold(vec![shard], || sleep(Duration::from_millis(probe_ms))).await;
        ((now() - start).as_millis(), doors.of(shard).load(SeqCst) & !HELD)
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_drains_is_waited_for_and_long_polls_are_not() {
        assert_eq!(hold_with([], 0).await, (0, 0));
        assert_eq!(hold_with((0..100).map(|call| call * 20 + 1), 0).await, (1982, 0));
        assert_eq!(hold_with((1..=100).map(|call| call * 300), 0).await, (420, 99));
    }

    #[tokio::test(start_paused = true)]
    async fn the_deadline_runs_from_when_calls_were_first_held() {
        let (doors, shard, start) = (Doors::new(), ShardId(7), now());
        let _early = doors.shut(&[shard]);
        sleep(Duration::from_secs(1)).await;
        let _shut = doors.clone().hold(vec![shard], async || ()).await;
        assert_eq!(doors.held_since(shard), Some(start));
    }

    #[tokio::test(start_paused = true)]
    async fn a_slow_node_gets_longer_but_never_more_than_its_part_of_the_deadline() {
        assert_eq!(hold_with([1501], 300).await, (1502, 0));
        assert_eq!(hold_with([60_000], 60_000).await, (4000, 1));
    }
}
