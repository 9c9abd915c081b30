//! Tenants and deployments, as this node last heard of them. The API's own lists wait for a
//! coordinator, since changes are based on them. An operator needs these most when none answers.

use std::{cmp::Reverse, collections::HashMap, time::Duration};

use axum::extract::{Path, Query, State};
use leasehold_api::{ApiError, History, Reply, history_key, ok};
use leasehold_model::record::Record;
use serde_json::json;

use crate::Console;

const LISTED_DEPLOYMENTS: usize = 50;
const STORE_PATIENCE: Duration = Duration::from_secs(3);

pub async fn tenants(State(console): State<Console>) -> Reply {
    let catalog = console.member.catalog();
    let listed = catalog.tenants().map(|tenant| {
        json!({
            "name": tenant.name,
            "group": tenant.group,
            "suspended": tenant.suspended,
            "is_over_quota": tenant.is_over_quota,
            "functions": catalog.functions_of(tenant.id).count(),
        })
    });
    ok(listed.collect::<Vec<_>>())
}

/// All of one tenant's functions, or those of any tenant that changed last.
pub async fn deployments(
    State(console): State<Console>,
    Query(query): Query<HashMap<String, String>>,
) -> Reply {
    let catalog = console.member.catalog();
    let (mut functions, limit): (Vec<_>, _) = match query.get("tenant") {
        Some(name) => {
            let tenant = catalog.tenant_named(name).into_iter();
            (tenant.flat_map(|tenant| catalog.functions_of(tenant.id)).collect(), usize::MAX)
        }
        None => (catalog.functions().collect(), LISTED_DEPLOYMENTS),
    };
    functions.sort_unstable_by_key(|function| Reverse(function.modified_ms));
    let listed = functions.iter().take(limit).map(|function| {
        let routes = catalog.routes_of(function.id).take(3).map(ToString::to_string);
        json!({
            "tenant": catalog.tenant(function.tenant).map(|tenant| &tenant.name),
            "function": function.name,
            "versions": function.deployment,
            "routes": routes.collect::<Vec<_>>(),
            "modified_ms": function.modified_ms,
        })
    });
    ok(listed.collect::<Vec<_>>())
}

/// The deployments that are kept of one function, newest first.
pub async fn history(State(console): State<Console>, Path((tenant, name)): Path<(String, String)>) -> Reply {
    let catalog = console.member.catalog();
    let function =
        (catalog.tenant_named(&tenant).and_then(|tenant| catalog.function_named(tenant.id, &name)))
            .ok_or_else(|| ApiError::invalid("there is no such function"))?;
    let Some(key) = history_key(function) else { return ok(json!([])) };
    let read = console.env.timeout(STORE_PATIENCE, console.buckets.control().get(&key)).await;
    let bytes = read.map_err(|_| ApiError::unavailable("the bucket is not answering"))?;
    let history = History::decode(&bytes.map_err(ApiError::unavailable)?).map_err(ApiError::unavailable)?;
    let listed = history.deployments.iter().map(|deployment| {
        let uploaded = history
            .versions
            .iter()
            .find(|version| Some(version.id) == deployment.versions.first().map(|first| first.0));
        let notes = [Some(&deployment.annotations), uploaded.map(|version| &version.annotations)];
        json!({
            "created_ms": deployment.created_ms,
            "versions": deployment.versions,
            "message": notes.iter().flatten().find_map(|notes| notes.get("workers/message")),
        })
    });
    ok(listed.collect::<Vec<_>>())
}
