//! Starts the node's runtime processes as the operator has set them.

use anyhow::Context;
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
