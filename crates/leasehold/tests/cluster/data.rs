//! An operator can check the data, take it out as SQLite files, and bring such files in.

pub mod backups;
mod bodies;
mod copies;
mod damaged;
mod drills;
mod files;
mod golden;
mod hazards;
mod imports;
mod in_place;
mod late;
mod links;
mod lost_bucket;
mod names;
mod older_logs;
mod past;
mod procedures;
mod queues;
mod races;
mod retiring;
mod reverts;
mod strays;
mod swaps;

use std::{
    path::{Path, PathBuf},
    process::{Command, Output},
};

use leasehold_testbed::{
    App, Child, Cluster, Process, Scratch, Script, client, eventually, fails, succeeds, tools,
};
use rusqlite::Connection;
use serde_json::{Value, json};

const NOTES: &str = r#"
import { DurableObject } from "cloudflare:workers";
export class Notes extends DurableObject {
  async fetch(request) {
    if (request.url.endsWith("?tally")) {
      return this.ctx.facets.get("tally", () => ({ class: this.ctx.exports.Tally })).fetch(request);
    }
    const { sql } = this.ctx.storage, text = await request.text();
    sql.exec("CREATE TABLE IF NOT EXISTS notes (text)");
    if (text) sql.exec("INSERT INTO notes VALUES (?)", text);
    return Response.json(sql.exec("SELECT text FROM notes").toArray().map((row) => row.text));
  }
  alarm() { this.ctx.storage.sql.exec("INSERT INTO notes VALUES (?)", `woke as ${this.ctx.id.name}`); }
}
export class Tally extends DurableObject {
  fetch() {
    const count = (this.ctx.storage.kv.get("count") ?? 0) + 1;
    this.ctx.storage.kv.put("count", count);
    return Response.json(count);
  }
}
export default {
  fetch: (request, env) => env.NOTES.getByName(new URL(request.url).pathname.slice(1)).fetch(request),
};
"#;

/// The id that `wrangler dev` gave to the name `alice`, in class `Notes` of the function `notes`.
const WRANGLERS_ALICE: &str = "8a1de938f7601a73f303b2cf1352ac9488e0a0f249876784dc65b737b9450cba";

fn notes(function: &str) -> Script {
    Script::new(function, NOTES).set("compatibility_date", json!("2026-12-01")).object("NOTES", "Notes")
}

fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}

fn on_bucket(cluster: &Cluster, arguments: &[&str]) -> Output {
    let mut command = Command::new(tools::leasehold());
    command.args(arguments).args(["--bucket", &cluster.minio.url()]).envs(cluster.minio.variables());
    command.output().unwrap()
}

fn rows(database: &Path) -> Vec<String> {
    let database = Connection::open(database).unwrap();
    let mut select = database.prepare("SELECT text FROM notes").unwrap();
    select.query_map([], |row| row.get(0)).unwrap().map(Result::unwrap).collect()
}

async fn read(app: &App, name: &str) -> Value {
    app.get_when_served(&format!("/{name}")).await.ok().json()
}

fn only_child(folder: &Path) -> PathBuf {
    let [child] = Vec::from_iter(std::fs::read_dir(folder).unwrap()).try_into().unwrap();
    child.unwrap().path()
}

#[tokio::test(flavor = "multi_thread")]
async fn a_class_is_exported_and_imported_into_another() {
    let cluster = Cluster::start(3).await;
    let (old, new) = (cluster.deploy(notes("old")).await, cluster.deploy(notes("new")).await);
    let names = Vec::from_iter((0..12).map(|number| format!("user{number}")));
    for name in &names {
        old.post(&format!("/{name}"), name.clone()).await.ok();
    }
    assert_eq!(read(&old, "user5?tally").await, 1);
    let out = cluster.scratch.join("out");
    fails(on_bucket(&cluster, &["export", text(&out), "--namespace=Notes"]), "\"old/Notes\"");
    succeeds(on_bucket(&cluster, &["export", text(&out), "--namespace=old/Notes"]), "12 objects");
    fails(on_bucket(&cluster, &["export", text(&out), "--namespace=old/Notes"]), "exists already");

    new.post("/user3", "in the way").await.ok();
    let folder = only_child(&out);
    // As workerd leaves it, a facets' index is not a whole number of pages.
    let mut files = std::fs::read_dir(&folder).unwrap().map(|entry| entry.unwrap().path());
    let index = files.find(|path| path.extension().is_some_and(|end| end == "facets")).unwrap();
    std::fs::File::options().write(true).open(index).unwrap().set_len(100).unwrap();
    fails(cluster.run(&["import", text(&folder), "--namespace=new/Notes"]).await, "1 of 12");
    assert_eq!(read(&new, "user3").await, json!(["in the way"]));
    succeeds(
        cluster.run(&["import", text(&folder), "--namespace=new/Notes", "--replace"]).await,
        "12 objects",
    );
    for name in &names {
        assert_eq!(new.post(&format!("/{name}"), "more").await.ok().json(), json!([name, "more"]));
    }
    assert_eq!(read(&new, "user5?tally").await, 2);
    succeeds(cluster.run(&["accept-loss", "--yes"]).await, ": 0.");

    cluster.process().family().into_iter().for_each(|process| process.kill());
    succeeds(on_bucket(&cluster, &["verify"]), "Sound: 24 objects");
    let file = cluster.scratch.join("user3.db");
    fails(
        on_bucket(&cluster, &["export", text(&file), "--namespace=new/Notes", "--name=nobody"]),
        "no stored",
    );
    succeeds(
        on_bucket(&cluster, &["export", text(&file), "--namespace=new/Notes", "--name=user3"]),
        "1 object,",
    );
    assert_eq!(rows(&file), ["user3", "more"]);
}

#[tokio::test(flavor = "multi_thread")]
async fn local_state_is_imported_with_its_write_ahead_log_and_its_alarm() {
    let cluster = Cluster::start(2).await;
    let app = cluster.deploy(notes("notes")).await;
    let folder = cluster.scratch.join("notes-Notes");
    std::fs::create_dir(&folder).unwrap();
    let create = |id: &str, more: &str| {
        let database = Connection::open(folder.join(format!("{id}.sqlite"))).unwrap();
        let table = "CREATE TABLE notes (text); INSERT INTO notes VALUES ('local')";
        database
            .execute_batch(&format!("PRAGMA page_size = 1024; PRAGMA journal_mode = WAL; {table}; {more}"))
            .unwrap();
        database
    };
    let alarm = "CREATE TABLE _cf_METADATA (key INTEGER PRIMARY KEY, value BLOB);
                 INSERT INTO _cf_METADATA VALUES (1, 1700000000000000000)";
    let name =
        "CREATE TABLE __miniflare_do_name (id, name); INSERT INTO __miniflare_do_name VALUES (1, 'bob')";
    // While they are open, their rows are only in the write-ahead logs.
    let _open = [create(WRANGLERS_ALICE, alarm), create(&"b0".repeat(32), name)];

    let import = ["import", text(&folder), "--namespace=Notes"];
    fails(cluster.run(&import).await, "names of 1 of 2 objects are unknown");
    cluster.scratch.write("names.txt", "\u{feff}alice \rcarol\r\n");
    let names = cluster.scratch.join("names.txt");
    succeeds(cluster.run(&[&import[..], &["--names", text(&names)]].concat()).await, "2 objects");
    assert_eq!(read(&app, "bob").await, json!(["local"]));

    // Exporting doesn't wake it, so it is the imported alarm that does.
    let woken = async || {
        let scratch = Scratch::default();
        let file = scratch.join("alice.sqlite");
        let exported = on_bucket(&cluster, &["export", text(&file), "--namespace=Notes", "--name=alice"]);
        (exported.status.success() && rows(&file) == ["local", "woke as alice"]).then_some(())
    };
    eventually("the alarm has run", woken).await;

    let bad = cluster.run(&["import", text(&names), "--namespace=Notes", "--name=bob", "--replace"]).await;
    fails(bad, "not a database");
    assert_eq!(read(&app, "bob").await, json!(["local"]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_was_cut_short_replaces_nothing() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(notes("notes")).await;
    app.post("/alice", "precious").await.ok();
    let file = cluster.scratch.join("backup.sqlite");
    // The row ends in an overflow page, whose content SQLite's own check doesn't judge.
    let fill = "CREATE TABLE notes (text); INSERT INTO notes VALUES (hex(randomblob(10000)))";
    Connection::open(&file).unwrap().execute_batch(fill).unwrap();
    for length in [file.metadata().unwrap().len() - 2000, 0] {
        std::fs::File::options().write(true).open(&file).unwrap().set_len(length).unwrap();
        let import = ["import", text(&file), "--namespace=Notes", "--name=alice", "--replace"];
        fails(cluster.run(&import).await, "cut short");
        assert_eq!(read(&app, "alice").await, json!(["precious"]));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_link_is_imported_with_the_write_ahead_log_of_its_target() {
    let cluster = Cluster::start(1).await;
    let app = cluster.deploy(notes("notes")).await;
    let [file, link] = ["real.sqlite", "link.sqlite"].map(|name| cluster.scratch.join(name));
    let database = Connection::open(&file).unwrap();
    let fill = "PRAGMA journal_mode = WAL; CREATE TABLE notes (text); INSERT INTO notes VALUES ('logged')";
    database.execute_batch(fill).unwrap();
    std::os::unix::fs::symlink(&file, &link).unwrap();
    succeeds(cluster.run(&["import", text(&link), "--namespace=Notes", "--name=alice"]).await, "1 object");
    assert_eq!(read(&app, "alice").await, json!(["logged"]));
}

/// `leasehold dev` on the folder `bucket` in `scratch`, and its cluster file.
async fn dev_on_folder(scratch: &Scratch) -> (Child, Value, App) {
    let mut command = Command::new(tools::leasehold());
    command.args(["dev", "--nodes=2", "--port=0", "--data"]).arg(scratch.path());
    let mut dev = Child::spawn(command.env("LEASEHOLD_SECRET", "0".repeat(64)), &scratch.join("dev.log"));
    let file: Value = dev.announcement(&scratch.join("cluster.json")).await;
    let address = file["nodes"][0]["url"].as_str().unwrap().trim_start_matches("http://").parse().unwrap();
    (dev, file, App::new("notes.dev.localhost", vec![address]))
}

fn copy_folder(from: &Path, to: &Path) {
    assert!(!to.exists(), "{to:?} exists");
    assert!(Command::new("cp").arg("-r").args([from, to]).status().unwrap().success());
}

/// It has an estate, packs from two nodes, a checkpoint, and commits that are only in a log. [`golden`] has later ones.
const GOLDEN_BUCKET: &str = "crates/leasehold/tests/golden-bucket-v1";

#[tokio::test(flavor = "multi_thread")]
async fn a_bucket_of_the_first_format_is_verified_exported_and_served() {
    let scratch = Scratch::default();
    copy_folder(&tools::repository(GOLDEN_BUCKET), &scratch.join("bucket"));
    let url = format!("file://{}", scratch.join("bucket").display());
    let run = |arguments: &[&str]| {
        Command::new(tools::leasehold()).args(arguments).args(["--bucket", &url]).output().unwrap()
    };
    succeeds(run(&["verify"]), "Sound: 6 objects");
    let file = scratch.join("user0.sqlite");
    succeeds(run(&["export", text(&file), "--namespace=Notes", "--name=user0"]), "1 object,");
    assert_eq!(rows(&file), ["first", "second", "third"]);

    let (dev, _, app) = dev_on_folder(&scratch).await;
    for user in 0..6 {
        assert_eq!(read(&app, &format!("user{user}")).await, json!(["first", "second", "third"]));
    }
    dev.process.family().into_iter().for_each(Process::kill);
    std::fs::remove_dir_all(scratch.join("bucket/state")).unwrap();
    fails(run(&["verify"]), "is damaged: state/");
}

/// That release recorded no log's length, so only its checkpoints show what such a copy lacks.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_of_the_first_format_that_missed_the_live_slots_is_refused() {
    let scratch = Scratch::default();
    copy_folder(&tools::repository(GOLDEN_BUCKET), &scratch.join("bucket"));
    let slots = leasehold_testbed::files_under(&scratch.join("bucket/logs")).into_iter();
    slots.filter(|slot| !slot.ends_with("0".repeat(16))).for_each(|slot| std::fs::remove_file(slot).unwrap());
    let url = format!("file://{}", scratch.join("bucket").display());
    let verified = Command::new(tools::leasehold()).args(["verify", "--bucket", &url]).output().unwrap();
    fails(verified, "the log is cut short");
}
