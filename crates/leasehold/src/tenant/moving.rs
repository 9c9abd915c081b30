//! `leasehold tenant move`: starts a move to another region, and follows it.

use std::time::Duration;

use anyhow::{Context, Result};
use axum::http::Method;
use leasehold_api::{Client, TenantMove, Whereabouts};
use leasehold_model::GroupId;
use serde_json::json;

#[derive(clap::Args)]
pub struct Arguments {
    name: String,
    /// Its new home
    #[arg(long)]
    region: String,
    /// Also move the tenants that share its shards, if there are any
    #[arg(long)]
    together: bool,
}

pub async fn run(api: &Client, Arguments { name, region, together }: Arguments) -> Result<()> {
    let path = ["tenants", &name, "region"];
    api.call::<()>(Method::PUT, &path, json!(TenantMove { region: region.clone(), together })).await?;
    eprintln!("The move has begun, and goes on even if you stop this command.");
    let mut last = None;
    loop {
        tokio::time::sleep(Duration::from_millis(500)).await;
        let now: Whereabouts = api.get(&path).await.context("run the command again to follow the move")?;
        let progress = match now.shards_there {
            _ if now.region.as_ref() != Some(&region) => {
                "Waiting until every node of its old region knows".into()
            }
            GroupId::SHARDS => break,
            shards => format!("{shards} of {} shards are in {region}", GroupId::SHARDS),
        };
        if last.as_ref() != Some(&progress) {
            eprintln!("{}", last.insert(progress));
        }
    }
    println!("{name} is served in {region}. Its stored data follows in the background.");
    Ok(())
}
