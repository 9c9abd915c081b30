//! The network as the control plane sees it: one message out, one message back.

use std::{fmt, sync::Arc};

use bytes::Bytes;
use serde::{Deserialize, Serialize};

/// Where a node or coordinator hears its peers, as `host:port`.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Address(pub Arc<str>);

impl From<&str> for Address {
    fn from(address: &str) -> Self {
        Self(address.into())
    }
}

impl fmt::Display for Address {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

/// Why a call to a peer gave no answer, by what the caller may do next.
#[derive(Clone, Debug, thiserror::Error)]
pub enum CallError {
    /// The peer never saw the call, so it is safe to send again or elsewhere.
    #[error("could not reach the peer: {0}")]
    NotSent(String),
    /// The call may have run.
    #[error("lost the peer during a call: {0}")]
    OutcomeUnknown(String),
}

/// Sends a control message and waits for its answer. The caller sets the time limit.
#[async_trait::async_trait]
pub trait Transport: Send + Sync + 'static {
    async fn call(&self, to: &Address, message: Bytes) -> Result<Bytes, CallError>;

    /// Whether the peer's machine takes a connection for it, as it does even while the peer gets no processor.
    async fn is_listening(&self, _peer: &Address) -> bool {
        true
    }

    /// Sends later calls on a new connection, since the present one may lead to a process that is gone.
    fn reconnect(&self, _peer: &Address) {}
}
