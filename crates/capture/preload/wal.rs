//! A write-ahead log that keeps only its open transaction.
//!
//! Each commit goes straight into the database, so for a committed frame it is enough to remember
//! which page it was. SQLite only ever asks for a page's latest frame, and never recovers this log.

use std::{collections::BTreeMap, ffi::c_int};

use crate::{
    Page,
    sys::{self, EIO, File, Result},
    temporary::Temporary,
    wire::PAGE,
};

const LOG_HEADER: u64 = 32;
const FRAME_HEADER: u64 = 24;
const FRAME: u64 = FRAME_HEADER + PAGE as u64;
/// A larger transaction moves to an unnamed file.
const MAX_IN_MEMORY: u64 = 4 << 20;

pub struct Wal {
    folder_fd: c_int,
    length: u64,
    /// The page index of each committed frame.
    committed: Vec<u32>,
    /// The frames after those.
    open: Frames,
    /// Set once a frame has ended the transaction: how many frames it has, and the pages it leaves.
    end: Option<(u64, u32)>,
}

enum Frames {
    Memory(Vec<u8>),
    Spilled(Temporary),
}

pub struct Transaction {
    /// The database's size afterwards.
    pub page_count: u32,
    /// Where the last version of each page lies, by the page's index.
    frames_at: BTreeMap<u32, u64>,
    indexes: Vec<u32>,
    frames: Frames,
}

impl Wal {
    pub fn new(folder_fd: c_int) -> Self {
        Self { folder_fd, length: 0, committed: Vec::new(), open: Frames::Memory(Vec::new()), end: None }
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn has_open_frames(&self) -> bool {
        !matches!(&self.open, Frames::Memory(bytes) if bytes.is_empty())
    }

    pub fn truncate(&mut self, length: u64) {
        self.length = length;
    }

    fn open_from(&self) -> u64 {
        LOG_HEADER + self.committed.len() as u64 * FRAME
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) -> Result<()> {
        self.length = self.length.max(offset + bytes.len() as u64);
        if offset == 0 {
            // A new header starts the log over.
            *self = Self { length: self.length, ..Self::new(self.folder_fd) };
            return if bytes.get(8..12) == Some(&(PAGE as u32).to_be_bytes()) { Ok(()) } else { Err(EIO) };
        }
        let at = offset.checked_sub(self.open_from()).ok_or(EIO)?;
        if at % FRAME == 0
            && let Some(&[_, _, _, _, size @ ..]) = bytes.first_chunk::<8>()
            && size != [0; 4]
        {
            self.end = Some((at / FRAME + 1, u32::from_be_bytes(size)));
        }
        self.open.write(bytes, at, self.folder_fd).inspect_err(|_| self.end = None)
    }

    /// Reads from the log, or else says where in the database to read instead.
    pub fn read(&self, buffer: &mut [u8], offset: u64) -> Result<Option<u64>> {
        if let Some(at) = offset.checked_sub(self.open_from()) {
            return self.open.read(buffer, at).map(|()| None);
        }
        if let Some(at) = offset.checked_sub(LOG_HEADER)
            && let Some(within) = (at % FRAME).checked_sub(FRAME_HEADER)
        {
            return Ok(Some(u64::from(self.committed[(at / FRAME) as usize]) * PAGE as u64 + within));
        }
        // Old headers are read only to continue a checksum that nothing will verify.
        buffer.fill(0);
        Ok(None)
    }

    /// The open transaction, if it is complete. SQLite also syncs for headers and checkpoints.
    pub fn take_transaction(&mut self) -> Result<Option<Transaction>> {
        let Some((count, page_count)) = self.end.take() else { return Ok(None) };
        let frames = std::mem::replace(&mut self.open, Frames::Memory(Vec::new()));
        let mut transaction =
            Transaction { page_count, frames_at: BTreeMap::new(), indexes: Vec::new(), frames };
        for at in (0..count).map(|frame| frame * FRAME) {
            let mut number = [0; 4];
            transaction.frames.read(&mut number, at)?;
            let index = u32::from_be_bytes(number).checked_sub(1).ok_or(EIO)?;
            transaction.indexes.push(index);
            if index < page_count {
                transaction.frames_at.insert(index, at + FRAME_HEADER);
            }
        }
        Ok(Some(transaction))
    }

    /// Notes that a transaction is now in the database.
    pub fn confirm(&mut self, transaction: Transaction) {
        self.committed.extend(transaction.indexes);
    }
}

impl Transaction {
    pub fn writes(&self, index: u32) -> bool {
        self.frames_at.contains_key(&index)
    }

    /// Visits the written pages in a range of indexes, in order.
    pub fn each_page(
        &self,
        indexes: impl std::ops::RangeBounds<u32>,
        mut visit: impl FnMut(u32, &Page) -> Result<()>,
    ) -> Result<()> {
        self.frames_at.range(indexes).try_for_each(|(&index, &at)| match &self.frames {
            Frames::Memory(bytes) => {
                visit(index, bytes.get(at as usize..).and_then(<[u8]>::first_chunk).ok_or(EIO)?)
            }
            Frames::Spilled(file) => {
                let mut page = [0; PAGE];
                file.read(&mut page, at)?;
                visit(index, &page)
            }
        })
    }
}

impl Frames {
    fn read(&self, buffer: &mut [u8], at: u64) -> Result<()> {
        match self {
            Self::Memory(bytes) => {
                crate::pages::read_from(bytes, buffer, at);
                Ok(())
            }
            Self::Spilled(file) => file.read(buffer, at).map(drop),
        }
    }

    fn write(&mut self, bytes: &[u8], at: u64, folder_fd: c_int) -> Result<()> {
        match self {
            Self::Memory(memory) if at < MAX_IN_MEMORY => {
                crate::pages::write_to(memory, bytes, at);
                Ok(())
            }
            Self::Memory(memory) => {
                let mut file =
                    Temporary::new(File::open(folder_fd, c".", sys::O_TMPFILE).map_err(sys::unless_lost)?);
                file.write(memory, 0)?;
                *self = Self::Spilled(file);
                self.write(bytes, at, folder_fd)
            }
            Self::Spilled(file) => file.write(bytes, at),
        }
    }
}
