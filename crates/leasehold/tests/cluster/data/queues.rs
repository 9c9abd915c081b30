//! What `revert` does to a queue after damage.

use std::path::PathBuf;

use leasehold_testbed::{Fleet, Scratch, eventually, succeeds};
use serde_json::json;

use super::{
    backups::offline,
    damaged::{damage, on_folder, url},
    text,
};
use crate::services::{Shop, attempt};

/// A bucket restored from the first backup, whose queue has this message.
async fn restored_with(scratch: &Scratch, message: &str) -> PathBuf {
    let shop = Shop::start(1).await;
    shop.run(0, "call", json!(["QUEUE", "send", message])).await;
    shop.fleet.nodes[0].process.kill();
    let [place, bucket] = ["backups", "bucket"].map(|name| scratch.join(name));
    succeeds(offline(&shop.fleet.minio, &["backup", text(&place)]).await, "Backup 1");
    succeeds(offline(&shop.fleet.minio, &["restore", text(&place), text(&bucket)]).await, "Restored");
    bucket
}

async fn backlog_after_revert(fleet: &Fleet, scratch: &Scratch) -> u64 {
    let (place, bucket) = (scratch.join("backups"), url(&scratch.join("bucket")));
    fleet.run(&["revert", text(&place), "--number=1", "--namespace=jobs", "--bucket", &bucket]).await;
    let metrics = async || attempt(&fleet.app("shop"), "call", json!(["QUEUE", "metrics"])).await.ok();
    eventually("the queue answers", metrics).await["backlogCount"].as_u64().unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_queue_that_its_owner_can_still_read_loses_no_message_to_a_revert() {
    let (scratch, message) = (Scratch::default(), hex::encode(rand::random::<[u8; 32]>()));
    let bucket = restored_with(&scratch, &message).await;
    let fleet = on_folder(&bucket).await;
    let send = async || attempt(&fleet.app("shop"), "call", json!(["QUEUE", "send", "later"])).await.ok();
    eventually("the queue is open", send).await;
    damage(&bucket, &message);
    let backlog = backlog_after_revert(&fleet, &scratch).await;
    assert!(backlog > 1, "a message was dropped");
    succeeds(offline(&fleet.minio, &["verify", "--bucket", &url(&bucket)]).await, "Sound");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_queue_that_accept_loss_has_emptied_can_be_reverted() {
    let scratch = Scratch::default();
    let bucket = restored_with(&scratch, "backed up").await;
    std::fs::remove_dir_all(super::damaged::restored_state(&bucket)).unwrap();
    let fleet = on_folder(&bucket).await;
    let accept =
        async || fleet.run(&["accept-loss", "--yes", "--no-backup"]).await.status.success().then_some(());
    eventually("the loss is accepted", accept).await;
    assert_eq!(backlog_after_revert(&fleet, &scratch).await, 1, "it stayed empty");
}
