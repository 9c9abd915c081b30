//! One open database. Its pages always equal what has been published for it, with one exception:
//! a *blank* database, the single page that SQLite makes on opening a missing file, is published
//! as no file at all. So reading an object that doesn't exist stores nothing.
//!
//! The disk may alter a page. So each one that is read from it is published too, and the node
//! compares it with what was saved before any output or commit that follows can count.

use crate::{
    Page, alarm,
    arrivals::Arrivals,
    name::{ALARM_LIST, Place},
    pages::{Disk, Pages},
    ring::Ring,
    sys::{self, EIO, ENOSPC, Result},
    transactions::Kind,
    wal::{Transaction, Wal},
    wire::{NO_ALARM, PAGE, Tag},
};

/// A new object's database stays in memory up to this size, until it is closed.
const MAX_PAGES_IN_MEMORY: u32 = 16;
const SCHEMA_VERSION_AT: usize = 40;

pub struct Database {
    pub place: Place,
    pub wal: Option<Wal>,
    /// That of the latest transaction that workerd has opened.
    pub kind: Kind,
    pages: Pages,
    arrivals: Arrivals,
    /// Zero while the database is blank.
    published_pages: u32,
    /// The schema's version when the alarm's table was last looked for, and its root page.
    alarm_table: Option<([u8; 4], Option<u32>)>,
}

fn offset(index: u32) -> u64 {
    u64::from(index) * PAGE as u64
}

/// A view has no page of its own, so a database of one page is blank only if it has never had a schema.
fn leaves_blank(transaction: &Transaction) -> Result<bool> {
    let mut is_blank = transaction.page_count == 1;
    transaction.each_page(..1, |_, page| {
        is_blank &= page[SCHEMA_VERSION_AT..].starts_with(&[0; 4]);
        Ok(())
    })?;
    Ok(is_blank)
}

impl Database {
    pub fn open(place: Place, disk: &mut Disk) -> Result<Self> {
        let pages = Pages::open(place, disk)?;
        let published_pages = (pages.length() / PAGE as u64) as u32;
        // The list of alarms is the process's own, so the node knows nothing of it.
        let arrivals =
            Arrivals::new(place.name, if place.name.file == ALARM_LIST { 0 } else { pages.length() });
        Ok(Self { place, wal: None, kind: Kind::Turn, pages, arrivals, published_pages, alarm_table: None })
    }

    pub fn length(&self) -> u64 {
        self.pages.length()
    }

    pub fn is_blank(&self) -> bool {
        self.published_pages == 0
    }

    /// Reads as far as the end of a page.
    pub fn read(
        &mut self,
        disk: &mut Disk,
        ring: &mut Ring,
        buffer: &mut [u8],
        offset: u64,
    ) -> Result<usize> {
        if offset >= self.length() {
            return Ok(0);
        }
        let page = self.checked_page(disk, ring, (offset / PAGE as u64) as u32)?;
        let rest = &page[offset as usize % PAGE..];
        let length = buffer.len().min(rest.len());
        buffer[..length].copy_from_slice(&rest[..length]);
        Ok(length)
    }

    pub fn read_wal(
        &mut self,
        disk: &mut Disk,
        ring: &mut Ring,
        buffer: &mut [u8],
        offset: u64,
    ) -> Result<usize> {
        if let Some(offset) = self.wal.as_ref().ok_or(EIO)?.read(buffer, offset)? {
            let read = self.read(disk, ring, buffer, offset)?;
            buffer[read..].fill(0);
        }
        Ok(buffer.len())
    }

    /// A write that doesn't go through the log.
    pub fn write(&mut self, disk: &mut Disk, bytes: &[u8], offset: u64) -> Result<()> {
        match self.wal {
            // A checkpoint, which repeats what the commits have already written.
            Some(_) => Ok(()),
            None if self.is_blank() && offset == 0 && bytes.len() == PAGE => self.pages.write(disk, bytes, 0),
            // It would not be published, so it must not happen.
            None => Err(EIO),
        }
    }

    /// Applies the log's transaction, if it has a whole one, and says whether it published edits.
    /// After an error nothing has changed, and workerd resets the object.
    ///
    /// One that `ends_removal` needs no quota while the database is small, so that `deleteAll()` and a new schema go through.
    pub fn commit(&mut self, disk: &mut Disk, ring: &mut Ring, ends_removal: bool) -> Result<Option<bool>> {
        let Some(transaction) = self.wal.as_mut().ok_or(EIO)?.take_transaction()? else { return Ok(None) };
        let private = self.place.name.file == ALARM_LIST || self.is_blank() && leaves_blank(&transaction)?;
        if private {
            transaction.each_page(.., |index, page| self.pages.write(disk, page, offset(index)))?;
        } else {
            self.grow(disk, ring, &transaction, ends_removal)?;
            if let Err(error) = self.overwrite_and_publish(disk, ring, &transaction) {
                sys::die("writing a commit", error);
            }
        }
        self.wal.as_mut().ok_or(EIO)?.confirm(transaction);
        Ok(Some(!private))
    }

    /// Does all that needs new space, so that a full disk is met before anything is overwritten.
    fn grow(
        &mut self,
        disk: &mut Disk,
        ring: &Ring,
        transaction: &Transaction,
        ends_removal: bool,
    ) -> Result<()> {
        if self.is_blank() && !transaction.writes(0) {
            return Err(EIO);
        }
        let before = self.pages.length();
        let added_bytes = offset(transaction.page_count).saturating_sub(before);
        let needs_room =
            transaction.page_count > MAX_PAGES_IN_MEMORY || ring.is_over_quota() && !ends_removal;
        if needs_room && !ring.take_room(added_bytes) {
            return Err(ENOSPC);
        }
        let blank = self.is_blank().then(|| self.page(disk, 0)).transpose()?;
        // workerd copies a facet's file behind SQLite's back, so that has to be real.
        if self.place.name.file != 0 || transaction.page_count > MAX_PAGES_IN_MEMORY {
            self.pages.move_to_disk(disk)?;
        }
        let added = (before / PAGE as u64) as u32..;
        let grown = transaction.each_page(added, |index, page| self.pages.write(disk, page, offset(index)));
        if grown.is_err() {
            let undone = match blank {
                Some(page) => self.return_to_blank(disk, &page),
                None => self.pages.set_length(disk, before),
            };
            undone.unwrap_or_else(|error| sys::die("undoing a commit", error));
        }
        grown
    }

    fn return_to_blank(&mut self, disk: &mut Disk, page: &Page) -> Result<()> {
        disk.close(&self.place.name);
        sys::unlink(self.place.folder_fd, &self.place.name.path())?;
        self.pages = Pages::open(self.place, disk)?;
        self.pages.write(disk, page, 0)
    }

    fn overwrite_and_publish(
        &mut self,
        disk: &mut Disk,
        ring: &mut Ring,
        transaction: &Transaction,
    ) -> Result<()> {
        let name = self.place.name;
        let count = transaction.page_count;
        transaction.each_page(.., |index, new| {
            if index < self.published_pages {
                self.arrivals.wait_for(ring, index..index + 1);
                ring.publish(Tag::Changed, &name, index.into(), &[&self.page(disk, index)?, new]);
            } else {
                ring.publish(Tag::Added, &name, index.into(), &[new]);
            }
            if index < self.published_pages.max(1) {
                self.pages.write(disk, new, offset(index))
            } else {
                Ok(())
            }
        })?;
        if count < self.published_pages {
            self.arrivals.wait_to_cut(ring, count);
        }
        if count != self.published_pages {
            self.pages.set_length(disk, offset(count))?;
            ring.publish(Tag::Resized, &name, count.into(), &[]);
            self.published_pages = count;
        }
        if name.file == 0 {
            self.publish_alarm(disk, ring, transaction)?;
        }
        Ok(())
    }

    fn publish_alarm(&mut self, disk: &mut Disk, ring: &mut Ring, transaction: &Transaction) -> Result<()> {
        let mut known = self.alarm_table;
        let mut version = known.map_or([0; 4], |(version, _)| version);
        if known.is_none() || transaction.writes(0) {
            self.read(disk, ring, &mut version, SCHEMA_VERSION_AT as u64)?;
            known = known.filter(|(seen, _)| *seen == version);
        }
        let mut failed = Ok(());
        let mut read = |number: u32| {
            self.checked_page(disk, ring, number.checked_sub(1)?).map_err(|e| failed = Err(e)).ok()
        };
        let table = known.map_or_else(|| alarm::find_table(&mut read), |(_, table)| table);
        // The table has a few short rows, so its root is its only page.
        if let Some(table) = table.filter(|table| transaction.writes(table.wrapping_sub(1))) {
            let time = alarm::read_time(&mut read, table);
            ring.publish(Tag::Alarm, &self.place.name, time.unwrap_or(NO_ALARM), &[]);
        }
        self.alarm_table = Some((version, table));
        failed
    }

    fn checked_page(&mut self, disk: &mut Disk, ring: &mut Ring, index: u32) -> Result<Page> {
        self.arrivals.wait_for(ring, index..index.saturating_add(1));
        let page = self.page(disk, index)?;
        if self.pages.is_on_disk() {
            ring.publish(Tag::Read, &self.place.name, index.into(), &[&page]);
        }
        Ok(page)
    }

    fn page(&self, disk: &mut Disk, index: u32) -> Result<Page> {
        let mut page = [0; PAGE];
        self.pages.read(disk, &mut page, offset(index)).map(|()| page)
    }

    /// Leaves the database in its file, where the next opening will look for it.
    pub fn put_away(mut self, disk: &mut Disk) {
        if !self.is_blank() {
            self.pages.move_to_disk(disk).unwrap_or_else(|error| sys::die("closing a database", error));
        }
        disk.close(&self.place.name);
    }
}
