//! Calls on methods that are marked with `retryable()`.

use leasehold_testbed::Fleet;

use super::*;

const CODE: &str = include_str!("retries.js");

fn carts() -> Script {
    Script::new("carts", CODE).object("CARTS", "Cart")
}

/// Makes every kind of call, and cuts them once they all run.
async fn check(app: &App, cut: impl Future<Output = ()>) {
    let runs = async || app.get("/runs").await.ok().json();
    let cut = async {
        eventually("all the calls run", async || (runs().await.as_object()?.len() == 13).then_some(())).await;
        cut.await;
    };
    let outcomes = tokio::join!(app.get("/"), cut).0.ok().json();
    let mut expected = json!({ "marked": { "seats": [1] }, "fetch": "text", "request": "text", "result": 7, "tooMany": "RangeError" });
    let mut counts = json!({ "marked": 2, "fetch": 2, "request": 2, "result": 2 });
    for once in [
        "unmarked",
        "unmarkedSince",
        "fetchUnmarkedSince",
        "overridden",
        "throws",
        "off",
        "callback",
        "stream",
        "pipelined",
    ] {
        (expected[once], counts[once]) = (json!("retryable"), json!(1));
    }
    assert_eq!((outcomes, runs().await), (expected, counts));
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_marked_call_is_sent_again_when_its_node_dies() {
    let mut fleet = Fleet::start(1, 1).await;
    fleet.deploy(carts()).await.get("/runs").await.ok();
    fleet.add_node(Default::default()).await.ready().await;
    let app = fleet.app("carts").via(1);
    check(&app, async { fleet.nodes[0].destroy() }).await;
}

#[tokio::test]
async fn only_a_marked_call_of_another_function_is_sent_again_when_a_deploy_cuts_it() {
    let cluster = Cluster::start(1).await;
    cluster.deploy(carts()).await;
    let binding = json!({ "type": "durable_object_namespace", "name": "CARTS", "class_name": "Cart", "script_name": "carts" });
    // It marks nothing itself.
    let code = CODE.replace("retryable(this", "Array(this").replace(
        r#"new Request("http://cart/", post(name, "text"))"#,
        r#""http://cart/", post(name, new Blob(["text"]))"#,
    );
    let app = cluster.deploy(Script::new("shop", &code).binding(binding)).await;
    check(&app, async { drop(cluster.deploy(carts().var("NEW", "1").immediately()).await) }).await;
}

#[tokio::test]
async fn a_fetch_ends_with_its_signal_though_its_object_can_answer_no_question() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(carts()).await;
    assert_eq!(app.get("/impatient").await.ok().text(), "TimeoutError");
}

#[tokio::test]
async fn a_mark_that_a_deploy_adds_repeats_no_call_that_unmarked_code_began() {
    let cluster = Cluster::start(1).await;
    let unmarked = CODE.replace("retryable(this", "Array(this");
    cluster.deploy(Script::new("carts", &unmarked).object("CARTS", "Cart")).await;
    let binding = json!({ "type": "durable_object_namespace", "name": "CARTS", "class_name": "Cart", "script_name": "carts" });
    let app = cluster.deploy(Script::new("shop", &unmarked).binding(binding)).await;
    let runs = async || app.get("/runs").await.ok().json()["set"].clone();
    let cut = async {
        eventually("the call runs", async || (runs().await == 1).then_some(())).await;
        cluster.deploy(carts().immediately()).await;
    };
    tokio::join!(app.get("/set"), cut);
    let runs = runs().await;
    leasehold_testbed::expected_failure("ran again", async { assert_eq!(runs, 1, "it ran again") }).await;
}
