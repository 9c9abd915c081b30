//! The record of who changed what.

use leasehold_testbed::{fails, tools};

use super::{tokens::token, *};

fn lines(printed: &str) -> Vec<String> {
    let entries: Vec<Value> = serde_json::from_str(printed).unwrap();
    let line = |it: &Value| {
        format!("{} {} {} {} {}", it["token_name"], it["status"], it["method"], it["path"], it["notes"])
    };
    entries.iter().map(|entry| line(entry).replace('"', "")).collect()
}

#[tokio::test]
async fn each_change_is_recorded_with_its_token_and_without_its_values() {
    let cluster = Cluster::start(1).await;
    let ana = &token(&cluster, &["--name=ana"]).await;
    let reader = &token(&cluster, &["--name=reader", "--read-only"]).await;
    let other = create_tenant(&cluster, "other").await;
    result(&other, "POST /d1/database", json!({ "name": "private" })).await;
    result(ana, "POST /storage/kv/namespaces", json!({ "title": "kv" })).await;
    result(ana, "PUT /storage/kv/namespaces/kv/values/seat", json!("hush")).await;
    result(ana, "GET /storage/kv/namespaces/kv/keys", Value::Null).await;
    result(ana, "POST /storage/kv/namespaces/kv/bulk/delete", json!(["seat", "row"])).await;
    result(ana, "POST /d1/database", json!({ "name": "db" })).await;
    result(
        ana,
        "POST /d1/database/db/query",
        json!({ "sql": "CREATE TABLE a AS SELECT 'hush'; DROP TABLE a" }),
    )
    .await;
    result(ana, "POST /d1/database/db/query", json!({ "sql": "SELECT 1 AS created_at" })).await;
    send(reader, "DELETE /d1/database/db", Value::Null).await;

    // A tenant reads its own with Wrangler's variables.
    let mut own = tokio::process::Command::new(tools::leasehold());
    own.args(["audit", "--json", "--limit=5", "--since=1h"]).env_remove("LEASEHOLD_CLUSTER").envs([
        ("CLOUDFLARE_API_BASE_URL", &reader.api_url),
        ("CLOUDFLARE_API_TOKEN", &reader.api_token),
        ("CLOUDFLARE_ACCOUNT_ID", &reader.account_id),
    ]);
    let expected = [
        "ana 200 POST /storage/kv/namespaces [created the KV namespace kv]",
        "ana 200 POST /storage/kv/namespaces/kv/bulk/delete [seat,row]",
        "ana 200 POST /d1/database [created the D1 database db]",
        "ana 200 POST /d1/database/db/query [CREATE TABLE a AS SELECT ?; DROP TABLE a]",
        "reader 403 DELETE /d1/database/db []",
    ];
    let printed = own.output().await.unwrap();
    assert_eq!(lines(&String::from_utf8(printed.stdout).unwrap()), expected);
    assert!(!result(reader, "GET /audit?tenant=other", Value::Null).await.to_string().contains("private"));
    assert_eq!(lines(&succeed(&cluster, &["audit", "--json", "--search=drop table"]).await), [expected[3]]);
    assert_eq!(succeed(&cluster, &["audit", "--until=1h"]).await.lines().count(), 1);
    fails(cluster.run(&["audit", "--since=1h", "--until=2h"]).await, "ends before it starts");
    fails(cluster.run(&["audit", "--tenant=nobody"]).await, "there is no tenant");

    succeeds(cluster.run(&["audit"]).await, "private");
    succeed(&cluster, &["tenant", "delete", "other"]).await;
    let folder = format!("audit/{}", other.account_id);
    eventually("its record is erased", async || (files(&cluster, &folder).await == 0).then_some(())).await;
    assert!(!succeeds(cluster.run(&["audit"]).await, "deleted the tenant other").contains("private"));
}

#[tokio::test]
async fn an_entry_tells_what_happened_however_it_was_asked_for() {
    let cluster = Cluster::start(1).await;
    let ana = &token(&cluster, &["--name=ana"]).await;
    let found = async |text: &str| lines(&succeed(&cluster, &["audit", "--json", "--search", text]).await);
    let query = |body: &'static str| ana.request(&client(), Method::POST, "/d1/database/db/query").body(body);
    result(ana, "POST /d1/database", json!({ "name": "db" })).await;

    // JavaScript reads both of these, and takes the later of two fields.
    Reply::to(query(r#"{ "sql": "CREATE TABLE halves AS SELECT '\ud800'" }"#)).await.ok();
    assert_eq!(found("halves").await.len(), 1);
    assert_eq!(Reply::to(query(r#"{ "sql": "SELECT 1", "sql": "DROP TABLE halves" }"#)).await.status, 400);

    let file = result(ana, "POST /d1/database/db/import", json!({ "action": "init" })).await;
    Reply::to(client().put(file["upload_url"].as_str().unwrap()).body("no SQL;")).await.ok();
    let ingest = json!({ "action": "ingest", "filename": file["filename"] });
    assert_eq!(result(ana, "POST /d1/database/db/import", ingest).await["status"], "error");
    assert_eq!(found("import").await[1], "ana 400 POST /d1/database/db/import []");

    let Account { api_url, api_token, .. } = &cluster.account;
    let grant = client().post(format!("{api_url}/operator/tenants/dev/grants")).bearer_auth(api_token);
    let api_token = api_result(grant).await.unwrap()["token"].as_str().unwrap().into();
    let grant = &Account { api_token, ..ana.clone() };
    for _ in 0..2 {
        result(grant, "GET /queues?name=orders", Value::Null).await;
    }
    assert_eq!(found("/queues").await, ["null 200 GET /queues [created the queue orders]"]);

    // The statement is in the record while it runs, so neither its client nor its node need last.
    let endless = query(
        r#"{ "sql": "CREATE TABLE endless AS WITH a AS (SELECT 1 UNION ALL SELECT * FROM a) SELECT count(*) FROM a" }"#,
    );
    tokio::select! {
        reply = Reply::to(endless) => panic!("it ended before it was recorded: {}", reply.text()),
        entry = eventually("it is recorded", async || found("endless").await.pop()) => {
            assert!(entry.starts_with("ana null"), "{entry}");
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn no_change_is_missing_after_its_node_is_killed() {
    let fleet = Fleet::start(1, 2).await;
    let account = &fleet.account().await;
    result(account, "POST /d1/database", json!({ "name": "db" })).await;
    let query = |account: &Account, sql: String| {
        api_result(
            account.request(&client(), Method::POST, "/d1/database/db/query").json(&json!({ "sql": sql })),
        )
    };
    let confirmed = std::sync::Mutex::new(Vec::new());
    let write = async |writer: usize| {
        for key in (0..).map(|number| format!("t{writer}_{number}")) {
            if query(account, format!("CREATE TABLE {key} (a)")).await.is_err() {
                break;
            }
            let mut confirmed = confirmed.lock().unwrap();
            confirmed.push(key);
            if confirmed.len() == 300 {
                fleet.nodes[1].destroy();
            }
        }
    };
    assert!(account.api_url.contains(&fleet.nodes[1].admin.to_string()));
    join_all((0..16).map(write)).await;
    let confirmed = confirmed.into_inner().unwrap();
    assert!(confirmed.len() >= 300);

    let account =
        &Account { api_url: format!("http://{}/client/v4", fleet.nodes[0].admin), ..account.clone() };
    let list = || query(account, "SELECT name FROM sqlite_master WHERE name GLOB 't*'".into());
    let tables = eventually("the tables are listed", async || list().await.ok()).await;
    let record = result(account, "GET /audit?limit=10000", Value::Null).await;
    let is_recorded = |key: &str| {
        record["entries"]
            .as_array()
            .unwrap()
            .iter()
            .any(|it| it["notes"][0] == format!("CREATE TABLE {key} (a)"))
    };
    let stored = tables[0]["results"].as_array().unwrap().iter().map(|key| key["name"].as_str().unwrap());
    for key in stored.chain(confirmed.iter().map(String::as_str)) {
        assert!(is_recorded(key), "{key} was written, and is not in the record");
    }
}
