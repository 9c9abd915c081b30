//! The hashes of an open object's pages. They keep its checksum current at a constant cost for
//! each page written, and prove that each difference was made against the page that is stored.

use std::collections::BTreeMap;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{
    change::{Edit, Seen, Sighting, ZERO_PAGE},
    format::{Checksum, FilePatch, MAX_FILE_BYTES, PAGE_BYTES, PageDiff, Patch, Suffix},
};

#[derive(Default)]
struct FileImage {
    length: u64,
    /// Pages of zeros are left out.
    hashes: BTreeMap<u32, u64>,
    /// The sum of [`placed`] over `hashes`.
    sum: u64,
}

/// Mixes a number into a hash, so that a page counts differently in each place.
fn placed(place: u64, hash: u64) -> u64 {
    xxh3_64_with_seed(&place.to_le_bytes(), hash)
}

impl FileImage {
    /// Returns the hash that the page had.
    fn set(&mut self, index: u32, hash: u64) -> u64 {
        let old = if hash == 0 { self.hashes.remove(&index) } else { self.hashes.insert(index, hash) };
        let old = old.unwrap_or(0);
        let weight = |hash| if hash == 0 { 0 } else { placed(index.into(), hash) };
        self.sum = self.sum.wrapping_sub(weight(old)).wrapping_add(weight(hash));
        old
    }
}

#[derive(Default)]
pub struct Image {
    files: BTreeMap<Suffix, FileImage>,
}

impl Image {
    pub fn checksum(&self) -> Checksum {
        let files = self
            .files
            .iter()
            .map(|(suffix, file)| placed(xxh3_64(suffix.as_str().as_bytes()), placed(file.length, file.sum)));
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
            Seen::Page { index, hash } => {
                file.and_then(|file| file.hashes.get(&index)).unwrap_or(&0) == &hash
            }
        }
    }

    pub fn suffixes(&self) -> impl Iterator<Item = &Suffix> {
        self.files.keys()
    }

    pub fn set_length(&mut self, suffix: &Suffix, length: u64) {
        self.file(suffix).length = length;
    }

    pub fn set_page(&mut self, suffix: &Suffix, index: u32, hash: u64) {
        self.file(suffix).set(index, hash);
    }

    fn file(&mut self, suffix: &Suffix) -> &mut FileImage {
        self.files.entry(suffix.clone()).or_default()
    }

    /// Applies edits and returns them as a patch. After an error the image is of no further use.
    pub fn apply(&mut self, edits: Vec<(Suffix, Edit)>) -> Result<Patch, &'static str> {
        let mut patch = Patch::default();
        for (suffix, edit) in edits {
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
                Edit::Write { index, length, old, new, mut diff } => {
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

/// Where a page starts.
pub fn offset(index: u32) -> u64 {
    u64::from(index) * PAGE_BYTES as u64
}
