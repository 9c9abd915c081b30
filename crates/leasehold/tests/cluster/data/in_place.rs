//! A restored bucket that takes the lost one's address.

use std::{fs, time::Duration};

use leasehold_testbed::{Fleet, Reply, eventually, expected_failure_at_times, reqwest::Method, succeeds};
use serde_json::json;
use tokio::time::{sleep, timeout};

use super::{backups::offline, notes, text};

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_outlives_its_bucket_confirms_no_write_into_the_restored_one() {
    let mut fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(notes("notes")).await;
    app.post("/alice", "backed up").await.ok();
    let (minio, place) = (&fleet.minio, fleet.scratch.join("backups"));
    succeeds(offline(minio, &["backup", text(&place)]).await, "Backup 1");
    let copy = minio.add_bucket("copy");
    succeeds(offline(minio, &["restore", text(&place), &copy]).await, "Restored backup 1");

    minio.process().kill();
    minio.process().ended().await;
    fs::remove_dir_all(minio.folder().join("cluster")).unwrap();
    fs::rename(minio.folder().join("../copy/cluster"), minio.folder().join("cluster")).unwrap();
    minio.restart().await;

    let succeeds_soon = async |method: Method, body: &'static str| {
        let tries = async {
            loop {
                match Reply::try_to(app.request(method.clone(), "/alice").body(body)).await {
                    Ok(reply) if reply.status.is_success() => return reply.json(),
                    _ => sleep(Duration::from_millis(200)).await,
                }
            }
        };
        timeout(Duration::from_secs(25), tries).await.ok()
    };
    let Some(confirmed) = succeeds_soon(Method::POST, "later").await else { return };
    assert_eq!(confirmed[0], json!("backed up"));
    for member in fleet.coordinators.iter_mut().chain(&mut fleet.nodes) {
        member.process.kill();
        member.process.ended().await;
        member.restart();
    }
    expected_failure_at_times("a confirmed write is out of reach", async {
        let Some(read) = succeeds_soon(Method::GET, "").await else {
            let says_so = async || {
                fs::read_to_string(&fleet.coordinators[0].log).unwrap().contains("can't lead").then_some(())
            };
            eventually("the coordinator says that it can't lead", says_so).await;
            panic!("a confirmed write is out of reach, since no coordinator can lead");
        };
        assert!(read.as_array().unwrap().contains(&json!("later")), "{read}");
    })
    .await;
}
