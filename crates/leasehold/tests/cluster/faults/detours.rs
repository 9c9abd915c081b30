//! Requests that enter at, or are forwarded to, a node that can't reach every owner.

use futures::future::join_all;
use leasehold_testbed::{App, Cut, Fleet, Launch, client, eventually, expected_failure, reqwest::Method};

use crate::calls::rooms;

/// The replies that are not successes, of a call to each of enough objects to have some on every node.
async fn failures(app: &App) -> Vec<String> {
    let replies = join_all((0..40).map(async |room| app.get(&format!("/{room}/about")).await)).await;
    replies.iter().filter(|reply| !reply.status.is_success()).map(|reply| reply.text()).collect()
}

/// Three nodes that all have objects and run the function.
async fn three_nodes() -> (Fleet, App) {
    let fleet = Fleet::start(1, 3).await;
    let app = fleet.deploy(rooms("rooms")).await;
    for node in 0..3 {
        let are_served = async || failures(&app.via(node)).await.is_empty().then_some(());
        eventually("all are served", are_served).await;
    }
    (fleet, app)
}

/// Cuts the first two nodes from each other, and gives the one that is drained for it.
async fn cut_a_pair(fleet: &Fleet) -> usize {
    let promised = tokio::time::Instant::now() + std::time::Duration::from_secs(8);
    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &[fleet.nodes[1].ip]);
    let has_lost = async |node: usize| {
        let ready = client().get(format!("http://{}/ready", fleet.nodes[node].admin)).send().await.unwrap();
        let is_empty = fleet.shards_of(&fleet.nodes[node]).await.unwrap_or(0) == 0;
        (!ready.status().is_success() && is_empty).then_some(node)
    };
    let loser = eventually("one has lost the cut", async || has_lost(0).await.or(has_lost(1).await)).await;
    // Until a node has heard of the move, it still sends calls into the cut.
    let version = fleet.status().await["version"].as_u64().unwrap();
    let have_heard = async || {
        let status = fleet.status().await;
        status["nodes"].as_array()?.iter().all(|node| node["applied"].as_u64() >= Some(version)).then_some(())
    };
    _ = tokio::time::timeout_at(promised, eventually("every node has heard of the move", have_heard)).await;
    loser
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_cut_from_one_peer_serves_its_objects_through_a_third() {
    let (fleet, app) = three_nodes().await;
    cut_a_pair(&fleet).await;
    for node in [0, 1] {
        assert_eq!(failures(&app.via(node)).await, [""; 0]);
    }
}

/// A request for a WebSocket is never forwarded.
#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_cut_from_one_peer_opens_sockets_to_its_objects() {
    let (fleet, app) = three_nodes().await;
    let app = app.via(cut_a_pair(&fleet).await);
    let open = async |room| {
        let mut request = app.request(Method::GET, &format!("/{room}/socket"));
        request = request.header("connection", "upgrade").header("upgrade", "websocket");
        request =
            request.header("sec-websocket-version", 13).header("sec-websocket-key", "A".repeat(22) + "==");
        request.send().await.unwrap().status().as_u16()
    };
    let statuses = join_all((0..40).map(open)).await;
    assert!(statuses.iter().all(|status| [101, 500].contains(status)), "{statuses:?}");
    expected_failure("were refused", async { assert!(!statuses.contains(&500), "some were refused") }).await;
}

/// It takes requests until the leader has drained it, and their calls to other nodes then have no way there.
#[tokio::test(flavor = "multi_thread")]
async fn a_request_is_not_forwarded_to_a_node_that_has_just_been_cut_from_the_owners() {
    let (mut fleet, _) = three_nodes().await;
    fleet.add_node(Launch { arguments: vec!["--region=edge".into()], ..Launch::default() }).await;
    fleet.ready().await;
    let edge = fleet.app("rooms").via(3);
    eventually("all are served", async || failures(&edge).await.is_empty().then_some(())).await;
    // Just after a burst the function has several homes, and each request draws one.
    tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    let sent_to = |node: usize| fleet.network.bytes_between(fleet.nodes[3].ip, fleet.nodes[node].ip);
    let before = [0, 1, 2].map(sent_to);
    edge.post("/0/about", vec![0; 100_000]).await.ok();
    let home = (0..3).max_by_key(|node| sent_to(*node) - before[*node]).unwrap();

    let owners = Vec::from_iter(fleet.nodes[..3].iter().map(|node| node.ip));
    fleet.network.cut(owners[home], Cut::Dialing, &owners);
    let failures = failures(&edge).await;
    assert!(
        failures.iter().all(|it| it.contains(r#""retryable":true"#) || it.contains("was lost")),
        "{failures:?}"
    );
    expected_failure("calls failed", async { assert!(failures.is_empty(), "calls failed") }).await;
}
