//! A tenant that has been refused more of a node's disk gets no more by way of a new process.

use futures::FutureExt;
use leasehold_testbed::{App, Fleet, Scratch, Script, api_result, client, eventually, reqwest::Method};
use serde_json::json;

use crate::faults::local::on_small_disk;

/// Runs the SQL in its body in an object, or in a D1 database.
const STORES: &str = "import { DurableObject } from 'cloudflare:workers';
    export class Heap extends DurableObject {
        run(sql) { return [...this.ctx.storage.sql.exec(sql).raw()] }
    }
    export default { async fetch(request, env) {
        const sql = await request.text();
        const rows = env.DB ? env.DB.prepare(sql).raw() : env.HEAP.getByName('').run(sql);
        return rows.then((it) => Response.json(it), (error) => new Response(error.message, { status: 500 }));
    } }";
const ADD: &str = "INSERT INTO heap VALUES (zeroblob(1000000))";

async fn run(app: &App, sql: &str) -> Result<String, String> {
    let response = app.request(Method::POST, "/").body(sql.to_owned()).send().await.unwrap();
    let (status, text) = (response.status(), response.text().await.unwrap());
    if status.is_success() { Ok(text) } else { Err(text) }
}

async fn megabytes(app: &App) -> usize {
    let count = eventually("it can be read", async || run(app, "SELECT count(*) FROM heap").await.ok()).await;
    count.trim_matches(['[', ']']).parse().unwrap()
}

/// Gives the refusal.
async fn fill(app: &App) -> String {
    loop {
        if let Err(error) = run(app, ADD).await {
            return error;
        }
    }
}

/// Of a disk of 105 MB, a share is under 79 MB.
async fn assert_it_has_a_share(app: &App) -> usize {
    let megabytes = megabytes(app).await;
    assert!((70..82).contains(&megabytes), "it has {megabytes} MB");
    megabytes
}

async fn beside_another_tenant(disk: &Scratch) -> Fleet {
    let fleet = Fleet::start_with(1, vec![on_small_disk(disk, "size=100m")]).await;
    fleet.operator().tenant(&client(), "other", None).await.unwrap();
    fleet
}

/// Makes the table, with most of a share in it.
async fn begin(app: &App) {
    let create = "CREATE TABLE IF NOT EXISTS heap (value)";
    eventually("the table is made", async || run(app, create).await.ok()).await;
    for _ in 0..6 {
        run(app, &format!("{ADD}{}", ", (zeroblob(1000000))".repeat(9))).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_d1_database_that_goes_on_writing_stays_in_its_share_of_a_disk() {
    let disk = Scratch::default();
    let fleet = beside_another_tenant(&disk).await;
    let create = fleet.account().await.request(&client(), Method::POST, "/d1/database");
    let database = api_result(create.json(&json!({"name": "db"}))).await.unwrap();
    let binding = json!({"type": "d1", "name": "DB", "id": database["uuid"]});
    let app = fleet.deploy(Script::new("heap", STORES).binding(binding)).await;
    begin(&app).await;
    fill(&app).await;
    let node = &fleet.nodes[0];
    let starts = || fleet.metric(node, "leasehold_object_opens_total");
    let before = starts().await;
    for _ in 0..20 {
        let error = fill(&app).await;
        assert!(error.contains("its share of the node's disk"), "{error}");
    }
    let sort = "SELECT count(DISTINCT rowid || hex(value)) FROM heap WHERE rowid <= 15";
    let error = run(&app, sort).await.unwrap_err();
    assert!(error.contains("its share of the node's disk"), "{error}");
    assert_eq!(starts().await, before, "a refusal ended the process");
    let megabytes = assert_it_has_a_share(&app).await;
    run(&app, "DELETE FROM heap WHERE rowid <= 5").await.unwrap();
    run(&app, ADD).await.unwrap();
    assert_eq!(self::megabytes(&app).await, megabytes - 4);

    for _ in 0..4 {
        node.runtimes().into_iter().for_each(|runtime| runtime.kill());
        self::megabytes(&app).await;
        fill(&app).await;
        assert_it_has_a_share(&app).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn only_the_call_whose_write_was_refused_is_told_that_it_was_undone() {
    let disk = Scratch::default();
    let fleet = beside_another_tenant(&disk).await;
    let account = fleet.account().await;
    let post = |path: &str, body| api_result(account.request(&client(), Method::POST, path).json(&body));
    let database = post("/d1/database", json!({"name": "db"})).await.unwrap();
    let binding = json!({"type": "d1", "name": "DB", "id": database["uuid"]});
    let app = fleet.deploy(Script::new("heap", STORES).binding(binding)).await;
    run(&app, "CREATE TABLE imports AS SELECT 0 AS latest").await.unwrap();
    begin(&app).await;
    fill(&app).await;
    let slow = "WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 1500000) SELECT sum(i) FROM n";
    let after = |ms| tokio::time::sleep(std::time::Duration::from_millis(ms));
    let (mut round, mut in_order) = (0, 0);
    while in_order < 10 {
        round += 1;
        let upload = post("/d1/database/db/import", json!({"action": "init"})).await.unwrap();
        let file = format!("UPDATE imports SET latest = {round};");
        client().put(upload["upload_url"].as_str().unwrap()).body(file).send().await.unwrap();
        // A write that has no room, and an import that needs none, both wait behind a slow query.
        let ingest = json!({"action": "ingest", "filename": upload["filename"]});
        let (_, added, imported) = tokio::join!(
            run(&app, slow),
            after(20).then(|()| run(&app, ADD)),
            after(40).then(|()| post("/d1/database/db/import", ingest)),
        );
        // The write goes through a function, so on a busy machine the import can get there first.
        let error = added.unwrap_err();
        let was_overtaken = error.contains("is being imported into");
        assert!(error.contains("was undone") || (was_overtaken && round < 30), "round {round}: {error}");
        eprintln!("Round {round}: {error}");
        in_order += u32::from(!was_overtaken);
        assert_eq!(imported.as_ref().unwrap()["success"], true, "{imported:?}");
        assert_eq!(run(&app, "SELECT latest FROM imports").await.unwrap(), format!("[[{round}]]"));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_stays_in_its_share_of_a_disk_through_deploys_and_a_restore() {
    let disk = Scratch::default();
    let mut fleet = beside_another_tenant(&disk).await;
    let script = || Script::new("heap", STORES).object("HEAP", "Heap");
    let app = fleet.deploy(script()).await;
    begin(&app).await;
    for round in 0..8 {
        fill(&app).await;
        fleet.deploy(script().again().var("ROUND", round)).await;
    }
    assert_it_has_a_share(&app).await;

    fleet.nodes[0].destroy();
    let next_disk = Scratch::default();
    fleet.add_node(on_small_disk(&next_disk, "size=100m")).await;
    fleet.ready().await;
    let app = fleet.app("heap");
    megabytes(&app).await;
    fill(&app).await;
    let megabytes = assert_it_has_a_share(&app).await;
    run(&app, "DELETE FROM heap WHERE rowid <= 5").await.unwrap();
    assert_eq!(self::megabytes(&app).await, megabytes - 5);
}
