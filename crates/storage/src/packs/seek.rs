//! Finds pages in a stored patch without reading it from its start.
//!
//! A pack has no index of pages, but a patch's frames are in page order, so they can be searched:
//! guess an offset, read around it, and find the frame that lies there. Each frame that is read
//! sharpens later guesses.
//!
//! A tenant's data may itself hold what looks like a frame. No real frame is longer than a known
//! bound, so reading that far on each side of a byte shows the real frame that holds it. If just one
//! frame does, it is therefore real. Otherwise the guess teaches nothing, and the search walks on
//! from a frame that it knows.

use std::{collections::BTreeMap, ops::Range, sync::Arc};

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;

use super::{Files, writer::FRAME_BYTES};
use crate::{
    Fault,
    format::{Framed, Malformed, PAGE_BYTES, PART_BYTES, Pack, Patch, Suffix, ensure, frame},
};

const FRAME: u64 = FRAME_BYTES as u64;
/// The writer ends a frame once its pages pass [`FRAME_BYTES`]. Stored, they may take a quarter more.
const LONGEST_PAGES: u64 = FRAME / 16 * 21;
/// What a frame holds for each file, beside its suffix.
const FILE_BYTES: u64 = 24;
/// A longer read leaves the cache alone.
const CACHED_BYTES: u64 = 5 * FRAME;
/// A byte that more headers than this claim is given up on, before any is verified.
const MOST_CLAIMS: usize = 8;

/// Pages are numbered on through all the patch's files. Those before `page` lie before `offset`, and
/// the others at it or after. A frame starts there, or the patch ends.
#[derive(Clone, Copy, PartialEq)]
struct Cut {
    page: u64,
    offset: u64,
}

/// Frames that follow one another, each with its place in the pack.
type Run = Vec<(Range<u64>, Patch)>;

pub struct Seeker {
    files: Files,
    pack: Arc<Pack>,
    bytes: Range<u64>,
    /// Each file's cut and length, which the first frame has.
    pub outline: Patch,
    /// The numbers of each file's pages.
    numbers: BTreeMap<Suffix, Range<u64>>,
    longest_frame: u64,
    /// Offsets by page.
    cuts: Mutex<BTreeMap<u64, u64>>,
}

impl Seeker {
    /// Reads the first frame.
    pub async fn open(files: &Files, pack: &Arc<Pack>, bytes: &Range<u64>) -> Result<Self, Fault> {
        let mut seeker = Self {
            files: files.clone(),
            pack: pack.clone(),
            bytes: bytes.clone(),
            outline: Patch::default(),
            numbers: BTreeMap::new(),
            longest_frame: LONGEST_PAGES,
            cuts: Mutex::default(),
        };
        let run = seeker.walk(bytes.start..bytes.end.min(bytes.start + LONGEST_PAGES)).await?;
        seeker.outline = run[0].1.outline();
        let mut count = 0;
        for (suffix, file) in &seeker.outline.files {
            let first = count;
            count += file.length.unwrap_or(0).div_ceil(PAGE_BYTES as u64);
            seeker.numbers.insert(suffix.clone(), first..count);
            seeker.longest_frame += FILE_BYTES + suffix.as_str().len() as u64;
        }
        seeker.cuts.get_mut().extend([(0, bytes.start), (count, bytes.end)]);
        seeker.learn(Some(0), &run)?;
        Ok(seeker)
    }

    /// Adds to `found`, which has the outline of their files, those of these pages that the patch holds.
    pub async fn read(&self, wanted: &[(Suffix, Range<u32>)], found: &mut Patch) -> Result<(), Fault> {
        let mut ranges: Vec<Range<u64>> = Vec::new();
        for (suffix, pages) in wanted {
            let Some(file) = self.numbers.get(suffix) else { continue };
            let [start, end] =
                [pages.start, pages.end].map(|page| file.end.min(file.start + u64::from(page)));
            match ranges.last_mut() {
                Some(last) if last.end == start => last.end = end.max(start),
                _ => ranges.push(start..end),
            }
        }
        for range in ranges {
            self.read_range(range, found).await?;
        }
        Ok(())
    }

    async fn read_range(&self, mut left: Range<u64>, found: &mut Patch) -> Result<(), Fault> {
        // The cuts that the last round began with, if it didn't reach the first page that is left.
        let mut missed = None;
        while !left.is_empty() {
            let (low, high) = self.cuts_around(left.start);
            if low.offset == high.offset {
                left.start = high.page;
                continue;
            }
            let guess = self.guess(left.start);
            let nearer = async {
                if guess - low.offset > self.longest_frame && missed != Some((low, high)) {
                    return self.probe(guess - FRAME / 2).await.map(|()| Run::new());
                }
                let most = self.cuts_around(left.end - 1).1.offset.min(low.offset + PART_BYTES);
                let run = self.walk(low.offset..most.min(self.guess(left.end - 1) + LONGEST_PAGES)).await?;
                self.learn(Some(low.page), &run).map(|()| run)
            };
            // Guesses are poor where pages are spread unevenly. Halving bounds the number of rounds.
            let halved = async {
                match missed.is_some() && high.offset - low.offset > 4 * self.longest_frame {
                    true => self.probe(low.offset.midpoint(high.offset)).await,
                    false => Ok(()),
                }
            };
            let (run, ()) = try_join(nearer, halved).await?;
            missed = Some((low, high));
            for (suffix, file) in run.into_iter().flat_map(|(_, patch)| patch.files) {
                for (index, diff) in file.pages {
                    let page = self.numbers[&suffix].start + u64::from(index);
                    if left.contains(&page) {
                        found.files.get_mut(&suffix).expect("it has the outline").pages.insert(index, diff);
                    }
                    if page >= left.start {
                        (left.start, missed) = (page + 1, None);
                    }
                }
            }
        }
        Ok(())
    }

    fn cuts_around(&self, page: u64) -> (Cut, Cut) {
        let cuts = self.cuts.lock();
        let [low, high] = [cuts.range(..=page).next_back(), cuts.range(page + 1..).next()].map(|cut| {
            let (&page, &offset) = cut.expect("there is a cut at each end");
            Cut { page, offset }
        });
        (low, high)
    }

    /// Where a page would lie if those between the nearest cuts were spread evenly.
    fn guess(&self, page: u64) -> u64 {
        let (low, high) = self.cuts_around(page);
        let way = u128::from(high.offset - low.offset) * u128::from(page - low.page);
        low.offset + (way / u128::from(high.page - low.page)) as u64
    }

    /// Learns of the frame that holds this byte, and of the next few.
    async fn probe(&self, offset: u64) -> Result<(), Fault> {
        let start = offset.saturating_sub(self.longest_frame).max(self.bytes.start);
        let bytes = self.get(start..self.bytes.end.min(offset + self.longest_frame + FRAME)).await?;
        let search = move || match frame_holding(&bytes, (offset - start) as usize) {
            Some(at) => decode(start + at as u64, bytes.slice(at..)),
            None => Ok(Run::new()),
        };
        let run = self.files.env.offload(search).await.map_err(|(at, cause)| self.damaged(at, cause))?;
        self.learn(None, &run)
    }

    /// The frames within `range`, which starts with one. It reads further if that one is longer.
    async fn walk(&self, mut range: Range<u64>) -> Result<Run, Fault> {
        let mut bytes = self.get(range.clone()).await?;
        let length = frame::length(&bytes).map_err(|cause| self.damaged(range.start, cause))? as u64;
        if length > (self.bytes.end - range.start).min(PART_BYTES) {
            return Err(self.damaged(range.start, Malformed("a frame's length is wrong")));
        }
        if length > bytes.len() as u64 {
            range.end = range.start + length;
            bytes = self.get(range.clone()).await?;
        }
        let run = self.files.env.offload(move || decode(range.start, bytes)).await;
        let run = run.map_err(|(at, cause)| self.damaged(at, cause))?;
        // A file that is replaced between the two reads could leave none.
        if run.is_empty() { Err(self.damaged(range.start, Malformed("it has changed"))) } else { Ok(run) }
    }

    async fn get(&self, range: Range<u64>) -> Result<Bytes, Fault> {
        if range.end - range.start <= CACHED_BYTES {
            return self.files.read(&self.pack, range).await;
        }
        let parts = (range.start / PART_BYTES..range.end.div_ceil(PART_BYTES)).map(|part| {
            let within = range.start.max(part * PART_BYTES)..range.end.min((part + 1) * PART_BYTES);
            self.files.read_uncached(&self.pack.id, within)
        });
        let mut pieces = try_join_all(parts).await?;
        Ok(if pieces.len() == 1 { pieces.remove(0) } else { pieces.concat().into() })
    }

    /// Notes the cuts that a run shows. `page` is that of the cut at its start, if one is known.
    fn learn(&self, mut page: Option<u64>, run: &Run) -> Result<(), Fault> {
        let mut cuts = self.cuts.lock();
        let mut cut = |page: u64, offset: u64| {
            let (before, after) = (cuts.range(..page).next_back(), cuts.range(page + 1..).next());
            let fits =
                before.is_none_or(|(_, at)| *at <= offset) && after.is_none_or(|(_, at)| offset <= *at);
            ensure(fits, "its frames are out of order")?;
            // Frames with no pages give a page several cuts. The last leaves the least to read.
            cuts.entry(page).and_modify(|known| *known = offset.max(*known)).or_insert(offset);
            Ok(())
        };
        for (bytes, patch) in run {
            let noted = ensure(patch.fits(&self.outline), "a frame is of another patch").and_then(|()| {
                let number = |(suffix, index)| self.numbers[&suffix].start + u64::from(index);
                if let (Some(first), Some(last)) = (patch.position_after(0), patch.last_position()) {
                    let first = number(first);
                    ensure(page.is_none_or(|page| page <= first), "its frames are out of order")?;
                    cut(first, bytes.start)?;
                    page = Some(number(last) + 1);
                }
                page.map_or(Ok(()), |page| cut(page, bytes.end))
            });
            noted.map_err(|cause| self.damaged(bytes.start, cause))?;
        }
        Ok(())
    }

    fn damaged(&self, offset: u64, cause: Malformed) -> Fault {
        self.files.damaged(&self.pack.id, offset, cause)
    }
}

/// Where the frame that holds byte `at` starts, unless there is none or more than one.
fn frame_holding(bytes: &[u8], at: usize) -> Option<usize> {
    let starts = (0..=at).filter(|start| bytes[*start..].starts_with(&Patch::MAGIC));
    let claims = starts.filter_map(|start| {
        let frame = bytes[start..].get(..frame::length(&bytes[start..]).ok()?)?;
        (start + frame.len() > at).then_some((start, frame))
    });
    let claims = Vec::from_iter(claims.take(MOST_CLAIMS + 1));
    if claims.len() > MOST_CLAIMS {
        return None;
    }
    let mut sound = claims.iter().filter(|(_, frame)| frame::verify(Patch::MAGIC, frame).is_ok());
    sound.next().filter(|_| sound.next().is_none()).map(|(start, _)| *start)
}

/// The whole frames at the start of `bytes`, which lie at `offset`.
fn decode(mut offset: u64, mut bytes: Bytes) -> Result<Run, (u64, Malformed)> {
    let mut run = Run::new();
    while let Some(length) = frame::length(&bytes).ok().filter(|length| *length <= bytes.len()) {
        let patch = Patch::from_frame(&bytes.split_to(length)).map_err(|cause| (offset, cause))?;
        run.push((offset..offset + length as u64, patch));
        offset += length as u64;
    }
    Ok(run)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A frame whose body is these bytes as they are, as LZ4 leaves those that it can't compress.
    fn holding(content: &[u8]) -> Vec<u8> {
        let lengths = [content.len() as u32; 2].map(u32::to_le_bytes).concat();
        let covered = [&Patch::MAGIC[..], &[1], &lengths, content].concat();
        [&covered[..], &xxhash_rust::xxh3::xxh3_64(&covered).to_le_bytes()].concat()
    }

    #[test]
    fn a_frame_inside_a_tenants_data_is_never_taken_for_a_real_one() {
        let (first, inner) = (holding(&[1; 50]), holding(&[2; 30]));
        let outer = holding(&[&[3; 40][..], &inner, b"LHP", &[4; 40]].concat());
        let bytes = [&first[..], &outer, &first].concat();
        let inner_at = first.len() + frame::HEADER_BYTES + 40;
        for at in first.len()..first.len() + outer.len() {
            let is_doubtful = (inner_at..inner_at + inner.len()).contains(&at);
            assert_eq!(frame_holding(&bytes, at), (!is_doubtful).then_some(first.len()), "at {at}");
        }
    }
}
