// D1's own code, as a tenant's object whose database is as 0.2.1 left it.

import { Database } from "./d1.js";

const OLD = `
  CREATE TABLE seats (id INTEGER PRIMARY KEY AUTOINCREMENT, name TEXT UNIQUE ON CONFLICT ROLLBACK, loud AS (upper(name)));
  CREATE TABLE holds (seat REFERENCES seats ON DELETE CASCADE, buyer NOT NULL ON CONFLICT ROLLBACK);
  CREATE TABLE codes (code PRIMARY KEY ON CONFLICT ROLLBACK) WITHOUT ROWID;
  CREATE INDEX by_buyer ON holds (buyer);
  CREATE VIEW names AS SELECT loud FROM seats;
  CREATE TRIGGER no_bots BEFORE INSERT ON holds WHEN new.buyer = 'bot' BEGIN SELECT RAISE(ROLLBACK, 'no bots'); END;
  INSERT INTO seats (name) VALUES ('a'), ('b'), ('c');
  DELETE FROM seats WHERE id = 3;
  INSERT INTO holds (rowid, seat, buyer) VALUES (7, 1, 'ann'), (9, 2, 'bob');
  INSERT INTO codes VALUES ('x')`;

export class Old extends Database {
  constructor(ctx, env) {
    if (ctx.storage.sql.exec("SELECT 1 FROM sqlite_schema WHERE name = 'seats'").toArray().length === 0) {
      ctx.storage.sql.exec(`${OLD}; ${env.MORE_SQL ?? "SELECT 1"}`);
      if (env.SAVED_KEY) ctx.storage.kv.put(env.SAVED_KEY, true);
    }
    super(ctx);
  }
}

export default {
  async fetch(request, env) {
    const body = JSON.stringify({ sql: await request.text() });
    const name = crypto.randomUUID();
    const ask = (path) => env.OLD.getByName("db").fetch(`http://d1/${path}?name=${name}`, { method: "POST", body });
    // As the database's owner does after a reset. On any other path, a reset fails the request.
    const afterReset = request.url.endsWith("/may-reset") ? () => ask("outcome") : undefined;
    const answer = await (await ask("query").catch(afterReset)).json();
    return Response.json(answer.error ?? answer[0].results.map(Object.values));
  },
};
