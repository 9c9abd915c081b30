//! `leasehold tenant`: tenants, their limits, domains and tokens.

mod moving;

use anyhow::Result;
use axum::http::Method;
use clap::Subcommand;
use leasehold_api::{Client, NewToken, TenantChange, TenantInfo};
use serde_json::Value;

use crate::{cluster_file::Target, table, tokens};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    #[command(flatten)]
    cluster: Target,
}

#[derive(Subcommand)]
enum Action {
    /// Create a tenant, and print the variables that Wrangler needs
    Create {
        name: String,
        /// The region where its objects live
        #[arg(long)]
        region: Option<String>,
    },
    /// List the tenants
    List {
        #[arg(long)]
        json: bool,
    },
    /// Stop serving a tenant and refuse its tokens; its data stays
    Suspend { name: String },
    /// Serve a suspended tenant again
    Resume { name: String },
    /// Have a restored tenant run its alarms, queues, Workflows and cron triggers
    GoLive {
        #[arg(required_unless_present = "all")]
        name: Option<String>,
        /// Every restored tenant
        #[arg(long, conflicts_with = "name")]
        all: bool,
    },
    /// Move a tenant to another region, while it serves
    Move(moving::Arguments),
    /// Delete a tenant with all its functions and data, for good
    Delete { name: String },
    /// Show a tenant's limits, after setting any that are given
    Limits {
        name: String,
        /// Functions that it may have
        #[arg(long)]
        functions: Option<u32>,
        /// Requests in progress on one node
        #[arg(long)]
        concurrent_requests: Option<u32>,
        /// The most CPU time for one request that a function may ask for
        #[arg(long)]
        cpu_ms: Option<u32>,
        /// Memory for one function's isolate
        #[arg(long)]
        memory_mb: Option<u32>,
        /// Requests a second that it may announce for one time
        #[arg(long)]
        sale_rate: Option<u32>,
        /// Megabytes that it may store, or 'none' for no quota
        #[arg(long, value_parser = quota)]
        storage_mb: Option<u32>,
    },
    /// Delete a tenant's unused code and assets now; asset uploads in progress must start again
    Sweep { name: String },
    /// Create, list or revoke a tenant's tokens
    #[command(subcommand)]
    Token(tokens::TenantAction),
    /// Grant, list or revoke the hosts on which a tenant may have routes
    #[command(subcommand)]
    Domain(DomainAction),
    /// Grant, list or revoke the private networks that a tenant may reach, such as 10.0.0.5 or 10.1.0.0/16
    #[command(subcommand)]
    Network(GrantAction),
    /// Grant, list or revoke the Workers AI models that a tenant may run, such as '@cf/meta/*' or '*'
    #[command(subcommand)]
    Ai(GrantAction),
    /// Grant, list or revoke the domains for which a tenant may send and receive mail
    #[command(subcommand)]
    Email(GrantAction),
}

#[derive(Subcommand)]
enum GrantAction {
    /// Let a tenant use these
    Grant {
        tenant: String,
        #[arg(required = true)]
        names: Vec<String>,
    },
    /// List a tenant's grants
    List { tenant: String },
    /// Take a grant back
    Revoke { tenant: String, name: String },
}

#[derive(Subcommand)]
enum DomainAction {
    /// Let a tenant route these hosts, or change their origin
    Grant {
        tenant: String,
        /// example.com, '*.example.com' for its subdomains, '*example.com' for both, or '*' for any free host
        #[arg(required = true)]
        hosts: Vec<String>,
        /// The server behind the routes, such as http://10.0.0.5:8080 [default: none]
        #[arg(long, value_name = "URL")]
        origin: Option<String>,
    },
    /// List a tenant's grants
    List { tenant: String },
    /// Take a grant back, and delete the routes that needed it
    Revoke { tenant: String, hosts: String },
}

pub async fn run(Arguments { action, cluster }: Arguments) -> Result<()> {
    let cluster = cluster.read()?;
    let api = cluster.client()?;
    match action {
        Action::Create { name, region } => {
            print_variables(&cluster.api_url, &api.create_tenant(&name, region.as_deref()).await?);
        }
        Action::List { json: true } => println!("{}", serde_json::to_string_pretty(&api.tenants().await?)?),
        Action::List { json: false } => print_tenants(api.tenants().await?),
        Action::Suspend { name } => set_suspended(&api, &name, true).await?,
        Action::Resume { name } => set_suspended(&api, &name, false).await?,
        Action::GoLive { name, .. } => go_live(&api, name).await?,
        Action::Move(arguments) => moving::run(&api, arguments).await?,
        Action::Delete { name } => {
            api.delete_tenant(&name).await?;
            println!("Deleted {name}");
        }
        Action::Limits { name, functions, concurrent_requests, cpu_ms, memory_mb, sale_rate, storage_mb } => {
            let given = [
                ("functions", functions),
                ("concurrent_requests", concurrent_requests),
                ("cpu_ms", cpu_ms),
                ("memory_mb", memory_mb),
                ("sale_rate", sale_rate),
                ("storage_mb", storage_mb),
            ];
            let limits =
                given.into_iter().filter_map(|(name, value)| Some((name.to_owned(), value?))).collect();
            let change = TenantChange { limits, ..TenantChange::default() };
            print_tenants(vec![match change.limits.is_empty() {
                true => api.get(&["tenants", &name]).await?,
                false => api.change_tenant(&name, &change).await?,
            }]);
        }
        Action::Sweep { name } => api.sweep(&name).await?,
        Action::Token(action) => tokens::run_for_tenant(&cluster, action).await?,
        Action::Network(action) => change_grants(&api, "networks", action).await?,
        Action::Ai(action) => change_grants(&api, "ai", action).await?,
        Action::Email(action) => change_grants(&api, "email", action).await?,
        Action::Domain(DomainAction::Grant { tenant, hosts, origin }) => {
            for hosts in hosts {
                api.grant_domain(&tenant, &hosts, origin.clone()).await?;
                println!("Granted {hosts} to {tenant}");
            }
        }
        Action::Domain(DomainAction::List { tenant }) => {
            let domains = api.domains(&tenant).await?.0.into_iter();
            table::print(
                ["HOSTS", "ORIGIN"],
                domains.map(|(hosts, it)| [hosts, it.origin.unwrap_or("none".into())]),
            );
        }
        Action::Domain(DomainAction::Revoke { tenant, hosts }) => {
            for route in api.revoke_domain(&tenant, &hosts).await? {
                println!("Deleted the route {route}");
            }
            println!("Revoked");
        }
    }
    Ok(())
}

/// The API takes 0 for none, which on a command line could as well mean no room.
fn quota(text: &str) -> Result<u32, &'static str> {
    let megabytes = if text == "none" { Some(0) } else { text.parse().ok().filter(|mb| *mb > 0) };
    megabytes.ok_or("give a whole number of megabytes above zero, or 'none'")
}

async fn change_grants(api: &Client, service: &str, action: GrantAction) -> Result<()> {
    match action {
        GrantAction::Grant { tenant, names } => {
            for name in names {
                api.call::<()>(Method::PUT, &["tenants", &tenant, service, &name], Value::Null).await?;
                println!("Granted {name} to {tenant}");
            }
        }
        GrantAction::List { tenant } => {
            let names: Vec<String> = api.get(&["tenants", &tenant, service]).await?;
            names.iter().for_each(|name| println!("{name}"));
        }
        GrantAction::Revoke { tenant, name } => {
            api.call::<()>(Method::DELETE, &["tenants", &tenant, service, &name], Value::Null).await?;
            println!("Revoked");
        }
    }
    Ok(())
}

async fn set_suspended(api: &Client, name: &str, suspended: bool) -> Result<()> {
    let change = TenantChange { suspended: Some(suspended), ..TenantChange::default() };
    print_tenants(vec![api.change_tenant(name, &change).await?]);
    Ok(())
}

async fn go_live(api: &Client, name: Option<String>) -> Result<()> {
    let names = match name {
        Some(name) => vec![name],
        None => api.tenants().await?.into_iter().filter(|it| it.is_drill).map(|it| it.name).collect(),
    };
    let (change, mut changed) = (TenantChange { go_live: true, ..TenantChange::default() }, Vec::new());
    for name in names {
        changed.push(api.change_tenant(&name, &change).await?);
    }
    print_tenants(changed);
    Ok(())
}

/// Standard output gets only what a shell can evaluate.
pub fn print_variables(api_url: &str, NewToken { id, account_id, token }: &NewToken) {
    eprintln!("The token's id is {id}. The token itself can't be shown again.");
    let plain = api_url.chars().all(|c| c.is_ascii_alphanumeric() || "-._:/".contains(c));
    let api_url = if plain { api_url.to_owned() } else { format!("'{}'", api_url.replace('\'', r"'\''")) };
    println!("export CLOUDFLARE_API_BASE_URL={api_url}");
    // Cloudflare's SDK, which OpenNext uses, would otherwise send the token to Cloudflare.
    println!("export CLOUDFLARE_BASE_URL={api_url}");
    println!("export CLOUDFLARE_API_TOKEN={token}");
    println!("export CLOUDFLARE_ACCOUNT_ID={account_id}");
}

fn print_tenants(tenants: Vec<TenantInfo>) {
    let row =
        |TenantInfo { id, name, region, suspended, is_drill, limits, functions, is_over_quota, .. }| {
            let state = match (suspended, is_over_quota) {
                (true, _) => "suspended",
                _ if is_drill => "drill",
                (false, true) => "over quota",
                (false, false) => "active",
            };
            [
                name,
                id.to_string(),
                state.to_owned(),
                format!("{functions} of {}", limits.functions),
                limits.concurrent_requests.to_string(),
                limits.cpu_ms.to_string(),
                limits.memory_mb.to_string(),
                limits.sale_rate.to_string(),
                limits.storage_mb.map_or("none".into(), |mb| mb.to_string()),
                region.unwrap_or_default(),
            ]
        };
    table::print(
        [
            "NAME",
            "ACCOUNT ID",
            "STATE",
            "FUNCTIONS",
            "REQUESTS",
            "CPU MS",
            "MEMORY MB",
            "SALE RATE",
            "STORAGE MB",
            "REGION",
        ],
        tenants.into_iter().map(row),
    );
}
