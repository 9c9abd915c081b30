//! Peers that failed to answer, so that each later request doesn't wait to find that out again.

use std::{collections::HashMap, time::Duration};

use leasehold_model::Address;
use parking_lot::Mutex;
use tokio::time::Instant;

/// Each user keeps its own, since a peer that is too slow for one purpose may do for another.
pub struct Shunned {
    length: Duration,
    since: Mutex<HashMap<Address, Instant>>,
}

impl Shunned {
    /// Each peer is passed over for this long.
    pub fn new(length: Duration) -> Self {
        Self { length, since: Mutex::default() }
    }

    pub fn add(&self, peer: &Address) {
        let mut since = self.since.lock();
        since.retain(|_, since| since.elapsed() < self.length);
        since.insert(peer.clone(), Instant::now());
    }

    pub fn has(&self, peer: &Address) -> bool {
        self.since.lock().get(peer).is_some_and(|since| since.elapsed() < self.length)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn each_peer_is_passed_over_for_its_own_time() {
        let (shunned, second) = (Shunned::new(Duration::from_secs(3)), Duration::from_secs(1));
        let peers = ["a:1", "b:1", "c:1"].map(|address| Address(address.into()));
        shunned.add(&peers[0]);
        tokio::time::sleep(2 * second).await;
        shunned.add(&peers[1]);
        assert_eq!(peers.each_ref().map(|peer| shunned.has(peer)), [true, true, false]);
        tokio::time::sleep(2 * second).await;
        assert_eq!(peers.each_ref().map(|peer| shunned.has(peer)), [false, true, false]);
    }
}
