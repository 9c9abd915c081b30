//! Shares a group out among several nodes, in one step and over as few as its load needs.

use leasehold_model::{GroupId, Incarnation, ShardId};

use super::{BUSY, FULL, Fleet, GAIN, Reason, least};

/// A group's objects cost this much more once its functions run apart from them.
const APART: f32 = 1.5;
/// A full node's figures show only the load that it could serve. It is taken to be asked for this much more.
const UNSEEN: f32 = 2.0;
/// The least by which splitting a whole group must lighten its node.
const FIRST_GAIN: f32 = 0.12;
/// The least part of its cores that a node must have to offer, to be worth starting the group's functions.
const WORTH_JOINING: f32 = 0.08;
/// A shard that keeps this many cores busy is placed by itself.
const HOT_SHARD: f32 = 0.1;

/// A node among which a group is shared, in cores.
struct Sharer {
    node: Incarnation,
    cores: f32,
    /// What it uses beside the group.
    floor: f32,
    has: f32,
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
    /// Evens a group's load out among its nodes, and as many more as it needs. It does nothing
    /// unless that lightens the donor.
    pub(super) fn spread(&mut self, donor: Incarnation, group: GroupId, region_level: f32) -> bool {
        let mut sharers = self.sharers(donor, group, region_level);
        let (is_whole, before) = (self.holders(group).len() == 1, sharers[0].busy());
        let level = level_of(&sharers, sharers.iter().map(|it| it.has).sum()).min(FULL - GAIN);
        let mut gifts = Vec::new();
        for giver in 0..sharers.len() {
            if sharers[giver].busy() > level + GAIN {
                gifts.extend(self.deal(group, &mut sharers, giver, level));
            }
        }
        let helps = sharers[0].busy() < before - if is_whole { FIRST_GAIN } else { GAIN };
        for (giver, taker, shards) in gifts.into_iter().filter(|_| helps) {
            self.give(Reason::Split, giver, taker, shards);
        }
        helps
    }

    /// The donor, the group's other nodes that are free to move shards, and the new ones that it needs.
    fn sharers(&self, donor: Incarnation, group: GroupId, region_level: f32) -> Vec<Sharer> {
        let mut nodes = self.takers(group);
        nodes.retain(|node| *node != donor);
        nodes.insert(0, donor);
        let width = self.holders(group).len();
        let usual_base = (width == 1).then(|| self.usual_base(&nodes));
        let sharer = |node: Incarnation| {
            let (tally, has) = (&self.tallies[&node], self.share(node, group).cpu);
            let base = usual_base.map_or(tally.base, |base| base * tally.cores);
            Sharer { node, cores: tally.cores, floor: base + tally.cpu - has, has }
        };
        let (mut sharers, mut others): (Vec<_>, Vec<_>) =
            nodes.into_iter().map(sharer).partition(|it| self.runs_group(it.node, group));
        let is_full = self.tallies[&donor].busy() > FULL;
        let growth = if width == 1 { APART } else { 1.0 } * if is_full { UNSEEN } else { 1.0 };
        let need = growth * sharers.iter().map(|it| it.has).sum::<f32>();
        let goal = (BUSY.max(region_level) + 2.0 * GAIN).min(FULL);
        others.retain(|other| other.busy() < goal - WORTH_JOINING);
        others.sort_by(|a, b| a.busy().total_cmp(&b.busy()));
        for other in others.into_iter().take(4 + 2 * width) {
            if level_of(&sharers, need) > goal {
                sharers.push(other);
            }
        }
        sharers
    }

    /// The share of its cores that a node is taken to need for entering and stateless requests, once a whole group is split.
    ///
    /// Those requests fall on all nodes alike. But in a spike's first seconds some reports are older than others, and
    /// new processes cost several times what they will. So it is a low one of the nodes' figures.
    fn usual_base(&self, nodes: &[Incarnation]) -> f32 {
        let mut bases =
            Vec::from_iter(nodes.iter().map(|node| &self.tallies[node]).map(|it| it.base / it.cores));
        bases.sort_by(f32::total_cmp);
        bases[bases.len() / 4]
    }

    /// Picks the shards that bring one sharer down to the level, and says where each goes.
    fn deal(
        &self,
        group: GroupId,
        sharers: &mut [Sharer],
        giver: usize,
        level: f32,
    ) -> Vec<(Incarnation, Incarnation, Vec<ShardId>)> {
        let (donor, cpu) = (sharers[giver].node, |shard: &ShardId| self.weights.cpu(*shard));
        let mut hot = self.easiest_first(donor, group);
        hot.sort_by(|a, b| cpu(b).total_cmp(&cpu(a)));
        // Moving the hottest object would stall the most callers, so its neighbours go instead.
        let Some(&hottest) = hot.first() else { return Vec::new() };
        hot.retain(|shard| cpu(shard) > HOT_SHARD && !self.usages.sockets(donor, *shard).are_joining);
        let mild = self.uncrowded(donor, group).into_iter().filter(|shard| cpu(shard) <= HOT_SHARD);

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
            // Two hot shards on one node must part even if neither fits, when that clearly helps.
            let parts = cpu > HOT_SHARD && after < sharers[giver].busy() - 2.0 * GAIN;
            if taker != giver && sharers[giver].room(level) < 0.0 && (fits || parts) && after <= FULL {
                sharers[giver].has -= cpu;
                sharers[taker].has += cpu;
                gifts[taker].push(shard);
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
        sharers.iter().zip(gifts).map(|(taker, shards)| (donor, taker.node, shards)).collect()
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
                Vec::from_iter(
                    self.uncrowded(*node, group).into_iter().take(over).map(|shard| (*node, shard)),
                )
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
