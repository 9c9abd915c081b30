//! Targets for `cargo xtask fuzz`.

use leasehold_model::Slot;
use xxhash_rust::xxh3::xxh3_64;

use crate::entry::{Entry, HEADER_BYTES};

/// Mends the checksums first, since a guess never would.
pub fn entry(input: &[u8]) {
    let mut bytes = input.to_vec();
    if let Some((header, payload)) = bytes.split_first_chunk_mut::<HEADER_BYTES>() {
        header[24..32].copy_from_slice(&xxh3_64(payload).to_le_bytes());
        let checksum = xxh3_64(&header[..32]);
        header[32..].copy_from_slice(&checksum.to_le_bytes());
    }
    if let Some(entry) = Entry::decode(Slot(0), bytes.into()) {
        assert_eq!(Entry::decode(Slot(0), entry.encode(Slot(0))), Some(entry));
    }
}
