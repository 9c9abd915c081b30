//! A store's address that leads to another bucket for a while, with no request lost, as behind a proxy.

use std::time::Duration;

use leasehold_bucket::{MemoryStore, Store};

use crate::{
    Cluster,
    store::{at_once, bucket_of},
};

/// A process that is paused or cut off can't tell that a store has come and gone in less, by a slow clock.
pub const SHORTEST_SWAP: Duration = Duration::from_secs(6);

#[derive(Clone, Copy, Debug)]
pub enum StandIn {
    Empty,
    /// Another cluster's bucket, such as a restored one.
    Foreign,
    /// A copy of the real one, which is taken this long before the swap.
    Copy(Duration),
}

impl Cluster {
    /// Returns once the real bucket is back, or at once if it is away already.
    pub async fn swap_store(&self, region: usize, stand_in: StandIn, time: Duration) {
        let store = &self.stores[region];
        let bucket = match stand_in {
            StandIn::Empty => MemoryStore::default(),
            StandIn::Foreign => bucket_of("theirs"),
            StandIn::Copy(age) => {
                let copy = MemoryStore::default();
                for file in at_once(store.files.list("")).expect("memory doesn't fail") {
                    let content = at_once(store.files.get(&file.key, None)).expect("it was listed");
                    at_once(copy.put(&file.key, content)).expect("memory doesn't fail");
                }
                self.sim.sleep(age).await;
                copy
            }
        };
        if store.stand_in.lock().is_none() {
            tracing::info!(region, ?stand_in, "the store is swapped");
            *store.stand_in.lock() = Some(bucket.into());
            self.sim.sleep(time).await;
            tracing::info!(region, "the store is back");
            *store.stand_in.lock() = None;
        }
    }
}
