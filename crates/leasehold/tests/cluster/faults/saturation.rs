//! Slowness must not become failover. Eight nodes are kept flat out on two cores, the leader's puts
//! are slow, and the delay between it and each node wanders up to 2 s each way.

use std::time::Duration;

use leasehold_check::{Load, Options, Pace, apps, workload::OnSale};
use leasehold_testbed::{Fleet, Launch, Treatment, cores};
use tokio::time::sleep;

#[tokio::test(flavor = "multi_thread")]
async fn a_saturated_cluster_on_a_slow_control_store_keeps_its_nodes() {
    let cores = cores();
    let fleet =
        Fleet::start_with(1, vec![Launch::on_cores(&cores[cores.len().saturating_sub(2)..]); 8]).await;
    let host = fleet.deploy(apps::tickets("tickets")).await.host;
    let options =
        Options::new(fleet.addresses(), vec![host], Pace::Clients { count: 200, pause: Duration::ZERO });
    let mut on_sale = OnSale::default();
    on_sale.hold_seconds = 2;
    let load = Load::start(options, on_sale).await.unwrap();
    sleep(Duration::from_secs(3)).await;

    fleet.store.treat(|request| match request.path.contains("/control/logs/") {
        true => Treatment::Delay(Duration::from_millis(rand::random_range(200..2000))),
        false => Treatment::Pass,
    });
    for most_ms in [2000, 2000, 2000, 2000, 0] {
        for node in &fleet.nodes {
            let round_trip = Duration::from_millis(2 * rand::random_range(0..=most_ms));
            fleet.network.set_round_trip(node.ip, fleet.coordinators[0].ip, round_trip);
        }
        sleep(Duration::from_secs(4)).await;
    }
    fleet.store.heal();

    let summary = load.finish().await.unwrap().summary;
    eprintln!("{summary}\n{} nodes were expired", fleet.expiries());
    assert!(summary.is_correct() && summary.during(5..).writes.accepted > 0);
    assert_eq!(fleet.expiries(), 0);
}
