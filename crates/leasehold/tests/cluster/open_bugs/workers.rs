//! Small programs that don't yet do what their authors would expect.

use futures::{SinkExt, StreamExt, future::join_all};
use leasehold_testbed::{
    App, Cluster, Script, api_result, client, eventually, exchange, expected_failure, reqwest::Method,
    tungstenite::Message,
};
use serde_json::json;

fn script() -> Script {
    Script::new("shop", include_str!("workers.js"))
}

async fn start(script: Script) -> (Cluster, App) {
    let cluster = Cluster::start(1).await;
    let create = |path, body| api_result(cluster.account.request(&client(), Method::POST, path).json(&body));
    let namespace = create("/storage/kv/namespaces", json!({"title": "keys"})).await.unwrap();
    create("/r2/buckets", json!({"name": "files"})).await.unwrap();
    let script = script
        .object("SHOP", "Shop")
        .binding(json!({"type": "kv_namespace", "name": "KV", "namespace_id": namespace["id"]}))
        .binding(json!({"type": "r2_bucket", "name": "R2", "bucket_name": "files"}))
        .binding(json!({"type": "service", "name": "READER", "service": "shop", "entrypoint": "Reader"}));
    let app = cluster.deploy(script).await;
    (cluster, app)
}

#[tokio::test]
async fn a_stream_can_be_put_inside_a_block() {
    let (_cluster, app) = start(script()).await;
    join_all(["KV", "R2"].map(async |service| {
        assert_eq!(app.get(&format!("/put/{service}")).await.ok().json(), "kept");
        let told = app.get(&format!("/putInBlock/{service}")).await.ok().json();
        expected_failure("waited for too long", async { assert_eq!(told, "kept") }).await;
    }))
    .await;
}

#[tokio::test]
async fn a_bindings_callee_reads_its_body_after_it_has_answered() {
    let (_cluster, app) = start(script()).await;
    let read = app.get("/sendSlowly").await.ok().json();
    expected_failure("after response has been sent", async { assert_eq!(read, "text") }).await;
}

#[tokio::test]
async fn a_modules_variable_tells_of_no_undone_write() {
    let (_cluster, app) = start(script()).await;
    let sold = app.get_when_served("/sellAndAbort").await.json();
    let is_true = async { assert_eq!(sold["told"], sold["saved"], "an undone write was told of") };
    expected_failure("an undone write was told of", is_true).await;
}

#[tokio::test]
async fn a_stateless_workers_backlog_is_not_taken_for_a_loop() {
    const MESSAGES: usize = 2000;
    let (cluster, app) = start(script().set("limits", json!({"cpu_ms": 1000}))).await;
    let mut socket = app.websocket("/listen").await;
    exchange(&mut socket).await.expect("one message is within the limit");
    for _ in 0..MESSAGES {
        socket.feed(Message::text("hello")).await.unwrap();
    }
    socket.flush().await.unwrap();
    let answers =
        socket.take(MESSAGES).take_while(|it| std::future::ready(matches!(it, Ok(Message::Text(_)))));
    let answers = answers.count().await;
    if answers < MESSAGES {
        let is_logged = async || cluster.logs().contains("exceeded its CPU time limit").then_some(());
        eventually("the node says why the socket closed", is_logged).await;
    }
    expected_failure("taken for a loop", async { assert_eq!(answers, MESSAGES, "it was taken for a loop") })
        .await;
}
