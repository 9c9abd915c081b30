//! Asks a process whether its event loop turns, with bytes that are no HTTP. workerd refuses them
//! without running any code.
//!
//! Nothing here waits or runs as a task, so a node that is behind with its own work never takes an
//! answer that it has yet to read for silence.

use std::{io, os::fd::OwnedFd};

use rustix::{
    io::Errno,
    net::{
        AddressFamily, RecvFlags, SendFlags, SocketAddrUnix, SocketFlags, SocketType, connect, recv, send,
        socket_with,
    },
};

use crate::connections::Listening;

pub(crate) struct Probe(OwnedFd);

impl Probe {
    pub fn send(to: &Listening) -> io::Result<Self> {
        let flags = SocketFlags::NONBLOCK | SocketFlags::CLOEXEC;
        let socket = socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None)?;
        connect(&socket, &SocketAddrUnix::new(to.path())?)?;
        send(&socket, b"\0\r\n\r\n", SendFlags::NOSIGNAL)?;
        Ok(Self(socket))
    }

    /// Closing the connection takes a turn too.
    pub fn is_answered(&self) -> bool {
        recv(&self.0, &mut [0], RecvFlags::PEEK) != Err(Errno::AGAIN)
    }
}
