//! What Workers Cache may keep, and for how long. The rules are RFC 9111's, as Cloudflare documents them.

use http::{HeaderMap, StatusCode, header::SET_COOKIE};
use serde::{Deserialize, Serialize};

use super::Micros;
use crate::{
    cache::policy::Directives,
    wire::{date_ms, header},
};

const SECOND: Micros = 1_000_000;
const FOR_EVER: Micros = Micros::MAX;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Terms {
    /// What the answer said of its own age.
    pub born_aged: Micros,
    pub fresh: Micros,
    /// How long after that it is served while a new one is fetched.
    pub while_updating: Micros,
    /// The same, in place of an error.
    pub on_error: Micros,
}

impl Terms {
    /// Otherwise the function must see each request, and the answer is kept only for it to say "not modified".
    pub fn is_shared(&self) -> bool {
        self.fresh > 0 || self.while_updating > 0
    }

    /// What both allow.
    pub fn within(self, other: Self) -> Self {
        Self {
            fresh: self.fresh.min(other.fresh),
            while_updating: self.while_updating.min(other.while_updating),
            on_error: self.on_error.min(other.on_error),
            ..self
        }
    }

    /// `None` if the answer must not be kept. A cookie never is, so the caller takes that out of its copy.
    pub fn of(
        path: &str,
        request: &HeaderMap,
        status: StatusCode,
        response: &HeaderMap,
        now_ms: u64,
    ) -> Option<Self> {
        let (directives, is_for_cdns) = Directives::deciding(response);
        let is_of_cookie = |name| directives.all(name).any(|what| what == "set-cookie");
        let is_of_more = |name| directives.all(name).any(|what| what != "set-cookie");
        let is_public = directives.has_any(&["public", "s-maxage"]);
        let is_personal = is_of_more("private")
            || (response.contains_key(SET_COOKIE) && !is_of_cookie("private") && !is_of_cookie("no-cache"))
            || (request.contains_key("authorization")
                && !is_public
                && !directives.has_any(&["must-revalidate"]));
        // These answer one request's conditions, or are Cloudflare's words for a passing fault.
        let is_passing = matches!(status.as_u16(), ..200 | 206 | 304 | 412 | 416 | 520..=526);
        let is_endless = media_type(response) == "text/event-stream";
        if is_personal || is_passing || is_endless || directives.has_any(&["no-store"]) {
            return None;
        }

        let seconds = |text: &str| text.parse::<u32>().map_or(huge_or_zero(text), Micros::from) * SECOND;
        let stated = |name| directives.get(name).map(seconds);
        let date = |name| header(response, name).and_then(date_ms);
        let expires = (!is_for_cdns && response.contains_key("expires")).then(|| {
            let left_ms = date("expires").unwrap_or(0).saturating_sub(date("date").unwrap_or(now_ms));
            left_ms as Micros * 1000
        });
        // Only the function can tell whether an answer depends on a cookie, so it must have said that it is for all.
        let may_be_own = request.contains_key("cookie") && !is_public;
        let fresh = match stated("s-maxage").or(stated("max-age")).or(expires) {
            _ if is_of_more("no-cache") => 0,
            Some(fresh) => fresh,
            None if directives.has_any(&["stale-while-revalidate", "must-revalidate"]) => 0,
            None if may_be_own || (!is_public && is_disguised(path, response)) => return None,
            None => usual_seconds(status)? * SECOND,
        };
        let may_be_stale = !directives.has_any(&["s-maxage", "must-revalidate", "proxy-revalidate"]);
        let exact_age = header(response, super::entry::CARRIED_AGE).and_then(|it| it.parse::<u64>().ok());
        let exact_age = exact_age.map_or(0, |age| age.min(u64::from(u32::MAX) * SECOND as u64) as Micros);
        let mut terms = Self {
            born_aged: header(response, "age").map_or(0, seconds).max(exact_age),
            fresh,
            while_updating: stated("stale-while-revalidate").filter(|_| may_be_stale).unwrap_or(0),
            on_error: 0,
        };
        if may_be_stale {
            terms.on_error = stated("stale-if-error").unwrap_or(if terms.is_shared() { FOR_EVER } else { 0 });
        }
        (terms.is_shared() || !may_be_own).then_some(terms)
    }
}

/// For what is no `u32`.
fn huge_or_zero(text: &str) -> Micros {
    if !text.is_empty() && text.bytes().all(|it| it.is_ascii_digit()) { u32::MAX.into() } else { 0 }
}

/// For an answer that gives no lifetime.
fn usual_seconds(status: StatusCode) -> Option<Micros> {
    match status.as_u16() {
        200 | 203 | 204 => Some(7200),
        300 | 301 => Some(1200),
        404 | 410 => Some(180),
        405 | 414 | 501 => Some(60),
        _ => None,
    }
}

fn media_type(response: &HeaderMap) -> String {
    let whole = header(response, "content-type").unwrap_or_default();
    whole.split(';').next().unwrap_or_default().trim().to_ascii_lowercase()
}

/// Whether a page was asked for under a file's name, as `/account/x.css`, which is how a stranger gets it kept.
fn is_disguised(path: &str, response: &HeaderMap) -> bool {
    let (sent, named) = (media_type(response), mime_guess::from_path(path));
    let subtype = |whole: &str| whole.split_once('/').map(|(_, subtype)| subtype.to_owned());
    (sent.starts_with("text/") || sent.starts_with("application/"))
        && !named.is_empty()
        && !named.iter_raw().any(|it| subtype(it) == subtype(&sent))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn headers(lines: &str) -> HeaderMap {
        let fields = lines.split('|').filter_map(|line| line.split_once(": "));
        fields.map(|(name, value)| (name.parse().unwrap(), value.parse().unwrap())).collect()
    }

    /// In seconds, with -1 for ever.
    fn terms(path: &str, request: &str, status: u16, response: &str) -> Option<[i64; 3]> {
        let terms = Terms::of(path, &headers(request), status.try_into().unwrap(), &headers(response), 0)?;
        let times = [terms.fresh, terms.while_updating, terms.on_error];
        Some(times.map(|time| if time == FOR_EVER { -1 } else { time / SECOND }))
    }

    #[test]
    fn the_most_specific_header_gives_the_times() {
        for (response, times) in [
            ("cache-control: max-age=5", [5, 0, -1]),
            ("cache-control: max-age=5, stale-while-revalidate=7, stale-if-error=9", [5, 7, 9]),
            ("cache-control: max-age=5, s-maxage=6, stale-while-revalidate=7, stale-if-error=9", [6, 0, 0]),
            ("cache-control: max-age=5, must-revalidate, stale-while-revalidate=7", [5, 0, 0]),
            ("cache-control: max-age=5, no-cache", [0, 0, 0]),
            ("cache-control: no-cache, stale-while-revalidate=7", [0, 7, -1]),
            ("cache-control: max-age=soon", [0, 0, 0]),
            ("cache-control: max-age=99999999999999999999999", [u32::MAX.into(), 0, -1]),
            ("cache-control: no-store|cdn-cache-control: max-age=5", [5, 0, -1]),
            ("cdn-cache-control: max-age=5|cloudflare-cdn-cache-control: max-age=6", [6, 0, -1]),
            ("cache-control: max-age=5, private=\"Set-Cookie\"|set-cookie: a=1", [5, 0, -1]),
            ("cache-control: max-age=5, no-cache=\"Set-Cookie\"|set-cookie: a=1", [5, 0, -1]),
            ("expires: Thu, 01 Jan 1970 00:00:08 GMT", [8, 0, -1]),
            ("expires: 0", [0, 0, 0]),
            ("", [7200, 0, -1]),
        ] {
            assert_eq!(terms("/", "", 200, response), Some(times), "{response}");
        }
        assert_eq!([404, 302].map(|status| terms("/", "", status, "")), [Some([180, 0, -1]), None]);
    }

    #[test]
    fn what_may_be_one_users_own_is_not_kept() {
        for (path, request, response) in [
            ("/", "", "cache-control: public, max-age=5, private"),
            ("/", "", "cache-control: max-age=5|cache-control: NO-STORE"),
            ("/", "", "cache-control: max-age=5, private=\"set-cookie, x-user\""),
            ("/", "", "cache-control: public, max-age=5|set-cookie: a=1"),
            ("/", "", "content-type: text/event-stream"),
            ("/", "authorization: a", "cache-control: max-age=5"),
            ("/", "cookie: a=1", ""),
            ("/", "cookie: a=1", "cache-control: no-cache, stale-if-error=5"),
            ("/account/x.css", "", "content-type: text/html; charset=utf-8"),
        ] {
            assert_eq!(terms(path, request, 200, response), None, "{request} {response}");
        }
        for (path, request, response) in [
            ("/", "authorization: a", "cache-control: public, max-age=5"),
            ("/", "cookie: a=1", "cache-control: max-age=5"),
            ("/x.js", "", "content-type: application/javascript"),
        ] {
            assert!(terms(path, request, 200, response).is_some(), "{request} {response}");
        }
    }
}
