//! A process's way to the outside: `fetch`, WebSockets and TCP. The node makes every connection,
//! so each passes the guard, and all that an object sends has passed its gate.

mod cluster;
mod failures;
mod grants;
mod guard;
mod loops;
mod network;
mod options;
mod origins;
mod tunnel;

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::body::Body;
pub use cluster::ClusterHosts;
pub use grants::Grants;
pub use guard::Opening;
use http::{
    HeaderValue, Method, StatusCode, Uri,
    header::{CONNECTION, HOST},
    uri::Scheme,
};
use hyper_rustls::HttpsConnector;
use hyper_util::{
    client::legacy::{self, Client},
    rt::{TokioExecutor, TokioIo, TokioTimer},
};
use leasehold_model::{Env, TenantId};
use leasehold_streams::{AnswerFirst, Brake, MOST_HEADERS, pipe::splice};
pub use loops::{MOST_FUNCTIONS, count_hop, hops_left, mark_depth, marked_depth, take_object_depth};
pub use network::{Line, Network, Outside};
pub use origins::Way;
use tower::util::BoxCloneSyncService;

use self::{failures::Failures, options::IgnoredOptions, tunnel::Tunnels};

type Request = http::Request<Body>;
type Response = http::Response<Body>;
type Dialler = BoxCloneSyncService<Uri, TokioIo<AnswerFirst<Outside>>, io::Error>;
type Pool = Client<HttpsConnector<Dialler>, Body>;

/// One process's outbound traffic. Connections are kept alive, but never shared with another
/// process, which could otherwise leave a server mid-request for its neighbour.
pub struct Egress {
    tenant: TenantId,
    line: Line,
    pool: OnceLock<Pool>,
    tunnels: Arc<Tunnels>,
    failures: Failures,
    options: IgnoredOptions,
}

impl Egress {
    /// `brake` is asked before each write to the outside.
    pub fn new(network: Arc<Network>, tenant: TenantId, brake: Option<Arc<dyn Brake>>) -> Self {
        let mut line = Line::new(network, tenant);
        line.brake = brake;
        Self {
            tenant,
            line,
            pool: OnceLock::new(),
            tunnels: Arc::default(),
            failures: Failures::default(),
            options: IgnoredOptions::default(),
        }
    }

    /// What the author of a request should be told about its `cf` options.
    pub fn warnings(&self, cf: &HeaderValue) -> Vec<String> {
        self.options.warnings(cf, Env::system().wall_ms())
    }

    /// `way` knows the hosts that the cluster serves itself.
    pub async fn send<F: Future<Output = Way>>(
        &self,
        mut request: Request,
        way: impl FnOnce(Request) -> F,
    ) -> io::Result<Response> {
        if request.method() == Method::CONNECT {
            return self.tunnels.open(&self.line, request).await;
        }
        let url = request.uri().clone();
        if url.host() == Some(failures::HOST) {
            return Ok(Response::new(self.failures.explain(&url).into()));
        }
        // A function that passes its visitor's request on passes that Host too. The URL decides.
        request.headers_mut().remove(HOST);
        match way(request).await {
            Way::Answered(response) => Ok(response),
            Way::Origin(origin, request) => {
                self.line.network.send_to_origin(self.tenant, origin, request).await
            }
            Way::Network(mut request) => {
                count_hop(request.headers_mut());
                let sent = exchange(self.pool.get_or_init(|| pool(self.line.clone(), None)), request).await;
                sent.inspect_err(|error| self.failures.record(&url, error)).map_err(plain)
            }
        }
    }
}

async fn exchange(pool: &Pool, mut request: Request) -> Result<Response, legacy::Error> {
    let inside = request.extensions_mut().remove();
    let mut response = pool.request(request).await?;
    *response.version_mut() = http::Version::HTTP_11;
    match inside {
        Some(inside) if response.status() == StatusCode::SWITCHING_PROTOCOLS => {
            tokio::spawn(splice(inside, hyper::upgrade::on(&mut response)));
        }
        _ => drop(response.headers_mut().remove(CONNECTION)),
    }
    Ok(response.map(Body::new))
}

fn plain(error: legacy::Error) -> io::Error {
    io::Error::other(std::error::Error::source(&error).unwrap_or(&error).to_string())
}

/// Its connections go to `server` if there is one, and otherwise to each request's own host.
fn pool(line: Line, server: Option<Uri>) -> Pool {
    let tls = line.tls();
    let dial = tower::service_fn(move |uri: Uri| {
        let (line, uri) = (line.clone(), server.clone().unwrap_or(uri));
        let port = uri.port_u16().unwrap_or(if uri.scheme() == Some(&Scheme::HTTPS) { 443 } else { 80 });
        async move {
            line.dial(uri.host().unwrap_or_default(), port).await.map(AnswerFirst::new).map(TokioIo::new)
        }
    });
    Client::builder(TokioExecutor::new())
        .pool_timer(TokioTimer::new())
        // Under the 5 s after which many servers close, so that a request doesn't meet the close.
        .pool_idle_timeout(Duration::from_secs(4))
        .pool_max_idle_per_host(256)
        .http1_max_headers(MOST_HEADERS)
        .http1_preserve_header_case(true)
        .build(HttpsConnector::from((Dialler::new(dial), tls)))
}
