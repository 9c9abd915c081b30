//! A patch turns one state of an object's files into another. Patches compose associatively, so
//! the same type is a commit, a pack's summary of many commits, and (applied to nothing) a snapshot.

use std::{
    collections::{BTreeMap, btree_map::Entry},
    fmt,
    sync::Arc,
};

use bytes::Bytes;

use super::{Decoded, Framed, Malformed, PAGE_BYTES, PageDiff, Wire, ensure};

/// No file is larger, which bounds what damaged bytes or a tenant can make a restore do.
pub const MAX_FILE_BYTES: u64 = 16 << 30;

/// The end of a file's name, such as `.sqlite`. It can't lead out of a directory.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Suffix(Arc<str>);

impl Suffix {
    pub fn new(text: &str) -> Option<Self> {
        let plain = text.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-_".contains(&byte));
        (plain && text.starts_with('.') && text.len() <= 64).then(|| Self(text.into()))
    }

    pub fn as_str(&self) -> &str {
        &self.0
    }
}

impl std::borrow::Borrow<str> for Suffix {
    fn borrow(&self) -> &str {
        &self.0
    }
}

impl fmt::Display for Suffix {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// A page's place in the order that patches are stored and merged in.
pub type Position = (Suffix, u32);

/// Cuts a file to `keep` pages, gives it its new length, padded with zeros, and paints `pages`.
#[derive(Clone, Debug, PartialEq)]
pub struct FilePatch {
    /// `None` keeps every page.
    pub keep: Option<u32>,
    /// `None` removes the file, and goes with keeping no page.
    pub length: Option<u64>,
    pub pages: BTreeMap<u32, PageDiff>,
}

impl FilePatch {
    pub fn new(keep: Option<u32>, length: Option<u64>) -> Self {
        Self { keep, length, pages: BTreeMap::new() }
    }

    fn then(&mut self, later: Self) {
        if let Some(keep) = later.keep {
            self.pages.split_off(&keep);
            self.keep = Some(self.keep.map_or(keep, |earlier| earlier.min(keep)));
        }
        self.length = later.length;
        later.pages.into_iter().for_each(|(index, diff)| self.paint(index, diff));
    }

    pub fn paint(&mut self, index: u32, diff: PageDiff) {
        match self.pages.entry(index) {
            Entry::Occupied(mut page) => *page.get_mut() = page.get().then(&diff),
            Entry::Vacant(page) => drop(page.insert(diff)),
        }
    }
}

#[derive(Clone, Debug, Default, PartialEq)]
pub struct Patch {
    pub files: BTreeMap<Suffix, FilePatch>,
}

impl Patch {
    /// Makes this the one patch that does what it did and then what `later` does.
    pub fn then(&mut self, later: Self) {
        later.files.into_iter().for_each(|(suffix, file)| self.then_file(suffix, file));
    }

    /// The one patch that does what these do in turn.
    pub fn composed(patches: impl IntoIterator<Item = Self>) -> Self {
        patches.into_iter().fold(Self::default(), |mut sum, later| {
            sum.then(later);
            sum
        })
    }

    /// Every file's cut and length, with no pages.
    pub fn outline(&self) -> Self {
        let files =
            self.files.iter().map(|(suffix, it)| (suffix.clone(), FilePatch::new(it.keep, it.length)));
        Self { files: files.collect() }
    }

    pub fn then_file(&mut self, suffix: Suffix, later: FilePatch) {
        match self.files.entry(suffix) {
            Entry::Occupied(mut file) => file.get_mut().then(later),
            Entry::Vacant(file) => drop(file.insert(later)),
        }
    }

    pub fn last_position(&self) -> Option<Position> {
        let mut files = self.files.iter().rev();
        files.find_map(|(suffix, file)| Some((suffix.clone(), *file.pages.last_key_value()?.0)))
    }

    /// The position at which the pages so far first exceed `bytes`.
    pub fn position_after(&self, bytes: usize) -> Option<Position> {
        let mut total = 0;
        self.files.iter().find_map(|(suffix, file)| {
            let (index, _) = file.pages.iter().find(|(_, diff)| {
                total += diff.size();
                total > bytes
            })?;
            Some((suffix.clone(), *index))
        })
    }

    /// Parts the outline from the files that have pages.
    pub fn split(mut self) -> (Self, Self) {
        let outline = self.outline();
        self.files.retain(|_, file| !file.pages.is_empty());
        (outline, self)
    }

    /// Adds the cut and length that `outline` has for each of these files.
    pub fn outlined<'a>(mut self, outline: &Self, suffixes: impl IntoIterator<Item = &'a Suffix>) -> Self {
        for (suffix, file) in suffixes.into_iter().filter_map(|suffix| outline.files.get_key_value(suffix)) {
            self.files.entry(suffix.clone()).or_insert_with(|| FilePatch::new(file.keep, file.length));
        }
        self
    }

    /// Whether it agrees with `outline` on each of its own files.
    pub fn fits(&self, outline: &Self) -> bool {
        self.files.iter().all(|(suffix, file)| {
            outline.files.get(suffix).is_some_and(|it| (it.keep, it.length) == (file.keep, file.length))
        })
    }

    /// Takes out the pages up to and including `last`, and each file that this leaves with none.
    pub fn take_through(&mut self, (last_file, last_page): &Position) -> Self {
        let mut files = BTreeMap::new();
        while let Some(first) = self.files.first_entry()
            && first.key() <= last_file
        {
            let (suffix, file) = first.remove_entry();
            files.insert(suffix, file);
        }
        if let Some(file) = files.get_mut(last_file)
            && let pages = file.pages.split_off(&(last_page + 1))
            && !pages.is_empty()
        {
            self.files.insert(last_file.clone(), FilePatch { pages, ..*file });
        }
        Self { files }
    }
}

impl Framed for Patch {
    const MAGIC: [u8; 3] = *b"LHP";
}

impl Wire for Patch {
    fn put(&self, out: &mut Vec<u8>) {
        self.files.len().put(out);
        for (suffix, file) in &self.files {
            suffix.0.put(out);
            file.keep.put(out);
            file.length.put(out);
            file.pages.len().put(out);
            for (index, diff) in &file.pages {
                index.put(out);
                diff.put(out);
            }
        }
    }

    fn take(input: &mut Bytes) -> Decoded<Self> {
        let mut files = BTreeMap::new();
        for _ in 0..usize::take(input)? {
            let suffix = Suffix::new(&Arc::<str>::take(input)?).ok_or(Malformed("a file's name is bad"))?;
            let mut file = FilePatch::new(Wire::take(input)?, Wire::take(input)?);
            let length = file.length.unwrap_or(0);
            ensure(length <= MAX_FILE_BYTES, "a file is too long")?;
            for _ in 0..usize::take(input)? {
                let index = u32::take(input)?;
                ensure(u64::from(index) * (PAGE_BYTES as u64) < length, "a page is past its file's end")?;
                file.pages.insert(index, PageDiff::take(input)?);
            }
            files.insert(suffix, file);
        }
        Ok(Self { files })
    }
}
