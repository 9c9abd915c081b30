import assert from "node:assert/strict";
import pg from "pg";
import postgres from "postgres";
import { serving } from "../scenarios.js";
import { migrations } from "./migrations.js";

async function client(env, options) {
  const made = new pg.Client({ connectionString: env.DB.connectionString, ...options });
  made.on("error", () => {});
  await made.connect();
  return made;
}

const one = async (db, ...query) => Object.values((await db.query(...query)).rows[0])[0];
const tagged = (env) => postgres(env.DB.connectionString, { max: 1, fetch_types: false });

/** Sends messages and one `Sync`. Gives the first value of the last row. */
function batch(db, send) {
  let value;
  return new Promise((resolve, handleError) => {
    db.query({
      submit: (wire) => void [send(wire), wire.sync()],
      handleDataRow: ({ fields }) => (value = fields[0]),
      handleCommandComplete() {},
      handleReadyForQuery: () => resolve(value),
      handleError,
    });
  });
}

export default serving({
  async setUp(env) {
    await (await client(env)).query("create table sold (seat int primary key, buyer text)");
  },

  /** Half of the buyers use each driver, and every tenth gives the seat up. */
  async buy(env, text) {
    const [seat, buyer, end] = [Number(text), `buyer ${text}`, text % 10 === 9 ? "rollback" : "commit"];
    if (seat % 2) {
      const db = await client(env);
      await db.query("begin");
      await db.query({ name: "buy", text: "insert into sold values ($1, $2)", values: [seat, buyer] });
      assert.equal(await one(db, "select buyer, pg_sleep(0.01) from sold where seat = $1", [seat]), buyer);
      await db.query(end);
      return db.end();
    }
    const [row] = await tagged(env).begin((sql) => sql`insert into sold values (${seat}, ${buyer}) returning buyer`);
    assert.equal(row.buyer, buyer);
  },

  sold: async (env) => one(await client(env), "select count(*)::int from sold"),
  connections: async (env) => one(await client(env), "select count(*)::int from pg_stat_activity where datname = 'shop' and client_port > 0"),

  async hold(env, lock) {
    const db = await client(env);
    await db.query(`begin; select pg_advisory_xact_lock(${lock})`);
    for (;;) await db.query("select pg_sleep(0.1)");
  },
  async repeat(env, times) {
    const db = await client(env);
    for (let done = 0; done < times; done++) await db.query("select pg_advisory_xact_lock(1), pg_sleep(0.1)");
  },
  /** How many of 200 queries in turn took under half of the time between two looks for a witness. */
  async quick(env) {
    const [db, ends] = [await client(env), []];
    while (ends.length <= 200) ends.push(await one(db, "select clock_timestamp()"));
    return ends.filter((end, place) => end - ends[place - 1] < 50).length;
  },
  locks: async (env) => one(await client(env), "select count(*)::int from pg_locks where locktype = 'advisory'"),

  async state(env) {
    const [first, second] = [await client(env), await client(env)];
    const shown = `select json_build_array(pg_backend_pid(), current_setting('search_path'), current_user, to_regclass('mine'),
      (select count(*) from pg_locks where locktype = 'advisory'), (select count(*) from pg_prepared_statements),
      (select count(*) from pg_cursors), (select count(*) from pg_listening_channels()))`;
    const clean = await one(second, shown);
    await first.query(`set search_path = secret; create temp table mine (); select pg_advisory_lock(1); prepare p as select;
      declare c cursor with hold for select; listen news; set role pg_monitor`);
    assert.deepEqual(await one(second, shown), clean);

    const named = await client(env, { application_name: "till", options: "-c search_path=till" });
    for (let turn = 0; turn < 2; turn++) {
      assert.equal(await one(named, "select current_setting('application_name') || current_setting('search_path')"), "tilltill");
      assert.equal(await one(second, "show search_path"), clean[1]);
      assert.equal(await one(first, { name: "same", text: "select 'first'" }), "first");
      assert.equal(await one(second, { name: "same", text: "select 'second'" }), "second");
    }
  },

  async seed(env) {
    const [first, second, drawn] = [await client(env), await client(env), new Set()];
    for (let turn = 0; turn < 3; turn++) {
      await first.query("select setseed(0.42)");
      drawn.add(await one(second, "select random()"));
    }
    assert.equal(drawn.size, 3);
  },

  migrations: (env, url) => migrations(env.DB.connectionString, decodeURIComponent(url)),

  /** Reads two cursors that have other columns, by one named statement. */
  async pages(env) {
    const [db, seen] = [await client(env), []];
    for (const query of ["select 7 as seat", "select 'Ann' as guest, 2 as nights"]) {
      await db.query(`begin; declare page cursor for ${query}`);
      seen.push(...(await db.query({ name: "page", text: "fetch 9 from page" })).rows);
      await db.query("commit");
    }
    return seen;
  },

  /** Keeps one connection's pipeline full, until its queries run in the other database. */
  async busy(env) {
    const [sql, moody] = [tagged(env), await client(env)];
    const mood = { name: "mood", text: "select $1::mood", values: ["glad"] };
    await moody.query("create type mood as enum ('glad')");
    await moody.query(mood);
    const end = Date.now() + 30_000;
    const ask = async () => {
      while ((await sql`select current_database() as name, pg_advisory_xact_lock(1), pg_sleep(0.05)`)[0].name === "shop") {
        assert.ok(Date.now() < end, "it is still in the old database");
      }
    };
    await Promise.all(Array.from({ length: 20 }, ask));
    await assert.rejects(moody.query(mood), /connect again/);
  },

  /** Goes from one transaction straight to the next, until it has done so after a change of the config. Gives where it then is. */
  async chain(env, encoded) {
    const [db, other, link] = [await client(env), await client(env), decodeURIComponent(encoded)];
    await db.query("begin");
    await db.query("savepoint a");
    const first = await one(other, "select pg_backend_pid()");
    await db.query("select pg_advisory_lock(1)");
    const isChanged = () => one(other, "select count(*) = 0 from pg_stat_activity, pg_sleep(0.1) where pid = $1", [first]);
    try {
      do await db.query(link);
      while (!(await isChanged()));
      await db.query(link);
      return await one(db, "select current_database()");
    } catch {
      return "closed";
    }
  },

  /** Once the config has changed, ends an open transaction and runs another, with no wait between them. */
  async twoAtOnce(env, form) {
    const [db, other] = [await client(env), await client(env)];
    await db.query("begin");
    const first = await one(other, "select pg_backend_pid()");
    await db.query("select pg_advisory_lock(1)");
    while (!(await one(other, "select count(*) = 0 from pg_stat_activity, pg_sleep(0.1) where pid = $1", [first])));
    const texts = ["commit", "select current_database()"];
    const run = (wire) => texts.forEach((text) => [wire.parse({ text }), wire.bind({}), wire.execute({})]);
    const told = form === "batch" ? batch(db, run) : db.query(texts.join(";")).then((it) => it[1].rows[0].current_database);
    return told.catch(() => "closed");
  },

  /** Gives what comes of using a statement whose `Parse` failed, and then of one that is sent with it. */
  async failedParse(env) {
    const db = await client(env);
    const parse = (wire) => wire.parse({ name: "late", text: "insert into late values (1) returning n" });
    const use = (wire) => [wire.bind({ statement: "late" }), wire.execute({})];
    const told = (send) => batch(db, send).catch((error) => error.code);
    const failed = await told(parse);
    await db.query("create table late (n int)");
    return [failed, await told(use), await told((wire) => [parse(wire), use(wire)]), await one(db, "select count(*)::int from late")];
  },

  /** Leaves a query that outlasts the minute for which a silent server is awaited. */
  async abandon(env) {
    const gone = await client(env);
    await gone.query("begin");
    gone.query("select pg_advisory_xact_lock(1), pg_sleep(65)").catch(() => {});
    await scheduler.wait(500);
    gone.connection.stream.destroy();
  },

  async leaving(env) {
    const [watcher, open, busy] = [await client(env), await client(env), await client(env)];
    await open.query("begin; insert into sold values (-1, 'nobody')");
    await open.end();
    busy.query("select 'abandoned', pg_sleep(0.3)").catch(() => {});
    await scheduler.wait(50);
    busy.connection.stream.destroy();
    assert.equal(await one(watcher, "select count(*)::int from sold where seat = -1"), 0);
    await assert.rejects(watcher.query("select pg_terminate_backend(pg_backend_pid())"), /terminat/);
    assert.equal(await one(await client(env), "select 1"), 1);
  },

  async pipelines(env) {
    const sql = tagged(env);
    for (let round = 0; round < 3; round++) {
      const numbers = Array.from({ length: 300 }, (_, index) => index % 4);
      const divided = numbers.map((it) => sql`select 12 / ${it}::int as n`.then(([row]) => row.n, (error) => error.code));
      assert.deepEqual(await Promise.all(divided), numbers.map((it) => (it ? 12 / it : "22012")));
      await assert.rejects(sql`selec ${round}`, { code: "42601" });
      await assert.rejects(sql.begin((sql) => [sql`select 1 / 0`, sql`select 12 / ${1}::int as n`]), { code: "22012" });
    }
  },

  async large(env) {
    const [db, text] = [await client(env), "é".repeat(3 << 20)];
    assert.ok((await one(db, "select $1::text", [text])) === text);
    assert.equal(await one(db, `select length('${text}') + $1`, [0]), text.length);
    assert.equal((await db.query("select generate_series(1, 100000)")).rows.length, 100000);
    await assert.rejects(db.query(`select $1 -- ${"x".repeat(16 << 20)}`, [0]));
  },

  async copy(env) {
    const sql = tagged(env);
    await sql`drop table if exists copied; create table copied (n int)`.simple();
    const rows = await sql`copy copied from stdin`.writable();
    await new Promise((done, fail) => rows.on("error", fail).end("1\n2\n3\n", done));
    const seen = [];
    for await (const [row] of sql`select n from copied`.cursor()) seen.push(row.n);
    assert.deepEqual(seen, [1, 2, 3]);
    assert.equal(await one(await client(env), "select count(*)::int from copied"), 3);
  },

  async cancel(env) {
    const sleeper = await client(env);
    let code;
    sleeper.query("select pg_sleep(80)").catch((error) => (code = error.code));
    while (!code) {
      const request = Buffer.alloc(16);
      [16, 80877102, sleeper.processID, sleeper.secretKey].forEach((it, place) => request.writeInt32BE(it, 4 * place));
      const socket = env.DB.connect();
      await socket.writable.getWriter().write(request);
      await Promise.all([new Response(socket.readable).text(), scheduler.wait(100)]);
    }
    assert.equal(code, "57014");
    assert.equal(await one(sleeper, "select 1"), 1);
  },

  async credentials(env) {
    assert.equal(await one(await client(env), "select ssl from pg_stat_ssl where pid = pg_backend_pid()"), true);
    assert.ok(!JSON.stringify(env.DB).includes("sesame"));
    const { host, port } = env.DB;
    await assert.rejects(client(env, { connectionString: undefined, host, port, user: "shop" }), /binding's own/);
  },
});
