//! The mixing step of an object's checksum, and its inverse.
//!
//! A commit gives the checksum of the whole object, so it needs the sum of the pages of each file that it
//! writes. That sum is not stored. Undoing the mixing gets it from the checksum, with no page read.

use xxhash_rust::xxh3::xxh3_64_with_seed;

/// Mixes a number into a hash, so that a page counts differently in each place.
pub fn placed(place: u64, hash: u64) -> u64 {
    xxh3_64_with_seed(&place.to_le_bytes(), hash)
}

/// The one `hash` for which [`placed`] gives `mixed`.
///
/// For eight bytes, XXH3 computes `avalanche(place.rotate_left(32) ^ (secret - spread(seed)))`.
pub fn unplaced(place: u64, mixed: u64) -> u64 {
    let secret = undo_avalanche(placed(0, 0));
    let spread = secret.wrapping_sub(undo_avalanche(mixed) ^ place.rotate_left(32));
    spread ^ u64::from((spread as u32).swap_bytes()) << 32
}

fn undo_avalanche(mut value: u64) -> u64 {
    const MULTIPLIER: u64 = 0x9fb2_1c65_1e98_df25;
    const INVERSE: u64 = 0x02ab_9c72_0d10_24ad;
    const _: () = assert!(MULTIPLIER.wrapping_mul(INVERSE) == 1);
    value ^= value >> 28 ^ value >> 56;
    value = value.wrapping_mul(INVERSE);
    value ^= (value >> 35) + 8;
    value = value.wrapping_mul(INVERSE);
    // Doing this step 64 times changes nothing.
    (1..64).fold(value, |value, _| value ^ value.rotate_left(49) ^ value.rotate_left(24))
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn mixing_can_be_undone(place: u64, hash: u64) {
            assert_eq!(unplaced(place, placed(place, hash)), hash);
        }
    }
}
