// Holds a file that is being imported, so that it can be read without waiting.
//
// workerd undoes a transaction that is still waiting after 30 s, but can't interrupt one that never waits.
// So the file is first stored in the object's key-value table, which SQL can't reach. Each piece is deleted
// as it is read, and the new rows take its pages.

import { FIRST_LINE, LAST_LINE } from "./dump.js";
import { switched } from "./keys.js";
import { split } from "./statements.js";

/** In UTF-16 units. A piece that is stored must fit in a row. */
const PIECE = 1 << 19;
/** A file's last pieces stay in memory, so a small file is never stored. */
const HELD_PIECES = 4;
/** Twice the largest row, for a blob in hexadecimal, and some. */
const LONGEST_STATEMENT = 9 << 20;
/** An import is one transaction already, so those of a file made by `sqlite3 .dump` are left out. */
const TRANSACTION = /^(?:(begin)(?:\s+(?:deferred|immediate|exclusive))?|commit|end)(?:\s+transaction)?$/i;
const CUT_SHORT = "It seems to have been cut short, so nothing was imported.";

/**
 * A stream's text, in pieces of at least `PIECE` but for the last.
 * @param {ReadableStream<Uint8Array> | null} stream
 */
async function* texts(stream) {
  const decoder = new TextDecoder("utf-8", { fatal: true, ignoreBOM: false });
  const decode = (/** @type {Uint8Array | undefined} */ bytes = undefined) => {
    try {
      return decoder.decode(bytes, { stream: bytes !== undefined });
    } catch {
      throw new Error("The file is not UTF-8. Save it in that encoding.");
    }
  };
  let text = "";
  for await (const bytes of stream ?? []) {
    text += decode(bytes);
    if (text.length < PIECE) continue;
    yield { text, isLast: false };
    text = "";
  }
  yield { text: text + decode(), isLast: true };
}

export class SqlFile {
  #kv;
  #stored = 0;
  /** @type {string[]} In the pieces, a NUL follows each statement. */
  #held = [];
  turnsKeysOff = false;

  /** @param {DurableObjectStorage} storage */
  constructor(storage) {
    this.#kv = storage.kv;
  }

  /**
   * Takes the whole file, and throws if it can't be one that was saved whole.
   * @param {ReadableStream<Uint8Array> | null} stream
   */
  async receive(stream) {
    let [rest, tail, isInTransaction] = ["", "", false];
    /** @type {boolean | undefined} */
    let lacksLastLine;
    for await (const { text, isLast } of texts(stream)) {
      lacksLastLine ??= text.startsWith(FIRST_LINE);
      if (lacksLastLine && (tail + text).includes(`\n${LAST_LINE}`)) lacksLastLine = false;
      tail = text.slice(-LAST_LINE.length);
      const parts = split(rest + text, isLast, true);
      rest = parts.rest;
      if (rest.length > LONGEST_STATEMENT) throw new Error("statement too long: SQLITE_TOOBIG");
      const statements = parts.statements.filter((statement) => {
        const transaction = TRANSACTION.exec(statement);
        if (transaction) isInTransaction = transaction[1] !== undefined;
        this.turnsKeysOff ||= switched(statement) === false;
        return !transaction;
      });
      this.#add(statements.map((statement) => `${statement}\0`).join(""));
    }
    if (isInTransaction) throw new Error(`The file begins a transaction and never commits it. ${CUT_SHORT}`);
    if (lacksLastLine) throw new Error(`The file lacks an export's last line. ${CUT_SHORT} To import a part, remove the first line.`);
  }

  /** Deleting each is a change that SQLite counts, and the file didn't make. */
  get storedPieces() {
    return this.#stored;
  }

  /** @param {string} text */
  #add(text) {
    for (let at = 0; at < text.length; at += PIECE) this.#held.push(text.slice(at, at + PIECE));
    while (this.#held.length > HELD_PIECES) this.#kv.put(`${this.#stored++}`, this.#held.shift());
  }

  /** Call it within the transaction. */
  *statements() {
    let rest = "";
    for (let index = 0; index < this.#stored + this.#held.length; index++) {
      const piece = index < this.#stored ? this.#kv.get(`${index}`) : this.#held[index - this.#stored];
      if (index < this.#stored) this.#kv.delete(`${index}`);
      const statements = (rest + piece).split("\0");
      rest = statements.pop() ?? "";
      yield* statements;
    }
  }

  /** Deletes what is stored of this file, or of one whose import was interrupted. */
  discard() {
    if (this.#kv.get("0") === undefined) return;
    for (let index = 0; this.#kv.delete(`${index}`); index++);
  }
}
