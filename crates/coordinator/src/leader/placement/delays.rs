//! How long work waits on each node, by its reports, and how long it would at a given load.

use std::{collections::BTreeMap, time::Duration};

use leasehold_control::Measured;
use leasehold_model::{Delay, GroupId, Incarnation, Tick};

use super::{FULL, HOT};

/// In seconds, as all delays are here.
pub(super) const TARGET: f32 = Delay::TARGET.as_secs_f32();
/// A wait for cores moves shards only once it is this far over the bar. A move slows both of its nodes for seconds,
/// and leaves the taker fuller.
pub(super) const TOLERATED: f32 = TARGET;
/// How long a wait takes to become usual.
const HABIT: Duration = Duration::from_secs(10);
/// A machine that was slow is likely to be so again for minutes.
const REMEMBERED: Duration = Duration::from_secs(300);
/// While starts take more of a node's cores, its delay is put down to them. A move would only add to them.
const STARTING: f32 = 0.25;

#[derive(Default)]
pub(crate) struct Delays {
    nodes: BTreeMap<Incarnation, Reported>,
    lagged_until: BTreeMap<Incarnation, Tick>,
}

#[derive(Default)]
struct Reported {
    at: Tick,
    processors: Option<u64>,
    is_starting: bool,
    cores: Wait,
    usual_wait: Option<f32>,
    /// The part of that which its load doesn't explain.
    slowness: Wait,
    usual_slowness: Option<f32>,
    /// For each group's most delayed process, beyond the wait for cores.
    processes: BTreeMap<GroupId, Wait>,
}

#[derive(Clone, Copy, Default)]
struct Wait {
    last: f32,
    /// The lesser of the last two. One reading may be of a burst.
    standing: f32,
}

impl Wait {
    fn then(self, next: f32) -> Self {
        Self { last: next, standing: next.min(self.last) }
    }
}

impl Delays {
    pub fn report(&mut self, now: Tick, node: Incarnation, measured: &Measured) {
        let before = self.nodes.remove(&node);
        let mut new = Reported { at: now, processors: measured.processors, ..Reported::default() };
        // Where all nodes run on the same processors, their delays differ only by chance.
        if new.processors.is_none() || self.nodes.values().any(|other| other.processors != new.processors) {
            let (before, busy) = (before.unwrap_or_default(), measured.used() / measured.cores);
            new.is_starting = measured.starting_cpu > STARTING * measured.cores;
            new.cores = before.cores.then(measured.delay.wait().as_secs_f32());
            (new.usual_wait, new.usual_slowness) = (before.usual_wait, before.usual_slowness);
            if !new.is_starting {
                follow(&mut new.usual_wait, new.cores.last, now - before.at);
            }
            // A full node's delay may be anything, on any machine.
            if busy < FULL && !new.is_starting {
                new.slowness = before.slowness.then((new.cores.last - delay_at(busy)).max(0.0));
                follow(&mut new.usual_slowness, new.slowness.last, now - before.at);
            }
            for (group, used) in measured.groups.iter().filter(|(_, used)| !used.wait.is_zero()) {
                let wait = before.processes.get(group).copied().unwrap_or_default();
                new.processes.insert(*group, wait.then(used.wait.as_secs_f32()));
            }
        }
        self.nodes.insert(node, new);
        self.lagged_until.retain(|_, until| now < *until);
    }

    pub fn forget(&mut self, node: Incarnation) {
        self.nodes.remove(&node);
        self.lagged_until.remove(&node);
    }

    /// Whether the group's objects have waited longer than the target on the node, in two reports running.
    pub fn has_queue(&self, node: Incarnation, group: GroupId) -> bool {
        self.nodes.get(&node).is_some_and(|it| {
            it.cores.standing + it.processes.get(&group).map_or(0.0, |wait| wait.standing) > TARGET
        })
    }

    pub(super) fn reported_at(&self, node: Incarnation) -> Option<Tick> {
        self.nodes.get(&node).map(|it| it.at)
    }

    /// The standing waits that a move might end: for the node's cores, and for each group's processes.
    pub(super) fn standing(&self, node: Incarnation) -> impl Iterator<Item = (Option<GroupId>, f32)> {
        self.nodes.get(&node).into_iter().flat_map(|it| {
            let processes = it.processes.iter().map(|(group, wait)| (Some(*group), wait.standing));
            processes.chain([(None, it.cores.standing)])
        })
    }

    pub(super) fn is_starting(&self, node: Incarnation) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.is_starting)
    }

    /// Its wait for cores: now, or as it usually is if that is longer. The fullest node has calm moments.
    pub(super) fn lately(&self, node: Incarnation) -> f32 {
        self.nodes.get(&node).map_or(0.0, |it| it.cores.last.max(it.usual_wait.unwrap_or(0.0)))
    }

    fn for_cores(&self, node: Incarnation) -> f32 {
        self.nodes.get(&node).map_or(0.0, |it| it.cores.standing)
    }

    /// The delay that less load would not end, as when a host takes the machine's cores.
    pub(super) fn slowness(&self, node: Incarnation) -> f32 {
        self.nodes.get(&node).map_or(0.0, |it| it.slowness.standing.max(it.usual_slowness.unwrap_or(0.0)))
    }

    /// The delay past which one of a region's nodes lags. When all are slow it rises with them, and none does.
    pub(super) fn bar(&self, region: &[Incarnation]) -> f32 {
        bar_among(region, |node| self.nodes.get(&node).map_or(0.0, |it| it.cores.last))
    }

    /// Those of a region's nodes that are over the bar, or whose machines would be with no load.
    pub(super) fn delayed(&self, region: &[Incarnation]) -> Vec<Incarnation> {
        let bars = (self.bar(region), bar_among(region, |node| self.slowness(node)));
        let is_delayed = |node: &Incarnation| self.for_cores(*node) > bars.0 || self.slowness(*node) > bars.1;
        region.iter().copied().filter(is_delayed).collect()
    }

    pub fn note_lag(&mut self, now: Tick, node: Incarnation) {
        self.lagged_until.insert(node, now + REMEMBERED);
    }

    pub(super) fn has_lagged(&self, node: Incarnation) -> bool {
        self.lagged_until.contains_key(&node)
    }

    pub fn lagged(&self) -> impl DoubleEndedIterator<Item = Incarnation> {
        self.lagged_until.keys().copied()
    }
}

/// Moves what is usual toward a reading that has lasted this long.
fn follow(usual: &mut Option<f32>, reading: f32, period: Duration) {
    let usual = usual.get_or_insert(reading);
    *usual += period.div_duration_f32(period + HABIT) * (reading - *usual);
}

fn bar_among(nodes: &[Incarnation], delay: impl Fn(Incarnation) -> f32) -> f32 {
    let mut delays = Vec::from_iter(nodes.iter().copied().map(delay));
    delays.sort_by(f32::total_cmp);
    bar_beside(delays.get(delays.len().saturating_sub(1) / 2).copied().unwrap_or(0.0))
}

pub(super) fn bar_beside(typical: f32) -> f32 {
    TARGET.max(2.0 * typical)
}

/// The delay of a node that uses this share of its cores, as of any queue.
pub(super) fn delay_at(busy: f32) -> f32 {
    let odds = |busy: f32| busy / (1.0 - busy);
    TARGET * odds(busy.clamp(0.0, 0.97)) / odds(HOT)
}

/// The converse.
pub(super) fn busy_at(delay: f32) -> f32 {
    delay.max(0.0) / (delay.max(0.0) + delay_at(0.5))
}
