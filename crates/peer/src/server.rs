//! Hears peers. A connection that can't prove the cluster secret, or isn't admitted, reaches no handler.

pub(crate) mod traffic;

use std::{future::poll_fn, net::SocketAddr, sync::Arc, task::Poll, time::Duration};

use axum::{Router, extract::DefaultBodyLimit, routing::post};
use bytes::Bytes;
use hyper::{
    Request,
    server::conn::http2,
    service::{Service, service_fn},
};
use hyper_util::{
    rt::{TokioIo, TokioTimer},
    service::TowerToHyperService,
};
use tokio::net::{TcpListener, TcpStream};
use tokio_rustls::server::TlsStream;

use self::traffic::{Heard, Traffic};
use crate::{
    CONNECTION_WINDOW_BYTES, CONTROL_PATH, Credentials, MAX_CONTROL_BYTES, MAX_FRAME_BYTES, MAX_HEADER_BYTES,
    STREAM_WINDOW_BYTES, tls,
};

/// The ALPN name of a connection from [`crate::Peers::stream`].
pub(crate) const STREAM_PROTOCOL: &[u8] = b"leasehold-stream/1";
const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
/// Only frees what a vanished peer held, so it is in no hurry.
const PING_AFTER: Duration = Duration::from_secs(20);
/// Accepting fails when descriptors run out, and would fail again at once.
const ACCEPT_PAUSE: Duration = Duration::from_millis(50);

/// The next connection on any of a process's listeners.
pub async fn accept(listener: &TcpListener) -> (TcpStream, SocketAddr) {
    loop {
        match listener.accept().await {
            Ok((stream, from)) if stream.set_nodelay(true).is_ok() => return (stream, from),
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, "could not accept a connection");
                tokio::time::sleep(ACCEPT_PAUSE).await;
            }
        }
    }
}

/// Serves requests with `router`, and gives `on_stream` the connections that are not HTTP.
pub async fn serve(
    listener: TcpListener,
    credentials: impl Into<Credentials>,
    router: Router,
    on_stream: impl Fn(TlsStream<TcpStream>) + Send + Sync + 'static,
) {
    let credentials = credentials.into();
    let acceptor = tls::acceptor(&credentials);
    let on_stream = Arc::new(on_stream);
    loop {
        let (stream, from) = accept(&listener).await;
        let (accepting, credentials) = (acceptor.accept(stream), credentials.clone());
        let handshake = tokio::time::timeout(HANDSHAKE_TIMEOUT, async move {
            let mut stream = accepting.await?;
            credentials.admit(tls::peer_greets(stream.get_ref().1), &mut stream).await?;
            std::io::Result::Ok(stream)
        });
        let (router, on_stream) = (router.clone(), on_stream.clone());
        tokio::spawn(async move {
            match handshake.await.unwrap_or_else(|elapsed| Err(elapsed.into())) {
                Ok(stream) if stream.get_ref().1.alpn_protocol() == Some(STREAM_PROTOCOL) => {
                    on_stream(stream)
                }
                Ok(stream) => serve_http(stream, router).await,
                Err(error) => tracing::debug!(%from, %error, "refused a peer connection"),
            }
        });
    }
}

async fn serve_http(stream: TlsStream<TcpStream>, router: Router) {
    let heard = Heard::default();
    let mut http = http2::Builder::new(heard.clone());
    http.timer(TokioTimer::new())
        .keep_alive_interval(PING_AFTER)
        .max_concurrent_streams(None)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .max_frame_size(MAX_FRAME_BYTES)
        .max_header_list_size(MAX_HEADER_BYTES)
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None)
        .auto_date_header(false);
    let (router, noting) = (TowerToHyperService::new(router), heard.clone());
    let service = service_fn(move |request: Request<_>| {
        noting.note(request.uri().path());
        router.call(request)
    });
    let mut connection = Box::pin(http.serve_connection(TokioIo::new(stream), service));
    let carries_requests = poll_fn(|context| match connection.as_mut().poll(context) {
        Poll::Pending if heard.traffic() == Traffic::Control => Poll::Pending,
        polled => Poll::Ready(polled.is_pending()),
    });
    if carries_requests.await {
        leasehold_tasks::spawn(connection);
    }
}

/// The receiving end of [`leasehold_model::Transport`].
pub fn control_router<F>(handle: impl Fn(Bytes) -> F + Clone + Send + Sync + 'static) -> Router
where
    F: Future<Output = Bytes> + Send + 'static,
{
    Router::new()
        .route(CONTROL_PATH, post(move |message: Bytes| handle(message)))
        .layer(DefaultBodyLimit::max(MAX_CONTROL_BYTES))
}
