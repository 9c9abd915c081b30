//! The node's end of the sockets that a process connects to.
//!
//! Each process has sockets of its own, so the [`Requester`] is fixed before a byte is read. A request
//! only chooses among the bindings of that process's own version.

use std::{
    io,
    os::fd::OwnedFd,
    pin::pin,
    sync::{
        Arc, LazyLock,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::Duration,
};

use axum::{body::Body, response::IntoResponse};
use http::{Method, StatusCode, header::UPGRADE};
use hyper::{server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use leasehold_annex::{Held, Purpose, Turn, descriptor_limit};
use leasehold_model::{Shares, TenantId};
use leasehold_outbound::Egress;
use leasehold_streams::{Braked, MOST_HEADERS, Masked, Resetting, drained, vouched};
use rustix::net::{AddressFamily, SocketFlags, SocketType, socket_with};
use tokio::{
    net::{UnixListener, UnixStream},
    sync::{Semaphore, mpsc},
};
use tokio_util::{io::InspectWriter, sync::CancellationToken};

use crate::{
    Backend, CfBlob, Gated, Request, Requester, Response,
    config::{
        AFTERWORK_HOST, CACHE, CF_HEADER, CHANNEL_HEADER, GATEWAY_SOCKET, NODE_SOCKET, OUTBOUND, SPANS,
        STUB_SOCKET, TAIL,
    },
    launcher::Launcher,
    pool::StorageCalls,
    tail::LONGEST_EVENT,
};

/// The connections that one process may have open on a socket, so that one function can't use up the node's
/// descriptors. Each call on a binding is one, and takes two descriptors in a process that exits when it has none left.
fn most_connections() -> usize {
    (descriptor_limit() * 9 / 20).min(16_384)
}

/// Each WebSocket that a function passes on to an object keeps a connection to the stub socket.
fn most_stub_connections() -> usize {
    (descriptor_limit() / 3).min(65_536)
}

/// The connections of all processes together. The node's other half is for clients, and for reaching the processes.
static CONNECTIONS: LazyLock<Shares> = LazyLock::new(|| Shares::new(leasehold_annex::capacity() as u64 / 2));

/// What processes ask of their node. It waits until there is a [`Backend`], whose parts need the runtime in turn.
#[must_use]
pub struct Incoming(mpsc::UnboundedReceiver<Listeners>);

impl Incoming {
    pub(crate) fn new() -> (mpsc::UnboundedSender<Listeners>, Self) {
        let (sender, receiver) = mpsc::unbounded_channel();
        (sender, Self(receiver))
    }

    pub async fn serve(mut self, backend: Arc<dyn Backend>) {
        while let Some(listeners) = self.0.recv().await {
            let exited = listeners.exited.clone();
            tokio::spawn(exited.run_until_cancelled_owned(listeners.serve(backend.clone())));
        }
    }
}

/// One process's sockets, before they are served.
pub(crate) struct Listeners {
    sockets: [UnixListener; 3],
    requester: Requester,
    launcher: Arc<Launcher>,
    exited: CancellationToken,
}

/// A process's sockets to its node, before its launch has bound them.
pub(crate) struct Unbound([OwnedFd; 3]);

impl Unbound {
    pub fn new() -> io::Result<Self> {
        let flags = SocketFlags::CLOEXEC | SocketFlags::NONBLOCK;
        let new = || socket_with(AddressFamily::UNIX, SocketType::STREAM, flags, None);
        Ok(Self([new()?, new()?, new()?]))
    }

    pub fn with_paths(&self) -> io::Result<Vec<(&'static str, OwnedFd)>> {
        let paths = [NODE_SOCKET, STUB_SOCKET, GATEWAY_SOCKET].into_iter();
        paths.zip(&self.0).map(|(path, socket)| Ok((path, socket.try_clone()?))).collect()
    }
}

/// Serves the sockets of a process that has been launched, until `exited` is cancelled.
pub(crate) fn serve(
    Unbound(sockets): Unbound,
    requester: Requester,
    launcher: Arc<Launcher>,
    exited: &CancellationToken,
) -> io::Result<()> {
    let [node, stub, gateway] = sockets.map(|socket| UnixListener::from_std(socket.into()));
    let sockets = [node?, stub?, gateway?];
    let listeners = Listeners { sockets, requester, launcher: launcher.clone(), exited: exited.clone() };
    // With nobody to serve them, the process's connections are refused.
    _ = launcher.node.listeners.send(listeners);
    Ok(())
}

impl Listeners {
    async fn serve(self, backend: Arc<dyn Backend>) {
        let Self { sockets: [node, stub, gateway], requester, launcher, .. } = self;
        let egress = Egress::new(launcher.node.network.clone(), requester.tenant, requester.brake());
        let tenant = requester.tenant;
        let sockets = Arc::new(Sockets { requester, launcher, egress, backend });
        let for_stubs = sockets.clone();
        let serve_stub = move |it| for_stubs.clone().serve_stub(it);
        tokio::join!(
            accept(node, tenant, most_connections(), Purpose::RequestOrTunnel, move |it| sockets
                .clone()
                .serve_http(it)),
            accept(stub, tenant, most_stub_connections(), Purpose::Lasting, serve_stub.clone()),
            // It must not break with an annex, since workerd reorders calls while it connects again.
            accept(gateway, tenant, most_connections(), Purpose::Kept, serve_stub),
        );
    }
}

/// Connections are lent side by side, as many as have a [`Turn`]. They may be served out of order,
/// which no call relies on: those that must keep their order say so themselves.
///
/// One past `most`, or past its tenant's share, is closed, which fails its call. Left to wait, it would still take the process's descriptors,
/// and those ahead of it may last for ever.
async fn accept<F>(
    listener: UnixListener,
    tenant: TenantId,
    most: usize,
    purpose: Purpose,
    serve: impl FnOnce(Held<UnixStream>) -> F + Clone + Send + 'static,
) where
    F: Future<Output = ()> + Send + 'static,
{
    let room = Arc::new(Semaphore::new(most));
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                let Some(permit) = room.clone().try_acquire_owned().ok().zip(CONNECTIONS.take(tenant, 1))
                else {
                    metrics::counter!("leasehold_process_connections_refused_total").increment(1);
                    continue;
                };
                let (turn, serve) = (Turn::wait().await, serve.clone());
                leasehold_tasks::spawn(async move {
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

/// workerd makes up such a host for each Hyperdrive binding.
fn is_for_database(request: &Request) -> bool {
    request.method() == Method::CONNECT
        && request.uri().host().is_some_and(|it| it.ends_with(".hyperdrive.local"))
}

struct Sockets {
    requester: Requester,
    launcher: Arc<Launcher>,
    egress: Egress,
    backend: Arc<dyn Backend>,
}

impl Sockets {
    async fn serve_stub(self: Arc<Self>, stream: Held<UnixStream>) {
        self.backend.stub(self.requester.clone(), stream).await;
    }

    async fn serve_http(self: Arc<Self>, stream: Held<UnixStream>) {
        let _counted = self.launcher.life(self.requester.process).map(|life| life.connections.clone());
        // What comes in on a socket is a new event, as the answer to a request is not.
        let is_socket = Arc::new(AtomicBool::new(false));
        let (events, counts) = (self.requester.events.clone(), is_socket.clone());
        let stream = InspectWriter::new(stream.map(Resetting::new), move |_| {
            if counts.load(Relaxed) {
                events.add();
            }
        });
        let stream = TokioIo::new(Masked::new(Gated::new(stream, self.requester.gate.clone())));
        let brake = self.requester.brake();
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
        let _ = Braked::new(pin!(server.serve_connection(stream, service).with_upgrades()), brake).await;
    }

    async fn answer(&self, mut request: Request) -> io::Result<Response> {
        let (requester, launcher) = (&self.requester, &self.launcher);
        let channel = request.headers_mut().remove(CHANNEL_HEADER);
        // workerd adds no headers to the `CONNECT` of a TCP socket.
        Ok(match channel.as_ref().map_or(Ok(OUTBOUND), |channel| channel.to_str()).unwrap_or_default() {
            OUTBOUND if request.uri().host() == Some(AFTERWORK_HOST) => {
                launcher.life(requester.process).inspect(|life| life.has_afterwork.store(true, Relaxed));
                StatusCode::NO_CONTENT.into_response()
            }
            OUTBOUND if is_for_database(&request) => self.backend.database(requester, request),
            OUTBOUND => self.go_out(vouched(request)).await?,
            CACHE => self.backend.cache(requester, request).await,
            SPANS => {
                launcher.reports.collect_spans(requester.version.clone(), request.into_body()).await;
                StatusCode::NO_CONTENT.into_response()
            }
            TAIL => {
                let event = axum::body::to_bytes(request.into_body(), LONGEST_EVENT).await;
                launcher.tails.trace(&requester.version, &event.unwrap_or_default());
                StatusCode::NO_CONTENT.into_response()
            }
            position => {
                match position.parse().ok().and_then(|n| requester.version.bindings.values().nth(n)) {
                    Some(binding) => {
                        let call = self.backend.binding(requester, binding, request);
                        match StorageCalls::are_made_on(binding).then(|| launcher.life(requester.process)) {
                            Some(Some(life)) => life.storage_calls.count(call).await,
                            _ => call.await,
                        }
                    }
                    None => StatusCode::NOT_FOUND.into_response(),
                }
            }
        })
    }

    /// A socket learns only that its connection failed, so the author is told why.
    async fn go_out(&self, mut request: Request) -> io::Result<Response> {
        let host = request.uri().authority().cloned();
        let is_socket = request.method() == Method::CONNECT;
        if let Some(cf) = request.headers_mut().remove(CF_HEADER) {
            // For the function at a custom domain, should the request go there.
            request.extensions_mut().insert(CfBlob(String::from_utf8_lossy(cf.as_bytes()).into()));
            for warning in self.egress.warnings(&cf) {
                self.launcher.warn(&self.requester.version, warning);
            }
        }
        let depth = leasehold_outbound::take_object_depth(request.headers_mut(), &self.requester.version);
        let requester =
            Requester { depth: self.requester.depth.max(depth.unwrap_or(0)), ..self.requester.clone() };
        let way = |request| self.backend.way(&requester, request);
        self.egress.send(request, way).await.or_else(|error| {
            let host = host.as_ref().map_or("", |host| host.host());
            let message = format!("Could not reach {host}: {error}");
            self.launcher.warn(&self.requester.version, message);
            // A `fetch` throws only if its connection closes, and a socket only if it is refused.
            if is_socket { Ok(StatusCode::BAD_GATEWAY.into_response()) } else { Err(error) }
        })
    }
}

#[cfg(test)]
mod tests {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    use super::*;

    #[tokio::test]
    async fn a_tenant_whose_other_processes_hold_its_share_leaves_connections_for_another() {
        let (folder, [greedy, other]) = (tempfile::tempdir().unwrap(), [1, 2].map(|id| TenantId([id; 16])));
        let _held = Vec::from_iter(std::iter::from_fn(|| CONNECTIONS.take(greedy, 1)));
        for (tenant, expected) in [(greedy, ""), (other, "served")] {
            let path = folder.path().join(tenant.to_string());
            let serve = async |mut stream: Held<_>| stream.write_all(b"served").await.unwrap();
            tokio::spawn(accept(UnixListener::bind(&path).unwrap(), tenant, 10, Purpose::Request, serve));
            let mut answer = String::new();
            UnixStream::connect(path).await.unwrap().read_to_string(&mut answer).await.unwrap();
            assert_eq!(answer, expected);
        }
    }
}
