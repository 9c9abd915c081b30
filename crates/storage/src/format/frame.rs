//! The frame: the unit of compression and of damage. Every stored byte lies in exactly one.
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 3 | Magic, which says what the body is |
//! | 1 | Format version |
//! | 4 | Length of the compressed body, little-endian |
//! | 4 | Length of the body, little-endian |
//! | n | The body, as an LZ4 block |
//! | 8 | XXH3-64 of all the above, little-endian |

use bytes::Bytes;
use xxhash_rust::xxh3::xxh3_64;

use super::{Decoded, Malformed, Wire, ensure};

const VERSION: u8 = 1;
/// A sound frame that this release can't read. That is no damage, so nothing may be given up for it.
pub const NEWER: Malformed = Malformed("a newer release of Leasehold wrote it");
pub const HEADER_BYTES: usize = 12;
const CHECKSUM_BYTES: usize = 8;
/// LZ4 can't do better than this, so a larger claim is refused before memory is taken for it.
const BEST_RATIO: usize = 255;

/// A value that is stored as a frame of its own.
pub trait Framed: Wire {
    const MAGIC: [u8; 3];

    fn to_frame(&self) -> Bytes {
        encode(self)
    }

    fn from_frame(frame: &[u8]) -> Decoded<Self> {
        decode(frame)
    }
}

pub fn encode<T: Framed>(value: &T) -> Bytes {
    let mut body = Vec::new();
    value.put(&mut body);
    wrap(T::MAGIC, &body)
}

pub fn decode<T: Framed>(frame: &[u8]) -> Decoded<T> {
    let compressed = verify(T::MAGIC, frame)?;
    let length = number_at(frame, 8)?;
    ensure(length / BEST_RATIO <= compressed.len(), "its length is impossible")?;
    let body = lz4_flex::block::decompress(compressed, length);
    let mut body = Bytes::from(body.map_err(|_| Malformed("it does not decompress"))?);
    let value = T::take(&mut body)?;
    ensure(body.is_empty(), "bytes follow its end")?;
    Ok(value)
}

pub fn wrap(magic: [u8; 3], body: &[u8]) -> Bytes {
    let compressed = lz4_flex::block::compress(body);
    let mut frame = Vec::with_capacity(HEADER_BYTES + compressed.len() + CHECKSUM_BYTES);
    frame.extend(magic);
    frame.push(VERSION);
    for length in [compressed.len(), body.len()] {
        frame.extend(u32::try_from(length).expect("a frame is under 4 GiB").to_le_bytes());
    }
    frame.extend(compressed);
    frame.extend(xxh3_64(&frame).to_le_bytes());
    frame.into()
}

/// The whole length of the frame that starts with `header`.
pub fn length(header: &[u8]) -> Decoded<usize> {
    Ok(HEADER_BYTES + number_at(header, 4)? + CHECKSUM_BYTES)
}

/// Checks a frame without decoding it, and returns its compressed body.
pub fn verify(magic: [u8; 3], frame: &[u8]) -> Decoded<&[u8]> {
    ensure(length(frame)? == frame.len(), "its length is wrong")?;
    let (covered, checksum) = frame.split_at(frame.len() - CHECKSUM_BYTES);
    ensure(xxh3_64(covered).to_le_bytes() == checksum, "its checksum is wrong")?;
    ensure(covered[..3] == magic, "it is another kind of file")?;
    ensure(covered[3] == VERSION, NEWER.0)?;
    Ok(&covered[HEADER_BYTES..])
}

fn number_at(header: &[u8], offset: usize) -> Decoded<usize> {
    let bytes = header.get(offset..).and_then(<[u8]>::first_chunk).ok_or(Malformed("it ends early"))?;
    Ok(u32::from_le_bytes(*bytes) as usize)
}
