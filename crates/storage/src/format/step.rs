//! What a patch means for its object: which state it follows and which it makes.

use std::sync::Arc;

use bytes::Bytes;
use leasehold_model::ObjectKey;
use xxhash_rust::xxh3::xxh3_64;

use super::{Decoded, Version, Wire, ensure, wire_struct};

/// The checksum of all of an object's files.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Checksum(pub [u8; 8]);

impl Checksum {
    /// The checksum of an object with no files.
    pub const NOTHING: Self = Self([0; 8]);
}

wire_struct!(Checksum { 0 });

/// When a commit was made, in 1,024ths of a millisecond since 1970. The fraction only keeps an object's commits apart.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Stamp(pub u64);

impl Stamp {
    /// Of an object with no history, or one that was last written below format 5.
    pub const NONE: Self = Self(0);

    pub fn ms(self) -> u64 {
        self.0 >> 10
    }

    /// One that is over a second ahead is not followed, or a clock that was once wrong would misdate every later commit.
    #[must_use]
    pub fn next(self, now_ms: u64) -> Self {
        Self(if (now_ms..now_ms + 1000).contains(&self.ms()) { self.0 + 1 } else { now_ms.max(1) << 10 })
    }
}

wire_struct!(Stamp { 0 });

/// All that is known of an object without reading its files.
#[derive(Clone, Debug, PartialEq)]
pub struct Head {
    pub checksum: Checksum,
    pub size: u64,
    pub alarm_ms: Option<u64>,
    pub name: Option<Arc<str>>,
    /// Of its last commit.
    pub stamp: Stamp,
}

impl Head {
    pub const NOTHING: Self =
        Self { checksum: Checksum::NOTHING, size: 0, alarm_ms: None, name: None, stamp: Stamp::NONE };

    pub fn version(&self) -> Version {
        (self.stamp, self.checksum)
    }

    pub fn exists(&self) -> bool {
        self.checksum != Checksum::NOTHING || self.alarm_ms.is_some()
    }

    /// Stands for one object in this state.
    pub fn digest(&self, key: &ObjectKey) -> u64 {
        let alarm = self.alarm_ms.unwrap_or(u64::MAX).to_le_bytes();
        xxh3_64(&[&key.namespace.0[..], &key.id.0, &self.checksum.0, &alarm].concat())
    }
}

/// The stamp shares the name's flag, so a head without one is as every release reads it.
impl Wire for Head {
    fn put(&self, out: &mut Vec<u8>) {
        let stamp = Some(self.stamp).filter(|stamp| *stamp != Stamp::NONE);
        ((self.checksum, self.size), self.alarm_ms).put(out);
        out.push(u8::from(self.name.is_some()) | u8::from(stamp.is_some()) << 1);
        self.name.iter().for_each(|name| name.put(out));
        stamp.iter().for_each(|stamp| stamp.put(out));
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let (((checksum, size), alarm_ms), flags): (_, u8) = Wire::take(input)?;
        ensure(flags < 4, "a flag is neither set nor clear")?;
        let name = (flags & 1 != 0).then(|| Wire::take(input)).transpose()?;
        let stamp = if flags & 2 != 0 { Wire::take(input)? } else { Stamp::NONE };
        Ok(Self { checksum, size, alarm_ms, name, stamp })
    }
}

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
