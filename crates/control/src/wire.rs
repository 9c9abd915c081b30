//! What nodes ask of the leader and of each other. Every request is safe to send twice.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use leasehold_model::{
    Epoch, GroupId, Incarnation, ShardId,
    catalog::{Conflict, Transaction},
};
use leasehold_storage::{Estate, EstateId};
use serde::{Deserialize, Serialize};

use crate::{
    ChooseError, Node, Span, Status,
    state::Version,
    term::{Claim, Term},
};
use leasehold_model::record::Record;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Good only in the term that it names, whose leader remembers who has left. Otherwise a late
    /// copy could bring back an incarnation whose log is sealed.
    Join(Term, Node),
    Renew(Renewal),
    /// Answered at once, whatever the state of the log. It renews nothing.
    Hello,
    Released(Incarnation, Bequest),
    /// A long poll for what came after a version. It also tells the leader that the node has
    /// applied that version. A node passes it on to the leader, for a peer that can't.
    Follow {
        node: Option<Incarnation>,
        have: Option<Version>,
    },
    Commit(u64, Transaction),
    /// A long poll until every node with a lease has applied this version.
    Everywhere(Version),
    ChooseGroup(Option<String>),
    /// Someone wants an object in a group that is not yet in use.
    Open(GroupId),
    Status,
    /// A node answers at once, and the leader once it has shown that it still leads.
    Ping,
    /// From a new leader to a node, which then need not find it in the bucket.
    Leads(Claim),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Reply {
    Done,
    /// The request had no effect. Look for the leader and ask again.
    NotLeader,
    /// The term ended before the request's effect was known to be saved.
    Interrupted,
    /// The long poll ran out.
    NotYet,
    /// Every node with a lease has applied the version, but an owner of each of these groups may not have.
    DoneExcept(BTreeSet<GroupId>),
    /// This release can't read the request.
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
    },
    Committed(Version, Result<(), Conflict>),
    Group(Result<GroupId, ChooseError>),
    Status(Box<Status>),
}

impl Record for Request {
    const MAGIC: [u8; 4] = *b"LHcq";
}

impl Record for Reply {
    const MAGIC: [u8; 4] = *b"LHcr";
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Renewal {
    pub node: Incarnation,
    pub intent: Intent,
    pub applied: Version,
    /// The age of the oldest write that the node's log has yet to save.
    pub log_lag_ms: u64,
    /// Which of the peers that it watches don't answer.
    pub unreachable: Vec<Incarnation>,
    /// Its disk is full or hung.
    #[serde(default)]
    pub bad_disk: bool,
    /// Sent with every fourth renewal.
    pub load: Option<Load>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Intent {
    Serve,
    Drain,
    /// The node has ended its lease for good, so the leader need not wait it out.
    Surrender,
}

/// Outputs a second.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Load {
    /// The node's busiest shards.
    pub hot: Vec<(ShardId, f32)>,
    /// For each group that it has shards of, all the others added up.
    pub groups: BTreeMap<GroupId, f32>,
    #[serde(default)]
    pub usage: Usage,
}

/// What a node's shards cost beside their calls.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Usage {
    /// The memory that the functions used in the last 30 s need, as a share of the node's budget.
    pub memory: f32,
    /// The WebSockets and streams that a move would cut, for each shard that has any.
    pub sockets: Vec<(ShardId, u32)>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Grant {
    /// The groups that the node will get shards of if a silent peer is expired.
    pub inheriting: Vec<GroupId>,
    /// The last change to the catalog so far. A leader of 0.2.0 doesn't say.
    #[serde(default)]
    pub catalog: Version,
}

/// Where an owner left its shards, and the epochs at which it held them.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Bequest(pub Vec<(Span, Epoch, Option<EstateId>)>);

impl Bequest {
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
