use std::time::Duration;

use leasehold_testbed::{Fleet, Launch, eventually, reqwest::Method};
use serde_json::json;

use super::{Shop, attempt, growth_mib};

async fn body_files(shop: &Shop) -> Vec<String> {
    shop.fleet
        .minio
        .list()
        .await
        .into_iter()
        .map(|(key, _)| key)
        .filter(|key| key.contains("bodies/"))
        .collect()
}

#[tokio::test(flavor = "multi_thread")]
async fn two_gibibytes_stream_both_ways_in_flat_memory() {
    let shop = Shop::on(Fleet::start_with(1, vec![Launch::direct(); 2]).await).await;
    let growth = growth_mib(&shop, async {
        assert_eq!(shop.run(0, "putBlocks", json!(["film", 2048])).await, 2u64 << 30);
        assert_eq!(shop.run(1, "readBlocks", json!(["film"])).await, 2048);
    });
    assert!(growth.await < 200);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_multipart_upload_continues_through_any_node_and_through_their_loss() {
    let mut shop = Shop::start(3).await;
    let id = shop.run(0, "begin", json!(["film"])).await;
    let second = shop.run(1, "putPart", json!(["film", id, 2, 5, 5])).await;
    let first = shop.run(2, "putPart", json!(["film", id, 1, 0, 5])).await;
    shop.replace_all_nodes().await;
    let third = shop.run(0, "putPart", json!(["film", id, 3, 10, 2])).await;
    assert_eq!(shop.run(1, "complete", json!(["film", id, [third, first, second]])).await, 12 << 20);
    assert_eq!(shop.run(2, "readBlocks", json!(["film"])).await, 12);
}

#[tokio::test(flavor = "multi_thread")]
async fn unused_bodies_are_deleted_and_no_others() {
    let mut shop = Shop::start(2).await;
    shop.run(0, "putBlocks", json!(["kept", 1])).await;
    let kept = body_files(&shop).await;

    shop.run(0, "putBlocks", json!(["replaced", 5])).await;
    shop.run(1, "call", json!(["R2", "put", "replaced", "small"])).await;
    attempt(&shop.app(0), "putBlocks", json!(["kept", 20, 13])).await.unwrap_err();
    let id = shop.run(0, "begin", json!(["aborted"])).await;
    shop.run(1, "putPart", json!(["aborted", id, 1, 0, 5])).await;
    shop.run(0, "abort", json!(["aborted", id])).await;
    shop.run(0, "kvWrite", json!([5])).await;
    shop.api(Method::DELETE, &format!("/storage/kv/namespaces/{}", shop.kv), json!({})).await;
    // An upload whose node dies leaves only its reservation.
    let (app, before) = (shop.app(0), body_files(&shop).await.len());
    let orphan = tokio::spawn(async move { attempt(&app, "putBlocks", json!(["orphan", 2000])).await });
    eventually("the upload has begun", async || (body_files(&shop).await.len() > before + 2).then_some(()))
        .await;
    shop.replace_all_nodes().await;
    orphan.await.unwrap().unwrap_err();

    eventually("only one body is left", async || (body_files(&shop).await == kept).then_some(())).await;
    assert_eq!(shop.run(1, "readBlocks", json!(["kept"])).await, 1);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_slow_reader_keeps_the_body_that_it_began() {
    let shop = Shop::start(2).await;
    shop.run(0, "putBlocks", json!(["film", 64])).await;
    let delete = async {
        tokio::time::sleep(Duration::from_secs(3)).await;
        shop.run(0, "call", json!(["R2", "delete", "film"])).await
    };
    // It pauses for longer than an unheld body is kept.
    assert_eq!(tokio::join!(shop.run(1, "readBlocks", json!(["film", 70_000])), delete).0, 64);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_body_is_an_error() {
    let shop = Shop::start(1).await;
    shop.run(0, "putBlocks", json!(["film", 2])).await;
    shop.fleet.minio.damage(&body_files(&shop).await[0]).await;
    let error = attempt(&shop.app(0), "readBlocks", json!(["film"])).await.unwrap_err();
    assert!(!error.contains("is wrong"), "damaged bytes were served: {error}");
}
