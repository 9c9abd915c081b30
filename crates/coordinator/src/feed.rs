//! The saved changes that nodes follow. Each is encoded once, however many nodes ask for it.

use std::collections::VecDeque;

use bytes::Bytes;
use leasehold_bucket::Anchors;
use leasehold_control::{state::StateVersion, wire::Reply};

/// Batches from before the snapshot are kept up to this size, to spare a lagging node the snapshot.
const HISTORY_BYTES: usize = 1 << 20;

#[derive(Default)]
pub(super) struct Feed {
    pub version: StateVersion,
    /// A new leader has none until it has encoded its state.
    snapshot: Option<(StateVersion, Bytes)>,
    /// Each with the version that it follows. They have no gaps, and reach back to the snapshot.
    batches: VecDeque<(StateVersion, Bytes)>,
    bytes: usize,
}

impl Feed {
    pub fn push(&mut self, after: StateVersion, version: StateVersion, batch: Bytes) {
        self.bytes += batch.len();
        self.batches.push_back((after, batch));
        self.version = version;
    }

    /// `version` is saved.
    pub fn set_snapshot(&mut self, version: StateVersion, snapshot: Bytes) {
        self.snapshot = Some((version, snapshot));
        self.version = self.version.max(version);
        while let Some((_, batch)) =
            self.batches.pop_front_if(|old| old.0 < version && self.bytes > HISTORY_BYTES)
        {
            self.bytes -= batch.len();
        }
    }

    fn position(&self, version: StateVersion) -> Option<usize> {
        self.batches.binary_search_by_key(&version, |(after, _)| *after).ok()
    }

    pub fn has_news(&self, have: Option<StateVersion>) -> bool {
        Some(self.version) > have
            && (self.snapshot.is_some() || have.and_then(|it| self.position(it)).is_some())
    }

    /// What brings a node from `have` up to date, once there [is news](Self::has_news) for it.
    pub fn since(&self, have: Option<StateVersion>, anchors: Option<Anchors>) -> Reply {
        let (snapshot, first) = match (have.and_then(|have| self.position(have)), &self.snapshot) {
            (Some(first), _) => (None, first),
            (None, Some((version, bytes))) => {
                (Some(bytes.clone()), self.position(*version).unwrap_or(self.batches.len()))
            }
            (None, None) => return Reply::NotYet,
        };
        Reply::Changes {
            anchors,
            snapshot,
            batches: self.batches.range(first..).map(|(_, batch)| batch.clone()).collect(),
        }
    }
}
