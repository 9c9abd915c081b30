//! Starts the node's runtime processes as the operator has set them, and stops those that may not run.

use std::time::Duration;

use anyhow::Context;
use leasehold_control::Member;
use leasehold_runtime::{Options, Runtimes, Tools, Versions};

use super::Arguments;
use crate::process::Process;

pub async fn start(settings: &Arguments, process: &Process) -> anyhow::Result<Runtimes> {
    let workerd = Tools::new(Tools::default_cache()).workerd().await?;
    let mut options = Options::new(workerd, settings.data.join("processes"));
    options.allow_unsandboxed = settings.dev;
    options.allow_outbound.clone_from(&settings.allow_outbound);
    options.outbound_authorities.clone_from(&settings.outbound_ca);
    if let Some(megabytes) = settings.memory_budget_mb {
        options.memory_budget_bytes = megabytes.saturating_mul(1 << 20);
    }
    let versions = Versions::new(process.buckets.control().clone(), &process.secret);
    Runtimes::start(options, versions).await.context("cannot start runtime processes")
}

/// Refusing new requests is not enough, since a WebSocket keeps a tenant's code running. This looks
/// every second, as a process may finish starting after the catalog has changed.
pub async fn stop_barred_tenants(member: Member, runtimes: Runtimes) {
    loop {
        tokio::time::sleep(Duration::from_secs(1)).await;
        let catalog = member.catalog();
        let is_deleted = |id| catalog.revision(id) > 0;
        runtimes
            .stop_tenants(|id| catalog.tenant(id).map_or_else(|| is_deleted(id), |tenant| tenant.suspended));
    }
}
