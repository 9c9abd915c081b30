// Searches functions' logs. It asks only what a tenant's own token may.

import { byId, duration, element, fillTable, plural, row } from "./dom.js";
import { askApi, signOut } from "./feed.js";

/**
 * @typedef {object} Entry
 * @property {number} at_ms
 * @property {string} function
 * @property {string} kind
 * @property {boolean} [failed]
 * @property {string} [ray]
 * @property {string} [object]
 * @property {string} [level]
 * @property {number} [status]
 * @property {number} [took_ms]
 * @property {string} text
 */

const STEP = 100;
const MOST = 5000;
const PATIENCE_MS = 60_000;

const form = /** @type {HTMLFormElement} */ (byId("query"));
const field = (/** @type {string} */ name) => /** @type {HTMLInputElement} */ (form.elements.namedItem(name));
/** Only the latest search may draw. */
let searches = 0;
let wanted = STEP;

/** @param {number} ms */
const utc = (ms) => new Date(ms).toISOString().replace("T", " ").slice(0, -1);

/** @param {Entry} entry */
function what({ kind, failed, status, level }) {
  const outcome = ["alarm", "queue", "cron"].includes(kind) ? `${kind} ${failed ? "failed" : "ok"}` : kind;
  const colour = failed || level === "error" ? "bad" : level === "warn" ? "warn" : "quiet";
  return element("span", `pill ${colour}`, String(status ?? level ?? outcome));
}

/** @type {import("./dom.js").Column<Entry>[]} */
const COLUMNS = [
  ["Time, UTC", "quiet", (entry) => utc(entry.at_ms)],
  ["Function", "", (entry) => entry.function],
  ["Ray", "", ({ ray }) => (ray ? element("button", "", element("code", "", ray)) : "")],
  ["What", "", what],
  ["Detail", "detail", ({ object, text }) => [object ? element("div", "quiet", object) : "", element("code", "", text)]],
  ["Took", "number quiet", ({ took_ms }) => (took_ms === undefined ? "" : duration(took_ms))],
];

/** The path and the query that the form stands for. */
function asked() {
  const query = new URLSearchParams();
  for (const name of ["status", "ray", "text"]) if (field(name).value) query.set(name, field(name).value);
  if (field("failed").checked) query.set("failed", "true");
  // The end is that of its minute.
  for (const [name, more] of /** @type {const} */ ([["since", 0], ["until", 59_999]])) {
    if (field(name).value) query.set(`${name}_ms`, String(Math.max(0, field(name).valueAsNumber + more)));
  }
  const name = field("function").value.trim();
  const script = name && `workers/scripts/${encodeURIComponent(name)}/`;
  return { path: `accounts/${field("account").value}/${script}logs`, query };
}

/**
 * @param {Entry[]} entries
 * @param {string} ifEmpty
 */
function show(entries, ifEmpty) {
  document.getSelection()?.removeAllRanges();
  fillTable("entries", COLUMNS, entries.map((entry) => row(COLUMNS, entry)), ifEmpty);
}

async function search(limit = STEP) {
  const [own, { path, query }, gaps] = [++searches, asked(), new Set()];
  /** @type {Entry[]} The newest is first. */
  const entries = [];
  [wanted, byId("more").hidden, byId("trouble").textContent, byId("progress").textContent] = [limit, true, "", "searching"];
  if (limit === STEP) show([], "Searching…");
  try {
    for (;;) {
      query.set("limit", String(limit - entries.length));
      const found = await askApi(`${path}?${query}`, "GET", PATIENCE_MS);
      if (own !== searches) return;
      entries.push(...found.entries.reverse());
      for (const gap of found.gaps) gaps.add(gap);
      if (gaps.size > 0) byId("trouble").textContent = `Entries may be missing: ${[...gaps].join(", ")}.`;
      if (found.unsearched_until_ms === null) {
        byId("more").hidden = !found.is_cut || limit >= MOST;
        byId("progress").textContent = found.is_cut ? `the newest ${entries.length}` : plural(entries.length, "result");
        if (found.lacks_function) return show(entries, "The tenant has no such function.");
        return show(entries, "Nothing fits. Entries take up to 12 s to arrive, and without `observability` only failures are kept.");
      }
      query.set("until_ms", found.unsearched_until_ms);
      byId("progress").textContent = `searched back to ${utc(found.unsearched_until_ms)}, and going on`;
      show(entries, "Searching…");
    }
  } catch (error) {
    if (own === searches) fail(error, entries);
  }
}

/**
 * @param {any} error
 * @param {Entry[]} entries
 */
function fail(error, entries = []) {
  [byId("trouble").textContent, byId("progress").textContent] = [`The search failed: ${error.message}`, ""];
  show(entries, "Not known.");
}

async function chooseTenant() {
  field("function").value = "";
  void search();
  const account = field("account").value;
  /** @type {{ id: string }[]} They are only suggestions. */
  const functions = await askApi(`accounts/${account}/workers/scripts`).catch(() => []);
  if (account === field("account").value) byId("functions").replaceChildren(...functions.map(({ id }) => new Option(id)));
}

/** @param {Event} event */
function followRay({ target }) {
  const ray = target instanceof Element && target.closest("button")?.textContent;
  if (!ray) return;
  for (const name of ["since", "until", "status", "text"]) field(name).value = "";
  [field("failed").checked, field("ray").value] = [false, ray];
  void search();
}

async function open() {
  [byId("sign-in").hidden, byId("console").hidden] = [true, false];
  byId("sign-out").addEventListener("click", () => signOut(""));
  byId("entries").addEventListener("click", followRay);
  byId("more").addEventListener("click", () => search(Math.min(MOST, wanted * 3)));
  field("account").addEventListener("change", chooseTenant);
  form.addEventListener("submit", (event) => (event.preventDefault(), search()));
  /** @type {{ id: string, name: string }[]} */
  const accounts = await askApi("accounts");
  if (accounts.length === 0) throw new Error("the cluster has no tenant");
  field("account").replaceChildren(...accounts.toSorted((a, b) => a.name.localeCompare(b.name)).map(({ id, name }) => new Option(name, id)));
  await chooseTenant();
}

if (sessionStorage.getItem("token")) {
  open().catch(fail);
} else {
  byId("sign-in").hidden = false;
  byId("refusal").textContent = sessionStorage.getItem("refusal");
  byId("token").focus();
  byId("sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem("token", /** @type {HTMLInputElement} */ (byId("token")).value.trim());
    open().catch(fail);
  });
}
