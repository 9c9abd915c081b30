//! Checksums for a scratch file, which lies on a disk that may alter it. The node never sees such a
//! file, so the process checks it itself, and ends before it acts on a byte that it didn't write.

use crate::{
    Page,
    sys::{self, EIO, File, Result},
    wire::PAGE,
};

/// What a file that began empty should hold. Every use of the file must go through this.
#[derive(Default)]
pub struct Sums {
    length: u64,
    /// One for each page, as far as any has been written.
    pages: Vec<u64>,
}

/// Folds a page into a checksum. Each step can be undone, so no change within one word is missed.
/// Zeros leave a sum of zero, like the holes of a file.
pub fn add(sum: u64, page: &Page) -> u64 {
    let mix = |sum: u64, word: u64| {
        let product = (sum ^ word).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        (product ^ product >> 32).wrapping_mul(0xd6e8_feb8_6659_fd93)
    };
    // Several lanes, since each multiplication waits for the one before it.
    let mut lanes = [0; 8];
    for words in page.as_chunks::<8>().0.as_chunks::<8>().0 {
        lanes = std::array::from_fn(|lane| mix(lanes[lane], u64::from_ne_bytes(words[lane])));
    }
    lanes.into_iter().fold(sum, mix)
}

/// The index of the first page that a range touches, and room for all that it does.
fn span(offset: u64, length: usize) -> (usize, Vec<Page>) {
    (offset as usize / PAGE, vec![[0; PAGE]; (offset as usize % PAGE + length).div_ceil(PAGE)])
}

impl Sums {
    pub fn length(&self) -> u64 {
        self.length
    }

    /// Returns how many of the bytes lie within the file. The rest are zeros.
    pub fn read(&self, file: &File, buffer: &mut [u8], offset: u64) -> Result<usize> {
        let (first, mut pages) = span(offset, buffer.len());
        self.read_pages(file, &mut pages, first)?;
        buffer.copy_from_slice(&pages.as_flattened()[offset as usize % PAGE..][..buffer.len()]);
        Ok(buffer.len().min(self.length.saturating_sub(offset) as usize))
    }

    pub fn write(&mut self, file: &File, bytes: &[u8], offset: u64) -> Result<()> {
        let (first, mut pages) = span(offset, bytes.len());
        let end = offset + bytes.len() as u64;
        for (index, page) in (first..).zip(pages.chunks_mut(1)) {
            let start = (index * PAGE) as u64;
            if start < self.length && (start < offset || end < self.length.min(start + PAGE as u64)) {
                self.read_pages(file, page, index)?;
            }
        }
        pages.as_flattened_mut()[offset as usize % PAGE..][..bytes.len()].copy_from_slice(bytes);
        let written = file.write(bytes, offset);
        if written.is_err() {
            // A full disk may have taken some of it.
            let reread = file.read(pages.as_flattened_mut(), (first * PAGE) as u64);
            reread.unwrap_or_else(|error| sys::die("reading a scratch file", error));
        }
        self.length = self.length.max(end);
        self.note(&pages, first);
        written
    }

    pub fn set_length(&mut self, file: &File, length: u64) -> Result<()> {
        let (last, mut page) = (length as usize / PAGE, [[0; PAGE]]);
        self.read_pages(file, &mut page, last)?;
        file.set_length(length)?;
        page[0][length as usize % PAGE..].fill(0);
        self.length = length;
        self.pages.truncate(last);
        self.note(&page, last);
        Ok(())
    }

    fn note(&mut self, pages: &[Page], first: usize) {
        self.pages.resize(self.pages.len().max(first + pages.len()), 0);
        self.pages[first..].iter_mut().zip(pages).for_each(|(sum, page)| *sum = add(0, page));
    }

    fn read_pages(&self, file: &File, pages: &mut [Page], first: usize) -> Result<()> {
        file.read(pages.as_flattened_mut(), (first * PAGE) as u64)?;
        if (first..).zip(pages).any(|(index, page)| add(0, page) != *self.pages.get(index).unwrap_or(&0)) {
            sys::die("the disk altered a scratch file", EIO);
        }
        Ok(())
    }
}
