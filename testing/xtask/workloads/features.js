// What `cargo xtask bench features` runs. A path is /OBJECT/METHOD/NUMBER/NUMBER.

import { DurableObject } from "cloudflare:workers";

export class Thing extends DurableObject {
  sql = this.ctx.storage.sql;
  kv = this.ctx.storage.kv;

  async fetch(request) {
    const [, , method, ...numbers] = new URL(request.url).pathname.split("/");
    const answer = await this[method](request, ...numbers.map(Number));
    return answer instanceof Response ? answer : Response.json(answer ?? null);
  }

  join() {
    const [client, server] = Object.values(new WebSocketPair());
    this.ctx.acceptWebSocket(server);
    return new Response(null, { status: 101, webSocket: client });
  }

  /** Saves a message, and sends it to everyone. */
  webSocketMessage(_, message) {
    this.kv.put("last", message);
    for (const socket of this.ctx.getWebSockets()) socket.send(message);
  }

  webSocketClose() {}

  async arm(_, at) {
    this.kv.put("rang", []);
    await this.ctx.storage.setAlarm(at);
  }

  alarm() {
    this.kv.put("rang", [...this.kv.get("rang"), Date.now()]);
  }

  rang() {
    return this.kv.get("rang");
  }

  async put(request, id) {
    const body = await request.arrayBuffer();
    this.sql.exec("CREATE TABLE IF NOT EXISTS rows (id INTEGER PRIMARY KEY, body BLOB)");
    this.sql.exec("INSERT INTO rows VALUES (?, ?)", id, body);
  }

  get(_, id) {
    return new Response(this.sql.exec("SELECT body FROM rows WHERE id = ?", id).one().body);
  }

  mirror(request) {
    return new Response(request.body);
  }
}

export default {
  fetch(request, env) {
    const [, object] = new URL(request.url).pathname.split("/");
    if (object === "health") return new Response("ok");
    if (object === "mirror") return new Response(request.body);
    return env.THINGS.getByName(object).fetch(request);
  },
};
