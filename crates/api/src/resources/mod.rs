//! KV namespaces, R2 buckets, D1 databases and queues, as entries in the catalog. Requests for
//! their data are passed to the services once the resource is known to be the caller's.

mod queues;
mod stores;
pub mod transfers;
pub mod usage;

use std::sync::Arc;

use axum::{
    Router,
    extract::Request,
    response::Response,
    routing::{MethodRouter, any},
};
use leasehold_model::{
    Kind, NamespaceId, TenantId,
    catalog::{Catalog, Detail, Function, Namespace, QueueSettings},
};

pub use self::queues::MAX_DELAY_SECONDS;
use crate::{
    Api,
    auth::Call,
    change::Draft,
    envelope::{ApiError, Result, check_name, ensure, parse_id, uuid},
};

/// Of all kinds together, classes included. Every node holds them in memory.
const MAX_PER_TENANT: usize = 10_000;
const MAX_NAME_BYTES: usize = 512;

pub fn router() -> Router<Api> {
    let mut router = stores::router().merge(queues::router());
    for (kind, path) in [
        (Kind::Kv, "/storage/kv/namespaces"),
        (Kind::R2, "/r2/buckets"),
        (Kind::D1, "/d1/database"),
        (Kind::Queue, "/queues"),
    ] {
        router =
            router.route(&format!("{path}/{{resource}}/{{*rest}}"), data(kind, path.matches('/').count()));
    }
    router
}

/// `depth` is how many segments come before the resource's own.
fn data(kind: Kind, depth: usize) -> MethodRouter<Api> {
    any(async move |call: Call, mut request: Request| -> Result<Response> {
        refuse_jurisdiction(
            request.headers().get("cf-r2-jurisdiction").and_then(|value| value.to_str().ok()),
        )?;
        let resource = call.resource(kind)?;
        // From the URI itself, since a key must reach the service still escaped.
        let rest = request.uri().path().splitn(depth + 3, '/').last().unwrap_or_default().to_owned();
        if kind == Kind::D1 {
            transfers::add_ticket(&call, resource.id, request.uri_mut())?;
        }
        Ok(call.services.data_api(resource, &rest, request).await)
    })
}

/// What a kind is called, and Cloudflare's codes for one that is missing and a name that is taken.
fn words(kind: Kind) -> (&'static str, u32, u32) {
    match kind {
        Kind::Kv => ("KV namespace", 10041, 10014),
        Kind::R2 => ("R2 bucket", 10006, 10004),
        Kind::D1 => ("D1 database", 7404, 7502),
        _ => ("queue", 11000, 11009),
    }
}

pub fn refuse_jurisdiction(jurisdiction: Option<&str>) -> Result<()> {
    ensure(matches!(jurisdiction, None | Some("default")), || {
        ApiError::unsupported("a jurisdiction for R2 or D1")
    })
}

/// The id by which the tenant knows a resource.
pub fn public_id(resource: &Namespace) -> String {
    match (resource.detail.alias(), resource.detail.kind()) {
        (Some(alias), _) => alias.to_owned(),
        (None, Kind::D1) => uuid(resource.id.0),
        (None, _) => resource.id.to_string(),
    }
}

fn all(catalog: &Catalog, tenant: TenantId, kind: Kind) -> impl Iterator<Item = &Arc<Namespace>> {
    catalog.namespaces_of(tenant).filter(move |resource| resource.detail.kind() == kind)
}

/// Finds one of a tenant's resources by its id, by an id from elsewhere, or by its name.
fn find(catalog: &Catalog, tenant: TenantId, kind: Kind, reference: &str) -> Result<Arc<Namespace>> {
    let by_id = parse_id(reference).and_then(|id| catalog.namespace(id));
    let called =
        || catalog.namespaces_called(tenant, reference).filter(|resource| resource.detail.kind() == kind);
    let found = (by_id.filter(|resource| resource.tenant == tenant && resource.detail.kind() == kind))
        .or_else(|| called().find(|resource| resource.detail.alias() == Some(reference)))
        .or_else(|| called().next());
    let (what, code, _) = words(kind);
    found.cloned().ok_or_else(|| ApiError::missing(code, format!("this account has no {what} {reference:?}")))
}

impl Call {
    fn resource(&self, kind: Kind) -> Result<Arc<Namespace>> {
        find(&self.catalog, self.tenant.id, kind, self.param("resource"))
    }

    /// In the order of their names.
    fn resources(&self, kind: Kind) -> Vec<Arc<Namespace>> {
        let mut list: Vec<_> = all(&self.member.catalog(), self.tenant.id, kind).cloned().collect();
        list.sort_by(|a, b| a.name.cmp(&b.name));
        list
    }

    /// Creates those of `names` that are missing, if the caller's token does that.
    async fn provision(&self, kind: Kind, names: &[&str]) -> Result<()> {
        if !self.provisions() {
            return Ok(());
        }
        let each = |draft: &mut Draft| {
            names.iter().try_for_each(|name| named_by_config(self, draft, kind, name, name).map(drop))
        };
        self.edit(self.tenant.id, each).await
    }
}

pub fn check_room(draft: &Draft) -> Result<()> {
    ensure(draft.catalog.namespace_count(draft.tenant) < MAX_PER_TENANT, || {
        ApiError::invalid(format!(
            "an account may have {MAX_PER_TENANT} classes, namespaces, buckets, databases and queues"
        ))
    })
}

/// For a deploy that takes a function's `queue` handler away.
pub fn check_consumes_nothing(draft: &Draft, function: &Function) -> Result<()> {
    let mut run = draft.catalog.namespaces_run_by(function.id);
    run.find(|it| it.detail.kind() == Kind::Queue).map_or(Ok(()), |queue| {
        let (queue, function) = (&queue.name, &function.name);
        let why = format!(
            "Queue handler is missing, and this Worker is the consumer of {queue:?}; \
             first run `wrangler queues consumer remove {queue} {function}`"
        );
        Err(ApiError::refused(11001, why))
    })
}

fn check_free(draft: &Draft, kind: Kind, name: &str) -> Result<()> {
    let (what, _, code) = words(kind);
    match kind {
        Kind::R2 | Kind::Queue => check_name(what, &name.to_ascii_lowercase())?,
        _ => ensure((1..=MAX_NAME_BYTES).contains(&name.len()), || {
            ApiError::invalid(format!("the name of a {what} must have 1 to {MAX_NAME_BYTES} bytes"))
        })?,
    }
    ensure(find(&draft.catalog, draft.tenant, kind, name).is_err(), || {
        ApiError::refused(code, format!("a {what} named {name:?} already exists"))
    })
}

fn create(call: &Call, draft: &mut Draft, name: &str, detail: Detail) -> Result<Namespace> {
    check_room(draft)?;
    check_free(draft, detail.kind(), name)?;
    let id = NamespaceId::random(&call.env);
    let resource =
        Namespace { id, tenant: draft.tenant, name: name.to_owned(), created_ms: draft.now_ms, detail };
    draft.put_namespace(resource.clone());
    Ok(resource)
}

/// The resource that a config means by `reference`. Under a grant, one that is missing is made:
/// a bucket or queue with that name, or a KV namespace or database, called `title`, with that id.
pub fn named_by_config(
    call: &Call,
    draft: &mut Draft,
    kind: Kind,
    reference: &str,
    title: &str,
) -> Result<NamespaceId> {
    let mut missing = match find(&draft.catalog, draft.tenant, kind, reference) {
        Ok(resource) => return Ok(resource.id),
        Err(missing) => missing,
    };
    if !call.provisions() {
        missing.message += "; create one with that as its name, or deploy with `leasehold deploy`";
        return Err(missing);
    }
    check_free(draft, kind, reference)?;
    let title = if check_free(draft, kind, title).is_ok() { title } else { reference };
    let alias = Some(reference.to_owned());
    let (name, detail) = match kind {
        Kind::Kv => (title, Detail::Kv { alias }),
        Kind::D1 => (title, Detail::D1 { alias }),
        Kind::R2 => (reference, Detail::R2),
        _ => (reference, Detail::Queue(QueueSettings::default())),
    };
    Ok(create(call, draft, name, detail)?.id)
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use leasehold_model::catalog::Edit;

    use super::*;

    /// The quickest of several tries, which other work on the machine can't lengthen much.
    fn time_to_bind_one_of(count: u128) -> Duration {
        let mut draft = Draft::new(Catalog::default(), TenantId([1; 16]), 0);
        for number in 0..count {
            let (id, name) = (NamespaceId(number.to_be_bytes()), format!("bucket-{number}"));
            draft.push(Edit::PutNamespace(Namespace {
                id,
                tenant: draft.tenant,
                name,
                created_ms: 0,
                detail: Detail::R2,
            }));
        }
        let once = |_| {
            let start = Instant::now();
            find(&draft.catalog, draft.tenant, Kind::R2, &format!("bucket-{}", count - 1)).unwrap();
            check_room(&draft).unwrap();
            start.elapsed()
        };
        (0..200).map(once).min().unwrap()
    }

    #[test]
    fn a_binding_costs_about_the_same_however_many_resources_there_are() {
        let (few, many) = (time_to_bind_one_of(10), time_to_bind_one_of(9_999));
        assert!(many < 30 * few, "{few:?} among 10, and {many:?} among 9,999");
    }
}
