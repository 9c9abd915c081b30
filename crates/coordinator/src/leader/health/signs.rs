//! What else is known of a node that the leader doesn't hear.
//!
//! A silence may be the node's death, its slowness, or a bad link to the leader. So the leader also goes by
//! what reaches the node another way:
//!
//! | Sign | Shows | So the node |
//! | --- | --- | --- |
//! | Its peers' pings are answered | It serves its shards, and only the link is bad | Keeps them |
//! | Its machine takes a connection | It may be slow | Gets all of the fleet's patience, or a renewal more for each of a few others that are slow |
//! | Neither | It is dead or cut off, since a kernel takes connections for a process that is starved | Gets the least |

use std::{collections::BTreeSet, time::Duration};

use leasehold_control::{
    EXPIRY, Standing,
    timing::{RENEW_EVERY, SUSPICION},
};
use leasehold_model::{Address, Incarnation, Tick, flaw};

use super::patience::{LONGEST_IN_OVERLOAD, SHORTEST};
use crate::leader::{Leader, leases::Lease};

/// How long a machine may need to take a connection. A dead node's last renewal may have been seconds late too.
pub(crate) const LONGEST_KNOCK: Duration = EXPIRY.saturating_mul(2);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Silence {
    node: Incarnation,
    since: Tick,
}

impl Leader {
    /// Whether a silent node's shards are served all the same. It can't hand them over, or take changes
    /// to the catalog from its clients, so that is not borne for ever.
    pub(in crate::leader) fn is_vouched_for(&self, now: Tick, node: Incarnation) -> bool {
        let (lease, map) = (&self.leases[&node], &self.state.map);
        let is_news = |peer: &Lease| peer.heard > lease.heard + SUSPICION && now - peer.heard < EXPIRY;
        (SUSPICION..LONGEST_IN_OVERLOAD).contains(&(now - lease.heard))
            && !lease.dismissed
            && map.standing(node) == Some(Standing::Serving)
            && lease.health.reached_by.iter().filter_map(|peer| self.leases.get(peer)).any(is_news)
            && !self.leases.values().any(|peer| is_news(peer) && peer.health.cannot_reach.contains_key(&node))
            && !map.runs_of(node).any(|(_, holding)| holding.leaving)
    }

    /// How long a node may be silent, if `usual` is the time for one that is alone in that.
    pub(super) fn wait_for(&self, node: Incarnation, usual: Duration) -> Duration {
        let wait = self.patience.extend(usual);
        match self.leases[&node].health.is_listening {
            Some(false) => wait.min(SHORTEST),
            // A few may be the first of many, which by then will have shown.
            Some(true) if !self.patience.is_extended() => {
                usual + RENEW_EVERY * self.patience.slow_nodes.saturating_sub(1) as u32
            }
            _ => wait,
        }
    }

    /// Knock at each of these, and tell [`Self::knocked`].
    pub fn silent_nodes(&self, now: Tick) -> Vec<(Silence, Address)> {
        let nodes = self.state.map.live_nodes().filter(|node| self.leases[&node.incarnation].is_suspect(now));
        let silence = |node| Silence { node, since: self.leases[&node].heard };
        nodes.map(|node| (silence(node.incarnation), node.address.clone())).collect()
    }

    pub fn knocked(&mut self, Silence { node, since }: Silence, is_listening: bool) {
        if let Some(lease) = self.leases.get_mut(&node).filter(|lease| lease.heard == since) {
            lease.health.is_listening = Some(is_listening);
            if !is_listening && flaw("refusal-is-death") {
                self.expire(self.last_tick, node, "its port is closed");
            }
        }
    }

    /// Whether a node that joins now can expect a peer to say that it has reached it.
    pub(in crate::leader) fn has_watchers(&self, now: Tick, region: &str) -> bool {
        let near = self.state.map.serving_nodes().filter(|node| node.region == region);
        near.map(|node| &self.leases[&node.incarnation])
            .any(|lease| !lease.is_newcomer && lease.is_responsive(now))
    }

    /// Takes the peers that a renewal says have answered. Newcomers can't speak for each other.
    pub(in crate::leader) fn note_reached(&mut self, node: Incarnation, peers: Vec<Incarnation>) {
        if !self.leases[&node].is_unreached {
            for peer in &peers {
                self.leases.entry(*peer).and_modify(|lease| lease.is_unreached = false);
            }
        }
        if self.leases[&node].health.reached == peers {
            return;
        }
        for peer in self.leases[&node].health.reached.clone() {
            self.leases.entry(peer).and_modify(|lease| _ = lease.health.reached_by.remove(&node));
        }
        for peer in &peers {
            self.leases.entry(*peer).and_modify(|lease| _ = lease.health.reached_by.insert(node));
        }
        self.leases.entry(node).and_modify(|lease| lease.health.reached = peers);
    }

    /// The nodes that have yet to be reached, and have not had the time to be found unreachable.
    pub(in crate::leader) fn unreached_newcomers(&self, now: Tick) -> BTreeSet<Incarnation> {
        let unreached =
            self.leases.iter().filter(|(_, lease)| lease.is_unreached && now - lease.began < EXPIRY);
        unreached.map(|(node, _)| *node).collect()
    }
}
