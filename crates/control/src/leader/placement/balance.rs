//! Evens out the weight of the nodes in each region, a batch at a time.
//!
//! It settles because shards only go from above the level to below it, and never carry the taker
//! past it. It doesn't flap because a node must be far from the level to start moves, and they then
//! go on until it is close.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_model::{GroupId, Incarnation, ShardId};

use super::{Fleet, Share, Tally, weights::IDLE};
use crate::Span;

/// How far from the level a node must be for moves to start, and to go on.
const FAR: f32 = 0.25;
const CLOSE: f32 = 0.03;
/// A donor to a new node gives at least this part of the level. It is less than [`FAR`], so the
/// donor never needs filling in turn.
const DIP: f32 = 0.15;
/// The rounds for which a node must be too heavy before it sheds. They span three load reports.
const LASTING: u32 = 12;
/// Below this many outputs a second a node is at ease, however little its neighbours do. A move
/// cuts WebSockets, so it needs a better reason than symmetry.
pub(super) const BUSY: f32 = 500.0;
/// The most nodes that a group with no load spreads to. A busy one goes further, in proportion.
pub(super) const QUIET_WIDTH: usize = 40;
/// How many donors a node takes shards from in one round.
const DONORS: usize = 8;

/// The most load that a node hands over at once, which bounds how long held calls wait.
pub(super) fn batch_load(tally: &Tally) -> f32 {
    (load(tally) / 4.0).max(100.0)
}

fn load(tally: &Tally) -> f32 {
    tally.weight - IDLE * tally.shards as f32
}

#[derive(Default)]
pub(crate) struct Balancer {
    /// Nodes with too few shards, such as new ones.
    filling: BTreeSet<Incarnation>,
    /// Nodes with too much weight.
    shedding: BTreeSet<Incarnation>,
    /// For how many rounds in a row each node has had too much.
    overweight: BTreeMap<Incarnation, u32>,
}

/// What each node of a region would have, were all equal.
struct Level {
    weight: f32,
    shards: f32,
}

impl Balancer {
    pub fn plan(&mut self, fleet: &mut Fleet) -> Vec<(Span, Incarnation)> {
        let mut regions = BTreeMap::<&str, Vec<Incarnation>>::new();
        fleet.fit.iter().for_each(|node| regions.entry(&node.region).or_default().push(node.incarnation));
        let before = std::mem::take(self);
        let mut moves = Vec::new();
        for mut nodes in regions.into_values() {
            let level = Level::of(fleet, &nodes);
            for node in &nodes {
                let tally = &fleet.tallies[node];
                let (weight, shards) = (tally.weight / level.weight, tally.shards as f32 / level.shards);
                let margin = |started: &BTreeSet<_>| if started.contains(node) { CLOSE } else { FAR };
                if weight.max(shards) < 1.0 - margin(&before.filling) && !fleet.usages.is_cramped(*node) {
                    self.filling.insert(*node);
                }
                let excess = if load(tally) > BUSY { weight } else { weight.min(shards) };
                if excess > 1.0 + margin(&before.shedding) {
                    let rounds = before.overweight.get(node).map_or(1, |rounds| rounds.saturating_add(1));
                    self.overweight.insert(*node, rounds);
                    self.shedding.extend((rounds >= LASTING).then_some(*node));
                }
            }
            nodes.sort_by(|a, b| fleet.tallies[a].weight.total_cmp(&fleet.tallies[b].weight));
            self.plan_region(fleet, &nodes, &level, &mut moves);
        }
        moves
    }

    /// `nodes` go from the lightest to the heaviest.
    fn plan_region(
        &self,
        fleet: &mut Fleet,
        nodes: &[Incarnation],
        level: &Level,
        moves: &mut Vec<(Span, Incarnation)>,
    ) {
        let (takers, donors) =
            nodes.split_at(nodes.partition_point(|node| fleet.tallies[node].weight < level.weight));
        // One node that joins 300 is owed a shard or two by each. It takes more from a few instead,
        // or it would have to run every group.
        let donors_weight = donors.iter().map(|node| fleet.tallies[node].weight).sum::<f32>();
        let dip = level.weight.min(donors_weight / donors.len() as f32 - DIP * level.weight);
        let floor = if takers.iter().any(|node| self.filling.contains(node)) { dip } else { level.weight };
        let can_give = |node: &&Incarnation| {
            !fleet.tallies[node].is_releasing && fleet.tallies[node].weight - IDLE >= floor
        };
        let mut budgets: Vec<_> = donors
            .iter()
            .rev()
            .filter(can_give)
            .map(|node| (*node, batch_load(&fleet.tallies[node])))
            .collect();
        let mut openings = openings(fleet);
        let usages = fleet.usages;
        for &taker in takers.iter().filter(|taker| !usages.is_cramped(**taker)) {
            let is_filling = self.filling.contains(&taker);
            let mut gifts = 0;
            while gifts < DONORS {
                let willing = budgets
                    .iter()
                    .enumerate()
                    .filter(|(_, (donor, _))| is_filling || self.shedding.contains(donor));
                let offers = willing.flat_map(|(index, (donor, _))| {
                    fleet.tallies[donor].groups.iter().map(move |(group, share)| (index, *group, share))
                });
                let node = &fleet.map.nodes[&taker];
                let allowed = offers.filter(|(_, group, share)| {
                    !share.movable.is_empty()
                        && fleet.belongs(*group, node)
                        && (fleet.runs_group(taker, *group) || openings[group] > 0)
                });
                // Best is a group that the taker runs. Then the busiest, and the donor's smallest share.
                let rank = |(_, group, share): &(usize, GroupId, &Share)| {
                    let busyness = (share.weight / share.shards as f32 / IDLE).log2() as i32;
                    (!fleet.runs_group(taker, *group), -busyness, share.shards / 4)
                };
                let Some((index, group, _)) = allowed.min_by_key(rank) else { break };
                let (donor, budget) = &mut budgets[index];
                let most = if is_filling { level.shards.ceil() as u32 } else { u32::MAX };
                if fleet.tallies[&taker].weight + IDLE > level.weight || fleet.tallies[&taker].shards >= most
                {
                    break;
                }
                let is_new_to_group = !fleet.runs_group(taker, group);
                let spans = fleet.transfer(
                    Transfer { donor: *donor, taker, group, floor, level: level.weight, most },
                    budget,
                );
                if spans.is_empty() {
                    // The donor has nothing of this group that fits. Its other groups get their turn.
                    fleet.tally(*donor).groups.remove(&group);
                } else {
                    gifts += 1;
                    openings.entry(group).and_modify(|left| *left -= isize::from(is_new_to_group));
                }
                if *budget <= 0.0 || fleet.tallies[donor].weight - IDLE < floor {
                    budgets.remove(index);
                }
                moves.extend(spans.into_iter().map(|span| (span, taker)));
            }
        }
    }
}

/// How many more nodes each group may spread to.
fn openings(fleet: &Fleet) -> BTreeMap<GroupId, isize> {
    let widest = |group| {
        let busyness = fleet.weights.of(Span::of_group(group)) / (IDLE * GroupId::SHARDS as f32);
        (busyness * QUIET_WIDTH as f32) as isize
    };
    let mut openings: BTreeMap<_, _> = fleet.map.homes.keys().map(|group| (*group, widest(*group))).collect();
    for group in fleet.tallies.values().flat_map(|tally| tally.groups.keys()) {
        openings.entry(*group).and_modify(|left| *left -= 1);
    }
    openings
}

impl Level {
    /// A shard that outweighs the level can't be split, so it counts as taking one node whole.
    fn of(fleet: &Fleet, nodes: &[Incarnation]) -> Self {
        let total =
            |part: fn(&Tally) -> f32| nodes.iter().map(|node| part(&fleet.tallies[node])).sum::<f32>();
        let (mut weight, mut count) = (total(|tally| tally.weight), nodes.len() as f32);
        let shards = total(|tally| tally.shards as f32);
        let heavy = nodes.iter().filter(|node| fleet.tallies[node].weight > weight / count / 2.0);
        let mut hottest: Vec<_> =
            heavy.filter_map(|node| fleet.hottest(*node)).map(|shard| fleet.weights.load(shard)).collect();
        hottest.sort_by(|a, b| b.total_cmp(a));
        for load in hottest {
            if load > weight / count && count > 1.0 {
                weight -= load;
                count -= 1.0;
            }
        }
        Self { weight: weight / count, shards: shards / nodes.len() as f32 }
    }
}

struct Transfer {
    donor: Incarnation,
    taker: Incarnation,
    group: GroupId,
    /// The least that the donor may be left with, and the most that the taker may end up with.
    floor: f32,
    level: f32,
    /// How many shards the taker may end up with.
    most: u32,
}

impl Fleet<'_> {
    /// The node's busiest shard, if it is busy enough to matter.
    fn hottest(&self, node: Incarnation) -> Option<ShardId> {
        let tally = Some(&self.tallies[&node]).filter(|tally| load(tally) > BUSY / 2.0)?;
        let shards = tally.groups.values().flat_map(|share| &share.movable).flat_map(|span| span.shards());
        let hottest = shards.max_by(|a, b| self.weights.load(*a).total_cmp(&self.weights.load(*b)));
        hottest.filter(|shard| self.weights.load(*shard) > BUSY / 2.0)
    }

    /// Picks shards until either node is at the level or the donor's budget is spent.
    fn transfer(
        &mut self,
        Transfer { donor, taker, group, floor, level, most }: Transfer,
        budget: &mut f32,
    ) -> Vec<Span> {
        // Moving a hot object would stall the most callers, so its neighbours go instead.
        let (weights, hottest) = (self.weights, self.hottest(donor));
        let (mut donor_weight, mut taker_weight) = (self.tallies[&donor].weight, self.tallies[&taker].weight);
        let room = most.saturating_sub(self.tallies[&taker].shards) as usize;
        let (usages, shards) =
            (self.usages, self.easiest_first(donor, &self.tallies[&donor].groups[&group].movable));
        let tally = self.tally(donor);
        let socket_limit = usages.socket_limit(donor, tally.shards);
        let share = tally.groups.get_mut(&group).expect("the donor offered this group");
        let (mut going, mut staying) = (Vec::new(), Vec::new());
        for shard in shards {
            let (load, sockets) = (weights.load(shard), usages.sockets(donor, shard));
            let weight = IDLE + load;
            let fits = donor_weight - weight >= floor
                && taker_weight + weight <= level
                && sockets.count <= socket_limit;
            // Two hot shards on one node must part even if neither fits, when that clearly helps.
            let parts = going.is_empty()
                && load > BUSY / 2.0
                && !sockets.are_joining
                && taker_weight + weight < donor_weight * (1.0 - FAR / 2.0);
            if (fits || parts) && Some(shard) != hottest && *budget > 0.0 && going.len() < room {
                going.push(shard);
                *budget -= load;
                donor_weight -= weight;
                taker_weight += weight;
            } else {
                staying.push(shard);
            }
        }
        going.sort();
        staying.sort();
        share.movable = Span::gather(staying);
        share.weight -= tally.weight - donor_weight;
        share.shards -= going.len() as u32;
        tally.weight = donor_weight;
        tally.shards -= going.len() as u32;
        let spans = Span::gather(going);
        for span in &spans {
            self.credit(taker, *span);
        }
        spans
    }
}
