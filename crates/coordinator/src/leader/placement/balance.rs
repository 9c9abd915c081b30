//! Decides when a node has waited long enough for relief. [`shed`](super::shed) says what then moves.
//!
//! A node runs up a *debt* while its delay is over its region's bar, and is relieved when that passes the region's
//! *patience*. So a great delay is acted on in a second, and a slight one only if it lasts. Patience grows with
//! what has lately been moved. That bounds the moves however slowness wanders, and keeps them for the lasting cases.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use leasehold_model::{GroupId, Incarnation, Tick};

use super::{
    Fleet, Region,
    delays::{TOLERATED, delay_at},
    gather::Gathering,
};

/// The seconds for which a node may have twice the bar's delay, in a region where nothing has moved.
const PATIENCE: f32 = 1.0;
/// Patience has doubled once a region has lately shed two nodes' shards, and this part of all. It grows with the square.
const RESTLESS: f32 = 0.03;
const LATELY: Duration = Duration::from_secs(60);
/// Debt grows by no more than this a second, so that one bad moment is not enough.
const STEEPEST: f32 = 4.0;
/// In one plan. Each of their groups is weighed against every node.
const MOST_DONORS: usize = 32;

#[derive(Default)]
pub(crate) struct Balancer {
    /// Between nodes on the same cores, a move would reset objects and gain nothing.
    pub shares_cores: bool,
    debts: BTreeMap<(Incarnation, Cause), Debt>,
    /// The shards that each region has lately shed, as of the last plan.
    shed: BTreeMap<String, f32>,
    planned_at: Tick,
    /// Nodes with too few shards, such as new ones.
    filling: BTreeSet<Incarnation>,
    gathering: Gathering,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Cause {
    /// Its load is bound to make work wait. That holds for a node that tells no delay too.
    Load,
    /// Work does wait for its cores.
    Cores,
    /// Calls wait for one of this group's processes.
    Process(GroupId),
}

struct Debt {
    seconds: f32,
    at: Tick,
}

impl Balancer {
    /// Returns the nodes that have been found to lag.
    pub fn plan(&mut self, fleet: &mut Fleet) -> Vec<Incarnation> {
        fleet.relieve();
        let lagging = if self.shares_cores { Vec::new() } else { self.shed(fleet) };
        fleet.widen();
        self.filling = fleet.fill(&self.filling);
        self.gathering.plan(fleet);
        lagging
    }

    fn shed(&mut self, fleet: &mut Fleet) -> Vec<Incarnation> {
        let passed = fleet.now - std::mem::replace(&mut self.planned_at, fleet.now);
        self.shed.values_mut().for_each(|shards| *shards *= (-passed.div_duration_f32(LATELY)).exp());
        let (mut lagging, mut tries) = (Vec::new(), 0..MOST_DONORS);
        for (debt, node, cause) in self.debtors(fleet) {
            let (region, moves) = (&fleet.map.nodes[&node].region, fleet.moves.len());
            let shed = self.shed.entry(region.clone()).or_default();
            let Region { shards, nodes, .. } = fleet.regions[region];
            let patience = PATIENCE * (1.0 + (*shed / shards / (2.0 / nodes + RESTLESS)).powi(2));
            if debt >= patience {
                lagging.extend((cause == Cause::Cores).then_some(node));
                if fleet.is_still(node) && tries.next().is_some() {
                    fleet.shed(node, cause);
                    // If nothing could go, others have their turn.
                    if fleet.moves.len() == moves {
                        self.debts.entry((node, cause)).and_modify(|debt| debt.seconds = patience / 2.0);
                    }
                }
                let spans = fleet.moves[moves..].iter().flat_map(|planned| &planned.spans);
                *shed += spans.map(|span| span.count() as f32).sum::<f32>();
            }
        }
        lagging
    }

    /// Brings the debts up to date, and gives those that are still growing, the greatest first.
    fn debtors(&mut self, fleet: &Fleet) -> Vec<(f32, Incarnation, Cause)> {
        let (mut before, mut debtors) = (std::mem::take(&mut self.debts), Vec::new());
        // A node that is late with its renewals may be so for being too busy.
        for node in fleet.fit.iter().chain(&fleet.last_resorts) {
            let (region, node) = (&fleet.regions[&node.region], node.incarnation);
            // A measured delay counts only for the time between the reports that show it.
            let at = fleet.delays.reported_at(node).unwrap_or(fleet.now);
            let measured = fleet.delays.standing(node);
            let measured = measured.map(|(group, wait)| match group {
                Some(group) => (Cause::Process(group), wait / region.bar),
                None => (Cause::Cores, (wait - TOLERATED) / region.bar),
            });
            let by_load = delay_at(fleet.tallies[&node].busy()) / region.bar_for_load();
            for (cause, times_bar) in measured.chain([(Cause::Load, by_load)]) {
                let debt = before.remove(&(node, cause)).unwrap_or(Debt { seconds: 0.0, at });
                let passed = (at - debt.at).as_secs_f32().min(PATIENCE);
                // What a move itself costs the taker is not held against it, or the group would be passed on and on.
                let is_excused = fleet.usages.is_resting(fleet.now, node) || fleet.delays.is_starting(node);
                let is_over = times_bar > 1.0;
                let seconds = match is_over {
                    true if is_excused => debt.seconds,
                    true => debt.seconds + (times_bar - 1.0).min(STEEPEST) * passed,
                    false => debt.seconds * (-passed / PATIENCE).exp(),
                };
                self.debts.insert((node, cause), Debt { seconds, at });
                debtors.extend(is_over.then_some((seconds, node, cause)));
            }
        }
        debtors.sort_by(|a, b| b.0.total_cmp(&a.0));
        debtors
    }
}
