//! The ticket shop, deployed by the real Wrangler and used as a buyer would.

use std::time::Duration;

use leasehold_check::workload::OnSale;
use leasehold_check::{Load, Options, Pace};
use leasehold_testbed::reqwest::Method;
use leasehold_testbed::{App, Cluster, Dev, Reply, eventually, is_within, tools};
use serde_json::{Value, json};

async fn change(shop: &App, cart: &str, step: &str, body: Value) -> Reply {
    let request = shop.request(Method::POST, &format!("/api/events/gala/carts/{cart}/{step}"));
    Reply::to(request.header("idempotency-key", "first").json(&body)).await
}

async fn first_seats(shop: &App) -> String {
    let section = shop.get("/api/events/gala/sections/0").await.ok().json();
    section["seats"].as_str().unwrap()[..3].to_owned()
}

#[tokio::test]
async fn seats_are_held_sold_and_freed_through_any_node() {
    let cluster = Dev::nodes(3).arg(tools::repository("examples/tickets")).start().await;
    let shop = cluster.host("anything.example");
    assert!(shop.get("/").await.ok().text().contains("Opening night"));

    let held = change(&shop.via(0), "ann", "hold", json!({"seat": 1})).await.ok().json();
    let repeated = change(&shop.via(1), "ann", "hold", json!({"seat": 1})).await.ok().json();
    assert_eq!(held, repeated);
    assert_eq!(change(&shop.via(2), "bob", "hold", json!({"seat": 1})).await.status, 409);
    assert_eq!(first_seats(&shop.via(2)).await, ".h.");

    assert_eq!(change(&shop.via(1), "ann", "checkout", json!({})).await.ok().json()["seats"], json!([1]));
    change(&shop.via(2), "bob", "hold", json!({"seat": 2, "seconds": 1})).await.ok();
    eventually("the hold expires", async || (first_seats(&shop).await == ".s.").then_some(())).await;
    assert_eq!(change(&shop, "bob", "checkout", json!({})).await.status, 409);

    let receipt = shop.via(2).get_when_served("/api/events/gala/carts/ann/receipt").await;
    assert!(receipt.text().contains("Section 1, seat 2"));
    let sale = async || shop.get("/api/events/gala/sales").await.ok().json()["sales"].get(0).cloned();
    assert_eq!(eventually("the sale is listed", sale).await["seats"], json!([1]));
}

#[tokio::test(flavor = "multi_thread")]
async fn dev_loses_a_node_in_an_on_sale_and_keeps_its_data_over_ctrl_c() {
    let cluster = Dev::nodes(3).arg(tools::repository("examples/tickets")).start().await;
    change(&cluster.app("tickets"), "ann", "hold", json!({"seat": 0})).await.ok();
    change(&cluster.app("tickets"), "ann", "checkout", json!({})).await.ok();

    let options = Options::new(cluster.addresses(), vec!["localhost".into()], Pace::Rate(300.0));
    let load = Load::start(options, OnSale::default()).await.unwrap();
    load.run_until(Duration::from_secs(3)).await;
    cluster.nodes.iter().max_by_key(|node| node.descriptors()).unwrap().destroy();
    load.run_until(Duration::from_secs(10)).await;
    let summary = load.finish().await.unwrap().summary;
    assert!(summary.is_correct() && summary.during(..).all().failed == 0, "{summary}");
    assert!(is_within(summary.stalls[0].length, Duration::from_secs(15)), "{summary}");

    let family = cluster.process().family();
    cluster.interrupt().await;
    for process in family {
        process.ended().await;
    }
    let cluster = cluster.restart().await;
    assert_eq!(first_seats(&cluster.app("tickets")).await, "s..");
}

/// Leaves screenshots in `target/tmp`.
pub async fn browse(script: &str, cluster: &Cluster) {
    let chromium = tools::chromium().expect("this test needs Chromium on PATH, or named by CHROMIUM");
    let mut node = tokio::process::Command::new(tools::node24());
    node.arg(tools::repository("crates/leasehold/tests/cluster").join(script)).arg(chromium);
    node.arg(cluster.file()).arg(env!("CARGO_TARGET_TMPDIR")).arg(tools::leasehold());
    assert!(node.kill_on_drop(true).status().await.unwrap().success());
}

#[tokio::test]
async fn two_buyers_pick_seats_in_a_browser() {
    let cluster = Dev::nodes(2).arg(tools::repository("examples/tickets")).start().await;
    browse("tickets.browser.js", &cluster).await;
}

#[tokio::test]
async fn the_readmes_demo_works_in_a_browser() {
    let cluster = Dev::nodes(3).whole().arg(tools::repository("examples/tickets")).start().await;
    browse("tickets.demo.browser.js", &cluster).await;
}
