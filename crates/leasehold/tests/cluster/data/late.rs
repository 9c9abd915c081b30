//! A request of a `revert` that was given up arrives after its repeat has ended.

use std::sync::{Arc, Mutex};

use axum::{Router, body::to_bytes, extract::Request, http::StatusCode};
use leasehold_testbed::{Fleet, client, fails, succeeds};
use serde_json::{Value, json};
use tokio::{net::TcpListener, process::Command};
use tokio_util::task::AbortOnDropHandle;

use super::{backups::offline, notes, read, text};
use crate::services::Shop;

/// Runs a command through a balancer that times out on the request whose path has this ending, and returns that request.
pub async fn give_up(fleet: &Fleet, revert: &[&str], ending: &'static str) -> reqwest::RequestBuilder {
    let file = fleet.scratch.join("balanced.json");
    let (node, withheld) = (fleet.nodes[0].admin, Arc::new(Mutex::new(None)));
    let slot = withheld.clone();
    let balancer = Router::new().fallback(async move |request: Request| {
        let (head, body) = request.into_parts();
        let request =
            client().request(head.method, format!("http://{node}{}", head.uri)).headers(head.headers);
        let request = request.body(to_bytes(body, usize::MAX).await.unwrap());
        if head.uri.path().ends_with(ending) {
            *slot.lock().unwrap() = Some(request);
            return (StatusCode::GATEWAY_TIMEOUT, Default::default());
        }
        let answer = request.send().await.unwrap();
        (answer.status(), answer.bytes().await.unwrap())
    });
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let mut cluster: Value = serde_json::from_slice(&std::fs::read(fleet.file()).unwrap()).unwrap();
    cluster["api_url"] = format!("http://{}/client/v4", listener.local_addr().unwrap()).into();
    std::fs::write(&file, cluster.to_string()).unwrap();
    let _balancer = AbortOnDropHandle::new(tokio::spawn(axum::serve(listener, balancer).into_future()));

    let first = Command::new(&fleet.binary).args(revert).arg("--cluster").arg(file).output().await;
    fails(first.unwrap(), "run it again");
    withheld.lock().unwrap().take().expect("a request was withheld")
}

/// Takes a backup, gives up a revert to it, and repeats that. It returns the request that is still on its way.
async fn revert_twice(fleet: &Fleet, selection: &[&str], ending: &'static str) -> reqwest::RequestBuilder {
    let place = fleet.scratch.join("backups");
    succeeds(offline(&fleet.minio, &["backup", text(&place)]).await, "Backup 1");
    let revert = [&["revert", text(&place), "--number=1"], selection].concat();
    let late = give_up(fleet, &revert, ending).await;
    succeeds(fleet.run(&revert).await, "put back: 1.");
    late
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_that_a_given_up_revert_had_sent_undoes_no_later_write() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(notes("notes")).await;
    app.post("/alice", "backed up").await.ok();
    let late = revert_twice(&fleet, &["--namespace=Notes", "--name=alice"], "/import").await;
    app.post("/alice", "later").await.ok();
    late.send().await.unwrap();
    assert_eq!(read(&app, "alice").await, json!(["backed up", "later"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_that_a_given_up_revert_had_sent_undoes_no_later_write() {
    let shop = Shop::start(1).await;
    shop.run(0, "call", json!(["R2", "put", "a", "old"])).await;
    let late = revert_twice(&shop.fleet, &["--namespace=files", "--key=a"], "/put").await;
    shop.run(0, "call", json!(["R2", "put", "a", "later"])).await;
    late.send().await.unwrap();
    let head = shop.run(0, "call", json!(["R2", "head", "a"])).await;
    assert_eq!(head["size"], 5, "the write was undone");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_removal_that_a_given_up_revert_had_sent_undoes_no_later_write() {
    let shop = Shop::start(2).await;
    shop.run(0, "call", json!(["KV", "put", "kept", "old"])).await;
    let place = shop.fleet.scratch.join("backups");
    succeeds(offline(&shop.fleet.minio, &["backup", text(&place)]).await, "Backup 1");
    shop.run(0, "call", json!(["KV", "put", "a", "bad"])).await;
    let revert = ["revert", text(&place), "--number=1", "--namespace=items"];
    let late = give_up(&shop.fleet, &revert, "/remove").await;
    // So the repeat sends nothing for this key.
    shop.run(0, "call", json!(["KV", "delete", "a"])).await;
    succeeds(shop.fleet.run(&revert).await, "put back: 1. Removed as newer: 0");
    shop.run(0, "call", json!(["KV", "put", "a", "later"])).await;
    late.send().await.unwrap();
    let listed = shop.run(0, "call", json!(["KV", "list"])).await;
    assert_eq!(listed["keys"].as_array().unwrap().len(), 2, "the write was undone");
}
