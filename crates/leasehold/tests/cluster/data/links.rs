//! Uploads and backups over poor links, and backups of bodies that move or are lost.

use std::{
    collections::BTreeSet,
    io,
    process::Output,
    sync::{Arc, Mutex},
    time::Duration,
};

use leasehold_testbed::{
    Fleet, Treatment, eventually, fails, own_ip,
    reqwest::{Method, StatusCode},
    succeeds, tools,
};
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, copy},
    net::{TcpListener, TcpStream},
    sync::Notify,
};

use super::{
    backups::{deploy_site, offline, stock},
    bodies::bodies_in,
    copies::{on_bucket, replace_node},
    lost_bucket::with_log_bucket,
    notes, only_child, rows, text,
};
use crate::services::Shop;

fn back_up_through(fleet: &Fleet, endpoint: &str) -> tokio::process::Command {
    let mut backup = tokio::process::Command::new(tools::leasehold());
    backup.arg("backup").arg(fleet.scratch.join("backups")).args(["--bucket", &fleet.minio.url()]);
    backup.envs(fleet.minio.variables()).env("AWS_ENDPOINT_URL", endpoint).kill_on_drop(true);
    backup
}

async fn export(fleet: &Fleet, what: &[&str]) -> Output {
    let [out, place] = ["out", "backups"].map(|name| fleet.scratch.join(name));
    offline(&fleet.minio, &[&["export", text(&out), "--backup", text(&place)], what].concat()).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_put_and_a_deploy_outlast_one_lost_answer_for_each_kind_of_file() {
    let shop = Shop::start(1).await;
    let unhit = Arc::new(Mutex::new(BTreeSet::from(["/bodies/", "/assets/", "/versions/", "/functions/"])));
    let folders = unhit.clone();
    shop.fleet.store.treat(move |request| {
        let is_hit = |folder: &&str| request.method == Method::PUT && request.path.contains(folder);
        let hit = folders.lock().unwrap().extract_if(.., is_hit).next();
        hit.map_or(Treatment::Pass, |_| Treatment::LandInSilence)
    });
    let value = "x".repeat(50_000);
    shop.run(0, "call", json!(["KV", "put", "large", value])).await;
    assert_eq!(shop.run(0, "call", json!(["KV", "get", "large"])).await, value);
    deploy_site(&shop).await;
    assert_eq!(*unhit.lock().unwrap(), BTreeSet::new());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_finishes_though_no_connection_carries_over_a_megabyte() {
    let shop = Shop::start(1).await;
    let body = hex::encode(Vec::from_iter((0..3 << 20).map(|_| rand::random::<u8>())));
    shop.run(0, "call", json!(["R2", "put", "large", body])).await;
    let mut variables = shop.fleet.minio.variables().into_iter();
    let store = variables.find(|(name, _)| *name == "AWS_ENDPOINT_URL").unwrap().1.replace("http://", "");
    let listener = TcpListener::bind((own_ip(), 0)).await.unwrap();
    let endpoint = format!("http://{}", listener.local_addr().unwrap());
    let carry = async |mut near: TcpStream, store: String| -> io::Result<u64> {
        let mut far = TcpStream::connect(store).await?;
        let ((mut near_in, mut near_out), (far_in, mut far_out)) = (near.split(), far.split());
        let mut far_in = far_in.take(1 << 20);
        tokio::select! {
            done = copy(&mut near_in, &mut far_out) => done,
            done = copy(&mut far_in, &mut near_out) => done,
        }
    };
    tokio::spawn(async move {
        while let Ok((near, _)) = listener.accept().await {
            tokio::spawn(carry(near, store.clone()));
        }
    });
    succeeds(back_up_through(&shop.fleet, &endpoint).output().await.unwrap(), "Backup 1");
    succeeds(export(&shop.fleet, &["--namespace=files"]).await, "1 keys");
    let value = only_child(&only_child(&shop.fleet.scratch.join("out")).join("values"));
    assert!(std::fs::read_to_string(value).unwrap() == body);
}

/// Only the node's log is far away, which keeps this short.
#[tokio::test(flavor = "multi_thread")]
async fn a_backup_finishes_though_every_tail_is_trimmed_before_it_is_read() {
    let (fleet, reader) = (Fleet::start(1, 1).await, own_ip());
    let app = fleet.deploy(notes("notes")).await;
    let is_folded = async || {
        app.post("/busy", "more").await.ok();
        (fleet.metric(&fleet.nodes[0], "leasehold_storage_checkpoints_total").await > 1.0).then_some(())
    };
    eventually("the log has a checkpoint", is_folded).await;
    app.post("/alice", "confirmed").await.ok();
    let (endpoint, _proxy) = fleet.store.endpoint(reader).await;
    fleet.store.treat(move |request| {
        match request.sender == reader && request.path.contains("cluster/logs/") {
            true => Treatment::Delay(Duration::from_millis(900)),
            false => Treatment::Pass,
        }
    });
    let write = async {
        loop {
            app.post("/busy", "more").await.ok();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    let output = tokio::select! { output = back_up_through(&fleet, &endpoint).output() => output.unwrap(), never = write => never };
    succeeds(output, "Backup 1");
    succeeds(export(&fleet, &["--namespace=Notes", "--name=alice"]).await, "1 object");
    assert_eq!(rows(&fleet.scratch.join("out")), ["confirmed"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_follows_bodies_to_a_log_bucket_that_is_added_meanwhile() {
    let (mut shop, reader) = (Shop::on(with_log_bucket().await).await, own_ip());
    stock(&shop, 0..6).await;
    let (fleet, asked) = (&mut shop.fleet, Arc::new(Notify::new()));
    let ((endpoint, _proxy), asks) = (fleet.store.endpoint(reader).await, asked.clone());
    fleet.store.treat(move |request| {
        if request.sender != reader || !request.path.contains("/bodies/") {
            return Treatment::Pass;
        }
        asks.notify_one();
        Treatment::Reject(StatusCode::SERVICE_UNAVAILABLE)
    });
    let mut backup = back_up_through(fleet, &endpoint).spawn().unwrap();
    asked.notified().await;
    fleet.minio.add_bucket("newer");
    replace_node(fleet, on_bucket("newer")).await;
    eventually("all are copied", async || (bodies_in(fleet, "newer").len() == 4).then_some(())).await;
    // Their partitions would do this a minute after they have taken the copies.
    bodies_in(fleet, "logs").iter().for_each(|file| std::fs::remove_dir_all(file).unwrap());
    eventually("they have", async || offline(&fleet.minio, &["verify"]).await.status.success().then_some(()))
        .await;
    fleet.store.heal();
    assert!(backup.wait().await.unwrap().success());
    succeeds(export(fleet, &["--namespace=items"]).await, "6 keys");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_body_keeps_only_its_own_key_out_of_an_export() {
    let shop = Shop::start(1).await;
    for id in (0..80).filter(|id| *id == 0 || id % 5 != 0) {
        shop.run(0, "kvWrite", json!([id])).await;
    }
    bodies_in(&shop.fleet, "leasehold").iter().for_each(|file| std::fs::remove_dir_all(file).unwrap());
    let out = shop.fleet.scratch.join("out");
    let output = offline(&shop.fleet.minio, &["export", text(&out), "--namespace=items"]).await;
    assert_eq!(std::fs::read_to_string(only_child(&out).join("keys.jsonl")).unwrap().lines().count(), 64);
    assert_eq!(only_child(&out).join("values").read_dir().unwrap().count(), 64);
    fails(output, "[\"item/0\"] are left out");
}
