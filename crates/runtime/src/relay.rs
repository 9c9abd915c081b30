//! Passes a visitor's request to a stateless process and its answer back, streaming both ways.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use axum::body::Body;
use bytes::Bytes;
use http::{
    HeaderValue, StatusCode, Uri,
    header::{CONNECTION, HOST},
    uri::{Authority, Scheme},
};
use http_body::{Frame, SizeHint};
use hyper::{body::Incoming, upgrade::OnUpgrade};
use hyper_util::rt::TokioIo;

use crate::{
    Lease, Request, Response, RunError, config::CF_HEADER, connections::Connection, early::drained, pipe,
};

/// A request extension: the JSON text of `request.cf`.
#[derive(Clone, Debug)]
pub struct CfBlob(pub String);

/// The lease lasts as long as the response's body or WebSocket does.
pub(crate) async fn relay(lease: Lease, mut request: Request) -> Result<Response, RunError> {
    address(&mut request);
    let visitor = request.extensions_mut().remove::<OnUpgrade>();
    let (mut response, connection) = lease.process().send(request.map(drained)).await?;
    if response.status() == StatusCode::SWITCHING_PROTOCOLS {
        let visitor = visitor.ok_or(RunError::failed("this connection can't be upgraded"))?;
        tokio::spawn(lease.hold_for_socket(splice(visitor, hyper::upgrade::on(&mut response))));
        return Ok(response.map(|_| Body::empty()));
    }
    response.headers_mut().remove(CONNECTION);
    Ok(response.map(|body| Body::new(Leased { body, connection: Some(connection), lease })))
}

/// Joins two upgraded connections until both have ended.
pub(crate) async fn splice(one: OnUpgrade, other: OnUpgrade) {
    if let Ok((one, other)) = tokio::try_join!(one, other) {
        pipe::join(TokioIo::new(one), TokioIo::new(other)).await;
    }
}

/// Puts the request in the form that workerd's socket takes: a whole URL, and `cf` in a header.
fn address(request: &mut Request) {
    *request.version_mut() = http::Version::HTTP_11;
    match (request.uri().authority(), request.headers().get(HOST)) {
        (Some(authority), None) => {
            let host = HeaderValue::from_str(authority.as_str()).expect("an authority is visible ASCII");
            request.headers_mut().insert(HOST, host);
        }
        (None, Some(host)) => {
            let mut parts = request.uri().clone().into_parts();
            parts.scheme = Some(Scheme::HTTP);
            parts.authority = Authority::try_from(host.as_bytes()).ok();
            // If this is no URL, workerd answers the original with 400.
            if let Ok(uri) = Uri::from_parts(parts) {
                *request.uri_mut() = uri;
            }
        }
        _ => {}
    }
    let cf = request.extensions_mut().remove::<CfBlob>();
    match cf.and_then(|cf| HeaderValue::try_from(ascii(cf.0)).ok()) {
        Some(cf) => request.headers_mut().insert(CF_HEADER, cf),
        None => request.headers_mut().remove(CF_HEADER),
    };
}

/// The same JSON, with escapes for what workerd won't read from a header.
fn ascii(json: String) -> String {
    if json.is_ascii() {
        return json;
    }
    let escape =
        |unit| if unit < 128 { char::from(unit as u8).to_string() } else { format!("\\u{unit:04x}") };
    json.encode_utf16().map(escape).collect()
}

struct Leased {
    body: Incoming,
    connection: Option<Connection>,
    lease: Lease,
}

impl http_body::Body for Leased {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        Pin::new(&mut self.body).poll_frame(cx)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Leased {
    /// If the body was left unread, hyper closes the connection, and it is never taken again.
    fn drop(&mut self) {
        if let Some(connection) = self.connection.take() {
            self.lease.process().connections().keep(connection);
        }
    }
}
