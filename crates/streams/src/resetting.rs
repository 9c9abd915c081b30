//! A tunnel that is dropped without being shut down gives its process an error, as a TCP reset would.
//!
//! A Unix socket has no `SO_LINGER`. Its peer is told of a reset only if it is closed with bytes unread. So from a
//! `CONNECT` on, the latest byte is only peeked at, and stays in the kernel until another comes or the tunnel ends well.
//!
//! With 64 KiB pages or a small `wmem_default`, the byte of a long write would stall its sender, and is given up.
//! A tunnel that breaks just then stays open and silent until the process writes again or hangs up.

use std::{
    io::{self, ErrorKind, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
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
/// How often a broken tunnel that has no byte looks for one.
const LOOK_AGAIN: Duration = Duration::from_millis(250);

pub struct Resetting {
    stream: Option<UnixStream>,
    state: State,
    must_keep_a_byte: bool,
}

enum State {
    Requests,
    Tunnel(Tunnel),
    Plain,
}

struct Tunnel {
    /// How many bytes have been read and are still in the kernel: one, or none.
    kept: usize,
    /// What has come since the process last fell silent. The latest packet is no longer than this.
    burst_bytes: usize,
    /// The longest packet that may stay in the kernel, if there are longer ones.
    most_packet_bytes: Option<usize>,
}

impl Resetting {
    pub fn new(stream: UnixStream) -> Self {
        Self { stream: Some(stream), state: State::Requests, must_keep_a_byte: false }
    }

    /// For a holder that may die before the process does, and so can't promise to keep a broken tunnel open.
    /// It fails at the `CONNECT` if a byte might have to be given up.
    pub fn surely(stream: UnixStream) -> Self {
        Self { stream: Some(stream), state: State::Requests, must_keep_a_byte: true }
    }

    fn stream(&mut self) -> Pin<&mut UnixStream> {
        Pin::new(self.stream.as_mut().expect("only `drop` takes it"))
    }
}

/// A byte keeps its whole packet counted against its sender, which is woken only while under a quarter of its buffer
/// is in use. Both ends have the system's default size. The kernel rounds a packet up, to 32 KiB and two pages at most.
fn most_packet_bytes(stream: &UnixStream) -> io::Result<Option<usize>> {
    let room = socket_send_buffer_size(stream)? / 4;
    Ok((room <= (32 << 10) + 2 * rustix::param::page_size()).then(|| room.saturating_sub(1024) / 2))
}

fn has(stream: &UnixStream, event: PollFlags) -> io::Result<bool> {
    Ok(poll(&mut [PollFd::new(stream, event)], Some(&Timespec::default()))? > 0)
}

/// Whether closing now would tell the process that its tunnel had ended well.
fn would_look_ended(stream: &UnixStream) -> bool {
    let has_byte = matches!(recv(stream, &mut [0], RecvFlags::PEEK), Ok((1, _)));
    !has_byte && !has(stream, PollFlags::HUP).unwrap_or(false)
}

impl Tunnel {
    /// The tunnel that the next bytes ask for, if they do.
    fn asked_for(stream: &UnixStream) -> io::Result<Option<Self>> {
        let mut start = [0; CONNECT.len()];
        recv(stream, &mut start, RecvFlags::PEEK)?;
        if start != *CONNECT {
            return Ok(None);
        }
        Ok(Some(Self { kept: 0, burst_bytes: 0, most_packet_bytes: most_packet_bytes(stream)? }))
    }

    fn read(&mut self, stream: &UnixStream, out: &mut ReadBuf<'_>) -> io::Result<()> {
        let mut scratch = [0; BUFFER_BYTES];
        // Asked first, since bytes may arrive just before the end.
        let was_shut = has(stream, PollFlags::RDHUP)?;
        let room = (self.kept + out.remaining()).min(BUFFER_BYTES);
        let (length, _) = recv(stream, &mut scratch[..room], RecvFlags::PEEK)?;
        if length > self.kept {
            out.put_slice(&scratch[self.kept..length]);
            if length > 1 {
                recv(stream, &mut scratch[..length - 1], RecvFlags::WAITALL)?;
            }
            (self.burst_bytes, self.kept) = (self.burst_bytes + length - self.kept, 1);
            return Ok(());
        }
        if was_shut {
            return Ok(());
        }
        let burst_bytes = std::mem::take(&mut self.burst_bytes);
        if self.most_packet_bytes.is_some_and(|most| burst_bytes > most) {
            self.give_up_byte(stream)?;
        }
        Err(ErrorKind::WouldBlock.into())
    }

    fn give_up_byte(&mut self, stream: &UnixStream) -> io::Result<()> {
        if std::mem::take(&mut self.kept) > 0 {
            recv(stream, &mut [0], RecvFlags::empty())?;
        }
        Ok(())
    }
}

impl Drop for Resetting {
    fn drop(&mut self) {
        if matches!(self.state, State::Tunnel(Tunnel { kept: 0, .. }))
            && let Some(stream) = self.stream.take()
            && let Ok(tokio) = tokio::runtime::Handle::try_current()
        {
            tokio.spawn(async move {
                while would_look_ended(&stream) {
                    tokio::time::sleep(LOOK_AGAIN).await;
                }
            });
        }
    }
}

impl AsyncRead for Resetting {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, out: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        let this = self.get_mut();
        while let Some(stream) = &this.stream
            && !matches!(this.state, State::Plain)
            && out.remaining() > 0
        {
            ready!(stream.poll_read_ready(cx))?;
            let read = match &mut this.state {
                State::Tunnel(tunnel) => stream.try_io(Interest::READABLE, || tunnel.read(stream, out)),
                _ => match stream.try_io(Interest::READABLE, || Tunnel::asked_for(stream)) {
                    Ok(None) => break,
                    Ok(Some(tunnel)) if this.must_keep_a_byte && tunnel.most_packet_bytes.is_some() => {
                        Err(ErrorKind::Unsupported.into())
                    }
                    Ok(Some(tunnel)) => {
                        this.state = State::Tunnel(tunnel);
                        continue;
                    }
                    Err(error) => Err(error),
                },
            };
            if !read.as_ref().is_err_and(|error| error.kind() == ErrorKind::WouldBlock) {
                return Poll::Ready(read);
            }
        }
        this.stream().poll_read(cx, out)
    }
}

impl AsyncWrite for Resetting {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.stream().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.stream().poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        self.stream().poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if let State::Tunnel(mut tunnel) = std::mem::replace(&mut self.state, State::Plain) {
            tunnel.give_up_byte(&self.stream())?;
        }
        self.stream().poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use tokio::{
        io::{AsyncReadExt, AsyncWriteExt},
        time::timeout,
    };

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

    fn with_small_buffers() -> (UnixStream, UnixStream) {
        let pair = UnixStream::pair().unwrap();
        for end in [&pair.0, &pair.1] {
            rustix::net::sockopt::set_socket_send_buffer_size(end, 16 << 10).unwrap();
        }
        pair
    }

    /// The process's end of a tunnel that broke once it had carried `bytes` and fallen silent.
    async fn broken_after(bytes: usize) -> UnixStream {
        let (mut process, node) = with_small_buffers();
        let (mut node, sent) = (Resetting::new(node), [CONNECT, &vec![7; bytes]].concat());
        let mut received = vec![0; sent.len()];
        tokio::try_join!(process.write_all(&sent), node.read_exact(&mut received)).unwrap();
        assert!(received == sent);
        assert!(timeout(LOOK_AGAIN, node.read_u8()).await.is_err());
        process
    }

    async fn failure_of(process: &mut UnixStream) -> Option<ErrorKind> {
        Some(timeout(LOOK_AGAIN * 8, process.read_u8()).await.ok()?.unwrap_err().kind())
    }

    #[tokio::test]
    async fn with_small_buffers_a_broken_tunnel_never_reads_as_ended() {
        let reset = ErrorKind::ConnectionReset;
        assert_eq!(broken_after(100).await.read_u8().await.unwrap_err().kind(), reset);

        let mut process = broken_after(3_000_000).await;
        assert_ne!(failure_of(&mut process).await, Some(ErrorKind::UnexpectedEof));
        process.write_all(b"more").await.unwrap();
        assert_eq!(process.read_u8().await.unwrap_err().kind(), reset);
    }

    /// A known issue.
    #[tokio::test]
    #[should_panic = "the reader is not told"]
    async fn with_small_buffers_a_reset_after_a_long_write_is_told_at_once() {
        assert!(failure_of(&mut broken_after(3_000_000).await).await.is_some(), "the reader is not told");
    }

    #[tokio::test]
    async fn with_small_buffers_a_holder_that_may_die_takes_no_tunnel() {
        let (mut process, annex) = with_small_buffers();
        process.write_all(CONNECT).await.unwrap();
        assert!(Resetting::surely(annex).read_u8().await.is_err());
        assert_eq!(failure_of(&mut process).await, Some(ErrorKind::ConnectionReset));
    }
}
