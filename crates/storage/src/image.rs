//! The hashes of an open object's pages. They keep its checksum current at a constant cost for
//! each page written, and prove that each difference was made against the page that is stored.
//!
//! One file may still be arriving. No edit or sighting of a page is accepted before that page is here.

use std::{collections::BTreeMap, ops::Range};

use xxhash_rust::xxh3::xxh3_64;

use crate::{
    change::{Edit, Seen, Sighting, ZERO_PAGE},
    checksum::{placed, unplaced},
    format::{Checksum, FilePatch, MAX_FILE_BYTES, PAGE_BYTES, PageDiff, Patch, Suffix},
};

/// A file arrives in chunks of this many pages.
pub const CHUNK_PAGES: u32 = 16;

#[derive(Default)]
struct FileImage {
    length: u64,
    /// Pages of zeros are left out.
    hashes: BTreeMap<u32, u64>,
    /// The sum of every page's [`weight`].
    sum: u64,
    awaited: Option<Box<Awaited>>,
}

/// The pages of a file that have yet to arrive.
struct Awaited {
    /// Whether each chunk is missing.
    chunks: Vec<bool>,
    count: usize,
    /// How many pages the file had. Later ones are the holder's own, though they may share the last chunk.
    end: u32,
    /// Their part of the file's sum.
    sum: u64,
}

fn weight(index: u32, hash: u64) -> u64 {
    if hash == 0 { 0 } else { placed(index.into(), hash) }
}

fn name_hash(suffix: &Suffix) -> u64 {
    xxh3_64(suffix.as_str().as_bytes())
}

impl FileImage {
    /// Returns the hash that the page had.
    fn set(&mut self, index: u32, hash: u64) -> u64 {
        let old = if hash == 0 { self.hashes.remove(&index) } else { self.hashes.insert(index, hash) };
        let old = old.unwrap_or(0);
        self.sum = self.sum.wrapping_sub(weight(index, old)).wrapping_add(weight(index, hash));
        old
    }

    fn first_missing(&self, pages: Range<u32>) -> Option<u32> {
        let Awaited { chunks, end, .. } = self.awaited.as_deref()?;
        let pages = Some(pages.start..pages.end.min(*end)).filter(|pages| !pages.is_empty())?;
        let (first, end) = (pages.start / CHUNK_PAGES, pages.end.div_ceil(CHUNK_PAGES));
        let missing = chunks.get(first as usize..end as usize)?.iter().position(|it| *it)?;
        Some(pages.start.max((first + missing as u32) * CHUNK_PAGES))
    }
}

#[derive(Default)]
pub struct Image {
    files: BTreeMap<Suffix, FileImage>,
}

impl Image {
    pub fn checksum(&self) -> Checksum {
        let files =
            self.files.iter().map(|(suffix, file)| placed(name_hash(suffix), placed(file.length, file.sum)));
        Checksum(files.fold(0, u64::wrapping_add).to_le_bytes())
    }

    pub fn size(&self) -> u64 {
        self.files.values().map(|file| file.length).sum()
    }

    pub fn matches(&self, suffix: &str, Sighting(seen): Sighting) -> bool {
        let file = self.files.get(suffix);
        match seen {
            Seen::Pages(count) => {
                file.map_or(0, |file| file.length.div_ceil(PAGE_BYTES as u64)) == u64::from(count)
            }
            Seen::Page { index, .. } if self.first_missing(suffix, page(index)).is_some() => false,
            Seen::Page { index, hash } => {
                file.and_then(|file| file.hashes.get(&index)).unwrap_or(&0) == &hash
            }
        }
    }

    pub fn suffixes(&self) -> impl Iterator<Item = &Suffix> {
        self.files.keys()
    }

    pub fn length(&self, suffix: &Suffix) -> Option<u64> {
        self.files.get(suffix).map(|file| file.length)
    }

    pub fn lengths(&self) -> Vec<(Suffix, u64)> {
        self.files.iter().map(|(suffix, file)| (suffix.clone(), file.length)).collect()
    }

    pub fn set_length(&mut self, suffix: &Suffix, length: u64) {
        self.file(suffix).length = length;
    }

    pub fn set_page(&mut self, suffix: &Suffix, index: u32, hash: u64) {
        self.file(suffix).set(index, hash);
    }

    /// Adds the object's last file, none of whose pages are here. The whole must then have this checksum.
    pub fn await_file(&mut self, suffix: &Suffix, length: u64, whole: Checksum) {
        let part = u64::from_le_bytes(whole.0).wrapping_sub(u64::from_le_bytes(self.checksum().0));
        let sum = unplaced(length, unplaced(name_hash(suffix), part));
        let end = length.div_ceil(offset(1)) as u32;
        let count = end.div_ceil(CHUNK_PAGES) as usize;
        let awaited = Some(Box::new(Awaited { chunks: vec![true; count], count, end, sum }));
        self.files.insert(suffix.clone(), FileImage { length, hashes: BTreeMap::new(), sum, awaited });
    }

    /// The first of these pages that has yet to arrive.
    pub fn first_missing(&self, suffix: &str, pages: Range<u32>) -> Option<u32> {
        self.files.get(suffix)?.first_missing(pages)
    }

    /// Takes the hashes of a chunk that was missing, unless its file has been removed. Returns `false` if it
    /// was the last, and the pages don't add up to the checksum.
    #[must_use]
    pub fn arrive(&mut self, suffix: &Suffix, first: u32, hashes: &[u64]) -> bool {
        let Some(file) = self.files.get_mut(suffix) else { return true };
        let Some(awaited) = &mut file.awaited else { return true };
        assert!(std::mem::take(&mut awaited.chunks[(first / CHUNK_PAGES) as usize]), "a chunk arrived twice");
        awaited.count -= 1;
        for (index, &hash) in (first..).zip(hashes).filter(|(_, hash)| **hash != 0) {
            file.hashes.insert(index, hash);
            awaited.sum = awaited.sum.wrapping_sub(weight(index, hash));
        }
        file.awaited.take_if(|awaited| awaited.count == 0).is_none_or(|awaited| awaited.sum == 0)
    }

    pub fn missing_bytes(&self) -> u64 {
        let chunks = self.files.values().filter_map(|file| Some(file.awaited.as_ref()?.count as u64));
        chunks.sum::<u64>() * offset(CHUNK_PAGES)
    }

    pub fn is_whole(&self) -> bool {
        self.files.values().all(|file| file.awaited.is_none())
    }

    fn file(&mut self, suffix: &Suffix) -> &mut FileImage {
        self.files.entry(suffix.clone()).or_default()
    }

    /// Applies edits and returns them as a patch. After an error the image is of no further use.
    pub fn apply(&mut self, edits: Vec<(Suffix, Edit)>) -> Result<Patch, &'static str> {
        let mut patch = Patch::default();
        for (suffix, edit) in edits {
            let replaced = match edit {
                Edit::SetPages(count) => count..u32::MAX,
                Edit::Write { index, .. } => page(index),
                Edit::Expect(_) | Edit::Remove => 0..0,
            };
            if self.first_missing(suffix.as_str(), replaced).is_some() {
                return Err("a page was changed before it arrived");
            }
            let file = match edit {
                Edit::Expect(sighting) if self.matches(suffix.as_str(), sighting) => continue,
                Edit::Expect(_) => return Err("a local file was not as it was stored"),
                Edit::Remove => {
                    self.files.remove(&suffix);
                    FilePatch::new(Some(0), None)
                }
                Edit::SetPages(count) => {
                    let file = self.file(&suffix);
                    while let Some((&index, _)) = file.hashes.range(count..).next() {
                        file.set(index, 0);
                    }
                    file.length = offset(count);
                    FilePatch::new(Some(count), Some(file.length))
                }
                Edit::Write { index, length, old, new, mut diff, .. } => {
                    let file = self.file(&suffix);
                    match (old, file.set(index, new)) {
                        (Some(old), held) if old != held => return Err("a page was not as it was stored"),
                        (None, 1..) => diff = PageDiff::whole(&ZERO_PAGE).then(&diff),
                        _ => {}
                    }
                    file.length = file.length.max(offset(index) + length as u64);
                    FilePatch { pages: [(index, diff)].into(), ..FilePatch::new(None, Some(file.length)) }
                }
            };
            if file.length > Some(MAX_FILE_BYTES) {
                return Err("a file is too long");
            }
            patch.then_file(suffix, file);
        }
        Ok(patch)
    }
}

fn page(index: u32) -> Range<u32> {
    index..index.saturating_add(1)
}

/// Where a page starts.
pub fn offset(index: u32) -> u64 {
    u64::from(index) * PAGE_BYTES as u64
}
