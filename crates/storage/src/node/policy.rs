//! Which packs to merge next. It bounds the files that a restore reads, the bytes that the bucket
//! holds for nothing, and how often a byte is rewritten.

use std::ops::Range;

/// Fewer packs than this are not worth a merge.
const MIN_INPUTS: usize = 4;
pub const MAX_INPUTS: usize = 16;
/// With more packs than this, some are merged even if their sizes are far apart.
const MAX_PACKS: usize = 12;
/// Below this, a pack's size doesn't matter: a merge costs its requests.
const TINY_BYTES: u64 = 64 << 10;
/// Waste below this is left alone.
const SLACK_BYTES: u64 = 256 << 10;

#[derive(Clone, Copy, Debug)]
pub struct Candidate {
    /// Bytes of patches that count for this node.
    pub live: u64,
    pub stored: u64,
    /// It is neither damaged nor being merged.
    pub free: bool,
}

pub fn is_wasteful(needed: u64, stored: u64) -> bool {
    stored > 2 * needed + SLACK_BYTES
}

/// Picks neighbours with at most `limit` live bytes.
pub fn pick(packs: &[Candidate], limit: u64) -> Option<Range<usize>> {
    let crowded = packs.iter().filter(|pack| pack.free).count() > MAX_PACKS;
    let mut best: Option<((bool, u64), Range<usize>)> = None;
    for start in 0..packs.len() {
        let (mut sum, mut largest) = (0, 0);
        for (count, pack) in (1..=MAX_INPUTS).zip(packs[start..].iter().take_while(|pack| pack.free)) {
            sum += pack.live.max(TINY_BYTES);
            largest = largest.max(pack.live);
            // Each byte ends up in a pack twice as large, so it is rewritten a logarithmic number of times.
            let balanced = largest <= sum / 2;
            let rank = (!balanced, sum / (count as u64 - 1).max(1));
            let eligible = count >= MIN_INPUTS && sum <= limit && (balanced || crowded);
            if eligible && best.as_ref().is_none_or(|(best, _)| rank < *best) {
                best = Some((rank, start..start + count));
            }
        }
    }
    best.map(|(_, window)| window)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn packs_stay_few_and_bytes_are_rewritten_rarely(folds in prop::collection::vec(10..26_u32, 1..600)) {
            let (mut packs, mut folded, mut rewritten) = (Vec::new(), 0, 0);
            let pack = |live| Candidate { live, stored: live, free: true };
            for size in folds.into_iter().map(|power| 1 << power) {
                packs.push(pack(size));
                folded += size.max(TINY_BYTES);
                while let Some(window) = pick(&packs, u64::MAX) {
                    let sum = packs[window.clone()].iter().map(|pack| pack.live).sum();
                    rewritten += sum;
                    packs.splice(window, [pack(sum)]);
                }
                prop_assert!(packs.len() <= MAX_PACKS);
            }
            prop_assert!(rewritten <= 10 * folded, "{rewritten} for {folded}");
        }
    }
}
