//! Where requests may run together with their objects, one shares another node's fate only if it needs that node's objects.

use leasehold_testbed::{App, Fleet, Launch, Minio, Script, eventually};
use serde_json::json;

/// Two nodes: the owner of the function's objects, and another that has sent it requests for them.
async fn start(together_percent: u8) -> (Fleet, usize, App) {
    let fleet = Fleet::empty(Minio::start().await).with_group_width(1);
    let fleet = fleet
        .started(1, vec![Launch::default().env("LEASEHOLD_TOGETHER_PERCENT", together_percent); 2])
        .await;
    let script = Script::new("together", include_str!("../objects/together.js")).var("VERSION", 1);
    let app =
        fleet.deploy(script.set("compatibility_date", json!("2026-12-01")).object("THINGS", "Thing")).await;
    let owner = usize::from(fleet.shards_of(&fleet.nodes[0]).await == Some(0));
    for node in [owner, owner, owner, 1 - owner] {
        app.via(node).get_when_served("/add/a").await;
    }
    (fleet, owner, app.via(1 - owner))
}

#[tokio::test(flavor = "multi_thread")]
async fn a_new_path_is_not_sent_to_an_owner_that_has_just_fallen_silent() {
    for together_percent in [0, 100] {
        let (fleet, owner, app) = start(together_percent).await;
        app.get("/add/a").await.ok();
        fleet.nodes[owner].process.pause();
        app.get("/health").await.ok();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_path_that_the_owner_knows_to_be_stateless_runs_where_it_came_in() {
    let (fleet, owner, app) = start(100).await;
    app.via(owner).get("/health").await.ok();
    let forwarded =
        async || fleet.metric(&fleet.nodes[1 - owner], "leasehold_requests_forwarded_total").await;
    let before = forwarded().await;
    app.get("/health").await.ok();
    assert_eq!(forwarded().await, before);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_for_a_lost_nodes_object_waits_for_the_heir_with_no_process() {
    let (fleet, owner, app) = start(100).await;
    let (leader, other) = (fleet.leader().await.process, &fleet.nodes[1 - owner]);
    let processes = async || fleet.metric(other, "leasehold_runtime_start_seconds_count").await;
    let before = processes().await;
    leader.pause();
    fleet.nodes[owner].process.kill();
    fleet.nodes[owner].process.ended().await;
    let fail_over = async {
        let is_held =
            async || (fleet.metric(other, "leasehold_requests_held_total").await > 0.0).then_some(());
        eventually("the request is held", is_held).await;
        assert_eq!(processes().await, before);
        leader.resume();
    };
    assert_eq!(tokio::join!(app.get_when_served("/add/a"), fail_over).0.json(), 5);
}
