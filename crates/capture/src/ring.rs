//! The reading end of the ring.
//!
//! The other end is a tenant's process, which may write anything to the shared memory at any time.
//! So the memory's size is sealed, the read position is kept here, and each record is copied out
//! before it is looked at.

use std::{
    io,
    os::fd::OwnedFd,
    ptr::{self, NonNull},
    sync::{
        Arc,
        atomic::{
            Ordering::{Acquire, Relaxed, SeqCst},
            fence,
        },
    },
};

use rustix::{
    event::{EventfdFlags, eventfd},
    fs::{MemfdFlags, SealFlags, fcntl_add_seals, ftruncate, memfd_create},
    mm::{MapFlags, ProtFlags, mmap, munmap},
    thread::futex,
};
use tokio::io::{Interest, unix::AsyncFd};

use crate::{
    record::{Head, Page, Record},
    wire::{CAPACITY, Header, MAPPED, NOTICE_BYTES, PAGE, RECORD_HEAD, UNREADABLE, WHOLE_FILE},
};

/// The process wrote something that the library never would.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the capture ring holds a malformed record")]
pub struct Malformed;

struct Mapping(NonNull<u8>);

// SAFETY: the memory is reached only through atomics and by copying out of it.
unsafe impl Send for Mapping {}
// SAFETY: as above.
unsafe impl Sync for Mapping {}

impl Mapping {
    fn new(memory: &OwnedFd) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: a new mapping, of a file that can't shrink.
        let start = unsafe { mmap(ptr::null_mut(), MAPPED, access, MapFlags::SHARED, memory, 0) }?;
        Ok(Self(NonNull::new(start.cast()).expect("the kernel maps nothing at zero")))
    }

    fn header(&self) -> &Header {
        // SAFETY: the mapping is page-aligned, and any bytes are a valid header.
        unsafe { self.0.cast().as_ref() }
    }

    fn copy(&self, position: u64, buffer: &mut [u8]) {
        assert!(buffer.len() <= CAPACITY);
        let at = position as usize % CAPACITY;
        let (first, wrapped) = buffer.split_at_mut(buffer.len().min(CAPACITY - at));
        // SAFETY: both parts lie within the records. A writer that races with the copy can only
        // make the copied bytes wrong, and nothing is assumed about them.
        unsafe {
            let records = self.0.as_ptr().add(PAGE);
            ptr::copy_nonoverlapping(records.add(at), first.as_mut_ptr(), first.len());
            ptr::copy_nonoverlapping(records, wrapped.as_mut_ptr(), wrapped.len());
        }
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: nothing borrowed from the mapping outlives it.
        _ = unsafe { munmap(self.0.as_ptr().cast(), MAPPED) };
    }
}

pub struct Ring {
    mapping: Arc<Mapping>,
    consumed: u64,
    pages: Box<[Page; 2]>,
}

/// Tells when the ring has records.
pub struct Doorbell {
    mapping: Arc<Mapping>,
    event: AsyncFd<OwnedFd>,
}

/// What a process that wants pages is told.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Answer {
    /// They are there, and so are those after them, up to this index.
    Until(u32),
    WholeFile,
    /// They will never come, so the process must end.
    Unreadable,
}

/// Answers a process that wants pages. It has one question at a time.
#[derive(Clone)]
pub struct Answerer(Arc<Mapping>);

impl Answerer {
    pub fn answer(&self, answer: Answer) {
        let futex = &self.0.header().answer;
        let value = match answer {
            Answer::Until(end) => end,
            Answer::WholeFile => WHOLE_FILE,
            Answer::Unreadable => UNREADABLE,
        };
        futex.store(value, SeqCst);
        _ = futex::wake(futex, futex::Flags::empty(), 1);
    }
}

/// Leaves bytes for the glue, which wakes nobody. Its user must post one thing at a time.
pub struct Noticeboard(Arc<Mapping>);

impl Noticeboard {
    /// Says whether there was room. If so, a record that the next drain doesn't find is published
    /// late enough for the glue's next look to find these bytes.
    pub fn post(&self, bytes: &[u8]) -> bool {
        let header = self.0.header();
        let posted = header.posted.load(Relaxed);
        let unread = posted.wrapping_sub(header.noticed.load(Acquire));
        if unread as usize + bytes.len() > NOTICE_BYTES as usize {
            return false;
        }
        header.notices_from(posted).zip(bytes).for_each(|(to, byte)| to.store(*byte, Relaxed));
        header.posted.store(posted.wrapping_add(bytes.len() as u32), SeqCst);
        fence(SeqCst);
        true
    }
}

impl Ring {
    /// Makes a ring, its doorbell, and the two descriptors for the process.
    pub fn new() -> io::Result<(Self, Doorbell, [OwnedFd; 2])> {
        let memory = memfd_create("capture", MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING)?;
        ftruncate(&memory, MAPPED as u64)?;
        fcntl_add_seals(&memory, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        let mapping = Arc::new(Mapping::new(&memory)?);
        mapping.header().room.store(u64::MAX, SeqCst);
        let event = eventfd(0, EventfdFlags::CLOEXEC | EventfdFlags::NONBLOCK)?;
        let descriptors = [memory, event.try_clone()?];
        // SAFETY: an `OwnedFd` keeps its descriptor open and unchanged.
        let event = unsafe { AsyncFd::register_with_interest(event, Interest::READABLE) }?;
        let doorbell = Doorbell { mapping: mapping.clone(), event };
        Ok((Self { mapping, consumed: 0, pages: Box::new([[0; PAGE]; 2]) }, doorbell, descriptors))
    }

    /// Whether the library is in the process. workerd opens its list of alarms before it listens,
    /// so this is settled by then.
    pub fn is_attached(&self) -> bool {
        self.mapping.header().attached.load(Acquire) != 0
    }

    /// Gives a count that changes as long as the process's event loop turns, and that of the socket messages that have run.
    pub fn polls_and_messages(&self) -> impl Fn() -> (u32, u32) + Send + Sync + use<> {
        let mapping = self.mapping.clone();
        move || (mapping.header().polls.load(Acquire), mapping.header().messages.load(Acquire))
    }

    /// The bytes by which the disk has ever seen temporary files grow or shrink.
    pub fn resized_bytes(&self) -> u64 {
        self.mapping.header().resizes_ended.load(SeqCst)
    }

    /// Gives what the heap had before any object, what it has now, and whether a long turn is running.
    pub fn strain(&self) -> impl Fn() -> (u64, u64, bool) + Send + Sync + use<> {
        let mapping = self.mapping.clone();
        move || {
            let Header { first_heap_bytes, heap_bytes, long_turn_ms, .. } = mapping.header();
            (first_heap_bytes.load(Relaxed), heap_bytes.load(Relaxed), long_turn_ms.load(Relaxed) > 0)
        }
    }

    /// Sets how much the process may add to files from now on, and what its temporary files may take regardless.
    /// With `None`, not even small databases may grow.
    ///
    /// `resized` is from before the disk was measured. That measure may have missed any later resize, which the library has not,
    /// so its own figure stands as far as those can explain the difference.
    pub fn limit_growth(&self, bytes: Option<u64>, leeway: u64, resized: u64) {
        let header = self.mapping.header();
        header.leeway.store(leeway, SeqCst);
        let limit = |room: u64| {
            let doubt = header.resizes_begun.load(SeqCst).saturating_sub(resized);
            bytes.map_or(0, |bytes| room.clamp(bytes.saturating_sub(doubt), bytes.saturating_add(doubt)))
        };
        // The tenant's process can write here, and must not be able to keep the node trying.
        let room = header.room.load(SeqCst);
        if let Err(room) = header.room.compare_exchange(room, limit(room), SeqCst, SeqCst) {
            header.room.store(limit(room), SeqCst);
        }
        header.is_over_quota.store(bytes.is_none().into(), SeqCst);
    }

    pub fn temporary_bytes(&self) -> u64 {
        self.mapping.header().temporary_bytes.load(SeqCst)
    }

    /// How many commits and temporary files those limits have refused.
    pub fn refusals(&self) -> u32 {
        self.mapping.header().refusals.load(SeqCst)
    }

    pub fn noticeboard(&self) -> Noticeboard {
        Noticeboard(self.mapping.clone())
    }

    pub fn answerer(&self) -> Answerer {
        Answerer(self.mapping.clone())
    }

    /// Visits every record that was published before this call, and frees their room.
    pub fn drain<E: From<Malformed>>(
        &mut self,
        mut visit: impl FnMut(Record<'_>) -> Result<(), E>,
    ) -> Result<(), E> {
        let header = self.mapping.header();
        let mut left = header.published.load(Acquire).wrapping_sub(self.consumed);
        if left == 0 {
            return Ok(());
        }
        if left > CAPACITY as u64 {
            return Err(Malformed.into());
        }
        while left > 0 {
            let mut head = [0; RECORD_HEAD];
            self.mapping.copy(self.consumed, &mut head);
            let head = Head::decode(&head).ok_or(Malformed)?;
            let pages = self.pages[..head.pages()].as_flattened_mut();
            let length = (RECORD_HEAD + pages.len()) as u64;
            left = left.checked_sub(length).ok_or(Malformed)?;
            self.mapping.copy(self.consumed + RECORD_HEAD as u64, pages);
            self.consumed += length;
            visit(head.with_pages(&self.pages))?;
        }
        header.consumed.store(self.consumed, SeqCst);
        if header.starved.swap(0, SeqCst) != 0 {
            _ = futex::wake(&header.starved, futex::Flags::empty(), 1);
        }
        Ok(())
    }
}

impl Doorbell {
    /// Waits until there may be records to drain.
    pub async fn records(&self) {
        let header = self.mapping.header();
        header.listening.store(1, SeqCst);
        if header.published.load(SeqCst) == header.consumed.load(SeqCst) {
            self.rung().await;
        }
    }

    /// Waits for a ring that wasn't asked for, which means that the process has run out of room or wants pages.
    pub async fn starved(&self) {
        self.mapping.header().listening.store(0, SeqCst);
        self.rung().await;
    }

    /// Each write to an eventfd is a new edge, so it is never read. The process shares the
    /// descriptor's flags, and could make a read block.
    async fn rung(&self) {
        if let Ok(mut ready) = self.event.readable().await {
            ready.clear_ready();
        }
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    /// Mostly plausible records, so that decoding gets past the first field.
    fn record() -> impl Strategy<Value = Vec<u8>> {
        let value = prop_oneof![0..4_u64, any::<u64>()];
        (0..14_u32, prop_oneof![0..3_u32, any::<u32>()], value, 0..3_usize).prop_map(
            |(tag, file, value, pages)| {
                let fields: [&[u8]; 4] =
                    [&tag.to_le_bytes(), &file.to_le_bytes(), &[7; 40], &value.to_le_bytes()];
                [fields.concat(), vec![1; pages * PAGE]].concat()
            },
        )
    }

    proptest! {
        #[test]
        fn any_bytes_are_records_or_an_error(
            records in prop::collection::vec(record(), 0..6),
            claimed in prop::option::of(prop_oneof![0..40_000_u64, any::<u64>()]),
        ) {
            let runtime = tokio::runtime::Runtime::new()?;
            let _entered = runtime.enter();
            let (mut ring, _, [memory, _]) = Ring::new()?;
            let bytes = records.concat();
            let published = claimed.unwrap_or(bytes.len() as u64);
            rustix::io::pwrite(&memory, &bytes, PAGE as u64)?;
            rustix::io::pwrite(&memory, &published.to_le_bytes(), 0)?;
            let drained = ring.drain(|_| Ok::<_, Malformed>(()));
            prop_assert!(ring.consumed <= published);
            prop_assert_eq!(drained.is_ok(), ring.consumed == published);
        }
    }

    #[tokio::test]
    async fn a_notice_is_posted_whole_and_never_over_one_that_is_unread() {
        let board = Ring::new().unwrap().0.noticeboard();
        let (header, start) = (board.0.header(), u32::MAX - 100);
        [&header.posted, &header.noticed].into_iter().for_each(|it| it.store(start, SeqCst));
        assert!(board.post(&[1; 2000]) && !board.post(&[2; 49]) && board.post(&[3; 48]));
        let unread = Vec::from_iter(header.notices_from(start).map(|it| it.load(SeqCst)));
        assert_eq!(unread, [&[1; 2000][..], &[3; 48]].concat());
        header.noticed.store(header.posted.load(SeqCst), SeqCst);
        assert!(board.post(&[4; 2048]));
    }

    #[tokio::test]
    async fn the_process_cannot_shrink_the_memory() {
        let (_ring, _, [memory, _]) = Ring::new().unwrap();
        assert_eq!(ftruncate(&memory, 0), Err(rustix::io::Errno::PERM));
    }
}
