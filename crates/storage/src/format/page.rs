//! The bytes that changed in one page.

use std::ops::Range;

use bytes::Bytes;

use super::{Decoded, Wire, ensure};

/// Files are cut into pages of this size, whatever they hold.
pub const PAGE_BYTES: usize = 4096;

pub type Page = [u8; PAGE_BYTES];

/// Pages are compared a word at a time. An extent's header is smaller than a word, so even one
/// equal word between two extents is worth leaving out.
const WORD_BYTES: usize = 8;
const HEADER_BYTES: usize = 4;

/// Extents in rising order, each an offset and a length (both `u16`, little-endian) and that many
/// bytes. It is kept in this, its stored form.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PageDiff(Bytes);

impl PageDiff {
    pub fn between(old: &Page, new: &Page) -> Self {
        let words = old.as_chunks::<WORD_BYTES>().0.iter().zip(new.as_chunks::<WORD_BYTES>().0);
        let changed = words.enumerate().filter(|(_, (old, new))| old != new);
        Self::gather(new, changed.map(|(word, _)| word * WORD_BYTES..(word + 1) * WORD_BYTES))
    }

    pub fn whole(page: &Page) -> Self {
        Self::gather(page, std::iter::once(0..PAGE_BYTES))
    }

    /// The difference that takes this one back, where `old` is the page that it was made against.
    pub fn reversed(&self, old: &Page) -> Self {
        let (mut out, mut at) = (self.0.to_vec(), 0);
        for (range, _) in self.extents() {
            at += HEADER_BYTES + range.len();
            out[at - range.len()..at].copy_from_slice(&old[range]);
        }
        Self(out.into())
    }

    /// The bytes of `page` in `ranges`, which are sorted by start and may overlap.
    fn gather(page: &Page, ranges: impl Iterator<Item = Range<usize>>) -> Self {
        let mut joined: Vec<Range<usize>> = Vec::new();
        for range in ranges {
            match joined.last_mut() {
                Some(last) if range.start <= last.end => last.end = last.end.max(range.end),
                _ => joined.push(range),
            }
        }
        let mut out = Vec::with_capacity(joined.iter().map(|range| HEADER_BYTES + range.len()).sum());
        for range in joined {
            out.extend((range.start as u16).to_le_bytes());
            out.extend((range.len() as u16).to_le_bytes());
            out.extend(&page[range]);
        }
        Self(out.into())
    }

    fn extents(&self) -> impl Iterator<Item = (Range<usize>, &[u8])> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let (&[a, b, c, d], after) = rest.split_first_chunk()?;
            let start = usize::from(u16::from_le_bytes([a, b]));
            let (bytes, after) = after.split_at_checked(u16::from_le_bytes([c, d]).into())?;
            rest = after;
            Some((start..start + bytes.len(), bytes))
        })
    }

    pub fn paint(&self, page: &mut Page) {
        self.extents().for_each(|(range, bytes)| page[range].copy_from_slice(bytes));
    }

    /// The one difference that does what `self` and then `later` do.
    pub fn then(&self, later: &Self) -> Self {
        let mut page = [0; PAGE_BYTES];
        self.paint(&mut page);
        later.paint(&mut page);
        let mut ranges: Vec<_> = self.extents().chain(later.extents()).map(|(range, _)| range).collect();
        ranges.sort_by_key(|range| range.start);
        Self::gather(&page, ranges.into_iter())
    }

    /// About how much it adds to a stored patch.
    pub fn size(&self) -> usize {
        HEADER_BYTES + self.0.len()
    }
}

impl Wire for PageDiff {
    fn put(&self, out: &mut Vec<u8>) {
        self.0.put(out);
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let diff = Self(Bytes::take(input)?);
        let (mut end, mut size) = (0, 0);
        for (range, bytes) in diff.extents() {
            ensure(end <= range.start && range.end <= PAGE_BYTES, "an extent is out of place")?;
            (end, size) = (range.end, size + HEADER_BYTES + bytes.len());
        }
        ensure(size == diff.0.len(), "an extent ends early")?;
        Ok(diff)
    }
}
