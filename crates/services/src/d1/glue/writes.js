// Finds which tables a statement may write, itself or through triggers. It reads text, and errs toward finding too much.

import { folded, tokensOf } from "./statements.js";

/**
 * Names and words are in lower case.
 * @typedef {object} Write
 * @property {"insert" | "update" | "delete" | "drop"} event
 * @property {string} table
 * @property {string[]} columns Those that an update sets.
 * @property {string | undefined} action The conflict action that its statement names.
 * @property {number | undefined} verbEnd Where in the text an action could be named, if none is.
 */

/** @param {string} word */
const nameOf = (word = "") => (/^["'`[]/.test(word) ? word.slice(1, -1).replaceAll(word.slice(-1).repeat(2), word.slice(-1)) : word);

/** @param {string} text One statement, or a trigger's definition. */
function writesIn(text) {
  const tokens = tokensOf(text);
  const words = tokens.map((token) => folded(token.text));
  /** @type {Write[]} */
  const writes = [];
  /** @param {number} at */
  const tableAt = (at) => nameOf(words[words[at + 1] === "." ? at + 2 : at]);
  /** @type {(event: Write["event"], table: string, action?: string, verbEnd?: number) => void} */
  const add = (event, table, action, verbEnd) => void writes.push({ event, table, columns: [], action, verbEnd });
  let isSetting = false;
  for (const [at, word] of words.entries()) {
    const [next, last] = [words[at + 1], writes.at(-1)];
    if (word === "into" && words[at - 1] === "insert") add("insert", tableAt(at + 1), undefined, tokens[at - 1].end);
    else if (word === "into") add("insert", tableAt(at + 1), words[at - 1]);
    else if (word === "delete" && next === "from") add("delete", tableAt(at + 2));
    else if (word === "drop" && next === "table") add("drop", tableAt(words[at + 3] === "exists" ? at + 4 : at + 2));
    else if (word === "update" && next === "set") add("update", last?.table ?? "");
    else if (word === "update" && next === "or") add("update", tableAt(at + 3), words[at + 2]);
    else if (word === "update") add("update", tableAt(at + 1), undefined, tokens[at].end);
    isSetting = word === "set" || (isSetting && word !== ";");
    if (!isSetting || (word !== "set" && word !== ",")) continue;
    const end = next === "(" ? words.indexOf(")", at) + 1 : at + 2;
    if (words[end] === "=" || words[end] === "==") last?.columns.push(...words.slice(at + 1, end).map(nameOf));
  }
  return writes;
}

/** What makes a write do more than it says. It holds until the schema changes. */
export class Consequences {
  /** @type {{ table: string, event: string, writes: Write[] }[]} */
  #triggers = [];
  /** @type {Map<string, string[]>} */
  #actions = new Map();

  /** @param {SqlStorage} sql */
  constructor(sql) {
    for (const row of sql.exec("SELECT type, tbl_name, sql FROM sqlite_schema WHERE type = 'trigger' OR sql LIKE '%conflict%'").toArray()) {
      const [table, definition] = [folded(`${row.tbl_name}`), `${row.sql}`];
      const tokens = tokensOf(definition);
      const words = tokens.map((token) => folded(token.text));
      const event = words.findIndex((word) => ["insert", "update", "delete"].includes(word));
      if (row.type === "trigger") this.#triggers.push({ table, event: words[event], writes: writesIn(definition.slice(tokens[event].end)) });
      if (row.type === "table") this.#actions.set(table, words.filter((_, at) => words[at - 2] === "on" && words[at - 1] === "conflict"));
    }
  }

  /** @param {Write} write The conflict actions that it may take, besides SQLite's default. */
  actionsOf({ event, table, action }) {
    if (event === "delete" || event === "drop") return [];
    return action === undefined ? (this.#actions.get(table) ?? []) : [action];
  }

  /** @param {string} statement Its own write comes first. A row that is replaced counts as deleted. */
  writesOf(statement) {
    const writes = writesIn(statement);
    const unfired = new Set(this.#triggers);
    const fired = new Set();
    // The list grows as it is read.
    for (const write of writes) {
      if (this.actionsOf(write).includes("replace")) writes.push({ ...write, event: "delete", columns: [] });
      for (const trigger of unfired) {
        if (trigger.table !== write.table || trigger.event !== write.event) continue;
        // A trigger's statements take the action of the one that fired it.
        const isReplacing = write.action === "replace";
        if (isReplacing) unfired.delete(trigger);
        else if (fired.has(trigger)) continue;
        fired.add(trigger);
        writes.push(...trigger.writes.map((inner) => (isReplacing ? { ...inner, action: "replace" } : inner)));
      }
    }
    return writes;
  }
}
