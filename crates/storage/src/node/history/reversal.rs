//! The undo of a commit whose holder gave the old content of every page that it changed. Nearly all do.

use crate::{
    change::{Edit, ZERO_PAGE},
    format::{FilePatch, Head, PAGE_BYTES, PageDiff, Patch, Reversal, Suffix},
    image::Image,
};

pub(super) fn pages_in(length: u64) -> u32 {
    length.div_ceil(PAGE_BYTES as u64) as u32
}

impl Reversal {
    /// `None` if the edits drop bytes of the `image` that they don't show.
    pub fn of(edits: &mut [(Suffix, Edit)], image: &Image, before: &Head) -> Option<Box<Self>> {
        let (files, pages) = (Vec::with_capacity(1), Vec::with_capacity(edits.len()));
        let mut reversal = Box::new(Self { before: before.clone(), files, pages });
        for (suffix, edit) in edits.iter_mut().filter(|(_, edit)| !matches!(edit, Edit::Expect(_))) {
            if reversal.files.last().is_none_or(|(last, _)| last != suffix) {
                reversal.files.push((suffix.clone(), image.length(suffix)));
            }
            let file = reversal.files.len() - 1;
            let old_pages = pages_in(reversal.files[file].1.unwrap_or(0));
            match edit {
                Edit::Write { index, .. } | Edit::SetPages(index) if *index >= old_pages => {}
                Edit::Remove if old_pages == 0 => {}
                Edit::Write { index, old: Some(_), diff, reverse, .. } => {
                    let reverse = reverse.take().unwrap_or_else(|| diff.reversed(&ZERO_PAGE));
                    reversal.pages.push((file, *index, reverse));
                }
                _ => return None,
            }
        }
        Some(reversal)
    }

    /// About how much memory it holds.
    pub fn size(&self) -> usize {
        let diffs: usize = self.pages.iter().map(|page| page.2.size()).sum();
        size_of::<Self>() + self.pages.capacity() * size_of::<(usize, u32, PageDiff)>() + diffs
    }

    pub fn into_patch(self) -> Patch {
        let outline = |(suffix, length): &(Suffix, Option<u64>)| {
            (suffix.clone(), FilePatch::new(Some(pages_in(length.unwrap_or(0))), *length))
        };
        let mut patch = Patch { files: self.files.iter().map(outline).collect() };
        for (file, index, diff) in self.pages.into_iter().rev() {
            patch.files.get_mut(&self.files[file].0).expect("every file is outlined").paint(index, diff);
        }
        patch
    }
}
