//! Lets a client of HTTP/1.0, such as nginx by default, tell an answer that was cut from one that is whole.
//!
//! With no length, only the connection's close ends such an answer, and the kernel closes a dead process's connections as
//! if all were well. So from its first byte the connection is set to be reset instead, until it is shut down.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    task::{Context, Poll},
    time::Duration,
};

use axum::body::{Body, HttpBody};
use http::{Response, Version, header::CONTENT_LENGTH};
use rustix::net::sockopt::set_socket_linger;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
};

/// Whether a connection has been given an answer that only its close ends.
#[derive(Clone, Default)]
pub(crate) struct Unframed(Arc<AtomicBool>);

impl Unframed {
    pub fn note(&self, asked_in: Version, answer: &Response<Body>) {
        if asked_in == Version::HTTP_10
            && answer.body().size_hint().exact().is_none()
            && !answer.headers().contains_key(CONTENT_LENGTH)
        {
            self.0.store(true, Relaxed);
        }
    }

    pub fn guard(&self, stream: TcpStream) -> Guarded {
        Guarded { stream, unframed: self.clone(), resets: false }
    }
}

pub(crate) struct Guarded {
    stream: TcpStream,
    unframed: Unframed,
    resets: bool,
}

impl Guarded {
    fn for_writing(&mut self) -> io::Result<Pin<&mut TcpStream>> {
        if !self.resets && self.unframed.0.load(Relaxed) {
            set_socket_linger(&self.stream, Some(Duration::ZERO))?;
            self.resets = true;
        }
        Ok(Pin::new(&mut self.stream))
    }
}

impl AsyncRead for Guarded {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_read(cx, out)
    }
}

impl AsyncWrite for Guarded {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.for_writing()?.poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.for_writing()?.poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        if self.resets {
            set_socket_linger(&self.stream, None)?;
        }
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
