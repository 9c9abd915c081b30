// Rows whose every byte follows from their id and their stamp, so that the object can check them.
import { DurableObject } from "cloudflare:workers";

const ROW_WORDS = 10_000;

function content(id, stamp) {
  const words = new Int32Array(ROW_WORDS);
  let state = id * 7919 + stamp * 104_729 + 1;
  for (let at = 0; at < ROW_WORDS; at++) {
    state ^= state << 13;
    state ^= state >>> 17;
    words[at] = state ^= state << 5;
  }
  return words;
}

export class Rows extends DurableObject {
  sql(query, ...values) {
    const { sql } = this.ctx.storage;
    sql.exec("CREATE TABLE IF NOT EXISTS rows (id INTEGER PRIMARY KEY, stamp INTEGER, body BLOB)");
    return sql.exec(query, ...values);
  }

  write(first, end, stamp) {
    for (let id = first; id < end; id++) {
      this.sql("REPLACE INTO rows VALUES (?, ?, ?)", id, stamp, content(id, stamp).buffer);
    }
  }

  /** Each row's stamp, or -1 for one with a wrong byte. */
  read(first, end) {
    const rows = this.sql("SELECT * FROM rows WHERE id >= ? AND id < ? ORDER BY id", first, end);
    return Array.from(rows, ({ id, stamp, body }) => {
      const [found, expected] = [new Int32Array(body), content(id, stamp)];
      return found.length === ROW_WORDS && expected.every((word, at) => word === found[at]) ? stamp : -1;
    });
  }

  clear() {
    return this.ctx.storage.deleteAll();
  }

  clone() {
    this.ctx.facets.clone("original", "copy");
  }

  run(target, method, numbers) {
    const rows = target === "root" ? this : this.ctx.facets.get(target, () => ({ class: this.ctx.exports.Facet }));
    return rows[method](...numbers);
  }
}

export class Facet extends Rows {}

export default {
  async fetch(request, { ROWS }) {
    const [, target, method, ...numbers] = new URL(request.url).pathname.split("/");
    return Response.json((await ROWS.getByName("large").run(target, method, numbers.map(Number))) ?? null);
  },
};
