//! Stores whose settings lose data, or keep what is deleted.

use leasehold_testbed::{Fleet, Launch, fails, printed, succeeds};

use super::{backups::offline, copies::on_bucket, notes, swaps::until_logged, text};

#[tokio::test(flavor = "multi_thread")]
async fn a_versioned_bucket_is_refused_unless_it_is_in_use() {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(notes("notes")).await.post("/alice", "before").await.ok();
    let (versioned, place) = (fleet.minio.add_bucket("versioned"), fleet.scratch.join("backups"));
    fleet.minio.enable_versioning("versioned").await;
    for launch in [on_bucket("versioned"), Launch::default().env("LEASEHOLD_BUCKET", &versioned)] {
        let node = fleet.add_node(launch).await;
        node.process.ended().await;
        until_logged(node, "error: s3://versioned/cluster has or had versioning").await;
    }
    succeeds(offline(&fleet.minio, &["backup", text(&place)]).await, "Backup 1");
    fails(offline(&fleet.minio, &["restore", text(&place), &versioned]).await, "has or had versioning");

    fleet.minio.enable_versioning("leasehold").await;
    let node = fleet.add_node(Launch::default()).await;
    node.ready().await;
    until_logged(node, "has or had versioning").await;
    fails(fleet.run(&["doctor"]).await, "has or had versioning");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_doctor_sees_that_minio_does_not_sync() {
    let fleet = Fleet::start(1, 1).await;
    let checkup = fleet.run(&["doctor"]).await;
    assert!(!printed(&checkup).contains("versioning"));
    succeeds(checkup, "is on a MinIO that doesn't sync its files");
}
