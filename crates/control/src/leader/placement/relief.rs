//! Relieves a node whose functions need more memory than it has.
//!
//! Memory doesn't move with shards as calls do. Half of a group's shards hold objects of most of its
//! functions, and a taker pays for them all over again. So a node gives up one group, to as
//! few takers as have room, and all are then left alone until their reports show what that did.

use std::collections::BTreeSet;

use leasehold_model::{GroupId, Incarnation};

use super::{Fleet, Share, weights::IDLE};
use crate::Span;

/// The share of its memory that a node may be expected to need afterwards.
const ROOM: f32 = 0.9;

pub(crate) struct Relief {
    pub donor: Incarnation,
    pub taker: Incarnation,
    pub spans: Vec<Span>,
}

impl Fleet<'_> {
    pub fn relieve(&mut self) -> Vec<Relief> {
        let short = self.fit.iter().map(|node| node.incarnation).filter(|node| self.usages.is_short(*node));
        let (mut reliefs, mut takers) = (Vec::new(), BTreeSet::new());
        for donor in Vec::from_iter(short) {
            for relief in self.reliefs_for(donor, &takers).unwrap_or_default() {
                takers.insert(relief.taker);
                self.tally(donor).is_releasing = true;
                reliefs.push(relief);
            }
        }
        reliefs
    }

    fn reliefs_for(&self, donor: Incarnation, taken: &BTreeSet<Incarnation>) -> Option<Vec<Relief>> {
        let (tally, memory) = (&self.tallies[&donor], self.usages.memory(donor)?);
        // Nodes don't say which functions are large, so a group's calls stand for its memory.
        let busyness = |share: &Share| share.weight - 0.99 * IDLE * share.shards as f32;
        let groups =
            tally.groups.iter().filter(|(_, share)| !tally.is_releasing && !share.movable.is_empty());
        let (group, share) = groups.max_by(|a, b| busyness(a.1).total_cmp(&busyness(b.1)))?;
        let whole = memory * busyness(share) / tally.groups.values().map(busyness).sum::<f32>();
        // The square root is a guess at how much of a share's memory a part of its shards needs.
        let need = |parts: usize| whole / (parts as f32).sqrt();
        let rooms = self.rooms(*group, taken);
        let best = rooms.first()?.1;
        let parts = [1, 2, 4].into_iter().find(|parts| need(*parts) <= best).unwrap_or(8);
        let keeps_one = parts > 1 && memory - whole + need(parts) <= ROOM;
        let takers = rooms
            .into_iter()
            .filter(|(_, room)| need(parts).min(ROOM / 2.0) <= *room)
            .take(parts - usize::from(keeps_one));

        let limit = self.usages.socket_limit(donor, tally.shards);
        let mut shards = self.easiest_first(donor, &share.movable);
        shards.retain(|shard| self.usages.sockets(donor, *shard).count <= limit);
        let pieces = shards.chunks_mut((share.shards as usize).div_ceil(parts).max(1));
        let relief = |(piece, (taker, _)): (&mut [_], _)| {
            piece.sort();
            Relief { donor, taker, spans: Span::gather(piece.iter().copied()) }
        };
        Some(pieces.zip(takers).map(relief).collect())
    }

    /// The nodes that could take some of a group, each with the memory that it can spare, most first.
    fn rooms(&self, group: GroupId, taken: &BTreeSet<Incarnation>) -> Vec<(Incarnation, f32)> {
        let free = self
            .pool(group)
            .into_iter()
            .filter(|node| !taken.contains(node) && !self.usages.is_cramped(*node));
        let mut rooms =
            Vec::from_iter(free.filter_map(|node| Some((node, ROOM - self.usages.memory(node)?))));
        rooms.sort_by(|a, b| b.1.total_cmp(&a.1));
        rooms
    }
}
