//! Gets the character DEL past hyper, in the two headers where workerd's bindings send it as it is.
//!
//! HTTP forbids that byte in a header, and hyper refuses the whole request. So it is swapped for one that is
//! allowed there and is never part of UTF-8. Requests are followed just far enough to leave their bodies alone.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use hyper::http::HeaderValue;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const DEL: u8 = 0x7f;
const MASK: u8 = 0xff;
const JSON_HEADERS: [&[u8]; 2] = [b"cf-kv-metadata:", b"cf-r2-request:"];
/// No more of a line than this decides anything.
const LINE_START: usize = 64;

/// What the binding put in one of those headers.
pub fn unmasked(value: &HeaderValue) -> Vec<u8> {
    value.as_bytes().iter().map(|byte| if *byte == MASK { DEL } else { *byte }).collect()
}

/// A stream from which HTTP/1.1 requests are read.
pub struct Masked<S> {
    stream: S,
    reader: Reader,
}

#[derive(Default)]
struct Reader {
    next: Line,
    /// In lower case.
    line: Vec<u8>,
    /// How many bytes come before the next line.
    skip: u64,
}

#[derive(Clone, Copy, Default)]
enum Line {
    #[default]
    Request,
    Header(Framing),
    ChunkSize,
    Trailer,
}

#[derive(Clone, Copy)]
enum Framing {
    Length(u64),
    Chunked,
}

impl Reader {
    fn mask(&mut self, mut bytes: &mut [u8]) {
        loop {
            let skipped = self.skip.min(bytes.len() as u64);
            self.skip -= skipped;
            let Some((byte, rest)) = bytes[skipped as usize..].split_first_mut() else { return };
            match *byte {
                b'\n' => self.end_line(),
                DEL if JSON_HEADERS.iter().any(|name| self.line.starts_with(name)) => *byte = MASK,
                other if self.line.len() < LINE_START => self.line.push(other.to_ascii_lowercase()),
                _ => {}
            }
            bytes = rest;
        }
    }

    fn end_line(&mut self) {
        let line = self.line.trim_ascii();
        // What can't be followed, as after an upgrade, is all left alone.
        let number = |text: &[u8], radix| {
            str::from_utf8(text.trim_ascii())
                .ok()
                .and_then(|it| u64::from_str_radix(it, radix).ok())
                .unwrap_or(u64::MAX)
        };
        (self.next, self.skip) = match self.next {
            Line::Request if line.starts_with(b"connect ") => (Line::Request, u64::MAX),
            Line::Request => (Line::Header(Framing::Length(0)), 0),
            Line::Header(_) if line.starts_with(b"upgrade:") => (Line::Request, u64::MAX),
            Line::Header(_) if line.starts_with(b"transfer-encoding:") => (Line::Header(Framing::Chunked), 0),
            Line::Header(Framing::Chunked) if line.is_empty() => (Line::ChunkSize, 0),
            Line::Header(Framing::Length(length)) if line.is_empty() => (Line::Request, length),
            Line::Header(Framing::Length(_)) if let Some(length) = line.strip_prefix(b"content-length:") => {
                (Line::Header(Framing::Length(number(length, 10))), 0)
            }
            Line::ChunkSize => match number(line, 16) {
                0 => (Line::Trailer, 0),
                size => (Line::ChunkSize, size.saturating_add(b"\r\n".len() as u64)),
            },
            Line::Trailer if line.is_empty() => (Line::Request, 0),
            same => (same, 0),
        };
        self.line.clear();
    }
}

impl<S> Masked<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, reader: Reader::default() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Masked<S> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        out: &mut ReadBuf<'_>,
    ) -> Poll<io::Result<()>> {
        let before = out.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, out))?;
        self.reader.mask(&mut out.filled_mut()[before..]);
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Masked<S> {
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
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_two_headers_change_however_the_bytes_arrive() {
        let (header, decoy) =
            ("CF-KV-Metadata: \"#\"\r\n", "\r\n\r\nGET / HTTP/1.1\r\nCF-KV-Metadata: \x7f\r\n\r\n");
        let (length, get) = (decoy.len(), "GET / HTTP/1.1\r\nOther: \x7f\r\nCF-R2-Request: ##\r\n\r\n");
        for last in ["CONNECT a:1 HTTP/1.1\r\n", "GET / HTTP/1.1\r\nUpgrade: websocket\r\n"] {
            let requests = format!(
                "PUT / HTTP/1.1\r\nContent-Length: {length}\r\n{header}\r\n{decoy}{get}\
                 PUT / HTTP/1.1\r\n{header}Transfer-Encoding: chunked\r\n\r\n\
                 {length:x}\r\n{decoy}\r\n{length:X}\r\n{decoy}\r\n0\r\n\r\n{get}{last}\r\n{decoy}"
            );
            let with =
                |mark| Vec::from_iter(requests.bytes().map(|byte| if byte == b'#' { mark } else { byte }));
            for piece in 1..=requests.len() {
                let (mut bytes, mut reader) = (with(DEL), Reader::default());
                bytes.chunks_mut(piece).for_each(|piece| reader.mask(piece));
                assert_eq!(bytes, with(MASK), "in pieces of {piece}");
            }
        }
    }
}
