//! Functions' stored logs.

use std::collections::BTreeSet;

use leasehold_testbed::{Minio, Treatment, fails, reqwest::StatusCode, tools};

use super::{tokens::token, *};

fn shop(name: &str, share: Option<f64>) -> Script {
    let observability = json!({ "enabled": share.is_some(), "head_sampling_rate": share });
    Script::new(name, include_str!("logs.js")).object("TILL", "Till").set("observability", observability)
}

async fn ray(app: &App, path: &str) -> String {
    app.get(path).await.header("cf-ray").unwrap().to_owned()
}

async fn search(account: &Account, query: &str) -> Vec<Value> {
    let found = result(account, &format!("GET /logs?limit=5000&{query}"), Value::Null).await;
    assert_eq!((&found["gaps"], &found["unsearched_until_ms"]), (&json!([]), &Value::Null));
    found["entries"].as_array().unwrap().clone()
}

async fn at_least(count: usize, account: &Account, query: &str) -> Vec<Value> {
    eventually(query, async || Some(search(account, query).await).filter(|found| found.len() >= count)).await
}

/// Each entry's kind and first line, sorted.
fn summary<'a>(entries: impl IntoIterator<Item = &'a Value>) -> Vec<String> {
    let line = |it: &Value| {
        let (kind, text) = (it["kind"].as_str().unwrap(), it["text"].as_str().unwrap());
        let text = text.lines().next().unwrap_or_default();
        format!(
            "{kind} {}",
            text.rsplit(".localhost")
                .next()
                .unwrap()
                .trim_start_matches(|it: char| it == ':' || it.is_numeric())
        )
    };
    let mut lines = Vec::from_iter(entries.into_iter().map(line));
    lines.sort();
    lines
}

fn of<'a>(entries: &'a [Value], ray: &'a str) -> impl Iterator<Item = &'a Value> {
    entries.iter().filter(move |entry| entry["ray"] == ray)
}

#[tokio::test]
async fn failures_are_kept_with_their_own_lines_and_the_rest_is_sampled_whole() {
    let cluster = Cluster::start(2).await;
    let account = &cluster.account;
    result(account, "POST /queues", json!({ "queue_name": "jobs" })).await;
    let jobs = json!({ "type": "queue", "name": "JOBS", "queue_name": "jobs" });
    let all = cluster.deploy(shop("all", Some(1.0)).binding(jobs)).await;
    let consumer = json!({ "type": "worker", "script_name": "all", "settings": { "batch_size": 1 } });
    result(account, "POST /queues/jobs/consumers", consumer).await;
    let half = cluster.deploy(shop("half", Some(0.5))).await;
    let quiet = cluster.deploy(shop("quiet", None)).await;
    let spinning = cluster.deploy(shop("spinning", None).set("limits", json!({ "cpu_ms": 50 }))).await;

    let paths = Vec::from_iter((0..60).map(|cart| format!("/{}/{cart}", ["200", "502", "throw"][cart % 3])));
    let nodes = [quiet.via(0), quiet.via(1)];
    let rays = join_all(paths.iter().zip(nodes.iter().cycle()).map(|(path, app)| ray(app, path))).await;
    join_all((0..100).map(|_| half.get("/200/7"))).await;
    for (app, path) in [(&all, "/404/a"), (&all, "/send/b"), (&all, "/wind/c"), (&quiet, "/wind/d")] {
        app.get(path).await;
    }
    let spun = ray(&spinning, "/spin/e").await;

    let found = at_least(20 * 2 + 20 * 3 + 3, account, "function=quiet").await;
    for (cart, (path, ray)) in paths.iter().zip(&rays).enumerate() {
        let what = path.split('/').nth(1).unwrap();
        let line = format!("console cart {cart} is 100% {{ what: '{what}' }}");
        let (thrown, request) = (format!("exception RangeError: no cart {cart}"), format!("request {path}"));
        let expected = [vec![], vec![line.clone(), request.clone()], vec![line, thrown, request]];
        assert_eq!(summary(of(&found, ray)), expected[cart % 3]);
    }
    let of_the_alarm = Vec::from_iter(found.iter().filter(|entry| entry["object"] == "Till till %s"));
    let expected = ["alarm ", "console rang", "exception RangeError: no cart of the alarm"];
    assert_eq!(summary(of_the_alarm.iter().copied()), expected);
    assert!(of_the_alarm.iter().all(|entry| entry["ray"] == of_the_alarm[0]["ray"]));
    assert_eq!(found.len(), 103, "{:?}", summary(&found));

    let sampled = eventually("whole requests", async || {
        let found = search(account, "function=half").await;
        let is_whole = |entry: &Value| of(&found, entry["ray"].as_str().unwrap()).count() == 2;
        (found.len() >= 2 * 20 && found.iter().all(is_whole)).then_some(found.len() / 2)
    });
    assert!(sampled.await <= 80);
    let found = summary(&at_least(3 * 2 + 2 + 3 + 2, account, "function=all").await);
    for line in ["queue jobs: 1 message", "console b", "alarm retry 1", "request /404/a"] {
        assert!(found.iter().any(|it| it == line), "{line} {found:?}");
    }

    let printed = succeed(&cluster, &["logs", "--ray", &rays[2]]).await;
    assert!(
        printed.contains("  500  ") && printed.contains("at checkOut (") && !printed.contains("leasehold:"),
        "{printed}"
    );
    succeeds(cluster.run(&["logs", "--ray", &spun]).await, "exceeded its CPU time limit");
    assert_eq!(succeed(&cluster, &["logs", "--status=4xx", "--since=1h"]).await.lines().count(), 2);
    assert_eq!(succeed(&cluster, &["logs", "--failed", "--until=1h"]).await, "");
    fails(cluster.run(&["logs", "--since=1h", "--until=2h"]).await, "ends before it starts");
    assert!(send(account, "GET /logs?status=bad", Value::Null).await.text().contains("such as 404"));

    // A tenant reads its own with Wrangler's variables, and a token for one function reads only that one's.
    let limited = token(&cluster, &["--name=ci", "--function=all", "--read-only"]).await;
    let as_limited = async |arguments: &[&str]| {
        let mut command = tokio::process::Command::new(tools::leasehold());
        command.arg("logs").args(arguments).env_remove("LEASEHOLD_CLUSTER").envs([
            ("CLOUDFLARE_API_BASE_URL", &limited.api_url),
            ("CLOUDFLARE_API_TOKEN", &limited.api_token),
            ("CLOUDFLARE_ACCOUNT_ID", &limited.account_id),
        ]);
        command.output().await.unwrap()
    };
    succeeds(as_limited(&["all", "--search=JOBS:"]).await, "queue ok");
    fails(as_limited(&["quiet"]).await, "only for the Worker");
    fails(as_limited(&[]).await, "only for the Worker");
    let other = result(&limited, "GET /workers/scripts/all/logs?function=quiet", Value::Null).await;
    assert!(!other.to_string().contains("quiet"));
    assert!(search(&create_tenant(&cluster, "other").await, "").await.is_empty());
}

#[tokio::test]
async fn each_way_to_fail_is_kept_once_with_its_ray_after_its_lines() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(shop("shop", None).set("compatibility_date", json!("2026-06-01"))).await;
    let mut asked = Vec::new();
    for (path, kinds, text) in [
        ("/later/a", "console exception", "no cart a"),
        ("/unhandled/b", "console exception", "no cart b"),
        ("/object/c", "request console exception", r#"{"cart":"c"}"#),
        ("/cause/d", "request console exception", "Caused by: Error: d\n    at "),
        ("/503/e", "request console console", "Error: e\n    at "),
    ] {
        asked.push((ray(&app, path).await, kinds, text));
    }
    let found = at_least(13, &cluster.account, "").await;
    for (ray, kinds, text) in asked {
        assert_eq!(Vec::from_iter(of(&found, &ray).map(|it| it["kind"].as_str().unwrap())).join(" "), kinds);
        let last = of(&found, &ray).last().unwrap()["text"].as_str().unwrap();
        assert!(last.contains(text) && !last.contains("leasehold:"), "{last}");
    }
    assert_eq!(found.len(), 13, "{:?}", summary(&found));
    fails(cluster.run(&["logs", "shpo"]).await, "has no function \"shpo\"");
}

#[tokio::test(flavor = "multi_thread")]
async fn entries_outlast_their_keeper_stay_in_their_region_and_go_with_their_tenant() {
    let mut fleet = Fleet::empty(Minio::start().await);
    let west = Launch::default().env("LEASEHOLD_REGION", "west");
    let west = west.env("LEASEHOLD_LOG_BUCKET", fleet.minio.add_bucket("west"));
    fleet.add_coordinator(Launch::default()).await;
    for launch in [west.clone(), west, Launch::default()] {
        fleet.add_node(launch).await;
    }
    fleet.ready().await;
    let account =
        &from_variables(&succeeds(fleet.run(&["tenant", "create", "acme", "--region=west"]).await, ""));
    let account =
        &Account { api_url: format!("http://{}/client/v4", fleet.nodes[2].admin), ..account.clone() };
    account.publish(&client(), &shop("shop", None)).await.unwrap();

    // The keeper's puts land, and it dies before it hears so.
    let (sender, mut keepers) = tokio::sync::mpsc::unbounded_channel();
    fleet.store.treat(move |request| {
        if request.method == Method::PUT && request.path.contains("/logbook/pages/") {
            _ = sender.send(request.sender);
            return Treatment::LandInSilence;
        }
        Treatment::Pass
    });
    let app = App::new("shop.acme.localhost", vec![fleet.addresses()[2]]);
    let mut rays = BTreeSet::from_iter(join_all((0..30).map(|_| ray(&app, "/500/a"))).await);
    let keeper = keepers.recv().await;
    rays.extend(join_all((0..30).map(|_| ray(&app, "/500/b"))).await);
    tokio::time::sleep(std::time::Duration::from_millis(1500)).await;
    fleet.nodes[..2].iter().find(|node| Some(node.ip) == keeper).unwrap().destroy();
    fleet.store.heal();
    let found = at_least(60, account, "status=500").await;
    assert_eq!(BTreeSet::from_iter(found.iter().map(|it| it["ray"].as_str().unwrap().to_owned())), rays);
    assert_eq!(found.len(), 60);

    let pages = |bucket: &str| {
        files_under(&fleet.minio.folder().join(format!("../{bucket}/cluster/logbook/pages"))).len()
    };
    assert!(pages("west") > 0 && fleet.minio.list().await.iter().all(|(key, _)| !key.contains("logbook/")));
    succeeds(fleet.run(&["tenant", "delete", "acme"]).await, "");
    eventually("its pages are erased", async || (pages("west") == 0).then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn requests_go_on_while_the_store_refuses_entries_and_what_is_dropped_is_counted() {
    let fleet = Fleet::start(1, 1).await;
    let (account, app) = (&fleet.account().await, fleet.deploy(shop("shop", Some(1.0))).await);
    let (sender, mut refusals) = tokio::sync::mpsc::unbounded_channel();
    fleet.store.treat(move |request| {
        if request.path.contains("/logbook/") {
            _ = sender.send(());
            return Treatment::Reject(StatusCode::FORBIDDEN);
        }
        Treatment::Pass
    });
    app.get("/flood/a").await.ok();
    let failed = ray(&app, "/throw/b").await;
    refusals.recv().await;
    app.get("/200/c").await.ok();
    fleet.store.heal();

    at_least(2, account, &format!("failed=true&ray={failed}")).await;
    let node = &fleet.nodes[0];
    eventually("each entry is kept or counted", async || {
        let found = search(account, "").await;
        let (notices, kept): (Vec<_>, Vec<_>) = found.iter().partition(|entry| entry["kind"] == "notice");
        let count =
            |it: &&Value| it["text"].as_str().unwrap().split(' ').next().unwrap().parse::<usize>().unwrap();
        let told: usize = notices.iter().map(count).sum();
        let dropped = fleet.metric(node, "leasehold_logbook_dropped_total").await;
        (told > 0 && told as f64 == dropped && kept.len() + told == 402 + 3 + 2).then_some(())
    })
    .await;
}
