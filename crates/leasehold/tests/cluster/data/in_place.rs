//! A restored bucket that takes the lost one's address.

use std::{fs, time::Duration};

use leasehold_testbed::{Fleet, Minio, Reply, eventually, reqwest::Method, succeeds};
use serde_json::json;

use super::{backups::offline, notes, text};

/// The files of the restored cluster, which nothing but that cluster may change.
async fn restored_files(minio: &Minio) -> Vec<(String, u64)> {
    let identity = minio.read("cluster/identity").await;
    let folder = format!("cluster/{}", String::from_utf8_lossy(&identity).trim());
    minio.list().await.into_iter().filter(|(key, _)| key.starts_with(&folder)).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_that_outlives_its_bucket_confirms_no_write_into_the_restored_one() {
    let mut fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(notes("notes")).await;
    let mut kept = Vec::new();
    // The second is a restore of a restored cluster.
    for round in ["first", "second"] {
        app.post("/alice", round).await.ok();
        kept.push(round);
        let (minio, place) = (&fleet.minio, fleet.scratch.join(round));
        succeeds(offline(minio, &["backup", text(&place)]).await, "Backup 1");
        let copy = minio.add_bucket(round);
        succeeds(offline(minio, &["restore", text(&place), &copy]).await, "Restored backup 1");
        minio.process().kill();
        minio.process().ended().await;
        fs::remove_dir_all(minio.folder().join("cluster")).unwrap();
        fs::rename(minio.folder().join(format!("../{round}/cluster")), minio.folder().join("cluster"))
            .unwrap();
        minio.restart().await;

        let restored = restored_files(minio).await;
        assert_ne!(restored, []);
        let write = Reply::try_to(app.request(Method::POST, "/alice").body("refused"));
        let answer = tokio::time::timeout(Duration::from_secs(4), write).await;
        assert!(!answer.is_ok_and(|reply| reply.is_ok_and(|reply| reply.status.is_success())));
        for member in fleet.coordinators.iter().chain(&fleet.nodes) {
            let says_why = async || {
                let log = fs::read_to_string(&member.log).unwrap();
                log.contains("is not the bucket that this process was using").then_some(())
            };
            eventually("each old process says why it waits", says_why).await;
        }
        assert_eq!(restored_files(minio).await, restored);

        for member in fleet.coordinators.iter_mut().chain(&mut fleet.nodes) {
            member.process.kill();
            member.process.ended().await;
            fs::write(&member.log, "").unwrap();
            member.restart();
        }
        assert_eq!(app.get_when_served("/alice").await.json(), json!(kept));
    }
}
