//! Memory that does no work is taken back, and a node that has none says so.

use leasehold_testbed::{WebSocket, client, expected_failure};

use super::*;

fn small(budget_mb: u64) -> Launch {
    Launch::default().env("LEASEHOLD_MEMORY_BUDGET_MB", budget_mb)
}

fn hello(name: &str) -> Script {
    Script::new(name, "export default { fetch: () => Response.json('hello') }")
}

#[tokio::test]
async fn objects_that_sleep_until_an_alarm_keep_nobody_out() {
    const FUNCTIONS: usize = 16;
    let fleet = Fleet::start_with(1, vec![small(100)]).await;
    let mut apps = Vec::new();
    for number in 0..FUNCTIONS {
        apps.push(fleet.deploy(carts(&format!("carts-{number}"))).await);
    }
    let due = SystemTime::now() + Duration::from_secs(25);
    for app in &apps {
        call(app, format!("/arm/0/1/{}", due.duration_since(SystemTime::UNIX_EPOCH).unwrap().as_millis()))
            .await;
    }
    sleep(due.duration_since(SystemTime::now()).unwrap_or_default()).await;
    for app in &apps {
        let has_run = async || (app.get_when_served("/count/-1/1").await.json() != json!([0])).then_some(());
        eventually("the alarm has run", has_run).await;
    }
}

#[tokio::test]
async fn an_object_that_works_with_no_call_keeps_its_process() {
    let fleet = Fleet::start_with(1, vec![small(100)]).await;
    let working = fleet.deploy(carts("working")).await;
    call(&working, "/tick/0/1").await;
    for number in 0..16 {
        call(&fleet.deploy(carts(&format!("carts-{number}"))).await, "/add/0/1").await;
    }
    assert_eq!(call(&working, "/isTicking/0/1").await, json!([true]));
}

#[tokio::test]
async fn a_silent_socket_does_not_keep_a_crowds_memory() {
    let fleet = Fleet::start_with(1, vec![small(200)]).await;
    let app = fleet.deploy(carts("carts")).await;
    let mut socket = app.websocket("/room").await;
    assert_eq!(exchange(&mut socket).await, Some(json!(1)));
    for first in (0..200).step_by(2) {
        call(&app, format!("/add/{first}/2")).await;
    }
    let crowds_bytes = fleet.metric(&fleet.nodes[0], "leasehold_runtime_memory_bytes").await;
    assert!(crowds_bytes > 50e6, "{crowds_bytes}");
    // These fit only without the crowd's memory, and none of them can give way.
    let mut held = Vec::new();
    for number in 0..15 {
        let other = fleet.deploy(carts(&format!("other-{number}"))).await;
        other.get_when_served("/owed").await;
        held.push(other.websocket("/hold").await);
    }
    assert_eq!(exchange(&mut socket).await, Some(json!(2)));
}

#[tokio::test]
async fn an_heir_warms_processes_only_in_memory_that_is_free() {
    let fleet = Fleet::start_with(1, vec![small(100); 2]).await;
    for number in 0..24 {
        fleet.deploy(carts(&format!("carts-{number}"))).await;
    }
    let owner = usize::from(fleet.shards_of(&fleet.nodes[1]).await > fleet.shards_of(&fleet.nodes[0]).await);
    fleet.nodes[owner].terminate().await;
    let heir = &fleet.nodes[1 - owner];
    for _ in 0..30 {
        let processes = fleet.metric(heir, "leasehold_object_processes").await;
        assert!(processes <= 9.0, "{processes} processes were warmed");
        sleep(Duration::from_millis(100)).await;
    }
}

/// Opens a socket to one new tenant after another, until a node can start no more.
async fn fill(fleet: &Fleet, node: usize) -> Vec<(App, WebSocket)> {
    let mut held = Vec::new();
    loop {
        let tenant = format!("tenant-{node}-{}", held.len());
        let account = fleet.operator().tenant(&client(), &tenant, None).await.unwrap();
        account.upload(&client(), &carts("held")).await.unwrap();
        let app = App::new(&format!("held.{tenant}.localhost"), fleet.addresses()).via(node);
        match app.try_websocket("/hold").await {
            Ok(socket) => held.push((app, socket)),
            Err(_) => return held,
        }
    }
}

#[tokio::test]
async fn a_node_with_no_memory_tells_its_peers_and_its_load_balancer() {
    let fleet = Fleet::steady(1, vec![small(100); 2]).await;
    let held = fill(&fleet, 0).await;
    // Each function has its home on one node or the other.
    for number in 0..24 {
        let app = fleet.deploy(hello(&format!("hello-{number}"))).await;
        for node in [1, 0] {
            assert_eq!(call(&app.via(node), "/").await, "hello");
        }
    }
    let is_unready = async || {
        call(&fleet.app("hello-0").via(0), "/").await;
        (!fleet.nodes[0].is_ready().await).then_some(())
    };
    eventually("the full node is not ready", is_unready).await;
    assert!(fleet.nodes[1].is_ready().await);
    drop(held);
    eventually("it is ready again", async || fleet.nodes[0].is_ready().await.then_some(())).await;
}

#[tokio::test]
async fn nodes_that_are_all_full_stay_ready_and_serve_their_warm_functions() {
    let fleet = Fleet::steady(1, vec![small(100); 2]).await;
    let (first, second) = tokio::join!(fill(&fleet, 0), fill(&fleet, 1));
    // A node thinks of deferring to its peers once it has been full for 10 s.
    sleep(Duration::from_secs(11)).await;
    for (node, warm_elsewhere) in [(0, &second), (1, &first)] {
        // It forwards for as long as it remembers a start that found no memory.
        let (cold, _) = &warm_elsewhere[0];
        assert!(cold.via(node).try_websocket("/hold").await.is_err());
        for (app, _) in warm_elsewhere {
            assert_eq!(call(&app.via(node), "/owed").await, 0);
        }
        assert!(fleet.nodes[node].is_ready().await);
    }
}

#[tokio::test]
async fn silent_sockets_of_many_functions_keep_no_new_socket_out() {
    let fleet = Fleet::steady(1, vec![small(100); 2]).await;
    let held = fill(&fleet, 0).await;
    // Memory may have settled a little, which makes room for one or two.
    let opens = async {
        let mut more = Vec::new();
        for number in 0..held.len() / 2 {
            let other = fleet.deploy(carts(&format!("other-{number}"))).await;
            let socket = other.via(0).try_websocket("/hold").await;
            assert!(
                socket.is_ok(),
                "a socket was refused beside {} silent ones and an empty node",
                held.len()
            );
            more.push(socket);
        }
    };
    expected_failure("a socket was refused beside", opens).await;
}

/// Every function's home is the node that has the tenant's objects, so requests enter at the other.
#[tokio::test]
async fn a_node_with_few_functions_forwards_none_at_half_its_budget() {
    let fleet = Fleet::steady(1, vec![small(200); 2]).await;
    let code = "let table; export default { fetch: () => Response.json((table ??= new Uint8Array(110e6).fill(1))[0]) }";
    let large = fleet.deploy(Script::new("large", code)).await;
    let is_placed = async || {
        let shards = join_all(fleet.nodes.iter().map(|node| fleet.shards_of(node))).await;
        [0, 1].into_iter().find(|node| shards[*node] == Some(0) && shards[1 - node] > Some(0))
    };
    let door = eventually("one node has the tenant's objects", is_placed).await;
    let (entry, large) = (&fleet.nodes[door], large.via(door));
    let is_past_half = async || {
        call(&large, "/").await;
        (fleet.metric(entry, "leasehold_runtime_memory_bytes").await > f64::from(100 << 20)).then_some(())
    };
    eventually("half of the budget is in use", is_past_half).await;
    let are_run_here = async {
        for number in 0..30 {
            call(&fleet.deploy(hello(&format!("hello-{number}"))).await.via(door), "/").await;
            let forwarded = fleet.metric(entry, "leasehold_requests_forwarded_total").await;
            assert!(forwarded == 0.0, "a request was forwarded beside {} functions", number + 1);
        }
    };
    expected_failure("a request was forwarded beside", are_run_here).await;
}
