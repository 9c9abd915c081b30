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
    sync::{
        Arc,
        atomic::{AtomicU32, Ordering::SeqCst},
    },
    time::Duration,
};

use leasehold_model::ShardId;
use tokio::{
    sync::Notify,
    time::{Instant, sleep},
};

/// How long a move waits for outside calls in flight. It waits as long again while they keep
/// finishing, as a busy node's do and long polls don't.
const STEP: Duration = Duration::from_millis(400);
/// The part of the calls that must finish in a step to earn the next.
const PROGRESS: f32 = 0.1;
/// Well within the time for which a call is held.
const MOST_STEPS: u32 = 10;
const HELD: u32 = 1 << 31;

pub struct Doors {
    /// For each shard, its outside calls in flight, and the [`HELD`] bit.
    shards: Box<[AtomicU32]>,
    reopened: Notify,
}

/// An outside call in flight.
pub struct Inside(Arc<Doors>, ShardId);

/// Outside calls to these shards are held until this is dropped.
pub struct Lull(Arc<Doors>, Vec<ShardId>);

impl Doors {
    pub fn new() -> Arc<Self> {
        let shards = (0..ShardId::COUNT).map(|_| AtomicU32::new(0)).collect();
        Arc::new(Self { shards, reopened: Notify::new() })
    }

    /// A peer may name any number as a shard. Storage refuses those that don't exist.
    fn of(&self, shard: ShardId) -> &AtomicU32 {
        &self.shards[shard.0 as usize % self.shards.len()]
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

    pub async fn lull(self: Arc<Self>, shards: Vec<ShardId>) -> Lull {
        shards.iter().for_each(|shard| _ = self.of(*shard).fetch_or(HELD, SeqCst));
        let lull = Lull(self.clone(), shards);
        let in_flight = || lull.1.iter().map(|shard| self.of(*shard).load(SeqCst) & !HELD).sum::<u32>();
        for _ in 0..MOST_STEPS {
            let (before, deadline) = (in_flight(), Instant::now() + STEP);
            while in_flight() > 0 && Instant::now() < deadline {
                sleep(Duration::from_millis(2)).await;
            }
            if in_flight() as f32 >= before as f32 * (1.0 - PROGRESS) {
                break;
            }
        }
        lull
    }
}

impl Drop for Inside {
    fn drop(&mut self) {
        self.0.of(self.1).fetch_sub(1, SeqCst);
    }
}

impl Drop for Lull {
    fn drop(&mut self) {
        self.1.iter().for_each(|shard| _ = self.0.of(*shard).fetch_and(!HELD, SeqCst));
        self.0.reopened.notify_waiters();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How long a lull takes with calls that end after these times, and how many it leaves in flight.
    async fn lull_with(calls_ms: impl IntoIterator<Item = u64>) -> (u128, u32) {
        let (doors, shard, start) = (Doors::new(), ShardId(7), Instant::now());
        for ms in calls_ms {
            let inside = doors.pass(shard).await;
            tokio::spawn(async move {
                sleep(Duration::from_millis(ms)).await;
                drop(inside);
            });
        }
        let _lull = doors.clone().lull(vec![shard]).await;
        (start.elapsed().as_millis(), doors.of(shard).load(SeqCst) & !HELD)
    }

    #[tokio::test(start_paused = true)]
    async fn a_queue_that_drains_is_waited_for_and_long_polls_are_not() {
        assert_eq!(lull_with([]).await, (0, 0));
        assert_eq!(lull_with((0..100).map(|call| call * 20 + 1)).await, (1982, 0));
        assert_eq!(lull_with((1..=100).map(|call| call * 300)).await, (400, 99));
    }
}
