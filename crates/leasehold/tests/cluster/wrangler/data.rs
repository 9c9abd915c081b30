//! How a tenant brings its data: the `kv`, `r2`, `queues` and `d1` commands.

use leasehold_testbed::{api_result, client, eventually, reqwest::Method};
use serde_json::{Value, json};

use super::{Project, on_both_releases};

on_both_releases!(
    half_of_an_emoji_is_no_reason_to_refuse_a_file,
    kv_keys_and_bulk,
    r2_objects_and_bulk,
    d1_migrations_import_and_export,
    d1_time_travel,
    queues_pause_and_purge
);

async fn kv_keys_and_bulk(project: Project) {
    project.run("kv namespace create cache").await;
    let id = project.json("kv namespace list").await[0]["id"].take();
    project.configure("shop", json!({"kv_namespaces": [{"binding": "KV", "id": id}]}));
    let kv = |arguments: &str| format!("kv {arguments} --binding KV --remote");

    let large = "0123456789".repeat(500_000);
    project.folder.write("large.txt", &large);
    project.run(&kv(r#"key put a/é% --path large.txt --metadata {"n":1} --expiration 2100000000"#)).await;
    assert!(project.run(&kv("key get a/é% --text")).await.trim() == large);
    let listed = json!([{"name": "a/é%", "expiration": 2_100_000_000, "metadata": {"n": 1}}]);
    assert_eq!(project.json(&kv("key list")).await, listed);
    project.run(&kv("key delete a/é%")).await;
    project.refused(&kv("key put short v --ttl 5"), "must be at least 60").await;

    let mut pairs: Vec<_> =
        (0..12_000).map(|n| json!({"key": format!("n/{n:05}"), "value": format!("{n}")})).collect();
    pairs.push(
        json!({"key": "bytes", "value": "aGk=", "base64": true, "metadata": {"m": 2}, "expiration_ttl": 600}),
    );
    project.folder.write("pairs.json", json!(pairs).to_string());
    project.run(&kv("bulk put pairs.json")).await;
    assert_eq!(project.json(&kv("key list")).await.as_array().unwrap().len(), 12_001);
    project.folder.write("some.json", r#"["bytes", "n/11999", "none"]"#);
    let got = project.run(&kv("bulk get some.json")).await;
    let got: Value = serde_json::from_str(&got[got.find('{').unwrap()..=got.rfind('}').unwrap()]).unwrap();
    assert_eq!(got, json!({"bytes": "hi", "n/11999": "11999", "none": null}));

    project.folder.write(
        "bad.json",
        json!([{"key": "good", "value": ""}, {"key": "k".repeat(513), "value": ""}]).to_string(),
    );
    project.refused(&kv("bulk put bad.json"), "exceeds key length limit").await;
    project
        .folder
        .write("keys.json", pairs.iter().map(|pair| pair["key"].clone()).collect::<Value>().to_string());
    project.run(&kv("bulk delete keys.json --force")).await;
    assert_eq!(project.json(&kv("key list")).await, json!([]));
}

async fn r2_objects_and_bulk(project: Project) {
    project.run("r2 bucket create files").await;
    project.configure("shop", json!({"r2_buckets": [{"binding": "R2", "bucket_name": "files"}]}));
    project.answer("JSON.stringify((await env.R2.list({include: ['httpMetadata']})).objects.map((it) => [it.key, it.size, it.httpMetadata.contentType]))");
    project.run("deploy").await;

    let film: Vec<u8> = (0..20_000_000u32).map(|n| (n % 251) as u8).collect();
    project.folder.write("film.bin", &film);
    project.run("r2 object put files/films/é.bin --file film.bin --content-type video/mp4 --remote").await;
    let info = project.json("r2 bucket info files --json").await;
    assert!(info["object_count"] == "1" && info["bucket_size"] != "0 B", "{info}");
    project.run("r2 object get files/films/é.bin --file copy.bin --remote").await;
    assert!(std::fs::read(project.folder.join("copy.bin")).unwrap() == film);
    project.folder.write("note.txt", "note");
    project
        .folder
        .write("list.json", r#"[{"key": "a", "file": "note.txt"}, {"key": "b/", "file": "note.txt"}]"#);
    project.run("r2 bulk put files --filename list.json --content-type text/plain --remote").await;
    project.run("r2 object delete files/a --remote").await;
    project.refused("r2 object get files/a --pipe --remote", "does not exist").await;
    assert_eq!(
        project.served("shop").await,
        r#"[["b/",4,"text/plain"],["films/é.bin",20000000,"video/mp4"]]"#
    );
}

const SCHEMA: &str = "
    -- A comment; with a semicolon.
    CREATE TABLE seats (id INTEGER PRIMARY KEY AUTOINCREMENT, event REFERENCES events, note);
    CREATE TABLE events (id INTEGER PRIMARY KEY, sold INTEGER, twice AS (sold * 2));
    CREATE INDEX by_event ON seats (event);
    CREATE TRIGGER counting AFTER INSERT ON seats BEGIN
      UPDATE events SET sold = CASE WHEN 1 THEN sold + 1 END WHERE id = NEW.event;
    END;";

async fn d1_migrations_import_and_export(project: Project) {
    project.run("d1 create shop").await;
    project.run("d1 create copy").await;
    let databases = project.json("d1 list --json").await;
    let binding =
        |it: &Value| json!({"binding": it["name"], "database_name": it["name"], "database_id": it["uuid"]});
    project.configure(
        "shop",
        json!({"d1_databases": databases.as_array().unwrap().iter().map(binding).collect::<Vec<_>>()}),
    );
    let query = async |database: &str, sql: &str| {
        let results = project
            .json(&format!("d1 execute {database} --remote --json --command {}", sql.replace(' ', "\t")))
            .await;
        results.as_array().unwrap().iter().map(|result| result["results"].clone()).collect::<Value>()
    };

    project.folder.write("migrations/0001_schema.sql", SCHEMA);
    project.folder.write("migrations/0002_event.sql", "INSERT INTO events VALUES (1, 0);");
    project.run("d1 migrations apply shop --remote").await;
    assert!(project.run("d1 migrations list shop --remote").await.contains("No migrations to apply"));

    let rows = (0..50_000).map(|n| format!("INSERT INTO seats (event, note) VALUES (1, 'it''s; é\n{n}');\n"));
    let odd = "INSERT INTO seats (event, note) VALUES (1, 9007199254740993), (1, X'00ff'), (1, 'a' || char(0) || 'b'), (1, 0.1);";
    project
        .folder
        .write("rows.sql", format!("BEGIN TRANSACTION;\n{}{odd}\nCOMMIT;", rows.collect::<String>()));
    assert!(project.run("d1 execute shop --remote --file rows.sql").await.contains("Executed 50001 queries"));
    project.folder.write("bad.sql", "DELETE FROM seats; INSERT INTO nowhere VALUES (1);");
    project.refused("d1 execute shop --remote --file bad.sql", "no such table: nowhere").await;

    for (sql, cause) in [
        (&b"DELETE FROM seats;\r-- And then.\rDELETE FROM events;\r"[..], "carriage return"),
        (b"UPDATE seats SET note = 'caf\xe9';", "not UTF-8"),
    ] {
        project.folder.write("bad.sql", sql);
        project.refused("d1 execute shop --remote --file bad.sql", cause).await;
    }
    project.folder.write("migrations/0003_mac.sql", "-- More.\rCREATE TABLE more (id);\r");
    project.refused("d1 migrations apply shop --remote", "carriage return").await;
    project.folder.write("migrations/0003_mac.sql", "-- More.\r\nCREATE TABLE more (id);\r\n");
    project.run("d1 migrations apply shop --remote").await;
    assert_eq!(query("shop", "SELECT count(*) AS n FROM more").await, json!([[{"n": 0}]]));

    project.run("d1 export shop --remote --output dump.sql").await;
    project.run("d1 execute copy --remote --file dump.sql").await;
    let audit = "SELECT twice FROM events; SELECT count(*) AS n FROM sqlite_schema WHERE type IN ('index', 'trigger') AND sql NOT NULL; \
                 SELECT hex(note) AS note FROM seats WHERE id >= 50000";
    let notes = ["it's; é\n49999".as_bytes(), b"9007199254740993", b"\0\xff", b"a\0b", b"0.1"];
    let notes =
        notes.map(|note| json!({"note": note.iter().map(|byte| format!("{byte:02X}")).collect::<String>()}));
    for database in ["shop", "copy"] {
        assert_eq!(query(database, audit).await, json!([[{"twice": 100_008}], [{"n": 2}], notes]));
    }
}

async fn queues_pause_and_purge(project: Project) {
    project.run("queues create jobs").await;
    project.run("kv namespace create seen").await;
    let seen = project.json("kv namespace list").await[0]["id"].take();
    let queues = json!({"consumers": [{"queue": "jobs", "max_batch_timeout": 0}]});
    project.configure("shop", json!({"queues": queues, "kv_namespaces": [{"binding": "KV", "id": seen}]}));
    let code = "export default {
        fetch: async (_, env) => new Response((await env.KV.list()).keys.map((key) => key.name).join()),
        queue: (batch, env) => Promise.all(batch.messages.map((message) => env.KV.put(message.body, ''))),
    }";
    project.folder.write("index.js", code);
    project.run("deploy").await;
    let request = |method, path: &str| project.account.request(&client(), method, path);
    let id = api_result(request(Method::GET, "/queues")).await.unwrap()[0]["queue_id"].take();
    let send = async |body: &str| {
        let path = format!("/queues/{}/messages", id.as_str().unwrap());
        api_result(request(Method::POST, &path).json(&json!({"body": body, "content_type": "text"})))
            .await
            .unwrap();
    };

    project.run("queues pause-delivery jobs").await;
    send("purged").await;
    project.run("queues purge jobs --force").await;
    send("kept").await;
    assert_eq!(project.served("shop").await, "");
    project.run("queues resume-delivery jobs").await;
    let app = project.app("shop");
    assert_eq!(
        eventually("it is delivered", async || Some(app.get("/").await.text())
            .filter(|text| !text.is_empty()))
        .await,
        "kept"
    );
}

async fn half_of_an_emoji_is_no_reason_to_refuse_a_file(project: Project) {
    project.run("kv namespace create titles").await;
    let id = project.json("kv namespace list").await[0]["id"].as_str().unwrap().to_owned();
    project.folder.write("bulk.json", r#"[{ "key": "k", "value": "Party \ud83c" }]"#);
    project.run(&format!("kv bulk put bulk.json --remote --namespace-id {id}")).await;
    let config = r#"{ "name": "shop", "main": "index.js", "compatibility_date": "2026-01-01",
        "vars": { "SHOW": { "title": "\ud83c" } }, "kv_namespaces": [{ "binding": "KV", "id": "ID" }] }"#;
    project.folder.write("wrangler.json", config.replace("ID", &id));
    project.answer("[await env.KV.get('k'), env.SHOW.title.charCodeAt(0).toString(16)]");
    project.run("deploy").await;
    assert_eq!(project.served("shop").await, "Party \u{fffd},d83c");
}

async fn d1_time_travel(project: Project) {
    project.run("d1 create shop").await;
    project.run("d1 create other").await;
    let id = project.json("d1 info shop --json").await["uuid"].take();
    project.configure(
        "shop",
        json!({"d1_databases": [{"binding": "DB", "database_name": "shop", "database_id": id}]}),
    );
    project.answer(r#"JSON.stringify(await env.DB.prepare(await request.text()).raw())"#);
    project.run("deploy").await;
    let sql = async |sql: &'static str| project.app("shop").post("/", sql).await.ok().json();
    sql("CREATE TABLE seats AS SELECT 'A1' AS seat").await;
    let first = project.json("d1 time-travel info shop --json").await["bookmark"].take();
    let first = first.as_str().unwrap();
    sql("INSERT INTO seats VALUES ('A2')").await;
    let then = jiff::Timestamp::now() + jiff::SignedDuration::from_millis(1);
    tokio::time::sleep(std::time::Duration::from_millis(2)).await;
    sql("UPDATE seats SET seat = 'bad'").await;

    let restored = project.json(&format!("d1 time-travel restore shop --timestamp {then} --json")).await;
    assert_eq!(sql("SELECT * FROM seats").await, json!([["A1"], ["A2"]]));
    project.run(&format!("d1 time-travel restore shop --bookmark {first} --json")).await;
    assert_eq!(sql("SELECT * FROM seats").await, json!([["A1"]]));
    let undo = restored["previous_bookmark"].as_str().unwrap();
    project.run(&format!("d1 time-travel restore shop --bookmark {undo} --json")).await;

    let (has_restored, stdout, stderr) =
        project.attempt(&format!("d1 time-travel restore other --bookmark {first} --json"), "").await;
    assert!(
        !has_restored && format!("{stdout}{stderr}").contains("another object or database"),
        "{stdout}{stderr}"
    );
    let early = then - jiff::SignedDuration::from_hours(24);
    project
        .refused(&format!("d1 time-travel info shop --timestamp {early}"), "before the history begins")
        .await;
    assert_eq!(sql("SELECT * FROM seats").await, json!([["bad"], ["bad"]]));
}
