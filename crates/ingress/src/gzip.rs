//! Compresses text for clients that accept gzip, without holding any of it back.
//!
//! Whatever a body has ready is sent at once, as deflate blocks that refer to nothing before them. So an open stream
//! costs no memory, a short piece is only framed, and a piece that many clients get is compressed once.

use std::{
    cell::RefCell,
    pin::Pin,
    sync::LazyLock,
    task::{Context, Poll},
};

use axum::body::{Body, BodyDataStream, Bytes, HttpBody};
use flate2::{Compress, Compression, Crc, FlushCompress};
use futures::{Stream, StreamExt};
use http::{
    Response,
    header::{CONTENT_LENGTH, CONTENT_TYPE, ETAG},
};
use leasehold_model::{Lru, TenantId};
use xxhash_rust::xxh3::xxh3_64;

/// A shorter answer fits in a connection's first round trip several times over.
const LEAST_BODY_BYTES: u64 = 4096;
const LEAST_DEFLATED_BYTES: usize = 1024;
/// It bounds how long one piece keeps a thread.
const PIECE_BYTES: usize = 64 << 10;
/// Its output is a seventh larger than the usual level's. journal/compressed-answers.md has the figures.
const LEVEL: u32 = 2;
const HEADER: [u8; 10] = [0x1f, 0x8b, 8, 0, 0, 0, 0, 0, 0, 0xff];
const LAST_BLOCK: [u8; 2] = [3, 0];

/// Pieces, and their blocks.
type Remembered = Lru<(TenantId, u64), (Bytes, Bytes)>;
static REMEMBERED: LazyLock<Remembered> = LazyLock::new(|| Lru::new(32 << 20));

thread_local! {
    static DEFLATER: RefCell<Compress> = RefCell::new(Compress::new(Compression::new(LEVEL), false));
}

pub(crate) fn is_worthwhile(response: &Response<Body>) -> bool {
    let header = |name| response.headers().get(name).and_then(|value| value.to_str().ok());
    let length = || header(CONTENT_LENGTH)?.parse().ok();
    matches!(response.status().as_u16(), 200 | 403 | 404)
        && !response.body().is_end_stream()
        && response.body().size_hint().upper().or_else(length).is_none_or(|bytes| bytes >= LEAST_BODY_BYTES)
        && header(CONTENT_TYPE).is_some_and(is_text)
        // These describe the bytes as they are.
        && !["content-range", "content-md5", "content-digest", "repr-digest", "digest", "trailer"]
            .into_iter()
            .any(|name| response.headers().contains_key(name))
}

fn is_text(content_type: &str) -> bool {
    let name = content_type.split(';').next().unwrap_or_default().trim().to_ascii_lowercase();
    match name.split_once('/') {
        // Proxies hold a compressed event stream back.
        Some(("text", kind)) => kind != "event-stream",
        Some(("application", "json" | "javascript" | "x-javascript" | "xml" | "wasm")) => true,
        Some(("font", "ttf" | "otf")) => true,
        _ => name.ends_with("+json") || name.ends_with("+xml"),
    }
}

pub(crate) fn compress(response: &mut Response<Body>, tenant: Option<TenantId>) {
    let headers = response.headers();
    let repeats = headers.contains_key(ETAG) || headers.get("cf-cache-status").is_some_and(|it| it == "HIT");
    *response.body_mut() = Body::from_stream(Gzip {
        source: Some(std::mem::take(response.body_mut()).into_data_stream()),
        remembered_for: tenant.filter(|_| repeats),
        has_begun: false,
        rest: Bytes::new(),
        failure: None,
        sum: Crc::new(),
    });
}

struct Gzip {
    /// `None` once it has ended.
    source: Option<BodyDataStream>,
    remembered_for: Option<TenantId>,
    has_begun: bool,
    /// Of the source's last chunk.
    rest: Bytes,
    /// It follows the piece before it, in place of the trailer.
    failure: Option<axum::Error>,
    sum: Crc,
}

impl Gzip {
    fn take_ready(&mut self, context: &mut Context) -> Vec<u8> {
        let mut piece = Vec::new();
        loop {
            piece.extend_from_slice(&self.rest.split_to(self.rest.len().min(PIECE_BYTES - piece.len())));
            let Some(source) = self.source.as_mut().filter(|_| self.rest.is_empty()) else { return piece };
            match source.poll_next_unpin(context) {
                Poll::Ready(Some(Ok(chunk))) => self.rest = chunk,
                Poll::Ready(end) => (self.source, self.failure) = (None, end.and_then(Result::err)),
                Poll::Pending => return piece,
            }
        }
    }

    fn blocks(&self, piece: Vec<u8>) -> Bytes {
        if piece.len() < LEAST_DEFLATED_BYTES {
            let length = piece.len() as u16;
            return [&[0][..], &length.to_le_bytes(), &(!length).to_le_bytes(), &piece].concat().into();
        }
        let Some(tenant) = self.remembered_for else { return deflate(&piece).into() };
        let key = (tenant, xxh3_64(&piece));
        REMEMBERED.get(&key).filter(|(known, _)| *known == piece).map(|(_, blocks)| blocks).unwrap_or_else(
            || {
                let blocks = Bytes::from(deflate(&piece).into_boxed_slice());
                let weight = piece.capacity() + blocks.len();
                REMEMBERED.insert(key, (piece.into(), blocks.clone()), weight);
                blocks
            },
        )
    }
}

/// The blocks end on a whole byte, and none is marked as the last.
fn deflate(piece: &[u8]) -> Vec<u8> {
    // No code of deflate's takes over nine bits for a byte.
    let mut blocks = Vec::with_capacity(piece.len() * 9 / 8 + 256);
    DEFLATER.with_borrow_mut(|deflater| {
        deflater.reset();
        let status = deflater.compress_vec(piece, &mut blocks, FlushCompress::Sync);
        assert!(status.is_ok() && blocks.len() < blocks.capacity(), "a piece was not deflated whole");
    });
    blocks
}

impl Stream for Gzip {
    type Item = Result<Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<Option<Self::Item>> {
        if self.source.is_none() {
            return Poll::Ready(self.failure.take().map(Err));
        }
        // A large body may always be ready.
        let turn = std::task::ready!(tokio::task::coop::poll_proceed(context));
        let piece = self.take_ready(context);
        if piece.is_empty() && self.source.is_some() {
            return Poll::Pending;
        }
        turn.made_progress();
        self.sum.update(&piece);
        let header = if std::mem::replace(&mut self.has_begun, true) { &[][..] } else { &HEADER };
        let mut output = [header, &self.blocks(piece)].concat();
        if self.source.is_none() && self.failure.is_none() {
            output.extend(LAST_BLOCK);
            output.extend([self.sum.sum(), self.sum.amount()].into_iter().flat_map(u32::to_le_bytes));
        }
        Poll::Ready(Some(Ok(output.into())))
    }
}

#[cfg(test)]
mod tests {
    use std::io::{self, Read, Write};

    use futures::{FutureExt, channel::mpsc, stream};

    use super::*;

    fn compressed(body: Body) -> BodyDataStream {
        let mut response = Response::builder().header(ETAG, "\"a\"").body(body).unwrap();
        compress(&mut response, Some(TenantId([1; 16])));
        response.into_body().into_data_stream()
    }

    #[tokio::test]
    async fn a_body_reads_the_same_however_it_is_cut_and_whatever_it_holds() {
        let noise = Vec::from_iter((0..200_000_u64).map(|at| xxh3_64(&at.to_le_bytes()) as u8));
        let lengths = [0, 1, LEAST_DEFLATED_BYTES, PIECE_BYTES, PIECE_BYTES + 1, 200_000];
        for whole in [noise, b"seat ".repeat(40_000)] {
            for (length, chunk_bytes) in lengths.into_iter().flat_map(|it| [(it, 700), (it, 1 << 20)]) {
                let chunks = whole[..length].chunks(chunk_bytes).map(|it| io::Result::Ok(it.to_vec()));
                let sent = compressed(Body::from_stream(stream::iter(Vec::from_iter(chunks))));
                let (sent, mut read) =
                    (sent.map(Result::unwrap).collect::<Vec<_>>().await.concat(), Vec::new());
                flate2::read::GzDecoder::new(&sent[..]).read_to_end(&mut read).unwrap();
                assert!(read == whole[..length], "{length} bytes in chunks of {chunk_bytes}");
            }
        }
    }

    #[test]
    fn each_chunk_can_be_read_before_the_next_comes_and_a_cut_body_gets_no_trailer() {
        let (source, chunks) = mpsc::unbounded::<io::Result<Vec<u8>>>();
        let (mut sent, mut reader) =
            (compressed(Body::from_stream(chunks)), flate2::write::GzDecoder::new(Vec::new()));
        for chunk in [b"<p>".to_vec(), b"seat ".repeat(1000), b"</p>".to_vec()] {
            assert!(sent.next().now_or_never().is_none());
            source.unbounded_send(Ok(chunk.clone())).unwrap();
            reader.write_all(&sent.next().now_or_never().unwrap().unwrap().unwrap()).unwrap();
            reader.flush().unwrap();
            assert_eq!(std::mem::take(reader.get_mut()), chunk);
        }
        source.unbounded_send(Err(io::ErrorKind::BrokenPipe.into())).unwrap();
        let last = sent.collect::<Vec<_>>().now_or_never().unwrap();
        last.iter().flatten().for_each(|bytes| reader.write_all(bytes).unwrap());
        assert!(last.last().unwrap().is_err() && reader.try_finish().is_err());
    }
}
