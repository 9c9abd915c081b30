//! A database file as SQLite sees it: the local copy of what was last committed, with the pages
//! written since laid over it in memory. Taking a [`Change`] moves those pages into the copy, so
//! the copy always holds exactly what storage holds, and is what the next difference is made from.
//!
//! Each page that comes from the copy is checked against storage, since the disk may have altered it.
//! A large copy may still be arriving, and then the thread blocks until the pages that it needs are there.

use std::{collections::BTreeMap, fs::File, io, ops::Range, os::unix::fs::FileExt, sync::Arc};

use futures::executor::block_on;
use leasehold_storage::{Change, OpenObject, Sighting};

pub(crate) const SUFFIX: &str = ".sqlite";
pub(crate) const PAGE_BYTES: u64 = 4096;

type Page = [u8; PAGE_BYTES as usize];

pub(crate) struct Pages {
    pub copy: Arc<File>,
    stored: Option<Arc<OpenObject>>,
    copy_count: u32,
    count: u32,
    written: BTreeMap<u32, Box<Page>>,
}

impl Pages {
    pub fn new(copy: File, stored: Option<Arc<OpenObject>>) -> io::Result<Self> {
        let count = (copy.metadata()?.len() / PAGE_BYTES) as u32;
        if stored.as_ref().is_some_and(|stored| !stored.matches(SUFFIX, Sighting::pages(count))) {
            return Err(damaged());
        }
        Ok(Self { copy: Arc::new(copy), stored, copy_count: count, count, written: BTreeMap::new() })
    }

    pub fn length(&self) -> u64 {
        u64::from(self.count) * PAGE_BYTES
    }

    /// Reads within one page, into zeros.
    pub fn read(&self, offset: u64, into: &mut [u8]) -> io::Result<()> {
        let (index, within) = ((offset / PAGE_BYTES) as u32, (offset % PAGE_BYTES) as usize);
        if index >= self.count {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let page = match self.written.get(&index) {
            Some(page) => &**page,
            None if index < self.copy_count => &self.read_copy(index)?,
            None => return Ok(()),
        };
        into.copy_from_slice(page.get(within..within + into.len()).ok_or(io::ErrorKind::InvalidInput)?);
        Ok(())
    }

    pub fn is_whole(&self) -> bool {
        self.stored.as_ref().is_none_or(|stored| stored.is_whole())
    }

    fn wait_for(&self, pages: Range<u32>) -> io::Result<()> {
        let lacking =
            self.stored.as_ref().filter(|stored| stored.first_missing(SUFFIX, pages.clone()).is_some());
        lacking.map_or(Ok(()), |stored| block_on(stored.fetch(SUFFIX, pages)).map_err(io::Error::other))
    }

    fn read_copy(&self, index: u32) -> io::Result<Page> {
        self.wait_for(index..index + 1)?;
        let mut page: Page = [0; _];
        // SQLite would take an early end for zeros.
        self.copy.read_exact_at(&mut page, u64::from(index) * PAGE_BYTES).map_err(io::Error::other)?;
        match &self.stored {
            Some(stored) if !stored.matches(SUFFIX, Sighting::page(index, &page)) => Err(damaged()),
            _ => Ok(page),
        }
    }

    /// Writes one whole page.
    pub fn write(&mut self, offset: u64, page: &[u8]) -> io::Result<()> {
        let page = Box::<[u8]>::from(page).try_into().map_err(|_| io::ErrorKind::InvalidInput)?;
        let index = (offset / PAGE_BYTES) as u32;
        self.written.insert(index, page);
        self.count = self.count.max(index + 1);
        Ok(())
    }

    pub fn truncate(&mut self, length: u64) {
        self.count = (length / PAGE_BYTES) as u32;
        self.written.split_off(&self.count);
    }

    pub fn take(&mut self, change: &mut Change) -> io::Result<()> {
        if self.count != self.copy_count {
            self.wait_for(self.count..self.copy_count)?;
            change.set_pages(SUFFIX, self.count);
            self.copy.set_len(self.length())?;
        }
        for (index, new) in std::mem::take(&mut self.written) {
            let old: &[u8] = if index < self.copy_count { &self.read_copy(index)? } else { &[] };
            if *old != new[..] {
                change.write_page(SUFFIX, index, old, &new[..]);
                self.copy.write_all_at(&new[..], u64::from(index) * PAGE_BYTES)?;
            }
        }
        self.copy_count = self.count;
        Ok(())
    }
}

fn damaged() -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, "the local copy of the database is damaged")
}
