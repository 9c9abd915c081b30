// Builds elements and formats figures. A string only ever becomes a text node.

/** @typedef {Node | string} Child */

/** @param {string} id */
export function byId(id) {
  return /** @type {HTMLElement} */ (document.getElementById(id));
}

/**
 * @template {keyof HTMLElementTagNameMap} Tag
 * @param {Tag} tag
 * @param {string} className
 * @param {Child[]} children
 */
export function element(tag, className, ...children) {
  const made = document.createElement(tag);
  made.className = className;
  made.append(...children);
  return made;
}

/** @param {string} colour */
export function swatch(colour) {
  const made = element("i", "");
  made.style.background = colour;
  return made;
}

/**
 * @param {number} share From 0 to 1.
 * @param {string} colour
 */
export function bar(share, colour = "var(--accent)") {
  const made = element("span", "bar");
  made.style.setProperty("--share", `${(share || 0) * 100}%`);
  made.style.setProperty("--colour", colour);
  return made;
}

/**
 * @template Item
 * @typedef {[heading: string, className: string, cell: (item: Item) => Child | Child[]]} Column
 */

/**
 * @template Item
 * @param {Column<Item>[]} columns
 * @param {Item} item
 */
export function row(columns, item) {
  return element(
    "tr",
    "",
    ...columns.map(([, className, cell]) => element("td", className, ...[cell(item)].flat())),
  );
}

/**
 * @template Item
 * @param {string} id
 * @param {Column<Item>[]} columns
 * @param {HTMLElement[]} rows
 * @param {string} ifEmpty
 */
export function fillTable(id, columns, rows, ifEmpty) {
  const headings = columns.map(([heading, className]) => element("th", className, heading));
  const empty = Object.assign(element("td", "empty", ifEmpty), { colSpan: columns.length });
  const body = element("tbody", "", ...(rows.length > 0 ? rows : [element("tr", "", empty)]));
  patch(byId(id), [element("thead", "", element("tr", "", ...headings)), body]);
}

/**
 * Makes an element's children like these, in place. A click or a selection is lost if its node is replaced.
 * @param {Element} parent
 * @param {Node[]} wanted
 */
function patch(parent, wanted) {
  wanted.forEach((next, index) => {
    const old = parent.childNodes[index];
    if (!old) parent.append(next);
    else if (old.isEqualNode(next)) return;
    else if (old instanceof HTMLElement && next instanceof HTMLElement && old.tagName === next.tagName) {
      for (const name of old.getAttributeNames()) if (!next.hasAttribute(name)) old.removeAttribute(name);
      for (const { name, value } of next.attributes) {
        // The page's policy allows styles only through this property.
        if (name === "style") old.style.cssText = value;
        else old.setAttribute(name, value);
      }
      patch(old, [...next.childNodes]);
    } else old.replaceWith(next);
  });
  while (parent.childNodes.length > wanted.length) parent.lastChild?.remove();
}

/** @type {Map<string, unknown[]>} What each table last listed. */
const listed = new Map();

/**
 * While the reader points at a table or tabs through it, its rows keep their places.
 * @template Item
 * @param {string} id
 * @param {Item[]} items
 * @param {(item: Item) => string} keyOf
 * @param {(item: Item) => Item} gone What to show in the place of one that is no longer among them.
 */
export function steady(id, items, keyOf, gone = (item) => item) {
  let result = items;
  if (byId(id).matches(":hover, :has(:focus-visible)")) {
    const fresh = new Map(items.map((item) => [keyOf(item), item]));
    const before = /** @type {Item[]} */ (listed.get(id) ?? []);
    const kept = before.map((item) => fresh.get(keyOf(item)) ?? gone(item));
    before.forEach((item) => fresh.delete(keyOf(item)));
    result = [...kept, ...fresh.values()];
  }
  listed.set(id, result);
  return result;
}

const whole = new Intl.NumberFormat("en", { maximumFractionDigits: 0 });
const short = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });

/** @param {number | undefined} value */
export const count = (value) => (value === undefined ? "–" : whole.format(value));

/** @param {number} value A rate that must not be rounded to nothing. */
export const fraction = (value) => (value > 0 && value < 10 ? value.toFixed(1) : count(value));

/** @param {number} value */
export const compact = (value) => short.format(value);

/**
 * @param {number} value
 * @param {string} noun
 */
export const plural = (value, noun) => `${count(value)} ${noun}${value === 1 ? "" : "s"}`;

/** @param {number | undefined} ms */
export function duration(ms) {
  if (ms === undefined) return "–";
  return ms >= 1000 ? `${(ms / 1000).toFixed(1)} s` : `${Number(ms.toFixed(ms < 10 ? 1 : 0))} ms`;
}

/** @param {number} ms */
export const timeOfDay = (ms) => new Date(ms).toLocaleTimeString("en-GB");

/** @param {number} ms */
export function ago(ms) {
  const seconds = Math.max(0, (Date.now() - ms) / 1000);
  const units = /** @type {const} */ ([
    [86_400, "d"],
    [3600, "h"],
    [60, "min"],
  ]);
  const [size, unit] = units.find(([least]) => seconds >= least) ?? [1, "s"];
  return `${Math.floor(seconds / size)} ${unit} ago`;
}
