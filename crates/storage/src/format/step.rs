//! What a patch means for its object: which state it follows and which it makes.

use std::sync::Arc;

use leasehold_model::ObjectKey;
use xxhash_rust::xxh3::xxh3_64;

use super::wire_struct;

/// The checksum of all of an object's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Checksum(pub [u8; 8]);

impl Checksum {
    /// The checksum of an object with no files.
    pub const NOTHING: Self = Self([0; 8]);
}

wire_struct!(Checksum { 0 });

/// All that is known of an object without reading its files.
#[derive(Clone, Debug, PartialEq)]
pub struct Head {
    pub checksum: Checksum,
    pub size: u64,
    pub alarm_ms: Option<u64>,
    pub name: Option<Arc<str>>,
}

impl Head {
    pub const NOTHING: Self = Self { checksum: Checksum::NOTHING, size: 0, alarm_ms: None, name: None };

    pub fn exists(&self) -> bool {
        self.checksum != Checksum::NOTHING || self.alarm_ms.is_some()
    }

    /// Stands for one object in this state.
    pub fn digest(&self, key: &ObjectKey) -> u64 {
        let alarm = self.alarm_ms.unwrap_or(u64::MAX).to_le_bytes();
        xxh3_64(&[&key.namespace.0[..], &key.id.0, &self.checksum.0, &alarm].concat())
    }
}

wire_struct!(Head { checksum, size, alarm_ms, name });

/// A commit, a piece of a large one, or several of those in a row.
#[derive(Clone, Debug, PartialEq)]
pub struct Step {
    /// It carries on a commit that an earlier step left unfinished.
    pub continues: bool,
    /// It counts only if a later step finishes it.
    pub unfinished: bool,
    pub before: Checksum,
    pub after: Head,
}

wire_struct!(Step { continues, unfinished, before, after });

impl Step {
    pub fn then(&self, later: &Self) -> Self {
        let before = if later.is_base() { later.before } else { self.before };
        Self { continues: self.continues, before, ..later.clone() }
    }

    /// Whether its patch applies to no files at all, whatever came before.
    pub fn is_base(&self) -> bool {
        self.before == Checksum::NOTHING
    }
}
