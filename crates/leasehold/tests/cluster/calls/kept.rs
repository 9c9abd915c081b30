//! Plain calls, whose events the owner keeps open or ends by itself.

use leasehold_testbed::{Cluster, Fleet, Launch, Script, eventually};
use serde_json::json;

fn script() -> Script {
    let mut script = Script::new("kept", include_str!("kept.js")).object("ROOMS", "Room");
    script.metadata["compatibility_flags"] = json!(["enable_request_signal"]);
    script
}

#[tokio::test]
async fn repeated_calls_share_a_session_that_a_deploy_ends() {
    let fleet = Fleet::start_with(1, vec![Launch::default()]).await;
    let app = fleet.deploy(script()).await;
    let first = app.get_when_served("/a/about").await.json();
    eventually("calls use a kept session", async || {
        for _ in 0..10 {
            assert_eq!(app.get("/a/about").await.ok().json(), first);
        }
        (fleet.metric(&fleet.nodes[0], "leasehold_calls_in_kept_sessions_total").await >= 5.0).then_some(())
    })
    .await;
    fleet.deploy(script().var("CHANGED", 1)).await;
    assert_ne!(app.get("/a/about").await.ok().json()["life"], first["life"]);
}

#[tokio::test]
async fn an_object_is_not_told_that_the_taker_of_its_whole_response_has_left() {
    let cluster = Cluster::start(2).await;
    let app = cluster.deploy(script()).await;
    for number in 0..40 {
        let (path, body) = [("/a/text", "short"), ("/a/empty", "")][number / 2 % 2];
        assert_eq!(app.via(number % 2).get(path).await.ok().text(), body);
    }
    assert_eq!(app.get("/a/about").await.ok().json()["departures"], 0);
}
