// A log whose class is deployed, renamed, transferred and deleted, and a function that calls it. `audit/changes.js` uploads this file as it is.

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

  dump() {
    return { tokens: this.sql.exec("SELECT token FROM log ORDER BY n").toArray().map((row) => row.token) };
  }
}

export default {
  async fetch(request, env) {
    const call = await request.json();
    try {
      return Response.json({ ok: true, ...(await env[call.subject].getByName(call.key)[call.action](call)) });
    } catch ({ message, retryable, overloaded }) {
      return Response.json({ error: message, retryable, overloaded });
    }
  },
};
