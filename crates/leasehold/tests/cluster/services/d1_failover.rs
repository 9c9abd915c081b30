//! D1's queries that a failover or a reset cuts off.

use std::time::{Duration, SystemTime};

use futures::future::join_all;
use leasehold_testbed::{Fleet, Script, api_result, client, eventually, reqwest::Method};
use serde_json::json;

const CODE: &str = "export default { async fetch({ url }, env) {
  const read = (db, query = db.prepare('SELECT 1')) => url.endsWith('batch') ? db.batch([query, query]) : query.all();
  return Response.json((await Promise.all(Object.values(env).map((db) => read(db)))).length);
} }";
/// Enough for each node that has shards to own some.
const DATABASES: usize = 8;

#[tokio::test(flavor = "multi_thread")]
async fn a_select_that_a_failover_cuts_off_is_sent_again() {
    let fleet = Fleet::start(1, 2).await;
    let (account, mut script) = (fleet.account().await, Script::new("reader", CODE));
    for name in (0..DATABASES).map(|place| format!("db{place}")) {
        let create = account.request(&client(), Method::POST, "/d1/database").json(&json!({"name": name}));
        let id = api_result(create).await.unwrap()["uuid"].take();
        script = script.binding(json!({"type": "d1", "name": name, "id": id}));
    }
    let app = fleet.deploy(script).await;
    // After this, the other node has a connection that takes the queries.
    join_all([0, 1].map(async |node| app.via(node).get_when_served("/").await)).await;
    let owner = usize::from(fleet.shards_of(&fleet.nodes[1]).await > fleet.shards_of(&fleet.nodes[0]).await);
    fleet.nodes[owner].pause();
    let read = async |path| app.via(1 - owner).get(path).await.ok().json();
    assert_eq!(join_all(["/", "/batch"].map(read)).await, [DATABASES; 2]);
}

#[tokio::test(flavor = "multi_thread")]
async fn writes_that_wait_for_their_turn_run_once_in_the_next_process() {
    let fleet = Fleet::start(1, 1).await;
    let account = fleet.account().await;
    let post = |path, body| api_result(account.request(&client(), Method::POST, path).json(&body));
    let run = |sql: &str| post("/d1/database/db/query", json!({ "sql": sql }));
    post("/d1/database", json!({"name": "db"})).await.unwrap();
    run("CREATE TABLE sold (seat)").await.unwrap();
    let processes = fleet.nodes[0].runtimes();
    let computed = || processes.iter().map(|it| it.cpu_seconds()).sum::<f64>();
    let before = computed();

    let endless = run("WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n");
    let behind = async {
        eventually("the endless query runs", async || (computed() > before + 0.5).then_some(())).await;
        let kill = async {
            tokio::time::sleep(Duration::from_millis(500)).await;
            processes.iter().for_each(|it| it.kill());
        };
        tokio::join!(join_all([(); 5].map(|()| run("INSERT INTO sold VALUES (1)"))), kill).0
    };
    for answer in tokio::join!(endless, behind).1 {
        answer.unwrap();
    }
    assert_eq!(run("SELECT count(*) AS n FROM sold").await.unwrap()[0]["results"][0]["n"], 5);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_select_that_a_drain_cuts_off_runs_on_the_heir() {
    let mut fleet = Fleet::start(1, 1).await;
    let account = fleet.account().await;
    let post = |path, body| api_result(account.request(&client(), Method::POST, path).json(&body));
    let run = |sql: &str| post("/d1/database/db/query", json!({ "sql": sql }));
    post("/d1/database", json!({"name": "db"})).await.unwrap();
    run("SELECT 1").await.unwrap();
    // It is endless if it begins in the next two seconds.
    let end = SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() + 2;
    let read = run(&format!(
        "SELECT count(*) AS n FROM (WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT iif(unixepoch() < {end}, -1, 7)) SELECT i FROM n)"
    ));
    let drain = async {
        tokio::time::sleep(Duration::from_secs(2)).await;
        fleet.add_node(Default::default()).await.ready().await;
        fleet.nodes[0].terminate().await;
    };
    assert_eq!(tokio::join!(read, drain).0.unwrap()[0]["results"][0]["n"], 7);
}

#[tokio::test(flavor = "multi_thread")]
async fn only_a_write_that_a_drain_or_a_failover_cuts_off_has_the_words_that_retries_look_for() {
    const ENDLESS: &str =
        "INSERT INTO sold WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n) SELECT count(*) FROM n";
    let mut fleet = Fleet::start(1, 1).await;
    let account = fleet.account().await;
    let post = |path, body| api_result(account.request(&client(), Method::POST, path).json(&body));
    let id = post("/d1/database", json!({"name": "db"})).await.unwrap()["uuid"].take();
    let code = "export default { fetch: async (request, env) =>
        new Response(await env.DB.prepare(await request.text()).run().then(() => '', String)) }";
    fleet.deploy(Script::new("writer", code).binding(json!({"type": "d1", "name": "DB", "id": id}))).await;

    for (owner, fault) in [(0, "reset"), (0, "drain"), (1, "failover")] {
        let app = fleet.app("writer").via(0);
        assert_eq!(app.post("/", "CREATE TABLE IF NOT EXISTS sold (seat)").await.ok().text(), "");
        let processes = fleet.nodes[owner].runtimes();
        let before = Vec::from_iter(processes.iter().map(|it| it.cpu_seconds()));
        if fault != "reset" {
            fleet.add_node(Default::default()).await.ready().await;
        }
        let (app, node) = (fleet.app("writer").via(fleet.addresses().len() - 1), &fleet.nodes[owner]);
        let cut = async {
            let busy =
                async || processes.iter().zip(&before).find(|(it, before)| it.cpu_seconds() > **before + 1.0);
            let (database, _) = eventually("the endless query runs", busy).await;
            match fault {
                "reset" => database.kill(),
                "drain" => node.terminate().await,
                _ => node.destroy(),
            }
        };
        let error = tokio::join!(app.post("/", ENDLESS), cut).0.ok().text();
        assert!(error.contains("may or may not"), "{fault}: {error}");
        assert_eq!(error.contains("Network connection lost"), fault != "reset", "{fault}: {error}");
    }
}
