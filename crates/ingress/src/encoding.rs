//! A client gets no content coding that it didn't ask for, and gets text in [`gzip`] if it accepts that.
//!
//! workerd encodes a body as its `Content-Encoding` says, whoever it is for, and code that passes
//! an origin's answer on keeps that header. On Cloudflare the edge then decodes it where need be.

use std::io;

use async_compression::{
    tokio::bufread::{BrotliDecoder, GzipDecoder, ZlibDecoder, ZstdDecoder},
    zstd::DParameter,
};
use axum::body::{Body, HttpBody};
use futures::{TryFutureExt, TryStreamExt};
use http::{
    HeaderMap, HeaderName, HeaderValue, Response, StatusCode,
    header::{ACCEPT_ENCODING, ACCEPT_RANGES, CACHE_CONTROL, CONTENT_ENCODING, CONTENT_LENGTH, ETAG, VARY},
};
use leasehold_model::TenantId;
use tokio::io::{AsyncBufRead, AsyncBufReadExt, AsyncRead};
use tokio_util::io::{ReaderStream, StreamReader};

use crate::gzip;

const CHUNK_BYTES: usize = 32 << 10;
/// 8 MiB, the most that HTTP allows. It bounds what one body can make the node allocate.
const ZSTD_WINDOW_LOG: u32 = 23;

#[derive(Clone, Copy, PartialEq)]
enum Coding {
    Gzip,
    Brotli,
    Deflate,
    Zstd,
}

impl Coding {
    const NAMES: [(&str, Self); 4] =
        [("gzip", Self::Gzip), ("br", Self::Brotli), ("deflate", Self::Deflate), ("zstd", Self::Zstd)];

    fn named(name: &str) -> Option<Self> {
        Self::NAMES.iter().find(|(known, _)| known.eq_ignore_ascii_case(name.trim())).map(|(_, it)| *it)
    }

    fn decode(self, body: Body) -> Body {
        let mut encoded = StreamReader::new(body.into_data_stream().map_err(io::Error::other));
        // workerd sends no bytes for an empty body, whatever its coding, and to a decoder that is a cut stream.
        let decoded = async move {
            let is_empty = encoded.fill_buf().await.map_err(axum::Error::new)?.is_empty();
            Ok::<_, axum::Error>(
                if is_empty { Body::empty() } else { self.decoder(encoded) }.into_data_stream(),
            )
        };
        Body::from_stream(decoded.try_flatten_stream())
    }

    fn decoder(self, encoded: impl AsyncBufRead + Send + 'static) -> Body {
        match self {
            Self::Gzip => {
                let mut decoder = GzipDecoder::new(encoded);
                decoder.multiple_members(true);
                streamed(decoder)
            }
            Self::Brotli => streamed(BrotliDecoder::new(encoded)),
            Self::Deflate => streamed(ZlibDecoder::new(encoded)),
            Self::Zstd => {
                let mut decoder =
                    ZstdDecoder::with_params(encoded, &[DParameter::window_log_max(ZSTD_WINDOW_LOG)]);
                decoder.multiple_members(true);
                streamed(decoder)
            }
        }
    }
}

fn streamed(reader: impl AsyncRead + Send + 'static) -> Body {
    Body::from_stream(ReaderStream::with_capacity(reader, CHUNK_BYTES))
}

/// A request's `Accept-Encoding`. As on Cloudflare, a client that sends none gets no coding.
pub(crate) struct Accepted(Vec<HeaderValue>);

impl Accepted {
    pub fn by(request: &HeaderMap) -> Self {
        Self(request.get_all(ACCEPT_ENCODING).iter().cloned().collect())
    }

    fn includes(&self, coding: Coding) -> bool {
        let mut by_wildcard = false;
        for item in items(&self.0) {
            let (name, weight) = item.split_once(';').unwrap_or((item, ""));
            let weight = weight.split_once('=').and_then(|(_, weight)| weight.trim().parse::<f32>().ok());
            if Coding::named(name) == Some(coding) {
                return weight != Some(0.0);
            }
            by_wildcard |= name.trim() == "*" && weight != Some(0.0);
        }
        by_wildcard
    }

    pub fn apply(&self, response: &mut Response<Body>) {
        let mut codings = items(response.headers().get_all(CONTENT_ENCODING));
        let (Some(coding), None) = (codings.next().and_then(Coding::named), codings.next()) else { return };
        drop(codings);
        // A range of encoded bytes can't be decoded.
        if response.status() == StatusCode::PARTIAL_CONTENT
            || has(response.headers(), CACHE_CONTROL, "no-transform")
            || self.includes(coding)
        {
            return;
        }
        mark_as_recoded(response.headers_mut());
        if !response.body().is_end_stream() {
            *response.body_mut() = coding.decode(std::mem::take(response.body_mut()));
        }
    }

    pub fn compress(&self, response: &mut Response<Body>, tenant: Option<TenantId>) {
        if !self.0.is_empty()
            && gzip::is_worthwhile(response)
            && self.includes(Coding::Gzip)
            && !response.headers().contains_key(CONTENT_ENCODING)
            && !has(response.headers(), CACHE_CONTROL, "no-transform")
        {
            mark_as_recoded(response.headers_mut());
            response.headers_mut().insert(CONTENT_ENCODING, HeaderValue::from_static("gzip"));
            gzip::compress(response, tenant);
        }
    }
}

fn has(headers: &HeaderMap, name: HeaderName, item: &str) -> bool {
    items(headers.get_all(name)).any(|it| it.eq_ignore_ascii_case(item))
}

/// Takes away what was true only of the bytes as they were.
fn mark_as_recoded(headers: &mut HeaderMap) {
    if !has(headers, VARY, "accept-encoding") {
        headers.append(VARY, HeaderValue::from_static("Accept-Encoding"));
    }
    for name in [CONTENT_ENCODING, CONTENT_LENGTH, ACCEPT_RANGES] {
        headers.remove(name);
    }
    if let Some(strong) = headers.get_mut(ETAG).filter(|tag| tag.as_bytes().starts_with(b"\"")) {
        *strong = HeaderValue::from_bytes(&[b"W/", strong.as_bytes()].concat()).expect("it was valid");
    }
}

fn items<'a>(lines: impl IntoIterator<Item = &'a HeaderValue>) -> impl Iterator<Item = &'a str> {
    lines.into_iter().flat_map(|line| line.to_str().unwrap_or_default().split(',')).map(str::trim)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weights_and_wildcards_count() {
        for (header, gzip) in [
            ("br,GZIP", true),
            ("gzip;q=0.001", true),
            ("*", true),
            ("", false),
            ("br, identity", false),
            ("*, gzip; q=0.0", false),
            ("*;q=0", false),
        ] {
            assert_eq!(
                Accepted(vec![HeaderValue::from_static(header)]).includes(Coding::Gzip),
                gzip,
                "{header}"
            );
        }
    }
}
