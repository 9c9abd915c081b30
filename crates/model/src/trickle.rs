//! Lets tasks that were all woken at once go on a few at a time.
//!
//! The scheduler runs ready tasks in order. When a failover wakes thousands, each step of any other
//! request would wait behind them all. Here they wait instead, and each round of the scheduler takes
//! a few. No time is lost: with nothing else to run, the next round begins at once.

use tokio::{sync::Semaphore, task::yield_now};

const EACH_ROUND: usize = 2;

pub struct Trickle(Semaphore);

impl Default for Trickle {
    fn default() -> Self {
        Self(Semaphore::new(EACH_ROUND))
    }
}

impl Trickle {
    /// Tasks pass in the order of their asking.
    pub async fn pass(&self) {
        let _place = self.0.acquire().await;
        yield_now().await;
    }
}
