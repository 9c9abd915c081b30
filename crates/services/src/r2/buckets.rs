//! Creating, listing and deleting buckets.

use axum::{Router, routing::get};
use http::HeaderMap;
use leasehold_api::{
    Api,
    service::{ApiError, Call, Described, Reply, Result, ensure, ok, time},
};
use leasehold_model::catalog::{Edit, Namespace};
use serde_json::{Value, json};

use super::{R2, service::BUCKETS};
use crate::service::Resource;

const DESCRIBED: Described = Described(&BUCKETS, describe);

impl R2 {
    pub(super) fn bucket_routes(&self) -> Router<Api> {
        let r2 = self.clone();
        let delete = async move |call: Call| {
            let bucket = Resource { tenant: call.tenant.clone(), namespace: call.resource(&BUCKETS)? };
            ok(r2.delete_bucket(&call, &bucket).await?)
        };
        Router::new()
            .route("/r2/buckets", get(list).post(|call, headers, new| DESCRIBED.add(call, headers, new)))
            .route("/r2/buckets/{resource}", get(show).delete(delete))
    }

    pub(super) async fn delete_bucket(&self, api: &Api, bucket: &Resource) -> Result<()> {
        // This first look closes nothing, so a bucket that is in use is not disturbed.
        self.check_empty(bucket, None).await?;
        let change = api.change(bucket.tenant.id, |mut draft| async move {
            // Another request may have deleted it meanwhile.
            if draft.catalog.namespace(bucket.namespace.id).is_some() {
                self.check_empty(bucket, Some(draft.catalog.revision(draft.tenant))).await?;
                leasehold_model::pause_point("bucket-closed").await;
                draft.push(Edit::DeleteNamespace(bucket.namespace.id));
            }
            Ok((draft, ()))
        });
        change.await
    }

    /// With `close_at`, an empty bucket gets no objects for as long as its tenant is at that revision,
    /// so a deletion that commits at that revision loses nothing.
    async fn check_empty(&self, bucket: &Resource, close_at: Option<u64>) -> Result<()> {
        let is_empty =
            self.tables.is_empty(&bucket.table(), close_at).await.map_err(ApiError::unavailable)?;
        ensure(is_empty, || {
            ApiError::conflict(10008, format!("the bucket {:?} is not empty", bucket.namespace.name))
        })
    }
}

fn describe(bucket: &Namespace) -> Value {
    json!({ "name": bucket.name, "creation_date": time(bucket.created_ms), "storage_class": "Standard" })
}

async fn list(call: Call) -> Reply {
    ok(json!({ "buckets": Vec::from_iter(call.resources(&BUCKETS).iter().map(|bucket| describe(bucket))) }))
}

async fn show(call: Call, headers: HeaderMap) -> Reply {
    refuse_open_next(&headers)?;
    // Wrangler looks for a bucket before it uploads the binding that would create it.
    call.provision(&BUCKETS, &[call.param("resource")]).await?;
    DESCRIBED.show(&call)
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
