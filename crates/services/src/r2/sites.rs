//! R2's hosts on the public port.
//!
//! | Host | Serves |
//! | --- | --- |
//! | `r2-storage.TENANT.BASE`, `BUCKET.r2-storage.TENANT.BASE` | [The S3 API](super::s3) |
//! | `pub-ID.TENANT.BASE`, or a custom domain | [A public bucket](super::public) |

use axum::{body::Body, extract::Request, response::Response};
use http::{
    HeaderValue, Method,
    header::{CONNECTION, EXPECT},
};
use leasehold_api::Api;
use leasehold_model::catalog::Catalog;

use super::{R2, cors, public::DEV_LABEL, service::BUCKETS, settings::BucketSettings};
use crate::service::{Resource, Site};

const S3_LABEL: &str = "r2-storage";

pub(super) fn find(catalog: &Catalog, base_domain: &str, host: &str) -> Option<Site> {
    let site = |tenant, resource, is_api| Site { tenant, kind: BUCKETS.kind, resource, is_api };
    let Some(names) = host.strip_suffix(base_domain).and_then(|names| names.strip_suffix('.')) else {
        let bucket = catalog.resource_at(host).filter(|it| it.detail.kind() == BUCKETS.kind)?;
        return Some(site(catalog.tenant(bucket.tenant)?.clone(), Some(bucket.id.to_string()), false));
    };
    let (labels, tenant) = names.rsplit_once('.')?;
    let tenant = catalog.tenant_named(tenant)?.clone();
    match labels.split_once('.') {
        None if labels == S3_LABEL => Some(site(tenant, None, true)),
        Some((bucket, S3_LABEL)) => Some(site(tenant, Some(bucket.into()), true)),
        _ => {
            let bucket = catalog.namespace(labels.strip_prefix(DEV_LABEL)?.parse().ok()?)?;
            let is_its_own = bucket.tenant == tenant.id && bucket.detail.kind() == BUCKETS.kind;
            (is_its_own && BucketSettings::of(bucket).has_dev_url)
                .then(|| site(tenant, Some(bucket.id.to_string()), false))
        }
    }
}

impl R2 {
    pub(super) async fn serve_site(&self, api: &Api, site: Site, request: Request) -> Response {
        let (request, body) = request.into_parts();
        let body = leasehold_streams::drained(body);
        let name = site.resource.as_deref().or_else(|| request.uri.path().split('/').nth(1));
        let bucket = name.and_then(|name| BUCKETS.find(&api.member.catalog(), site.tenant.id, name).ok());
        let (granted, is_head) = (cors::headers(bucket.as_deref(), &request), request.method == Method::HEAD);
        let waits_to_send = request.headers.contains_key(EXPECT);
        let mut response = if request.method == Method::OPTIONS {
            cors::preflight(&request, &granted)
        } else if site.is_api {
            self.serve_s3(api, site, request, body).await
        } else {
            self.serve_public(bucket.map(|namespace| Resource { tenant: site.tenant, namespace }), &request)
                .await
        };
        response.headers_mut().extend(granted);
        // Such a client keeps its body back, so its next request would be read in that body's place.
        if waits_to_send && !response.status().is_success() {
            response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
        }
        if is_head {
            *response.body_mut() = Body::empty();
        }
        response
    }
}
