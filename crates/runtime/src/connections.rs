//! Connections to the sockets on which a process listens.

use std::{
    io,
    os::fd::{AsFd, AsRawFd, OwnedFd},
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use axum::body::Body;
use hyper::client::conn::http1::{Builder, SendRequest};
use hyper_util::rt::TokioIo;
use leasehold_annex::{Purpose, Turn};
use leasehold_streams::{AnswerFirst, MOST_HEADERS};
use parking_lot::Mutex;
use rustix::fs::{FileType, Mode, OFlags, fstat, openat};
use tokio::net::UnixStream;

use crate::{Request, RunError};

/// workerd closes a connection that has been idle for 5 s. A request sent just then would fail
/// with its outcome unknown, so we let go well before.
const KEEP_ALIVE: Duration = Duration::from_secs(2);

/// A path to an open file that fits a socket address, however deep the file lies.
fn short_path(file: impl AsFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_fd().as_raw_fd()).into()
}

/// A socket that a process made. It is held open, since the process could otherwise swap it for a
/// link to some other socket on the machine.
pub(crate) struct Listening(OwnedFd);

impl Listening {
    pub fn open(folder: impl AsFd, name: &str) -> io::Result<Self> {
        let file = openat(folder, name, OFlags::PATH | OFlags::NOFOLLOW | OFlags::CLOEXEC, Mode::empty())?;
        match FileType::from_raw_mode(fstat(&file)?.st_mode) {
            FileType::Socket => Ok(Self(file)),
            _ => Err(io::Error::other(format!("{name} is not a socket"))),
        }
    }

    pub fn path(&self) -> PathBuf {
        short_path(&self.0)
    }

    pub async fn connect(&self) -> io::Result<UnixStream> {
        UnixStream::connect(self.path()).await
    }
}

/// Marks a request whose handler does nothing until it has read all of it. If the process ends
/// with some unread, which the kernel reports as a reset, nothing ran.
#[derive(Clone, Copy)]
pub(crate) struct ReadFirst;

pub(crate) struct Connection {
    sender: SendRequest<Body>,
    left_unread: Arc<AtomicBool>,
    is_lent: bool,
    /// When its last response began. workerd may have been idle since, however slowly that was read.
    answered: Instant,
}

impl Connection {
    fn is_fresh(&self) -> bool {
        self.answered.elapsed() < KEEP_ALIVE
    }
}

/// HTTP/1.1 connections to one process, kept alive between requests.
pub(crate) struct Connections {
    socket: Arc<Listening>,
    /// The most recently used is last.
    idle: Mutex<Vec<Connection>>,
}

impl Connections {
    pub fn new(socket: Arc<Listening>) -> Self {
        Self { socket, idle: Mutex::default() }
    }

    /// Give the connection to [`Self::keep`] once the response's body has been read.
    pub async fn send(
        &self,
        mut request: Request,
    ) -> Result<(http::Response<hyper::body::Incoming>, Connection), RunError> {
        let is_read_first = request.extensions().get::<ReadFirst>().is_some();
        let broken = |connection: &Connection, error: hyper::Error| {
            if error.is_parse() {
                RunError::failed(crate::error::UNFIT_HEADERS)
            } else if is_read_first && connection.left_unread.load(Relaxed) {
                RunError::not_started(error)
            } else {
                RunError::failed(error)
            }
        };
        // A WebSocket keeps its connection for good, so it gets one that can be lent.
        let is_socket = request.headers().contains_key(http::header::UPGRADE);
        while !is_socket && let Some(mut connection) = self.take() {
            match connection.sender.try_send_request(request).await {
                Ok(response) => return Ok((response, Connection { answered: Instant::now(), ..connection })),
                Err(mut error) => match error.take_message() {
                    Some(unsent) => request = unsent,
                    None => return Err(broken(&connection, error.into_error())),
                },
            }
        }
        // An annex would hide that a request was left unread.
        let lend_as = (!is_read_first).then_some(if is_socket { Purpose::Lasting } else { Purpose::Request });
        let mut connection = self.open(lend_as).await.map_err(RunError::not_started)?;
        let response = connection.sender.send_request(request).await;
        let response = response.map_err(|error| broken(&connection, error))?;
        Ok((response, Connection { answered: Instant::now(), ..connection }))
    }

    pub fn keep(&self, connection: Connection) {
        if !connection.sender.is_closed() && !connection.is_lent && connection.is_fresh() {
            self.idle.lock().push(connection);
        }
    }

    pub fn close_idle(&self) {
        self.idle.lock().retain(Connection::is_fresh);
    }

    fn take(&self) -> Option<Connection> {
        let mut idle = self.idle.lock();
        // One that isn't ready is still sending a request body that its response didn't wait for.
        let newest = idle.iter().rposition(|connection| connection.sender.is_ready())?;
        Some(idle.remove(newest)).filter(Connection::is_fresh)
    }

    async fn open(&self, lend_as: Option<Purpose>) -> io::Result<Connection> {
        let stream = match lend_as {
            Some(purpose) => Turn::wait().await.hold(self.socket.connect().await?, purpose).await?,
            None => self.socket.connect().await?.into(),
        };
        let (is_lent, stream) = (
            stream.is_lent(),
            AnswerFirst::new(
                stream.map(|it| leasehold_streams::Quiet::new(it, leasehold_model::flaw("quiet"))),
            ),
        );
        let left_unread = stream.left_unread.clone();
        let handshake = Builder::new().max_headers(MOST_HEADERS).handshake(TokioIo::new(stream));
        let (sender, connection) = handshake.await.map_err(io::Error::other)?;
        leasehold_tasks::spawn(connection.with_upgrades());
        Ok(Connection { sender, left_unread, is_lent, answered: Instant::now() })
    }
}
