// Finds where SQL statements end, by the rules of SQLite's `sqlite3_complete`.

/** A comment, a quoted string or name, a word, or one other character. The first two may be unfinished. */
const TOKEN = /(--[^\n]*|\/\*[^]*?(?:\*\/|$))|'[^']*'?|"[^"]*"?|`[^`]*`?|\[[^\]]*\]?|[\w$\u0080-\uffff]+|\S/g;
const TRIGGER = /^(explain (query plan )?)?create (temp |temporary )?trigger /i;
/** A line comment that an editor shows as several lines. */
const SWALLOWING = /^--[^\r]*\r\s*\S/;

/**
 * Splits text into statements, without their semicolons or the comments around them.
 * @param {string} text
 * @param {boolean} isLast Whether the text's end also ends a statement. If not, that part is `rest`.
 * @param {boolean} isFile Whether it may come from a file, whose line ends are then checked.
 */
export function split(text, isLast, isFile) {
  const statements = [];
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
    if (start < 0) start = index;
    if (count++ < 6) opening += `${token} `;
    end = index + token.length;
    twoBack = oneBack;
    oneBack = token;
  }
  if (isLast && start >= 0) statements.push(text.slice(start, end));
  return { statements, rest: isLast ? "" : text.slice(consumed) };
}
