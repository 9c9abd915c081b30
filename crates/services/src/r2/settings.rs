//! A bucket's rules, as the catalog holds them.

use leasehold_api::{
    Api,
    service::{ApiError, Draft, Result, ensure},
};
use leasehold_model::{
    Format, TenantId,
    catalog::{Detail, Namespace},
    service::{ResourceDetail, Settings},
};
use serde::{Deserialize, Serialize};

use super::{cors, lifecycle, notifications, public::Domain, service::BUCKETS};

/// Every node holds them in memory, and reads a bucket's for each request from a browser.
const BUCKET_BYTES: usize = 64 << 10;
const TENANT_BYTES: usize = 1 << 20;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct BucketSettings {
    pub cors: Vec<cors::Rule>,
    pub lifecycle: Vec<lifecycle::Rule>,
    pub notifications: Vec<notifications::Rule>,
    pub domains: Vec<Domain>,
    /// Whether anyone may read it at its host below the tenant's.
    pub has_dev_url: bool,
}

impl BucketSettings {
    pub fn of(bucket: &Namespace) -> Self {
        bucket.detail.resource().and_then(|detail| detail.settings.read()).unwrap_or_default()
    }

    pub fn detail(&self) -> ResourceDetail {
        let hosts = self.domains.iter().filter(|it| it.enabled).map(|it| it.domain.clone()).collect();
        let settings = if *self == Self::default() { Settings::default() } else { Settings::of(self) };
        ResourceDetail { hosts, settings, ..ResourceDetail::new(BUCKETS.kind) }
    }

    /// Returns once the change holds on every node.
    pub async fn change<T>(
        api: &Api,
        tenant: TenantId,
        bucket: &str,
        change: impl Fn(&mut Self, &Draft) -> Result<T>,
    ) -> Result<T> {
        // An earlier release would drop the hosts, and send no events.
        api.member
            .format()
            .require(Format::V0_6, "a bucket's rules and domains")
            .map_err(ApiError::invalid)?;
        let edit = |draft: &mut Draft| {
            let old = BUCKETS.find(&draft.catalog, tenant, bucket)?;
            let mut settings = Self::of(&old);
            let value = change(&mut settings, draft)?;
            let new = Namespace { detail: Detail::Resource(settings.detail()), ..Namespace::clone(&old) };
            let all: usize = BUCKETS.all(&draft.catalog, tenant).map(|it| bytes_of(it)).sum();
            let fits =
                bytes_of(&new) <= BUCKET_BYTES && all - bytes_of(&old) + bytes_of(&new) <= TENANT_BYTES;
            ensure(fits, || {
                ApiError::invalid("rules may take 64 KiB for a bucket, and 1 MiB for all of an account's")
            })?;
            draft.put_namespace(new);
            Ok(value)
        };
        api.edit(tenant, edit).await
    }
}

fn bytes_of(bucket: &Namespace) -> usize {
    bucket.detail.resource().map_or(0, |detail| detail.settings.bytes())
}
