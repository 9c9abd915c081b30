//! Empties a node that keeps its lease but can't serve: its peers can't reach it, or its disk is
//! full or hung. It gets shards again once that has passed.
//!
//! If many nodes look so, the fault is the network's or the load's, and moving shards won't mend
//! it. So only a part of the fleet is ever sidelined.

use std::time::Duration;

use leasehold_model::{Incarnation, Tick};

use super::Leader;
use crate::{Standing, state::Change};

/// How long a fault must last before a node loses its shards.
const IMPUGNED_FOR: Duration = Duration::from_millis(700);
/// How long it must have passed before the node gets any again.
const CLEARED_FOR: Duration = Duration::from_secs(5);
/// A release waits for processes to close their files, which on a hung disk they never do.
const RELEASE_LIMIT: Duration = Duration::from_secs(1);

impl Leader {
    pub(super) fn judge_fitness(&mut self, now: Tick) {
        self.count_accusers(now);
        let nodes = self.state.map.nodes.clone();
        let mut sidelined = nodes.values().filter(|node| node.standing == Standing::Sidelined).count();
        let (fleet, patience) = (self.leases.len(), self.longest_ailment(IMPUGNED_FOR));
        let any_good_disk = self.any_good_disk(now);
        for node in nodes.values() {
            let Some(lease) = self.leases.get_mut(&node.incarnation) else { continue };
            let is_worse_off = lease.has_bad_disk && any_good_disk;
            let must_go =
                (lease.accusers >= 2 && sidelined < fleet / 3) || (is_worse_off && sidelined < fleet / 2);
            let verdict = match node.standing {
                _ if lease.is_suspect(now) => None,
                Standing::Serving if must_go => Some((Standing::Sidelined, patience)),
                Standing::Sidelined if lease.accusers == 0 && !is_worse_off => {
                    Some((Standing::Serving, CLEARED_FOR))
                }
                _ => None,
            };
            let Some((standing, after)) = verdict else {
                lease.disputed_since = None;
                continue;
            };
            if now - *lease.disputed_since.get_or_insert(now) >= after {
                let (accusers, bad_disk) = (lease.accusers, lease.has_bad_disk);
                tracing::info!(name = node.name, ?standing, accusers, bad_disk, "a node's standing changes");
                lease.disputed_since = None;
                sidelined += usize::from(standing == Standing::Sidelined);
                self.record(Change::Stand(node.incarnation, standing));
                self.schedule.hurry();
            }
        }
    }

    fn count_accusers(&mut self, now: Tick) {
        let witnesses = self.leases.values().filter(|lease| !lease.is_suspect(now));
        let accused: Vec<_> = witnesses.flat_map(|lease| &lease.accuses).copied().collect();
        self.leases.values_mut().for_each(|lease| lease.accusers = 0);
        for node in accused {
            self.leases.entry(node).and_modify(|lease| lease.accusers += 1);
        }
    }

    /// Whether some node that may be given shards has a disk that works.
    pub(super) fn any_good_disk(&self, now: Tick) -> bool {
        let mut leases = self.state.map.serving_nodes().map(|node| &self.leases[&node.incarnation]);
        leases.any(|lease| lease.is_fit(now) && !lease.has_bad_disk)
    }

    /// Whether a bad disk keeps the node from releasing its shards, so that only a seal will move them.
    pub(super) fn cannot_let_go(&mut self, now: Tick, node: Incarnation) -> bool {
        let limit = self.longest_ailment(RELEASE_LIMIT);
        let (map, lease) = (&self.state.map, self.leases.get_mut(&node).expect("the node has just renewed"));
        let is_holding_on = lease.has_bad_disk
            && map.standing(node) != Some(Standing::Serving)
            && map.runs_of(node).any(|(_, holding)| holding.leaving);
        lease.holding_on_since = is_holding_on.then(|| lease.holding_on_since.unwrap_or(now));
        lease.holding_on_since.is_some_and(|since| now - since >= limit)
    }
}
