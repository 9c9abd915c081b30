//! What an operator learns of functions: exceptions in the log, records at a collector, and metrics.

use std::{
    sync::{Arc, Mutex},
    time::{Duration, Instant},
};

use axum::{
    Router,
    http::{HeaderMap, StatusCode, Uri},
    response::{IntoResponse, Redirect},
    routing::post,
};
use futures::future::join_all;
use leasehold_testbed::{Cluster, Dev, Reply, Scratch, Script, client, eventually, succeeds};
use serde_json::{Value, json};
use tokio::net::TcpListener;

const SHOP: &str = "import { DurableObject } from 'cloudflare:workers';
function checkOut(cart) { throw new RangeError(`no cart ${cart}`); }
export class Till extends DurableObject { ring() {} jam(cart) { checkOut(cart); } }
export default { async fetch(request, env, ctx) {
  const [, what, cart] = new URL(request.url).pathname.split('/');
  if (env.TILL) await env.TILL.getByName('till').ring();
  if (what === 'throw') checkOut(cart);
  if (what === 'jam') await env.TILL.getByName('till').jam(cart);
  if (what === 'later') ctx.waitUntil(scheduler.wait(1).then(() => checkOut(cart)));
  if (what === 'log') console.warn('é', { cart });
  if (what === 'point') env.SALES.writeDataPoint({ indexes: [cart], blobs: ['é', null], doubles: [1.5] });
  if (what === 'cut') console.error(`${cart}🎉`.slice(0, -1)), env.SALES.writeDataPoint({ blobs: ['🎉'[0], 'halved'] });
  if (what === 'long') console.error('é\"🎉\\x01'.repeat(60000));
  return new Response('', { status: what === 'own' ? 500 : 200 });
} }";

async fn exception(cluster: &Cluster, cart: &str) -> String {
    let is_it = |line: &&str| line.contains(&format!("RangeError: no cart {cart}\\n    at checkOut ("));
    eventually(cart, async || cluster.logs().lines().find(is_it).map(str::to_owned)).await
}

#[tokio::test]
async fn an_exception_is_logged_with_its_tenant_function_stack_and_ray() {
    let cluster = Dev::nodes(1).start().await;
    for script in [Script::new("plain", SHOP), Script::new("hosting", SHOP).object("TILL", "Till")] {
        let (name, app) = (script.name.clone(), cluster.deploy(script).await);
        for path in ["throw", "later"].into_iter().chain((name == "hosting").then_some("jam")) {
            let (own, cart) = (app.get("/own").await, format!("{name}-{path}"));
            let reply = app.get(&format!("/{path}/{cart}")).await;
            let line = exception(&cluster, &cart).await;
            assert!(line.contains(&format!("tenant=\"dev\" function=\"{name}\"")), "{line}");
            let ray = format!(" ray=\"{}\"", reply.header("cf-ray").unwrap());
            // An object's exception is in another process than its request.
            assert!(path == "jam" || line.contains(&ray) == (path == "throw"), "{line}");
            assert!(!line.contains(own.header("cf-ray").unwrap()), "{line}");
        }
    }
}

#[tokio::test]
async fn a_storm_of_exceptions_takes_few_lines_and_gives_no_request_anothers_stack() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(Script::new("shop", SHOP)).await;
    let (began, mut rays) = (Instant::now(), Vec::new());
    for round in 0..100 {
        let throw =
            async |cart| app.get(&format!("/throw/{cart}")).await.header("cf-ray").unwrap().to_owned();
        rays.extend(join_all((round * 5..round * 5 + 5).map(throw)).await);
    }
    eventually("the limit", async || cluster.logs().contains("are only counted").then_some(())).await;
    let logs = cluster.logs();
    let lines = Vec::from_iter(logs.lines().filter(|line| line.contains("uncaught exception")));
    assert!(lines.len() as u64 <= 20 * (1 + began.elapsed().as_secs() / 10), "{}", lines.len());
    for line in lines.iter().filter(|line| line.contains(" ray=")) {
        let cart = rays.iter().position(|ray| line.contains(ray)).unwrap();
        assert!(line.contains(&format!("no cart {cart}\\n")), "{line}");
    }
}

#[tokio::test]
async fn the_metrics_token_opens_nothing_else() {
    let cluster = Dev::nodes(1).start().await;
    let file: Value = serde_json::from_slice(&std::fs::read(cluster.file()).unwrap()).unwrap();
    let (admin, token) =
        (file["nodes"][0]["admin_url"].as_str().unwrap(), file["metrics_token"].as_str().unwrap());
    let get = |path: &str, token| Reply::to(client().get(format!("{admin}{path}")).bearer_auth(token));
    assert!(get("/metrics", token).await.ok().text().contains("leasehold_"));
    assert_eq!(get("/metrics", "other").await.status, 401);
    let scripts = format!("/client/v4/accounts/{}/workers/scripts", cluster.account.account_id);
    for path in ["/client/v4/operator/tenants", &scripts] {
        get(path, &cluster.account.api_token).await.ok();
        assert!([401, 403].contains(&get(path, token).await.status.as_u16()), "{path}");
    }
}

/// A collector that is busy at first. It keeps each record, with its resource's attributes among its own.
async fn collector() -> (String, Arc<Mutex<Option<Vec<Value>>>>) {
    let records = Arc::<Mutex<Option<Vec<Value>>>>::default();
    let kept = records.clone();
    let take = async move |headers: HeaderMap, body: String| {
        assert_eq!([&headers["x-key"], &headers["content-type"]], ["a=b", "application/json"]);
        let mut kept = kept.lock().unwrap();
        let Some(kept) = kept.as_mut() else {
            *kept = Some(Vec::new());
            return StatusCode::SERVICE_UNAVAILABLE;
        };
        let items = |list: &Value| list.as_array().unwrap().clone();
        for logs in items(&serde_json::from_str::<Value>(&body).unwrap()["resourceLogs"]) {
            for mut record in items(&logs["scopeLogs"][0]["logRecords"]) {
                for pair in [items(&logs["resource"]["attributes"]), items(&record["attributes"])].concat() {
                    record[pair["key"].as_str().unwrap()] = pair["value"].clone();
                }
                kept.push(record);
            }
        }
        StatusCode::OK
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, Router::new().route("/v1/logs", post(take))).into_future());
    (url, records)
}

#[tokio::test]
async fn a_collector_gets_data_points_and_the_logs_of_functions_that_ask_for_it() {
    let (url, records) = collector().await;
    let cluster =
        Dev::nodes(1).env("LEASEHOLD_OTLP_ENDPOINT", &url).env("LEASEHOLD_OTLP_HEADER", "X-Key=a=b");
    let (cluster, project) = (cluster.start().await, Scratch::default());
    let deploy = async |code: &str, is_on: bool| {
        let config = json!({ "name": "shop", "main": "index.js", "compatibility_date": "2026-04-01",
            "observability": { "enabled": is_on }, "analytics_engine_datasets": [{ "binding": "SALES", "dataset": "sales" }] });
        project.write("wrangler.json", config.to_string());
        project.write("index.js", code);
        succeeds(cluster.run(&["deploy", project.path().to_str().unwrap()]).await, "Serving");
    };
    let all = || records.lock().unwrap().clone().unwrap_or_default();
    let find = async |text: &str| {
        eventually(text, async || all().into_iter().find(|it| it.to_string().contains(text))).await
    };
    let (app, text) = (cluster.app("shop"), |text: &str| json!({ "stringValue": text }));

    deploy(SHOP, true).await;
    app.get("/log/first").await.ok();
    let line = find("first").await;
    assert_eq!(line["body"], text("é { cart: 'first' }"));
    assert_eq!([&line["service.namespace"], &line["service.name"]], [&text("dev"), &text("shop")]);
    assert_eq!(line["severityText"], "WARN");
    let reply = app.get("/throw/second").await;
    let thrown = find("no cart second\\n    at checkOut").await;
    assert_eq!(thrown["leasehold.ray"], text(reply.header("cf-ray").unwrap()));

    app.get("/cut/party").await.ok();
    assert_eq!(find("party").await["body"], text("party\u{fffd}"));
    assert_eq!(find("halved").await["analytics.blobs"]["arrayValue"]["values"][0], text("\u{fffd}"));
    app.get("/long").await.ok();
    let pieces = || {
        let errors = all().into_iter().filter(|it| it["severityText"] == "ERROR");
        let texts = errors.map(|it| it["body"]["stringValue"].as_str().unwrap().to_owned());
        String::from_iter(texts.filter(|text| text.len() > 1000))
    };
    eventually("the long line", async || (pieces() == "é\"🎉\x01".repeat(60_000)).then_some(())).await;

    deploy(SHOP, false).await;
    for path in ["/log/unasked", "/throw/unasked", "/point/third"] {
        app.get(path).await;
    }
    let point = find("third").await;
    assert_eq!(point["analytics.dataset"], text("sales"));
    assert_eq!(point["analytics.blobs"]["arrayValue"]["values"], json!([text("é"), text("")]));
    assert_eq!(point["analytics.doubles"]["arrayValue"]["values"], json!([{ "doubleValue": 1.5 }]));

    let script = "addEventListener('fetch', (it) => { SALES.writeDataPoint({ blobs: ['fourth'] }); it.respondWith(new Response()); })";
    deploy(script, false).await;
    app.get("/").await.ok();
    find("fourth").await;
    assert!(!json!(all()).to_string().contains("unasked"));
}

#[tokio::test]
async fn only_records_that_a_collector_takes_are_counted_as_sent() {
    let arrivals = Arc::<Mutex<Vec<(String, Instant)>>>::default();
    let seen = arrivals.clone();
    let take = async move |uri: Uri, body: String| {
        let tries = |word| seen.lock().unwrap().iter().filter(|(body, _)| body.contains(word)).count();
        let answer = match () {
            () if body.contains("redirected") => {
                (StatusCode::FOUND, [("location", "/login")]).into_response()
            }
            () if body.contains("moved") && uri.query().is_none() => {
                Redirect::permanent("/v1/logs?new").into_response()
            }
            () if body.contains("rejected") => {
                r#"{"partialSuccess": {"rejectedLogRecords": "1"}}"#.into_response()
            }
            () if body.contains("paused") && tries("paused") == 0 => {
                (StatusCode::TOO_MANY_REQUESTS, [("retry-after", "2")]).into_response()
            }
            () if body.matches("crowd").count() > 2 => StatusCode::PAYLOAD_TOO_LARGE.into_response(),
            () => "{}".into_response(),
        };
        seen.lock().unwrap().push((body, Instant::now()));
        answer
    };
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}/", listener.local_addr().unwrap());
    let routes = Router::new().route("/v1/logs", post(take)).fallback(async || "Please sign in");
    tokio::spawn(axum::serve(listener, routes).into_future());

    let cluster = Dev::nodes(1).env("LEASEHOLD_OTLP_ENDPOINT", &url).start().await;
    let sales = json!({ "type": "analytics_engine", "name": "SALES", "dataset": "sales" });
    let app = cluster.deploy(Script::new("shop", SHOP).binding(sales)).await;
    let metrics = cluster.account.api_url.replace("/client/v4", "/metrics");
    let counts = async || {
        let text =
            Reply::to(client().get(&metrics).bearer_auth(&cluster.account.api_token)).await.ok().text();
        ["sent", "dropped"].map(|outcome| {
            let name = format!("leasehold_collector_records_total{{outcome=\"{outcome}\"}} ");
            text.lines().find_map(|line| line.strip_prefix(&name)?.parse().ok()).unwrap_or(0)
        })
    };
    for (word, records, totals) in [
        ("redirected", 1, [0, 1]),
        ("rejected", 1, [0, 2]),
        ("moved", 1, [1, 2]),
        ("paused", 1, [2, 2]),
        ("crowd", 9, [11, 2]),
    ] {
        let path = format!("/point/{word}");
        join_all((0..records).map(|_| app.get(&path))).await;
        eventually(word, async || (counts().await == totals).then_some(())).await;
    }
    let arrivals = arrivals.lock().unwrap();
    let paused =
        Vec::from_iter(arrivals.iter().filter(|(body, _)| body.contains("paused")).map(|(_, at)| *at));
    assert!(paused[1] - paused[0] >= Duration::from_secs(2));
}
