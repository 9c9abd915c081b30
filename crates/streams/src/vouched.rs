//! A request body whose sender says when it is whole.
//!
//! workerd writes the last chunk of a body that it is giving up on, too. So `glue/calls/bodies.js` names a random
//! word in a header, and sends that word after a body that has really ended.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use axum::{body::Body, extract::Request};
use bytes::{Bytes, BytesMut};
use http_body::Frame;

const HEADER: &str = "leasehold-last-word";

/// Takes the header and the word off. The body then fails if it ends without the word.
pub fn vouched(mut request: Request) -> Request {
    let Some(word) = request.headers_mut().remove(HEADER) else { return request };
    // A redirect that drops the body keeps the headers.
    if http_body::Body::is_end_stream(request.body()) {
        return request;
    }
    // No text has the first byte, so a short chunk of text is never held back.
    let word = [b"\xff", word.as_bytes()].concat().into();
    request.map(|body| Body::new(Vouched { body, word, held: BytesMut::new() }))
}

struct Vouched {
    body: Body,
    word: Box<[u8]>,
    /// What may be the start of the word, which begins a chunk of its own.
    held: BytesMut,
}

impl http_body::Body for Vouched {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let Self { body, word, held } = self.get_mut();
        while let Some(frame) = ready!(Pin::new(&mut *body).poll_frame(cx)) {
            let piece = frame?.into_data().unwrap_or_default();
            held.extend_from_slice(&piece);
            let kept =
                [&held[..], &piece].into_iter().find(|end| word.starts_with(end)).map_or(0, <[u8]>::len);
            let data = held.split_to(held.len() - kept);
            if !data.is_empty() {
                return Poll::Ready(Some(Ok(Frame::data(data.freeze()))));
            }
        }
        Poll::Ready((**held != **word).then(|| Err(axum::Error::new("the request's body was cut short"))))
    }
}
