//! The C functions through which workerd's event loop sends and waits.
//!
//! Every function here has its C namesake's contract, and that is what makes its body sound.

#![allow(unsafe_op_in_unsafe_fn)]

use core::{
    ffi::{c_int, c_long, c_uint, c_void},
    slice,
};

use crate::{
    after_sending_part, before_polling, before_sending, heaps, upkeep,
    wakes::{self, Event},
};

#[cfg(target_arch = "x86_64")]
pub mod call {
    pub const WRITE: i64 = 1;
    pub const MPROTECT: i64 = 10;
    pub const WRITEV: i64 = 20;
    pub const NANOSLEEP: i64 = 35;
    pub const SENDTO: i64 = 44;
    pub const SENDMSG: i64 = 46;
    pub const FUTEX: i64 = 202;
    pub const EPOLL_CTL: i64 = 233;
    pub const EPOLL_PWAIT: i64 = 281;
}

#[cfg(target_arch = "aarch64")]
pub mod call {
    pub const EPOLL_CTL: i64 = 21;
    pub const EPOLL_PWAIT: i64 = 22;
    pub const WRITE: i64 = 64;
    pub const WRITEV: i64 = 66;
    pub const FUTEX: i64 = 98;
    pub const NANOSLEEP: i64 = 101;
    pub const SENDTO: i64 = 206;
    pub const SENDMSG: i64 = 211;
    pub const MPROTECT: i64 = 226;
}

unsafe extern "C" {
    pub fn syscall(number: c_long, ...) -> c_long;
}

/// workerd's answer to the ping of `leasehold_streams::websocket`, after which the node ends the connection.
///
/// workerd answers at once, but passes earlier messages on to their object only when it has nothing else to do.
const LAST_PONG: &[u8] = b"\x8a\x13the client has left";

#[repr(C)]
struct Piece {
    bytes: *const c_void,
    length: usize,
}

/// The start of a `msghdr`.
#[repr(C)]
struct Message {
    address: *const c_void,
    address_length: c_uint,
    pieces: *const Piece,
    count: usize,
}

/// `length` is asked only after the kernel has accepted the call's pointers.
fn sent(fd: c_int, outcome: c_long, length: impl FnOnce() -> usize) -> c_long {
    if outcome < 0 || (outcome as usize) < length() {
        wakes::await_room(fd);
        if outcome > 0 {
            after_sending_part(fd);
        }
    }
    outcome
}

unsafe fn length_of(pieces: *const Piece, count: usize) -> usize {
    (0..count).map(|index| (*pieces.add(index)).length).sum()
}

#[unsafe(no_mangle)]
unsafe extern "C" fn write(fd: c_int, bytes: *const c_void, length: usize) -> c_long {
    before_sending(fd);
    sent(fd, syscall(call::WRITE, fd, bytes, length), || length)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn writev(fd: c_int, pieces: *const Piece, count: c_int) -> c_long {
    before_sending(fd);
    sent(fd, syscall(call::WRITEV, fd, pieces, c_long::from(count)), || length_of(pieces, count as usize))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sendmsg(fd: c_int, message: *const Message, flags: c_int) -> c_long {
    before_sending(fd);
    sent(fd, syscall(call::SENDMSG, fd, message, flags), || length_of((*message).pieces, (*message).count))
}

#[unsafe(no_mangle)]
unsafe extern "C" fn send(fd: c_int, bytes: *const c_void, length: usize, flags: c_int) -> c_long {
    sendto(fd, bytes, length, flags, core::ptr::null(), 0)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn sendto(
    fd: c_int,
    bytes: *const c_void,
    length: usize,
    flags: c_int,
    address: *const c_void,
    address_length: c_uint,
) -> c_long {
    let is_last_pong =
        length == LAST_PONG.len() && slice::from_raw_parts(bytes.cast::<u8>(), length) == LAST_PONG;
    if is_last_pong && wakes::put_off_until_sleep(fd) {
        return -1;
    }
    before_sending(fd);
    sent(fd, syscall(call::SENDTO, fd, bytes, length, flags, address, address_length), || length)
}

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_ctl(poll: c_int, change: c_int, fd: c_int, event: *const Event) -> c_int {
    wakes::register(poll, change, fd, event.as_ref().copied())
}

#[unsafe(no_mangle)]
unsafe extern "C" fn epoll_wait(
    poll: c_int,
    events: *mut Event,
    capacity: c_int,
    timeout_ms: c_int,
) -> c_int {
    before_polling(timeout_ms != 0);
    upkeep::before_polling();
    if timeout_ms != 0 {
        heaps::before_sleeping();
        wakes::before_sleeping();
    }
    let count = syscall(call::EPOLL_PWAIT, poll, events, capacity, timeout_ms, 0_usize, 0_usize);
    if count > 0 {
        slice::from_raw_parts_mut(events, count as usize).iter_mut().for_each(wakes::deliver);
    }
    count as c_int
}
