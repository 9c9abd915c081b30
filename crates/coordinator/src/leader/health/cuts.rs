//! Finds the nodes to drain when some can't reach each other, though all reach the leader.
//!
//! A request may enter at any node and call any owner, so it is enough for one link to be down. One end of
//! each such link loses: it is drained, and tells load balancers that it is not ready. The rest can all
//! reach each other.
//!
//! A node that has never been reached is no rival to those that serve, so it loses whatever the numbers.
//!
//! Nodes watch only a few peers, so the first reports show only a part of a cut. The nodes at their ends
//! are asked to try every peer, and the verdict waits for that. In a large fleet, every node tries a sample instead.

use std::{
    collections::{BTreeSet, BinaryHeap},
    time::Duration,
};

use leasehold_control::{
    EXPIRY, Standing,
    state::Map,
    timing::{HEARTBEAT, RENEW_EVERY},
};
use leasehold_model::{Incarnation, Tick};

use crate::leader::Leader;

/// How long a cut must last if it is plainly round one node. A report may be a renewal out of date.
const ROUND_ONE_NODE: Duration = RENEW_EVERY.saturating_add(HEARTBEAT);
/// How long any other must last, which gives the nodes at its ends time to try every peer.
const BETWEEN_NODES: Duration = EXPIRY;

#[derive(Default)]
pub(in crate::leader) struct Cuts {
    next_look: Tick,
    losers: BTreeSet<Incarnation>,
    /// The nodes that lost a cut which has lasted.
    drained: BTreeSet<Incarnation>,
    /// The nodes at the ends of the links that no drain has dealt with yet.
    ends: BTreeSet<Incarnation>,
    /// The nodes that are stopping, and that one which goes on serving has long been unable to reach.
    out_of_reach: BTreeSet<Incarnation>,
}

impl Cuts {
    pub fn is_losing(&self, node: Incarnation) -> bool {
        self.losers.contains(&node)
    }

    pub fn must_drain(&self, node: Incarnation) -> bool {
        self.drained.contains(&node)
    }

    /// Calls for its stragglers would fail for as long as it stayed for them.
    pub fn is_out_of_reach(&self, node: Incarnation) -> bool {
        self.out_of_reach.contains(&node)
    }

    pub fn must_try_every_peer(&self, node: Incarnation, map: &Map) -> bool {
        self.ends.contains(&node) || (map.is_large() && !self.ends.is_empty())
    }
}

impl Leader {
    pub(super) fn judge_cuts(&mut self, now: Tick) {
        if now < self.cuts.next_look {
            return;
        }
        self.cuts = Cuts { next_look: now + HEARTBEAT, ..Cuts::default() };
        // A node with another symptom is dealt with for that, and must not win against a sound one.
        let standings = self.leases.iter().filter(|(_, lease)| lease.is_sound(now));
        let standings = standings.map(|(node, _)| (*node, self.state.map.nodes[node].standing));
        let (nodes, is_drained): (Vec<_>, Vec<_>) = standings
            .filter(|(_, standing)| *standing != Standing::Draining)
            .map(|(node, standing)| (node, standing == Standing::Sidelined))
            .unzip();

        let (mut links, mut oldest) = (vec![Vec::new(); nodes.len()], Duration::ZERO);
        let mut to_leavers = Vec::new();
        for (node, lease) in &mut self.leases {
            for (peer, since) in &mut lease.health.cannot_reach {
                if let (Ok(one), Some(Standing::Draining)) =
                    (nodes.binary_search(node), self.state.map.standing(*peer))
                {
                    let has_lasted = now - *since >= self.patience.extend(BETWEEN_NODES);
                    to_leavers.extend((has_lasted && !is_drained[one]).then_some((*node, *peer)));
                    continue;
                }
                let (Ok(one), Ok(other)) = (nodes.binary_search(node), nodes.binary_search(peer)) else {
                    *since = now;
                    continue;
                };
                if !is_drained[one] && !is_drained[other] {
                    let Some(age) = (now - *since).checked_sub(self.patience.extend(Duration::ZERO)) else {
                        continue;
                    };
                    oldest = oldest.max(age);
                    self.cuts.ends.extend([*node, *peer]);
                }
                links[one].push(other);
                links[other].push(one);
            }
        }
        for peers in &mut links {
            peers.sort_unstable();
            peers.dedup();
        }

        let strangers = self.strangers(now, &nodes, &links, &is_drained);
        let mut losers = losers(&links, &is_drained, &strangers);
        // The rest would have no room for the load.
        if 3 * losers.len() > 2 * (nodes.len() - strangers.len()) {
            self.cuts.ends.clear();
            losers.clear();
        }
        losers.extend(strangers);
        let is_plain = match Vec::from_iter(losers.iter().filter(|loser| !is_drained[**loser]))[..] {
            [only] => links[*only].len() > 1,
            _ => false,
        };
        let has_lasted = oldest >= if is_plain { ROUND_ONE_NODE } else { BETWEEN_NODES };
        for loser in losers {
            self.cuts.losers.insert(nodes[loser]);
            self.cuts.drained.extend((has_lasted || is_drained[loser]).then_some(nodes[loser]));
        }
        to_leavers.retain(|(node, _)| !self.cuts.is_losing(*node));
        self.cuts.out_of_reach = to_leavers.into_iter().map(|(_, leaver)| leaver).collect();
    }

    /// The newcomers with a link down to a node that would serve without them. One ceases to be a newcomer
    /// once there has been time to hear of its links, if none is down but to drained nodes.
    fn strangers(
        &mut self,
        now: Tick,
        nodes: &[Incarnation],
        links: &[Vec<usize>],
        is_drained: &[bool],
    ) -> Vec<usize> {
        let newcomers =
            Vec::from_iter((0..nodes.len()).filter(|node| self.leases[&nodes[*node]].is_newcomer));
        let mut serves = Vec::from_iter(is_drained.iter().map(|is_drained| !is_drained));
        for node in losers(links, is_drained, &newcomers).iter().chain(&newcomers) {
            serves[*node] = false;
        }
        for node in newcomers.iter().filter(|node| links[**node].iter().all(|peer| is_drained[*peer])) {
            let lease = self.leases.get_mut(&nodes[*node]).expect("only a live node is judged");
            lease.is_newcomer = now - lease.began < BETWEEN_NODES;
        }
        newcomers.into_iter().filter(|node| links[*node].iter().any(|peer| serves[*peer])).collect()
    }
}

/// Takes the node with the most links down, again and again until none is left. Of two sides, that takes
/// the smaller. Of two equals it takes one that is drained already, so that a verdict stands. The links of
/// the nodes that have `lost` already don't count.
fn losers(links: &[Vec<usize>], is_drained: &[bool], lost: &[usize]) -> Vec<usize> {
    let mut counts = Vec::from_iter(links.iter().map(Vec::len));
    let take = |counts: &mut [usize], node: usize| {
        counts[node] = 0;
        links[node].iter().for_each(|peer| counts[*peer] = counts[*peer].saturating_sub(1));
    };
    lost.iter().for_each(|node| take(&mut counts, *node));
    let mut losers = Vec::new();
    // Counts only fall, so an entry that is out of date is put back.
    let mut queue =
        BinaryHeap::from_iter((0..links.len()).map(|node| (counts[node], is_drained[node], node)));
    while let Some((count @ 1.., was_drained, worst)) = queue.pop() {
        if count == counts[worst] {
            take(&mut counts, worst);
            losers.push(worst);
        } else {
            queue.push((counts[worst], was_drained, worst));
        }
    }
    // Among samples, some of the larger side have many links down by chance. They are spared once all those peers have lost.
    let mut out = BTreeSet::from_iter(losers.iter().chain(lost).copied());
    losers.retain(|node| !(links[*node].iter().all(|peer| out.contains(peer)) && out.remove(node)));
    losers
}
