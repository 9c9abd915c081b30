// A D1 database: a Durable Object whose SQLite database is the tenant's.
//
// It runs in a sandboxed process of its own, under workerd's limits on SQL, so a statement can
// harm nothing but its own database's other queries. Only the node can reach it.

import { dump } from "./dump.js";
import { SqlFile, atLine } from "./files.js";
import { KeysCheckedLast, UnenforcedKeys, checkDeferredKeys, hasDeferredKeys, switched, totalChanges } from "./keys.js";
import { beginRewrite, removeRollbacks, rollbacksLeft, withAbort } from "./rollbacks.js";
import { rowsOf, split, withParameters, withoutRollback, withoutUnistr } from "./statements.js";
import { Switches } from "./switches.js";

/** @typedef {{ sql: string, params?: unknown[] | null }} Query */
/** @typedef {{ path: string, query: string }} Read */
/** @typedef {UnenforcedKeys | KeysCheckedLast} Keys */

const BOOKMARK = "x-cf-d1-session-commit-token";
const LONGEST_ANSWER = 32 << 20;
/** ../owner.rs looks for these words. */
const NOT_KNOWN = "The outcome is not known.";
const TOO_LONG = "The result is larger than 32 MiB. Fetch it in pages.";
/** How SQLite refuses a row whose foreign key names a table that is yet to be made. */
const NO_PARENT_TABLE = /^no such table: main\./;
/** A dump clears that table even if the last table with AUTOINCREMENT has been dropped. */
const NO_SEQUENCES = /^no such table: sqlite_sequence/;
/** It trusts no tokenizer: with no semicolon it is one statement, and a `WITH` can write only by one of these words. */
const ONLY_SELECTS = /^(select\b|with\b(?!.*\b(into|update|delete)\b))[^;]*$/is;
const READ_ONLY = "This token is read-only, so it can run only SELECT statements with no semicolon inside.";
const SLOW_IMPORT_MS = 10_000;
/** A `SELECT` that has read no more rows than this, and taken no longer, may follow another in its turn. */
const [QUICK_ROWS, QUICK_MS] = [1000, 5];
/** With other parameters it may be slow. So it must have no subquery, join or table function, and can then do no worse than read one table. */
const ON_ONE_TABLE = /^select\b(?!.*\bselect\b)(?!.*\bfrom\b(?!\s*[\w"`.]+(\s+(as\s+)?[\w"`]+)?\s*($|\b(where|group|order|limit)\b)))/is;
const [MOST_QUICK_READS, LONGEST_QUICK_READ] = [1000, 4096];
/** Reads are added to a turn until it has taken this long, or while their answers fit in this many characters. */
const [TURN_MS, TURN_CHARACTERS] = [10, 1 << 20];

/** @type {{ name: string | null, error: unknown } | undefined} The last transaction that failed. It outlives a reset of the object. */
let failure;

/**
 * @param {Query[]} queries
 * @param {boolean} apart Whether each statement within a query gets a result of its own, as Wrangler's do.
 */
function statementsOf(queries, apart) {
  const work = queries.flatMap(({ sql, params }) => {
    const { statements } = split(sql, true, apart);
    // Given several at once, workerd leaves all but the last unfinished, and so holding their locks.
    const groups = apart || statements.length === 0 ? statements.map((text) => [text]) : [statements];
    return groups.map((texts, index) => ({ texts, params: index === groups.length - 1 ? (params ?? []) : [] }));
  });
  if (work.length === 0) throw new Error("No SQL statements detected.");
  return work;
}

/** @param {string} answer */
function encoded(answer) {
  const bytes = new TextEncoder().encode(answer);
  if (bytes.length > LONGEST_ANSWER) throw new Error(TOO_LONG);
  return bytes;
}

export class Database {
  #ctx;
  #storage;
  #sql;
  #calls = 0;
  /** Whether a foreign key may be checked only at the commit. */
  #mayDefer;
  /** Whether the transaction has run anything but queries. */
  #hasWritten = false;
  #switches;
  /** Whether a table may still have 0.2.1's `ON CONFLICT ROLLBACK`. No statement can make another. */
  #mayRollBack;
  /** @type {ReturnType<typeof rollbacksLeft>} It is read anew in each transaction, and after a change of the schema. */
  #rollbacks;
  /** @type {Promise<unknown> | null} Set while an import, an export or a script needs the database to itself. */
  #reserved = null;
  /** @type {Set<string>} The text of each `SELECT` that was quick when it last ran. */
  #quickReads = new Set();

  /** @param {DurableObjectState} ctx */
  constructor(ctx) {
    this.#ctx = ctx;
    this.#storage = ctx.storage;
    this.#sql = ctx.storage.sql;
    this.#switches = new Switches(this.#sql);
    this.#mayDefer = hasDeferredKeys(this.#sql);
    new SqlFile(ctx.storage).discard();
    this.#mayRollBack = rollbacksLeft(this.#sql) !== undefined;
    const old = beginRewrite(ctx.storage);
    // If this fails it is undone, and the database serves as it was.
    if (old.length > 0) this.#reserve(this.#withKeysOff(() => ctx.storage.transactionSync(() => removeRollbacks(ctx.storage, old))));
  }

  /** @param {Request} request */
  async fetch(request) {
    const { pathname, searchParams } = new URL(request.url);
    try {
      const body = pathname === "/import" ? null : await request.json();
      while (this.#reserved) await this.#reserved;
      const name = searchParams.get("name");
      if (pathname === "/import") return Response.json(await this.#reserve(this.#import(request, name)));
      if (pathname === "/outcome") return this.#outcome(name);
      if (pathname === "/export") return this.#export(/** @type {import("./dump.js").Options} */ (body));
      if (pathname === "/reads") return this.#respond(this.#transaction(name, null, () => encoded(this.#readTogether(/** @type {Read[]} */ (body)))));
      const isScript = pathname === "/script" || pathname === "/selects";
      const work = statementsOf(/** @type {Query[]} */ ([body].flat()), isScript);
      if (pathname === "/selects" && !work.every(({ texts }) => ONLY_SELECTS.test(texts[0]))) throw new Error(READ_ONLY);
      const answer = (/** @type {Keys | null} */ keys) =>
        this.#transaction(name, keys, () => encoded(JSON.stringify(this.#run(work, keys, searchParams.get("resultsFormat")))));
      if (pathname === "/selects") return this.#respond(this.#undone(() => answer(null)));
      const turnsKeysOff = isScript && work.some(({ texts }) => switched(texts[0]) === false);
      return this.#respond(turnsKeysOff ? await this.#reserve(this.#withKeysOff(answer)) : answer(null));
    } catch (error) {
      return Response.json({ success: false, error: error instanceof Error ? error.message : `${error}` }, { status: 400 });
    }
  }

  /** @param {Uint8Array} json */
  #respond(json) {
    return new Response(json, { headers: { [BOOKMARK]: this.#bookmark() } });
  }

  /**
   * Gives a line for the first read, and for as many that follow as are quick and succeed. ../waiting.rs is the other end.
   * @param {Read[]} reads
   */
  #readTogether(reads) {
    const began = Date.now();
    let lines = "";
    for (const { path, query } of reads) {
      try {
        const work = statementsOf([JSON.parse(query)], false);
        if (lines && !this.#quickReads.has(work[0].texts[0])) break;
        const line = JSON.stringify(this.#run(work, null, path.split("?resultsFormat=")[1]));
        if (lines && lines.length + line.length > TURN_CHARACTERS) break;
        lines += lines ? `\n${line}` : line;
      } catch (error) {
        if (lines) break;
        throw error;
      }
      if (Date.now() - began >= TURN_MS || lines.length > TURN_CHARACTERS / 2) break;
    }
    return lines;
  }

  /**
   * Holds other requests back until some work has ended.
   * @template T
   * @param {Promise<T>} work
   */
  #reserve(work) {
    this.#reserved = work.catch(() => {}).finally(() => (this.#reserved = null));
    return work;
  }

  /**
   * @template T
   * @param {string | null} name What `#outcome` knows it by.
   * @param {Keys | null} keys
   * @param {() => T} work
   */
  #transaction(name, keys, work) {
    try {
      return this.#storage.transactionSync(() => {
        // An import may be tried again.
        if (failure?.name === name) failure = undefined;
        this.#hasWritten = false;
        this.#rollbacks = this.#mayRollBack ? rollbacksLeft(this.#sql) : undefined;
        this.#mayRollBack = this.#rollbacks !== undefined;
        const changesBefore = totalChanges(this.#sql);
        try {
          const result = work();
          keys?.endPart();
          if (this.#mayDefer && this.#hasWritten) checkDeferredKeys(this.#storage, changesBefore);
          return result;
        } catch (error) {
          failure = { name, error };
          throw error;
        }
      });
    } finally {
      this.#switches.turnOff();
      if (this.#mayDefer) {
        // The next request may share workerd's transaction, to whose end this would last.
        this.#sql.exec("PRAGMA defer_foreign_keys = OFF");
        this.#mayDefer = hasDeferredKeys(this.#sql);
      }
    }
  }

  /**
   * Even a `SELECT` can write, as one from `pragma_optimize` does.
   * @param {() => Uint8Array} work
   */
  #undone(work) {
    try {
      return this.#storage.transactionSync(() => {
        throw work();
      });
    } catch (thrown) {
      if (thrown instanceof Uint8Array) return thrown;
      throw thrown;
    }
  }

  /**
   * The database must be reserved.
   * @template T
   * @param {(keys: Keys) => T | Promise<T>} transaction
   */
  async #withKeysOff(transaction) {
    await this.#enforceKeys(false);
    try {
      return await transaction(new UnenforcedKeys(this.#sql));
    } finally {
      await this.#enforceKeys(true);
    }
  }

  /** @param {boolean} isOn */
  async #enforceKeys(isOn) {
    // SQLite ignores the switch until workerd has committed what came before, which it does before any timer.
    await scheduler.wait(1);
    this.#sql.exec(`PRAGMA foreign_keys = ${Number(isOn)}`);
    if (this.#sql.exec("PRAGMA foreign_keys").one().foreign_keys !== Number(isOn)) this.#ctx.abort("foreign keys could not be switched");
  }

  /**
   * Runs one of the tenant's statements to its end.
   * @param {string} text
   * @param {unknown[]} params
   * @param {(row: SqlStorageValue[]) => void} take
   */
  #execute(text, params, take) {
    this.#mayDefer ||= /\b(deferred|defer_foreign_keys)\b/i.test(text);
    text = this.#switches.before(text);
    const cursor = this.#sql.exec(withoutRollback(this.#rollbacks ? withAbort(text, this.#rollbacks) : text), ...params);
    for (const row of rowsOf(cursor)) take(row);
    if (this.#rollbacks && /^(create|alter|drop)\b/i.test(text)) this.#rollbacks = rollbacksLeft(this.#sql);
    this.#hasWritten ||= !/^select\b[^;]*$/i.test(text);
    return cursor;
  }

  /** There is one copy, which satisfies every session. So a bookmark need only sort after earlier ones. */
  #bookmark() {
    return [Date.now(), ++this.#calls].map((part) => part.toString(16).padStart(12, "0")).join("-");
  }

  /**
   * @param {{ texts: string[], params: unknown[] }[]} work Each gives the result of its last statement.
   * @param {Keys | null} keys
   * @param {string | null} format
   */
  #run(work, keys, format) {
    // Counting as rows come stops most runaway results long before they fill the heap.
    let leastBytes = 0;
    /** @param {SqlStorageValue} value */
    const plain = (value) => {
      const result = value instanceof ArrayBuffer ? Array.from(new Uint8Array(value)) : value;
      leastBytes += 2 + (Array.isArray(result) ? 2 * result.length - 1 : typeof result === "string" ? result.length : 0);
      if (leastBytes > LONGEST_ANSWER) throw new Error(TOO_LONG);
      return result;
    };
    return work.map(({ texts, params }) => {
      keys?.before(texts[0]);
      const before = this.#counters();
      for (const text of texts.slice(0, -1)) this.#execute(text, [], () => {});
      const values = params.map((value) => (Array.isArray(value) ? new Uint8Array(value).buffer : value));
      /** @type {unknown[][]} */
      const rows = [];
      const cursor = this.#execute(texts[texts.length - 1], values, (row) => rows.push(row.map(plain)));
      const columns = cursor.columnNames;
      const results =
        format === "ROWS_AND_COLUMNS"
          ? { columns, rows }
          : rows.map((row) => Object.fromEntries(row.map((value, index) => [columns[index], value])));
      const meta = this.#meta(before, cursor);
      this.#noteSpeed(texts[0], meta.rows_read <= QUICK_ROWS && meta.duration <= QUICK_MS);
      return { success: true, results, meta };
    });
  }

  /**
   * @param {string} text
   * @param {boolean} wasQuick
   */
  #noteSpeed(text, wasQuick) {
    if (this.#quickReads.size >= MOST_QUICK_READS) this.#quickReads.clear();
    if (wasQuick && !this.#hasWritten && text.length <= LONGEST_QUICK_READ && ON_ONE_TABLE.test(text)) this.#quickReads.add(text);
    else this.#quickReads.delete(text);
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
   * Runs a file as one transaction.
   *
   * workerd resets an object whose transaction has taken 30 s, but only once its event loop turns, and
   * one that never waits has committed by then. So a slow import leaves its outcome for `#outcome`.
   * @param {Request} request
   * @param {string | null} name
   */
  async #import(request, name) {
    const file = new SqlFile(this.#storage);
    const { size, at } = this.#counters();
    const run = (/** @type {Keys | null} */ keys) => {
      const before = { ...this.#counters(), size, at };
      const work = { statements: 0, rowsRead: 0, rowsWritten: 0 };
      for (const { line, statement } of file.statements()) {
        work.statements++;
        try {
          keys?.before(statement);
          const [text, ...params] = withParameters(withoutUnistr(statement));
          const cursor = this.#execute(text, params, () => {});
          work.rowsRead += cursor.rowsRead;
          work.rowsWritten += cursor.rowsWritten;
        } catch (error) {
          const hasNothingToClear = /^delete from sqlite_sequence$/i.test(statement) && NO_SEQUENCES.test(/** @type {Error} */ (error).message);
          if (!hasNothingToClear) throw atLine(line, statement, error);
        }
      }
      before.changes += file.storedPieces;
      const result = { num_queries: work.statements, final_bookmark: this.#bookmark(), meta: this.#meta(before, work) };
      if (result.meta.duration > SLOW_IMPORT_MS) this.#storage.kv.put("imported", { name, result });
      return result;
    };
    const commit = (/** @type {Keys | null} */ keys) =>
      this.#storage.transaction(async () => this.#transaction(name, keys, () => run(keys)));
    try {
      await file.receive(request.body);
      if (file.turnsKeysOff) return await this.#withKeysOff(commit);
      return await commit(null).catch((error) => {
        // Cloudflare's exports fill each table before they make the next. The keys are then checked at the end.
        if (!NO_PARENT_TABLE.test(error?.message)) throw error;
        const again = this.#withKeysOff(() => commit(new KeysCheckedLast(this.#sql)));
        return again.catch((second) => Promise.reject(new Error(`${error.message}. With that table's keys checked last: ${second?.message}`)));
      });
    } finally {
      file.discard();
    }
  }

  /**
   * The answer that was lost in a reset, if it is known. A long turn causes one, and so does a conflict that rolls back.
   * @param {string | null} name
   */
  #outcome(name) {
    const saved = /** @type {{ name: string, result: object } | undefined} */ (this.#storage.kv.get("imported"));
    if (saved?.name === name) return Response.json(saved.result);
    if (failure?.name === name) throw failure.error;
    throw new Error(NOT_KNOWN);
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
    this.#reserve(write().catch((error) => writer.abort(error)));
    return new Response(readable);
  }
}
