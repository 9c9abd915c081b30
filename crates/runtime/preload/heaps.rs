//! Moves the parts of a busy process's heaps that are already full into huge pages.
//!
//! To ask for huge pages beforehand would make half-empty parts resident, which takes half as much memory again and
//! counts against the function's limit. journal/huge-pages.md has the measurements.

use core::{
    ffi::c_int,
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
};

use crate::{
    huge::{HUGE_PAGE, madvise, with_huge_pages},
    sockets::{call, syscall},
};

const READ_AND_WRITE: c_int = 3;
const MADV_COLLAPSE: c_int = 25;
const PAGES: usize = HUGE_PAGE / 4096;
/// So a part gains at most 256 KiB.
const LEAST_RESIDENT: usize = PAGES / 8 * 7;
/// Moving a part takes about a millisecond, which a quiet process would not get back.
const SLEEPS_FOR_A_LOOK: usize = 32;
/// Added to a part's address. Each is moved only once, since that may wait for the kernel to compact memory.
const MOVED: usize = 1;

/// The first that were made writable, which have what every request uses. Zeros follow them.
static PARTS: [AtomicUsize; 32] = [const { AtomicUsize::new(0) }; 32];
static SLEEPS: AtomicUsize = AtomicUsize::new(0);

unsafe extern "C" {
    fn mincore(start: usize, length: usize, resident: *mut u8) -> c_int;
}

/// Both V8 and the allocator reserve their heaps, and grow them with this.
#[unsafe(no_mangle)]
unsafe extern "C" fn mprotect(at: usize, length: usize, access: c_int) -> c_int {
    // SAFETY: this has its C namesake's contract.
    let outcome = unsafe { syscall(call::MPROTECT, at, length, i64::from(access)) } as c_int;
    if (outcome, access) == (0, READ_AND_WRITE) {
        for part in (at.next_multiple_of(HUGE_PAGE)..at + length).step_by(HUGE_PAGE).take(PARTS.len()) {
            _ = PARTS.iter().any(|slot| {
                slot.compare_exchange(0, part, Relaxed, Relaxed).err().is_none_or(|it| it & !MOVED == part)
            });
        }
        // SAFETY: it has just been made writable.
        unsafe { crate::after_growing(at, length) };
    }
    outcome
}

pub fn before_sleeping() {
    let sleeps = SLEEPS.fetch_add(1, Relaxed) + 1;
    if !sleeps.is_multiple_of(SLEEPS_FOR_A_LOOK) {
        return;
    }
    let mut waiting = PARTS.iter().filter(|it| matches!(it.load(Relaxed), part @ 1.. if part & MOVED == 0));
    let turn = (sleeps / SLEEPS_FOR_A_LOOK).checked_rem(waiting.clone().count());
    let Some(slot) = turn.and_then(|turn| waiting.nth(turn)) else { return };
    let (part, mut pages) = (slot.load(Relaxed), [0; PAGES]);
    // SAFETY: it writes a byte for each page, and no machine's are smaller. Where they are larger, nothing is moved.
    unsafe { mincore(part, HUGE_PAGE, pages.as_mut_ptr()) };
    if pages.iter().filter(|page| *page & 1 != 0).count() >= LEAST_RESIDENT {
        slot.store(part | MOVED, Relaxed);
        // SAFETY: the advice changes no byte.
        with_huge_pages(|| _ = unsafe { madvise(part, HUGE_PAGE, MADV_COLLAPSE) });
    }
}
