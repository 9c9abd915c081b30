//! Large KV values and R2 bodies lie in their tenant's region.

use std::path::{Path, PathBuf};

use leasehold_testbed::{Fleet, Launch, Scratch, eventually, fails, succeeds};

use super::{
    backups::{all, cluster_on, offline, stock, stocked},
    lost_bucket::with_log_bucket,
    text,
};
use crate::services::Shop;

/// MinIO keeps each file as a folder.
pub fn bodies_in(fleet: &Fleet, bucket: &str) -> Vec<PathBuf> {
    let within =
        |folder: &Path| Vec::from_iter(folder.read_dir().into_iter().flatten().flatten().map(|it| it.path()));
    let namespaces = within(&fleet.minio.folder().join(format!("../{bucket}/cluster/bodies")));
    namespaces.iter().flat_map(|namespace| within(namespace)).collect()
}

async fn add_node(fleet: &mut Fleet, region: &str, bucket: &str) {
    let url = fleet.minio.add_bucket(bucket);
    fleet.add_node(Launch::default().env("LEASEHOLD_REGION", region).env("LEASEHOLD_LOG_BUCKET", &url)).await;
    fleet.ready().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_lie_at_home_wherever_they_enter_and_are_backed_up_restored_and_erased() {
    let (mut shop, scratch) = (Shop::on(with_log_bucket().await).await, Scratch::default());
    add_node(&mut shop.fleet, "far", "far").await;
    stock(&shop, 0..6).await;
    shop.run(1, "kvWrite", serde_json::json!([5])).await;
    let counts = ["logs", "far", "leasehold"].map(|bucket| bodies_in(&shop.fleet, bucket).len());
    assert_eq!(counts, [5, 0, 0]);
    assert_eq!(stocked(&shop.app(1)).await, all(0..6));

    let (minio, place) = (&shop.fleet.minio, scratch.join("backups"));
    succeeds(offline(minio, &["backup", text(&place)]).await, "Backup 1");
    let copy = minio.add_bucket("copy");
    succeeds(offline(minio, &["restore", text(&place), &copy]).await, "Restored backup 1");

    shop.delete_kv().await;
    eventually("only R2's are left", async || (bodies_in(&shop.fleet, "logs").len() == 2).then_some(()))
        .await;
    succeeds(offline(minio, &["verify"]).await, "Sound");
    bodies_in(&shop.fleet, "logs").iter().for_each(|file| std::fs::remove_dir_all(file).unwrap());
    for named in ["bodies/", "\"item/0\"", "\"item/5\""] {
        fails(offline(minio, &["verify"]).await, named);
    }

    let mut restored = cluster_on(minio, &copy).await;
    restored.ready().await;
    assert_eq!(stocked(&restored.app("shop")).await, all(0..6));
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_leave_a_log_bucket_that_is_retired() {
    let mut shop = Shop::on(with_log_bucket().await).await;
    stock(&shop, 0..6).await;
    add_node(&mut shop.fleet, "default", "newer").await;
    shop.fleet.nodes[0].process.terminate().await;
    eventually("all are copied", async || (bodies_in(&shop.fleet, "newer").len() == 4).then_some(())).await;
    eventually("the old ones are gone", async || bodies_in(&shop.fleet, "logs").is_empty().then_some(()))
        .await;
    assert_eq!(stocked(&shop.app(0)).await, all(0..6));
    succeeds(offline(&shop.fleet.minio, &["verify"]).await, "Sound");
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_go_home_from_the_control_bucket_once_their_region_is_back() {
    let mut shop = Shop::on(with_log_bucket().await).await;
    shop.fleet.add_node(Launch::default().env("LEASEHOLD_REGION", "far")).await.ready().await;
    shop.fleet.nodes[0].process.terminate().await;
    stock(&shop, 0..6).await;
    assert_eq!(bodies_in(&shop.fleet, "leasehold").len(), 4);
    shop.fleet.nodes[0].restart();
    shop.fleet.ready().await;
    eventually("all are home", async || (bodies_in(&shop.fleet, "logs").len() >= 4).then_some(())).await;
    assert_eq!(stocked(&shop.app(0)).await, all(0..6));
}

#[tokio::test(flavor = "multi_thread")]
async fn bodies_follow_a_tenant_to_another_region() {
    let mut shop = Shop::on(with_log_bucket().await).await;
    stock(&shop, 0..6).await;
    add_node(&mut shop.fleet, "far", "far").await;
    let move_to =
        async |tenant, region| shop.fleet.run(&["tenant", "move", tenant, "--region", region]).await;
    fails(move_to("dev", "moon").await, "no node serves in the region \"moon\"");
    fails(move_to("nobody", "far").await, "there is no tenant");
    for _ in 0..2 {
        succeeds(move_to("dev", "far").await, "dev is served in far");
    }
    succeeds(shop.fleet.run(&["tenant", "list"]).await, "far");
    eventually("all are copied", async || (bodies_in(&shop.fleet, "far").len() == 4).then_some(())).await;
    eventually("the old ones are gone", async || bodies_in(&shop.fleet, "logs").is_empty().then_some(()))
        .await;
    assert_eq!(stocked(&shop.app(0)).await, all(0..6));
    succeeds(offline(&shop.fleet.minio, &["verify"]).await, "Sound");
}
