//! Requests that run in their objects' process, which a switch turns on, and the bugs for which it is off.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_testbed::{Launch, Minio, Treatment, expected_failure_at_times, reqwest::Method};
use tokio::{
    sync::SetOnce,
    time::{sleep, timeout},
};

use super::*;

/// The store sees each request no sooner than half of this after it was sent.
const STORE_DELAY: Duration = Duration::from_millis(1000);

fn app(version: u32) -> Script {
    let script = Script::new("together", include_str!("together.js")).var("VERSION", version);
    script.set("compatibility_date", json!("2026-12-01")).object("THINGS", "Thing")
}

async fn start(launch: Launch) -> (Fleet, App) {
    start_as_given(launch.env("LEASEHOLD_TOGETHER_PERCENT", 100)).await
}

fn both_ways() -> [Launch; 2] {
    [Launch::default(), Launch::default().env("LEASEHOLD_TOGETHER_PERCENT", 100)]
}

async fn start_as_given(launch: Launch) -> (Fleet, App) {
    let fleet = Fleet::empty(Minio::start().await).with_group_width(1).started(1, vec![launch]).await;
    let app = fleet.deploy(app(1)).await;
    for name in ["a", "b"] {
        app.get_when_served(&format!("/where/{name}")).await;
    }
    (fleet, app)
}

async fn is_together(app: &App) -> bool {
    let seen = app.get_when_served("/where/a").await.json();
    seen["isolate"] == seen["handler"]
}

#[tokio::test(flavor = "multi_thread")]
async fn one_process_runs_both_only_with_the_switch() {
    let (fleet, app) = start(Launch::default()).await;
    assert!(is_together(&app).await);
    assert_eq!(fleet.nodes[0].process.runtimes().len(), 1);
    assert!(!is_together(&start_as_given(Launch::default()).await.1).await);
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_run_apart_while_a_crowd_of_them_is_unanswered() {
    let (_fleet, app) = start(Launch::default()).await;
    let crowd =
        futures::future::join_all((0..80).map(async |_| app.get("/wait/b?with=5000").await.ok().json()));
    let meanwhile = async {
        sleep(Duration::from_millis(2500)).await;
        is_together(&app).await
    };
    let (answers, was_together) = tokio::join!(crowd, meanwhile);
    assert!(!was_together && answers.iter().all(|answer| answer == "waited"));
    eventually("it runs together again", async || is_together(&app).await.then_some(())).await;
}

/// How long the answers take of a request that runs together, and of one that is relayed to the object.
async fn times_to_hear_of_a_neighbours_write(launch: Launch) -> [Duration; 2] {
    let (fleet, app) = start(launch).await;
    fleet
        .store
        .treat(|request| if request.conditional { Treatment::Delay(STORE_DELAY) } else { Treatment::Pass });
    let time = async |upgrade: bool| {
        let (request, began) = (app.request(Method::GET, "/addTo/a?with=b"), Instant::now());
        // What asks for a WebSocket always runs apart.
        let request = if upgrade { request.header("upgrade", "websocket") } else { request };
        request.send().await.unwrap().error_for_status().unwrap();
        began.elapsed()
    };
    [time(false).await, time(true).await]
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_waits_for_the_write_of_an_object_that_was_called_natively() {
    let times = times_to_hear_of_a_neighbours_write(Launch::default()).await;
    assert!(times.iter().all(|time| *time >= STORE_DELAY / 2), "{times:?}");
}

#[cfg(feature = "flaws")]
#[tokio::test(flavor = "multi_thread")]
async fn a_gate_on_the_objects_own_commits_would_let_that_answer_out_early() {
    let launch = Launch::default().env("LEASEHOLD_FLAW", "own-commits-only");
    let [_, relayed] = times_to_hear_of_a_neighbours_write(launch).await;
    assert!(relayed < STORE_DELAY / 2, "{relayed:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn two_writes_in_turn_need_no_put_between_them_even_on_a_first_call() {
    let (fleet, app) = start(Launch::default()).await;
    fleet.store.treat(
        |request| if request.conditional { Treatment::Delay(STORE_DELAY * 4) } else { Treatment::Pass },
    );
    let records = async || fleet.metric(&fleet.nodes[0], "leasehold_storage_records_total").await;
    let before = records().await;
    let both_are_logged =
        eventually("both have committed", async || (records().await >= before + 2.0).then_some(()));
    tokio::select! {
        _ = app.get("/addToAndAdd/new?with=newer") => panic!("the answer came before the commits"),
        logged = timeout(STORE_DELAY * 3 / 2, both_are_logged) => logged.expect("the second write waited for the first"),
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_path_that_calls_no_object_is_served_while_writes_wait() {
    let (fleet, app) = start(Launch::default()).await;
    let objects = app.get("/where/a").await.ok().json()["isolate"].clone();
    let first = app.get("/health").await.ok();
    assert_eq!((&first.json()["isolate"], first.header("leasehold-no-objects")), (&objects, None));
    assert_ne!(app.get("/health").await.ok().json()["isolate"], objects);

    fleet.store.treat(|_| Treatment::Reset);
    let others = async {
        sleep(Duration::from_millis(100)).await;
        app.get("/health").await.ok();
        // So is one that has never been seen, once the log is known to be stuck.
        sleep(Duration::from_secs(3)).await;
        app.get("/health/unseen").await.ok();
    };
    tokio::select! {
        _ = app.get("/add/a") => panic!("a write was answered with no store"),
        () = others => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_keep_their_order_as_they_turn_native() {
    let (_fleet, app) = start(Launch::default()).await;
    for name in ["a", "c", "d", "e", "f"] {
        assert_eq!(call(&app, format!("/order/{name}")).await, json!(Vec::from_iter(0..=60)), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_call_fails_while_its_object_is_being_opened() {
    for launch in both_ways() {
        let (_fleet, app) = start_as_given(launch).await;
        for name in 0..60 {
            assert_eq!(call(&app, format!("/swarm/{name}")).await, 40);
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_lets_requests_finish_and_their_later_calls_reach_the_new_code() {
    for launch in both_ways() {
        let (fleet, old) = start_as_given(launch).await;
        let processes = fleet.nodes[0].process.runtimes();
        let deploy = async {
            sleep(Duration::from_millis(200)).await;
            fleet.deploy(app(2).again()).await
        };
        let (later, cut, new) =
            tokio::join!(call(&old, "/later/a?with=5000"), call(&old, "/wait/b?with=20000"), deploy);
        assert_eq!((later, cut), (json!([1, 2, 1]), json!({"retryable": true})));
        let has_added = async || (call(&new, "/where/a").await["count"] == 1).then_some(());
        eventually("its waitUntil work is done", has_added).await;
        eventually("the objects' old process has gone", async || {
            processes.iter().any(|it| !it.is_running()).then_some(())
        })
        .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_handler_that_ends_the_process_sends_its_function_apart_and_loses_no_write() {
    let fleet = Fleet::start_with(1, vec![Launch::default().env("LEASEHOLD_TOGETHER_PERCENT", 100)]).await;
    let app = fleet.deploy(app(1).set("limits", json!({"cpu_ms": 1000}))).await;
    assert_eq!(app.get_when_served("/add/a").await.json(), 1);
    assert!(is_together(&app).await);
    assert!(app.get("/loop/a").await.status.is_server_error());
    eventually("it runs apart", async || (!is_together(&app).await).then_some(())).await;

    let objects = call(&app, "/where/a").await["isolate"].clone();
    assert!(app.get("/loop/a").await.status.is_server_error());
    let after = app.get_when_served("/where/a").await.json();
    assert_eq!((&after["isolate"], &after["count"]), (&objects, &json!(1)));
}

/// Starts a second node. The result enters at the first, which keeps the one group.
async fn beside_an_heir(fleet: &mut Fleet) -> App {
    fleet.add_node(Launch::default()).await.ready().await;
    fleet.app("together").via(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_outlasts_the_drain_of_its_node() {
    for launch in both_ways() {
        let (mut fleet, _) = start_as_given(launch).await;
        let app = beside_an_heir(&mut fleet).await;
        let drain = async {
            let has_begun = async || (call(&app, "/where/a").await["count"] == 1).then_some(());
            eventually("the request has begun", has_begun).await;
            fleet.nodes[0].terminate().await;
        };
        assert_eq!(tokio::join!(call(&app, "/addTwice/a?with=6000"), drain).0, 2);
    }
}

/// One request calls two objects again and again with no pause, until `event` has taken them from its process.
async fn no_call_in_turn_is_lost_to(app: &App, event: impl Future) {
    let interrupt = async {
        let has_begun = async || (call(app, "/where/b").await["count"].as_u64() > Some(20)).then_some(());
        eventually("the request has begun", has_begun).await;
        event.await;
    };
    let (seen, ()) = tokio::join!(call(app, "/addUntilItLeaves/a?with=b"), interrupt);
    assert!(seen["adds"].as_u64() > Some(20) && seen["adds"] == seen["count"], "{seen}");
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_in_turn_outlast_a_deploy() {
    for launch in both_ways() {
        let (fleet, old) = start_as_given(launch).await;
        no_call_in_turn_is_lost_to(&old, fleet.deploy(app(2).again())).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_in_turn_outlast_a_drain() {
    for launch in both_ways() {
        let (mut fleet, _) = start_as_given(launch).await;
        let app = beside_an_heir(&mut fleet).await;
        no_call_in_turn_is_lost_to(&app, fleet.nodes[0].terminate()).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_waits_for_a_call_whose_second_object_is_being_restored() {
    for launch in both_ways() {
        let (mut fleet, old) = start_as_given(launch).await;
        call(&old, "/add/b").await;
        call(&old, "/grow/b").await;
        // Its state is then in the bucket alone, and is too large to be read along with its shard's index.
        fleet.nodes[0].destroy();
        fleet.replenish(1, 1).await;
        fleet.app("together").get_when_served("/where/a").await;
        let app = beside_an_heir(&mut fleet).await;

        let read = Arc::new(SetOnce::new());
        fleet.store.treat({
            let read = read.clone();
            move |request| {
                if request.method != Method::GET || !request.path.contains("/state/") {
                    return Treatment::Pass;
                }
                _ = read.set(Instant::now() + Duration::from_secs(3));
                Treatment::DelayRequest(read.get().unwrap().saturating_duration_since(Instant::now()))
            }
        });
        let drain = async {
            read.wait().await;
            fleet.nodes[1].terminate().await;
        };
        assert_eq!(tokio::join!(call(&app, "/addTo/a?with=b"), drain).0, 2);
    }
}

/// A handler pipes one object's endless answer into another, and a deploy resets the source.
async fn a_cut_copy_is_not_saved((fleet, old): (Fleet, App)) {
    let deploy = async {
        eventually("the copy is under way", async || {
            (call(&old, "/where/b").await["count"] == 1).then_some(())
        })
        .await;
        fleet.deploy(app(2).again()).await
    };
    let (reply, new) = tokio::join!(old.get("/copy/a?with=b"), deploy);
    let count = new.get_when_served("/where/b").await.json()["count"].clone();
    assert!(count == 1 && reply.status.is_server_error(), "a cut stream was read as whole: {}", reply.text());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_a_deploy_cuts_is_an_error_to_its_reader() {
    a_cut_copy_is_not_saved(start_as_given(Launch::default()).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn with_the_switch_a_stream_that_a_deploy_cuts_is_an_error_to_its_reader() {
    let cut = a_cut_copy_is_not_saved(start(Launch::default()).await);
    expected_failure_at_times("a cut stream was read as whole", cut).await;
}
