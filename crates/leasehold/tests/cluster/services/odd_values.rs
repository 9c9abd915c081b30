//! KV and R2 with values at the edge of what they take.

use futures::future::join_all;
use leasehold_testbed::{
    Fleet, Reply, Script, api_result, client,
    reqwest::{Method, header::HeaderValue},
};
use serde_json::json;

use super::{Shop, growth_mib};

#[tokio::test(flavor = "multi_thread")]
async fn the_api_keeps_an_accent_in_metadata_however_it_is_encoded() {
    let shop = Shop::start(1).await;
    for sent in [&b"attachment; filename=caf\xe9"[..], "attachment; filename=café".as_bytes()] {
        let put = shop.account.request(&client(), Method::PUT, "/r2/buckets/files/objects/menu");
        let put = put.header("content-disposition", HeaderValue::from_bytes(sent).unwrap()).body("soup");
        let saved = api_result(put).await.unwrap();
        assert_eq!(saved["http_metadata"]["contentDisposition"], "attachment; filename=café");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn the_binding_reads_back_the_delete_character() {
    let shop = Shop::start(1).await;
    let call = async |call| shop.run(0, "call", call).await;
    for key in ["a\x7f", "b"] {
        call(json!(["R2", "put", key, "body"])).await;
    }
    assert_eq!(call(json!(["R2", "head", "a\x7f"])).await["key"], "a\x7f");
    assert_eq!(call(json!(["R2", "list", {"startAfter": "a\x7f"}])).await["objects"][0]["key"], "b");

    let value = "\r\n\r\nPUT / HTTP/1.1\r\nCF-KV-Metadata: \x7f\r\n\r\n";
    call(json!(["KV", "put", "key", value, {"metadata": "é\x7f"}])).await;
    let read = call(json!(["KV", "getWithMetadata", "key"])).await;
    assert_eq!([&read["value"], &read["metadata"]], [value, "é\x7f"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn r2_replaces_half_of_an_emoji() {
    let code = "export default { async fetch(_, { R2 }) {
        const name = 'ab😀'.slice(0, 3);
        await R2.put(name, 'body', { customMetadata: { name } });
        const object = await R2.get(name);
        await R2.delete(name);
        return Response.json([object.key, object.customMetadata.name, await object.text(), await R2.head(name)]);
    } }";
    let shop = Shop::start(1).await;
    let bucket = json!({"type": "r2_bucket", "name": "R2", "bucket_name": "files"});
    let app = shop.fleet.deploy(Script::new("emoji", code).binding(bucket)).await;
    let name = "ab\u{fffd}\u{fffd}\u{fffd}";
    assert_eq!(app.get("/").await.ok().json(), json!([name, name, "body", null]));
}

#[tokio::test(flavor = "multi_thread")]
async fn kv_metadata_may_hold_the_delete_character() {
    let shop = Shop::start(1).await;
    let put = async { _ = shop.run(0, "call", json!(["KV", "put", "key", "", {"metadata": "\x7f"}])).await };
    put.await;
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_gets_of_large_values_take_turns_at_the_nodes_memory() {
    const VALUE_BYTES: usize = 8 << 20;
    let shop = Shop::start(1).await;
    let request = |method, path| {
        shop.account.request(&client(), method, &format!("/storage/kv/namespaces/{}/{path}", shop.kv))
    };
    api_result(request(Method::PUT, "values/large").body("x".repeat(VALUE_BYTES))).await.unwrap();
    let get = async |_| {
        let reply = Reply::to(request(Method::POST, "bulk/get").json(&json!({"keys": ["large"]}))).await;
        assert!(reply.ok().body.len() > VALUE_BYTES);
    };
    assert!(growth_mib(&shop, async { _ = join_all((0..128).map(get)).await }).await < 600);
}

#[tokio::test(flavor = "multi_thread")]
async fn bulk_gets_that_nobody_reads_hold_their_values_and_not_their_escapes() {
    const VALUE_BYTES: usize = 8 << 20;
    let shop = Shop::start(1).await;
    let request = |method, path| {
        shop.account.request(&client(), method, &format!("/storage/kv/namespaces/{}/{path}", shop.kv))
    };
    api_result(request(Method::PUT, "values/zeros").body(vec![0; VALUE_BYTES])).await.unwrap();
    let get = || request(Method::POST, "bulk/get").json(&json!({"keys": ["zeros"]}));
    let mut unread = Vec::new();
    let ask = async {
        for _ in 0..10 {
            unread.push(get().send().await.unwrap().error_for_status().unwrap());
        }
    };
    // The values are 80 MiB, and the answers 480.
    let grown = growth_mib(&shop, ask).await;
    assert!(grown < 400, "{grown} MiB");
    drop(unread);
    assert!(api_result(get()).await.unwrap()["values"]["zeros"] == "\0".repeat(VALUE_BYTES));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cache_match_misses_when_its_node_has_lost_its_folder() {
    let code = "export default { fetch: () => new Response(new ReadableStream({ async start(stream) {
        const say = (text) => stream.enqueue(new TextEncoder().encode(text));
        say('begun');
        await scheduler.wait(2000);
        say(await caches.default.match('http://cache/key').then(() => 'miss', String));
        stream.close();
    } })) }";
    let fleet = Fleet::start(1, 1).await;
    let answer =
        fleet.deploy(Script::new("late", code)).await.request(Method::GET, "/").send().await.unwrap();
    let sockets = fleet.nodes[0].data_dir.join("processes");
    sockets.read_dir().unwrap().for_each(|process| drop(std::fs::remove_dir_all(process.unwrap().path())));
    assert_eq!(answer.text().await.unwrap(), "begunmiss");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_question_mark_that_wrangler_does_not_escape_is_part_of_an_r2_key() {
    let shop = Shop::start(1).await;
    for key in ["q", "q?", "q?1", "q?2"] {
        shop.api(Method::PUT, &format!("/r2/buckets/files/objects/{key}"), json!(key)).await;
    }
    shop.api(Method::DELETE, "/r2/buckets/files/objects/q?1", json!({})).await;
    let listed = shop.api(Method::GET, "/r2/buckets/files/objects", json!({})).await;
    assert_eq!(Vec::from_iter(listed.as_array().unwrap().iter().map(|it| &it["key"])), ["q", "q?", "q?2"]);
}
