//! Whether a core does as much in a large cluster as in a small one, under a flat-out on-sale.
//!
//! Each node has a core of its own while there are enough, and beyond that nodes share them. Each core
//! brings its own tenants, crowd and budget of puts, so perfect scaling is the same rate for each core.
//! One crowd for all would measure its hottest object, whose load would grow with the cluster.
//!
//! A core of one machine slows down as its neighbours get busy. So each size has a control: the same
//! cores and crowds, as small clusters that know nothing of each other. What the large cluster loses
//! against those is the system's doing, and the rest is the machine's. Put `TMPDIR` in memory, or the
//! one disk, which the store keeps syncing, holds every node up.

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
/// The fewest nodes in a cluster of the control.
const SMALL: usize = 3;
/// Long enough for processes to start, carts to begin expiring, and shards to be balanced.
const WARM_UP_SECONDS: u64 = 30;
const SECONDS: u64 = 15;

pub async fn series(contender: &Contender, sizes: &[u16], control: bool) -> Result<Vec<Figure>> {
    let mut figures = Vec::new();
    if let System::Leasehold(_) = contender.system {
        for nodes in sizes.iter().map(|nodes| usize::from(*nodes)) {
            let cores = &contender.cores.wide[..nodes.min(contender.cores.wide.len())];
            let mut layouts = vec![(format!("{nodes} nodes"), vec![(nodes, cores)])];
            if control && nodes == cores.len() && nodes >= 2 * SMALL {
                let count = nodes / SMALL;
                let parts = (0..count).map(|part| &cores[nodes * part / count..nodes * (part + 1) / count]);
                let clusters = parts.map(|cores| (cores.len(), cores)).collect();
                layouts.push((format!("{nodes} nodes in {count} clusters"), clusters));
            }
            for (name, clusters) in layouts {
                let rows = flat_out(contender, &clusters).await?;
                figures.extend(rows.map(|(row, value)| (format!("{name}: {row}"), value)));
            }
        }
    }
    Ok(figures)
}

/// Each cluster is a number of nodes, and their cores.
async fn flat_out(contender: &Contender, clusters: &[(usize, &[usize])]) -> Result<[(&'static str, f64); 8]> {
    let (mut fleets, mut shops) = (Vec::new(), Vec::new());
    for &(nodes, cores) in clusters {
        let fleet = start(contender, nodes, cores).await;
        let hosts = open_shops(&fleet, cores.len() * TENANTS_A_CORE).await?;
        let crowds = hosts.chunks(TENANTS_A_CORE * FUNCTIONS_A_TENANT);
        shops.extend(crowds.map(|hosts| (fleet.addresses(), hosts.to_vec())));
        fleets.push(fleet);
    }
    let cores = shops.len();
    let crowd = |(addresses, hosts)| {
        let pace = Pace::Clients { count: CLIENTS_A_CORE, pause: Duration::ZERO };
        let options = Options::new(addresses, hosts, pace);
        let mut on_sale = OnSale::default();
        (on_sale.events, on_sale.audit_every) = (4, 10);
        Load::start(Options { timeout: Duration::from_secs(10), ..options }, on_sale)
    };
    let crowds = try_join_all(shops.into_iter().map(crowd)).await?;
    let window = contender.window(WARM_UP_SECONDS, SECONDS);
    let cpu_seconds = || busy_seconds(&contender.cores.wide[..cores]);
    let (summary, cost) = measure(crowds, &window, &fleets, cpu_seconds).await?;
    Ok([
        ("requests/s", cost.answers_per_second),
        ("requests/s a core", cost.answers_per_second / cores as f64),
        ("saved writes/s", summary.during(window.clone()).writes.accepted as f64 / window.len() as f64),
        ("CPU us/request", cost.cpu_micros),
        ("% of the cores in use", cost.cpu_micros * cost.answers_per_second / cores as f64 / 1e4),
        ("store requests/s", cost.store_requests * cost.answers_per_second),
        ("failed attempts", summary.during(..).all().failed_attempts as f64),
        ("nodes expired", fleets.iter().map(Fleet::expiries).sum::<usize>() as f64),
    ])
}

/// By the kernel's count, since adding up thousands of processes takes longer than the window lasts.
fn busy_seconds(cores: &[usize]) -> f64 {
    let stat = std::fs::read_to_string("/proc/stat").expect("reading /proc/stat");
    let lines = cores.iter().filter_map(|core| stat.split(&format!("\ncpu{core} ")).nth(1));
    // The columns are user, nice, system, idle, iowait, irq and softirq.
    let columns = lines.flat_map(|line| [0, 1, 2, 5, 6].map(|column| line.split(' ').nth(column)));
    let ticks: f64 = columns.filter_map(|ticks| ticks?.parse::<f64>().ok()).sum();
    ticks / rustix::param::clock_ticks_per_second() as f64
}

async fn start(contender: &Contender, nodes: usize, cores: &[usize]) -> Fleet {
    // The clients need little of their cores, and four are too few for the store.
    let mut fleet =
        contender.fleet_with_store_on(&[&*contender.cores.store, &contender.cores.clients].concat()).await;
    fleet.add_coordinator(Contender::launch(&contender.cores.clients)).await;
    for node in 0..nodes {
        // Nodes that can't have a core each are left to the kernel, which shares the cores out evenly.
        let launch = Contender::launch(if nodes == cores.len() { &cores[node..=node] } else { cores });
        fleet.add_node(launch.env("LEASEHOLD_PUTS_PER_SECOND", PUTS_A_CORE * cores.len() / nodes)).await;
    }
    fleet.ready().await;
    fleet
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
