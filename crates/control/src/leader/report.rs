//! What the leader tells operators.

use std::collections::BTreeMap;

use leasehold_model::{Address, Tick};

use super::Leader;
use crate::{GroupStatus, Node, NodeStatus, ShardRun, Status};

impl Leader {
    pub fn status(&self, now: Tick, address: Address) -> Status {
        let map = &self.state.map;
        let mut totals = BTreeMap::<_, (u32, f32)>::new();
        for (span, holding) in map.runs() {
            let (shards, load) = totals.entry(holding.owner).or_default();
            *shards += span.count();
            *load += self.weights.load_of(span);
        }
        let describe = |node: &Node| {
            let lease = self.leases.get(&node.incarnation);
            let (shards, load) = totals.get(&Some(node.incarnation)).copied().unwrap_or_default();
            NodeStatus {
                node: node.clone(),
                silent_ms: lease.map_or(0, |lease| (now - lease.heard).as_millis() as u64),
                applied: lease.map(|lease| lease.applied).unwrap_or_default(),
                shards,
                load: load.into(),
                log_lag_ms: lease.map_or(0, |lease| lease.log_lag.as_millis() as u64),
                bad_disk: lease.is_some_and(|lease| lease.has_bad_disk),
            }
        };
        let tenants = self.tenants_by_group();
        let groups = map.homes.iter().map(|(group, home)| GroupStatus {
            group: *group,
            home: home.clone(),
            tenants: tenants.get(group).map_or(0, |count| *count as u32),
        });
        let shards = map.runs().map(|(span, holding)| ShardRun {
            span,
            owner: holding.owner,
            epoch: holding.epoch,
            moving: holding.leaving,
        });
        Status {
            term: self.term.0,
            leader: address,
            version: self.state.version,
            nodes: map.nodes.values().map(|node| describe(node)).collect(),
            groups: groups.collect(),
            shards: shards.collect(),
            shards_moved: self.shards_moved,
            shards_failed_over: self.shards_failed_over,
        }
    }
}
