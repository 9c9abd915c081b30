//! Confirms no change while an earlier leader may still be telling nodes that there is none.
//!
//! A leader that has lost the store speaks for the catalog if it hears the [`Quorum`] that its log names. To its
//! successor it is a [`Rival`] until that quorum is known to be broken. Usually the successor is one of its coordinators.
//!
//! A loss of power to every machine looks just like a cut with every machine beyond it. If none of the old coordinators'
//! hosts comes back, and some of the nodes' names don't, only the operator can say which it was.

use std::{collections::BTreeSet, time::Duration};

use leasehold_control::{Awaited, EXPIRY, LEASE, StateVersion, term::Term};
use leasehold_model::{Address, Incarnation, Tick};
use serde::{Deserialize, Serialize};

use super::Leader;

/// Whom a leader must hear, to speak without the store.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Quorum {
    pub term: Term,
    /// All of these, of which it is one.
    pub coordinators: BTreeSet<Address>,
    /// And so many of the nodes in its map.
    pub nodes: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Rival {
    quorum: Quorum,
    /// The names in its map that no later leader has heard.
    unheard: BTreeSet<String>,
    /// Since when it has had too few nodes.
    #[serde(skip)]
    beaten_at: Option<Tick>,
}

impl Leader {
    /// Takes the rivals of the last term that counts, and that term's own quorum.
    pub fn with_rivals(mut self, rivals: Vec<Rival>, last: Option<Quorum>) -> Self {
        let unheard = BTreeSet::from_iter(self.live_names().into_iter().cloned());
        self.rivals = rivals;
        self.rivals.extend(last.map(|quorum| Rival { quorum, unheard, beaten_at: None }));
        self
    }

    pub fn rivals(&self) -> &[Rival] {
        &self.rivals
    }

    /// A leader with no standby needs half of the nodes, so that it can be replaced though a few of them are dead.
    pub fn quorum(&self, coordinators: BTreeSet<Address>) -> Quorum {
        let nodes = if coordinators.len() > 1 { 1 } else { self.live_names().len().div_ceil(2).max(1) };
        Quorum { term: self.term, coordinators, nodes }
    }

    /// Whether the node is live, and its joining is saved.
    pub fn has_follower(&self, node: Incarnation) -> bool {
        self.leases.get(&node).is_some_and(|lease| lease.applied > StateVersion::default())
    }

    /// Whether so many followers have renewed within a lease, and after `since`.
    pub fn is_followed_by(&self, now: Tick, since: Option<Tick>, nodes: usize) -> bool {
        let is_recent = |heard| now - heard < LEASE && Some(heard) > since && self.is_fresh(now, heard);
        let mut recent =
            self.leases.iter().filter(|(node, lease)| is_recent(lease.heard) && self.has_follower(**node));
        let mut names = BTreeSet::new();
        recent.any(|(node, _)| names.insert(&self.state.map.nodes[node].name) && names.len() >= nodes)
    }

    pub fn heard_within(&self, now: Tick, time: Duration) -> impl Iterator<Item = &Address> {
        let heard = self.leases.iter().filter(move |(_, lease)| now - lease.heard < time);
        heard.filter_map(|(node, _)| Some(&self.state.map.nodes.get(node)?.address))
    }

    /// The rivals' coordinators that ran on the same machine as one of these.
    pub fn rivals_beside(&self, present: &[Address]) -> Vec<Address> {
        let host = |address: &Address| address.0.rsplit_once(':').map(|(host, _)| host.to_owned());
        let hosts = BTreeSet::from_iter(present.iter().filter_map(host));
        let coordinators = self.rivals.iter().flat_map(|rival| &rival.quorum.coordinators);
        coordinators.filter(|it| host(it).is_some_and(|it| hosts.contains(&it))).cloned().collect()
    }

    /// The coordinator at this address is gone or has seen this term, and so will agree to no earlier one.
    pub fn note_coordinator(&mut self, address: &Address) {
        self.rivals.retain(|rival| !rival.quorum.coordinators.contains(address));
    }

    pub(super) fn outlast_rivals(&mut self, now: Tick) {
        let heard = self.leases.iter().filter(|(_, lease)| lease.has_spoken);
        self.rivals.retain_mut(|Rival { quorum, unheard, beaten_at }| {
            heard.clone().for_each(|(node, _)| _ = unheard.remove(&self.state.map.nodes[node].name));
            *beaten_at = (unheard.len() < quorum.nodes).then(|| beaten_at.unwrap_or(now));
            // It goes on counting a node for a lease after it last heard it.
            !unheard.is_empty() && beaten_at.is_none_or(|at| now - at < EXPIRY)
        });
    }

    fn unbeaten_rivals(&self) -> impl Iterator<Item = &Rival> {
        self.rivals.iter().filter(|rival| rival.beaten_at.is_none())
    }

    pub(super) fn awaited(&self, now: Tick) -> Option<Awaited> {
        self.unbeaten_rivals().next().map(|_| Awaited {
            coordinators: self.unbeaten_rivals().flat_map(|it| it.quorum.coordinators.clone()).collect(),
            nodes: self.unbeaten_rivals().flat_map(|it| it.unheard.clone()).collect(),
            waited_ms: (now - self.started).as_millis() as u64,
        })
    }

    pub fn warn_of_rivals(&self) {
        for Rival { quorum, unheard, .. } in self.unbeaten_rivals() {
            tracing::warn!(
                coordinators = ?quorum.coordinators,
                nodes = ?Vec::from_iter(unheard.iter().take(10)),
                "no change is confirmed, since these may be cut off and still serving; bring back one of the \
                 coordinators or all of the nodes, or name a coordinator that has stopped to `leasehold declare-dead`"
            );
        }
    }

    fn live_names(&self) -> BTreeSet<&String> {
        self.state.map.live_nodes().map(|node| &node.name).collect()
    }
}
