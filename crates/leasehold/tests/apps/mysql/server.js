import assert from "node:assert/strict";
import { DurableObject } from "cloudflare:workers";
import { createConnection, createPool } from "mysql2/promise";
import { serving } from "../scenarios.js";

const client = ({ DB: { host, user, password, database, port } }, options) =>
  createConnection({ host, user, password, database, port, disableEval: true, rowsAsArray: true, ...options });

const row = async (db, query) => (await db.query(query))[0][0];

/** Keeps sessions by name, and never ends one. */
export class Till extends DurableObject {
  #sessions = {};

  async run(name, queries) {
    const db = (this.#sessions[name] ??= (await client(this.env, { multipleStatements: true, connectTimeout: 0 })).on("error", () => {}));
    let rows;
    for (const query of queries) [rows] = await (query.includes("?") ? db.execute(query, ["1"]) : db.query(query));
    return JSON.stringify(rows);
  }
}

export default serving({
  till: (env, name, ...queries) => env.TILL.getByName("one").run(name, queries.map(decodeURIComponent)),

  async setUp(env) {
    await (await client(env)).query("create table sold (seat int primary key, buyer text)");
  },

  async buy(env, text) {
    const [db, buyer] = [await client(env), `buyer ${text}`];
    await db.beginTransaction();
    await db.execute("insert into sold values (?, ?)", [text, buyer]);
    assert.deepEqual(await row(db, `select buyer, sleep(0.01) from sold where seat = ${text}`), [buyer, 0]);
    const [connections] = text % 20 ? [[]] : await db.query("show processlist");
    // The others leave their transactions open.
    if (text % 10 !== 9) await db.commit();
    if (text % 4 === 1) await db.end();
    // The server still lists a connection for a moment after it has closed it.
    return connections.filter((it) => it.at(-1) !== null).length;
  },

  /** A connection is reused only if the server runs nothing at each log-in. */
  async plainLogIns(env) {
    await (await client(env)).query("set global init_connect = ''");
  },

  /** Holds one idle session while it opens another, as a driver's own pool does. */
  async page({ DB: { host, user, password, database, port } }, way) {
    const pool = createPool({ host, user, password, database, port, disableEval: true, connectTimeout: 0 });
    if (way === "set") pool.on("connection", (db) => db.query("set time_zone = '+02:00'"));
    const read = () => (way === "execute" ? pool.execute("select sleep(?)", [0.05]) : pool.query("select 'a@b; c', sleep(0.05)"));
    await read();
    await Promise.all([read(), read()]);
    await pool.end();
  },

  /** Two sessions take turns on what may be one connection. Gives the last statement's error. */
  async turns(env) {
    const [ann, bob] = [await client(env), await client(env)];
    await bob.query("create table if not exists orders (id int auto_increment primary key, buyer text)");
    await bob.end();
    const [cy, zone] = [await client(env), await row(ann, "select @@time_zone")];
    await ann.query("set time_zone = '+02:00'");
    const run = async (db, ...query) => (await db.execute(...query))[0];
    for (const round of [1, 2, 3]) {
      const ids = [];
      for (const db of [ann, cy]) ids.push((await run(db, "insert into orders (buyer) values (?)", ["a"])).insertId);
      assert.deepEqual(await run(ann, `select last_insert_id(), @@time_zone, ?, ${round}`, ["Ann"]), [[ids[0], "+02:00", "Ann", round]]);
      assert.deepEqual(await run(cy, "select ?, @@time_zone, last_insert_id()", ["Cy"]), [["Cy", ...zone, ids[1]]]);
      await assert.rejects(run(ann, "select ? from nowhere", [1]), { code: "ER_NO_SUCH_TABLE" });
      ann.unprepare("insert into orders (buyer) values (?)");
    }
    await ann.query("update orders set buyer = 'b'");
    await cy.query("do 1");
    return row(ann.on("error", () => {}), "select row_count()").catch((error) => error.message);
  },

  /** Gives the number that a column's default drew, and what its session is told of that after a turn of another's. */
  async drawn(env) {
    const bob = await client(env);
    await bob.query("create sequence numbers");
    await bob.query("create table tickets (number int default nextval(numbers))");
    await bob.end();
    const [ann, cy] = [await client(env), await client(env)];
    const [number] = await row(ann.on("error", () => {}), "insert into tickets values (default) returning number");
    await cy.query("do 1");
    await ann.query("do 1");
    return [number, await row(ann, "select lastval(numbers)").then(([it]) => it, () => "refused")];
  },

  /** Leaves what a reset must undo, and what only the node can see. Gives how many connections the server has had. */
  async traces(env) {
    const db = await client(env);
    const seen = await row(db, "select @@time_zone, @@sql_mode, @@collation_connection, last_insert_id(), (select count(*) from sold)");
    for (const query of ["set time_zone = '+02:00', sql_mode = ''", "do last_insert_id(9)", "begin", "insert into sold values (1, 'Ann')"]) await db.query(query);
    return [seen, (await row(db, "show global status like 'connections'"))[1]];
  },

  sold: async (env) => (await row(await client(env), "select count(*) from sold"))[0],

  async state(env) {
    const shown = "select @@time_zone, database(), @mine, @@sql_mode, @@autocommit, @@collation_connection, is_used_lock('it')";
    const first = await client(env);
    const clean = await row(first, shown);
    const changes = ["create temporary table mine (n int)", "set @mine = 1, sql_mode = '', autocommit = 0, sql_select_limit = 0"];
    for (const change of [...changes, "set names latin1", "do get_lock('it', 0)", "use information_schema"]) await first.query(change);
    first.query("select 'abandoned', sleep(0.2) limit 1").catch(() => {});
    await scheduler.wait(50);
    first.destroy();

    const second = await client(env);
    assert.deepEqual(await row(second, shown), clean);
    await assert.rejects(second.query("select * from mine"), { code: "ER_NO_SUCH_TABLE" });
    await assert.rejects(second.query("do 1; do 2"), { code: "ER_PARSE_ERROR" });
    await second.end();
    const third = await client(env, { multipleStatements: true, charset: "latin1_swedish_ci" });
    assert.deepEqual(await row(third, "select @@collation_connection; do 2"), [["latin1_swedish_ci"]]);
  },

  async carts(env) {
    const db = await client(env);
    await db.query("create temporary table carts (id int, cart json)");
    await db.query(`insert into carts values (1, '{"seats":2}')`);
    await db.execute("insert into carts values (2, ?)", [{ seats: 3 }]);
    const [[first]] = (await db.query("select cart from carts where id = 1"))[0];
    const [[second]] = (await db.execute("select cart from carts where id = ?", [2]))[0];
    return [first, second];
  },

  info: async (env) => (await (await client(env)).query("update sold set buyer = ''"))[0].info,

  async large(env) {
    const [db, length] = [await client(env), 17 << 20];
    assert.deepEqual(await row(db, `select length('${"x".repeat(length)}')`), [length]);
    assert.equal((await row(db, `select repeat('x', ${length})`))[0].length, length);
  },
});
