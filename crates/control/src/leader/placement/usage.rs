//! What nodes report beside their calls: memory, which calls for moves, and sockets, which moves cut.

use std::{collections::BTreeMap, time::Duration};

use leasehold_model::{Incarnation, ShardId, Tick};

use crate::Usage;

/// A node's figure for memory is of the last 30 s, so it takes this long to show a move.
const MEMORY_LAG: Duration = Duration::from_secs(36);
/// How long a node must be short of memory before it is relieved.
const LASTING: Duration = Duration::from_secs(5);
/// A node that was relieved looks light. Filling it again soon would undo that.
const CRAMPED_FOR: Duration = Duration::from_secs(1800);
/// A node whose functions need more of its memory is given nothing for the sake of balance.
const NEARLY_FULL: f32 = 0.75;
/// A shard with more sockets than this, and that many times its node's median, holds a crowd.
const FEW_SOCKETS: u32 = 32;
const CROWD: u32 = 4;

#[derive(Default)]
pub(crate) struct Usages(BTreeMap<Incarnation, Reported>);

#[derive(Default)]
struct Reported {
    at: Tick,
    memory: f32,
    short_since: Option<Tick>,
    cramped_until: Tick,
    /// Until when its figure doesn't show the last move that was made for memory.
    stale_until: Tick,
    sockets: BTreeMap<ShardId, Sockets>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Sockets {
    pub count: u32,
    /// More than a few, and more than at the report before.
    pub are_joining: bool,
}

impl Usages {
    pub fn report(&mut self, now: Tick, node: Incarnation, usage: &Usage) {
        let reported = self.0.entry(node).or_default();
        let sockets = |&(shard, count): &(ShardId, u32)| {
            let before = reported.sockets.get(&shard).map_or(0, |sockets| sockets.count);
            (
                shard,
                Sockets { count, are_joining: count > FEW_SOCKETS.max(before.saturating_add(before / 50)) },
            )
        };
        reported.sockets = usage.sockets.iter().map(sockets).collect();
        (reported.at, reported.memory) = (now, usage.memory);
        reported.short_since = (usage.memory > 1.0).then(|| reported.short_since.unwrap_or(now));
        if reported.is_short() {
            reported.cramped_until = now + CRAMPED_FOR;
        }
    }

    pub fn forget(&mut self, node: Incarnation) {
        self.0.remove(&node);
    }

    /// Notes that shards are leaving or reaching the node for the sake of memory.
    pub fn outdate(&mut self, now: Tick, node: Incarnation) {
        self.0.entry(node).or_default().stale_until = now + MEMORY_LAG;
    }

    /// The share of its memory that the node's functions need, if its last report still tells.
    pub(super) fn memory(&self, node: Incarnation) -> Option<f32> {
        self.0
            .get(&node)
            .filter(|reported| reported.at >= reported.stale_until)
            .map(|reported| reported.memory)
    }

    pub(super) fn is_short(&self, node: Incarnation) -> bool {
        self.0.get(&node).is_some_and(Reported::is_short)
    }

    /// Whether the node has little memory to spare, or lately had none.
    pub(super) fn is_cramped(&self, node: Incarnation) -> bool {
        self.0
            .get(&node)
            .is_some_and(|it| it.memory > NEARLY_FULL || it.at < it.cramped_until.max(it.stale_until))
    }

    pub(super) fn sockets(&self, node: Incarnation, shard: ShardId) -> Sockets {
        self.0.get(&node).and_then(|reported| reported.sockets.get(&shard)).copied().unwrap_or_default()
    }

    /// The most sockets that a shard may have and still be moved for balance, off a node with this
    /// many shards. It is relative, so that a cluster whose every shard has many still balances.
    pub(super) fn socket_limit(&self, node: Incarnation, shards: u32) -> u32 {
        let sockets = self.0.get(&node).into_iter().flat_map(|reported| reported.sockets.values());
        let mut counts = Vec::from_iter(sockets.map(|sockets| sockets.count));
        counts.sort_by(|a, b| b.cmp(a));
        counts.get(shards as usize / 2).map_or(0, |median| median.saturating_mul(CROWD)).max(FEW_SOCKETS)
    }
}

impl Reported {
    fn is_short(&self) -> bool {
        self.short_since.is_some_and(|since| self.at - since >= LASTING)
    }
}
