//! Which database each facet belongs under, as workerd's index of an object's facets has it.
//!
//! After eight bytes of magic, each entry is a parent's number, a name's length and the name. The
//! two numbers have 16 bits, and a facet's own is its entry's, counted from 1.

use crate::{
    name::{ALARM_LIST, FileName, Place},
    sys::{EIO, File, Result},
    wire::FACET_INDEX,
};

const MAGIC_BYTES: usize = 8;

/// The last index that was read, since one removal may take in thousands of facets.
#[derive(Default)]
pub struct Parents(Option<(FileName, Vec<u16>)>);

impl Parents {
    /// The node may put another index in its place once the object has closed.
    pub fn forget(&mut self) {
        self.0 = None;
    }

    /// For any file but a facet's, this is the object's own database.
    pub fn of(&mut self, Place { folder_fd, name }: Place) -> Result<FileName> {
        let object = name.root();
        if [0, FACET_INDEX, ALARM_LIST].contains(&name.file) {
            self.forget();
            return Ok(object);
        }
        let entry = name.file as usize - 1;
        let parents = match self.0.take().filter(|(known, parents)| *known == object && entry < parents.len())
        {
            Some((_, parents)) => parents,
            None => read(&File::open(folder_fd, &FileName { file: FACET_INDEX, ..name }.path(), 0)?)?,
        };
        let parent = self.0.insert((object, parents)).1.get(entry).ok_or(EIO)?;
        Ok(FileName { file: (*parent).into(), ..name })
    }
}

fn read(index: &File) -> Result<Vec<u16>> {
    let mut bytes = vec![0; index.length()? as usize];
    index.read(&mut bytes, 0)?;
    let mut rest = bytes.get(MAGIC_BYTES..).unwrap_or_default();
    let entries = std::iter::from_fn(|| {
        let (&[parent_low, parent_high, length_low, length_high], after) = rest.split_first_chunk()?;
        // A restored index is padded with zeros, and no name is empty.
        let length = usize::from(u16::from_le_bytes([length_low, length_high]));
        rest = after.get(length..).filter(|_| length > 0)?;
        Some(u16::from_le_bytes([parent_low, parent_high]))
    });
    Ok(entries.collect())
}
