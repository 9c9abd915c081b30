//! Holds a token until a response has left the node, as a drain and a tenant's limit on requests need.
//!
//! A body's end is too early to tell by: HTTP/2 takes a whole chunk at once, which may be a whole
//! asset, and sends it only as fast as the client reads. So each chunk counts until it is dropped.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use axum::body::{Body, Bytes, HttpBody};
use hyper::body::{Frame, SizeHint};

pub(crate) struct Unsent<T, K> {
    content: T,
    token: K,
}

impl<K: Clone + Send + Unpin + 'static> Unsent<Body, K> {
    pub fn track(content: Body, token: K) -> Body {
        if content.is_end_stream() { content } else { Body::new(Self { content, token }) }
    }
}

impl<K> AsRef<[u8]> for Unsent<Bytes, K> {
    fn as_ref(&self) -> &[u8] {
        &self.content
    }
}

impl<K: Clone + Send + Unpin + 'static> HttpBody for Unsent<Body, K> {
    type Data = Bytes;
    type Error = axum::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, axum::Error>>> {
        let frame = Pin::new(&mut self.content).poll_frame(cx);
        let track = |content| Bytes::from_owner(Unsent { content, token: self.token.clone() });
        frame.map_ok(|frame| frame.map_data(track))
    }

    fn is_end_stream(&self) -> bool {
        self.content.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.content.size_hint()
    }
}
