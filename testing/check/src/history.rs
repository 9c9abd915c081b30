//! What clients asked of one object and were told, beside what the object says in the end.
//!
//! Every object here numbers its changes and lists them in a ledger, and every answer names the version
//! that it saw. The ledger is thus a claimed order of events, and checking it takes no search.

use std::fmt;

use serde::{Deserialize, Serialize};

/// Microseconds since the run began, on the one clock of the process that made the calls.
pub type Micros = u64;

/// Names a write. The ledger lists it under the same key.
pub type Key = u64;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct History {
    pub object: String,
    pub calls: Vec<Call>,
    /// Read after every call had ended. The entry at index `i` made version `i + 1`.
    pub ledger: Vec<Entry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Call {
    pub start: Micros,
    pub end: Micros,
    pub outcome: Outcome,
    /// False for what was merely overheard, or sent into a known fault. It is checked, but is no stall.
    pub timed: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Outcome {
    Read(Seen),
    ReadFailed,
    /// The write made the version that was seen.
    Wrote(Key, Seen),
    /// The object turned the write down, which is a read.
    Refused(Seen),
    /// The last attempt was turned down, but an earlier one got no answer and may yet take effect.
    RefusedInDoubt(Key, Seen),
    /// The write may take effect once, at any time from its start on.
    InDoubt(Key),
}

/// A claim that at `version`, one part of the object's state had this value.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Seen {
    pub version: u64,
    pub part: u64,
    pub value: u64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Entry {
    /// None if the object made the change by itself, in an alarm.
    pub key: Option<Key>,
    /// The parts that it changed, with their new values. Every part starts at 0.
    pub sets: Vec<(u64, u64)>,
}

impl Outcome {
    pub fn seen(self) -> Option<Seen> {
        match self {
            Self::Read(seen) | Self::Wrote(_, seen) | Self::Refused(seen) | Self::RefusedInDoubt(_, seen) => {
                Some(seen)
            }
            Self::ReadFailed | Self::InDoubt(_) => None,
        }
    }

    pub fn is_write(self) -> bool {
        !matches!(self, Self::Read(_) | Self::ReadFailed)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Breach {
    /// A confirmed write is not in the ledger where it was confirmed.
    LostWrite,
    /// Someone saw a state that is no part of the object's history.
    ForkedState,
    /// A call that began after another had ended is ordered before it.
    StaleAnswer,
    /// One write took effect twice.
    RepeatedWrite,
    /// The ledger has a write that nobody sent, or that was refused.
    PhantomWrite,
    SoldTwice,
    /// The ledger breaks the object's own rules, or has gaps.
    ImpossibleLedger,
    /// An alarm was set and never ran.
    MissedAlarm,
    /// An answer that the function can't give.
    GarbledAnswer,
    /// The object's ledger could not be read in the end.
    Unreachable,
    /// A WebSocket stayed open, and a message in either direction was skipped or overtaken.
    LostFrame,
    /// A WebSocket's message came twice, in either direction.
    RepeatedFrame,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Violation {
    pub breach: Breach,
    pub object: String,
    pub evidence: String,
}

impl fmt::Display for Violation {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?} at {}: {}", self.breach, self.object, self.evidence)
    }
}
