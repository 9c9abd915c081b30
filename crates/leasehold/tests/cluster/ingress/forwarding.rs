//! A request that needs no objects does not share their node's fate.

pub mod delays;

use leasehold_testbed::{Fleet, Launch, Minio, Script};
use serde_json::json;

#[tokio::test(flavor = "multi_thread")]
async fn a_new_path_is_not_sent_to_an_owner_that_has_just_fallen_silent() {
    let fleet = Fleet::empty(Minio::start().await).with_group_width(1);
    let fleet = fleet.started(1, vec![Launch::default(); 2]).await;
    let script = Script::new("callers", include_str!("../objects/callers.js")).var("VERSION", 1);
    let app =
        fleet.deploy(script.set("compatibility_date", json!("2026-12-01")).object("THINGS", "Thing")).await;
    let owner = usize::from(fleet.shards_of(&fleet.nodes[0]).await == Some(0));
    for node in [owner, owner, owner, 1 - owner] {
        app.via(node).get_when_served("/add/a").await;
    }
    let app = app.via(1 - owner);
    app.get("/add/a").await.ok();
    fleet.nodes[owner].process.pause();
    app.get("/health").await.ok();
}
