//! Placement heeds what nodes report beside their calls.

use std::time::Duration;

use futures::future::join_all;
use leasehold_testbed::{Fleet, Launch, eventually, exchange};

use crate::calls::rooms;

#[tokio::test(flavor = "multi_thread")]
async fn a_new_node_takes_its_share_and_cuts_no_crowded_room() {
    let mut fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(rooms("rooms")).await;
    let paths = Vec::from_iter((0..12 * 40).map(|number| format!("/{}/socket", number % 12)));
    let mut sockets = Vec::new();
    for paths in paths.chunks(24) {
        sockets.extend(join_all(paths.iter().map(|path| app.websocket(path))).await);
    }
    // Nodes report every two seconds.
    tokio::time::sleep(Duration::from_secs(3)).await;
    fleet.replenish(1, 2).await;
    eventually("the new node has its share", async || {
        (fleet.shards_of(&fleet.nodes[1]).await? > 120).then_some(())
    })
    .await;
    for (number, socket) in sockets.iter_mut().enumerate() {
        assert_eq!(exchange(socket).await.expect("it was cut")["name"], (number % 12).to_string());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_node_whose_functions_outgrow_its_memory_is_relieved() {
    let small = Launch::default().env("LEASEHOLD_MEMORY_BUDGET_MB", 200);
    let fleet = Fleet::start_with(1, vec![small, Launch::default()]).await;
    let mut apps = Vec::new();
    for number in 0..20 {
        apps.push(fleet.deploy(rooms(&format!("rooms{number}"))).await.via(1));
    }
    assert_eq!(fleet.shards_of(&fleet.nodes[0]).await, Some(128));
    eventually("the small node owns less", async || {
        for app in &apps {
            join_all((0..4).map(async |room| app.get_when_served(&format!("/{room}/about")).await)).await;
        }
        (fleet.shards_of(&fleet.nodes[0]).await? < 128).then_some(())
    })
    .await;
    let log = std::fs::read_to_string(&fleet.coordinators[0].log).unwrap();
    assert!(log.contains(r#"short of memory name="node0""#));
}
