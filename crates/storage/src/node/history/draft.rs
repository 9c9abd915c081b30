//! A copy of an object's files on the local disk, to which undos are applied.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::PathBuf,
    sync::Arc,
};

use super::HistoryError;
use crate::{
    Change, OpenObject, Sighting,
    change::ZERO_PAGE,
    format::{Head, PAGE_BYTES, Patch, Suffix, promise},
    image::offset,
    node::StorageNode,
    restore::{PROMISE, Sink, is_aside, mismatch, unwritable},
};

const PIECE_PAGES: usize = 256;

/// Its files are `<stem><suffix>`. Whoever made their folder removes it.
pub(super) struct Draft {
    stem: PathBuf,
    lengths: BTreeMap<Suffix, u64>,
}

impl Sink for Draft {
    fn create(&mut self, suffix: &Suffix, length: u64) -> io::Result<()> {
        self.resize(suffix, length).map(drop)
    }

    fn write(&mut self, suffix: &Suffix, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.open(suffix)?.write_all_at(bytes, offset)
    }
}

impl Draft {
    pub fn new(stem: PathBuf) -> Self {
        Self { stem, lengths: BTreeMap::new() }
    }

    fn path(&self, suffix: &Suffix) -> PathBuf {
        self.stem.with_extension(&suffix.as_str()[1..])
    }

    fn open(&self, suffix: &Suffix) -> io::Result<File> {
        File::options().read(true).write(true).create(true).truncate(false).open(self.path(suffix))
    }

    fn resize(&mut self, suffix: &Suffix, length: u64) -> io::Result<File> {
        let file = self.open(suffix)?;
        if self.lengths.insert(suffix.clone(), length) != Some(length) {
            file.set_len(length)?;
        }
        Ok(file)
    }

    fn remove(&mut self, suffix: &Suffix) -> io::Result<()> {
        self.lengths.remove(suffix).map_or(Ok(()), |_| fs::remove_file(self.path(suffix)))
    }

    pub fn clear(&mut self) -> io::Result<()> {
        Vec::from_iter(self.lengths.keys().cloned()).iter().try_for_each(|suffix| self.remove(suffix))
    }

    pub fn apply(&mut self, patch: &Patch) -> io::Result<()> {
        for (suffix, change) in &patch.files {
            let Some(length) = change.length else {
                self.remove(suffix)?;
                continue;
            };
            if let Some(kept) = change.keep.map(offset).filter(|kept| self.lengths.get(suffix) > Some(kept)) {
                self.resize(suffix, kept)?;
            }
            let file = self.resize(suffix, length)?;
            for (index, diff) in change.pages.iter().filter(|(index, _)| offset(**index) < length) {
                let (mut page, used) = (ZERO_PAGE, (length - offset(*index)).min(offset(1)) as usize);
                file.read_exact_at(&mut page[..used], offset(*index))?;
                diff.paint(&mut page);
                file.write_all_at(&page[..used], offset(*index))?;
            }
        }
        Ok(())
    }

    /// Commits the pages in which the object differs from this, but only if that gives it the checksum of `head`.
    /// What was aside in either state is left out, since a guest list or a promise is good only in its own time.
    pub async fn commit(
        self,
        node: &StorageNode,
        object: &OpenObject,
        head: Head,
    ) -> Result<(), HistoryError> {
        let (draft, mut change) = (Arc::new(self), Change::new());
        let stage =
            |change: &mut Change| object.stage(std::mem::take(change)).map_err(|_| HistoryError::NotHere);
        for (suffix, &length) in &draft.lengths {
            change.set_pages(suffix.as_str(), (length / offset(1)) as u32);
            stage(&mut change)?;
            for start in (0..length).step_by(PIECE_PAGES * PAGE_BYTES) {
                let (draft, name) = (draft.clone(), suffix.clone());
                let read = move || {
                    let mut piece = vec![0; (length - start).min(offset(PIECE_PAGES as u32)) as usize];
                    draft.open(&name)?.read_exact_at(&mut piece, start).map(|()| piece)
                };
                let piece = node.env.offload(read).await.map_err(unwritable)?;
                for (index, page) in ((start / offset(1)) as u32..).zip(piece.chunks(PAGE_BYTES)) {
                    let is_there = |whole| object.matches(suffix.as_str(), Sighting::page(index, whole));
                    if !page.try_into().is_ok_and(is_there) {
                        change.put_page(suffix.as_str(), index, page);
                    }
                }
                object.room().await?;
                stage(&mut change)?;
            }
        }
        let (_, suffixes) = object.shape();
        let newer = suffixes.iter().filter(|suffix| !draft.lengths.contains_key(*suffix));
        newer.for_each(|suffix| change.remove_file(suffix.as_str()));
        stage(&mut change)?;
        if object.shape().0.checksum != head.checksum {
            return Err(mismatch().into());
        }
        let aside = draft.lengths.keys().map(Suffix::as_str).filter(|suffix| is_aside(suffix));
        aside.for_each(|suffix| change.remove_file(suffix));
        let page = draft.lengths.keys().find(|suffix| suffix.as_str() == PROMISE).map(|it| draft.path(it));
        let page = node.env.offload(|| page.map(fs::read).transpose()).await.map_err(unwritable)?;
        (change.alarm_ms, change.name) = (Some(promise::own_alarm(&head, page.as_deref())), head.name);
        object.commit(change).map_err(|_| HistoryError::NotHere)
    }
}
