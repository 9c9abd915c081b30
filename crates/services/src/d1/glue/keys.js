// Foreign keys, where workerd's transactions get in the way of SQLite's own rules.

import { folded, isUpsert, quoted, tokensOf } from "./statements.js";
import { Consequences } from "./writes.js";

const SWITCH = /^pragma (?:\S+ \. )?["'`[]?foreign_keys["'`\]]? [=(] ["'`[]?(\w+)/i;
/** Each check in the middle of a part may read the whole database. A file may have this many, or as many as read this much. */
const [CHECKS, CHECKED_BYTES] = [32, 512 << 20];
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
 * Names are in lower case.
 * @typedef {object} Key
 * @property {string} name It stays the same while the key does.
 * @property {End} child
 * @property {End} parent
 * @property {boolean} isDeferred
 * @property {boolean} hasRowids Whether `_rowid_` is sure to find a row of its child.
 * @property {{ delete: boolean, drop: boolean, update: boolean, insert?: boolean }} acts Whether it takes an action when its parent is so written.
 */
/** @typedef {{ table: string, columns: string[], isSetBy: (columns: string[]) => boolean }} End */

/**
 * @param {SqlStorage} sql
 * @param {string} table
 * @param {unknown[]} names Of its columns in the key, or nulls for its primary key.
 * @returns {End} It has no columns if the table is missing.
 */
function endOf(sql, table, names) {
  const all = sql.exec("SELECT lower(name) AS name, pk, hidden FROM pragma_table_xinfo(?)", table).toArray();
  const parts = names.flatMap((name, at) => all.filter((it) => (name === null ? it.pk === at + 1 : it.name === folded(`${name}`))));
  const columns = parts.map(({ name }) => `${name}`);
  const aliases = parts.some(({ pk }) => pk !== 0) ? ["rowid", "_rowid_", "oid"] : [];
  // A generated column may follow any other.
  const isGenerated = parts.some(({ hidden }) => hidden !== 0);
  return { table: folded(table), columns, isSetBy: (set) => isGenerated || set.some((it) => columns.includes(it) || aliases.includes(it)) };
}

/**
 * @param {SqlStorage} sql
 * @returns {Key[]}
 */
function keysOf(sql) {
  const tables = sql.exec("SELECT name, sql FROM sqlite_schema WHERE type = 'table' AND sql LIKE '%references%'").toArray();
  return tables.flatMap(({ name, sql: definition }) => {
    const deferred = deferrals(`${definition}`);
    const parts = sql.exec("SELECT * FROM pragma_foreign_key_list(?) ORDER BY id, seq", name).toArray();
    return parts
      .filter(({ seq }) => seq === 0)
      .map(({ id, table, on_delete, on_update }) => {
        const own = parts.filter((part) => part.id === id);
        const child = endOf(sql, `${name}`, own.map(({ from }) => from));
        const parent = endOf(sql, `${table}`, own.map(({ to }) => to));
        const acts = { delete: on_delete !== "NO ACTION", drop: on_delete !== "NO ACTION", update: on_update !== "NO ACTION" };
        const [isDeferred, hasRowids] = [deferred[Number(id)], !/rowid/i.test(`${definition}`)];
        return { name: JSON.stringify([child.table, child.columns, parent.table]), child, parent, isDeferred, hasRowids, acts };
      });
  });
}

/**
 * SQLite doesn't say which of a table's keys are deferred, so this reads its definition. They are numbered from the last.
 * @param {string} definition
 */
function deferrals(definition) {
  const words = tokensOf(definition).map(({ text }) => folded(text));
  /** @type {boolean[]} */
  const keys = [];
  for (const [at, word] of words.entries()) {
    if (word === "references") keys.unshift(false);
    if (word === "deferrable" && keys.length > 0) keys[0] = words[at - 1] !== "not" && words[at + 1] === "initially" && words[at + 2] === "deferred";
  }
  return keys;
}

/** @typedef {import("./writes.js").Write} Write */

/**
 * The kinds of write that may change what one end of a key holds.
 * @param {End} end
 * @param {Write[]} writes
 */
const eventsAt = (end, writes) =>
  writes.filter(({ table, event, columns }) => table === end.table && (event !== "update" || end.isSetBy(columns))).map(({ event }) => event);

/** @type {(statement: string, why: string) => Error} */
const refusal = (statement, why) => new Error(`"${statement.slice(0, 60)}" ${why}, while foreign keys are on. ${MIXED}`);

/**
 * Throws if a statement may set off an action of a key whose child has rows, or may be given some.
 * @param {SqlStorage} sql
 * @param {Key[]} keys
 * @param {string} statement
 * @param {Write[]} writes
 */
function refuseCascades(sql, keys, statement, writes) {
  for (const { child, parent, acts } of keys) {
    const cause = eventsAt(parent, writes).find((event) => acts[event]);
    if (cause && (eventsAt(child, writes).includes("insert") || sql.exec(`SELECT 1 FROM ${quoted(child.table)} LIMIT 1`).toArray().length > 0)) {
      throw refusal(statement, `may ${cause === "update" ? "renumber" : "remove"} rows that ${child.table} refers to`);
    }
  }
}

/**
 * It gives what each row without a parent refers to, and ends in its conditions.
 * @param {Key} key
 */
function orphansQuery({ child, parent }) {
  const values = child.columns.map((name) => `child.${quoted(name)}`);
  const conditions = values.map((value) => `${value} NOT NULL`);
  // The plus leaves the comparison to the parent's affinity, as a foreign key does.
  const matches = parent.columns.map((name, index) => `parent.${quoted(name)} = +${values[index]}`).join(" AND ");
  if (matches !== "") conditions.push(`NOT EXISTS (SELECT 1 FROM ${quoted(parent.table)} AS parent WHERE ${matches})`);
  return `SELECT ${values.map((value) => `quote(${value})`)} FROM ${quoted(child.table)} AS child WHERE ${conditions.join(" AND ")}`;
}

/**
 * A condition that finds the rows which the last statement added, if there is a cheap one. Its parameter is `rowidBefore`.
 * @param {SqlStorage} sql
 * @param {string} table
 * @param {number} count
 * @param {SqlStorageValue} rowidBefore The highest that the table had.
 */
function addedRows(sql, table, count, rowidBefore) {
  if (count <= 1) return "child._rowid_ = coalesce(last_insert_rowid(), ?)";
  const atEnd = "child._rowid_ > CAST(? AS INTEGER)";
  return sql.exec(`SELECT count(*) AS count FROM ${quoted(table)} AS child WHERE ${atEnd}`, rowidBefore).one().count === count ? atEnd : undefined;
}

/** The rows that had no parent at some moment. */
class Orphans {
  #sql;
  /** @type {Map<string, Map<string, number>>} By key, how many refer to each value. A total would let one that was mended hide a new one. */
  #old;

  /** @param {SqlStorage} sql */
  constructor(sql) {
    this.#sql = sql;
    this.#old = new Map(keysOf(sql).map((key) => [key.name, this.#count(key)]));
  }

  /** @param {Key} key */
  #count(key) {
    /** @type {Map<string, number>} */
    const counts = new Map();
    // SQLite's own check is the faster, and refuses a key that its parent has no index for.
    if (this.#sql.exec("SELECT 1 FROM pragma_foreign_key_check(?) LIMIT 1", key.child.table).toArray().length === 0) return counts;
    for (const row of this.#sql.exec(orphansQuery(key)).raw()) counts.set(`${row}`, (counts.get(`${row}`) ?? 0) + 1);
    return counts;
  }

  /** @type {(from: string, to: string) => void} */
  rename = (from, to) => void this.#old.set(to, this.#old.get(from) ?? new Map());

  /** @param {Key} key */
  hadAny = (key) => Boolean(this.#old.get(key.name)?.size);

  /** @param {Key[]} keys */
  refuseNew(keys) {
    for (const key of keys) {
      for (const [value, count] of this.#count(key)) {
        if (count <= (this.#old.get(key.name)?.get(value) ?? 0)) continue;
        throw new Error(`FOREIGN KEY constraint failed: ${key.child.table} refers to ${value.slice(0, 60)}, which is not in ${key.parent.table}. ${MIXED}`);
      }
    }
  }
}

/**
 * SQLite can't switch foreign keys within a transaction, so a file that turns them off anywhere runs
 * with them off throughout. This refuses it if that matters to a part for which they should be on.
 *
 * SQLite looks for orphans at the end of each statement. An orphan stays one until a write mends it, so it
 * is as good to look just before a write that may mend a key which an earlier one may have broken.
 * A statement that only added rows has broken nothing if those have their parents, which is cheap to see.
 */
export class UnenforcedKeys {
  #sql;
  #areWanted = true;
  /** @type {Orphans | undefined} From before this part first wrote. */
  #orphans;
  /** @type {{ keys: Key[], consequences: Consequences } | undefined} */
  #schema;
  /** @type {Set<string>} The keys that may have been broken since the last look, and that SQLite would not have let wait. */
  #suspects = new Set();
  /** @type {Set<string>} What this part may have done to keys that had orphans already. */
  #done = new Set();
  /** @type {Set<string>} The keys whose parent this part has dropped. */
  #bereft = new Set();
  /** @type {{ statement: string, keys: Key[], changesBefore: number, rowidBefore?: SqlStorageValue } | undefined} The last write, and the keys that it may break. */
  #last;
  /** @type {Key[] | undefined} As they were before the last statement, if that renamed a column. */
  #renamed;
  #checks = 0;

  /** @param {SqlStorage} sql */
  constructor(sql) {
    this.#sql = sql;
  }

  /** @param {string} statement One that is about to run. */
  before(statement) {
    this.#afterWrite();
    this.#afterRename();
    const wanted = switched(statement);
    if (wanted === false) this.endPart();
    this.#areWanted = wanted ?? this.#areWanted;
    const changesSchema = /^(create|alter|drop)\b/i.test(statement);
    // SQLite counts a deferred violation as mended by a row, and not by a table that takes its parent's name.
    if (/^alter\b/i.test(statement)) this.#suspects = this.#suspects.union(this.#bereft);
    // After a pragma, a violation may be one that SQLite lets wait.
    if (changesSchema || /^pragma\b/i.test(statement)) this.#check();
    if (this.#areWanted && /^(insert|replace|update|delete|with|drop)\b/i.test(statement)) this.#beforeWrite(statement);
    if (changesSchema) this.#schema = undefined;
    const words = this.#orphans && /^alter\b/i.test(statement) ? tokensOf(statement).map(({ text }) => folded(text)) : [];
    if (words.at(-2) === "to" && words.at(-3) !== "rename") this.#renamed = keysOf(this.#sql);
  }

  /** A key's name holds its columns, and its old orphans must not pass for new ones. */
  #afterRename() {
    if (!this.#renamed) return;
    for (const [at, { name }] of keysOf(this.#sql).entries()) {
      const old = this.#renamed[at].name;
      this.#orphans?.rename(old, name);
      for (const deed of ["break", "mend"]) if (this.#done.delete(`${deed} ${old}`)) this.#done.add(`${deed} ${name}`);
      if (this.#bereft.delete(old)) this.#bereft.add(name);
    }
    this.#renamed = undefined;
  }

  /** @param {string} statement */
  #beforeWrite(statement) {
    this.#orphans ??= new Orphans(this.#sql);
    this.#schema ??= { keys: keysOf(this.#sql), consequences: new Consequences(this.#sql) };
    const writes = this.#schema.keys.length > 0 ? this.#schema.consequences.writesOf(statement) : [];
    refuseCascades(this.#sql, this.#schema.keys, statement, writes);
    const broken = [];
    for (const key of this.#schema.keys) {
      const [child, parent] = [eventsAt(key.child, writes), eventsAt(key.parent, writes)];
      if (key.parent.columns.length === 0 && child.some((event) => event !== "drop")) throw refusal(statement, `writes a table that refers to the missing ${key.parent.table}`);
      const mayBreak = child.some(adds) || parent.some(removes);
      const mayMend = child.some(removes) || parent.some(adds);
      if (mayMend && this.#suspects.has(key.name)) this.#check();
      if (mayBreak) broken.push(key);
      if (parent.includes("drop")) this.#bereft.add(key.name);
      if (mayMend) this.#note("mend", key, statement);
    }
    const onlyAdds = writes.length === 1 && writes[0].event === "insert";
    if (broken.length === 0) return;
    // As text, since a number would be rounded.
    const highest = `SELECT CAST(coalesce(max(_rowid_), 0) AS TEXT) AS id FROM ${quoted(broken[0].child.table)}`;
    const rowidBefore = onlyAdds && broken[0].hasRowids ? this.#sql.exec(highest).one().id : undefined;
    this.#last = { statement, keys: broken, changesBefore: totalChanges(this.#sql), rowidBefore };
  }

  #afterWrite() {
    if (!this.#last) return;
    const { statement, keys, changesBefore, rowidBefore } = this.#last;
    this.#last = undefined;
    const added = rowidBefore && addedRows(this.#sql, keys[0].child.table, totalChanges(this.#sql) - changesBefore, rowidBefore);
    const broken = keys.filter((key) => !added || this.#sql.exec(`${orphansQuery(key)} AND ${added} LIMIT 1`, rowidBefore).toArray().length > 0);
    for (const key of broken) this.#note("break", key, statement);
    if (broken.length === 0 || this.#sql.exec("PRAGMA defer_foreign_keys").one().defer_foreign_keys === 1) return;
    for (const key of broken) if (!key.isDeferred) this.#suspects.add(key.name);
  }

  /**
   * @param {"break" | "mend"} deed
   * @param {Key} key
   * @param {string} statement
   */
  #note(deed, key, statement) {
    if (!this.#orphans?.hadAny(key)) return;
    this.#done.add(`${deed} ${key.name}`);
    // A new orphan could then pass for an old one.
    if (this.#done.has(`break ${key.name}`) && this.#done.has(`mend ${key.name}`)) {
      throw refusal(statement, `may hide that a FOREIGN KEY constraint failed, as rows of ${key.child.table} already lack their parents`);
    }
  }

  #check() {
    if (this.#suspects.size === 0) return;
    if (++this.#checks > CHECKS && this.#checks * this.#sql.databaseSize > CHECKED_BYTES) {
      throw new Error(`Too many statements write parents and their children by turns. ${MIXED}`);
    }
    // The last statement may have dropped one of their tables.
    this.#orphans?.refuseNew((this.#schema?.keys ?? keysOf(this.#sql)).filter(({ name }) => this.#suspects.has(name)));
    this.#suspects.clear();
  }

  endPart() {
    this.#afterWrite();
    this.#afterRename();
    this.#orphans?.refuseNew(keysOf(this.#sql));
    this.#orphans = undefined;
    for (const set of [this.#suspects, this.#done, this.#bereft]) set.clear();
  }
}

/** @param {string} event */
const adds = (event) => event === "insert" || event === "update";
/** @param {string} event */
const removes = (event) => event !== "insert";

/** Statements that change no row which exists, unless the schema makes them. */
const ADDITION = /^(create|pragma|analyze|select|insert\s+(or\s+ignore\s+)?into|drop\s+\w+\s+if\s+exists|delete\s+from\s+["`[]?sqlite_sequence)\b/i;

/** For a file that wants foreign keys on throughout. It may only add rows, since then no cascade is missed. */
export class KeysCheckedLast {
  #sql;
  #orphans;
  /** @type {boolean | undefined} Whether the schema may make an insert change other rows. */
  #insertsDoMore;

  /** @param {SqlStorage} sql */
  constructor(sql) {
    this.#sql = sql;
    this.#orphans = new Orphans(sql);
  }

  /** @param {string} statement */
  before(statement) {
    const isInsert = /^insert/i.test(statement);
    const suspects = "SELECT 1 FROM sqlite_schema WHERE type = 'trigger' OR sql LIKE '%conflict%replace%' LIMIT 1";
    this.#insertsDoMore = isInsert ? (this.#insertsDoMore ?? this.#sql.exec(suspects).toArray().length > 0) : undefined;
    if (!ADDITION.test(statement) || this.#insertsDoMore || (isInsert && isUpsert(statement))) {
      throw new Error(`"${statement.slice(0, 60)}" may change rows that others refer to. Make every table before the first insert.`);
    }
    // `DROP TABLE IF EXISTS` may still cascade.
    if (/^drop\b/i.test(statement)) refuseCascades(this.#sql, keysOf(this.#sql), statement, new Consequences(this.#sql).writesOf(statement));
  }

  endPart() {
    this.#orphans.refuseNew(keysOf(this.#sql));
  }
}
