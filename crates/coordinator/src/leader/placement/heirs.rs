//! Finds heirs for shards that must go somewhere: those of a new group, of a dead node, or of a
//! node that can't keep them. A group's go to one heir, unless it is hot or has too much to restore.

use std::collections::{BTreeMap, BTreeSet};

use leasehold_control::{Span, Standing};
use leasehold_model::{GroupId, Incarnation, ShardId};

use super::{
    Fleet, HOT, HOT_GROUP, Move, RESTORE_SECONDS, Reason, START_SECONDS,
    candidates::{Candidates, whereabouts},
    shards_of,
};

/// A dead node's open objects go to as many as this many others, which restore them side by side.
const HEIRS: usize = 8;
/// How many an heir restores in about a second.
const OBJECTS_AT_ONCE: f32 = 800.0;
/// The time in which an heir should have taken up what it is given.
pub(super) const TAKE_UP_SECONDS: f32 = 2.0;
/// A node with this many times its share of the shards is not preferred for having been told to expect a group.
/// Otherwise the first nodes back from an outage would keep every group.
const MOST_SHARE_IF_WARM: f32 = 1.5;
/// A drain that hands over less load than this at once, in cores, takes needlessly long.
const SMALLEST_BATCH: f32 = 0.1;
/// The part of a node's cores that each heir of a hot group is given work for.
pub(super) const PIECE: f32 = 0.25;

type Plan = Vec<(Span, Incarnation)>;
/// The nodes that have been told to expect each group.
pub(crate) type Warm = BTreeMap<GroupId, Vec<Incarnation>>;

impl Fleet<'_> {
    pub fn place_vacant(&mut self, warm: &Warm) -> Plan {
        let vacant = self.map.runs().filter(|(_, holding)| holding.owner.is_none());
        self.inherit(vacant.map(|run| run.0).collect(), warm)
    }

    /// What [`Self::place_vacant`] would say if these nodes' shards were vacant.
    pub fn heirs_of(&mut self, lost: &[Incarnation], warm: &Warm) -> Plan {
        let lost: BTreeSet<_> = lost.iter().collect();
        self.holders.values_mut().for_each(|holders| holders.retain(|node| !lost.contains(node)));
        let theirs =
            self.map.runs().filter(|(_, holding)| holding.owner.is_some_and(|node| lost.contains(&node)));
        self.inherit(theirs.map(|run| run.0).collect(), warm)
    }

    /// Calls are waiting for these shards, so a group is scattered if that has it answer sooner.
    fn inherit(&mut self, spans: Vec<Span>, warm: &Warm) -> Plan {
        let weights = self.weights;
        let open = |spans: &[Span]| spans.iter().map(|span| weights.open_in(*span)).sum::<f32>();
        let cpu = |spans: &[Span]| spans.iter().map(|span| weights.cpu_of(*span)).sum::<f32>();
        let all_open = open(&spans);
        let mut groups = BTreeMap::<GroupId, Vec<Span>>::new();
        spans.into_iter().for_each(|span| groups.entry(span.group()).or_default().push(span));
        let mut groups = Vec::from_iter(groups.into_iter().map(|(group, spans)| (cpu(&spans), group, spans)));
        groups.sort_by(|a, b| b.0.total_cmp(&a.0));
        let (mut plan, mut candidates) = (Vec::new(), Candidates::default());
        for (_, group, spans) in groups {
            let warm = warm.get(&group).map_or(&[][..], Vec::as_slice);
            let pool = candidates.next(self, group, warm);
            let each = OBJECTS_AT_ONCE.max(all_open / pool.len().clamp(1, HEIRS) as f32);
            let parts = (open(&spans) / each).round() as usize;
            plan.extend(self.choose_heirs(group, &spans, pool, parts, |node| warm.contains(&node)));
        }
        plan
    }

    /// The next batch from each node that is draining, is sidelined, or holds a group outside its
    /// home region. A shard with no heir is released all the same, if its owner is about to stop.
    pub fn evacuate(&mut self) {
        let (mut candidates, mut places) = (Candidates::default(), BTreeMap::new());
        for node in self.map.live_nodes() {
            let (donor, is_sidelined) = (node.incarnation, node.standing == Standing::Sidelined);
            let tally = &self.tallies[&donor];
            if tally.is_releasing && !is_sidelined {
                continue;
            }
            let must_go = |group: &GroupId| {
                let (belongs, has_place) = places.entry(whereabouts(self.map, *group)).or_insert_with(|| {
                    let belongs = self.belongs(*group);
                    let has_place = self.fit.iter().any(|other| belongs(other));
                    (belongs, has_place)
                });
                node.standing != Standing::Serving || (*has_place && !belongs(node))
            };
            let mut groups = Vec::from_iter(tally.groups.keys().copied().filter(must_go));
            groups.sort_by(|a, b| tally.groups[b].cpu.total_cmp(&tally.groups[a].cpu));
            // A batch is small enough that held calls wait briefly, and that no heir has much to start.
            let mut budget = (tally.cpu / 4.0).max(SMALLEST_BATCH);
            for group in groups {
                let (spans, cpu) = (self.share(donor, group).movable.clone(), self.share(donor, group).cpu);
                let mut moves = BTreeMap::<_, Vec<Span>>::new();
                let pool = candidates.next(self, group, &[]);
                if spans.is_empty() || (pool.is_empty() && node.standing != Standing::Draining) {
                    continue;
                }
                let is_urgent = self.is_swamped(donor, group);
                self.debit(donor, group, &spans);
                if pool.is_empty() {
                    moves.insert(None, spans);
                } else {
                    let plan = self.choose_heirs(group, &spans, pool, 1, |_| false);
                    plan.into_iter().for_each(|(span, heir)| moves.entry(Some(heir)).or_default().push(span));
                }
                let is_occupied = |heir: &Incarnation| self.tallies[heir].arriving > TAKE_UP_SECONDS / 2.0;
                budget = if moves.keys().flatten().any(is_occupied) { 0.0 } else { budget - cpu };
                self.tally(donor).is_releasing = true;
                let to_move =
                    |(heir, spans)| Move { reason: Reason::Evacuate, group, donor, heir, spans, is_urgent };
                self.moves.extend(moves.into_iter().map(to_move));
                if budget <= 0.0 && !is_sidelined {
                    break;
                }
            }
        }
    }

    /// Deals shards of one group, which are on no tally, to at least `parts` nodes of the pool.
    fn choose_heirs(
        &mut self,
        group: GroupId,
        spans: &[Span],
        mut pool: Vec<Incarnation>,
        parts: usize,
        is_warm: impl Fn(Incarnation) -> bool,
    ) -> Plan {
        let shards: Vec<ShardId> = shards_of(spans).collect();
        let needs = Vec::from_iter(shards.iter().map(|shard| self.need(*shard)));
        let cpu: f32 = needs.iter().sum();
        let Some(most_cores) = pool.iter().map(|node| self.tallies[node].cores).reduce(f32::max) else {
            return Plan::new();
        };
        let holders = self.holders(group).to_vec();
        let width = self.group_width.min(pool.len());
        let missing = width.saturating_sub(holders.iter().filter(|node| pool.contains(node)).count());
        let sharers = if self.group_width > 1 && missing == 0 { width } else { missing };
        // One hot object is no better off for having its neighbours scattered.
        let divisible = cpu - needs.iter().copied().fold(0.0, f32::max);
        let pieces =
            (cpu / (PIECE * most_cores)).ceil().min(1.0 + (divisible / (PIECE * most_cores)).round());
        let for_cpu = if cpu / most_cores > HOT_GROUP { pieces as usize } else { 1 };
        let prompt = pool.iter().filter(|node| !self.delayed.contains(node)).count();
        let parts = parts.max(for_cpu).min(if prompt > 0 { prompt } else { pool.len() });
        let parts = parts.max(sharers).clamp(1, pool.len().min(shards.len()));

        let share =
            (self.map.homes.len() as u32 * GroupId::SHARDS) as f32 / self.fit.len().max(pool.len()) as f32;
        let is_warm = |node| is_warm(node) && self.tallies[&node].shards as f32 <= MOST_SHARE_IF_WARM * share;
        let rank = |node: &Incarnation| {
            let (tally, cpu) = (&self.tallies[node], cpu / parts as f32);
            let is_holder = holders.contains(node);
            // A group that is too narrow needs new nodes, and any other is best kept to those that it has.
            let is_unwanted = if missing > 0 { is_holder } else { !is_holder };
            let strains = (self.usages.is_cramped(*node), self.delayed.contains(node));
            let needs = (missing > 0 && is_holder, strains, tally.needed_with(cpu) > HOT);
            let wait = tally.arriving / tally.cores / TAKE_UP_SECONDS;
            let crowding = tally.crowding(cpu, (shards.len() / parts) as u32) + wait;
            // With no room, a warm node or a holder is no better than any other.
            (needs, !needs.2 && is_unwanted, !is_warm(*node), (crowding * 1e4) as u64)
        };
        pool.sort_by_cached_key(rank);

        let mut plan = Plan::new();
        let sizes = if for_cpu > 1 { needs } else { vec![1.0; shards.len()] };
        for (piece, heir) in cut(&shards, &sizes, parts).into_iter().zip(pool) {
            let starts = if holders.contains(&heir) { 0 } else { self.weights.processes(group) };
            let mut work = starts as f32 * START_SECONDS;
            for span in Span::gather(piece.iter().copied()) {
                work += self.weights.open_in(span) * RESTORE_SECONDS;
                self.credit(heir, span);
                plan.push((span, heir));
            }
            self.tally(heir).arriving += work;
            self.tally(heir).is_receiving = true;
        }
        plan
    }
}

/// Cuts shards into runs of about equal size. There are at least as many shards as parts.
pub(super) fn cut<'a>(mut shards: &'a [ShardId], mut sizes: &[f32], parts: usize) -> Vec<&'a [ShardId]> {
    let piece = |left: usize| {
        let (fair, mut sum) = (sizes.iter().sum::<f32>() / left as f32, 0.0);
        let fitting = sizes.iter().take_while(|size| {
            sum += **size;
            sum <= fair || left == 1
        });
        let count = fitting.count().clamp(1, sizes.len() + 1 - left);
        sizes = &sizes[count..];
        shards.split_off(..count).expect("each shard has a size")
    };
    (1..=parts).rev().map(piece).collect()
}
