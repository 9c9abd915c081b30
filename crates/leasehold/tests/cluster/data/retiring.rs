//! The manual's way to retire a log bucket.

use leasehold_testbed::{Launch, PATIENCE, printed, succeeds};
use serde_json::json;

use super::{
    backups::{all, offline, stock, stocked},
    copies::{kill, on_bucket, replace_node},
    notes, read, text,
};
use crate::services::Shop;

async fn retire(is_restored: bool) {
    let mut shop = Shop::start(1).await;
    shop.fleet.deploy(notes("notes")).await;
    let (fleet, mut control) = (&mut shop.fleet, "s3://leasehold/cluster".to_owned());
    if is_restored {
        kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
        let place = fleet.scratch.join("backups");
        control = fleet.minio.add_bucket("restored");
        succeeds(offline(&fleet.minio, &["backup", text(&place)]).await, "Backup 1");
        succeeds(offline(&fleet.minio, &["restore", text(&place), &control]).await, "Restored");
        fleet.add_coordinator(Launch::default().env("LEASEHOLD_BUCKET", &control)).await;
    } else {
        fleet.nodes[0].process.terminate().await;
    }
    let [old, _] = ["old", "new"].map(|name| fleet.minio.add_bucket(name));
    let on = |name| on_bucket(name).env("LEASEHOLD_BUCKET", &control);
    fleet.add_node(on("old")).await.ready().await;
    read(&fleet.app("notes"), "alice").await;
    fleet.app("notes").post("/alice", "kept").await.ok();
    stock(&shop, 0..6).await;

    let fleet = &mut shop.fleet;
    replace_node(fleet, on("new")).await;
    for words in ["is still needed", "can be removed"] {
        let says = async || {
            let said = printed(&offline(&fleet.minio, &["verify", "--bucket", &control]).await);
            said.contains(&format!("{old} has no node, and {words}"))
        };
        // Its packs are copied, and then swept, and each step has a timer of its own.
        let emptied = async {
            while !says().await {
                tokio::time::sleep(std::time::Duration::from_secs(2)).await;
            }
        };
        tokio::time::timeout(3 * PATIENCE, emptied).await.expect(words);
    }
    let folder = fleet.minio.folder().with_file_name("old");
    std::fs::rename(&folder, folder.with_file_name(".removed")).unwrap();
    replace_node(fleet, on("new")).await;
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!(["kept"]));

    kill(fleet.coordinators.iter().chain(&fleet.nodes)).await;
    fleet.coordinators.last_mut().unwrap().restart();
    fleet.add_node(on("new")).await.ready().await;
    assert_eq!(read(&fleet.app("notes"), "alice").await, json!(["kept"]));
    assert_eq!(stocked(&shop.app(0)).await, all(0..6));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_log_bucket_is_not_missed_once_verify_says_that_it_can_be_removed() {
    retire(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn nor_is_that_of_a_restored_cluster() {
    retire(true).await;
}
