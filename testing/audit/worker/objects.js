// The objects under audit. A log is a list of unique tokens, and a view of it is its length and last token.

import { DurableObject, WorkerEntrypoint } from "cloudflare:workers";
import { author, body } from "./bodies.js";

const SINKS = 8;
const ROW_BYTES = 500_000;

/** Saves a fact in an object of its own, where the recorder finds it at the end. */
export async function report(env, run, fact, attempts = 60) {
  for (let attempt = 0; ; attempt++) {
    try {
      return await env.SINKS.getByName(`${run}/${Math.floor(Math.random() * SINKS)}`).add(fact);
    } catch (error) {
      if (attempt === attempts) throw error;
      await scheduler.wait(500);
    }
  }
}

export async function inHeader(stub, call) {
  return (await stub.fetch("http://log/", { headers: { call: JSON.stringify(call) } })).json();
}

export class Sink extends DurableObject {
  sql = this.ctx.storage.sql;
  created = this.sql.exec("CREATE TABLE IF NOT EXISTS facts (n INTEGER PRIMARY KEY, fact TEXT)");

  add(fact) {
    this.sql.exec("INSERT INTO facts (fact) VALUES (?)", JSON.stringify(fact));
  }

  after(n) {
    return this.sql.exec("SELECT fact FROM facts WHERE n > ? ORDER BY n LIMIT 2000", n).toArray().map((row) => JSON.parse(row.fact));
  }
}

/** Tells the world of each append at once, by every way out that an object has. */
class Log extends DurableObject {
  async append(call) {
    const view = { ...(await this.write(call)), version: this.env.VERSION };
    const fact = { type: "sighting", log: call.key, by: call.by, n: view.n, last: view.last, version: view.version };
    const text = JSON.stringify(fact);
    for (const socket of this.ctx.getWebSockets()) {
      try {
        socket.send(text);
      } catch {
        // It has closed.
      }
    }
    const tell = {
      error: () => Promise.reject(new Error(`view ${JSON.stringify(view)}`)),
      outbound: () => fetch(call.witness, { method: "POST", body: JSON.stringify({ ...fact, host: call.host }) }),
      object: () => this.env.SINKS.getByName(`${call.run}/0`).add(fact),
      kv: () => this.env.KV.put(`${call.run}/seen/${call.token}`, "", { metadata: fact }),
      r2: () => this.env.R2.put(`${call.run}/seen/${call.token}`, "", { customMetadata: { text } }),
      queue: () => this.env.JOBS.send({ run: call.run, fact }),
    }[call.by];
    // A failure to tell must not be mistaken for a refusal of the append.
    await tell?.().catch((error) => {
      if (call.by === "error") throw error;
    });
    return view;
  }

  async fetch(request) {
    if (request.headers.get("Upgrade")) {
      const [client, server] = Object.values(new WebSocketPair());
      this.ctx.acceptWebSocket(server);
      return new Response(null, { status: 101, webSocket: client });
    }
    // A call in a header is appended as it arrives, with no wait for a body.
    const call = request.headers.has("call") ? JSON.parse(request.headers.get("call")) : await request.json();
    if (call.by !== "stream") return Response.json(await this.append(call));
    // The write comes after the headers have left.
    const { readable, writable } = new IdentityTransformStream();
    const finish = async (writer) => {
      await scheduler.wait(20);
      await writer.write(new TextEncoder().encode(JSON.stringify(await this.append(call))));
      await writer.close();
    };
    this.ctx.waitUntil(finish(writable.getWriter()));
    return new Response(readable);
  }

  async webSocketMessage(_socket, message) {
    await this.append(JSON.parse(message));
  }

  webSocketClose(socket) {
    socket.close();
  }
}

export class SqlLog extends Log {
  sql = this.ctx.storage.sql;
  created = this.sql.exec("CREATE TABLE IF NOT EXISTS log (n INTEGER PRIMARY KEY, token TEXT, body TEXT)");

  write({ token, size }) {
    try {
      this.ctx.storage.transactionSync(() => {
        this.sql.exec("INSERT INTO log (token, body) VALUES ('rolled back', ?)", body(token, size));
        throw new RangeError();
      });
    } catch (error) {
      if (!(error instanceof RangeError)) throw error;
    }
    const { n } = this.sql.exec("INSERT INTO log (token, body) VALUES (?, ?) RETURNING n", token, body(token, size)).one();
    // Pages are freed and used again.
    this.sql.exec("UPDATE log SET body = NULL WHERE n = ?", n - 20);
    return { n, last: token };
  }

  read() {
    const [row] = this.sql.exec("SELECT n, body FROM log ORDER BY n DESC LIMIT 1").toArray();
    return { n: row?.n ?? 0, last: author(row?.body), version: this.env.VERSION };
  }

  dump() {
    const rows = this.sql.exec("SELECT token, body FROM log ORDER BY n").toArray();
    const damage = this.sql.exec("PRAGMA quick_check").toArray().map((row) => row.quick_check).filter((line) => line !== "ok");
    return [...rows.map((row) => author(row.body) ?? row.token), ...damage];
  }
}

/** On the key-value API. Its reads come from memory, so an instance that outlives its grant shows. */
export class PairLog extends Log {
  loaded = this.ctx.blockConcurrencyWhile(async () => {
    this.head = (await this.ctx.storage.get("head")) ?? { n: 0, last: null };
  });

  async write({ token }) {
    const head = (this.head = { n: this.head.n + 1, last: token });
    // Puts with no await between them are one transaction.
    this.ctx.storage.put(`entry/${String(head.n).padStart(9, "0")}`, token);
    await this.ctx.storage.put("head", head);
    return head;
  }

  read() {
    return { ...this.head, version: this.env.VERSION };
  }

  async dump() {
    return [...(await this.ctx.storage.list({ prefix: "entry/" })).values()];
  }
}

/** A log in a facet. */
export class FacetLog extends DurableObject {
  #log = () => this.ctx.facets.get("log", () => ({ class: this.ctx.exports.SqlLog }));

  append(call) {
    return this.#log().append(call);
  }

  read() {
    return this.#log().read();
  }

  dump() {
    return this.#log().dump();
  }
}

/** Leads to the log that its props name. */
export class Door extends WorkerEntrypoint {
  append(call) {
    return this.env.SQL.getByName(this.ctx.props.key).append(call);
  }
}

/** Is called through a service binding. */
export class Desk extends WorkerEntrypoint {
  async append(call) {
    return { ...(await this.env.SQL.getByName(call.key).append(call)), desk: this.env.VERSION };
  }

  fetch(request) {
    return this.env.SQL.getByName(JSON.parse(request.headers.get("call")).key).fetch(request);
  }
}

/** Appends through the first stub that it was given for a log, until that fails. */
export class Relay extends DurableObject {
  kept = new Map();

  async use(stub, call) {
    const name = `${call.by} ${call.key}`;
    if (!this.kept.has(name)) this.kept.set(name, stub);
    try {
      return await this.kept.get(name).append(call);
    } catch (error) {
      this.kept.delete(name);
      throw error;
    }
  }

  forward(call) {
    return inHeader(this.env.SQL.getByName(call.key), call);
  }

  lend(key) {
    return this.env.SQL.getByName(key);
  }
}

/** Tells the witness of each step of one run of a job, and carries on whatever happens. */
export async function walk({ witness, host }, kind, job, steps) {
  const walker = crypto.randomUUID();
  for (let step = 0; step < steps; step++) {
    const fact = { type: "step", host, kind, job, walker, step };
    await fetch(witness, { method: "POST", body: JSON.stringify(fact) }).then((response) => response.text()).catch(() => {});
    await scheduler.wait(400);
  }
}

/** Is nearly always inside its alarm, which outlasts a failover. */
export class Walker extends DurableObject {
  async begin(call) {
    await this.ctx.storage.put("call", call);
    await this.ctx.storage.setAlarm(Date.now());
  }

  async alarm() {
    const call = await this.ctx.storage.get("call");
    if (Date.now() > call.until) return;
    await walk(call, "alarm", call.job, 30);
    await this.ctx.storage.setAlarm(Date.now());
  }
}

/** One value, in as many rows as it needs, which `deleteAll` removes. */
export class Cell extends DurableObject {
  put(token, size) {
    const [text, { kv }] = [body(token, size), this.ctx.storage];
    // A deletion is saved together with the writes that follow it in its turn.
    if (Math.random() < 0.5) this.ctx.storage.deleteAll();
    else for (const [key] of Array.from(kv.list())) kv.delete(key);
    for (let at = 0; at < text.length; at += ROW_BYTES) kv.put(String(at).padStart(9, "0"), text.slice(at, at + ROW_BYTES));
  }

  get() {
    return author(Array.from(this.ctx.storage.kv.list(), ([, piece]) => piece).join("") || null);
  }

  /** Sorts 30 MB, which SQLite does in a scratch file, and counts the rows that come back wrong. */
  sort() {
    const [count, padding] = [30_000, "p".repeat(1000)];
    const numbers = `WITH RECURSIVE numbers (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM numbers WHERE n + 1 < ${count})`;
    const rows = this.ctx.storage.sql.exec(`${numbers} SELECT printf('%09d', n * 7919 % ${count}) || ? AS line FROM numbers ORDER BY line`, padding);
    let [seen, wrong] = [0, 0];
    for (const { line } of rows) if (line !== String(seen++).padStart(9, "0") + padding) wrong++;
    return wrong + Math.abs(count - seen);
  }

  exhaust() {
    for (const all = []; ; ) all.push(Array.from({ length: 1e5 }, () => 0.5));
  }

  async remove() {
    await this.ctx.storage.deleteAll();
  }
}

/** Gets one request in its life. Its alarm then sets the next, for some rounds. */
export class Timer extends DurableObject {
  async arm({ run, token, delay, rounds, cancel }) {
    const due = Date.now() + delay;
    this.ctx.storage.put("timer", { run, token, delay, rounds, due });
    await this.ctx.storage.setAlarm(due);
    if (!cancel) return;
    await this.ctx.storage.sync();
    await this.ctx.storage.deleteAlarm();
  }

  async alarm() {
    const timer = await this.ctx.storage.get("timer");
    if (!timer) return;
    const { run, token, delay, rounds, due } = timer;
    await report(this.env, run, { type: "alarm", token, rounds, late: Date.now() - due });
    if (rounds === 1) return this.ctx.storage.deleteAll();
    const next = Date.now() + delay;
    this.ctx.storage.put("timer", { ...timer, rounds: rounds - 1, due: next });
    await this.ctx.storage.setAlarm(next);
  }
}
