//! KV namespaces, buckets, databases and queues: made by Wrangler, or by `leasehold deploy` for a
//! config from another provider.

use leasehold_testbed::eventually;
use serde_json::json;

use super::{Project, on_both_releases};

on_both_releases!(stores, queues, a_config_from_elsewhere, made_again);

async fn stores(project: Project) {
    for command in ["kv namespace create cache", "r2 bucket create files", "d1 create orders"] {
        project.run(command).await;
        project.refused(command, "already exists").await;
    }
    let (kv, d1) = (project.json("kv namespace list").await, project.json("d1 list --json").await);
    assert!(project.run("r2 bucket list").await.contains("files"));
    project.configure(
        "shop",
        json!({
            "kv_namespaces": [{ "binding": "KV", "id": kv[0]["id"] }],
            "r2_buckets": [{ "binding": "R2", "bucket_name": "files" }],
            "d1_databases": [{ "binding": "DB", "database_name": "orders", "database_id": d1[0]["uuid"] }],
        }),
    );
    project.answer("[await env.KV.get('a/b%'), await (await env.R2.get('x/y')).text(), await env.DB.prepare('SELECT n FROM t').first('n')]");
    project.run("deploy").await;
    project.run("kv key put a/b% key --binding KV --remote").await;
    project.feed("r2 object put files/x/y --pipe --remote", "object").await;
    project.run("d1 execute orders --remote --command CREATE\tTABLE\tt\tAS\tSELECT\t7\tAS\tn").await;
    assert_eq!(project.json("d1 info orders --json").await.get("write_queries_24h"), Some(&json!(null)));
    assert_eq!(project.served("shop").await, "key,object,7");

    project.refused("r2 bucket delete files", "not empty").await;
    project.run("r2 object delete files/x/y --remote").await;
    for command in ["r2 bucket delete files", "kv namespace delete --binding KV", "d1 delete orders -y"] {
        project.run(command).await;
    }
    assert_eq!(project.json("kv namespace list").await, json!([]));
    assert_eq!(project.json("d1 list --json").await, json!([]));
}

async fn queues(project: Project) {
    project.run("queues create jobs --delivery-delay-secs 1").await;
    project.run("queues update jobs --message-retention-period-secs 600").await;
    let queues =
        json!({ "producers": [{ "binding": "JOBS", "queue": "jobs" }], "consumers": [{ "queue": "jobs" }] });
    project.configure("shop", json!({ "queues": queues }));
    project.folder.write("index.js", "export default { queue() {} };");
    project.run("deploy").await;
    project.run("deploy").await;
    let info = project.run("queues info jobs").await;
    assert!(info.contains("Producers: worker:shop") && info.contains("Consumers: worker:shop"), "{info}");
    project.run("queues pause-delivery jobs").await;
    project.refused("queues delete jobs", "\"shop\" binds it").await;
    project.run("queues consumer remove jobs shop").await;
    project.run("queues consumer add jobs shop --batch-size 5").await;
    project.run("delete").await;
    project.run("queues delete jobs").await;
    assert!(!project.run("queues list").await.contains("jobs"));
}

/// The first queue's consumer always fails, so a message reaches KV only as a dead letter.
const RELAY: &str = "export default {
  async fetch(request, env) {
    if (request.method === 'POST') await env.JOBS.send('ticket');
    await env.FILES.put('a', 'b');
    return new Response(`${await env.DB.prepare('SELECT 1 AS n').first('n')} ${(await env.SEEN.list()).keys.map((key) => key.name)}`);
  },
  async queue(batch, env) {
    if (batch.queue === 'jobs') throw new Error('no');
    await env.SEEN.put(batch.messages[0].body, '');
  },
};";

async fn a_config_from_elsewhere(project: Project) {
    let consumer = |queue, dead| json!({ "queue": queue, "max_retries": 0, "max_batch_timeout": 0, "dead_letter_queue": dead });
    let kv_id = "06779da6940b431db6e566b4846d64db";
    let config = json!({
        "account_id": "0123456789abcdef0123456789abcdef",
        "routes": [{ "pattern": "shop.example.com/*", "zone_name": "example.com" }],
        "kv_namespaces": [{ "binding": "SEEN", "id": kv_id }],
        "r2_buckets": [{ "binding": "FILES", "bucket_name": "files" }],
        "d1_databases": [{ "binding": "DB", "database_name": "orders", "database_id": "c020574a-5623-407b-be0c-cd192bab9545" }],
        "queues": {
            "producers": [{ "binding": "JOBS", "queue": "jobs" }],
            "consumers": [consumer("jobs", "failed"), consumer("failed", "lost")],
        },
    });
    project.configure("shop", config);
    project.folder.write("index.js", RELAY);
    let written = std::fs::read(project.folder.join("wrangler.jsonc")).unwrap();

    // The project's own Wrangler is the one to run, on the Node that it needs.
    std::os::unix::fs::symlink(
        project.wrangler.ancestors().nth(3).unwrap(),
        project.folder.join("node_modules"),
    )
    .unwrap();
    let path = format!("{}:{}", project.node.parent().unwrap().display(), std::env::var("PATH").unwrap());
    let mut deploy = tokio::process::Command::new(leasehold_testbed::tools::leasehold());
    deploy
        .arg("deploy")
        .arg(project.folder.path())
        .args(["--tenant", "acme", "--cluster"])
        .arg(project.cluster.file());
    let output = deploy.env("PATH", path).output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    assert_eq!(std::fs::read(project.folder.join("wrangler.jsonc")).unwrap(), written);

    let shop = project.cluster.host("shop.example.com");
    shop.post("/", "").await.ok();
    eventually("the dead letter is consumed", async || {
        (shop.get("/").await.ok().text() == "1 ticket").then_some(())
    })
    .await;
    // From here on the tenant's own pipeline works too, and finds the same data.
    project.run("deploy").await;
    assert_eq!(
        project.json(&format!("kv key list --remote --namespace-id {kv_id}")).await[0]["name"],
        "ticket"
    );
    assert!(project.run("queues list").await.contains("lost"));
    assert_eq!(project.json("d1 list --json").await[0]["name"], "orders");
}

/// A config that names no id has Wrangler make the namespace.
async fn made_again(project: Project) {
    project.answer("await env.KV.get('a')");
    for _ in 0..2 {
        project.configure("shop", json!({ "kv_namespaces": [{ "binding": "KV" }] }));
        project.run("deploy").await;
        assert_eq!(project.served("shop").await, "null");
        let listed = project.json("kv namespace list").await;
        project
            .run(&format!("kv namespace delete --namespace-id {}", listed[0]["id"].as_str().unwrap()))
            .await;
    }
}
