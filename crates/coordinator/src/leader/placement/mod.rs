//! Says which node should own which shards. It only proposes: every plan is safe to ignore.
//!
//! A group that is whole on one node runs each function in one process, at about half the CPU of a
//! split one. So the unit that moves is all that a node has of a group, and a group is split only
//! while it is too much for one node.
//!
//! Shards leave a node on which work *waits*, and nodes are not evened out for its own sake. A group that has a crowd
//! is spread at once, by the CPU that it *needs*.

mod balance;
mod candidates;
mod delays;
mod demand;
mod fill;
mod gather;
mod heirs;
mod needs;
mod relief;
mod shed;
mod split;
mod usage;
mod weights;

use std::collections::{BTreeMap, BTreeSet};

use leasehold_control::{Node, Span, Standing, state::Map};
use leasehold_model::{GroupId, Incarnation, ShardId, Tick};

pub(super) use self::{balance::Balancer, delays::Delays, heirs::Warm, usage::Usages, weights::Weights};

// Shares of the cores that the kernel and other programs leave a node.
/// Under this a node is at ease, however little its neighbours do. A move resets objects and
/// starts processes, so it needs a better reason than symmetry.
const BUSY: f32 = 0.5;
/// Over this its delay passes the target, and its slowest requests suffer.
const HOT: f32 = 0.7;
/// No move for balance takes a node past this.
const FULL: f32 = 0.85;
/// The least by which a move must lighten the busier of its two nodes.
const GAIN: f32 = 0.03;

/// A group that needs more of a node is hot, and never moves whole: one heir would meet its whole backlog with cold processes.
const HOT_GROUP: f32 = 0.35;

/// A shard that needs this many cores has one hot object, which can use no more than a thread.
const THREAD: f32 = 1.0;

/// What a move costs the heir in CPU seconds, for each process and each open object.
const START_SECONDS: f32 = 0.04;
const RESTORE_SECONDS: f32 = 0.005;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Reason {
    /// The owner is leaving, is in trouble, or is outside the group's home region.
    Evacuate,
    Relieve,
    Shed,
    Split,
    Fill,
    Gather,
}

pub(super) struct Move {
    pub reason: Reason,
    pub group: GroupId,
    pub donor: Incarnation,
    /// `None` if the owner is about to stop, and no node may take them.
    pub heir: Option<Incarnation>,
    pub spans: Vec<Span>,
    /// The donor is asked for more than it can do.
    pub is_urgent: bool,
}

/// What a node will own once the moves that are under way are done.
#[derive(Default)]
struct Tally {
    cores: f32,
    /// The cores that it would keep busy with no shards.
    base: f32,
    /// The cores that its shards keep busy.
    cpu: f32,
    /// Those that they need beyond that.
    unmet: f32,
    shards: u32,
    groups: BTreeMap<GroupId, Share>,
    /// Shards are leaving it. A node hands over one batch at a time.
    is_releasing: bool,
    is_receiving: bool,
    /// The CPU seconds that it needs to take up what this plan gives it.
    arriving: f32,
}

/// A node's part of one group.
#[derive(Default)]
struct Share {
    cpu: f32,
    unmet: f32,
    shards: u32,
    /// Those that it owns now, and that are not recalled.
    movable: Vec<Span>,
}

impl Share {
    fn need(&self) -> f32 {
        self.cpu + self.unmet
    }
}

impl Tally {
    /// The share of its cores that it needs.
    fn needed(&self) -> f32 {
        self.needed_with(0.0)
    }

    fn needed_with(&self, cpu: f32) -> f32 {
        self.busy_with(self.unmet + cpu)
    }

    fn busy(&self) -> f32 {
        self.busy_with(0.0)
    }

    /// The share of its cores that it would use with this many more kept busy.
    fn busy_with(&self, cpu: f32) -> f32 {
        (self.base + self.cpu + cpu) / self.cores
    }

    /// Ranks nodes for a group that must go somewhere. While they are at ease it goes mostly by the
    /// count of groups, since a quiet group needs memory now and may need CPU later.
    fn crowding(&self, cpu: f32, shards: u32) -> f32 {
        const IDLE_GROUP: f32 = 0.03;
        let (cpu, groups) = (cpu + self.unmet, (self.shards + shards) as f32 / GroupId::SHARDS as f32);
        (self.cpu + cpu) / self.cores + IDLE_GROUP * groups + (self.busy_with(cpu) - BUSY).max(0.0)
    }
}

/// A region's nodes, taken together.
#[derive(Default)]
struct Region {
    /// The share of its cores that each fit node would use, were all equal.
    level: f32,
    /// The delay past which a node lags.
    bar: f32,
    shards: f32,
    nodes: f32,
}

impl Region {
    /// The same for the delay that a node's load foretells.
    fn bar_for_load(&self) -> f32 {
        delays::bar_beside(delays::delay_at(self.level))
    }
}

/// What the leader knows of load, and how it was told to place.
#[derive(Clone, Copy)]
pub(super) struct Facts<'a> {
    pub now: Tick,
    pub map: &'a Map,
    pub weights: &'a Weights,
    pub usages: &'a Usages,
    pub delays: &'a Delays,
    /// The fewest nodes that each group is kept on.
    pub group_width: usize,
}

/// A working copy of who owns what, which each proposal updates.
pub(super) struct Fleet<'a> {
    now: Tick,
    map: &'a Map,
    weights: &'a Weights,
    usages: &'a Usages,
    delays: &'a Delays,
    group_width: usize,
    tallies: BTreeMap<Incarnation, Tally>,
    /// The nodes that have a share of each group.
    holders: BTreeMap<GroupId, Vec<Incarnation>>,
    /// For each group that has a crowd or expects one, the cores that each shard needs beyond its weight.
    unmet: BTreeMap<GroupId, Vec<f32>>,
    /// The nodes that may be given shards.
    fit: Vec<&'a Node>,
    /// Those that are given shards only if no other may take them.
    last_resorts: Vec<&'a Node>,
    /// Work waits on them, though they may look idle. They get shards only if no better node may take them.
    delayed: BTreeSet<Incarnation>,
    /// Their peers may turn out not to reach them.
    unreached: BTreeSet<Incarnation>,
    /// The nodes whose logs no other may read.
    irreplaceable: Vec<Incarnation>,
    /// The regions that have a node.
    regions: BTreeMap<&'a String, Region>,
    pub moves: Vec<Move>,
}

impl<'a> Fleet<'a> {
    pub fn new(
        Facts { now, map, weights, usages, delays, group_width }: Facts<'a>,
        is_fit: impl Fn(Incarnation) -> bool,
        is_last_resort: impl Fn(Incarnation) -> bool,
        unreached: BTreeSet<Incarnation>,
    ) -> Self {
        let fit = map.nodes.values().map(|node| &**node);
        let fit = fit.filter(|node| node.standing == Standing::Serving && is_fit(node.incarnation));
        let (last_resorts, fit) = fit.partition(|node| is_last_resort(node.incarnation));
        let usual_cores = usages.usual_cores();
        let tally = |node: &Incarnation| {
            let cores = usages.cores(*node).unwrap_or(usual_cores);
            (*node, Tally { cores, base: weights.base(*node), ..Tally::default() })
        };
        let (tallies, holders, moves) = (map.nodes.keys().map(tally).collect(), BTreeMap::new(), Vec::new());
        let live = map.live_nodes().map(|node| node.incarnation);
        let irreplaceable = live.filter(|node| !map.is_replaceable(*node)).collect();
        let mut fleet = Self {
            delayed: BTreeSet::new(),
            now,
            map,
            weights,
            usages,
            delays,
            group_width,
            tallies,
            holders,
            unmet: BTreeMap::new(),
            fit,
            last_resorts,
            unreached,
            irreplaceable,
            regions: map.nodes.values().map(|node| (&node.region, Region::default())).collect(),
            moves,
        };
        for (span, holding) in map.runs() {
            let Some(owner) = holding.owner else { continue };
            if holding.leaving {
                fleet.tally(owner).is_releasing = true;
                if let Some(heir) = holding.heir.filter(|heir| map.is_live(*heir)) {
                    fleet.credit(heir, span);
                    fleet.tally(heir).is_receiving = true;
                }
            } else {
                fleet.credit(owner, span).movable.push(span);
            }
        }
        fleet.sum_up_regions();
        BTreeSet::from_iter(weights.needs.crowded(now)).into_iter().for_each(|group| fleet.add_need(group));
        fleet
    }

    fn sum_up_regions(&mut self) {
        for (name, region) in &mut self.regions {
            let serving = self.map.serving_nodes().filter(|node| node.region == **name);
            let serving = Vec::from_iter(serving.map(|node| node.incarnation));
            let fit = self.fit.iter().filter(|node| node.region == **name);
            let tallies = fit.map(|node| &self.tallies[&node.incarnation]);
            let (used, cores) =
                tallies.fold((0.0, 0.0), |sum, it| (sum.0 + it.base + it.cpu, sum.1 + it.cores));
            *region = Region {
                level: used / f32::max(cores, 1.0),
                bar: self.delays.bar(&serving),
                shards: serving.iter().map(|node| self.tallies[node].shards).sum::<u32>().max(1) as f32,
                nodes: serving.len().max(1) as f32,
            };
            self.delayed.extend(self.delays.delayed(&serving));
        }
    }

    fn region_of(&self, node: Incarnation) -> &Region {
        &self.regions[&self.map.nodes[&node].region]
    }

    /// A need counts only as far as the region has room for it. Past that nothing is gained by moving,
    /// and a flood's figures would drown all others.
    fn add_need(&mut self, group: GroupId) {
        let room = |tally: &Tally| (FULL - tally.busy()).max(0.0) * tally.cores;
        let room: f32 = self.pool(group).iter().map(|node| room(&self.tallies[node])).sum();
        let mut unmet = self.weights.unmet(self.now, group);
        let all: f32 = unmet.iter().sum();
        for (shard, cores) in group.shards().zip(&mut unmet) {
            let most = (THREAD - self.weights.cpu(shard)).max(0.0);
            *cores = most.min(if all > room { *cores * room / all } else { *cores });
        }
        self.unmet.insert(group, unmet);
        for (span, holding) in self.map.holdings.runs(Span::of_group(group)) {
            let heir = holding.heir.filter(|heir| self.map.is_live(*heir));
            if let Some(node) = if holding.leaving { heir } else { holding.owner } {
                let unmet = self.unmet_of(span);
                self.tally(node).unmet += unmet;
                self.tally(node).groups.entry(group).or_default().unmet += unmet;
            }
        }
    }

    fn unmet_of(&self, span: Span) -> f32 {
        let of_span =
            |all: &Vec<f32>| all[weights::index(span.first())..][..span.count() as usize].iter().sum();
        self.unmet.get(&span.group()).map_or(0.0, of_span)
    }

    /// In cores.
    fn need(&self, shard: ShardId) -> f32 {
        self.weights.cpu(shard) + self.unmet.get(&shard.group()).map_or(0.0, |all| all[weights::index(shard)])
    }

    fn is_hot(&self, node: Incarnation, group: GroupId) -> bool {
        self.share(node, group).need() / self.tallies[&node].cores > HOT_GROUP
    }

    fn is_swamped(&self, node: Incarnation, group: GroupId) -> bool {
        self.weights.needs.is_surging(self.now, group)
            && self.is_hot(node, group)
            && self.tallies[&node].needed() > FULL
    }

    fn tally(&mut self, node: Incarnation) -> &mut Tally {
        self.tallies.get_mut(&node).expect("a node that owns shards is in the map")
    }

    fn share(&self, node: Incarnation, group: GroupId) -> &Share {
        const NONE: &Share = &Share { cpu: 0.0, unmet: 0.0, shards: 0, movable: Vec::new() };
        self.tallies[&node].groups.get(&group).unwrap_or(NONE)
    }

    fn holders(&self, group: GroupId) -> &[Incarnation] {
        self.holders.get(&group).map_or(&[], Vec::as_slice)
    }

    fn credit(&mut self, node: Incarnation, span: Span) -> &mut Share {
        if !self.runs_group(node, span.group()) {
            self.holders.entry(span.group()).or_default().push(node);
        }
        let (cpu, unmet) = (self.weights.cpu_of(span), self.unmet_of(span));
        let tally = self.tally(node);
        tally.cpu += cpu;
        tally.unmet += unmet;
        tally.shards += span.count();
        let share = tally.groups.entry(span.group()).or_default();
        share.cpu += cpu;
        share.unmet += unmet;
        share.shards += span.count();
        share
    }

    /// Takes some of a node's movable shards of one group off its tally.
    fn debit(&mut self, node: Incarnation, group: GroupId, spans: &[Span]) {
        let cpu: f32 = spans.iter().map(|span| self.weights.cpu_of(*span)).sum();
        let unmet: f32 = spans.iter().map(|span| self.unmet_of(*span)).sum();
        let going = BTreeSet::from_iter(shards_of(spans));
        let tally = self.tally(node);
        let share = tally.groups.get_mut(&group).expect("the node has these shards");
        share.movable = Span::gather(shards_of(&share.movable).filter(|shard| !going.contains(shard)));
        (share.cpu, share.shards) = (share.cpu - cpu, share.shards - going.len() as u32);
        (tally.cpu, tally.shards) = (tally.cpu - cpu, tally.shards - going.len() as u32);
        (share.unmet, tally.unmet) = (share.unmet - unmet, tally.unmet - unmet);
        if share.shards == 0 {
            tally.groups.remove(&group);
            self.holders.entry(group).or_default().retain(|holder| *holder != node);
        }
    }

    /// Proposes that some shards of one group move.
    fn give(&mut self, reason: Reason, donor: Incarnation, heir: Incarnation, mut shards: Vec<ShardId>) {
        let Some(group) = shards.first().map(|shard| shard.group()) else { return };
        shards.sort();
        let work = self.work(donor, group, shards.len(), heir);
        let (spans, is_urgent) = (Span::gather(shards), self.is_swamped(donor, group));
        self.debit(donor, group, &spans);
        spans.iter().for_each(|span| _ = self.credit(heir, *span));
        self.tally(heir).arriving += work;
        self.tally(heir).is_receiving = true;
        self.tally(donor).is_releasing = true;
        self.moves.push(Move { reason, group, donor, heir: Some(heir), spans, is_urgent });
    }

    fn give_share(&mut self, reason: Reason, donor: Incarnation, heir: Incarnation, group: GroupId) {
        self.give(reason, donor, heir, shards_of(&self.share(donor, group).movable).collect());
    }

    /// The CPU seconds that an heir needs to take up this many of a donor's shards of a group.
    fn work(&self, donor: Incarnation, group: GroupId, shards: usize, heir: Incarnation) -> f32 {
        let starts = if self.runs_group(heir, group) { 0 } else { self.weights.processes(group) };
        let part = shards as f32 / self.share(donor, group).shards.max(1) as f32;
        let open = self.share(donor, group).movable.iter().map(|span| self.weights.open_in(*span));
        starts as f32 * START_SECONDS + part * open.sum::<f32>() * RESTORE_SECONDS
    }

    /// Whether no move involves the node, and its reports show what the last one did.
    fn is_still(&self, node: Incarnation) -> bool {
        let tally = &self.tallies[&node];
        !tally.is_releasing && !tally.is_receiving && !self.usages.is_resting(self.now, node)
    }

    /// Whether it is short of memory or of time, and so takes no shards that could stay where they are.
    fn is_strained(&self, node: Incarnation) -> bool {
        self.usages.is_cramped(node) || self.delayed.contains(&node)
    }

    /// The nodes that a group's shards may go to now, when they don't have to go anywhere.
    fn takers(&self, group: GroupId) -> Vec<Incarnation> {
        let mut takers = self.allowed(group, &self.fit, false);
        takers.retain(|node| self.is_still(*node) && !self.is_strained(*node));
        takers
    }

    fn movable(&self, node: Incarnation, group: GroupId) -> Vec<ShardId> {
        shards_of(&self.share(node, group).movable).collect()
    }

    fn runs_group(&self, node: Incarnation, group: GroupId) -> bool {
        self.share(node, group).shards > 0
    }

    /// The nodes that a group's shards may go to. A home region gives way when it has no fit
    /// node. A jurisdiction never does. An unreached newcomer is taken only if it has no equal.
    fn pool(&self, group: GroupId) -> Vec<Incarnation> {
        let choices =
            [(&self.fit, false), (&self.fit, true), (&self.last_resorts, false), (&self.last_resorts, true)];
        let mut pools = choices.into_iter().map(|(nodes, anywhere)| self.allowed(group, nodes, anywhere));
        let mut pool = pools.find(|pool| !pool.is_empty()).unwrap_or_default();
        if pool.iter().any(|node| !self.unreached.contains(node)) {
            pool.retain(|node| !self.unreached.contains(node));
        }
        pool
    }

    fn allowed(&self, group: GroupId, nodes: &[&Node], anywhere: bool) -> Vec<Incarnation> {
        let belongs = self.belongs(group);
        let is_allowed = |node: &Node| if anywhere { may_hold(node, group) } else { belongs(node) };
        nodes.iter().filter(|node| is_allowed(node)).map(|node| node.incarnation).collect()
    }

    /// A group whose home region has no node at all, as when that was renamed, belongs anywhere.
    ///
    /// If a node is lost whose log nobody else may read, all its shards wait for another like it. So it
    /// holds only the groups that no other node in their place could.
    fn belongs(&self, group: GroupId) -> impl Fn(&Node) -> bool + use<'a> {
        let home = self.map.homes.get(&group).filter(|home| self.regions.contains_key(home));
        let is_in_place = move |node: &Node| match group.jurisdiction() {
            Some(_) => may_hold(node, group),
            None => home.is_none_or(|home| *home == node.region),
        };
        let is_safer = |node: &Node| !self.irreplaceable.contains(&node.incarnation) && is_in_place(node);
        let has_choice = self.map.serving_nodes().any(|node| is_safer(node));
        let kept_clear = if has_choice { self.irreplaceable.clone() } else { Vec::new() };
        move |node| is_in_place(node) && !kept_clear.contains(&node.incarnation)
    }
}

fn may_hold(node: &Node, group: GroupId) -> bool {
    group.jurisdiction().is_none_or(|jurisdiction| node.jurisdictions.contains(&jurisdiction))
}

fn shards_of(spans: &[Span]) -> impl Iterator<Item = ShardId> {
    spans.iter().flat_map(|span| span.shards())
}

/// The item with the lowest score.
fn least<T>(items: impl IntoIterator<Item = T>, score: impl Fn(&T) -> f32) -> Option<T> {
    let scored = items.into_iter().map(|item| (score(&item), item));
    scored.min_by(|a, b| a.0.total_cmp(&b.0)).map(|(_, item)| item)
}
