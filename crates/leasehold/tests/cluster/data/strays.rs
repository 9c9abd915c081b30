//! What was made after an old copy of the control bucket is kept until the operator erases it.

use std::fs;

use leasehold_testbed::{Fleet, Minio, Release, eventually, fails, reqwest::Method, succeeds};
use serde_json::json;

use super::{
    backups::{offline, stock},
    bodies::bodies_in,
    copies::{Snapshot, kill, on_bucket},
    lost_bucket::with_log_bucket,
    notes,
    procedures::lose_packs_with_their_node,
    read, text,
};
use crate::services::Shop;

/// No part of it repeats, so compression leaves it as it is.
const MESSAGE: &str = "Zq7#vK2!xW9@jP4$";

fn is_stored(fleet: &Fleet, text: &str) -> bool {
    let files = leasehold_testbed::files_under(&fleet.minio.folder().with_file_name("logs"));
    files.iter().flat_map(fs::read).any(|file| file.windows(text.len()).any(|it| it == text.as_bytes()))
}

async fn go_back(fleet: &mut Fleet, snapshot: Snapshot) {
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    snapshot.put_back();
    fleet.add_node(on_bucket("logs")).await;
    fleet.coordinators[0].restart();
    fleet.ready().await;
}

async fn strays(fleet: &Fleet) -> Vec<String> {
    let said = succeeds(offline(&fleet.minio, &["verify"]).await, "Sound");
    said.lines().filter_map(|line| Some(line.strip_prefix("The namespace ")?[..32].to_owned())).collect()
}

fn with_bodies(fleet: &Fleet) -> usize {
    fleet.minio.folder().join("../logs/cluster/bodies").read_dir().into_iter().flatten().count()
}

#[tokio::test(flavor = "multi_thread")]
async fn namespaces_that_an_old_control_bucket_lacks_are_kept_until_they_are_erased() {
    let fleet = with_log_bucket().await;
    fleet.deploy(notes("known")).await.post("/alice", "known").await.ok();
    let snapshot = Snapshot::take(&fleet, "leasehold");
    let mut shop = Shop::on(fleet).await;
    shop.fleet.deploy(notes("notes")).await.post("/alice", "since").await.ok();
    stock(&shop, 0..6).await;
    shop.run(0, "call", json!(["QUEUE", "send", MESSAGE])).await;
    go_back(&mut shop.fleet, snapshot).await;
    assert_eq!(read(&shop.fleet.app("known"), "alice").await, json!(["known"]));

    // The tenant passes its old revisions, and a real deletion shows when the janitor has been round.
    let shop = Shop::on(shop.fleet).await;
    let (fleet, app) = (&shop.fleet, shop.fleet.deploy(notes("notes")).await);
    shop.run(0, "kvWrite", json!([0])).await;
    shop.delete_kv().await;
    eventually("the deleted bodies are gone", async || (with_bodies(fleet) <= 2).then_some(())).await;
    assert_eq!(with_bodies(fleet), 2, "bodies were deleted with no record");

    let (ids, [out, place]) = (strays(fleet).await, ["out", "backups"].map(|name| fleet.scratch.join(name)));
    assert_eq!(ids.len(), 5);
    succeeds(offline(&fleet.minio, &["backup", text(&place)]).await, "Backup 1");
    let mut said = String::new();
    for id in &ids {
        let export = ["export", text(&out), "--namespace", id, "--backup", text(&place)];
        said += &succeeds(offline(&fleet.minio, &export).await, "Exported");
    }
    assert!(said.contains("Exported 6 keys") && said.contains("Exported 7 keys"), "{said}");
    let has_alice =
        |id: &&String| fs::read_to_string(out.join(id).join("names.json")).unwrap().contains("alice");
    let class = out.join(ids.iter().find(has_alice).unwrap());
    succeeds(fleet.run(&["import", text(&class), "--namespace=notes/Notes"]).await, "1 object");
    assert_eq!(read(&app, "alice").await, json!(["since"]));

    let live = shop.api(Method::POST, "/storage/kv/namespaces", json!({"title": "live"})).await;
    fails(fleet.run(&["erase", live["id"].as_str().unwrap(), "--yes"]).await, "belongs to a tenant");
    fails(fleet.run(&["erase", &"0".repeat(32), "--yes"]).await, "the cluster's own");
    let mut keys = fleet.minio.list().await.into_iter().map(|(key, _)| key);
    let history = keys.find(|key| key.starts_with("cluster/functions/")).unwrap();
    fails(fleet.run(&["erase", history.split('/').nth(3).unwrap(), "--yes"]).await, "belongs to a tenant");
    assert!(is_stored(fleet, MESSAGE));
    for id in &ids {
        succeeds(fleet.run(&["erase", id, "--yes"]).await, "will be erased");
    }
    eventually("their bodies are gone", async || (with_bodies(fleet) == 0).then_some(())).await;
    assert_eq!(strays(fleet).await, [""; 0]);
    eventually("so are their objects", async || (!is_stored(fleet, MESSAGE)).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stray_that_is_damaged_displaces_no_backup_and_is_put_back_from_one() {
    let fleet = with_log_bucket().await;
    fleet.deploy(notes("known")).await.post("/alice", "known").await.ok();
    let snapshot = Snapshot::take(&fleet, "leasehold");
    let mut shop = Shop::on(fleet).await;
    shop.run(0, "kvWrite", json!([0])).await;
    let fleet = &mut shop.fleet;
    go_back(fleet, snapshot).await;
    read(&fleet.app("known"), "alice").await;
    let (ids, [out, place]) = (strays(fleet).await, ["out", "backups"].map(|name| fleet.scratch.join(name)));
    let backup = ["backup", text(&place), "--keep=1", "--full"];
    succeeds(offline(&fleet.minio, &backup).await, "Backup 1");
    bodies_in(fleet, "logs").iter().for_each(|file| fs::remove_dir_all(file).unwrap());
    fails(offline(&fleet.minio, &backup).await, "belongs to no tenant");

    lose_packs_with_their_node(fleet, "logs").await;
    let accept =
        ["accept-loss", "--yes", "--backup", text(&place), "--number=1", "--bucket", &fleet.minio.url()];
    eventually("the loss is accepted", async || fleet.run(&accept).await.status.success().then_some(()))
        .await;
    let mut said = String::new();
    for id in &ids {
        said +=
            &succeeds(offline(&fleet.minio, &["export", text(&out), "--namespace", id]).await, "Exported");
    }
    assert!(said.contains("Exported 1 keys"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_stray_displaces_no_backup_of_a_cluster_in_the_last_releases_format() {
    let mut fleet = Fleet::empty(Minio::start().await);
    fleet.binary = Release::V0_4.program();
    fleet.minio.add_bucket("logs");
    let fleet = fleet.started(1, vec![on_bucket("logs")]).await;
    fleet.deploy(notes("known")).await.post("/alice", "known").await.ok();
    let snapshot = Snapshot::take(&fleet, "leasehold");
    let shop = Shop::on(fleet).await;
    shop.run(0, "kvWrite", json!([0])).await;
    let fleet = &shop.fleet;
    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    snapshot.put_back();
    let place = fleet.scratch.join("backups");
    let backup = ["backup", text(&place), "--keep=1", "--full"];
    succeeds(offline(&fleet.minio, &backup).await, "Backup 1");
    bodies_in(fleet, "logs").iter().for_each(|file| fs::remove_dir_all(file).unwrap());
    let said = succeeds(offline(&fleet.minio, &backup).await, "belongs to no tenant");
    assert!(!said.contains("Older backups deleted"), "{said}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_namespace_of_which_only_bodies_are_left_is_named() {
    let (fleet, id) = (Fleet::start(1, 1).await, "ab".repeat(16));
    fleet.minio.write(&format!("cluster/bodies/{id}/{id}.0"), b"left".into()).await;
    assert_eq!(strays(&fleet).await, [id]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_whose_deletion_an_old_control_bucket_undoes_takes_writes() {
    let mut shop = Shop::on(with_log_bucket().await).await;
    let snapshot = Snapshot::take(&shop.fleet, "leasehold");
    shop.fleet.deploy(notes("notes")).await;
    shop.api(Method::DELETE, "/r2/buckets/files", json!({})).await;
    go_back(&mut shop.fleet, snapshot).await;
    let is_back = async || crate::services::attempt(&shop.app(0), "r2Audit", json!([])).await.ok();
    eventually("the bucket is served", is_back).await;
    for id in 2..5 {
        shop.run(0, "r2Write", json!([id])).await;
    }
}
