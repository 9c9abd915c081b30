//! TCP sockets. workerd asks for each with a `CONNECT`, and the node does any TLS.
//!
//! `glue/sockets.js` puts what it wants into the host name, as
//! `<step>.<token>.<host>.<name or v6>.leasehold.invalid`. A `startTls` takes three tunnels:
//!
//! 1. `open` dials, and relays plain bytes.
//! 2. `hold` says that the coming end of that tunnel is no end of the connection.
//! 3. `upgrade` takes the connection once all plain bytes have been sent on it, and shakes hands.
//!
//! They may arrive in any order, except that `open` ends only after `hold` has been answered.

use std::{collections::HashMap, io, sync::Arc, time::Duration};

use axum::{body::Body, response::IntoResponse};
use http::StatusCode;
use hyper::upgrade::OnUpgrade;
use hyper_util::rt::TokioIo;
use leasehold_streams::pipe;
use parking_lot::Mutex;
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt},
    sync::Notify,
};
use tokio_util::sync::CancellationToken;

use crate::{
    Request, Response,
    network::{Line, Outside},
};

const HANDOVER_TIME: Duration = Duration::from_secs(60);
const MOST_HANDOVERS: usize = 4096;

/// Where the steps of one `startTls` meet.
#[derive(Default)]
struct Handover {
    held: CancellationToken,
    connection: Mutex<Option<Outside>>,
    /// The plain tunnel is over, whether or not it left a connection.
    ended: CancellationToken,
    taken: Notify,
}

#[derive(Default)]
pub(super) struct Tunnels(Mutex<HashMap<String, Arc<Handover>>>);

/// A step's share in a [`Handover`], which is forgotten once no step has one.
struct Share {
    tunnels: Arc<Tunnels>,
    token: String,
    handover: Option<Arc<Handover>>,
}

impl Tunnels {
    pub async fn open(self: &Arc<Self>, line: &Line, mut request: Request) -> io::Result<Response> {
        let inside = hyper::upgrade::on(&mut request);
        let (Some(name), Some(port)) = (request.uri().host(), request.uri().port_u16()) else {
            return Ok(StatusCode::BAD_REQUEST.into_response());
        };
        let (step, token, host) = parse(name).unwrap_or(("plain", "", name.to_owned()));
        match step {
            "plain" => relay(inside, line.dial(&host, port).await?),
            "tls" => relay(inside, line.secure(line.dial(&host, port).await?, &host).await?),
            "open" => {
                let share = self.share(token)?;
                let ended = share.ended.clone().drop_guard();
                let outside = match line.dial(&host, port).await {
                    Ok(outside) => outside,
                    Err(error) => {
                        // An `upgrade` that is on its way should learn of this, not wait.
                        tokio::spawn(async move {
                            tokio::time::timeout(Duration::from_secs(2), share.taken.notified()).await
                        });
                        return Err(error);
                    }
                };
                tokio::spawn(async move {
                    let connection = relay_until_held(inside, outside, &share).await.ok().flatten();
                    *share.connection.lock() = connection;
                    drop(ended);
                    if share.held.is_cancelled() {
                        let _ = tokio::time::timeout(HANDOVER_TIME, share.taken.notified()).await;
                    }
                });
            }
            "hold" => {
                let share = self.share(token)?;
                share.held.cancel();
                tokio::spawn(
                    async move { tokio::time::timeout(HANDOVER_TIME, share.ended.cancelled()).await },
                );
            }
            "upgrade" => {
                let share = self.share(token)?;
                tokio::time::timeout(HANDOVER_TIME, share.ended.cancelled()).await?;
                let outside = share.connection.lock().take();
                share.taken.notify_one();
                relay(inside, line.secure(outside.ok_or(io::ErrorKind::NotConnected)?, &host).await?);
            }
            _ => return Ok(StatusCode::BAD_REQUEST.into_response()),
        }
        Ok(Response::new(Body::empty()))
    }

    fn share(self: &Arc<Self>, token: &str) -> io::Result<Share> {
        let mut handovers = self.0.lock();
        if handovers.len() >= MOST_HANDOVERS && !handovers.contains_key(token) {
            return Err(io::Error::other("the function has too many sockets open"));
        }
        let handover = Some(handovers.entry(token.to_owned()).or_default().clone());
        Ok(Share { tunnels: self.clone(), token: token.to_owned(), handover })
    }
}

impl std::ops::Deref for Share {
    type Target = Handover;

    fn deref(&self) -> &Handover {
        self.handover.as_ref().expect("it is taken only on drop")
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        let mut handovers = self.tunnels.0.lock();
        if self.handover.take().is_some_and(|handover| Arc::strong_count(&handover) == 2) {
            handovers.remove(&self.token);
        }
    }
}

fn parse(name: &str) -> Option<(&str, &str, String)> {
    let (step, rest) = name.strip_suffix(".leasehold.invalid")?.split_once('.')?;
    let (token, rest) = rest.split_once('.')?;
    let (host, form) = rest.rsplit_once('.')?;
    Some((step, token, if form == "v6" { host.replace('-', ":") } else { host.to_owned() }))
}

fn relay(inside: OnUpgrade, outside: impl AsyncRead + AsyncWrite + Send + 'static) {
    tokio::spawn(async move {
        if let Ok(inside) = inside.await {
            pipe::join(TokioIo::new(inside), outside).await;
        }
    });
}

/// Gives the connection back if the tunnel ended for a `startTls`.
async fn relay_until_held(
    inside: OnUpgrade,
    mut outside: Outside,
    handover: &Handover,
) -> io::Result<Option<Outside>> {
    let (from_code, to_code) = tokio::io::split(TokioIo::new(inside.await.map_err(io::Error::other)?));
    let (from_server, mut to_server) = tokio::io::split(&mut outside);
    let outward = async {
        pipe::carry(from_code, &mut to_server).await?;
        if handover.held.is_cancelled() { Ok(()) } else { to_server.shutdown().await }
    };
    let inward = pipe::carry_to_end(from_server, to_code);
    tokio::try_join!(outward, async { handover.held.run_until_cancelled(inward).await.unwrap_or(Ok(())) })?;
    Ok(handover.held.is_cancelled().then_some(outside))
}
