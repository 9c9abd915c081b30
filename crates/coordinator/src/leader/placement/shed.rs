//! Chooses what leaves a node on which work waits, and for where. Delay says that something must go, and CPU says how much.
//!
//! It settles because a taker must be left under the bar, and well under the donor's delay. For the same reason
//! nothing moves in a region that is slow or full throughout.

use leasehold_model::{GroupId, Incarnation, ShardId};

use super::{
    FULL, Fleet, GAIN, Reason,
    balance::Cause,
    delays::{TARGET, TOLERATED, busy_at, delay_at},
    heirs::{PIECE, TAKE_UP_SECONDS, cut},
    least,
    split::HOT_SHARD,
};

/// By how many times a donor ends up under the bar, and a taker's delay is under the donor's.
const MARGIN: f32 = 1.5;
/// A step ends once it has this part of what the donor's groups use. Each object that leaves costs the donor milliseconds,
/// and one that has no cores to spare would stall all its callers for seconds. The next step may also prove needless.
const STEP: f32 = 0.25;
/// A node whose wait for cores is this many times the bar has more than it can do, whatever its CPU shows. One that
/// other programs have robbed shows only the little that they leave it.
const SWAMPED: f32 = 5.0;
/// Shards that use fewer cores have no callers to suffer from a delay.
const IN_USE: f32 = 0.002;

impl Fleet<'_> {
    pub(super) fn shed(&mut self, donor: Incarnation, cause: Cause) {
        match cause {
            Cause::Process(group) => self.part_from_hottest(donor, group),
            Cause::Cores | Cause::Load => self.lighten(donor),
        }
    }

    fn bar(&self, node: Incarnation) -> f32 {
        self.region_of(node).bar.max(self.region_of(node).bar_for_load())
    }

    /// Takes a step toward being well under the bar, by as few moves as will do. On a slow machine the busiest group goes first.
    fn lighten(&mut self, donor: Incarnation) {
        let (tally, region, slowness) =
            (&self.tallies[&donor], self.region_of(donor), self.delays.slowness(donor));
        let (level, cores, base, kept) = (region.level, tally.cores, tally.base, (1.0 - STEP) * tally.cpu);
        let (bar_for_load, is_swamped) =
            (region.bar_for_load(), self.delays.lately(donor) > SWAMPED * region.bar);
        let intolerable = (slowness - TOLERATED / MARGIN).max(0.0);
        let goal = busy_at(self.bar(donor) / MARGIN - intolerable);
        let mut groups = self.groups_in_use(donor);
        let Some(&(largest, cpu)) = groups.first() else { return };
        let is_slow = intolerable > self.bar(donor) / 2.0;
        let is_too_large = self.is_hot(donor, largest) && (base + cpu) / cores > goal + GAIN;
        if !is_slow && is_too_large && self.spread(largest, &[donor], self.takers(largest), level) {
            return;
        }
        // If its load can't be divided, this takes away the small groups that share its slowness.
        let (all, moves) = (groups.clone(), self.moves.len());
        groups.retain(|(group, _)| is_slow || !self.is_hot(donor, *group));
        let excess = |fleet: &Self| (fleet.tallies[&donor].busy() - goal) * cores;
        // An announced sale's neighbours go before it does.
        let misfit = |fleet: &Self, (group, cpu): &(GroupId, f32)| {
            (cpu - excess(fleet)).abs() + fleet.weights.needs.announced(*group).map_or(0.0, |_| cores)
        };
        while excess(self) > 0.0
            && self.tallies[&donor].cpu > kept
            && let Some(&(group, cpu)) = least(&groups, |it| misfit(self, it))
        {
            groups.retain(|(other, _)| *other != group);
            let (shards, piece) = (self.movable(donor, group), PIECE * self.usages.usual_cores());
            let parts = if is_slow { (cpu / piece).ceil() as usize } else { 1 };
            let needs = Vec::from_iter(shards.iter().map(|shard| self.need(*shard)));
            for piece in cut(&shards, &needs, parts.clamp(1, shards.len())) {
                let by_load = delay_at(self.tallies[&donor].busy());
                let (their_delay, is_overloaded) = (slowness + by_load, is_swamped || by_load > bar_for_load);
                if let Some(taker) = self.taker(donor, piece, their_delay, is_overloaded) {
                    self.give(Reason::Shed, donor, taker, piece.to_vec());
                }
            }
        }
        // It may have groups that are each too large for any other node, and none too large for itself.
        for (group, _) in all {
            let may_split = self.holders(group).len() > 1
                || ((group == largest || self.is_hot(donor, group)) && self.tallies[&donor].busy() > FULL);
            if self.moves.len() == moves && may_split {
                self.spread(group, &[donor], self.takers(group), level);
            }
        }
    }

    /// More nodes can't help one swamped object, but they can help those that wait behind it. So its shard stays,
    /// and others leave until they have half of the load.
    fn part_from_hottest(&mut self, donor: Incarnation, group: GroupId) {
        let mut shards = self.movable(donor, group);
        let hottest = least(shards.iter().copied(), |shard| -self.need(*shard));
        shards.retain(|shard| Some(*shard) != hottest);
        shards.sort_by_key(|shard| self.need(*shard) <= HOT_SHARD);
        let (half, mut going) = (self.share(donor, group).need() / 2.0, 0.0);
        shards.retain(|shard| {
            let goes = going + self.need(*shard) / 2.0 < half;
            going += if goes { self.need(*shard) } else { 0.0 };
            goes
        });
        if going > IN_USE
            && let Some(taker) = self.taker(donor, &shards, f32::INFINITY, true)
        {
            self.give(Reason::Split, donor, taker, shards);
        }
    }

    /// With their CPU, the busiest first.
    fn groups_in_use(&self, node: Incarnation) -> Vec<(GroupId, f32)> {
        let shares =
            self.tallies[&node].groups.iter().filter(|(_, it)| it.cpu > IN_USE && !it.movable.is_empty());
        let mut groups = Vec::from_iter(shares.map(|(group, share)| (*group, share.cpu)));
        groups.sort_by(|a, b| b.1.total_cmp(&a.1));
        groups
    }

    /// The node on which these shards of one group would wait least while it takes them up, if that is clearly less than they do.
    fn taker(
        &self,
        donor: Incarnation,
        shards: &[ShardId],
        their_delay: f32,
        is_overloaded: bool,
    ) -> Option<Incarnation> {
        let (group, need) = (shards.first()?.group(), shards.iter().map(|it| self.need(*it)).sum::<f32>());
        let may_merge = self.holders(group).len() > self.group_width
            || shards.len() < self.share(donor, group).shards as usize;
        // Emptying a slow machine takes cores from the region, which only one with prompt nodes can spare.
        let most = (their_delay / MARGIN).min(if is_overloaded { self.bar(donor) } else { TARGET });
        let outlook = |node: Incarnation| {
            let tally = &self.tallies[&node];
            // What an earlier plan gave it is not in its tally of work, and may be starting still.
            let is_taking_up = tally.arriving == 0.0 && !self.is_still(node);
            let earlier = if is_taking_up { tally.cores * TAKE_UP_SECONDS / 4.0 } else { 0.0 };
            let delay_with = |cpu: f32| delay_at(tally.needed_with(cpu)) + self.delays.slowness(node);
            let work = || earlier + tally.arriving + self.work(donor, group, shards.len(), node);
            (node != donor
                && !tally.is_releasing
                && tally.arriving / tally.cores < TAKE_UP_SECONDS / 2.0
                && !self.is_strained(node)
                && (may_merge || !self.runs_group(node, group))
                && tally.needed_with(need) <= FULL
                && delay_with(need) <= most
                && self.has_memory_for(node, &[donor], group))
            .then(|| (node, delay_with(need + work() / TAKE_UP_SECONDS)))
        };
        let outlooks = self.allowed(group, &self.fit, false).into_iter().filter_map(outlook);
        least(outlooks, |(_, delay)| *delay).map(|(node, _)| node)
    }
}
