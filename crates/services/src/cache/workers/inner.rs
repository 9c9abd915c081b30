//! The cache before an entrypoint that is called from inside: through `ctx.exports` or a service binding.
//!
//! The callee's process asks, and on a miss runs the handler itself, so props, exceptions and limits are as without a cache.
//! `glue/calls/cache.js` is the other end.
//!
//! | It posts | And gets |
//! | --- | --- |
//! | `/ask`, with the request | An answer. Or a ticket, which is good while it holds that response open |
//! | `/head/TICKET`, with the handler's head | An answer in the handler's place. Or word of whether the body is wanted |
//! | `/body/TICKET` | Nothing |

use std::collections::HashMap;

use axum::{
    body::Body,
    extract::Request,
    response::{IntoResponse, Response},
};
use futures::{FutureExt, StreamExt, TryFutureExt, channel::oneshot, future::BoxFuture, stream};
use http::{HeaderMap, HeaderValue, Method, StatusCode, header::CONTENT_LENGTH};
use leasehold_model::{VersionId, catalog::Tenant, version::Version};
use parking_lot::Mutex;
use serde::Deserialize;

use super::{Refresher, Scope, WorkersCache, entry::Slot, fill::PARTIAL_HEADERS};
use crate::{
    cache::STATUS,
    wire::{self, Error, Incoming, Result},
};

const TICKET: &str = "leasehold-ticket";
const METHOD: &str = "leasehold-method";
/// Says that the handler's own answer stands, and `keep` if its body is wanted.
const OWN: &str = "leasehold-own";
/// The length that answers a `HEAD`, which the answer to a `POST` can't state.
const LENGTH: &str = "leasehold-length";
const REFRESH: &str = "leasehold-refresh";
const LONGEST_MESSAGE: usize = 1 << 20;

type Fields = Vec<(String, String)>;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Question {
    /// The entrypoint, its props, and whatever else sets a call apart.
    partition: String,
    /// In place of the path and the query.
    cache_key: Option<String>,
    is_head: bool,
    url: String,
    headers: Fields,
    is_refresh: bool,
}

#[derive(Deserialize)]
struct Head {
    status: u16,
    headers: Fields,
}

/// Marks a stale answer that nobody is refreshing.
#[derive(Clone, Copy)]
pub(super) struct WantsRefresh;

type Served = std::result::Result<Response, oneshot::Canceled>;

enum Stage {
    Head(oneshot::Sender<Response>, BoxFuture<'static, Served>),
    Body(oneshot::Sender<Body>),
}

#[derive(Default)]
pub(super) struct Runs(Mutex<HashMap<(VersionId, u64), Option<Stage>>>);

struct Ticket(WorkersCache, (VersionId, u64));

impl Drop for Ticket {
    fn drop(&mut self) {
        let _dropped_with_no_lock = self.0.runs.0.lock().remove(&self.1);
    }
}

fn header_map(fields: Fields) -> Result<HeaderMap> {
    let parse = |(name, value): (String, String)| Some((name.parse().ok()?, value.try_into().ok()?));
    let mut headers = HeaderMap::new();
    for field in fields {
        let (name, value): (http::HeaderName, _) =
            parse(field).ok_or_else(|| Error::bad("A header is not valid."))?;
        headers.try_append(name, value).map_err(Error::bad)?;
    }
    Ok(headers)
}

fn for_glue(mut answer: Response) -> Response {
    if let Some(length) = answer.headers_mut().remove(CONTENT_LENGTH) {
        answer.headers_mut().insert(LENGTH, length);
    }
    if answer.extensions().get::<WantsRefresh>().is_some() {
        answer.headers_mut().insert(REFRESH, HeaderValue::from_static("yes"));
    }
    answer
}

impl WorkersCache {
    /// An error has no `Cf-Cache-Status` and no ticket, and the process then does without the cache.
    pub(crate) async fn answer_process(
        &self,
        tenant: &Tenant,
        version: &Version,
        request: Request,
    ) -> Response {
        let path = request.uri().path().to_owned();
        let run = |ticket: &str| ticket.parse().map(|ticket| (version.id, ticket)).map_err(Error::bad);
        let answer = match path.rsplit_once('/') {
            Some(("", "ask")) => self.ask_for_process(tenant, version, request.into_body()).await,
            Some(("/head", ticket)) => {
                async { self.take_head(run(ticket)?, request.into_body()).await }.await
            }
            Some(("/body", ticket)) => {
                async { self.take_body(run(ticket)?, request.into_body()).await }.await
            }
            _ => return self.purge(tenant, version.function, request).await,
        };
        answer.unwrap_or_else(|error| error.in_envelope())
    }

    async fn ask_for_process(&self, tenant: &Tenant, version: &Version, body: Body) -> Result<Response> {
        let question: Question = Incoming::new(body).json(LONGEST_MESSAGE).await?;
        let is_across_versions = version.cache.as_ref().ok_or_else(Error::no_route)?.is_across_versions;
        let (function, own) = (version.function, (!is_across_versions).then_some(version.id));
        let scope = Scope { tenant: tenant.id, group: tenant.group, function, version: own };
        let mut request = Request::new(Body::empty());
        *request.method_mut() = if question.is_head { Method::HEAD } else { Method::GET };
        *request.uri_mut() = question.url.parse().map_err(Error::bad)?;
        *request.headers_mut() = header_map(question.headers)?;
        let key = Slot::within(&scope, &question.partition, question.cache_key.as_deref(), &request);
        let refresher = if question.is_refresh { Refresher::ThisRequest } else { Refresher::Caller };

        let ((call, called), (head, headed)) = (oneshot::channel(), oneshot::channel());
        let handler = move |request: Request| {
            _ = call.send(request.into_parts().0);
            headed
        };
        let cache = self.clone();
        let mut serving =
            async move { cache.serve_as(scope, key, refresher, request, handler).await }.boxed();
        let wanted = tokio::select! {
            biased;
            answer = &mut serving => return answer.map(for_glue).map_err(Error::bad),
            Ok(wanted) = called => wanted,
        };
        let ticket = Ticket(self.clone(), (version.id, self.node.env.random()));
        self.runs.0.lock().insert(ticket.1, Some(Stage::Head(head, serving)));
        let mut headers = HeaderMap::new();
        headers.insert(TICKET, ticket.1.1.into());
        headers.insert(METHOD, wanted.method.as_str().try_into().map_err(Error::bad)?);
        for name in PARTIAL_HEADERS {
            wanted.headers.get(name).map(|value| headers.insert(name, value.clone()));
        }
        let open = stream::pending::<std::io::Result<Vec<u8>>>().inspect(move |_| {
            let _held = &ticket;
        });
        Ok((headers, Body::from_stream(open)).into_response())
    }

    fn stage_of(&self, run: (VersionId, u64)) -> Option<Stage> {
        self.runs.0.lock().get_mut(&run)?.take()
    }

    async fn take_head(&self, run: (VersionId, u64), body: Body) -> Result<Response> {
        let Head { status, headers } = Incoming::new(body).json(LONGEST_MESSAGE).await?;
        let Some(Stage::Head(head, serving)) = self.stage_of(run) else { return Err(Error::no_route()) };
        let (upload, uploaded) = oneshot::channel::<Body>();
        // A body that never comes is an error, and no empty one.
        let pieces = uploaded.map_ok(Body::into_data_stream).map_err(axum::Error::new).try_flatten_stream();
        let status = StatusCode::from_u16(status).map_err(Error::bad)?;
        _ = head.send((status, header_map(headers)?, Body::from_stream(pieces)).into_response());
        let answer = serving.await.map_err(Error::bad)?;
        let label = wire::header(answer.headers(), STATUS).unwrap_or_default().to_owned();
        // The condition may have been the node's, whether or not the whole answer can then be kept.
        if label == "STALE" || status == StatusCode::NOT_MODIFIED {
            return Ok(for_glue(answer));
        }
        drop(answer);
        let own = if upload.is_canceled() { "drop" } else { "keep" };
        self.runs.0.lock().entry(run).and_modify(|stage| *stage = Some(Stage::Body(upload)));
        Ok([(STATUS, label.as_str()), (OWN, own)].into_response())
    }

    async fn take_body(&self, run: (VersionId, u64), body: Body) -> Result<Response> {
        let Some(Stage::Body(upload)) = self.stage_of(run) else { return Err(Error::no_route()) };
        let (reading, read) = oneshot::channel::<()>();
        _ = upload.send(Body::from_stream(body.into_data_stream().inspect(move |_| {
            let _held = &reading;
        })));
        _ = read.await;
        Ok(StatusCode::NO_CONTENT.into_response())
    }
}
