//! The operator's endpoints, under `/client/v4/operator`: tenants and their limits.

pub mod domains;
mod networks;
pub mod regions;

use std::{collections::BTreeMap, sync::Arc};

use axum::{
    Router,
    extract::{Path, State},
    routing::{delete, get, post, put},
};
use http::Extensions;
use leasehold_model::{
    Format, FunctionId, GroupId, NamespaceId, TenantId,
    catalog::{Catalog, Edit, Hosts, Limits, Route, Tenant, Transaction},
};
use serde::{Deserialize, Serialize};
use serde_json::json;

use crate::{
    Api,
    auth::Identity,
    envelope::{ApiError, Json, Reply, Result, check_name, ensure, ok},
    functions,
    tokens::{self, NewToken},
};

#[derive(Debug, Serialize, Deserialize)]
pub struct TenantInfo {
    pub id: TenantId,
    pub name: String,
    pub group: GroupId,
    /// A node of 0.5.0 doesn't say.
    pub region: Option<String>,
    pub suspended: bool,
    #[serde(default)]
    pub is_drill: bool,
    pub limits: Limits,
    pub functions: usize,
    #[serde(default)]
    pub is_over_quota: bool,
}

/// What is left out stays as it is.
#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TenantChange {
    pub suspended: Option<bool>,
    /// Ends its [drill](Tenant::is_drill), for good.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub go_live: bool,
    /// By the names of the fields of [`Limits`]. A `storage_mb` of 0 removes the quota.
    pub limits: BTreeMap<String, u32>,
}

/// A token for one run of Wrangler.
#[derive(Serialize, Deserialize)]
pub struct Grant {
    pub account_id: TenantId,
    pub token: String,
    /// The tenant's functions answer at `<function>.<domain>`.
    pub domain: String,
}

pub fn router() -> Router<Api> {
    Router::new()
        .route("/tenants", get(list).post(create))
        .route("/tenants/{tenant}", get(show).patch(update).delete(remove))
        .route("/tenants/{tenant}/grants", post(grant))
        .route("/tenants/{tenant}/fallback/{function}", put(set_fallback))
        .route("/tenants/{tenant}/sweep", post(sweep))
        .route("/strays/{namespace}", delete(erase_stray))
        .merge(domains::router())
        .merge(networks::router())
        .merge(regions::router())
}

pub fn named(catalog: &Catalog, name: &str) -> Result<Arc<Tenant>> {
    (catalog.tenant_named(name).or_else(|| catalog.tenant(name.parse().ok()?)).cloned())
        .ok_or_else(|| ApiError::missing(1003, format!("there is no tenant {name:?}")))
}

fn describe(api: &Api, catalog: &Catalog, tenant: &Tenant) -> TenantInfo {
    let Tenant { id, name, group, suspended, is_drill, limits, is_over_quota, .. } = tenant.clone();
    let region = api.member.home(group);
    TenantInfo {
        id,
        name,
        group,
        region,
        suspended,
        is_drill,
        limits,
        is_over_quota,
        functions: catalog.functions_of(id).count(),
    }
}

async fn list(State(api): State<Api>) -> Reply {
    let catalog = api.member.catalog();
    let mut tenants: Vec<_> = catalog.tenants().map(|tenant| describe(&api, &catalog, tenant)).collect();
    tenants.sort_by(|a, b| a.name.cmp(&b.name));
    ok(tenants)
}

async fn show(State(api): State<Api>, Path(name): Path<String>) -> Reply {
    let catalog = api.member.catalog();
    ok(describe(&api, &catalog, &*named(&catalog, &name)?))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct NewTenant {
    name: String,
    region: Option<String>,
}

/// Cloudflare's form of [`create`], which shows no token.
pub async fn create_account(State(api): State<Api>, Json(new): Json<NewTenant>) -> Reply {
    ok(json!({ "id": add(&api, &new).await?.account_id, "name": new.name }))
}

async fn create(State(api): State<Api>, Json(new): Json<NewTenant>) -> Reply {
    ok(add(&api, &new).await?)
}

/// Returns the tenant's first token.
async fn add(api: &Api, new: &NewTenant) -> Result<NewToken> {
    check_name("tenant", &new.name)?;
    ensure(named(&api.member.catalog(), &new.name).is_err(), || {
        ApiError::conflict(10020, format!("the tenant {:?} exists already", new.name))
    })?;
    let group = api.member.choose_group(new.region.as_deref()).await.map_err(regions::refusal)?;
    let tenant = Tenant::new(TenantId::random(&api.env), &new.name, group);
    let (put_token, token) = tokens::mint(api, tenant.id, None);
    let change = api.edit(tenant.id, |draft| {
        draft.push(Edit::PutTenant(tenant.clone()));
        draft.push(put_token.clone());
        Ok(())
    });
    change.await?;
    tracing::info!(tenant = tenant.name, "tenant created");
    Ok(token)
}

async fn update(
    State(api): State<Api>,
    Path(name): Path<String>,
    Json(mut change): Json<TenantChange>,
) -> Reply {
    let id = named(&api.member.catalog(), &name)?.id;
    if change.limits.contains_key("sale_rate") {
        crate::sales::require_format(&api)?;
    }
    let quota = change.limits.remove("storage_mb");
    if quota.is_some() {
        api.member.format().require(Format::V0_6, "a storage quota").map_err(ApiError::invalid)?;
    }
    let change = api.edit(id, |draft| {
        let mut tenant = Tenant::clone(&*named(&draft.catalog, &id.to_string())?);
        let mut limits = json!(tenant.limits);
        for (name, value) in &change.limits {
            let limit = limits.get_mut(name).filter(|_| *value > 0);
            *limit.ok_or_else(|| {
                ApiError::invalid(format!("{name} must be the name of a limit, and above zero"))
            })? = json!(value);
        }
        tenant.limits = serde_json::from_value(limits).map_err(ApiError::invalid)?;
        if let Some(mb) = quota {
            // A higher one counts as enough until the next measurement.
            tenant.is_over_quota &= mb > 0 && Some(mb) <= tenant.limits.storage_mb;
            tenant.limits.storage_mb = (mb > 0).then_some(mb);
        }
        tenant.suspended = change.suspended.unwrap_or(tenant.suspended);
        tenant.is_drill &= !change.go_live;
        draft.push(Edit::PutTenant(tenant.clone()));
        Ok(describe(&api, &draft.catalog, &tenant))
    });
    let tenant = change.await?;
    tracing::info!(tenant = tenant.name, suspended = tenant.suspended, limits = ?tenant.limits, "tenant changed");
    ok(tenant)
}

async fn remove(State(api): State<Api>, Path(name): Path<String>) -> Reply {
    let id = named(&api.member.catalog(), &name)?.id;
    let change = api.edit(id, |draft| {
        let before = draft.catalog.clone();
        before.namespaces_of(id).for_each(|namespace| draft.push(Edit::DeleteNamespace(namespace.id)));
        before.functions_of(id).for_each(|function| functions::remove(api.offers, draft, function));
        tokens::of(&before, id).for_each(|token| draft.push(Edit::DeleteToken(token.hash)));
        draft.push(Edit::DeleteTenant(id));
        Ok(())
    });
    change.await?;
    tracing::info!(tenant = name, "tenant deleted");
    api.env.clone().spawn(async move { _ = tokio::join!(api.sweep(id), api.logbook.sweep(Some(id))) });
    ok(())
}

/// Every change is some tenant's, so this one has an id that none can have.
async fn erase_stray(State(api): State<Api>, Path(id): Path<String>) -> Reply {
    let (id, tenant): (NamespaceId, _) = (id.parse().map_err(ApiError::invalid)?, TenantId([0; 16]));
    let commit = async |edits| {
        let revision = api.member.catalog().revision(tenant);
        api.member.commit(Transaction { tenant, revision, edits }).await.map_err(ApiError::unavailable)
    };
    // This node then has every namespace that had been made by now.
    commit(Vec::new()).await?;
    let catalog = api.member.catalog();
    // A function's schedule is stored under the function's id, and the janitors' registers under zero.
    ensure(id != NamespaceId([0; 16]), || {
        ApiError::invalid(format!("the namespace {id} is the cluster's own"))
    })?;
    ensure(catalog.namespace(id).is_none() && catalog.function(FunctionId(id.0)).is_none(), || {
        ApiError::invalid(format!("the namespace {id} belongs to a tenant"))
    })?;
    commit(vec![Edit::DeleteNamespace(id)]).await?;
    tracing::warn!(namespace = %id, "an operator erased a namespace that belonged to no tenant");
    ok(())
}

async fn grant(State(api): State<Api>, Path(name): Path<String>, extensions: Extensions) -> Reply {
    let tenant = named(&api.member.catalog(), &name)?;
    let domain = format!("{}.{}", tenant.name, api.base_domain);
    let token = api.deploy_grant(Identity::of(&extensions)?, tenant.id);
    ok(Grant { account_id: tenant.id, token, domain })
}

/// Makes a function answer for every host that nothing else claims.
async fn set_fallback(State(api): State<Api>, Path((name, function)): Path<(String, String)>) -> Reply {
    let change = api.edit(named(&api.member.catalog(), &name)?.id, |draft| {
        let function = draft.function(&function)?.id;
        draft.push(Edit::PutRoute(Route::new(Hosts::UNCLAIMED.0, "/*", function)));
        Ok(())
    });
    ok(change.await?)
}

/// Deletes a tenant's unused code and assets now. Asset uploads in progress must start again.
async fn sweep(State(api): State<Api>, Path(name): Path<String>) -> Reply {
    let id = named(&api.member.catalog(), &name)?.id;
    api.fence_uploads(id, api.env.wall_ms()).await?;
    api.try_sweep(id).await?;
    ok(())
}
