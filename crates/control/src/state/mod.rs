//! The cluster's state, and the changes that lead from one version of it to the next.
//!
//! Applying a change decides nothing, so the leader, its successor and every node reach the same
//! state from the same changes. Only saved changes are ever sent to a node, so a version number
//! means the same thing in every term.

mod holdings;
mod map;
mod ranges;

use bytes::Bytes;
use imbl::OrdMap;
use leasehold_model::{
    Epoch, Format, GroupId, Incarnation, TenantId,
    catalog::{Catalog, Conflict, Transaction},
};
use leasehold_storage::{Descent, EstateId};
use serde::{Deserialize, Serialize};

pub use self::{map::Map, ranges::RangeMap};
pub use self::{
    map::{Node, Rehoming, Standing},
    ranges::Span,
};
use crate::voucher::Voucher;
use leasehold_model::record::Record;

/// How many changes the cluster has had, to the catalog and the map together.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct StateVersion(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    Join(Node),
    Stand(Incarnation, Standing),
    /// The node is expired and settled, and owns nothing.
    Depart(Incarnation),
    /// The group is in use from now on, and belongs in this region.
    Open(GroupId, String),
    /// Gives out vacant shards.
    Assign(Span, Incarnation, Epoch),
    /// Asks the owner for a release. It is never taken back, as the release may be under way.
    Recall(Span, Option<Incarnation>),
    /// The shards are released or their owner is sealed. Without an estate, their state is where it
    /// was when they were assigned.
    Vacate(Span, Option<EstateId>),
    /// The number lets the author recognise its own transaction after a lost answer.
    Commit(u64, Transaction),
    /// The raise to [`Format::V0_3`], as that release knows it.
    AllowScribes,
    /// The cluster is in this higher format from now on.
    Raise(Format),
    /// The file at this key is the [`Voucher`] from now on.
    Vouch(String),
    /// A [recall](Self::Recall) from an owner that is asked for more than it can do.
    RecallAtOnce(Span, Option<Incarnation>),
    /// The group is to have another home. It keeps the old one until it is [opened](Self::Open) there.
    Rehome(GroupId, Rehoming),
    /// Later assignments are of this descent's last term. The first also gives that term to the shards that are being served.
    Descend(Descent),
    /// An [assignment](Self::Assign) that the state had lost, and that the nodes' files show. The shards keep their term.
    Reinstate(Span, Incarnation, Epoch),
}

impl Change {
    pub fn raise(format: Format) -> Self {
        if format == Format::V0_3 { Self::AllowScribes } else { Self::Raise(format) }
    }

    fn format(&self) -> Format {
        match *self {
            Self::AllowScribes => Format::V0_3,
            Self::Raise(format) => format,
            Self::Rehome(..) | Self::Descend(_) | Self::Reinstate(..) => Format::V0_6,
            Self::Vouch(_) | Self::RecallAtOnce(..) => Format::V0_4,
            Self::Open(group, _) if group.0 >= GroupId::count_in(Format::V0_3) => Format::V0_4,
            _ => Format::FIRST,
        }
    }
}

/// The changes in one slot of the leader's log.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Batch {
    pub after: StateVersion,
    pub changes: Vec<Change>,
}

impl Record for Batch {
    const MAGIC: [u8; 4] = *b"LHcb";

    fn format(&self) -> Format {
        self.changes.iter().map(Change::format).max().unwrap_or(Format::FIRST)
    }
}

/// A clone is a cheap snapshot.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct State {
    pub version: StateVersion,
    pub map: Map,
    pub catalog: Catalog,
    /// The last version that changed the catalog.
    pub catalog_version: StateVersion,
    pub last_commits: OrdMap<TenantId, u64>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub voucher: Option<Voucher>,
}

impl Record for State {
    const MAGIC: [u8; 4] = *b"LHcs";

    fn format(&self) -> Format {
        self.map.format()
    }
}

#[derive(Debug, thiserror::Error)]
#[error("the changes after version {} don't fit version {}", .after.0, .have.0)]
pub struct Mismatch {
    after: StateVersion,
    have: StateVersion,
}

impl State {
    /// A change that fails has no effect.
    pub fn apply(&mut self, change: &Change) -> Result<(), Conflict> {
        let version = StateVersion(self.version.0 + 1);
        if let Change::Commit(id, transaction) = change {
            self.catalog.commit(transaction)?;
            self.last_commits.insert(transaction.tenant, *id);
            self.catalog_version = version;
        } else if let Change::Vouch(key) = change {
            let former = self.voucher.take().map(|former| former.key);
            self.voucher = Some(Voucher { key: key.clone(), since: version, former });
        } else {
            self.map.apply(change);
            self.map.version = version;
        }
        self.version = version;
        Ok(())
    }

    /// Takes what a leader has sent to a process that follows it.
    pub fn advance(
        state: Option<Self>,
        snapshot: Option<Bytes>,
        batches: &[Bytes],
    ) -> Result<Self, Box<dyn std::error::Error + Send + Sync>> {
        let mut state = match snapshot {
            Some(snapshot) => Self::decode(&snapshot)?,
            None => state.ok_or("changes came without a snapshot")?,
        };
        for batch in batches {
            state.follow(&Batch::decode(batch)?)?;
        }
        Ok(state)
    }

    /// After an error, the state is of no use.
    pub fn follow(&mut self, batch: &Batch) -> Result<(), Mismatch> {
        let mismatch = Mismatch { after: batch.after, have: self.version };
        let fits =
            batch.after == self.version && batch.changes.iter().all(|change| self.apply(change).is_ok());
        fits.then_some(()).ok_or(mismatch)
    }
}
