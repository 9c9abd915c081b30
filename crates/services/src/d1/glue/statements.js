// Reads SQL text: finds where statements end, by the rules of SQLite's `sqlite3_complete`, and fits them to workerd.

/** A comment or byte order mark, a quoted string or name, a word, or one other character. Comments and quotes may be unfinished. */
const TOKEN = /(\ufeff|--[^\n]*|\/\*[^]*?(?:\*\/|$))|'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|[\w$\u0080-\uffff]+|\S/g;
const TRIGGER = /^(explain (query plan )?)?create (temp |temporary )?trigger /i;
/** A line comment that an editor shows as several lines. */
const SWALLOWING = /^--[^\r]*\r\s*\S/;
/** workerd's limits on one statement. */
const STATEMENT_BYTES = 100_000;
const PARAMETERS = 100;
const WAS_ROLLBACK = "/*ROLLBACK*/";

/**
 * Splits text into statements, without their semicolons or the comments around them, and says where each starts.
 * @param {string} text
 * @param {boolean} isLast Whether the text's end also ends a statement. If not, that part is `rest`.
 * @param {boolean} isFile Whether it may come from a file, whose line ends are then checked.
 */
export function split(text, isLast, isFile) {
  if (isFile && text.includes("\0")) throw new Error("The SQL has a NUL character, as UTF-16 does. Save it as UTF-8.");
  const statements = [];
  const starts = [];
  let consumed = 0;
  let start = -1;
  let end = 0;
  let count = 0;
  let opening = "";
  let [twoBack, oneBack] = ["", ""];
  for (const { 0: token, 1: comment, index } of text.matchAll(TOKEN)) {
    if (isFile && comment !== undefined && SWALLOWING.test(comment)) {
      throw new Error(
        `The comment "${comment.slice(0, Math.min(comment.indexOf("\r"), 60))}" ends in a lone carriage return, so SQLite ` +
          "would skip the lines after it. Save the file with LF or CRLF line ends.",
      );
    }
    if (comment !== undefined) continue;
    // Within a trigger, semicolons separate its own statements until one follows `; END`.
    if (token === ";" && (!TRIGGER.test(opening) || (twoBack === ";" && oneBack.toUpperCase() === "END"))) {
      if (start >= 0) statements.push(text.slice(start, end));
      [consumed, start, count, opening] = [index + 1, -1, 0, ""];
      continue;
    }
    if (start < 0) starts.push((start = index));
    if (count++ < 6) opening += `${token} `;
    end = index + token.length;
    twoBack = oneBack;
    oneBack = token;
  }
  if (isLast && start >= 0) statements.push(text.slice(start, end));
  return { statements, starts, rest: isLast ? "" : text.slice(consumed) };
}

/**
 * A statement's rows. One that is left unfinished would lock its tables, and keep its transaction from being undone.
 * @param {SqlStorageCursor<Record<string, SqlStorageValue>>} cursor
 */
export function* rowsOf(cursor) {
  let isDone = false;
  try {
    yield* cursor.raw();
    isDone = true;
  } finally {
    try {
      // Nothing else makes workerd end a statement early.
      if (!isDone) cursor.one();
    } catch {
      // It had more rows than one, or none.
    }
  }
}

/**
 * A conflict that rolls back would end workerd's own transaction, which resets the object. A request
 * is undone whole after any error, so aborting has the same effect. `asWritten` changes it back.
 * @param {string} text
 */
export function withoutRollback(text) {
  if (!/rollback/i.test(text)) return text;
  let [twoBack, oneBack] = ["", ""];
  return text.replace(TOKEN, (token, comment) => {
    if (comment !== undefined) return token;
    const word = token.toUpperCase();
    const isAction = word === "ROLLBACK" && /^(INSERT OR|UPDATE OR|ON CONFLICT|RAISE \()$/.test(`${twoBack} ${oneBack}`);
    [twoBack, oneBack] = [oneBack, word];
    return isAction ? `ABORT${WAS_ROLLBACK}` : token;
  });
}

/**
 * Text's tokens without its comments, and where each ends.
 * @param {string} text
 */
export function tokensOf(text) {
  /** @type {{ text: string, end: number }[]} */
  const tokens = [];
  for (const { 0: token, 1: comment, index } of text.matchAll(TOKEN)) {
    if (comment !== undefined) continue;
    const [last, end] = [tokens.at(-1), index + token.length];
    const isDoubledQuote = last?.end === index && /^["'`]/.test(token) && last.text[0] === token[0];
    if (isDoubledQuote) Object.assign(last, { text: last.text + token, end });
    else tokens.push({ text: token, end });
  }
  return tokens;
}

/** @param {string} insert */
export const isUpsert = (insert) => /update/i.test(insert) && (insert.match(TOKEN) ?? []).some((token) => /^update$/i.test(token));

/**
 * A definition from the schema as a statement of a file.
 * @param {string} definition
 */
export function asWritten(definition) {
  const tokens = Array.from(definition.matchAll(TOKEN));
  let [text, at] = ["", 0];
  for (const [place, { 0: token, 1: comment, index }] of tokens.entries()) {
    if (comment === WAS_ROLLBACK && tokens[place - 1]?.[0] === "ABORT") text = `${text.slice(0, -"ABORT".length)}ROLLBACK`;
    else text += definition.slice(at, index) + (comment?.startsWith("--") ? token.replace(/\r(?!$)/g, " ") : token);
    at = index + token.length;
  }
  return `${split(text, true, false).statements.join(";")};`;
}

/**
 * Writes out each `unistr('…')`, which workerd forbids, and which `sqlite3 .dump` uses for text with a control character.
 * @param {string} statement
 */
export function withoutUnistr(statement) {
  if (!/unistr\(/i.test(statement) || !/^(insert|replace|update)\b/i.test(statement)) return statement;
  const tokens = tokensOf(statement);
  let [text, at] = ["", 0];
  for (const [place, name] of tokens.entries()) {
    const [open, literal, close] = tokens.slice(place + 1, place + 4);
    if (folded(name.text) !== "unistr" || open?.text !== "(" || literal?.text[0] !== "'" || close?.text !== ")") continue;
    const written = literal.text.replace(/\\(\\|u?[\da-fA-F]{4}|\+[\da-fA-F]{6}|U[\da-fA-F]{8})?/g, (_, escape) => {
      if (escape === undefined) throw new Error("invalid Unicode escape");
      const character = escape === "\\" ? escape : String.fromCodePoint(parseInt(escape.replace(/^[uU+]/, ""), 16));
      return character === "'" ? "''" : character;
    });
    // No literal can hold a NUL.
    const value = written.includes("\0") ? `(${written.replaceAll("\0", "'||char(0)||'")})` : written;
    [text, at] = [text + statement.slice(at, name.end - name.text.length) + value, close.end];
  }
  return text + statement.slice(at);
}

/**
 * A row may be far longer than a statement may. So the longest strings and blobs of a statement
 * that writes one become parameters.
 * @param {string} statement
 * @returns {[string, ...(string | ArrayBuffer)[]]}
 */
export function withParameters(statement) {
  // A UTF-16 unit takes at most three bytes.
  if (statement.length * 3 <= STATEMENT_BYTES || !/^(insert|replace|update)\b/i.test(statement)) return [statement];
  /** @type {{ start: number, end: number }[]} */
  const literals = [];
  let [previous, before] = ["", ""];
  for (const { 0: token, 1: comment, index } of statement.matchAll(TOKEN)) {
    if (comment !== undefined) continue;
    const last = literals.at(-1);
    const end = index + token.length;
    if (token[0] !== "'") before = previous;
    else if (last?.end === index) last.end = end;
    else if (/^x$/i.test(statement[index - 1]) && previous.length === 1 && /^[(,=]$/.test(before)) literals.push({ start: index - 1, end });
    else if (/^[(,=]$/.test(previous)) literals.push({ start: index, end });
    previous = token;
  }
  // A short one may be a name, which SQLite lets stand in single quotes.
  const long = literals.filter(({ start, end }) => end - start > 200 && statement[end - 1] === "'");
  const chosen = long.sort((a, b) => b.end - b.start - (a.end - a.start)).slice(0, PARAMETERS);
  let [text, at] = ["", 0];
  const values = chosen
    .sort((a, b) => a.start - b.start)
    .map(({ start, end }) => {
      [text, at] = [`${text}${statement.slice(at, start)}? `, end];
      if (statement[start] === "'") return statement.slice(start + 1, end - 1).replaceAll("''", "'");
      return /** @type {any} */ (Uint8Array).fromHex(statement.slice(start + 2, end - 1)).buffer;
    });
  return [text + statement.slice(at), ...values];
}

/** @param {unknown} name */
export const quoted = (name) => `"${`${name}`.replaceAll('"', '""')}"`;

/** SQLite ignores the case of ASCII letters in names, and of no others. @param {string} name */
export const folded = (name) => name.replace(/[A-Z]/g, (letter) => letter.toLowerCase());
