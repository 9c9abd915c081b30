//! What the leader tells operators.

use std::collections::BTreeMap;

use leasehold_control::{EXPIRY, GroupStatus, Node, NodeStatus, ShardRun, Status, wire::Defect};
use leasehold_model::{Address, Tick};

use super::Leader;

impl Leader {
    /// The shards with no owner, or with one whose lease has run out.
    pub(super) fn unserved_shards(&self, now: Tick) -> u32 {
        let serves = |node| self.leases.get(&node).is_some_and(|lease| now - lease.heard < EXPIRY);
        let map = &self.state.map;
        let unserved = map.nodes.keys().filter(|node| !serves(**node)).flat_map(|node| map.runs_of(*node));
        map.vacant_shards() + unserved.map(|(span, _)| span.count()).sum::<u32>()
    }

    pub fn status(&self, now: Tick, address: Address) -> Status {
        let map = &self.state.map;
        let mut totals = BTreeMap::<_, (u32, f32, f32)>::new();
        for (span, holding) in map.runs() {
            let (shards, load, cpu) = totals.entry(holding.owner).or_default();
            *shards += span.count();
            *load += self.weights.outputs_of(span);
            *cpu += self.weights.cpu_of(span);
        }
        let describe = |node: &Node| {
            let lease = self.leases.get(&node.incarnation);
            let (shards, load, cpu) = totals.get(&Some(node.incarnation)).copied().unwrap_or_default();
            let used = cpu + self.weights.base(node.incarnation);
            let cut = lease.iter().flat_map(|lease| &lease.health.cannot_reach);
            let defect = lease.and_then(|lease| Some(lease.health.defect?.0));
            NodeStatus {
                node: node.clone(),
                silent_ms: lease.map_or(0, |lease| (now - lease.heard).as_millis() as u64),
                applied: lease.map(|lease| lease.applied).unwrap_or_default(),
                shards,
                load: load.into(),
                cpu: self.usages.cores(node.incarnation).map(|cores| (used / cores).into()),
                cores: self.usages.cores(node.incarnation).map(f64::from),
                processors: self.usages.measured(node.incarnation).and_then(|measured| measured.processors),
                log_lag_ms: lease.map_or(0, |lease| lease.health.log_lag.as_millis() as u64),
                bad_disk: defect == Some(Defect::BadDisk),
                defect,
                held_off_ms: self.held_off_for(now, node.incarnation).as_millis() as u64,
                cannot_reach: cut.map(|(peer, since)| (*peer, (now - *since).as_millis() as u64)).collect(),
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
            awaited: self.awaited(now),
            behind: self.behind(),
            format: Some(self.format_status(now)),
        }
    }
}
