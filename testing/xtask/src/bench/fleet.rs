//! The shape of the whole scenario on one machine: all its nodes and tenants, at a load that the cores
//! can carry, with a different fault in each region.
//!
//! Each region has its own clients, so the longest stall that they see is that region's fault's.

use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use leasehold_check::workload::OnSale;
use leasehold_check::{Load, Options, Pace, apps};
use leasehold_testbed::{Cut, Fleet, Launch, client};
use tokio::time::sleep;

use super::rig::{Contender, System, checked};
use super::table::Figure;

#[derive(Clone, Copy, Debug)]
enum Fault {
    Paused,
    /// From the coordinators alone, so that it is still called, and still writes, when it is deposed.
    CutOff,
    Killed,
}

const REGIONS: [(&str, Fault); 3] =
    [("east", Fault::Paused), ("west", Fault::CutOff), ("north", Fault::Killed)];
const TENANTS_A_NODE: usize = 6;
/// Of each region's tenants, so many get traffic. Each needs processes, and those need memory.
const ACTIVE_TENANTS: usize = 100;
const RATE_A_CORE: f64 = 25.0;
const RAMP_SECONDS: u64 = 60;
const WARM_UP_SECONDS: u64 = 90;
const SECONDS: u64 = 600;
const OUTAGE: Duration = Duration::from_secs(20);

pub async fn hold(contender: &Contender, nodes: usize, rate: Option<f64>) -> Result<Vec<Figure>> {
    let System::Leasehold(_) = contender.system else { return Ok(Vec::new()) };
    let (mut fleet, cores) = (contender.empty_fleet().await, &contender.cores.wide);
    for _ in 0..3 {
        fleet.add_coordinator(Launch::on_cores(&contender.cores.clients)).await;
    }
    for node in 0..nodes {
        // A node has a thread for each core that it sees.
        let pair = [node, node + 1 + node / cores.len()].map(|at| cores[at % cores.len()]);
        fleet.add_node(Contender::launch(&pair).env("LEASEHOLD_REGION", REGIONS[node % 3].0)).await;
        if node % cores.len() == 0 {
            fleet.ready().await;
        }
    }
    fleet.ready().await;
    let began = Instant::now();
    let hosts = open_shops(&fleet, nodes * TENANTS_A_NODE).await?;
    let mut figures = vec![("creating the tenants s".to_owned(), began.elapsed().as_secs_f64())];

    let rate = rate.unwrap_or(RATE_A_CORE * cores.len() as f64) / 3.0;
    let crowd = |region: usize| {
        let doors = fleet.addresses().into_iter().skip(region).step_by(3).collect();
        let hosts = hosts.iter().skip(region).step_by(3).take(ACTIVE_TENANTS).cloned().collect();
        let mut on_sale = OnSale::default();
        (on_sale.events, on_sale.audit_every) = (1, 10);
        Load::start(Options::new(doors, hosts, Pace::Rate(rate / RAMP_SECONDS as f64)), on_sale)
    };
    let mut crowds = try_join_all((0..3).map(crowd)).await?;
    let window = contender.window(WARM_UP_SECONDS, SECONDS);
    let step = Duration::from_secs(window.start as u64) / WARM_UP_SECONDS as u32;
    for steps in 1..=WARM_UP_SECONDS {
        crowds.iter().for_each(|crowd| crowd.set_rate(rate * (steps as f64 / RAMP_SECONDS as f64).min(1.0)));
        sleep(step).await;
    }
    crowds.iter_mut().for_each(Load::end_warm_up);

    let requests = fleet.minio.requests().await;
    for (region, crowd) in crowds.iter().enumerate() {
        let due = window.start + window.len() * (region + 1) / 4;
        crowd.run_until(Duration::from_secs(due as u64)).await;
        let victim = busiest(&fleet, REGIONS[region].0).await?;
        strike(&fleet, crowd, REGIONS[region].1, victim).await;
    }
    crowds[0].run_until(Duration::from_secs(window.end as u64)).await;
    let requests = fleet.minio.requests().await - requests;

    for ((region, fault), summary) in REGIONS.iter().zip(try_join_all(crowds.into_iter().map(checked)).await?)
    {
        contender.show(&summary);
        let held = summary.during(window.clone());
        let stall = summary.stalls.iter().map(|stall| stall.length).max().unwrap_or_default();
        let rows = [
            ("longest stall s", stall.as_secs_f64()),
            ("requests/s", held.all().requests() as f64 / window.len() as f64),
            ("write p50 ms", held.writes.quantile_ms(0.5)),
            ("write p99 ms", held.writes.quantile_ms(0.99)),
            ("gave up", held.all().failed as f64),
            ("calls checked", summary.calls_checked as f64),
        ];
        figures.extend(rows.map(|(row, value)| (format!("{region}, {fault:?}: {row}"), value)));
    }
    figures.push(("store requests/s".into(), requests as f64 / window.len() as f64));
    figures.push(("nodes expired".into(), fleet.expiries() as f64));
    Ok(figures.into_iter().map(|(row, value)| (format!("{nodes} nodes: {row}"), value)).collect())
}

/// Gives the hosts of one shop for each tenant. The regions take turns.
async fn open_shops(fleet: &Fleet, tenants: usize) -> Result<Vec<String>> {
    let (operator, client, shop) = (fleet.operator(), client(), apps::tickets("tickets"));
    let open = async |number: usize| {
        let tenant = format!("shop{number}");
        let mut account = operator.tenant(&client, &tenant, Some(REGIONS[number % 3].0)).await?;
        account.api_url = format!("http://{}/client/v4", fleet.nodes[number % fleet.nodes.len()].admin);
        account.upload(&client, &shop).await.map(|()| format!("tickets.{tenant}.localhost"))
    };
    stream::iter(0..tenants).map(open).buffered(64).try_collect().await
}

async fn busiest(fleet: &Fleet, region: &str) -> Result<usize> {
    let status = fleet.status().await;
    let nodes = status["nodes"].as_array().into_iter().flatten().filter(|node| node["region"] == region);
    let busiest = nodes.max_by_key(|node| node["load"].as_f64().map(|load| load as u64));
    let number = busiest.and_then(|node| node["name"].as_str()?.strip_prefix("node")?.parse().ok());
    number.context("the region has no node")
}

async fn strike(fleet: &Fleet, crowd: &Load<OnSale>, fault: Fault, victim: usize) {
    let node = &fleet.nodes[victim];
    crowd.balancer().shun(node.address);
    sleep(Duration::from_millis(500)).await;
    eprintln!("  {:.1?}: node{victim} is {fault:?}", crowd.elapsed());
    match fault {
        Fault::Killed => return node.destroy(),
        Fault::Paused => node.pause(),
        Fault::CutOff => {
            let coordinators: Vec<_> = fleet.coordinators.iter().map(|coordinator| coordinator.ip).collect();
            fleet.network.cut(node.ip, Cut::Both, &coordinators);
        }
    }
    sleep(OUTAGE).await;
    node.resume();
    fleet.network.heal();
}
