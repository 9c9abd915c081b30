//! The node's end of the sockets that a process connects to.
//!
//! Each process has sockets of its own, so the [`Origin`] is fixed before a byte is read. A request
//! only chooses among the bindings of that process's own version.

use std::{
    io,
    os::fd::AsFd,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{body::Body, response::IntoResponse};
use http::{Method, StatusCode, header::UPGRADE};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use leasehold_annex::{Held, Purpose, Turn, descriptor_limit};
use tokio::{
    net::{UnixListener, UnixStream},
    sync::Semaphore,
};
use tokio_util::{io::InspectWriter, sync::CancellationToken};

use crate::{
    EventCount, Gated, Origin, Request, Response,
    config::{
        AFTERWORK_HOST, CACHE, CHANNEL_HEADER, GATEWAY_SOCKET, NODE_SOCKET, OUTBOUND, STUB_SOCKET, TAIL,
    },
    connections::{MOST_HEADERS, short_path},
    early::drained,
    egress::Egress,
    launcher::Launcher,
    output::Line,
    tail::LONGEST_EVENT,
};

/// The connections that one process may have open on each socket. More wait to be accepted, so
/// that one function can't use up the node's descriptors.
const MOST_CONNECTIONS: usize = 8192;

/// Each WebSocket that a function passes on to an object keeps a connection to the stub socket.
fn most_stub_connections() -> usize {
    (descriptor_limit() / 3).min(65_536)
}

/// Listens in a process's folder until `exited` is cancelled.
pub(crate) fn listen(
    folder: impl AsFd,
    origin: Origin,
    events: EventCount,
    launcher: Arc<Launcher>,
    exited: &CancellationToken,
) -> io::Result<()> {
    let bind = |name| UnixListener::bind(short_path(&folder).join(name));
    let (node, stub, gateway) = (bind(NODE_SOCKET)?, bind(STUB_SOCKET)?, bind(GATEWAY_SOCKET)?);
    let sockets =
        Arc::new(Sockets { origin, events, egress: Egress::new(launcher.network.clone()), launcher });
    let for_stubs = sockets.clone();
    let serve_stub = move |it| for_stubs.clone().serve_stub(it);
    let serve = async move {
        tokio::join!(
            accept(node, MOST_CONNECTIONS, Purpose::Request, move |it| sockets.clone().serve_http(it)),
            accept(stub, most_stub_connections(), Purpose::Lasting, serve_stub.clone()),
            // It must not break with an annex, since workerd reorders calls while it connects again.
            accept(gateway, MOST_CONNECTIONS, Purpose::Kept, serve_stub),
        )
    };
    tokio::spawn(exited.clone().run_until_cancelled_owned(serve));
    Ok(())
}

/// Connections are lent side by side, as many as have a [`Turn`]. They may be served out of order,
/// which no call relies on: those that must keep their order say so themselves.
async fn accept<F>(
    listener: UnixListener,
    most: usize,
    purpose: Purpose,
    serve: impl FnOnce(Held<UnixStream>) -> F + Clone + Send + 'static,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let room = Arc::new(Semaphore::new(most));
    while let Ok(permit) = room.clone().acquire_owned().await {
        match listener.accept().await {
            Ok((stream, _)) => {
                let (turn, serve) = (Turn::wait().await, serve.clone());
                tokio::spawn(async move {
                    if let Ok(stream) = turn.hold(stream, purpose).await {
                        serve(stream).await;
                    }
                    drop(permit);
                });
            }
            Err(error) => {
                tracing::warn!(%error, "could not accept a connection from a runtime process");
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        }
    }
}

struct Sockets {
    origin: Origin,
    events: EventCount,
    launcher: Arc<Launcher>,
    egress: Egress,
}

impl Sockets {
    async fn serve_stub(self: Arc<Self>, stream: Held<UnixStream>) {
        if let Some(backend) = self.launcher.backend.get() {
            backend.stub(self.origin.clone(), stream).await;
        }
    }

    async fn serve_http(self: Arc<Self>, stream: Held<UnixStream>) {
        // What comes in on a socket is a new event, as the answer to a request is not.
        let is_socket = Arc::new(AtomicBool::new(false));
        let (events, counts) = (self.events.clone(), is_socket.clone());
        let stream = InspectWriter::new(stream, move |_| {
            if counts.load(Relaxed) {
                events.add();
            }
        });
        let stream = TokioIo::new(Gated::new(stream, self.origin.gate.clone()));
        let service = service_fn(move |request: http::Request<_>| {
            is_socket.store(
                request.method() == Method::CONNECT || request.headers().contains_key(UPGRADE),
                Relaxed,
            );
            let sockets = self.clone();
            async move { sockets.answer(request.map(Body::new).map(drained)).await }
        });
        let mut server = http1::Builder::new();
        server.auto_date_header(false).preserve_header_case(true).max_headers(MOST_HEADERS);
        // An error means that the process or its gate has gone, which is dealt with elsewhere.
        let _ = server.serve_connection(stream, service).with_upgrades().await;
    }

    async fn answer(&self, mut request: Request) -> io::Result<Response> {
        let (origin, launcher) = (&self.origin, &self.launcher);
        let backend = || launcher.backend.get().ok_or(io::ErrorKind::NotConnected);
        let channel = request.headers_mut().remove(CHANNEL_HEADER);
        // workerd adds no headers to the `CONNECT` of a TCP socket.
        Ok(match channel.as_ref().map_or(Ok(OUTBOUND), |channel| channel.to_str()).unwrap_or_default() {
            OUTBOUND if request.uri().host() == Some(AFTERWORK_HOST) => {
                launcher.life(origin.process).inspect(|life| life.has_afterwork.store(true, Relaxed));
                StatusCode::NO_CONTENT.into_response()
            }
            OUTBOUND => self.go_out(request).await?,
            CACHE => backend()?.cache(origin, request).await,
            TAIL => {
                let event = axum::body::to_bytes(request.into_body(), LONGEST_EVENT).await;
                launcher.tails.trace(&origin.version, &event.unwrap_or_default());
                StatusCode::NO_CONTENT.into_response()
            }
            position => match position.parse().ok().and_then(|n| origin.version.bindings.values().nth(n)) {
                Some(binding) => backend()?.binding(origin, binding, request).await,
                None => StatusCode::NOT_FOUND.into_response(),
            },
        })
    }

    /// A socket learns only that its connection failed, so the author is told why.
    async fn go_out(&self, request: Request) -> io::Result<Response> {
        let host = request.uri().authority().cloned();
        let is_socket = request.method() == Method::CONNECT;
        self.egress.send(request).await.or_else(|error| {
            let host = host.as_ref().map_or("", |host| host.host());
            let message = format!("Could not reach {host}: {error}");
            Line::warning(message).publish(&self.origin.version, Some(&self.launcher.tails));
            // A `fetch` throws only if its connection closes, and a socket only if it is refused.
            if is_socket { Ok(StatusCode::BAD_GATEWAY.into_response()) } else { Err(error) }
        })
    }
}
