//! Outages, as the operator sees them.

use std::time::Duration;

use leasehold_testbed::{
    Cut, Fleet, Launch, Minio, Script, Treatment, client, eventually, fails, printed, succeeds,
};
use tokio::{net::TcpStream, time::timeout};

use super::{ROOMS, chat, console::browse};

#[tokio::test]
async fn a_leader_that_cannot_save_its_log_shows_as_an_outage() {
    let fleet = Fleet::start(1, 1).await;
    fleet.deploy(chat()).await.post("/", "lobby").await.ok();
    let leader = fleet.coordinators[0].ip;
    fleet
        .store
        .treat(move |request| if request.sender == leader { Treatment::Reset } else { Treatment::Pass });
    eventually("the node's metrics show it", async || {
        (fleet.metric(&fleet.nodes[0], "leasehold_lease_unrenewed_seconds").await > 5.0).then_some(())
    })
    .await;
    for command in ["status", "doctor"] {
        eventually("the command fails with the reason", async || {
            let output = fleet.run(&[command]).await;
            (!output.status.success() && printed(&output).contains("has not been renewed")).then_some(())
        })
        .await;
    }
    fleet.store.heal();
    eventually("all is well again", async || fleet.run(&["status"]).await.status.success().then_some(()))
        .await;
}

#[tokio::test]
async fn shards_that_no_node_may_own_show_as_an_outage() {
    let within = Launch { arguments: vec!["--jurisdiction=eu".into()], ..Launch::default() };
    let fleet = Fleet::empty(Minio::start().await).started(1, vec![Launch::default(), within]).await;
    let code = ROOMS.replace("env.ROOMS", "env.ROOMS.jurisdiction('eu')");
    fleet.deploy(Script::new("chat", &code).object("ROOMS", "Room")).await.post("/", "lobby").await.ok();
    fleet.nodes[1].process.terminate().await;
    eventually("the leader's metrics show it", async || {
        (fleet.metric(&fleet.coordinators[0], "leasehold_coordinator_unserved_shards").await == 256.0)
            .then_some(())
    })
    .await;
    for command in ["status", "doctor"] {
        fails(fleet.run(&[command]).await, "256 shards have no");
    }
}

#[tokio::test]
async fn nodes_that_cannot_reach_each_other_show_as_an_outage() {
    let fleet = Fleet::start(1, 5).await;
    fleet.deploy(chat()).await.post("/", "lobby").await.ok();
    let nodes = Vec::from_iter(fleet.nodes.iter().map(|node| node.ip));
    (0..4).for_each(|index| fleet.network.cut(nodes[index], Cut::Both, &nodes[index + 1..]));
    eventually("status fails with the reason", async || {
        let output = fleet.run(&["status"]).await;
        let has_reason = ["can't reach the objects on", "nodes are unreachable"];
        (!output.status.success() && has_reason.iter().any(|it| printed(&output).contains(it))).then_some(())
    })
    .await;
}

#[tokio::test]
async fn a_node_that_was_renamed_for_a_namesake_is_listed_once() {
    let twin = Launch { name: Some("twin"), ..Launch::default() };
    let mut fleet = Fleet::start_with(1, vec![twin.clone()]).await;
    fleet.add_node(twin).await.ready().await;
    let status = async || printed(&fleet.run(&["status"]).await);
    eventually("the later is renamed", async || status().await.contains("twin@").then_some(())).await;
    fleet.nodes[0].destroy();
    let is_alone = async || {
        let text = printed(&fleet.run(&["status"]).await);
        (text.contains("twin@") && !text.contains("\ntwin ")).then_some(text)
    };
    let text = eventually("the first has left the map", is_alone).await;
    assert!(!text.contains("Not joined"), "{text}");
}

#[tokio::test]
async fn objects_in_a_former_log_bucket_that_is_down_show_as_an_outage() {
    let mut fleet = Fleet::empty(Minio::start().await);
    let former = Launch::default().env("LEASEHOLD_LOG_BUCKET", fleet.minio.add_bucket("former"));
    fleet = fleet.started(1, vec![former]).await;
    fleet.deploy(chat()).await.post("/", "lobby").await.ok();
    fleet.nodes[0].process.terminate().await;
    fleet.store.treat(
        |request| {
            if request.path.starts_with("/former/") { Treatment::Reset } else { Treatment::Pass }
        },
    );
    fleet.add_node(Launch::default()).await.ready().await;
    eventually("status fails with the reason", async || {
        assert!(!fleet.app("chat").post("/", "lobby").await.status.is_success());
        let output = fleet.run(&["status"]).await;
        (!output.status.success() && printed(&output).contains("to read an object's state")).then_some(())
    })
    .await;

    let hiding = "export class Room {}
        export default { fetch: (request, env) => env.ROOMS.getByName('lobby').fetch(request).catch(() => new Response()) };";
    let app = fleet.deploy(Script::new("chat", hiding).object("ROOMS", "Room")).await;
    let ask = async {
        loop {
            app.get("/").await.ok();
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::select! {
        () = browse("unreadable.js", &fleet, &fleet.nodes[1], serde_json::json!({}), async |_| {}) => {}
        () = ask => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn changes_that_wait_for_a_lost_coordinator_and_node_show_as_an_outage_until_the_advice_is_taken() {
    let mut fleet = Fleet::start(1, 2).await;
    fleet.deploy(chat()).await.post("/", "lobby").await.ok();
    let account = fleet.account().await;
    let dead = fleet.status().await["leader"].as_str().unwrap().to_owned();
    fleet.coordinators[0].kill();
    fleet.nodes[0].destroy();
    fleet.add_coordinator(Launch::default()).await.ready().await;

    let reason = "nodes (node0) may be cut off and still serving";
    eventually("status fails with the reason", async || {
        let output = fleet.run(&["status"]).await;
        (!output.status.success() && printed(&output).contains(reason)).then_some(())
    })
    .await;
    let refusal = account.upload(&client(), &chat().var("ROUND", "late")).await.unwrap_err();
    assert!(format!("{refusal:#}").contains("the change is saved"), "{refusal:#}");
    fails(fleet.run(&["doctor"]).await, reason);
    fails(fleet.run(&["doctor"]).await, "leasehold declare-dead");

    fails(fleet.run(&["declare-dead", "127.0.0.1:1"]).await, &format!("but for {dead}"));
    succeeds(fleet.run(&["declare-dead", &dead]).await, "no longer wait");
    eventually("all is well again", async || fleet.run(&["status"]).await.status.success().then_some(()))
        .await;
    fleet.deploy(chat().var("ROUND", "last")).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_has_not_joined_says_that_it_is_not_ready() {
    let mut fleet = Fleet::start(1, 1).await;
    for member in fleet.coordinators.iter().chain(&fleet.nodes) {
        member.process.kill();
        member.process.ended().await;
    }
    fleet.nodes[0].restart();
    let admin = fleet.nodes[0].admin;
    eventually("it listens", async || TcpStream::connect(admin).await.ok()).await;
    let answer = timeout(Duration::from_secs(5), client().get(format!("http://{admin}/ready")).send());
    assert_eq!(answer.await.expect("/ready gave no answer").unwrap().status(), 503);
    let says_why =
        async || printed(&fleet.run(&["status"]).await).contains("waiting for a coordinator").then_some(());
    eventually("status says why", says_why).await;
}
