//! What a shared HTTP cache may keep and for how long (RFC 9111), and when a match is "not modified".

use std::ops::Range;

use http::{HeaderMap, HeaderName, StatusCode};
use sha2::{Digest, Sha256};

use crate::wire::{byte_range, date_ms, header, range_items};

const KEPT_STATUSES: [u16; 14] = [200, 203, 204, 300, 301, 302, 303, 307, 308, 404, 405, 410, 414, 501];

/// It outranks `CDN-Cache-Control`, which outranks `Cache-Control` and `Expires` (RFC 9213), and is not passed on.
pub(super) const OURS_ALONE: &str = "cloudflare-cdn-cache-control";
/// A header for CDNs that has none of these is passed over, as when it is empty.
const DECIDING: [&str; 7] =
    ["max-age", "s-maxage", "public", "private", "no-store", "no-cache", "must-revalidate"];

pub(super) struct Directives(Vec<(String, String)>);

impl Directives {
    fn of(headers: &HeaderMap, name: &str) -> Self {
        let values = headers.get_all(name).into_iter().map(|value| String::from_utf8_lossy(value.as_bytes()));
        let text = Vec::from_iter(values).join(",");
        let mut is_quoted = false;
        let is_separator = |letter| {
            is_quoted ^= letter == '"';
            !is_quoted && matches!(letter, ',' | ';')
        };
        // With a quote left open, a directive that follows it must still count.
        let parts = if text.matches('"').count() % 2 == 0 {
            Vec::from_iter(text.split(is_separator))
        } else {
            vec!["no-store"]
        };
        let directives = parts.into_iter().map(|directive| {
            let (name, value) = directive.split_once('=').unwrap_or((directive, ""));
            (name.trim().to_ascii_lowercase(), value.trim().trim_matches('"').to_ascii_lowercase())
        });
        Self(directives.collect())
    }

    /// Those of the header that outranks the others, and whether that is one for CDNs.
    pub fn deciding(response: &HeaderMap) -> (Self, bool) {
        let mut for_cdns = [OURS_ALONE, "cdn-cache-control"].into_iter().map(|name| Self::of(response, name));
        let found = for_cdns.find(|directives| directives.has_any(&DECIDING));
        found.map_or_else(|| (Self::of(response, "cache-control"), false), |found| (found, true))
    }

    /// The headers that a list names. `None` if it has anything else, or `*`.
    pub fn names_in(headers: &HeaderMap, list: &str) -> Option<Vec<String>> {
        let lines =
            headers.get_all(list).into_iter().flat_map(|line| line.as_bytes().split(|it| *it == b','));
        let name = |item| HeaderName::from_bytes(item).ok().filter(|it| it != "*").map(|it| it.to_string());
        lines.map(<[u8]>::trim_ascii).filter(|item| !item.is_empty()).map(name).collect()
    }

    pub fn all(&self, name: &str) -> impl Iterator<Item = &str> {
        self.0.iter().filter(move |(found, _)| found == name).map(|(_, value)| value.as_str())
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.all(name).next()
    }

    pub fn has_any(&self, names: &[&str]) -> bool {
        names.iter().any(|name| self.get(name).is_some())
    }
}

/// How long a response stays fresh, in milliseconds, or `None` if it mustn't be kept. A cookie
/// that the response marks as private is taken out of it.
pub(super) fn lifetime_ms(
    request: &HeaderMap,
    status: StatusCode,
    response: &mut HeaderMap,
    now_ms: u64,
) -> Option<u64> {
    let (directives, is_for_cdns) = Directives::deciding(response);
    response.remove(OURS_ALONE);
    for what in directives.all("private") {
        if what != "set-cookie" {
            return None;
        }
        response.remove("set-cookie");
    }
    let is_personal = request.contains_key("authorization")
        && !directives.has_any(&["public", "s-maxage", "must-revalidate"]);
    if is_personal || response.contains_key("set-cookie") || directives.has_any(&["no-store", "no-cache"]) {
        return None;
    }
    if !KEPT_STATUSES.contains(&status.as_u16()) {
        return None;
    }
    let date = |name| header(response, name).and_then(date_ms);
    let seconds = |text: &str| text.parse::<u64>().unwrap_or(0).saturating_mul(1000);
    let made_ms = date("date").unwrap_or(now_ms);
    let lifetime_ms = if let Some(age) = directives.get("s-maxage").or(directives.get("max-age")) {
        seconds(age)
    } else if !is_for_cdns && response.contains_key("expires") {
        date("expires")?.saturating_sub(made_ms)
    } else {
        made_ms.saturating_sub(date("last-modified")?) / 10
    };
    Some(lifetime_ms.saturating_sub(header(response, "age").map_or(0, seconds)))
        .filter(|left_ms| *left_ms > 0)
}

/// Stands for a request's values of the headers that a response varies by. The front door sees to codings.
pub(super) fn variant(request: &HeaderMap, response: &HeaderMap) -> [u8; 32] {
    let Directives(names) = Directives::of(response, "vary");
    let names = names.iter().map(|(name, _)| name).filter(|name| *name != "accept-encoding");
    let values = Vec::from_iter(names.map(|name| Vec::from_iter(request.get_all(name))));
    Sha256::digest(format!("{values:?}")).into()
}

/// The status and the part of a body that answer a request's conditions and range. It adds `Content-Range`.
pub(super) fn select(
    request: &HeaderMap,
    status: StatusCode,
    response: &mut HeaderMap,
    size: u64,
) -> (StatusCode, Range<u64>) {
    if is_not_modified(request, response) {
        return (StatusCode::NOT_MODIFIED, 0..0);
    }
    // Several ranges get the whole body, as HTTP allows.
    let asked = header(request, "range")
        .filter(|text| status == StatusCode::OK && !text.contains(',') && may_be_partial(request, response));
    let (status, part, text) = match asked.map(|text| byte_range(range_items(text)?, size)) {
        None => return (status, 0..size),
        Some(Some(part)) if !part.is_empty() => {
            let text = format!("bytes {}-{}/{size}", part.start, part.end - 1);
            (StatusCode::PARTIAL_CONTENT, part, text)
        }
        Some(_) => (StatusCode::RANGE_NOT_SATISFIABLE, 0..0, format!("bytes */{size}")),
    };
    response.insert("content-range", text.try_into().expect("it is plain text"));
    (status, part)
}

/// With `If-Range`, a part is only for a client that has the rest of this very body.
fn may_be_partial(request: &HeaderMap, response: &HeaderMap) -> bool {
    request.get("if-range").is_none_or(|wanted| {
        !wanted.as_bytes().starts_with(b"W/")
            && ["etag", "last-modified"].iter().any(|name| response.get(*name) == Some(wanted))
    })
}

pub(super) fn is_not_modified(request: &HeaderMap, response: &HeaderMap) -> bool {
    let opaque = |etag: &'_ str| etag.trim().trim_start_matches("W/").to_owned();
    if let Some(wanted) = header(request, "if-none-match") {
        let names =
            |etag| wanted.split(',').any(|wanted| wanted.trim() == "*" || opaque(wanted) == opaque(etag));
        return header(response, "etag").is_some_and(names);
    }
    let date = |headers, name| header(headers, name).and_then(date_ms);
    date(response, "last-modified")
        .zip(date(request, "if-modified-since"))
        .is_some_and(|(changed, since)| changed <= since)
}
