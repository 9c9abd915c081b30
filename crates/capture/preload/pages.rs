//! Where a database's committed pages lie: in memory while it is new and small, else in its file.
//!
//! A short-lived object never touches the disk, and the descriptors in use don't grow with the
//! number of open objects.

use std::collections::{HashMap, VecDeque, hash_map::Entry};

use crate::{
    name::{FileName, Place},
    sys::{self, ENOENT, File, Result},
};

const MAX_DESCRIPTORS: usize = 512;

/// The real files that are open. The oldest is closed to make room, and reopened when needed.
#[derive(Default)]
pub struct Disk {
    files: HashMap<FileName, File>,
    by_age: VecDeque<FileName>,
}

impl Disk {
    fn file(&mut self, place: Place, flags: i32) -> Result<&File> {
        if self.by_age.len() > MAX_DESCRIPTORS
            && let Some(oldest) = self.by_age.pop_front()
        {
            self.files.remove(&oldest);
        }
        Ok(match self.files.entry(place.name) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let file = File::open(place.folder_fd, &place.name.path(), flags)?;
                self.by_age.push_back(place.name);
                entry.insert(file)
            }
        })
    }

    fn needed(&mut self, place: Place, flags: i32) -> Result<&File> {
        self.file(place, flags).map_err(sys::unless_lost)
    }

    pub fn close(&mut self, name: &FileName) {
        self.files.remove(name);
    }
}

pub struct Pages {
    place: Place,
    length: u64,
    /// The whole database, unless it is on disk.
    memory: Option<Vec<u8>>,
}

impl Pages {
    pub fn open(place: Place, disk: &mut Disk) -> Result<Self> {
        match disk.file(place, 0).and_then(File::length) {
            Ok(0) | Err(ENOENT) => Ok(Self { place, length: 0, memory: Some(Vec::new()) }),
            Ok(length) => Ok(Self { place, length, memory: None }),
            Err(error) => Err(error),
        }
    }

    pub fn length(&self) -> u64 {
        self.length
    }

    pub fn is_on_disk(&self) -> bool {
        self.memory.is_none()
    }

    pub fn read(&self, disk: &mut Disk, buffer: &mut [u8], offset: u64) -> Result<()> {
        match &self.memory {
            Some(memory) => read_from(memory, buffer, offset),
            None => disk.needed(self.place, 0)?.read(buffer, offset)?,
        }
        Ok(())
    }

    pub fn write(&mut self, disk: &mut Disk, bytes: &[u8], offset: u64) -> Result<()> {
        self.length = self.length.max(offset + bytes.len() as u64);
        match &mut self.memory {
            Some(memory) => write_to(memory, bytes, offset),
            None => disk.needed(self.place, 0)?.write(bytes, offset)?,
        }
        Ok(())
    }

    pub fn set_length(&mut self, disk: &mut Disk, length: u64) -> Result<()> {
        if length != self.length {
            match &mut self.memory {
                Some(memory) => memory.resize(length as usize, 0),
                None => disk.needed(self.place, 0)?.set_length(length)?,
            }
            self.length = length;
        }
        Ok(())
    }

    /// Makes sure that the pages are in the file. If this fails, they stay in memory.
    pub fn move_to_disk(&mut self, disk: &mut Disk) -> Result<()> {
        if let Some(memory) = &self.memory {
            disk.needed(self.place, sys::O_CREAT)?.write(memory, 0).inspect_err(|_| {
                // Part of a database must not be found later and taken for the whole.
                disk.close(&self.place.name);
                _ = sys::unlink(self.place.folder_fd, &self.place.name.path());
            })?;
            self.memory = None;
        }
        Ok(())
    }
}

/// Reads as from a file that has zeros past its end.
pub fn read_from(memory: &[u8], buffer: &mut [u8], offset: u64) {
    let available = memory.get(offset as usize..).unwrap_or_default();
    let (filled, rest) = buffer.split_at_mut(available.len().min(buffer.len()));
    filled.copy_from_slice(&available[..filled.len()]);
    rest.fill(0);
}

pub fn write_to(memory: &mut Vec<u8>, bytes: &[u8], offset: u64) {
    let (start, end) = (offset as usize, offset as usize + bytes.len());
    memory.resize(memory.len().max(end), 0);
    memory[start..end].copy_from_slice(bytes);
}
