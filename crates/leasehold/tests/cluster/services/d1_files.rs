//! D1's imports, exports and migrations, through the API as Wrangler uses it.

mod drain;
mod extremes;
mod like;

use std::time::Duration;

use leasehold_testbed::{
    api_result, client,
    reqwest::{Client, Method},
};
use serde_json::{Value, json};

use super::Shop;

struct Database<'a> {
    shop: &'a Shop,
    path: String,
}

impl<'a> Database<'a> {
    async fn new(shop: &'a Shop, name: &str) -> Self {
        shop.api(Method::POST, "/d1/database", json!({"name": name})).await;
        Self { shop, path: format!("/d1/database/{name}") }
    }

    async fn post(&self, action: &str, body: Value) -> Result<Value, String> {
        // It waits for an answer as long as Wrangler does.
        let patient = Client::builder().no_proxy().tls_certs_only([]).timeout(Duration::from_secs(300));
        let path = format!("{}/{action}", self.path);
        let request = self.shop.account.request(&patient.build().unwrap(), Method::POST, &path).json(&body);
        let result = api_result(request).await.map_err(|error| format!("{error:?}"))?;
        result["error"].as_str().map_or(Ok(result.clone()), |error| Err(error.to_owned()))
    }

    /// The last statement's rows.
    async fn script(&self, sql: &str) -> Result<Value, String> {
        let results = self.post("raw", json!({"sql": sql})).await?;
        Ok(results.as_array().unwrap().last().unwrap()["results"]["rows"].clone())
    }

    async fn rows(&self, sql: &str) -> Value {
        self.script(sql).await.unwrap()
    }

    async fn poll(&self, action: &str, mut answer: Value) -> Result<Value, String> {
        while answer["status"] == "active" {
            answer = self
                .post(action, json!({"action": "poll", "current_bookmark": answer["at_bookmark"]}))
                .await?;
        }
        Ok(answer)
    }

    async fn import(&self, file: &str) -> Result<Value, String> {
        self.poll("import", self.begin_import(file).await?).await
    }

    async fn begin_import(&self, file: &str) -> Result<Value, String> {
        let upload = self.post("import", json!({"action": "init"})).await?;
        let put = client().put(upload["upload_url"].as_str().unwrap()).body(file.to_owned());
        put.send().await.unwrap().error_for_status().unwrap();
        self.post("import", json!({"action": "ingest", "filename": upload["filename"]})).await
    }

    async fn export(&self, options: Value) -> Result<String, String> {
        let done = self.poll("export", self.post("export", json!({"dump_options": options})).await?).await?;
        let file = client().get(done["result"]["signed_url"].as_str().unwrap()).send().await.unwrap();
        Ok(String::from_utf8(file.bytes().await.unwrap().into()).unwrap())
    }
}

const FAMILY: &str = "CREATE TABLE shows (id INTEGER PRIMARY KEY);
    CREATE TABLE tickets (show REFERENCES shows ON DELETE CASCADE);
    INSERT INTO shows VALUES (1), (2); INSERT INTO tickets VALUES (1), (2);";
const REBUILD: &str = "PRAGMA foreign_keys=OFF; CREATE TABLE next (id INTEGER PRIMARY KEY);
    INSERT INTO next SELECT id FROM shows; DROP TABLE shows; ALTER TABLE next RENAME TO shows; PRAGMA foreign_keys=ON;";

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_turns_foreign_keys_off_cascades_nothing_and_leaves_them_on() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows(FAMILY).await;
    db.import(REBUILD).await.unwrap();
    db.script(&format!("INSERT INTO shows VALUES (3); {REBUILD} INSERT INTO tickets VALUES (3)"))
        .await
        .unwrap();
    for with_keys_on in ["DELETE FROM shows WHERE id = 1", "INSERT INTO tickets VALUES (9)"] {
        let error = db.import(&format!("{REBUILD} {with_keys_on}")).await.unwrap_err();
        assert!(error.contains("a file of its own"), "{error}");
    }
    assert_eq!(db.rows("SELECT * FROM tickets").await, json!([[1], [2], [3]]));
    assert_eq!(db.rows("DELETE FROM shows WHERE id > 1; SELECT * FROM tickets").await, json!([[1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_was_cut_short_changes_nothing() {
    let shop = Shop::start(1).await;
    let (db, copy) = (Database::new(&shop, "db").await, Database::new(&shop, "copy").await);
    db.rows(FAMILY).await;
    let export = db.export(json!({})).await.unwrap();
    // The last is long enough to be stored before it runs.
    let long = format!("BEGIN; {FAMILY} {}", "INSERT INTO tickets VALUES (1);".repeat(200_000));
    for cut in [&export[..export.rfind("INSERT").unwrap()], &format!("BEGIN TRANSACTION; {FAMILY}"), &long] {
        assert!(copy.import(cut).await.unwrap_err().contains("cut short"));
        assert_eq!(copy.rows("SELECT name FROM sqlite_schema WHERE name != '_cf_KV'").await, json!([]));
    }
    let done = copy.import(&format!("{long} COMMIT;")).await.unwrap();
    assert_eq!(done["result"]["meta"]["changes"], 200_004);
    assert_eq!(copy.rows("SELECT count(*) FROM tickets").await, json!([[200_002]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_loads_again_byte_for_byte() {
    let shop = Shop::start(1).await;
    let (db, copy) = (Database::new(&shop, "db").await, Database::new(&shop, "copy").await);
    let wide =
        (0..100).map(|n| format!("c{n} DEFAULT (hex(randomblob(2000)))")).collect::<Vec<_>>().join(",");
    db.rows(&format!(
        "\u{feff}-- As Windows saves it.
        CREATE TABLE Users (id INTEGER PRIMARY KEY AUTOINCREMENT, email UNIQUE ON CONFLICT ROLLBACK, code, twice AS (id * 2));
        \u{feff}CREATE TRIGGER keep BEFORE DELETE ON users BEGIN SELECT RAISE(ROLLBACK, 'they stay'); END;
        CREATE UNIQUE INDEX by_code ON Users (code);
        CREATE TABLE vals (v, code REFERENCES Users (code), n CHECK (n > 0));
        CREATE TABLE wide ({wide}); INSERT INTO wide DEFAULT VALUES;
        INSERT INTO Users (email, code) VALUES ('a', 'x');
        INSERT INTO vals (v) VALUES (9223372036854775807), (0.1 + 0.2), (-9e999), (NULL), (''), (X''), ('it''s; -- é\r\n'),
            (CAST(X'61ff62' AS TEXT)), (CAST(X'610062' AS TEXT)), (CAST(X'efbbbf61' AS TEXT)), (randomblob(2000000)),
            (replace(hex(randomblob(900000)), 'A', '''')), (CAST(randomblob(1500000) AS TEXT));
        PRAGMA foreign_keys=OFF; PRAGMA ignore_check_constraints=ON;
        INSERT INTO vals VALUES (1, 'x', 1), (2, 'no such user', -1); PRAGMA ignore_check_constraints=OFF"
    ))
    .await;
    let export = db.export(json!({})).await.unwrap();
    copy.import(&export).await.unwrap();
    let values = "SELECT typeof(v), iif(typeof(v) = 'real', quote(v), hex(substr(CAST(v AS BLOB), -99))), octet_length(v), code, n FROM vals";
    for sql in [values, "SELECT * FROM wide", "SELECT * FROM Users", "SELECT * FROM sqlite_sequence"] {
        assert_eq!(copy.rows(sql).await, db.rows(sql).await);
    }
    assert!(copy.export(json!({})).await.unwrap() == export);
    assert!(copy.script("INSERT INTO vals (n) VALUES (-1)").await.unwrap_err().contains("CHECK"));

    for table in ["Users", "users"] {
        let part = db.export(json!({"tables": [table]})).await.unwrap();
        assert!(part.contains("RAISE(ROLLBACK, 'they stay')") && !part.contains("vals"), "{part}");
    }
    let child = db.export(json!({"tables": ["vals"]})).await.unwrap();
    Database::new(&shop, "child").await.import(&child).await.unwrap();
    assert!(db.export(json!({"tables": ["nothing"]})).await.unwrap_err().contains("no such table"));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_that_has_ended_can_be_polled_by_its_bookmark() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "shows").await;
    let imported = db.import(FAMILY).await.unwrap();
    let again = json!({"action": "poll", "current_bookmark": imported["at_bookmark"]});
    assert_eq!(db.post("import", again).await.unwrap(), imported);

    let first = db.post("export", json!({"output_format": "polling"})).await.unwrap();
    let second = db.post("export", json!({"current_bookmark": first["at_bookmark"]})).await.unwrap();
    assert!(first["at_bookmark"].is_string() && second["at_bookmark"] == first["at_bookmark"], "{first}");
    assert_eq!(second["filename"], first["result"]["filename"]);
    let file = client().get(second["signed_url"].as_str().unwrap()).send().await.unwrap();
    assert!(file.text().await.unwrap().contains("tickets"));
}

#[tokio::test(flavor = "multi_thread")]
async fn an_export_keeps_the_sign_of_a_zero() {
    let shop = Shop::start(1).await;
    let (db, copy) = (Database::new(&shop, "db").await, Database::new(&shop, "copy").await);
    db.rows("CREATE TABLE vals (v); INSERT INTO vals VALUES (-0.0), (0.0), (0)").await;
    copy.import(&db.export(json!({})).await.unwrap()).await.unwrap();
    let signs = copy.rows("SELECT typeof(v), atan2(v, -1) < 0 FROM vals").await;
    assert_eq!(signs, json!([["real", 1], ["real", 0], ["integer", 0]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_broken_constraint_is_named_and_fails_only_its_own_request() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows(&format!("{FAMILY} CREATE TABLE log (n); CREATE TABLE once (n UNIQUE ON CONFLICT ROLLBACK)"))
        .await;
    let deferrable = "CREATE TABLE late (show REFERENCES shows DEFERRABLE INITIALLY DEFERRED)";
    let cases = [
        (
            "SELECT 1",
            "PRAGMA defer_foreign_keys = ON; INSERT INTO tickets VALUES (9)",
            "FOREIGN KEY constraint failed",
        ),
        ("SELECT 1", "INSERT OR ROLLBACK INTO shows VALUES (1)", "UNIQUE constraint failed"),
        ("SELECT 1", "INSERT INTO once VALUES (1), (1)", "UNIQUE constraint failed"),
        (deferrable, "INSERT INTO late VALUES (9)", "FOREIGN KEY constraint failed"),
    ];
    for (setup, sql, cause) in cases {
        db.rows(setup).await;
        let (others, sql) =
            ((0..10).map(|_| db.rows("INSERT INTO log VALUES (1)")), format!("DELETE FROM log; {sql}"));
        let (_, error) = tokio::join!(futures::future::join_all(others), db.script(&sql));
        assert!(error.as_ref().unwrap_err().contains(cause), "{error:?}");
        assert!(db.import(&sql).await.unwrap_err().contains(cause));
    }
    db.rows("INSERT INTO late VALUES (9); INSERT INTO shows VALUES (9)").await;
    assert_eq!(db.rows("SELECT count(*) FROM log").await, json!([[40]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn the_check_of_deferred_keys_leaves_the_count_of_changes() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows(&format!("{FAMILY} CREATE TABLE late (show REFERENCES shows DEFERRABLE INITIALLY DEFERRED)"))
        .await;
    for (write, count) in [("INSERT INTO late VALUES (1), (2)", 2), ("DELETE FROM late WHERE show = 9", 0)] {
        db.rows(write).await;
        assert_eq!(db.rows("SELECT changes(), last_insert_rowid()").await, json!([[count, 2]]));
    }

    let large = 1_000_001;
    let rows = format!("WITH n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT {large})");
    db.rows(&format!("{rows} INSERT INTO late SELECT 1 FROM n")).await;
    // The total takes in the rows that the check writes, so it shows what later requests pay.
    let counts = async || db.rows("SELECT changes(), total_changes()").await[0].clone();
    let before = counts().await;
    assert_eq!(before[0], large);
    for sql in ["WITH x AS (SELECT 1) SELECT * FROM x", "PRAGMA table_list", "CREATE TABLE spare (n)"] {
        db.rows(sql).await;
        assert_eq!(counts().await, before, "{sql}");
    }
    db.rows("INSERT INTO spare VALUES (1)").await;
    let after = counts().await;
    assert!(after[0] == 1 && after[1].as_u64().unwrap() < before[1].as_u64().unwrap() + 10, "{after}");

    db.rows(
        "CREATE VIEW latest AS SELECT 1 AS n;
        CREATE TRIGGER add_late INSTEAD OF INSERT ON latest BEGIN INSERT INTO late VALUES (new.n); END",
    )
    .await;
    for sql in [
        "DROP TABLE shows",
        "INSERT INTO latest VALUES (9)",
        "INSERT INTO late VALUES (9); CREATE TABLE other (n)",
        "INSERT INTO late VALUES (9); DELETE FROM spare WHERE n = 9",
    ] {
        db.rows(&format!("INSERT INTO spare VALUES {}", ["(1)"; 50].join(","))).await;
        let error = db.script(sql).await.unwrap_err();
        assert!(error.contains("FOREIGN KEY constraint failed"), "{sql}: {error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_pragma_lasts_for_its_own_request() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows("CREATE TABLE shows (name, seats CHECK (seats >= 0)); INSERT INTO shows VALUES ('Hamlet', 0), ('Hair', 0)").await;
    let switches = "PRAGMA ignore_check_constraints = ON; PRAGMA case_sensitive_like = ON;
        PRAGMA reverse_unordered_selects = ON; PRAGMA recursive_triggers = ON;";
    let find = "SELECT name FROM shows WHERE name LIKE 'ha%'";
    for (is_file, last) in [(false, find), (false, "BAD"), (true, find), (true, "BAD")] {
        let sql = format!("{switches} {last}");
        let done = if is_file { db.import(&sql).await } else { db.script(&sql).await };
        assert_eq!(done.is_ok(), last == find, "{done:?}");
        assert_eq!(db.rows(find).await, json!([["Hamlet"], ["Hair"]]));
        assert_eq!(db.rows("PRAGMA recursive_triggers").await, json!([[0]]));
        assert!(db.script("UPDATE shows SET seats = -1").await.unwrap_err().contains("CHECK"));
    }
    assert_eq!(db.rows(&format!("{switches} {find}")).await, json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_statement_that_is_left_unfinished_is_undone_and_locks_nothing() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows(&format!("{FAMILY} CREATE TABLE log (n); {}", "INSERT INTO log VALUES (1);".repeat(100))).await;
    for sql in
        ["UPDATE log SET n = 2 RETURNING hex(zeroblob(500000))", "SELECT hex(zeroblob(500000)) FROM log"]
    {
        let error = db.script(sql).await.unwrap_err();
        assert!(error.contains("larger than 32 MiB"), "{error}");
        assert_eq!(
            db.rows("CREATE TABLE spare (n); DROP TABLE spare; SELECT sum(n) FROM log").await,
            json!([[100]])
        );
    }
    let late = "(show REFERENCES shows DEFERRABLE INITIALLY DEFERRED)";
    db.rows(&format!("CREATE TABLE late {late}; CREATE TABLE later {late}")).await;
    db.rows("INSERT INTO late VALUES (1); DROP TABLE log").await;
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_may_fill_a_table_before_its_parent_is_made() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    let dump = "PRAGMA defer_foreign_keys=TRUE;
        CREATE TABLE tickets (show REFERENCES shows ON DELETE CASCADE); INSERT INTO tickets VALUES (1);
        CREATE TABLE shows (id INTEGER PRIMARY KEY);";
    assert!(db.import(dump).await.unwrap_err().contains("FOREIGN KEY constraint failed"));
    for may_cascade in [
        "UPDATE shows SET id = 2; INSERT INTO shows VALUES (1)",
        "WITH x AS (SELECT 1) DELETE FROM shows; INSERT INTO shows VALUES (1)",
        "INSERT INTO shows VALUES (1) ON CONFLICT DO UPDATE SET id = 2; INSERT INTO shows VALUES (1)",
        "CREATE TRIGGER one BEFORE INSERT ON shows BEGIN DELETE FROM shows; END; INSERT INTO shows VALUES (1)",
    ] {
        let error =
            db.import(&format!("{dump} INSERT INTO shows VALUES (1); {may_cascade};")).await.unwrap_err();
        assert!(error.contains("may change rows that others refer to"), "{error}");
    }
    db.import(&format!("{dump} INSERT INTO shows VALUES (length('do update') - 8);")).await.unwrap();
    assert_eq!(db.rows("SELECT * FROM tickets").await, json!([[1]]));
    assert_eq!(db.rows("DELETE FROM shows; SELECT * FROM tickets").await, json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_turns_keys_back_on_cascades_or_is_refused() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows(FAMILY).await;
    let refill = "WITH x AS (SELECT 1) DELETE FROM shows; INSERT INTO shows VALUES (1), (2);";
    let error = db.import(&format!("{REBUILD} {refill}")).await.unwrap_err();
    assert!(error.contains("may remove rows that tickets refers to"), "{error}");

    db.rows("CREATE TABLE holds (show REFERENCES shows ON UPDATE CASCADE); INSERT INTO holds VALUES (1)")
        .await;
    db.rows("DELETE FROM tickets").await;
    for renumber in [
        "UPDATE shows SET id = 3 WHERE id = 1",
        r#"UPDATE "Shows" SET title = 'x', ("ID") = (3) WHERE id = 1"#,
        "UPDATE shows SET rowid = 3 WHERE id = 1",
        "INSERT INTO shows (id) VALUES (1) ON CONFLICT DO UPDATE SET id = 3",
    ] {
        let file =
            format!("{REBUILD} ALTER TABLE shows ADD title; {renumber}; INSERT INTO shows (id) VALUES (1);");
        let error = db.import(&file).await.unwrap_err();
        assert!(error.contains("may renumber rows that holds refers to"), "{error}");
    }
    db.import(&format!("{REBUILD} ALTER TABLE shows ADD title; UPDATE shows SET title = 'x' WHERE id = 1;"))
        .await
        .unwrap();
    assert_eq!(db.rows("SELECT * FROM holds").await, json!([[1]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_turns_keys_back_on_skips_no_cascade_in_a_trigger_or_a_replacement() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows(
        r#"CREATE TABLE "the ""shows" (id INTEGER PRIMARY KEY, title UNIQUE, changed);
        CREATE TABLE tickets (show REFERENCES "the ""shows" ON DELETE CASCADE ON UPDATE CASCADE);
        CREATE TABLE halls (name PRIMARY KEY ON CONFLICT REPLACE);
        CREATE TABLE seats (hall REFERENCES halls ON DELETE CASCADE);
        CREATE TABLE orders (n); CREATE TABLE notes (n); CREATE VIEW latest AS SELECT n FROM notes;
        INSERT INTO "the ""shows" VALUES (1, 'a', 0), (2, 'b', 0); INSERT INTO tickets VALUES (1), (2);
        INSERT INTO halls VALUES ('big'); INSERT INTO seats VALUES ('big')"#,
    )
    .await;
    let on = |event: &str, body: &str| format!("CREATE TRIGGER [{event}] {event} BEGIN {body}; END;");
    let (shows, order) = (r#"main."The ""Shows""#, "INSERT INTO orders VALUES (1);");
    let inner = &shows["main.".len()..];
    let remove = format!("DELETE FROM {inner} WHERE id = 1");
    let renumber = format!("UPDATE {inner} SET /* the key */ id = 3, title = 'c' WHERE id = 1");
    let on_order = |body: &str| on("AFTER INSERT ON orders", body);
    for (verb, sql) in [
        ("remove", on_order(&remove) + order),
        ("renumber", on_order(&renumber) + order),
        ("remove", on_order("UPDATE latest SET n = 1") + &on("INSTEAD OF UPDATE ON latest", &remove) + order),
        (
            "remove",
            on_order(&format!("INSERT INTO {inner} (id) VALUES (1)")) + "REPLACE INTO orders VALUES (1);",
        ),
        ("remove", format!("UPDATE OR REPLACE {shows} SET title = 'a' WHERE id = 2;")),
        (
            "renumber",
            format!("UPDATE {shows} -- set the key\n SET title = 'c', -- and\n id = 3 WHERE id = 1;"),
        ),
        (
            "renumber",
            format!("INSERT INTO {shows} SELECT 3, 'a', 0 WHERE true ON CONFLICT DO UPDATE SET id = 3;"),
        ),
        ("remove", format!("DELETE -- all\n FROM 'main'.{inner};")),
        ("remove", "DROP /* it */ TABLE IF EXISTS [main].[halls];".to_owned()),
        ("remove", "INSERT INTO halls VALUES ('big');".to_owned()),
    ] {
        // With the parent's key back, no row is left without one.
        let file = format!(
            "PRAGMA foreign_keys=OFF; PRAGMA foreign_keys=ON; INSERT INTO notes VALUES (0);
            {sql} INSERT OR IGNORE INTO {shows} (id) VALUES (1);"
        );
        for done in [db.import(&file).await, db.script(&file).await] {
            assert!(
                done.as_ref().is_err_and(|it| it.contains(&format!("may {verb} rows"))),
                "{sql}: {done:?}"
            );
        }
    }

    let stamp = format!("UPDATE {inner} SET changed = 1 WHERE id = 1");
    let harmless = on_order(&stamp) + &on("AFTER DELETE ON orders", &remove);
    db.import(&format!("PRAGMA foreign_keys=OFF; {harmless} PRAGMA foreign_keys=ON; {order}")).await.unwrap();
    assert_eq!(
        db.rows(&format!("SELECT changed FROM {shows}, tickets ON show = id")).await,
        json!([[1], [0]])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_makes_no_orphan_and_heeds_restrict_while_its_keys_are_on() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows(
        "PRAGMA foreign_keys=OFF; CREATE TABLE shows (id INTEGER PRIMARY KEY);
        CREATE TABLE tickets (show REFERENCES shows ON DELETE RESTRICT); CREATE TABLE notes (about REFERENCES gone);
        INSERT INTO shows VALUES (1); INSERT INTO tickets VALUES (1), (8); INSERT INTO notes VALUES (1)",
    )
    .await;
    let switch = "PRAGMA foreign_keys=OFF; PRAGMA /* again */ foreign_keys=ON;";
    for file in [
        "DELETE FROM shows; INSERT INTO shows VALUES (1);",
        "INSERT INTO tickets VALUES (9); PRAGMA defer_foreign_keys=ON; PRAGMA defer_foreign_keys=OFF;",
        &format!("{switch} DELETE FROM tickets WHERE show = 8; INSERT INTO tickets VALUES (9);"),
    ] {
        let done = db.import(file).await;
        assert!(
            done.as_ref().is_err_and(|it| it.contains("FOREIGN KEY constraint failed")),
            "{file}: {done:?}"
        );
    }
    db.import(&format!("{switch} INSERT INTO tickets VALUES ('1'), (NULL);")).await.unwrap();
    db.import("PRAGMA defer_foreign_keys=ON; INSERT INTO tickets VALUES (2); INSERT INTO shows VALUES (2);")
        .await
        .unwrap();
    assert_eq!(db.rows("SELECT * FROM tickets").await, json!([[1], [8], ["1"], [null], [2]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_turns_keys_back_on_gives_no_children_to_another_parent() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows(
        "CREATE TABLE Shows (id INTEGER PRIMARY KEY, title UNIQUE); CREATE TABLE tickets (show REFERENCES SHOWS);
        CREATE TABLE notes (show REFERENCES shows DEFERRABLE INITIALLY DEFERRED);
        INSERT INTO shows VALUES (1, 'a'), (2, 'b'), (3, 'c'); INSERT INTO tickets VALUES (1); INSERT INTO notes VALUES (2)",
    )
    .await;
    let switch = "PRAGMA foreign_keys=OFF; PRAGMA foreign_keys=ON;";
    let reuse =
        |id| format!("DELETE FROM shows WHERE id = {id}; INSERT INTO shows VALUES ({id}, 'new {id}');");
    for sql in [
        &reuse(1),
        "UPDATE shows SET id = 9 WHERE id = 1; UPDATE shows SET id = 1 WHERE id = 3",
        "REPLACE INTO shows VALUES (9, 'a'); REPLACE INTO shows VALUES (1, 'z')",
        "CREATE TABLE other (id INTEGER PRIMARY KEY); INSERT INTO other VALUES (1), (2);
        DROP TABLE shows; ALTER TABLE other RENAME TO shows",
    ] {
        let file = format!("{switch} {sql}");
        for done in [db.import(&file).await, db.script(&file).await] {
            let is_refused = done.as_ref().is_err_and(|it| it.contains("FOREIGN KEY constraint failed"));
            assert!(is_refused, "{sql}: {done:?}");
        }
    }
    let allowed = [reuse(2), reuse(3), "REPLACE INTO shows VALUES (1, 'a');".repeat(50)].concat();
    db.import(&format!("{switch} {allowed} PRAGMA defer_foreign_keys=ON; {}", reuse(1))).await.unwrap();
    assert_eq!(
        db.rows("SELECT title FROM shows ORDER BY id").await,
        json!([["new 1"], ["new 2"], ["new 3"]])
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_turns_keys_back_on_defers_only_the_keys_that_say_so() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows(
        "CREATE TABLE shows (id INTEGER PRIMARY KEY);
        CREATE TABLE tickets (a REFERENCES shows, b REFERENCES shows DEFERRABLE INITIALLY DEFERRED,
            c DEFAULT 'references' REFERENCES shows NOT DEFERRABLE INITIALLY DEFERRED, d,
            FOREIGN KEY (d) REFERENCES shows /* DEFERRABLE INITIALLY DEFERRED */);
        ALTER TABLE tickets ADD e REFERENCES shows deferrable initially deferred;
        INSERT INTO shows VALUES (1), (2), (3), (4), (5); INSERT INTO tickets VALUES (1, 2, 3, 4, 5)",
    )
    .await;
    for (id, is_deferred) in [(1, false), (2, true), (3, false), (4, false), (5, true)] {
        let reuse = format!("DELETE FROM shows WHERE id = {id}; INSERT INTO shows VALUES ({id});");
        // Without the switches, it is SQLite that decides.
        for file in [format!("PRAGMA foreign_keys=OFF; PRAGMA foreign_keys=ON; {reuse}"), reuse] {
            match db.import(&file).await {
                Ok(_) => assert!(is_deferred, "{file} was accepted"),
                Err(error) => assert!(!is_deferred && error.contains("FOREIGN KEY constraint"), "{error}"),
            }
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_turns_keys_back_on_writes_no_child_before_its_parent() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows(FAMILY).await;
    db.rows("CREATE TABLE staff (id INTEGER PRIMARY KEY, boss REFERENCES staff)").await;
    for (sql, is_allowed) in [
        ("INSERT INTO tickets VALUES (3); INSERT INTO shows VALUES (3);", false),
        ("INSERT INTO tickets VALUES (3); DELETE FROM tickets WHERE show = 3;", false),
        ("UPDATE tickets SET show = 3 WHERE show = 1; UPDATE tickets SET show = 1 WHERE show = 3;", false),
        ("INSERT INTO staff VALUES (1, 2); INSERT INTO staff VALUES (2, NULL);", false),
        ("INSERT INTO staff VALUES (NULL, 9); DROP TABLE staff;", false),
        (
            "INSERT INTO staff VALUES (1, 2), (2, NULL); INSERT INTO staff VALUES (3, 1); DELETE FROM staff;",
            true,
        ),
        (
            &"INSERT INTO shows VALUES (NULL); INSERT INTO tickets SELECT max(id) FROM shows;".repeat(200),
            true,
        ),
    ] {
        // Without the switches, it is SQLite that decides.
        for file in [sql.to_owned(), format!("PRAGMA foreign_keys=OFF; PRAGMA foreign_keys=ON; {sql}")] {
            for done in [db.import(&file).await, db.script(&file).await] {
                match done {
                    Ok(_) => assert!(is_allowed, "{file} was accepted"),
                    Err(error) => {
                        assert!(!is_allowed && error.contains("FOREIGN KEY constraint failed"), "{error}")
                    }
                }
            }
        }
    }
    assert_eq!(db.rows("PRAGMA foreign_key_check").await, json!([]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_turns_keys_back_on_adds_any_number_of_rows_that_have_their_parents() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows("CREATE TABLE staff (id INTEGER PRIMARY KEY, boss REFERENCES staff)").await;
    db.rows("CREATE TABLE desks (id PRIMARY KEY, beside REFERENCES desks) WITHOUT ROWID").await;
    let switches = "PRAGMA foreign_keys=OFF; PRAGMA foreign_keys=ON;";
    let hires = |count| "INSERT INTO staff (boss) SELECT max(id) FROM staff;".repeat(count);
    db.import(&format!("{switches} {}", hires(10_000))).await.unwrap();
    for early in [
        "INSERT INTO staff VALUES (-1, -2); INSERT INTO staff VALUES (-2, 1);",
        "INSERT INTO staff VALUES (-1, -2), (-3, 1); INSERT INTO staff VALUES (-2, 1);",
        "INSERT INTO desks VALUES (1, 2); INSERT INTO desks VALUES (2, NULL);",
    ] {
        let error = db.import(&format!("{switches} {early}")).await.unwrap_err();
        assert!(error.contains("FOREIGN KEY constraint failed"), "{error}");
    }
    // An orphan from before is no reason to refuse them.
    db.import("PRAGMA foreign_keys=OFF; INSERT INTO staff VALUES (0, -9);").await.unwrap();
    db.script(&format!("{switches} {}", hires(2))).await.unwrap();
    assert_eq!(db.rows("SELECT count(*) FROM staff").await, json!([[10_003]]));

    // It stays the same orphan when its column is renamed, and hides no new one.
    let rename = "ALTER TABLE staff RENAME COLUMN boss TO chief;";
    let swap = format!("DELETE FROM staff WHERE id = 0; {rename} INSERT INTO staff VALUES (0, -9);");
    let error = db.import(&format!("{switches} {swap}")).await.unwrap_err();
    assert!(error.contains("FOREIGN KEY constraint failed"), "{error}");
    db.import(&format!("{switches} {} {rename}", hires(1))).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn a_file_that_turns_keys_back_on_may_add_several_rows_in_each_statement() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    db.rows("CREATE TABLE staff (id INTEGER PRIMARY KEY, boss REFERENCES staff, photo)").await;
    let switches = "PRAGMA foreign_keys=OFF; PRAGMA foreign_keys=ON;";
    // Too large for a number of JavaScript.
    let first = 1_i64 << 60;
    let pair =
        |id, boss| format!("INSERT INTO staff VALUES ({id}, {boss}, zeroblob(4000)), ({id} + 1, {id}, 0);");
    let pairs = String::from_iter((first..first + 2000).step_by(2).map(|id| pair(id, id + 1)));
    db.import(&format!("{switches} {pairs}")).await.unwrap();
    for id in [0, first + 2000] {
        let error =
            db.import(&format!("{switches} {} {}", pair(id, id + 2), pair(id + 2, id))).await.unwrap_err();
        assert!(error.contains("FOREIGN KEY constraint failed"), "{error}");
    }
    assert_eq!(db.rows("SELECT count(*) FROM staff").await, json!([[2000]]));
}

#[tokio::test(flavor = "multi_thread")]
async fn a_dump_by_todays_sqlite3_loads_and_an_error_names_its_line() {
    let shop = Shop::start(1).await;
    let db = Database::new(&shop, "db").await;
    let sequences = "PRAGMA writable_schema=ON;\nCREATE TABLE IF NOT EXISTS sqlite_sequence(name,seq);\nDELETE FROM sqlite_sequence;";
    db.import(sequences).await.unwrap();
    db.import(&format!(
        r#"PRAGMA foreign_keys=OFF;
        BEGIN TRANSACTION;
        CREATE TABLE _cf_KV (key TEXT PRIMARY KEY, value BLOB) WITHOUT ROWID;
        CREATE TABLE _cf_METADATA (key INTEGER PRIMARY KEY, value BLOB);
        INSERT INTO _cf_METADATA VALUES(2,31);
        CREATE TABLE halls (id INTEGER PRIMARY KEY AUTOINCREMENT, address, note);
        INSERT INTO halls VALUES(4,unistr('St Anne''s\u000d\u000a\\u0041\u0027é'),'unistr(''\u0041'')');
        ANALYZE sqlite_schema;
        INSERT INTO sqlite_stat1 VALUES('halls',NULL,'1');
        INSERT INTO sqlite_stat4 VALUES('halls','by_note','1 1','0 0','0 0',x'030009');
        {sequences}
        INSERT INTO sqlite_sequence VALUES('halls',70);
        PRAGMA writable_schema=OFF;
        COMMIT;"#
    ))
    .await
    .unwrap();
    assert_eq!(
        db.rows("INSERT INTO halls DEFAULT VALUES; SELECT * FROM halls").await,
        json!([[4, "St Anne's\r\n\\u0041'é", r"unistr('\u0041')"], [71, null, null]])
    );

    // It is long enough to be read in pieces, and stored.
    let rows = "-- One more.\r\nINSERT INTO halls (note) VALUES ('two\r\nlines');\r\n".repeat(50_000);
    for (last, cause) in [
        ("INSERT INTO halls (id) VALUES (4)", "UNIQUE constraint failed"),
        ("INSERT INTO _cf_KV VALUES('k',X'00')", "_cf_KV"),
        ("INSERT INTO sqlite_schema VALUES('table','t','t',0,'CREATE VIRTUAL TABLE t')", "virtual table"),
    ] {
        let error = db.import(&format!("{rows}\n  {last};")).await.unwrap_err();
        assert!(error.contains(cause) && error.ends_with(&format!("(line 150002: {last})")), "{error}");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "takes minutes"]
async fn a_dump_of_over_300_megabytes_goes_out_and_in() {
    let shop = Shop::start(1).await;
    let (db, copy) = (Database::new(&shop, "db").await, Database::new(&shop, "copy").await);
    db.rows("CREATE TABLE events (id INTEGER PRIMARY KEY, user, kind, amount)").await;
    for _ in 0..8 {
        db.rows(
            "WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n WHERE i < 450000)
             INSERT INTO events SELECT NULL, i % 1000, hex(randomblob(4)), i / 4.0 FROM n",
        )
        .await;
    }
    let start = std::time::Instant::now();
    let export = db.export(json!({})).await.unwrap();
    println!("{} bytes exported in {:?}", export.len(), start.elapsed());
    assert!(export.len() > 300_000_000);
    let start = std::time::Instant::now();
    copy.import(&export).await.unwrap();
    println!("imported in {:?}", start.elapsed());
    let error =
        copy.import(&export.replace("events", "other").replace("-- End", "BAD;\n-- End")).await.unwrap_err();
    assert!(error.contains("syntax error"), "{error}");
    assert!(copy.script("SELECT * FROM other").await.unwrap_err().contains("no such table"));
    assert_eq!(copy.rows("PRAGMA foreign_keys").await, json!([[1]]));
    let sums = "SELECT count(*), sum(id * user), sum(amount), max(kind) FROM events";
    assert_eq!(copy.rows(sums).await, db.rows(sums).await);
}
