//! `leasehold purge`: drops answers that Workers Cache has kept for a function.

use anyhow::Result;
use axum::http::Method;
use serde_json::{Value, json};

use crate::{cluster_file::Target, sale::account};

#[derive(clap::Args)]
pub struct Arguments {
    function: String,
    #[command(flatten)]
    which: Which,
    /// Only mark them as stale, so that the function may say that they are not modified
    #[arg(long)]
    invalidate: bool,
    /// With --cluster, the tenant [default: dev]. A tenant sets Wrangler's variables in place of both
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    #[command(flatten)]
    cluster: Target,
}

#[derive(clap::Args)]
#[group(required = true)]
struct Which {
    /// Those whose Cache-Tag has this; may be repeated
    #[arg(long, value_delimiter = ',')]
    tag: Vec<String>,
    /// Those whose path begins with this; may be repeated
    #[arg(long, value_name = "PATH")]
    prefix: Vec<String>,
    /// All of the function's
    #[arg(long)]
    everything: bool,
}

pub async fn run(Arguments { function, which, invalidate, tenant, cluster }: Arguments) -> Result<()> {
    let (api, account) = account(&cluster, tenant).await?;
    let (action, done) = if invalidate { ("invalidate", "Invalidated") } else { ("purge", "Purged") };
    let options =
        json!({ "tags": which.tag, "pathPrefixes": which.prefix, "purgeEverything": which.everything });
    let path = ["workers", "scripts", &function, "cache", action];
    api.call_account::<Value>(Method::POST, &account, &path, options).await?;
    println!("{done} on every node.");
    Ok(())
}
