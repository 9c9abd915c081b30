//! Placement heeds jurisdictions, and the CPU and memory that nodes report.

mod sales;

use std::{
    collections::BTreeSet,
    sync::{Arc, Mutex},
    time::Duration,
};

use futures::future::join_all;
use leasehold_testbed::{
    Fleet, Launch, Minio, Script, Treatment, cores, eventually, exchange, expected_failure, printed,
    reqwest::Method, succeeds,
};
use serde_json::{Value, json};

use crate::{calls::rooms, ingress::forwarding::delays::Thief};

fn tallies() -> Script {
    Script::new("tallies", include_str!("placement.js")).object("TALLIES", "Tally")
}

/// As a cluster runs by default.
async fn with_whole_groups(nodes: Vec<Launch>) -> Fleet {
    Fleet::empty(Minio::start().await).with_group_width(1).started(1, nodes).await
}

async fn shards(fleet: &Fleet) -> Vec<u64> {
    let mut shards =
        join_all(fleet.nodes.iter().map(async |node| fleet.shards_of(node).await.unwrap_or(0))).await;
    shards.sort();
    shards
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

    // The jurisdiction's last node is left with its group alone, since nobody else may read its log.
    let is_clear = async || (fleet.shards_of(&fleet.nodes[3]).await? == 256).then_some(());
    eventually("other objects have left it", is_clear).await;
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
async fn a_call_to_a_jurisdiction_that_has_never_had_a_node_is_no_outage() {
    let mut fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(tallies()).await;
    app.get_when_served("/a?count=1").await;
    assert_eq!(app.get("/a?in=eu").await.json(), json!({"retryable": true}));
    succeeds(fleet.run(&["status"]).await, ", 0 with no owner");

    fleet.add_node(Launch::default().env("LEASEHOLD_JURISDICTION", "eu")).await.ready().await;
    assert_eq!(app.get_when_served("/a?in=eu&count=3").await.json(), 3);
}

#[tokio::test(flavor = "multi_thread")]
async fn the_logs_of_a_jurisdiction_that_loses_all_its_nodes_wait_unread() {
    let inside = || Launch::default().env("LEASEHOLD_JURISDICTION", "eu");
    let mut fleet = Fleet::start_with(1, vec![Launch::default(), inside(), inside()]).await;
    let outsiders = [fleet.coordinators[0].ip, fleet.nodes[0].ip];
    // The logs that were written inside, and those that were read outside.
    let logs = Arc::new(Mutex::new([BTreeSet::new(), BTreeSet::new()]));
    let seen = logs.clone();
    fleet.store.treat(move |request| {
        let is_outside = outsiders.contains(&request.sender);
        let log = request.path.split_once("/cluster/logs/").and_then(|(_, key)| key.split_once('/'));
        if let Some((log, _)) = log.filter(|_| is_outside == (request.method == Method::GET)) {
            seen.lock().unwrap()[usize::from(is_outside)].insert(log.to_owned());
        }
        Treatment::Pass
    });
    let app = fleet.deploy(tallies()).await.via(0);
    let paths = Vec::from_iter((0..16).flat_map(|name| [format!("/{name}?in=eu"), format!("/{name}?")]));
    for path in &paths {
        app.get_when_served(&format!("{path}&count=3")).await;
    }

    fleet.nodes[1..].iter().for_each(|node| node.destroy());
    eventually("both logs wait", async || {
        let log = std::fs::read_to_string(&fleet.coordinators[0].log).unwrap();
        (log.matches("waits for a node in its jurisdiction").count() >= 2).then_some(())
    })
    .await;
    fleet.add_node(inside()).await.ready().await;
    for path in &paths {
        assert_eq!(app.get_when_served(path).await.json(), 3);
    }
    let [written, read] = &*logs.lock().unwrap();
    assert!(written.len() >= 2 && written.is_disjoint(read), "{written:?} {read:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn ordinary_objects_fail_over_when_a_jurisdiction_loses_all_its_nodes() {
    let mut fleet = Fleet::start_with(1, vec![Launch::default().env("LEASEHOLD_JURISDICTION", "eu")]).await;
    let app = fleet.deploy(tallies()).await;
    for path in ["/a?in=eu&count=3", "/a?count=1"] {
        app.get_when_served(path).await;
    }
    fleet.nodes[0].destroy();
    fleet.add_node(Launch::default()).await.ready().await;
    expected_failure("is still away", async {
        let app = fleet.app("tallies");
        let answer = tokio::time::timeout(Duration::from_secs(15), app.get_when_served("/a")).await;
        assert_eq!(answer.expect("an object with no jurisdiction is still away").json(), 1);
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_tenant_is_whole_until_it_outgrows_its_node_and_then_spreads_with_its_data() {
    let cores = cores();
    let fleet =
        with_whole_groups(cores.iter().rev().take(2).map(|core| Launch::on_cores(&[*core])).collect()).await;
    let app = fleet.deploy(tallies()).await;
    for name in 0..24 {
        app.get_when_served(&format!("/quiet{name}?count=3")).await;
    }
    assert_eq!(shards(&fleet).await, [0, 256]);

    let heat = async |name| {
        for count in 1.. {
            assert_eq!(
                app.get_when_served(&format!("/busy{name}?count={count}&spin=2000000")).await.json(),
                count
            );
        }
    };
    let is_split = eventually("both nodes have shards", async || (shards(&fleet).await[0] > 0).then_some(()));
    tokio::select! {
        _ = join_all((0..40).map(heat)) => unreachable!(),
        () = is_split => {}
    }
    for name in 0..24 {
        assert_eq!(app.get_when_served(&format!("/quiet{name}")).await.json(), 3);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn objects_leave_a_slow_machine_that_looks_idle_and_keep_their_data() {
    let launches = cores().into_iter().rev().take(3).map(|core| Launch::on_cores(&[core]));
    let fleet = with_whole_groups(launches.collect()).await;
    let app = fleet.deploy(tallies()).await;
    app.get_when_served("/quiet?count=3").await;
    let name = locate(&fleet, "quiet", &[]).await["node"].clone();
    let owner = &fleet.nodes[(0..3).find(|index| name == format!("node{index}")).unwrap()];

    let _thief = Thief::of(owner);
    let count = async {
        for count in 1.. {
            assert_eq!(app.get_when_served(&format!("/busy?count={count}")).await.json(), count);
        }
    };
    let has_left = eventually("it owns nothing", async || (fleet.shards_of(owner).await? == 0).then_some(()));
    tokio::select! {
        () = count => unreachable!(),
        () = has_left => {}
    }
    assert_eq!(app.get_when_served("/quiet").await.json(), 3);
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
    let mut fleet = with_whole_groups(vec![small]).await;
    fleet.account().await;
    fleet.replenish(1, 2).await;
    let mut apps = Vec::new();
    for number in 0..20 {
        apps.push(fleet.deploy(rooms(&format!("rooms{number}"))).await.via(1));
    }
    assert_eq!(fleet.shards_of(&fleet.nodes[0]).await, Some(256));
    eventually("the small node owns nothing", async || {
        for app in &apps {
            join_all((0..4).map(async |room| app.get_when_served(&format!("/{room}/about")).await)).await;
        }
        (fleet.shards_of(&fleet.nodes[0]).await? == 0).then_some(())
    })
    .await;
    let log = std::fs::read_to_string(&fleet.coordinators[0].log).unwrap();
    assert!(log.contains(r#"short of memory name="node0""#));
}
