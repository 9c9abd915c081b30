//! What nodes report beside their groups' load: their size, and their memory, which calls for moves.

use std::{collections::BTreeMap, time::Duration};

use leasehold_control::{Measured, wire::Load};
use leasehold_model::{GroupId, Incarnation, Tick};

use super::{BUSY, FULL, HOT};

/// How long a move takes to show in the CPU that its nodes report, and its own work to end.
const REST: Duration = Duration::from_secs(4);
/// The same for one group's figures, which need only a whole report from each heir after its backlog.
const GROUP_REST: Duration = Duration::from_secs(2);
/// How long the requests that a failover held up may go on coming back.
const BACKLOG_LASTS: Duration = Duration::from_secs(15);
/// How long a node's reports must show it full, before that is taken for more than a blip.
const FULL_FOR: Duration = Duration::from_millis(900);
/// A node that was busy has few groups for a reason, and its load may only have paused.
const BUSY_REMEMBERED: Duration = Duration::from_secs(300);
/// What a node is taken to have while none has said.
const USUAL_CORES: f32 = 4.0;
const USUAL_BUDGET_MB: f32 = 8192.0;
/// A node's figure for memory is of the last 30 s, so it takes this long to show a move.
const MEMORY_LAG: Duration = Duration::from_secs(36);
/// How long a node must be short of memory before it is relieved.
const LASTING: Duration = Duration::from_secs(5);
/// A node that was relieved looks light. Filling it again soon would undo that.
const CRAMPED_FOR: Duration = Duration::from_secs(1800);
/// A node whose functions need more of its memory is given nothing for the sake of balance.
const NEARLY_FULL: f32 = 0.75;

#[derive(Default)]
pub(crate) struct Usages {
    nodes: BTreeMap<Incarnation, Reported>,
    groups_rest_until: BTreeMap<GroupId, Tick>,
    backlogs_until: BTreeMap<GroupId, Tick>,
}

#[derive(Default)]
struct Reported {
    at: Tick,
    measured: Option<Measured>,
    full_since: Option<Tick>,
    was_busy_until: Tick,
    was_hot_until: Tick,
    rests_until: Tick,
    memory: f32,
    short_since: Option<Tick>,
    cramped_until: Tick,
    /// Until when its figure doesn't show the last move that was made for memory.
    stale_until: Tick,
}

impl Usages {
    pub fn report(&mut self, now: Tick, node: Incarnation, load: &Load) {
        let (reported, usage) = (self.nodes.entry(node).or_default(), &load.usage);
        reported.measured = usage.measured.clone();
        let is_full = load.busy().is_some_and(|busy| busy > FULL);
        reported.full_since = is_full.then(|| reported.full_since.unwrap_or(now));
        if load.busy().is_some_and(|busy| busy > BUSY) {
            reported.was_busy_until = now + BUSY_REMEMBERED;
        }
        // Nodes that share a full machine each use only a part of it.
        let is_machine_full = usage.measured.as_ref().is_some_and(|measured| measured.machine_busy > FULL);
        if is_machine_full || load.busy().is_some_and(|busy| busy > HOT) {
            reported.was_hot_until = now + GROUP_REST;
        }
        (reported.at, reported.memory) = (now, usage.memory);
        reported.short_since = (usage.memory > 1.0).then(|| reported.short_since.unwrap_or(now));
        if reported.is_short() {
            reported.cramped_until = now + CRAMPED_FOR;
        }
    }

    pub fn forget(&mut self, node: Incarnation) {
        self.nodes.remove(&node);
    }

    /// Notes that shards with load have just left or reached the node.
    pub fn rest(&mut self, now: Tick, node: Incarnation) {
        self.nodes.entry(node).or_default().rests_until = now + REST;
    }

    pub(super) fn is_resting(&self, now: Tick, node: Incarnation) -> bool {
        self.nodes.get(&node).is_some_and(|reported| now < reported.rests_until)
    }

    /// Notes that some of the group's shards have just reached their heir.
    pub fn rest_group(&mut self, now: Tick, group: GroupId) {
        self.groups_rest_until.insert(group, now + GROUP_REST);
    }

    pub(super) fn is_group_resting(&self, now: Tick, group: GroupId) -> bool {
        self.groups_rest_until.get(&group).is_some_and(|until| now < *until)
    }

    pub fn note_failover(&mut self, now: Tick, group: GroupId) {
        self.backlogs_until.insert(group, now + BACKLOG_LASTS);
    }

    /// Whether the group has just failed over, and at least two of these nodes, and half, have all that they can do.
    pub(super) fn is_catching_up(
        &self,
        now: Tick,
        group: GroupId,
        nodes: impl FnOnce() -> Vec<Incarnation>,
    ) -> bool {
        let is_hot = |node: &&Incarnation| self.nodes.get(node).is_some_and(|it| now < it.was_hot_until);
        self.backlogs_until.get(&group).is_some_and(|until| now < *until) && {
            let nodes = nodes();
            2 * nodes.iter().filter(is_hot).count() >= nodes.len().max(3)
        }
    }

    pub(super) fn was_busy(&self, node: Incarnation) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.at < it.was_busy_until)
    }

    pub(super) fn is_full(&self, node: Incarnation) -> bool {
        self.nodes.get(&node).is_some_and(|it| it.full_since.is_some_and(|since| it.at - since >= FULL_FOR))
    }

    pub fn measured(&self, node: Incarnation) -> Option<&Measured> {
        self.nodes.get(&node)?.measured.as_ref()
    }

    pub fn cores(&self, node: Incarnation) -> Option<f32> {
        self.measured(node).map(|measured| measured.cores)
    }

    /// For a node that has not said how many it has.
    pub(super) fn usual_cores(&self) -> f32 {
        let known = Vec::from_iter(self.nodes.keys().filter_map(|node| self.cores(*node)));
        if known.is_empty() { USUAL_CORES } else { known.iter().sum::<f32>() / known.len() as f32 }
    }

    pub(super) fn budget_mb(&self, node: Incarnation) -> f32 {
        self.measured(node).map_or(USUAL_BUDGET_MB, |measured| measured.memory_budget_mb)
    }

    /// A group's part of the memory that the node's processes hold, if the node says.
    pub(super) fn part_of_memory(&self, node: Incarnation, group: GroupId) -> Option<f32> {
        let groups = &self.measured(node)?.groups;
        let all: f32 = groups.values().map(|group| group.memory_mb).sum();
        Some(groups.get(&group).map_or(0.0, |group| group.memory_mb) / all.max(1.0))
    }

    /// Notes that shards are leaving or reaching the node for the sake of memory.
    pub fn outdate(&mut self, now: Tick, node: Incarnation) {
        self.nodes.entry(node).or_default().stale_until = now + MEMORY_LAG;
    }

    /// The share of its memory that the node's functions need, if its last report still tells.
    pub(super) fn memory(&self, node: Incarnation) -> Option<f32> {
        self.nodes
            .get(&node)
            .filter(|reported| reported.at >= reported.stale_until)
            .map(|reported| reported.memory)
    }

    pub(super) fn is_short(&self, node: Incarnation) -> bool {
        self.nodes.get(&node).is_some_and(Reported::is_short)
    }

    /// Whether the node has little memory to spare, or lately had none.
    pub(super) fn is_cramped(&self, node: Incarnation) -> bool {
        self.nodes
            .get(&node)
            .is_some_and(|it| it.memory > NEARLY_FULL || it.at < it.cramped_until.max(it.stale_until))
    }
}

impl Reported {
    fn is_short(&self) -> bool {
        self.short_since.is_some_and(|since| self.at - since >= LASTING)
    }
}
