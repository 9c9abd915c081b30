// Foreign keys, where workerd's transactions get in the way of SQLite's own rules.

import { isUpsert } from "./statements.js";

const SWITCH = /^pragma\s+(?:main\s*\.\s*)?["`[]?foreign_keys["`\]]?\s*[=(]\s*["']?(\w+)/i;
const REMOVAL =
  /^(?:with\b[^]*?\)\s*)?(?:delete\s+from|drop\s+table(?:\s+if\s+exists)?|(?:insert\s+or\s+)?replace\s+into)\s*(?:main\.)?(?:["`'[]([^"`'\]]+)|([^\s(]+))/i;
/** What an `UPDATE` or an upsert sets: a column, or several in brackets. Finding too many only refuses a file. */
const ASSIGNMENT = /(?:\bset\b|,)\s*(\([^()]*\)|[^=,()]+)\s*=/gi;
const UNDO = Symbol("undo");
const MIXED =
  "The file runs as one transaction, so foreign keys can't be off for only a part of it. " +
  "Run what is between PRAGMA foreign_keys=OFF and PRAGMA foreign_keys=ON as a file of its own.";

/**
 * What a statement sets `foreign_keys` to, if it does.
 * @param {string} statement
 */
export function switched(statement) {
  const value = SWITCH.exec(statement)?.[1];
  return value === undefined ? undefined : /^(on|yes|true|0*[1-9]\d*)$/i.test(value);
}

/** @param {SqlStorage} sql */
const totalChanges = (sql) => Number(sql.exec("SELECT total_changes() AS count").one().count);

/** @param {SqlStorage} sql */
export const hasDeferredKeys = (sql) => sql.exec("SELECT 1 FROM sqlite_schema WHERE sql LIKE '%deferred%' LIMIT 1").toArray().length > 0;

/**
 * Throws if the commit would fail on a deferred key. workerd commits later, together with other
 * requests, and resets the object if it can't.
 *
 * `foreign_key_check` would read the whole database. But SQLite counts the violations as they come,
 * and shows the count in one place: dropping a child table deletes its rows first only if there are any.
 * @param {DurableObjectStorage} storage
 */
export function checkDeferredKeys(storage) {
  let isViolated = false;
  try {
    storage.transactionSync(() => {
      storage.sql.exec(`CREATE TABLE "leasehold parent" (id PRIMARY KEY) WITHOUT ROWID;
        CREATE TABLE "leasehold child" (id PRIMARY KEY, parent REFERENCES "leasehold parent" DEFERRABLE INITIALLY DEFERRED) WITHOUT ROWID;
        INSERT INTO "leasehold child" VALUES (1, NULL)`);
      const before = totalChanges(storage.sql);
      storage.sql.exec(`DROP TABLE "leasehold child"`);
      isViolated = totalChanges(storage.sql) > before;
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
  /** @type {number | null} How many rows had no parent before this part first wrote. */
  #orphans = null;

  /** @param {SqlStorage} sql */
  constructor(sql) {
    this.#sql = sql;
  }

  /** @param {string} statement One that is about to run. */
  before(statement) {
    const wanted = switched(statement);
    if (wanted === false) this.endPart();
    this.#areWanted = wanted ?? this.#areWanted;
    if (!this.#areWanted || !/^(insert|replace|update|delete|with|drop\s+table)\b/i.test(statement)) return;
    this.#orphans ??= this.#countOrphans();
    const [, quoted, bare] = REMOVAL.exec(statement) ?? [];
    if ((quoted ?? bare) !== undefined) {
      this.#refuse(statement, "remove", `key."table" = ? COLLATE NOCASE AND key.on_delete != 'NO ACTION'`, quoted ?? bare);
    }
    if (!/\bupdate\b[^]*\bset\b/i.test(statement)) return;
    const columns = Array.from(statement.matchAll(ASSIGNMENT), ([, target]) => target.split(",")).flat();
    const names = JSON.stringify(columns.map((column) => column.replace(/^[\s("`'[]+|[\s)"`'\]]+$/g, "").toLowerCase()));
    const setsKey = `key.on_update != 'NO ACTION' AND instr(lower(?), lower(key."table")) AND EXISTS (
      SELECT 1 FROM pragma_table_info(key."table") AS part, json_each(?) AS target
      WHERE coalesce(part.name = key."to" COLLATE NOCASE, part.pk > 0)
        AND (target.value = lower(part.name) OR part.pk > 0 AND target.value IN ('rowid', '_rowid_', 'oid')))`;
    this.#refuse(statement, "renumber", setsKey, statement, names);
  }

  /**
   * Throws if a table with rows has a foreign key that meets the condition, since that key's action would be skipped.
   * @param {string} statement
   * @param {string} verb
   * @param {string} condition
   * @param {string[]} values
   */
  #refuse(statement, verb, condition, ...values) {
    const children = `SELECT child.name FROM sqlite_schema AS child, pragma_foreign_key_list(child.name) AS key
      WHERE child.sql LIKE '%references%' AND ${condition}`;
    for (const { name } of this.#sql.exec(children, ...values).toArray()) {
      if (this.#sql.exec(`SELECT 1 FROM "${`${name}`.replaceAll('"', '""')}" LIMIT 1`).toArray().length === 0) continue;
      throw new Error(`"${statement.slice(0, 60)}" may ${verb} rows that ${name} refers to, while foreign keys are on. ${MIXED}`);
    }
  }

  endPart() {
    if (this.#orphans !== null && this.#countOrphans() > this.#orphans) throw new Error(`FOREIGN KEY constraint failed. ${MIXED}`);
    this.#orphans = null;
  }

  #countOrphans() {
    let count = 0;
    for (const _ of this.#sql.exec("PRAGMA foreign_key_check").raw()) count++;
    return count;
  }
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
