// A D1 database: a Durable Object whose SQLite database is the tenant's.
//
// It runs in a sandboxed process of its own, under workerd's limits on SQL, so a statement can
// harm nothing but its own database's other queries. Only the node can reach it.

import { dump } from "./dump.js";
import { split } from "./statements.js";

/** @typedef {{ sql: string, params?: unknown[] | null }} Query */

const BOOKMARK = "x-cf-d1-session-commit-token";
const LONGEST_ANSWER = 32 << 20;
const TOO_LONG = "The result is larger than 32 MiB. Fetch it in pages.";
/** workerd refuses a statement long before this. It bounds what an import holds while it looks for one's end. */
const LONGEST_STATEMENT = 1 << 20;
/** An import is one transaction already, so those of a file made by `sqlite3 .dump` are left out. */
const TRANSACTION = /^(begin|commit|end)(\s+(deferred|immediate|exclusive))?(\s+transaction)?\s*$/i;

/** Decodes a file piece by piece. A call with no bytes ends it. */
function utf8Decoder() {
  const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: false });
  return (/** @type {Uint8Array | undefined} */ bytes = undefined) => {
    try {
      return decoder.decode(bytes, { stream: bytes !== undefined });
    } catch {
      throw new Error("The file is not UTF-8. Save it in that encoding.");
    }
  };
}

export class Database {
  #storage;
  #sql;
  #calls = 0;
  /** @type {Promise<unknown> | null} Set while an export needs the database to stay as it is. */
  #exporting = null;

  /** @param {DurableObjectState} ctx */
  constructor(ctx) {
    this.#storage = ctx.storage;
    this.#sql = ctx.storage.sql;
  }

  /** @param {Request} request */
  async fetch(request) {
    const { pathname, searchParams } = new URL(request.url);
    try {
      const body = pathname === "/import" ? null : await request.json();
      while (this.#exporting) await this.#exporting;
      if (pathname === "/import") return Response.json(await this.#import(request));
      if (pathname === "/export") return this.#export(/** @type {import("./dump.js").Options} */ (body));
      const queries = /** @type {Query[]} */ ([body].flat());
      const answer = this.#storage.transactionSync(() => {
        const results = this.#run(queries, pathname === "/script", searchParams.get("resultsFormat"));
        const json = new TextEncoder().encode(JSON.stringify(results));
        if (json.length > LONGEST_ANSWER) throw new Error(TOO_LONG);
        return json;
      });
      return new Response(answer, { headers: { [BOOKMARK]: this.#bookmark() } });
    } catch (error) {
      return Response.json({ success: false, error: error instanceof Error ? error.message : `${error}` }, { status: 400 });
    }
  }

  /** There is one copy, which satisfies every session. So a bookmark need only sort after earlier ones. */
  #bookmark() {
    return [Date.now(), ++this.#calls].map((part) => part.toString(16).padStart(12, "0")).join("-");
  }

  /**
   * @param {Query[]} queries
   * @param {boolean} apart Whether each statement within a query gets a result of its own, as Wrangler's do.
   * @param {string | null} format
   */
  #run(queries, apart, format) {
    const work = queries.flatMap(({ sql, params }) => {
      const { statements } = split(sql, true, apart);
      const texts = apart || statements.length === 0 ? statements : [statements.join(";")];
      return texts.map((text, index) => ({ text, params: index === texts.length - 1 ? (params ?? []) : [] }));
    });
    if (work.length === 0) throw new Error("No SQL statements detected.");
    // Counting as rows come stops most runaway results long before they fill the heap.
    let leastBytes = 0;
    /** @param {SqlStorageValue} value */
    const plain = (value) => {
      const result = value instanceof ArrayBuffer ? Array.from(new Uint8Array(value)) : value;
      leastBytes += 2 + (Array.isArray(result) ? 2 * result.length - 1 : typeof result === "string" ? result.length : 0);
      if (leastBytes > LONGEST_ANSWER) throw new Error(TOO_LONG);
      return result;
    };
    return work.map(({ text, params }) => {
      const before = this.#counters();
      const cursor = this.#sql.exec(text, ...params.map((value) => (Array.isArray(value) ? new Uint8Array(value).buffer : value)));
      const rows = Array.from(cursor.raw(), (row) => row.map(plain));
      const columns = cursor.columnNames;
      const results =
        format === "ROWS_AND_COLUMNS"
          ? { columns, rows }
          : rows.map((row) => Object.fromEntries(row.map((value, index) => [columns[index], value])));
      return { success: true, results, meta: this.#meta(before, cursor) };
    });
  }

  #counters() {
    const counters = this.#sql.exec("SELECT total_changes() AS changes, last_insert_rowid() AS lastRow").one();
    return { changes: Number(counters.changes), lastRow: counters.lastRow, size: this.#sql.databaseSize, at: Date.now() };
  }

  /**
   * @param {{ changes: number, lastRow: unknown, size: number, at: number }} before
   * @param {{ rowsRead: number, rowsWritten: number }} work
   */
  #meta(before, work) {
    const after = this.#counters();
    return {
      served_by: "leasehold",
      served_by_primary: true,
      total_attempts: 1,
      duration: after.at - before.at,
      timings: { sql_duration_ms: after.at - before.at },
      changes: after.changes - before.changes,
      last_row_id: after.lastRow,
      changed_db: after.changes !== before.changes || after.lastRow !== before.lastRow || after.size !== before.size,
      size_after: after.size,
      rows_read: work.rowsRead,
      rows_written: work.rowsWritten,
    };
  }

  /**
   * Runs a stream of SQL as one transaction, during which workerd holds other requests back.
   * @param {Request} request
   */
  async #import(request) {
    const before = this.#counters();
    const work = { statements: 0, rowsRead: 0, rowsWritten: 0 };
    /** @type {(text: string, isLast: boolean) => string} */
    const run = (text, isLast) => {
      const { statements, rest } = split(text, isLast, true);
      for (const statement of statements.filter((it) => !TRANSACTION.test(it))) {
        const cursor = this.#sql.exec(statement);
        for (const _ of cursor.raw());
        work.statements++;
        work.rowsRead += cursor.rowsRead;
        work.rowsWritten += cursor.rowsWritten;
      }
      if (rest.length > LONGEST_STATEMENT) throw new Error("statement too long: SQLITE_TOOBIG");
      return rest;
    };
    await this.#storage.transaction(async () => {
      this.#sql.exec("PRAGMA defer_foreign_keys = TRUE");
      const decode = utf8Decoder();
      let rest = "";
      for await (const bytes of request.body ?? []) rest = run(rest + decode(bytes), false);
      run(rest + decode(), true);
    });
    return { num_queries: work.statements, final_bookmark: this.#bookmark(), meta: this.#meta(before, work) };
  }

  /** @param {import("./dump.js").Options} options */
  #export(options) {
    const lines = dump(this.#sql, options);
    const { readable, writable } = new IdentityTransformStream();
    const writer = writable.getWriter();
    // Taking the first line now makes a refusal an answer rather than a broken stream.
    let text = `${lines.next().value}\n`;
    const write = async () => {
      const encoder = new TextEncoder();
      for (const line of lines) {
        text += `${line}\n`;
        if (text.length < 1 << 16) continue;
        await writer.write(encoder.encode(text));
        text = "";
      }
      await writer.write(encoder.encode(text));
      await writer.close();
    };
    this.#exporting = write()
      .catch((error) => writer.abort(error))
      .catch(() => {})
      .finally(() => (this.#exporting = null));
    return new Response(readable);
  }
}
