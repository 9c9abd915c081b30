//! What a slot holds. Numbers are little-endian, and checksums are XXH3-64.
//!
//! | Offset | Bytes | Field |
//! | --- | --- | --- |
//! | 0 | 4 | `LHLG` |
//! | 4 | 2 | Format version, 1 |
//! | 6 | 2 | 0 for a segment, 1 for a seal |
//! | 8 | 8 | The slot's own number |
//! | 16 | 8 | `saved_through` |
//! | 24 | 8 | Checksum of the payload |
//! | 32 | 8 | Checksum of the bytes above, so that a sealer need read no further |
//! | 40 | | The payload |

use bytes::{Buf, BufMut, Bytes, BytesMut};
use leasehold_model::Slot;
use xxhash_rust::xxh3::xxh3_64;

const MAGIC: &[u8; 4] = b"LHLG";
const VERSION: u16 = 1;
pub(crate) const HEADER_BYTES: usize = 40;

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Entry {
    Segment {
        /// Every slot below this one was saved when the segment was first sent.
        saved_through: Slot,
        payload: Bytes,
    },
    Seal,
}

pub(crate) struct Header {
    pub is_seal: bool,
    pub saved_through: Slot,
    payload_checksum: u64,
}

impl Header {
    /// Every version keeps the magic, the version and the header's checksum where they are.
    pub fn is_newer(bytes: &[u8]) -> bool {
        let Some(header) = bytes.get(..HEADER_BYTES) else { return false };
        let (fields, mut checksum) = header.split_at(HEADER_BYTES - 8);
        fields.strip_prefix(MAGIC).is_some_and(|mut rest| rest.get_u16_le() > VERSION)
            && checksum.get_u64_le() == xxh3_64(fields)
    }

    pub fn decode(slot: Slot, bytes: &[u8]) -> Option<Self> {
        let (fields, mut checksum) = bytes.get(..HEADER_BYTES)?.split_at(HEADER_BYTES - 8);
        let mut rest = fields.strip_prefix(MAGIC)?;
        let (version, kind, own_slot) = (rest.get_u16_le(), rest.get_u16_le(), rest.get_u64_le());
        let sound = checksum.get_u64_le() == xxh3_64(fields) && version == VERSION && kind <= 1;
        (sound && own_slot == slot.0).then(|| Self {
            is_seal: kind == 1,
            saved_through: Slot(rest.get_u64_le()),
            payload_checksum: rest.get_u64_le(),
        })
    }
}

impl Entry {
    pub(crate) fn encode(&self, slot: Slot) -> Bytes {
        let (kind, saved_through, payload): (u16, _, &[u8]) = match self {
            Self::Segment { saved_through, payload } => (0, *saved_through, payload),
            Self::Seal => (1, Slot(0), &[]),
        };
        let mut bytes = BytesMut::with_capacity(HEADER_BYTES + payload.len());
        bytes.put_slice(MAGIC);
        bytes.put_u16_le(VERSION);
        bytes.put_u16_le(kind);
        bytes.put_u64_le(slot.0);
        bytes.put_u64_le(saved_through.0);
        bytes.put_u64_le(xxh3_64(payload));
        bytes.put_u64_le(xxh3_64(&bytes));
        bytes.put_slice(payload);
        bytes.freeze()
    }

    pub(crate) fn decode(slot: Slot, bytes: Bytes) -> Option<Self> {
        let Header { is_seal, saved_through, payload_checksum } = Header::decode(slot, &bytes)?;
        let payload = bytes.slice(HEADER_BYTES..);
        (xxh3_64(&payload) == payload_checksum).then_some(if is_seal {
            Self::Seal
        } else {
            Self::Segment { saved_through, payload }
        })
    }
}
