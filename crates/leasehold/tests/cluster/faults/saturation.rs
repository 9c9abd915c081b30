//! Slowness must not become failover. Eight nodes share two cores under more load than they can take,
//! the control store is slow, and the delay to the coordinators wanders up to 2 s each way.

use std::time::Duration;

use leasehold_check::{Load, Options, Pace, apps, workload::OnSale};
use leasehold_testbed::{Fleet, Launch, Treatment, cores};

const FUNCTIONS: usize = 12;

#[tokio::test(flavor = "multi_thread")]
async fn a_saturated_cluster_on_a_slow_control_store_keeps_its_nodes() {
    let cores = cores();
    let fleet =
        Fleet::start_with(2, vec![Launch::on_cores(&cores[cores.len().saturating_sub(2)..]); 8]).await;
    let mut hosts = Vec::new();
    for number in 0..FUNCTIONS {
        hosts.push(fleet.deploy(apps::tickets(&format!("tickets{number}"))).await.host);
    }
    let options = Options::new(fleet.addresses(), hosts, Pace::Rate(1500.0));
    let mut on_sale = OnSale::default();
    (on_sale.hold_seconds, on_sale.events) = (2, 2);
    let load = Load::start(Options { patience: Duration::from_secs(3), ..options }, on_sale).await.unwrap();

    fleet.store.treat(|request| match request.path.contains("/control/") {
        true => Treatment::Delay(Duration::from_millis(rand::random_range(200..2000))),
        false => Treatment::Pass,
    });
    let set_delays = |most_ms: u64| {
        for node in &fleet.nodes {
            let round_trip = Duration::from_millis(2 * rand::random_range(0..=most_ms));
            fleet.coordinators.iter().for_each(|to| fleet.network.set_round_trip(node.ip, to.ip, round_trip));
        }
    };
    for _ in 0..5 {
        set_delays(std::env::var("LAG").map_or(2000, |lag| lag.parse().unwrap()));
        for _ in 0..8 {
            let status = tokio::time::timeout(Duration::from_millis(500), fleet.status());
            if let (Ok(s), _) = tokio::join!(status, tokio::time::sleep(Duration::from_millis(500))) {
                eprintln!(
                    "SILENT {:?}",
                    s["nodes"].as_array().unwrap().iter().map(|n| n["silent_ms"].as_u64()).max()
                );
            }
        }
    }
    set_delays(0);
    fleet.store.heal();
    load.set_rate(20.0);
    tokio::time::sleep(Duration::from_secs(3)).await;

    let summary = load.finish().await.unwrap().summary;
    eprintln!("{summary}\n{} nodes were expired", fleet.expiries());
    assert!(summary.is_correct() && summary.during(..).writes.accepted > 0);
    assert_eq!(fleet.expiries(), 0);
}
