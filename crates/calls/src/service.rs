//! Calls on service bindings. They run on the caller's node, in a process of the stateless pool.

use std::{fmt::Display, sync::Arc};

use axum::response::IntoResponse;
use foldhash::HashMap;
use http::StatusCode;
use leasehold_assets::Routed;
use leasehold_model::{TenantId, catalog::Tenant, version::Version};
use leasehold_runtime::{Origin, Request, Response, RunError, config::channel_service};
use parking_lot::Mutex;

use crate::{
    Node,
    destination::Service,
    failure::{Failure, Severity},
    line::{Line, Progress},
    order::Turn,
    wire::workerd::Recipient,
};

/// Each tenant's calls that have no answer yet. They pass no ingress, so nothing else would stop a
/// function that calls itself.
#[derive(Default)]
pub struct Unanswered(Mutex<HashMap<TenantId, u32>>);

struct Counted<'a>(&'a Unanswered, TenantId);

impl Unanswered {
    fn count(&self, tenant: &Tenant) -> Result<Counted<'_>, Failure> {
        let mut counts = self.0.lock();
        let count = counts.entry(tenant.id).or_default();
        if *count >= tenant.limits.concurrent_requests {
            return Err(Failure::BACKLOG);
        }
        *count += 1;
        Ok(Counted(self, tenant.id))
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        self.0.0.lock().entry(self.1).and_modify(|count| *count -= 1);
    }
}

/// Relays a call until it ends. Either way it gives what to tell whatever still waits on it.
pub async fn call(
    node: &Arc<Node>,
    origin: &Origin,
    line: &Line,
    mut turn: Turn,
    Service { function, entrypoint, props, binding }: Service,
    cf: Option<String>,
    is_fetch: bool,
) -> Result<Failure, Failure> {
    let first = line.receive().await;
    turn.wait().await?;
    let (first, (tenant, target)) = (first?, target(node, origin, &function).await?);
    let mut counted = Some(node.unanswered.count(&tenant)?);

    // Assets are served by the node, which speaks HTTP only as HTTP. A process that has the binding
    // turns the call into that, and sends it to `fetch_with_assets`.
    let through_assets = binding.filter(|_| is_fetch && entrypoint.is_none() && target.assets.is_some());
    let channel = through_assets.map(|(version, position)| (version, channel_service(&position.to_string())));
    let (version, recipient) = match &channel {
        Some((version, channel)) => (*version, Recipient::Service(channel)),
        None => (target.id, Recipient::Entrypoint { name: entrypoint.as_deref(), props: props.as_ref() }),
    };
    let lease = node.runtimes.lease(&tenant, version).await.map_err(|error| match error {
        RunError::Script(complaint) => Failure::failed(complaint),
        error => unavailable(error),
    })?;
    let switch = node.switches.to(node, lease.process().id(), lease.process().version());
    let callee = switch.dial(recipient, cf.as_deref(), &mut switch.import(&first.frames).await?, None)?;
    drop((turn, first));
    Ok(line.join(&callee, |progress| drop(counted.take_if(|_| progress > Progress::Running))).await)
}

pub async fn fetch_with_assets(node: &Node, origin: &Origin, function: &str, request: Request) -> Response {
    let (tenant, version) = match target(node, origin, function).await {
        Ok(target) => target,
        Err(failure) => return (StatusCode::SERVICE_UNAVAILABLE, failure.message).into_response(),
    };
    match node.assets.route(&version, request).await {
        Routed::Served(response) => response,
        Routed::Function(request) => node.runtimes.fetch(&tenant, version.id, request).await.into_response(),
    }
}

async fn target(node: &Node, origin: &Origin, name: &str) -> Result<(Arc<Tenant>, Arc<Version>), Failure> {
    let catalog = node.member.catalog();
    let version = catalog.function_named(origin.tenant, name).and_then(|it| it.version_at(rand::random()));
    let (tenant, version) = (catalog.tenant(origin.tenant).cloned().zip(version))
        .ok_or_else(|| Failure::failed(format!("The Worker \"{name}\" is not deployed.")))?;
    let version = node.runtimes.versions().get(version).await;
    Ok((tenant, version.map_err(unavailable)?))
}

/// The cause may name the node's files, so it is for the log alone.
fn unavailable(cause: impl Display) -> Failure {
    tracing::debug!(%cause, "a service binding's target did not start");
    Failure::new(Severity::Retryable, "The Worker is unavailable for now.")
}
