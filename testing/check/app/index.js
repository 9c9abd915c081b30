// The objects behind the counter and register workloads. Nothing here is idempotent or waits for
// storage, so a call that the platform repeats, or an output that it lets go early, shows in the record.

import { DurableObject } from "cloudflare:workers";

const TICK_MS = 100;
const LEDGER_PAGE = 5_000;

/**
 * @typedef {{ COUNTERS: DurableObjectNamespace<Counter>, REGISTERS: DurableObjectNamespace<Register> }} Bindings
 * @typedef {{ version: number, stamp: number }} State
 * @typedef {object} Write
 * @property {number} key
 * @property {number} register The object's number in the checker's record.
 * @property {number} padding Bytes to store along with it.
 * @property {string | null} report A URL to tell.
 * @property {string | null} neighbour Another register to tell.
 * @property {number} ticks How many more entries an alarm is to add.
 */

/** @extends {DurableObject<Bindings>} */
export class Counter extends DurableObject {
  read() {
    return Number(this.ctx.storage.kv.get("count") ?? 0);
  }

  add() {
    const count = this.read() + 1;
    this.ctx.storage.kv.put("count", count);
    return count;
  }
}

/**
 * An append-only list. Each entry has a random stamp, so two histories never look alike.
 * @extends {DurableObject<Bindings>}
 */
export class Register extends DurableObject {
  #sql = this.ctx.storage.sql;

  /**
   * @param {DurableObjectState} ctx
   * @param {Bindings} env
   */
  constructor(ctx, env) {
    super(ctx, env);
    this.#sql.exec(`
      CREATE TABLE IF NOT EXISTS entries (version INTEGER PRIMARY KEY, key INTEGER, stamp INTEGER, padding BLOB);
      CREATE TABLE IF NOT EXISTS notes (register INTEGER, version INTEGER, stamp INTEGER);
    `);
  }

  /** @returns {State} */
  read() {
    const [last] = this.#sql.exec("SELECT version, stamp FROM entries ORDER BY version DESC LIMIT 1").toArray();
    return { version: Number(last?.version ?? 0), stamp: Number(last?.stamp ?? 0) };
  }

  /** @param {Write} write */
  async write({ key, register, padding, report, neighbour, ticks }) {
    const state = this.#append(key, padding);
    if (ticks > 0) {
      this.ctx.storage.kv.put("ticking", { register, report, ticks });
      if ((await this.ctx.storage.getAlarm()) === null) await this.ctx.storage.setAlarm(Date.now() + TICK_MS);
    }
    // Neither is awaited: a write's time then depends on this object alone.
    if (report) tell(report, { register, alarm: false, ...state }).catch(() => {});
    if (neighbour) this.env.REGISTERS.getByName(neighbour).note(register, state).catch(() => {});
    return state;
  }

  /**
   * @param {number} register
   * @param {State} state
   */
  note(register, { version, stamp }) {
    this.#sql.exec("INSERT INTO notes VALUES (?, ?, ?)", register, version, stamp);
  }

  /** Makes the database large enough to be a file, by which a test can tell where the object is. */
  grow() {
    this.ctx.storage.kv.put("ballast", new Uint8Array(70_000));
  }

  notes() {
    return this.#sql.exec("SELECT * FROM notes").toArray();
  }

  /** @param {number} after */
  ledger(after) {
    const query = "SELECT version, key, stamp FROM entries WHERE version > ? ORDER BY version LIMIT ?";
    return { version: this.read().version, entries: this.#sql.exec(query, after, LEDGER_PAGE).toArray() };
  }

  /** @param {Request} request */
  async fetch(request) {
    if (request.method === "POST") return Response.json(await this.write(await request.json()));
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  /**
   * A message is a read. It holds the time when it was asked.
   * @param {WebSocket} socket
   * @param {string | ArrayBuffer} message
   */
  webSocketMessage(socket, message) {
    socket.send(JSON.stringify({ asked: Number(message), ...this.read() }));
  }

  webSocketClose() {}

  /** Keeps writing with no request, as an owner that has been cut off would. */
  async alarm() {
    const ticking = /** @type {Write} */ (this.ctx.storage.kv.get("ticking"));
    const news = { register: ticking.register, alarm: true, ...this.#append(null, 0) };
    if (ticking.ticks > 1) {
      this.ctx.storage.kv.put("ticking", { ...ticking, ticks: ticking.ticks - 1 });
      if (ticking.report) tell(ticking.report, news).catch(() => {});
      await this.ctx.storage.setAlarm(Date.now() + TICK_MS);
    } else if (ticking.report) {
      await tell(ticking.report, news);
    }
  }

  /**
   * @param {number | null} key
   * @param {number} padding
   */
  #append(key, padding) {
    const stamp = 1 + Math.floor(Math.random() * 2 ** 48);
    this.#sql.exec("INSERT INTO entries VALUES (NULL, ?, ?, randomblob(?))", key, stamp, padding);
    const state = this.read();
    for (const socket of this.ctx.getWebSockets()) {
      if (socket.readyState === WebSocket.OPEN) socket.send(JSON.stringify({ asked: 0, ...state }));
    }
    return state;
  }
}

/**
 * @param {string} url
 * @param {object} news
 */
async function tell(url, news) {
  const headers = { "content-type": "application/json" };
  const response = await fetch(url, { method: "POST", headers, body: JSON.stringify(news) });
  await response.arrayBuffer();
  if (!response.ok) throw new Error(`the witness answered ${response.status}`);
}

/**
 * @param {Request} request
 * @param {Bindings} env
 */
async function route(request, env) {
  const url = new URL(request.url);
  const [, kind, name, action] = url.pathname.split("/");
  if (kind === "health") return new Response("ok");
  if (kind === "counters") {
    const counter = env.COUNTERS.getByName(name);
    return Response.json(await (request.method === "POST" ? counter.add() : counter.read()));
  }
  const register = env.REGISTERS.getByName(name);
  switch (action) {
    case "grow":
      await register.grow();
      return Response.json(register.id.toString());
    case "read":
      return Response.json(await register.read());
    case "write":
      return Response.json(await register.write(await request.json()));
    case "fetch":
      return register.fetch(request);
    case "notes":
      return Response.json(await register.notes());
    case "ledger":
      return Response.json(await register.ledger(Number(url.searchParams.get("after"))));
    default:
      return new Response("not found", { status: 404 });
  }
}

/** @type {ExportedHandler<Bindings>} */
export default {
  fetch: (request, env) =>
    route(request, env).catch(({ message, retryable, overloaded }) => {
      const status = retryable || overloaded ? 503 : 500;
      return new Response(message, { status, headers: overloaded ? { "retry-after": "1" } : {} });
    }),
};
