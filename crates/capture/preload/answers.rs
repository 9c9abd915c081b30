//! Widens the socket on which objects answer their node, once it has proved too narrow.
//!
//! By default it holds 208 KB, which is four seat maps. workerd would then sleep after every four, until a busy node had read
//! them. Only the sender can ask for more, and the kernel gives at most twice `net.core.wmem_max`.

use std::{
    ffi::{c_int, c_uint},
    mem::ManuallyDrop,
    os::{fd::FromRawFd, unix::net::UnixStream},
};

/// The name of the debug port, which only the node connects to, and only once.
const PORT: &str = "debug";
/// The kernel doubles it.
const BYTES: c_int = 2 << 20;
const SOL_SOCKET: c_int = 1;
const SO_SNDBUF: c_int = 7;

unsafe extern "C" {
    fn setsockopt(fd: c_int, level: c_int, name: c_int, value: *const c_int, length: c_uint) -> c_int;
}

/// `fd` has just taken some bytes, but not all.
pub fn after_sending_part(fd: c_int) {
    // SAFETY: it is open, and is not closed here. Whatever is no Unix socket has no such address.
    let socket = ManuallyDrop::new(unsafe { UnixStream::from_raw_fd(fd) });
    if socket.local_addr().is_ok_and(|address| address.as_pathname().is_some_and(|path| path.ends_with(PORT)))
    {
        // SAFETY: the value is an int of that length.
        unsafe { setsockopt(fd, SOL_SOCKET, SO_SNDBUF, &BYTES, size_of::<c_int>() as c_uint) };
    }
}
