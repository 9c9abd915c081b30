//! The manual's way back from the loss of a whole log bucket.

use leasehold_testbed::{
    Fleet, Launch, Minio, Scratch, Treatment, eventually, fails, printed, reqwest::StatusCode, succeeds,
};
use serde_json::json;

use super::{
    backups::{all, offline, stock, stocked},
    notes, read, text,
};
use crate::services::Shop;

pub async fn with_log_bucket() -> Fleet {
    let mut fleet = Fleet::empty(Minio::start().await);
    let logs = fleet.minio.add_bucket("logs");
    fleet.add_coordinator(Launch::default()).await;
    fleet.add_node(Launch::default().env("LEASEHOLD_LOG_BUCKET", &logs)).await;
    fleet.ready().await;
    fleet
}

async fn lose_node_and_bucket(fleet: &mut Fleet) {
    // A log that vanishes before the leader has heard of its first write looks like an unused one.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;
    fleet.nodes[0].process.kill();
    fleet.nodes[0].process.ended().await;
    std::fs::remove_dir_all(fleet.minio.folder().join("../logs/cluster")).unwrap();
}

async fn start_on_the_empty_bucket(fleet: &mut Fleet) {
    fleet.nodes[0].restart();
    fleet.nodes[0].process.ended().await;
    let refusal = std::fs::read_to_string(&fleet.nodes[0].log).unwrap();
    let named = refusal.split('`').find(|it| it.starts_with("log-buckets/")).expect(&refusal);

    fleet.minio.delete(&format!("cluster/{named}")).await;
    fleet.nodes[0].restart();
    fleet.nodes[0].ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_shards_of_a_lost_log_bucket_serve_again_once_the_loss_is_accepted() {
    let mut fleet = with_log_bucket().await;
    let app = fleet.deploy(notes("notes")).await;
    app.post("/alice", "lost").await.ok();
    lose_node_and_bucket(&mut fleet).await;
    start_on_the_empty_bucket(&mut fleet).await;
    // Its first success must cover the dead node's shards.
    let accept = async || {
        Some(fleet.run(&["accept-loss", "--yes", "--no-backup"]).await).filter(|it| it.status.success())
    };
    eventually("the loss is accepted", accept).await;
    assert_eq!(app.get_when_served("/alice").await.json(), json!([]));
    assert_eq!(app.post("/alice", "new").await.ok().json(), json!(["new"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_objects_of_a_lost_log_bucket_stay_barred_until_a_backup_is_put_back() {
    let (mut shop, scratch) = (Shop::on(with_log_bucket().await).await, Scratch::default());
    let (app, place) = (shop.fleet.deploy(notes("notes")).await, scratch.join("backups"));
    stock(&shop, 0..6).await;
    shop.run(0, "call", json!(["QUEUE", "send", "job"])).await;
    app.post("/alice", "backed up").await.ok();
    assert_eq!(read(&app, "alice?tally").await, 1);
    succeeds(offline(&shop.fleet.minio, &["backup", text(&place)]).await, "Backup 1");
    app.post("/alice", "lost").await.ok();

    let fleet = &mut shop.fleet;
    lose_node_and_bucket(fleet).await;
    // As if their keys had been overwritten since.
    for (key, _) in fleet.minio.list().await.iter().filter(|(key, _)| key.contains("/bodies/")) {
        fleet.minio.delete(key).await;
    }
    let partial = offline(&fleet.minio, &["backup", text(&place), "--keep=1"]).await;
    let said = printed(&partial);
    assert!(said.contains("shards are left out") && said.contains("(tenants dev)"), "{said}");
    fails(partial, "Backup 2");
    start_on_the_empty_bucket(fleet).await;
    let refusal = async || {
        let output = fleet.run(&["accept-loss", "--yes"]).await;
        assert!(!output.status.success(), "{}", printed(&output));
        printed(&output).contains("are lost whole").then_some(())
    };
    eventually("the dead node is settled", refusal).await;
    assert!(!app.get("/alice").await.status.is_success());

    let (bucket, record) = (fleet.minio.url(), place.join("backups/0000000001"));
    let accept = ["accept-loss", "--yes", "--backup", text(&place), "--bucket", &bucket];
    std::fs::rename(&record, scratch.join("aside")).unwrap();
    fails(fleet.run(&accept).await, "no backup has all of them");
    assert!(!app.get("/alice").await.status.is_success());
    std::fs::rename(scratch.join("aside"), &record).unwrap();
    succeeds(fleet.run(&accept).await, "put back from backup 1");

    assert_eq!(
        [read(&app, "alice").await, read(&app, "alice?tally").await],
        [json!(["backed up"]), json!(2)]
    );
    assert_eq!(stocked(&shop.app(0)).await, all(0..6));
    assert_eq!(shop.run(0, "call", json!(["QUEUE", "metrics"])).await["backlogCount"], 1);
    succeeds(offline(&shop.fleet.minio, &["verify"]).await, "Sound");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_from_before_a_log_bucket_was_retired_puts_no_body_there() {
    let (mut fleet, scratch) = (with_log_bucket().await, Scratch::default());
    let (earlier, place) = (fleet.minio.add_bucket("earlier"), scratch.join("backups"));
    fleet.add_node(Launch::default().env("LEASEHOLD_LOG_BUCKET", &earlier)).await.ready().await;
    fleet.nodes[0].process.terminate().await;
    let mut shop = Shop::on(fleet).await;
    stock(&shop, 0..6).await;
    succeeds(offline(&shop.fleet.minio, &["backup", text(&place)]).await, "Backup 1");

    let fleet = &mut shop.fleet;
    fleet.nodes[0].restart();
    fleet.nodes[0].ready().await;
    fleet.nodes[1].process.terminate().await;
    let folder = fleet.minio.folder().join("../earlier");
    // In one step, since the leader still puts anchors there.
    std::fs::rename(&folder, folder.with_file_name("removed")).unwrap();
    lose_node_and_bucket(fleet).await;
    start_on_the_empty_bucket(fleet).await;

    let bucket = fleet.minio.url();
    let accept = ["accept-loss", "--yes", "--backup", text(&place), "--bucket", &bucket];
    let is_stuck = async || printed(&fleet.run(&accept).await).contains("retired and removed").then_some(());
    eventually("it says what it waits for", is_stuck).await;
    std::fs::create_dir_all(&folder).unwrap();
    for (key, _) in fleet.minio.list().await.iter().filter(|(key, _)| key.contains("/log-buckets/")) {
        if fleet.minio.read(key).await.starts_with(b"s3://earlier") {
            fleet.minio.delete(key).await;
        }
    }
    eventually("the loss is accepted", async || fleet.run(&accept).await.status.success().then_some(()))
        .await;
    assert!(!folder.join("cluster/bodies").exists());
    assert_eq!(stocked(&shop.app(0)).await, all(0..6));
    succeeds(offline(&shop.fleet.minio, &["verify"]).await, "Sound");
}

#[tokio::test(flavor = "multi_thread")]
async fn accepting_a_loss_fails_if_it_missed_shards_that_were_between_two_owners() {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(notes("notes")).await.post("/alice", "kept").await.ok();
    fleet.nodes[0].process.terminate().await;
    // The heir reads its own puts back, so those must pass.
    let files = fleet.minio.list().await;
    let (key, _) = files.iter().find(|(key, _)| key.contains("/state/")).unwrap();
    let left = key.rsplit_once('/').unwrap().0.to_owned();
    fleet.store.treat(move |request| match request.method == "GET" && request.path.contains(&left) {
        true => Treatment::Reject(StatusCode::SERVICE_UNAVAILABLE),
        false => Treatment::Pass,
    });
    fleet.add_node(Launch::default()).await.ready().await;
    eventually("it is the heir", async || fleet.shards_of(&fleet.nodes[1]).await.filter(|it| *it >= 256))
        .await;
    fails(fleet.run(&["accept-loss", "--yes"]).await, "shards were left out");

    fleet.store.treat(|_| Treatment::Pass);
    assert_eq!(fleet.app("notes").get_when_served("/alice").await.json(), json!(["kept"]));
    succeeds(fleet.run(&["accept-loss", "--yes"]).await, ": 0.");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_runs_but_cannot_join_fails_the_checkup() {
    let mut fleet = with_log_bucket().await;
    fleet.add_node(Launch::default()).await.ready().await;
    fleet.deploy(notes("notes")).await.post("/alice", "note").await.ok();
    succeeds(fleet.run(&["doctor"]).await, "");
    let cut = fleet.nodes[0].ip;
    fleet.store.treat(move |request| match request.sender == cut && request.path.starts_with("/logs") {
        true => Treatment::Reset,
        false => Treatment::Pass,
    });
    fleet.nodes[0].process.pause();
    let is_settled = async || (fleet.status().await["nodes"].as_array()?.len() == 1).then_some(());
    eventually("it has left the map", is_settled).await;
    fleet.nodes[0].process.resume();
    let is_listed = async || printed(&fleet.run(&["status"]).await).contains("Not joined").then_some(());
    eventually("it is listed", is_listed).await;
    fails(fleet.run(&["doctor"]).await, "has not joined");
}
