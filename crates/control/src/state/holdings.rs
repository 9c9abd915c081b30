//! Who holds each shard, with an index by node, so that no question about one node walks the whole map.

use std::ops::Deref;

use imbl::OrdSet;
use leasehold_model::{GroupId, Incarnation};
use serde::{Deserialize, Serialize};

use super::{RangeMap, Span, map::Holding};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(from = "RangeMap<Holding>", into = "RangeMap<Holding>")]
pub struct Holdings {
    shards: RangeMap<Holding>,
    /// Each group with its owners and its intended heirs.
    by_node: OrdSet<(Incarnation, GroupId)>,
    owned_shards: u32,
}

impl Deref for Holdings {
    type Target = RangeMap<Holding>;

    fn deref(&self) -> &Self::Target {
        &self.shards
    }
}

impl Holdings {
    /// The groups of which a node owns some shards, or is meant to get some, in order.
    pub fn groups_of(&self, node: Incarnation) -> impl Iterator<Item = GroupId> {
        self.by_node.range((node, GroupId(0))..=(node, GroupId(u16::MAX))).map(|(_, group)| *group)
    }

    pub fn owned_shards(&self) -> u32 {
        self.owned_shards
    }

    pub(super) fn update(&mut self, span: Span, change: impl FnMut(Holding) -> Holding) {
        let (nodes, owned) = self.parties(span.group());
        nodes.into_iter().for_each(|node| _ = self.by_node.remove(&(node, span.group())));
        self.owned_shards -= owned;
        self.shards.update(span, change);
        self.index(span.group());
    }

    fn index(&mut self, group: GroupId) {
        let (nodes, owned) = self.parties(group);
        self.by_node.extend(nodes.into_iter().map(|node| (node, group)));
        self.owned_shards += owned;
    }

    /// A group's owners and heirs, and how many of its shards are owned.
    fn parties(&self, group: GroupId) -> (Vec<Incarnation>, u32) {
        let runs = || self.shards.runs(Span::of_group(group));
        let nodes = runs().flat_map(|(_, holding)| [holding.owner, holding.heir]).flatten();
        (nodes.collect(), runs().filter_map(|(span, holding)| holding.owner.map(|_| span.count())).sum())
    }
}

impl From<RangeMap<Holding>> for Holdings {
    fn from(shards: RangeMap<Holding>) -> Self {
        let groups = shards.groups_set();
        let mut holdings = Self { shards, ..Self::default() };
        groups.for_each(|group| holdings.index(group));
        holdings
    }
}

impl From<Holdings> for RangeMap<Holding> {
    fn from(holdings: Holdings) -> Self {
        holdings.shards
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn the_index_agrees_with_a_walk_and_with_one_that_is_built_afresh(
            writes in prop::collection::vec((0..3u32, 0..4u32, 0..4u8, 0..4u8), 0..40),
        ) {
            let (mut holdings, node) = (Holdings::default(), |number| (number > 0).then_some(Incarnation([number; 8])));
            for (group, quarter, owner, heir) in writes {
                let (start, new) = (256 * group + 64 * quarter, Holding { owner: node(owner), heir: node(heir), ..Holding::default() });
                holdings.update(Span::new(start..start + 64), |_| new);
            }
            let has_first = |group: &GroupId| {
                group.shards().map(|shard| holdings.get(shard)).any(|it| [it.owner, it.heir].contains(&node(1)))
            };
            prop_assert!(holdings.groups_of(node(1).unwrap()).eq((0..3).map(GroupId).filter(has_first)));
            prop_assert_eq!(Holdings::from(holdings.shards.clone()), holdings);
        }
    }
}
