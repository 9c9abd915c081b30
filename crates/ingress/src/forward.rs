//! Runs a request on another node.
//!
//! A request that may have run is never sent again, so one sent to a dead or paused node is lost.
//! A node therefore gets requests for its objects only just after it has said that it is ready, which each
//! of its answers also does. Other requests are [offered](crate::offer) one by one.
//!
//! A request and its answer also carry news of KV writes, so that a client can't tell where it ran.

use std::{
    collections::HashMap,
    sync::{Arc, atomic::Ordering::Relaxed},
    time::{Duration, Instant},
};

use axum::{
    Router,
    body::Body,
    extract::State,
    response::IntoResponse,
    routing::{any, get, post},
};
use http::{
    HeaderMap, HeaderName, HeaderValue, Method, Request, Response, StatusCode, Uri, Version,
    header::{CONNECTION, TRANSFER_ENCODING},
};
use leasehold_control::Node;
use leasehold_member::Member;
use leasehold_model::{Address, CallError, FunctionId, VersionId};
use leasehold_peer::{Peers, Shunned};
use leasehold_runtime::CfBlob;
use leasehold_services::KvWrites;
use parking_lot::Mutex;

use crate::{
    Ingress,
    dispatch::RanApart,
    envelope::{Envelope, to_header},
    late_news::{self, LateNews},
    offer::{ASK_TIMEOUT, READY_PATH, Reply, ready},
    paths::{Lessons, Need, Shape},
    refusal::Refusal,
    resolve::Target,
    unsent::Unsent,
};

const RUN_PATH: &str = "/ingress/run";
const KV_NEWS: &str = "leasehold-kv-news";
/// On an answer: the node wants no more requests.
const LEAVING: &str = "leasehold-leaving";
/// On an answer: the node refused the request as overloaded. The value is the seconds to wait.
const SHED: &str = "leasehold-shed";
/// On an answer: see [`Lessons`].
const LESSONS: &str = "leasehold-lessons";
/// How long after a node accepted an offer the request may still reach it.
pub(crate) const LONGEST_TRUST: Duration = ASK_TIMEOUT.saturating_add(Duration::from_millis(100));
/// How long a node that didn't answer is passed over.
const SHUNNED: Duration = Duration::from_secs(3);
/// For how long a node that has said that it is ready is not asked again, about requests that would fail with
/// it wherever they ran. In a large cluster, asking more often would double the cost of most hops.
const TRUSTED: Duration = Duration::from_secs(2);

impl Lessons {
    pub fn put(&self, headers: &mut HeaderMap) {
        if *self != Self::default() {
            headers.extend(to_header(self).map(|json| (HeaderName::from_static(LESSONS), json)));
        }
    }

    pub fn take(headers: &mut HeaderMap) -> Option<Self> {
        serde_json::from_slice(headers.remove(LESSONS)?.as_bytes()).ok()
    }
}

pub(crate) struct Forwarder {
    pub peers: Peers,
    pub kv_writes: KvWrites,
    /// When each node last said that it was ready.
    heard: Mutex<HashMap<Address, Instant>>,
    pub shunned: Shunned,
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

    /// Whether a request for its objects may be sent to the node now.
    pub async fn answers(&self, member: &Member, node: &Address) -> bool {
        if let Some(answers) = self.opinion(member, node) {
            // A node that was killed since it last answered has closed its connections.
            return answers
                && matches!(tokio::time::timeout(ASK_TIMEOUT, self.peers.reach(node)).await, Ok(Ok(())));
        }
        let queue = self.queue_for(node);
        let _first = queue.lock().await;
        if let Some(answers) = self.opinion(member, node) {
            return answers;
        }
        !matches!(self.ask(node, Request::get(READY_PATH), Duration::ZERO).await, Reply::None)
    }

    pub fn is_passed_over(&self, member: &Member, node: &Address) -> bool {
        self.shunned.has(node) || !member.is_answering(node)
    }

    pub fn hear(&self, node: &Address) {
        let mut heard = self.heard.lock();
        if heard.insert(node.clone(), Instant::now()).is_none() {
            heard.retain(|_, at| at.elapsed() < SHUNNED);
        }
    }

    /// Whether the node takes requests, if that is known without asking.
    fn opinion(&self, member: &Member, node: &Address) -> Option<bool> {
        if self.is_passed_over(member, node) {
            return Some(false);
        }
        self.heard.lock().get(node).filter(|at| at.elapsed() < TRUSTED).map(|_| true)
    }

    fn queue_for(&self, node: &Address) -> Arc<tokio::sync::Mutex<()>> {
        let mut askers = self.askers.lock();
        askers.retain(|_, queue| Arc::strong_count(queue) > 1);
        askers.entry(node.clone()).or_default().clone()
    }

    pub async fn send(
        &self,
        member: &Member,
        Node { address: node, release, .. }: &Node,
        target: &Target,
        need: Need,
        mut request: Request<Body>,
    ) -> Result<Response<Body>, Refusal> {
        let (kv_news, told) = self.kv_writes.news_for(target.tenant.id, node);
        let envelope = Envelope {
            kv_news: Some(kv_news),
            entry: Some(member.address().clone()),
            needs_objects: Some(need != Need::Nothing),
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
        let response = tokio::select! {
            biased;
            response = self.peers.request(node, request) => response,
            () = member.until_silent(node) => Err(CallError::OutcomeUnknown(format!("{node} is silent"))),
        };
        let mut response = response.map_err(|error| {
            tracing::warn!(%error, "lost a forwarded request");
            self.shunned.add(node);
            if let CallError::NotSent(_) = error { Refusal::NodeUnreachable } else { Refusal::NodeLost }
        })?;
        match response.headers_mut().remove(LEAVING) {
            Some(_) => drop(self.heard.lock().remove(node)),
            None => self.hear(node),
        }
        if let Some(lessons) = Lessons::take(response.headers_mut()) {
            response.extensions_mut().insert(lessons);
        }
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
}

impl Ingress {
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
    let Envelope { function, version, kv_news, entry, needs_objects, .. } =
        Envelope::take(&mut request).ok_or(Refusal::BadTarget)?;
    *request.version_mut() = Version::HTTP_11;
    let target = ingress.target_of(function, version).ok_or(Refusal::CodeUnavailable)?;
    let is_head = request.method() == Method::HEAD;
    let working = ingress.forwarded.token();
    let running = kv_news.map(|news| ingress.forwarder.kv_writes.hear(target.tenant.id, &news));
    let shape = Shape::of(request.method(), request.uri().path());
    let is_asked = needs_objects == Some(true);
    let (need, stateless) =
        if is_asked { ingress.homes.need(&ingress.member, &target, shape) } else { (Need::Nothing, None) };
    let mut response = match ingress.run_here(&target, shape, need, request).await {
        // With no body, the sender has nothing to cancel.
        Err(Refusal::Overloaded { retry_seconds }) if needs_objects.is_some() => {
            (StatusCode::SERVICE_UNAVAILABLE, [(SHED, HeaderValue::from(retry_seconds))]).into_response()
        }
        answer => {
            let mut response = answer.into_response();
            response.headers_mut().remove(SHED);
            response.headers_mut().remove(LESSONS);
            response
        }
    };
    if is_asked {
        let need = ingress.homes.with_paths(&target, |paths| paths.need(shape));
        // The usual case costs no header: a sender that doesn't know it yet hears it in reply to its next offer.
        let need = need.filter(|need| *need != Need::Objects).unwrap_or(Need::Unknown);
        let ran_apart = response.extensions().get::<RanApart>().is_some();
        Lessons { need, stateless, ran_apart, with_objects: Vec::new() }.put(response.headers_mut());
    }
    if needs_objects.is_some() && ingress.has_drained.load(Relaxed) {
        response.headers_mut().insert(LEAVING, HeaderValue::from(1));
    }
    if let Some(mut running) = running {
        response.headers_mut().insert(KV_NEWS, to_header(&running.news())?);
        if let Some(entry) = entry {
            let more_news = Box::new(move || running.more_news());
            response = response
                .map(|body| LateNews::follow(body, more_news, ingress.forwarder.peers.clone(), entry));
        }
    }
    if is_head {
        // The router would state the length of an empty body, as if it were the resource's.
        *response.body_mut() = Body::from_stream(futures::stream::empty::<std::io::Result<Vec<u8>>>());
    }
    Ok(response.map(|body| Unsent::track(body, working)))
}
