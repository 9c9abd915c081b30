//! Functions' spans at a collector. What it was sent is left in `target/tmp/traces.jsonl`.

use std::sync::{Arc, Mutex};

use axum::{Router, routing::post};
use futures::future::join_all;
use leasehold_testbed::{Dev, Scratch, eventually, succeeds};
use serde_json::{Value, json};
use tokio::net::TcpListener;

const SHOP: &str = "import { DurableObject, tracing } from 'cloudflare:workers';
export class Till extends DurableObject {
  async ring() { await this.ctx.storage.setAlarm(Date.now()); }
  look() {}
  alarm() {}
  fetch() { return new Response(); }
}
export default {
  async fetch(request, env, ctx) {
    const till = env.TILL.getByName('till');
    if (!request.url.endsWith('/pay')) return await till.look(), Response.json(tracing.enterSpan('s', (it) => it.spanContext().traceFlags === 1));
    tracing.enterSpan('price', (span) => span.setAttributes({ half: '🎉'[0], sum: NaN }));
    ctx.waitUntil(env.JOBS.send('job'));
    await till.ring();
    await till.fetch(request);
    throw new RangeError('no cart');
  },
  queue() {},
}";

/// Each with its own and its resource's attributes as fields.
fn spans_in(exports: &str) -> Vec<Value> {
    let items = |list: &Value| list.as_array().cloned().unwrap_or_default();
    let (exports, mut spans) = (exports.lines().map(|it| it.parse::<Value>().unwrap()), Vec::new());
    for source in exports.flat_map(|export| items(&export["resourceSpans"])) {
        for mut span in items(&source["scopeSpans"][0]["spans"]) {
            for pair in [items(&source["resource"]["attributes"]), items(&span["attributes"])].concat() {
                let value = pair["value"].as_object().unwrap().values().next().unwrap();
                span[pair["key"].as_str().unwrap()] = value.clone();
            }
            spans.push(span);
        }
    }
    spans
}

#[tokio::test]
async fn a_collector_gets_the_sampled_spans_of_a_function_that_asks_and_none_of_the_glues() {
    let exports = Arc::<Mutex<String>>::default();
    let kept = exports.clone();
    let take = async move |body: String| kept.lock().unwrap().push_str(&(body + "\n"));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/v1/traces", post(take))).into_future());
    let cluster = Dev::nodes(2).env("LEASEHOLD_OTLP_ENDPOINT", &url).start().await;
    let (app, project) = (cluster.app("shop"), Scratch::default());
    let deploy = async |traces: Value| {
        let config = json!({
            "name": "shop", "main": "index.js", "compatibility_date": "2026-04-01",
            "observability": { "traces": traces },
            "durable_objects": { "bindings": [{ "name": "TILL", "class_name": "Till" }] },
            "migrations": [{ "tag": "1", "new_sqlite_classes": ["Till"] }],
            "queues": {
                "producers": [{ "binding": "JOBS", "queue": "jobs" }],
                "consumers": [{ "queue": "jobs", "max_batch_size": 1 }],
            },
        });
        project.write("wrangler.json", config.to_string());
        project.write("index.js", SHOP);
        let printed = succeeds(cluster.run(&["deploy", project.path().to_str().unwrap()]).await, "Serving");
        assert!(!printed.contains("observability"), "{printed}");
    };
    let all = || spans_in(&exports.lock().unwrap());
    let find = async |key: &str, value: &str| {
        eventually(value, async || all().into_iter().find(|span| span[key] == value)).await
    };
    let traced_of_100 = async |path| {
        let replies = join_all((0..100).map(|_| app.get(path))).await;
        replies.into_iter().map(|reply| reply.ok().text()).filter(|text| text == "true").count()
    };

    deploy(json!({ "enabled": false })).await;
    assert_eq!(traced_of_100("/unasked").await, 0);

    deploy(json!({ "enabled": true })).await;
    // The object serves on in its old process while it has calls, so it may miss the first that are traced.
    let is_till_traced = || all().iter().any(|span| span["cloudflare.entrypoint"] == "Till");
    let all_trace = async || (traced_of_100("/").await == 100 && is_till_traced()).then_some(());
    eventually("every process traces", all_trace).await;
    let reply = app.get("/pay").await;
    let (price, write) = (find("name", "price").await, find("name", "durable_object_storage_setAlarm").await);
    for handler in ["alarm", "queue"] {
        assert_eq!(find("cloudflare.handler_type", handler).await["parentSpanId"], Value::Null);
    }
    let sent = exports.lock().unwrap().clone();
    std::fs::write(concat!(env!("CARGO_TARGET_TMPDIR"), "/traces.jsonl"), &sent).unwrap();
    for text in ["unasked", "leasehold.invalid", "http://glue", "nowhere", "__leasehold"] {
        assert!(!sent.contains(text), "{text}");
    }
    let request = find("spanId", price["parentSpanId"].as_str().unwrap()).await;
    assert_eq!([&request["service.namespace"], &request["service.name"]], ["dev", "shop"]);
    assert_eq!(request["leasehold.ray"], reply.header("cf-ray").unwrap());
    assert!(request["events"].to_string().contains("no cart"));
    assert_eq!(price["sum"], "NaN");
    let callee = find("spanId", write["parentSpanId"].as_str().unwrap()).await;
    let caller = find("spanId", callee["jsrpc.caller_span_id"].as_str().unwrap()).await;
    assert_eq!([&caller["traceId"], &caller["jsrpc.method"]], [&request["traceId"], &json!("ring")]);

    deploy(json!({ "enabled": true, "head_sampling_rate": 0.3 })).await;
    eventually("the new rate", async || (traced_of_100("/").await < 50).then_some(())).await;
    let traced = traced_of_100("/sampled").await;
    let arrived = || all().iter().filter(|span| span["url.path"] == "/sampled").count();
    eventually("the sampled ones", async || (traced > 0 && arrived() == traced).then_some(())).await;
}
