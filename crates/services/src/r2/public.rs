//! Buckets that anyone may read: on hosts that their tenant was granted, or on one below the tenant's own.

use axum::{
    Router,
    response::{IntoResponse, Response},
    routing::get,
};
use http::{Method, StatusCode, header::ALLOW, request::Parts};
use leasehold_api::{
    Api,
    service::{ApiError, Call, Json, Reply, Result, ensure, ok, parse_hosts},
};
use leasehold_model::catalog::{Hosts, Namespace};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{R2, service::BUCKETS, settings::BucketSettings};
use crate::{service::Resource, wire};

/// A bucket's id follows this, in the first label of its host.
pub(super) const DEV_LABEL: &str = "pub-";
const MOST_DOMAINS: usize = 100;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Domain {
    pub domain: String,
    pub enabled: bool,
}

impl R2 {
    pub(super) async fn serve_public(&self, bucket: Option<Resource>, request: &Parts) -> Response {
        if !matches!(request.method, Method::GET | Method::HEAD) {
            return (StatusCode::METHOD_NOT_ALLOWED, [(ALLOW, "GET, HEAD")]).into_response();
        }
        let read = async {
            let table = bucket.ok_or(super::Fault::NoSuchKey)?.table();
            let key = wire::decode_key(request.uri.path().strip_prefix('/').unwrap_or_default())?;
            self.read(&table, &key, &request.method, &request.headers, None).await
        };
        read.await.map_or_else(|error| (error.status, error.message + "\n").into_response(), |(_, it)| it)
    }
}

pub(super) fn routes() -> Router<Api> {
    Router::new()
        .route("/r2/buckets/{resource}/domains/managed", get(show_dev_url).put(set_dev_url))
        .route("/r2/buckets/{resource}/domains/custom", get(list).post(add))
        .route("/r2/buckets/{resource}/domains/custom/{host}", get(show).put(update).delete(remove))
}

async fn change<T>(call: &Call, change: impl Fn(&mut BucketSettings) -> Result<T>) -> Result<T> {
    BucketSettings::change(call, call.tenant.id, call.param("resource"), |settings, _| change(settings)).await
}

/// `minTLS` is not among its fields, so that asking for one gets the warning that it has no effect.
#[derive(Deserialize)]
struct Switch {
    enabled: Option<bool>,
}

fn describe_dev_url(call: &Call, bucket: &Namespace, enabled: bool) -> Reply {
    let domain = format!("{DEV_LABEL}{}.{}.{}", bucket.id, call.tenant.name, call.base_domain);
    ok(json!({ "bucketId": bucket.id, "domain": domain, "enabled": enabled }))
}

async fn show_dev_url(call: Call) -> Reply {
    let bucket = call.resource(&BUCKETS)?;
    describe_dev_url(&call, &bucket, BucketSettings::of(&bucket).has_dev_url)
}

async fn set_dev_url(call: Call, Json(switch): Json<Switch>) -> Reply {
    let enabled = switch.enabled.ok_or_else(|| ApiError::invalid("enabled must be true or false"))?;
    let changed = change(&call, |settings| {
        settings.has_dev_url = enabled;
        Ok(())
    });
    changed.await?;
    describe_dev_url(&call, &*call.resource(&BUCKETS)?, enabled)
}

fn describe(call: &Call, Domain { domain, enabled }: &Domain) -> Value {
    let is_granted = call.catalog.domains_of(&call.tenant).include(Hosts(domain));
    let status = json!({ "ownership": if is_granted { "active" } else { "deactivated" }, "ssl": "unknown" });
    json!({ "domain": domain, "enabled": enabled, "status": status, "minTLS": "1.2", "zoneId": call.tenant.id })
}

fn parse_host(call: &Call, text: &str) -> Result<String> {
    let host = parse_hosts(text, &call.base_domain);
    let host =
        host.and_then(|host| if host.contains('*') { Err("it may have no wildcard") } else { Ok(host) });
    host.map_err(|why| ApiError::invalid(format!("the domain {text:?} is not valid: {why}")))
}

/// Where the one that the path names is.
fn position(call: &Call, domains: &[Domain]) -> Result<usize> {
    let host = parse_host(call, call.param("host"))?;
    let missing = || ApiError::missing(10053, format!("the bucket has no custom domain {host}"));
    domains.iter().position(|it| it.domain == host).ok_or_else(missing)
}

async fn list(call: Call) -> Reply {
    let domains = BucketSettings::of(&*call.resource(&BUCKETS)?).domains;
    ok(json!({ "domains": Vec::from_iter(domains.iter().map(|domain| describe(&call, domain))) }))
}

async fn show(call: Call) -> Reply {
    let domains = BucketSettings::of(&*call.resource(&BUCKETS)?).domains;
    ok(describe(&call, &domains[position(&call, &domains)?]))
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct New {
    domain: String,
    enabled: Option<bool>,
    /// Wrangler demands one, and there are no zones here.
    #[serde(rename = "zoneId")]
    _zone: Option<String>,
}

async fn add(call: Call, Json(new): Json<New>) -> Reply {
    let new = Domain { domain: parse_host(&call, &new.domain)?, enabled: new.enabled.unwrap_or(true) };
    let host = &new.domain;
    let added = BucketSettings::change(&call, call.tenant.id, call.param("resource"), |settings, draft| {
        let catalog = &draft.catalog;
        let is_granted =
            catalog.tenant(draft.tenant).is_some_and(|it| catalog.domains_of(it).include(Hosts(host)));
        ensure(is_granted, || {
            let command = format!("leasehold tenant domain grant {} {host}", call.tenant.name);
            let why =
                format!("this account has not been granted {host} by name; the cluster's operator can run");
            ApiError::refused(10022, format!("{why}: {command}"))
        })?;
        let has_it =
            |bucket: &Namespace| BucketSettings::of(bucket).domains.iter().any(|it| it.domain == *host);
        let holder =
            (BUCKETS.all(catalog, draft.tenant).find(|it| has_it(it)).map(|it| ("bucket", &it.name)))
                .or_else(|| Some(("Worker", &catalog.custom_domain(host)?.name)));
        if let Some((noun, name)) = holder {
            return Err(ApiError::conflict(10052, format!("{host} belongs to the {noun} {name:?}")));
        }
        ensure(settings.domains.len() < MOST_DOMAINS, || {
            ApiError::invalid(format!("a bucket may have {MOST_DOMAINS} custom domains"))
        })?;
        settings.domains.push(new.clone());
        Ok(())
    });
    added.await.and_then(|()| ok(describe(&call, &new)))
}

async fn update(call: Call, Json(switch): Json<Switch>) -> Reply {
    let updated = change(&call, |BucketSettings { domains, .. }| {
        let at = position(&call, domains)?;
        domains[at].enabled = switch.enabled.unwrap_or(domains[at].enabled);
        Ok(describe(&call, &domains[at]))
    });
    ok(updated.await?)
}

async fn remove(call: Call) -> Reply {
    let removed =
        change(&call, |BucketSettings { domains, .. }| Ok(domains.remove(position(&call, domains)?)));
    ok(json!({ "domain": removed.await?.domain }))
}
