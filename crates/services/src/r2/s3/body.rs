//! An upload's bytes on their way in. One that is short, or isn't what its sender says, ends in an error before any key
//! points at it.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use futures::{Stream, StreamExt, stream::BoxStream};
use http::{HeaderMap, HeaderName, HeaderValue};
use http_body_util::BodyExt;
use leasehold_model::{Shares, TenantId};
use s3s::{
    S3Error, S3Request, S3Result, StdError, TrailingHeaders, checksum::ChecksumHasher, crypto::Checksum,
    dto::StreamingBlob, s3_error,
};

use super::{Document, errors};
use crate::{r2, wire};

/// How much of requests' bodies `s3s` may hold on one node. It keeps a chunk whole, however large its sender makes it.
pub(crate) const BUFFERED_BYTES: u64 = 512 << 20;
/// What a piece costs beside its bytes.
const PIECE_BYTES: u64 = 256;
const NO_ROOM: &str =
    "this tenant's uploads hold too much memory on this node; send smaller chunks, or fewer at once";

const CHECKSUMS: [&str; 5] = [
    "x-amz-checksum-crc32",
    "x-amz-checksum-crc32c",
    "x-amz-checksum-crc64nvme",
    "x-amz-checksum-sha1",
    "x-amz-checksum-sha256",
];

/// Counts each piece against the tenant's share for as long as anything holds it.
pub(super) fn counted(body: Body, shares: Shares, tenant: TenantId, document: Document) -> s3s::Body {
    if body.is_end_stream() {
        return s3s::Body::empty();
    }
    let counted = body.into_data_stream().map(move |piece| {
        let piece = piece.map_err(std::io::Error::other)?;
        let share = shares.take(tenant, piece.len() as u64 + PIECE_BYTES);
        share
            .map(|share| leasehold_api::service::holding(piece, share))
            .ok_or_else(|| std::io::Error::other(NO_ROOM))
    });
    let counted = counted.inspect(move |piece| document.note(piece));
    s3s::Body::http_body_unsync(Body::from_stream(counted).boxed_unsync())
}

pub(super) struct Checked {
    /// `None` once it has ended.
    source: Option<BoxStream<'static, Result<Bytes, StdError>>>,
    /// What a fault of the source means.
    blame: fn(StdError) -> S3Error,
    length: u64,
    seen: u64,
    hasher: ChecksumHasher,
    /// The checksums that the sender has given, and those that it will give after the body.
    claimed: HeaderMap,
    trailers: Option<TrailingHeaders>,
    failure: Option<S3Error>,
}

impl Checked {
    pub fn sent<T>(request: &S3Request<T>, body: Option<StreamingBlob>) -> S3Result<Self> {
        let length = wire::header(&request.headers, "x-amz-decoded-content-length").map(str::parse);
        let length = length.map_or_else(|| wire::content_length(&request.headers), Result::ok);
        let length =
            length.ok_or_else(|| s3_error!(MissingContentLength, "An upload needs a Content-Length."))?;
        let trailer =
            wire::header(&request.headers, "x-amz-trailer").unwrap_or_default().to_ascii_lowercase();
        let is_wanted = |name| request.headers.contains_key(name) || trailer.trim() == name;
        let [crc32, crc32c, crc64nvme, sha1, sha256] = CHECKSUMS.map(is_wanted);
        let hasher = ChecksumHasher {
            crc32: crc32.then(Checksum::new),
            crc32c: crc32c.then(Checksum::new),
            crc64nvme: crc64nvme.then(Checksum::new),
            sha1: sha1.then(Checksum::new),
            sha256: sha256.then(Checksum::new),
        };
        let is_checked =
            |name: &str| CHECKSUMS.contains(&name) || name.ends_with("-algorithm") || name.ends_with("-type");
        let mut named = request.headers.keys().map(HeaderName::as_str).chain([trailer.trim()]);
        if let Some(name) = named.find(|name| name.starts_with("x-amz-checksum-") && !is_checked(name)) {
            return Err(s3_error!(NotImplemented, "The checksum {name} is not supported."));
        }
        let source = futures::stream::iter(body).flatten().boxed();
        let (claimed, trailers) = (request.headers.clone(), request.trailing_headers.clone());
        Ok(Self { hasher, claimed, trailers, ..Self::new(source, length, blame_sender) })
    }

    pub fn copied(source: BoxStream<'static, std::io::Result<Bytes>>, length: u64) -> Self {
        let blame = |error| s3_error!(InternalError, "The source could not be read: {error}");
        Self::new(source.map(|piece| Ok(piece?)).boxed(), length, blame)
    }

    fn new(
        source: BoxStream<'static, Result<Bytes, StdError>>,
        length: u64,
        blame: fn(StdError) -> S3Error,
    ) -> Self {
        let (hasher, claimed) = Default::default();
        Self { source: Some(source), blame, length, seen: 0, hasher, claimed, trailers: None, failure: None }
    }

    pub fn body(&mut self) -> r2::Body<'_> {
        r2::Body { length: Some(self.length), stream: self }
    }

    /// The outcome of storing it, with the checksums that held.
    pub fn finish<T>(self, stored: wire::Result<T>) -> S3Result<(T, HeaderMap)> {
        let stored = stored.map_err(|error| self.failure.unwrap_or_else(|| errors::of(error)))?;
        let given = |name| Some((HeaderName::from_static(name), self.claimed.get(name)?.clone()));
        Ok((stored, CHECKSUMS.into_iter().filter_map(given).collect()))
    }

    fn check_whole(&mut self) -> S3Result {
        if self.seen != self.length {
            return Err(s3_error!(
                IncompleteBody,
                "The body has {} of its {} bytes.",
                self.seen,
                self.length
            ));
        }
        self.claimed.extend(self.trailers.as_ref().and_then(TrailingHeaders::take).unwrap_or_default());
        let it = std::mem::take(&mut self.hasher).finalize();
        let sums = [
            it.checksum_crc32,
            it.checksum_crc32c,
            it.checksum_crc64nvme,
            it.checksum_sha1,
            it.checksum_sha256,
        ];
        for (name, sum) in CHECKSUMS.into_iter().zip(sums) {
            if self.claimed.get(name).map(HeaderValue::as_bytes) != sum.as_ref().map(String::as_bytes) {
                return Err(s3_error!(BadDigest, "The body does not match its {name}."));
            }
        }
        Ok(())
    }
}

pub(super) fn wrong_hash() -> S3Error {
    s3_error!(BadDigest, "The body does not match its x-amz-content-sha256.")
}

/// `s3s` keeps the types of these errors to itself.
fn blame_sender(error: StdError) -> S3Error {
    match error.to_string() {
        text if text.contains(NO_ROOM) => s3_error!(SlowDown, "{NO_ROOM}"),
        text if text.contains("Sha256Mismatch") => wrong_hash(),
        text if text.contains("SignatureMismatch") => {
            s3_error!(SignatureDoesNotMatch, "A chunk's signature is wrong.")
        }
        text => s3_error!(IncompleteBody, "The body was cut short or is malformed: {text}"),
    }
}

impl Stream for Checked {
    type Item = Result<Bytes, axum::Error>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        let Some(source) = &mut self.source else { return Poll::Ready(None) };
        let ended = match ready!(source.poll_next_unpin(context)) {
            Some(Ok(piece)) => {
                self.seen += piece.len() as u64;
                self.hasher.update(&piece);
                return Poll::Ready(Some(Ok(piece)));
            }
            Some(Err(error)) => Err((self.blame)(error)),
            None => self.check_whole(),
        };
        (self.source, self.failure) = (None, ended.err());
        Poll::Ready(self.failure.as_ref().map(|_| Err(axum::Error::new("the body was refused"))))
    }
}
