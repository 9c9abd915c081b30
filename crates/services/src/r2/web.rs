//! An object as plain HTTP, which the S3 API, public hosts and Wrangler's API all speak.

use std::{
    ops::Range,
    time::{Duration, SystemTime},
};

use axum::response::{IntoResponse, Response};
use http::{HeaderMap, HeaderValue, Method, StatusCode, header};

use super::{
    Fault, R2,
    head::{Condition, Head, HttpFields},
};
use crate::{
    table::{Content, Table},
    wire::{self, Result},
};

/// Each header that is kept, with its field's name in the binding.
const FIELDS: [(&str, &str); 5] = [
    ("content-type", "contentType"),
    ("content-language", "contentLanguage"),
    ("content-disposition", "contentDisposition"),
    ("content-encoding", "contentEncoding"),
    ("cache-control", "cacheControl"),
];
/// The end of the year 9999. Dates are written with four digits.
const LAST_MS: u64 = 253_402_300_799_000;

pub(super) fn system_time(ms: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_millis(ms.min(LAST_MS))
}

fn http_date(ms: u64) -> String {
    httpdate::fmt_http_date(system_time(ms))
}

pub(super) fn fields_of(headers: &HeaderMap) -> HttpFields {
    let text =
        FIELDS.iter().filter_map(|&(header, field)| Some((field.to_owned(), text_of(headers.get(header)?))));
    HttpFields {
        cache_expiry: wire::header(headers, "expires").and_then(wire::date_ms),
        text: text.collect(),
    }
}

/// Wrangler sends an accented letter as one byte of Latin-1, as any `fetch` does. Other clients send UTF-8.
fn text_of(value: &HeaderValue) -> String {
    let bytes = value.as_bytes();
    str::from_utf8(bytes).map_or_else(|_| bytes.iter().copied().map(char::from).collect(), str::to_owned)
}

/// A field that no header can hold is left out.
pub(super) fn headers_of(head: &Head) -> HeaderMap {
    let fields = &head.metadata.http_fields;
    let others = [
        ("etag", Some(format!("\"{}\"", head.etag))),
        ("last-modified", Some(http_date(head.uploaded))),
        ("expires", fields.cache_expiry.map(http_date)),
    ];
    let all =
        FIELDS.map(|(header, field)| (header, fields.text.get(field).cloned())).into_iter().chain(others);
    all.filter_map(|(name, text)| Some((header::HeaderName::from_static(name), text?.try_into().ok()?)))
        .collect()
}

impl R2 {
    /// Answers a `GET` or a `HEAD`, with its conditions and its range. `part` asks for one part of an upload.
    pub(super) async fn read(
        &self,
        table: &Table,
        key: &str,
        method: &Method,
        asked: &HeaderMap,
        part: Option<i32>,
    ) -> Result<(Head, Response)> {
        let (head, content) = self.get(table, key, method == Method::GET || part.is_some()).await?;
        let mut headers = headers_of(&head);
        if !Condition::unchanged(asked, "").holds(Some(&head)) {
            return Err(Fault::PreconditionFailed.into());
        }
        if !Condition::changed(asked, "").holds(Some(&head)) {
            return Ok((head, (StatusCode::NOT_MODIFIED, headers).into_response()));
        }
        let range = match part {
            Some(number) => {
                let (range, count) = range_of_part(&content, number)?;
                headers.insert("x-amz-mp-parts-count", count.into());
                Some(range).filter(|range| !range.is_empty())
            }
            None => range_asked(asked, &headers, head.size)?,
        };
        headers.insert(header::ACCEPT_RANGES, HeaderValue::from_static("bytes"));
        headers.entry(header::CONTENT_TYPE).or_insert(HeaderValue::from_static("application/octet-stream"));
        let mut status = StatusCode::OK;
        if let Some(Range { start, end }) = range {
            let text = format!("bytes {start}-{}/{}", end - 1, head.size);
            headers.insert(header::CONTENT_RANGE, text.try_into().expect("numbers are plain text"));
            status = StatusCode::PARTIAL_CONTENT;
        }
        let range = range.unwrap_or(0..head.size);
        let length = range.end - range.start;
        let response = match *method {
            Method::GET => wire::sized(length, self.download(table, key, &content, range)),
            _ => [(header::CONTENT_LENGTH, length)].into_response(),
        };
        Ok((head, (status, headers, response).into_response()))
    }
}

/// As HTTP allows, anything but one well-formed range means the whole object.
fn range_asked(asked: &HeaderMap, current: &HeaderMap, size: u64) -> Result<Option<Range<u64>>> {
    let is_current =
        |it| [header::ETAG, header::LAST_MODIFIED].iter().any(|name| current.get(name) == Some(it));
    let text = wire::header(asked, "range").filter(|_| asked.get(header::IF_RANGE).is_none_or(is_current));
    match text.and_then(wire::range_items).and_then(|item| wire::byte_range(item, size)) {
        Some(range) if range.is_empty() => Err(Fault::InvalidRange.into()),
        range => Ok(range),
    }
}

/// With the number of parts.
fn range_of_part(content: &Content, number: i32) -> Result<(Range<u64>, usize)> {
    let sizes = match content {
        Content::Stored(parts) => parts.iter().map(|files| files.size).collect(),
        Content::Inline(_) => vec![content.size()],
    };
    let index = usize::try_from(i64::from(number) - 1).ok().filter(|index| *index < sizes.len());
    let index = index.ok_or(Fault::InvalidPart)?;
    let start = sizes[..index].iter().sum();
    Ok((start..start + sizes[index], sizes.len()))
}
