//! Turns a database from elsewhere into one that can be an object's. The original is only read.

use std::{
    fs,
    path::Path,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use anyhow::Context;
use leasehold_storage::PAGE_BYTES;
use rusqlite::{Connection, OptionalExtension, functions::FunctionFlags, limits::Limit};

/// A schema from workerd may use these, and our SQLite is built without them.
const MATHEMATICS: &str = "acos acosh asin asinh atan atan2 atanh ceil ceiling cos cosh degrees exp floor ln log log10 log2 mod pi \
                           pow power radians sin sinh sqrt tan tanh trunc";

/// Those of workerd's `SQLITE_POLICY_LIMITS` that apply as a schema is read.
const SCHEMA_LIMITS: [(Limit, i32); 5] = [
    (Limit::SQLITE_LIMIT_SQL_LENGTH, 100_000),
    (Limit::SQLITE_LIMIT_COLUMN, 100),
    (Limit::SQLITE_LIMIT_EXPR_DEPTH, 100),
    (Limit::SQLITE_LIMIT_COMPOUND_SELECT, 5),
    (Limit::SQLITE_LIMIT_FUNCTION_ARG, 127),
];

/// What a database says about its object.
#[derive(Default)]
pub struct Facts {
    pub name: Option<String>,
    pub alarm_ms: Option<u64>,
}

/// Writes `copy` as one checked file with the write-ahead log folded in and the page size we store.
pub fn prepare(original: &Path, copy: &Path) -> anyhow::Result<Facts> {
    // SQLite keeps its logs beside a link's target.
    let original = &*original.canonicalize()?;
    let length = fs::copy(original, copy)?;
    fs::set_permissions(copy, std::os::unix::fs::PermissionsExt::from_mode(0o600))?;
    for ending in ["-wal", "-journal"] {
        let [from, to] = [original, copy].map(|path| {
            let mut path = path.to_owned();
            path.as_mut_os_string().push(ending);
            path
        });
        if from.exists() {
            std::io::copy(&mut fs::File::open(from)?, &mut fs::File::create(to)?)?;
        }
    }
    check(copy)?;
    read_schema(copy).context(
        "its schema is past workerd's limits, such as 100 columns, 100 KB for a statement or 5 terms in a UNION",
    )?;
    let database = Connection::open(copy)?;
    database.execute_batch("PRAGMA synchronous = OFF; PRAGMA trusted_schema = OFF")?;
    // SQLite takes an empty file for an empty database, and reads the missing end of a page as zeros.
    let page_bytes: u32 = database.query_row("PRAGMA page_size", [], |row| row.get(0))?;
    anyhow::ensure!(length > 0 && length.is_multiple_of(page_bytes.into()), "the file is empty or cut short");

    let mut facts = Facts::default();
    if database.table_exists(None, "_cf_METADATA")? {
        let alarm = database.query_row("SELECT value FROM _cf_METADATA WHERE key = 1", [], |row| row.get(0));
        let nanoseconds: Option<i64> = alarm.optional().context("its alarm is not a time")?.flatten();
        facts.alarm_ms = nanoseconds.map(|time| time.max(0) as u64 / 1_000_000);
    }
    // Wrangler adds this table for its data explorer. The object's own code never saw it in production.
    if database.table_exists(None, "__miniflare_do_name")? {
        let name = database.query_row("SELECT name FROM __miniflare_do_name", [], |row| row.get(0));
        facts.name = name.optional()?.flatten();
        database.execute_batch("DROP TABLE __miniflare_do_name")?;
    }
    let database = if page_bytes as usize == PAGE_BYTES { database } else { repage(database, copy)? };
    database.execute_batch("PRAGMA journal_mode = WAL")?;
    database.close().map_err(|(_, error)| error)?;
    Ok(facts)
}

/// Rewrites `file` with our page size. A `VACUUM` in place would renumber the rows of a table that has no key.
fn repage(database: Connection, file: &Path) -> anyhow::Result<Connection> {
    let rewritten = file.with_added_extension("repaged");
    database.pragma_update(None, "page_size", PAGE_BYTES as u32)?;
    database
        .execute("VACUUM INTO ?", [rewritten.to_str().context("the working folder's path is not UTF-8")?])?;
    database.close().map_err(|(_, error)| error)?;
    fs::rename(rewritten, file)?;
    Ok(Connection::open(file)?)
}

/// Looks for damage to the file, and not at whether rows suit their schema: the object's own pragmas may have
/// let in one that breaks a CHECK. SQLite still works out generated columns, to see that they are not null.
fn check(file: &Path) -> anyhow::Result<()> {
    let database = Connection::open(file)?;
    database.execute_batch(
        "PRAGMA synchronous = OFF; PRAGMA trusted_schema = OFF; PRAGMA ignore_check_constraints = ON",
    )?;
    let has_guessed = Arc::new(AtomicBool::new(false));
    for name in MATHEMATICS.split(' ') {
        let flags = FunctionFlags::SQLITE_DETERMINISTIC | FunctionFlags::SQLITE_INNOCUOUS;
        // This connection changes no row, so any number will do.
        let has_guessed = has_guessed.clone();
        database.create_scalar_function(name, -1, flags, move |_| {
            has_guessed.store(true, Relaxed);
            Ok(1)
        })?;
    }
    for verdict in
        database.prepare(&format!("PRAGMA quick_check({})", i32::MAX))?.query_map([], |row| row.get(0))?
    {
        let verdict: String = verdict?;
        // A guessed number can make a formula divide by zero.
        let is_ours = has_guessed.load(Relaxed) && verdict.starts_with("NULL value in ");
        anyhow::ensure!(verdict == "ok" || is_ours, "the database is damaged: {verdict:.300}");
    }
    Ok(())
}

/// workerd reads the whole schema before any query, so one entry that is past its limits would fail them all.
fn read_schema(file: &Path) -> rusqlite::Result<()> {
    let database = Connection::open(file)?;
    for (limit, most) in SCHEMA_LIMITS {
        database.set_limit(limit, most)?;
    }
    database.prepare("SELECT name FROM sqlite_schema").map(drop)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_formula_that_we_cannot_work_out_is_no_damage() {
        let folder = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| folder.path().join(name));
        let database = Connection::open(&original).unwrap();
        database.create_scalar_function("sqrt", 1, FunctionFlags::SQLITE_DETERMINISTIC, |_| Ok(2)).unwrap();
        let rows = "CREATE TABLE plans (rate, part AS (1 / (1 - sqrt(rate))) NOT NULL); INSERT INTO plans VALUES (4)";
        database.execute_batch(rows).unwrap();
        prepare(&original, &copy).unwrap();
    }

    #[test]
    fn a_schema_is_refused_just_past_each_limit() {
        fn list(count: usize, item: &str, between: &str) -> String {
            Vec::from_iter((0..count).map(|number| item.replace('#', &number.to_string()))).join(between)
        }
        type OfSize = fn(usize) -> String;
        let schemas: [(usize, OfSize); 5] = [
            (100, |count| format!("CREATE TABLE t ({})", list(count, "c#", ","))),
            (100_000, |bytes| format!("CREATE TABLE t (c DEFAULT '{}')", "x".repeat(bytes - 29))),
            (5, |count| format!("CREATE VIEW v AS {}", list(count, "SELECT #", " UNION "))),
            (100, |depth| format!("CREATE VIEW v AS SELECT {}", list(depth, "#", "+"))),
            (127, |count| format!("CREATE VIEW v AS SELECT max({})", list(count, "#", ","))),
        ];
        for (most, schema) in schemas {
            let [within, past] = [most, most + 1].map(|size| {
                let folder = tempfile::tempdir().unwrap();
                let [original, copy] = ["original", "copy"].map(|name| folder.path().join(name));
                Connection::open(&original).unwrap().execute_batch(&schema(size)).unwrap();
                prepare(&original, &copy).err().map(|error| format!("{error:#}"))
            });
            assert_eq!(within, None);
            assert!(past.is_some_and(|it| it.contains("past workerd's limits")), "{:.60}", schema(most));
        }
    }

    #[test]
    fn another_page_size_changes_no_rowid() {
        let folder = tempfile::tempdir().unwrap();
        let [original, copy] = ["original", "copy"].map(|name| folder.path().join(name));
        let rows = "PRAGMA page_size = 1024; PRAGMA encoding = 'UTF-16'; PRAGMA journal_mode = WAL;
                    CREATE TABLE notes (text);
                    INSERT INTO notes VALUES ('apple'), ('banana'); DELETE FROM notes WHERE text = 'apple'";
        Connection::open(&original).unwrap().execute_batch(rows).unwrap();
        prepare(&original, &copy).unwrap();
        let copy = Connection::open(copy).unwrap();
        let number = |query| copy.query_row(query, [], |row| row.get::<_, u32>(0)).unwrap();
        assert_eq!(number("PRAGMA page_size") as usize, PAGE_BYTES);
        assert_eq!(number("SELECT rowid FROM notes"), 2);
    }
}
