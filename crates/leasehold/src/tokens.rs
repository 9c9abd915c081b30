//! `leasehold tenant token` and `leasehold operator`: tokens with names and limits.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Subcommand;
use leasehold_api::{Holder, NewToken, TokenInfo, TokenTerms};

use crate::{
    cluster_file::{ClusterFile, Target},
    moment::Moment,
    process::write_json,
    table,
    tenant::print_variables,
};

#[derive(clap::Args)]
pub struct Limits {
    /// When it ends: a period such as 12h or 90d, or a time such as 2030-05-17T08:00Z [default: never]
    #[arg(long, value_name = "WHEN", requires = "name")]
    expires: Option<Moment>,
    /// It can see everything, and change nothing
    #[arg(long, requires = "name")]
    read_only: bool,
}

impl Limits {
    fn terms(self, function: Option<String>) -> Result<TokenTerms> {
        let expires_on = self.expires.map(|when| when.ahead().map(|at| at.to_string())).transpose()?;
        Ok(TokenTerms { expires_on, read_only: self.read_only, function })
    }
}

#[derive(Subcommand)]
pub enum TenantAction {
    /// Create another token, and print the variables that Wrangler needs
    Create {
        tenant: String,
        /// Whose it is, as lists and the audit record will show
        #[arg(long)]
        name: Option<String>,
        #[command(flatten)]
        limits: Limits,
        /// It opens only the function with this name
        #[arg(long, requires = "name")]
        function: Option<String>,
    },
    /// List a tenant's tokens
    List { tenant: String },
    /// Revoke a token, given its name, its id or the token itself
    Revoke { tenant: String, token: String },
}

#[derive(clap::Args)]
pub struct OperatorArguments {
    #[command(subcommand)]
    action: OperatorAction,
    #[command(flatten)]
    cluster: Target,
}

#[derive(Subcommand)]
enum OperatorAction {
    /// Write a cluster file with a token of its own, which can be revoked
    Create {
        /// Whose it is, as lists and the audit record will show
        name: String,
        /// Where to write it; only its owner can read it
        file: PathBuf,
        #[command(flatten)]
        limits: Limits,
    },
    /// List the operators' tokens
    List,
    /// Revoke an operator's token, given its name, its id or the token itself
    Revoke { token: String },
}

pub async fn run_for_tenant(cluster: &ClusterFile, action: TenantAction) -> Result<()> {
    match action {
        TenantAction::Create { tenant, name, limits, function } => {
            let api = cluster.client()?;
            let token = match name {
                Some(name) => {
                    api.create_token(Holder::Tenant(&tenant), &name, &limits.terms(function)?).await?
                }
                None => api.create_full_token(&tenant).await?,
            };
            print_variables(&cluster.api_url, &token);
            Ok(())
        }
        TenantAction::List { tenant } => list(cluster, Holder::Tenant(&tenant)).await,
        TenantAction::Revoke { tenant, token } => revoke(cluster, Holder::Tenant(&tenant), &token).await,
    }
}

pub async fn run_for_operator(OperatorArguments { action, cluster }: OperatorArguments) -> Result<()> {
    let cluster = cluster.read()?;
    match action {
        OperatorAction::Create { name, file, limits } => {
            ensure!(!file.exists(), "{} exists already", file.display());
            let api = cluster.client()?;
            let NewToken { id, token, .. } =
                api.create_token(Holder::Operators, &name, &limits.terms(None)?).await?;
            let own = ClusterFile { api_token: token, metrics_token: String::new(), ..cluster.clone() };
            if let Err(failure) = write_json(&file, &own) {
                // Nobody has seen it, but it would hold its name.
                _ = api.revoke_token(Holder::Operators, &id).await;
                return Err(failure);
            }
            println!("Wrote {}, with the token {id}", file.display());
            Ok(())
        }
        OperatorAction::List => list(&cluster, Holder::Operators).await,
        OperatorAction::Revoke { token } => revoke(&cluster, Holder::Operators, &token).await,
    }
}

async fn list(cluster: &ClusterFile, holder: Holder<'_>) -> Result<()> {
    let row = |TokenInfo { id, created_on, name, expired, terms }| {
        let TokenTerms { expires_on, read_only, function } = terms;
        let expiry =
            expires_on.map_or("never".into(), |at| if expired { format!("{at} (expired)") } else { at });
        let access = if read_only { "read-only" } else { "full" };
        let access = function.map_or(access.into(), |function| format!("{access}, {function} only"));
        [id, created_on, name.unwrap_or("-".into()), expiry, access]
    };
    let tokens = cluster.client()?.tokens(holder).await?;
    table::print(["ID", "CREATED", "NAME", "EXPIRES", "ACCESS"], tokens.into_iter().map(row));
    Ok(())
}

async fn revoke(cluster: &ClusterFile, holder: Holder<'_>, token: &str) -> Result<()> {
    cluster.client()?.revoke_token(holder, token).await.context("nothing was revoked")?;
    println!("Revoked");
    Ok(())
}
