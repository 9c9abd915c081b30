//! Forwards a request for a WebSocket, which HTTP/2 can't upgrade.
//!
//! The two bodies of one call between the nodes carry an HTTP/1.1 connection, and the request is forwarded on that.

use std::{convert::Infallible, io, sync::Arc};

use axum::{body::Body, extract::State, response::IntoResponse};
use futures::TryStreamExt;
use http::{Request, Response, StatusCode};
use hyper::{
    body::Incoming,
    client::conn::http1::{self as client, SendRequest},
    server::conn::http1 as server,
    service::service_fn,
    upgrade::OnUpgrade,
};
use hyper_util::rt::TokioIo;
use leasehold_model::{Address, CallError};
use leasehold_peer::Peers;
use leasehold_streams::{MOST_HEADERS, pipe::splice};
use tokio::io::{AsyncRead, AsyncWrite, DuplexStream};
use tokio_util::io::{ReaderStream, StreamReader};

use crate::{Ingress, forward, offer::ASK_TIMEOUT};

pub(crate) const PATH: &str = "/ingress/tunnel";
const BUFFER_BYTES: usize = 8 << 10;

pub(crate) struct Tunnel(SendRequest<Body>);

impl Tunnel {
    /// Nothing has been run if there is none, as with a node of 0.2.1.
    pub async fn open(peers: &Peers, node: &Address) -> Option<Self> {
        let (writer, body) = outgoing();
        let opening = peers.request(node, Request::post(PATH).body(body).ok()?);
        let answer = tokio::time::timeout(ASK_TIMEOUT, opening).await.ok()?.ok()?;
        let incoming = answer.status().is_success().then(|| answer.into_body())?;
        let handshake = client::Builder::new().max_headers(MOST_HEADERS).handshake(joined(incoming, writer));
        let (sender, connection) = handshake.await.ok()?;
        tokio::spawn(connection.with_upgrades());
        Some(Self(sender))
    }

    pub async fn send(mut self, mut request: Request<Body>) -> Result<Response<Body>, CallError> {
        let visitor = request.extensions_mut().remove::<OnUpgrade>();
        let response = self.0.send_request(request).await;
        let mut response = response.map_err(|error| CallError::OutcomeUnknown(error.to_string()))?;
        if let Some(visitor) = visitor.filter(|_| response.status() == StatusCode::SWITCHING_PROTOCOLS) {
            tokio::spawn(splice(visitor, hyper::upgrade::on(&mut response)));
        }
        Ok(response.map(Body::new))
    }
}

pub(crate) async fn serve(State(ingress): State<Arc<Ingress>>, incoming: Body) -> Body {
    let run = service_fn(move |request: Request<Incoming>| {
        let answer = forward::run(State(ingress.clone()), request.map(Body::new));
        async { Ok::<_, Infallible>(answer.await.into_response()) }
    });
    let (writer, body) = outgoing();
    let mut http = server::Builder::new();
    http.auto_date_header(false).max_headers(MOST_HEADERS);
    tokio::spawn(http.serve_connection(joined(incoming, writer), run).with_upgrades());
    body
}

/// The body has what is written, and ends when the writer does.
fn outgoing() -> (DuplexStream, Body) {
    let (writer, reader) = tokio::io::duplex(BUFFER_BYTES);
    (writer, Body::from_stream(ReaderStream::new(reader)))
}

fn joined(incoming: Body, writer: DuplexStream) -> TokioIo<impl AsyncRead + AsyncWrite + Unpin + Send> {
    let reader = StreamReader::new(incoming.into_data_stream().map_err(io::Error::other));
    TokioIo::new(tokio::io::join(reader, writer))
}
