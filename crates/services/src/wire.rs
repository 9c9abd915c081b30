//! Pieces of HTTP that every service's protocol uses.

use std::borrow::Cow;

use axum::{
    Json,
    body::{Body, BodyDataStream},
    response::{IntoResponse, Response},
};
use bytes::{Bytes, BytesMut};
use futures::{Stream, StreamExt, TryStreamExt};
use http::{HeaderMap, StatusCode, Uri};
use hyper::ext::ReasonPhrase;
use leasehold_api::ApiError;
pub(crate) use leasehold_api::service::keeping;
use leasehold_model::Share;
use leasehold_model::json::from_javascript;
use leasehold_native::Failure;
use serde::{Serialize, de::DeserializeOwned};
use serde_json::json;

use crate::{
    parts::WriteError,
    table::{Refusal, UploadError},
};

/// A request that was not served. Each protocol has its own way of saying so.
#[derive(Debug)]
pub(crate) struct Error {
    pub status: StatusCode,
    /// Cloudflare's number for it.
    pub code: u32,
    pub message: String,
}

pub(crate) type Result<T> = std::result::Result<T, Error>;

impl Error {
    pub fn new(status: StatusCode, message: impl ToString) -> Self {
        Self { status, code: 10001, message: message.to_string() }
    }

    pub fn bad(message: impl ToString) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn too_large(message: impl ToString) -> Self {
        Self::new(StatusCode::PAYLOAD_TOO_LARGE, message)
    }

    pub fn no_route() -> Self {
        Self::new(StatusCode::NOT_FOUND, "No route for that URI").code(7000)
    }

    pub fn code(self, code: u32) -> Self {
        Self { code, ..self }
    }

    /// The form in which KV and queue bindings expect an error: as the status line's text.
    pub fn in_status_line(&self) -> Response {
        let mut response = self.status.into_response();
        if let Ok(reason) = ReasonPhrase::try_from(self.message.replace(char::is_control, " ")) {
            response.extensions_mut().insert(reason);
        }
        response
    }

    /// The form of Cloudflare's API.
    pub fn in_envelope(&self) -> Response {
        let errors = [json!({"code": self.code, "message": self.message})];
        let envelope = json!({"success": false, "errors": errors, "messages": [], "result": null});
        (self.status, Json(envelope)).into_response()
    }
}

impl From<Failure> for Error {
    fn from(failure: Failure) -> Self {
        let status = match failure {
            Failure::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            Failure::Unavailable | Failure::OutcomeUnknown => StatusCode::SERVICE_UNAVAILABLE,
            Failure::Corrupt(_) => StatusCode::INTERNAL_SERVER_ERROR,
        };
        Self::new(status, failure)
    }
}

impl From<ApiError> for Error {
    fn from(ApiError { status, code, message }: ApiError) -> Self {
        Self { status, code, message }
    }
}

impl From<Refusal> for Error {
    fn from(refusal: Refusal) -> Self {
        match refusal {
            Refusal::Full | Refusal::OverQuota => Self::new(StatusCode::INSUFFICIENT_STORAGE, refusal),
            Refusal::Lapsed | Refusal::Closed { .. } => Self::new(StatusCode::SERVICE_UNAVAILABLE, refusal),
            Refusal::Overtaken => Self::new(StatusCode::CONFLICT, refusal),
            // Not 404, which a binding would take for a missing key.
            Refusal::Deleted => Self::bad(refusal).code(10006),
        }
    }
}

impl<R: Into<Error> + std::error::Error> From<WriteError<R>> for Error {
    fn from(error: WriteError<R>) -> Self {
        let message = error.to_string();
        match error {
            WriteError::Refused(refusal) => refusal.into(),
            WriteError::Failed(failure) => failure.into(),
            WriteError::Partly(_, cause) => Self { message, ..Self::from(*cause) },
        }
    }
}

impl From<UploadError> for Error {
    fn from(error: UploadError) -> Self {
        match error {
            UploadError::TooLarge(_) => Self::too_large(error),
            UploadError::OverQuota => Refusal::OverQuota.into(),
            UploadError::Cut => Self::bad(error),
            UploadError::Store => Self::new(StatusCode::SERVICE_UNAVAILABLE, error),
            UploadError::Failed(failure) => failure.into(),
        }
    }
}

/// A successful answer of Cloudflare's API.
pub(crate) fn envelope(result: impl Serialize) -> Response {
    paged_envelope(result, ())
}

pub(crate) fn paged_envelope(result: impl Serialize, result_info: impl Serialize) -> Response {
    #[derive(Serialize)]
    struct Envelope<R, I> {
        success: bool,
        errors: [(); 0],
        messages: [(); 0],
        result: R,
        result_info: I,
    }
    Json(Envelope { success: true, errors: [], messages: [], result, result_info }).into_response()
}

pub(crate) fn header<'a>(headers: &'a HeaderMap, name: &str) -> Option<&'a str> {
    str::from_utf8(headers.get(name)?.as_bytes()).ok()
}

pub(crate) fn content_length(headers: &HeaderMap) -> Option<u64> {
    header(headers, "content-length")?.parse().ok()
}

pub(crate) fn param<'a>(uri: &'a Uri, name: &str) -> Option<Cow<'a, str>> {
    form_urlencoded::parse(uri.query()?.as_bytes()).find(|(key, _)| key == name).map(|(_, value)| value)
}

pub(crate) fn decode_key(encoded: &str) -> Result<Cow<'_, str>> {
    percent_encoding::percent_decode_str(encoded)
        .decode_utf8()
        .map_err(|_| Error::bad("Invalid key encoding"))
}

/// A request's body, from which the front can be taken and the rest streamed.
pub(crate) struct Incoming {
    front: Bytes,
    rest: futures::stream::Fuse<BodyDataStream>,
}

impl Incoming {
    pub fn new(body: Body) -> Self {
        Self { front: Bytes::new(), rest: body.into_data_stream().fuse() }
    }

    /// Takes `count` bytes, or all that is left if that is fewer.
    pub async fn take_bytes(&mut self, count: usize) -> Result<Bytes> {
        let mut taken = BytesMut::new();
        while taken.len() < count {
            let Some(piece) = self.next().await else { break };
            self.front = piece.map_err(|_| UploadError::Cut)?;
            taken.extend_from_slice(&self.front.split_to(self.front.len().min(count - taken.len())));
        }
        Ok(taken.freeze())
    }

    pub async fn read_all(&mut self, limit: usize) -> Result<Bytes> {
        let bytes = self.take_bytes(limit + 1).await?;
        check_length(bytes.len(), limit).map(|()| bytes)
    }

    pub async fn json<T: DeserializeOwned>(&mut self, limit: usize) -> Result<T> {
        read_json(&self.read_all(limit).await?)
    }

    /// The same, within a share of memory that `take` gives for a number of bytes.
    pub async fn weighed_json<T: DeserializeOwned>(
        &mut self,
        limit: usize,
        take: impl Fn(u64) -> Result<Share>,
    ) -> Result<(T, Share)> {
        let (mut text, mut reading) = (Vec::new(), Vec::new());
        while let Some(piece) = self.try_next().await.map_err(|_| UploadError::Cut)? {
            reading.push(take(piece.len() as u64)?);
            text.extend_from_slice(&piece);
            check_length(text.len(), limit)?;
        }
        drop(reading);
        let share = take(weight(&text))?;
        Ok((read_json(&text)?, share))
    }

    /// workerd sends a whole body before it reads the answer, so even a refusal must take it all.
    pub async fn drain(mut self) {
        while let Some(Ok(_)) = self.next().await {}
    }
}

fn check_length(length: usize, limit: usize) -> Result<()> {
    let refusal = || Error::too_large(format!("The request exceeds the limit of {limit} bytes."));
    (length <= limit).then_some(()).ok_or_else(refusal)
}

pub(crate) fn read_json<T: DeserializeOwned>(text: &[u8]) -> Result<T> {
    from_javascript(text).map_err(|error| Error::bad(format!("Invalid JSON: {error}")))
}

/// About what JSON takes once it has been read. A small object takes a hundred times its text.
pub(crate) fn weight(json: &[u8]) -> u64 {
    let (mut is_in_string, mut is_escaped) = (false, false);
    let of_byte = |byte: &u8| {
        is_in_string ^= *byte == b'"' && !is_escaped;
        is_escaped = *byte == b'\\' && !is_escaped;
        match byte {
            b'{' if !is_in_string => 640,
            b'[' | b',' if !is_in_string => 128,
            _ => 2,
        }
    };
    json.iter().map(of_byte).sum()
}

impl Stream for Incoming {
    type Item = std::result::Result<Bytes, axum::Error>;

    fn poll_next(
        mut self: std::pin::Pin<&mut Self>,
        context: &mut std::task::Context<'_>,
    ) -> std::task::Poll<Option<Self::Item>> {
        if self.front.is_empty() {
            return self.rest.poll_next_unpin(context);
        }
        std::task::Poll::Ready(Some(Ok(std::mem::take(&mut self.front))))
    }
}

/// A body whose length is known ahead, so that a reader can tell when it is cut short.
pub(crate) fn sized(
    length: u64,
    pieces: impl Stream<Item = std::io::Result<Bytes>> + Send + 'static,
) -> Response {
    ([(http::header::CONTENT_LENGTH, length)], Body::from_stream(pieces)).into_response()
}

/// What one item of a `Range` header asks of `size` bytes. `None` if it is malformed, and empty
/// if it is past the end.
pub(crate) fn byte_range(item: &str, size: u64) -> Option<std::ops::Range<u64>> {
    let (first, last) = item.split_once('-')?;
    match (first.trim(), last.trim()) {
        ("", suffix) => Some(size.saturating_sub(suffix.parse().ok()?)..size),
        (first, "") => Some(size.min(first.parse().ok()?)..size),
        (first, last) => {
            let (first, last): (u64, u64) = (first.parse().ok()?, last.parse().ok()?);
            (first <= last).then(|| first.min(size)..last.saturating_add(1).min(size))
        }
    }
}

/// The items of a `Range` header, if it counts in bytes.
pub(crate) fn range_items(header: &str) -> Option<&str> {
    header
        .split_once('=')
        .filter(|(unit, _)| unit.trim().eq_ignore_ascii_case("bytes"))
        .map(|(_, items)| items)
}

/// An HTTP date in milliseconds since 1970.
pub(crate) fn date_ms(text: &str) -> Option<u64> {
    Some(httpdate::parse_http_date(text).ok()?.duration_since(std::time::UNIX_EPOCH).ok()?.as_millis() as u64)
}
