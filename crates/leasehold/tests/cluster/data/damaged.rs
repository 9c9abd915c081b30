//! Backups and reverts save what damage has left.

use std::{
    collections::BTreeMap,
    fs,
    path::{Path, PathBuf},
    process::Command,
    sync::Mutex,
};

use leasehold_testbed::{
    App, Fleet, Launch, Minio, Scratch, Script, Treatment, eventually, fails, files_under, printed, succeeds,
};
use serde_json::{Value, json};

use super::{backups::offline, late::give_up, notes, text};

const PART_BYTES: u64 = 8 << 20;
const APP: &str = r#"
export class Blob {
  constructor(state) { this.sql = state.storage.sql; }
  fetch({ url }) {
    this.sql.exec("CREATE TABLE t(bytes)");
    // One is larger than a part, however the others are packed.
    for (let row = url.endsWith("/20") ? 10 : 1; row > 0; row--) this.sql.exec("INSERT INTO t VALUES (randomblob(1000000))");
    return new Response();
  }
}
export default { async fetch(request, env) {
  const [, store, key] = new URL(request.url).pathname.split("/");
  if (store == "blob") return env.BLOBS.getByName(key).fetch(request);
  if (request.method == "POST") await env.KV.put(key, await request.text());
  return Response.json([await env.KV.get(key), (await env.KV.list()).keys.length]);
} };
"#;

pub async fn on_folder(bucket: &Path) -> Fleet {
    let launch = Launch::direct().env("LEASEHOLD_BUCKET", url(bucket));
    let mut fleet = Fleet::empty(Minio::start().await);
    fleet.add_coordinator(launch.clone()).await;
    fleet.add_node(launch).await;
    fleet.ready().await;
    fleet
}

pub fn url(bucket: &Path) -> String {
    format!("file://{}", bucket.display())
}

pub fn restored_state(bucket: &Path) -> std::path::PathBuf {
    bucket.join(fs::read_to_string(bucket.join("identity")).unwrap().trim()).join("state")
}

fn packs_in(bucket: &Path) -> Vec<std::path::PathBuf> {
    let is_pack = |file: &_| fs::read(file).is_ok_and(|bytes| bytes.starts_with(b"LHP"));
    files_under(bucket).into_iter().filter(is_pack).collect()
}

async fn with_kv(fleet: &Fleet, script: Script) -> Script {
    let creation = fleet.account().await.request(
        &leasehold_testbed::client(),
        "POST".parse().unwrap(),
        "/storage/kv/namespaces",
    );
    let namespace: Value =
        leasehold_testbed::api_result(creation.json(&json!({ "title": "items" }))).await.unwrap();
    script.binding(json!({ "type": "kv_namespace", "name": "KV", "namespace_id": namespace["id"] }))
}

/// A bucket restored from the first backup, in which all state lies in packs.
async fn packed(scratch: &Scratch, writes: &[(String, String)]) -> Minio {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(with_kv(&fleet, Script::new("app", APP).object("BLOBS", "Blob")).await).await;
    for (path, body) in writes {
        app.post(path, body.clone()).await.ok();
    }
    fleet.nodes[0].process.kill();
    let [place, bucket] = ["backups", "bucket"].map(|name| scratch.join(name));
    succeeds(offline(&fleet.minio, &["backup", text(&place)]).await, "Backup 1");
    succeeds(offline(&fleet.minio, &["restore", text(&place), text(&bucket)]).await, "Restored");
    fleet.minio
}

async fn packed_with_parts_lost(scratch: &Scratch) -> Minio {
    let minio =
        packed(scratch, &Vec::from_iter((0..40).map(|blob| (format!("/blob/{blob}"), String::new())))).await;
    let is_first_of_many =
        |file: &PathBuf| text(file).ends_with(".0") && file.metadata().unwrap().len() == PART_BYTES;
    let parts = Vec::from_iter(
        files_under(&restored_state(&scratch.join("bucket"))).into_iter().filter(is_first_of_many),
    );
    assert!(!parts.is_empty(), "no pack has several parts");
    parts.iter().for_each(|part| fs::remove_file(part).unwrap());
    minio
}

#[tokio::test(flavor = "multi_thread")]
async fn damage_that_no_object_needs_fails_no_backup() {
    let scratch = Scratch::default();
    packed_with_parts_lost(&scratch).await;
    let fleet = on_folder(&scratch.join("bucket")).await;
    let (bucket, rest) = (url(&scratch.join("bucket")), scratch.join("rest"));
    fails(offline(&fleet.minio, &["verify", "--bucket", &bucket]).await, "damaged");
    succeeds(fleet.run(&["tenant", "delete", "dev"]).await, "");
    // Its objects are not erased yet.
    fleet.nodes[0].process.kill();
    succeeds(offline(&fleet.minio, &["verify", "--bucket", &bucket]).await, "Sound");
    succeeds(offline(&fleet.minio, &["backup", text(&rest), "--bucket", &bucket]).await, "Backup 1");
    succeeds(offline(&fleet.minio, &["verify", "--backup", text(&rest)]).await, "Sound");
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_every_object_that_a_missing_part_of_its_pack_spares() {
    let scratch = Scratch::default();
    let minio = packed_with_parts_lost(&scratch).await;
    let (bucket, rest) = (url(&scratch.join("bucket")), scratch.join("rest"));
    fails(offline(&minio, &["backup", text(&rest), "--bucket", &bucket]).await, "left out");
    let mut exported = Vec::new();
    for source in [["--bucket", &bucket], ["--backup", text(&rest)]] {
        let out = scratch.join(&source[0][2..]).with_extension("out");
        let said = printed(
            &offline(&minio, &[&["export", text(&out), "--namespace=Blob"], &source[..]].concat()).await,
        );
        assert!(said.contains("incomplete"), "{said}");
        exported.push(files_under(&out).len());
    }
    assert!(exported[0] > 1 && exported[0] == exported[1], "{exported:?}");
}

/// Flips a bit in each pack that holds a random value.
pub fn damage(bucket: &Path, value: &str) {
    for file in files_under(&restored_state(bucket)) {
        let mut bytes = fs::read(&file).unwrap();
        // Compression may have replaced some of the value.
        if let Some(at) =
            bytes.windows(12).position(|it| str::from_utf8(it).is_ok_and(|it| value.contains(it)))
        {
            bytes[at] ^= 1;
            fs::write(file, bytes).unwrap();
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_queue_and_schedule_are_revived() {
    let (scratch, shop) = (Scratch::default(), crate::services::Shop::start(1).await);
    let message = hex::encode(rand::random::<[u8; 32]>());
    let cron = "41,7,58,23,12,36,49,3,27,54,18,32 4 29 2 *";
    shop.run(0, "call", json!(["QUEUE", "send", message])).await;
    shop.api("PUT".parse().unwrap(), "/workers/scripts/shop/schedules", json!([{ "cron": cron }])).await;
    let exports = std::cell::Cell::new(0);
    // The schedule is written by its owner, a moment after it is set.
    let has_schedule = async |minio: &Minio, source: &[&str]| {
        let out = scratch.join(format!("export-{}", exports.replace(exports.get() + 1)));
        let export = [&["export", text(&out), "--namespace=shop/crons"], source].concat();
        let is_done = offline(minio, &export).await.status.success();
        let has_cron = |file: &PathBuf| String::from_utf8_lossy(&fs::read(file).unwrap()).contains(cron);
        (is_done && out.exists() && files_under(&out).iter().any(has_cron)).then_some(())
    };
    let minio = &shop.fleet.minio;
    eventually("the schedule is saved", async || has_schedule(minio, &[]).await).await;
    shop.fleet.nodes[0].process.kill();
    let [place, bucket] = ["backups", "bucket"].map(|name| scratch.join(name));
    succeeds(offline(minio, &["backup", text(&place)]).await, "Backup 1");
    succeeds(offline(minio, &["restore", text(&place), text(&bucket), "--live"]).await, "Restored");
    damage(&bucket, &message);
    damage(&bucket, cron);

    let (fleet, url) = (on_folder(&bucket).await, url(&bucket));
    for namespace in ["jobs", "shop/crons"] {
        let revert = ["revert", text(&place), "--number=1", "--namespace", namespace, "--bucket", &url];
        succeeds(fleet.run(&revert).await, "put back: 1.");
        fails(fleet.run(&revert).await, "can't be reverted");
    }
    let metrics = crate::services::attempt(&fleet.app("shop"), "call", json!(["QUEUE", "metrics"])).await;
    assert_eq!(metrics.unwrap()["backlogCount"], 1);
    eventually("the schedule is made anew", async || has_schedule(minio, &["--bucket", &url]).await).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_namespace_is_reverted() {
    let scratch = Scratch::default();
    let value = hex::encode(rand::random::<[u8; 32]>());
    packed(&scratch, &[("/kv/a".into(), value.clone()), ("/kv/b".into(), "other".into())]).await;
    let bucket = scratch.join("bucket");
    damage(&bucket, &value);
    let fleet = on_folder(&bucket).await;
    let (place, url) = (scratch.join("backups"), url(&bucket));
    fails(offline(&fleet.minio, &["verify", "--bucket", &url]).await, "damaged");
    let revert = ["revert", text(&place), "--number=1", "--namespace=items", "--bucket", &url];
    succeeds(fleet.run(&revert).await, "put back: 2.");
    assert_eq!(fleet.app("app").get_when_served("/kv/a").await.json(), json!([value, 2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_partition_that_a_given_up_revert_had_sent_undoes_no_later_write() {
    let scratch = Scratch::default();
    let value = hex::encode(rand::random::<[u8; 32]>());
    packed(&scratch, &[("/kv/a".into(), value.clone())]).await;
    // Only the first run sees damage, so the repeat replaces no partition.
    let [place, bucket, copy] = ["backups", "bucket", "copy"].map(|name| scratch.join(name));
    assert!(Command::new("cp").arg("-a").args([&bucket, &copy]).status().unwrap().success());
    damage(&copy, &value);
    let fleet = on_folder(&bucket).await;
    let revert = ["revert", text(&place), "--number=1", "--namespace=items", "--bucket"];
    let late = give_up(&fleet, &[&revert[..], &[&url(&copy)]].concat(), "/import").await;
    succeeds(fleet.run(&[&revert[..], &[&url(&bucket)]].concat()).await, "put back: 1.");
    let app = fleet.app("app");
    app.get_when_served("/kv/a").await;
    for key in 0..64 {
        app.post(&format!("/kv/{key}"), "later").await.ok();
    }
    late.send().await.unwrap();
    assert_eq!(app.get_when_served("/kv/a").await.json(), json!([value, 65]), "writes were undone");
}

#[tokio::test(flavor = "multi_thread")]
async fn accepting_a_loss_keeps_what_open_objects_still_hold() {
    let scratch = Scratch::default();
    let bucket = scratch.join("bucket");
    fs::create_dir(&bucket).unwrap();
    let mut fleet = on_folder(&bucket).await;
    let kv = fleet.deploy(with_kv(&fleet, Script::new("app", APP).object("BLOBS", "Blob")).await).await;
    let app = fleet.deploy(notes("notes")).await;
    app.post("/alice", "first").await.ok();
    app.get("/alice?tally").await.ok();
    kv.post("/kv/a", "first").await.ok();
    let packs = || packs_in(&bucket);
    let earlier = packs();
    app.post("/alice", "second").await.ok();
    eventually("the log is folded", async || packs().into_iter().find(|it| !earlier.contains(it))).await;
    packs().iter().for_each(|pack| _ = fs::remove_file(pack));
    app.post("/alice", "third").await.ok();
    kv.post("/kv/b", "second").await.ok();

    succeeds(fleet.run(&["accept-loss", "--yes"]).await, "last readable state");
    fleet.nodes[0].destroy();
    fleet.add_node(Launch::direct().env("LEASEHOLD_BUCKET", url(&bucket))).await;
    let heir = |name: &str| App::new(&format!("{name}.dev.localhost"), vec![fleet.nodes[1].address]);
    assert_eq!(heir("notes").get_when_served("/alice").await.json(), json!(["first", "second", "third"]));
    assert_eq!(heir("notes").get_when_served("/alice?tally").await.json(), json!(2));
    assert_eq!(heir("app").get_when_served("/kv/a").await.json(), json!(["first", 2]));
}

#[tokio::test(flavor = "multi_thread")]
async fn code_and_values_are_read_past_a_stray_not_found_and_a_read_that_hangs() {
    let fleet = Fleet::start(1, 1).await;
    let app = fleet.deploy(with_kv(&fleet, Script::new("app", APP).object("BLOBS", "Blob")).await).await;
    let reads = Mutex::new(BTreeMap::<String, u32>::new());
    fleet.store.treat(move |request| {
        if request.method != "GET" || !["/versions/", "/bodies/"].iter().any(|it| request.path.contains(it)) {
            return Treatment::Pass;
        }
        // Again and again, since each file is first read back by its put.
        match *reads.lock().unwrap().entry(request.path.into()).and_modify(|count| *count += 1).or_default()
            % 3
        {
            0 => Treatment::Forget,
            1 => Treatment::LandInSilence,
            _ => Treatment::Pass,
        }
    });
    let value = "large".repeat(100_000);
    assert!(app.post("/kv/a", value.clone()).await.ok().json() == json!([value, 1]));
}

/// Accepts the loss of ten open objects' packs while the first of them is in a long transaction.
async fn accept_during_a_transaction(ends_process: bool) {
    const SLOW: &str = r#"
let isBlocked = false;
export class Slow {
  constructor(state) { this.storage = state.storage; this.instance = crypto.randomUUID(); }
  async fetch({ method, url }) {
    if (method == "POST") await this.storage.put("kept", true);
    if (url.endsWith("?grow")) await this.storage.put("padding", "x".repeat(100000));
    if (url.endsWith("?instance")) return Response.json(this.instance);
    if (url.endsWith("?blocked")) return Response.json(isBlocked);
    if (url.endsWith("?block")) await this.storage.transaction(() => (isBlocked = true, scheduler.wait(10000)));
    return Response.json((await this.storage.get("kept")) ?? false);
  }
}
export default { fetch: (request, env) => env.SLOW.getByName(new URL(request.url).pathname).fetch(request) };
"#;
    let scratch = Scratch::default();
    let bucket = scratch.join("bucket");
    fs::create_dir(&bucket).unwrap();
    let fleet = on_folder(&bucket).await;
    let app = fleet.deploy(Script::new("slow", SLOW).object("SLOW", "Slow")).await;
    let paths = Vec::from_iter((0..10).map(|number| format!("/{number}")));
    for path in &paths {
        app.post(path, "").await.ok();
    }
    if ends_process {
        // A small new object has no file, so it ends with its process.
        for path in &paths {
            app.get(&format!("{path}?grow")).await.ok();
        }
    }
    let packs =
        eventually("the log is folded", async || Some(packs_in(&bucket)).filter(|it| !it.is_empty())).await;
    packs.iter().for_each(|pack| _ = fs::remove_file(pack));
    let end_process = async {
        if ends_process {
            let instance = async || app.get_when_served("/1?instance").await.json();
            let first = instance().await;
            eventually("a neighbour is asked back", async || (instance().await != first).then_some(())).await;
            fleet.nodes[0].process.runtimes().into_iter().for_each(|runtime| runtime.kill());
        }
        std::future::pending().await
    };
    let accept = async {
        eventually("it blocks", async || (app.get("/1?blocked").await.json() == json!(true)).then_some(()))
            .await;
        tokio::select! {
            output = fleet.run(&["accept-loss", "--yes"]) => output,
            never = end_process => never,
        }
    };
    succeeds(tokio::join!(app.get("/0?block"), accept).1, "last readable state");
    for path in &paths {
        assert_eq!(app.get_when_served(path).await.json(), json!(true), "{path}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn accepting_a_loss_keeps_an_object_that_is_in_a_transaction_and_its_neighbours() {
    accept_during_a_transaction(false).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn accepting_a_loss_keeps_an_object_whose_process_ends_before_it_is_saved() {
    accept_during_a_transaction(true).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn status_fails_while_a_namespace_of_keys_cannot_be_read() {
    let (scratch, value) = (Scratch::default(), hex::encode(rand::random::<[u8; 32]>()));
    packed(&scratch, &[("/kv/a".into(), value.clone())]).await;
    damage(&scratch.join("bucket"), &value);
    let fleet = on_folder(&scratch.join("bucket")).await;
    eventually("status fails with the reason", async || {
        assert!(!fleet.app("app").get("/kv/a").await.status.is_success());
        let output = fleet.run(&["status"]).await;
        (!output.status.success() && printed(&output).contains("to read an object's state")).then_some(())
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn what_a_live_node_has_lost_serves_neither_empty_nor_older_than_its_backup() {
    let scratch = Scratch::default();
    let [bucket, place] = ["bucket", "backups"].map(|name| scratch.join(name));
    fs::create_dir(&bucket).unwrap();
    let mut fleet = on_folder(&bucket).await;
    let app = fleet.deploy(notes("notes")).await;
    // Each restart leaves a pack, and no object open.
    let restart = async |fleet: &mut Fleet| {
        fleet.nodes[0].process.kill();
        fleet.nodes[0].process.ended().await;
        fleet.nodes[0].restart();
        fleet.nodes[0].ready().await;
        let app = App::new("notes.dev.localhost", vec![fleet.nodes[0].address]);
        app.get_when_served("/unused").await;
        app
    };
    app.post("/alice", "first").await.ok();
    let app = restart(&mut fleet).await;
    let earlier = packs_in(&bucket);
    app.post("/alice", "second").await.ok();
    app.post("/bob", "only").await.ok();
    let app = restart(&mut fleet).await;
    succeeds(offline(&fleet.minio, &["backup", text(&place), "--bucket", &url(&bucket)]).await, "Backup 1");
    packs_in(&bucket)
        .iter()
        .filter(|it| !earlier.contains(it))
        .for_each(|pack| fs::remove_file(pack).unwrap());

    fails(fleet.run(&["accept-loss", "--yes"]).await, "1 objects have nothing left");
    assert!(!app.get("/bob").await.status.is_success());
    let accept = ["accept-loss", "--yes", "--backup", text(&place), "--bucket", &url(&bucket)];
    succeeds(fleet.run(&accept).await, "put back from backup 1");
    assert_eq!(app.get_when_served("/alice").await.json(), json!(["first", "second"]));
    assert_eq!(app.get_when_served("/bob").await.json(), json!(["only"]));
}
