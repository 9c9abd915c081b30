//! Creating, listing and deleting KV namespaces, R2 buckets and D1 databases.

use axum::{Router, routing::get};
use http::HeaderMap;
use leasehold_model::{
    Kind,
    catalog::{Detail, Edit, Namespace},
};
use serde::Deserialize;
use serde_json::{Value, json};

use super::{check_free, create, find, public_id, refuse_jurisdiction};
use crate::{
    Api,
    auth::Call,
    envelope::{ApiError, Json, Reply, Result, ensure, ok, time},
};

pub fn router() -> Router<Api> {
    let adding =
        |detail: Detail| async move |call, headers, new| add(call, detail.clone(), headers, new).await;
    let one = |kind| {
        get(async move |call, headers| show(call, headers, kind).await)
            .delete(async move |call| delete(call, kind).await)
    };
    let renamable = |kind| one(kind).put(async move |call, new| rename(call, kind, new).await);
    Router::new()
        .route(
            "/storage/kv/namespaces",
            get(async |call| list(&call, Kind::Kv)).post(adding(Detail::Kv { alias: None })),
        )
        .route("/storage/kv/namespaces/{resource}", renamable(Kind::Kv))
        .route(
            "/d1/database",
            get(async |call| list(&call, Kind::D1)).post(adding(Detail::D1 { alias: None })),
        )
        .route("/d1/database/{resource}", renamable(Kind::D1))
        .route("/r2/buckets", get(buckets).post(adding(Detail::R2)))
        .route("/r2/buckets/{resource}", one(Kind::R2))
}

fn describe(resource: &Namespace) -> Value {
    let (id, name, created) = (public_id(resource), &resource.name, time(resource.created_ms));
    match resource.detail {
        Detail::Kv { .. } => json!({ "id": id, "title": name, "supports_url_encoding": true }),
        Detail::D1 { .. } => {
            json!({ "uuid": id, "name": name, "created_at": created, "version": "production" })
        }
        _ => json!({ "name": name, "creation_date": created, "storage_class": "Standard" }),
    }
}

fn list(call: &Call, kind: Kind) -> Reply {
    let wanted = call.query("name").unwrap_or_default();
    call.page(
        call.resources(kind).iter().filter(|found| found.name.contains(wanted)).map(|found| describe(found)),
    )
}

async fn buckets(call: Call) -> Reply {
    ok(
        json!({ "buckets": call.resources(Kind::R2).iter().map(|bucket| describe(bucket)).collect::<Vec<_>>() }),
    )
}

/// OpenNext fills its R2 cache through a preview session on Cloudflare's edge, and waits for ever if
/// that is refused. Its look for the bucket comes first, and is the last step whose error it shows.
fn refuse_open_next(headers: &HeaderMap) -> Result<()> {
    let text = |name| headers.get(name).map_or(&b""[..], |value| value.as_bytes());
    ensure(
        !text("user-agent").starts_with(b"Cloudflare/JS") || text("accept-encoding") != b"identity",
        || {
            ApiError::unsupported(
                "the preview sessions through which OpenNext fills an R2 cache. Deploy with \
             `OPEN_NEXT_DEPLOY=true npx wrangler deploy`, and the cache fills as pages are asked for; \
             or use OpenNext's KV cache",
            )
        },
    )
}

async fn show(call: Call, headers: HeaderMap, kind: Kind) -> Reply {
    // Wrangler looks for a bucket before it uploads the binding that would create it.
    if kind == Kind::R2 {
        refuse_open_next(&headers)?;
        call.provision(kind, &[call.param("resource")]).await?;
    }
    ok(describe(&*find(&call.member.catalog(), call.tenant.id, kind, call.param("resource"))?))
}

#[derive(Deserialize)]
struct Named {
    #[serde(alias = "title")]
    name: String,
    jurisdiction: Option<String>,
}

async fn add(call: Call, detail: Detail, headers: HeaderMap, Json(new): Json<Named>) -> Reply {
    refuse_jurisdiction(
        new.jurisdiction
            .as_deref()
            .or(headers.get("cf-r2-jurisdiction").and_then(|value| value.to_str().ok())),
    )?;
    ok(describe(&call.edit(call.tenant.id, |draft| create(&call, draft, &new.name, detail.clone())).await?))
}

async fn rename(call: Call, kind: Kind, Json(new): Json<Named>) -> Reply {
    let change = call.edit(call.tenant.id, |draft| {
        let old = find(&draft.catalog, draft.tenant, kind, call.param("resource"))?;
        if old.name != new.name {
            check_free(draft, kind, &new.name)?;
        }
        let renamed = Namespace { name: new.name.clone(), ..Namespace::clone(&old) };
        draft.put_namespace(renamed.clone());
        Ok(describe(&renamed))
    });
    ok(change.await?)
}

async fn delete(call: Call, kind: Kind) -> Reply {
    let (call, resource) = (&call, &*call.resource(kind)?);
    // This first look closes nothing, so a bucket that is in use is not disturbed.
    check_deletable(call, resource, None).await?;
    let change = call.change(call.tenant.id, |mut draft| async move {
        check_deletable(call, resource, Some(draft.catalog.revision(draft.tenant))).await?;
        draft.push(Edit::DeleteNamespace(resource.id));
        Ok((draft, ()))
    });
    ok(change.await?)
}

/// Only a bucket has to be empty.
async fn check_deletable(call: &Call, resource: &Namespace, close_at: Option<u64>) -> Result<()> {
    let may_go = resource.detail.kind() != Kind::R2
        || call.services.is_empty(resource, close_at).await.map_err(ApiError::unavailable)?;
    ensure(may_go, || ApiError::conflict(10008, format!("the bucket {:?} is not empty", resource.name)))
}
