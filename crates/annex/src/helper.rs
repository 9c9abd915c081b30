//! The annex's side. Its standard input is the shared connection, and descriptors arrive on its
//! standard output.

use std::{
    collections::HashMap,
    io::{self, IoSliceMut},
    mem::MaybeUninit,
    os::fd::{AsFd, OwnedFd},
};

use bytes::Bytes;
use http::{Request, Response};
use http_body_util::Empty;
use hyper::{body::Incoming, server::conn::http2::Builder, service::service_fn};
use hyper_util::rt::{TokioExecutor, TokioIo};
use parking_lot::Mutex;
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use tokio::{
    io::{AsyncBufRead, AsyncWrite, AsyncWriteExt, BufReader, copy_buf, sink},
    net::UnixStream,
};

use crate::{CONNECTION_WINDOW_BYTES, STREAM_WINDOW_BYTES};

/// Every connection has two, and most are idle.
const BUFFER_BYTES: usize = 2048;

/// Runs an annex until its node has gone.
pub async fn serve() -> io::Result<()> {
    let shared = UnixStream::from_std(io::stdin().as_fd().try_clone_to_owned()?.into())?;
    let arrived = Mutex::new(HashMap::new());
    let open = |request: Request<Incoming>| {
        let number = request.uri().host().and_then(|number| number.parse().ok());
        let descriptor = number.ok_or(io::ErrorKind::InvalidInput.into());
        let descriptor = descriptor.and_then(|number| take(&mut arrived.lock(), number));
        std::future::ready(descriptor.map(|descriptor| {
            tokio::spawn(relay(descriptor, request));
            Response::new(Empty::<Bytes>::new())
        }))
    };
    Builder::new(TokioExecutor::new())
        .max_concurrent_streams(None)
        .max_pending_accept_reset_streams(usize::MAX)
        .max_local_error_reset_streams(None)
        .initial_stream_window_size(STREAM_WINDOW_BYTES)
        .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
        .serve_connection(TokioIo::new(shared), service_fn(open))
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

async fn relay(descriptor: OwnedFd, request: Request<Incoming>) -> io::Result<()> {
    // Reading, writing and shutting down are the same calls on a TCP socket.
    let mut connection = UnixStream::from_std(descriptor.into())?;
    let stream = TokioIo::new(hyper::upgrade::on(request).await.map_err(io::Error::other)?);
    let ((from_far, to_far), (from_node, to_node)) = (connection.split(), tokio::io::split(stream));
    let mut from_node = BufReader::with_capacity(BUFFER_BYTES, from_node);
    // Each way ends by itself: a process may answer and close while the node is still sending.
    let outward = async {
        pass_on(&mut from_node, to_far).await;
        copy_buf(&mut from_node, &mut sink()).await.map(drop)
    };
    tokio::join!(pass_on(BufReader::with_capacity(BUFFER_BYTES, from_far), to_node), outward).1
}

/// An error at either end is passed on as the end.
async fn pass_on(mut from: impl AsyncBufRead + Unpin, mut to: impl AsyncWrite + Unpin) {
    _ = copy_buf(&mut from, &mut to).await;
    _ = to.shutdown().await;
}
