//! Keeps a tenant's requests, however large or many, from taking the node's threads or its memory.
//!
//! An answer is built on the API's own threads, so it never holds up a renewal of the lease or another tenant's
//! objects. It then counts against its tenant's share until the client has read it.

use std::{
    num::NonZero,
    sync::{Arc, mpsc},
    thread,
};

use async_task::Runnable;
use axum::{
    body::{Body, HttpBody},
    extract::{FromRequestParts, Request, State},
    middleware::Next,
    response::Response,
};
use bytes::Bytes;
use http_body_util::BodyExt;
use leasehold_model::Share;
use parking_lot::Mutex;
use tokio::runtime::Handle;

use crate::{
    Api, access,
    auth::Call,
    change::{PATIENCE, busy},
    envelope::Result,
};

/// For all the answers that one node has built and its clients have yet to read.
pub const ANSWER_BYTES: u64 = 256 << 20;
/// A connection's own buffers take as much, and a tenant that has used its share up can still deploy.
const UNCOUNTED_BYTES: u64 = 64 << 10;

/// They only poll. The tasks, timers and connections that a request begins may serve the whole node, and go to its runtime.
#[derive(Clone)]
pub struct Threads(mpsc::Sender<Runnable>);

impl Threads {
    pub fn start() -> Self {
        let (sender, receiver) = mpsc::channel::<Runnable>();
        let receiver = Arc::new(Mutex::new(receiver));
        for _ in 0..thread::available_parallelism().map_or(1, NonZero::get).div_ceil(4).max(2) {
            let (node, receiver) = (Handle::current(), receiver.clone());
            thread::spawn(move || {
                let _entered = node.enter();
                for task in std::iter::from_fn(|| receiver.lock().recv().ok()) {
                    task.run();
                }
            });
        }
        Self(sender)
    }
}

pub async fn aside(State(Threads(queue)): State<Threads>, request: Request, next: Next) -> Response {
    let (task, answer) =
        async_task::spawn(access::carried(next.run(request)), move |task| _ = queue.send(task));
    task.schedule();
    answer.await
}

/// A read whose answer has no room lets go of it, waits for that room, and is made again.
pub async fn within_share(State(api): State<Api>, request: Request, next: Next) -> Result<Response> {
    let (mut head, body) = request.into_parts();
    let tenant = Call::from_request_parts(&mut head, &api).await.map(|call| call.tenant.id);
    let answer = next.clone().run(Request::from_parts(head.clone(), body)).await;
    // A stream holds little at a time, and says no size.
    let bytes = answer.body().size_hint().lower().min(ANSWER_BYTES / 2);
    let Some(tenant) = tenant.ok().filter(|_| bytes > UNCOUNTED_BYTES) else { return Ok(answer) };
    match api.answers.take(tenant, bytes) {
        Some(share) => Ok(keeping(share, answer)),
        None if head.method.is_safe() => {
            drop(answer);
            let share =
                api.env.timeout(PATIENCE, api.answers.wait(tenant, bytes)).await.map_err(|_| busy())?;
            Ok(keeping(share, next.run(Request::from_parts(head, Body::empty())).await))
        }
        // It has had its effect, which the client must hear of.
        None => Ok(answer),
    }
}

/// Keeps a share of memory until the last part of `bytes` has been dropped.
pub fn holding(bytes: Bytes, share: impl Send + 'static) -> Bytes {
    struct Piece<S> {
        bytes: Bytes,
        _share: S,
    }
    impl<S> AsRef<[u8]> for Piece<S> {
        fn as_ref(&self) -> &[u8] {
            &self.bytes
        }
    }
    Bytes::from_owner(Piece { bytes, _share: share })
}

/// Keeps a share of memory until the last byte of a response's body has been written or dropped.
pub fn keeping(share: Share, response: Response) -> Response {
    let share = Arc::new(share);
    let keep = move |bytes| holding(bytes, share.clone());
    response.map(|body| Body::new(body.map_frame(move |frame| frame.map_data(&keep))))
}
