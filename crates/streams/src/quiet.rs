//! A Unix socket that doesn't wake the node each time its peer reads.
//!
//! tokio always asks to hear of room to write, and a Unix socket reports that after every read at the other end. This one asks
//! only once it has been full, and is an ordinary stream from then on.

use std::{
    io::{self, ErrorKind, IoSlice, Write},
    net::Shutdown,
    os::unix::net,
    pin::Pin,
    task::{Context, Poll, Waker, ready},
};

use rustix::net::{RecvFlags, recv};
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf, unix::AsyncFd},
    net::UnixStream,
};

pub struct Quiet(Result<Socket, ErrorKind>);

enum Socket {
    NeverFull { socket: AsyncFd<net::UnixStream>, reader: Waker },
    Ordinary(UnixStream),
}

impl Quiet {
    pub fn new(stream: UnixStream, is_on: bool) -> Self {
        if !is_on {
            return Self(Ok(Socket::Ordinary(stream)));
        }
        let socket = stream.into_std().and_then(|it| AsyncFd::with_interest(it, Interest::READABLE));
        Self(
            socket
                .map(|socket| Socket::NeverFull { socket, reader: Waker::noop().clone() })
                .map_err(|it| it.kind()),
        )
    }

    fn socket(&mut self) -> io::Result<&mut Socket> {
        self.0.as_mut().map_err(|kind| (*kind).into())
    }

    fn become_ordinary(&mut self) {
        self.0 = match std::mem::replace(&mut self.0, Err(ErrorKind::NotConnected)) {
            Ok(Socket::NeverFull { socket, reader }) => {
                // What it waits on is about to go.
                reader.wake();
                UnixStream::from_std(socket.into_inner()).map(Socket::Ordinary).map_err(|it| it.kind())
            }
            other => other,
        };
    }
}

impl AsyncRead for Quiet {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let (socket, reader) = match self.socket()? {
            Socket::Ordinary(stream) => return Pin::new(stream).poll_read(cx, out),
            Socket::NeverFull { socket, reader } => (socket, reader),
        };
        reader.clone_from(cx.waker());
        let mut scratch = [std::mem::MaybeUninit::uninit(); 64 << 10];
        let room = out.remaining().min(scratch.len());
        loop {
            let mut readiness = ready!(socket.poll_read_ready(cx))?;
            let read = readiness.try_io(|socket| {
                let ((bytes, _), length) = recv(socket, &mut scratch[..room], RecvFlags::empty())?;
                out.put_slice(bytes);
                Ok(length)
            });
            if let Ok(length) = read {
                // A short read has emptied it, which saves asking again.
                if (1..room).contains(&length?) {
                    readiness.clear_ready();
                }
                return Poll::Ready(Ok(()));
            }
        }
    }
}

impl AsyncWrite for Quiet {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        loop {
            match self.socket()? {
                Socket::Ordinary(stream) => return Pin::new(stream).poll_write_vectored(cx, slices),
                Socket::NeverFull { socket, .. } => match socket.get_ref().write_vectored(slices) {
                    Err(error) if error.kind() == ErrorKind::WouldBlock => self.become_ordinary(),
                    written => return Poll::Ready(written),
                },
            }
        }
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context<'_>) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        match self.socket()? {
            Socket::Ordinary(stream) => Pin::new(stream).poll_shutdown(cx),
            Socket::NeverFull { socket, .. } => Poll::Ready(socket.get_ref().shutdown(Shutdown::Write)),
        }
    }
}
