//! Accepts clients over HTTP/1.1 and HTTP/2, with or without TLS. A slow or silent client holds
//! one connection for a bounded time, and connections are bounded in number, WebSockets included.
//! Each counts for the tenant that it last asked for, and no tenant may have them all.
//! One that has asked for no tenant gives way when the node is at its bound.

use std::{
    collections::BTreeMap,
    convert::Infallible,
    io,
    net::IpAddr,
    pin::pin,
    sync::{Arc, OnceLock},
    time::Duration,
};

use axum::body::Body;
use futures::FutureExt;
use http::{Request, Response};
use hyper::service::service_fn;
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    server::conn::auto,
};
use leasehold_annex::{Held, Purpose, Turn, afford};
use leasehold_certificates::Tls;
use leasehold_model::{Share, Shares, Tally, TenantId};
use leasehold_streams::{Counted, Counter};
use leasehold_tasks::Executor;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite},
    net::{TcpListener, TcpStream},
    sync::{Notify, OwnedSemaphorePermit, Semaphore},
    task::coop::unconstrained,
    time::Instant,
};
use tokio_util::{sync::CancellationToken, task::TaskTracker};

use crate::{
    limits::{MAX_HEADER_BYTES, MAX_URL_BYTES},
    refusal::Refusal,
    unframed::Unframed,
};

/// For a new connection to finish its handshake and send a whole request head.
const FIRST_REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// For it to ask for a tenant's function, while others wait for a place.
const STRAY_TIMEOUT: Duration = Duration::from_secs(2);
/// For each later head. It outlasts the 60 s for which load balancers keep idle connections.
const IDLE_TIMEOUT: Duration = Duration::from_secs(75);
/// For a client to take any of what it is sent.
const STALLED_READER_TIMEOUT: Duration = Duration::from_secs(60);
/// With fewer, a crowd waits in the kernel's backlog, where it can't be refused. With no bound, it would
/// queue up ahead of each step of the requests under way.
const ACCEPTED_IN_A_ROW: u64 = 512;
const MAX_STREAMS: u32 = 256;
/// A connection has room for all its streams' unread uploads, so that none holds up another.
const STREAM_WINDOW_BYTES: u32 = 256 << 10;
const MAX_HEADER_COUNT: usize = 256;

/// Who is at the other end of a connection.
#[derive(Clone, Copy, Debug)]
pub struct Connection {
    pub peer: IpAddr,
    /// What the handshake agreed on, if there was one.
    pub tls: Option<rustls::CipherSuite>,
}

/// A connection's place among those that the node can hold. Each of its requests has it as an extension.
pub(crate) struct Place {
    _permit: OwnedSemaphorePermit,
    shares: Shares,
    share: Mutex<Option<(TenantId, Share)>>,
    strays: Strays,
    arrival: Arrival,
    /// Its tenant's, once it has become a WebSocket. Until then one connection may carry many tenants' answers.
    pub socket_tally: OnceLock<&'static Tally>,
}

impl Counter for Place {
    fn count(&self, bytes: usize) {
        self.socket_tally.get().inspect(|tally| (&tally.egress_bytes).count(bytes));
    }
}

type Arrival = (Instant, u64);

/// The connections that have asked for no tenant's function, each with what closes it.
#[derive(Clone, Default)]
struct Strays(Arc<Mutex<BTreeMap<Arrival, CancellationToken>>>);

impl Strays {
    /// Closes the oldest, as each has had its time. It never ends.
    async fn give_way(&self) -> Infallible {
        loop {
            if let Some(oldest) =
                self.0.lock().first_entry().filter(|it| it.key().0.elapsed() >= STRAY_TIMEOUT)
            {
                oldest.remove().cancel();
            }
            tokio::time::sleep(STRAY_TIMEOUT / 20).await;
        }
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.strays.0.lock().remove(&self.arrival);
    }
}

impl Place {
    /// Counts a request's connection as the tenant's, until it closes or asks for another's function.
    pub fn claim(request: &mut Request<Body>, tenant: TenantId) -> Result<(), Refusal> {
        let Some(place) = request.extensions_mut().remove::<Arc<Self>>() else { return Ok(()) };
        let mut share = place.share.lock();
        if share.as_ref().is_none_or(|(holder, _)| *holder != tenant) {
            *share = Some((tenant, place.shares.take(tenant, 1).ok_or(Refusal::TooManyConnections)?));
            place.strays.0.lock().remove(&place.arrival);
        }
        Ok(())
    }
}

/// All of a node's client-facing listeners.
#[derive(Clone)]
pub struct Listeners {
    http: Arc<auto::Builder<Executor>>,
    room: Arc<Semaphore>,
    shares: Shares,
    strays: Strays,
    closing: CancellationToken,
    tasks: TaskTracker,
}

impl Default for Listeners {
    fn default() -> Self {
        // A client may need two more connections, to and from its function.
        Self::with_room(leasehold_annex::capacity() / 3)
    }
}

impl Listeners {
    fn with_room(connections: usize) -> Self {
        let head_bytes = MAX_URL_BYTES + MAX_HEADER_BYTES + 16 * 1024;
        let mut http = auto::Builder::new(Executor);
        http.http1()
            .timer(TokioTimer::new())
            .header_read_timeout(IDLE_TIMEOUT)
            .max_headers(MAX_HEADER_COUNT)
            .max_buf_size(head_bytes);
        http.http2()
            .timer(TokioTimer::new())
            .keep_alive_interval(IDLE_TIMEOUT)
            .max_concurrent_streams(MAX_STREAMS)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(2 * MAX_STREAMS * STREAM_WINDOW_BYTES)
            .max_header_list_size(head_bytes as u32);
        Self {
            http: Arc::new(http),
            room: Arc::new(Semaphore::new(connections)),
            shares: Shares::new(connections as u64),
            strays: Strays::default(),
            closing: CancellationToken::new(),
            tasks: TaskTracker::new(),
        }
    }

    /// A place for a client that is waiting, and the sign that it must give way.
    async fn place(&self, number: u64) -> (Arc<Place>, CancellationToken) {
        let _permit = tokio::select! {
            biased;
            permit = self.room.clone().acquire_owned() => permit.expect("it is never closed"),
            never = self.strays.give_way() => match never {},
        };
        let (shares, strays) = (self.shares.clone(), self.strays.clone());
        let (arrival, displaced) = ((Instant::now(), number), CancellationToken::new());
        strays.0.lock().insert(arrival, displaced.clone());
        (
            Arc::new(Place {
                _permit,
                shares,
                share: Mutex::default(),
                strays,
                arrival,
                socket_tally: OnceLock::new(),
            }),
            displaced,
        )
    }

    /// Serves `listener` in the background. At the bound, clients wait in the kernel's backlog.
    pub fn serve<H, F>(&self, listener: TcpListener, tls: Option<Tls>, handle: H)
    where
        H: Fn(Connection, Request<Body>) -> F + Clone + Send + Sync + 'static,
        F: Future<Output = Response<Body>> + Send + 'static,
    {
        let this = self.clone();
        let accept = async move {
            for accepted in 1u64.. {
                let (stream, from) = leasehold_peer::accept(&listener).await;
                let (place, displaced) = this.place(accepted).await;
                let connection = Connection { peer: from.ip().to_canonical(), tls: None };
                let turn = match afford(&stream, Purpose::Lasting) {
                    Ok(()) => None,
                    Err(_) => Some(Turn::wait().await),
                };
                let serve =
                    this.clone().accepted(stream, turn, place, connection, tls.clone(), handle.clone());
                leasehold_tasks::spawn(this.tasks.track_future(async move {
                    if let Some(Err(error)) = displaced.run_until_cancelled(serve).await {
                        tracing::trace!(%from, %error, "a client connection failed");
                    }
                }));
                if accepted % ACCEPTED_IN_A_ROW == 0 {
                    tokio::task::yield_now().await;
                }
            }
        };
        tokio::spawn(self.closing.clone().run_until_cancelled_owned(unconstrained(accept)));
    }

    /// Stops accepting, and resolves when the requests in progress have been answered.
    pub async fn close(&self) {
        self.closing.cancel();
        self.tasks.close();
        self.tasks.wait().await;
        leasehold_annex::flush().await;
    }

    async fn accepted<H, F>(
        self,
        stream: TcpStream,
        turn: Option<Turn>,
        place: Arc<Place>,
        connection: Connection,
        tls: Option<Tls>,
        handle: H,
    ) -> io::Result<()>
    where
        H: Fn(Connection, Request<Body>) -> F + Send + Sync + 'static,
        F: Future<Output = Response<Body>> + Send + 'static,
    {
        rustix::net::sockopt::set_tcp_user_timeout(&stream, STALLED_READER_TIMEOUT.as_millis() as u32)?;
        rustix::net::sockopt::set_socket_keepalive(&stream, true)?;
        let local = stream.local_addr()?.ip().to_canonical();
        let stream = match turn {
            Some(turn) => turn.hold(stream, Purpose::Lasting).await?,
            None => Held::from(stream),
        };
        let unframed = Unframed::default();
        let stream = Counted(stream.map(|own| unframed.guard(own)).with(place.clone()), place.clone());
        let handle = move |connection, mut request: Request<Body>| {
            request.extensions_mut().insert(place.clone());
            let (version, unframed) = (request.version(), unframed.clone());
            handle(connection, request).inspect(move |answer| unframed.note(version, answer))
        };
        match tls {
            Some(tls) => {
                let stream =
                    tokio::time::timeout(FIRST_REQUEST_TIMEOUT, tls.acceptor_at(local).accept(stream))
                        .await??;
                let tls = stream.get_ref().1.negotiated_cipher_suite().map(|agreed| agreed.suite());
                let connection = Connection { tls, ..connection };
                Box::pin(self.converse(stream, move |request| handle(connection, request))).await
            }
            None => self.converse(stream, move |request| handle(connection, request)).await,
        }
    }

    async fn converse<F>(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin + Send + 'static,
        handle: impl Fn(Request<Body>) -> F + Send + Sync + 'static,
    ) -> io::Result<()>
    where
        F: Future<Output = Response<Body>> + Send + 'static,
    {
        let spoke = Arc::new(Notify::new());
        let heard = spoke.clone();
        let service = service_fn(move |request: Request<hyper::body::Incoming>| {
            heard.notify_one();
            let answer = handle(request.map(Body::new));
            async move { Ok::<_, Infallible>(answer.await) }
        });
        let mut conversation = pin!(self.http.serve_connection_with_upgrades(TokioIo::new(stream), service));
        let silent_or_closing = async {
            tokio::time::timeout(FIRST_REQUEST_TIMEOUT, spoke.notified()).await?;
            // HTTP/2 has no limit of its own on a client that answers pings and asks for nothing.
            while tokio::time::timeout(IDLE_TIMEOUT, self.closing.cancelled()).await.is_err()
                && spoke.notified().now_or_never().is_some()
            {}
            io::Result::Ok(())
        };
        tokio::select! {
            biased;
            ended = conversation.as_mut() => return ended.map_err(io::Error::other),
            outcome = silent_or_closing => outcome?,
        }
        conversation.as_mut().graceful_shutdown();
        conversation.await.map_err(io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use hyper::client::conn::http2;
    use tokio::time::{Instant, sleep};

    use super::*;

    #[tokio::test]
    async fn connections_that_ask_for_no_function_give_way_and_a_tenants_do_not() {
        let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
        let address = listener.local_addr().unwrap();
        Listeners::with_room(8).serve(listener, None, |_, mut request: Request<Body>| async move {
            if request.uri().path() == "/function" {
                assert!(Place::claim(&mut request, TenantId([1; 16])).is_ok());
            }
            Response::new(Body::empty())
        });
        let get = |path| Request::get(path).body(Body::empty()).unwrap();
        let connect = async |path| {
            let stream = TokioIo::new(TcpStream::connect(address).await.unwrap());
            let (mut client, connection) = http2::handshake(Executor, stream).await.unwrap();
            tokio::spawn(connection);
            let answer = tokio::time::timeout(IDLE_TIMEOUT / 2, client.send_request(get(path))).await;
            answer.expect("it got no place").map(|_| client).unwrap()
        };
        let mut clients = vec![connect("http://a/function").await];
        for _ in 1..8 {
            clients.push(connect("http://a/nothing").await);
        }
        clients.push(connect("http://a/function").await);
        for (number, client) in clients.iter_mut().enumerate() {
            assert_eq!(client.send_request(get("http://a/nothing")).await.is_err(), number == 1, "{number}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn an_http2_client_is_kept_while_it_asks_and_no_longer() {
        let (ours, theirs) = tokio::io::duplex(4096);
        let answer = async |_| Response::new(Body::empty());
        tokio::spawn(async move { Listeners::default().converse(ours, answer).await });
        let (mut client, connection) = http2::handshake(Executor, TokioIo::new(theirs)).await.unwrap();
        let connection = tokio::spawn(connection);
        for _ in 0..10 {
            client.send_request(Request::get("http://a/").body(Body::empty()).unwrap()).await.unwrap();
            sleep(IDLE_TIMEOUT - Duration::from_secs(1)).await;
        }
        let deadline = Instant::now() + 2 * IDLE_TIMEOUT;
        assert!(tokio::time::timeout_at(deadline, connection).await.is_ok(), "it is still open");
    }

    #[tokio::test(start_paused = true)]
    async fn unread_uploads_hold_up_no_other_request_on_their_connection() {
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        let answer = async |request: Request<Body>| {
            if request.uri().path() == "/unread" {
                std::future::pending::<()>().await;
            }
            Response::new(Body::from(axum::body::to_bytes(request.into_body(), 10).await.unwrap()))
        };
        tokio::spawn(async move { Listeners::default().converse(ours, answer).await });
        let (mut client, connection) = http2::handshake(Executor, TokioIo::new(theirs)).await.unwrap();
        tokio::spawn(connection);
        let large = axum::body::Bytes::from(vec![0; 2 << 20]);
        for _ in 1..MAX_STREAMS {
            tokio::spawn(
                client
                    .send_request(Request::post("http://a/unread").body(Body::from(large.clone())).unwrap()),
            );
        }
        sleep(Duration::from_secs(1)).await;
        let small = client.send_request(Request::post("http://a/").body(Body::from("hi")).unwrap());
        assert!(tokio::time::timeout(Duration::from_secs(1), small).await.is_ok_and(|answer| answer.is_ok()));
    }
}
