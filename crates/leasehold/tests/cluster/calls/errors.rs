//! The words and flags of the platform's errors, which retry code looks for.

use super::*;

fn sheets(name: &str, cpu_ms: u32) -> Script {
    let inner = json!({ "type": "service", "name": "INNER", "service": "inner", "entrypoint": "Inner" });
    let script = Script::new(name, include_str!("errors.js")).object("SHEETS", "Sheet");
    script.binding(inner).set("limits", json!({ "cpu_ms": cpu_ms }))
}

#[tokio::test]
async fn a_call_that_a_deploy_cuts_has_cloudflares_words_and_flags() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(sheets("inner", 30_000)).await;
    let deploy = async {
        eventually("it waits", async || (app.get("/hasBegun").await.ok().json() == true).then_some(())).await;
        cluster.deploy(sheets("inner", 20_000).immediately()).await;
    };
    let error = tokio::join!(app.get("/wait"), deploy).0.ok().json();
    assert!(
        error[0].as_str().unwrap().starts_with("Durable Object reset because its code was updated."),
        "{error}"
    );
    assert_eq!(error[1], json!({ "retryable": true, "durableObjectReset": true }));
}

#[tokio::test]
async fn a_call_that_breaks_the_cpu_limit_is_told_so_and_one_that_waited_behind_it_may_be_retried() {
    let cluster = Cluster::start(1).await;
    cluster.deploy(sheets("inner", 1000)).await;
    let app = cluster.deploy(sheets("outer", 3000)).await;
    let broken =
        json!(["Durable Object exceeded its CPU time limit and was reset.", { "durableObjectReset": true }]);
    let both = app.get("/beside").await.ok().json();
    assert_eq!((&both[0], &both[1][1]["retryable"]), (&broken, &json!(true)), "{both}");
    assert_eq!(app.get("/fetch").await.ok().json(), broken);
    assert_eq!(app.get("/service").await.ok().json(), json!(["Worker exceeded CPU time limit.", {}]));
}
