//! Takes an object back to an earlier moment.
//!
//! History is a list of *undos*, which lead backwards from the live state. No live state depends on it, so nothing
//! here can lose a write. Each state has the stamp of its last commit, and each undo names the states on either side of
//! it. So the live state itself says which undo must exist, that one names the next, and whatever the store has lost or
//! fails to list is a gap, and never a time with no writes.
//!
//! | Module | What happens |
//! | --- | --- |
//! | `reversal`, `record` | Each commit's undo is kept in memory, and written beside its fold |
//! | `debts`, `dig` | One that was not in memory is read from the packs. Until then its pack is not merged, and an heir can do it |
//! | `shelf`, `sort`, `tend` | The files, which are sorted by group, merged, erased and expired |
//! | `since` | How far back stamps tell the whole story |
//! | `boundary`, `reading`, `retrace` | Undos are followed back from the last fold to a moment |
//! | `rewind`, `draft` | That state is rebuilt on the disk, and committed like any other write |

mod bookmark;
mod boundary;
mod debts;
mod dig;
mod draft;
mod error;
mod reading;
mod record;
mod retrace;
mod reversal;
mod rewind;
mod shelf;
mod since;
mod sort;
mod tend;

use std::{collections::BTreeSet, sync::Arc, time::Duration};

use leasehold_bucket::BucketUrl;
use leasehold_model::Kind;

pub use self::{
    bookmark::Bookmark,
    error::HistoryError,
    shelf::HISTORY_PREFIX,
    tend::{Keeper, Rounds},
};
pub(super) use self::{debts::Debts, record::Recorder};
use super::{Storage, StorageNode};
use crate::times::LONGEST_RETENTION;

type Result<T> = std::result::Result<T, HistoryError>;

#[derive(Clone, Copy, Debug)]
pub struct HistoryOptions {
    /// At most 30 days count. With zero, nothing is recorded, and what there is expires.
    pub retention: Duration,
    /// Which objects have a history.
    pub kinds: fn(Kind) -> bool,
}

/// The history of the objects that one incarnation serves.
#[derive(Clone)]
pub struct History {
    node: Arc<StorageNode>,
    retention: Duration,
    /// Those beside the node's own in which an earlier owner may have left files.
    other_buckets: Vec<BucketUrl>,
}

impl Storage {
    /// `log_buckets` are all that the cluster has ever used.
    pub fn history(&self, log_buckets: &[BucketUrl]) -> History {
        let node = self.node.clone();
        let all = BTreeSet::from_iter(log_buckets.iter().chain([node.files.buckets.control().url()]));
        let other_buckets = all.into_iter().filter(|url| *url != node.bucket.url()).cloned().collect();
        let retention =
            node.options.history.map(|it| it.retention.min(LONGEST_RETENTION)).unwrap_or_default();
        History { node, retention, other_buckets }
    }
}
