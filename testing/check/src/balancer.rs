//! Spreads requests over nodes as a load balancer would: a node that fails to answer gets no more
//! until it passes a health check. A node that is answering others is not blamed for one slow function.

use std::error::Error;
use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use http::header::{HOST, RETRY_AFTER};
use http::{HeaderName, HeaderValue, Method, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use parking_lot::RwLock;
use rand::seq::{IndexedRandom, IteratorRandom};
use rustix::io::Errno;
use tokio::net::TcpStream;
use tower::util::MapResponse;

const HEALTH_TIMEOUT: Duration = Duration::from_secs(1);
const HEALTH_INTERVAL: Duration = Duration::from_millis(200);
const READY_INTERVAL: Duration = Duration::from_secs(1);
/// Below any server's, so that no request meets a connection as it closes.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

const TIMED_OUT: &str = "timed out";

pub struct Request {
    pub host: HeaderValue,
    pub path: String,
    /// Makes it a POST.
    pub body: Option<Bytes>,
    pub credential: Option<(HeaderName, String)>,
}

impl Request {
    pub fn get(host: &HeaderValue, path: String) -> Self {
        Self { host: host.clone(), path, body: None, credential: None }
    }
}

pub enum Attempt {
    /// The function's own yes (200) or no (409).
    Answered(Bytes),
    /// No connection was made, so nothing ran.
    Unsent(String),
    Failed {
        why: String,
        retry_after: Duration,
    },
}

pub struct Upstream {
    pub address: SocketAddr,
    down: AtomicBool,
    /// It is down and takes no connections, so there is no point in trying even if no other node is up.
    refusing: AtomicBool,
    shunned: AtomicBool,
    /// Its `/ready` has said no.
    withdrawn: AtomicBool,
    answers: AtomicU64,
}

pub struct Balancer {
    nodes: RwLock<Vec<Arc<Upstream>>>,
    client: Client<Connector, Full<Bytes>>,
    /// As in a run on many machines.
    follows_readiness: AtomicBool,
}

impl Balancer {
    pub(crate) fn new(addresses: &[SocketAddr]) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let connector = MapResponse::new(connector, reset_on_close as fn(Stream) -> Stream);
        let mut builder = Client::builder(TokioExecutor::new());
        let client = builder.pool_timer(TokioTimer::new()).pool_idle_timeout(IDLE_TIMEOUT).build(connector);
        let balancer = Self { nodes: RwLock::default(), client, follows_readiness: false.into() };
        balancer.set(addresses);
        balancer
    }

    /// Replaces the nodes, of which there must be one at least. None of the new list is shunned.
    pub fn set(&self, addresses: &[SocketAddr]) {
        assert!(!addresses.is_empty(), "a balancer needs a node");
        let node = |&address| {
            Arc::new(Upstream {
                address,
                down: false.into(),
                refusing: false.into(),
                shunned: false.into(),
                withdrawn: false.into(),
                answers: 0.into(),
            })
        };
        *self.nodes.write() = addresses.iter().map(node).collect();
    }

    /// Keeps ordinary requests away from a node that is about to be given a fault, so that stalls measure
    /// objects and not this client's timeout. Scouts still go there, to catch it giving a wrong answer.
    pub fn shun(&self, address: SocketAddr) {
        let nodes = self.nodes.read();
        nodes
            .iter()
            .filter(|node| node.address == address)
            .for_each(|node| node.shunned.store(true, Relaxed));
    }

    /// Asks each node's `/ready`, in the order of the nodes, for as long as it is one of them. Silence changes nothing.
    pub(crate) fn follow_readiness(&self, urls: &[http::Uri]) {
        self.follows_readiness.store(!urls.is_empty(), Relaxed);
        for (node, url) in self.nodes().iter().map(Arc::downgrade).zip(urls.iter().cloned()) {
            let client = self.client.clone();
            tokio::spawn(async move {
                tokio::time::sleep(READY_INTERVAL.mul_f64(rand::random())).await;
                while let Some(node) = node.upgrade() {
                    let ask = async {
                        let (head, body) = client.get(url.clone()).await.ok()?.into_parts();
                        body.collect().await.ok().map(|_| head.status)
                    };
                    if let Ok(Some(status)) = tokio::time::timeout(HEALTH_TIMEOUT, ask).await {
                        node.withdrawn.store(!status.is_success(), Relaxed);
                    }
                    drop(node);
                    tokio::time::sleep(READY_INTERVAL).await;
                }
            });
        }
    }

    pub(crate) fn nodes(&self) -> Vec<Arc<Upstream>> {
        self.nodes.read().clone()
    }

    pub(crate) fn pick(&self) -> Arc<Upstream> {
        let (nodes, mut rng) = (self.nodes.read(), rand::rng());
        let usable = |node: &&Arc<Upstream>| {
            [&node.down, &node.shunned, &node.withdrawn].iter().all(|flag| !flag.load(Relaxed))
        };
        let any = nodes.choose(&mut rng).expect("a node");
        let chosen = Some(any).filter(usable).or_else(|| nodes.iter().filter(usable).choose(&mut rng));
        let unshunned = || nodes.iter().filter(|node| !node.shunned.load(Relaxed)).choose(&mut rng);
        chosen.or_else(unshunned).unwrap_or(any).clone()
    }

    pub(crate) fn pick_shunned(&self) -> Option<Arc<Upstream>> {
        self.nodes.read().iter().filter(|node| node.shunned.load(Relaxed)).choose(&mut rand::rng()).cloned()
    }

    pub(crate) async fn send(
        self: &Arc<Self>,
        node: &Arc<Upstream>,
        request: &Request,
        timeout: Duration,
    ) -> Attempt {
        if node.down.load(Relaxed) && node.refusing.load(Relaxed) {
            return Attempt::Unsent("no node takes connections".into());
        }
        let answers = node.answers.load(Relaxed);
        let silence = match self.exchange(node.address, request, timeout).await {
            Ok(attempt) => {
                node.answers.fetch_add(1, Relaxed);
                return attempt;
            }
            Err(silence) => silence,
        };
        let timed_out = matches!(&silence, Attempt::Failed { why, .. } if why == TIMED_OUT);
        if !timed_out || node.answers.load(Relaxed) == answers {
            node.refusing.store(matches!(silence, Attempt::Unsent(_)), Relaxed);
            if !node.down.swap(true, Relaxed) {
                tokio::spawn(self.clone().watch(node.clone(), request.host.clone()));
            }
        }
        silence
    }

    /// Ends once the node answers, or nothing else has a use for it or for the balancer.
    async fn watch(self: Arc<Self>, node: Arc<Upstream>, host: HeaderValue) {
        let request = Request::get(&host, "/health".into());
        let (balancer, address, node) = (Arc::downgrade(&self), node.address, Arc::downgrade(&{ node }));
        drop(self);
        while let Some((balancer, node)) = balancer.upgrade().zip(node.upgrade()) {
            // One that takes connections again may be too busy to pass the check, and still be better than none.
            if balancer.follows_readiness.load(Relaxed)
                && node.refusing.load(Relaxed)
                && matches!(
                    tokio::time::timeout(HEALTH_TIMEOUT, TcpStream::connect(address)).await,
                    Ok(Ok(_))
                )
            {
                node.refusing.store(false, Relaxed);
            }
            if balancer.exchange(address, &request, HEALTH_TIMEOUT).await.is_ok() {
                return node.down.store(false, Relaxed);
            }
            drop((balancer, node));
            tokio::time::sleep(HEALTH_INTERVAL).await;
        }
    }

    /// An error means that the node itself gave no answer.
    async fn exchange(
        &self,
        address: SocketAddr,
        request: &Request,
        timeout: Duration,
    ) -> Result<Attempt, Attempt> {
        let failed = |why| Attempt::Failed { why, retry_after: Duration::ZERO };
        let mut builder = http::Request::builder().uri(format!("http://{address}{}", request.path));
        if request.body.is_some() {
            // A key need only be unique within its cart and step, and each of those is used once.
            builder = builder.method(Method::POST).header("idempotency-key", "1");
        }
        if let Some((name, value)) = &request.credential {
            builder = builder.header(name, value);
        }
        let body = Full::new(request.body.clone().unwrap_or_default());
        let request = builder.header(HOST, &request.host).body(body).expect("a workload's request");
        let exchange = async {
            let response = self.client.request(request).await;
            if response.as_ref().is_err_and(|error| is_out_of_descriptors(error)) {
                return Ok(Attempt::Unsent("the client has no descriptor to spare".into()));
            }
            let response = response
                .map_err(|e| if e.is_connect() { Attempt::Unsent(cause(&e)) } else { failed(cause(&e)) })?;
            let (head, body) = response.into_parts();
            let body = body.collect().await.map_err(|error| failed(cause(&error)))?.to_bytes();
            if matches!(head.status, StatusCode::OK | StatusCode::CONFLICT) {
                return Ok(Attempt::Answered(body));
            }
            let seconds = head.headers.get(RETRY_AFTER).and_then(|value| value.to_str().ok()?.parse().ok());
            let why = format!("{} {}", head.status.as_u16(), without_ids(&String::from_utf8_lossy(&body)));
            Ok(Attempt::Failed { why, retry_after: Duration::from_secs(seconds.unwrap_or(0)) })
        };
        tokio::time::timeout(timeout, exchange).await.unwrap_or_else(|_| Err(failed(TIMED_OUT.into())))
    }
}

type Stream = TokioIo<TcpStream>;
type Connector = MapResponse<HttpConnector, fn(Stream) -> Stream>;

/// Each attempt that times out closes its connection. Closed in the usual way, that keeps its port for a
/// minute, and after an outage so few ports are left that this process can hardly connect.
fn reset_on_close(stream: Stream) -> Stream {
    // It fails only for a connection that has already ended.
    let _ = stream.inner().set_zero_linger();
    stream
}

/// That is no fault of the node's.
fn is_out_of_descriptors(error: &(dyn Error + 'static)) -> bool {
    let errno = error.downcast_ref().and_then(Errno::from_io_error);
    errno == Some(Errno::MFILE) || error.source().is_some_and(is_out_of_descriptors)
}

fn cause(error: &dyn Error) -> String {
    error.source().map_or_else(|| error.to_string(), cause)
}

/// Shortens an error and masks words with digits, so that like errors count together.
fn without_ids(error: &str) -> String {
    let words = error.split_whitespace().take(30);
    let masked = words.map(|word| if word.contains(|c: char| c.is_ascii_digit()) { "#" } else { word });
    masked.collect::<Vec<_>>().join(" ").chars().take(200).collect()
}

#[cfg(test)]
mod tests {
    use axum::{Router, routing::get};

    use super::*;

    #[tokio::test]
    async fn a_node_is_avoided_for_as_long_as_it_says_that_it_is_not_ready() {
        let is_ready = Arc::new(AtomicBool::new(false));
        let told = is_ready.clone();
        let ready =
            async move || if told.load(Relaxed) { StatusCode::OK } else { StatusCode::SERVICE_UNAVAILABLE };
        let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
        let nodes = [listener.local_addr().unwrap(), "127.0.0.1:1".parse().unwrap()];
        tokio::spawn(axum::serve(listener, Router::new().route("/ready", get(ready))).into_future());
        let balancer = Balancer::new(&nodes);
        balancer.follow_readiness(&[format!("http://{}/ready", nodes[0]).parse().unwrap()]);
        let is_used = || (0..100).any(|_| balancer.pick().address == nodes[0]);
        leasehold_testbed::eventually("it is avoided", async || (!is_used()).then_some(())).await;
        is_ready.store(true, Relaxed);
        leasehold_testbed::eventually("it is used again", async || is_used().then_some(())).await;
    }
}
