//! Backups and reverts save what damage has left.

use std::{fs, path::Path};

use leasehold_testbed::{Fleet, Launch, Minio, Scratch, Script, fails, files_under, printed, succeeds};
use serde_json::{Value, json};

use super::{backups::offline, text};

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

async fn on_folder(bucket: &Path) -> Fleet {
    let launch = Launch::direct().env("LEASEHOLD_BUCKET", url(bucket));
    let mut fleet = Fleet::empty(Minio::start().await);
    fleet.add_coordinator(launch.clone()).await;
    fleet.add_node(launch).await;
    fleet.ready().await;
    fleet
}

fn url(bucket: &Path) -> String {
    format!("file://{}", bucket.display())
}

/// A bucket restored from the first backup, in which all state lies in packs.
async fn packed(scratch: &Scratch, writes: &[(String, String)]) -> Minio {
    let fleet = Fleet::start(1, 1).await;
    let creation = fleet.account().await.request(
        &leasehold_testbed::client(),
        "POST".parse().unwrap(),
        "/storage/kv/namespaces",
    );
    let namespace: Value =
        leasehold_testbed::api_result(creation.json(&json!({ "title": "items" }))).await.unwrap();
    let binding = json!({ "type": "kv_namespace", "name": "KV", "namespace_id": namespace["id"] });
    let app = fleet.deploy(Script::new("app", APP).object("BLOBS", "Blob").binding(binding)).await;
    for (path, body) in writes {
        app.post(path, body.clone()).await.ok();
    }
    fleet.nodes[0].process.kill();
    let [place, bucket] = ["backups", "bucket"].map(|name| scratch.join(name));
    succeeds(offline(&fleet.minio, &["backup", text(&place)]).await, "Backup 1");
    succeeds(offline(&fleet.minio, &["restore", text(&place), text(&bucket)]).await, "Restored");
    fleet.minio
}

#[tokio::test(flavor = "multi_thread")]
async fn a_backup_has_every_object_that_a_missing_part_of_its_pack_spares() {
    let scratch = Scratch::default();
    let minio =
        packed(&scratch, &Vec::from_iter((0..40).map(|blob| (format!("/blob/{blob}"), String::new())))).await;
    let is_first_of_many = |file: &std::path::PathBuf| {
        text(file).ends_with(".0") && file.metadata().unwrap().len() == PART_BYTES
    };
    let parts =
        Vec::from_iter(files_under(&scratch.join("bucket/state")).into_iter().filter(is_first_of_many));
    assert!(!parts.is_empty(), "no pack has several parts");
    parts.iter().for_each(|part| fs::remove_file(part).unwrap());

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

#[tokio::test(flavor = "multi_thread")]
async fn a_damaged_namespace_is_reverted() {
    let scratch = Scratch::default();
    let value = hex::encode(rand::random::<[u8; 32]>());
    packed(&scratch, &[("/kv/a".into(), value.clone()), ("/kv/b".into(), "other".into())]).await;
    let bucket = scratch.join("bucket");
    for file in files_under(&bucket.join("state")) {
        let mut bytes = fs::read(&file).unwrap();
        // Compression may have replaced some of the value.
        if let Some(at) =
            bytes.windows(12).position(|it| str::from_utf8(it).is_ok_and(|it| value.contains(it)))
        {
            bytes[at] ^= 1;
            fs::write(file, bytes).unwrap();
        }
    }
    let fleet = on_folder(&bucket).await;
    let (place, url) = (scratch.join("backups"), url(&bucket));
    fails(offline(&fleet.minio, &["verify", "--bucket", &url]).await, "damaged");
    let revert = ["revert", text(&place), "--number=1", "--namespace=items", "--bucket", &url];
    succeeds(fleet.run(&revert).await, "put back: 2.");
    assert_eq!(fleet.app("app").get_when_served("/kv/a").await.json(), json!([value, 2]));
}
