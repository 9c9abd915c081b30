//! Runs a request on another node.
//!
//! A request that may have run is never sent again, so one sent to a dead or paused node is lost.
//! Each is therefore [offered](crate::routing) first.
//!
//! A request and its answer also carry news of KV writes, so that a client can't tell where it ran.

use std::{
    sync::{Arc, atomic::Ordering::Relaxed},
    time::Duration,
};

use axum::{
    Router,
    body::Body,
    extract::State,
    response::IntoResponse,
    routing::{any, get, post},
};
use http::{
    HeaderValue, Method, Request, Response, StatusCode, Uri, Version,
    header::{CONNECTION, TRANSFER_ENCODING},
};
use leasehold_control::Node;
use leasehold_model::{CallError, FunctionId, VersionId};
use leasehold_peer::Peers;
use leasehold_runtime::CfBlob;
use leasehold_services::KvWrites;
use leasehold_timing::{Phase, Timer};

use crate::{
    Ingress,
    admission::Lane,
    client::ray_of,
    envelope::{Envelope, to_header},
    late_news::{self, Entries, LateNews},
    refusal::Refusal,
    resolve::Target,
    routing::{ASK_TIMEOUT, READY_PATH, ready},
    unsent::Unsent,
};

const RUN_PATH: &str = "/ingress/run";
const KV_NEWS: &str = "leasehold-kv-news";
/// On an answer: the node refused the request as overloaded. The value is the seconds to wait.
const SHED: &str = "leasehold-shed";
/// How long after a node accepted an offer the request may still reach it.
pub(crate) const LONGEST_TRUST: Duration = ASK_TIMEOUT.saturating_add(Duration::from_millis(100));

pub(crate) struct Forwarder {
    pub peers: Peers,
    pub kv_writes: KvWrites,
    pub entries: Entries,
}

impl Forwarder {
    pub fn new(peers: Peers, kv_writes: KvWrites) -> Self {
        Self { peers, kv_writes, entries: Entries::default() }
    }
}

impl Ingress {
    pub(crate) async fn forward(
        &self,
        Node { address: node, release, .. }: &Node,
        target: &Target,
        mut request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        let (member, Forwarder { peers, kv_writes, .. }) = (&self.member, &self.forwarder);
        let (kv_news, told) = kv_writes.news_for(target.tenant.id, node);
        let envelope = Envelope {
            kv_news,
            entry: member.address().clone(),
            is_chunked: request.headers().contains_key(TRANSFER_ENCODING),
            function: target.function,
            version: target.version,
            url: std::mem::replace(request.uri_mut(), Uri::from_static(RUN_PATH)).to_string(),
            cf: request.extensions_mut().remove::<CfBlob>().map(|cf| cf.0).unwrap_or_default(),
        };
        envelope.put(release, &mut request)?;
        // HTTP/2 would drop each header that this one names, the platform's own included.
        request.headers_mut().remove(CONNECTION);
        metrics::counter!("leasehold_requests_forwarded_total").increment(1);
        ray_of(&request).inspect(|ray| leasehold_timing::leave_for(Phase::Forwarding, node, (*ray).into()));
        let response = tokio::select! {
            biased;
            response = peers.request(node, request) => response,
            () = member.until_silent(node) => Err(CallError::OutcomeUnknown(format!("{node} is silent"))),
        };
        let mut response = response.map_err(|error| {
            tracing::warn!(%error, "lost a forwarded request");
            self.routing.shunned.add(node);
            if let CallError::NotSent(_) = error { Refusal::NodeUnreachable } else { Refusal::NodeLost }
        })?;
        let kv_news = response.headers_mut().remove(KV_NEWS);
        told.answered(kv_news.and_then(|json| serde_json::from_slice(json.as_bytes()).ok()));
        if let Some(retry_seconds) =
            response.headers().get(SHED).and_then(|it| it.to_str().ok()?.parse().ok())
        {
            return Err(Refusal::Overloaded { retry_seconds });
        }
        *response.version_mut() = Version::HTTP_11;
        Ok(response)
    }

    /// The receiving end, for the node's peer port.
    pub fn peer_router(self: &Arc<Self>) -> Router {
        Router::new()
            .route(READY_PATH, get(ready))
            .route(RUN_PATH, any(run))
            .route(late_news::PATH, post(late_news::hear))
            .with_state(self.clone())
    }

    /// A draining node takes requests while it has objects. Others see from the map that it is draining.
    pub(crate) fn takes_forwarded(&self) -> bool {
        !self.has_drained.load(Relaxed) && (self.member.is_draining() || self.member.is_ready())
    }

    /// The first node may know of a function that this one has yet to hear of.
    pub(crate) fn target_of(&self, function: FunctionId, version: VersionId) -> Option<Target> {
        let catalog = self.member.catalog();
        let tenant = catalog.tenant(catalog.function(function)?.tenant)?.clone();
        Some(Target { tenant, function, version, depth: 0 })
    }
}

async fn run(
    State(ingress): State<Arc<Ingress>>,
    mut request: Request<Body>,
) -> Result<Response<Body>, Refusal> {
    let Envelope { function, version, kv_news, entry, .. } =
        Envelope::take(&mut request).ok_or(Refusal::BadTarget)?;
    *request.version_mut() = Version::HTTP_11;
    let target = ingress.target_of(function, version).ok_or(Refusal::CodeUnavailable)?;
    let is_head = request.method() == Method::HEAD;
    let working = ingress.forwarded.token();
    let mut running = ingress.forwarder.kv_writes.hear(target.tenant.id, &kv_news);
    let entered = ingress.forwarder.entries.enter(target.tenant.id, &entry, &running);
    let timer = ray_of(&request).map(|ray| Timer::for_peer(ray.into(), Phase::Routing));
    let lane = Lane::of(function, request.method(), request.uri().path());
    let answer = Timer::time(timer, ingress.run_here(&target, request)).await;
    let mut response = match ingress.admission.settle(lane, answer) {
        // With no body, the sender has nothing to cancel.
        Err(Refusal::Overloaded { retry_seconds }) => {
            (StatusCode::SERVICE_UNAVAILABLE, [(SHED, HeaderValue::from(retry_seconds))]).into_response()
        }
        answer => {
            let mut response = answer.into_response();
            response.headers_mut().remove(SHED);
            response
        }
    };
    response.headers_mut().insert(KV_NEWS, to_header(&running.news())?);
    let more_news = Box::new(move || {
        let _until_the_body_ends = &entered;
        running.more_news()
    });
    response = response.map(|body| LateNews::follow(body, more_news, ingress.forwarder.peers.clone(), entry));
    if is_head {
        // The router would state the length of an empty body, as if it were the resource's.
        *response.body_mut() = Body::from_stream(futures::stream::empty::<std::io::Result<Vec<u8>>>());
    }
    Ok(response.map(|body| Unsent::track(body, working)))
}
