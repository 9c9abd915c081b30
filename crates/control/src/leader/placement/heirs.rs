//! Finds heirs for shards that must go somewhere: those of a new group, of a dead node, or of a
//! node that can't keep them.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_model::{GroupId, Incarnation, ShardId};

use super::{
    Fleet,
    balance::{BUSY, QUIET_WIDTH, batch_load},
};
use crate::{Span, Standing, leader::groups::GROUPS_IN_USE};

/// A node's shards go to at least this many others, which restore them side by side.
const HEIRS: usize = 8;
/// In a large fleet, a new group starts on at least this many nodes.
const NARROWEST: usize = 2;

type Plan = Vec<(Span, Incarnation)>;

impl Fleet<'_> {
    /// `is_warm` says whether a node has been told to expect a group.
    pub fn place_vacant(&mut self, is_warm: impl Fn(Incarnation, GroupId) -> bool) -> Plan {
        let vacant = self.map.runs().filter(|(_, holding)| holding.owner.is_none());
        self.bequeath(vacant.map(|run| run.0).collect(), is_warm)
    }

    /// What [`Self::place_vacant`] would say if these nodes' shards were vacant.
    pub fn heirs_of(&mut self, lost: &[Incarnation], is_warm: impl Fn(Incarnation, GroupId) -> bool) -> Plan {
        let lost: BTreeSet<_> = lost.iter().collect();
        let theirs =
            self.map.runs().filter(|(_, holding)| holding.owner.is_some_and(|node| lost.contains(&node)));
        self.bequeath(theirs.map(|run| run.0).collect(), is_warm)
    }

    /// The next batch from each node that is draining, is sidelined, or holds a group outside its
    /// home region. A shard with no heir is released all the same, if its owner is about to stop.
    pub fn evacuate(&mut self) -> Vec<(Span, Option<Incarnation>)> {
        let mut moves = Vec::new();
        for node in self.map.live_nodes() {
            let tally = &self.tallies[&node.incarnation];
            let is_sidelined = node.standing == Standing::Sidelined;
            if tally.is_releasing && !is_sidelined {
                continue;
            }
            let must_go = |group: GroupId| {
                node.standing != Standing::Serving
                    || (!self.belongs(group, node) && self.fit.iter().any(|other| self.belongs(group, other)))
            };
            let mut budget = if is_sidelined { f32::INFINITY } else { batch_load(tally) };
            let mut batch = Vec::new();
            for (group, share) in tally.groups.iter().filter(|(group, _)| must_go(**group)) {
                if !self.pool(*group).is_empty() {
                    batch.extend(share.movable.iter().flat_map(|span| span.shards()).take_while(|shard| {
                        let had_room = budget > 0.0;
                        budget -= self.weights.load(*shard);
                        had_room
                    }));
                } else if node.standing == Standing::Draining {
                    moves.extend(share.movable.iter().map(|span| (*span, None)));
                }
            }
            if !batch.is_empty() {
                self.tally(node.incarnation).is_releasing = true;
                let plan = self.bequeath(Span::gather(batch), |_, _| false);
                moves.extend(plan.into_iter().map(|(span, heir)| (span, Some(heir))));
            }
        }
        moves
    }

    fn bequeath(&mut self, spans: Vec<Span>, is_warm: impl Fn(Incarnation, GroupId) -> bool) -> Plan {
        let mut groups = BTreeMap::<GroupId, Vec<ShardId>>::new();
        spans.into_iter().for_each(|span| groups.entry(span.group()).or_default().extend(span.shards()));
        let heirs_each = HEIRS.div_ceil(groups.len().max(1));
        let (mut plan, mut heirs) = (Vec::new(), BTreeSet::new());
        for (group, shards) in groups {
            let mut pool = self.pool(group);
            // A node that runs the group goes first, unless it is already well above the mean.
            let head_start =
                pool.iter().map(|node| self.tallies[node].weight).sum::<f32>() / pool.len() as f32 / 2.0;
            let rank = |node: &Incarnation| {
                let advantages = u8::from(self.runs_group(*node, group)) + u8::from(is_warm(*node, group));
                self.tallies[node].weight - head_start * f32::from(advantages)
            };
            let had_turn = |node| heirs.len() < HEIRS && heirs.contains(&node);
            let last = |node| (self.usages.is_cramped(node), had_turn(node));
            pool.sort_by(|a, b| last(*a).cmp(&last(*b)).then(rank(a).total_cmp(&rank(b))));
            let is_new = shards.len() == GroupId::SHARDS as usize;
            let is_exiled = pool.first().is_some_and(|node| !self.belongs(group, &self.map.nodes[node]));
            let parts = if is_exiled && !pool.iter().any(|node| self.runs_group(*node, group)) {
                // Each heir must start all the group's functions, so it gets no more than it needs.
                let load: f32 = shards.iter().map(|shard| self.weights.load(*shard)).sum();
                equal_parts(shards.len(), heirs_each.max(2).max((load / BUSY) as usize).min(pool.len()))
            } else if pool.len() <= HEIRS
                || (is_new && pool.len() <= QUIET_WIDTH && self.map.homes.len() == 1)
            {
                equal_parts(shards.len(), pool.len())
            } else if is_new {
                self.opening_parts(&pool)
            } else {
                equal_parts(shards.len(), heirs_each.max(2))
            };
            let mut shards = shards.into_iter();
            for (heir, count) in pool.into_iter().zip(parts) {
                for span in Span::gather(shards.by_ref().take(count)) {
                    self.credit(heir, span);
                    plan.push((span, heir));
                    heirs.insert(heir);
                }
            }
        }
        plan
    }

    /// Deals a whole group to a few nodes of a large pool. None goes past what it would own with
    /// every group in use, so opening them all needs no balancing afterwards.
    fn opening_parts(&self, pool: &[Incarnation]) -> Vec<usize> {
        let whole = GroupId::SHARDS as usize;
        let fair = (GROUPS_IN_USE * whole).div_ceil(self.fit.len().max(pool.len()));
        let mut left = whole;
        let take = |node| {
            let room = fair.saturating_sub(self.tallies[node].shards as usize);
            let part = left.min(room).min(whole / NARROWEST);
            left -= part;
            part
        };
        let parts = pool.iter().map(take).collect();
        if left == 0 { parts } else { equal_parts(whole, pool.len().min(QUIET_WIDTH / 2)) }
    }
}

fn equal_parts(total: usize, parts: usize) -> Vec<usize> {
    (0..parts).map(|part| total * (part + 1) / parts - total * part / parts).collect()
}
