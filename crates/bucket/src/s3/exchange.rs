//! One request to a store and its answer, which may take any time so long as bytes keep moving.
//!
//! No redirect is followed. A gateway that sent a put to a page of its own would have that page's 200 confirm it.

use std::{convert::Infallible, error::Error, time::Duration};

use bytes::{Bytes, BytesMut};
use futures::{StreamExt, stream};
use http::{
    HeaderValue, Response, StatusCode, Uri,
    header::{CONTENT_LENGTH, CONTENT_RANGE, ETAG, RANGE, USER_AGENT},
};
use http_body_util::{BodyExt, Empty, StreamBody};
use hyper::body::{Body, Frame};
use hyper_util::client::proxy::matcher::Matcher;
use leasehold_model::Env;
use object_store::client::{
    HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpResponseBody, HttpService,
};

use super::{connection::CONNECT_TIMEOUT, pool::Pool};
use crate::Progress;

const LONGEST_STALL: Duration = Duration::from_secs(30);
/// An upload is handed over in pieces of this size.
const PIECE_BYTES: usize = 16 << 10;
/// Pieces that are taken this soon after the first have only filled buffers on this machine.
const FILLING: Duration = Duration::from_millis(50);
/// A download has moved once this much more has come, so that a trickle counts as a stall.
const STEP_BYTES: usize = 4 << 10;
/// An answer's own word on its length is believed this far.
const MOST_RESERVED_BYTES: u64 = 64 << 20;
/// A download that breaks any sooner is begun again, after a pause.
const LEAST_RESUMED_BYTES: usize = 64 << 10;

/// Marks an answer that has only the start of its body.
#[derive(Clone, Debug, thiserror::Error)]
#[error("{0}")]
struct Broken(String);

type Cause = Box<dyn Error + Send + Sync>;

#[derive(Debug)]
pub(super) enum Exchanger {
    Direct(Pool),
    /// The environment names a proxy for the store.
    Proxied(reqwest::Client),
}

impl Exchanger {
    pub fn to(store: &str) -> Result<Self, Cause> {
        if Matcher::from_env().intercept(&store.parse::<Uri>()?).is_none() {
            return Ok(Self::Direct(Pool::new()));
        }
        let client = reqwest::Client::builder().redirect(reqwest::redirect::Policy::none()).http1_only();
        let client = client.tls_backend_preconfigured(leasehold_peer::outside_tls(&[]));
        Ok(Self::Proxied(client.connect_timeout(CONNECT_TIMEOUT).build()?))
    }

    async fn exchange(&self, request: HttpRequest, progress: &Progress) -> Result<Response<Bytes>, Cause> {
        let (mut head, body) = request.into_parts();
        let content = body.collect().await?.to_bytes();
        head.headers
            .insert(USER_AGENT, HeaderValue::from_static(concat!("leasehold/", env!("CARGO_PKG_VERSION"))));
        if !content.is_empty() {
            head.headers.insert(CONTENT_LENGTH, content.len().into());
        }
        let pieces = (!content.is_empty()).then(|| pieces(content, progress.clone()));
        match self {
            Self::Direct(pool) => {
                let body = match pieces {
                    Some(pieces) => StreamBody::new(pieces.map(Frame::data).map(Ok)).boxed_unsync(),
                    None => Empty::new().boxed_unsync(),
                };
                let (response, connection) = pool.send(http::Request::from_parts(head, body)).await?;
                receive(response, progress)
                    .await
                    .inspect(|it| _ = it.extensions().get::<Broken>().is_none().then(|| connection.release()))
            }
            Self::Proxied(client) => {
                let body = pieces.map(|pieces| reqwest::Body::wrap_stream(pieces.map(Ok::<_, Infallible>)));
                let request = http::Request::from_parts(head, body.unwrap_or_default()).try_into()?;
                receive(Response::<reqwest::Body>::from(client.execute(request).await?), progress).await
            }
        }
    }
}

fn pieces(mut content: Bytes, progress: Progress) -> impl futures::Stream<Item = Bytes> {
    let mut first = None;
    stream::iter(std::iter::from_fn(move || {
        if first.get_or_insert_with(std::time::Instant::now).elapsed() > FILLING {
            progress.note();
        }
        (!content.is_empty()).then(|| content.split_to(content.len().min(PIECE_BYTES)))
    }))
}

async fn receive<B>(response: Response<B>, progress: &Progress) -> Result<Response<Bytes>, Cause>
where
    B: Body<Data = Bytes, Error: Into<Cause>> + Unpin,
{
    let (mut head, mut body) = response.into_parts();
    let mut content = BytesMut::with_capacity(body.size_hint().lower().min(MOST_RESERVED_BYTES) as usize);
    while let Some(frame) = body.frame().await {
        let steps = content.len() / STEP_BYTES;
        match frame.map_err(Into::into) {
            Ok(frame) => content.extend_from_slice(&frame.into_data().unwrap_or_default()),
            Err(cause) if content.len() >= LEAST_RESUMED_BYTES && head.headers.contains_key(ETAG) => {
                head.extensions.insert(Broken(cause.to_string()));
                break;
            }
            Err(cause) => return Err(cause),
        }
        if content.len() / STEP_BYTES > steps {
            progress.note();
        }
    }
    Ok(Response::from_parts(head, content.freeze()))
}

/// A store may answer a range that covers a whole file with 200, which the library refuses.
fn accept_whole_file(range: Option<HeaderValue>, response: &mut Response<Bytes>) -> Option<()> {
    let asked: usize = range?.to_str().ok()?.strip_prefix("bytes=0-")?.parse().ok()?;
    let last = response.body().len().checked_sub(1).filter(|last| *last <= asked)?;
    if response.status() == StatusCode::OK && response.headers().contains_key(ETAG) {
        *response.status_mut() = StatusCode::PARTIAL_CONTENT;
        response.headers_mut().insert(CONTENT_RANGE, format!("bytes 0-{last}/{}", last + 1).parse().ok()?);
    }
    Some(())
}

#[async_trait::async_trait]
impl HttpService for Exchanger {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let (env, range) = (Env::system(), request.headers().get(RANGE).cloned());
        let progress = Progress::new(&env);
        let answer =
            progress.wait(env.now() + LONGEST_STALL, LONGEST_STALL, self.exchange(request, &progress));
        let mut response =
            (answer.await.map_err(|stalled| HttpError::new(HttpErrorKind::Timeout, stalled))?)
                .map_err(|cause| HttpError::new_boxed(HttpErrorKind::Request, cause))?;
        if let Some(broken) = response.extensions_mut().remove::<Broken>() {
            let frames =
                |start| [Ok(Frame::data(start)), Err(HttpError::new(HttpErrorKind::Request, broken))];
            return Ok(
                response.map(|start| HttpResponseBody::new(StreamBody::new(stream::iter(frames(start)))))
            );
        }
        accept_whole_file(range, &mut response);
        Ok(response.map(Into::into))
    }
}
