//! The annex's side. Its standard input is the shared connection, and descriptors arrive on its
//! standard output.

use std::{
    collections::HashMap,
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, OwnedFd},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use http::{Method, Request, Response};
use http_body_util::Empty;
use hyper::{body::Incoming, server::conn::http2::Builder, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use leasehold_streams::Resetting;
use parking_lot::Mutex;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use tokio::{
    io::{AsyncRead, AsyncWrite, AsyncWriteExt, BufReader, copy_buf, sink, split},
    net::UnixStream,
    sync::oneshot,
    task::JoinHandle,
    time::timeout,
};

use crate::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES, TUNNEL_HEADER, then_wait};

/// Every connection has two, and most are idle.
const BUFFER_BYTES: usize = 2048;
/// How long what the node wrote to a connection may take to leave, once it has dropped that.
const LINGER: Duration = Duration::from_secs(60);

struct Relay {
    wanted: oneshot::Sender<()>,
    is_cut: Arc<AtomicBool>,
    task: JoinHandle<io::Result<()>>,
}

impl Relay {
    fn start(descriptor: OwnedFd, request: Request<Incoming>) -> Self {
        let (wanted, unwanted) = oneshot::channel();
        let is_cut = Arc::new(AtomicBool::new(false));
        let was_cut = is_cut.clone();
        let task = tokio::spawn(async move {
            // Reading, writing and shutting down are the same calls on a TCP socket.
            let connection = UnixStream::from_std(descriptor.into())?;
            if request.headers().contains_key(TUNNEL_HEADER) {
                relay(Resetting::surely(connection), request, &was_cut, unwanted).await
            } else {
                relay(connection, request, &was_cut, unwanted).await
            }
        });
        Self { wanted, is_cut, task }
    }

    async fn close(mut self) {
        drop(self.wanted);
        _ = timeout(LINGER, &mut self.task).await;
        self.task.abort();
    }
}

/// Runs an annex until its node has gone.
pub async fn serve() -> io::Result<()> {
    let shared = UnixStream::from_std(io::stdin().as_fd().try_clone_to_owned()?.into())?;
    let (arrived, relays) = (Mutex::new(HashMap::new()), Mutex::new(HashMap::<u64, Relay>::new()));
    let answer = |request: Request<Incoming>| {
        let number = request.uri().host().and_then(|number| number.parse().ok());
        let to_close = number.ok_or(io::ErrorKind::InvalidInput.into()).and_then(|number| {
            if request.method() == Method::DELETE {
                return Ok(relays.lock().remove(&number));
            }
            if request.method() == Method::PATCH {
                relays.lock().get(&number).inspect(|relay| relay.is_cut.store(true, SeqCst));
                return Ok(None);
            }
            let descriptor = take(&mut arrived.lock(), number)?;
            relays.lock().insert(number, Relay::start(descriptor, request));
            io::Result::Ok(None)
        });
        async move {
            if let Some(relay) = to_close? {
                relay.close().await;
            }
            io::Result::Ok(Response::new(Empty::<Bytes>::new()))
        }
    };
    Builder::new(TokioExecutor::new())
        .max_concurrent_streams(None)
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .serve_connection(TokioIo::new(shared), service_fn(answer))
        .await
        .map_err(io::Error::other)
}

/// A descriptor is sent before its stream is opened, though not in the same order as the others.
fn take(arrived: &mut HashMap<u64, OwnedFd>, wanted: u64) -> io::Result<OwnedFd> {
    loop {
        if let Some(descriptor) = arrived.remove(&wanted) {
            return Ok(descriptor);
        }
        let (mut number, mut space) = ([0; 8], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
        let mut control = RecvAncillaryBuffer::new(&mut space);
        recvmsg(io::stdout(), &mut [IoSliceMut::new(&mut number)], &mut control, RecvFlags::DONTWAIT)?;
        if let Some(RecvAncillaryMessage::ScmRights(descriptors)) = control.drain().next() {
            arrived.extend(descriptors.map(|descriptor| (u64::from_le_bytes(number), descriptor)));
        }
    }
}

async fn relay(
    connection: impl AsyncRead + AsyncWrite,
    request: Request<Incoming>,
    is_cut: &AtomicBool,
    unwanted: oneshot::Receiver<()>,
) -> io::Result<()> {
    let stream = TokioIo::new(hyper::upgrade::on(request).await.map_err(io::Error::other)?);
    let ((from_far, mut to_far), (from_node, mut to_node)) = (split(connection), split(stream));
    let mut from_node = BufReader::with_capacity(BUFFER_BYTES, from_node);
    // Each way ends by itself: a process may answer and close while the node is still sending.
    let outward = async {
        if copy_buf(&mut from_node, &mut to_far).await.is_ok() && !is_cut.load(SeqCst) {
            _ = to_far.shutdown().await;
        }
        _ = copy_buf(&mut from_node, &mut sink()).await;
        _ = unwanted.await;
    };
    // An error is passed on as the end. The node reads only protocols that can tell that from their own.
    let inward = async {
        _ = copy_buf(&mut BufReader::with_capacity(BUFFER_BYTES, from_far), &mut to_node).await;
        _ = to_node.shutdown().await;
    };
    tokio::select! {
        () = then_wait(inward) => {}
        () = outward => {}
    }
    Ok(())
}
