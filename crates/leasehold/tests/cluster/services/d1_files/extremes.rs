//! Files that are slow, wide, or have the largest rows.

use std::time::{Duration, SystemTime};

use leasehold_testbed::{Reply, client, eventually, succeeds};
use serde_json::json;

use super::{Database, Shop};

#[tokio::test(flavor = "multi_thread")]
async fn a_long_import_and_an_export_behind_it_are_polled_to_their_ends() {
    let shop = Shop::start(1).await;
    succeeds(shop.fleet.run(&["tenant", "limits", "dev", "--cpu-ms", "300000"]).await, "");
    let db = Database::new(&shop, "db").await;
    db.rows("CREATE TABLE account AS SELECT 0 AS balance").await;
    let end = (SystemTime::UNIX_EPOCH.elapsed().unwrap() + Duration::from_secs(75)).as_secs();
    let busy = format!(
        "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT iif(unixepoch() < {end}, 3000000, 1)) SELECT count(*) FROM n;"
    );
    let file = format!("UPDATE account SET balance = balance + 100; {}", busy.repeat(3000));
    let import = db.begin_import(&file).await.unwrap();
    assert_eq!(import["status"], "active");
    let export = db.post("export", json!({})).await.unwrap();
    assert_eq!(export["status"], "active");

    assert_eq!(db.poll("import", import).await.unwrap()["result"]["num_queries"], 3001);
    let export = db.poll("export", export).await.unwrap();
    let file = Reply::to(client().get(export["result"]["signed_url"].as_str().unwrap())).await.ok().text();
    assert!(file.contains("VALUES(100)"), "{file}");
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retry_of_an_import_whose_client_has_left_does_not_apply_it_again() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows("CREATE TABLE account AS SELECT 0 AS balance").await;
    let init = async || db.post("import", json!({"action": "init", "etag": "digest"})).await;
    let begin_and_leave = async |last: &str| {
        let upload = init().await.unwrap();
        let busy = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT (SELECT iif(unixepoch() < at, 1000000, 1) FROM due))
            SELECT count(*) FROM n;";
        let file = format!(
            "UPDATE account SET balance = balance + 100; CREATE TABLE due AS SELECT unixepoch() + 6 AS at; {} {last}",
            busy.repeat(1000)
        );
        Reply::to(client().put(upload["upload_url"].as_str().unwrap()).body(file)).await.ok();
        let ingest = json!({"action": "ingest", "filename": upload["filename"], "etag": "digest"});
        let joined = async || init().await.ok().filter(|it| it["status"] == "active");
        tokio::select! {
            end = db.post("import", ingest) => panic!("a retry was not told of it: {end:?}"),
            retry = eventually("a retry joins it", joined) => retry,
        }
    };
    let after_its_end = async || {
        eventually("it ends", async || {
            Some(init().await).filter(|it| !it.as_ref().is_ok_and(|it| it["status"] == "active"))
        })
        .await
    };

    let retry = begin_and_leave("DROP TABLE due").await;
    assert_eq!(db.poll("import", retry).await.unwrap()["status"], "complete");
    begin_and_leave("DROP TABLE due").await;
    assert!(after_its_end().await.unwrap_err().contains("It was committed"));
    begin_and_leave("DROP TABLE missing").await;
    assert!(after_its_end().await.unwrap()["upload_url"].is_string());
    assert_eq!(db.rows("SELECT balance FROM account").await, json!([[200]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_widest_table_and_the_largest_row_go_out_and_in() {
    let shop = Shop::start(1).await;
    let columns = Vec::from_iter((0..100).map(|place| format!("{}{place}", "question".repeat(10)))).join(",");
    for (name, sql) in [
        ("wide", &*format!("CREATE TABLE survey ({columns}); INSERT INTO survey DEFAULT VALUES")),
        (
            "large",
            "CREATE TABLE scans (image); INSERT INTO scans VALUES (randomblob(8380000)), (randomblob(8380000))",
        ),
    ] {
        let (db, copy) =
            (Database::new(&shop, name).await, Database::new(&shop, &format!("{name}-copy")).await);
        db.rows(sql).await;
        let export = db.export(json!({})).await.unwrap();
        copy.import(&export).await.unwrap();
        assert!(copy.export(json!({})).await.unwrap() == export);
        assert!(db.script("SELECT length(randomblob(8500000))").await.unwrap_err().contains("TOOBIG"));
    }
}
