//! A manifest says where the whole state of some shards is. It is an estate when shards change
//! hands, the content of an adoption in the heir's log, and the heart of a checkpoint.

use std::{collections::BTreeMap, fmt::Display, sync::Arc};

use bytes::Bytes;
use leasehold_bucket::BucketUrl;
use leasehold_model::{Incarnation, ShardId, Slot};
use serde::{Deserialize, Serialize};

use super::{
    Bequest, Block, Decoded, Epochs, Fingerprint, Framed, Malformed, Pack, Run, ShardSet, Wire, wire_struct,
};

pub const STATE_PREFIX: &str = "state/";

/// Names a pack, estate or checkpoint. An incarnation never uses a number twice.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileId {
    pub incarnation: Incarnation,
    pub number: u64,
    /// `None` is the control bucket, which can therefore be copied or moved.
    pub bucket: Option<BucketUrl>,
}

wire_struct!(FileId { incarnation, number, bucket });

impl FileId {
    /// The key of one part of a pack, or of one copy of a manifest.
    pub fn key(&self, part: impl Display) -> String {
        format!("{}.{part}", self.stem())
    }

    pub fn stem(&self) -> String {
        format!("{STATE_PREFIX}{}/{:016x}", self.incarnation, self.number)
    }

    pub fn parse_key(key: &str) -> Option<(Incarnation, u64)> {
        let (incarnation, name) = key.strip_prefix(STATE_PREFIX)?.split_once('/')?;
        Some((incarnation.parse().ok()?, u64::from_str_radix(name.split_once('.')?.0, 16).ok()?))
    }
}

impl Wire for BucketUrl {
    fn put(&self, out: &mut Vec<u8>) {
        Arc::<str>::from(self.to_string()).put(out);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let text = Arc::<str>::take(input)?;
        let text = serde::de::value::StrDeserializer::<serde::de::value::Error>::new(&text);
        Self::deserialize(text).map_err(|_| Malformed("a bucket's URL is bad"))
    }
}

/// A pack, and the shards for which it still counts.
#[derive(Clone, Debug, PartialEq)]
pub struct Layer {
    pub pack: Arc<Pack>,
    pub shards: ShardSet,
}

wire_struct!(Layer { pack, shards });

impl Layer {
    pub fn needs_block(&self, number: usize) -> bool {
        let span = &self.pack.spans[number];
        self.shards.meets(span.first, span.last)
    }

    /// The runs that count, each with its block.
    pub fn runs(&self) -> impl Iterator<Item = (&Block, &Run)> {
        let blocks = self.pack.index.blocks.iter();
        let runs = blocks.flat_map(|block| block.summary.runs.iter().map(move |run| (block, run)));
        runs.filter(|(_, run)| self.shards.contains(run.shard))
    }

    pub fn narrowed(&self, keep: impl FnMut(ShardId) -> bool) -> Option<Self> {
        let shards = self.shards.filter(keep);
        (!shards.is_empty()).then(|| Self { pack: self.pack.clone(), shards })
    }
}

/// Saved commits that can't be read any more. What they touched must not be served.
#[derive(Clone, Debug, PartialEq)]
pub struct Loss {
    pub shard: ShardId,
    /// `None` if it might have been any object in the shard.
    pub object: Option<Fingerprint>,
    pub cause: Arc<str>,
}

wire_struct!(Loss { shard, object, cause });

impl Loss {
    /// It is stored, and later releases must know it.
    const OF_INDEX: &str = "the index of one of its shard's packs is lost";

    /// Nobody can say which of the shard's objects that pack had, nor how old its commits were.
    pub fn of_index(shard: ShardId) -> Self {
        Self { shard, object: None, cause: Self::OF_INDEX.into() }
    }

    pub fn is_of_index(&self) -> bool {
        *self.cause == *Self::OF_INDEX
    }

    /// For an object that was lost with a segment: whose log that is in.
    pub fn log(&self) -> Option<Incarnation> {
        self.object?;
        self.cause.strip_prefix("logs/")?.split('/').next()?.parse().ok()
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Manifest {
    pub epochs: Epochs,
    /// Oldest first.
    pub layers: Vec<Layer>,
    /// In order of shard.
    pub losses: Vec<Loss>,
}

wire_struct!(Manifest { epochs, layers, losses });

impl Framed for Manifest {
    const MAGIC: [u8; 3] = *b"LHE";

    /// Only an heir has a use for an estate's stragglers.
    fn from_frame(frame: &[u8]) -> Decoded<Self> {
        Bequest::from_frame(frame).map(|bequest| bequest.manifest)
    }
}

impl Manifest {
    /// The shards that are lost whole, each with the cause.
    pub fn lost_shards(&self) -> BTreeMap<ShardId, Arc<str>> {
        let whole = self.losses.iter().filter(|loss| loss.object.is_none());
        whole.map(|loss| (loss.shard, loss.cause.clone())).collect()
    }

    pub fn has_packs_of(&self, shard: ShardId) -> bool {
        self.layers.iter().any(|layer| layer.shards.contains(shard))
    }

    /// The same state for other epochs, or fewer shards.
    pub fn narrowed(&self, epochs: Epochs) -> Self {
        let keep = |shard| epochs.contains_key(&shard);
        let layers = self.layers.iter().filter_map(|layer| layer.narrowed(keep)).collect();
        let losses = self.losses.iter().filter(|loss| keep(loss.shard)).cloned().collect();
        Self { epochs, layers, losses }
    }
}

/// Lies beside an estate whose settler found whole shards lost, and says where the log ended. Sealing
/// again could give an earlier end, since a seal is put in the place of each missing segment.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct LogEnd(pub Slot);

impl LogEnd {
    /// It follows the estate's two copies.
    pub const PART: u64 = 2;
}

wire_struct!(LogEnd { 0 });

impl Framed for LogEnd {
    const MAGIC: [u8; 3] = *b"LHN";
}

/// Lies there too. It has the lost shards of which the settler found nothing, each with the estate, if any, that the
/// dead node was to adopt it from. That estate is otherwise forgotten, and may be all that there is of the shard.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct EarlierSources(pub Vec<(ShardId, Option<FileId>)>);

impl EarlierSources {
    /// It follows what is kept of shared logs.
    pub const PART: u64 = 5;
}

wire_struct!(EarlierSources { 0 });

impl Framed for EarlierSources {
    const MAGIC: [u8; 3] = *b"LHO";
}

/// Lies there too, and beside a backup's estate. It says how far the owner's log could be read, which orders the two.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Reach {
    pub checkpoint: Option<u64>,
    pub slots: Slot,
}

impl Reach {
    pub const PART: u64 = EarlierSources::PART + 1;
    /// All of an epoch.
    pub const ALL: Self = Self { checkpoint: Some(u64::MAX), slots: Slot(u64::MAX) };
}

wire_struct!(Reach { checkpoint, slots });

impl Framed for Reach {
    const MAGIC: [u8; 3] = *b"LHL";
}

/// Lies beside a settler's [`Reach`]. It has the [`Head::digest`](super::Head::digest) of each commit in the tail
/// that could be read, for a backup that doesn't say how far it reaches.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Passed(pub Vec<u64>);

impl Passed {
    pub const PART: u64 = Reach::PART + 1;
}

wire_struct!(Passed { 0 });

impl Framed for Passed {
    const MAGIC: [u8; 3] = *b"LHQ";
}

/// A node's note that it is about to adopt these shards. Until a checkpoint names them, nothing else but its log shows
/// that, and a leader may not be allowed to read the log.
#[derive(Clone, Debug, PartialEq)]
pub struct Assigned {
    pub epochs: Epochs,
    pub source: Option<FileId>,
}

impl Assigned {
    pub const PART: &str = "assigned";
}

wire_struct!(Assigned { epochs, source });

impl Framed for Assigned {
    const MAGIC: [u8; 3] = *b"LHD";
}

/// An incarnation's state, but for its log from `replay_from` on.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Checkpoint {
    pub manifest: Manifest,
    pub replay_from: Slot,
    /// Files being written, being read, or promised to an heir.
    pub pinned: Vec<FileId>,
    /// Of its own files, the incarnation will never again need one that is below this number and
    /// is not named here.
    pub next_number: u64,
}

wire_struct!(Checkpoint { manifest, replay_from, pinned, next_number });

impl Framed for Checkpoint {
    const MAGIC: [u8; 3] = *b"LHC";
}
