//! `leasehold declare-dead`: tells the leader what it can't find out, that an earlier one is not just cut off.

use anyhow::Result;
use axum::http::Method;
use serde_json::Value;

use crate::cluster_file::Target;

#[derive(clap::Args)]
pub struct Arguments {
    /// An earlier coordinator's address, as `status` shows it. If that process still runs, its nodes may serve old code
    coordinator: String,
    #[command(flatten)]
    cluster: Target,
}

pub async fn run(Arguments { coordinator, cluster }: Arguments) -> Result<()> {
    cluster.read()?.client()?.call::<()>(Method::DELETE, &["awaited", &coordinator], Value::Null).await?;
    println!("Changes no longer wait for {coordinator}");
    Ok(())
}
