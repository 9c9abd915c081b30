//! Says which node should own which shards. It only proposes: every plan is safe to ignore.
//!
//! Two aims pull against each other. Nodes should carry equal weight, and a group should be on few
//! nodes, because each of them must run the group's functions.

mod balance;
mod heirs;
mod relief;
mod usage;
mod weights;

use std::collections::BTreeMap;

use leasehold_model::{GroupId, Incarnation, ShardId};

pub(super) use self::{balance::Balancer, relief::Relief, usage::Usages, weights::Weights};
use crate::{Node, Span, Standing, state::Map};

/// What a node will own once the moves that are under way are done.
#[derive(Default)]
struct Tally {
    weight: f32,
    shards: u32,
    groups: BTreeMap<GroupId, Share>,
    /// Shards are leaving it. A node hands over one batch at a time.
    is_releasing: bool,
}

/// A node's part of one group.
#[derive(Default)]
struct Share {
    weight: f32,
    shards: u32,
    /// Those that it owns now, and that are not recalled.
    movable: Vec<Span>,
}

/// A working copy of who owns what, which each proposal updates.
pub(super) struct Fleet<'a> {
    map: &'a Map,
    weights: &'a Weights,
    usages: &'a Usages,
    tallies: BTreeMap<Incarnation, Tally>,
    /// The nodes that may be given shards.
    fit: Vec<&'a Node>,
    /// Those that are given shards only if no other may take them.
    last_resorts: Vec<&'a Node>,
}

impl<'a> Fleet<'a> {
    pub fn new(
        map: &'a Map,
        weights: &'a Weights,
        usages: &'a Usages,
        is_fit: impl Fn(Incarnation) -> bool,
        is_last_resort: impl Fn(Incarnation) -> bool,
    ) -> Self {
        let fit = map.nodes.values().map(|node| &**node);
        let fit = fit.filter(|node| node.standing == Standing::Serving && is_fit(node.incarnation));
        let (last_resorts, fit) = fit.partition(|node| is_last_resort(node.incarnation));
        let tallies = map.nodes.keys().map(|node| (*node, Tally::default())).collect();
        let mut fleet = Self { map, weights, usages, tallies, fit, last_resorts };
        for (span, holding) in map.runs() {
            let Some(owner) = holding.owner else { continue };
            if holding.leaving {
                fleet.tally(owner).is_releasing = true;
                if let Some(heir) = holding.heir.filter(|heir| map.is_live(*heir)) {
                    fleet.credit(heir, span);
                }
            } else {
                fleet.credit(owner, span).movable.push(span);
            }
        }
        fleet
    }

    fn tally(&mut self, node: Incarnation) -> &mut Tally {
        self.tallies.get_mut(&node).expect("a node that owns shards is in the map")
    }

    fn credit(&mut self, node: Incarnation, span: Span) -> &mut Share {
        let weight = self.weights.of(span);
        let tally = self.tally(node);
        tally.weight += weight;
        tally.shards += span.count();
        let share = tally.groups.entry(span.group()).or_default();
        share.weight += weight;
        share.shards += span.count();
        share
    }

    /// A node's shards, from those with the fewest sockets. It goes by order of magnitude, so that
    /// neighbours still move together.
    fn easiest_first(&self, node: Incarnation, spans: &[Span]) -> Vec<ShardId> {
        let mut shards = Vec::from_iter(spans.iter().flat_map(|span| span.shards()));
        shards.sort_by_key(|shard| self.usages.sockets(node, *shard).count.checked_ilog10());
        shards
    }

    fn runs_group(&self, node: Incarnation, group: GroupId) -> bool {
        self.tallies[&node].groups.get(&group).is_some_and(|share| share.shards > 0)
    }

    /// The nodes that a group's shards may go to. A home region gives way when it has no fit
    /// node. A jurisdiction never does.
    fn pool(&self, group: GroupId) -> Vec<Incarnation> {
        let among = |(nodes, anywhere): (&Vec<&Node>, bool)| {
            let allowed = nodes.iter().filter(|node| anywhere || self.belongs(group, node));
            Vec::from_iter(allowed.map(|node| node.incarnation))
        };
        let may_leave = group.jurisdiction().is_none();
        let choices = [(&self.fit, false), (&self.fit, may_leave), (&self.last_resorts, may_leave)];
        choices.into_iter().map(among).find(|pool| !pool.is_empty()).unwrap_or_default()
    }

    fn belongs(&self, group: GroupId, node: &Node) -> bool {
        match group.jurisdiction() {
            Some(jurisdiction) => node.jurisdictions.contains(&jurisdiction),
            None => self.map.homes.get(&group) == Some(&node.region),
        }
    }
}
