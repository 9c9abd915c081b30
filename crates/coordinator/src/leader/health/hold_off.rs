//! Keeps shards from a node that lost them by a fault, until it has been well for a while.
//!
//! A fault may look mended only because the shards have gone: a full disk has room again, and a node
//! that crashes under load stays up. So each relapse doubles the wait.

use std::{collections::BTreeMap, time::Duration};

use leasehold_control::{Node, Standing};
use leasehold_model::{GroupId, Incarnation, Tick};

use super::{LONGEST_STALL, patience::by_chance};
use crate::leader::Leader;

const FIRST: Duration = LONGEST_STALL.checked_div(3).unwrap();
const LONGEST: Duration = FIRST.saturating_mul(64);
/// A fault that comes this soon after a hold-off is a relapse.
const REMEMBERED_FOR: Duration = LONGEST_STALL.saturating_mul(8);

/// By name, since a node that was sealed comes back as another incarnation.
#[derive(Default)]
pub(in crate::leader) struct HoldOffs(BTreeMap<String, HoldOff>);

#[derive(Default)]
struct HoldOff {
    length: Duration,
    until: Tick,
    /// The node was sealed, and the wait begins when it is back.
    is_away: bool,
}

impl HoldOffs {
    pub fn forget(&mut self, name: &str) {
        self.0.remove(name);
    }
}

impl Leader {
    /// For a node that is losing its shards by a fault.
    pub(in crate::leader) fn hold_off(&mut self, now: Tick, node: Incarnation) {
        let HoldOffs(names) = &mut self.hold_offs;
        names.retain(|_, hold_off| now < hold_off.until + REMEMBERED_FOR);
        let hold_off = names.entry(self.state.map.nodes[&node].name.clone()).or_default();
        if now >= hold_off.until {
            // A node that had already come back from one silence has relapsed.
            let least = if self.leases[&node].health.absence.is_zero() { FIRST } else { 2 * FIRST };
            hold_off.length = (2 * hold_off.length).clamp(least, LONGEST);
        }
        hold_off.until = now + hold_off.length;
    }

    /// For a node whose lease is ending.
    pub(in crate::leader) fn hold_off_on_return(&mut self, now: Tick, node: Incarnation) {
        let is_leaving = self.state.map.standing(node) == Some(Standing::Draining);
        // If it is back already, it was held off as it joined.
        if !is_leaving && !self.has_restarted(now, node) {
            self.hold_off(now, node);
            self.hold_offs
                .0
                .entry(self.state.map.nodes[&node].name.clone())
                .and_modify(|it| it.is_away = true);
        }
    }

    /// For a node that is joining.
    pub(in crate::leader) fn resume_hold_off(&mut self, now: Tick, name: &str) {
        let crashed = self.state.map.serving_nodes().find(|node| node.name == name);
        if let Some(crashed) = crashed.map(|node| node.incarnation) {
            self.hold_off(now, crashed);
        }
        if let Some(hold_off) = self.hold_offs.0.get_mut(name)
            && std::mem::take(&mut hold_off.is_away)
            && now < hold_off.until + REMEMBERED_FOR
        {
            hold_off.until = now + hold_off.length;
        }
    }

    /// Starts the wait again, if the node is held off and has a symptom.
    pub(super) fn prolong_hold_off(&mut self, now: Tick, node: Incarnation) {
        let has_symptom = !self.leases[&node].is_sound(now) || self.cuts.is_losing(node);
        if has_symptom && self.is_held_off(now, node) && !self.has_restarted(now, node) {
            self.hold_off(now, node);
        }
    }

    /// For a node that is given a group for want of another. The wait also ends for every sound node that might
    /// have had it, or the first heirs after an outage would be the only ones.
    pub(in crate::leader) fn end_hold_offs(&mut self, now: Tick, heir: Incarnation, group: GroupId) {
        if !self.is_held_off(now, heir) {
            return;
        }
        for node in self.state.map.serving_nodes() {
            let is_alike = self.leases[&node.incarnation].is_sound(now)
                && group.jurisdiction().is_none_or(|it| node.jurisdictions.contains(&it));
            if (is_alike || node.incarnation == heir)
                && let Some(hold_off) = self.hold_offs.0.get_mut(&node.name)
            {
                hold_off.until = hold_off.until.min(now);
            }
        }
    }

    /// For when groups need heirs. A fault that struck more than a few nodes once, such as a loss of power, was none
    /// of theirs, and the rest may be too few to take all their groups.
    pub(in crate::leader) fn end_shared_hold_offs(&mut self, now: Tick) {
        // Where nodes keep coming back from silences, those that were sealed were only the slowest.
        if !self.patience.longest_silence().is_zero() {
            return;
        }
        let is_blameless = |node: &&Node| {
            let hold_off = self.hold_offs.0.get(&node.name);
            hold_off.is_some_and(|it| now < it.until && it.length <= 2 * FIRST)
                && self.leases[&node.incarnation].is_sound(now)
                && !self.cuts.is_losing(node.incarnation)
        };
        let nodes = self.state.map.serving_nodes().map(|node| &**node);
        let names = Vec::from_iter(nodes.filter(is_blameless).map(|it| &it.name));
        if names.len() > by_chance(self.leases.len()) {
            for name in names {
                self.hold_offs.0.entry(name.clone()).and_modify(|hold_off| hold_off.until = now);
            }
        }
    }

    pub(in crate::leader) fn is_held_off(&self, now: Tick, node: Incarnation) -> bool {
        !self.held_off_for(now, node).is_zero()
    }

    pub(in crate::leader) fn held_off_for(&self, now: Tick, node: Incarnation) -> Duration {
        let hold_off = self.hold_offs.0.get(&self.state.map.nodes[&node].name);
        hold_off.map_or(Duration::ZERO, |hold_off| hold_off.until.max(now) - now)
    }
}
