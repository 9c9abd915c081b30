//! The files that hold large bodies. Their names are random, so any key works on any store.
//!
//! A body is cut into chunks of [`CHUNK_BYTES`], each the file `bodies/<namespace>/<id>.<number>`.
//! A file is a run of blocks, so a range can be read and checked without the rest:
//!
//! | Bytes | Field |
//! | --- | --- |
//! | 3 | `LHB` |
//! | 1 | Version, 1 |
//! | 8 | XXH3 of the data, little-endian, seeded by the body's id and the block's place in it |
//! | 65,536 | Data; fewer in a body's last block |

use std::ops::Range;

use bytes::{BufMut, Bytes, BytesMut};
use leasehold_bucket::BucketTag;
use leasehold_model::{Env, NamespaceId};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64_with_seed;

pub(super) const CHUNK_BYTES: u64 = 4 << 20;
const BLOCK_BYTES: u64 = 64 << 10;
const MAGIC: &[u8; 4] = b"LHB\x01";
const HEADER_BYTES: u64 = 12;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct BodyId(u64, u64);

impl BodyId {
    pub fn random(env: &Env) -> Self {
        Self(env.random(), env.random())
    }

    pub fn bytes(self) -> [u8; 16] {
        (u128::from(self.0) << 64 | u128::from(self.1)).to_be_bytes()
    }

    fn checksum(self, offset: u64, block: &[u8]) -> [u8; 8] {
        xxh3_64_with_seed(block, self.0 ^ self.1 ^ offset).to_le_bytes()
    }
}

/// The files of one upload.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Files {
    pub id: BodyId,
    pub size: u64,
    /// `None` is the control bucket.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bucket: Option<BucketTag>,
}

pub fn folder(namespace: NamespaceId) -> String {
    format!("bodies/{namespace}/")
}

impl Files {
    /// The file that holds the byte at `offset`.
    pub(super) fn name(&self, namespace: NamespaceId, offset: u64) -> String {
        format!("{}{}.{}", folder(namespace), hex::encode(self.id.bytes()), offset / CHUNK_BYTES)
    }

    pub(super) fn names(&self, namespace: NamespaceId) -> impl Iterator<Item = String> {
        (0..self.size).step_by(CHUNK_BYTES as usize).map(move |offset| self.name(namespace, offset))
    }

    /// The file for the chunk that starts at `offset`.
    pub(super) fn encode(&self, offset: u64, data: &[u8]) -> Bytes {
        let mut file = BytesMut::with_capacity(stored_length(data.len() as u64) as usize);
        for (block, offset) in data.chunks(BLOCK_BYTES as usize).zip((offset..).step_by(BLOCK_BYTES as usize))
        {
            file.put_slice(MAGIC);
            file.put_slice(&self.id.checksum(offset, block));
            file.put_slice(block);
        }
        file.freeze()
    }

    /// Splits a range of the body into reads, at multiples of `step`, which must divide a chunk.
    pub(super) fn reads(self, range: Range<u64>, step: u64) -> impl Iterator<Item = Read> {
        let steps = if range.is_empty() { 0..0 } else { range.start / step..range.end.div_ceil(step) };
        steps.map(move |number| Read {
            files: self,
            wanted: range.start.max(number * step)..range.end.min((number + 1) * step),
        })
    }
}

fn stored_length(data_bytes: u64) -> u64 {
    data_bytes + data_bytes.div_ceil(BLOCK_BYTES) * HEADER_BYTES
}

/// A range of a body that lies within one file.
#[derive(Clone, Debug)]
pub(super) struct Read {
    pub files: Files,
    pub wanted: Range<u64>,
}

#[derive(Debug, PartialEq, thiserror::Error)]
#[error("the file is damaged")]
pub(super) struct Damaged;

impl Read {
    fn blocks(&self) -> Range<u64> {
        let end = self.wanted.end.next_multiple_of(BLOCK_BYTES).min(self.files.size);
        self.wanted.start / BLOCK_BYTES * BLOCK_BYTES..end
    }

    /// The bytes of the file to fetch.
    pub fn stored(&self) -> Range<u64> {
        let blocks = self.blocks();
        let chunk = blocks.start / CHUNK_BYTES * CHUNK_BYTES;
        stored_length(blocks.start - chunk)..stored_length(blocks.end - chunk)
    }

    /// Checks what was fetched, and returns the wanted pieces of it.
    pub fn decode(&self, mut fetched: Bytes) -> Result<Vec<Bytes>, Damaged> {
        let blocks = self.blocks();
        if fetched.len() as u64 != stored_length(blocks.end - blocks.start) {
            return Err(Damaged);
        }
        let pieces = blocks.clone().step_by(BLOCK_BYTES as usize).map(|offset| {
            let end = blocks.end.min(offset + BLOCK_BYTES);
            let header = fetched.split_to(HEADER_BYTES as usize);
            let block = fetched.split_to((end - offset) as usize);
            if header[..4] != MAGIC[..] || header[4..] != self.files.id.checksum(offset, &block) {
                return Err(Damaged);
            }
            let keep = self.wanted.start.max(offset) - offset..self.wanted.end.min(end) - offset;
            Ok(block.slice(keep.start as usize..keep.end as usize))
        });
        pieces.collect()
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn files(size: u64) -> Files {
        Files { id: BodyId(1, 2), size, bucket: None }
    }

    #[test]
    fn the_format_is_stable() {
        let golden = include_bytes!("../../golden/body-chunk.bin");
        assert_eq!(files(5).encode(0, b"hello"), &golden[..]);
        let name = files(5).name(NamespaceId([0xab; 16]), CHUNK_BYTES);
        assert_eq!(name, format!("bodies/{}/00000000000000010000000000000002.1", "ab".repeat(16)));
    }

    #[test]
    fn a_block_from_another_place_is_damage() {
        let read = Read { files: files(5), wanted: 0..5 };
        assert_eq!(read.decode(files(5).encode(CHUNK_BYTES, b"hello")), Err(Damaged));
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(32))]

        #[test]
        fn any_range_reads_back(size in 1..2 * CHUNK_BYTES + 99, a: u64, b: u64, small: bool) {
            let body: Vec<u8> = (0..size).map(|i| (i % 251) as u8).collect();
            let (a, b) = (a % (size + 1), b % (size + 1));
            let range = a.min(b)..a.max(b);
            let mut found = Vec::new();
            for read in files(size).reads(range.clone(), if small { CHUNK_BYTES / 4 } else { CHUNK_BYTES }) {
                let start = read.wanted.start / CHUNK_BYTES * CHUNK_BYTES;
                let file = read.files.encode(start, &body[start as usize..size.min(start + CHUNK_BYTES) as usize]);
                let stored = read.stored();
                found.extend(read.decode(file.slice(stored.start as usize..stored.end as usize)).unwrap().concat());
            }
            prop_assert!(found == body[range.start as usize..range.end as usize]);
        }

        #[test]
        fn any_damage_is_noticed(size in 1..200_000u64, at: usize, flip in 1..=255u8, cut: bool) {
            let mut file = files(size).encode(0, &vec![7; size as usize]).to_vec();
            let at = at % file.len();
            if cut { file.truncate(at) } else { file[at] ^= flip }
            prop_assert_eq!(Read { files: files(size), wanted: 0..size }.decode(file.into()), Err(Damaged));
        }
    }
}
