//! A node's connections never use up its descriptors, which objects' files and the store need too.
//!
//! A client's WebSocket to an object is three connections on the node that it came in at. Once half
//! of the node's descriptors are in use, it lends each new such connection to an *annex*:
//! a helper process, which holds the descriptor and relays its bytes as one stream of a shared
//! HTTP/2 connection. A node with a high enough limit never starts one.
//!
//! ```text
//! client ── annex ══ one connection ══ node
//! ```
//!
//! Connections for single requests are lent later, so that idle sockets don't slow them down.

mod held;
mod helper;
mod lender;

use std::{
    io,
    os::fd::{AsFd, AsRawFd},
};

pub use held::Held;
pub use helper::serve;
pub use lender::{catch_up, flush};
use rustix::process::{Resource, getrlimit};
use tokio::sync::{Semaphore, SemaphorePermit};

/// The argument with which this program must call [`serve`].
pub const COMMAND: &str = "annex";

/// On the request that opens the stream of a [`Purpose::RequestOrTunnel`].
const TUNNEL_HEADER: &str = "may-tunnel";
const MOST_ANNEXES: usize = 8;
const MOST_TURNS: usize = 32;
/// What each stream may have on its way, in each direction.
const STREAM_WINDOW_BYTES: u32 = 64 << 10;
/// The most that HTTP/2 allows, so that streams which have stalled don't stop the others.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;

/// What a new connection is for.
#[derive(Clone, Copy)]
pub enum Purpose {
    Lasting,
    Request,
    /// A process's requests, of which one may be for a TCP tunnel. An annex passes that tunnel's reset on.
    RequestOrTunnel,
    /// One that is refused then, and never lent.
    Kept,
}

impl Purpose {
    /// How many eighths of the descriptors may be in use before such a connection.
    fn eighths(self) -> usize {
        match self {
            Self::Lasting => 4,
            Self::Request | Self::RequestOrTunnel => 6,
            Self::Kept => 7,
        }
    }
}

/// Fails if the node can't spare a descriptor that was just made.
pub fn afford(descriptor: impl AsFd, purpose: Purpose) -> io::Result<()> {
    // The kernel gives out the lowest number that is free, so all below it are in use.
    let in_use = descriptor.as_fd().as_raw_fd() as usize;
    if in_use < descriptor_limit() / 8 * purpose.eighths() {
        return Ok(());
    }
    Err(io::Error::other("the node is short of descriptors"))
}

/// How many files this process may have open. Those that it starts inherit the limit.
pub fn descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 21) as usize
}

/// An annex needs a few descriptors for itself, and its streams' windows must fit its connection's.
fn annex_capacity() -> usize {
    descriptor_limit().saturating_sub(64).min((CONNECTION_WINDOW_BYTES / STREAM_WINDOW_BYTES) as usize)
}

/// For the branch of a `select!` that must be driven, but whose end decides nothing.
async fn then_wait(work: impl Future) {
    work.await;
    std::future::pending().await
}

/// How many connections can be held at once.
pub fn capacity() -> usize {
    descriptor_limit() / 2 + MOST_ANNEXES * annex_capacity()
}

/// The right to bring one connection. A burst would otherwise use the descriptors up while it waits to be lent.
pub struct Turn {
    _permit: SemaphorePermit<'static>,
}

impl Turn {
    /// To be awaited before connecting, or before accepting the next.
    pub async fn wait() -> Self {
        static TURNS: Semaphore = Semaphore::const_new(MOST_TURNS);
        Self { _permit: TURNS.acquire().await.expect("it is never closed") }
    }

    /// Takes charge of a connection. It fails at [`capacity`], or if an annex can't be started.
    pub async fn hold<S: AsFd + Send + 'static>(self, stream: S, purpose: Purpose) -> io::Result<Held<S>> {
        match afford(&stream, purpose) {
            Ok(()) => Ok(stream.into()),
            Err(error) if matches!(purpose, Purpose::Kept) => Err(error),
            // A lending that stopped halfway would leave the descriptor in the annex for good.
            Err(_) => tokio::spawn(lender::lend(stream, self, purpose)).await?.map(Held::lent),
        }
    }
}
