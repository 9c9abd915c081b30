//! The list of a shard's stragglers, in an estate and in its owner's log. Neither is written below format 5.
//!
//! A list is true only of the very state that it lies beside. So an owner logs each change to it in one batch with the
//! commits that make it, and whoever settles a log that has any gap lists nothing.

use bytes::Bytes;
use leasehold_model::{Epoch, Incarnation, ObjectKey, ShardId};

use super::{Checksum, Decoded, Epochs, Framed, Manifest, frame, wire_enum, wire_struct};

/// The stragglers that one release left of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct PartyId {
    pub shard: ShardId,
    /// The epoch that the release ended.
    pub since: Epoch,
}

wire_struct!(PartyId { shard, since });

#[derive(Clone, Debug, PartialEq)]
pub struct ListedParty {
    pub id: PartyId,
    /// Where its instances run.
    pub node: Incarnation,
    /// How many of its deeds the estate has.
    pub taken: u64,
    /// Each with the checksum that its next step follows.
    pub members: Vec<(ObjectKey, Checksum)>,
}

wire_struct!(ListedParty { id, node, taken, members });

/// A change to an owner's list.
#[derive(Clone, Debug, PartialEq)]
pub enum Listing {
    /// It follows the shard's adoption at `epoch`, and comes again ahead of each checkpoint, which has no list.
    Whole { epoch: Epoch, party: ListedParty },
    /// The log now has so many of its deeds. These members have new checksums, or have ended.
    Taken { id: PartyId, count: u64, members: Vec<(ObjectKey, Option<Checksum>)> },
    /// None of its objects is opened until this is saved.
    Dropped { id: PartyId },
}

wire_enum!(Listing { 0 => Whole { epoch, party }, 1 => Taken { id, count, members }, 2 => Dropped { id } });

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Bequest {
    pub manifest: Manifest,
    pub parties: Vec<ListedParty>,
}

wire_struct!(Bequest { manifest, parties });

impl Bequest {
    /// The same for other epochs, or fewer shards.
    pub fn narrowed(&self, epochs: Epochs) -> Self {
        let parties =
            self.parties.iter().filter(|party| epochs.contains_key(&party.id.shard)).cloned().collect();
        Self { manifest: self.manifest.narrowed(epochs), parties }
    }
}

/// With no parties it is stored as a plain manifest, which every release reads.
impl Framed for Bequest {
    const MAGIC: [u8; 3] = *b"LHB";

    fn to_frame(&self) -> Bytes {
        if self.parties.is_empty() { self.manifest.to_frame() } else { frame::encode(self) }
    }

    fn from_frame(frame: &[u8]) -> Decoded<Self> {
        match frame.starts_with(&Self::MAGIC) {
            true => frame::decode(frame),
            false => Ok(Self { manifest: frame::decode(frame)?, parties: Vec::new() }),
        }
    }
}
