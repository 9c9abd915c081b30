//! KV's limits. The wording of refusals is Cloudflare's, since tenants' code matches on it.

use std::time::Duration;

use bytes::Bytes;
use http::StatusCode;
use serde::Deserialize;
use serde_json::value::RawValue;

use crate::wire::{Error, Result};

pub(super) const VALUE_BYTES: u64 = 25 << 20;
const KEY_BYTES: usize = 512;
const METADATA_BYTES: usize = 1024;
const LIST_KEYS: usize = 1000;
const BULK_KEYS: usize = 100;
const LEAST_TTL_SECONDS: i64 = 60;
const LEAST_CACHE_TTL_SECONDS: u32 = 30;

/// Everything about a write but its value.
#[derive(Default)]
pub(super) struct Put<'a> {
    pub key: &'a str,
    /// JSON.
    pub metadata: Option<&'a [u8]>,
    pub expiration: Option<&'a str>,
    pub expiration_ttl: Option<&'a str>,
    pub length: Option<u64>,
}

impl Put<'_> {
    /// The entry's head and expiry. A TTL counts from `latest_ms`.
    pub fn check(&self, now_ms: u64, latest_ms: u64) -> Result<(Bytes, Option<u64>)> {
        check_key(self.key)?;
        if let Some(length) = self.length.filter(|length| *length > VALUE_BYTES) {
            return Err(value_too_large(length));
        }
        let from = if self.expiration_ttl.is_some() { latest_ms.div_ceil(1000) } else { now_ms / 1000 };
        let expires_ms = self.expiration_seconds(from as i64)?.map(|seconds| seconds as u64 * 1000);
        let head = self.metadata.unwrap_or_default();
        if head.len() > METADATA_BYTES {
            let length = head.len();
            return Err(Error::too_large(format!(
                "Metadata length of {length} exceeds limit of {METADATA_BYTES}."
            )));
        }
        if !head.is_empty() && metadata(head).is_none() {
            return Err(Error::bad("Metadata must be valid JSON."));
        }
        Ok((Bytes::copy_from_slice(head), expires_ms))
    }

    fn expiration_seconds(&self, now: i64) -> Result<Option<i64>> {
        let number = |text: &str| text.parse::<u32>().map_or(0, i64::from);
        let (name, text, advice) = match (self.expiration_ttl, self.expiration) {
            (None, None) => return Ok(None),
            (Some(text), _) => match number(text) {
                ttl @ LEAST_TTL_SECONDS.. => return Ok(Some(now + ttl)),
                1.. => ("expiration_ttl", text, "Expiration TTL must be at least 60."),
                _ => ("expiration_ttl", text, "Please specify integer greater than 0."),
            },
            (None, Some(text)) => match number(text) - now {
                ttl @ LEAST_TTL_SECONDS.. => return Ok(Some(now + ttl)),
                1.. => ("expiration", text, "Expiration times must be at least 60 seconds in the future."),
                _ => (
                    "expiration",
                    text,
                    "Please specify integer greater than the current number of seconds since the UNIX epoch.",
                ),
            },
        };
        Err(Error::bad(format!("Invalid {name} of {text}. {advice}")))
    }
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub(super) struct BulkGet {
    pub keys: Vec<String>,
    #[serde(default)]
    pub with_metadata: bool,
    r#type: Option<String>,
    cache_ttl: Option<String>,
}

impl BulkGet {
    /// How stale the values may be.
    pub fn check(&self) -> Result<Duration> {
        if let Some(other) = self.r#type.as_deref().filter(|name| !matches!(*name, "text" | "json")) {
            return Err(Error::bad(format!(r#""{other}" is not a valid type. Use "json" or "text""#)));
        }
        match self.keys.len() {
            0 => return Err(Error::bad("You must request a minimum of 1 key")),
            1..=BULK_KEYS => self.keys.iter().try_for_each(|key| check_key(key))?,
            _ => return Err(Error::bad(format!("You can request a maximum of {BULK_KEYS} keys"))),
        }
        cache_ttl(self.cache_ttl.as_deref())
    }

    pub fn wants_json(&self) -> bool {
        self.r#type.as_deref() == Some("json")
    }
}

pub(super) fn metadata(head: &[u8]) -> Option<&RawValue> {
    serde_json::from_slice(head).ok()
}

pub(super) fn value_too_large(length: u64) -> Error {
    Error::too_large(format!("Value length of {length} exceeds limit of {VALUE_BYTES}."))
}

pub(super) fn cache_ttl(text: Option<&str>) -> Result<Duration> {
    let Some(text) = text else { return Ok(Duration::from_secs(60)) };
    let seconds = text.parse::<u32>().ok().filter(|seconds| *seconds >= LEAST_CACHE_TTL_SECONDS);
    seconds.map(|seconds| Duration::from_secs(seconds.into())).ok_or_else(|| {
        Error::bad(format!(
            "Invalid cache_ttl of {text}. Cache TTL must be at least {LEAST_CACHE_TTL_SECONDS}."
        ))
    })
}

pub(super) fn list_limit(name: &str, text: Option<&str>) -> Result<usize> {
    let Some(text) = text else { return Ok(LIST_KEYS) };
    let advice = match text.parse() {
        Ok(limit @ 1..=LIST_KEYS) => return Ok(limit),
        Ok(0) | Err(_) => "greater than 0",
        Ok(_) => "less than 1000",
    };
    Err(Error::bad(format!("Invalid {name} of {text}. Please specify an integer {advice}.")))
}

pub(super) fn check_key(key: &str) -> Result<()> {
    match key {
        "" => Err(Error::bad("Key names must not be empty")),
        "." | ".." => Err(Error::bad(format!(r#"Illegal key name "{key}". Please use a different name."#))),
        _ => check_length(key),
    }
}

pub(super) fn check_length(key: &str) -> Result<()> {
    if key.len() > KEY_BYTES {
        let message =
            format!("UTF-8 encoded length of {} exceeds key length limit of {KEY_BYTES}.", key.len());
        return Err(Error::new(StatusCode::URI_TOO_LONG, message));
    }
    Ok(())
}
