//! Tokens with names and limits, and operators' tokens.

use std::{path::Path, process::Output};

use futures::StreamExt;
use leasehold_testbed::{Minio, fails, printed, tools};

use super::*;
use crate::data::backups::offline;

pub async fn token(cluster: &Cluster, terms: &[&str]) -> Account {
    from_variables(&succeed(cluster, &[&["tenant", "token", "create", "dev"], terms].concat()).await)
}

async fn run_with(file: &Path, arguments: &[&str]) -> Output {
    let mut command = tokio::process::Command::new(tools::leasehold());
    command.args(arguments).arg("--cluster").arg(file).kill_on_drop(true).output().await.unwrap()
}

fn account_in(file: &Path) -> Account {
    let file: Value = serde_json::from_slice(&std::fs::read(file).unwrap()).unwrap();
    let text = |field: &str| file[field].as_str().unwrap_or_default().to_owned();
    Account { api_url: text("api_url"), api_token: text("api_token"), account_id: text("account_id") }
}

async fn forbidden(account: &Account, request: &str, body: Value, why: &str) {
    let reply = send(account, request, body).await;
    assert!(
        reply.status == 403 && reply.text().contains(why),
        "{request}: {} {}",
        reply.status,
        reply.text()
    );
}

#[tokio::test]
async fn a_read_only_token_sees_everything_and_changes_nothing() {
    let cluster = Cluster::start(1).await;
    let owner = &cluster.account;
    cluster.deploy(hello("shop")).await;
    result(owner, "POST /storage/kv/namespaces", json!({ "title": "kv" })).await;
    result(owner, "PUT /storage/kv/namespaces/kv/values/seat", json!(12)).await;
    result(owner, "POST /d1/database", json!({ "name": "db" })).await;
    let (query, sql) = ("POST /d1/database/db/query", |text: &str| json!({ "sql": text }));
    result(owner, query, sql("CREATE TABLE seats (id); INSERT INTO seats VALUES (7)")).await;

    let reader = &token(&cluster, &["--name=support", "--read-only"]).await;
    assert_eq!(
        send(reader, "GET /storage/kv/namespaces/kv/values/seat", Value::Null).await.ok().text(),
        "12"
    );
    result(reader, "POST /storage/kv/namespaces/kv/bulk/get", json!({ "keys": ["seat"] })).await;
    result(reader, "POST /workers/scripts/shop/tails", json!({})).await;
    result(reader, "POST /d1/database/db/export", json!({})).await;
    for request in [
        "PUT /storage/kv/namespaces/kv/values/seat",
        "POST /storage/kv/namespaces/kv/bulk/delete",
        "POST /storage/kv/namespaces/kv/bulk/get/../delete",
        "DELETE /storage/kv/namespaces/kv",
        "POST /d1/database/db/import",
        "DELETE /workers/scripts/shop",
        "POST /workers/scripts/shop/assets-upload-session",
        "GET /d1/database/db/not-thought-of",
    ] {
        forbidden(reader, request, json!(["seat"]), "is read-only").await;
    }
    for write in [
        "DROP TABLE seats",
        "SELECT 1; DELETE FROM seats",
        "WITH a AS (SELECT 1) REPLACE/**/INTO seats SELECT * FROM a",
        "/* SELECT */ UPDATE seats SET id = 8",
        "PRAGMA foreign_keys = OFF",
    ] {
        let reply = send(reader, query, sql(write)).await;
        assert!(reply.status == 400 && reply.text().contains("read-only"), "{write}: {}", reply.text());
    }
    let read =
        result(reader, query, sql("-- Both.\nSELECT 1;\nWITH a AS (SELECT id FROM seats) SELECT * FROM a;"))
            .await;
    assert_eq!(read[1]["results"], json!([{ "id": 7 }]));

    // It would run ANALYZE, which makes a table and changes later queries' plans.
    result(owner, query, sql("CREATE INDEX by_id ON seats (id)")).await;
    result(reader, query, sql("SELECT * FROM pragma_optimize(65538)")).await;
    let tables = result(owner, query, sql("SELECT name FROM sqlite_schema WHERE type = 'table'")).await;
    assert_eq!(tables[0]["results"], json!([{ "name": "seats" }]));
}

#[tokio::test]
async fn a_functions_token_reaches_nothing_that_the_function_did_not() {
    let cluster = Cluster::start(1).await;
    let (owner, ci) = (&cluster.account, &token(&cluster, &["--name=ci", "--function=shop"]).await);
    let with_class = |name| Script::new(name, &format!("{} export class Safe {{}}", answering("'hi'")));
    cluster.deploy(with_class("bank").object("SAFES", "Safe")).await;
    succeed(&cluster, &["tenant", "domain", "grant", "dev", "example.com"]).await;
    result(owner, "POST /storage/kv/namespaces", json!({ "title": "ledger" })).await;
    result(owner, "POST /queues", json!({ "queue_name": "payments" })).await;
    result(owner, "POST /queues", json!({ "queue_name": "orders" })).await;
    ci.upload(&client(), &hello("shop")).await.unwrap();

    let refused = async |script: Script, why: &str| {
        let refusal = format!("{:#}", ci.upload(&client(), &script).await.unwrap_err());
        assert!(refusal.contains("only for the Worker") && refusal.contains(why), "{refusal}");
    };
    refused(hello("bank"), "PUT").await;
    refused(hello("third"), "PUT").await;
    let ledger = json!({ "name": "B", "type": "kv_namespace", "namespace_id": "ledger" });
    let bank = json!({ "name": "B", "type": "service", "service": "bank" });
    let safes = json!({ "name": "B", "type": "durable_object_namespace", "class_name": "Safe", "script_name": "bank" });
    for binding in [ledger, bank.clone(), safes] {
        let binding = json!([binding]);
        refused(hello("shop").set("bindings", binding.clone()), "binding").await;
        cluster.deploy(hello("shop").set("bindings", binding.clone())).await;
        ci.upload(&client(), &hello("shop").set("bindings", binding)).await.unwrap();
    }
    cluster.deploy(hello("shop").set("bindings", json!([bank]))).await;
    let wider = json!([{ "name": "B", "type": "service", "service": "bank", "entrypoint": "Admin" }]);
    refused(hello("shop").set("bindings", wider), "binding").await;
    let theft = json!({ "new_tag": "v1", "steps": [{ "transferred_classes": [{ "from": "Safe", "from_script": "bank", "to": "Safe" }] }] });
    refused(with_class("shop").set("migrations", theft), "take").await;
    let awaited = json!({ "type": "durable-object", "state": "expecting-transfer", "storage": "sqlite", "transfer_from": "bank" });
    let heir = || with_class("shop").set("exports", json!({ "Safe": awaited }));
    refused(heir(), "expect the class").await;
    cluster.deploy(heir()).await;
    ci.upload(&client(), &heir()).await.unwrap();
    ci.upload(&client(), &with_class("shop").object("OWN", "Safe")).await.unwrap();

    let consumer = json!({ "script_name": "shop" });
    result(owner, "POST /queues/orders/consumers", consumer.clone()).await;
    for (request, body) in [
        ("GET /workers/scripts/bank/content/v2", Value::Null),
        ("POST /workers/scripts/bank/tails", json!({})),
        ("GET /storage/kv/namespaces/ledger/keys", Value::Null),
        ("GET /audit", Value::Null),
        ("PUT /workers/scripts/shop/routes", json!([{ "pattern": "example.com/pay/*" }])),
        ("POST /queues/payments/consumers", consumer),
        ("POST /queues/orders/consumers", json!({ "script_name": "shop", "dead_letter_queue": "payments" })),
        ("PUT /workflows/pay", json!({ "script_name": "bank", "class_name": "Safe" })),
    ] {
        forbidden(ci, request, body, "only for the Worker").await;
    }
    result(
        ci,
        "POST /queues/orders/consumers",
        json!({ "script_name": "shop", "settings": { "batch_size": 2 } }),
    )
    .await;
    result(owner, "PUT /workers/scripts/shop/routes", json!([{ "pattern": "example.com/*" }])).await;
    result(ci, "DELETE /workers/scripts/shop", Value::Null).await;
}

#[tokio::test]
async fn a_functions_token_binds_nothing_that_was_made_during_its_upload() {
    let cluster = Cluster::start(1).await;
    let (owner, ci) = (&cluster.account, &token(&cluster, &["--name=ci", "--function=shop"]).await);
    let bindings = json!([{ "name": "B", "type": "kv_namespace", "namespace_id": "ledger" }]);
    let metadata = json!({ "body_part": "code", "bindings": bindings });
    let part =
        |name, text: &str| format!("--a\r\nContent-Disposition: form-data; name={name}\r\n\r\n{text}\r\n");
    let (send_rest, rest) = tokio::sync::oneshot::channel::<String>();
    let start = futures::stream::iter([Ok(part("metadata", &metadata.to_string()))]);
    let body = reqwest::Body::wrap_stream(start.chain(futures::stream::once(rest)));
    let upload = ci.request(&client(), Method::PUT, "/workers/scripts/shop");
    let upload = Reply::to(upload.header("content-type", "multipart/form-data; boundary=a").body(body));
    let meanwhile = async {
        let has_begun =
            async || result(owner, "GET /audit?by=ci", Value::Null).await["entries"].get(0).cloned();
        eventually("the upload has begun", has_begun).await;
        result(owner, "POST /storage/kv/namespaces", json!({ "title": "ledger" })).await;
        send_rest.send(part("code", "addEventListener('fetch', () => {})") + "--a--\r\n").unwrap();
    };
    let (reply, ()) = tokio::join!(upload, meanwhile);
    assert!(reply.status == 403 && reply.text().contains("widen the binding"), "{}", reply.text());
}

#[tokio::test]
async fn a_token_ends_at_its_expiry_and_so_does_what_it_handed_out() {
    let cluster = Cluster::start(1).await;
    let create =
        async |terms: &[&str]| cluster.run(&[&["tenant", "token", "create", "dev"], terms].concat()).await;
    for (misuse, why) in [(&["--read-only"][..], "--name"), (&["--name=a", "--expires=90"], "give a period")]
    {
        let output = create(misuse).await;
        assert!(output.status.code() == Some(2) && printed(&output).contains(why));
    }
    fails(create(&["--name=a b"]).await, "a token's name");
    fails(create(&["--name="]).await, "a token's name");
    fails(create(&["--name=a", "--expires=2020-01-01"]).await, "has passed");
    fails(create(&["--name=a", "--function=Not a name"]).await, "can't name a Worker");
    let Account { api_url, api_token, .. } = &cluster.account;
    let posted = client().post(format!("{api_url}/operator/tenants/dev/tokens")).bearer_auth(api_token);
    assert_eq!(Reply::to(posted.json(&json!({ "read_only": true }))).await.status, 400);

    cluster.deploy(hello("shop")).await;
    let day = token(&cluster, &["--name=day", "--expires=1d"]).await;
    fails(create(&["--name=day"]).await, "already");
    let hour = token(&cluster, &["--name=hour", "--expires=1h"]).await;
    let end = result(&hour, "GET /tokens/verify", Value::Null).await["expires_on"].take();
    assert_eq!(result(&hour, "POST /workers/scripts/shop/tails", json!({})).await["expires_at"], end);
    succeed(&cluster, &["tenant", "token", "revoke", "dev", "hour"]).await;
    assert_eq!([status(&day).await, status(&hour).await], [200, 401]);

    let brief = token(&cluster, &["--name=brief", "--expires=6s"]).await;
    eventually("it expires", async || (status(&brief).await == 401).then_some(())).await;
    assert!(send(&brief, "GET /workers/scripts", Value::Null).await.text().contains("expired at"));
    succeeds(cluster.run(&["tenant", "token", "list", "dev"]).await, "(expired)");
    assert_eq!(status(&token(&cluster, &["--name=brief"]).await).await, 200);
}

#[tokio::test]
async fn an_operators_token_can_be_revoked_with_its_grants_and_makes_no_other() {
    let fleet = Fleet::start(1, 1).await;
    let [ana, viewer, third] =
        ["ana", "viewer", "third"].map(|name| fleet.scratch.join(format!("{name}.json")));
    succeeds(fleet.run(&["operator", "create", "ana", ana.to_str().unwrap()]).await, "Wrote");
    succeeds(
        fleet.run(&["operator", "create", "viewer", viewer.to_str().unwrap(), "--read-only"]).await,
        "Wrote",
    );
    fails(fleet.run(&["operator", "create", "third", ana.to_str().unwrap()]).await, "exists already");
    fails(
        run_with(&ana, &["operator", "create", "third", third.to_str().unwrap()]).await,
        "cluster's secret",
    );

    let tenant = from_variables(&succeeds(run_with(&ana, &["tenant", "create", "acme"]).await, ""));
    let Account { api_url, api_token, .. } = account_in(&ana);
    let grant = client().post(format!("{api_url}/operator/tenants/acme/grants")).bearer_auth(api_token);
    let grant = Account {
        api_token: api_result(grant).await.unwrap()["token"].as_str().unwrap().into(),
        ..tenant.clone()
    };
    grant.upload(&client(), &hello("shop")).await.unwrap();
    succeeds(run_with(&viewer, &["audit", "--by=ana", "--search=deployed shop"]).await, "operator ana");
    succeeds(run_with(&viewer, &["tenant", "list"]).await, "acme");
    fails(run_with(&viewer, &["tenant", "token", "create", "acme"]).await, "is read-only");
    let viewing = Account { account_id: tenant.account_id.clone(), ..account_in(&viewer) };
    assert_eq!(status(&viewing).await, 200);
    forbidden(&viewing, "DELETE /workers/scripts/shop", Value::Null, "is read-only").await;

    succeeds(fleet.run(&["operator", "revoke", "ana"]).await, "Revoked");
    fails(run_with(&ana, &["tenant", "list"]).await, "revoked");
    assert_eq!([status(&grant).await, status(&tenant).await], [401, 200]);

    // The bucket can still show that the node has missed no revocation.
    fleet.coordinators[0].kill();
    let roster = async |file| {
        let request =
            client().get(format!("{api_url}/operator/roster")).bearer_auth(account_in(file).api_token);
        Reply::to(request).await.status
    };
    tokio::time::sleep(leasehold_control::LEASE).await;
    assert_eq!([roster(&viewer).await, roster(&ana).await], [200, 401]);
}

#[tokio::test]
async fn the_last_release_never_gets_to_read_a_limited_token() {
    let mut fleet = Fleet::empty(Minio::start().await);
    fleet.binary = leasehold_testbed::Release::V0_5.program();
    fleet.replenish(1, 1).await;
    fleet.binary = tools::leasehold();
    let full = from_variables(&succeeds(fleet.run(&["tenant", "create", "acme"]).await, ""));
    let limited = ["tenant", "token", "create", "acme", "--name=a", "--read-only"];
    fails(fleet.run(&limited).await, "does not offer");

    fleet.add_node(Launch::default()).await.ready().await;
    fleet.nodes[0].terminate().await;
    fails(fleet.run(&limited).await, "needs cluster format 5");
    let at_new_node = Account { api_url: account_in(&fleet.file()).api_url, ..full.clone() };
    result(&at_new_node, "POST /r2/buckets", json!({ "name": "files" })).await;
    let public =
        send(&at_new_node, "PUT /r2/buckets/files/domains/managed", json!({ "enabled": true })).await;
    assert!(public.text().contains("needs cluster format 5"), "{}", public.text());
    succeeds(fleet.run(&["tenant", "token", "create", "acme"]).await, "lh_");

    fleet.add_coordinator(Launch::default().env("LEASEHOLD_UPGRADE_WAIT", 3)).await.ready().await;
    fleet.coordinators[0].terminate().await;
    eventually("the format rises", async || fleet.run(&limited).await.status.success().then_some(())).await;
    let full = Account { api_url: account_in(&fleet.file()).api_url, ..full };
    result(&full, "POST /storage/kv/namespaces", json!({ "title": "kv" })).await;

    let (backups, restored) = (fleet.scratch.join("backups"), fleet.scratch.join("restored"));
    succeeds(offline(&fleet.minio, &["backup", backups.to_str().unwrap()]).await, "Backup 1");
    let mut restore = std::process::Command::new(leasehold_testbed::Release::V0_5.program());
    restore.arg("restore").arg(backups).arg(format!("file://{}", restored.display()));
    fails(restore.output().unwrap(), "from a newer release");
}
