//! Takes load off the nodes that are busier than their region, one group at a time.
//!
//! It settles because each move leaves both of its nodes less busy than the donor was. It can't
//! make a saturated cluster worse, because the taker must have room for the group and for starting it.
//! What a move itself costs the taker is not held against it, or the group would be passed on and on.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_model::{GroupId, Incarnation, Tick};

use super::{BUSY, FULL, Fleet, GAIN, HOT, Reason, gather::Gathering, least};

/// How far above its region's level a busy node must be, and for how long.
const ABOVE_LEVEL: f32 = 0.08;
const LASTING: Duration = Duration::from_secs(6);
/// What its excess must add up to as well, in shares of its cores times seconds. So a slight one takes longer.
const WORTH_A_MOVE: f32 = 1.0;
/// When a group comes, this part of its cost is put down to new processes and cold code. It fades to nothing.
const PASSING: f32 = 0.45;
const WARMING: Duration = Duration::from_secs(30);
/// A move's own work counts against the taker's room as if it were spread over this long.
const PAID_OVER_SECONDS: f32 = 20.0;
/// A node's largest group stays if it needs more of it, and its neighbours go. On a busy heir it would meet
/// its whole backlog with cold processes.
const TOO_BUSY_TO_MOVE: f32 = 0.2;
/// A group that uses fewer cores has no callers to suffer from a hot neighbour.
const IN_USE: f32 = 0.002;

#[derive(Default)]
pub(crate) struct Balancer {
    /// Between nodes on the same cores, a move would reset objects and gain nothing.
    pub shares_cores: bool,
    excesses: BTreeMap<Incarnation, Excess>,
    /// When each node's share of each group came, if it came with load.
    arrivals: BTreeMap<(Incarnation, GroupId), Option<Tick>>,
    /// Nodes with too few shards, such as new ones.
    filling: BTreeSet<Incarnation>,
    gathering: Gathering,
}

/// An unbroken stretch in which a node has been too busy.
struct Excess {
    since: Tick,
    until: Tick,
    /// By how much, times the seconds.
    sum: f32,
}

impl Balancer {
    pub fn plan(&mut self, fleet: &mut Fleet) {
        self.note_arrivals(fleet);
        fleet.relieve();
        if !self.shares_cores {
            self.shed(fleet);
        }
        fleet.widen();
        self.filling = fleet.fill(&self.filling);
        self.gathering.plan(fleet);
    }

    fn note_arrivals(&mut self, fleet: &Fleet) {
        let before = std::mem::take(&mut self.arrivals);
        for (node, tally) in &fleet.tallies {
            for (group, share) in &tally.groups {
                let new = (share.cpu > IN_USE && !before.is_empty()).then_some(fleet.now);
                self.arrivals.insert((*node, *group), before.get(&(*node, *group)).copied().unwrap_or(new));
            }
        }
    }

    /// The cores that a node is taken to use only because some of its processes are new.
    fn passing(&self, fleet: &Fleet, node: Incarnation) -> f32 {
        let arrivals = self.arrivals.range((node, GroupId(0))..=(node, GroupId(u16::MAX)));
        let left = |at: Tick| WARMING.saturating_sub(fleet.now - at).div_duration_f32(WARMING);
        arrivals.map(|((_, group), at)| PASSING * at.map_or(0.0, left) * fleet.share(node, *group).cpu).sum()
    }

    fn shed(&mut self, fleet: &mut Fleet) {
        let (mut before, mut levels) = (std::mem::take(&mut self.excesses), BTreeMap::new());
        let (now, mut donors) = (fleet.now, Vec::new());
        // A node that is late with its renewals may be so for being too busy.
        for node in fleet.fit.iter().chain(&fleet.last_resorts) {
            let level = *levels.entry(&node.region).or_insert_with(|| fleet.level(&node.region));
            let node = node.incarnation;
            let busy = fleet.tallies[&node].busy_with(-self.passing(fleet, node));
            let over = busy - BUSY.max(level + ABOVE_LEVEL);
            if over > 0.0 {
                let Excess { since, until, sum } =
                    before.remove(&node).unwrap_or(Excess { since: now, until: now, sum: 0.0 });
                let sum = sum + over * (now - until).as_secs_f32();
                self.excesses.insert(node, Excess { since, until: now, sum });
                if now - since >= LASTING && sum >= WORTH_A_MOVE {
                    donors.push((node, busy, level));
                }
            }
        }
        donors.sort_by(|a, b| b.1.total_cmp(&a.1));
        for (donor, _, level) in donors {
            if fleet.is_still(donor) {
                let moves = fleet.moves.len();
                fleet.lighten(donor, level);
                if fleet.moves.len() > moves {
                    self.excesses.remove(&donor);
                }
            }
        }
    }
}

impl Fleet<'_> {
    /// Makes the first of these moves that helps.
    fn lighten(&mut self, donor: Incarnation, level: f32) {
        let tally = &self.tallies[&donor];
        let mut groups = Vec::from_iter(tally.groups.iter().map(|(group, share)| (*group, share.cpu)));
        groups.retain(|(group, cpu)| *cpu > IN_USE && (tally.busy() > FULL || !self.is_in_mid_sale(*group)));
        groups.sort_by(|a, b| b.1.total_cmp(&a.1));
        let Some(&(largest, cpu)) = groups.first() else { return };
        let (busy, cores) = (tally.busy(), tally.cores);
        let is_too_large =
            self.is_hot(donor, largest) && (tally.base + cpu) / cores > HOT.max(level + ABOVE_LEVEL);
        if is_too_large && self.spread(largest, &[donor], self.takers(largest), level) {
            return;
        }
        let offers = Vec::from_iter(groups.iter().filter_map(|(group, _)| self.offer(donor, *group)));
        let worse = |offer: &Offer| offer.taker_busy.max(busy - offer.cpu / cores);
        let stays = |offer: &Offer| {
            offer.group == largest && cpu / cores > TOO_BUSY_TO_MOVE && offer.taker_busy >= BUSY
        };
        let helpful = offers.iter().filter(|offer| !stays(offer) && worse(offer) < busy - GAIN);
        if let Some(offer) = least(helpful, |offer| worse(offer) + offer.nuisance) {
            return self.give_share(Reason::Shed, donor, offer.taker, offer.group);
        }
        for (group, _) in groups {
            // A full node may have groups that are each too large for any other, and none too large for itself.
            let may_split = self.holders(group).len() > 1
                || ((group == largest || self.is_hot(donor, group)) && busy > FULL);
            if may_split && self.spread(group, &[donor], self.takers(group), level) {
                return;
            }
        }
        // Its load can't be divided, so the small groups that share its slowness go.
        let escapes = offers.iter().filter(|offer| offer.group != largest && offer.taker_busy < BUSY);
        if let Some(offer) = least(escapes.filter(|_| busy > HOT), |offer| offer.nuisance - offer.cpu) {
            self.give_share(Reason::Shed, donor, offer.taker, offer.group);
        }
    }

    /// The best node for all that the donor has of a group, if any has room.
    fn offer(&self, donor: Incarnation, group: GroupId) -> Option<Offer> {
        let share = self.share(donor, group);
        if self.is_hot(donor, group) {
            return None;
        }
        let may_merge = self.holders(group).len() > self.group_width;
        let takers =
            self.takers(group).into_iter().filter(|node| may_merge || !self.runs_group(*node, group));
        let takers = takers.filter(|node| self.has_memory_for(*node, &[donor], group));
        let taker = least(takers, |node| self.tallies[node].needed_with(share.need()))?;
        let tally = &self.tallies[&taker];
        let work = self.work(donor, group, share.shards as usize, taker) / tally.cores / PAID_OVER_SECONDS;
        let nuisance = work / 4.0;
        let taker_busy = tally.needed_with(share.need());
        (taker_busy + work <= FULL).then_some(Offer { group, cpu: share.cpu, taker, taker_busy, nuisance })
    }
}

struct Offer {
    group: GroupId,
    cpu: f32,
    taker: Incarnation,
    /// The share of its cores that the taker would then use.
    taker_busy: f32,
    /// What the move itself costs, on the same scale.
    nuisance: f32,
}
