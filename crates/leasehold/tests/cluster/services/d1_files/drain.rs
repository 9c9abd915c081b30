//! A node that is drained finishes what its API has begun.

use std::{io, time::Duration};

use futures::{StreamExt, stream};
use leasehold_testbed::{
    Fleet, Launch, Reply, api_result, client, eventually,
    reqwest::{Body, Method},
};
use serde_json::{Value, json};

use super::{Database, Shop};

/// The shop's API is that of a second node, which owns none of its data. Also gives the first node's.
async fn start() -> (Shop, String) {
    let mut shop = Shop::on(Fleet::steady(1, vec![Launch::default()]).await).await;
    shop.fleet.add_node(Launch::default()).await.ready().await;
    let second = format!("http://{}/client/v4", shop.fleet.nodes[1].admin);
    let first = std::mem::replace(&mut shop.account.api_url, second);
    (shop, first)
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_waits_for_an_upload() {
    let (shop, _) = start().await;
    let (began, has_begun) = tokio::sync::oneshot::channel();
    let mut began = Some(began);
    let parts = stream::iter(0..50).then(move |part| {
        began.take_if(|_| part == 10).map(|began| began.send(()));
        async { io::Result::Ok((tokio::time::sleep(Duration::from_millis(100)).await, "part").1) }
    });
    let put = shop.account.request(&client(), Method::PUT, "/r2/buckets/files/objects/slow");
    let put = api_result(put.header("content-length", 200).body(Body::wrap_stream(parts)));
    let drain = async {
        has_begun.await.unwrap();
        shop.fleet.nodes[1].terminate().await;
    };
    tokio::join!(put, drain).0.unwrap();
}

/// Uploads a file that takes 8 s, and gives the request that imports it.
async fn slow_import(db: &Database<'_>) -> Value {
    let upload = db.post("import", json!({"action": "init", "etag": "digest"})).await.unwrap();
    let busy = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT (SELECT iif(unixepoch() < at, 1000000, 1) FROM due))
        SELECT count(*) FROM n;";
    let file = format!("CREATE TABLE due AS SELECT unixepoch() + 8 AS at; {}", busy.repeat(1000));
    Reply::to(client().put(upload["upload_url"].as_str().unwrap()).body(file)).await.ok();
    json!({"action": "ingest", "filename": upload["filename"], "etag": "digest"})
}

async fn join(db: &Database<'_>) -> Value {
    let init = async || db.post("import", json!({"action": "init", "etag": "digest"})).await;
    eventually("it has begun", async || init().await.ok().filter(|it| it["status"] == "active")).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_tells_an_imports_client_of_its_commit() {
    let (shop, _) = start().await;
    let db = Database::new(&shop, "db").await;
    let ingest = slow_import(&db).await;
    let drain = async {
        join(&db).await;
        shop.fleet.nodes[1].terminate().await;
    };
    assert_eq!(tokio::join!(db.post("import", ingest), drain).0.unwrap()["status"], "complete");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_drain_saves_the_outcome_of_an_import_whose_client_has_left() {
    let (mut shop, first) = start().await;
    let db = Database::new(&shop, "db").await;
    let ingest = slow_import(&db).await;
    let (path, import) = tokio::select! {
        end = db.post("import", ingest) => panic!("it ended too soon: {end:?}"),
        import = join(&db) => (db.path.clone(), import),
    };

    shop.fleet.nodes[1].terminate().await;
    shop.account.api_url = first;
    assert_eq!(Database { shop: &shop, path }.poll("import", import).await.unwrap()["status"], "complete");
}
