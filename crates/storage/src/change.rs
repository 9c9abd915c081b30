//! What a holder did to an object's files, gathered into one atomic commit.

use std::sync::Arc;

use xxhash_rust::xxh3::xxh3_64;

use crate::format::{PAGE_BYTES, Page, PageDiff, Suffix};

/// Names are in every index, on disk and in memory.
const MAX_NAME_BYTES: usize = 1024;

pub(crate) const ZERO_PAGE: Page = [0; PAGE_BYTES];

/// A page's hash. That of a page of zeros is zero, so a hole and written zeros are the same.
pub(crate) fn page_hash(page: &Page) -> u64 {
    if *page == ZERO_PAGE { 0 } else { xxh3_64(page) }
}

#[derive(Debug)]
pub(crate) enum Edit {
    /// Bytes `0..length` of the page were written. `old` is the hash that `diff` was made against;
    /// without one, `diff` is against zeros and the page is replaced.
    Write {
        index: u32,
        length: usize,
        old: Option<u64>,
        new: u64,
        diff: PageDiff,
        /// What takes `diff` back, unless that was made against zeros.
        reverse: Option<PageDiff>,
    },
    SetPages(u32),
    /// Changes nothing, but the commit is refused unless the file is then as the holder saw it.
    Expect(Sighting),
    Remove,
}

/// What a holder saw in its local copy of a file.
#[derive(Clone, Copy, Debug)]
pub struct Sighting(pub(crate) Seen);

#[derive(Clone, Copy, Debug)]
pub(crate) enum Seen {
    Pages(u32),
    Page { index: u32, hash: u64 },
}

impl Sighting {
    /// The file's length, rounded up to whole pages. A missing file has none.
    pub fn pages(count: u32) -> Self {
        Self(Seen::Pages(count))
    }

    pub fn page(index: u32, page: &Page) -> Self {
        Self(Seen::Page { index, hash: page_hash(page) })
    }
}

/// Edits that apply in order, all or none. An object is a few files, each named by a suffix such
/// as `.sqlite` and cut into pages of [`PAGE_BYTES`], counted from zero.
///
/// The arguments may be a tenant's. Bad ones make [`commit`](crate::OpenObject::commit) fail.
#[derive(Debug, Default)]
pub struct Change {
    pub(crate) edits: Vec<(Suffix, Edit)>,
    pub(crate) alarm_ms: Option<Option<u64>>,
    pub(crate) name: Option<Arc<str>>,
    pub(crate) invalid: Option<&'static str>,
    size: usize,
}

impl Change {
    pub fn new() -> Self {
        Self::default()
    }

    /// Replaces a page that held `old`, and keeps only the bytes that differ. A short page is
    /// padded with zeros. The file is created or extended as far as `new` reaches.
    pub fn write_page(&mut self, suffix: &str, index: u32, old: &[u8], new: &[u8]) {
        self.write(suffix, index, Some(old), new);
    }

    /// Like [`write_page`](Self::write_page), for a caller that doesn't have the old page.
    pub fn put_page(&mut self, suffix: &str, index: u32, new: &[u8]) {
        self.write(suffix, index, None, new);
    }

    /// Truncates a file, or extends it with zeros, or creates it.
    pub fn set_pages(&mut self, suffix: &str, count: u32) {
        self.push(suffix, Edit::SetPages(count));
    }

    /// Replaces or creates a whole file.
    pub fn put_file(&mut self, suffix: &str, content: &[u8]) {
        self.set_pages(suffix, 0);
        (0..).zip(content.chunks(PAGE_BYTES)).for_each(|(index, page)| self.put_page(suffix, index, page));
    }

    pub fn remove_file(&mut self, suffix: &str) {
        self.push(suffix, Edit::Remove);
    }

    /// Makes the commit fail unless the edits so far leave the file as the holder saw it.
    pub fn expect(&mut self, suffix: &str, sighting: Sighting) {
        self.push(suffix, Edit::Expect(sighting));
    }

    /// Sets when the object is to be woken, in milliseconds since 1970.
    pub fn set_alarm(&mut self, at_ms: Option<u64>) {
        self.alarm_ms = Some(at_ms);
    }

    /// Sets the name that the object's id was made from. One of over 1,024 bytes is not kept.
    pub fn set_name(&mut self, name: &str) {
        self.name = (name.len() <= MAX_NAME_BYTES).then(|| name.into());
    }

    /// About how much memory it holds.
    pub fn size(&self) -> usize {
        self.size
    }

    pub fn is_empty(&self) -> bool {
        self.edits.is_empty() && self.alarm_ms.is_none() && self.name.is_none() && self.invalid.is_none()
    }

    fn write(&mut self, suffix: &str, index: u32, old: Option<&[u8]>, new: &[u8]) {
        let length = new.len();
        let (Some(before), Some(new)) = (padded(old.unwrap_or_default()), padded(new)) else {
            self.invalid = Some("a page is too long");
            return;
        };
        if length == 0 {
            self.invalid = Some("a page is empty");
            return;
        }
        let diff = PageDiff::between(&before, &new);
        self.size += diff.size();
        let old = old.map(|_| page_hash(&before));
        let reverse = old.filter(|hash| *hash != 0).map(|_| diff.reversed(&before));
        self.push(suffix, Edit::Write { index, length, old, new: page_hash(&new), diff, reverse });
    }

    fn push(&mut self, suffix: &str, edit: Edit) {
        let last = self.edits.last().map(|(last, _)| last).filter(|last| last.as_str() == suffix);
        match last.cloned().or_else(|| Suffix::new(suffix)) {
            Some(suffix) => self.edits.push((suffix, edit)),
            None => self.invalid = Some("a file's name is not allowed"),
        }
        self.size += size_of::<(Suffix, Edit)>();
    }
}

fn padded(bytes: &[u8]) -> Option<Page> {
    let mut page = ZERO_PAGE;
    page.get_mut(..bytes.len())?.copy_from_slice(bytes);
    Some(page)
}
