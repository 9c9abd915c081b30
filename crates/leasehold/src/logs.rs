//! `leasehold logs`: what a tenant's functions did.

use std::io::IsTerminal;

use anyhow::{Result, ensure};
use jiff::Timestamp;
use leasehold_logbook::{Entry, Found, Kind, Query, Ray, Statuses};

use crate::{cluster_file::Target, moment::Moment, sale::account, table};

#[derive(clap::Args)]
pub struct Arguments {
    /// Only this function's
    function: Option<String>,
    /// With --cluster, whose they are. A tenant sets Wrangler's variables in place of both
    #[arg(long, value_name = "NAME")]
    tenant: Option<String>,
    /// From this time, or from so long ago, such as 2030-05-17T08:00Z or 2h
    #[arg(long, value_name = "WHEN")]
    since: Option<Moment>,
    /// Up to this time, or to so long ago
    #[arg(long, value_name = "WHEN")]
    until: Option<Moment>,
    /// Only failures: responses of 500 or more, exceptions, and processes that ended
    #[arg(long)]
    failed: bool,
    /// Only requests with this status, such as 404 or 5xx
    #[arg(long)]
    status: Option<Statuses>,
    /// Only one request or event, by its CF-Ray
    #[arg(long)]
    ray: Option<Ray>,
    /// Only entries that have this text in their URL, line, stack or object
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

pub async fn run(arguments: Arguments) -> Result<()> {
    let Arguments { function, tenant, since, until, failed, status, ray, search, limit, json, cluster } =
        arguments;
    let (since_ms, until_ms) =
        (since.map(Moment::ago_ms).transpose()?, until.map(Moment::ago_ms).transpose()?);
    let mut query = Query { function, since_ms, until_ms, failed, status, ray, text: search, limit };
    let (api, account) = account(&cluster, tenant).await?;
    let mut all = Found::default();
    loop {
        let Found { entries, is_cut, unsearched_until_ms, gaps, lacks_function } =
            api.logs(&account, &query).await?;
        query.limit = Some(query.limit().saturating_sub(entries.len()));
        all.entries.splice(..0, entries);
        all.gaps.extend(gaps);
        (all.is_cut, all.lacks_function) = (is_cut, lacks_function);
        let Some(until_ms) = unsearched_until_ms else { break };
        query.until_ms = Some(until_ms);
        if std::io::stderr().is_terminal() {
            eprintln!("Found {} back to {:.0}, and going on.", all.entries.len(), time(until_ms));
        }
    }
    if let Some(name) = query.function.filter(|_| all.lacks_function && all.gaps.is_empty()) {
        ensure!(all.entries.iter().any(|it| it.function == name), "the tenant has no function {name:?}");
    }
    if json {
        println!("{}", serde_json::to_string_pretty(&all.entries)?);
    } else if all.entries.is_empty() {
        eprintln!(
            "Nothing fits. Entries take up to 12 s to arrive, and without `observability` only failures are kept."
        );
    } else {
        table::print(["TIME", "FUNCTION", "RAY", "WHAT", "DETAIL"], all.entries.into_iter().flat_map(rows));
    }
    if all.is_cut {
        eprintln!("There may be older entries. --limit or --until shows them.");
    }
    ensure!(all.gaps.is_empty(), "entries may be missing: {}", Vec::from_iter(all.gaps).join(", "));
    Ok(())
}

fn time(ms: u64) -> Timestamp {
    Timestamp::from_millisecond(ms as i64).unwrap_or_default()
}

/// One for each line of its text.
fn rows(entry: Entry) -> Vec<[String; 5]> {
    let Entry { at_ms, function, kind, failed, ray, object, level, status, took_ms, text, .. } = entry;
    let event = |name| format!("{name} {}", if failed { "failed" } else { "ok" });
    let what = match kind {
        Kind::Request => status.unwrap_or_default().to_string(),
        Kind::Alarm => event("alarm"),
        Kind::Queue => event("queue"),
        Kind::Cron => event("cron"),
        Kind::Console => level.unwrap_or_default(),
        Kind::Exception => "exception".into(),
        Kind::Notice => "notice".into(),
    };
    let mut lines = text.lines();
    let (object, took) = (object.map(|it| format!("[{it}]")), took_ms.map(|ms| format!("({ms} ms)")));
    let detail =
        Vec::from_iter([object.as_deref(), lines.next(), took.as_deref()].into_iter().flatten()).join(" ");
    let first = [format!("{:.3}", time(at_ms)), function, ray.map_or("-".into(), String::from), what, detail];
    [first].into_iter().chain(lines.map(|line| ["", "", "", "", line].map(str::to_owned))).collect()
}
