//! Rate limits, and the bindings that we lack.

use std::time::{Duration, SystemTime};

use leasehold_testbed::{Cluster, Dev, Reply, Scratch, Script, client, reqwest::Method, succeeds};
use serde_json::{Value, json};

use crate::{tenants::create_tenant, wrangler::answering};

#[tokio::test]
async fn a_binding_that_we_lack_deploys_with_a_warning_and_throws_only_when_used() {
    let uses = "(() => { try { return env.INDEX.query(); } catch (error) { return error.message; } })()";
    let module = answering(&format!("(console.log(env), JSON.stringify(await env.INDEX) + {uses})"));
    let script = format!(
        "const env = self; addEventListener('fetch', (it) => it.respondWith(new Response('{{}}' + {uses})))"
    );
    let config = r#"{ "name": "site", "main": "index.js", "compatibility_date": "2026-04-01",
        "vectorize": [{ "binding": "INDEX", "index_name": "seats" }] }"#;
    let cluster = Dev::nodes(1).start().await;
    for code in [module, script] {
        let project = Scratch::with_files(&[("wrangler.json", config), ("index.js", &code)]);
        succeeds(
            cluster.run(&["deploy", project.path().to_str().unwrap()]).await,
            "used: INDEX (vectorize).",
        );
        let error = r#"{}Leasehold does not support the binding "INDEX", of type "vectorize"."#;
        assert_eq!(cluster.app("site").get("/").await.text(), error);
    }
}

#[tokio::test]
async fn a_rate_limit_counts_each_key_once_for_all_nodes_and_starts_again() {
    let cluster = Cluster::start(3).await;
    let limited = |name, namespace: &str| {
        let limit = json!({ "limit": 4, "period": 10 });
        Script::new(
            name,
            &answering("(await env.LIMIT.limit({ key: new URL(request.url).pathname })).success"),
        )
        .binding(json!({ "type": "ratelimit", "name": "LIMIT", "namespace_id": namespace, "simple": limit }))
    };
    let (shop, twin) =
        (cluster.deploy(limited("shop", "1")).await, cluster.deploy(limited("twin", "1")).await);
    let other = cluster.deploy(limited("other", "2")).await;
    create_tenant(&cluster, "acme").await.publish(&client(), &limited("shop", "1")).await.unwrap();
    let stranger = cluster.host("shop.acme.localhost");
    for node in 0..3 {
        shop.via(node).get("/warm").await.ok();
    }
    let next_period = || {
        let into_period = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_millis() as u64 % 10_000;
        tokio::time::sleep(Duration::from_millis(10_010 - into_period))
    };
    next_period().await;
    let mut answers = Vec::new();
    for call in 0..9 {
        answers.push(shop.via(call % 3).get("/ann").await.json());
    }
    assert_eq!(answers, Vec::from_iter((0..9).map(|call| Value::from(call < 4))));
    for (app, key, success) in
        [(&twin, "/ann", false), (&shop, "/bob", true), (&other, "/ann", true), (&stranger, "/ann", true)]
    {
        assert_eq!(app.get(key).await.json(), success, "{} {key}", app.host);
    }
    next_period().await;
    assert_eq!(shop.get("/ann").await.json(), true);
}

#[tokio::test]
async fn open_next_is_told_at_once_how_to_deploy_with_an_r2_cache() {
    let cluster = Cluster::start(1).await;
    let look = |encoding| {
        let request = cluster.account.request(&client(), Method::GET, "/r2/buckets/cache");
        Reply::to(request.header("user-agent", "Cloudflare/JS 4.5.0").header("accept-encoding", encoding))
    };
    assert!(look("identity").await.text().contains("OPEN_NEXT_DEPLOY=true"));
    assert!(!look("gzip").await.text().contains("OpenNext"));
}
