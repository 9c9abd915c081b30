//! Passes a visitor's request to a stateless process and its answer back, streaming both ways.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
    time::Duration,
};

use axum::{body::Body, response::IntoResponse};
use bytes::Bytes;
use http::{
    HeaderName, HeaderValue, StatusCode, Uri,
    header::{CONNECTION, HOST, SEC_WEBSOCKET_EXTENSIONS},
    uri::{Authority, Scheme},
};
use http_body::{Body as _, Frame, SizeHint};
use hyper::{body::Incoming, upgrade::OnUpgrade};
use leasehold_streams::{
    drained,
    websocket::{self, agree_on_compression, splice},
};

use crate::{
    Booking, Download, Leave, Process, Request, Response, RunError, TICKET_HEADER, Visitor,
    buffers::{Allowance, SMALL_BODY_BYTES},
    config::CF_HEADER,
    connections::Connection,
    error::UNFIT_HEADERS,
    output::Exceptions,
};

const RAY: HeaderName = HeaderName::from_static("cf-ray");
/// The kernel closes a process's connections just before it shows the process as ended.
const EXIT_LAG: Duration = Duration::from_millis(100);

/// A request extension: the JSON text of `request.cf`.
#[derive(Clone, Debug)]
pub struct CfBlob(pub String);

impl Booking {
    /// See [`Runtimes::fetch`](crate::Runtimes::fetch).
    pub async fn fetch(self, request: Request) -> Result<Response, RunError> {
        relay(self, request).await
    }
}

/// The booking lasts as long as the response's body or WebSocket does.
async fn relay(booking: Booking, mut request: Request) -> Result<Response, RunError> {
    address(&mut request);
    let visitor = request.extensions_mut().remove::<OnUpgrade>();
    let ray = request.headers().get(RAY).cloned();
    let upload = count_upload(&booking, &request);
    let ray_number =
        visitor.as_ref().and_then(|_| u64::from_str_radix(ray.as_ref()?.to_str().ok()?, 16).ok());
    let waiting = ray_number.map(|ray| booking.process().life().visitors.wait(ray));
    let awaited = booking.await_answer();
    let sent = booking.process().send(request.map(drained)).await;
    awaited.answered();
    drop(upload);
    let offer = waiting.and_then(|waiting| waiting.answered(&sent.as_ref().ok()?.0));
    let (mut response, connection) = match sent {
        Ok(sent) => sent,
        Err(error) => return unanswered(booking.process(), error, ray).await,
    };
    if response.status() == StatusCode::SWITCHING_PROTOCOLS {
        let visitor = visitor.ok_or(RunError::failed("this connection can't be upgraded"))?;
        response.headers_mut().remove(TICKET_HEADER);
        let mut headers = response.headers().clone();
        let (deflates, leave) = (
            agree_on_compression(&mut headers),
            booking.farewell().leave(booking.process().version().tenant),
        );
        let handler = (hyper::upgrade::on(&mut response), booking);
        let visitor = Visitor { upgrade: visitor, deflates, handler, leave };
        let handed_over = match offer {
            Some(offer) => offer.send(visitor),
            None => Err(visitor),
        };
        let Err(Visitor { upgrade: visitor, handler: (handler, booking), leave, .. }) = handed_over else {
            *response.headers_mut() = headers;
            return Ok(response.map(|_| Body::empty()));
        };
        let life = booking.process().life();
        let is_compressed = response.headers().contains_key(SEC_WEBSOCKET_EXTENSIONS);
        let held = is_compressed.then(|| life.buffers.for_compression());
        let host = SocketHost(booking.process().clone(), leave);
        let socket = splice(visitor, handler, host);
        leasehold_tasks::spawn(async move {
            booking.hold_for_socket(socket).await;
            drop(held);
        });
        return Ok(response.map(|_| Body::empty()));
    }
    if let Some(ray) = ray.filter(|_| Exceptions::is_failure(&response)) {
        booking.process().life().exceptions.get().inspect(|exceptions| exceptions.failed(&ray));
    }
    response.headers_mut().remove(CONNECTION);
    let download = Download::default();
    Ok(response.map(|body| Body::new(Booked { body, download, connection: Some(connection), booking })))
}

struct SocketHost(Process, Leave);

impl websocket::Host for SocketHost {
    fn arrived(&self) {
        self.0.life().events.add();
    }

    async fn stopping(&self) {
        self.1.turn().await;
    }

    async fn has_ended(&self) -> bool {
        tokio::time::timeout(EXIT_LAG, self.0.exited()).await.is_ok() || !self.0.is_alive()
    }
}

/// A handler that throws a retryable error gets the same answer as one that throws any other.
async fn unanswered(
    process: &Process,
    error: RunError,
    ray: Option<HeaderValue>,
) -> Result<Response, RunError> {
    let may_have_thrown = matches!(&error, RunError::Failed(cause) if cause != UNFIT_HEADERS);
    let Some(exceptions) = process.life().exceptions.get().filter(|_| may_have_thrown) else {
        return Err(error);
    };
    tokio::select! {
        biased;
        _ = process.exited() => Err(error),
        has_thrown = exceptions.explain_closing() => {
            has_thrown.then_some(()).ok_or(error)?;
            ray.inspect(|ray| exceptions.failed(ray));
            Ok((StatusCode::INTERNAL_SERVER_ERROR, Body::from("Internal Server Error")).into_response())
        }
    }
}

/// Lets the watchdog allow for the buffers of a large body, which are not the function's own.
fn count_upload(booking: &Booking, request: &Request) -> Option<Allowance> {
    let (life, body) = (booking.process().life(), request.body());
    if body.is_end_stream() || body.size_hint().upper().is_some_and(|bytes| bytes <= SMALL_BODY_BYTES) {
        return None;
    }
    Some(life.buffers.for_upload())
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

struct Booked {
    body: Incoming,
    download: Download,
    connection: Option<Connection>,
    booking: Booking,
}

impl http_body::Body for Booked {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        let Self { body, download, booking, .. } = &mut *self;
        let frame = ready!(Pin::new(body).poll_frame(cx));
        if let Some(data) = frame.as_ref().and_then(|frame| frame.as_ref().ok()?.data_ref()) {
            download.add(data.len(), &booking.process().life().buffers);
        }
        Poll::Ready(frame)
    }

    fn is_end_stream(&self) -> bool {
        self.body.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.body.size_hint()
    }
}

impl Drop for Booked {
    /// If the body was left unread, hyper closes the connection, and it is never taken again.
    fn drop(&mut self) {
        if let Some(connection) = self.connection.take() {
            self.booking.process().connections().keep(connection);
        }
    }
}
