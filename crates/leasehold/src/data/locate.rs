//! `leasehold object`: where an object lives, and its epoch, size and alarm.

use anyhow::Context;
use axum::http::Method;
use leasehold_console::Location;
use serde_json::json;

use super::{Resolved, Selection, ids::Which, time};
use crate::cluster_file::Target;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    target: Target,
    #[command(flatten)]
    selection: Selection,
    #[command(flatten)]
    which: Which,
    #[arg(long)]
    json: bool,
}

pub async fn run(Arguments { target, selection, which, json }: Arguments) -> anyhow::Result<()> {
    let client = target.read()?.client()?;
    let namespace: Resolved = client.call(Method::POST, &["data", "resolve"], json!(selection)).await?;
    let id = which.resolve(&namespace)?.context("say which object, with --name or --id")?;
    let found: Location = client.get(&["objects", &namespace.id.to_string(), &id.to_string()]).await?;
    if json {
        println!("{:#}", json!(found));
        return Ok(());
    }

    println!("Id     {id}");
    if let Some(name) = found.name.or(which.name) {
        println!("Name   {name:?}");
    }
    println!("Shard  {}, epoch {}", found.shard, found.epoch);
    println!("Owner  {} in {}, at {}", found.node, found.region, found.address);
    println!("State  {}", if found.open { "open in a runtime process" } else { "not open" });
    println!(
        "Size   {}",
        if found.stored { format!("{} bytes", found.size_bytes) } else { "nothing saved".into() }
    );
    println!("Alarm  {}", found.alarm_ms.map_or("none".into(), time));
    Ok(())
}
