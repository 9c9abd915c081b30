//! A tunnel that is dropped without being shut down gives its process an error, as a TCP reset would.
//!
//! A Unix socket has no `SO_LINGER`. Its peer is told of a reset only if it is closed with bytes unread. So from a
//! `CONNECT` on, the latest byte is only peeked at, and stays in the kernel until another comes or the tunnel ends well.

use std::{
    io::{self, ErrorKind, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use rustix::{
    event::{PollFd, PollFlags, Timespec, poll},
    net::{RecvFlags, recv, sockopt::socket_send_buffer_size},
};
use tokio::{
    io::{AsyncRead, AsyncWrite, Interest, ReadBuf},
    net::UnixStream,
};

use crate::pipe::BUFFER_BYTES;

const CONNECT: &[u8] = b"CONNECT ";

pub struct Resetting {
    stream: UnixStream,
    state: State,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    Requests,
    /// With how many bytes have been read and are still in the kernel: one, after the first read.
    Tunnel(usize),
    Plain,
}

impl Resetting {
    pub fn new(stream: UnixStream) -> Self {
        Self { stream, state: State::Requests }
    }
}

/// A byte keeps its whole packet, of up to 32 KiB and two pages, counted against its sender. That is woken only while
/// under a quarter of its buffer is in use. Both ends have the system's default size.
fn can_keep_a_byte(stream: &UnixStream) -> bool {
    socket_send_buffer_size(stream).is_ok_and(|bytes| bytes / 4 > (32 << 10) + 2 * rustix::param::page_size())
}

fn is_shut(stream: &UnixStream) -> io::Result<bool> {
    Ok(poll(&mut [PollFd::new(stream, PollFlags::RDHUP)], Some(&Timespec::default()))? > 0)
}

/// Fills `out` if this is a tunnel, and gives the next state.
fn read_tunnel(stream: &UnixStream, state: State, out: &mut ReadBuf<'_>) -> io::Result<State> {
    let mut scratch = [0; BUFFER_BYTES];
    let kept = if let State::Tunnel(kept) = state {
        kept
    } else {
        let (length, _) = recv(stream, &mut scratch[..CONNECT.len()], RecvFlags::PEEK)?;
        if scratch[..length] != *CONNECT || !can_keep_a_byte(stream) {
            return Ok(state);
        }
        0
    };
    // Asked first, since bytes may arrive just before the end.
    let was_shut = is_shut(stream)?;
    let room = (kept + out.remaining()).min(BUFFER_BYTES);
    let (length, _) = recv(stream, &mut scratch[..room], RecvFlags::PEEK)?;
    if length <= kept {
        return if was_shut { Ok(state) } else { Err(ErrorKind::WouldBlock.into()) };
    }
    out.put_slice(&scratch[kept..length]);
    if length > 1 {
        recv(stream, &mut scratch[..length - 1], RecvFlags::WAITALL)?;
    }
    Ok(State::Tunnel(1))
}

impl AsyncRead for Resetting {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let Self { stream, state } = self.get_mut();
        while *state != State::Plain && out.remaining() > 0 {
            ready!(stream.poll_read_ready(cx))?;
            match stream.try_io(Interest::READABLE, || read_tunnel(stream, *state, out)) {
                Err(error) if error.kind() == ErrorKind::WouldBlock => {}
                Ok(State::Requests) => break,
                read => return Poll::Ready(read.map(|next| *state = next)),
            }
        }
        Pin::new(stream).poll_read(cx, out)
    }
}

impl AsyncWrite for Resetting {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if std::mem::replace(&mut self.state, State::Plain) == State::Tunnel(1) {
            recv(&self.stream, &mut [0], RecvFlags::empty())?;
        }
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_tunnel_carries_every_byte_and_ends_cleanly_only_if_it_is_shut_down() {
        for is_shut_down in [false, true] {
            let (mut process, node) = UnixStream::pair().unwrap();
            let mut node = Resetting::new(node);
            let sent =
                Vec::from_iter(CONNECT.iter().copied().chain((0..3_000_000).map(|it| (it % 251) as u8)));
            let (mut received, mut answer) = (Vec::new(), Vec::new());
            let send = async { process.write_all(&sent).await.and(process.shutdown().await) };
            tokio::try_join!(send, node.read_to_end(&mut received)).unwrap();
            assert!(received == sent);

            node.write_all(b"an answer").await.unwrap();
            if is_shut_down {
                node.shutdown().await.unwrap();
            }
            drop(node);
            let end = process.read_to_end(&mut answer).await.map(drop).map_err(|error| error.kind());
            assert_eq!(end, if is_shut_down { Ok(()) } else { Err(ErrorKind::ConnectionReset) });
            assert_eq!(answer, b"an answer");
        }
    }
}
