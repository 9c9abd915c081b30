//! Lets the allocator's thread sleep on while its process has little to do.
//!
//! That thread wakes every second to fit the allocator's caches to what was allocated since. In 500 quiet processes it
//! was all that ran, and took a thirtieth of a core. It gives no memory back, so nothing depends on its pace.
//! journal/quiet-processes.md has the measurements.

use core::{
    ffi::{c_int, c_void},
    ptr::null,
    sync::atomic::{AtomicU32, Ordering::Relaxed},
};

use crate::{
    huge::prctl,
    sockets::{call, syscall},
};

const THREAD_NAME: &[u8] = b"tcmalloc-bg\0";
const PR_GET_NAME: c_int = 16;
const FUTEX_WAIT_PRIVATE: c_int = 128;
const FUTEX_WAKE_PRIVATE: c_int = 129;
/// About a hundred requests.
const POLLS_FOR_A_ROUND: u32 = 256;

/// Of the event loop, since the thread's last round.
static POLLS: AtomicU32 = AtomicU32::new(0);

#[unsafe(no_mangle)]
unsafe extern "C" fn nanosleep(time: *const c_void, left: *mut c_void) -> c_int {
    // SAFETY: this has its C namesake's contract.
    let outcome = unsafe { syscall(call::NANOSLEEP, time, left) } as c_int;
    if outcome == 0 && is_allocators_thread() {
        while let polls @ ..POLLS_FOR_A_ROUND = POLLS.load(Relaxed) {
            // SAFETY: the kernel only reads the count.
            unsafe { syscall(call::FUTEX, &POLLS, FUTEX_WAIT_PRIVATE, polls, null::<c_void>()) };
        }
        POLLS.store(0, Relaxed);
    }
    outcome
}

fn is_allocators_thread() -> bool {
    let mut name = [0; 16];
    // SAFETY: a thread's name has at most 16 bytes.
    unsafe { prctl(PR_GET_NAME, name.as_mut_ptr()) };
    name.starts_with(THREAD_NAME)
}

pub fn before_polling() {
    if POLLS.fetch_add(1, Relaxed) == POLLS_FOR_A_ROUND - 1 {
        // SAFETY: the kernel only uses the count's address.
        unsafe { syscall(call::FUTEX, &POLLS, FUTEX_WAKE_PRIVATE, 1) };
    }
}
