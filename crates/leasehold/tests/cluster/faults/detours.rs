//! Requests that enter at, or are forwarded to, a node that can't reach every owner.

use futures::future::join_all;
use leasehold_testbed::{App, Cut, Fleet, client, eventually};

use crate::calls::rooms;

/// The replies that are not successes, of a call to each of enough objects to have some on every node.
async fn failures(app: &App) -> Vec<String> {
    let replies = join_all((0..40).map(async |room| app.get(&format!("/{room}/about")).await)).await;
    replies.iter().filter(|reply| !reply.status.is_success()).map(|reply| reply.text()).collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_that_is_cut_from_one_peer_serves_its_objects_through_a_third() {
    let fleet = Fleet::start(1, 3).await;
    let app = fleet.deploy(rooms("rooms")).await;
    let pair = [app.via(0), app.via(1)];
    let all_are_served =
        async |app| eventually("all are served", async || failures(app).await.is_empty().then_some(())).await;
    join_all(pair.iter().map(all_are_served)).await;

    fleet.network.cut(fleet.nodes[0].ip, Cut::Both, &[fleet.nodes[1].ip]);
    let has_lost = async |node: usize| {
        let ready = client().get(format!("http://{}/ready", fleet.nodes[node].admin)).send().await.unwrap();
        !ready.status().is_success() && fleet.shards_of(&fleet.nodes[node]).await.unwrap_or(0) == 0
    };
    eventually("one has lost the cut", async || (has_lost(0).await || has_lost(1).await).then_some(())).await;
    for app in &pair {
        assert_eq!(failures(app).await, [""; 0]);
    }
}
