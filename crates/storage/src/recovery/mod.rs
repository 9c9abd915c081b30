//! What others do with an incarnation's files: settle them, inherit from them, sweep them up, and
//! read them with no cluster running.

mod archive;
mod checked;
mod copy;
mod estate;
mod fall_back;
mod leftovers;
mod mend;
mod portion;
mod replay;
mod returned;
mod settle;
mod sweep;
mod traces;

use std::collections::BTreeMap;

use leasehold_bucket::{Bucket, BucketUrl};
use leasehold_log::Log;
use leasehold_model::{Incarnation, Slot};

pub use archive::{Archive, unless_down};
pub use checked::Checked;
pub use estate::{Assignment, Estate, EstateId, load_indexes};
pub use fall_back::BackedUp;
pub use mend::inherit_or_mend;
pub use portion::{Finding, Portion, Problems};
pub use replay::prepared::{Prepared, prepare};
pub use returned::read_settled_log;
pub use settle::{Known, SETTLER_NUMBERS, erase_log, settle};
pub use sweep::{Roots, SweepError, Swept, sweep};
pub use traces::{Descents, Stage, SweptBy, Tenure, Trace, Traces};

use crate::{format::FileId, packs::Files};

/// The number of each estate that a backup writes. A node's own files have higher ones.
pub const BACKUP_ESTATE: u64 = 1;

/// Where one incarnation keeps its log and its files.
pub struct Home {
    pub files: Files,
    pub log: Log,
    incarnation: Incarnation,
    bucket: Option<BucketUrl>,
    /// By scribe and number. No shared log is taken to end before this.
    shared_lengths: BTreeMap<Incarnation, BTreeMap<u64, Slot>>,
    /// A replay of a log whose end is gone gives what is left of it, though that stays barred.
    keeps_remains: bool,
}

impl Home {
    pub fn new(files: &Files, bucket: &Bucket, incarnation: Incarnation) -> Self {
        let log = Log::new(files.env.clone(), bucket.clone(), &format!("logs/{incarnation}"));
        let bucket = (bucket.url() != files.buckets.control().url()).then(|| bucket.url().clone());
        Self {
            files: files.clone(),
            log,
            incarnation,
            bucket,
            shared_lengths: BTreeMap::new(),
            keeps_remains: false,
        }
    }

    pub fn file(&self, number: u64) -> FileId {
        FileId { incarnation: self.incarnation, number, bucket: self.bucket.clone() }
    }
}
