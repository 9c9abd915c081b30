//! Routes and custom domains, on the hosts that the operator has granted.

use std::collections::BTreeSet;

use axum::{
    Router,
    routing::{get, post, put},
};
use leasehold_model::{
    FunctionId,
    catalog::{Catalog, Edit, Hosts, Route, Scheme, respelt},
};
use serde::Deserialize;
use serde_json::{Value, json};

use crate::{
    Api,
    auth::Call,
    envelope::{ApiError, Json, Reply, Result, ensure, ok},
    tenants::domains::{check_granted, parse_hosts},
};

const MAX_ROUTES: usize = 1000;
/// Every node holds them in memory.
const MAX_ROUTES_PER_TENANT: usize = 10_000;
const MAX_PATTERN_BYTES: usize = 1024;

pub fn router() -> Router<Api> {
    Router::new()
        .route("/workers/scripts/{function}/routes", get(of_function).put(set_routes))
        .route("/workers/scripts/{function}/domains/changeset", post(changeset))
        .route("/workers/scripts/{function}/domains/records", put(set_domains))
        .route("/workers/domains", get(domains))
        .route("/workers/domains/records", get(domains))
        .route("/workers/domains/records/{host}", get(domain))
}

pub fn deletion(route: &Route) -> Edit {
    Edit::DeleteRoute { host: route.host.clone(), path: route.path.clone(), scheme: route.scheme }
}

pub fn parse(pattern: &str, base_domain: &str, function: FunctionId, custom_domain: bool) -> Result<Route> {
    let refuse = |why: &str| ApiError::refused(10022, format!("the route {pattern:?} is not valid: {why}"));
    let check = |holds, why| ensure(holds, || refuse(why));
    check(pattern.len() <= MAX_PATTERN_BYTES, "it is too long")?;
    let scheme = Scheme::ALL.into_iter().find(|scheme| pattern.starts_with(scheme.prefix()));
    let rest = &pattern[scheme.map_or(0, |scheme| scheme.prefix().len())..];
    let (host, path) = rest.split_at(rest.find('/').unwrap_or(rest.len()));
    let host = parse_hosts(host, base_domain).map_err(refuse)?;
    check(
        !path.strip_suffix('*').unwrap_or(path).contains(['*', '?', '#']),
        "a path may have a wildcard only at its end, and no query",
    )?;
    if custom_domain {
        check(!Hosts(&host).has_subdomains() && path.is_empty(), "a custom domain has no wildcard or path")?;
        return Ok(Route { custom_domain, ..Route::new(host, Route::WHOLE_DOMAIN, function) });
    }
    Ok(Route { scheme, ..Route::new(host, respelt(if path.is_empty() { "/" } else { path }), function) })
}

fn describe(catalog: &Catalog, route: &Route) -> Value {
    let function = catalog.function(route.function).map(|function| &function.name);
    let zone = psl::domain_str(route.hosts().domain());
    if route.custom_domain {
        let host = &route.host;
        json!({ "id": host, "hostname": host, "service": function, "environment": "production", "zone_name": zone })
    } else {
        let pattern = route.to_string();
        json!({ "id": pattern, "pattern": pattern, "script": function, "zone_name": zone })
    }
}

/// A function's routes or its custom domains, without the operator's route for unclaimed hosts.
fn own(catalog: &Catalog, function: FunctionId, custom_domain: bool) -> impl Iterator<Item = &Route> {
    (catalog.routes_of(function).map(|route| &**route))
        .filter(move |route| route.custom_domain == custom_domain && route.hosts() != Hosts::UNCLAIMED)
}

fn in_tenant(call: &Call, custom_domain: bool) -> impl Iterator<Item = Value> {
    (call.catalog.functions_of(call.tenant.id))
        .flat_map(move |function| own(&call.catalog, function.id, custom_domain))
        .map(|route| describe(&call.catalog, route))
}

pub async fn of_tenant(call: Call) -> Reply {
    call.page(in_tenant(&call, false))
}

async fn of_function(call: Call) -> Reply {
    call.page(own(&call.catalog, call.function()?.id, false).map(|route| describe(&call.catalog, route)))
}

async fn domains(call: Call) -> Reply {
    call.page(
        in_tenant(&call, true)
            .filter(|domain| call.query("service").is_none_or(|name| domain["service"] == name)),
    )
}

async fn domain(call: Call) -> Reply {
    let found = in_tenant(&call, true).find(|domain| domain["id"] == call.param("host"));
    ok(found.ok_or_else(|| ApiError::missing(100_114, "this account has no such custom domain"))?)
}

#[derive(Deserialize)]
struct Wanted {
    #[serde(alias = "hostname")]
    pattern: String,
    /// A custom domain that is turned off is left out.
    enabled: Option<bool>,
}

/// Replaces a function's routes, or its custom domains.
async fn replace(call: &Call, wanted: &[Wanted], custom_domain: bool, take_over: bool) -> Reply {
    ensure(wanted.len() <= MAX_ROUTES, || {
        ApiError::invalid(format!("a Worker may have {MAX_ROUTES} routes at most"))
    })?;
    let change = call.edit(call.tenant.id, |draft| {
        let function = draft.function(call.param("function"))?;
        let routes: Vec<_> = (wanted.iter().filter(|wanted| wanted.enabled != Some(false)))
            .map(|wanted| parse(&wanted.pattern, &call.base_domain, function.id, custom_domain))
            .collect::<Result<_>>()?;
        check_granted(draft, &routes)?;
        for Route { host, .. } in routes.iter().filter(|_| custom_domain) {
            if let Some(holder) = draft.catalog.resource_at(host) {
                return Err(ApiError::conflict(
                    10020,
                    format!("{host} belongs to the bucket {:?}", holder.name),
                ));
            }
        }
        let (before, kept) = (draft.catalog.clone(), BTreeSet::from_iter(&routes));
        for old in own(&before, function.id, custom_domain).filter(|old| !kept.contains(old)) {
            draft.push(deletion(old));
        }
        for route in kept {
            let there = before.routes_at(route.hosts(), &route.path);
            let rival = (there.iter().filter(|old| old.takes(route.scheme)))
                .filter_map(|old| before.function(old.function))
                .find(|holder| holder.id != function.id && holder.tenant == function.tenant);
            if let Some(holder) = rival.filter(|_| !take_over) {
                return Err(ApiError::conflict(
                    10020,
                    format!("{route} belongs to the Worker {:?}", holder.name),
                ));
            }
            if !there.iter().any(|old| **old == *route) {
                draft.push(Edit::PutRoute(route.clone()));
            }
        }
        let all = draft.catalog.claims_of(draft.tenant);
        ensure(all.count() <= MAX_ROUTES_PER_TENANT, || {
            ApiError::invalid(format!("an account may have {MAX_ROUTES_PER_TENANT} routes at most"))
        })?;
        Ok(routes.iter().map(|route| describe(&before, route)).collect::<Vec<_>>())
    });
    ok(change.await?)
}

async fn set_routes(call: Call, Json(wanted): Json<Vec<Wanted>>) -> Reply {
    replace(&call, &wanted, false, false).await
}

#[derive(Deserialize)]
struct Domains {
    origins: Vec<Wanted>,
    #[serde(default)]
    override_existing_origin: bool,
}

async fn set_domains(call: Call, Json(domains): Json<Domains>) -> Reply {
    replace(&call, &domains.origins, true, domains.override_existing_origin).await
}

/// Tells Wrangler which domains it would take from the tenant's other functions.
async fn changeset(call: Call, Json(wanted): Json<Vec<Wanted>>) -> Reply {
    let name = &call.function()?.name;
    let wanted: BTreeSet<_> = wanted.iter().map(|wanted| wanted.pattern.as_str()).collect();
    let taken: Vec<_> = in_tenant(&call, true)
        .filter(|domain| {
            domain["service"] != *name && domain["id"].as_str().is_some_and(|host| wanted.contains(host))
        })
        .map(|domain| json!({ "id": domain["id"], "hostname": domain["id"], "modified": true }))
        .collect();
    ok(json!({ "added": [], "removed": [], "updated": taken, "conflicting": [] }))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn parse(pattern: &str) -> Result<String> {
        Ok(super::parse(pattern, "edge.example.net", FunctionId([0; 16]), false)?.to_string())
    }

    #[test]
    fn patterns_are_normalised() {
        for (pattern, expected) in [
            ("https://Shop.Example.com/Api/*", "https://shop.example.com/Api/*"),
            ("example.com/café*", "example.com/caf%C3%A9*"),
            ("*example.com", "*example.com/"),
            ("*.bücher.de/*", "*.xn--bcher-kva.de/*"),
            ("www.example.net/*", "www.example.net/*"),
        ] {
            assert_eq!(parse(pattern).unwrap(), expected);
        }
    }

    #[test]
    fn no_pattern_takes_more_than_a_tenant_can_own() {
        for pattern in [
            "*/*",
            "*.com/*",
            "*.co.uk/*",
            "localhost/*",
            "127.0.0.1/*",
            "[::1]/*",
            "example.com:8080/*",
            "example.com./*",
            "a.*.example.com/*",
            "**.example.com/*",
            "example.com/*.jpg",
            "example.com/?a=*",
            "edge.example.net/*",
            "shop.other.edge.example.net/*",
            "*.example.net/*",
            "",
        ] {
            assert!(parse(pattern).is_err(), "{pattern}");
        }
    }
}
