//! Whether a core does as much in a large cluster as in a small one, under a flat-out on-sale.
//!
//! Each node has a core of its own while there are enough, and beyond that nodes share them. Each core
//! brings its own tenants, crowd and budget of puts, so perfect scaling is the same rate for each core.
//! One crowd for all would measure its hottest object, whose load would grow with the cluster.

use std::time::Duration;

use anyhow::Result;
use futures::future::try_join_all;
use leasehold_check::workload::OnSale;
use leasehold_check::{Load, Options, Pace, apps};
use leasehold_testbed::{Fleet, client};

use super::rig::{Contender, System, measure};
use super::table::Figure;

const TENANTS_A_CORE: usize = 3;
const FUNCTIONS_A_TENANT: usize = 2;
const CLIENTS_A_CORE: usize = 64;
const PUTS_A_CORE: usize = 60;
/// Long enough for processes to start, carts to begin expiring, and shards to be balanced.
const WARM_UP_SECONDS: u64 = 30;
const SECONDS: u64 = 15;

pub async fn series(contender: &Contender, sizes: &[u16]) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    if let System::Leasehold(_) = contender.system {
        for &nodes in sizes {
            let rows = flat_out(contender, nodes.into()).await?;
            figures.extend(rows.map(|(row, value)| (format!("{nodes} nodes: {row}"), value)));
        }
    }
    Ok(figures)
}

async fn flat_out(contender: &Contender, nodes: usize) -> Result<[(&'static str, f64); 7]> {
    let cores = &contender.cores.wide[..nodes.min(contender.cores.wide.len())];
    let mut fleet = contender.empty_fleet().await;
    fleet.add_coordinator(Contender::launch(&contender.cores.clients)).await;
    for node in 0..nodes {
        // Nodes that can't have a core each are left to the kernel, which shares the cores out evenly.
        let launch = Contender::launch(if nodes == cores.len() { &cores[node..=node] } else { cores });
        fleet.add_node(launch.env("LEASEHOLD_PUTS_PER_SECOND", PUTS_A_CORE * cores.len() / nodes)).await;
    }
    fleet.ready().await;

    let hosts = open_shops(&fleet, cores.len() * TENANTS_A_CORE).await?;
    let crowd = |hosts: &[String]| {
        let pace = Pace::Clients { count: CLIENTS_A_CORE, pause: Duration::ZERO };
        let options = Options::new(fleet.addresses(), hosts.into(), pace);
        let mut on_sale = OnSale::default();
        (on_sale.events, on_sale.audit_every) = (4, 10);
        Load::start(Options { timeout: Duration::from_secs(10), ..options }, on_sale)
    };
    let crowds = try_join_all(hosts.chunks(TENANTS_A_CORE * FUNCTIONS_A_TENANT).map(crowd)).await?;
    let window = contender.window(WARM_UP_SECONDS, SECONDS);
    let cpu_seconds = || fleet.nodes.iter().map(|node| node.process.cpu_seconds()).sum();
    let (summary, cost) = measure(crowds, &window, &fleet, cpu_seconds).await?;
    Ok([
        ("requests/s", cost.answers_per_second),
        ("requests/s a core", cost.answers_per_second / cores.len() as f64),
        ("saved writes/s", summary.during(window.clone()).writes.accepted as f64 / window.len() as f64),
        ("CPU us/request", cost.cpu_micros),
        ("store requests/s", cost.store_requests * cost.answers_per_second),
        ("failed attempts", summary.during(..).all().failed_attempts as f64),
        ("nodes expired", fleet.expiries() as f64),
    ])
}

/// Gives the functions' hosts, a tenant's together.
async fn open_shops(fleet: &Fleet, tenants: usize) -> Result<Vec<String>> {
    let (operator, client, mut hosts) = (fleet.operator(), client(), Vec::new());
    for tenant in (0..tenants).map(|number| format!("shop{number}")) {
        let account = operator.tenant(&client, &tenant, None).await?;
        for name in (0..FUNCTIONS_A_TENANT).map(|number| format!("tickets{number}")) {
            account.upload(&client, &apps::tickets(&name)).await?;
            hosts.push(format!("{name}.{tenant}.localhost"));
        }
    }
    Ok(hosts)
}
