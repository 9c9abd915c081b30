//! The options of `fetch` that steer Cloudflare's CDN. There is none here, so their author is told.

use std::{
    collections::HashMap,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use http::HeaderValue;
use serde_json::Value;

const NO_CACHE: &str = "`fetch` has no cache here; use the Cache API";
const UNCHANGED: &str = "the response is passed on unchanged";
const OPTIONS: [(&str, &str); 16] = [
    ("cacheControl", NO_CACHE),
    ("cacheEverything", NO_CACHE),
    ("cacheKey", NO_CACHE),
    ("cacheReserveEligible", NO_CACHE),
    ("cacheTags", NO_CACHE),
    ("cacheTtl", NO_CACHE),
    ("cacheTtlByStatus", NO_CACHE),
    ("vary", NO_CACHE),
    (
        "resolveOverride",
        "the request goes to its URL's host, or to the origin that the operator set for that",
    ),
    ("apps", UNCHANGED),
    ("image", UNCHANGED),
    ("minify", UNCHANGED),
    ("mirage", UNCHANGED),
    ("polish", UNCHANGED),
    ("scrapeShield", UNCHANGED),
    ("webp", UNCHANGED),
];
/// Often enough for a `wrangler tail` that starts later to hear of it.
const REPEAT_MS: u64 = 10_000;

/// When one process was last told of each option.
#[derive(Default)]
pub(super) struct IgnoredOptions([AtomicU64; OPTIONS.len()]);

impl IgnoredOptions {
    /// What to say about a request's `cf`. An option that only turns something off has its way.
    pub fn warnings(&self, cf: &HeaderValue, now_ms: u64) -> Vec<String> {
        let cf: HashMap<String, Value> = serde_json::from_slice(cf.as_bytes()).unwrap_or_default();
        let is_on = |value: &Value| {
            !value.is_null() && *value != false && *value != "off" && value.as_f64().is_none_or(|n| n > 0.0)
        };
        let is_due = |told: &AtomicU64| {
            told.fetch_update(Relaxed, Relaxed, |at| (at.abs_diff(now_ms) >= REPEAT_MS).then_some(now_ms))
                .is_ok()
        };
        (OPTIONS.iter().zip(&self.0))
            .filter(|((name, _), told)| cf.get(*name).is_some_and(is_on) && is_due(told))
            .map(|((name, instead), _)| format!("cf.{name} has no effect: {instead}."))
            .collect()
    }
}
