//! `leasehold erase`: the operator's word that a stray namespace may go.

use axum::http::Method;
use leasehold_model::NamespaceId;
use serde_json::Value;

use crate::cluster_file::Target;

#[derive(clap::Args)]
pub struct Arguments {
    /// The id of a namespace that belongs to no tenant, as `verify` gives it
    namespace: NamespaceId,
    /// Confirm that its data is to go for good
    #[arg(long, required = true)]
    yes: bool,
    #[command(flatten)]
    target: Target,
}

pub async fn run(Arguments { namespace, target, .. }: Arguments) -> anyhow::Result<()> {
    let client = target.read()?.client()?;
    client.call::<()>(Method::DELETE, &["strays", &namespace.to_string()], Value::Null).await?;
    println!("Any data of the namespace {namespace} will be erased.");
    Ok(())
}
