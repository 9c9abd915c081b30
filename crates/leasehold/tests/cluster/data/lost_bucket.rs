//! The manual's way back from the loss of a whole log bucket.

use leasehold_testbed::{Fleet, Launch, Minio, eventually};
use serde_json::json;

use super::notes;

#[tokio::test(flavor = "multi_thread")]
async fn the_shards_of_a_lost_log_bucket_serve_again_once_the_loss_is_accepted() {
    let mut fleet = Fleet::empty(Minio::start().await);
    let logs = fleet.minio.add_bucket("logs");
    fleet.add_coordinator(Launch::default()).await;
    fleet.add_node(Launch::default().env("LEASEHOLD_LOG_BUCKET", &logs)).await;
    fleet.ready().await;
    let app = fleet.deploy(notes("notes")).await;
    app.post("/alice", "lost").await.ok();
    // A log that vanishes before the leader has heard of its first write looks like an unused one.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;

    fleet.nodes[0].process.kill();
    fleet.nodes[0].process.ended().await;
    std::fs::remove_dir_all(fleet.minio.folder().join("../logs/cluster")).unwrap();
    fleet.nodes[0].restart();
    fleet.nodes[0].process.ended().await;
    let refusal = std::fs::read_to_string(&fleet.nodes[0].log).unwrap();
    let named = refusal.split('`').find(|it| it.starts_with("log-buckets/")).expect(&refusal);

    fleet.minio.delete(&format!("cluster/{named}")).await;
    fleet.nodes[0].restart();
    fleet.nodes[0].ready().await;
    // Its first success must cover the dead node's shards.
    let accept = async || Some(fleet.run(&["accept-loss", "--yes"]).await).filter(|it| it.status.success());
    eventually("the loss is accepted", accept).await;
    assert_eq!(app.get_when_served("/alice").await.json(), json!([]));
    assert_eq!(app.post("/alice", "new").await.ok().json(), json!(["new"]));
}
