//! The output gate: nothing that an object did after a commit leaves the node until that commit is
//! in the bucket, and nothing leaves a node that may have been deposed.
//!
//! ```text
//! workerd   publish commit ── write reply
//! node                                    read reply ── drain ring ── wait for storage ── send reply
//! ```
//!
//! The caller has read its bytes before it asks to pass. So every commit that they can depend on
//! is in the ring by then, and draining it puts that commit ahead of storage's own gate.

use std::sync::{Arc, Weak};

use futures::{FutureExt, future::BoxFuture};
use leasehold_model::{ObjectKey, flaw};
use leasehold_runtime::{Closed, Gate};
use tokio_util::sync::CancellationToken;

use crate::host::Host;

/// For output that is known to be one object's. It waits for that object's commits alone.
pub struct ObjectGate {
    pub host: Arc<Host>,
    pub key: ObjectKey,
    pub saved: leasehold_storage::Gate,
    /// Cancelled before the grant ends.
    pub cut: CancellationToken,
}

impl Gate for ObjectGate {
    fn pass(&self) -> BoxFuture<'static, Result<(), Closed>> {
        let passed = pass(&self.host, Some(self.key), &self.saved);
        // Checked after the drain: until the cut, the object's commits are still this grant's.
        if self.cut.is_cancelled() { closed() } else { passed }
    }
}

/// For any other output of a process. It waits for all of the node's commits.
pub struct ProcessGate(pub Weak<Host>);

impl Gate for ProcessGate {
    fn pass(&self) -> BoxFuture<'static, Result<(), Closed>> {
        self.0.upgrade().map_or_else(closed, |host| pass(&host, None, &host.storage.gate()))
    }
}

fn closed() -> BoxFuture<'static, Result<(), Closed>> {
    std::future::ready(Err(Closed)).boxed()
}

fn pass(
    host: &Arc<Host>,
    key: Option<ObjectKey>,
    saved: &leasehold_storage::Gate,
) -> BoxFuture<'static, Result<(), Closed>> {
    if flaw("no-gate") {
        return std::future::ready(Ok(())).boxed();
    }
    if host.storage.has_room() && host.drained().is_ok_and(|intake| intake.unfinished(key.as_ref()).is_none())
    {
        return saved.pass().map(|passed| passed.map_err(|_| Closed)).boxed();
    }
    let (host, saved) = (host.clone(), saved.clone());
    async move {
        host.storage.room().await.map_err(|_| Closed)?;
        // Output can follow an operation such as `deleteAll()` before that is marked as whole.
        let unfinished = host.drained()?.unfinished(key.as_ref());
        if let Some(mut finished) = unfinished {
            _ = finished.changed().await;
            drop(host.drained()?);
        }
        saved.pass().await.map_err(|_| Closed)
    }
    .boxed()
}
