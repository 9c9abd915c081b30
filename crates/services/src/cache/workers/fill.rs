//! Calls the function for a request that missed, and keeps its answer while that streams to the client.
//!
//! The call takes the usual way from the node that the client came in at, so an answer that is not kept reaches no other.

use std::{ops::Range, sync::Arc, time::Duration};

use axum::{
    body::{Body, HttpBody},
    extract::Request,
    response::Response,
};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, channel::mpsc, future::ready};
use http::{HeaderMap, Method, StatusCode, header::CONTENT_LENGTH};
use leasehold_model::{Share, TenantId};

use super::{
    Kept, Micros, Scope, Status, WorkersCache,
    entry::{self, Entry, Facts, Slot},
    flights::{self, Lead, Outcome},
    following::Following,
    purges::Stamp,
    region::Claim,
};
use crate::{cache::policy, wire};

pub(super) const LARGEST_BODY: usize = 16 << 20;
/// The cache answers these itself, out of the whole.
pub(super) const PARTIAL_HEADERS: [&str; 4] = ["range", "if-range", "if-none-match", "if-modified-since"];
/// No client can end a refresh by leaving. It is as long as work in `waitUntil` may take.
const LONGEST_REFRESH: Duration = Duration::from_secs(30);

pub(super) struct Fill {
    pub scope: Scope,
    pub slot: Slot,
    following: Arc<Following>,
    /// The answer that it replaces, unless that was purged.
    pub old: Option<Arc<Entry>>,
    pub old_stands_in: bool,
    /// No answer is likely to be kept, so the function gets the request as it came.
    is_passing: bool,
    pub lead: Option<Lead>,
    pub claim: Option<Claim>,
}

impl Fill {
    pub fn new(scope: Scope, slot: Slot, following: &Arc<Following>) -> Self {
        let following = following.clone();
        Self {
            scope,
            slot,
            following,
            old: None,
            old_stands_in: false,
            is_passing: false,
            lead: None,
            claim: None,
        }
    }

    pub fn passing(self) -> Self {
        Self { is_passing: true, ..self }
    }

    fn fail(self) {
        self.lead.into_iter().for_each(|lead| lead.end(Outcome::Failed));
    }
}

/// Bytes that count against their tenant for as long as anyone has them.
struct Counted(Bytes, #[expect(dead_code, reason = "it is held")] Share);

impl AsRef<[u8]> for Counted {
    fn as_ref(&self) -> &[u8] {
        &self.0
    }
}

impl WorkersCache {
    /// `Err` gives the bytes back, if the tenant has its share in memory already.
    pub(super) fn count(&self, tenant: TenantId, bytes: Bytes) -> Result<Bytes, Bytes> {
        // A piece may be one byte.
        match self.bodies.take(tenant, bytes.len() as u64 + 256) {
            Some(share) => Ok(Bytes::from_owner(Counted(bytes, share))),
            None => Err(bytes),
        }
    }

    /// In one piece that has no spare room, and counted.
    pub(super) fn join(&self, tenant: TenantId, pieces: &[Bytes]) -> Option<Bytes> {
        self.count(tenant, pieces.concat().into()).ok()
    }

    pub(super) async fn refresh<E, F: Future<Output = Result<Response, E>>>(
        self,
        mut fill: Fill,
        known: Option<u64>,
        request: Request,
        function: impl FnOnce(Request) -> F,
    ) {
        let refresh = async {
            let mut offered = self.ask_region(&mut fill, known).await;
            // The region's may be older than this node's, and is then not kept. It would be offered each time.
            let kept = self.store.get(fill.scope.tenant, &fill.slot);
            if offered.is_some_and(|id| !matches!(kept, Some(Kept::Entry(kept)) if kept.id() == id)) {
                offered = self.ask_region(&mut fill, offered).await;
            }
            if offered.is_none() {
                let (mut head, body) = request.into_parts();
                head.method = Method::GET;
                PARTIAL_HEADERS.iter().for_each(|name| _ = head.headers.remove(*name));
                let Ok((response, _)) = self.call(fill, Request::from_parts(head, body), function).await
                else {
                    return;
                };
                _ = response.into_body().into_data_stream().take_while(|it| ready(it.is_ok())).count().await;
            }
        };
        _ = self.node.env.timeout(LONGEST_REFRESH, refresh).await;
    }

    pub(super) async fn fill<E, F: Future<Output = Result<Response, E>>>(
        &self,
        fill: Fill,
        request: Request,
        function: impl FnOnce(Request) -> F,
    ) -> Result<Response, E> {
        let (response, status) = self.call(fill, request, function).await?;
        Ok(self.label(response, status))
    }

    async fn call<E, F: Future<Output = Result<Response, E>>>(
        &self,
        fill: Fill,
        mut request: Request,
        function: impl FnOnce(Request) -> F,
    ) -> Result<(Response, Status), E> {
        let (method, url, client) =
            (request.method().clone(), request.uri().clone(), request.headers().clone());
        let is_whole = !fill.is_passing;
        if is_whole {
            *request.method_mut() = Method::GET;
            PARTIAL_HEADERS.iter().for_each(|name| _ = request.headers_mut().remove(*name));
        }
        let compared = fill.old.clone().filter(|old| old.add_conditions(request.headers_mut()));
        let (stamp, asked) = (fill.following.stamp(), self.now());
        let answer = function(request).await;

        let has_failed = !answer.as_ref().is_ok_and(|response| !response.status().is_server_error());
        if let Some(old) = fill.old.clone().filter(|_| has_failed && fill.old_stands_in) {
            fill.fail();
            return Ok((old.answer(&method, &client, self.now()), Status::Stale));
        }
        let mut response = match answer {
            Ok(response) => response,
            Err(error) => {
                fill.fail();
                return Err(error);
            }
        };
        let mut status = if fill.old.is_some() { Status::Expired } else { Status::Miss };
        if let Some(old) = compared.filter(|_| response.status() == StatusCode::NOT_MODIFIED) {
            old.complete(&mut response);
            status = Status::Revalidated;
        }
        let env = &self.node.env;
        let size = wire::content_length(response.headers()).or(response.body().size_hint().exact());
        match Facts::of(env.random(), &fill.slot, url.path(), &client, &mut response, env.wall_ms()) {
            Some(_) if !is_whole && method == Method::HEAD => {}
            Some(facts) if size.is_none_or(|size| size <= LARGEST_BODY as u64) => {
                let (to_client, pieces) = mpsc::unbounded();
                let pieces = Body::from_stream(pieces.flat_map(Body::into_data_stream));
                let body = std::mem::replace(response.body_mut(), pieces);
                if let Some(size) = size.filter(|size| *size > 0) {
                    response.headers_mut().insert(CONTENT_LENGTH, size.into());
                }
                leasehold_tasks::spawn(self.clone().receive(fill, (facts, asked, stamp), body, to_client));
            }
            None if has_failed => fill.fail(),
            facts => {
                self.mark_unkept(fill, asked);
                status = if facts.is_some() { Status::Miss } else { Status::Bypass };
            }
        }
        Ok((if is_whole { narrow(response, &method, &client, size) } else { response }, status))
    }

    /// One client's private answer doesn't take a fresh one from the others.
    fn mark_unkept(&self, fill: Fill, asked: Micros) {
        self.store.update(fill.scope.tenant, fill.slot, |old| match old {
            Some(Kept::Entry(old)) if old.asked > asked => None,
            _ => Some((Kept::Pass, 0)),
        });
    }

    /// It reads at the function's pace, so a slow client holds up no other. A body that turns out
    /// not to be kept is handed on, and is then read at its client's.
    async fn receive(
        self,
        mut fill: Fill,
        (facts, asked, stamp): (Facts, Micros, Stamp),
        body: Body,
        to_client: mpsc::UnboundedSender<Body>,
    ) {
        let (tenant, mut rest) = (fill.scope.tenant, body.into_data_stream());
        let (mut pieces, mut size) = (Vec::new(), 0);
        let mut looks =
            tokio::time::interval_at(tokio::time::Instant::now() + flights::PATIENCE, flights::PATIENCE);
        loop {
            let piece = tokio::select! {
                piece = rest.next() => piece,
                _ = looks.tick() => if to_client.is_closed() { return self.mark_unkept(fill, asked) } else { continue },
            };
            let piece = match piece {
                Some(Ok(piece)) => self.count(tenant, Bytes::copy_from_slice(&piece)),
                Some(Err(error)) => {
                    _ = to_client
                        .unbounded_send(Body::from_stream(futures::stream::iter([Err::<Bytes, _>(error)])));
                    return fill.fail();
                }
                None => break,
            };
            let (has_room, piece) = (piece.is_ok(), piece.unwrap_or_else(|piece| piece));
            size += piece.len();
            _ = to_client.unbounded_send(piece.clone().into());
            if !has_room || size > LARGEST_BODY {
                _ = to_client.unbounded_send(Body::from_stream(rest));
                return self.mark_unkept(fill, asked);
            }
            pieces.push(piece);
        }
        let Some(body) = self.join(tenant, &pieces) else { return self.mark_unkept(fill, asked) };
        let entry = Arc::new(Entry::new(facts, body, asked, stamp));
        self.keep(tenant, fill.slot, &entry);
        if let Some(claim) = fill.claim.take().filter(|_| entry.is_shared()) {
            claim.settle(&entry);
        }
    }
}

/// Gives a client what it asked for out of the whole answer.
fn narrow(mut response: Response, method: &Method, request: &HeaderMap, size: Option<u64>) -> Response {
    if response.status() == StatusCode::OK {
        let (status, part) = match size {
            Some(size) => entry::select(request, response.headers_mut(), size),
            None if policy::is_not_modified(request, response.headers()) => (StatusCode::NOT_MODIFIED, 0..0),
            None => (StatusCode::OK, 0..0),
        };
        if status != StatusCode::OK {
            *response.status_mut() = status;
            response.extensions_mut().clear();
            response.headers_mut().remove("transfer-encoding");
            response.headers_mut().insert(CONTENT_LENGTH, (part.end - part.start).into());
            response = response.map(|body| cut(body, part));
        }
    }
    if response.status() == StatusCode::NOT_MODIFIED {
        response.headers_mut().remove(CONTENT_LENGTH);
    }
    if method == Method::HEAD { response.map(|_| Body::empty()) } else { response }
}

fn cut(body: Body, part: Range<u64>) -> Body {
    if part.is_empty() {
        return Body::empty();
    }
    Body::from_stream(futures::stream::try_unfold(
        (body.into_data_stream(), 0),
        move |(mut rest, at)| async move {
            let Some(piece) = (if at < part.end { rest.try_next().await? } else { None }) else {
                return Ok(None);
            };
            let within = |place: u64| place.saturating_sub(at).min(piece.len() as u64) as usize;
            Ok::<_, axum::Error>(Some((
                piece.slice(within(part.start)..within(part.end)),
                (rest, at + piece.len() as u64),
            )))
        },
    ))
}
