//! Which buckets are near a tenant, for the files that it keeps outside its objects.

use std::collections::BTreeSet;

use leasehold_bucket::BucketUrl;
use leasehold_model::{GroupId, ShardId};

use super::Member;

impl Member {
    /// Every bucket that was ever a log bucket, beside the control bucket.
    pub fn log_buckets(&self) -> Vec<BucketUrl> {
        self.shared.view.borrow().map.log_buckets.iter().cloned().collect()
    }

    /// The log buckets of the nodes in a group's home region, or of all nodes if it has none. `None` is the control bucket.
    pub fn home_buckets(&self, group: GroupId) -> BTreeSet<Option<BucketUrl>> {
        let map = &self.shared.view.borrow().map;
        let home = map.homes.get(&group).filter(|home| map.nodes.values().any(|node| node.region == **home));
        let near = map.nodes.values().filter(|node| home.is_none_or(|home| node.region == *home));
        near.map(|node| node.log_bucket.clone()).collect()
    }

    /// The bucket that a shard's writes depend on anyway. Between two owners, it is one of its home's.
    pub fn log_bucket_of(&self, shard: ShardId) -> Option<BucketUrl> {
        let view = self.shared.view.borrow().clone();
        match view.map.holdings.get(shard).owner {
            Some(owner) => view.map.nodes[&owner].log_bucket.clone(),
            None => self.home_buckets(shard.group()).pop_last().flatten(),
        }
    }
}
