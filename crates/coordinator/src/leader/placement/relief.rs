//! Relieves a node whose functions need more memory than it has.
//!
//! Memory doesn't move with shards as calls do. Half of a group's shards hold objects of most of its
//! functions, and a taker pays for them all over again. So a node gives up one group, whole if any
//! node has room for it, and all are then left alone until their reports show what that did.

use leasehold_model::{GroupId, Incarnation};

use super::{FULL, Fleet, Reason, least};

/// The share of its memory that a node may be expected to need afterwards.
const ROOM: f32 = 0.9;

impl Fleet<'_> {
    pub(super) fn relieve(&mut self) {
        let short = self.fit.iter().map(|node| node.incarnation).filter(|node| self.usages.is_short(*node));
        for donor in Vec::from_iter(short) {
            self.relieve_one(donor);
        }
    }

    fn relieve_one(&mut self, donor: Incarnation) -> Option<()> {
        let (tally, memory) = (&self.tallies[&donor], self.usages.memory(donor)?);
        let groups = tally.groups.keys().copied().filter(|_| !tally.is_releasing);
        let group = least(groups, |group| -self.memory_of(donor, *group))?;
        let (whole, budget) = (self.memory_of(donor, group), self.usages.budget_mb(donor));
        // The square root is a guess at how much of a share's memory a part of its shards needs.
        let need = |parts: usize| whole / (parts as f32).sqrt();
        let cpu = |parts: usize| self.share(donor, group).need() / parts as f32;
        let mut rooms = self.pool(group);
        rooms.retain(|node| !self.tallies[node].is_receiving && !self.is_strained(*node));
        rooms.sort_by(|a, b| self.spare_mb(*b).total_cmp(&self.spare_mb(*a)));
        let best = self.spare_mb(*rooms.first()?);
        let parts = [1, 2, 4]
            .into_iter()
            .skip(self.is_hot(donor, group).into())
            .find(|parts| need(*parts) <= best)
            .unwrap_or(8);
        let keeps_one = parts > 1 && memory * budget - whole + need(parts) <= ROOM * budget;
        rooms.retain(|node| {
            need(parts).min(ROOM / 2.0 * self.usages.budget_mb(*node)) <= self.spare_mb(*node)
                && self.tallies[node].busy_with(cpu(parts)) <= FULL
        });
        rooms.truncate(parts - usize::from(keeps_one));

        let each = (self.share(donor, group).shards as usize).div_ceil(parts).max(1);
        for (piece, taker) in self.movable(donor, group).chunks(each).zip(rooms) {
            self.give(Reason::Relieve, donor, taker, piece.to_vec());
        }
        Some(())
    }

    /// Whether a node can hold what these others have of a group, without needing relief in turn.
    pub(super) fn has_memory_for(&self, taker: Incarnation, donors: &[Incarnation], group: GroupId) -> bool {
        let others = donors.iter().filter(|node| **node != taker);
        // Each of them runs the same functions, so the largest share says more than the sum.
        others.map(|node| self.memory_of(*node, group)).fold(0.0, f32::max) <= self.spare_mb(taker)
    }

    fn spare_mb(&self, node: Incarnation) -> f32 {
        (ROOM - self.usages.memory(node).unwrap_or(0.0)) * self.usages.budget_mb(node)
    }

    /// The megabytes that a node's share of a group needs.
    fn memory_of(&self, node: Incarnation, group: GroupId) -> f32 {
        let (tally, share) = (&self.tallies[&node], self.share(node, group));
        // Until a node has measured its groups, their calls stand for their memory.
        let size = |cpu: f32, shards: u32| cpu + 1e-6 * shards as f32;
        let by_calls = || size(share.cpu, share.shards) / size(tally.cpu, tally.shards.max(1));
        let part = self.usages.part_of_memory(node, group).unwrap_or_else(by_calls);
        part * self.usages.memory(node).unwrap_or(0.0) * self.usages.budget_mb(node)
    }
}
