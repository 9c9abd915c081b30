//! One node's cache entries: small bodies in memory and large ones in files, under one budget.

use std::{io, ops::Range, path::Path, sync::Arc};

use axum::{
    extract::Request,
    response::{IntoResponse, Response},
};
use bytes::{Bytes, BytesMut};
use http::{HeaderMap, HeaderName, HeaderValue, StatusCode};
use leasehold_model::{Env, Epoch, Lru, ObjectId, Shares, TenantId};

use super::{
    REASON, STATUS,
    file::BodyFile,
    policy,
    tickets::{Ticket, Tickets},
};
use crate::wire::{self, Incoming};

const BUDGET_BYTES: usize = 256 << 20;
/// A byte on disk counts this many times less than one in memory.
const DISK_DISCOUNT: u64 = 16;
const IN_MEMORY_BYTES: usize = 256 << 10;
const HEADERS: usize = 256;
/// A large body is not kept if its tenant has its share of these.
const FILES_WRITTEN_AT_ONCE: u64 = 32;

pub(super) type Key = (ObjectId, Epoch);

struct Entry {
    ticket: Ticket,
    tenant: TenantId,
    variant: [u8; 32],
    status: StatusCode,
    headers: HeaderMap,
    expires_ms: u64,
    size: u64,
    body: Kept,
}

enum Kept {
    InMemory(Bytes),
    OnDisk(Arc<BodyFile>),
}

pub(super) struct Store {
    env: Env,
    dir: Arc<Path>,
    entries: Lru<Key, Arc<Entry>>,
    tickets: Tickets,
    writers: Shares,
}

impl Store {
    pub fn new(env: Env, dir: Arc<Path>) -> Self {
        let (entries, writers) = (Lru::new(BUDGET_BYTES), Shares::new(FILES_WRITTEN_AT_ONCE));
        Self { env, dir, entries, tickets: Tickets::new(), writers }
    }

    pub fn ticket(&self, key: Key) -> Ticket {
        self.tickets.issue(key)
    }

    pub fn remove(&self, key: Key) -> bool {
        let removed = self.replace(key, self.ticket(key), None);
        removed.is_some_and(|entry| entry.expires_ms > self.env.wall_ms())
    }

    /// Takes out what an earlier ticket put, even if this one is void: the function meant to replace it.
    fn replace(&self, key: Key, ticket: Ticket, new: Option<(Entry, usize)>) -> Option<Arc<Entry>> {
        self.tickets.spend(key, ticket, |is_good| {
            let old = self.entries.get(&key).filter(|old| old.ticket < ticket);
            match new {
                Some((entry, weight)) if is_good => self.entries.insert(key, Arc::new(entry), weight),
                _ if old.is_some() => drop(self.entries.remove(&key)),
                _ => {}
            }
            old
        })
    }

    /// Erases what has expired, and what deleted tenants left.
    pub fn sweep(&self, is_deleted: impl Fn(TenantId) -> bool) {
        let (now_ms, mut erased) = (self.env.wall_ms(), Vec::new());
        self.entries.retain(|_, entry| {
            let is_kept = entry.expires_ms > now_ms && !is_deleted(entry.tenant);
            // Its file is removed once the lock is free.
            erased.extend((!is_kept).then(|| entry.clone()));
            is_kept
        });
    }

    /// The request's body is a whole HTTP response.
    pub async fn put(&self, tenant: TenantId, key: Key, ticket: Ticket, request: Request) -> StatusCode {
        let (request, body) = request.into_parts();
        let mut body = Incoming::new(body);
        let entry = self.receive(tenant, ticket, &request.headers, &mut body).await;
        let status = if entry.is_some() { StatusCode::NO_CONTENT } else { StatusCode::PAYLOAD_TOO_LARGE };
        self.replace(key, ticket, entry);
        body.drain().await;
        status
    }

    /// The entry and its weight, if it may be kept.
    async fn receive(
        &self,
        tenant: TenantId,
        ticket: Ticket,
        request: &HeaderMap,
        body: &mut Incoming,
    ) -> Option<(Entry, usize)> {
        let front = body.take_bytes(IN_MEMORY_BYTES).await.ok()?;
        let (head_bytes, status, mut headers) = parse_head(&front)?;
        let now_ms = self.env.wall_ms();
        let expires_ms = now_ms.saturating_add(policy::lifetime_ms(request, status, &mut headers, now_ms)?);
        let start = front.slice(head_bytes..);
        let (size, weight, body) = if front.len() < IN_MEMORY_BYTES {
            // A copy, so that the buffer's spare room is not kept with it.
            (start.len() as u64, front.len(), Kept::InMemory(BytesMut::from(&start[..]).freeze()))
        } else {
            let _writing = self.writers.take(tenant, 1)?;
            let file = BodyFile::write(&self.dir, start, body).await.ok()?;
            (file.size, head_bytes + (file.size / DISK_DISCOUNT) as usize, Kept::OnDisk(file.into()))
        };
        let weight = weight + headers.len() * size_of::<(HeaderName, HeaderValue)>();
        let variant = policy::variant(request, &headers);
        Some((Entry { ticket, tenant, variant, status, headers, expires_ms, size, body }, weight))
    }

    pub async fn find(&self, key: &Key, request: &HeaderMap) -> Option<Response> {
        let entry = self.entries.get(key).filter(|entry| entry.expires_ms > self.env.wall_ms())?;
        if entry.variant != policy::variant(request, &entry.headers) {
            return None;
        }
        let mut headers = entry.headers.clone();
        headers.insert(STATUS, HeaderValue::from_static("HIT"));
        let (status, range) = policy::select(request, entry.status, &mut headers, entry.size);
        if status != entry.status {
            headers.remove(REASON);
            if range.is_empty() {
                return Some((status, headers).into_response());
            }
        }
        let mut response = entry.body.read(range).await.ok()?;
        *response.status_mut() = status;
        response.headers_mut().extend(headers);
        Some(response)
    }
}

impl Kept {
    /// A file that is being read outlives its entry's eviction.
    async fn read(&self, range: Range<u64>) -> io::Result<Response> {
        match self {
            Self::InMemory(bytes) => {
                Ok(Response::new(bytes.slice(range.start as usize..range.end as usize).into()))
            }
            Self::OnDisk(file) => file.read(range).await,
        }
    }
}

/// The head's length, and what it says.
fn parse_head(bytes: &[u8]) -> Option<(usize, StatusCode, HeaderMap)> {
    let mut fields = [httparse::EMPTY_HEADER; HEADERS];
    let mut head = httparse::Response::new(&mut fields);
    let httparse::Status::Complete(length) = head.parse(bytes).ok()? else { return None };
    let mut headers = HeaderMap::new();
    for field in head.headers.iter() {
        headers.append(
            HeaderName::from_bytes(field.name.as_bytes()).ok()?,
            HeaderValue::from_bytes(field.value).ok()?,
        );
    }
    for framing in ["content-length", "transfer-encoding", "connection"] {
        headers.remove(framing);
    }
    headers.insert(REASON, head.reason?.parse().ok()?);
    Some((
        length,
        StatusCode::from_u16(head.code?).ok().filter(|status| !status.is_informational())?,
        headers,
    ))
}

/// A response's head. Its headers also serve as those of the put and of a match.
pub fn fuzz(input: &[u8]) {
    let Some((_, status, request)) = parse_head(input) else { return };
    let mut response = request.clone();
    if policy::lifetime_ms(&request, status, &mut response, 1_800_000_000_000).is_some() {
        assert!(!response.contains_key("set-cookie"));
    }
    policy::is_not_modified(&request, &response);
    let range = wire::header(&request, "range").and_then(wire::range_items);
    assert!(
        range
            .and_then(|item| wire::byte_range(item, 100))
            .is_none_or(|it| it.start <= it.end && it.end <= 100)
    );
}
