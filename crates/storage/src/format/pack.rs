//! A pack: for each of many objects, one patch that sums up a stretch of its history.
//!
//! It is one stream of frames, cut into files of [`PART_BYTES`]: the patches, in order of shard and
//! object, and each index block somewhere after its own. A large patch is several frames, in page order.

use std::{ops::Range, sync::Arc};

use bytes::Bytes;
use leasehold_model::{Jurisdiction, ObjectKey, ShardId};

use super::{Decoded, FileId, Framed, Index, Step, Wire, ensure, wire_struct};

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
    pub index: Arc<Index>,
}

impl Pack {
    pub fn patch_bytes(&self) -> u64 {
        let index_bytes = self.spans.iter().map(|span| span.bytes.end - span.bytes.start);
        index_bytes.fold(self.total_bytes(), u64::saturating_sub)
    }

    pub fn total_bytes(&self) -> u64 {
        self.spans.last().map_or(0, |span| span.bytes.end)
    }

    /// Jurisdictions' groups have ordinary ones on both sides, and no block has shards of both kinds.
    fn is_mixed(&self) -> bool {
        let jurisdiction = |span: &IndexSpan| span.last.group().jurisdiction();
        let (Some(first), Some(last)) = (self.spans.first(), self.spans.last()) else { return false };
        let reaching = |it: Jurisdiction| {
            self.spans.get(self.spans.partition_point(|span| span.last.group() < it.group()))
        };
        let mut samples = Jurisdiction::ALL.into_iter().filter_map(reaching).chain([last]);
        samples.any(|span| jurisdiction(span) != first.first.group().jurisdiction())
    }

    /// The stretch around `offset` that may be read along with it. It has no byte of another
    /// jurisdiction, where ordinary objects count as one.
    pub fn zone(&self, offset: u64) -> Range<u64> {
        let is_mixed = self.is_mixed();
        let at = self.spans.partition_point(|span| span.bytes.end <= offset);
        let Some(IndexSpan { bytes: next, .. }) = self.spans.get(at) else { return offset..offset };
        let previous_end = self.spans[..at].last().map(|span| span.bytes.end);
        // A block that lies among patches is read alone.
        if next.contains(&offset) && (is_mixed || previous_end.is_some_and(|end| end < next.start)) {
            return next.clone();
        }
        if !is_mixed {
            return 0..self.total_bytes();
        }
        let zone = self.index.zones.iter().find(|zone| zone.contains(&offset));
        zone.map_or(offset..offset, |zone| {
            zone.start.max(previous_end.unwrap_or(0))..zone.end.min(next.start)
        })
    }
}

impl Wire for Pack {
    fn put(&self, out: &mut Vec<u8>) {
        self.id.put(out);
        self.spans.put(out);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        Ok(Self { id: Wire::take(input)?, spans: Wire::take(input)?, index: Arc::default() })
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
