//! Calls on service bindings. They run on the caller's node, in a process of the stateless pool.

use std::{fmt::Display, sync::Arc};

use axum::{body::Body, response::IntoResponse};
use foldhash::HashMap;
use http::{HeaderMap, StatusCode};
use leasehold_assets::Routed;
use leasehold_model::{
    TenantId,
    catalog::Tenant,
    dispatch,
    version::{Binding, Code, Version},
};
use leasehold_runtime::{
    Hop, Request, Requester, Response, RunError, choose_version,
    config::{CF_HEADER, STUB_PROXY, channel_service},
};
use leasehold_turns::Kind;
use parking_lot::Mutex;
use serde::de::IgnoredAny;
use serde_json::{Value, json};

use crate::{
    CallsNode, awaited,
    destination::{Props, Service},
    failure::{Failure, Severity},
    kind,
    line::{Line, Progress},
    order::Turn,
    wire::workerd::{Recipient, request_head},
};

/// Cloudflare's limit on the functions that run for one request.
const DEEPEST: u8 = 32;

/// Each tenant's calls that have no answer yet, by kind and in all. They pass no ingress, so nothing else bounds them.
#[derive(Default)]
pub struct Unanswered(Mutex<HashMap<Tally, u32>>);

type Tally = (TenantId, Option<Kind>);

struct Counted<'a>(&'a Unanswered, [Tally; 2]);

impl Unanswered {
    /// One kind may have only half, so that long polls leave room for the call that releases them.
    fn count(&self, tenant: &Tenant, kind: Kind) -> Result<Counted<'_>, Failure> {
        let (mut counts, tallies) = (self.0.lock(), [(tenant.id, Some(kind)), (tenant.id, None)]);
        let [of_kind, in_all] = tallies.map(|tally| counts.get(&tally).copied().unwrap_or(0));
        if of_kind.max(in_all / 2) >= tenant.limits.concurrent_requests {
            return Err(Failure::BACKLOG);
        }
        tallies.into_iter().for_each(|tally| *counts.entry(tally).or_default() += 1);
        Ok(Counted(self, tallies))
    }
}

impl Drop for Counted<'_> {
    fn drop(&mut self) {
        let mut counts = self.0.0.lock();
        for tally in self.1 {
            let others = counts.remove(&tally).filter(|count| *count > 1);
            counts.extend(others.map(|count| (tally, count - 1)));
        }
    }
}

/// Relays a call until it ends. Either way it gives what to tell whatever still waits on it.
pub async fn call(
    node: &Arc<CallsNode>,
    requester: &Requester,
    line: &Line,
    mut turn: Turn,
    Service { function, entrypoint, props, binding }: Service,
    cf: Option<String>,
    is_fetch: bool,
) -> Result<Failure, Failure> {
    let first = line.receive().await;
    // Before its turn, so that a stub's calls share one look for a witness.
    let checked = check_up_to_date(node, requester).await;
    turn.wait().await?;
    let first = first?;
    checked?;
    let headers =
        || is_fetch.then(|| request_head(&first.frames)).flatten().map(|head| head.into_parts().0.headers);
    let (tenant, target) = target(node, requester, &function, headers).await?;
    let depth = node.runtimes.depth_of(requester, target.function, Hop::Binding);
    if depth >= DEEPEST {
        return Err(Failure::failed(
            "Subrequest depth limit exceeded. Workers are calling each other in a loop.",
        ));
    }
    let mut counted = Some(node.unanswered.count(&tenant, kind::of(&first.frames))?);

    // Assets are served by the node, which speaks HTTP only as HTTP. A process that has the binding
    // turns the call into that, and sends it to `fetch_with_assets`.
    let is_routed = is_fetch && entrypoint.is_none() && target.assets.is_some() && binding.is_some();
    let through_assets =
        if is_routed && !is_for_code(node, &target, &first.frames).await { binding } else { None };
    let channel = through_assets.map(|(version, position)| (version, channel_service(&position.to_string())));
    // A dispatched script gets no `request.cf`. Its namespace has one channel for all, where that names the script.
    let cf = match dispatch::namespace_of(&function) {
        Some(_) => channel.as_ref().map(|_| json!({ "script": dispatch::script_of(&function) }).to_string()),
        None => cf,
    };
    // A call with no binding comes from such a proxy, for an export that doesn't exist.
    let cached = (is_fetch && binding.is_some())
        .then(|| through_cache(&target, entrypoint.as_deref(), props.as_ref(), &first.frames))
        .flatten();
    let (version, depth, recipient) = match (&channel, &cached) {
        (Some((version, channel)), _) => (*version, 0, Recipient::Service(channel)),
        (None, Some(props)) => {
            (target.id, depth, Recipient::Entrypoint { name: Some(STUB_PROXY), props: Some(props) })
        }
        (None, None) => {
            (target.id, depth, Recipient::Entrypoint { name: entrypoint.as_deref(), props: props.as_ref() })
        }
    };
    let booking = node.runtimes.book_behind(Some(requester), depth, &tenant, version).await;
    let booking = booking.map_err(|error| match error {
        RunError::Script(complaint) => Failure::failed(complaint),
        error => unavailable(error),
    })?;
    booking.process().agent().until_admitted(requester.agent.as_deref()).await;
    let switch = node.switches.to(node, booking.process().id(), booking.process().version());
    let callee = switch.dial(recipient, cf.as_deref(), &mut switch.import(&first.frames).await?, None)?;
    let upgrade = crate::wire::socket::upgrade(&first.frames);
    drop((turn, first));
    let mut awaited = Some(booking.await_answer());
    let note = |progress| {
        if progress > Progress::Running {
            drop(counted.take());
            awaited.take().into_iter().for_each(|awaited| awaited.answered());
        }
    };
    let began = std::time::Instant::now();
    let relay = async {
        if let Some(request) = upgrade {
            Box::pin(crate::socket::hide_ticket(line, &callee, request)).await;
        }
        line.join(&callee, note).await
    };
    let failure = awaited::in_process(requester, booking.process().agent(), relay).await;
    Ok(failure.or_limit(booking.process(), began))
}

/// If an entrypoint has Workers Cache on, the props of a proxy that calls it as `ctx.exports` does, through that cache.
fn through_cache(
    target: &Version,
    entrypoint: Option<&str>,
    props: Option<&Props>,
    frames: &[u8],
) -> Option<Props> {
    target.cache.as_ref().filter(|it| it.is_on_for(entrypoint) && matches!(target.code, Code::Modules(_)))?;
    request_head(frames).filter(|head| head.method().is_safe() && !head.headers().contains_key("upgrade"))?;
    let props = match props {
        None => "{}",
        Some(Props::Json(text)) => serde_json::from_str::<IgnoredAny>(text).map(|_| text).ok()?,
        Some(Props::Cloned(_)) => return None,
    };
    let target = json!(format!("entrypoint {}", entrypoint.unwrap_or("default")));
    Some(Props::Json(format!(r#"{{"target":{target},"options":{{"props":{props}}}}}"#)))
}

/// Whether the asset router passes this `fetch` on. It is then called like any other, so that it keeps
/// its props, `request.cf` and exceptions.
async fn is_for_code(node: &CallsNode, target: &Version, frames: &[u8]) -> bool {
    let Some(head) = request_head(frames) else { return false };
    matches!(node.assets.route(target, head.map(|()| Body::empty())).await, Routed::Function(_))
}

/// The function that a request on a binding's channel is for, if [`call`] sent it there.
pub fn callee_of(binding: &Binding, request: &mut Request) -> Option<String> {
    if let Binding::Service { function, .. } = binding {
        return Some(function.clone());
    }
    let dispatch::Dispatcher { namespace } = dispatch::Dispatcher::of(binding)?;
    let cf: Value = serde_json::from_slice(request.headers_mut().remove(CF_HEADER)?.as_bytes()).ok()?;
    Some(dispatch::function_name(&namespace, cf["script"].as_str()?))
}

pub async fn fetch_with_assets(
    node: &CallsNode,
    requester: &Requester,
    function: &str,
    request: Request,
) -> Response {
    let headers = request.headers().clone();
    let found = async {
        check_up_to_date(node, requester).await?;
        target(node, requester, function, || Some(headers)).await
    };
    let (tenant, version) = match found.await {
        Ok(target) => target,
        Err(failure) => return (StatusCode::SERVICE_UNAVAILABLE, failure.message).into_response(),
    };
    match node.assets.route(&version, request).await {
        Routed::Served(response) => response,
        Routed::Function(request) => {
            let booking = node.runtimes.book_behind(Some(requester), 0, &tenant, version.id);
            let answer = async {
                let booking = booking.await?;
                let callee = booking.process().agent().clone();
                callee.until_admitted(requester.agent.as_deref()).await;
                awaited::in_process(requester, &callee, booking.fetch(request)).await
            };
            answer.await.into_response()
        }
    }
}

/// The caller may have been running since before a deploy that this node has missed.
async fn check_up_to_date(node: &CallsNode, requester: &Requester) -> Result<(), Failure> {
    node.member.check_up_to_date(|| Some(requester.tenant)).await.map_err(unavailable)
}

/// `headers` are read only if there is a choice of versions.
async fn target(
    node: &CallsNode,
    requester: &Requester,
    name: &str,
    headers: impl FnOnce() -> Option<HeaderMap>,
) -> Result<(Arc<Tenant>, Arc<Version>), Failure> {
    let catalog = node.member.catalog();
    let version =
        catalog.function_named(requester.tenant, name).and_then(|function| match function.deployment.len() {
            ..2 => function.primary_version(),
            _ => choose_version(function, &headers().unwrap_or_default()),
        });
    let (tenant, version) =
        (catalog.tenant(requester.tenant).cloned().zip(version)).ok_or_else(
            || match dispatch::namespace_of(name) {
                Some(_) => Failure::failed("Worker not found."),
                None => Failure::failed(format!("The Worker \"{name}\" is not deployed.")),
            },
        )?;
    let version = node.runtimes.versions().get(version).await;
    Ok((tenant, version.map_err(unavailable)?))
}

/// The cause may name the node's files, so it is for the log alone.
fn unavailable(cause: impl Display) -> Failure {
    tracing::debug!(%cause, "a service binding's target did not start");
    Failure::new(Severity::Retryable, "The Worker is unavailable for now.")
}
