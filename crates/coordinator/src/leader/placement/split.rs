//! Shares a group out among several nodes, in one step and over as few as it needs.

use std::ops::Range;

use leasehold_control::Span;
use leasehold_model::{GroupId, Incarnation, ShardId};

use super::{
    BUSY, FULL, Fleet, GAIN, HOT, HOT_GROUP, Reason,
    delays::{TARGET, bar_beside},
    least,
};

/// A group gets nodes for this many times its need, since its handlers' cost grows too, and heirs start cold.
const HEADROOM: f32 = 1.5;
/// A node that needs this many times its region's share of its cores has a crowd, and not just bad luck.
const UNEVEN: f32 = 1.25;
/// The least part of a node that a split group must need, for that crowd to be put down to it. A whole one must be hot.
const CAUSE: f32 = 0.2;
/// The least by which splitting a whole group must lighten its node.
const FIRST_GAIN: f32 = 0.12;
/// The least part of its cores that a node must have to offer, to be worth starting the group's functions.
const WORTH_JOINING: f32 = 0.08;
/// A shard that keeps this many cores busy is placed by itself.
pub(super) const HOT_SHARD: f32 = 0.1;

/// A node among which a group is shared, in cores.
#[derive(Clone)]
struct Sharer {
    node: Incarnation,
    cores: f32,
    /// What it needs beside the group, and for it.
    floor: f32,
    has: f32,
    /// What it is known to use, in all.
    used: f32,
}

impl Sharer {
    fn busy(&self) -> f32 {
        (self.floor + self.has) / self.cores
    }

    /// How much more of the group would bring it to a level.
    fn room(&self, level: f32) -> f32 {
        level * self.cores - self.floor - self.has
    }
}

impl Fleet<'_> {
    /// Spreads each group whose crowd, present or announced, is too much for one of its nodes. It waits only
    /// for the group's own earlier steps. Returns the groups that take one.
    pub fn meet_crowds(&mut self) -> Vec<GroupId> {
        let mut stepping = Vec::new();
        for group in Vec::from_iter(self.unmet.keys().copied()) {
            // A silent owner's callers go unanswered too, which more nodes would not mend.
            let is_heard = |node| self.fit.iter().chain(&self.last_resorts).any(|it| it.incarnation == node);
            let mut runs = self.map.holdings.runs(Span::of_group(group));
            if self.usages.is_group_resting(self.now, group)
                || !self.weights.may_step(self.now, group)
                || !runs.all(|(_, held)| !held.leaving && held.owner.is_some_and(is_heard))
            {
                continue;
            }
            let nodes = Vec::from_iter(self.pool(group).into_iter().map(|node| self.sharer(node, group)));
            let level = nodes.iter().map(|it| it.floor + it.has).sum::<f32>()
                / nodes.iter().map(|it| it.cores).sum::<f32>().max(1.0);
            let cause = if self.holders(group).len() == 1 { HOT_GROUP } else { CAUSE };
            // Once a crowd is spread, a move costs its callers more than a busy node does. So it takes more than a forecast.
            let is_forecast_enough = self.holders(group).len() == 1 || self.weights.needs.is_coming(group);
            let suffers = |node| self.delays.has_queue(node, group) || self.usages.is_full(node);
            let holders = self.holders(group).iter().filter(|node| is_forecast_enough || suffers(**node));
            let holders = holders.map(|node| self.sharer(*node, group));
            let crowded =
                holders.filter(|it| it.busy() > HOT.max(UNEVEN * level) && it.has / it.cores > cause);
            let donors = Vec::from_iter(crowded.map(|it| it.node));
            if !donors.is_empty() {
                let mut takers = self.allowed(group, &self.fit, false);
                takers.retain(|node| !self.is_strained(*node) && !self.unreached.contains(node));
                stepping.extend(self.spread(group, &donors, takers, level).then_some(group));
            }
        }
        stepping
    }

    /// Evens the donors' parts of a group out with those of the takers that have some, and with as many more
    /// as it needs. It does nothing for a donor that it would not lighten.
    pub(super) fn spread(
        &mut self,
        group: GroupId,
        donors: &[Incarnation],
        mut takers: Vec<Incarnation>,
        region_level: f32,
    ) -> bool {
        // A backlog passes, and a move would stall callers who have already waited for seconds.
        if self.usages.is_catching_up(self.now, group, || self.pool(group)) {
            return false;
        }
        // In a full region every group seems to have a crowd, and by smoothed CPU some node always has room.
        let longest_wait =
            if self.weights.needs.is_coming(group) { f32::INFINITY } else { bar_beside(TARGET) };
        takers.retain(|node| !donors.contains(node) && self.delays.lately(*node) <= longest_wait);
        let mut sharers = self.sharers(group, donors.iter().copied().chain(takers), region_level);
        let gain = if self.holders(group).len() == 1 { FIRST_GAIN } else { GAIN };
        let (level, moves) = (level_of(&sharers, sharers.iter().map(|it| it.has).sum()), self.moves.len());
        for giver in 0..donors.len() {
            let mut after = sharers.clone();
            let gifts = self.deal(group, &mut after, giver..donors.len(), level);
            if after[giver].busy() < sharers[giver].busy() - gain {
                for (taker, shards) in after.iter().zip(gifts) {
                    self.give(Reason::Split, donors[giver], taker.node, shards);
                }
                sharers = after;
            }
        }
        self.moves.len() > moves
    }

    /// Those of the nodes that run the group, and the others that it needs.
    fn sharers(
        &self,
        group: GroupId,
        nodes: impl Iterator<Item = Incarnation>,
        region_level: f32,
    ) -> Vec<Sharer> {
        let (mut sharers, mut others): (Vec<_>, Vec<_>) =
            nodes.map(|node| self.sharer(node, group)).partition(|it| self.runs_group(it.node, group));
        // A crowd that is still growing gets more, as each further step would stall its callers.
        let need = HEADROOM * self.weights.rise(group) * sharers.iter().map(|it| it.has).sum::<f32>();
        let goal = (BUSY.max(region_level) + 2.0 * GAIN).min(FULL);
        others.retain(|other| other.used / other.cores < goal - WORTH_JOINING);
        others.sort_by(|a, b| a.busy().total_cmp(&b.busy()));
        let room = |it: &Sharer| (goal * it.cores - it.floor).max(0.0);
        let mut lacking = need - sharers.iter().map(room).sum::<f32>();
        for other in others {
            if lacking > 0.0 {
                lacking -= room(&other);
                sharers.push(other);
            }
        }
        sharers
    }

    fn sharer(&self, node: Incarnation, group: GroupId) -> Sharer {
        let (tally, has) = (&self.tallies[&node], self.share(node, group).need());
        // Smoothed figures take seconds to show that a whole region has filled up.
        let needed = tally.needed().max(if self.usages.is_full(node) { FULL } else { 0.0 });
        Sharer {
            node,
            cores: tally.cores,
            floor: needed * tally.cores - has,
            has,
            used: tally.busy() * tally.cores,
        }
    }

    /// Picks the shards that bring the first of the givers down to the level, and gives those for each of the others.
    fn deal(
        &self,
        group: GroupId,
        sharers: &mut [Sharer],
        givers: Range<usize>,
        mut level: f32,
    ) -> Vec<Vec<ShardId>> {
        let giver = givers.start;
        let (donor, cpu) = (sharers[giver].node, |shard: &ShardId| self.need(*shard));
        let mut hot = self.movable(donor, group);
        hot.sort_by(|a, b| cpu(b).total_cmp(&cpu(a)));
        // Moving the hottest object would stall the most callers, so its neighbours go instead.
        let Some(&hottest) = hot.first() else { return Vec::new() };
        hot.retain(|shard| cpu(shard) > HOT_SHARD);
        let mild = self.movable(donor, group).into_iter().filter(|shard| cpu(shard) <= HOT_SHARD);

        let mut gifts = vec![Vec::new(); sharers.len()];
        let mut taker = giver;
        for shard in hot.into_iter().chain(mild).filter(|shard| *shard != hottest) {
            let cpu = cpu(&shard);
            // Neighbours go to the same node for as long as they fit, which keeps the map short.
            if taker == giver || cpu > HOT_SHARD || sharers[taker].room(level) < cpu / 2.0 {
                taker = least(0..sharers.len(), |it| -sharers[*it].room(level)).unwrap_or(giver);
            }
            let after = sharers[taker].busy() + cpu / sharers[taker].cores;
            let fits = sharers[taker].room(level) >= cpu / 2.0;
            // Shards that fit nowhere must not all stay, so one goes if that clearly helps.
            let parts = after < sharers[giver].busy() - 2.0 * GAIN;
            let used = sharers[taker].used + self.weights.cpu(shard);
            let has_room = used <= FULL * sharers[taker].cores;
            if taker != giver && sharers[giver].room(level) < 0.0 && (fits || parts) && has_room {
                sharers[taker].used = used;
                sharers[giver].has -= cpu;
                sharers[taker].has += cpu;
                gifts[taker].push(shard);
                // That leaves less for the others, and the first would otherwise take it all.
                if cpu > HOT_SHARD && sharers[taker].room(level) < 0.0 {
                    let rest = (0..sharers.len())
                        .filter(|it| givers.contains(it) || sharers[*it].room(level) >= 0.0);
                    let rest = Vec::from_iter(rest.map(|it| sharers[it].clone()));
                    level = level.min(level_of(&rest, rest.iter().map(|it| it.has).sum()));
                }
            }
        }
        // Scraps are not worth the processes that a new node would start for them.
        for (taker, gift) in gifts.iter_mut().enumerate() {
            let Sharer { node, cores, has, .. } = sharers[taker];
            if !gift.is_empty() && !self.runs_group(node, group) && has / cores < WORTH_JOINING / 2.0 {
                gift.clear();
                (sharers[giver].has, sharers[taker].has) = (sharers[giver].has + has, 0.0);
            }
        }
        gifts
    }

    /// Gives an equal part of each group that is on fewer nodes than the operator asks to one more.
    pub(super) fn widen(&mut self) {
        let narrow = self.holders.iter().filter(|(_, holders)| holders.len() < self.group_width);
        let narrow = Vec::from_iter(narrow.map(|(group, holders)| (*group, holders.clone())));
        let busy =
            Vec::from_iter(self.tallies.iter().filter(|(_, it)| it.is_releasing).map(|(node, _)| *node));
        for (group, holders) in narrow {
            let mut takers = self.allowed(group, &self.fit, false);
            takers.retain(|node| !holders.contains(node) && !self.usages.is_cramped(*node));
            takers.sort_by(|a, b| {
                self.tallies[a].crowding(0.0, 0).total_cmp(&self.tallies[b].crowding(0.0, 0))
            });
            takers.truncate(self.group_width - holders.len());
            if takers.is_empty() || holders.iter().any(|node| busy.contains(node)) {
                continue;
            }
            let each = GroupId::SHARDS as usize / (holders.len() + takers.len());
            let spare = |node: &Incarnation| {
                let over = (self.share(*node, group).shards as usize).saturating_sub(each);
                Vec::from_iter(self.movable(*node, group).into_iter().take(over).map(|shard| (*node, shard)))
            };
            let spare = Vec::from_iter(holders.iter().flat_map(spare));
            for (taker, piece) in takers.iter().zip(spare.chunks(spare.len().div_ceil(takers.len()).max(1))) {
                for gift in piece.chunk_by(|a, b| a.0 == b.0) {
                    self.give(
                        Reason::Fill,
                        gift[0].0,
                        *taker,
                        gift.iter().map(|(_, shard)| *shard).collect(),
                    );
                }
            }
        }
    }
}

/// How busy the sharers would be if this many cores' work were poured over what else they do.
fn level_of(sharers: &[Sharer], cpu: f32) -> f32 {
    let mut floors = Vec::from_iter(sharers.iter().map(|it| (it.floor / it.cores, it.cores)));
    floors.sort_by(|a, b| a.0.total_cmp(&b.0));
    let (mut used, mut cores) = (cpu, 0.0);
    for (floor, more) in floors {
        if cores > 0.0 && used / cores <= floor {
            break;
        }
        (used, cores) = (used + floor * more, cores + more);
    }
    used / cores
}
