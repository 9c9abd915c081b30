// What every tenant has used in a period, or one tenant in each hour or day of it.

import { byId, count, element, fillTable, row } from "./dom.js";
import { Feed } from "./feed.js";

const LISTED = 50;
/** Each answer reads the bucket for every hour. */
const PAUSE_MS = 300_000;

/** @type {string | undefined} */
let tenant;
/** @type {Feed<UsageReport>} */
const feed = new Feed(path, PAUSE_MS, showUsage);
feed.patienceMs = PAUSE_MS;

function path() {
  const monthsAgo = /** @type {HTMLSelectElement} */ (byId("usage-period")).value;
  const query = new URLSearchParams(tenant ? { tenant, by: monthsAgo ? "day" : "hour" } : { by: "total" });
  if (monthsAgo) {
    const [year, month] = [new Date().getUTCFullYear(), new Date().getUTCMonth() - Number(monthsAgo)];
    query.set("since_ms", String(Date.UTC(year, month)));
    query.set("until_ms", String(Date.UTC(year, month + 1)));
  }
  return `usage?${query}`;
}

/** @param {string | undefined} name */
export function followUsage(name) {
  tenant = name;
  feed.restart();
  showUsage();
}

/** @param {number} value */
export function bytes(value) {
  const power = Math.min(4, Math.floor(Math.log10(value || 1) / 3));
  return `${Number((value / 1000 ** power).toPrecision(3))} ${["B", "kB", "MB", "GB", "TB"][power]}`;
}

/**
 * Their sum, which shows its parts when it is pointed at.
 * @param {Record<string, number>} amounts
 * @param {(value: number) => string} format
 */
function byService(amounts, format) {
  const title = Object.entries(amounts).map(([service, amount]) => `${service}: ${format(amount)}`).join("\n");
  return Object.assign(element("span", "", format(Object.values(amounts).reduce((a, b) => a + b, 0))), { title });
}

export function showUsage() {
  /** @type {import("./dom.js").Column<UsageRow>[]} */
  const columns = [
    tenant ? ["From, UTC", "fill", ({ from }) => from.slice(0, 16).replace("T", " ")] : ["Tenant", "fill", (used) => used.tenant],
    ["Requests", "number", (used) => count(used.requests)],
    ["CPU seconds", "number", (used) => (used.cpu_microseconds / 1e6).toFixed(1)],
    ["Operations", "number", (used) => byService(used.operations, count)],
    ["Most stored", "number", (used) => byService(used.stored_bytes, bytes)],
    ["Egress", "number", (used) => bytes(used.egress_bytes)],
  ];
  const { rows = [], damaged = [] } = feed.current ?? {};
  const listed = tenant ? rows.toReversed() : rows.toSorted((a, b) => b.cpu_microseconds - a.cpu_microseconds).slice(0, LISTED);
  fillTable("usage", columns, listed.map((used) => row(columns, used)), feed.ifEmpty("Nothing was used in that time."));
  const cut = listed.length < rows.length ? `the ${LISTED} of ${count(rows.length)} with the most CPU time` : "";
  byId("usage-summary").textContent = tenant ? `of ${tenant}` : cut;
  byId("usage-damage").hidden = damaged.length === 0;
}
