//! A tenant's home region, and which buckets are near it, for the files that it keeps outside its objects.

use std::{collections::BTreeSet, sync::Arc};

use leasehold_bucket::BucketUrl;
use leasehold_control::{Node, Span};
use leasehold_model::{GroupId, ShardId};

use super::Member;

impl Member {
    /// Every bucket that was ever a log bucket, beside the control bucket.
    pub fn log_buckets(&self) -> Vec<BucketUrl> {
        self.shared.view.borrow().map.log_buckets.iter().cloned().collect()
    }

    pub fn home(&self, group: GroupId) -> Option<String> {
        self.shared.view.borrow().map.homes.get(&group).cloned()
    }

    /// How many of a group's shards have an owner in its home region.
    pub fn shards_at_home(&self, group: GroupId) -> u32 {
        let map = &self.shared.view.borrow().map;
        let is_home = |owner| map.homes.get(&group) == Some(&map.nodes[&owner].region);
        let runs = map.holdings.runs(Span::of_group(group));
        runs.filter(|(_, holding)| holding.owner.is_some_and(is_home)).map(|(span, _)| span.count()).sum()
    }

    /// The log buckets of the nodes in a group's home region, or of all nodes if it has none. `None` is the control bucket.
    pub fn home_buckets(&self, group: GroupId) -> BTreeSet<Option<BucketUrl>> {
        let map = &self.shared.view.borrow().map;
        let home = map.homes.get(&group).filter(|home| map.nodes.values().any(|node| node.region == **home));
        let near = map.nodes.values().filter(|node| home.is_none_or(|home| node.region == *home));
        near.map(|node| node.log_bucket.clone()).collect()
    }

    /// The nodes in a group's home region, or all nodes if it has none. Those that serve, if any do.
    pub fn home_nodes(&self, group: GroupId) -> Vec<Arc<Node>> {
        let map = &self.shared.view.borrow().map;
        let is_home = |node: &&Arc<Node>| map.homes.get(&group) == Some(&node.region);
        let choices: [&dyn Fn() -> Vec<Arc<Node>>; 3] = [
            &|| map.serving_nodes().filter(is_home).cloned().collect(),
            &|| map.live_nodes().filter(is_home).cloned().collect(),
            &|| map.serving_nodes().cloned().collect(),
        ];
        choices.iter().map(|choice| choice()).find(|nodes| !nodes.is_empty()).unwrap_or_default()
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
