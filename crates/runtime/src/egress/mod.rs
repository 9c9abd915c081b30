//! A process's way to the outside: `fetch`, WebSockets and TCP. The node makes every connection,
//! so each passes the guard, and all that an object sends has passed its gate.

mod cluster;
mod failures;
mod guard;
mod network;
mod tunnel;

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::body::Body;
pub use cluster::ClusterHosts;
use http::{
    Method, StatusCode, Uri,
    header::{CONNECTION, HOST},
    uri::Scheme,
};
use hyper_rustls::HttpsConnector;
use hyper_util::{
    client::legacy::Client,
    rt::{TokioExecutor, TokioIo, TokioTimer},
};
pub(crate) use network::Network;
use tokio::net::TcpStream;
use tower::util::BoxCloneSyncService;

use self::{failures::Failures, network::Line, tunnel::Tunnels};
use crate::{Request, Response, connections::MOST_HEADERS, early::AnswerFirst, relay::splice};

type Dialler = BoxCloneSyncService<Uri, TokioIo<AnswerFirst<TcpStream>>, io::Error>;

/// One process's outbound traffic. Connections are kept alive, but never shared with another
/// process, which could otherwise leave a server mid-request for its neighbour.
pub(crate) struct Egress {
    line: Line,
    client: OnceLock<Client<HttpsConnector<Dialler>, Body>>,
    tunnels: Arc<Tunnels>,
    failures: Failures,
}

impl Egress {
    pub fn new(network: Arc<Network>) -> Self {
        Self {
            line: Line::new(network),
            client: OnceLock::new(),
            tunnels: Arc::default(),
            failures: Failures::default(),
        }
    }

    pub async fn send(&self, mut request: Request) -> io::Result<Response> {
        if request.method() == Method::CONNECT {
            return self.tunnels.open(&self.line, request).await;
        }
        let url = request.uri().clone();
        if url.host() == Some(failures::HOST) {
            return Ok(Response::new(self.failures.explain(&url).into()));
        }
        // A function that passes its visitor's request on passes that Host too. The URL decides.
        request.headers_mut().remove(HOST);
        let inside = request.extensions_mut().remove();
        let mut response = self.client().request(request).await.map_err(|error| {
            self.failures.record(&url, &error);
            io::Error::other(std::error::Error::source(&error).unwrap_or(&error).to_string())
        })?;
        *response.version_mut() = http::Version::HTTP_11;
        match inside {
            Some(inside) if response.status() == StatusCode::SWITCHING_PROTOCOLS => {
                tokio::spawn(splice(inside, hyper::upgrade::on(&mut response)));
            }
            _ => drop(response.headers_mut().remove(CONNECTION)),
        }
        Ok(response.map(Body::new))
    }

    fn client(&self) -> &Client<HttpsConnector<Dialler>, Body> {
        self.client.get_or_init(|| {
            let line = self.line.clone();
            let dial = tower::service_fn(move |uri: Uri| {
                let line = line.clone();
                let port =
                    uri.port_u16().unwrap_or(if uri.scheme() == Some(&Scheme::HTTPS) { 443 } else { 80 });
                async move {
                    line.dial(uri.host().unwrap_or_default(), port)
                        .await
                        .map(AnswerFirst::new)
                        .map(TokioIo::new)
                }
            });
            Client::builder(TokioExecutor::new())
                .pool_timer(TokioTimer::new())
                // Under the 5 s after which many servers close, so that a request doesn't meet the close.
                .pool_idle_timeout(Duration::from_secs(4))
                .pool_max_idle_per_host(256)
                .http1_max_headers(MOST_HEADERS)
                .http1_preserve_header_case(true)
                .build(HttpsConnector::from((Dialler::new(dial), self.line.tls())))
        })
    }
}
