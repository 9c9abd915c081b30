//! Which nodes are weighed as a group's heirs. A lost region's thousands of groups can't each weigh every node, so
//! only a plan's first groups do. The others get a few nodes each, in rotation.

use std::collections::BTreeMap;

use leasehold_control::state::Map;
use leasehold_model::{GroupId, Incarnation, Jurisdiction};

use super::Fleet;

/// How many pairs of a group and a node a plan weighs before it samples. It covers a lost region of 100 nodes among 300.
const WEIGHED_IN_FULL: usize = 200_000;

/// Groups with the same home and jurisdiction may go to the same nodes.
pub(super) type Whereabouts<'a> = (Option<&'a String>, Option<Jurisdiction>);

pub(super) fn whereabouts(map: &Map, group: GroupId) -> Whereabouts<'_> {
    (map.homes.get(&group), group.jurisdiction())
}

#[derive(Default)]
pub(super) struct Candidates<'a> {
    pools: BTreeMap<Whereabouts<'a>, Vec<Incarnation>>,
    groups: usize,
}

impl<'a> Candidates<'a> {
    /// They include the group's holders and the `warm` nodes, if those may take it.
    pub fn next(&mut self, fleet: &Fleet<'a>, group: GroupId, warm: &[Incarnation]) -> Vec<Incarnation> {
        let pool = self.pools.entry(whereabouts(fleet.map, group)).or_insert_with(|| fleet.pool(group));
        self.groups += 1;
        let size = Map::SAMPLE.max(fleet.group_width);
        if self.groups * pool.len() <= WEIGHED_IN_FULL || pool.len() <= size {
            return pool.clone();
        }
        let sample = (0..size).map(|index| pool[(self.groups * size + index) % pool.len()]);
        let likely = fleet.holders(group).iter().chain(warm).filter(|node| pool.binary_search(node).is_ok());
        let mut nodes = Vec::from_iter(sample.chain(likely.copied()));
        nodes.sort_unstable();
        nodes.dedup();
        nodes
    }
}
