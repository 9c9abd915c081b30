//! The nodes, and which of them owns each shard.
//!
//! ```text
//! vacant ── Assign, at a higher epoch ──▶ owned ── Recall ──▶ leaving
//!    ▲                                      │ sealed             │ released or sealed
//!    └──────────────── Vacate ──────────────┴────────────────────┘
//! ```

use std::sync::Arc;

use imbl::{OrdMap, OrdSet};
use leasehold_bucket::BucketUrl;
use leasehold_model::{Address, Epoch, GroupId, Incarnation, Jurisdiction, flaw};
use leasehold_storage::EstateId;
use serde::{Deserialize, Serialize};

use super::{Change, RangeMap, Span, StateVersion};

/// One incarnation of a node, as the cluster knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Node {
    pub incarnation: Incarnation,
    pub name: String,
    pub address: Address,
    pub region: String,
    pub jurisdictions: Vec<Jurisdiction>,
    /// `None` is the control bucket.
    pub log_bucket: Option<BucketUrl>,
    /// The release of Leasehold that it runs.
    pub release: String,
    /// Release 0.2.1 doesn't. Its leaders drop this field, so it counts only in a request to join.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub knows_scribes: bool,
    pub standing: Standing,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Standing {
    /// The only standing in which a node is given shards.
    Serving,
    /// Its peers can't reach it, or its disk is full or hung. It hands its shards over, and serves
    /// again once that has passed.
    #[serde(rename = "unreachable")]
    Sidelined,
    /// It hands its shards over, and then leaves.
    Draining,
    /// Its lease is over for good, and its log is being sealed.
    Expired,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Holding {
    pub owner: Option<Incarnation>,
    /// While the shard is vacant, the last owner's.
    pub epoch: Epoch,
    pub leaving: bool,
    /// Who is meant to get the shard once it has left.
    pub heir: Option<Incarnation>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Map {
    /// The last version that changed the map.
    pub version: StateVersion,
    pub nodes: OrdMap<Incarnation, Arc<Node>>,
    /// Every bucket that was ever a log bucket, beside the control bucket.
    pub log_buckets: OrdSet<BucketUrl>,
    /// The open groups, each with its home region. Other groups have no owners.
    pub homes: OrdMap<GroupId, String>,
    pub holdings: RangeMap<Holding>,
    /// Where each shard's state was when its epoch began. `None` means that it was empty.
    pub sources: RangeMap<Option<EstateId>>,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub allows_scribes: bool,
}

impl Map {
    pub(super) fn apply(&mut self, change: &Change) {
        match *change {
            Change::Join(ref node) => {
                self.log_buckets.extend(node.log_bucket.clone());
                self.nodes.insert(node.incarnation, node.clone().into());
            }
            Change::Stand(node, standing) => {
                if let Some(node) = self.nodes.get_mut(&node) {
                    Arc::make_mut(node).standing = standing;
                }
            }
            Change::Depart(node) => drop(self.nodes.remove(&node)),
            Change::Open(group, ref home) => drop(self.homes.insert(group, home.clone())),
            Change::Assign(span, owner, epoch) => {
                self.holdings.set(span, Holding { owner: Some(owner), epoch, ..Holding::default() });
            }
            Change::Recall(span, heir) => {
                self.holdings.update(span, |old| Holding { leaving: true, heir, ..old })
            }
            Change::Vacate(span, ref estate) => {
                self.holdings.update(span, |old| Holding { owner: None, leaving: false, ..old });
                self.sources
                    .update(span, |old| estate.clone().or(old.filter(|_| !flaw("silent-heir-was-empty"))));
            }
            Change::AllowScribes => self.allows_scribes = true,
            Change::Commit(..) => {}
        }
    }

    /// Every shard of every open group.
    pub fn runs(&self) -> impl Iterator<Item = (Span, Holding)> {
        self.homes.keys().flat_map(|group| self.holdings.runs(Span::of_group(*group)))
    }

    pub fn runs_of(&self, node: Incarnation) -> impl Iterator<Item = (Span, Holding)> {
        self.runs().filter(move |(_, holding)| holding.owner == Some(node))
    }

    pub fn standing(&self, node: Incarnation) -> Option<Standing> {
        self.nodes.get(&node).map(|node| node.standing)
    }

    /// Whether the node may still hold a lease.
    pub fn is_live(&self, node: Incarnation) -> bool {
        self.standing(node).is_some_and(|standing| standing != Standing::Expired)
    }

    pub fn live_nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.nodes.values().filter(|node| node.standing != Standing::Expired)
    }

    pub fn serving_nodes(&self) -> impl Iterator<Item = &Arc<Node>> {
        self.nodes.values().filter(|node| node.standing == Standing::Serving)
    }
}
