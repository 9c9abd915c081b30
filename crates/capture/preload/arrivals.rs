//! Which pages of a large file the node has yet to vouch for.
//!
//! The node may still be writing such a file, and a page that it hasn't reached reads as zeros. It writes each
//! page once, and only then says that the page is there. So a page that is neither read, written nor cut
//! off before that is never seen as zeros, and never overwritten by its older self.

use std::ops::Range;

use crate::{
    name::FileName,
    ring::Ring,
    sys::{self, EIO},
    wire::{ON_DEMAND_BYTES, PAGE, Tag, UNREADABLE, WHOLE_FILE},
};

pub struct Arrivals {
    name: FileName,
    /// One for each page that the file had when it was opened, or none once all are there.
    in_doubt: Vec<bool>,
}

impl Arrivals {
    pub fn new(name: FileName, length: u64) -> Self {
        let count = if length < ON_DEMAND_BYTES { 0 } else { length.div_ceil(PAGE as u64) };
        Self { name, in_doubt: vec![true; count as usize] }
    }

    /// Blocks the process until these pages are in the file.
    pub fn wait_for(&mut self, ring: &mut Ring, pages: Range<u32>) {
        let (first, end) = (pages.start as usize, self.in_doubt.len().min(pages.end as usize));
        if !self.in_doubt.get(first..end).is_some_and(|pages| pages.contains(&true)) {
            return;
        }
        match ring.ask(Tag::Wanted, &self.name, (end as u64) << 32 | first as u64) {
            WHOLE_FILE => self.in_doubt = Vec::new(),
            UNREADABLE => sys::die("waiting for a page from the bucket", EIO),
            until => self.in_doubt.iter_mut().take(until as usize).skip(first).for_each(|it| *it = false),
        }
    }

    /// Comes before the file is cut to `count` pages. One that is left short will be taken for whole when it
    /// is next opened, so it must be.
    pub fn wait_to_cut(&mut self, ring: &mut Ring, count: u32) {
        let is_short = u64::from(count) * (PAGE as u64) < ON_DEMAND_BYTES;
        self.wait_for(ring, if is_short { 0 } else { count }..u32::MAX);
    }
}
