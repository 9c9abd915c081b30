//! What `export` writes, `import` takes back, and for the same object.

use std::{fs, path::Path, process::Command};

use leasehold_testbed::{
    Child, Cluster, Fleet, Script, Signal, eventually, fails, files_under, succeeds, tools,
};
use serde_json::json;

use super::{
    backups::offline,
    damaged::{on_folder, url},
    notes, on_bucket, only_child, read, text,
};

const TABLES: &str = r#"
import { DurableObject } from "cloudflare:workers";
export class Part extends DurableObject {
  run(statements) { return statements.map((it) => this.ctx.storage.sql.exec(it).toArray()).pop(); }
}
export class Table extends Part {
  inFacet(statements) { return this.ctx.facets.get("part", () => ({ class: this.ctx.exports.Part })).run(statements); }
}
export default { async fetch(request, env) {
  const [, name, method] = new URL(request.url).pathname.split("/");
  return Response.json(await env.TABLES.getByName(name)[method](await request.json()));
} };
"#;

fn tables(function: &str) -> Script {
    Script::new(function, TABLES).set("compatibility_date", json!("2026-12-01")).object("TABLES", "Table")
}

#[tokio::test(flavor = "multi_thread")]
async fn any_schema_that_workerd_took_is_imported_again() {
    let cluster = Cluster::start(1).await;
    let (app, other) = (cluster.deploy(tables("app")).await, cluster.deploy(tables("other")).await);
    let schemas: [&[&str]; 6] = [
        &["CREATE TABLE t(a CHECK (a = floor(a)))", "INSERT INTO t VALUES (2)"],
        &[
            "CREATE TABLE t(a, b NOT NULL AS (pow(a, 2)))",
            "CREATE INDEX i ON t(ln(a))",
            "INSERT INTO t VALUES (3)",
        ],
        &[
            "CREATE TABLE t(a CHECK (a > 0))",
            "PRAGMA ignore_check_constraints = ON",
            "INSERT INTO t VALUES (-1)",
        ],
        &["CREATE TABLE t(a, b NOT NULL AS (a ->> 'x'))", r#"INSERT INTO t VALUES ('{"x":1}')"#],
        &["CREATE VIRTUAL TABLE t USING fts5(a)", "INSERT INTO t VALUES ('front row')"],
        &["CREATE TABLE t(a PRIMARY KEY COLLATE NOCASE) WITHOUT ROWID", "INSERT INTO t VALUES ('A'), ('b')"],
    ];
    for (name, schema) in schemas.iter().enumerate() {
        app.post(&format!("/{name}/run"), json!(schema).to_string()).await.ok();
    }
    let out = cluster.scratch.join("out");
    succeeds(on_bucket(&cluster, &["export", text(&out), "--namespace=app/Table"]), "6 objects");
    succeeds(cluster.run(&["import", text(&only_child(&out)), "--namespace=other/Table"]).await, "6 objects");
    for name in 0..schemas.len() {
        let (path, select) = (format!("/{name}/run"), r#"["SELECT * FROM t"]"#);
        assert_eq!(other.post(&path, select).await.ok().json(), app.post(&path, select).await.ok().json());
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn two_objects_are_never_exported_to_names_that_share_facets() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(tables("app")).await;
    for path in ["/alice/run", "/alice/inFacet", "/bob/run"] {
        app.post(path, r#"["CREATE TABLE t(a)"]"#).await.ok();
    }
    let export = |name, file| {
        on_bucket(
            &cluster,
            &["export", text(&cluster.scratch.join(file)), "--namespace=Table", "--name", name],
        )
    };
    succeeds(export("alice", "a/cart.alice"), "cart.facets");
    for file in ["a/cart.bob", "a/cart", "a/cart.2.sqlite"] {
        fails(export("bob", file), "would be imported as one object");
    }
    succeeds(export("bob", "b/cart.monday"), "1 object");
    succeeds(export("bob", "b/cart.tuesday"), "1 object");
    fails(export("alice", "b/cart.alice"), "would be imported as one object");
    succeeds(export("alice", "b/alice.sqlite"), "alice.facets");
}

#[tokio::test(flavor = "multi_thread")]
async fn an_interrupted_import_leaves_no_copy() {
    let cluster = Cluster::start(1).await;
    cluster.deploy(tables("app")).await;
    let (file, temporary) = (cluster.scratch.join("cart.sqlite"), cluster.scratch.join("temporary"));
    fs::create_dir(&temporary).unwrap();
    fs::write(&file, "rows").unwrap();
    // The copy waits for ever for the database's log.
    assert!(Command::new("mkfifo").arg(cluster.scratch.join("cart.sqlite-wal")).status().unwrap().success());
    let mut command = Command::new(tools::leasehold());
    command.args([
        "import",
        text(&file),
        "--namespace=Table",
        "--name=a",
        "--cluster",
        text(&cluster.file()),
    ]);
    let mut import = Child::spawn(command.env("TMPDIR", &temporary), &cluster.scratch.join("import.log"));
    eventually("there is a copy", async || files_under(&temporary).pop()).await;
    import.process.signal(Signal::INT);
    assert!(!eventually("it has ended", async || import.exit_status()).await.success());
    assert_eq!(temporary.read_dir().unwrap().count(), 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn an_object_with_thousands_of_facets_is_imported() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(tables("app")).await;
    app.post("/a/inFacet", r#"["CREATE TABLE t(a)", "INSERT INTO t VALUES (7)"]"#).await.ok();
    let file = cluster.scratch.join("out/a.sqlite");
    succeeds(on_bucket(&cluster, &["export", text(&file), "--namespace=Table", "--name=a"]), "a.facets");
    // An entry of the index is its parent's number, its name's length and its name.
    let mut index = fs::read(file.with_extension("facets")).unwrap();
    for number in 2..=2200 {
        index.extend([&[0, 0, 4, 0], format!("{number:04}").as_bytes()].concat());
        fs::copy(file.with_extension("1.sqlite"), file.with_extension(format!("{number}.sqlite"))).unwrap();
    }
    fs::write(file.with_extension("facets"), index).unwrap();
    succeeds(cluster.run(&["import", text(&file), "--namespace=Table", "--name=b"]).await, "1 object");
    let again = cluster.scratch.join("again/b.sqlite");
    succeeds(
        on_bucket(&cluster, &["export", text(&again), "--namespace=Table", "--name=b"]),
        "b.2200.sqlite",
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_restored_cluster_is_not_taken_for_its_original() {
    let cluster = Cluster::start(1).await;
    cluster.deploy(tables("app")).await.post("/a/run", r#"["CREATE TABLE t(a)"]"#).await.ok();
    let [place, drill, own] = ["backups", "drill", "own"].map(|name| cluster.scratch.join(name));
    let of_drill = format!("--bucket=file://{}", drill.display());
    succeeds(offline(&cluster.minio, &["backup", text(&place)]).await, "Backup 1");
    succeeds(offline(&cluster.minio, &["restore", text(&place), text(&drill)]).await, "Restored");
    fails(offline(&cluster.minio, &["backup", text(&place), &of_drill, "--keep=1"]).await, "another cluster");
    succeeds(offline(&cluster.minio, &["backup", text(&own), &of_drill]).await, "Backup 1");
    fails(
        cluster.run(&["revert", text(&place), "--number=1", "--namespace=Table", &of_drill]).await,
        "another cluster's",
    );
    succeeds(offline(&cluster.minio, &["backup", text(&place)]).await, "Backup 2");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_is_reverted_only_to_its_own_backups_or_those_that_it_came_from() {
    let (original, staging) = tokio::join!(Fleet::start(1, 1), Fleet::start(1, 1));
    let [place, of_staging, of_drill, drill, heir] =
        ["backups", "of-staging", "of-drill", "drill", "heir"].map(|name| original.scratch.join(name));
    for (fleet, place, note) in [(&original, &place, "original"), (&staging, &of_staging, "staging")] {
        fleet.deploy(notes("notes")).await.post("/alice", note).await.ok();
        succeeds(offline(&fleet.minio, &["backup", text(place)]).await, "Backup 1");
    }
    drop(staging);
    let minio = &original.minio;
    succeeds(offline(minio, &["restore", text(&place), text(&drill)]).await, "Restored");
    succeeds(offline(minio, &["backup", text(&of_drill), "--bucket", &url(&drill)]).await, "Backup 1");
    // Losing this file bars no restore.
    let (owner, aside) = (of_drill.join("owner"), original.scratch.join("aside"));
    fs::rename(&owner, &aside).unwrap();
    succeeds(
        offline(minio, &["restore", text(&of_drill), text(&original.scratch.join("other"))]).await,
        "Restored",
    );
    fs::rename(&aside, &owner).unwrap();
    succeeds(offline(minio, &["restore", text(&of_drill), text(&heir)]).await, "Restored");

    let revert = async |fleet: &Fleet, place: &Path| {
        fleet.run(&["revert", text(place), "--number=1", "--namespace=Notes", "--name=alice"]).await
    };
    original.app("notes").post("/alice", "later").await.ok();
    for place in [&of_staging, &of_drill] {
        let outcome = revert(&original, place).await;
        assert_eq!(read(&original.app("notes"), "alice").await, json!(["original", "later"]));
        fails(outcome, "backups of another cluster");
    }
    let heir = on_folder(&heir).await;
    for place in [&place, &of_drill] {
        succeeds(revert(&heir, place).await, "put back: 1.");
    }
    fails(revert(&heir, &of_staging).await, "backups of another cluster");
}
