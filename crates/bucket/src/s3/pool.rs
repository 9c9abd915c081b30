//! Connections that are used again, of which a caller can keep one for several requests in turn.
//!
//! A balancer that is pointed at another store, or a name that is, leaves open connections where they were. So what one
//! request finds says nothing about another, unless both were on one connection. No library's pool promises that.

use std::{
    collections::VecDeque,
    convert::Infallible,
    error::Error,
    sync::Arc,
    time::{Duration, Instant},
};

use bytes::Bytes;
use http::{HeaderValue, Request, Response, Uri, header::HOST};
use http_body_util::combinators::UnsyncBoxBody;
use hyper::{
    body::Incoming,
    client::conn::http1::{Builder, SendRequest},
};
use parking_lot::Mutex;
use tower::ServiceExt;

use super::connection::{Connector, UNSENT_BYTES, connector};

/// A firewall may have forgotten a connection that has rested for longer.
const LONGEST_REST: Duration = Duration::from_secs(90);

type Cause = Box<dyn Error + Send + Sync>;
pub(super) type Body = UnsyncBoxBody<Bytes, Infallible>;
/// Each with the time when it was last used, oldest first.
type Resting = Arc<Mutex<VecDeque<(SendRequest<Body>, Instant)>>>;

tokio::task_local!(static KEPT: Kept);

#[derive(Default)]
struct Kept(Mutex<Option<Connection>>);

impl Drop for Kept {
    fn drop(&mut self) {
        self.0.get_mut().take().into_iter().for_each(Connection::rest);
    }
}

/// The requests that `work` makes in turn, all to one store, use one connection for as long as the store keeps it open.
pub(crate) fn on_one_connection<F: Future>(work: F) -> impl Future<Output = F::Output> {
    KEPT.scope(Kept::default(), work)
}

/// Hands that connection over to `work`, which another task may run.
pub(crate) fn on_this_connection<F: Future>(work: F) -> impl Future<Output = F::Output> {
    KEPT.scope(Kept(KEPT.try_with(|kept| kept.0.lock().take()).ok().flatten().into()), work)
}

/// Closes that connection, which has led to a wrong store.
pub(crate) fn hang_up() {
    _ = KEPT.try_with(|kept| kept.0.lock().take());
}

/// It is closed if it is dropped.
pub(super) struct Connection {
    sender: SendRequest<Body>,
    home: Resting,
}

impl Connection {
    /// For one whose answer has been read to its end.
    pub fn release(self) {
        let mut spare = Some(self);
        _ = KEPT.try_with(|kept| std::mem::swap(&mut *kept.0.lock(), &mut spare));
        spare.into_iter().for_each(Self::rest);
    }

    fn rest(self) {
        self.home.lock().push_back((self.sender, Instant::now()));
    }
}

pub(super) struct Pool {
    connector: Connector,
    resting: Resting,
}

impl Pool {
    pub fn new() -> Self {
        Self { connector: connector(), resting: Resting::default() }
    }

    fn last_rested(&self) -> Option<SendRequest<Body>> {
        let mut resting = self.resting.lock();
        while resting.pop_front_if(|(_, since)| since.elapsed() > LONGEST_REST).is_some() {}
        resting.pop_back().map(|(sender, _)| sender)
    }

    async fn connect(&self, store: Uri) -> Result<SendRequest<Body>, Cause> {
        let stream = self.connector.clone().oneshot(store).await?;
        let (sender, connection) =
            Builder::new().max_buf_size(UNSENT_BYTES as usize).handshake(stream).await?;
        leasehold_tasks::spawn_own(connection);
        Ok(sender)
    }

    pub async fn send(&self, mut request: Request<Body>) -> Result<(Response<Incoming>, Connection), Cause> {
        let store = std::mem::take(request.uri_mut());
        *request.uri_mut() = store.path_and_query().cloned().map(Uri::from).unwrap_or_default();
        let host = HeaderValue::from_str(store.authority().map_or("", |host| host.as_str()))?;
        request.headers_mut().entry(HOST).or_insert(host);
        let home = self.resting.clone();
        let is_ours = |kept: &mut Connection| Arc::ptr_eq(&kept.home, &home);
        let mut kept =
            KEPT.try_with(|kept| kept.0.lock().take_if(is_ours)).ok().flatten().map(|kept| kept.sender);
        // If that one has been closed, a new one is likelier than an old one to lead where it did.
        let is_kept = kept.is_some();
        while let Some(mut sender) = if is_kept { kept.take() } else { self.last_rested() } {
            if sender.ready().await.is_ok() {
                match sender.try_send_request(request).await {
                    Ok(response) => return Ok((response, Connection { sender, home })),
                    // The request comes back if the store had closed the connection before any of it was sent.
                    Err(mut failure) => {
                        request = failure.take_message().ok_or_else(|| failure.into_error())?
                    }
                }
            }
        }
        let mut sender = self.connect(store).await?;
        Ok((sender.send_request(request).await?, Connection { sender, home }))
    }
}

impl std::fmt::Debug for Pool {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Pool(..)")
    }
}
