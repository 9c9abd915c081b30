//! An upload takes effect as it was written, or is refused.

use leasehold_testbed::reqwest::multipart::{Form, Part};

use super::*;

async fn refusal(cluster: &Cluster, script: Script) -> String {
    format!("{:#}", cluster.account.upload(&client(), &script).await.expect_err("it was deployed"))
}

#[tokio::test]
async fn what_would_not_be_honoured_is_refused() {
    let cluster = Cluster::start(1).await;
    cluster
        .deploy(Script::new("rooms", "export class Room {} export default {}").object("ROOMS", "Room"))
        .await;
    let service = json!({"name": "X", "type": "service", "service": "rooms"});
    let class = json!({"name": "X", "type": "durable_object_namespace", "class_name": "Room", "script_name": "rooms"});
    for mut binding in [service, class] {
        binding["environment"] = json!("staging");
        assert!(
            refusal(&cluster, hello("web").binding(binding.clone())).await.contains("service environments")
        );
        binding["environment"] = json!("production");
        cluster.deploy(hello("web").binding(binding)).await;
    }
    let foreign =
        json!({"name": "X", "type": "service", "service": "rooms", "cross_account_grant": "theirs"});
    assert!(refusal(&cluster, hello("web").binding(foreign)).await.contains("cross_account_grant"));
    // No such flag exists, so even a broken guard would start no interpreter.
    let python = hello("web").set("compatibility_flags", json!(["python_made_up"]));
    assert!(refusal(&cluster, python).await.contains("does not support Python"));
    let steps = vec![json!({"new_classes": ["A"], "deleted_classes": ["A"]}); 1001];
    let endless = hello("web").set("migrations", json!({"new_tag": "v1", "steps": steps}));
    assert!(refusal(&cluster, endless).await.contains("2000 changes"));
}

#[tokio::test]
async fn json_reaches_the_function_as_it_was_written() {
    const RULES: &str = r#"{"/vip":0.21291890726713458,"/":1}"#;
    let cluster = Cluster::start(1).await;
    let metadata =
        format!(r#"{{"main_module":"a.js","bindings":[{{"name":"RULES","type":"json","json":{RULES}}}]}}"#);
    let code =
        Part::text(answering("JSON.stringify(env.RULES)")).mime_str("application/javascript+module").unwrap();
    let form = Form::new().text("metadata", metadata).part("a.js", code);
    api_result(cluster.account.request(&client(), Method::PUT, "/workers/scripts/shop").multipart(form))
        .await
        .unwrap();
    assert_eq!(cluster.app("shop").get("/").await.text(), RULES);
}

#[tokio::test]
async fn a_change_of_secrets_removes_only_secrets() {
    let cluster = Cluster::start(1).await;
    let secret = json!({"name": "KEY", "type": "secret_text", "text": "x"});
    let app = cluster
        .deploy(Script::new("shop", &answering("Object.keys(env)")).var("MODE", 1).binding(secret))
        .await;
    for (name, status, left) in [("MODE", 400, "KEY,MODE"), ("KEY", 200, "MODE")] {
        let patch = json!({"secrets": {name: null}});
        assert_eq!(
            send(&cluster.account, "PATCH /workers/scripts/shop/secrets-bulk", patch).await.status,
            status
        );
        assert_eq!(app.get("/").await.text(), left);
    }
}

pub const COUNTER: &str = "export class Counter {
        constructor({ storage }) { this.kv = storage.kv }
        fetch() { this.kv.put('n', (this.kv.get('n') ?? 0) + 1); return Response.json(this.kv.get('n')) }
    }
    export default { fetch: (request, env) => env.COUNTERS.getByName('one').fetch(request) }";

#[tokio::test]
async fn a_repeated_upload_succeeds_and_makes_its_migration_once() {
    let cluster = Cluster::start(1).await;
    let script = Script::new("counter", COUNTER).object("COUNTERS", "Counter");
    cluster.deploy(script.clone()).await.get("/").await.ok();
    let steps = json!([{"deleted_classes": ["Counter"]}, {"new_sqlite_classes": ["Counter"]}]);
    let afresh = script.clone().set("migrations", json!({"old_tag": "v1", "new_tag": "v2", "steps": steps}));
    for count in 1..=2 {
        assert_eq!(cluster.deploy(afresh.clone()).await.get("/").await.ok().json(), count);
    }
    assert!(refusal(&cluster, script).await.contains("412"));
}

#[tokio::test]
async fn a_missing_dead_letter_queue_is_made_for_any_token() {
    let cluster = Cluster::start(1).await;
    cluster.deploy(Script::new("worker", "export default { queue() {} }")).await;
    result(&cluster.account, "POST /queues", json!({"queue_name": "jobs"})).await;
    let consumer = json!({"script_name": "worker", "dead_letter_queue": "failed"});
    result(&cluster.account, "POST /queues/jobs/consumers", consumer).await;
    assert_eq!(result(&cluster.account, "GET /queues/failed", Value::Null).await["queue_name"], "failed");
}

#[tokio::test]
async fn a_binding_follows_a_bucket_that_is_made_again() {
    let cluster = Cluster::start(1).await;
    let account = &cluster.account;
    result(account, "POST /r2/buckets", json!({"name": "files"})).await;
    let binding = json!({"name": "FILES", "type": "r2_bucket", "bucket_name": "files"});
    let code = answering("await env.FILES.get('a').then((found) => found.json(), String)");
    let app = cluster.deploy(Script::new("shop", &code).binding(binding)).await;
    result(account, "DELETE /r2/buckets/files", Value::Null).await;
    assert!(app.get("/").await.text().contains("has been deleted"));
    // A version that is made meanwhile keeps the name too.
    result(account, "PUT /workers/scripts/shop/secrets", json!({"name": "KEY", "text": "x"})).await;
    // So does one made as Wrangler 4.86's `secret bulk` does it, from the settings that it was shown.
    let shown = result(account, "GET /workers/scripts/shop/settings", Value::Null).await;
    let form = Form::new().text("settings", json!({"bindings": shown["bindings"]}).to_string());
    api_result(account.request(&client(), Method::PATCH, "/workers/scripts/shop/settings").multipart(form))
        .await
        .unwrap();
    result(account, "POST /r2/buckets", json!({"name": "files"})).await;
    result(account, "PUT /r2/buckets/files/objects/a", json!("second")).await;
    assert_eq!(app.get("/").await.text(), "second");
}
