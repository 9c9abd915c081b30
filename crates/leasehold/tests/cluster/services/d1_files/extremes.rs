//! Files that are slow, wide, or have the largest rows.

use std::time::{Duration, SystemTime};

use leasehold_testbed::{Reply, client, eventually, expected_failure, reqwest::Method, succeeds};
use serde_json::{Value, json};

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

/// All of these files have one digest.
impl Database<'_> {
    async fn init(&self) -> Result<Value, String> {
        self.post("import", json!({"action": "init", "etag": "digest"})).await
    }

    /// Gives the request that begins its import.
    async fn upload(&self, file: String) -> Value {
        let upload = self.init().await.unwrap();
        Reply::to(client().put(upload["upload_url"].as_str().unwrap()).body(file)).await.ok();
        json!({"action": "ingest", "filename": upload["filename"], "etag": "digest"})
    }

    async fn join(&self) -> Value {
        eventually("a retry joins it", async || self.init().await.ok().filter(|it| it["status"] == "active"))
            .await
    }
}

/// Adds 100, in about 6 s.
fn slow_deposit(last: &str) -> String {
    let busy = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT (SELECT iif(unixepoch() < at, 1000000, 1) FROM due))
        SELECT count(*) FROM n;";
    format!(
        "UPDATE account SET balance = balance + 100; CREATE TABLE due AS SELECT unixepoch() + 6 AS at; {} {last}",
        busy.repeat(1000)
    )
}

#[tokio::test(flavor = "multi_thread")]
async fn of_two_imports_of_a_file_that_overlap_only_one_succeeds() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows("CREATE TABLE account AS SELECT 0 AS balance").await;
    let ingest = db.upload(slow_deposit("DROP TABLE due")).await;
    let first = async { db.poll("import", db.post("import", ingest).await?).await };
    let second = async { db.poll("import", db.join().await).await };
    let (first, second) = tokio::join!(first, second);
    assert_ne!(first.is_ok(), second.is_ok(), "{first:?} {second:?}");
    assert!(first.and(second).unwrap_err().contains("It was committed once"));
    assert_eq!(db.rows("SELECT balance FROM account").await, json!([[100]]));
    assert!(db.init().await.unwrap()["upload_url"].is_string());
}

#[tokio::test(flavor = "multi_thread")]
async fn a_silent_client_does_not_take_an_imports_success_from_its_retry() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows("CREATE TABLE account AS SELECT 0 AS balance").await;
    let ingest = db.upload(slow_deposit("DROP TABLE due")).await;
    let (_unheard, retry) = tokio::join!(db.post("import", ingest), db.join());
    assert_eq!(db.poll("import", retry).await.unwrap()["status"], "complete");
    assert_eq!(db.rows("SELECT balance FROM account").await, json!([[100]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retry_of_an_import_whose_client_fell_silent_does_not_apply_it_again() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    let ingest = db.upload("CREATE TABLE account AS SELECT 100 AS balance".into()).await;
    let _unheard = db.post("import", ingest).await;
    assert!(db.init().await.unwrap_err().contains("It was committed"));
}

/// The node can't tell an answer that was lost on its way from one that was read.
#[tokio::test(flavor = "multi_thread")]
async fn the_retry_of_an_import_whose_last_answer_was_lost_does_not_apply_it_again() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    let ingest = db.upload("CREATE TABLE account AS SELECT 100 AS balance".into()).await;
    let path = format!("{}/import", db.path);
    let active = db.post("import", ingest).await.unwrap();
    let poll = json!({"action": "poll", "current_bookmark": active["at_bookmark"]});
    let unread = shop.account.request(&client(), Method::POST, &path).json(&poll).send().await.unwrap();
    drop(unread);
    assert_eq!(db.rows("SELECT balance FROM account").await, json!([[100]]));
    let is_taken = db.init().await.is_ok_and(|it| it["upload_url"].is_string());
    expected_failure("taken again", async { assert!(!is_taken, "the file is taken again") }).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_retry_of_an_import_whose_client_has_left_does_not_apply_it_again() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows("CREATE TABLE account AS SELECT 0 AS balance").await;
    let begin_and_leave = async |last: &str| {
        let ingest = db.upload(slow_deposit(last)).await;
        tokio::select! {
            end = db.post("import", ingest) => panic!("a retry was not told of it: {end:?}"),
            retry = db.join() => retry,
        }
    };
    let after_its_end = async || {
        eventually("it ends", async || {
            Some(db.init().await).filter(|it| !it.as_ref().is_ok_and(|it| it["status"] == "active"))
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
