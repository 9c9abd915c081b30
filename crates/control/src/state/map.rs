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
use leasehold_model::{Address, Epoch, Format, GroupId, Incarnation, Jurisdiction, ShardId, flaw};
use leasehold_storage::{Descent, EstateId, Tenure, TermId};
use serde::{Deserialize, Serialize};

use super::{Change, RangeMap, Span, StateVersion, holdings::Holdings};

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
    /// The highest format that it reads. A leader of 0.3.0 drops the field, so renewals say it again.
    #[serde(default = "Format::unsaid")]
    pub reads: Format,
    /// Always true. A leader of 0.3.0 refuses a node that doesn't say so.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub knows_scribes: bool,
    /// It uses followers, and is one.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub follows: bool,
    pub standing: Standing,
}

impl Node {
    /// What the leader calls a node that has joined under another's name.
    pub fn namesake(name: &str, address: &Address) -> String {
        format!("{name}@{address}")
    }

    /// The region whose tenants it goes on serving if it is cut off from the control bucket.
    pub fn region_with_own_bucket(&self) -> Option<&String> {
        self.log_bucket.is_some().then_some(&self.region)
    }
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
    /// Its callers wait longer for this owner than they would for a cold heir.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_urgent: bool,
    /// Who is meant to get the shard once it has left.
    pub heir: Option<Incarnation>,
    /// The term in which the shard was last given out to be served. Only files that descend from it may replace it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub term: Option<TermId>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rehoming {
    pub to: String,
    /// A node that has applied this version knows of it.
    pub since: StateVersion,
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
    /// The groups that are about to leave their home.
    #[serde(default, skip_serializing_if = "OrdMap::is_empty")]
    pub rehomings: OrdMap<GroupId, Rehoming>,
    pub holdings: Holdings,
    /// Where each shard's state was when its epoch began. `None` means that it was empty.
    pub sources: RangeMap<Option<EstateId>>,
    /// It is empty before format 5.
    #[serde(default, skip_serializing_if = "Descent::is_empty")]
    pub descent: Descent,
    /// These two hold the [format](Self::format).
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    allows_scribes: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    raised_to: Option<Format>,
}

impl Map {
    /// So many nodes at random are all but sure to include some of any third of the fleet.
    pub const SAMPLE: usize = 32;

    /// What the cluster's processes may write and send.
    pub fn format(&self) -> Format {
        self.raised_to.unwrap_or(if self.allows_scribes { Format::V0_3 } else { Format::FIRST })
    }

    pub fn apply(&mut self, change: &Change) {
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
            Change::Open(group, ref home) => {
                self.homes.insert(group, home.clone());
                self.rehomings.remove(&group);
            }
            Change::Rehome(group, ref rehoming) => drop(self.rehomings.insert(group, rehoming.clone())),
            Change::Assign(span, owner, epoch) | Change::Reinstate(span, owner, epoch) => {
                let term = self.descent.last().filter(|_| matches!(change, Change::Assign(..)));
                self.holdings.update(span, |old| Holding {
                    owner: Some(owner),
                    epoch,
                    term: term.or(old.term),
                    ..Holding::default()
                });
            }
            Change::Descend(ref descent) => {
                if self.descent.is_empty() {
                    let served = self.live_nodes().flat_map(|node| self.runs_of(node.incarnation));
                    for (span, holding) in Vec::from_iter(served) {
                        self.holdings.update(span, |_| Holding { term: descent.last(), ..holding });
                    }
                }
                self.descent = descent.clone();
            }
            Change::Recall(span, heir) | Change::RecallAtOnce(span, heir) => {
                let is_urgent = matches!(change, Change::RecallAtOnce(..));
                self.holdings.update(span, |old| Holding { leaving: true, is_urgent, heir, ..old })
            }
            Change::Vacate(span, ref estate) => {
                self.holdings.update(span, |old| Holding {
                    owner: None,
                    leaving: false,
                    is_urgent: false,
                    ..old
                });
                self.sources
                    .update(span, |old| estate.clone().or(old.filter(|_| !flaw("silent-heir-was-empty"))));
            }
            Change::AllowScribes => self.allows_scribes = true,
            Change::Raise(format) => self.raised_to = Some(format),
            Change::Commit(..) | Change::Vouch(_) => {}
        }
    }

    /// Every shard of every open group.
    pub fn runs(&self) -> impl Iterator<Item = (Span, Holding)> {
        self.homes.keys().flat_map(|group| self.holdings.runs(Span::of_group(*group)))
    }

    pub fn runs_of(&self, node: Incarnation) -> impl Iterator<Item = (Span, Holding)> {
        let runs = self.holdings.groups_of(node).flat_map(|group| self.holdings.runs(Span::of_group(group)));
        runs.filter(move |(_, holding)| holding.owner == Some(node))
    }

    pub fn tenure(&self, shard: ShardId) -> Tenure {
        let Holding { owner, epoch, leaving, .. } = self.holdings.get(shard);
        Tenure { owner, epoch, is_ending: leaving || owner.is_some_and(|owner| !self.is_live(owner)) }
    }

    /// How many shards of the open groups have no owner.
    pub fn vacant_shards(&self) -> u32 {
        self.homes.len() as u32 * GroupId::SHARDS - self.holdings.owned_shards()
    }

    /// Whether there are too many nodes to weigh each against every other. Decisions then go by samples.
    pub fn is_large(&self) -> bool {
        self.nodes.len() > 4 * Self::SAMPLE
    }

    /// Whether changes to a group's tenants wait for a node until it has applied them or its log is sealed.
    /// Beside the owners, they wait for the nodes that serve the group's home with a log bucket of their own.
    /// Those can't count on it once they know that the home is to change.
    pub fn awaits(&self, group: GroupId, node: Incarnation) -> bool {
        let stays = |(_, holding): (_, Holding)| holding.owner == Some(node) && !holding.leaving;
        let home = self.nodes.get(&node).and_then(|node| node.region_with_own_bucket());
        (home.is_some() && home == self.homes.get(&group) && !self.rehomings.contains_key(&group))
            || self.holdings.runs(Span::of_group(group)).any(stays)
    }

    /// The node's jurisdictions that have had an object. Only a node with all of them may read its log.
    pub fn jurisdictions_in_use(&self, node: &Node) -> Vec<Jurisdiction> {
        node.jurisdictions.iter().copied().filter(|it| self.homes.contains_key(&it.group())).collect()
    }

    /// Whether its shards could move if it were lost, since someone else may read its log.
    pub fn is_replaceable(&self, node: Incarnation) -> bool {
        let needed = self.jurisdictions_in_use(&self.nodes[&node]);
        let mut others = self.live_nodes().filter(|other| other.incarnation != node);
        needed.is_empty() || others.any(|other| needed.iter().all(|it| other.jurisdictions.contains(it)))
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
