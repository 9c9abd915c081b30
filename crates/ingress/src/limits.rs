//! Cloudflare's limits on a request's size, and ours on how slowly bodies may come and go.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering},
    },
    time::Duration,
};

use axum::body::{Body, HttpBody};
use futures::stream;
use http::{Request, Response, header::CONTENT_LENGTH};
use http_body_util::{BodyExt, LengthLimitError, Limited, StreamBody};
use tokio::{sync::mpsc, time::timeout};
use tower_http::timeout::TimeoutBody;

use crate::refusal::Refusal;

pub(crate) const MAX_URL_BYTES: usize = 16 * 1024;
pub(crate) const MAX_HEADER_BYTES: usize = 128 * 1024;
pub(crate) const MAX_BODY_BYTES: usize = 100 * 1024 * 1024;
const BODY_PAUSE_TIMEOUT: Duration = Duration::from_secs(60);

/// Says whether a body of unstated length has run past the limit.
pub(crate) struct Overrun(Option<Arc<AtomicBool>>);

impl Overrun {
    pub fn happened(&self) -> bool {
        self.0.as_ref().is_some_and(|overran| overran.load(Ordering::Relaxed))
    }
}

pub(crate) fn check_head(request: &Request<Body>) -> Result<(), Refusal> {
    if request.uri().path_and_query().is_some_and(|url| url.as_str().len() > MAX_URL_BYTES) {
        return Err(Refusal::UrlTooLong);
    }
    let headers = request.headers().iter().map(|(name, value)| name.as_str().len() + value.len());
    if headers.sum::<usize>() > MAX_HEADER_BYTES {
        return Err(Refusal::HeadersTooLarge);
    }
    Ok(())
}

pub(crate) fn limit_body(request: &mut Request<Body>, most_bytes: usize) -> Result<Overrun, Refusal> {
    if request.body().size_hint().lower() > most_bytes as u64 {
        return Err(Refusal::BodyTooLarge);
    }
    if request.body().is_end_stream() {
        return Ok(Overrun(None));
    }
    let overran = Arc::new(AtomicBool::new(false));
    let noted = overran.clone();
    let body = TimeoutBody::new(BODY_PAUSE_TIMEOUT, std::mem::take(request.body_mut()));
    *request.body_mut() = Body::new(Limited::new(body, most_bytes).map_err(move |error| {
        noted.store(error.is::<LengthLimitError>(), Ordering::Relaxed);
        error
    }));
    Ok(Overrun(Some(overran)))
}

/// Lets go of the response's source, and fails the response, if the client takes none of it for
/// too long. The kernel does that for HTTP/1.1, but an HTTP/2 client can stall each of its streams
/// on a healthy connection, and every one holds a connection to a runtime process.
pub(crate) fn drop_if_unread(response: &mut Response<Body>) {
    if response.body().is_end_stream() {
        return;
    }
    let mut source = std::mem::take(response.body_mut());
    if let Some(length) = source.size_hint().exact() {
        response.headers_mut().entry(CONTENT_LENGTH).or_insert(length.into());
    }
    let (frames, mut taken) = mpsc::channel(1);
    leasehold_tasks::spawn(async move {
        while let Ok(Ok(place)) = timeout(BODY_PAUSE_TIMEOUT, frames.reserve()).await {
            let frame = tokio::select! {
                frame = source.frame() => frame,
                () = frames.closed() => return,
            };
            let is_last = !matches!(frame, Some(Ok(_)));
            place.send(frame);
            if is_last {
                return;
            }
        }
    });
    let stalled = || Some(Err(axum::Error::new("the client stopped reading")));
    let frames = stream::poll_fn(move |cx| taken.poll_recv(cx).map(|frame| frame.unwrap_or_else(stalled)));
    *response.body_mut() = Body::new(StreamBody::new(frames));
}

#[cfg(test)]
mod tests {
    use futures::StreamExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_slow_source_is_waited_for_and_a_stalled_reader_is_not() {
        for (reader_pause, is_whole) in [(BODY_PAUSE_TIMEOUT / 2, true), (BODY_PAUSE_TIMEOUT * 4, false)] {
            let held = Arc::new(());
            let source = stream::repeat(held.clone()).take(3).then(async |_| {
                tokio::time::sleep(BODY_PAUSE_TIMEOUT * 2).await;
                std::io::Result::Ok("abc")
            });
            let mut response = Response::new(Body::from_stream(source));
            drop_if_unread(&mut response);
            tokio::time::sleep(reader_pause).await;
            assert_eq!(Arc::strong_count(&held) > 1, is_whole);
            let read = response.into_body().collect().await.ok().map(|body| body.to_bytes());
            assert_eq!(read, is_whole.then(|| "abcabcabc".into()));
        }
    }
}
