//! Routes, custom domains, schedules, static assets and tails.

use std::{
    collections::BTreeSet,
    time::{Duration, Instant},
};

use leasehold_testbed::{Reply, api_result, client, eventually, reqwest::Method};
use serde_json::{Value, json};
use tokio::io::{AsyncBufReadExt, BufReader};

use super::{Project, on_both_releases};

on_both_releases!(
    routes_and_schedules,
    static_assets,
    tail_hears_every_node,
    tail_hears_objects_and_resets_none
);

async fn routes_and_schedules(project: Project) {
    let at = async |host: &str, path: &str| {
        let reply = project.cluster.host(host).via(1).get(path).await;
        if reply.status == 404 { "nothing".to_owned() } else { reply.ok().text() }
    };
    let api_routes =
        json!([{ "pattern": "shop.example.com/api/*", "zone_name": "example.com" }, "*.example.org/*"]);
    project
        .configure("site", json!({ "routes": [{ "pattern": "shop.example.com", "custom_domain": true }] }));
    project.answer("'site'");
    project.run("deploy").await;
    project.configure("api", json!({ "routes": api_routes, "triggers": { "crons": ["0 3 * * *"] } }));
    project.answer("'api'");
    project.run("deploy").await;
    assert_eq!(at("shop.example.com", "/seats").await, "site");
    assert_eq!(at("shop.example.com", "/api/seats?row=1").await, "api");
    assert_eq!(at("a.b.example.org", "/").await, "api");
    let schedules = project.account.request(&client(), Method::GET, "/workers/scripts/api/schedules");
    assert_eq!(api_result(schedules).await.unwrap()["schedules"][0]["cron"], "0 3 * * *");

    project
        .configure("api", json!({ "routes": [{ "pattern": "shop.example.com/v2/*", "zone_id": "f00d" }] }));
    project.run("deploy").await;
    assert_eq!(at("shop.example.com", "/api/seats").await, "site");
    assert_eq!(at("a.b.example.org", "/").await, "nothing");

    project.configure("rival", json!({ "routes": ["shop.example.com/v2/*"] }));
    project.refused("deploy", "\"api\"").await;
    project.configure("api", json!({ "triggers": { "crons": ["61 * * * *"] } }));
    project.refused("triggers deploy", "61 * * * *").await;
}

async fn static_assets(project: Project) {
    let large = "0123456789".repeat(600_000);
    for (name, text) in [
        ("index.html", "home"),
        ("docs/é page.html", "page"),
        ("empty.txt", ""),
        ("large.txt", &large),
        ("404.html", "lost"),
        ("_headers", "/docs/*\n  X-Section: docs\n"),
        ("_redirects", "/start / 301\n"),
    ] {
        project.folder.write(&format!("public/{name}"), text);
    }
    (0..600).for_each(|n| project.folder.write(&format!("public/many/{n}.css"), n.to_string()));
    let assets = json!({ "directory": "public", "binding": "ASSETS", "not_found_handling": "404-page", "run_worker_first": ["/api/*"] });
    project.configure("site", json!({ "assets": assets }));
    project
        .answer("`function, ${await (await env.ASSETS.fetch(new URL('/many/7.css', request.url))).text()}`");
    project.run("deploy").await;

    let site = project.app("site").via(1);
    assert_eq!(project.served("site").await, "home");
    assert_eq!(site.get("/api/x").await.ok().text(), "function, 7");
    assert_eq!(site.get("/empty.txt").await.ok().text(), "");
    assert!(site.get("/large.txt").await.ok().text() == large);
    assert_eq!(site.get("/start").await.header("location"), Some("/"));
    let (page, lost) = (site.get("/docs/%C3%A9%20page").await.ok(), site.get("/none").await);
    assert_eq!((page.header("x-section"), page.text().as_str()), (Some("docs"), "page"));
    assert!(page.header("content-type").unwrap().starts_with("text/html"));
    assert_eq!((lost.status.as_u16(), lost.text().as_str()), (404, "lost"));
    let again = site
        .request(Method::GET, "/docs/%C3%A9%20page")
        .header("if-none-match", page.header("etag").unwrap());
    assert_eq!(Reply::to(again).await.status, 304);

    project.folder.write("public/index.html", "new home");
    let alone =
        json!({ "name": "site", "compatibility_date": "2026-01-01", "assets": { "directory": "public" } });
    project.folder.write("wrangler.jsonc", alone.to_string());
    assert!(project.run("deploy").await.contains("Found 1 new or modified"));
    assert_eq!(project.served("site").await, "new home");
    assert_eq!(site.get("/api/x").await.status, 404);
    project.cluster.run(&["tenant", "sweep", "acme"]).await;
    assert_eq!(project.app("site").via(0).get("/many/599.css").await.ok().text(), "599");
    project.run("rollback").await;
    assert_eq!(project.served("site").await, "home");
}

async fn tail_hears_every_node(project: Project) {
    project.configure("shop", json!({}));
    project.answer("console.log('said', request.method, new URL(request.url).pathname)");
    project.run("deploy").await;
    let mut tail = project.command("tail --format json --method GET").spawn().unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines();
    let mut heard = BTreeSet::new();
    eventually("the tail has heard both nodes", async || {
        for node in 0..2 {
            project.app("shop").via(node).post("/filtered", "").await.ok();
            project.app("shop").via(node).get(&format!("/node{node}")).await.ok();
        }
        while let Ok(line) = tokio::time::timeout(Duration::from_millis(200), lines.next_line()).await {
            let line = line.unwrap().expect("the tail ended");
            assert!(!line.contains("/filtered"));
            heard.extend(line.trim().starts_with("\"/node").then(|| line.trim().to_owned()));
        }
        (heard.len() == 2).then_some(())
    })
    .await;
}

async fn tail_hears_objects_and_resets_none(project: Project) {
    let bindings = json!({ "bindings": [{ "name": "SEATS", "class_name": "Seats" }] });
    let migrations = json!([{ "tag": "1", "new_sqlite_classes": ["Seats"] }]);
    project.configure("shop", json!({ "durable_objects": bindings, "migrations": migrations }));
    project.folder.write(
        "index.js",
        "import { DurableObject } from 'cloudflare:workers';
         export class Seats extends DurableObject {
           instance = crypto.randomUUID();
           fetch({ url }) {
             if (url.endsWith('8')) throw new RangeError('sold out');
             console.log({ row: 7 });
             return new Response(this.instance);
           }
           book() { throw new TypeError('no such seat') }
           async wind() { await this.ctx.storage.setAlarm(Date.now()) }
           alarm() { console.log('rang') }
         }
         export default { async fetch(_, { SEATS }) {
           await SEATS.getByName('a').book().catch(() => {});
           await SEATS.getByName('a').wind();
           await SEATS.getByName('a').fetch('http://seats/8').catch(() => {});
           return SEATS.getByName('a').fetch('http://seats/7');
         } }",
    );
    project.run("deploy").await;
    let instance = project.app("shop").get("/").await.ok().text();

    let mut tail = project.command("tail --format json").spawn().unwrap();
    let mut lines = BufReader::new(tail.stdout.take().unwrap()).lines();
    let (mut printed, mut heard_since) = (String::new(), None);
    eventually("the tail has heard lines, exceptions and an alarm for a while", async || {
        assert_eq!(project.app("shop").get("/").await.ok().text(), instance);
        while let Ok(line) = tokio::time::timeout(Duration::from_millis(200), lines.next_line()).await {
            printed += &line.unwrap().expect("the tail ended");
        }
        assert!(!printed.contains("http://glue") && !printed.contains("\\u001e"), "{printed}");
        let events = serde_json::Deserializer::from_str(&printed).into_iter::<Value>();
        let events: Vec<_> = events.map_while(Result::ok).collect();
        let find = |path, value: &str| events.iter().find(|it| it.pointer(path) == Some(&json!(value)));
        let line = find("/logs/0/message/0", "{ row: 7 }")?;
        assert_eq!([&line["entrypoint"], &line["object"]], ["Seats", "a"]);
        assert_eq!(find("/exceptions/0/message", "sold out")?["exceptions"][0]["name"], "RangeError");
        assert_eq!(find("/exceptions/0/message", "no such seat")?["outcome"], "exception");
        find("/logs/0/message/0", "rang")?;
        events.iter().find(|it| it["event"]["scheduledTime"].is_string() && it["outcome"] == "ok")?;
        (heard_since.get_or_insert_with(Instant::now).elapsed() > Duration::from_secs(2)).then_some(())
    })
    .await;
    let shows_calls =
        ["rpcMethod", "http://seats/7", "\"status\"", "\"row\": 7"].iter().all(|part| printed.contains(part));
    leasehold_testbed::expected_failure("names no call", async {
        assert!(shows_calls, "the tail names no call")
    })
    .await;
}
