use std::time::{Duration, Instant};

use leasehold_testbed::{Launch, Reply, Script, Treatment, eventually, reqwest::Method};
use serde_json::json;
use tokio::time::sleep;

use super::{Shop, attempt};

#[tokio::test(flavor = "multi_thread")]
async fn a_cached_read_follows_a_write_on_another_node() {
    let shop = Shop::start(3).await;
    let read = async |node| shop.run(node, "call", json!(["KV", "getWithMetadata", "price"])).await;
    assert_eq!(read(1).await["value"], json!(null));
    for price in ["10", "20"] {
        shop.run(0, "call", json!(["KV", "put", "price", price])).await;
        assert_eq!(read(0).await["value"], price);
        sleep(Duration::from_millis(1100)).await;
        assert_eq!(read(1).await["value"], price);
    }
    eventually("a read hits the cache", async || (read(1).await["cacheStatus"] == "HIT").then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_cache_outlasts_an_outage_but_not_its_ttl() {
    let shop = Shop::start(2).await;
    shop.run(0, "call", json!(["KV", "put", "price", "10"])).await;
    let read =
        async |ttl| attempt(&shop.app(1), "call", json!(["KV", "get", "price", {"cacheTtl": ttl}])).await;
    assert_eq!(read(30).await.unwrap(), "10");
    shop.fleet.store.treat(|_| Treatment::Reset);
    // The owner goes on answering until its lease ends.
    sleep(Duration::from_secs(5)).await;
    assert_eq!(read(30).await.unwrap(), "10");
    sleep(Duration::from_secs(26)).await;
    assert_eq!(read(600).await.unwrap(), "10");
    assert!(read(30).await.unwrap_err().contains("KV GET failed: 503"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_large_namespace_lists_in_order_after_every_node_is_replaced() {
    let mut shop = Shop::start(3).await;
    let ids = 1..=20_000;
    for ids in ids.clone().collect::<Vec<u32>>().chunks(10_000) {
        let pairs = ids.iter().map(|id| json!({"key": format!("received/{id}"), "value": "v"}));
        shop.api(Method::PUT, &format!("/storage/kv/namespaces/{}/bulk", shop.kv), pairs.collect()).await;
    }
    let open = shop.metric("leasehold_native_objects_open").await;
    assert!(open.iter().all(|count| *count < 16.0), "one node has every partition: {open:?}");
    shop.replace_all_nodes().await;
    let mut expected: Vec<_> = ids.collect();
    expected.sort_by_key(u32::to_string);
    assert_eq!(shop.run(2, "queueAudit", json!([])).await, json!(expected));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_follows_a_write_through_its_node_wherever_either_is_forwarded() {
    let mut shop = Shop::start(2).await;
    // A node outside the tenant's region forwards each function to one of the two inside it.
    shop.fleet.add_node(Launch::default().env("LEASEHOLD_REGION", "far")).await.ready().await;
    let mut apps = Vec::new();
    for number in 0..8 {
        let kv = json!({"type": "kv_namespace", "name": "KV", "namespace_id": shop.kv});
        let script = Script::new(&format!("copy{number}"), include_str!("app.js")).binding(kv);
        apps.push(shop.fleet.deploy(script).await.via(2));
    }
    // But a socket is never forwarded, and the function that it started then stays too.
    Reply::to(apps[0].request(Method::GET, "/").header("upgrade", "websocket")).await;

    for (price, writer) in apps.iter().cycle().take(16).enumerate() {
        attempt(writer, "call", json!(["KV", "put", "price", price.to_string()])).await.unwrap();
        for reader in &apps {
            let read = attempt(reader, "call", json!(["KV", "get", "price"])).await.unwrap();
            assert_eq!(read, price.to_string(), "{} missed {}'s write", reader.host, writer.host);
        }
    }
    assert!(shop.metric("leasehold_requests_forwarded_total").await[2] > 100.0);
    let read = async || attempt(&apps[1], "call", json!(["KV", "getWithMetadata", "price"])).await.unwrap();
    eventually("forwarded reads hit the cache", async || {
        (read().await["cacheStatus"] == "HIT").then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_follows_a_write_that_a_forwarded_request_makes_while_it_streams() {
    const STREAMER: &str = "export default { fetch(request, { KV }) {
        const { readable, writable } = new TextEncoderStream(), writer = writable.getWriter();
        writer.write('begun ').then(() => scheduler.wait(100))
            .then(() => KV.put('price', new URL(request.url).pathname.slice(1)))
            .then(() => writer.write('written')).then(() => scheduler.wait(5000)).then(() => writer.close());
        return new Response(readable);
    } }";
    let mut shop = Shop::start(1).await;
    shop.fleet.add_node(Launch::default().env("LEASEHOLD_REGION", "far")).await.ready().await;
    let kv = json!({"type": "kv_namespace", "name": "KV", "namespace_id": shop.kv});
    let (writer, reader) =
        (shop.fleet.deploy(Script::new("streamer", STREAMER).binding(kv)).await.via(1), shop.app(1));
    // A socket is never forwarded, so the reader stays on the far node.
    Reply::to(reader.request(Method::GET, "/").header("upgrade", "websocket")).await;

    let read = async || attempt(&reader, "call", json!(["KV", "get", "price"])).await.unwrap();
    for price in 0..8 {
        read().await;
        let mut response = writer.request(Method::GET, &format!("/{price}")).send().await.unwrap();
        while !response.chunk().await.unwrap().unwrap().ends_with(b"n") {}
        assert_eq!(read().await, price.to_string());
    }
    assert!(shop.metric("leasehold_requests_forwarded_total").await[1] > 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_follows_a_write_that_a_forwarded_request_makes_after_its_answer() {
    const LATER: &str = "export default { fetch(request, { KV, WITNESS }, ctx) {
        const write = () => KV.put('price', new URL(request.url).pathname.slice(1));
        ctx.waitUntil(scheduler.wait(100).then(write).then(() => fetch(WITNESS)));
        return new Response('done');
    } }";
    let mut shop = Shop::start(1).await;
    shop.fleet.add_node(Launch::default().env("LEASEHOLD_REGION", "far")).await.ready().await;
    let witness = tokio::net::TcpListener::bind((shop.fleet.outside, 0)).await.unwrap();
    let kv = json!({"type": "kv_namespace", "name": "KV", "namespace_id": shop.kv});
    let later =
        Script::new("later", LATER).var("WITNESS", format!("http://{}/", witness.local_addr().unwrap()));
    let (writer, reader) = (shop.fleet.deploy(later.binding(kv)).await.via(1), shop.app(1));
    // A socket is never forwarded, so the reader stays on the far node.
    Reply::to(reader.request(Method::GET, "/").header("upgrade", "websocket")).await;

    let read = async || attempt(&reader, "call", json!(["KV", "get", "price"])).await.unwrap();
    // Kept open, so that each request dials once.
    let mut calls = Vec::new();
    for price in 0..8 {
        read().await;
        writer.get(&format!("/{price}")).await.ok();
        calls.push(witness.accept().await.unwrap());
        assert_eq!(read().await, price.to_string());
    }
    assert!(shop.metric("leasehold_requests_forwarded_total").await[1] > 0.0);
}

#[tokio::test(flavor = "multi_thread")]
async fn keys_and_messages_expire_under_an_owner_that_never_saw_them_written() {
    let mut shop = Shop::start(1).await;
    let retention = json!({"settings": {"message_retention_period": 60}});
    shop.api(Method::PATCH, &format!("/queues/{}", shop.queue), retention).await;
    let written = Instant::now();
    shop.run(0, "call", json!(["KV", "put", "offer", "10", {"expirationTtl": 60}])).await;
    shop.run(0, "queueWrite", json!([1])).await;
    shop.replace_all_nodes().await;

    let call = async |call| shop.run(0, "call", call).await;
    let key_is_gone = async || call(json!(["KV", "get", "offer"])).await.is_null().then(|| written.elapsed());
    let queue_is_empty =
        async || (call(json!(["QUEUE", "metrics"])).await["backlogCount"] == 0).then(|| written.elapsed());
    let (key, message) = tokio::join!(
        eventually("the key expires", key_is_gone),
        eventually("the message does", queue_is_empty)
    );
    // A key's expiry is in whole seconds.
    assert!(key.as_secs() >= 59 && message.as_secs() >= 59, "{key:?} and {message:?}");
    assert_eq!(call(json!(["KV", "list"])).await["keys"], json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_key_has_the_last_second_of_its_ttl() {
    let shop = Shop::start(1).await;
    let mut shortest = f64::MAX;
    // A put that is under way as a second begins loses nothing.
    for _ in 0..20 {
        let sent = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs_f64();
        shop.run(0, "call", json!(["KV", "put", "session", "", {"expirationTtl": 60}])).await;
        let listed = shop.run(0, "call", json!(["KV", "list"])).await;
        shortest = shortest.min(listed["keys"][0]["expiration"].as_f64().unwrap() - sent);
    }
    assert!(shortest >= 60.0, "it has {shortest} s");
}
