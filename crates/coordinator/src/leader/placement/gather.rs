//! Brings a split group onto fewer nodes, and at last onto one, once it has long had no need of more.

use std::{collections::BTreeMap, time::Duration};

use leasehold_model::{GroupId, Incarnation, Tick};

use super::{BUSY, FULL, Fleet, GAIN, HOT_GROUP, Reason, delays::TARGET, least};

/// How long a group must have needed fewer nodes, if a failover or an earlier release scattered it.
const SCATTERED_FOR: Duration = Duration::from_secs(60);
/// The same if its load split it, which may come back.
const QUIET_FOR: Duration = Duration::from_secs(300);
/// A group that needs less of a node saves more by being whole than it can unbalance.
const SMALL: f32 = 0.2;

#[derive(Default)]
pub(super) struct Gathering(BTreeMap<GroupId, Split>);

struct Split {
    wait: Duration,
    /// Since when it would have fitted on one node, and on half of its nodes.
    fits_one: Tick,
    fits_half: Tick,
}

impl Gathering {
    pub fn plan(&mut self, fleet: &mut Fleet) {
        let now = fleet.now;
        for moved in fleet.moves.iter().filter(|it| it.reason == Reason::Split) {
            self.0.insert(moved.group, Split { wait: QUIET_FOR, fits_one: now, fits_half: now });
        }
        let is_split = |group: &GroupId| fleet.holders(*group).len() > fleet.group_width;
        self.0.retain(|group, _| is_split(group));
        for group in Vec::from_iter(fleet.holders.keys().copied().filter(is_split)) {
            let new = Split { wait: SCATTERED_FOR, fits_one: now, fits_half: now };
            let (split, holders) = (self.0.entry(group).or_insert(new), fleet.holders(group).to_vec());
            let parts =
                holders.iter().map(|node| fleet.share(*node, group).need() / fleet.tallies[node].cores);
            let needed = parts.sum::<f32>() / HOT_GROUP;
            let has_queue = holders
                .iter()
                .any(|node| fleet.delays.standing(*node).any(|it| it.0 == Some(group) && it.1 > TARGET));
            let needed = if has_queue { holders.len() as f32 } else { needed };
            if needed > 1.0 || fleet.group_width > 1 {
                split.fits_one = now;
            }
            if needed > holders.len() as f32 / 2.0 {
                split.fits_half = now;
            }
            let may_move = |node: &Incarnation| fleet.is_still(*node) && !fleet.usages.is_short(*node);
            if now - split.fits_one >= split.wait {
                if holders.iter().all(may_move) {
                    fleet.gather(group, &holders);
                }
            } else if now - split.fits_half >= split.wait {
                fleet.narrow(group, &holders);
            }
        }
    }
}

impl Fleet<'_> {
    /// All of a group's other nodes hand their shares to one, at the same time.
    fn gather(&mut self, group: GroupId, holders: &[Incarnation]) -> Option<()> {
        let cpu: f32 = holders.iter().map(|node| self.share(*node, group).cpu).sum();
        let gain = |node: &Incarnation| {
            let share = self.share(*node, group);
            (cpu - share.cpu, GroupId::SHARDS.saturating_sub(share.shards))
        };
        let has_room = |node: &Incarnation| {
            let tally = &self.tallies[node];
            let most = if cpu / tally.cores < SMALL { FULL - GAIN } else { BUSY + 2.0 * GAIN };
            tally.busy_with(gain(node).0) <= most && self.has_memory_for(*node, holders, group)
        };
        let crowding = |node: &Incarnation| self.tallies[node].crowding(gain(node).0, gain(node).1);
        let taker = least(self.takers(group).into_iter().filter(has_room), crowding)?;
        for donor in holders.iter().filter(|node| **node != taker) {
            self.give_share(Reason::Gather, *donor, taker, group);
        }
        Some(())
    }

    /// The node with the least of a group hands that to another of its nodes.
    fn narrow(&mut self, group: GroupId, holders: &[Incarnation]) -> Option<()> {
        let donor = *least(holders, |node| self.share(**node, group).shards as f32)?;
        if !self.is_still(donor) {
            return None;
        }
        let after = |node: &Incarnation| self.tallies[node].busy_with(self.share(donor, group).cpu);
        let takers = self.takers(group).into_iter().filter(|node| *node != donor && holders.contains(node));
        let taker = least(takers.filter(|node| self.has_memory_for(*node, &[donor], group)), after)?;
        (after(&taker) <= BUSY - GAIN).then(|| self.give_share(Reason::Gather, donor, taker, group))
    }
}
