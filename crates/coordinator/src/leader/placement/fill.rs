//! Gives whole groups to a node that has far fewer than its region's others, such as a new one.
//!
//! Quiet groups still need memory, and a failover takes as long as its node has objects.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_control::Node;
use leasehold_model::{GroupId, Incarnation};

use super::{BUSY, Fleet, GAIN, Reason, least};

/// A node with less of the mean is filled, until it has the mean.
const FEW: f32 = 0.75;
/// How many groups a node is given in one round, while none of them has a process to start.
const IDLE_GROUPS: usize = 8;
/// A node that uses less of its cores has room, even if the others use less still.
const IDLE: f32 = 0.2;

impl Fleet<'_> {
    /// Takes and returns the nodes that are being filled.
    pub(super) fn fill(&mut self, filling: &BTreeSet<Incarnation>) -> BTreeSet<Incarnation> {
        let mut regions = BTreeMap::<_, Vec<&Node>>::new();
        self.fit.iter().for_each(|node| regions.entry(&node.region).or_default().push(node));
        let mut unfilled = BTreeSet::new();
        for (region, nodes) in regions {
            let shards = |node: &&Node| self.tallies[&node.incarnation].shards as f32;
            let (mean, level) =
                (nodes.iter().map(shards).sum::<f32>() / nodes.len() as f32, self.regions[region].level);
            let is_short = |node: &&&Node| {
                shards(node) < mean * if filling.contains(&node.incarnation) { 1.0 } else { FEW }
                    && self.tallies[&node.incarnation].busy() <= level.max(IDLE)
                    && !self.is_strained(node.incarnation)
                    && !self.delays.has_lagged(node.incarnation)
                    // A new node in a full cluster is busy with the requests that enter there, but has shed nothing.
                    && (shards(node) == 0.0 || !self.usages.was_busy(node.incarnation))
            };
            let mut takers = Vec::from_iter(nodes.iter().filter(is_short).copied());
            takers.sort_by_key(|node| self.tallies[&node.incarnation].shards);
            let mut donors = Vec::from_iter(nodes.iter().map(|node| node.incarnation));
            donors.retain(|node| self.is_still(*node));
            let is_waiting = donors.len() < nodes.len();
            for node in takers {
                let taker = node.incarnation;
                let mut gifts = 0;
                while gifts < IDLE_GROUPS
                    && (self.is_still(taker) || (gifts > 0 && self.tallies[&taker].arriving == 0.0))
                    && let Some((donor, group)) = self.filler(node, &donors, mean, level)
                {
                    if self.weights.processes(group) > 0 {
                        donors.retain(|node| *node != donor);
                    }
                    self.give_share(Reason::Fill, donor, taker, group);
                    gifts += 1;
                }
                unfilled.extend((gifts > 0 || is_waiting).then_some(taker));
            }
        }
        unfilled
    }

    /// A group from the node with the most, which leaves that node with no less than the taker.
    fn filler(
        &self,
        node: &Node,
        donors: &[Incarnation],
        mean: f32,
        level: f32,
    ) -> Option<(Incarnation, GroupId)> {
        let (taker, tally) = (node.incarnation, &self.tallies[&node.incarnation]);
        let mut donors = Vec::from_iter(donors.iter().map(|donor| (*donor, &self.tallies[donor])));
        donors.retain(|(_, theirs)| theirs.shards > tally.shards && theirs.groups.len() > 1);
        donors.sort_by(|a, b| b.1.crowding(0.0, 0).total_cmp(&a.1.crowding(0.0, 0)));
        donors.into_iter().find_map(|(donor, theirs)| {
            let groups = theirs.groups.iter().filter(|(group, share)| {
                let after = tally.shards + share.shards;
                self.holders(**group).len() <= self.group_width
                    && after + share.shards <= theirs.shards
                    && (tally.shards == 0 || (after - share.shards / 2) as f32 <= mean)
                    && tally.needed_with(share.need()) <= BUSY.max(level) - GAIN
                    && !self.is_hot(donor, **group)
                    && !self.runs_group(taker, **group)
                    && self.belongs(**group)(node)
                    && self.has_memory_for(taker, &[donor], **group)
            });
            let best =
                least(groups, |(_, share)| tally.busy_with(share.cpu).max(theirs.busy_with(-share.cpu)));
            best.map(|(group, _)| (donor, *group))
        })
    }
}
