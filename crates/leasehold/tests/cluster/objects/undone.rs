//! No stream tells of a write that is then lost, however it leaves its object. Other output goes on.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex},
};

use axum::http::Uri;
use leasehold_testbed::{api_result, client, expected_failure};
use reqwest::Method;

use super::*;

const ENDINGS: [&str; 4] = ["return", "abort", "throw", "violate"];

async fn start() -> (Fleet, App) {
    let script = |name| Script::new(name, include_str!("undone.js"));
    let far = json!({"type": "durable_object_namespace", "name": "FAR_HEARERS", "class_name": "Hearer", "script_name": "far"});
    let fleet = Fleet::start(1, 1).await;
    fleet.deploy(dated(script("far")).object("HEARERS", "Hearer")).await;
    let script = script("undone").binding(far).object("SELLERS", "Seller").object("HEARERS", "Hearer");
    let service = json!({"type": "service", "name": "SERVICE", "service": "undone", "entrypoint": "Service"});
    let app = deploy_with_stores(&fleet, script.binding(service)).await;
    (fleet, app)
}

fn dated(script: Script) -> Script {
    script.set("compatibility_date", json!("2026-12-01"))
}

async fn deploy_with_stores(fleet: &Fleet, script: Script) -> App {
    let account = fleet.account().await;
    let create = async |path, body: Value| {
        api_result(account.request(&client(), Method::POST, path).json(&body)).await.unwrap()
    };
    let kv = create("/storage/kv/namespaces", json!({"title": "news"})).await;
    create("/r2/buckets", json!({"name": "news"})).await;
    let script = dated(script)
        .binding(json!({"type": "kv_namespace", "name": "KV", "namespace_id": kv["id"]}))
        .binding(json!({"type": "r2_bucket", "name": "R2", "bucket_name": "news"}));
    fleet.deploy(script).await
}

/// The sale is heard of if it is saved, and only then. The process goes on, unless it may have been heard of there.
async fn check(app: &App, mut plan: Value) {
    let is_sold = plan["ending"] == "return";
    let may_stay_inside = plan["isFacet"] == true || plan["way"] == "loopback" || plan["way"] == "generator";
    let may_restart = !is_sold && may_stay_inside && plan["method"] != "sellSilently";
    plan["mayRestart"] = may_restart.into();
    let seen = app.post("/", plan.to_string()).await.ok().json();
    assert_eq!(seen["isSold"], is_sold, "{plan}");
    assert!(is_sold || seen["hasHeard"] == false, "an undone write was heard of: {plan}");
    assert!(!is_sold || seen["hasHeard"] == true, "the stream was broken off: {plan}");
    assert!(may_restart || seen["hasRestarted"] == false, "the process was restarted: {plan}");
}

async fn check_ways(ways: &[&str]) {
    let (_fleet, app) = start().await;
    for way in ways {
        for ending in ENDINGS {
            for (is_facet, is_sized) in [(false, false), (false, true), (true, false), (true, true)] {
                check(&app, json!({"way": way, "ending": ending, "isFacet": is_facet, "isSized": is_sized}))
                    .await;
            }
        }
    }
}

async fn check_kinds(app: &App, mut plan: Value) {
    let kinds =
        "source bytes transform encoder identity from response request piped released branch clone rewritten";
    for kind in kinds.split(' ') {
        for ending in ENDINGS {
            // workerd can't pipe one of its own transforms to another.
            for is_sized in [false, true]
                .into_iter()
                .filter(|is_sized| !is_sized || !["identity", "rewritten"].contains(&kind))
            {
                (plan["kind"], plan["ending"], plan["isSized"]) =
                    (kind.into(), ending.into(), is_sized.into());
                check(app, plan.clone()).await;
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_in_a_call_that_an_object_makes_tells_of_no_lost_write() {
    check_ways(&["argument", "request", "callback", "service", "passed"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_body_or_a_result_tells_of_no_lost_write() {
    check_ways(&["body", "result", "response", "kv", "r2", "cache"]).await;
}

/// Left to workerd's pump, about one in a hundred leaks while the process is busy.
async fn check_while_busy(app: &App, rounds: usize, mut plan: Value) {
    (plan["ending"], plan["isSized"]) = ("return".into(), true.into());
    check(app, plan.clone()).await;
    plan["ending"] = "violate".into();
    for _ in 0..rounds {
        futures::future::join_all((0..40).map(|_| check(app, plan.clone()))).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_to_a_binding_in_a_busy_process_tells_of_no_commit_that_fails() {
    let (_fleet, app) = start().await;
    for (way, rounds) in [("kv", 100), ("r2", 10), ("cache", 10)] {
        check_while_busy(&app, rounds, json!({"way": way})).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_to_a_server_from_a_busy_process_tells_of_no_commit_that_fails() {
    let (fleet, app) = start().await;
    let listener = tokio::net::TcpListener::bind((fleet.outside, 0)).await.unwrap();
    let server = format!("http://{}", listener.local_addr().unwrap());
    let bodies = Arc::new(Mutex::new(HashMap::<Uri, String>::new()));
    let keep = async move |uri: Uri, body: String| {
        let mut bodies = bodies.lock().unwrap();
        let heard = bodies.entry(uri).or_default();
        *heard += &body;
        heard.clone()
    };
    tokio::spawn(axum::serve(listener, axum::Router::new().fallback(keep)).into_future());
    for way in ["outside", "outsideRequest"] {
        check_while_busy(&app, 10, json!({"way": way, "server": server})).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_that_an_object_puts_behaves_as_if_it_were_not_copied() {
    let fleet = Fleet::start(1, 1).await;
    let app =
        deploy_with_stores(&fleet, Script::new("puts", include_str!("puts.js")).object("PUTTERS", "Putter"))
            .await;
    let expected = json!({
        "size": 3 << 20,
        "whole": ["ab", 1],
        "failed": ["it broke", null],
        "empty": ["", 0],
        "refused": "unread",
        "unmet": null,
        "tooLarge": "KV PUT failed: 413 Value length of 27262976 exceeds limit of 26214400.",
        "parts": "part",
        "cached": [404, "zipped", true],
        "uncached": ["it broke", null],
        "redirected": ["", "", "a", "a", "text", "text", "blob", "blob"],
    });
    assert_eq!(app.post("/", vec![0; 3 << 20]).await.ok().json(), expected);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_generated_body_tells_an_entrypoint_of_no_lost_write() {
    check_ways(&["generator"]).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn another_objects_lost_write_breaks_no_stream() {
    let (_fleet, app) = start().await;
    for way in ["argument", "service", "result"] {
        check(&app, json!({"way": way, "ending": "return", "meanwhile": "another object"})).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_facets_lost_write_closes_no_socket_of_its_parent() {
    let (_fleet, app) = start().await;
    let mut socket = app.websocket("/").await;
    for _ in 0..2 {
        assert_eq!(exchange(&mut socket).await, Some(json!("its facet failed")));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_facets_lost_write_breaks_no_stream_of_its_parent() {
    let (_fleet, app) = start().await;
    for loss in ["abort", "throw", "violate"] {
        check(&app, json!({"way": "result", "ending": "return", "meanwhile": "its facet", "loss": loss}))
            .await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_facets_lost_transaction_breaks_no_stream_of_its_parent() {
    let (_fleet, app) = start().await;
    let plan = json!({"way": "result", "ending": "return", "meanwhile": "its facet", "loss": "transaction"});
    check(&app, plan).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_facets_stream_tells_its_parent_of_no_lost_write() {
    let (_fleet, app) = start().await;
    check_kinds(&app, json!({"way": "parent", "isFacet": true})).await;
    check_kinds(&app, json!({"way": "fetched", "isFacet": true})).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_facets_stream_that_its_parent_passes_on_tells_of_no_lost_write() {
    let (_fleet, app) = start().await;
    check_kinds(&app, json!({"way": "result", "isFacet": true})).await;
}

/// It has been read from, so it can't be a body.
#[tokio::test(flavor = "multi_thread")]
async fn a_facets_stream_that_a_pipe_has_let_go_tells_of_no_lost_write() {
    let (_fleet, app) = start().await;
    for kind in ["refused", "stopped"] {
        for ending in ENDINGS {
            check(&app, json!({"way": "parent", "isFacet": true, "kind": kind, "ending": ending})).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_facet_may_chain_rewriters_in_a_block() {
    let (_fleet, app) = start().await;
    assert_eq!(app.get_when_served("/rewriteTwice").await.json(), "");
    assert_eq!(app.get("/rewriteTwiceInFacet").await.ok().json(), "");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parents_stream_tells_its_facet_of_no_lost_write() {
    let (_fleet, app) = start().await;
    for ending in ENDINGS {
        check(&app, json!({"way": "facet", "ending": ending})).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_turn_that_is_lost_after_a_removal_resets_no_other_object() {
    let (_fleet, app) = start().await;
    let life = app.get_when_served("/life").await.json();
    assert_ne!(app.get("/replaceAndFail").await.status, 200);
    let later = app.get_when_served("/life").await.json();
    expected_failure("a neighbour was reset", async { assert!(later == life, "a neighbour was reset") })
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn aborting_a_facet_that_streams_its_writes_resets_no_other_object() {
    let (_fleet, app) = start().await;
    let life = app.get_when_served("/life").await.json();
    let heard = app.get("/stopCounting?counter").await.ok().json();
    assert_eq!(app.get_when_served("/life").await.json(), life, "a neighbour was reset");
    let counted = app.get("/countedByFacet?counter").await.ok().json();
    assert!(counted.as_u64() >= heard.as_u64(), "{heard} were heard of, and {counted} saved");
}

#[tokio::test(flavor = "multi_thread")]
async fn aborting_a_facet_that_has_failed_saves_nothing_of_its_turn() {
    let (_fleet, app) = start().await;
    for ending in ["abort", "throw", "violate"] {
        check(&app, json!({"way": "abortSeller", "isFacet": true, "ending": ending})).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_end_of_a_facets_callback_tells_its_parent_of_no_lost_write() {
    let (_fleet, app) = start().await;
    for callback in ["flush", "close"] {
        // A block would begin, and write, only after the callback had ended.
        for ending in ["return", "abort", "violate"] {
            check(&app, json!({"way": "awaitEnd", "isFacet": true, "callback": callback, "ending": ending}))
                .await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parent_may_pass_a_stream_as_soon_as_it_has_caught_a_facets_failure() {
    let (_fleet, app) = start().await;
    assert_eq!(app.get("/reportFailures").await.ok().json(), "!".repeat(20));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_stream_tells_an_entrypoint_in_its_own_process_of_no_lost_write() {
    let (_fleet, app) = start().await;
    check_kinds(&app, json!({"way": "loopback", "isFacet": true})).await;
    check_kinds(&app, json!({"way": "loopback"})).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parent_stores_nothing_of_its_facets_lost_write() {
    let (_fleet, app) = start().await;
    for way in ["parent", "fetched"] {
        for ending in ENDINGS {
            check(&app, json!({"way": way, "isFacet": true, "isStored": true, "ending": ending})).await;
        }
        for ending in ["return", "abort"] {
            check(&app, json!({"way": way, "isFacet": true, "isStored": true, "method": "sellSlowly", "ending": ending})).await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_transaction_that_has_waited_tells_of_no_write_that_it_loses_at_once() {
    let (_fleet, app) = start().await;
    for (way, is_facet) in [("parent", true), ("result", true), ("loopback", false)] {
        check(&app, json!({"way": way, "isFacet": is_facet, "method": "sellLate", "ending": "abort"})).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_lost_turn_that_put_nothing_in_its_open_stream_restarts_no_process() {
    let (_fleet, app) = start().await;
    for (way, is_facet) in [("parent", true), ("loopback", true), ("loopback", false)] {
        for ending in ["abort", "throw", "violate"] {
            check(&app, json!({"way": way, "isFacet": is_facet, "method": "sellSilently", "ending": ending}))
                .await;
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_facets_response_of_known_length_tells_of_no_lost_write() {
    let (_fleet, app) = start().await;
    for _ in 0..20 {
        assert_ne!(app.get("/facet/answers").await.ok().text(), "SOLD");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_parent_answers_a_fetch_after_a_facets_lost_write() {
    let (_fleet, app) = start().await;
    assert_eq!(app.get("/facet/fails").await.ok().text(), "its facet failed");
}
