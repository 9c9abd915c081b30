import { outcome, outcomes } from "../runner.js";

/** The fields of a result that don't depend on the server, or on other cases' writes. */
const seen = ({ success, results, meta }) => [success, results, meta.changes, meta.rows_written, Object.keys(meta).sort()];

async function table(db, name, columns = "id INTEGER PRIMARY KEY, value") {
  await db.exec(`DROP TABLE IF EXISTS ${name}\nCREATE TABLE ${name} (${columns})`);
}

export default {
  async d1ReadsBackEveryType({ env: { DB }, name }) {
    await table(DB, name);
    const values = [null, 1, -2.5, 2 ** 53 - 1, "é\0☃", true, new Uint8Array([0, 255]), new ArrayBuffer(0)];
    for (const value of values) await DB.prepare(`INSERT INTO ${name} (value) VALUES (?)`).bind(value).run();
    return seen(await DB.prepare(`SELECT *, typeof(value) FROM ${name}`).all());
  },
  async d1ResultShapes({ env: { DB } }) {
    const query = DB.prepare("SELECT ?2 AS a, ?1 AS b, 3 AS a UNION ALL SELECT 4, 5, 6").bind(1, 2);
    const none = DB.prepare("SELECT 1 AS a WHERE 0");
    return outcomes([
      () => query.first(),
      () => query.first("b"),
      () => query.first("c"),
      () => query.raw({ columnNames: true }),
      async () => seen(await query.run()),
      () => none.first(),
      () => none.raw({ columnNames: true }),
    ]);
  },
  async d1CountsChanges({ env: { DB }, name }) {
    await table(DB, name);
    const insert = await DB.prepare(`INSERT INTO ${name} VALUES (7, 'a'), (9, 'b') RETURNING id`).all();
    const update = await DB.prepare(`UPDATE ${name} SET value = 'c'`).run();
    const select = await DB.prepare(`SELECT * FROM ${name}`).all();
    return [seen(insert), insert.meta.last_row_id, seen(update), update.meta.changed_db, select.meta.changed_db, select.meta.rows_read];
  },
  async d1BatchIsATransaction({ env: { DB }, name }) {
    await table(DB, name);
    const insert = DB.prepare(`INSERT INTO ${name} VALUES (?, ?)`);
    const select = DB.prepare(`SELECT * FROM ${name}`);
    const done = await DB.batch([insert.bind(1, "kept"), select]);
    const failed = await outcome(() => DB.batch([insert.bind(2, "undone"), insert.bind(1, "again")]));
    return [done.map(seen), failed, await select.raw()];
  },
  async d1Exec({ env: { DB }, name }) {
    await table(DB, name);
    const { count } = await DB.exec(`INSERT INTO ${name} VALUES (1, ';');\n-- a comment\nINSERT INTO ${name} VALUES (2, '--');;`);
    const failed = await outcome(() => DB.exec(`INSERT INTO ${name} VALUES (3, 0)\nINSERT INTO nowhere VALUES (1)`));
    return [count, failed, await DB.prepare(`SELECT * FROM ${name}; -- trailing`).raw()];
  },
  async d1TriggersAndForeignKeys({ env: { DB }, name }) {
    await table(DB, name, `id INTEGER PRIMARY KEY, parent REFERENCES ${name}, value`);
    const trigger = `CREATE TRIGGER ${name}_set AFTER INSERT ON ${name} BEGIN
      UPDATE ${name} SET value = CASE WHEN id > 0 THEN 'set' END; SELECT 1; END; SELECT 'after' AS last`;
    const insert = DB.prepare(`INSERT INTO ${name} VALUES (?, ?, NULL)`);
    const made = await DB.prepare(trigger).first();
    const orphan = await outcome(() => insert.bind(1, 2).run());
    await DB.batch([DB.prepare("PRAGMA defer_foreign_keys = ON"), insert.bind(1, 2), insert.bind(2, null)]);
    return [made, orphan, await DB.prepare(`SELECT * FROM ${name}`).raw()];
  },
  async d1Extensions({ env: { DB }, name }) {
    await DB.exec(`CREATE VIRTUAL TABLE IF NOT EXISTS ${name} USING fts5(text)\nDELETE FROM ${name}\nINSERT INTO ${name} VALUES ('front row seats')`);
    return DB.prepare(`SELECT text, '{"a":[4]}' ->> '$.a[0]', sqrt(9) FROM ${name} WHERE ${name} MATCH 'row'`).raw();
  },
  d1Errors: ({ env: { DB } }) =>
    outcomes([
      ...["SELEC 1", "SELECT * FROM nowhere", "", "-- nothing", "SELECT ?", "SELECT 'open"].map((sql) => () => DB.prepare(sql).all()),
      () => DB.prepare("SELECT 1").bind(1).all(),
      () => DB.dump(),
    ]),
  d1RefusesWhatReachesOutside: ({ env: { DB } }) =>
    outcomes(
      ["ATTACH 'other.db' AS other", "VACUUM INTO 'copy.db'", "SELECT load_extension('x')", "PRAGMA journal_mode = OFF", "BEGIN", "SELECT zeroblob(1e9)"].map(
        (sql) => () => DB.prepare(sql).all(),
      ),
    ),
  async d1Sessions({ env: { DB }, name }) {
    await table(DB, name);
    const session = DB.withSession("first-primary");
    const before = session.getBookmark();
    await session.prepare(`INSERT INTO ${name} VALUES (1, 'written')`).run();
    const later = DB.withSession(session.getBookmark());
    const rows = await later.prepare(`SELECT * FROM ${name}`).raw();
    return [before, typeof session.getBookmark(), rows, later.getBookmark() >= session.getBookmark()];
  },
};
