// A log whose class is deployed, renamed, transferred and deleted, and a function that calls it. `testing/audit/changes.js` uploads this file as it is.

import { DurableObject } from "cloudflare:workers";

export class Log extends DurableObject {
  sql = this.ctx.storage.sql;
  created = this.sql.exec("CREATE TABLE IF NOT EXISTS log (n INTEGER PRIMARY KEY, token TEXT)");

  append({ token }) {
    this.sql.exec("INSERT INTO log (token) VALUES (?)", token);
    return this.read();
  }

  read() {
    const [head = { n: 0, last: null }] = this.sql.exec("SELECT n, token AS last FROM log ORDER BY n DESC LIMIT 1").toArray();
    return { ...head, version: this.env.VERSION };
  }

  async arm(call) {
    this.ctx.storage.kv.put("timer", { ...call, due: Date.now() + call.delay });
    await this.ctx.storage.setAlarm(Date.now() + call.delay);
  }

  async alarm() {
    const { witness, host, token, rounds, due } = this.ctx.storage.kv.get("timer");
    await (await fetch(witness, { method: "POST", body: JSON.stringify({ type: "alarm", host, token, rounds, late: Date.now() - due }) })).text();
  }

  dump() {
    return { tokens: this.sql.exec("SELECT token FROM log ORDER BY n").toArray().map((row) => row.token) };
  }
}

export default {
  async fetch(request, env) {
    const call = await request.json();
    try {
      return Response.json({ ok: true, ...(await env[call.subject].getByName(call.key ?? call.token)[call.action](call)) });
    } catch ({ message, retryable, overloaded }) {
      return Response.json({ error: message, retryable, overloaded });
    }
  },
};
