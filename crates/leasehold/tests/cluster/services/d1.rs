use std::time::Duration;

use futures::future::join_all;
use leasehold_testbed::{Cluster, Process, Script, client, eventually, reqwest::Method};
use serde_json::json;
use tokio::time::sleep;

use super::{Shop, attempt, growth_mib};

const ENDLESS: &str = "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n)";

#[tokio::test(flavor = "multi_thread")]
async fn runaway_sql_costs_only_its_own_query() {
    let shop = Shop::start(1).await;
    shop.run(0, "sql", json!(["CREATE TABLE items AS SELECT 7 AS id"])).await;
    let runaways = [
        format!("{ENDLESS} SELECT count(*) FROM n"),
        format!("{ENDLESS} SELECT randomblob(1000) FROM n"),
        format!("{ENDLESS} SELECT i, randomblob(1000000) AS b FROM n ORDER BY b"),
        format!("{ENDLESS} SELECT hex(zeroblob(500000)) FROM n LIMIT 40"),
    ];
    let growth = growth_mib(&shop, async {
        for sql in runaways {
            let app = shop.app(0);
            let runaway = tokio::spawn(async move { attempt(&app, "sql", json!([sql])).await });
            while !runaway.is_finished() {
                shop.run(0, "kvWrite", json!([1])).await;
            }
            let error = runaway.await.unwrap().map(drop).unwrap_err();
            println!("{error}");
            assert!(error.contains("D1_ERROR"), "{error}");
            assert_eq!(shop.run(0, "d1Audit", json!([])).await, json!([7]));
        }
    });
    assert!(growth.await < 100);
    assert_eq!(shop.fleet.expiries(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn reads_that_share_a_turn_get_their_own_rows_and_errors_and_see_earlier_writes() {
    let shop = Shop::start(1).await;
    shop.run(0, "sql", json!(["CREATE TABLE items (id INTEGER PRIMARY KEY, note)"])).await;
    let app = shop.app(0);
    let sql = async |text: String| attempt(&app, "sql", json!([text])).await;
    let buyer = async |id: usize| {
        for round in 0..5 {
            // The same text is answered shortly, at length, and with an error.
            let length = if (id + round).is_multiple_of(7) { 300_000 } else { id + round };
            let is_broken = (id + round) % 5 == 4;
            let note = if is_broken { "{".into() } else { format!("[{length}]") };
            sql(format!("REPLACE INTO items VALUES ({id}, '{note}')")).await.unwrap();
            let read = format!("SELECT id, char(10) || hex(zeroblob(note ->> 0)) FROM items WHERE id = {id}");
            for answer in join_all((0..8).map(|_| sql(read.clone()))).await {
                match answer {
                    Ok(rows) => {
                        assert!(!is_broken && rows == json!([[id, format!("\n{}", "00".repeat(length))]]))
                    }
                    Err(error) => assert!(is_broken && error.contains("malformed JSON"), "{error}"),
                }
            }
        }
    };
    join_all((0..12).map(buyer)).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_read_that_was_quick_and_runs_away_with_another_parameter_fails_none_ahead_of_it() {
    let shop = Shop::start(1).await;
    let app = shop.app(0);
    let count = format!("SELECT count(*) FROM ({ENDLESS} SELECT i FROM n LIMIT ?)");
    let ask = async |sql: &str, value: u64, after_ms| {
        sleep(Duration::from_millis(after_ms)).await;
        attempt(&app, "sqlWith", json!([sql, value])).await
    };
    for sql in [&count, "SELECT ?"].repeat(3) {
        assert_eq!(ask(sql, 3, 0).await, Ok(json!([[3]])));
    }
    // The others line up behind this one, which takes about 2 s.
    let slow = format!("{count} AS slow");
    let ahead = join_all([ask(&slow, 10_000_000, 0), ask("SELECT ?", 1, 100), ask("SELECT ?", 2, 150)]);
    tokio::select! {
        answers = ahead => assert_eq!(answers, [10_000_000, 1, 2].map(|it| Ok(json!([[it]])))),
        runaway = ask(&count, 1 << 50, 1200) => panic!("the reads waited for the runaway: {runaway:?}"),
    }
}

/// Keeps a process from ending once it is killed, as a busy machine can, until the result is dropped.
/// A traced thread is not gone until its tracer has waited for it, or has ended.
#[allow(unsafe_code)]
fn delay_the_end_of(process: Process) -> std::sync::mpsc::Receiver<libc::c_long> {
    let threads = std::fs::read_dir(format!("/proc/{}/task", process.pid)).unwrap();
    let mut threads =
        threads.map(|thread| thread.unwrap().file_name().to_str().unwrap().parse::<u32>().unwrap());
    let thread = threads.find(|thread| *thread != process.pid).unwrap();
    let (answer, answered) = std::sync::mpsc::sync_channel(0);
    std::thread::spawn(move || {
        // SAFETY: this request reads and writes no memory of ours.
        let result = unsafe { libc::ptrace(libc::PTRACE_SEIZE, thread, 0usize, 0usize) };
        // The second is never received.
        let _ = (answer.send(result), answer.send(result));
    });
    assert_eq!(answered.recv(), Ok(0), "could not trace the process");
    answered
}

#[tokio::test(flavor = "multi_thread")]
async fn a_killed_process_loses_no_row_and_fails_only_the_query_that_it_had() {
    let shop = Shop::start(1).await;
    let node = &shop.fleet.nodes[0];
    shop.run(0, "kvWrite", json!([1])).await;
    let others = node.runtimes();
    let database = || node.runtimes().into_iter().find(|it| it.is_running() && !others.contains(it)).unwrap();
    shop.run(0, "sql", json!(["CREATE TABLE items (id)"])).await;
    shop.run(0, "d1Write", json!([1])).await;

    let (app, process) = (shop.app(0), database());
    let endless = json!([format!("INSERT INTO items {ENDLESS} SELECT count(*) FROM n")]);
    let kill = async {
        let before = process.cpu_seconds();
        eventually("the query runs", async || (process.cpu_seconds() > before + 0.2).then_some(())).await;
        process.kill();
    };
    let error = tokio::join!(attempt(&app, "sql", endless), kill).0.unwrap_err();
    assert!(error.contains("may or may not have been committed"), "{error}");
    shop.run(0, "d1Write", json!([2])).await;

    // The node kills a frozen process itself. A query that comes before it has gone waits for the next.
    let process = database();
    process.pause();
    // A thread that is already traced could take the signal, and then the process would never stop.
    let status = || std::fs::read_to_string(format!("/proc/{}/status", process.pid)).unwrap();
    eventually("the process has stopped", async || status().contains("T (stopped)").then_some(())).await;
    let delay = delay_the_end_of(process);
    // It may not become a zombie: the last thread of a sandbox waits for the traced one.
    eventually("the node kills it", async || (!status().contains("T (stopped)")).then_some(())).await;
    let end = async {
        sleep(Duration::from_secs(1)).await;
        drop(delay);
    };
    tokio::join!(shop.run(0, "d1Write", json!([3])), end);
    assert_eq!(shop.run(0, "d1Audit", json!([])).await, json!([1, 2, 3]));
}

fn old_database() -> Script {
    let mut script = Script::new("old", include_str!("d1_old.js")).object("OLD", "Old");
    for file in std::fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../services/src/d1/glue")).unwrap() {
        let file = file.unwrap();
        script =
            script.module(file.file_name().to_str().unwrap(), &std::fs::read_to_string(file.path()).unwrap());
    }
    script
}

#[tokio::test]
async fn a_table_is_not_rebuilt_if_that_would_take_long_or_was_killed_before() {
    let many = format!("INSERT INTO codes {ENDLESS} SELECT hex(randomblob(8)) FROM n LIMIT 50000");
    let unchanged =
        "SELECT name FROM sqlite_schema WHERE sql LIKE '%rollback%' AND sql NOT LIKE '%abort%' ORDER BY 1";
    for (script, left) in [
        (old_database().var("MORE_SQL", many), json!([["codes"]])),
        (old_database().var("SAVED_KEY", "rewriting"), json!([["codes"], ["holds"], ["seats"]])),
    ] {
        let cluster = Cluster::start(1).await;
        assert_eq!(cluster.deploy(script).await.post("/", unchanged).await.ok().json(), left);
    }
}

#[tokio::test]
async fn a_rollback_in_a_table_that_is_not_rebuilt_fails_only_its_own_query() {
    let more = "CREATE TABLE mixed (a UNIQUE ON CONFLICT ROLLBACK, b UNIQUE ON CONFLICT IGNORE);
        INSERT INTO mixed VALUES (1, 1); CREATE TABLE orders (code);
        CREATE TRIGGER again AFTER DELETE ON mixed BEGIN INSERT INTO codes VALUES ('x'); END;
        CREATE TRIGGER use AFTER INSERT ON orders BEGIN INSERT INTO codes VALUES (new.code); END";
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(old_database().var("SAVED_KEY", "rewriting").var("MORE_SQL", more)).await;
    let sql = async |text: &'static str| app.post("/", text).await;
    let is_refused = async |path, statement: &'static str| {
        let answer = app.post(path, statement).await.text();
        assert!(answer.contains("constraint failed"), "the database was reset: {statement}: {answer}");
    };
    for statement in [
        "INSERT INTO seats (name) VALUES ('e'); /* taken */ insert into \"Seats\" (name) VALUES ('a')",
        "WITH taken AS (SELECT 'a') UPDATE seats SET name = (SELECT * FROM taken) WHERE id = 2",
        "INSERT INTO holds VALUES (1, NULL)",
        "INSERT INTO orders VALUES ('x')",
    ] {
        is_refused("/", statement).await;
    }
    for statement in [
        "INSERT OR IGNORE INTO codes VALUES ('x')",
        "INSERT INTO codes VALUES ('x') ON CONFLICT DO NOTHING",
        "INSERT INTO mixed VALUES (2, 1)",
    ] {
        assert_eq!(sql(statement).await.ok().json(), json!([]), "{statement}");
    }
    is_refused("/may-reset", "INSERT INTO seats (name) VALUES ('f'); INSERT INTO mixed VALUES (1, 2)").await;
    is_refused("/may-reset", "DELETE FROM mixed").await;
    assert_eq!(sql("SELECT name FROM seats ORDER BY id").await.ok().json(), json!([["a"], ["b"]]));
    assert_eq!(sql("SELECT * FROM mixed").await.ok().json(), json!([[1, 1]]));
}

#[tokio::test]
async fn a_rollback_that_an_earlier_release_stored_fails_only_its_own_query() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(old_database()).await;
    let sql = async |text: &'static str| app.post("/", text).await.ok().json();
    for (statement, error) in [
        ("INSERT INTO seats (name) VALUES ('a')", "UNIQUE constraint failed: seats.name"),
        ("INSERT INTO holds VALUES (1, NULL)", "NOT NULL constraint failed"),
        ("INSERT INTO holds VALUES (1, 'bot')", "no bots"),
        ("INSERT INTO codes VALUES ('x')", "UNIQUE constraint failed: codes.code"),
    ] {
        assert!(sql(statement).await.as_str().unwrap().starts_with(error), "{statement}");
    }
    assert_eq!(sql("INSERT INTO seats (name) VALUES ('d') RETURNING id").await, json!([[4]]));
    assert_eq!(
        sql("SELECT rowid, * FROM holds INDEXED BY by_buyer").await,
        json!([[7, 1, "ann"], [9, 2, "bob"]])
    );
    sql("DELETE FROM seats WHERE id = 1").await;
    assert_eq!(
        sql("SELECT buyer, loud FROM holds, names ORDER BY 2").await,
        json!([["bob", "B"], ["bob", "D"]])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn results_that_are_left_unread_take_bounded_memory() {
    let shop = Shop::start(1).await;
    let query = async || {
        let sql = json!({"sql": format!("{ENDLESS} SELECT hex(zeroblob(500000)) FROM n LIMIT 16")});
        let request = shop.account.request(&client(), Method::POST, "/d1/database/shop/query");
        request.json(&sql).send().await.unwrap()
    };
    let mut unread = Vec::new();
    let refusal = loop {
        assert!(unread.len() < 20, "the node holds over 300 MB of results");
        match query().await {
            response if response.status().is_success() => unread.push(response),
            refusal => break refusal.text().await.unwrap(),
        }
    };
    assert!(refusal.contains("The query ran, but its result was dropped"), "{refusal}");
    drop(unread);
    eventually("there is room again", async || query().await.status().is_success().then_some(())).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_burst_of_queries_is_answered_or_refused_and_never_taken_for_a_runaway() {
    let shop = Shop::start(1).await;
    let (app, report) =
        (shop.app(0), json!([format!("{ENDLESS} SELECT count(*) FROM (SELECT i FROM n LIMIT 3000000)")]));
    // They would take over a minute between them.
    let answers = futures::future::join_all((0..400).map(|_| attempt(&app, "sql", report.clone()))).await;
    assert!(answers.iter().any(Result::is_ok));
    for error in answers.into_iter().filter_map(Result::err) {
        assert!(error.contains("too many requests are waiting"), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_query_of_several_statements_leaves_none_open() {
    let shop = Shop::start(1).await;
    let sql = async |text: &str| shop.run(0, "sql", json!([text])).await;
    sql("CREATE TABLE shows (id INTEGER PRIMARY KEY); INSERT INTO shows VALUES (1), (2);
        CREATE TABLE tickets (show REFERENCES shows DEFERRABLE INITIALLY DEFERRED)")
    .await;
    for count in 1..=2 {
        assert_eq!(sql("SELECT * FROM shows; SELECT 7").await, json!([[7]]));
        let sale = "INSERT INTO tickets VALUES (1) RETURNING show; SELECT count(*) FROM tickets";
        assert_eq!(sql(sale).await, json!([[count]]));
    }
    sql("DROP TABLE tickets").await;
}
