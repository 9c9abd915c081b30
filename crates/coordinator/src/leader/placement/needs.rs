//! What a group needs beyond the CPU that it has been using: for a surge, or for a sale that is announced.
//!
//! Smoothed CPU is right for evening nodes out, and far too slow for a crowd. In a surge a shard's
//! need is its owner's last reading, times the [growth](super::demand::Demand::growth) that the entry nodes see.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_control::{demand::SURGE, timing::SUSPICION};
use leasehold_model::{GroupId, Incarnation, Tick, catalog::Catalog};

use super::demand::Demand;

/// A rise by less of a node's cores is no surge.
const SLIGHT_RISE: f32 = 0.1;
/// How long a surge that entry nodes see is watched before anything moves, while it has made no queue. The first reports
/// are mostly of the calm before it, and a second step would cost more than this wait.
const MEASURING: Duration = Duration::from_millis(500);
/// How long the smoothed figures take to catch up with a surge.
const CATCHING_UP: Duration = Duration::from_secs(10);
/// The CPU seconds that an announced request is taken to cost its objects' owners, on cold code.
const ANNOUNCED_REQUEST_SECONDS: f32 = 0.002;

#[derive(Default)]
pub(super) struct Needs {
    surges: BTreeMap<GroupId, Surge>,
    coming: BTreeSet<GroupId>,
    /// The cores for the announced requests that have yet to come.
    announced: BTreeMap<GroupId, f32>,
}

struct Surge {
    first_seen_by: Incarnation,
    believed_from: Tick,
    until: Tick,
    steps: Option<Steps>,
}

/// The times that a surge has been spread.
#[derive(Clone, Copy)]
struct Steps {
    first: Tick,
    last: Tick,
    /// The most requests a second that one was planned for.
    asked: f32,
}

/// One node's share of a group, as parts of its cores.
pub(super) struct Reading {
    pub usual: f32,
    pub used: f32,
    pub growth: f32,
    pub has_queue: bool,
}

impl Needs {
    /// Returns whether a surge is believed from this report on.
    pub fn report(&mut self, now: Tick, node: Incarnation, group: GroupId, reading: Reading) -> bool {
        let (Reading { usual, used, growth, has_queue }, was_surging) =
            (reading, self.is_surging(now, group));
        if used * growth > SURGE * usual + SLIGHT_RISE {
            // CPU alone may be a blip, which the node's next report will show.
            let watched_for = if growth > 1.0 { MEASURING } else { SUSPICION };
            let believed_from = if has_queue && growth > 1.0 { now } else { now + watched_for };
            let new = Surge { first_seen_by: node, believed_from, until: now, steps: None };
            let surge = self.surges.entry(group).or_insert(new);
            (surge.believed_from, surge.until) = (surge.believed_from.min(believed_from), now + CATCHING_UP);
        } else if self.surges.get(&group).is_some_and(|it| it.first_seen_by == node && now < it.believed_from)
        {
            self.surges.remove(&group);
        }
        !was_surging && self.is_surging(now, group)
    }

    pub fn look_ahead(&mut self, now: Tick, wall_ms: u64, catalog: &Catalog, demand: &Demand) {
        self.surges.retain(|_, surge| now < surge.until);
        self.announced.clear();
        self.coming.clear();
        for tenant in catalog.tenants().filter(|tenant| !tenant.sales.is_empty()) {
            let (mut open, mut coming) = (0.0, 0.0);
            for (sale, _) in catalog.sales_at_hand(tenant, wall_ms) {
                *if sale.opens_ms <= wall_ms { &mut open } else { &mut coming } += sale.rate as f32;
            }
            let awaited = coming + f32::max(open - demand.asked(tenant.group), 0.0);
            self.coming.extend((coming > 0.0).then_some(tenant.group));
            if open + coming > 0.0 {
                let rate = awaited.min(tenant.limits.sale_rate as f32);
                *self.announced.entry(tenant.group).or_default() += rate * ANNOUNCED_REQUEST_SECONDS;
            }
        }
    }

    pub fn has_surge(&self) -> bool {
        !self.surges.is_empty()
    }

    pub fn is_surging(&self, now: Tick, group: GroupId) -> bool {
        self.surges.get(&group).is_some_and(|surge| (surge.believed_from..surge.until).contains(&now))
    }

    pub fn note_step(&mut self, now: Tick, group: GroupId, asked: f32) {
        if let Some(surge) = self.surges.get_mut(&group).filter(|_| !self.coming.contains(&group)) {
            let steps = surge.steps.get_or_insert(Steps { first: now, last: now, asked });
            (steps.last, steps.asked) = (now, steps.asked.max(asked));
        }
    }

    /// A surge lasts for as long as requests go unanswered, which more nodes may not mend. So each step waits as long
    /// as all before it have taken, unless the crowd has outgrown them.
    pub fn may_step(&self, now: Tick, group: GroupId, asked: f32) -> bool {
        let steps = self.surges.get(&group).and_then(|surge| surge.steps);
        steps.is_none_or(|it| now - it.last >= it.last - it.first || asked > SURGE * it.asked)
    }

    /// Whether it has announced a sale that has yet to open.
    pub fn is_coming(&self, group: GroupId) -> bool {
        self.coming.contains(&group)
    }

    pub fn announced(&self, group: GroupId) -> Option<f32> {
        self.announced.get(&group).copied()
    }

    /// The groups that have a crowd or expect one. A group may be named twice.
    pub fn crowded(&self, now: Tick) -> impl Iterator<Item = GroupId> {
        let surging = self.surges.keys().filter(move |group| self.is_surging(now, **group));
        surging.chain(self.announced.keys()).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The seconds at which a surge that never ends is spread, if it asks every other second.
    fn steps(asked_at: impl Fn(u64) -> f32) -> Vec<u64> {
        let (mut needs, group, mut steps) = (Needs::default(), GroupId(0), Vec::new());
        for second in (0..80).step_by(2) {
            let now = Tick::default() + Duration::from_secs(second);
            let reading = Reading { usual: 0.5, used: 0.5, growth: 2.0, has_queue: true };
            needs.report(now, Incarnation([1; 8]), group, reading);
            if needs.may_step(now, group, asked_at(second)) {
                needs.note_step(now, group, asked_at(second));
                steps.push(second);
            }
        }
        steps
    }

    #[test]
    fn a_lasting_surge_is_spread_ever_less_often_unless_its_crowd_grows() {
        assert_eq!(steps(|_| 1000.0), [0, 2, 4, 8, 16, 32, 64]);
        assert_eq!(steps(|second| if second < 20 { 1000.0 } else { 2000.0 }), [0, 2, 4, 8, 16, 20, 40]);
    }
}
