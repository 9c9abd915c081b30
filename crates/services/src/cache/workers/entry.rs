//! A kept answer, and the key that it is kept under.

use std::{ops::Range, time::Duration};

use axum::{body::Body, extract::Request, response::Response};
use bytes::Bytes;
use http::{
    HeaderMap, HeaderName, HeaderValue, Method, StatusCode,
    header::{AGE, AUTHORIZATION, CONTENT_ENCODING, CONTENT_LENGTH},
};
use leasehold_model::{FunctionId, catalog::respelt};
use leasehold_native::cbor;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{
    Micros, Scope,
    purges::{Checked, Labels, Purges, Stamp},
    terms::Terms,
};
use crate::cache::policy::{self, Directives, OURS_ALONE};

const TAGS: &str = "cache-tag";
/// What `TAGS` and `OURS_ALONE` become once a cache has read them, for any cache further out. Ingress takes them out.
const CARRIED_TAGS: &str = "leasehold-cache-tag";
const CARRIED_CONTROL: &str = "leasehold-cache-control";
/// Marks the answer of an invalidated entry, so that a copy further out is no fresher.
const CARRIED_INVALIDATED: &str = "leasehold-cache-invalidated";
/// `Age` in microseconds. Whole seconds would give a copy further out up to a second more.
pub(super) const CARRIED_AGE: &str = "leasehold-cache-age";
/// Frameworks take these for the request's true method or URL, and the last two choose its version.
const KEYED_HEADERS: [&str; 11] = [
    "forwarded",
    "x-forwarded-host",
    "x-forwarded-scheme",
    "x-host",
    "x-http-method",
    "x-http-method-override",
    "x-method-override",
    "x-original-url",
    "x-rewrite-url",
    leasehold_runtime::VERSION_HEADERS[0],
    leasehold_runtime::VERSION_HEADERS[1],
];
/// They belong to one connection, one moment or one client.
const UNKEPT_HEADERS: [&str; 7] =
    ["connection", "keep-alive", "transfer-encoding", "content-length", "age", CARRIED_AGE, "set-cookie"];

#[derive(Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(super) struct Slot {
    pub function: FunctionId,
    digest: [u8; 32],
    /// Its key is not its request's path, so any path may share it.
    is_for_any_path: bool,
}

/// No two lists of parts give it the same input.
#[derive(Default)]
struct Parts(Sha256);

impl Parts {
    fn add(&mut self, part: impl AsRef<[u8]>) {
        self.0.update((part.as_ref().len() as u64).to_le_bytes());
        self.0.update(part);
    }

    fn add_header(&mut self, request: &HeaderMap, name: &str) {
        for value in request.get_all(name) {
            self.add(name);
            self.add(value);
        }
    }
}

impl Slot {
    /// Requests from outside have an empty `partition`, and no `custom` key in place of their path and query.
    pub fn within(scope: &Scope, partition: &str, custom: Option<&str>, request: &Request) -> Self {
        let (mut parts, url, headers) = (Parts::default(), request.uri(), request.headers());
        parts.add(partition);
        parts.add(scope.version.map_or([0; 16], |version| version.0));
        parts.add(url.scheme_str().unwrap_or_default());
        parts.add(url.authority().map_or("", |host| host.as_str()));
        let usual = url.path_and_query().map_or("", |path| path.as_str());
        parts.add(custom.unwrap_or(usual));
        let is_for_any_path = custom.is_some_and(|key| key.split('?').next() != Some(url.path()));
        // Whoever has signed in gets only what was said to be for all who have.
        parts.add([u8::from(headers.contains_key(AUTHORIZATION))]);
        KEYED_HEADERS.iter().for_each(|name| parts.add_header(headers, name));
        Self { function: scope.function, digest: parts.0.finalize().into(), is_for_any_path }
    }

    pub fn of_variant(self, other: &Entry, request: &HeaderMap) -> Self {
        let digest = Sha256::digest([self.digest, variant(&other.facts.varies_by, request)].concat());
        Self { digest: digest.into(), ..self }
    }
}

fn variant(names: &[String], request: &HeaderMap) -> [u8; 32] {
    let mut parts = Parts::default();
    names.iter().for_each(|name| parts.add_header(request, name));
    parts.0.finalize().into()
}

/// Gives the headers that are for caches alone the names under which they reach no client.
pub(super) fn carry_instructions(response: &mut HeaderMap) {
    for tags in Vec::from_iter(response.get_all(TAGS).iter().cloned()) {
        response.append(CARRIED_TAGS, tags);
    }
    response.remove(TAGS);
    rename(response, OURS_ALONE, CARRIED_CONTROL);
}

pub(super) fn drop_carried(response: &mut HeaderMap) {
    response.remove(CARRIED_TAGS);
    response.remove(CARRIED_CONTROL);
    response.remove(CARRIED_INVALIDATED);
    response.remove(CARRIED_AGE);
}

fn rename(headers: &mut HeaderMap, from: &str, to: &'static str) {
    let values = Vec::from_iter(headers.get_all(from).iter().cloned());
    if headers.remove(from).is_some() {
        headers.remove(to);
        headers.extend(values.into_iter().map(|value| (HeaderName::from_static(to), value)));
    }
}

/// What a request gets of a 200. An encoded body stays whole, since ingress may have to decode it for this client.
pub(super) fn select(request: &HeaderMap, response: &mut HeaderMap, size: u64) -> (StatusCode, Range<u64>) {
    if response.contains_key(CONTENT_ENCODING) && !policy::is_not_modified(request, response) {
        return (StatusCode::OK, 0..size);
    }
    policy::select(request, StatusCode::OK, response, size)
}

type Fields = Vec<(String, Bytes)>;

/// Copies, so that no connection's buffer is kept with them.
fn fields(headers: &HeaderMap, is_wanted: impl Fn(&str) -> bool) -> Fields {
    let wanted = headers.iter().filter(|(name, _)| is_wanted(name.as_str()));
    wanted.map(|(name, value)| (name.as_str().into(), Bytes::copy_from_slice(value.as_bytes()))).collect()
}

fn header_map(fields: &Fields) -> impl Iterator<Item = (HeaderName, HeaderValue)> {
    let parse = |(name, value): &(String, Bytes)| {
        Some((name.parse().ok()?, HeaderValue::from_maybe_shared(value.clone()).ok()?))
    };
    fields.iter().filter_map(parse)
}

/// All that is the same on every node that has an entry, but for its body.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Facts {
    id: u64,
    status: u16,
    headers: Fields,
    instructions: Fields,
    terms: Terms,
    varies_by: Vec<String>,
    variant: [u8; 32],
    labels: Labels,
}

impl Facts {
    /// `None` if the answer must not be kept. Either way its instructions are [carried](carry_instructions).
    pub fn of(
        id: u64,
        slot: &Slot,
        path: &str,
        request: &HeaderMap,
        response: &mut Response,
        now_ms: u64,
    ) -> Option<Self> {
        let (status, headers) = (response.status(), response.headers_mut());
        let mut terms = Terms::of(path, request, status, headers, now_ms);
        // A callee's header can only shorten these, since the caller may have made the answer private.
        if headers.contains_key(CARRIED_CONTROL) && !headers.contains_key(OURS_ALONE) {
            let mut callees = headers.clone();
            rename(&mut callees, CARRIED_CONTROL, OURS_ALONE);
            terms =
                terms.and_then(|own| Some(own.within(Terms::of(path, request, status, &callees, now_ms)?)));
        }
        let instructions =
            fields(headers, |name| [TAGS, OURS_ALONE, CARRIED_TAGS, CARRIED_CONTROL].contains(&name));
        carry_instructions(headers);
        let labels =
            Labels::new((!slot.is_for_any_path).then(|| respelt(path).into()), headers.get_all(CARRIED_TAGS));
        let varies_by = Directives::names_in(headers, "vary")?;
        Some(Self {
            id,
            status: status.as_u16(),
            terms: terms?,
            headers: fields(headers, |name| !UNKEPT_HEADERS.contains(&name)),
            instructions,
            variant: variant(&varies_by, request),
            varies_by,
            labels,
        })
    }
}

/// What a request may do with an entry.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Use {
    Fresh,
    WhileUpdating,
    OnError,
    /// It is served only if the function says that it is not modified.
    IfUnchanged,
    None,
}

pub(super) struct Entry {
    facts: Facts,
    headers: HeaderMap,
    pub body: Bytes,
    /// No later than the function was called. Its age counts from then.
    pub asked: Micros,
    checked: Mutex<Checked>,
}

/// Between nodes this is in CBOR, after its length in four bytes and before the body.
#[derive(Serialize, Deserialize)]
struct Sent {
    facts: Facts,
    checked: Checked,
    /// From a moment that the receiver knows a time for which is no later.
    asked_after: Micros,
}

impl Entry {
    /// `stamp` must have been known before the function was called.
    pub fn new(facts: Facts, body: Bytes, asked: Micros, stamp: Stamp) -> Self {
        let (headers, mut checked) = (HeaderMap::from_iter(header_map(&facts.headers)), Checked::new(stamp));
        checked.is_invalidated = headers.contains_key(CARRIED_INVALIDATED);
        Self { facts, headers, body, asked, checked: Mutex::new(checked) }
    }

    pub fn id(&self) -> u64 {
        self.facts.id
    }

    pub fn is_shared(&self) -> bool {
        self.facts.terms.is_shared()
    }

    pub fn weight(&self) -> usize {
        let Facts { headers, instructions, varies_by, labels, .. } = &self.facts;
        let fields =
            headers.iter().chain(instructions).map(|(name, value)| 2 * name.len() + value.len() + 256);
        let names = varies_by.iter().map(|name| name.len() + 64);
        size_of::<Self>() + self.body.len() + labels.weight() + fields.chain(names).sum::<usize>()
    }

    pub fn suits(&self, request: &HeaderMap) -> bool {
        self.facts.varies_by.is_empty() || variant(&self.facts.varies_by, request) == self.facts.variant
    }

    pub fn time_held(&self, now: Micros) -> Duration {
        Duration::from_micros((now - self.asked).max(0) as u64)
    }

    fn age(&self, at: Micros) -> Micros {
        at - self.asked + self.facts.terms.born_aged
    }

    /// Whatever was purged before a request arrived, the function was called after that.
    fn is_newer_than(&self, arrived: Micros) -> bool {
        self.is_shared() && self.asked > arrived
    }

    /// It takes no account of purges.
    pub fn is_in_time_for(&self, arrived: Micros) -> bool {
        self.is_newer_than(arrived) || self.age(arrived).max(0) < self.facts.terms.fresh
    }

    /// `purges` has all that had returned when the request arrived, if those are known.
    pub fn use_at(&self, arrived: Micros, purges: Option<&Purges>) -> Use {
        if self.is_newer_than(arrived) {
            return Use::Fresh;
        }
        let mut checked = self.checked.lock();
        if !purges.is_some_and(|purges| purges.spare(&self.facts.labels, &mut checked)) {
            return Use::None;
        }
        let Terms { fresh, while_updating, on_error, .. } = self.facts.terms;
        match self.age(arrived).max(0) - if checked.is_invalidated { 0 } else { fresh } {
            ..0 => Use::Fresh,
            stale if stale < while_updating => Use::WhileUpdating,
            stale if stale < on_error => Use::OnError,
            _ => Use::IfUnchanged,
        }
    }

    pub fn answer(&self, method: &Method, request: &HeaderMap, now: Micros) -> Response {
        let (mut status, mut headers, mut body) = (self.status(), HeaderMap::new(), self.body.clone());
        // For these, and those that ingress adds.
        headers.reserve(self.headers.len() + 5);
        headers.extend(self.headers.iter().map(|(name, value)| (name.clone(), value.clone())));
        headers.insert(AGE, (self.age(now).max(0) / 1_000_000).into());
        headers.insert(CARRIED_AGE, self.age(now).max(0).into());
        if self.checked.lock().is_invalidated {
            headers.insert(CARRIED_INVALIDATED, HeaderValue::from_static("yes"));
        }
        if status == StatusCode::OK {
            let part;
            (status, part) = select(request, &mut headers, body.len() as u64);
            body = body.slice(part.start as usize..part.end as usize);
        }
        if method == Method::HEAD && !matches!(status, StatusCode::NOT_MODIFIED | StatusCode::NO_CONTENT) {
            headers.insert(CONTENT_LENGTH, std::mem::take(&mut body).len().into());
        }
        let mut response = Response::new(Body::from(body));
        (*response.status_mut(), *response.headers_mut()) = (status, headers);
        response
    }

    fn status(&self) -> StatusCode {
        StatusCode::from_u16(self.facts.status).unwrap_or(StatusCode::BAD_GATEWAY)
    }

    /// Makes a request conditional, and says whether the entry has anything to do that with.
    pub fn add_conditions(&self, request: &mut HeaderMap) -> bool {
        let pairs = [("etag", "if-none-match"), ("last-modified", "if-modified-since")];
        let found = pairs.into_iter().find_map(|(has, asks)| Some((asks, self.headers.get(has)?.clone())));
        found.map(|(name, value)| request.insert(name, value)).is_some()
    }

    /// Makes the whole answer out of the function's "not modified".
    pub fn complete(&self, response: &mut Response) {
        let mut headers = self.headers.clone();
        drop_carried(&mut headers);
        headers.extend(header_map(&self.facts.instructions));
        headers.remove("date");
        let mut new = std::mem::take(response.headers_mut());
        // These describe the body, which is the old one.
        new.remove("content-encoding");
        new.remove("transfer-encoding");
        headers.extend(new);
        headers.insert(CONTENT_LENGTH, self.body.len().into());
        (*response.status_mut(), *response.headers_mut()) = (self.status(), headers);
        *response.body_mut() = self.body.clone().into();
        response.extensions_mut().clear();
    }

    pub fn encode(&self, moment: Micros) -> Body {
        let sent = Sent {
            facts: self.facts.clone(),
            checked: *self.checked.lock(),
            asked_after: self.asked - moment,
        };
        let head = cbor::encode(&sent);
        let pieces = [[&(head.len() as u32).to_le_bytes()[..], &head].concat().into(), self.body.clone()];
        Body::from_stream(futures::stream::iter(pieces.map(Ok::<Bytes, std::convert::Infallible>)))
    }

    pub fn decode(bytes: &Bytes, moment: Micros) -> Option<Self> {
        let (length, rest) = bytes.split_first_chunk()?;
        let (head, body) = rest.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        let Sent { facts, checked, asked_after } = cbor::decode(head).ok()?;
        let entry = Self::new(facts, bytes.slice_ref(body), moment + asked_after, Stamp::default());
        Some(Self { checked: Mutex::new(checked), ..entry })
    }
}
