//! When a process for objects starts, and when it may be ended.

use std::time::Duration;

use leasehold_testbed::{EVERY_NODE, Launch, Minio, Scratch, expected_failure};
use rustix::process::{Pid, Resource, Rlimit, getrlimit, prlimit};

use super::*;

fn shops() -> Script {
    Script::new("shops", include_str!("processes.js"))
        .set("compatibility_date", json!("2026-12-01"))
        .object("SHOPS", "Shop")
}

#[tokio::test]
async fn objects_run_under_the_flag_that_reuses_a_context() {
    let flags = json!(["nonclass_entrypoint_reuses_ctx_across_invocations"]);
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(shops().set("compatibility_flags", flags.clone())).await;
    assert_eq!([call(&app, "/a/add").await, call(&app, "/a/add").await], [1, 2]);
}

#[tokio::test]
async fn objects_run_in_a_folder_whose_path_the_loader_would_split() {
    let disk = Scratch::default();
    let launch = Launch { data_dir: Some(disk.join("my projects: 1")), ..Launch::default() };
    let fleet = Fleet::start_with(1, vec![launch]).await;
    assert_eq!(fleet.deploy(shops()).await.get_when_served("/a/add").await.json(), 1);
}

#[tokio::test]
async fn a_deploy_waits_for_work_that_an_object_left_to_an_entrypoint() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(shops()).await;
    call(&app, "/a/sell").await;
    cluster.deploy(shops().again()).await;
    // Its object has left the old process by the time that this is answered.
    app.get_when_served("/a/count").await;
    call(&app, "/gate/add").await;
    eventually("the receipt is sent", async || (call(&app, "/inbox/count").await == 1).then_some(())).await;
}

#[tokio::test]
async fn each_call_of_a_burst_has_a_limit_on_processor_time_of_its_own() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(shops().set("limits", json!({ "cpu_ms": 1000 }))).await;
    call(&app, "/a/compute").await;
    call(&app, "/a/compute/24").await;
}

#[tokio::test]
async fn new_limits_reach_processes_that_are_in_use() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(shops()).await;
    call(&app, "/a/add").await;
    assert!(app.get("/hoard").await.status.is_server_error());
    let before = cluster.process().runtimes();
    assert!(cluster.run(&["tenant", "limits", "dev", "--memory-mb", "512"]).await.status.success());
    let is_replaced = async || {
        assert_eq!(app.get_when_served("/a/count").await.json(), 1);
        before.iter().all(|process| !process.is_running()).then_some(())
    };
    eventually("the processes are replaced", is_replaced).await;
    assert_eq!([call(&app, "/hoard").await, call(&app, "/a/hoard").await], [25, 25]);
}

#[tokio::test]
async fn a_loop_that_yields_is_stopped_while_other_objects_are_called() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(shops().set("limits", json!({ "cpu_ms": 1000 }))).await;
    call(&app, "/b/count").await;
    let used = || cluster.process().runtimes().into_iter().map(|it| it.own_cpu_seconds()).fold(0.0, f64::max);
    let traffic = async {
        while used() < 10.0 {
            app.get("/b/count").await;
        }
        panic!("the loop has used ten times its limit");
    };
    let stopped = async {
        tokio::select! {
            _ = app.get("/a/spin") => {}
            () = traffic => {}
        }
    };
    expected_failure("ten times its limit", stopped).await;
}

/// A limit on forks doesn't bind root. With no room for a stack, a new program can't run either.
fn allow_starts(family: Vec<leasehold_testbed::Process>, is_allowed: bool) {
    let usual = getrlimit(Resource::Stack);
    let current = if is_allowed { usual.current } else { Some(0) };
    for pid in family.into_iter().filter_map(|it| Pid::from_raw(it.pid.cast_signed())) {
        // It may have ended meanwhile.
        _ = prlimit(Some(pid), Resource::Stack, Rlimit { current, ..usual });
    }
}

#[tokio::test]
async fn a_node_that_cannot_start_processes_is_not_ready_and_forwards_its_requests() {
    let fleet = Fleet::empty(Minio::start().await).with_group_width(EVERY_NODE);
    let fleet = fleet.started(1, vec![Launch::default(); 3]).await;
    let app = fleet.deploy(shops()).await;
    let node = &fleet.nodes[2];
    eventually("it has shards", async || fleet.shards_of(node).await.filter(|shards| *shards >= 64)).await;
    allow_starts(node.family(), false);
    let serve = async |via, shop| _ = app.via(via).get_when_served(&format!("/{shop}/count")).await;
    futures::future::join_all((0..40).map(|shop| serve(0, shop))).await;
    eventually("it is not ready", async || (!node.is_ready().await).then_some(())).await;
    serve(2, 0).await;
    allow_starts(node.family(), true);
    eventually("it is ready again", async || node.is_ready().await.then_some(())).await;
}

#[tokio::test]
async fn a_node_that_cannot_start_processes_gives_up_its_objects() {
    let cluster = Cluster::start(3).await;
    let app = cluster.deploy(shops()).await.via(0);
    let serve_all = || {
        futures::future::join_all(
            (0..40).map(async |shop| app.get_when_served(&format!("/{shop}/count")).await),
        )
    };
    serve_all().await;
    let node = cluster.node(2);
    allow_starts(node.family(), false);
    node.runtimes().into_iter().for_each(|process| process.kill());
    let is_served = tokio::time::timeout(Duration::from_secs(15), serve_all()).await.is_ok();

    allow_starts(node.family(), true);
    serve_all().await;
    assert!(is_served, "it kept its objects for 15 s");
}

#[tokio::test]
async fn a_node_that_cannot_start_stateless_processes_is_not_ready() {
    let fleet = Fleet::steady(1, vec![Launch::default(); 2]).await;
    allow_starts(fleet.nodes[0].family(), false);
    let app = fleet.deploy(Script::new("hello", "export default { fetch: () => new Response() }")).await;
    let notices = async {
        for _ in 0..30 {
            // A socket is never forwarded.
            assert!(app.via(0).try_websocket("/").await.is_err());
            if !fleet.nodes[0].is_ready().await {
                return;
            }
            tokio::time::sleep(Duration::from_millis(500)).await;
        }
        panic!("it is still ready");
    };
    expected_failure("it is still ready", notices).await;
}
