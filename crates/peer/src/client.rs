//! Calls to peers, on connections that are made on demand, shared by all callers, and closed
//! when idle. A failure says whether the peer can have seen the request.

use std::{
    collections::HashMap,
    error::Error,
    io,
    net::{IpAddr, SocketAddr},
    sync::{Arc, Weak},
    time::Duration,
};

use axum::body::{Body, to_bytes};
use bytes::Bytes;
use http::{Request, Response, Uri, uri::Scheme};
use hyper::{client::conn::http2, rt::Executor};
use hyper_util::rt::{TokioIo, TokioTimer};
use leasehold_model::{Address, CallError, Transport, look_up};
use parking_lot::Mutex;
use tokio::{
    net::{TcpSocket, TcpStream},
    sync::OnceCell,
    time::Instant,
};
use tokio_rustls::{TlsConnector, client::TlsStream};

use crate::{
    CONNECTION_WINDOW_BYTES, CONTROL_PATH, Credentials, MAX_CONTROL_BYTES, MAX_FRAME_BYTES, MAX_HEADER_BYTES,
    STREAM_WINDOW_BYTES, abortive::Abortive, server::traffic::Traffic, tls,
};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const HANG_UP: Duration = Duration::from_millis(500);
/// A connection with calls on it is pinged after this much silence, and closed if no answer comes.
/// Failover does not wait for that: a change of owner cuts the calls first.
const PING_AFTER: Duration = Duration::from_secs(2);
const PING_TIMEOUT: Duration = Duration::from_secs(6);
/// A connection that is given no call for this long is closed, once the calls on it have ended.
pub(crate) const IDLE: Duration = Duration::from_secs(60);

/// One attempt to connect. All who wait for it get its result.
type Attempt = OnceCell<Result<http2::SendRequest<Body>, String>>;

struct Link {
    attempt: Arc<Attempt>,
    used: Instant,
}

impl Link {
    fn is_usable(&self) -> bool {
        self.attempt.get().is_none_or(|made| made.as_ref().is_ok_and(|sender| !sender.is_closed()))
    }
}

struct Shared {
    credentials: Credentials,
    connector: TlsConnector,
    source: Option<IpAddr>,
    links: Mutex<HashMap<(Address, Traffic), Link>>,
}

#[derive(Clone)]
pub struct Peers(Arc<Shared>);

impl Peers {
    /// `listening_on` is where this process hears its peers. Processes that share a machine each
    /// dial from their own loopback address, so that a firewall can tell them apart.
    pub fn new(credentials: impl Into<Credentials>, listening_on: Option<IpAddr>) -> Self {
        let source = listening_on.filter(IpAddr::is_loopback);
        let credentials = credentials.into();
        Self(Arc::new(Shared {
            connector: tls::connector(&credentials),
            credentials,
            source,
            links: Mutex::default(),
        }))
    }

    /// Sends a request, of whose URI only the path and query count. Bodies stream both ways at
    /// once, and dropping the future or the response's body cancels the call.
    pub async fn request(&self, to: &Address, request: Request<Body>) -> Result<Response<Body>, CallError> {
        self.send(to, Traffic::Requests, request).await
    }

    async fn send(
        &self,
        to: &Address,
        traffic: Traffic,
        mut request: Request<Body>,
    ) -> Result<Response<Body>, CallError> {
        let mut uri = std::mem::take(request.uri_mut()).into_parts();
        (uri.scheme, uri.authority) = (Some(Scheme::HTTPS), Some(http::uri::Authority::from_static("peer")));
        *request.uri_mut() = Uri::from_parts(uri).map_err(|error| CallError::NotSent(error.to_string()))?;
        match self.sender(to, traffic).await?.try_send_request(request).await {
            Ok(response) => Ok(response.map(Body::new)),
            Err(failure) if failure.message().is_some() => {
                Err(CallError::NotSent(explain(to, failure.error())))
            }
            Err(failure) => Err(CallError::OutcomeUnknown(explain(to, failure.error()))),
        }
    }

    /// Waits until there is a connection for [`request`](Self::request). A caller that gives up
    /// on this knows that it has sent nothing.
    pub async fn reach(&self, to: &Address) -> Result<(), CallError> {
        self.sender(to, Traffic::Requests).await.map(drop)
    }

    /// Opens a connection of the caller's own, for a protocol other than HTTP. The peer hands it
    /// to the stream handler that it gave [`crate::serve`].
    pub async fn stream(&self, to: &Address) -> Result<TlsStream<TcpStream>, CallError> {
        self.dial(to, Some(crate::server::STREAM_PROTOCOL))
            .await
            .map_err(|e| CallError::NotSent(explain(to, &e)))
    }

    async fn sender(&self, to: &Address, traffic: Traffic) -> Result<http2::SendRequest<Body>, CallError> {
        let attempt = {
            let (mut links, key, used) = (self.0.links.lock(), (to.clone(), traffic), Instant::now());
            if let Some(link) = links.get_mut(&key).filter(|link| link.is_usable()) {
                link.used = used;
                link.attempt.clone()
            } else {
                let attempt = Arc::<Attempt>::default();
                if links.insert(key.clone(), Link { attempt: attempt.clone(), used }).is_none() {
                    tokio::spawn(forget_when_idle(Arc::downgrade(&self.0), key));
                }
                attempt
            }
        };
        let made = attempt
            .get_or_init(async || self.connect(to, traffic).await.map_err(|error| explain(to, &error)));
        made.await.clone().map_err(CallError::NotSent)
    }

    async fn connect(&self, to: &Address, traffic: Traffic) -> io::Result<http2::SendRequest<Body>> {
        let (sender, connection) = http2::Builder::new(traffic)
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_AFTER)
            .keep_alive_timeout(PING_TIMEOUT)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_frame_size(MAX_FRAME_BYTES)
            .max_header_list_size(MAX_HEADER_BYTES)
            .max_pending_accept_reset_streams(usize::MAX)
            .max_local_error_reset_streams(None)
            .handshake(TokioIo::new(Abortive::new(self.dial(to, None).await?)?))
            .await
            .map_err(io::Error::other)?;
        traffic.execute(connection);
        Ok(sender)
    }

    async fn open_socket(&self, to: &Address) -> io::Result<TcpStream> {
        match (self.0.source, to.0.parse::<SocketAddr>()) {
            (Some(source @ IpAddr::V4(_)), Ok(target @ SocketAddr::V4(_))) if target.ip().is_loopback() => {
                let socket = TcpSocket::new_v4()?;
                socket.bind((source, 0).into())?;
                socket.connect(target).await
            }
            _ => TcpStream::connect(&*addresses_of(to).await?).await,
        }
    }

    async fn dial(&self, to: &Address, protocol: Option<&[u8]>) -> io::Result<TlsStream<TcpStream>> {
        let dial = async {
            let mut stream = self.shake_hands(to, protocol).await?;
            self.0.credentials.admit(tls::peer_greets(stream.get_ref().1), &mut stream).await?;
            Ok(stream)
        };
        tokio::time::timeout(CONNECT_TIMEOUT, dial).await?
    }

    async fn shake_hands(&self, to: &Address, protocol: Option<&[u8]>) -> io::Result<TlsStream<TcpStream>> {
        let stream = self.open_socket(to).await?;
        stream.set_nodelay(true)?;
        let protocols = protocol.into_iter().map(<[u8]>::to_vec).collect();
        let handshake = self.0.connector.with_alpn(protocols).connect(tls::server_name(), stream);
        handshake.await.map_err(|error| match error.get_ref().and_then(|inner| inner.downcast_ref()) {
            Some(rustls::Error::InvalidCertificate(_)) => io::Error::other("it has another cluster secret"),
            _ => error,
        })
    }
}

async fn addresses_of(peer: &Address) -> io::Result<Vec<SocketAddr>> {
    if let Ok(address) = peer.0.parse() {
        return Ok(vec![address]);
    }
    let (host, port) = peer.0.rsplit_once(':').unwrap_or_default();
    let port = port.parse().map_err(|_| io::Error::other("the address has no port"))?;
    Ok(look_up(host).await?.into_iter().map(|ip| SocketAddr::new(ip, port)).collect())
}

async fn forget_when_idle(peers: Weak<Shared>, peer: (Address, Traffic)) -> Option<()> {
    loop {
        tokio::time::sleep(IDLE / 2).await;
        let peers = peers.upgrade()?;
        let mut links = peers.links.lock();
        if links.get(&peer)?.used.elapsed() >= IDLE {
            return links.remove(&peer).map(drop);
        }
    }
}

fn explain(to: &Address, error: &(dyn Error + 'static)) -> String {
    let root = std::iter::successors(Some(error), |&cause| cause.source()).last().unwrap_or(error);
    format!("{to}: {root}")
}

#[async_trait::async_trait]
impl Transport for Peers {
    async fn call(&self, to: &Address, message: Bytes) -> Result<Bytes, CallError> {
        let request = Request::post(CONTROL_PATH).body(message.into()).expect("the path is valid");
        let response = self.send(to, Traffic::Control, request).await?;
        if !response.status().is_success() {
            return Err(CallError::NotSent(format!("{to} is not a coordinator ({})", response.status())));
        }
        let answer = to_bytes(response.into_body(), MAX_CONTROL_BYTES).await;
        answer.map_err(|error| CallError::OutcomeUnknown(explain(to, &error)))
    }

    async fn is_listening(&self, peer: &Address) -> bool {
        let Ok(socket) = self.open_socket(peer).await else { return false };
        // A peer waits for the handshake to begin. A proxy with nothing behind it hangs up.
        tokio::time::timeout(HANG_UP, socket.peek(&mut [0])).await.is_err()
    }

    fn reconnect(&self, peer: &Address) {
        for traffic in [Traffic::Control, Traffic::Requests] {
            self.0
                .links
                .lock()
                .entry((peer.clone(), traffic))
                .and_modify(|link| link.attempt = Arc::default());
        }
    }
}
