// Rewrites tables and triggers whose conflict action is still `ROLLBACK`, as 0.2.1 stored it.
// `withoutRollback` says why. workerd allows no edit of the schema, so they are made again.
// For a table that is too large for that, each statement that writes it names another action.

import { quoted, withoutRollback } from "./statements.js";
import { Consequences } from "./writes.js";

/** @typedef {import("./dump.js").Definition} Definition */

/** Queries wait for the copy, so a table beyond these limits stays as it is. Rows in a random order cost far more than bytes. */
const LARGEST_BYTES = 64 << 20;
const MOST_ROWS = 50_000;
/** A key that is saved before a rewrite, and deleted with it. If one was killed, the next would be too. */
const BEGUN = "rewriting";
const OLD = "leasehold table being rewritten";

/**
 * @param {SqlStorage} sql
 * @param {string} condition
 * @param {string[]} values
 * @returns {Definition[]}
 */
const schema = (sql, condition, ...values) =>
  /** @type {any} */ (sql.exec(`SELECT * FROM sqlite_schema WHERE ${condition} ORDER BY rowid`, ...values).toArray());

/**
 * The definitions to rewrite now. If there are tables among them, that is noted.
 * @param {DurableObjectStorage} storage
 */
export function beginRewrite({ sql, kv }) {
  const suspects = schema(sql, "sql LIKE '%rollback%' AND sql NOT LIKE 'CREATE VIRTUAL%'");
  let rowsLeft = MOST_ROWS;
  const chosen = suspects.filter((it) => {
    if (withoutRollback(it.sql) === it.sql) return false;
    if (it.type === "trigger") return true;
    if (sql.databaseSize > LARGEST_BYTES || kv.get(BEGUN)) return false;
    const rows = Number(sql.exec(`SELECT count(*) AS n FROM (SELECT 1 FROM ${quoted(it.name)} LIMIT ?)`, rowsLeft + 1).one().n);
    if (rows > rowsLeft) return false;
    rowsLeft -= rows;
    return true;
  });
  if (chosen.some(({ type }) => type === "table")) kv.put(BEGUN, true);
  return chosen;
}

/**
 * It must run in a transaction, with foreign keys off.
 * @param {DurableObjectStorage} storage
 * @param {Definition[]} chosen
 */
export function removeRollbacks({ sql, kv }, chosen) {
  // Triggers fire in an order that depends on their age, so all are made again.
  const triggers = schema(sql, "type = 'trigger'");
  const tables = chosen.filter(({ type }) => type === "table");
  if (tables.length > 0) kv.delete(BEGUN);
  for (const { name } of triggers) sql.exec(`DROP TRIGGER ${quoted(name)}`);
  // So that a rename leaves other tables' references, and views, as they are.
  sql.exec("PRAGMA legacy_alter_table = ON");
  try {
    for (const table of tables) rebuild(sql, table);
  } finally {
    sql.exec("PRAGMA legacy_alter_table = OFF");
  }
  for (const trigger of triggers) sql.exec(withoutRollback(trigger.sql));
}

/**
 * @param {SqlStorage} sql
 * @param {Definition} table
 */
function rebuild(sql, { name, sql: definition }) {
  const indexes = schema(sql, "type = 'index' AND sql NOT NULL AND tbl_name = ? COLLATE NOCASE", name);
  const all = sql.exec(`PRAGMA table_xinfo(${quoted(name)})`).toArray();
  const columns = all.filter(({ hidden }) => hidden === 0).map((column) => quoted(`${column.name}`));
  const hasRowid = sql.exec(`PRAGMA table_list(${quoted(name)})`).one().wr === 0;
  const rowid = ["rowid", "_rowid_", "oid"].find((alias) => all.every((column) => `${column.name}`.toLowerCase() !== alias));
  if (hasRowid && rowid) columns.push(rowid);

  sql.exec(`ALTER TABLE ${quoted(name)} RENAME TO ${quoted(OLD)}`);
  sql.exec(withoutRollback(definition));
  sql.exec(`INSERT OR ABORT INTO ${quoted(name)} (${columns}) SELECT ${columns} FROM ${quoted(OLD)}`);
  if (schema(sql, "name = 'sqlite_sequence'").length > 0) {
    sql.exec("DELETE FROM sqlite_sequence WHERE name = ?", name);
    sql.exec("UPDATE sqlite_sequence SET name = ? WHERE name = ?", name, OLD);
  }
  sql.exec(`DROP TABLE ${quoted(OLD)}`);
  for (const index of indexes) sql.exec(index.sql);
}

/**
 * What is needed to spare the tables that still have the action, if there are any.
 * @param {SqlStorage} sql
 */
export function rollbacksLeft(sql) {
  if (schema(sql, "type = 'table' AND sql LIKE '%rollback%'").every((it) => withoutRollback(it.sql) === it.sql)) return undefined;
  return new Consequences(sql);
}

/**
 * Adds `OR ABORT` to a statement that may meet a table's `ROLLBACK`. That overrides every other action too, even
 * in triggers, so one that may ignore or replace a row stays as it is.
 * @param {string} statement
 * @param {Consequences} consequences
 */
export function withAbort(statement, consequences) {
  const writes = /^(insert|update|with)\b/i.test(statement) ? consequences.writesOf(statement) : [];
  const [at, actions] = [writes[0]?.verbEnd, writes.flatMap((write) => consequences.actionsOf(write))];
  if (at === undefined || !actions.includes("rollback") || actions.includes("ignore") || actions.includes("replace")) return statement;
  return `${statement.slice(0, at)} OR ABORT${statement.slice(at)}`;
}
