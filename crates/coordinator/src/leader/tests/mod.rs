//! The core against scripted nodes, with no I/O. The simulation tests it with the real ones.

mod format;
mod health;
mod leases;
mod names;
mod placement;
mod replay;
mod slow_machines;

use std::{collections::BTreeMap, time::Duration};

use leasehold_control::{
    Node, Span, Standing,
    state::{Map, State},
    term::Term,
    wire::{Defect, Handover, Intent, Load, Renewal, Reply},
};
use leasehold_model::{
    Format, GroupId, Incarnation, ShardId, Slot, TenantId, Tick,
    catalog::{Edit, Tenant, Transaction},
};

use super::{Effect, Leader};

const STEP: Duration = Duration::from_millis(50);

#[derive(Clone)]
struct Actor {
    is_heard: bool,
    reads: Format,
    intent: Intent,
    stalled_since: Option<Tick>,
    log_crawls: bool,
    has_bad_disk: bool,
    defect: Option<Defect>,
    can_release: bool,
    has_stragglers: bool,
    unreachable: Vec<Incarnation>,
    inheriting: Vec<GroupId>,
}

struct World {
    leader: Leader,
    now: Tick,
    steps: u64,
    actors: BTreeMap<Incarnation, Actor>,
    joined: u64,
    loads: BTreeMap<ShardId, f32>,
    memory: BTreeMap<Incarnation, f32>,
    open: BTreeMap<GroupId, u32>,
    /// Without it, nodes measure nothing.
    traffic: Option<replay::Traffic>,
    /// How long an owner takes to release shards, and when each began.
    move_time: Duration,
    releasing_since: BTreeMap<Incarnation, Tick>,
    bucket_is_up: bool,
    resignations: u32,
}

impl World {
    fn new(nodes: usize) -> Self {
        let now = Tick(Duration::from_secs(1000));
        let leader = Leader::new(now, Term(1), State::default(), 0, &[]);
        let (actors, loads, memory) = Default::default();
        let mut world = Self {
            leader,
            now,
            steps: 0,
            actors,
            joined: 0,
            loads,
            memory,
            open: BTreeMap::new(),
            traffic: None,
            move_time: Duration::ZERO,
            releasing_since: BTreeMap::new(),
            bucket_is_up: true,
            resignations: 0,
        };
        world.join("a", nodes);
        world.run(0.5);
        world
    }

    fn with_tenants(nodes: usize, tenants: usize) -> Self {
        let mut world = Self::new(nodes);
        (0..tenants).for_each(|_| _ = world.add_tenant(None));
        world.run(10.0);
        world
    }

    /// With one tenant, which has shards on every node.
    fn split_over(nodes: usize) -> Self {
        let mut world = Self::new(nodes);
        world.leader.group_width = GroupId::SHARDS as usize;
        world.add_tenant(None);
        world.run(10.0);
        world
    }

    fn map(&self) -> &Map {
        &self.leader.state.map
    }

    fn node(&mut self, region: &str) -> Node {
        self.joined += 1;
        Node {
            incarnation: Incarnation(self.joined.to_be_bytes()),
            name: format!("node{}", self.joined),
            address: "unused".into(),
            region: region.into(),
            jurisdictions: Vec::new(),
            log_bucket: None,
            release: String::new(),
            reads: Format::NEWEST,
            knows_scribes: true,
            follows: false,
            standing: Standing::Serving,
        }
    }

    fn join(&mut self, region: &str, count: usize) -> Vec<Incarnation> {
        let nodes: Vec<_> = (0..count).map(|_| self.node(region)).collect();
        nodes.into_iter().map(|node| self.admit(node)).collect()
    }

    fn admit(&mut self, node: Node) -> Incarnation {
        let (incarnation, reads) = (node.incarnation, node.reads);
        assert!(matches!(self.leader.join(self.now, self.leader.term, node), Reply::Done));
        let (unreachable, inheriting) = Default::default();
        let actor = Actor {
            is_heard: true,
            reads,
            intent: Intent::Serve,
            stalled_since: None,
            log_crawls: false,
            has_bad_disk: false,
            defect: None,
            can_release: true,
            has_stragglers: false,
            unreachable,
            inheriting,
        };
        self.actors.insert(incarnation, actor);
        incarnation
    }

    fn add_tenant(&mut self, home: Option<&str>) -> GroupId {
        let group = self.leader.choose_group(self.now, home.map(Into::into)).unwrap();
        let number = self.leader.state.version.0;
        let id = TenantId(u128::from(number).to_be_bytes());
        let edits = vec![Edit::PutTenant(Tenant::new(id, format!("t{number}"), group))];
        self.leader.commit(self.now, number, Transaction { tenant: id, revision: 0, edits }).1.unwrap();
        group
    }

    /// The `index`th node to have joined.
    fn nth(index: u64) -> Incarnation {
        Incarnation((index + 1).to_be_bytes())
    }

    fn actor(&mut self, index: u64) -> &mut Actor {
        self.actors.get_mut(&Self::nth(index)).unwrap()
    }

    fn shards_of(&self, node: Incarnation) -> u32 {
        self.map().runs_of(node).map(|(span, _)| span.count()).sum()
    }

    fn owners(&self, group: GroupId) -> Vec<Incarnation> {
        let mut owners: Vec<_> =
            self.map().holdings.runs(Span::of_group(group)).filter_map(|run| run.1.owner).collect();
        owners.sort();
        owners.dedup();
        owners
    }

    fn take_over(&mut self) {
        let (Leader { term, state, resignations, group_width, .. }, silences) =
            (&self.leader, self.leader.silences(self.now));
        self.leader = Leader::new(self.now, term.next(), state.clone(), *resignations, &silences)
            .with_group_width(*group_width);
    }

    fn run(&mut self, seconds: f32) {
        for _ in 0..(seconds / STEP.as_secs_f32()).round() as u32 {
            self.now = self.now + STEP;
            self.steps += 1;
            if self.steps.is_multiple_of(10) {
                self.release();
                self.renew();
            }
            self.leader.tick(self.now);
            self.leader.take_batch();
            self.leader.take_effects().into_iter().for_each(|effect| self.carry_out(effect));
        }
    }

    fn renew(&mut self) {
        let mut loads = BTreeMap::<_, Load>::new();
        if let Some(traffic) = self.traffic.as_mut().filter(|_| self.steps.is_multiple_of(20)) {
            loads = traffic.reports(&self.leader.state.map);
        } else if self.steps.is_multiple_of(40) {
            loads.extend(self.actors.keys().map(|node| (Some(*node), Load::default())));
            for (span, holding) in self.map().runs() {
                let load = loads.entry(holding.owner).or_default();
                load.groups.insert(span.group(), 0.0);
                let open = self.open.get(&span.group()).map(|open| open * span.count() / GroupId::SHARDS);
                *load.open.entry(span.group()).or_default() += open.unwrap_or(0);
                load.usage.memory =
                    holding.owner.and_then(|owner| self.memory.get(&owner).copied()).unwrap_or(0.0);
                load.hot.extend(
                    self.loads
                        .range(span.first()..=span.shards().next_back().unwrap())
                        .map(|(shard, load)| (*shard, *load)),
                );
            }
        }
        // One that has only just come out of a silence doesn't say that it is well.
        let is_steady = |node| self.leader.leases.get(&node).is_some_and(|lease| !lease.is_suspect(self.now));
        let well = Vec::from_iter(
            self.actors.keys().copied().filter(|node| self.actors[node].is_heard && is_steady(*node)),
        );
        for (node, actor) in self.actors.iter_mut().filter(|(_, actor)| actor.is_heard) {
            let renewal = Renewal {
                number: self.steps,
                first_term: None,
                reads: actor.reads,
                needed_slots: Slot(0),
                owners_lengths: Default::default(),
                shared_lengths: Default::default(),
                checkpoint: None,
                node: *node,
                intent: actor.intent,
                applied: self.leader.state.version,
                log_lag_ms: actor.stalled_since.map_or(0, |since| (self.now - since).as_millis() as u64),
                log_crawls: actor.log_crawls,
                unreachable: actor.unreachable.clone(),
                reached: well
                    .iter()
                    .copied()
                    .filter(|peer| peer != node && !actor.unreachable.contains(peer))
                    .collect(),
                pauses: None,
                defect: actor.defect,
                bad_disk: actor.has_bad_disk,
                has_stragglers: actor.has_stragglers,
                load: loads.remove(&Some(*node)),
            };
            match self.leader.renew(self.now, renewal.clone()) {
                Reply::Granted(grant) => actor.inheriting = grant.inheriting,
                Reply::GiveUp => {
                    drop(self.leader.renew(self.now, Renewal { intent: Intent::Surrender, ..renewal }))
                }
                _ => actor.is_heard = false,
            }
        }
    }

    fn release(&mut self) {
        let leaving: Vec<_> = self.map().runs().filter(|(_, holding)| holding.leaving).collect();
        self.releasing_since
            .retain(|node, _| leaving.iter().any(|(_, holding)| holding.owner == Some(*node)));
        for (span, holding) in leaving {
            let owner = holding.owner.unwrap();
            let is_due = self.now >= *self.releasing_since.entry(owner).or_insert(self.now) + self.move_time;
            if is_due && self.actors[&owner].is_heard && self.actors[&owner].can_release {
                self.leader.released(self.now, owner, &Handover(vec![(span, holding.epoch, None)]));
            }
        }
    }

    fn carry_out(&mut self, effect: Effect) {
        match effect {
            Effect::Probe(bucket) => self.leader.probed(self.now, &bucket, self.bucket_is_up),
            Effect::Prepare(_) => {}
            Effect::Settle { node, held, .. } => {
                let runs = Span::gather_by(held).into_iter().map(|(span, epoch)| (span, epoch, None));
                self.leader.settled(self.now, node, &Handover(runs.collect()));
            }
            Effect::Survey(_) => unreachable!("these leaders have no doubts"),
            Effect::Resign => {
                self.resignations += 1;
                self.take_over();
            }
        }
    }
}
