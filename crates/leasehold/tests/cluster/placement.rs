//! Placement heeds jurisdictions, and the load, sockets and memory that nodes report.

use std::time::Duration;

use futures::future::join_all;
use leasehold_testbed::{Fleet, Launch, Script, eventually, exchange, printed, succeeds};
use serde_json::{Value, json};

use crate::calls::rooms;

fn tallies() -> Script {
    Script::new("tallies", include_str!("placement.js")).object("TALLIES", "Tally")
}

/// What `leasehold object` says of a tally.
async fn locate(fleet: &Fleet, name: &str, options: &[&str]) -> Value {
    let command = [&["object", "--namespace=Tally", "--json", "--name", name], options].concat();
    let settled = eventually("its shard has an owner", async || {
        Some(fleet.run(&command).await).filter(|output| !printed(output).contains("its shard, "))
    });
    serde_json::from_str(&succeeds(settled.await, "")).unwrap()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_in_a_jurisdiction_lives_only_on_its_nodes_and_waits_for_one() {
    let inside = |jurisdiction| Launch::default().env("LEASEHOLD_JURISDICTION", jurisdiction);
    let launches = vec![Launch::default(), inside("us"), inside("eu"), inside("eu")];
    let mut fleet = Fleet::start_with(1, launches).await;
    let app = fleet.deploy(tallies()).await;
    let names = Vec::from_iter((0..8).map(|number| number.to_string()));
    let assert_kept_on = async |fleet: &Fleet, nodes: &[&str]| {
        for name in &names {
            assert_eq!(app.get_when_served(&format!("/{name}?in=eu")).await.json(), 3);
            let found = locate(fleet, name, &["--jurisdiction=eu"]).await;
            assert!(nodes.iter().any(|node| found["node"] == *node), "{found}");
        }
    };
    for name in &names {
        app.get_when_served(&format!("/{name}?in=eu&count=3")).await;
        app.get_when_served(&format!("/{name}?count=1")).await;
    }
    assert_kept_on(&fleet, &["node2", "node3"]).await;

    fleet.nodes[2].destroy();
    assert_kept_on(&fleet, &["node3"]).await;

    fleet.nodes[3].destroy();
    // Their namesakes outside it fail over as usual.
    for name in &names {
        assert_eq!(app.get_when_served(&format!("/{name}")).await.json(), 1);
    }
    for refusal in join_all(names.iter().map(async |name| app.get(&format!("/{name}?in=eu")).await)).await {
        assert_eq!(refusal.json(), json!({"retryable": true}));
    }

    fleet.add_node(inside("eu")).await.ready().await;
    assert_kept_on(&fleet, &["node4"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_hot_object_stays_and_its_neighbours_move_away_with_their_data() {
    let fleet = Fleet::start(1, 2).await;
    let app = fleet.deploy(tallies()).await;
    app.get_when_served("/hot").await;
    let hot = locate(&fleet, "hot", &[]).await;
    let (mut neighbours, mut shards) = (Vec::new(), vec![hot["shard"].clone()]);
    for name in (0..).map(|number| number.to_string()) {
        let found = locate(&fleet, &name, &[]).await;
        if found["node"] == hot["node"] && !shards.contains(&found["shard"]) {
            app.get_when_served(&format!("/{name}?count=3")).await;
            shards.push(found["shard"].clone());
            neighbours.push(name);
        }
        if neighbours.len() == 6 {
            break;
        }
    }

    // Each call is many commits, so even a few calls a second make the object hot.
    let heat = async {
        for count in (1..).map(|call| call * 500) {
            app.get_when_served(&format!("/hot?count={count}")).await;
        }
    };
    // The other node is filled up to the level and no further, which may leave one shard over.
    let parted = eventually("its neighbours have gone", async || {
        let found = join_all(neighbours.iter().map(|name| locate(&fleet, name, &[]))).await;
        (found.iter().filter(|found| found["node"] == hot["node"]).count() <= 1).then_some(())
    });
    tokio::select! {
        () = heat => unreachable!(),
        () = parted => {}
    }
    let now = locate(&fleet, "hot", &[]).await;
    assert_eq!((&now["node"], &now["epoch"]), (&hot["node"], &hot["epoch"]));
    for name in neighbours {
        assert_eq!(app.get_when_served(&format!("/{name}")).await.json(), 3);
    }
}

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
