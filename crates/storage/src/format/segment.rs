//! A segment: the payload of one slot of a node's log, with the commits of all its objects.

use bytes::Bytes;
use leasehold_model::{Epoch, ObjectKey, ShardId};
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use super::{
    Decoded, Epochs, Framed, Listing, Malformed, Manifest, Patch, Place, Reversal, Step, Wire, wire_struct,
};

/// A short stand-in for an object's key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Fingerprint([u8; 8]);

wire_struct!(Fingerprint { 0 });

impl Fingerprint {
    pub fn of(key: &ObjectKey) -> Self {
        Self(xxh3_64_with_seed(&key.id.0, xxh3_64(&key.namespace.0)).to_le_bytes())
    }
}

#[derive(Clone, Debug, PartialEq)]
pub struct Commit {
    pub place: Place,
    pub epoch: Epoch,
    pub step: Step,
    pub patch: Patch,
    /// It is not stored.
    pub reversal: Option<Box<Reversal>>,
}

impl Wire for Commit {
    fn put(&self, out: &mut Vec<u8>) {
        (self.place, self.epoch).put(out);
        self.step.put(out);
        self.patch.put(out);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let ((place, epoch), (step, patch)) = Wire::take(input)?;
        Ok(Self { place, epoch, step, patch, reversal: None })
    }
}

#[derive(Clone, Debug, PartialEq)]
pub enum Record {
    Commit(Commit),
    /// These shards start from this state. It precedes every commit at their epochs.
    Adopt(Manifest),
    /// These shards take no more commits. Their state stays, since an heir may not be recorded yet.
    Release(Epochs),
    /// The coordinator has recorded that these shards are elsewhere.
    Discard(Epochs),
    /// The losses in these shards, or just those of one object, no longer bar serving.
    AcceptLoss(Epochs, Option<Fingerprint>),
    /// From format 5.
    Stragglers(Listing),
}

impl Wire for Record {
    fn put(&self, out: &mut Vec<u8>) {
        fn tagged(tag: u8, body: &impl Wire, out: &mut Vec<u8>) {
            tag.put(out);
            body.put(out);
        }
        match self {
            Self::Commit(commit) => tagged(0, commit, out),
            Self::Adopt(manifest) => tagged(1, manifest, out),
            Self::Release(shards) => tagged(2, shards, out),
            Self::Discard(shards) => tagged(3, shards, out),
            Self::AcceptLoss(shards, object) => {
                tagged(4, shards, out);
                object.put(out);
            }
            Self::Stragglers(listing) => tagged(5, listing, out),
        }
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        Ok(match u8::take(input)? {
            0 => Self::Commit(Wire::take(input)?),
            1 => Self::Adopt(Wire::take(input)?),
            2 => Self::Release(Wire::take(input)?),
            3 => Self::Discard(Wire::take(input)?),
            4 => Self::AcceptLoss(Wire::take(input)?, Wire::take(input)?),
            5 => Self::Stragglers(Wire::take(input)?),
            _ => return Err(Malformed("no such kind of record")),
        })
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Touched {
    pub shard: ShardId,
    pub epoch: Epoch,
    pub object: Fingerprint,
}

wire_struct!(Touched { shard, epoch, object });

#[derive(Clone, Debug, PartialEq)]
pub struct Segment {
    /// The number of the incarnation's latest checkpoint.
    pub checkpoint: Option<u64>,
    /// What the segment before this one touched. If that one is damaged, this names the victims.
    pub previous: Vec<Touched>,
    pub records: Vec<Record>,
}

wire_struct!(Segment { checkpoint, previous, records });

impl Framed for Segment {
    const MAGIC: [u8; 3] = *b"LHS";
}

impl Segment {
    pub fn touched(&self) -> Vec<Touched> {
        let mut touched = Vec::from_iter(self.records.iter().filter_map(|record| match record {
            Record::Commit(Commit { place: (shard, key), epoch, .. }) => {
                Some(Touched { shard: *shard, epoch: *epoch, object: Fingerprint::of(key) })
            }
            _ => None,
        }));
        touched.sort();
        touched.dedup();
        touched
    }
}
