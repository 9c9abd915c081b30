// Foreign keys, where workerd's transactions get in the way of SQLite's own rules.

import { folded, isUpsert, quoted, tokensOf } from "./statements.js";
import { Consequences } from "./writes.js";

const SWITCH = /^pragma (?:\S+ \. )?["'`[]?foreign_keys["'`\]]? [=(] ["'`[]?(\w+)/i;
/** Whether setting the columns in `target` may change what a foreign key refers to. A generated column may follow any. */
const SETS_KEY = `EXISTS (
  SELECT 1 FROM pragma_table_xinfo(key."table") AS part, target
  WHERE coalesce(part.name = key."to" COLLATE NOCASE, part.pk > 0)
    AND (target.value = lower(part.name) OR part.hidden > 0 OR part.pk > 0 AND target.value IN ('rowid', '_rowid_', 'oid')))`;
/** For a removal and for an update, what must hold of a foreign key for it to take an action, or else to be checked. */
const ACTS = { remove: "key.on_delete != 'NO ACTION'", renumber: `key.on_update != 'NO ACTION' AND ${SETS_KEY}` };
const CHECKS = { remove: "true", renumber: SETS_KEY };
/** Each check in the middle of a part may read the whole database. A file is refused once they have read this much. */
const CHECKED_BYTES = 512 << 20;
const UNDO = Symbol("undo");
const MIXED =
  "The file runs as one transaction, so foreign keys can't be off for only a part of it. " +
  "Run what is between PRAGMA foreign_keys=OFF and PRAGMA foreign_keys=ON as a file of its own.";

/**
 * What a statement sets `foreign_keys` to, if it does.
 * @param {string} statement
 */
export function switched(statement) {
  const value = /^pragma\b/i.test(statement) ? SWITCH.exec(tokensOf(statement).map(({ text }) => text).join(" "))?.[1] : undefined;
  return value === undefined ? undefined : /^(on|yes|true|0*[1-9]\d*)$/i.test(value);
}

/** @param {SqlStorage} sql */
export const totalChanges = (sql) => Number(sql.exec("SELECT total_changes() AS count").one().count);

/** @param {SqlStorage} sql */
export const hasDeferredKeys = (sql) => sql.exec("SELECT 1 FROM sqlite_schema WHERE sql LIKE '%initially%deferred%' LIMIT 1").toArray().length > 0;

/**
 * Throws if the commit would fail on a deferred key. workerd commits later, together with other
 * requests, and resets the object if it can't.
 *
 * `foreign_key_check` would read the whole database. But SQLite counts the violations as they come,
 * and shows the count in one place: dropping a child table deletes its rows first only if there are any.
 * @param {DurableObjectStorage} storage
 * @param {number} changesBefore `total_changes()` when the transaction began.
 */
export function checkDeferredKeys(storage, changesBefore) {
  const count = Number(storage.sql.exec("SELECT changes() AS count").one().count);
  // Each statement that may write a row sets this count and adds it to the total. So none has run, and the count is an earlier request's.
  if (count > totalChanges(storage.sql) - changesBefore) return;
  let isViolated = false;
  try {
    storage.transactionSync(() => {
      storage.sql.exec(`CREATE TABLE "leasehold parent" (id PRIMARY KEY) WITHOUT ROWID;
        CREATE TABLE "leasehold child" (id PRIMARY KEY, parent REFERENCES "leasehold parent" DEFERRABLE INITIALLY DEFERRED) WITHOUT ROWID;
        INSERT INTO "leasehold child" VALUES (1, NULL)`);
      const before = totalChanges(storage.sql);
      storage.sql.exec(`DROP TABLE "leasehold child"`);
      isViolated = totalChanges(storage.sql) > before;
      // The next request may ask for `changes()`, which no rollback sets back. Replacing one row so many times takes no room.
      const repeats = "WITH n(_) AS (SELECT 1 UNION ALL SELECT 1 FROM n LIMIT ?)";
      storage.sql.exec(`${repeats} REPLACE INTO "leasehold parent" SELECT 1 FROM n`, count);
      throw UNDO;
    });
  } catch (error) {
    if (error !== UNDO) throw error;
  }
  if (isViolated) throw new Error("FOREIGN KEY constraint failed: SQLITE_CONSTRAINT (extended: SQLITE_CONSTRAINT_FOREIGNKEY)");
}

/**
 * SQLite can't switch foreign keys within a transaction, so a file that turns them off anywhere runs
 * with them off throughout. This refuses it if that matters to a part for which they should be on.
 */
export class UnenforcedKeys {
  #sql;
  #areWanted = true;
  /** @type {Map<string, number> | null} The rows that had no parent before this part first wrote. */
  #orphans = null;
  /** @type {Consequences | undefined} */
  #consequences;
  /** @type {Map<string, Record<string, SqlStorageValue>[]>} The schema's answers to `#childOf`, which a long file asks for each row. */
  #children = new Map();
  #hasNewSchema = false;
  /** @type {Set<string>} Parents that may have lost a key since the last check. A new row with that key would adopt its children. */
  #bereft = new Set();
  #checkedBytes = 0;

  /** @param {SqlStorage} sql */
  constructor(sql) {
    this.#sql = sql;
  }

  /** @param {string} statement One that is about to run. */
  before(statement) {
    const wanted = switched(statement);
    if (wanted === false) this.endPart();
    this.#areWanted = wanted ?? this.#areWanted;
    if (this.#hasNewSchema) [this.#consequences, this.#children] = [undefined, new Map()];
    this.#hasNewSchema = /^(create|alter|drop)\b/i.test(statement);
    if (this.#hasNewSchema || /^pragma\b/i.test(statement)) this.#checkBereft();
    if (!this.#areWanted || !/^(insert|replace|update|delete|with|drop)\b/i.test(statement)) return;
    this.#orphans ??= orphansOf(this.#sql);
    const consequences = (this.#consequences ??= new Consequences(this.#sql));
    if (this.#bereft.size === 0 && consequences.areNone && /^insert\s+into\b/i.test(statement) && !isUpsert(statement)) return;
    const writes = consequences.writesOf(statement);
    if (writes.some(({ event, table }) => event !== "delete" && this.#bereft.has(table))) this.#checkBereft();
    for (const { event, table, columns } of writes) {
      if (event === "insert") continue;
      const verb = event === "update" ? "renumber" : "remove";
      const child = this.#childOf(table, ACTS[verb], columns, writes);
      if (child !== undefined) throw new Error(`"${statement.slice(0, 60)}" may ${verb} rows that ${child} refers to, while foreign keys are on. ${MIXED}`);
      if (this.#childOf(table, CHECKS[verb], columns, writes) !== undefined && !this.defersAll()) this.#bereft.add(table);
    }
  }

  defersAll() {
    return this.#sql.exec("PRAGMA defer_foreign_keys").one().defer_foreign_keys === 1;
  }

  /** SQLite would have checked at the end of the statement that took the key, unless the child defers that. */
  #checkBereft() {
    if (this.#bereft.size === 0) return;
    if (this.#checkedBytes > CHECKED_BYTES) throw new Error(`Too many statements may replace rows that others refer to. ${MIXED}`);
    this.#checkedBytes += this.#sql.databaseSize;
    this.#checkOrphans((child, parent, id) => this.#bereft.has(folded(parent)) && !isDeferred(this.#sql, child, id));
    this.#bereft.clear();
  }

  /** @param {KeyFilter} isDue */
  #checkOrphans(isDue) {
    for (const [key, count] of orphansOf(this.#sql, isDue)) {
      if (count > (this.#orphans?.get(key) ?? 0)) throw new Error(`FOREIGN KEY constraint failed. ${MIXED}`);
    }
  }

  /**
   * A table whose foreign key meets the condition. It has rows, or may be given some.
   * @param {string} parent
   * @param {string} condition
   * @param {string[]} columns
   * @param {import("./writes.js").Write[]} writes
   */
  #childOf(parent, condition, columns, writes) {
    const children = `WITH target AS (SELECT value FROM json_each(?))
      SELECT child.name, lower(child.name) AS lower FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS key
      WHERE child.sql LIKE '%references%' AND key."table" = ? COLLATE NOCASE AND ${condition}`;
    const hasRows = (/** @type {unknown} */ name) => this.#sql.exec(`SELECT 1 FROM ${quoted(name)} LIMIT 1`).toArray().length > 0;
    const getsRows = (/** @type {unknown} */ name) => writes.some(({ event, table }) => event === "insert" && table === name);
    const question = JSON.stringify([parent, condition, columns]);
    const found = this.#children.get(question) ?? this.#sql.exec(children, JSON.stringify(columns), parent).toArray();
    this.#children.set(question, found);
    return found.find(({ name, lower }) => getsRows(lower) || hasRows(name))?.name;
  }

  endPart() {
    if (this.#orphans !== null) this.#checkOrphans(() => true);
    this.#orphans = null;
    this.#bereft.clear();
  }
}

/** @typedef {(child: string, parent: string, id: number) => boolean} KeyFilter */

/**
 * SQLite doesn't say which of a table's keys are deferred, so this reads its definition. `DEFERRABLE` is about the latest key.
 * @param {SqlStorage} sql
 * @param {string} table
 * @param {number} id Keys are numbered from the last.
 */
function isDeferred(sql, table, id) {
  const definition = sql.exec("SELECT sql FROM sqlite_schema WHERE type = 'table' AND name = ?", table).one().sql;
  const words = tokensOf(`${definition}`).map(({ text }) => folded(text));
  /** @type {boolean[]} */
  const keys = [];
  for (const [at, word] of words.entries()) {
    if (word === "references") keys.unshift(false);
    if (word === "deferrable" && keys.length > 0) keys[0] = words[at - 1] !== "not" && words[at + 1] === "initially" && words[at + 2] === "deferred";
  }
  return keys[id];
}

/**
 * How many rows refer to each parent that is missing. A total would let an old orphan that was mended hide a new one.
 * @param {SqlStorage} sql
 * @param {KeyFilter} isWanted
 */
function orphansOf(sql, isWanted = () => true) {
  /** @type {Map<string, SqlStorageValue[]>} */
  const broken = new Map();
  for (const [table, , parent, id] of sql.exec("PRAGMA foreign_key_check").raw()) broken.set(`${id} ${table}`, [table, parent, id]);
  /** @type {Map<string, number>} */
  const counts = new Map();
  for (const [table, parent, id] of broken.values()) {
    if (!isWanted(`${table}`, `${parent}`, Number(id))) continue;
    const parts = sql.exec(`SELECT key."from", part.name FROM pragma_foreign_key_list(?) AS key
      LEFT JOIN pragma_table_xinfo(key."table") AS part ON coalesce(part.name = key."to" COLLATE NOCASE, part.pk = key.seq + 1)
      WHERE key.id = ? ORDER BY key.seq`, table, id).toArray();
    const values = parts.map(({ from }) => `child.${quoted(from)}`);
    const conditions = values.map((value) => `${value} NOT NULL`);
    // The plus leaves the comparison to the parent's affinity, as a foreign key does.
    const matches = parts.map(({ name }, index) => `parent.${quoted(name)} = +${values[index]}`).join(" AND ");
    if (parts[0].name !== null) conditions.push(`NOT EXISTS (SELECT 1 FROM ${quoted(parent)} AS parent WHERE ${matches})`);
    const orphans = `SELECT ${values.map((value) => `quote(${value})`)} FROM ${quoted(table)} AS child WHERE ${conditions.join(" AND ")}`;
    for (const row of sql.exec(orphans).raw()) {
      const key = `${quoted(table)} ${quoted(parent)} ${row}`;
      counts.set(key, (counts.get(key) ?? 0) + 1);
    }
  }
  return counts;
}

/** Statements that change no row which exists, unless the schema makes them. */
const ADDITION = /^(create|pragma|analyze|select|insert\s+(or\s+ignore\s+)?into|drop\s+\w+\s+if\s+exists|delete\s+from\s+["`[]?sqlite_sequence)\b/i;

/** For a file that wants foreign keys on throughout. It may only add rows, since then no cascade is missed. */
export class KeysCheckedLast extends UnenforcedKeys {
  #sql;
  /** @type {boolean | undefined} Whether the schema may make an insert change other rows. */
  #insertsDoMore;

  /** @param {SqlStorage} sql */
  constructor(sql) {
    super(sql);
    this.#sql = sql;
  }

  /** @override */
  defersAll() {
    return true;
  }

  /**
   * @override
   * @param {string} statement
   */
  before(statement) {
    const isInsert = /^insert/i.test(statement);
    const suspects = "SELECT 1 FROM sqlite_schema WHERE type = 'trigger' OR sql LIKE '%conflict%replace%' LIMIT 1";
    this.#insertsDoMore = isInsert ? (this.#insertsDoMore ?? this.#sql.exec(suspects).toArray().length > 0) : undefined;
    if (!ADDITION.test(statement) || this.#insertsDoMore || (isInsert && isUpsert(statement))) {
      throw new Error(`"${statement.slice(0, 60)}" may change rows that others refer to. Make every table before the first insert.`);
    }
    super.before(statement);
  }
}
