//! The writing end of the ring. A full ring stops the process until the node has made room.

use std::{
    ptr,
    sync::atomic::{
        AtomicU32,
        Ordering::{Acquire, Relaxed, Release, SeqCst},
        fence,
    },
};

use crate::{
    Page,
    mailbox::Notices,
    name::FileName,
    sys::{self, syscall},
    wire::{CAPACITY, DOORBELL_FD, Header, MAPPED, MEMORY_FD, PAGE, RECORD_HEAD, Tag},
};

pub struct Ring {
    pub header: &'static Header,
    records: *mut u8,
    published: u64,
}

// SAFETY: the mapping lasts as long as the process, and no thread owns it.
unsafe impl Send for Ring {}

impl Ring {
    pub fn attach() -> Self {
        const READ_WRITE: i64 = 3;
        const SHARED: i64 = 1;
        // SAFETY: a new mapping, at an address of the kernel's choice.
        let mapped = unsafe { syscall(sys::MMAP, 0_usize, MAPPED, READ_WRITE, SHARED, MEMORY_FD, 0_usize) };
        let start = sys::check(mapped).unwrap_or_else(|error| sys::die("mapping the ring", error)) as *mut u8;
        // SAFETY: the mapping is page-aligned and never unmapped, and any bytes are a valid header.
        let ring = unsafe { Self { header: &*start.cast(), records: start.add(PAGE), published: 0 } };
        crate::temporary::count_in(ring.header);
        ring.header.attached.store(1, Release);
        ring
    }

    pub fn publish(&mut self, tag: Tag, name: &FileName, value: u64, pages: &[&Page]) {
        let mut head = [0; RECORD_HEAD];
        head[..4].copy_from_slice(&(tag as u32).to_le_bytes());
        head[4..8].copy_from_slice(&name.file.to_le_bytes());
        head[8..16].copy_from_slice(&name.folder.to_le_bytes());
        head[16..48].copy_from_slice(&name.id);
        head[48..].copy_from_slice(&value.to_le_bytes());

        self.wait_for_room(RECORD_HEAD + pages.len() * PAGE);
        self.append(&head);
        pages.iter().for_each(|page| self.append(*page));
        self.header.published.store(self.published, Release);
    }

    pub fn polls(&self) -> &'static AtomicU32 {
        &self.header.polls
    }

    pub fn count_message(&self) {
        self.header.messages.fetch_add(1, Release);
    }

    /// Returns how many bytes there were.
    pub fn take_notices(&self, into: &mut Notices) -> u32 {
        // Pairs with the node, which posts and then looks for instances that it may have missed.
        fence(SeqCst);
        let (noticed, posted) = (self.header.noticed.load(Relaxed), self.header.posted.load(Acquire));
        let length = posted.wrapping_sub(noticed);
        let unread = self.header.notices_from(noticed).take(length as usize);
        unread.zip(&mut into.bytes).for_each(|(byte, to)| *to = byte.load(Relaxed));
        into.position = noticed;
        self.header.noticed.store(posted, Release);
        length
    }

    pub fn is_over_quota(&self) -> bool {
        self.header.is_over_quota.load(SeqCst) != 0
    }

    /// Whether the tenant's share of the disk has room for so much more.
    pub fn take_room(&self, bytes: u64) -> bool {
        let is_taken = self.header.room.fetch_update(SeqCst, SeqCst, |room| room.checked_sub(bytes)).is_ok();
        if !is_taken {
            self.header.refusals.fetch_add(1, SeqCst);
        }
        is_taken
    }

    /// Wakes the node if it is waiting for records.
    pub fn announce(&self) {
        // Pairs with the node, which sets `listening` and then looks at `published` once more.
        fence(SeqCst);
        if self.header.listening.swap(0, SeqCst) != 0 {
            ring_doorbell();
        }
    }

    /// Publishes a question, and blocks until the node has answered it.
    pub fn ask(&mut self, tag: Tag, name: &FileName, value: u64) -> u32 {
        const NO_ANSWER: u32 = 0;
        self.header.answer.store(NO_ANSWER, SeqCst);
        self.publish(tag, name, value, &[]);
        ring_doorbell();
        loop {
            match self.header.answer.load(SeqCst) {
                NO_ANSWER => wait_while(&self.header.answer, NO_ANSWER),
                answer => return answer,
            }
        }
    }

    fn wait_for_room(&self, bytes: usize) {
        let has_room = |order| self.published - self.header.consumed.load(order) <= (CAPACITY - bytes) as u64;
        while !has_room(Acquire) {
            self.header.starved.store(1, SeqCst);
            if !has_room(SeqCst) {
                ring_doorbell();
                wait_while(&self.header.starved, 1);
            }
        }
    }

    fn append(&mut self, bytes: &[u8]) {
        let at = self.published as usize % CAPACITY;
        let (first, wrapped) = bytes.split_at(bytes.len().min(CAPACITY - at));
        // SAFETY: both parts lie within the records, in room that the node has finished with.
        unsafe {
            ptr::copy_nonoverlapping(first.as_ptr(), self.records.add(at), first.len());
            ptr::copy_nonoverlapping(wrapped.as_ptr(), self.records, wrapped.len());
        }
        self.published += bytes.len() as u64;
    }
}

fn ring_doorbell() {
    // SAFETY: an eventfd reads the eight bytes given.
    unsafe { syscall(sys::WRITE, DOORBELL_FD, &1_u64, 8_usize) };
}

fn wait_while(futex: &AtomicU32, value: u32) {
    const FUTEX_WAIT: i64 = 0;
    // SAFETY: the futex is a live u32, and a null timeout means none.
    unsafe { syscall(sys::FUTEX, futex.as_ptr(), FUTEX_WAIT, i64::from(value), 0_usize) };
}
