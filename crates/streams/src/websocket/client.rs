//! A client's WebSocket that the node speaks itself, with no process between.
//!
//! It has no buffer of its own for what it sends, and writes each shared [`Message`] from where that is. A library's socket would
//! copy a broadcast for each client, and keep the room that it took.

use std::{
    io::{self, IoSlice},
    mem::MaybeUninit,
    pin::Pin,
    task::{Context, Poll, ready},
};

use hyper::{
    HeaderMap,
    header::{HeaderValue, SEC_WEBSOCKET_EXTENSIONS},
    upgrade::Upgraded,
};
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use super::{
    PONG,
    message::{LAST, Message, put_frame},
    reader::{Dismissal, Read, Reader},
};
use crate::pipe::BUFFER_BYTES;

const FRAMES_A_WRITE: usize = 32;
/// Each message is compressed by itself, so a socket keeps no state for that, and a crowd shares the result.
const DEFLATE: HeaderValue =
    HeaderValue::from_static("permessage-deflate; server_no_context_takeover; client_no_context_takeover");

/// Changes what a process agreed with a client to what a [`Client`] does. Says whether that compresses.
pub fn agree_on_compression(response: &mut HeaderMap) -> bool {
    let agreed = response.remove(SEC_WEBSOCKET_EXTENSIONS);
    let agreed = agreed.as_ref().and_then(|it| it.to_str().ok()).unwrap_or_default();
    let deflates = agreed.starts_with("permessage-deflate") && !agreed.contains("server_max_window_bits");
    if deflates {
        response.insert(SEC_WEBSOCKET_EXTENSIONS, DEFLATE);
    }
    deflates
}

pub struct Client {
    connection: TokioIo<Upgraded>,
    deflates: bool,
    reader: Reader,
    pongs: Vec<u8>,
    /// How much has been written of the next message.
    sent_bytes: usize,
    needs_flush: bool,
}

impl Client {
    pub fn new(connection: Upgraded, deflates: bool) -> Self {
        let (connection, reader, pongs) = (TokioIo::new(connection), Reader::default(), Vec::new());
        Self { connection, deflates, reader, pongs, sent_bytes: 0, needs_flush: false }
    }

    /// Of messages that have yet to arrive whole.
    pub fn held_bytes(&self) -> usize {
        self.reader.held_bytes()
    }

    /// The next message, or `None` once the client has left. Pings are answered by [`Self::poll_send`].
    pub fn poll_receive(&mut self, cx: &mut Context) -> Poll<Option<Result<Message, Dismissal>>> {
        loop {
            match self.reader.next(self.deflates).transpose() {
                Some(Ok(Read::Message(message))) => return Poll::Ready(Some(Ok(message))),
                Some(Err(dismissal)) => return Poll::Ready(Some(Err(dismissal))),
                // One that pings and doesn't read misses some answers, as the standard allows.
                Some(Ok(Read::Ping(_))) if self.pongs.len() > BUFFER_BYTES => {}
                Some(Ok(Read::Ping(payload))) => {
                    put_frame(&mut self.pongs, LAST | PONG, &payload);
                    cx.waker().wake_by_ref();
                }
                None => {
                    let mut space = [MaybeUninit::uninit(); 4 * BUFFER_BYTES];
                    let mut read = ReadBuf::uninit(&mut space);
                    if ready!(Pin::new(&mut self.connection).poll_read(cx, &mut read)).is_err()
                        || read.filled().is_empty()
                    {
                        return Poll::Ready(None);
                    }
                    self.reader.unread.extend_from_slice(read.filled());
                }
            }
        }
    }

    /// Says how many of `messages` it has written, which is 0 only if there are none and all is flushed.
    /// The first of the others may be partly written, and must be the first of the next call.
    pub fn poll_send<'a>(
        &mut self,
        cx: &mut Context,
        messages: impl Iterator<Item = &'a Message>,
    ) -> Poll<io::Result<usize>> {
        let (mut frames, mut count) = ([IoSlice::new(&[]); FRAMES_A_WRITE], 0);
        for (frame, message) in frames.iter_mut().zip(messages) {
            (*frame, count) = (IoSlice::new(message.frame(self.deflates)), count + 1);
        }
        let mut connection = Pin::new(&mut self.connection);
        while self.sent_bytes == 0 && !self.pongs.is_empty() {
            let written = some(ready!(connection.as_mut().poll_write(cx, &self.pongs))?)?;
            (self.pongs, self.needs_flush) = (self.pongs[written..].to_vec(), true);
        }
        if count == 0 {
            if self.needs_flush {
                ready!(connection.poll_flush(cx))?;
                self.needs_flush = false;
            }
            return Poll::Ready(Ok(0));
        }
        let mut unsent = &mut frames[..count];
        IoSlice::advance_slices(&mut unsent, self.sent_bytes);
        while unsent.len() == count {
            let written = some(ready!(connection.as_mut().poll_write_vectored(cx, unsent))?)?;
            let mut rest = written;
            for frame in unsent.iter() {
                let Some(after) = rest.checked_sub(frame.len()) else { break };
                (rest, self.sent_bytes) = (after, 0);
            }
            (self.sent_bytes, self.needs_flush) = (self.sent_bytes + rest, true);
            IoSlice::advance_slices(&mut unsent, written);
        }
        Poll::Ready(Ok(count - unsent.len()))
    }

    pub fn poll_shutdown(&mut self, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.connection).poll_shutdown(cx)
    }
}

fn some(written: usize) -> io::Result<usize> {
    if written == 0 { Err(io::ErrorKind::WriteZero.into()) } else { Ok(written) }
}
