//! How far back a tenant's classes and databases can be restored, and what that takes in the buckets.

use axum::extract::{Path, State};
use leasehold_api::{ApiError, Reply, ok};
use leasehold_model::catalog::Detail;
use serde_json::json;

use crate::Console;

pub async fn of_tenant(State(console): State<Console>, Path(name): Path<String>) -> Reply {
    let (member, catalog) = (&console.member, console.member.catalog());
    let tenant = catalog.tenant_named(&name).ok_or_else(|| ApiError::invalid("there is no such tenant"))?;
    let (_, storage) = member.incarnation().ok_or_else(|| ApiError::unavailable("this node is joining"))?;
    let history = member.history(&storage);
    let (from_ms, bytes) = futures::join!(history.earliest_ms(), history.stored_bytes(tenant.group));
    let from_ms = from_ms.map_err(ApiError::unavailable)?;
    let kinds = member.config().storage.history.map(|it| it.kinds);
    let kept = catalog.namespaces_of(tenant.id).filter(|it| kinds.is_some_and(|has| has(it.detail.kind())));
    let namespaces = kept.map(|namespace| {
        let function = match namespace.detail {
            Detail::Durable { function, .. } => catalog.function(function).map(|it| &it.name),
            _ => None,
        };
        json!({ "function": function, "name": namespace.name, "from_ms": from_ms.max(namespace.created_ms) })
    });
    ok(json!({
        "namespaces": namespaces.collect::<Vec<_>>(),
        "bytes": bytes.map_err(ApiError::unavailable)?,
        "is_shared": catalog.tenants().any(|other| other.group == tenant.group && other.id != tenant.id),
    }))
}
