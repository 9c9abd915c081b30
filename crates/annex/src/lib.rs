//! A node's connections never use up its descriptors, which objects' files and the store need too.
//!
//! A client's WebSocket to an object is three connections on the node that it came in at. Half of
//! the node's descriptors are for such connections. Past that, it lends each new one to an *annex*:
//! a helper process, which holds the descriptor and relays its bytes as one stream of a shared
//! HTTP/2 connection. A node with a high enough limit never starts one.
//!
//! ```text
//! client ── annex ══ one connection ══ node
//! ```

mod held;
mod helper;
mod lender;

use std::{
    io,
    os::fd::AsFd,
    sync::{Arc, LazyLock},
};

pub use held::Held;
pub use helper::serve;
use rustix::process::{Resource, getrlimit};
use tokio::sync::Semaphore;

/// The argument with which this program must call [`serve`].
pub const COMMAND: &str = "annex";

const MOST_ANNEXES: usize = 8;
/// What each stream may have on its way, in each direction.
const STREAM_WINDOW_BYTES: u32 = 64 << 10;
/// The most that HTTP/2 allows, so that streams which have stalled don't stop the others.
const CONNECTION_WINDOW_BYTES: u32 = i32::MAX as u32;

static OWN: LazyLock<Arc<Semaphore>> = LazyLock::new(|| Semaphore::new(descriptor_limit() / 2).into());

/// Of this process, and so of those that it starts.
pub fn descriptor_limit() -> usize {
    getrlimit(Resource::Nofile).current.unwrap_or(u64::MAX).min(1 << 21) as usize
}

/// An annex needs a few descriptors for itself, and its streams' windows must fit its connection's.
fn annex_capacity() -> usize {
    descriptor_limit().saturating_sub(64).min((CONNECTION_WINDOW_BYTES / STREAM_WINDOW_BYTES) as usize)
}

/// How many connections can be held at once.
pub fn capacity() -> usize {
    descriptor_limit() / 2 + MOST_ANNEXES * annex_capacity()
}

/// Takes charge of a connection. It fails at [`capacity`], or if an annex can't be started.
pub async fn hold<S: AsFd + Send + 'static>(stream: S) -> io::Result<Held<S>> {
    match OWN.clone().try_acquire_owned() {
        Ok(place) => Ok(Held::from(stream).with(place)),
        // A lending that stopped halfway would leave the descriptor in the annex for good.
        Err(_) => tokio::spawn(lender::lend(stream)).await?.map(Held::lent),
    }
}
