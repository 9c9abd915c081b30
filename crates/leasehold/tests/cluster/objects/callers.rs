//! Requests whose objects open, move or get new code under them.

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use leasehold_testbed::{Launch, Minio, Treatment, reqwest::Method};
use tokio::{sync::SetOnce, time::sleep};

use super::*;

/// The store sees each request no sooner than half of this after it was sent.
const STORE_DELAY: Duration = Duration::from_millis(1000);

fn app(version: u32) -> Script {
    let script = Script::new("callers", include_str!("callers.js")).var("VERSION", version);
    script.set("compatibility_date", json!("2026-12-01")).object("THINGS", "Thing")
}

async fn start() -> (Fleet, App) {
    start_with(Launch::default()).await
}

async fn start_with(launch: Launch) -> (Fleet, App) {
    let fleet = Fleet::empty(Minio::start().await).with_group_width(1).started(1, vec![launch]).await;
    let app = fleet.deploy(app(1)).await;
    for name in ["a", "b"] {
        app.get_when_served(&format!("/where/{name}")).await;
    }
    (fleet, app)
}

async fn time_to_hear_of_a_neighbours_write(launch: Launch, delay: Duration) -> Duration {
    let (fleet, app) = start_with(launch).await;
    fleet
        .store
        .treat(move |request| if request.conditional { Treatment::Delay(delay) } else { Treatment::Pass });
    let began = Instant::now();
    app.get("/addTo/a?with=b").await.ok();
    began.elapsed()
}

#[tokio::test(flavor = "multi_thread")]
async fn an_answer_waits_for_the_write_of_an_object_that_its_object_called() {
    let time = time_to_hear_of_a_neighbours_write(Launch::default(), STORE_DELAY).await;
    assert!(time >= STORE_DELAY / 2, "{time:?}");
}

#[cfg(feature = "flaws")]
#[tokio::test(flavor = "multi_thread")]
async fn with_no_gate_that_answer_comes_early() {
    let (launch, delay) = (Launch::default().env("LEASEHOLD_FLAW", "no-gate"), STORE_DELAY * 20);
    let time = time_to_hear_of_a_neighbours_write(launch, delay).await;
    assert!(time < delay / 2, "{time:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_path_that_calls_no_object_is_served_while_writes_wait() {
    let (fleet, app) = start().await;
    fleet.store.treat(|_| Treatment::Reset);
    let others = async {
        for pause_ms in [100, 3000] {
            sleep(Duration::from_millis(pause_ms)).await;
            app.get("/health").await.ok();
        }
    };
    tokio::select! {
        _ = app.get("/add/a") => panic!("a write was answered with no store"),
        () = others => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_keep_their_order_while_their_object_is_being_opened() {
    let (_fleet, app) = start().await;
    for name in ["a", "c", "d", "e", "f"] {
        assert_eq!(call(&app, format!("/order/{name}")).await, json!(Vec::from_iter(0..=60)), "{name}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_call_fails_while_its_object_is_being_opened() {
    let (_fleet, app) = start().await;
    for name in 0..60 {
        assert_eq!(call(&app, format!("/swarm/{name}")).await, 40);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_deploy_lets_requests_finish_and_their_later_calls_reach_the_new_code() {
    let (fleet, old) = start().await;
    let processes = fleet.nodes[0].process.runtimes();
    let deploy = async {
        sleep(Duration::from_millis(200)).await;
        fleet.deploy(app(2).again().immediately()).await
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

#[tokio::test(flavor = "multi_thread")]
async fn a_handler_that_loops_resets_no_object() {
    let fleet = Fleet::start_with(1, vec![Launch::default()]).await;
    let app = fleet.deploy(app(1).set("limits", json!({"cpu_ms": 1000}))).await;
    assert_eq!(app.get_when_served("/add/a").await.json(), 1);
    let objects = call(&app, "/where/a").await["isolate"].clone();
    assert!(app.get("/loop/a").await.status.is_server_error());
    let after = app.get_when_served("/where/a").await.json();
    assert_eq!((&after["isolate"], &after["count"]), (&objects, &json!(1)));
}

/// Starts a second node. The result enters at the first, which keeps the one group.
async fn beside_an_heir(fleet: &mut Fleet) -> App {
    fleet.add_node(Launch::default()).await.ready().await;
    fleet.app("callers").via(0)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_request_outlasts_the_drain_of_its_node() {
    let (mut fleet, _) = start().await;
    let app = beside_an_heir(&mut fleet).await;
    let drain = async {
        let has_begun = async || (call(&app, "/where/a").await["count"] == 1).then_some(());
        eventually("the request has begun", has_begun).await;
        fleet.nodes[0].terminate().await;
    };
    assert_eq!(tokio::join!(call(&app, "/addTwice/a?with=6000"), drain).0, 2);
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
    let (fleet, old) = start().await;
    no_call_in_turn_is_lost_to(&old, fleet.deploy(app(2).again())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn calls_in_turn_outlast_a_drain() {
    let (mut fleet, _) = start().await;
    let app = beside_an_heir(&mut fleet).await;
    no_call_in_turn_is_lost_to(&app, fleet.nodes[0].terminate()).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_move_waits_for_a_call_whose_second_object_is_being_restored() {
    let (mut fleet, old) = start().await;
    call(&old, "/add/b").await;
    call(&old, "/grow/b").await;
    // Its state is then in the bucket alone, and is too large to be read along with its shard's index.
    fleet.nodes[0].destroy();
    fleet.replenish(1, 1).await;
    fleet.app("callers").get_when_served("/where/a").await;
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

/// A handler pipes one object's endless answer into another, and a deploy resets the source.
#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_a_deploy_cuts_is_an_error_to_its_reader() {
    let (fleet, old) = start().await;
    let deploy = async {
        eventually("the copy is under way", async || {
            (call(&old, "/where/b").await["count"] == 1).then_some(())
        })
        .await;
        fleet.deploy(app(2).again().immediately()).await
    };
    let (reply, new) = tokio::join!(old.get("/copy/a?with=b"), deploy);
    let count = new.get_when_served("/where/b").await.json()["count"].clone();
    assert!(count == 1 && reply.status.is_server_error(), "a cut stream was read as whole: {}", reply.text());
}
