//! `leasehold usage`: what tenants have used.

use anyhow::{Result, ensure};
use leasehold_usage::{Period, Query, Report, Row, Use};

use crate::{cluster_file::Target, moment::Moment, sale::account, table};

#[derive(clap::Args)]
pub struct Arguments {
    /// With --cluster, only this tenant's. A tenant sets Wrangler's variables in place of both
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// From the hour of this time, or of so long ago, such as 2030-05-01 or 7d [default: the last 24 hours]
    #[arg(long, value_name = "WHEN")]
    since: Option<Moment>,
    /// Up to this time, or to so long ago. An hour that begins then is left out
    #[arg(long, value_name = "WHEN")]
    until: Option<Moment>,
    /// What one row covers: hour, day (in UTC) or total
    #[arg(long, value_name = "PERIOD", default_value = "hour", value_parser = period)]
    by: Period,
    /// Exact figures, with operations and storage for each service
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Target,
}

fn period(text: &str) -> Result<Period, &'static str> {
    serde_json::from_value(text.into()).or(Err("give hour, day or total"))
}

pub async fn run(Arguments { tenant, since, until, by, json, cluster }: Arguments) -> Result<()> {
    let ms = |when: Option<Moment>| when.map(Moment::ago_ms).transpose();
    let query = Query { tenant, since_ms: ms(since)?, until_ms: ms(until)?, by };
    let Report { rows, damaged } = if cluster.is_given() || query.tenant.is_some() {
        cluster.read()?.client()?.usage(&["operator"], &query).await?
    } else {
        let (api, account) = account(&cluster, None).await?;
        api.usage(&["accounts", &account], &query).await?
    };
    if json {
        println!("{}", serde_json::to_string_pretty(&rows)?);
    } else {
        let headings = ["FROM", "TENANT", "REQUESTS", "CPU SECONDS", "OPERATIONS", "STORED MB", "EGRESS MB"];
        table::print(headings, rows.into_iter().map(row));
    }
    ensure!(damaged.is_empty(), "counts are missing, since these can't be read: {}", damaged.join(", "));
    Ok(())
}

fn row(Row { from, used: Use { tenant, counts, stored_bytes }, .. }: Row) -> [String; 7] {
    let millions = |amount: u64| format!("{:.3}", amount as f64 / 1e6);
    [
        from,
        tenant,
        counts.requests.to_string(),
        millions(counts.cpu_microseconds),
        counts.operations.values().sum::<u64>().to_string(),
        millions(stored_bytes.values().sum()),
        millions(counts.egress_bytes),
    ]
}
