//! `leasehold audit`: who changed what.

use anyhow::{Result, ensure};
use jiff::Timestamp;
use leasehold_api::{AuditEntry, AuditQuery, AuditTrail};

use crate::{cluster_file::Target, moment::Moment, sale::account, table};

#[derive(clap::Args)]
pub struct Arguments {
    /// With --cluster, only this tenant's. A tenant sets Wrangler's variables in place of both
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// From this time, or from so long ago, such as 2030-05-17T08:00Z or 2h
    #[arg(long, value_name = "WHEN")]
    since: Option<Moment>,
    /// Up to this time, or to so long ago
    #[arg(long, value_name = "WHEN")]
    until: Option<Moment>,
    /// Only what this token did, by its name or id
    #[arg(long, value_name = "TOKEN")]
    by: Option<String>,
    /// Only entries that have this text, such as 'drop table' or a key
    #[arg(long, value_name = "TEXT")]
    search: Option<String>,
    /// How many of the newest to show [default: 100]
    #[arg(long)]
    limit: Option<usize>,
    #[arg(long)]
    json: bool,
    #[command(flatten)]
    cluster: Target,
}

pub async fn run(
    Arguments { tenant, since, until, by, search, limit, json, cluster }: Arguments,
) -> Result<()> {
    let ms = |when: Option<Moment>| when.map(Moment::ago_ms).transpose();
    let query = AuditQuery { tenant, since_ms: ms(since)?, until_ms: ms(until)?, by, text: search, limit };
    let AuditTrail { entries, is_cut, damaged } = if cluster.is_given() || query.tenant.is_some() {
        cluster.read()?.client()?.audit(&["operator"], &query).await?
    } else {
        let (api, account) = account(&cluster, None).await?;
        api.audit(&["accounts", &account], &query).await?
    };
    if json {
        println!("{}", serde_json::to_string_pretty(&entries)?);
    } else {
        table::print(["TIME", "TENANT", "BY", "OUTCOME", "REQUEST"], entries.into_iter().map(row));
    }
    if is_cut {
        eprintln!("There are older entries. --limit or --until shows them.");
    }
    ensure!(damaged.is_empty(), "entries are missing, since these files are damaged: {}", damaged.join(", "));
    Ok(())
}

fn row(entry: AuditEntry) -> [String; 5] {
    let AuditEntry { at_ms, tenant, by_operator, token, token_name, method, path, status, notes, .. } = entry;
    let by = match token_name.or(token) {
        Some(name) if by_operator => format!("operator {name}"),
        Some(name) => format!("token {name}"),
        None => "the cluster's secret".into(),
    };
    let outcome = match status {
        Some(..400) => "done".into(),
        Some(status @ ..500) => format!("refused ({status})"),
        Some(status) => format!("may have run ({status})"),
        None => "may have run".into(),
    };
    let notes = if notes.is_empty() { String::new() } else { format!(": {}", notes.join("; ")) };
    let at = Timestamp::from_millisecond(at_ms as i64).unwrap_or_default();
    [format!("{at:.0}"), tenant.unwrap_or("-".into()), by, outcome, format!("{method} {path}{notes}")]
}
