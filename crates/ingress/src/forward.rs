//! Runs a request on another node.
//!
//! A request that may have run is never sent again, so one sent to a dead or paused node is lost.
//! A node therefore gets requests only just after it has said that it is ready. If it doesn't
//! answer that question, the request runs somewhere else.
//!
//! A request and its answer also carry news of KV writes, so that a client can't tell where it ran.

use std::{
    collections::HashMap,
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::Body,
    extract::State,
    response::IntoResponse,
    routing::{any, get},
};
use http::{HeaderValue, Request, Response, StatusCode, Uri, Version, header::CONNECTION};
use leasehold_model::{Address, CallError, FunctionId, VersionId};
use leasehold_peer::{Peers, Shunned};
use leasehold_runtime::CfBlob;
use leasehold_services::{KvNews, KvWrites};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use crate::{Ingress, refusal::Refusal, resolve::Target, unsent::Unsent};

const READY_PATH: &str = "/ingress/ready";
const RUN_PATH: &str = "/ingress/run";
const ENVELOPE: &str = "leasehold-envelope";
const KV_NEWS: &str = "leasehold-kv-news";
/// A node that said that it was ready this recently is not asked again.
const FRESH: Duration = Duration::from_millis(100);
/// Long enough to connect across regions.
const ASK_TIMEOUT: Duration = Duration::from_millis(500);
/// How long after a node said that it was ready a request may still reach it.
pub(crate) const LONGEST_TRUST: Duration = FRESH.saturating_add(ASK_TIMEOUT);
/// How long a node that didn't answer is passed over.
const SHUNNED: Duration = Duration::from_secs(3);

/// What the first node worked out about a request.
#[derive(Serialize, Deserialize)]
struct Envelope {
    function: FunctionId,
    version: VersionId,
    url: String,
    cf: String,
    /// Missing from a node that wouldn't take news out of the answer either.
    kv_news: Option<KvNews>,
}

pub(crate) struct Forwarder {
    peers: Peers,
    kv_writes: KvWrites,
    /// When each node last said that it was ready.
    heard: Mutex<HashMap<Address, Instant>>,
    shunned: Shunned,
    /// A crowd of requests for one node asks it once, and then goes on one by one.
    askers: Mutex<HashMap<Address, Arc<tokio::sync::Mutex<()>>>>,
}

impl Forwarder {
    pub fn new(peers: Peers, kv_writes: KvWrites) -> Self {
        Self {
            peers,
            kv_writes,
            heard: Mutex::default(),
            askers: Mutex::default(),
            shunned: Shunned::new(SHUNNED),
        }
    }

    /// Whether a request may be sent to the node now.
    pub async fn answers(&self, node: &Address) -> bool {
        if let Some(answers) = self.opinion(node) {
            return answers;
        }
        let queue = self.queue_for(node);
        let _first = queue.lock().await;
        if let Some(answers) = self.opinion(node) {
            return answers;
        }
        let question = Request::get(READY_PATH).body(Body::empty()).expect("the path is valid");
        let answer = tokio::time::timeout(ASK_TIMEOUT, self.peers.request(node, question)).await;
        if !matches!(answer, Ok(Ok(response)) if response.status().is_success()) {
            self.shunned.add(node);
            return false;
        }
        let mut heard = self.heard.lock();
        if heard.insert(node.clone(), Instant::now()).is_none() {
            heard.retain(|_, at| at.elapsed() < SHUNNED);
        }
        true
    }

    /// Whether the node takes requests, if that is known without asking.
    fn opinion(&self, node: &Address) -> Option<bool> {
        if self.shunned.has(node) {
            return Some(false);
        }
        self.heard.lock().get(node).filter(|at| at.elapsed() < FRESH).map(|_| true)
    }

    fn queue_for(&self, node: &Address) -> Arc<tokio::sync::Mutex<()>> {
        let mut askers = self.askers.lock();
        askers.retain(|_, queue| Arc::strong_count(queue) > 1);
        askers.entry(node.clone()).or_default().clone()
    }

    pub async fn send(
        &self,
        node: &Address,
        target: &Target,
        mut request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        let (kv_news, told) = self.kv_writes.news_for(target.tenant.id, node);
        let envelope = Envelope {
            kv_news: Some(kv_news),
            function: target.function,
            version: target.version,
            url: std::mem::replace(request.uri_mut(), Uri::from_static(RUN_PATH)).to_string(),
            cf: request.extensions_mut().remove::<CfBlob>().map(|cf| cf.0).unwrap_or_default(),
        };
        request.headers_mut().insert(ENVELOPE, to_header(&envelope)?);
        // HTTP/2 would drop each header that this one names, the platform's own included.
        request.headers_mut().remove(CONNECTION);
        metrics::counter!("leasehold_requests_forwarded_total").increment(1);
        let mut response = self.peers.request(node, request).await.map_err(|error| {
            tracing::warn!(%error, "lost a forwarded request");
            self.shunned.add(node);
            if let CallError::NotSent(_) = error { Refusal::NodeUnreachable } else { Refusal::NodeLost }
        })?;
        let kv_news = response.headers_mut().remove(KV_NEWS);
        told.answered(kv_news.and_then(|json| serde_json::from_slice(json.as_bytes()).ok()));
        *response.version_mut() = Version::HTTP_11;
        Ok(response)
    }
}

fn to_header(value: &impl Serialize) -> Result<HeaderValue, Refusal> {
    serde_json::to_vec(value).ok().and_then(|json| HeaderValue::try_from(json).ok()).ok_or(Refusal::BadTarget)
}

impl Ingress {
    /// The receiving end, for the node's peer port.
    pub fn peer_router(self: &Arc<Self>) -> Router {
        Router::new().route(READY_PATH, get(ready)).route(RUN_PATH, any(run)).with_state(self.clone())
    }
}

async fn ready(State(ingress): State<Arc<Ingress>>) -> StatusCode {
    if ingress.member.is_ready() { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE }
}

async fn run(
    State(ingress): State<Arc<Ingress>>,
    mut request: Request<Body>,
) -> Result<Response<Body>, Refusal> {
    let envelope = request.headers_mut().remove(ENVELOPE).ok_or(Refusal::BadTarget)?;
    let Envelope { function, version, url, cf, kv_news } =
        serde_json::from_slice(envelope.as_bytes()).map_err(|_| Refusal::BadTarget)?;
    *request.uri_mut() = url.parse().map_err(|_| Refusal::BadTarget)?;
    *request.version_mut() = Version::HTTP_11;
    request.extensions_mut().insert(CfBlob(cf));
    let catalog = ingress.member.catalog();
    let tenant = catalog.function(function).and_then(|function| catalog.tenant(function.tenant));
    // The first node may know of a function that this one has yet to hear of.
    let tenant = tenant.ok_or(Refusal::CodeUnavailable)?.clone();
    let working = ingress.forwarded.token();
    let running = kv_news.map(|news| ingress.forwarder.kv_writes.hear(tenant.id, &news));
    let mut response = ingress.run_here(Target { tenant, function, version }, request).await.into_response();
    if let Some(running) = running {
        response.headers_mut().insert(KV_NEWS, to_header(&running.news())?);
    }
    Ok(response.map(|body| Unsent::track(body, working)))
}
