//! What nodes ask of the leader and of each other. Every request is safe to send twice.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use bytes::Bytes;
use leasehold_bucket::Anchors;
use leasehold_model::{
    Address, Epoch, Format, GroupId, Incarnation, ShardId, Slot,
    catalog::{Conflict, Transaction},
};
use leasehold_storage::{Estate, EstateId};
use serde::{Deserialize, Serialize};

use crate::{
    Node, Span, Status,
    demand::Requests,
    settlement::Settlement,
    state::StateVersion,
    survey::Survey,
    term::{Claim, Term},
    timing::{HEARTBEAT, SUSPICION},
};
use leasehold_model::record::Record;

#[derive(Clone, Debug, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "most requests are renewals")]
pub enum Request {
    /// Good only in the term that it names, whose leader remembers who has left. Otherwise a late
    /// copy could bring back an incarnation whose log is sealed.
    Join(Term, Node),
    Renew(Renewal),
    /// From a node's herald: its process has ended, and had sent no renewal with a higher number. A leader of 0.5.0 can't read this.
    Died(Incarnation, u64),
    /// Answered at once, whatever the state of the log. It renews nothing.
    Hello,
    Released(Incarnation, Handover),
    /// A long poll for what came after a version. It also tells the leader that the node has
    /// applied that version. A node passes it on to the leader, for a peer that can't.
    Follow {
        node: Option<Incarnation>,
        have: Option<StateVersion>,
    },
    Commit(u64, Transaction),
    /// A long poll until every node with a lease has applied this version.
    Everywhere(StateVersion),
    ChooseGroup(Option<String>),
    /// Someone wants an object in a group that is not yet in use.
    Open(GroupId),
    Status,
    /// The leader answers once it has shown that it still leads. A node answers at once: `Done` if it could
    /// serve its shards without the leader, and otherwise `NotYet`.
    Ping,
    /// From a new leader to a node, which then need not find it in the bucket.
    Leads(Claim),
    /// From the leader to a node in the jurisdiction of a dead node's objects.
    Settle(Settlement),
    /// The same, before that node is expired. One of 0.5.0 can't read this, and loses only time by it.
    Prepare(Settlement),
    /// From the leader to a node, which says `Done` once its log bucket has taken a write.
    Probe,
    /// From the leader to a node, for its log bucket. One of 0.4.0 can't read this.
    Survey,
    /// From a node that has no lease, and can't read its voucher.
    LastChange(Option<Incarnation>),
    /// From a standby to the leader, with the highest format that it reads.
    Standby(Address, Format),
    /// The same, to or from a coordinator of 0.3.0.
    StandsBy(Address),
    /// From the leader to a standby, which says `Done` if this is the last term that it has seen.
    IsLatest(Term),
    /// The operator's word that the coordinator of an earlier term at this address has stopped.
    DeclareDead(Address),
    /// A long poll until the control bucket has room for a file of so many bytes beside the log. It needs format 3.
    Upload(u64),
    /// Makes this region a group's home. It needs format 5.
    Rehome(GroupId, String),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Reply {
    Done,
    /// The request had no effect. Look for the leader and ask again.
    NotLeader,
    /// The term ended before the request's effect was known to be saved.
    Interrupted,
    /// The long poll ran out.
    NotYet,
    /// Every node with a lease has applied the version, but an owner of each of these groups may not have.
    DoneExcept(BTreeSet<GroupId>),
    /// This release can't read the request, or its sender can't read the cluster's format.
    Unreadable(String),
    Granted(Grant),
    /// End the lease, and say so.
    GiveUp,
    /// The incarnation is over.
    Expired,
    /// An encoded `State` if the node is too far behind, then encoded `Batch`es.
    Changes {
        snapshot: Option<Bytes>,
        batches: Vec<Bytes>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        anchors: Option<Anchors>,
    },
    Committed(StateVersion, Result<(), Conflict>),
    Group(Result<GroupId, ChooseError>),
    Status(Box<Status>),
    Settled(Handover),
    Surveyed(Survey),
    /// No later change to the catalog was confirmed before the question was asked.
    LastChange(StateVersion),
    /// To a standby, unless that is of 0.3.0.
    Anchors(Option<Anchors>),
}

impl Record for Request {
    const MAGIC: [u8; 4] = *b"LHcq";
}

impl Record for Reply {
    const MAGIC: [u8; 4] = *b"LHcr";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Renewal {
    pub node: Incarnation,
    /// It rises with each that the incarnation sends.
    #[serde(default)]
    pub number: u64,
    pub intent: Intent,
    pub applied: StateVersion,
    /// The highest format that the node reads.
    #[serde(default = "Format::unsaid")]
    pub reads: Format,
    /// The term in which this process first joined. A leader of 0.3.0 would take a node that doesn't say for a new one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_term: Option<Term>,
    /// The age of the oldest write that the node's log has yet to save.
    pub log_lag_ms: u64,
    /// Its puts are moving, and the lag is how much longer than allowed they have held up other writes.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub log_crawls: bool,
    /// Which of the peers that it watches don't answer.
    pub unreachable: Vec<Incarnation>,
    /// Which of them have just answered that they are well.
    #[serde(default)]
    pub reached: Vec<Incarnation>,
    /// By its own clock, if it has just woken from one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub pauses: Option<Pauses>,
    /// The worst that it has found in itself.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub defect: Option<Defect>,
    /// The one defect that 0.3.0 knows.
    #[serde(default)]
    pub bad_disk: bool,
    /// Objects run on it whose shards have left, so a drain isn't over.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_stragglers: bool,
    /// How far its log holds saved records, and its last checkpoint.
    #[serde(default)]
    pub needed_slots: Slot,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub checkpoint: Option<u64>,
    /// From a scribe: how far its owners' logs and its own shared logs are saved.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub owners_lengths: BTreeMap<Incarnation, Slot>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub shared_lengths: BTreeMap<u64, Slot>,
    /// Sent once a second, and sooner when a crowd arrives or a queue forms.
    pub load: Option<Load>,
}

/// Why a node that can renew its lease can't serve objects, worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Defect {
    /// It is full or hung.
    BadDisk,
    /// Not even a process with no tenant's code starts.
    NoStarts,
    /// Only the store's small answers arrive.
    NoLargeReads,
    /// It runs only for moments, between pauses that are each too short to notice.
    Stutters,
    /// One that a later release knows.
    #[serde(other)]
    Other,
}

/// The pauses that a node has had since it last ran for long enough to serve.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Pauses {
    pub count: u32,
    pub total: Duration,
}

impl Pauses {
    /// Takes the time between two signs of life.
    pub fn after(self, gap: Duration) -> Self {
        if gap > SUSPICION {
            Self { count: self.count.saturating_add(1), total: self.total.saturating_add(gap) }
        } else if gap >= HEARTBEAT {
            Self::default()
        } else {
            self
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Intent {
    Serve,
    Drain,
    /// The node has ended its lease for good, so the leader need not wait it out.
    Surrender,
}

/// Outputs a second. A commit and an opening each count as several, by what they cost.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    /// The node's busiest shards.
    pub hot: Vec<(ShardId, f32)>,
    /// For each group that it has shards of, all the others added up.
    pub groups: BTreeMap<GroupId, f32>,
    /// How many objects of each group are open.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub open: BTreeMap<GroupId, u32>,
    /// Of the clients that enter at the node, for any node's groups.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub requests: Vec<(GroupId, Requests)>,
    #[serde(default)]
    pub usage: Usage,
}

impl Load {
    /// The share of its cores that the node uses, if it says.
    pub fn busy(&self) -> Option<f32> {
        self.usage.measured.as_ref().map(|measured| measured.used() / measured.cores)
    }
}

/// What a node's shards cost beside their calls.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The memory that the functions used in the last 30 s need, as a share of the node's budget.
    pub memory: f32,
    /// Always empty. A leader of 0.3.0 refuses a report without it.
    pub sockets: Vec<(ShardId, u32)>,
    /// `None` from a workload that measures nothing, such as the simulation's.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub measured: Option<Measured>,
}

/// A node's size and its processes' use of it. CPU is in cores kept busy since the last report.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Measured {
    pub cores: f32,
    pub memory_budget_mb: f32,
    /// Of the node's own process.
    pub own_cpu: f32,
    /// For cores, as it stands when the report is made. A node of 0.5.0 has none.
    #[serde(default)]
    pub delay: leasehold_model::Delay,
    /// About what starting processes took. The other figures leave that out.
    #[serde(default)]
    pub starting_cpu: f32,
    /// Nodes that run on the same processors have the same.
    #[serde(default)]
    pub processors: Option<u64>,
    /// Of the processes that host no objects.
    pub stateless_cpu: f32,
    /// By the group of each process's tenant.
    pub groups: BTreeMap<GroupId, GroupUse>,
    /// The share of its processors' time that anything used, other programs included.
    #[serde(default)]
    pub machine_busy: f32,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GroupUse {
    /// How many processes host its objects, and their CPU.
    pub processes: u32,
    pub cpu: f32,
    /// Of all its processes.
    pub memory_mb: f32,
    /// How long a call waits at the most delayed of those that host objects, beyond the wait for cores.
    #[serde(default, skip_serializing_if = "Duration::is_zero")]
    pub wait: Duration,
}

impl Measured {
    pub fn used(&self) -> f32 {
        self.own_cpu + self.stateless_cpu + self.groups.values().map(|group| group.cpu).sum::<f32>()
    }

    /// For cores and then for a process, of the objects that wait longest.
    pub fn longest_wait(&self) -> Duration {
        self.delay.wait() + self.groups.values().map(|group| group.wait).max().unwrap_or_default()
    }
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Grant {
    /// The groups that the node will get shards of if a silent peer is expired.
    pub inheriting: Vec<GroupId>,
    /// The last change to the catalog so far.
    #[serde(default)]
    pub catalog: StateVersion,
    /// The node is at one end of a cut, and should report every peer that it can't reach.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub try_every_peer: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub anchors: Option<Anchors>,
    /// The nodes of its region that have lately lagged, and so are the last choice as scribes.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lagging: Vec<Incarnation>,
}

/// Where an owner left its shards, and the epochs at which it held them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Handover(pub Vec<(Span, Epoch, Option<EstateId>)>);

impl Handover {
    /// `held` is in order. Those of its shards that the estate doesn't name are as they were.
    pub fn new(held: &[(ShardId, Epoch)], estate: &Estate) -> Self {
        let named: BTreeSet<_> = estate.shards.iter().collect();
        let runs = Span::gather_by(held.iter().map(|held| (held.0, (held.1, named.contains(held)))));
        Self(
            runs.into_iter()
                .map(|(span, (epoch, named))| (span, epoch, named.then(|| estate.id.clone())))
                .collect(),
        )
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, thiserror::Error)]
pub enum ChooseError {
    #[error("no node serves in the region {0:?}")]
    UnknownRegion(String),
    #[error("every shard group belongs to a region other than {0:?}")]
    NoGroupLeft(String),
    #[error("no coordinator answers")]
    Unavailable,
}

/// From the leader to a node.
#[derive(Serialize, Deserialize)]
pub struct Inquiry;

impl Record for Inquiry {
    const MAGIC: [u8; 4] = *b"LHci";
}

#[derive(Clone, Serialize, Deserialize)]
pub struct ScribeReport {
    pub node: Incarnation,
    /// The version of the map that it goes by.
    pub version: StateVersion,
    /// It has enough neighbours to gain from scribes. Only a leader of 0.3.0 waits for that.
    pub wants_scribes: bool,
    pub in_use: Vec<Incarnation>,
}

impl Record for ScribeReport {
    const MAGIC: [u8; 4] = *b"LHcu";
}
