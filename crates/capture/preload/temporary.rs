//! A file with no name, for a sort or a large transaction. It counts toward its tenant's share of the disk.

use std::sync::{OnceLock, atomic::Ordering::SeqCst};

use crate::{
    sums::Sums,
    sys::{ENOSPC, File, Result},
    wire::Header,
};

static HEADER: OnceLock<&'static Header> = OnceLock::new();

pub fn count_in(header: &'static Header) {
    HEADER.get_or_init(|| header);
}

fn header() -> &'static Header {
    HEADER.get().expect("a database is opened first")
}

/// A change of length that `room` may show before the disk does.
struct Resize(u64);

impl Resize {
    fn begin(bytes: u64) -> Self {
        header().resizes_begun.fetch_add(bytes, SeqCst);
        Self(bytes)
    }
}

impl Drop for Resize {
    fn drop(&mut self) {
        header().resizes_ended.fetch_add(self.0, SeqCst);
    }
}

pub struct Temporary {
    file: File,
    /// It is dropped after `file`, whose closing frees the disk.
    removal: Option<Resize>,
    sums: Sums,
    counted_bytes: u64,
    /// The part of those for which the share had room.
    taken_bytes: u64,
}

impl Temporary {
    pub fn new(file: File) -> Self {
        Self { file, removal: None, sums: Sums::default(), counted_bytes: 0, taken_bytes: 0 }
    }

    pub fn length(&self) -> u64 {
        self.sums.length()
    }

    pub fn read(&self, buffer: &mut [u8], offset: u64) -> Result<usize> {
        self.sums.read(&self.file, buffer, offset)
    }

    pub fn write(&mut self, bytes: &[u8], offset: u64) -> Result<()> {
        let end = offset + bytes.len() as u64;
        let _resize = Resize::begin(end.saturating_sub(self.counted_bytes));
        self.take_room_up_to(end)?;
        self.sums.write(&self.file, bytes, offset)
    }

    pub fn set_length(&mut self, length: u64) -> Result<()> {
        let _resize = Resize::begin(length.abs_diff(self.counted_bytes));
        self.take_room_up_to(length)?;
        self.sums.set_length(&self.file, length)?;
        self.return_room_from(length);
        Ok(())
    }

    fn take_room_up_to(&mut self, end: u64) -> Result<()> {
        let (Header { room, temporary_bytes, leeway, refusals, .. }, bytes) =
            (header(), end.saturating_sub(self.counted_bytes));
        let is_little = temporary_bytes.load(SeqCst) + bytes <= leeway.load(SeqCst);
        let before =
            room.fetch_update(SeqCst, SeqCst, |room| room.checked_sub(bytes).or(is_little.then_some(0)));
        refusals.fetch_add(before.is_err().into(), SeqCst);
        self.taken_bytes += before.map_err(|_| ENOSPC)?.min(bytes);
        temporary_bytes.fetch_add(bytes, SeqCst);
        self.counted_bytes += bytes;
        Ok(())
    }

    fn return_room_from(&mut self, start: u64) {
        let (Header { room, temporary_bytes, .. }, returned) =
            (header(), self.taken_bytes.saturating_sub(start));
        temporary_bytes.fetch_sub(self.counted_bytes - start, SeqCst);
        _ = room.fetch_update(SeqCst, SeqCst, |room| room.checked_add(returned));
        (self.counted_bytes, self.taken_bytes) = (start, self.taken_bytes - returned);
    }
}

impl Drop for Temporary {
    fn drop(&mut self) {
        self.removal = Some(Resize::begin(self.counted_bytes));
        self.return_room_from(0);
    }
}
