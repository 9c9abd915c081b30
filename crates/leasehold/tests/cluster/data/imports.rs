//! Exports of KV, R2 and D1 are imported into other resources.

use leasehold_testbed::{api_result, printed, reqwest::Method};

use super::*;

const STORES: &str = r#"
const large = "seat ".repeat(400_000), keys = ["a/b?c=d &é😀", "empty", "large"], values = ["one", "", large];
export default { async fetch({ method, url }, { KV, R2, DB }) {
  if (method === "POST") {
    for (const [at, key] of keys.entries()) {
      await KV.put(key, values[at], at ? {} : { metadata: { row: [7] }, expirationTtl: 9000 });
      await R2.put(key, values[at], { httpMetadata: { contentType: "text/csv", cacheExpiry: new Date(4e12) }, customMetadata: { é: key } });
    }
    await DB.exec("CREATE TABLE orders (seat); INSERT INTO orders VALUES ('A1'), (x'00ff')");
  }
  const isWhole = (text, at) => text === values[at];
  const objects = await Promise.all(keys.map((key) => R2.get(key)));
  return Response.json({
    kv: [(await KV.list()).keys, (await Promise.all(keys.map((key) => KV.get(key)))).map(isWhole)],
    r2: [objects, (await Promise.all(objects.map((it) => it.text()))).map(isWhole)],
    d1: (await DB.prepare("SELECT * FROM orders").all()).results,
  });
} };
"#;

async fn stores(cluster: &Cluster, name: &str) -> App {
    let create = async |path, body| {
        api_result(cluster.account.request(&client(), Method::POST, path).json(&body)).await.unwrap()
    };
    let kv = create("/storage/kv/namespaces", json!({ "title": format!("{name}-kv") })).await;
    let d1 = create("/d1/database", json!({ "name": format!("{name}-d1") })).await;
    create("/r2/buckets", json!({ "name": format!("{name}-r2") })).await;
    let script = Script::new(name, STORES)
        .binding(json!({ "type": "kv_namespace", "name": "KV", "namespace_id": kv["id"] }))
        .binding(json!({ "type": "r2_bucket", "name": "R2", "bucket_name": format!("{name}-r2") }))
        .binding(json!({ "type": "d1", "name": "DB", "id": d1["uuid"] }));
    cluster.deploy(script).await
}

#[tokio::test(flavor = "multi_thread")]
async fn kv_r2_and_d1_come_back_with_all_their_metadata_and_a_bad_export_changes_nothing() {
    let cluster = Cluster::start(2).await;
    let (old, new) = (stores(&cluster, "old").await, stores(&cluster, "new").await);
    let written = old.post("/", "").await.ok().json();
    let out = |kind: &str| cluster.scratch.join(kind);
    for kind in ["kv", "r2", "d1"] {
        succeeds(on_bucket(&cluster, &["export", text(&out(kind)), &format!("--namespace=old-{kind}")]), "");
    }
    let import = async |from: &str, to: &str| {
        let (from, to) = (out(from), format!("--namespace=new-{to}"));
        cluster.run(&Vec::from_iter(["import", text(&from)].into_iter().chain(to.split(' ')))).await
    };
    fails(import("kv", "r2").await, "not that of an R2 object");
    fails(import("r2", "kv").await, "from an R2 bucket");
    fails(import("d1", "kv").await, "which has keys.jsonl");
    fails(import("kv", "d1").await, "not the export of one D1 database");

    let list = only_child(&out("kv")).join("keys.jsonl");
    let lines = std::fs::read_to_string(&list).unwrap();
    for (line, why) in [
        (r#"{"key":"b","file":"values/gone"}"#, "cannot read values/gone"),
        (r#"{"key":"b","file":"../names.json"}"#, "not a path inside"),
        (r#"{"key":"large","file":"names.json"}"#, "listed twice"),
        (r#"{"key":"","file":"names.json"}"#, "must not be empty"),
        (r#"{"key":"b","fi"#, "line 4"),
    ] {
        std::fs::write(&list, format!("{lines}{line}")).unwrap();
        fails(import("kv", "kv").await, why);
    }
    std::fs::write(&list, &lines).unwrap();
    let value = list.with_file_name("values").read_dir().unwrap().next().unwrap().unwrap().path();
    let whole = std::fs::read(&value).unwrap();
    std::fs::write(&value, "damaged").unwrap();
    fails(import("kv", "kv").await, "has changed since the export");
    std::fs::write(&value, whole).unwrap();
    std::fs::write(&list, "").unwrap();
    assert!(printed(&import("kv", "kv").await).contains("has 0 keys, and values/ has 3 files"));
    let expired = r#"{"key":"b","file":"names.json","expires_ms":1}"#;
    std::fs::write(&list, format!("\u{feff}{lines}\n{expired}").replace('\n', "\r\n")).unwrap();

    for (kind, refusal) in [("kv", "has keys already"), ("r2", "has keys already"), ("d1", "has state")] {
        succeeds(import(kind, kind).await, "Imported");
        fails(import(kind, kind).await, refusal);
    }
    assert_eq!(new.get("/").await.ok().json(), written);
    for kind in ["kv", "r2", "d1"] {
        succeeds(import(kind, &format!("{kind} --replace")).await, "Imported");
    }
    assert_eq!(read(&new, "").await, written);
}
