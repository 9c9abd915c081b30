//! Lets a process sleep on while the node reads what it has sent.
//!
//! workerd asks to hear of every change in a socket's room, and each read at the other end of a Unix socket is
//! one. That was two in five of its wake-ups. But once it has heard of room, it writes without asking until a write
//! falls short. So the kernel is told to report room only from then until it has done so:
//!
//! ```text
//! workerd   registers ── hears of room ── writes ── writes ── falls short ── hears of room
//! room is   reported ────────────────── not reported ──────── reported ───────────────── not reported
//! ```
//!
//! No report is lost, since the kernel looks at the socket again whenever its registration changes.
//!
//! A write can also be made to fall short until workerd is about to sleep.

use core::{
    ffi::c_int,
    sync::atomic::{AtomicBool, AtomicI32, AtomicU8, AtomicU32, AtomicU64, Ordering::Relaxed},
};

use crate::sockets::{call, syscall};

const REMOVE: c_int = 2;
const MODIFY: c_int = 3;
const ROOM: u32 = 4;
const ON_CHANGE: u32 = 1 << 31;
/// Marks a token that stands for a descriptor. workerd's own are addresses and small numbers.
const OURS: u64 = 1 << 63;
/// Higher descriptors are left as workerd registered them.
const DESCRIPTORS: usize = 1 << 15;
const TRY_AGAIN: c_int = 11;

/// The stages of a write that waits for a sleep.
const NO_WRITE: u8 = 0;
const PUT_OFF: u8 = 1;
const DUE: u8 = 2;

static ANY_PUT_OFF: AtomicBool = AtomicBool::new(false);

unsafe extern "C" {
    safe fn __errno_location() -> *mut c_int;
}

#[derive(Clone, Copy)]
#[repr(C)]
#[cfg_attr(target_arch = "x86_64", repr(packed))]
pub struct Event {
    kinds: u32,
    token: u64,
}

/// What workerd asked for. Only the thread of the event loop uses a socket.
struct Registration {
    token: AtomicU64,
    kinds: AtomicU32,
    poll: AtomicI32,
    ignores_room: AtomicBool,
    late_write: AtomicU8,
}

// SAFETY: zero is a value of every field.
static REGISTRATIONS: [Registration; DESCRIPTORS] = unsafe { core::mem::zeroed() };

fn control(poll: c_int, change: c_int, fd: c_int, event: Option<&Event>) -> c_int {
    // SAFETY: the kernel only reads the event.
    unsafe { syscall(call::EPOLL_CTL, poll, change, fd, event) as c_int }
}

/// Has the contract of `epoll_ctl`.
pub fn register(poll: c_int, change: c_int, fd: c_int, event: Option<Event>) -> c_int {
    let known = REGISTRATIONS.get(fd as usize).inspect(|it| {
        it.ignores_room.store(false, Relaxed);
        it.late_write.store(NO_WRITE, Relaxed);
    });
    let wanted = event.filter(|it| change != REMOVE && it.kinds & ROOM != 0 && it.kinds & ON_CHANGE != 0);
    let Some((known, Event { kinds, token })) = known.zip(wanted) else {
        return control(poll, change, fd, event.as_ref());
    };
    known.token.store(token, Relaxed);
    known.kinds.store(kinds, Relaxed);
    known.poll.store(poll, Relaxed);
    control(poll, change, fd, Some(&Event { kinds, token: OURS | fd as u64 }))
}

/// Gives an event workerd's own token again.
pub fn deliver(event: &mut Event) {
    let fd = event.token ^ OURS;
    let Some(known) = REGISTRATIONS.get(fd as usize) else { return };
    event.token = known.token.load(Relaxed);
    if event.kinds & ROOM != 0 {
        known.ignore_room(fd as c_int, true);
    }
}

/// Must follow each write that fails or falls short. It leaves `errno` as it is.
pub fn await_room(fd: c_int) {
    let Some(known) = REGISTRATIONS.get(fd as usize).filter(|it| it.ignores_room.load(Relaxed)) else {
        return;
    };
    // SAFETY: errno is a valid int for as long as this thread lives.
    unsafe {
        let error = *__errno_location();
        known.ignore_room(fd, false);
        *__errno_location() = error;
    }
}

/// Whether a write must fail, as on a full socket, because workerd has not been about to sleep since it first tried.
pub fn put_off_until_sleep(fd: c_int) -> bool {
    let Some(known) = REGISTRATIONS.get(fd as usize) else { return false };
    if known.late_write.swap(NO_WRITE, Relaxed) == DUE {
        return false;
    }
    known.late_write.store(PUT_OFF, Relaxed);
    ANY_PUT_OFF.store(true, Relaxed);
    // SAFETY: errno is a valid int for as long as this thread lives.
    unsafe { *__errno_location() = TRY_AGAIN };
    true
}

/// Has room reported for the writes that were put off.
pub fn before_sleeping() {
    if ANY_PUT_OFF.swap(false, Relaxed) {
        for (fd, known) in (0..).zip(&REGISTRATIONS).filter(|(_, it)| it.late_write.load(Relaxed) == PUT_OFF)
        {
            known.late_write.store(DUE, Relaxed);
            known.ignore_room(fd, false);
        }
    }
}

impl Registration {
    fn ignore_room(&self, fd: c_int, ignores: bool) {
        self.ignores_room.store(ignores, Relaxed);
        let kinds = self.kinds.load(Relaxed) & if ignores { !ROOM } else { !0 };
        control(self.poll.load(Relaxed), MODIFY, fd, Some(&Event { kinds, token: OURS | fd as u64 }));
    }
}
