//! What an old owner and an heir say to each other. Every message may be lost, late or repeated.

use std::sync::Arc;

use leasehold_model::{Epoch, Incarnation, ObjectKey, Slot};

use crate::format::{Bequest, FileId, Framed, PartyId, Patch, Step, wire_enum, wire_struct};

/// What a straggler did. A party's deeds are numbered from zero, through all of its shard's owners.
#[derive(Clone, Debug, PartialEq)]
pub enum Deed {
    /// `bytes` is what it costs in memory.
    Commit { key: ObjectKey, step: Step, patch: Patch, bytes: u64 },
    /// Its instance has ended.
    Back { key: ObjectKey },
}

wire_enum!(Deed { 0 => Commit { key, step, patch, bytes }, 1 => Back { key } });

impl Deed {
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Commit { bytes, .. } => *bytes,
            Self::Back { .. } => 0,
        }
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Report {
    pub party: PartyId,
    /// The epoch at which the sender takes the heir to own the shard.
    pub epoch: Epoch,
    /// The number of the first deed.
    pub first: u64,
    pub deeds: Vec<Arc<Deed>>,
}

wire_struct!(Report { party, epoch, first, deeds });

#[derive(Clone, Debug, PartialEq)]
pub enum Errand {
    /// Answered as soon as the deeds have their places in the log, so that the next round need not wait for the store.
    Round { to: Incarnation, from: Incarnation, reports: Vec<Report> },
    /// Answered once the heir's gate would let go an output that follows this batch.
    Watch { to: Incarnation, batch: Slot },
    /// What an estate that is about to be written has for the heir. It gets no answer.
    Notice { to: Incarnation, estate: FileId, bequest: Bequest },
}

wire_enum!(Errand { 0 => Round { to, from, reports }, 1 => Watch { to, batch }, 2 => Notice { to, estate, bequest } });

impl Framed for Errand {
    const MAGIC: [u8; 3] = *b"LHU";
}

#[derive(Clone, Debug, PartialEq)]
pub enum Verdict {
    /// The party is listed, and the heir has so many of its deeds. Its gate is open, or must be watched for `batch`.
    /// `wanted` must leave.
    Taken {
        count: u64,
        batch: Option<Slot>,
        wanted: Vec<ObjectKey>,
    },
    /// The shard is still arriving.
    NotYet {},
    /// The shard has left that epoch. Its next owner knows what became of the party.
    Moved {},
    Dropped {},
}

wire_enum!(Verdict { 0 => Taken { count, batch, wanted }, 1 => NotYet {}, 2 => Moved {}, 3 => Dropped {} });

#[derive(Clone, Debug, PartialEq)]
pub enum Answer {
    /// One for each report.
    Verdicts { verdicts: Vec<Verdict> },
    /// The gate is open for all batches below this one.
    Passed { through: Slot },
}

wire_enum!(Answer { 0 => Verdicts { verdicts }, 1 => Passed { through } });

impl Framed for Answer {
    const MAGIC: [u8; 3] = *b"LHV";
}
