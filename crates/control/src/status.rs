//! The cluster as the leader sees it, for operators.

use std::collections::BTreeSet;

use leasehold_bucket::BucketUrl;
use leasehold_model::{Address, Epoch, Format, GroupId, Incarnation};
use serde::{Deserialize, Serialize};

use crate::{Node, Span, StateVersion};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub term: u64,
    pub leader: Address,
    pub version: StateVersion,
    pub nodes: Vec<NodeStatus>,
    /// The groups that are in use.
    pub groups: Vec<GroupStatus>,
    /// Every shard of those groups.
    pub shards: Vec<ShardRun>,
    /// Shards that were recalled in this term, to balance load or drain a node.
    pub shards_moved: u64,
    /// Shards that were taken from expired nodes in this term.
    pub shards_failed_over: u64,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub awaited: Option<Awaited>,
    /// `None` from a leader of 0.3.0.
    #[serde(default)]
    pub format: Option<FormatStatus>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub behind: Option<Behind>,
}

/// The control bucket is older than some of the nodes' files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Behind {
    /// The leader will follow them, once it has read these log buckets too. No shard is given out until then.
    Awaiting(Vec<BucketUrl>),
    /// This one was found too late to be followed. Nothing is swept.
    PassedOver(String),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct FormatStatus {
    pub current: Format,
    /// The highest that the leader reads.
    pub highest: Format,
    /// The nodes, by name, and the standbys, by address, that read less than the leader. They keep the
    /// format from rising. If it has risen, they are standbys that can't take over.
    pub older: BTreeSet<String>,
    /// How soon it rises if no older process is heard.
    pub wait_ms: u64,
}

/// An earlier leader's processes, which may be cut off and still serving. No change is confirmed meanwhile.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Awaited {
    pub coordinators: BTreeSet<Address>,
    pub nodes: BTreeSet<String>,
    /// For how long this leader has waited.
    pub waited_ms: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct NodeStatus {
    #[serde(flatten)]
    pub node: Node,
    /// The time since its last renewal arrived.
    pub silent_ms: u64,
    /// The newest version that it has applied.
    pub applied: StateVersion,
    pub shards: u32,
    /// The work of its objects, in outputs a second as [`crate::wire::Load`] counts them, smoothed.
    pub load: f64,
    /// The share of its cores that it and its processes use, smoothed, once it has said.
    #[serde(default)]
    pub cpu: Option<f64>,
    /// How many cores it has, once it has said.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cores: Option<f64>,
    /// Nodes that run on the same processors have the same.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub processors: Option<u64>,
    /// The age of the oldest write that its log has yet to save.
    pub log_lag_ms: u64,
    /// Its disk is full or hung.
    #[serde(default)]
    pub bad_disk: bool,
    /// Why it can't serve objects, by its own account.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub defect: Option<crate::wire::Defect>,
    /// It lost its shards by a fault, and gets some again once it has been well for this much longer.
    #[serde(default)]
    pub held_off_ms: u64,
    /// The peers that it has tried and can't reach, each with for how many milliseconds.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub cannot_reach: Vec<(Incarnation, u64)>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct GroupStatus {
    pub group: GroupId,
    pub home: String,
    pub tenants: u32,
}

/// Neighbouring shards that are alike.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ShardRun {
    pub span: Span,
    /// `None` while no node may own them.
    pub owner: Option<Incarnation>,
    pub epoch: Epoch,
    pub moving: bool,
}
