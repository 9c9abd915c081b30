//! What each shard costs its owner, from the owners' reports. It is kept by shard, not by node, so
//! that a move shows in both nodes' totals at once and is not made twice.
//!
//! Nodes measure CPU by group. A group's is shared among its shards by their outputs.

use std::collections::BTreeMap;

use leasehold_control::{Span, state::Map, wire::Load};
use leasehold_model::{GroupId, Incarnation, ShardId, Tick, catalog::Catalog};

use super::{
    delays::Delays,
    demand::Demand,
    needs::{Needs, Reading},
};

/// How much a report of one second counts, so that a short burst is shrugged off.
const SMOOTHING: f32 = 0.2;
/// The part of an announced crowd that is expected at the shards that are busy beforehand. The rest is for new objects.
const AT_KNOWN_OBJECTS: f32 = 0.3;
/// A group with fewer outputs a second says little of where its crowd will go.
const TELLING_OUTPUTS: f32 = 100.0;
/// The CPU seconds that an output is taken to cost a node that measures none.
const OUTPUT_SECONDS: f32 = 0.000_5;
/// The most that one costs in the node's own process, where KV, R2 and queues run.
const NATIVE_OUTPUT_SECONDS: f32 = 0.000_1;

#[derive(Default)]
pub(crate) struct Weights {
    /// Only groups that have had any load.
    groups: BTreeMap<GroupId, GroupWeights>,
    /// The cores that each node uses for requests that enter at it, and for stateless processes, and when it last said.
    bases: BTreeMap<Incarnation, (f32, Tick)>,
    demand: Demand,
    pub(super) needs: Needs,
}

struct GroupWeights {
    shards: Vec<Weight>,
    /// How many processes host its objects on the node that reported last.
    processes: u32,
}

#[derive(Clone, Copy, Default)]
struct Weight {
    cpu: f32,
    /// By the last report alone, and with the requests that went unanswered or are about to come.
    need: f32,
    outputs: f32,
    open: f32,
}

impl Weights {
    /// A node's first report in a term is taken whole, as there is nothing yet to smooth.
    /// Returns whether it shows a surge that can't wait for the next round.
    pub fn report(&mut self, now: Tick, map: &Map, node: Incarnation, load: &Load, delays: &Delays) -> bool {
        let mut is_urgent = false;
        self.demand.report(now, node, &load.requests);
        let seconds = self.bases.get(&node).map(|(_, at)| (now - *at).as_secs_f32().min(1.0));
        let smoothing = seconds.map_or(1.0, |seconds| SMOOTHING * seconds);
        let smooth = |old: &mut f32, new: f32| *old += smoothing * (new - *old);
        let hot: BTreeMap<_, _> = load.hot.iter().copied().collect();
        let mut outputs = load.groups.clone();
        hot.iter().for_each(|(shard, rate)| *outputs.entry(shard.group()).or_default() += rate);
        let (base, cpus) = apportion(load, &outputs);
        let (known_base, at) = self.bases.entry(node).or_default();
        smooth(known_base, base);
        *at = now;
        for (group, rest) in load.groups.iter().filter(|(group, _)| map.homes.contains_key(*group)) {
            let (cpu, outputs) = (cpus[group], outputs[group]);
            let open = load.open.get(group).copied().unwrap_or(0) as f32;
            let processes = load.usage.measured.as_ref().and_then(|it| it.groups.get(group));
            let processes = processes.map_or(0, |it| it.processes);
            if cpu + open == 0.0 && processes == 0 && !self.groups.contains_key(group) {
                continue;
            }
            let (rise, has_queue) = (self.rise(*group), delays.has_queue(node, *group));
            let rise = if has_queue { self.demand.rise_with_queue(now, *group, rise) } else { rise };
            let new =
                || GroupWeights { shards: vec![Weight::default(); GroupId::SHARDS as usize], processes };
            let weights = self.groups.entry(*group).or_insert_with(new);
            weights.processes = processes;
            let shards = Vec::from_iter(owned(map, node, *group).flat_map(Span::shards));
            let count = shards.len() as f32;
            let others = shards.iter().filter(|shard| !hot.contains_key(shard)).count().max(1) as f32;
            let growth = self.demand.growth(*group, rise);
            // A quick report has counted few outputs, so its busiest shards are partly so by chance.
            let chance = TELLING_OUTPUTS / (TELLING_OUTPUTS + outputs * seconds.unwrap_or(1.0));
            let mut usual = 0.0;
            for shard in shards {
                let (weight, rate) = (&mut weights.shards[index(shard)], hot.get(&shard).copied());
                let rate = rate.unwrap_or(rest / others);
                let used = cpu * if outputs > 0.0 { rate / outputs } else { 1.0 / count };
                usual += weight.cpu;
                smooth(&mut weight.cpu, used);
                smooth(&mut weight.outputs, rate);
                (weight.need, weight.open) = ((used + chance * (cpu / count - used)) * growth, open / count);
            }
            if let Some(cores) = seconds.and(load.usage.measured.as_ref()).map(|it| it.cores) {
                let reading = Reading { usual: usual / cores, used: cpu / cores, growth, has_queue };
                is_urgent |= self.needs.report(now, node, *group, reading);
            }
        }
        is_urgent
    }

    /// A new leader takes what it has not been told of for average. Otherwise the groups of a node that died with the
    /// last leader would weigh nothing, and all go to the one heir that is least busy.
    pub fn presume_unreported(&mut self, map: &Map) {
        let is_reported =
            |owner: Option<Incarnation>| owner.is_some_and(|node| self.bases.contains_key(&node));
        let (known, unknown): (Vec<_>, Vec<_>) =
            map.runs().partition(|(_, holding)| is_reported(holding.owner));
        let mean = |of: &dyn Fn(Span) -> f32| {
            let shards: u32 = known.iter().map(|(span, _)| span.count()).sum();
            known.iter().map(|(span, _)| of(*span)).sum::<f32>() / shards.max(1) as f32
        };
        let cpu = mean(&|span| self.cpu_of(span));
        let processes = mean(&|span| (self.processes(span.group()) * span.count()) as f32).round() as u32;
        for (span, _) in unknown.iter().filter(|_| cpu > 0.0) {
            let shards = || vec![Weight { cpu, need: cpu, ..Weight::default() }; GroupId::SHARDS as usize];
            self.groups.entry(span.group()).or_insert_with(|| GroupWeights { shards: shards(), processes });
        }
    }

    /// Ends the surges that are over, and notes the sales that are near.
    pub fn look_ahead(&mut self, now: Tick, wall_ms: u64, catalog: &Catalog) {
        self.needs.look_ahead(now, wall_ms, catalog, &self.demand);
    }

    /// By how many times a group's requests are about to grow, unless it has said how many to expect.
    pub(super) fn rise(&self, group: GroupId) -> f32 {
        if self.needs.announced(group).is_some() { 1.0 } else { self.demand.rise(group) }
    }

    /// Notes that the group is being spread for its crowd.
    pub fn note_step(&mut self, now: Tick, group: GroupId) {
        self.needs.note_step(now, group, self.demand.asked(group));
    }

    pub(super) fn may_step(&self, now: Tick, group: GroupId) -> bool {
        self.needs.is_coming(group) || self.needs.may_step(now, group, self.demand.asked(group))
    }

    pub fn has_surge(&self) -> bool {
        self.needs.has_surge()
    }

    /// For each of a group's shards, the cores that it needs beyond its weight.
    pub(super) fn unmet(&self, now: Tick, group: GroupId) -> Vec<f32> {
        let idle = [Weight::default(); GroupId::SHARDS as usize];
        let shards = self.groups.get(&group).map_or(&idle[..], |group| &group.shards);
        let outputs = TELLING_OUTPUTS + shards.iter().map(|weight| weight.outputs).sum::<f32>();
        let (is_surging, announced) =
            (self.needs.is_surging(now, group), self.needs.announced(group).unwrap_or(0.0));
        let even = (1.0 - AT_KNOWN_OBJECTS * (1.0 - TELLING_OUTPUTS / outputs)) / shards.len() as f32;
        let unmet = |weight: &Weight| {
            let expected = announced * (even + AT_KNOWN_OBJECTS * weight.outputs / outputs);
            expected + if is_surging { weight.need - weight.cpu } else { 0.0 }
        };
        shards.iter().map(unmet).collect()
    }

    pub fn forget(&mut self, node: Incarnation) {
        self.bases.remove(&node);
        self.demand.forget(node);
    }

    pub fn base(&self, node: Incarnation) -> f32 {
        self.bases.get(&node).map_or(0.0, |(base, _)| *base)
    }

    /// In cores.
    pub fn cpu(&self, shard: ShardId) -> f32 {
        self.groups.get(&shard.group()).map_or(0.0, |group| group.shards[index(shard)].cpu)
    }

    pub fn cpu_of(&self, span: Span) -> f32 {
        self.sum(span, |weight| weight.cpu)
    }

    /// A second.
    pub fn outputs_of(&self, span: Span) -> f32 {
        self.sum(span, |weight| weight.outputs)
    }

    pub fn open_in(&self, span: Span) -> f32 {
        self.sum(span, |weight| weight.open)
    }

    pub fn processes(&self, group: GroupId) -> u32 {
        self.groups.get(&group).map_or(0, |group| group.processes)
    }

    fn sum(&self, span: Span, part: impl Fn(&Weight) -> f32) -> f32 {
        let Some(group) = self.groups.get(&span.group()) else { return 0.0 };
        group.shards[index(span.first())..][..span.count() as usize].iter().map(part).sum()
    }
}

/// Divides the cores that a node uses into those that would stay if all its groups left, and each group's.
fn apportion(load: &Load, outputs: &BTreeMap<GroupId, f32>) -> (f32, BTreeMap<GroupId, f32>) {
    let Some(measured) = &load.usage.measured else {
        return (0.0, outputs.iter().map(|(group, rate)| (*group, rate * OUTPUT_SECONDS)).collect());
    };
    // A process is put down to its tenant's group, even for its objects in a jurisdiction's.
    let all_outputs = outputs.values().sum::<f32>().max(1.0);
    let all_hosts: f32 = measured.groups.values().map(|group| group.cpu).sum();
    let restricted = outputs.iter().filter(|(group, _)| group.jurisdiction().is_some());
    let ordinary = 1.0 - restricted.map(|(_, rate)| rate).sum::<f32>() / all_outputs;
    let hosts = |group: &GroupId| match group.jurisdiction() {
        Some(_) => all_hosts * outputs[group] / all_outputs,
        None => ordinary * measured.groups.get(group).map_or(0.0, |group| group.cpu),
    };
    // The node's own work goes with that of its processes, and is taken to be no more than theirs.
    let claim = |group: &GroupId| hosts(group) + outputs[group] * NATIVE_OUTPUT_SECONDS;
    let claims = measured.stateless_cpu + outputs.keys().map(claim).sum::<f32>();
    let own_part = (measured.own_cpu / claims).min(1.0);
    let cpu = |group: &GroupId| (*group, hosts(group) + claim(group) * own_part);
    let cpus: BTreeMap<_, _> = outputs.keys().map(cpu).collect();
    let own_for_groups = outputs.keys().map(claim).sum::<f32>() * own_part;
    ((measured.own_cpu - own_for_groups).max(0.0) + measured.stateless_cpu, cpus)
}

fn owned(map: &Map, node: Incarnation, group: GroupId) -> impl Iterator<Item = Span> {
    let runs = map.holdings.runs(Span::of_group(group));
    runs.filter(move |(_, held)| held.owner == Some(node)).map(|(span, _)| span)
}

pub(super) fn index(shard: ShardId) -> usize {
    (shard.0 % GroupId::SHARDS) as usize
}
