import { DurableObject } from "cloudflare:workers";

// A repeatable stream of numbers below a limit.
const randomFrom = (seed) => (limit) => (seed = (seed * 48271) % 2147483647) % limit;

const LARGE_SORT = `
  WITH RECURSIVE n(i) AS (SELECT 1 UNION ALL SELECT i + 1 FROM n LIMIT 20000)
  SELECT zeroblob(1000 + i % 7) AS v FROM n ORDER BY random()`;

let isPaused = false;

async function pause() {
  for (isPaused = true; isPaused; ) await scheduler.wait(10);
}

class Store extends DurableObject {
  sql(query, ...values) {
    return this.ctx.storage.sql.exec(query, ...values).toArray();
  }

  fill(rows, bytes) {
    this.sql("CREATE TABLE IF NOT EXISTS t (k INTEGER PRIMARY KEY, v)");
    for (let row = 0; row < rows; row++) this.sql("INSERT INTO t (v) VALUES (randomblob(?))", bytes);
  }

  // An answer that is never finished keeps an instance and its database open, even once it is reset.
  fetch() {
    const { readable, writable } = new TransformStream();
    this.ctx.waitUntil(scheduler.wait(60_000).then(() => writable.close()));
    return new Response(readable);
  }

  // The chunk is sent in the write's turn, and the commit comes in the next.
  tellOfLarge() {
    const pull = async (controller) => {
      await scheduler.wait(100);
      this.fill(3, 1_000_000);
      controller.enqueue(new Uint8Array(1));
    };
    return new ReadableStream({ pull }, { highWaterMark: 0 }).pipeTo(this.env.SINK.connect("sink:1").writable);
  }

  handle() {
    return () => {};
  }

  // Everything that the object can read from its own database.
  async digest() {
    const hash = new crypto.DigestStream("MD5");
    const writer = hash.getWriter();
    await writer.write(JSON.stringify([...this.ctx.storage.kv.list()]));
    if (this.sql("SELECT 1 FROM sqlite_master WHERE name = 't'").length) {
      for (const row of this.ctx.storage.sql.exec("SELECT * FROM t")) writer.write(row.v);
    }
    await writer.close();
    return new Uint8Array(await hash.digest).join();
  }
}

export class Facet extends Store {}

export class Root extends Store {
  facet(name) {
    return this.ctx.facets.get(name, () => ({ class: this.ctx.exports.Facet }));
  }

  async contents() {
    const facets = [await this.facet("a").digest(), await this.facet("b").digest()];
    return JSON.stringify([await this.digest(), facets]);
  }

  async alarmTime() {
    return (await this.ctx.storage.getAlarm()) ?? "none";
  }

  async step(seed) {
    const random = randomFrom(seed * 7919 + 1);
    const { storage, facets } = this.ctx;
    const rollBack = (work) => {
      try {
        storage.transactionSync(() => {
          work();
          throw new Error("roll back");
        });
      } catch {}
    };
    const steps = [
      () => storage.put(`k${random(20)}`, "x".repeat(random(9000))),
      () => storage.delete(`k${random(20)}`),
      () => this.fill(random(40), random(3000) + 1),
      () => rollBack(() => this.fill(random(40), 3000)),
      // Larger than SQLite's cache, so frames are spilled and then overwritten.
      () => (this.fill(30, 100_000), this.sql("UPDATE t SET v = randomblob(length(v))")),
      () => (this.fill(3, 10), rollBack(() => this.fill(60, 100_000)), this.fill(3, 10)),
      () => (this.fill(1, 1), this.sql("DELETE FROM t WHERE k % 5 > 0")),
      () => this.sql("DROP TABLE IF EXISTS t"),
      () => storage.setAlarm(Date.now() + 1e6 + random(1e6)),
      () => storage.deleteAlarm(),
      () => storage.deleteAll(),
      () => (storage.deleteAll(), storage.put("after", seed)),
      () => this.facet("a").fill(random(30) + 1, 2000),
      () => this.facet("b").fill(1, 10),
      () => facets.clone("a", "b"),
      () => facets.delete("a"),
      () => this.ctx.abort(),
    ];
    await steps[random(steps.length)]();
  }

  async deleteBusyFacet() {
    await this.facet("a").fill(1, 10);
    this.held = [await this.facet("a").fetch("http://facet/"), await this.facet("a").handle()];
    this.ctx.facets.delete("a");
    await this.facet("a").fill(2, 10);
  }

  put() {
    this.ctx.storage.put("key", "value");
  }

  large(megabytes) {
    this.fill(megabytes, 1_000_000);
  }

  // These two pause with 20 MB of zeros in a scratch file, and then count the rows that are intact.
  async sort() {
    const rows = this.ctx.storage.sql.exec(LARGE_SORT);
    await pause();
    return rows.toArray().filter(({ v }) => new Uint8Array(v).every((byte) => byte === 0)).length;
  }

  async transact() {
    await this.ctx.storage.transaction(async () => {
      this.fill(0, 0);
      for (let row = 0; row < 20000; row++) this.sql("INSERT INTO t (v) VALUES (zeroblob(1000))");
      await pause();
    });
    return this.sql("SELECT count(*) AS n FROM t WHERE v = zeroblob(1000)")[0].n;
  }

  putAndClear() {
    this.ctx.storage.kv.put("key", "doomed");
    return this.clear();
  }

  async makeViews() {
    for (const store of [this, this.facet("a")]) await store.sql("CREATE VIEW answer AS SELECT 42 AS it");
  }

  async readViews() {
    return JSON.stringify([this.sql("SELECT it FROM answer"), await this.facet("a").sql("SELECT it FROM answer")]);
  }

  async prepare() {
    this.put();
    this.sql(`CREATE TABLE seats (id PRIMARY KEY); INSERT INTO seats VALUES (1); CREATE VIRTUAL TABLE texts USING fts5 (body);
      CREATE TABLE plain (id); INSERT INTO plain VALUES (1)`);
    await this.facet("a").fill(1, 10);
  }

  writeAndAbort(write) {
    const { storage } = this.ctx;
    const writes = {
      sameValue: () => this.put(),
      missingKey: () => storage.kv.delete("missing"),
      ignoredRow: () => this.sql("INSERT OR IGNORE INTO seats VALUES (1)"),
      noRows: () => this.sql("DELETE FROM seats WHERE id = 2"),
      newValue: () => storage.kv.put("key", "other"),
      alarm: () => storage.setAlarm(Date.now() + 1e6),
      view: () => this.sql("CREATE VIEW everything AS SELECT 1"),
      sameTableAgain: () => this.sql("DROP TABLE plain; CREATE TABLE plain (id)"),
      allRows: () => this.sql("DELETE FROM plain"),
      textIndex: () => this.sql("INSERT INTO texts VALUES ('words')"),
      unfinishedStatement: () => (this.cursor = storage.sql.exec("INSERT INTO seats VALUES (2), (3), (4) RETURNING id")).next(),
      orRollback: () => this.sql("INSERT INTO seats VALUES (2); INSERT OR ROLLBACK INTO seats VALUES (1)"),
    };
    try {
      writes[write]();
    } finally {
      this.ctx.abort();
    }
  }

  removeWriteAndAbort(write) {
    this.ctx.facets.delete("a");
    this.writeAndAbort(write);
  }

  // A timer is always due, so the loop is never idle.
  async removeAndWaitBusily() {
    this.ctx.facets.delete("a");
    await this.ctx.storage.transaction(async () => {
      this.sql("INSERT INTO seats VALUES (2)");
      const spin = async () => {
        for (;;) {
          const due = scheduler.wait(1);
          for (let step = 0; step < 5e6; step++) this.step = step;
          await due;
        }
      };
      await Promise.all([spin(), spin(), spin()]);
    });
  }

  replaceAll() {
    this.ctx.storage.deleteAll();
    this.put();
    // After a slow turn the event loop polls before it goes on to commit.
    for (let step = 0; step < 1e8; step++) this.step = step;
  }

  replaceWithLarge(megabytes) {
    this.ctx.storage.deleteAll();
    this.large(megabytes);
  }

  replaceWithSorted() {
    this.ctx.storage.deleteAll();
    this.fill(1, 10);
    this.sql(`INSERT INTO t (v) ${LARGE_SORT}`);
  }

  async fillFacets() {
    await this.facet("a").fill(2, 1_000_000);
    await this.facet("b").fill(1, 10);
  }

  clone() {
    this.ctx.facets.clone("a", "b");
  }

  clear() {
    return this.ctx.storage.deleteAll();
  }

  soon() {
    return this.ctx.storage.setAlarm(Date.now() + 300);
  }

  alarm() {
    this.put();
  }

  abort() {
    this.ctx.abort();
  }
}

export default {
  async fetch(request, env) {
    const [, name, method, argument] = new URL(request.url).pathname.split("/");
    if (name === "resume") isPaused = false;
    if (!method) return new Response(`${isPaused}`);
    const stub = env.ROOT.getByName(name);
    try {
      if (method === "resetWhileBusy") {
        await stub.fill(1, Number(argument));
        const held = [await stub.fetch(request), await stub.handle()];
        // Too large for the disk, if that is small, and otherwise followed by an abort.
        await Promise.allSettled([stub.large(3), stub.abort()]);
        await env.ROOT.getByName(name).fill(1, 10);
        return new Response(`${held.length}`);
      }
      return new Response(`${method === "id" ? stub.id : await stub[method](/^\d+$/.test(argument) ? Number(argument) : argument)}`);
    } catch (error) {
      return new Response(`error: ${error.message}`);
    }
  },
};
