//! An R2 object's description, and the conditions and ranges that a request puts on it. The field
//! names are those of workerd's binding, and they are stored as they are.

use std::{collections::BTreeMap, ops::Range};

use bytes::Bytes;
use http::HeaderMap;
use leasehold_native::cbor;
use serde::{Deserialize, Deserializer, Serialize};

use super::Fault;
use crate::wire;

pub(super) const STANDARD: &str = "Standard";
pub(super) const INFREQUENT: &str = "InfrequentAccess";
const METADATA_BYTES: usize = 8192;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct Head {
    pub version: String,
    pub size: u64,
    pub etag: String,
    /// Milliseconds since 1970.
    pub uploaded: u64,
    /// The same by the latest clock, if clocks disagreed then and the bucket had lifecycle rules. Its age counts from this.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uploaded_at_latest: Option<u64>,
    /// In hexadecimal, by the algorithm's number.
    pub checksums: BTreeMap<String, String>,
    #[serde(flatten)]
    pub metadata: Metadata,
}

impl Head {
    pub fn encode(&self) -> Bytes {
        cbor::encode(self).into()
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, Fault> {
        cbor::decode(bytes).map_err(|_| Fault::Internal)
    }
}

/// What the writer chooses.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub(super) struct Metadata {
    pub http_fields: HttpFields,
    pub custom_fields: Vec<Field>,
    pub storage_class: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct Field {
    pub k: String,
    pub v: String,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct HttpFields {
    #[serde(default, deserialize_with = "number", skip_serializing_if = "Option::is_none")]
    pub cache_expiry: Option<u64>,
    /// `contentType` and its like.
    #[serde(flatten)]
    pub text: BTreeMap<String, String>,
}

impl Metadata {
    /// Applies defaults and limits.
    pub fn accept(mut self) -> Result<Self, Fault> {
        // R2 counts a string as JavaScript holds it: a byte a character if all are Latin-1, else two.
        let held =
            |text: &str| text.encode_utf16().count() * if text.chars().all(|c| c <= 'ÿ') { 1 } else { 2 };
        self.http_fields.text.retain(|_, value| !value.is_empty());
        let custom: usize = self.custom_fields.iter().map(|field| held(&field.k) + held(&field.v)).sum();
        let http: usize = self.http_fields.text.iter().map(|(name, value)| name.len() + value.len()).sum();
        if custom.max(http).max(self.custom_fields.len()) > METADATA_BYTES {
            return Err(Fault::MetadataTooLarge);
        }
        match self.storage_class.as_str() {
            "" => self.storage_class = STANDARD.to_owned(),
            STANDARD | INFREQUENT => {}
            _ => return Err(Fault::InvalidStorageClass),
        }
        Ok(self)
    }
}

/// workerd writes 64-bit numbers as strings, and all ones for "not given".
fn number<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Option<u64>, D::Error> {
    #[derive(Deserialize)]
    #[serde(untagged)]
    enum Number {
        Plain(u64),
        Text(String),
    }
    let number = match Number::deserialize(deserializer)? {
        Number::Plain(number) => number,
        Number::Text(text) => text.parse().map_err(serde::de::Error::custom)?,
    };
    Ok(Some(number).filter(|number| *number != u64::MAX))
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(rename_all = "camelCase", default)]
pub(super) struct Condition {
    etag_matches: Vec<Etag>,
    etag_does_not_match: Vec<Etag>,
    #[serde(deserialize_with = "number", skip_serializing_if = "Option::is_none")]
    uploaded_before: Option<u64>,
    #[serde(deserialize_with = "number", skip_serializing_if = "Option::is_none")]
    uploaded_after: Option<u64>,
    seconds_granularity: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "type", rename_all = "lowercase")]
enum Etag {
    Strong { value: String },
    Weak { value: String },
    Wildcard {},
}

fn etags_in(headers: &HeaderMap, name: &str) -> Vec<Etag> {
    let items = headers.get_all(name).iter().flat_map(|line| line.as_bytes().split(|byte| *byte == b','));
    let etag = |item| match String::from_utf8_lossy(item).trim() {
        "" => None,
        "*" => Some(Etag::Wildcard {}),
        text => Some(match text.strip_prefix("W/") {
            Some(text) => Etag::Weak { value: text.trim_matches('"').into() },
            None => Etag::Strong { value: text.trim_matches('"').into() },
        }),
    };
    items.filter_map(etag).collect()
}

impl Condition {
    /// What `If-Match` and `If-Unmodified-Since` ask, under names that start with `prefix`.
    pub fn unchanged(headers: &HeaderMap, prefix: &str) -> Self {
        let date_ms = wire::header(headers, &format!("{prefix}if-unmodified-since")).and_then(wire::date_ms);
        let etag_matches = etags_in(headers, &format!("{prefix}if-match"));
        // HTTP takes in the second that it names.
        Self {
            etag_matches,
            uploaded_before: date_ms.map(|ms| ms + 1000),
            seconds_granularity: true,
            ..Self::default()
        }
    }

    /// The same for `If-None-Match` and `If-Modified-Since`.
    pub fn changed(headers: &HeaderMap, prefix: &str) -> Self {
        let uploaded_after =
            wire::header(headers, &format!("{prefix}if-modified-since")).and_then(wire::date_ms);
        let etag_does_not_match = etags_in(headers, &format!("{prefix}if-none-match"));
        Self { etag_does_not_match, uploaded_after, seconds_granularity: true, ..Self::default() }
    }

    /// HTTP has no `If-Modified-Since` for a write.
    pub fn of_write(headers: &HeaderMap) -> Option<Self> {
        let has_any =
            ["if-match", "if-none-match", "if-unmodified-since"].iter().any(|it| headers.contains_key(*it));
        has_any.then(|| Self {
            etag_does_not_match: etags_in(headers, "if-none-match"),
            ..Self::unchanged(headers, "")
        })
    }

    /// As in HTTP, a condition on the etag overrides its counterpart on the date.
    pub fn holds(&self, head: Option<&Head>) -> bool {
        let Some(head) = head else {
            return self.etag_matches.is_empty() && self.uploaded_after.is_none();
        };
        let names_it = |etags: &[Etag], weak_counts: bool| {
            etags.iter().any(|etag| match etag {
                Etag::Strong { value } => *value == head.etag,
                Etag::Weak { value } => weak_counts && *value == head.etag,
                Etag::Wildcard {} => true,
            })
        };
        let unit = if self.seconds_granularity { 1000 } else { 1 };
        let unchanged = match self.etag_matches.as_slice() {
            [] => self.uploaded_before.is_none_or(|before| head.uploaded / unit < before / unit),
            etags => names_it(etags, false),
        };
        let changed = match self.etag_does_not_match.as_slice() {
            [] => self.uploaded_after.is_none_or(|after| head.uploaded / unit > after / unit),
            etags => !names_it(etags, true),
        };
        unchanged && changed
    }
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(default)]
pub(super) struct Span {
    #[serde(deserialize_with = "number")]
    offset: Option<u64>,
    #[serde(deserialize_with = "number")]
    length: Option<u64>,
    #[serde(deserialize_with = "number")]
    suffix: Option<u64>,
}

impl Span {
    pub fn within(self, size: u64) -> Result<Range<u64>, Fault> {
        let start = self.suffix.map_or(self.offset.unwrap_or(0), |suffix| size.saturating_sub(suffix));
        if start > size || self.suffix.or(self.length) == Some(0) {
            return Err(Fault::InvalidRange);
        }
        Ok(start..self.length.map_or(size, |length| size.min(start.saturating_add(length))))
    }
}

/// A `Range` header that is not one satisfiable range means the whole object.
pub(super) fn range_of_header(header: &str, size: u64) -> Range<u64> {
    let range = wire::range_items(header).and_then(|item| wire::byte_range(item, size));
    range.filter(|range| !range.is_empty()).unwrap_or(0..size)
}
