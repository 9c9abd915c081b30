// Objects that do as they are told: /NAME/METHOD/ARGUMENT/... calls a method and answers in JSON.
// What they do unasked, they tell the witness, which is another function.

import { DurableObject } from "cloudflare:workers";

const sleep = (ms) => new Promise((resolve) => setTimeout(resolve, ms));
let isolate;

export class Facet extends DurableObject {
  add() {
    const count = (this.ctx.storage.kv.get("count") ?? 0) + 1;
    this.ctx.storage.kv.put("count", count);
    return count;
  }

  word() {
    const stored = this.ctx.storage.kv.get("word");
    if (stored === undefined) this.ctx.storage.kv.put("word", "pristine");
    return stored ?? "new";
  }
}

export class Thing extends Facet {
  life = crypto.randomUUID();
  kv = this.ctx.storage.kv;

  constructor(ctx, env) {
    super(ctx, env);
    if (env.TELL_BIRTHS) this.tell({ event: "born", empty: this.kv.get("count") === undefined });
    if (env.FROZEN === "with its own fetch") this.fetch = () => new Response();
    if (env.FROZEN) Object.freeze(this);
  }

  async tell(event) {
    const body = JSON.stringify({ name: this.ctx.id.name, version: this.env.VERSION, ...event });
    await this.env.WITNESS.fetch("http://witness/", { method: "POST", body });
  }

  describe() {
    return { life: this.life, version: this.env.VERSION, count: this.kv.get("count") ?? 0, name: this.ctx.id.name };
  }

  isolate() {
    return (isolate ??= crypto.randomUUID());
  }

  async slowly(ms) {
    await sleep(ms);
    return this.add();
  }

  linger(ms) {
    void sleep(ms);
  }

  async through(other) {
    await sleep(20);
    await this.env.THINGS.getByName(`other-${other}`).add();
    return this.add();
  }

  block(ms) {
    void this.ctx.blockConcurrencyWhile(() => sleep(ms));
  }

  // Answers, and then keeps the process's event loop from turning.
  compute(steps) {
    setTimeout(() => {
      for (let step = 0; step < steps; step++) this.sum = step;
    }, 100);
  }

  facetWord(name) {
    return this.ctx.facets.get(`f${name}`, () => ({ class: this.ctx.exports.Facet })).word();
  }

  reset() {
    this.ctx.abort();
  }

  exhaustHeap() {
    for (const all = []; ; ) all.push(Array.from({ length: 1e5 }, () => 0.5));
  }

  clear() {
    return this.ctx.storage.deleteAll();
  }

  // Sets an alarm that fails its first tries, takes a while, and sets itself again.
  async arm(afterMs, failures = 0, takesMs = 0, repeats = 0) {
    const due = Date.now() + afterMs;
    this.add();
    this.kv.put("alarm", { due, failures, takesMs, repeats });
    await this.ctx.storage.setAlarm(due);
  }

  alarmTime() {
    return this.ctx.storage.getAlarm();
  }

  async alarm({ retryCount }) {
    const { due, failures, takesMs, repeats } = this.kv.get("alarm");
    const run = crypto.randomUUID();
    await this.tell({ event: "alarm", run, retryCount, late: Date.now() - due });
    for (const end = Date.now() + (this.env.ALARMS_COMPUTE_MS ?? 0); Date.now() < end; await sleep(0)) {
      for (let step = 0; step < 5e6; step++) this.sum = step;
    }
    if (this.ctx.id.name === "looping") for (;;);
    if (this.ctx.id.name === "hoarding") this.exhaustHeap();
    if (retryCount < failures && this.env.ALARMS_ABORT) this.ctx.abort();
    if (retryCount < failures) throw new Error("not yet");
    await sleep(takesMs);
    await this.tell({ event: "done", run });
    if (repeats > 0) await this.arm(1, 0, takesMs, repeats - 1);
  }

  facet(name) {
    return this.ctx.facets.get(`f${name}`, () => ({ class: this.ctx.exports.Facet })).add();
  }

  clone(from, to) {
    this.ctx.facets.clone(`f${from}`, `f${to}`);
  }

  // Adds megabytes that can't be compressed, in one commit.
  grow(megabytes) {
    const { sql } = this.ctx.storage;
    sql.exec("CREATE TABLE IF NOT EXISTS blobs (bytes)");
    for (let row = 0; row < megabytes; row++) sql.exec("INSERT INTO blobs VALUES (randomblob(1 << 20))");
  }

  growAndWait(megabytes, ms) {
    this.grow(megabytes);
    return this.slowly(ms);
  }

  // Commits a row, and then never lets its process do anything else.
  async growForEver() {
    this.grow(1);
    await this.tell({ event: "growing" });
    for (;;) this.ctx.storage.sql.exec("UPDATE blobs SET bytes = randomblob(1 << 20) WHERE rowid = 1");
  }

  samples() {
    const query = "SELECT hex(substr(bytes, 1 + rowid * 997, 4)) FROM blobs ORDER BY rowid";
    return [...this.ctx.storage.sql.exec(query).raw()].flat();
  }

  fetch({ url }) {
    if (this.env.FROZEN) this.tell({ event: "fetch", url });
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  webSocketMessage(socket) {
    this.add();
    socket.send(JSON.stringify(this.describe()));
  }
}

export default {
  async fetch(request, env) {
    const [, name, method, ...values] = new URL(request.url).pathname.split("/");
    const stub = env.THINGS.getByName(name);
    if (method === "socket") return stub.fetch(request);
    if (method === "id") return Response.json(stub.id.toString());
    if (method === "byId") return Response.json(await env.THINGS.get(env.THINGS.idFromString(name)).describe());
    if (method === "hogging") {
      globalThis.ballast = new Uint8Array(values.shift() << 20).fill(1);
      await sleep(1500);
    }
    const call = (method, ...values) => stub[method](...values.map(Number));
    if (method === "flood") {
      const [count, ...rest] = values;
      const outcome = (error) => (error.overloaded ? "overloaded" : error.message);
      const calls = Array.from({ length: Number(count) }, () => call(...rest).then(() => "ran", outcome));
      const tally = {};
      for (const key of await Promise.all(calls)) tally[key] = (tally[key] ?? 0) + 1;
      return Response.json(tally);
    }
    try {
      return Response.json((await call(method === "hogging" ? "add" : method, ...values)) ?? null);
    } catch (error) {
      return Response.json({ error: error.message, retryable: error.retryable }, { status: 500 });
    }
  },
};
