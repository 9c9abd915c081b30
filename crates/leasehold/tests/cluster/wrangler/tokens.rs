//! What Wrangler can do with a token that is read-only, or for one function.

use leasehold_testbed::succeeds;
use serde_json::json;

use super::{Project, answering, on_both_releases};
use crate::tenants::from_variables;

on_both_releases!(limited_tokens);

async fn limit(project: &mut Project, terms: &[&str]) {
    let created = project.cluster.run(&[&["tenant", "token", "create", "acme"], terms].concat()).await;
    project.account = from_variables(&succeeds(created, ""));
}

async fn limited_tokens(mut project: Project) {
    let code = |text: &str| {
        let rest = "import { WorkflowEntrypoint } from 'cloudflare:workers';
            export class Cart {} export class Order extends WorkflowEntrypoint { async run() {} }";
        format!("{rest} {}", answering(text).replace("async fetch", "queue() {}, async fetch"))
    };
    project.folder.write("index.js", code("'first'"));
    project.folder.write("public/a.txt", "a");
    let mut config = json!({
        "workers_dev": true,
        "routes": ["example.com/*", { "pattern": "shop.example.org", "custom_domain": true }],
        "triggers": { "crons": ["0 3 * * *"] },
        "assets": { "directory": "public" },
        "kv_namespaces": [{ "binding": "KV", "id": "sessions" }],
        "d1_databases": [{ "binding": "DB", "database_name": "orders", "database_id": "orders" }],
        "r2_buckets": [{ "binding": "FILES", "bucket_name": "files" }],
        "queues": {
            "producers": [{ "binding": "JOBS", "queue": "jobs" }],
            "consumers": [{ "queue": "jobs", "dead_letter_queue": "failed" }],
        },
        "workflows": [{ "binding": "ORDER", "name": "order", "class_name": "Order" }],
        "durable_objects": { "bindings": [{ "name": "CARTS", "class_name": "Cart" }] },
        "migrations": [{ "tag": "v1", "new_sqlite_classes": ["Cart"] }],
    });
    project.configure("shop", config.clone());
    let deploy = ["deploy", project.folder.path().to_str().unwrap(), "--tenant=acme"];
    succeeds(project.cluster.run(&deploy).await, "");
    project.run("kv key put seat 12A --binding KV --remote").await;
    project.run("d1 execute DB --remote --command CREATE\tTABLE\tseats(id)").await;

    limit(&mut project, &["--name=ci", "--function=shop", "--expires=1h"]).await;
    project.folder.write("index.js", code("'second ' + env.KEY"));
    project.folder.write("public/b.txt", "b");
    project.run("deploy").await;
    project.feed("secret put KEY", "hush").await;
    assert_eq!(project.served("shop").await, "second hush");
    project.run("rollback --yes").await;
    assert_eq!(project.served("shop").await, "second undefined");
    project.refused("kv key get seat --binding KV --remote", "403").await;
    project.refused("d1 time-travel info DB", "only for the Worker").await;
    config["services"] = json!([{ "binding": "BANK", "service": "bank" }]);
    project.configure("shop", config.clone());
    project.refused("deploy", "can't add or widen the binding \"BANK\"").await;

    limit(&mut project, &["--name=support", "--read-only"]).await;
    assert_eq!(project.run("kv key get seat --binding KV --remote").await.trim(), "12A");
    project.run("d1 execute DB --remote --command SELECT\t*\tFROM\tseats").await;
    project.run("deployments list").await;
    let bookmark = project.json("d1 time-travel info DB --json").await["bookmark"].take();
    let restore = format!("d1 time-travel restore DB --bookmark {}", bookmark.as_str().unwrap());
    project.refused(&restore, "is read-only").await;
    project.refused("secret delete KEY", "is read-only").await;

    let record =
        succeeds(project.cluster.run(&["audit", "--tenant=acme", "--by=ci"]).await, "deployed shop as");
    assert!(record.contains("the secret KEY") && !record.contains("hush"), "{record}");
}
