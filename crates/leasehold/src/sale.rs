//! `leasehold sale`: tells the cluster of crowds to come.

use anyhow::{Context, Result, ensure};
use axum::http::Method;
use clap::Subcommand;
use jiff::{SignedDuration, Timestamp};
use leasehold_api::{Client, SaleInfo, TenantInfo};
use leasehold_usage::Room;
use serde_json::{Value, json};

use crate::{cluster_file::Target, table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(subcommand)]
    action: Action,
    /// With --cluster, the tenant [default: dev]. A tenant sets Wrangler's variables in place of both
    #[arg(long, global = true, value_name = "NAME")]
    tenant: Option<String>,
    #[arg(long, global = true)]
    json: bool,
    #[command(flatten)]
    cluster: Target,
}

#[derive(Subcommand)]
enum Action {
    /// Have a function spread and warm by the time that its crowd comes, and say whether there is room
    Announce {
        function: String,
        /// When the sale opens, with the zone's offset, such as 2030-05-17T10:00+02:00
        #[arg(long, value_name = "TIME", required_unless_present = "after")]
        at: Option<String>,
        /// The same from now, such as 90s or 2h
        #[arg(long = "in", value_name = "PERIOD", conflicts_with = "at")]
        after: Option<SignedDuration>,
        /// The requests a second that you expect at the peak
        #[arg(long)]
        rate: u32,
    },
    /// List the tenant's sales that are not over
    List,
    /// Cancel a function's sales
    Cancel {
        function: String,
        /// Only the one that opens at this time
        #[arg(long, value_name = "TIME")]
        at: Option<String>,
    },
}

pub async fn run(Arguments { action, tenant, json, cluster }: Arguments) -> Result<()> {
    let (api, account) = account(&cluster, tenant).await?;
    let is_cancelling = matches!(action, Action::Cancel { .. });
    let (outcome, sales): (_, Vec<SaleInfo>) = match action {
        Action::Announce { function, at, after, rate } => {
            let from_now =
                Timestamp::now().checked_add(after.unwrap_or_default()).context("--in is too long")?;
            let sale = SaleInfo { function, at: at.unwrap_or(from_now.to_string()), rate };
            (
                Some("Announced"),
                vec![api.call_account(Method::POST, &account, &["sales"], json!(sale)).await?],
            )
        }
        Action::List => (None, api.call_account(Method::GET, &account, &["sales"], Value::Null).await?),
        Action::Cancel { function, at } => {
            let path = Vec::from_iter(["sales", &function].into_iter().chain(at.as_deref()));
            (Some("Cancelled"), api.call_account(Method::DELETE, &account, &path, Value::Null).await?)
        }
    };
    if json {
        println!("{}", serde_json::to_string_pretty(&sales)?);
        return Ok(());
    }
    outcome.inspect(|outcome| println!("{outcome}:"));
    let rows = sales.iter().map(|sale| [sale.function.clone(), sale.at.clone(), sale.rate.to_string()]);
    table::print(["FUNCTION", "OPENS", "REQUESTS/S"], rows);
    if !is_cancelling {
        let is_shown = |room: &&Room| sales.iter().any(|it| it.function == room.function && it.at == room.at);
        match api.call_account::<Vec<Room>>(Method::GET, &account, &["room"], Value::Null).await {
            Ok(rooms) => rooms.iter().filter(is_shown).for_each(|room| println!("{room}")),
            Err(error) => eprintln!("warning: cannot tell whether there is room: {error}"),
        }
    }
    Ok(())
}

/// The API, and the tenant's id.
pub async fn account(cluster: &Target, tenant: Option<String>) -> Result<(Client, String)> {
    if cluster.is_given() || tenant.is_some() {
        let api = cluster.read()?.client()?;
        let name = tenant.as_deref().unwrap_or(leasehold_api::DEV_TENANT);
        let id = api.get::<TenantInfo>(&["tenants", name]).await?.id;
        let wranglers = std::env::var("CLOUDFLARE_API_BASE_URL").and(std::env::var("CLOUDFLARE_ACCOUNT_ID"));
        ensure!(
            tenant.is_some() || wranglers.ok().is_none_or(|account| account.trim() == id.to_string()),
            "CLOUDFLARE_ACCOUNT_ID is not the tenant {name}, which a cluster file stands for; give --tenant NAME"
        );
        return Ok((api, id.to_string()));
    }
    let variable = |name: &str| {
        let value = std::env::var(name).ok().map(|value| value.trim().to_owned());
        value.with_context(|| format!("set {name} as for Wrangler, or name the cluster with --cluster FILE"))
    };
    let api = Client::new(&variable("CLOUDFLARE_API_BASE_URL")?, &variable("CLOUDFLARE_API_TOKEN")?)?;
    Ok((api, variable("CLOUDFLARE_ACCOUNT_ID")?))
}
