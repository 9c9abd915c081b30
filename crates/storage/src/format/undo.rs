//! What history is made of: for each commit, the patch that takes it back.
//!
//! A file of history is its [`Contents`], and then its blocks, whose undos are in order of place.

use std::ops::Range;

use bytes::Bytes;
use leasehold_model::{Kind, NamespaceId};

use super::{Checksum, Decoded, Framed, Head, PageDiff, Patch, Place, Stamp, Suffix, Wire, wire_struct};

/// Tells one of an object's states from all its others.
pub type Version = (Stamp, Checksum);

/// Takes back one commit or a few in a row, or is a piece of what does.
#[derive(Clone, Debug, PartialEq)]
pub struct Undo {
    pub place: Place,
    pub after: Version,
    pub before: Head,
    pub piece: u32,
    pub pieces: u32,
    /// It takes back the keeping of a promise to restore.
    pub ends_session: bool,
    /// A [`Patch`], which merges copy without decoding. One that leads to no files may be empty.
    pub patch: Bytes,
}

wire_struct!(Undo { place, after, before, piece, pieces, ends_session, patch });

impl Undo {
    /// Two that are equal in this are copies.
    pub fn position(&self) -> (Place, Version, Version, u32, u32) {
        (self.place, self.after, self.before.version(), self.pieces, self.piece)
    }

    pub fn namespace(&self) -> (Kind, NamespaceId) {
        (self.place.1.kind, self.place.1.namespace)
    }

    /// About its length before compression.
    pub fn size(&self) -> u64 {
        (96 + self.before.name.as_ref().map_or(0, |name| name.len()) + self.patch.len()) as u64
    }

    pub fn encode(patch: &Patch) -> Bytes {
        let mut bytes = Vec::new();
        patch.put(&mut bytes);
        bytes.into()
    }

    pub fn decode(&self) -> Decoded<Patch> {
        Patch::take(&mut self.patch.clone())
    }
}

/// An undo as it is first noted. It goes with its commit through the node's memory, and is in no log.
#[derive(Clone, Debug, PartialEq)]
pub struct Reversal {
    pub before: Head,
    /// The length that each file had, if it was there.
    pub files: Vec<(Suffix, Option<u64>)>,
    /// In the order of the edits, each with its place in `files`.
    pub pages: Vec<(usize, u32, PageDiff)>,
}

#[derive(Debug, PartialEq)]
pub struct UndoBlock(pub Vec<Undo>);

wire_struct!(UndoBlock { 0 });

impl Framed for UndoBlock {
    const MAGIC: [u8; 3] = *b"LHX";
}

#[derive(Clone, Debug, PartialEq)]
pub struct UndoSpan {
    pub first: Place,
    pub last: Place,
    /// Counted from the end of the contents.
    pub bytes: Range<u64>,
}

wire_struct!(UndoSpan { first, last, bytes });

#[derive(Debug, Default, PartialEq)]
pub struct Contents {
    pub namespaces: Vec<(Kind, NamespaceId)>,
    pub blocks: Vec<UndoSpan>,
}

wire_struct!(Contents { namespaces, blocks });

impl Framed for Contents {
    const MAGIC: [u8; 3] = *b"LHY";
}

/// Lies beside the pack of a fold while some undos have yet to be read from it, so that an heir can do that instead.
#[derive(Clone, Debug, PartialEq)]
pub struct Owed(pub Vec<(leasehold_model::ShardId, super::Fingerprint)>);

impl Owed {
    pub const PART: &str = "owed";
}

wire_struct!(Owed { 0 });

impl Framed for Owed {
    const MAGIC: [u8; 3] = *b"LHJ";
}

/// From this time on, every commit has a stamp and none has been given up.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Since(pub u64);

wire_struct!(Since { 0 });

impl Framed for Since {
    const MAGIC: [u8; 3] = *b"LHZ";
}

/// A state that an object's history has been seen to lead back to.
#[derive(Clone, Debug, PartialEq)]
pub struct PastState {
    pub(crate) head: Head,
    /// The state from which it was found.
    pub(crate) present: Head,
}

wire_struct!(PastState { head, present });

impl Framed for PastState {
    const MAGIC: [u8; 3] = *b"LHH";
}

impl PastState {
    /// Of the larger of the two states.
    pub fn size(&self) -> u64 {
        self.head.size.max(self.present.size)
    }

    pub fn is_larger(&self) -> bool {
        self.head.size > self.present.size
    }

    pub fn is_changed(&self) -> bool {
        (self.head.checksum, self.head.alarm_ms) != (self.present.checksum, self.present.alarm_ms)
    }

    pub fn to_bytes(&self) -> Bytes {
        self.to_frame()
    }

    /// Bytes may follow it.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        Self::from_frame(bytes.get(..super::frame::length(bytes).ok()?)?).ok()
    }
}
