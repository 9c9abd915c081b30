//! The envelope of records that are stored or sent: control data, histories and manifests.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 4 | Magic, one for each kind of record |
//! | 2 | [`Format`], little-endian |
//! | 8 | XXH3-64 of the rest, little-endian |
//! | 4 | Length of the body before compression, little-endian |
//! | rest | The body: CBOR, as one LZ4 block |
//!
//! Fields go by name and unknown ones are skipped, so a release may add a field that has a default
//! and still share a cluster with the release before. Any other change raises the format, which
//! older releases refuse rather than misread.

use bytes::{Buf, BufMut, Bytes};
use serde::{
    Serialize,
    de::{DeserializeOwned, IgnoredAny},
};
use xxhash_rust::xxh3::xxh3_64;

use crate::Format;

const HEADER_BYTES: usize = 18;
/// LZ4 can't shrink anything more than this, so a longer claim is damage.
const MAX_RATIO: usize = 256;

#[derive(Debug, PartialEq, thiserror::Error)]
pub enum Unreadable {
    #[error("it is in format {0}, from a newer release")]
    TooNew(u16),
    #[error("it is damaged: {0}")]
    Damaged(String),
}

pub trait Record: Serialize + DeserializeOwned {
    const MAGIC: [u8; 4];

    /// The oldest format whose readers would all understand this record.
    fn format(&self) -> Format {
        Format::FIRST
    }

    fn encode(&self) -> Bytes {
        self.encode_padded(0)
    }

    /// Follows the record with this many bytes that don't compress, and that no reader looks at.
    fn encode_padded(&self, padding: usize) -> Bytes {
        let mut body = Vec::new();
        ciborium::into_writer(self, &mut body).expect("records are plain data");
        body.extend((0u64..).flat_map(|count| xxh3_64(&count.to_le_bytes()).to_le_bytes()).take(padding));
        wrap_as(Self::MAGIC, self.format(), &body)
    }

    fn decode(mut bytes: &[u8]) -> Result<Self, Unreadable> {
        let damaged = |why: &dyn ToString| Unreadable::Damaged(why.to_string());
        if bytes.len() < HEADER_BYTES || bytes.get_u32().to_be_bytes() != Self::MAGIC {
            return Err(damaged(&"wrong header"));
        }
        let format = bytes.get_u16_le();
        if Format(format) > Format::NEWEST {
            return Err(Unreadable::TooNew(format));
        }
        if bytes.get_u64_le() != xxh3_64(bytes) {
            return Err(damaged(&"wrong checksum"));
        }
        let length = bytes.get_u32_le() as usize;
        if length > bytes.len() * MAX_RATIO {
            return Err(damaged(&"wrong length"));
        }
        let body = lz4_flex::block::decompress(bytes, length).map_err(|error| damaged(&error))?;
        // Some collections allocate whatever length is claimed, so first check that the items exist.
        ciborium::from_reader::<IgnoredAny, _>(body.as_slice()).map_err(|error| damaged(&error))?;
        ciborium::from_reader(body.as_slice()).map_err(|error| damaged(&error))
    }
}

pub fn wrap(magic: [u8; 4], body: &[u8]) -> Bytes {
    wrap_as(magic, Format::FIRST, body)
}

fn wrap_as(magic: [u8; 4], format: Format, body: &[u8]) -> Bytes {
    let rest = lz4_flex::block::compress_prepend_size(body);
    let mut bytes = Vec::with_capacity(HEADER_BYTES + rest.len());
    bytes.put_slice(&magic);
    bytes.put_u16_le(format.0);
    bytes.put_u64_le(xxh3_64(&rest));
    bytes.put_slice(&rest);
    bytes.into()
}
