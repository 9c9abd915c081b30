//! What a leader writes to the control bucket. Each file is a [`Record`].
//!
//! | Key | Magic | Holds |
//! | --- | --- | --- |
//! | `control/terms/<term>` | `LHct` | The [`Claim`](leasehold_control::term::Claim) that won the term |
//! | `control/logs/<term>/<slot>` | `LHce` | An [`Entry`], inside a segment of the fenced log |
//! | `control/snapshots/<term>-<version>` | `LHcs` | The whole [`State`](leasehold_control::state::State) |
//! | `control/snapshots/<term>-<version>-copy` | `LHcs` | The same bytes |
//! | `control/reached` | `LHcv` | A version that is [known to be saved](crate::reached) |
//! | `control/format` | `LHcf` | The [cluster's format](crate::stamp) |
//!
//! No one file is needed. A snapshot is written twice, and so is a batch: the entry after it echoes
//! it, and nothing is acted on until both are saved.

use std::time::Duration;

use bytes::Bytes;
use leasehold_bucket::{Anchors, Bucket};
use leasehold_control::{settlement::SharedLengths, state::StateVersion, term::Term};
use leasehold_log::{Log, ReadError};
use leasehold_model::{Env, Format, Incarnation, Slot, record::Record};
use serde::{Deserialize, Serialize};

use crate::leader::{Quorum, Rival};

pub(super) const SNAPSHOTS: &str = "control/snapshots/";

/// One slot of a term's log. The last one says all that a successor needs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Entry {
    /// `None` until the leader has sealed the earlier terms and saved what they came to.
    pub base: Option<Base>,
    /// An encoded [`Batch`](leasehold_control::state::Batch), as nodes are sent it.
    pub batch: Option<Bytes>,
    /// How many leaders in a row have heard under half of the fleet.
    #[serde(rename = "doubts")]
    pub resignations: u32,
    /// The leader has stopped, or has lost the nodes in a hand-over, so standbys need not wait.
    pub resigned: bool,
    /// The batch of the entry before.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub echo: Option<Bytes>,
    /// The version after this entry. `None` if the leader is of a release that writes no echoes.
    #[serde(default)]
    pub version: Option<StateVersion>,
    /// Shards are being handed over, so standbys should take over after so short a silence.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub patience: Option<Duration>,
    /// For how long each late node has been silent, so that a successor need not count from nothing.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub silences: Vec<(Incarnation, Duration)>,
    /// How far some nodes have said that their logs are saved.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub lengths: Vec<(Incarnation, Slot)>,
    #[serde(default, skip_serializing_if = "SharedLengths::is_empty")]
    pub shared_lengths: SharedLengths,
    /// `None` if the leader has stopped, and in what releases before 0.3.0 stored.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quorum: Option<Quorum>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub rivals: Vec<Rival>,
    /// A successor that has just started knows the log buckets by these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub anchors: Option<Anchors>,
}

/// The state is the snapshot of `version`, and then the batches from `slot` on.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Base {
    pub version: StateVersion,
    pub slot: Slot,
    /// The term that wrote the snapshot, unless that is this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub earlier_term: Option<Term>,
}

impl Entry {
    /// One that doesn't make its term count.
    pub fn before_base() -> Self {
        Self { version: Some(StateVersion::default()), ..Self::default() }
    }
}

impl Record for Entry {
    const MAGIC: [u8; 4] = *b"LHce";

    fn format(&self) -> Format {
        self.base.and_then(|base| base.earlier_term).map_or(Format::FIRST, |_| Format::V0_4)
    }
}

pub(super) fn log_of(env: &Env, bucket: &Bucket, term: Term) -> Log {
    Log::new(env.clone(), bucket.clone(), &format!("control/logs/{term}"))
}

/// Whether anyone has written to a term's log. Its first slot is never deleted, so this holds though the claim is lost.
pub(super) async fn has_begun(env: &Env, bucket: &Bucket, term: Term) -> bool {
    !matches!(log_of(env, bucket, term).read(Slot(0)).await, Err(ReadError::Missing { .. }))
}

/// A snapshot and its copy. Keys sort by age.
pub(super) fn snapshot_keys(term: Term, version: StateVersion) -> [String; 2] {
    ["", "-copy"].map(|suffix| format!("{SNAPSHOTS}{term}-{:020}{suffix}", version.0))
}
