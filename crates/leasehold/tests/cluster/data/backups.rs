//! A backup of a busy cluster restores whole, and nothing else passes for one.

use std::{fs, path::Path, process::Output, time::Duration};

use leasehold_check::{Load, Options, Pace, workload::OnSale};
use leasehold_testbed::{
    App, Fleet, Launch, Minio, Scratch, Script, Trial, api_result, client, fails, files_under, reqwest,
    reqwest::Method, succeeds, tools,
};
use serde_json::{Value, json};

use super::text;
use crate::services::{Shop, attempt};

/// Runs a command that needs buckets, and no cluster.
pub async fn offline(minio: &Minio, arguments: &[&str]) -> Output {
    let mut command = tokio::process::Command::new(tools::leasehold());
    command.args(arguments).envs(minio.variables()).env("LEASEHOLD_BUCKET", minio.url());
    command.kill_on_drop(true).output().await.unwrap()
}

/// Each id's key in KV and in R2, of which every fifth is large, and a row in D1.
pub async fn stock(shop: &Shop, ids: std::ops::Range<u64>) {
    shop.run(0, "sql", json!(["CREATE TABLE IF NOT EXISTS stock (id)"])).await;
    for id in ids {
        shop.run(0, "kvWrite", json!([id])).await;
        shop.run(0, "r2Write", json!([id])).await;
        shop.run(0, "sql", json!([format!("INSERT INTO stock VALUES ({id})")])).await;
    }
}

/// The ids that KV, R2 and D1 each hold intact.
pub async fn stocked(app: &App) -> [Vec<u64>; 3] {
    let ids = async |action, arguments| {
        let found = attempt(app, action, arguments).await.unwrap();
        let id = |item: &Value| item.as_u64().or(item[0].as_u64()).unwrap();
        let mut ids = Vec::from_iter(found.as_array().unwrap().iter().map(id));
        ids.sort_unstable();
        ids
    };
    [
        ids("kvAudit", json!([])).await,
        ids("r2Audit", json!([])).await,
        ids("sql", json!(["SELECT id FROM stock"])).await,
    ]
}

pub fn all(ids: std::ops::Range<u64>) -> [Vec<u64>; 3] {
    [(); 3].map(|()| ids.clone().collect())
}

/// A function `site` whose asset `/a.txt` says "hi".
pub async fn deploy_site(shop: &Shop) {
    let manifest = json!({"manifest": {"/a.txt": {"hash": "aa", "size": 2}}});
    let session = shop.api(Method::POST, "/workers/scripts/site/assets-upload-session", manifest).await;
    let mut uploader = shop.account.clone();
    uploader.api_token = session["jwt"].as_str().unwrap().into();
    let upload = uploader.request(&client(), Method::POST, "/workers/assets/upload?base64=true");
    let assets =
        api_result(upload.multipart(reqwest::multipart::Form::new().text("aa", "aGk="))).await.unwrap();
    shop.fleet.deploy(Script::new("site", "export default { fetch() {} };").set("assets", assets)).await;
}

/// A second cluster, on `bucket` in the store of the first.
pub async fn cluster_on(minio: &Minio, bucket: &str) -> Fleet {
    cluster_reaching(leasehold_testbed::own_ip(), minio, bucket).await
}

/// The same, with the address that its functions may reach.
pub async fn cluster_reaching(outside: std::net::IpAddr, minio: &Minio, bucket: &str) -> Fleet {
    let variables = minio.variables().into_iter();
    let launch = variables.fold(Launch::direct(), |launch, (name, value)| launch.env(name, value));
    let launch = launch.env("LEASEHOLD_BUCKET", bucket);
    let mut fleet = Fleet::empty(Minio::start().await);
    fleet.outside = outside;
    fleet.add_coordinator(launch.clone()).await;
    for _ in 0..2 {
        fleet.add_node(launch.clone()).await;
    }
    fleet
}

/// Each seat map's ledger, and the changes of each cart that those name.
async fn histories(shop: &App, events: &[String]) -> Vec<(String, &'static str, Vec<Value>)> {
    let mut found = Vec::new();
    for event in events {
        let path = format!("/api/events/{event}/ledger");
        let entries = history(shop, &path, "entries").await;
        for entry in entries.iter().filter(|entry| entry["action"] == "hold").step_by(3) {
            let path = format!("/api/events/{event}/carts/{}", entry["cart"].as_str().unwrap());
            found.push((path.clone(), "changes", history(shop, &path, "changes").await));
        }
        found.push((path, "entries", entries));
    }
    found
}

async fn history(shop: &App, path: &str, field: &str) -> Vec<Value> {
    shop.get_when_served(path).await.json()[field].as_array().unwrap().clone()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drill_under_load_restores_everything_beside_the_original() {
    let mut fleet = Fleet::empty(Minio::start().await).with_group_width(leasehold_testbed::EVERY_NODE);
    let logs = fleet.minio.add_bucket("logs");
    fleet.add_node(Launch::default().env("LEASEHOLD_LOG_BUCKET", logs)).await;
    fleet.replenish(1, 3).await;
    let shop = Shop::on(fleet).await;
    stock(&shop, 0..11).await;
    deploy_site(&shop).await;
    shop.run(0, "call", json!(["R2", "put", "large", "x".repeat(9 << 20)])).await;
    let trial = Trial::on(shop.fleet, 300.0).await;
    let (minio, folder) = (&trial.fleet.minio, trial.fleet.scratch.join("backups"));
    let (place, copy) = (minio.add_bucket("backups"), minio.add_bucket("copy"));
    succeeds(offline(minio, &["backup", text(&folder)]).await, "Backup 1");
    succeeds(offline(minio, &["verify", "--backup", text(&folder)]).await, "Sound");
    succeeds(offline(minio, &["backup", &place]).await, "Backup 1");

    // The second backup begins while a dead node's shards have no living owner.
    let events = Vec::from_iter((0..20).map(|map| trial.sale.name(map << 32)));
    let before = histories(&trial.fleet.app("tickets"), &events).await;
    assert!(before.iter().map(|(.., history)| history.len()).sum::<usize>() > 50);
    trial.fleet.nodes[2].destroy();
    let said = succeeds(offline(minio, &["backup", &place, "--keep=1"]).await, "Older backups deleted: 1");
    let copied: f64 = said.split("Copied ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap();
    assert!(copied < 9.0, "the large body was copied again: {said}");
    for _ in 0..3 {
        succeeds(offline(minio, &["verify"]).await, "Sound");
    }
    fails(offline(minio, &["restore", &place, &minio.url()]).await, "is not empty");
    succeeds(offline(minio, &["restore", &place, &copy]).await, "Restored backup 2");
    succeeds(offline(minio, &["verify", "--bucket", &copy]).await, "Sound");

    let mut drill = cluster_on(minio, &copy).await;
    drill.ready().await;
    for (path, field, history_then) in before {
        let restored = history(&drill.app("tickets"), &path, field).await;
        assert!(restored.starts_with(&history_then), "{path} had {history_then:?}, and now {restored:?}");
    }
    assert_eq!(stocked(&drill.app("shop")).await, all(0..11));
    assert_eq!(drill.app("site").get("/a.txt").await.ok().text(), "hi");
    let options = Options::new(drill.addresses(), vec![drill.app("tickets").host], Pace::Rate(100.0));
    let sale = Load::start(options, OnSale::default()).await.unwrap();
    // Both clusters sweep meanwhile.
    sale.run_until(Duration::from_secs(35)).await;
    let summary = sale.finish().await.unwrap().summary;
    assert!(summary.is_correct() && summary.during(..).writes.accepted > 0, "{summary}");
    assert_eq!(drill.status().await["nodes"].as_array().unwrap().len(), 2);
    succeeds(offline(minio, &["verify", "--bucket", &copy]).await, "Sound");
    drop(drill);

    let verdict = trial.finish().await;
    verdict.is_correct();
    assert_eq!(stocked(&verdict.fleet.app("shop")).await, all(0..11));
    succeeds(offline(&verdict.fleet.minio, &["verify"]).await, "Sound");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_brings_back_no_token_unless_it_is_told_to() {
    let (fleet, scratch) = (Fleet::start(1, 1).await, Scratch::default());
    succeeds(fleet.run(&["tenant", "create", "shop"]).await, "");
    let listed = succeeds(fleet.run(&["tenant", "token", "list", "shop"]).await, "");
    let place = scratch.join("backups");
    succeeds(offline(&fleet.minio, &["backup", text(&place)]).await, "Backup 1");
    for (name, flags) in [("without", &[][..]), ("with", &["--keep-tokens"])] {
        let bucket = scratch.join(name);
        let restore = [&["restore", text(&place), text(&bucket)], flags].concat();
        succeeds(offline(&fleet.minio, &restore).await, "Tenants are as they were");
        let restored = super::damaged::on_folder(&bucket).await;
        let tokens = succeeds(restored.run(&["tenant", "token", "list", "shop"]).await, "");
        assert_eq!(tokens == listed, !flags.is_empty(), "{tokens}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restore_serves_no_tenant_that_a_later_backup_knows_to_be_deleted_or_suspended() {
    let (fleet, scratch) = (Fleet::start(1, 1).await, Scratch::default());
    let (place, bucket) = (scratch.join("backups"), scratch.join("restored"));
    let created = [["create", "kept"], ["create", "deleted"], ["create", "stopped"]];
    let ended = [["delete", "deleted"], ["suspend", "stopped"]];
    for actions in [&created[..], &ended, &[]] {
        for [action, name] in actions {
            succeeds(fleet.run(&["tenant", action, name]).await, "");
        }
        succeeds(offline(&fleet.minio, &["backup", text(&place)]).await, "Backup");
    }
    flip_a_bit(&place.join("backups/0000000003"));
    let restore = ["restore", text(&place), text(&bucket), "--number=1"];
    succeeds(offline(&fleet.minio, &restore).await, "`leasehold tenant resume deleted` serves it");
    let restored = super::damaged::on_folder(&bucket).await;
    let listed = succeeds(restored.run(&["tenant", "list"]).await, "");
    for (name, state) in [("kept", "drill"), ("deleted", "suspended"), ("stopped", "suspended")] {
        assert!(listed.lines().any(|line| line.contains(name) && line.contains(state)), "{listed}");
    }
}

fn flip_a_bit(file: &Path) {
    let mut bytes = fs::read(file).unwrap();
    let middle = bytes.len() / 2;
    bytes[middle] ^= 1;
    fs::write(file, bytes).unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn another_cluster_prunes_nothing_though_the_newest_record_is_damaged() {
    let (ours, theirs) = tokio::join!(Fleet::start(1, 1), Fleet::start(1, 1));
    let scratch = Scratch::default();
    let place = scratch.join("backups");
    for said in ["Backup 1", "Backup 2"] {
        succeeds(offline(&ours.minio, &["backup", text(&place)]).await, said);
    }
    flip_a_bit(&place.join("backups/0000000002"));
    fails(offline(&theirs.minio, &["backup", text(&place), "--keep=1"]).await, "backups of another cluster");
    succeeds(offline(&ours.minio, &["verify", "--backup", text(&place), "--number=1"]).await, "Sound");
    succeeds(offline(&ours.minio, &["backup", text(&place)]).await, "Backup 3");
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_to_any_kind_of_file_is_found() {
    let shop = Shop::start(1).await;
    stock(&shop, 0..6).await;
    deploy_site(&shop).await;
    let (minio, scratch) = (&shop.fleet.minio, Scratch::default());
    let [place, bucket, unfinished] = ["backups", "bucket", "unfinished"].map(|name| scratch.join(name));
    fails(offline(minio, &["backup", &minio.url()]).await, "is a cluster's bucket");
    succeeds(offline(minio, &["backup", text(&place)]).await, "Backup 1");
    succeeds(offline(minio, &["restore", text(&place), text(&bucket)]).await, "Restored");
    let url = format!("file://{}", bucket.display());
    let verify = ["verify", "--bucket", &url, "--secret", &"5ec4e7".repeat(11)[..64]];
    succeeds(offline(minio, &verify).await, "Sound");
    let place = scratch.join("own");
    succeeds(offline(minio, &["backup", text(&place), "--bucket", &url]).await, "Backup 1");

    for kind in ["bodies/", "versions/", "functions/", ".manifest", ".pack"] {
        let is_of_kind = |file: &std::path::PathBuf| text(file).contains(kind);
        let file = files_under(&bucket).into_iter().find(is_of_kind).unwrap();
        let (name, sound) = (file.file_name().unwrap().to_str().unwrap(), fs::read(&file).unwrap());
        flip_a_bit(&file);
        fails(offline(minio, &verify).await, name);
        fs::remove_file(&file).unwrap();
        fails(offline(minio, &verify).await, name);
        fails(offline(minio, &["backup", text(&place), "--bucket", &url, "--full", "--keep=1"]).await, name);
        fs::write(&file, sound).unwrap();
    }

    // No backup that lacks something has displaced the sound one.
    let verify = ["verify", "--backup", text(&place), "--number=1"];
    succeeds(offline(minio, &verify).await, "Sound");
    let mut files = files_under(&place.join("files/0000000001/versions")).into_iter();
    let version = files.next().unwrap();
    flip_a_bit(&version);
    fails(offline(minio, &verify).await, "the backup's copy is damaged");
    let restore = ["restore", text(&place), text(&unfinished), "--number=1"];
    fails(offline(minio, &restore).await, "unfinished");
    fails(offline(minio, &restore[..3]).await, "holds another restore. The restore of backup 1,");
    let mut early = cluster_on(minio, &format!("file://{}", unfinished.display())).await;
    early.coordinators.remove(0).ended().await;
    drop(early);
    flip_a_bit(&version);
    succeeds(offline(minio, &restore).await, "Restored");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_has_the_bodies_of_r2_and_the_large_values_of_kv() {
    let shop = Shop::start(2).await;
    let large = String::from_iter((0..1_000_000).map(|number| format!("{number},")));
    let metadata = json!({"colour": "blue"});
    for (binding, options) in
        [("KV", json!({"metadata": metadata})), ("R2", json!({"customMetadata": metadata}))]
    {
        shop.run(0, "call", json!([binding, "put", "../large", large, options])).await;
        shop.run(0, "call", json!([binding, "put", "small", "é"])).await;
    }
    let minio = &shop.fleet.minio;
    for namespace in ["items", "files"] {
        let out = shop.fleet.scratch.join(namespace);
        succeeds(offline(minio, &["export", text(&out), "--namespace", namespace]).await, "2 keys");
        let folder = super::only_child(&out);
        let lines = fs::read_to_string(folder.join("keys.jsonl")).unwrap();
        let lines: Vec<Value> = lines.lines().map(|line| line.parse().unwrap()).collect();
        let value = |line: &Value| fs::read_to_string(folder.join(line["file"].as_str().unwrap())).unwrap();
        assert!(lines[0]["key"] == "../large" && value(&lines[0]) == large);
        assert!(lines[0]["metadata"].to_string().contains("blue"), "{}", lines[0]);
        assert!(lines[1]["key"] == "small" && value(&lines[1]) == "é");
    }
    for (key, _) in minio.list().await.iter().filter(|(key, _)| key.contains("/bodies/")) {
        minio.delete(key).await;
    }
    let out = shop.fleet.scratch.join("again");
    fails(offline(minio, &["export", text(&out), "--namespace=files"]).await, "incomplete");
}
