//! A running cluster deletes files while they are being copied.

use std::{
    fs,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use leasehold_testbed::{
    Minio, Reply, Scratch, Treatment, eventually, fails, files_under, own_ip, printed,
    reqwest::{Method, StatusCode},
    succeeds, tools,
};
use serde_json::json;
use tokio::sync::Notify;

use super::{
    backups::{cluster_on, offline},
    notes, only_child, text,
};
use crate::services::Shop;

fn url(folder: &Path) -> String {
    format!("file://{}", folder.display())
}

/// As a sync tool does, it passes over a file that has gone since it was listed.
fn copy_listed<'a>(files: impl Iterator<Item = &'a PathBuf>, from: &Path, to: &Path) {
    for file in files {
        let target = to.join(file.strip_prefix(from).unwrap());
        fs::create_dir_all(target.parent().unwrap()).unwrap();
        drop(fs::copy(file, target));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copy_that_was_listed_and_then_copied_is_refused() {
    let (minio, scratch) = (Minio::start().await, Scratch::default());
    let [live, late_logs, late_all] = ["live", "late-logs", "late-all"].map(|name| scratch.join(name));
    fs::create_dir(&live).unwrap();
    let mut original = cluster_on(&minio, &url(&live)).await;
    original.ready().await;
    let app = original.deploy(notes("notes")).await;
    let write = async || {
        for user in 0..16 {
            app.post(&format!("/user{user}"), "note").await.ok();
        }
    };
    let write_until_gone = async |files: &[PathBuf], folder: &str| {
        // A trim leaves slots 0 and 1, and some even ones.
        let is_slot = |file: &&PathBuf| {
            let number = u64::from_str_radix(file.file_name().unwrap().to_str().unwrap(), 16);
            number.is_ok_and(|number| number > 1 && number % 2 == 1)
        };
        let slots =
            Vec::from_iter(files.iter().filter(|file| file.starts_with(live.join(folder))).filter(is_slot));
        assert!(!slots.is_empty());
        eventually("the listed slots are trimmed", async || {
            write().await;
            slots.iter().all(|slot| !slot.exists()).then_some(())
        })
        .await;
    };
    write().await;
    write_until_gone(&files_under(&live), "logs").await;

    // Tools copy in order of name, so the coordinator's files are often in time, and the nodes' logs not.
    let listed = files_under(&live);
    copy_listed(listed.iter().filter(|file| !file.starts_with(live.join("logs"))), &live, &late_logs);
    write_until_gone(&listed, "logs").await;
    copy_listed(listed.iter().filter(|file| file.starts_with(live.join("logs"))), &live, &late_logs);
    write_until_gone(&listed, "control/logs").await;
    copy_listed(listed.iter(), &live, &late_all);
    drop(original);

    let data = scratch.join("dev");
    let dev = ["dev", "--port=0", "--bucket", &url(&late_all), "--data", text(&data)];
    fails(offline(&minio, &dev).await, "was copied while its cluster ran");

    for copy in [late_logs, late_all] {
        let place = scratch.join("backups");
        for command in [&["verify"][..], &["backup", text(&place)]] {
            let output = offline(&minio, &[command, &["--bucket", &url(&copy)]].concat()).await;
            assert!(
                output.status.code() == Some(1) && !printed(&output).contains("Sound"),
                "{}",
                printed(&output)
            );
        }
        let cluster = cluster_on(&minio, &url(&copy)).await;
        let serves_nothing = async || {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let app =
                leasehold_testbed::App::new(&app.host, cluster.nodes.iter().map(|it| it.address).collect());
            let reads = (0..16).map(|user| app.request(Method::GET, &format!("/user{user}")));
            let reads = reads.map(|request| Reply::try_to(request.timeout(Duration::from_millis(500))));
            for reply in futures::future::join_all(reads).await.into_iter().flatten() {
                assert!(!reply.status.is_success(), "{} served {}", copy.display(), reply.text());
            }
        };
        eventually("the coordinator reports the missing files", async || {
            serves_nothing().await;
            let log = fs::read_to_string(&cluster.coordinators[0].log).unwrap();
            log.lines().any(|line| line.contains("ERROR") && line.contains("logs/")).then_some(())
        })
        .await;
        // Any shards are given out now.
        for _ in 0..8 {
            serves_nothing().await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_that_is_replaced_and_deleted_during_a_backup_is_followed() {
    let shop = Shop::start(1).await;
    let put = async |letter: &str| {
        shop.run(0, "call", json!(["R2", "put", "poster", letter.repeat(100_000)])).await
    };
    put("a").await;
    let (minio, place) = (&shop.fleet.minio, shop.fleet.scratch.join("backups"));
    let old = Vec::from_iter(minio.list().await.into_iter().filter(|(key, _)| key.contains("/bodies/")));

    let (reader, asked) = (own_ip(), Arc::new(Notify::new()));
    let ((endpoint, _proxy), asks) = (shop.fleet.store.endpoint(reader).await, asked.clone());
    shop.fleet.store.treat(move |request| {
        if request.sender != reader || !request.path.contains("/bodies/") {
            return Treatment::Pass;
        }
        asks.notify_one();
        Treatment::Reject(StatusCode::SERVICE_UNAVAILABLE)
    });
    let mut backup = tokio::process::Command::new(tools::leasehold());
    backup.args(["backup", text(&place), "--bucket", &minio.url()]).envs(minio.variables());
    let replace = async {
        asked.notified().await;
        put("b").await;
        // The partition would do this a minute later.
        for (key, _) in &old {
            minio.delete(key).await;
        }
        shop.fleet.store.heal();
    };
    let (output, ()) =
        tokio::join!(backup.env("AWS_ENDPOINT_URL", endpoint).kill_on_drop(true).output(), replace);
    succeeds(output.unwrap(), "Backup 1");

    let out = shop.fleet.scratch.join("out");
    let export = ["export", text(&out), "--backup", text(&place), "--namespace=files"];
    succeeds(offline(minio, &export).await, "1 keys");
    assert!(fs::read_to_string(only_child(&only_child(&out).join("values"))).unwrap() == "b".repeat(100_000));
}
