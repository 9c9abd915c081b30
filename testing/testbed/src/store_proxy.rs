//! Stands between processes and their store, to delay, refuse or lose requests.
//!
//! A request that has been read is carried out even if its sender gives up or dies, which is how a put
//! comes to land late.

use std::collections::HashMap;
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use http::{Method, Request, Response, StatusCode, Uri};
use http_body_util::{BodyExt, Full};
use hyper::body::Incoming;
use hyper_util::client::legacy::Client;
use hyper_util::client::legacy::connect::HttpConnector;
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::RwLock;
use tokio::net::TcpListener;
use tokio_util::task::AbortOnDropHandle;

use crate::Minio;
use crate::network::{Flow, Network, STORE};

type Error = Box<dyn std::error::Error + Send + Sync>;
type Rule = Box<dyn Fn(&StoreRequest) -> Treatment + Send + Sync>;

pub struct StoreRequest<'a> {
    pub sender: IpAddr,
    /// When its connection was opened.
    pub connected: Instant,
    pub method: &'a Method,
    pub path: &'a str,
    /// It has `If-None-Match`.
    pub conditional: bool,
    pub is_listing: bool,
    /// How much it asks for, if it has a `Range`.
    pub range_bytes: Option<u64>,
}

#[derive(Clone, Copy)]
pub enum Treatment {
    Pass,
    /// Half of the time passes before the store sees the request, and half after.
    Delay(Duration),
    /// The store sees the request this much later.
    DelayRequest(Duration),
    /// The sender hears the answer this much later.
    DelayAnswer(Duration),
    /// Closes the connection. The store never sees the request.
    Reset,
    /// Answers with an error. The store never sees the request.
    Reject(StatusCode),
    /// The store carries it out, and the sender gets an error.
    LandAndReject(StatusCode),
    /// The store carries it out, and the sender hears nothing.
    LandInSilence,
    /// The store carries it out, and the connection is closed.
    LandAndReset,
    /// A listing is empty, and any other request is told that its file is absent.
    Forget,
    /// Another store gets it, though the sender's connection stays open.
    Divert(SocketAddr),
    /// One bit in the middle of the answer is wrong.
    FlipBit,
    /// The sender is told that a put succeeded though its condition failed.
    IgnoreCondition,
    /// The answer gives this as its file's `Last-Modified`.
    Misdate(&'static str),
}

#[derive(Clone)]
pub struct StoreProxy {
    store: SocketAddr,
    is_in_memory: bool,
    network: Network,
    rule: Arc<RwLock<Rule>>,
    /// The buckets that the network knows by an address other than [`STORE`].
    places: Arc<RwLock<HashMap<String, IpAddr>>>,
    slowest: Arc<AtomicU64>,
    client: Client<HttpConnector, Full<Bytes>>,
}

impl StoreProxy {
    pub fn new(store: &Minio, network: Network) -> Self {
        let mut connector = HttpConnector::new();
        connector.set_nodelay(true);
        let client = Client::builder(TokioExecutor::new()).build(connector);
        Self {
            store: store.address,
            is_in_memory: store.is_in_memory,
            network,
            client,
            places: Arc::default(),
            slowest: Arc::default(),
            rule: Arc::new(RwLock::new(Box::new(|_| Treatment::Pass))),
        }
    }

    /// Decides what happens to each request from now on.
    pub fn treat(&self, rule: impl Fn(&StoreRequest) -> Treatment + Send + Sync + 'static) {
        *self.rule.write() = Box::new(rule);
    }

    /// Keeps large files from streaming in, which is all that takes reads of over 1 MiB. Single pages still come.
    pub fn refuse_long_reads(&self) {
        self.treat(|request| match request.range_bytes > Some(1 << 20) {
            true => Treatment::Reject(StatusCode::SERVICE_UNAVAILABLE),
            false => Treatment::Pass,
        });
    }

    /// Gives a bucket an address of its own, by which it can be cut off or be far away.
    pub fn place(&self, bucket: &str) -> IpAddr {
        *self.places.write().entry(bucket.into()).or_insert_with(crate::own_ip)
    }

    pub fn heal(&self) {
        self.treat(|_| Treatment::Pass);
    }

    /// The longest that the real store has taken over a put since this was last asked.
    pub fn take_slowest(&self) -> Duration {
        Duration::from_micros(self.slowest.swap(0, Relaxed))
    }

    /// Serves one process until the handle is dropped, and gives its `AWS_ENDPOINT_URL`.
    pub async fn endpoint(&self, sender: IpAddr) -> (String, AbortOnDropHandle<()>) {
        self.endpoint_at(sender, sender).await
    }

    pub(crate) async fn endpoint_at(&self, ip: IpAddr, sender: IpAddr) -> (String, AbortOnDropHandle<()>) {
        let listener = TcpListener::bind((ip, 0)).await.expect("binding loopback");
        let (url, proxy) =
            (format!("http://{}", listener.local_addr().expect("a bound address")), self.clone());
        let accept = async move {
            while let Ok((stream, _)) = listener.accept().await {
                let (_, proxy, connected) = (stream.set_nodelay(true), proxy.clone(), Instant::now());
                let service = hyper::service::service_fn(move |request| {
                    proxy.clone().serve(sender, connected, request)
                });
                tokio::spawn(
                    hyper::server::conn::http1::Builder::new()
                        .serve_connection(TokioIo::new(stream), service),
                );
            }
        };
        (url, AbortOnDropHandle::new(tokio::spawn(accept)))
    }

    async fn serve(
        self,
        sender: IpAddr,
        connected: Instant,
        request: Request<Incoming>,
    ) -> Result<Response<Full<Bytes>>, Error> {
        let (head, body) = request.into_parts();
        let conditional = head.headers.contains_key("if-none-match");
        let treatment = self.rule.read()(&StoreRequest {
            sender,
            connected,
            method: &head.method,
            path: head.uri.path(),
            conditional,
            is_listing: is_listing(&head.uri),
            range_bytes: head.headers.get("range").and_then(|range| {
                let (first, last) = range.to_str().ok()?.strip_prefix("bytes=")?.split_once('-')?;
                Some(last.parse::<u64>().ok()? + 1 - first.parse::<u64>().ok()?)
            }),
        });
        let bucket = head.uri.path().split('/').nth(1).unwrap_or_default();
        let callee = self.places.read().get(bucket).copied().unwrap_or(STORE);
        let request = Request::from_parts(head, Full::new(body.collect().await?.to_bytes()));
        let flow = Flow { caller: sender, callee, replies: false };
        let response = tokio::spawn(self.clone().carry_out(request, treatment, flow)).await?;
        self.network.arrival(Flow { replies: true, ..flow }, self.network.send(flow, 0)).await;
        match treatment {
            Treatment::LandAndReject(status) => Ok(rejection(status)),
            Treatment::LandAndReset => Err("the answer is lost".into()),
            Treatment::DelayAnswer(delay) => {
                tokio::time::sleep(delay).await;
                response
            }
            Treatment::LandInSilence => std::future::pending().await,
            Treatment::IgnoreCondition
                if response.as_ref().is_ok_and(|response| response.status() == 412) =>
            {
                Ok(Response::builder().header("etag", "\"0\"").body(Full::default())?)
            }
            Treatment::Misdate(date) => {
                let mut response = response?;
                response.headers_mut().insert("last-modified", date.parse()?);
                Ok(response)
            }
            _ => response,
        }
    }

    async fn carry_out(
        self,
        mut request: Request<Full<Bytes>>,
        treatment: Treatment,
        flow: Flow,
    ) -> Result<Response<Full<Bytes>>, Error> {
        let length = hyper::body::Body::size_hint(request.body()).lower() as usize;
        self.network.arrival(flow, self.network.send(flow, length)).await;
        let travel = async || {
            if let Treatment::Delay(delay) = treatment {
                // The runtime's timers would round each half up to the next millisecond.
                let _ = tokio::task::spawn_blocking(move || std::thread::sleep(delay / 2)).await;
            }
        };
        match treatment {
            Treatment::Reset => return Err("the store is down".into()),
            Treatment::Reject(status) => return Ok(rejection(status)),
            Treatment::Forget if is_listing(request.uri()) => {
                return Ok(Response::new(
                    "<ListBucketResult><IsTruncated>false</IsTruncated></ListBucketResult>".into(),
                ));
            }
            Treatment::Forget => return Ok(rejection(StatusCode::NOT_FOUND)),
            Treatment::DelayRequest(delay) => tokio::time::sleep(delay).await,
            _ => {}
        }
        travel().await;
        // The Host header stays, since it is signed.
        let path = request.uri().path_and_query().map_or("/", |path| path.as_str());
        let store = if let Treatment::Divert(other) = treatment { other } else { self.store };
        *request.uri_mut() = format!("http://{store}{path}").parse()?;
        let (start, is_put) = (Instant::now(), request.method() == Method::PUT);
        let least = self.is_in_memory.then(|| time_on_a_disk(request.method(), request.uri())).flatten();
        let (head, body) = self.client.request(request).await?.into_parts();
        let mut body = body.collect().await?.to_bytes();
        if matches!(treatment, Treatment::FlipBit) && head.status.is_success() && !body.is_empty() {
            let mut bytes = body.to_vec();
            bytes[body.len() / 2] ^= 4;
            body = bytes.into();
        }
        let response = Response::from_parts(head, Full::new(body));
        if is_put {
            self.slowest.fetch_max(start.elapsed().as_micros() as u64, Relaxed);
        }
        if let Some(least) = least {
            tokio::time::sleep_until((start + least).into()).await;
        }
        travel().await;
        Ok(response)
    }
}

/// For the requests that are quicker in memory. Puts vary, so that they overtake each other.
/// journal/checking-histories.md has the measurements.
fn time_on_a_disk(method: &Method, uri: &Uri) -> Option<Duration> {
    let ms = match (method.as_str(), rand::random_range(0..10_000)) {
        ("PUT", 0) => 250.0,
        ("PUT", 1..=50) => 60.0,
        ("PUT", _) => 4.0 - 4.5 * (1.0 - rand::random::<f64>()).ln(),
        ("POST", _) if uri.query().is_some_and(|query| query.starts_with("delete")) => 90.0,
        ("GET", _) if uri.path().contains("/cluster/logs/") => 5.0,
        _ => return None,
    };
    Some(Duration::from_secs_f64(ms / 1000.0))
}

fn is_listing(uri: &Uri) -> bool {
    uri.query().is_some_and(|query| query.contains("list-type="))
}

fn rejection(status: StatusCode) -> Response<Full<Bytes>> {
    let code = match status {
        StatusCode::NOT_FOUND => "NoSuchKey",
        StatusCode::CONFLICT => "ConditionalRequestConflict",
        StatusCode::SERVICE_UNAVAILABLE => "SlowDown",
        _ => "InternalError",
    };
    let mut response = Response::new(format!("<Error><Code>{code}</Code></Error>").into());
    *response.status_mut() = status;
    response
}
