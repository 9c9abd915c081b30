//! Traffic between a cluster's processes: HTTP/2 over TLS, on which both ends prove that they hold
//! the cluster's [`Secret`], and then pass each other's [`Admission`].

mod abortive;
mod admission;
mod client;
mod pem;
mod secret;
mod server;
mod shunned;
mod tls;
mod trust;

pub use admission::{Admission, Credentials};
pub use client::Peers;
pub use pem::read_pem;
pub use secret::{Secret, SecretError};
pub use server::{accept, control_router, serve};
pub use shunned::Shunned;
pub use tls::crypto;
pub use trust::{outside_tls, unchecked_tls};

/// Where [`leasehold_model::Transport`] messages are posted.
const CONTROL_PATH: &str = "/control";
/// The largest control message, which is a snapshot of the catalog.
const MAX_CONTROL_BYTES: usize = 1 << 30;

/// What one stream may have unread.
const STREAM_WINDOW_BYTES: u32 = 1 << 20;
/// As large as HTTP/2 allows, so that streams which nobody reads can't stall their neighbours.
const CONNECTION_WINDOW_BYTES: u32 = (1 << 31) - 1;
const MAX_FRAME_BYTES: u32 = 1 << 17;
/// Room for a client's URL and headers, and ours.
const MAX_HEADER_BYTES: u32 = 1 << 19;

#[cfg(test)]
mod tests;
