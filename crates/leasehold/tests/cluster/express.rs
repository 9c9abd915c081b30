//! A cluster on an S3 Express directory bucket, which `express.js` stands in for.

use std::process::Command;

use leasehold_testbed::{
    Child, Fleet, Launch, Minio, Script, client, eventually, free_address, succeeds, tools,
};
use serde_json::{Value, json};

const BUCKET: &str = "shop--use1-az4--x-s3";

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_renews_its_sessions_and_fails_over_on_unsorted_listings() {
    let (mut fleet, address) = (Fleet::empty(Minio::start().await).with_group_width(256), free_address());
    let mut command = Command::new("node");
    command.arg(tools::repository("crates/leasehold/tests/cluster/express.js"));
    command.args([&address.to_string(), BUCKET, Minio::ACCESS_KEY, Minio::SECRET_KEY]);
    let _store = Child::spawn(&mut command, &fleet.scratch.join("express.log"));
    let ask = async |path: &str| {
        let report: Value =
            client().get(format!("http://{address}/{path}")).send().await.ok()?.json().await.ok()?;
        assert_eq!(report["breaches"], json!([]));
        Some(report)
    };
    eventually("the store listens", async || ask("report").await).await;

    let url = format!("s3://{BUCKET}/cluster?endpoint=http://{address}");
    let launch = Launch::direct().env("LEASEHOLD_BUCKET", &url);
    fleet.add_coordinator(launch.clone()).await;
    for _ in 0..2 {
        fleet.add_node(launch.clone()).await;
    }
    fleet.ready().await;
    let app =
        fleet.deploy(Script::new("tallies", include_str!("placement.js")).object("TALLIES", "Tally")).await;
    let count = std::cell::Cell::new(0);
    let write_until = async |what: &str, holds: fn(&Value) -> bool| {
        eventually(what, async || {
            count.set(count.get() + 1);
            for name in 0..8 {
                assert_eq!(
                    app.get_when_served(&format!("/{name}?count={}", count.get())).await.json(),
                    count.get()
                );
            }
            ask("report").await.filter(holds)
        })
        .await
    };
    ask("outage?on").await;
    write_until("puts go on while no session can be made", |it| it["putsSinceRefusal"].as_u64() > Some(8))
        .await;
    ask("outage").await;
    write_until("the first sessions have ended", |it| it["firstSessionsEnded"] == true).await;
    write_until("old files are deleted", |it| it["deleted"].as_u64() > Some(20)).await;

    fleet.nodes.iter().for_each(|node| node.destroy());
    fleet.coordinators[0].destroy();
    fleet.add_coordinator(launch.clone()).await;
    fleet.add_node(launch).await.ready().await;
    for name in 0..8 {
        assert_eq!(fleet.app("tallies").get_when_served(&format!("/{name}")).await.json(), count.get());
    }
    succeeds(
        crate::data::backups::offline(&fleet.minio, &["verify", "--bucket", &url]).await,
        "Sound: 8 objects",
    );
    assert_ne!(ask("report").await.unwrap()["laterPages"], 0);
}
