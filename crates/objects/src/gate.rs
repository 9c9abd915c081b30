//! The output gate: nothing that an object did after a commit leaves the node until that commit is
//! in the bucket, and nothing leaves a node that may have been deposed.
//!
//! ```text
//! workerd   publish commit ── write reply
//! node                                    read reply ── drain ring ── wait for storage ── send reply
//! ```
//!
//! The caller has read its bytes before it asks to pass. So every commit that they can depend on
//! is in the ring by then, and draining it puts that commit ahead of storage's own gate. Where
//! workerd sends before it commits, the ring says so by then, and the gate waits for that commit too.

use std::sync::{Arc, Weak};

use futures::{
    FutureExt,
    future::{BoxFuture, OptionFuture},
};
use leasehold_model::{ObjectKey, flaw};
use leasehold_runtime::{Closed, Gate, Order, Origin};
use tokio::sync::OwnedRwLockReadGuard;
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
        let passed = pass(&self.host, Some((self.key, self.saved.clone())));
        // Checked after the drain: until the cut, the object's commits are still this grant's.
        if self.cut.is_cancelled() { closed() } else { passed }
    }
}

/// An object's gate, as one call sees it.
pub struct CallGate {
    object: Arc<ObjectGate>,
    /// As of the call's start.
    undone_turns: Option<u64>,
}

impl CallGate {
    pub fn new(object: Arc<ObjectGate>) -> Self {
        let undone_turns = object.host.intake().undone_turns(&object.key);
        Self { object, undone_turns }
    }
}

impl Gate for CallGate {
    fn pass(&self) -> BoxFuture<'static, Result<(), Closed>> {
        self.object.pass()
    }

    fn has_undone_writes(&self) -> bool {
        // Once the object has left, what had passed its gate may still be on its way.
        self.object.host.intake().undone_turns(&self.object.key) > self.undone_turns
    }
}

/// For any other output of a process. It waits for all of the process's commits. Whatever the process
/// has heard from outside has passed a gate already.
pub struct ProcessGate(pub Weak<Host>);

impl Gate for ProcessGate {
    fn pass(&self) -> BoxFuture<'static, Result<(), Closed>> {
        self.0.upgrade().map_or_else(closed, |host| pass(&host, None))
    }

    fn has_undone_writes_since(&self, origin: &Origin) -> bool {
        self.0.upgrade().is_none_or(|host| {
            host.intake().undone_at_ms(origin.object.as_ref()).is_some_and(|at_ms| origin.may_precede(at_ms))
        })
    }

    fn starting_call(&self) -> Option<OwnedRwLockReadGuard<()>> {
        self.0.upgrade()?.unstarted_calls.clone().try_read_owned().ok()
    }
}

/// Takes the way of a call's answer: behind what the process has been given so far, and through its gate.
pub async fn probe(host: &Arc<Host>) -> bool {
    tokio::select! {
        _ = host.orders.change_grant(Order::Check) => pass(host, None).await.is_ok(),
        () = host.ended() => false,
    }
}

fn closed() -> BoxFuture<'static, Result<(), Closed>> {
    std::future::ready(Err(Closed)).boxed()
}

fn pass(
    host: &Arc<Host>,
    object: Option<(ObjectKey, leasehold_storage::Gate)>,
) -> BoxFuture<'static, Result<(), Closed>> {
    if flaw("no-gate") || object.is_none() && host.is_settled() && host.drained().is_ok() {
        return std::future::ready(Ok(())).boxed();
    }
    // Without a key, it is the whole process that is waited for.
    let key = object.as_ref().map(|(key, _)| *key);
    let saved = move |host: &Host| {
        let own = OptionFuture::from(object.map(|(_, gate)| gate.pass()));
        let all = OptionFuture::from(key.is_none().then(|| host.saved.pass()));
        async { own.await.transpose().and(all.await.transpose()).map(drop).map_err(|_| Closed) }
    };
    if host.storage.has_room() && host.drained().is_ok_and(|intake| intake.unfinished(key.as_ref()).is_none())
    {
        return saved(host).boxed();
    }
    let host = host.clone();
    async move {
        host.storage.room().await.map_err(|_| Closed)?;
        // Output can follow an operation such as `deleteAll()`, or a write, before its commit.
        let unfinished = host.drained()?.unfinished(key.as_ref());
        if let Some(finished) = unfinished {
            finished.await;
            drop(host.drained()?);
        }
        saved(&host).await
    }
    .boxed()
}
