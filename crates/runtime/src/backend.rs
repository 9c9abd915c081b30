//! What a process may ask of its node, and who the node believes is asking.

use std::sync::Arc;

use leasehold_annex::Held;
use leasehold_model::{
    TenantId,
    version::{Binding, Version},
};
use leasehold_outbound::Way;
use leasehold_streams::Brake;
use tokio::net::UnixStream;

use crate::{Agent, EventCount, Gate, ProcessId, Request, Response};

/// The process behind a socket. Nothing here but an object's depth comes from bytes that the process sent.
#[derive(Clone)]
pub struct Requester {
    pub tenant: TenantId,
    pub version: Arc<Version>,
    pub process: ProcessId,
    /// How deep in a possible loop all of its requests are, or one object's call says that it is.
    pub depth: u8,
    /// Present if the process hosts objects, a cron run, or what cron runs call.
    pub gate: Option<Arc<dyn Gate>>,
    /// Present if the process hosts objects, or what they call.
    pub agent: Option<Arc<Agent>>,
    /// Count what starts its code on a connection that it made, or a listener is taken for a loop.
    pub events: EventCount,
}

impl Requester {
    /// See [`Gate::brake`].
    pub fn brake(&self) -> Option<Arc<dyn Brake>> {
        self.gate.as_ref()?.brake()
    }
}

/// The services behind a function's bindings.
#[async_trait::async_trait]
pub trait Backend: Send + Sync + 'static {
    /// A request on a KV, R2, queue, D1, rate limit or assets binding. It has passed the requester's gate.
    async fn binding(&self, requester: &Requester, binding: &Binding, request: Request) -> Response;

    /// A request of the Cache API. It has passed the requester's gate.
    async fn cache(&self, requester: &Requester, request: Request) -> Response;

    /// The `CONNECT` of a Hyperdrive binding, which doesn't say which. Its tunnel passes the requester's gate.
    fn database(&self, requester: &Requester, request: Request) -> Response;

    /// Serves a connection that carries calls on stubs until it closes. The
    /// stream is not gated: only the callee can tell which object a message comes from.
    async fn stub(&self, requester: Requester, stream: Held<UnixStream>);

    /// Where an outbound request goes. The cluster serves some hosts itself.
    async fn way(&self, sender: &Requester, request: Request) -> Way;
}
