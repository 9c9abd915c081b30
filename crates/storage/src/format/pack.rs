//! A pack: for each of many objects, one patch that sums up a stretch of its history.
//!
//! It is one stream of frames, cut into files of [`PART_BYTES`]: first the patches, in order of
//! shard and object, and then the index blocks. A large patch is several frames, in page order.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use leasehold_model::{ObjectKey, ShardId};

use super::{Decoded, FileId, Framed, Step, Wire, ensure, wire_struct};

pub const PART_BYTES: u64 = 8 << 20;

/// An object's place in the order of a pack.
pub type Place = (ShardId, ObjectKey);

/// An object has one entry, or two if the second is an unfinished commit. With a gap in its history it has more.
#[derive(Clone, Debug, PartialEq)]
pub struct Entry {
    pub place: Place,
    pub step: Step,
    pub bytes: Range<u64>,
}

wire_struct!(Entry { place, step, bytes });

#[derive(Debug, PartialEq)]
pub struct IndexBlock(pub Vec<Entry>);

wire_struct!(IndexBlock { 0 });

impl Framed for IndexBlock {
    const MAGIC: [u8; 3] = *b"LHI";
}

/// Where an index block is and which shards it covers, so that an heir reads only its own.
#[derive(Clone, Debug, PartialEq)]
pub struct IndexSpan {
    pub first: ShardId,
    pub last: ShardId,
    pub bytes: Range<u64>,
}

wire_struct!(IndexSpan { first, last, bytes });

#[derive(Debug, PartialEq)]
pub struct Pack {
    pub id: Arc<FileId>,
    pub spans: Vec<IndexSpan>,
    /// As much of the index as has been loaded. A manifest stores only the fields above.
    pub entries: Vec<Entry>,
}

impl Pack {
    pub fn patch_bytes(&self) -> u64 {
        self.spans.first().map_or(0, |span| span.bytes.start)
    }

    pub fn total_bytes(&self) -> u64 {
        self.spans.last().map_or(0, |span| span.bytes.end)
    }

    /// The stretch around `offset` that may be read along with it. It has no byte of another
    /// jurisdiction, where ordinary objects count as one. Jurisdictions' shards come last.
    pub fn zone(&self, offset: u64) -> Range<u64> {
        let jurisdiction = |shard: ShardId| shard.group().jurisdiction();
        let (Some(first), Some(last)) = (self.spans.first(), self.spans.last()) else { return 0..0 };
        if jurisdiction(first.first) == jurisdiction(last.last) {
            return 0..self.total_bytes();
        }
        if let Some(span) = self.spans.iter().find(|span| span.bytes.contains(&offset)) {
            return span.bytes.clone();
        }
        let at = self.entries.partition_point(|entry| entry.bytes.end <= offset);
        let Some(entry) = self.entries.get(at) else { return offset..offset };
        let is_alike = |other: &Entry| jurisdiction(other.place.0) == jurisdiction(entry.place.0);
        let first = self.entries[..at].partition_point(|other| !is_alike(other));
        let last = at + self.entries[at..].partition_point(is_alike) - 1;
        self.entries[first].bytes.start..self.entries[last].bytes.end
    }

    pub fn entries_of(&self, place: &Place) -> impl Iterator<Item = &Entry> {
        let first = self.entries.partition_point(|entry| entry.place < *place);
        self.entries[first..].iter().take_while(move |entry| entry.place == *place)
    }
}

impl Wire for Pack {
    fn put(&self, out: &mut Vec<u8>) {
        self.id.put(out);
        self.spans.put(out);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        Ok(Self { id: Wire::take(input)?, spans: Wire::take(input)?, entries: Vec::new() })
    }
}

/// A start and a length.
impl Wire for Range<u64> {
    fn put(&self, out: &mut Vec<u8>) {
        (self.start, self.end - self.start).put(out);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let (start, length): (u64, u64) = Wire::take(input)?;
        ensure(start < 1 << 50 && (1..1 << 50).contains(&length), "a range is impossible")?;
        Ok(start..start + length)
    }
}
