//! Starts the node's runtime processes as the operator has set them, and stops those that may not run.

use std::{path::PathBuf, sync::Arc, time::Duration};

use anyhow::Context;
use leasehold_logbook::Logbook;
use leasehold_member::Member;
use leasehold_runtime::{Incoming, Options, Runtimes, Surroundings, Tools, Versions};

use super::{Arguments, code::CodePeers, collector::Exporter, machines};
use crate::process::Process;

pub async fn workerd() -> anyhow::Result<PathBuf> {
    let tools = Tools::new(Tools::default_cache());
    match tools.aligned_workerd().await {
        Ok(aligned) => Ok(aligned),
        // A release archive has always run with no cache folder.
        Err(error) => {
            let stock = tools.workerd().await?;
            tracing::warn!(%error, "workerd runs in small pages, so quiet functions take more CPU");
            Ok(stock)
        }
    }
}

pub async fn start(
    workerd: PathBuf,
    settings: &Arguments,
    process: &Process,
    member: &Member,
    logbook: Arc<Logbook>,
    collector: Option<Arc<Exporter>>,
) -> anyhow::Result<(Runtimes, Incoming)> {
    let mut options = Options::new(workerd, settings.data.join("processes"));
    options.allow_unsandboxed = settings.dev;
    options.allow_outbound.clone_from(&settings.allow_outbound);
    options.outbound_authorities.clone_from(&settings.outbound_ca);
    if let Some(megabytes) = settings.memory_budget_mb {
        options.memory_budget_bytes = megabytes.saturating_mul(1 << 20);
    }
    let bucket = process.buckets.control();
    let neighbours = CodePeers::new(member.clone(), process.peers.clone());
    let versions = Versions::new(member.upload_bucket(), &process.secret).with_neighbours(neighbours);
    let granter = member.clone();
    let surroundings = Surroundings {
        hosts: machines::source(member.clone(), bucket.clone()).await,
        grants: Arc::new(move |id| {
            let catalog = granter.catalog();
            let networks = catalog.tenant(id).into_iter().flat_map(|tenant| &tenant.networks);
            networks.filter_map(|network| network.parse().ok()).collect()
        }),
        collector: collector.map(|it| it as _),
        logbook: Some(logbook),
        wirings: leasehold_services::wiring,
    };
    Runtimes::start(options, versions, surroundings).await.context("cannot start runtime processes")
}

/// Refusing new requests is not enough, since a WebSocket keeps a tenant's code running. This looks
/// again and again, as a process may finish starting after the catalog has changed. New limits are
/// applied here for the same reason.
pub async fn stop_barred_tenants(member: Member, runtimes: Runtimes) {
    loop {
        // Half of the second that is promised, which leaves the rest for the processes to end.
        tokio::time::sleep(Duration::from_millis(500)).await;
        let catalog = member.catalog();
        let is_deleted = |id| catalog.revision(id) > 0;
        runtimes
            .stop_tenants(|id| catalog.tenant(id).map_or_else(|| is_deleted(id), |tenant| tenant.suspended));
        runtimes.follow_limits(&catalog);
    }
}
