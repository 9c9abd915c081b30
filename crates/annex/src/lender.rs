//! The node's side. A descriptor goes to an annex with a number, and a `CONNECT` to that number
//! then opens its stream. A `DELETE` closes it, which the stream's end can't: that shuts only one way.
//! A `PATCH` says that the stream's coming end is no clean end of its tunnel.

use std::{
    io::{self, IoSlice},
    mem::MaybeUninit,
    os::{
        fd::{AsFd, BorrowedFd, OwnedFd},
        unix::net as blocking,
    },
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use http::Method;
use http_body_util::Empty;
use hyper::{
    client::conn::http2::{Builder, SendRequest},
    upgrade::Upgraded,
};
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use rustix::net::{SendAncillaryBuffer, SendAncillaryMessage, SendFlags, sendmsg};
use tokio::{
    io::{AsyncWriteExt, Interest},
    net::{UnixDatagram, UnixStream},
    process::Command,
    sync::{Mutex, OwnedSemaphorePermit, RwLock, Semaphore},
};

use crate::{
    COMMAND, CONNECTION_WINDOW_BYTES, MOST_ANNEXES, Purpose, STREAM_WINDOW_BYTES, TUNNEL_HEADER, Turn,
    annex_capacity, then_wait,
};

/// An annex that has sent nothing for the first time is asked, and is killed if it takes the second to answer.
const PING_AFTER: Duration = Duration::from_secs(1);
const LONGEST_SILENCE: Duration = Duration::from_secs(6);

static ANNEXES: Mutex<Vec<Arc<Annex>>> = Mutex::const_new(Vec::new());
/// Read by each loan that is ending, unless [`flush`] is already waiting for the earlier ones.
static ENDING: RwLock<()> = RwLock::const_new(());

struct Annex {
    streams: SendRequest<Empty<Bytes>>,
    descriptors: UnixDatagram,
    room: Arc<Semaphore>,
    last_number: AtomicU64,
}

pub(crate) struct Lent(Option<Loan>);

struct Loan {
    annex: Arc<Annex>,
    number: u64,
    stream: TokioIo<Upgraded>,
    /// It may be a tunnel, and has not been shut down.
    would_reset: bool,
    _place: OwnedSemaphorePermit,
}

impl Lent {
    pub fn stream(&mut self) -> &mut TokioIo<Upgraded> {
        &mut self.loan().stream
    }

    /// The stream, for a caller that is about to shut it down.
    pub fn stream_to_end(&mut self) -> &mut TokioIo<Upgraded> {
        self.loan().would_reset = false;
        self.stream()
    }

    fn loan(&mut self) -> &mut Loan {
        self.0.as_mut().expect("only `drop` takes it")
    }
}

impl Drop for Lent {
    fn drop(&mut self) {
        if let (Some(loan), Ok(tokio)) = (self.0.take(), tokio::runtime::Handle::try_current()) {
            let ending = ENDING.try_read();
            tokio.spawn(async move {
                loan.end().await;
                drop(ending);
            });
        }
    }
}

/// Waits until the kernel has all that was written to the connections that have been dropped so far.
/// An annex ends with its node, and loses whatever it still holds.
pub async fn flush() {
    drop(ENDING.write().await);
}

/// Waits until each annex has got about as far as what has been written to its connections so far.
pub async fn catch_up() {
    /// No descriptor has it.
    const NOBODY: u64 = 0;
    let annexes = ANNEXES.lock().await.clone();
    for answer in Vec::from_iter(annexes.iter().map(|annex| annex.ask(Method::DELETE, NOBODY))) {
        _ = answer.await;
    }
}

impl Loan {
    /// The place is kept until the annex has closed the descriptor. So is the stream, since dropping
    /// it would reset it, and lose what the annex has yet to pass on.
    async fn end(mut self) {
        let ask = |method| self.annex.ask(method, self.number);
        if self.would_reset && ask(Method::PATCH).await.is_err() {
            return;
        }
        let closed = ask(Method::DELETE);
        let finish = async {
            self.stream.shutdown().await?;
            tokio::io::copy(&mut self.stream, &mut tokio::io::sink()).await
        };
        tokio::select! {
            _ = closed => {}
            () = then_wait(finish) => {}
        }
    }
}

pub(crate) async fn lend(stream: impl AsFd, turn: Turn, purpose: Purpose) -> io::Result<Lent> {
    let (annex, place) = find_room().await?;
    let number = annex.last_number.fetch_add(1, Relaxed) + 1;
    let descriptor = stream.as_fd();
    annex.descriptors.async_io(Interest::WRITABLE, || send(&annex.descriptors, number, descriptor)).await?;
    drop((stream, turn));
    let mut request = http::Request::connect(number.to_string());
    let would_reset = matches!(purpose, Purpose::RequestOrTunnel);
    if would_reset {
        request = request.header(TUNNEL_HEADER, 1);
    }
    let request = request.body(Empty::new()).map_err(io::Error::other)?;
    let response = annex.streams.clone().send_request(request).await.map_err(io::Error::other)?;
    let upgraded = hyper::upgrade::on(response).await.map_err(io::Error::other)?;
    Ok(Lent(Some(Loan { annex, number, stream: TokioIo::new(upgraded), would_reset, _place: place })))
}

fn send(socket: &UnixDatagram, number: u64, descriptor: BorrowedFd) -> io::Result<usize> {
    let (descriptors, mut space) = ([descriptor], [MaybeUninit::uninit(); rustix::cmsg_space!(ScmRights(1))]);
    let mut control = SendAncillaryBuffer::new(&mut space);
    control.push(SendAncillaryMessage::ScmRights(&descriptors));
    Ok(sendmsg(socket, &[IoSlice::new(&number.to_le_bytes())], &mut control, SendFlags::NOSIGNAL)?)
}

async fn find_room() -> io::Result<(Arc<Annex>, OwnedSemaphorePermit)> {
    let mut annexes = ANNEXES.lock().await;
    annexes.retain(|annex| !annex.streams.is_closed());
    let room = |annex: &Arc<Annex>| Some((annex.clone(), annex.room.clone().try_acquire_owned().ok()?));
    let mut found = annexes.iter().find_map(room);
    if found.is_none() && annexes.len() < MOST_ANNEXES {
        found = room(annexes.push_mut(Annex::start().await?.into()));
    }
    found.ok_or_else(|| io::Error::other("the node holds as many connections as it can"))
}

impl Annex {
    /// The request is sent at once.
    fn ask(
        &self,
        method: Method,
        number: u64,
    ) -> impl Future<Output = hyper::Result<impl Send + use<>>> + use<> {
        let request = http::Request::builder().method(method).uri(format!("http://{number}/"));
        self.streams.clone().send_request(request.body(Empty::new()).expect("a number is a host"))
    }

    /// It ends when its connection does, and so with this process.
    async fn start() -> io::Result<Self> {
        let (streams, their_streams) = UnixStream::pair()?;
        let (descriptors, their_descriptors) = blocking::UnixDatagram::pair()?;
        descriptors.set_nonblocking(true)?;
        // This path leads to the running program even after an upgrade has replaced its file.
        let mut command = Command::new("/proc/self/exe");
        command.arg0("leasehold").arg(COMMAND).env_clear();
        // A Ctrl-C is for the node, which needs its connections while it drains.
        command.process_group(0);
        command.stdin(OwnedFd::from(their_streams.into_std()?)).stdout(OwnedFd::from(their_descriptors));
        let mut child = command.spawn()?;
        drop(command);
        let (streams, connection) = Builder::new(TokioExecutor::new())
            .timer(TokioTimer::new())
            .keep_alive_interval(PING_AFTER)
            .keep_alive_timeout(LONGEST_SILENCE)
            .keep_alive_while_idle(true)
            .initial_stream_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .handshake(TokioIo::new(streams))
            .await
            .map_err(io::Error::other)?;
        tracing::warn!(
            "short of descriptors, so lending connections to an annex; a higher limit would be faster"
        );
        tokio::spawn(async move {
            let ended = connection.await;
            _ = child.start_kill();
            let status = child.wait().await;
            tracing::warn!(?ended, ?status, "an annex ended, and its connections with it");
        });
        let (descriptors, room) =
            (UnixDatagram::from_std(descriptors)?, Semaphore::new(annex_capacity()).into());
        Ok(Self { streams, descriptors, room, last_number: 0.into() })
    }
}
