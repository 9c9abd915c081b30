//! A server may answer before it has read a request's body, and close. That must cost neither
//! the answer, nor the next request on the connection that the body came in on.

use std::{
    io::{self, ErrorKind, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use axum::body::Body;
use bytes::Bytes;
use http_body::{Body as _, Frame, SizeHint};
use http_body_util::{BodyExt, Limited};
use hyper_util::client::legacy::connect::{Connected, Connection};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The largest upload. Many clients read no answer until they have sent all of theirs.
const DRAIN_BYTES: usize = 100 << 20;
const DRAIN_TIME: Duration = Duration::from_secs(10);

/// A request body whose rest is read if it is dropped early. hyper would close its connection
/// instead, which the sender may already have reused.
pub fn drained(body: Body) -> Body {
    if body.is_end_stream() { body } else { Body::new(Drained(body)) }
}

struct Drained(Body);

impl http_body::Body for Drained {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = std::task::ready!(Pin::new(&mut self.0).poll_frame(cx));
        if !matches!(frame, Some(Ok(_))) {
            self.0 = Body::empty();
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.0.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.0.size_hint()
    }
}

impl Drop for Drained {
    fn drop(&mut self) {
        if let (false, Ok(tokio)) = (self.0.is_end_stream(), tokio::runtime::Handle::try_current()) {
            let mut rest = Limited::new(std::mem::take(&mut self.0), DRAIN_BYTES);
            let drain = async move { while let Some(Ok(_)) = rest.frame().await {} };
            tokio.spawn(async { tokio::time::timeout(DRAIN_TIME, drain).await });
        }
    }
}

/// A client's connection on which writing to a server that has closed is no error. hyper would
/// report that error over an answer that is waiting to be read. If none is, the read fails.
pub struct AnswerFirst<S> {
    stream: S,
    /// Set once the server has closed without reading all that it was sent.
    pub left_unread: Arc<AtomicBool>,
}

impl<S> AnswerFirst<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, left_unread: Arc::default() }
    }

    fn note_reset(&self, error: &io::Error) -> bool {
        let is_reset = matches!(error.kind(), ErrorKind::BrokenPipe | ErrorKind::ConnectionReset);
        self.left_unread.fetch_or(is_reset, Relaxed);
        is_reset
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for AnswerFirst<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let length = slices.iter().map(|slice| slice.len()).sum();
        let written = std::task::ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, slices));
        Poll::Ready(written.or_else(|error| if self.note_reset(&error) { Ok(length) } else { Err(error) }))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for AnswerFirst<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let read = std::task::ready!(Pin::new(&mut self.stream).poll_read(cx, out));
        Poll::Ready(read.inspect_err(|error| _ = self.note_reset(error)))
    }
}

impl<S> Connection for AnswerFirst<S> {
    fn connected(&self) -> Connected {
        Connected::new()
    }
}
