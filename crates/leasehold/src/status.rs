//! `leasehold status`: nodes, leases, shard balance, moves, log lag and store latency.

use anyhow::{Context, Result, ensure};
use leasehold_console::{Cluster, Figures, Finding, Role, Roster, Vitals, outages};
use leasehold_control::{EXPIRY, FormatStatus, NodeStatus, Standing, Status};
use serde_json::json;

use crate::{cluster_file::Target, table};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    cluster: Target,
    /// Print everything as JSON, the shard map included
    #[arg(long)]
    json: bool,
}

pub async fn run(Arguments { cluster, json }: Arguments) -> Result<()> {
    let api = cluster.read()?.client()?;
    let (cluster, figures): (Cluster, Figures) =
        tokio::try_join!(api.get(&["status"]), api.get(&["figures"]))?;
    let mut status = cluster.coordinator.with_context(|| {
        let (answering, known) = (figures.nodes.len(), cluster.nodes.len());
        format!("no coordinator answers, so there is no failover and no deploy; {answering} of {known} nodes answer")
    })?;
    status
        .nodes
        .sort_by_key(|NodeStatus { node, .. }| (node.region.clone(), node.name.len(), node.name.clone()));
    let roster: Roster = api.get(&["roster"]).await?;
    if json {
        let mut all = json!(status);
        for (index, NodeStatus { node, .. }) in status.nodes.iter().enumerate() {
            all["nodes"][index]["vitals"] = json!(figures.nodes.get(&node.name));
        }
        all["hottest"] = json!(figures.hottest);
        all["roster"] = json!(roster);
        println!("{all:#}");
    } else {
        print(&status, &figures);
        print_others(&status, &roster);
    }
    let describe =
        |Finding { node, detail, .. }| if node.is_empty() { detail } else { format!("{node}: {detail}") };
    let outages = Vec::from_iter(outages(&status, &figures).into_iter().map(describe));
    ensure!(
        outages.is_empty(),
        "there is an outage; `leasehold doctor` says what to check\n{}",
        outages.join("\n")
    );
    Ok(())
}

/// The processes that the leader doesn't report.
fn print_others(status: &Status, roster: &Roster) {
    println!();
    for (process, answers) in &roster.processes {
        let word = match (process.role, answers) {
            (Role::Coordinator, _) if process.address == status.leader => continue,
            (Role::Coordinator, true) => "Standby",
            (Role::Node, true) => "Not joined",
            (_, false) => "Dead",
        };
        println!("{word:12} {}, at {}", process.name, process.address);
    }
    if let Some(problem) = &roster.bucket_problem {
        println!("Bucket       {problem}");
    }
}

fn describe_format(FormatStatus { current, highest, older, wait_ms }: &FormatStatus) -> String {
    const MOST_NAMED: usize = 8;
    let more = if older.len() > MOST_NAMED {
        format!(" and {} more", older.len() - MOST_NAMED)
    } else {
        String::new()
    };
    let names = Vec::from_iter(older.iter().take(MOST_NAMED).map(String::as_str)).join(", ") + &more;
    match (current < highest, older.is_empty()) {
        (false, true) => current.to_string(),
        (false, false) => {
            format!("{current}; these standbys can't take over until they are upgraded: {names}")
        }
        (true, false) => format!("{current}; it rises to {highest} once these are upgraded: {names}"),
        (true, true) => format!(
            "{current}; it rises to {highest} in {} s, and the cluster can't be rolled back after that",
            wait_ms.div_ceil(1000)
        ),
    }
}

fn print(status: &Status, figures: &Figures) {
    let (mut all, mut vacant, mut moving) = (0, 0, 0);
    for run in &status.shards {
        all += run.span.count();
        vacant += if run.owner.is_none() { run.span.count() } else { 0 };
        moving += if run.moving { run.span.count() } else { 0 };
    }
    println!("Coordinator  {}, term {}", status.leader, status.term);
    println!(
        "Format       {}",
        status.format.as_ref().map_or("not known, as the leader is of 0.3.0".into(), describe_format)
    );
    println!("Shards       {all} in use, {moving} moving, {vacant} with no owner");
    println!("This term    {} moved, {} failed over\n", status.shards_moved, status.shards_failed_over);

    let row = |NodeStatus { node, silent_ms, shards, log_lag_ms, held_off_ms, .. }: &NodeStatus| {
        let vital = |read: fn(&Vitals) -> Option<String>| {
            figures.nodes.get(&node.name).and_then(read).unwrap_or("-".into())
        };
        let lease_left = EXPIRY.as_secs_f64() - *silent_ms as f64 / 1000.0;
        [
            node.name.clone(),
            node.region.clone(),
            if node.standing == Standing::Serving && *held_off_ms > 0 {
                format!("held off ({} s)", held_off_ms.div_ceil(1000))
            } else {
                json!(node.standing).as_str().unwrap_or_default().into()
            },
            if node.standing == Standing::Expired {
                "over".into()
            } else {
                format!("{:.1} s", lease_left.max(0.0))
            },
            format!("{shards} ({:.0}%)", 100.0 * f64::from(*shards) / f64::from(all.max(1))),
            vital(|vitals| Some(vitals.levels.objects.to_string())),
            vital(|vitals| Some(format!("{:.0}", vitals.rates.requests))),
            vital(|vitals| Some(format!("{:.0}", vitals.rates.writes))),
            vital(|vitals| Some(format!("{:.0} ms", vitals.levels.delay_micros as f64 / 1000.0))),
            format!("{log_lag_ms} ms"),
            vital(|vitals| {
                vitals.rates.store_time.map(|time| format!("{:.1} / {:.1} ms", time.p50_ms, time.p99_ms))
            }),
            node.release.clone(),
        ]
    };
    table::print(
        [
            "NODE",
            "REGION",
            "STATE",
            "LEASE",
            "SHARDS",
            "OBJECTS",
            "REQUESTS/S",
            "WRITES/S",
            "DELAY",
            "LOG LAG",
            "STORE P50 / P99",
            "RELEASE",
        ],
        status.nodes.iter().map(row),
    );
}
