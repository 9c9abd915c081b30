//! Deletes the pages that have expired, and those of tenants that the catalog shows to be deleted.

use std::{sync::Arc, time::Duration};

use futures::future::join_all;
use leasehold_bucket::{Bucket, BucketError};
use leasehold_model::TenantId;

use crate::{
    Logbook,
    page::{Folder, HOUR_MS},
};

const INTERVAL: Duration = Duration::from_secs(1800);
/// A put may land long after it was sent. Until this is over, the sign stays and leads the next sweep to it.
const LATE_PUTS_MS: u64 = 2 * HOUR_MS;

impl Logbook {
    pub(crate) async fn sweep_forever(self: Arc<Self>) {
        loop {
            self.env.sleep(self.env.jitter(INTERVAL)).await;
            if self.member.nodes().first().is_some_and(|node| node.address == *self.member.address()) {
                self.sweep(None).await;
            }
        }
    }

    /// One tenant's, or everyone's. What fails is left to the next sweep.
    pub async fn sweep(&self, tenant: Option<TenantId>) {
        let (catalog, oldest_ms) = (self.member.catalog(), self.oldest_ms());
        let now_ms = self.earliest_now_ms();
        let is_garbage = |folder: &Folder| {
            *folder.period_ms().end() < oldest_ms || catalog.has_deleted_tenant(folder.tenant)
        };
        let swept = self.all_buckets().into_iter().map(async |bucket| {
            if let Err(error) = sweep(&bucket, tenant, now_ms, is_garbage).await {
                tracing::warn!(%error, "the logbook's clean-up is put off");
            }
        });
        _ = self.env.timeout(INTERVAL, join_all(swept)).await;
    }
}

pub(crate) async fn sweep(
    bucket: &Bucket,
    tenant: Option<TenantId>,
    now_ms: u64,
    is_garbage: impl Fn(&Folder) -> bool,
) -> Result<(), BucketError> {
    for sign in bucket.list(&Folder::signs(tenant)).await? {
        let Some(folder) = Folder::from_sign(&sign.key).filter(&is_garbage) else { continue };
        for pages in bucket.list(&folder.pages()).await?.chunks(1000) {
            bucket.delete(pages.iter().map(|page| page.key.clone()).collect()).await?;
        }
        if folder.period_ms().end() + LATE_PUTS_MS < now_ms {
            bucket.delete(vec![sign.key]).await?;
        }
    }
    Ok(())
}
