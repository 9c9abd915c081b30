// The hottest objects, the tenants, their functions and their deployments.

import { ago, bar, byId, count, element, fillTable, fraction, row, steady, swatch } from "./dom.js";
import { colourOf } from "./nodes.js";

/** @import { Feed } from "./feed.js" */

const LISTED = 50;

/**
 * @param {string} first
 * @param {string} second
 */
const twoLines = (first, second) => [
  Object.assign(element("div", "", first), { title: first }),
  element("div", "quiet", second),
];

/** @param {Feed<Figures>} feed */
export function showHottest(feed) {
  const objects = feed.current?.hottest ?? [];
  /** @type {import("./dom.js").Column<HotObject>[]} */
  const columns = [
    [
      "Object",
      "fill",
      (hot) =>
        twoLines(hot.name ?? hot.id, [hot.tenant, hot.function, hot.class].filter(Boolean).join(" / ")),
    ],
    ["Node", "", (hot) => [swatch(colourOf(hot.node)), hot.node]],
    ["Calls/s", "number", (hot) => [count(hot.calls), bar(hot.calls / objects[0].calls, colourOf(hot.node))]],
  ];
  fillTable(
    "hottest",
    columns,
    objects.map((hot) => row(columns, hot)),
    feed.ifEmpty("No object is being called."),
  );
}

/** @typedef {{ name: string, requests: number, failures: number, exceptions: number, cores: number }} Use */

/**
 * Sorts as the reader has chosen. What is equal in that is sorted by the other figures.
 * @template {Use} Item
 * @param {Item[]} items
 * @param {string} id
 */
function ranked(items, id) {
  const first = /** @type {"requests" | "failures" | "cores"} */ (/** @type {HTMLSelectElement} */ (byId(id)).value);
  return items.toSorted(
    (a, b) =>
      b[first] - a[first] || b.failures - a.failures || b.exceptions - a.exceptions || b.cores - a.cores || b.requests - a.requests || a.name.localeCompare(b.name),
  );
}

/**
 * Cuts a long list short, and says so on the button that shows the rest.
 * @template Item
 * @param {Item[]} items
 * @param {string} id
 */
function shortened(items, id) {
  const isWhole = byId(id).ariaExpanded === "true";
  const text = isWhole ? `Show only the first ${LISTED}` : `These are ${LISTED} of ${count(items.length)}. Show all`;
  byId(id).hidden = items.length <= LISTED;
  if (byId(id).textContent !== text) byId(id).textContent = text;
  return isWhole ? items : items.slice(0, LISTED);
}

/**
 * @param {boolean} isKnown
 * @returns {import("./dom.js").Column<Use>[]}
 */
function useColumns(isKnown) {
  const trouble = (/** @type {number} */ rate) => element("span", rate ? "bad" : "quiet", isKnown ? fraction(rate) : "–");
  return [
    ["Failed/s", "number", ({ failures }) => trouble(failures)],
    ["Thrown/s", "number", ({ exceptions }) => trouble(exceptions)],
    ["CPU cores", "number", ({ cores }) => (isKnown ? [cores.toFixed(2), bar(Math.min(1, cores))] : "–")],
  ];
}

/**
 * The functions that fail or use the CPU, named `tenant/function`.
 * @param {Figures | undefined} figures
 * @returns {Use[]}
 */
function functionsOf(figures) {
  const { failures = {}, exceptions = {}, cores = {} } = figures ?? {};
  const names = Object.keys({ ...failures, ...exceptions, ...cores });
  return names.map((name) => ({ name, requests: 0, failures: failures[name] ?? 0, exceptions: exceptions[name] ?? 0, cores: cores[name] ?? 0 }));
}

/** @param {Use} use */
const tenantOf = ({ name }) => name.split("/")[0];

/**
 * @param {Feed<Tenant[]>} feed
 * @param {Figures | undefined} figures
 * @param {string | undefined} chosen
 */
export function showTenants(feed, figures, chosen) {
  const wanted = /** @type {HTMLInputElement} */ (byId("tenant-filter")).value.trim().toLowerCase();
  const [requests, functions] = [new Map(Object.entries(figures?.tenants ?? {})), Map.groupBy(functionsOf(figures), tenantOf)];
  const tenants = (feed.value ?? []).map((tenant) => {
    const sum = (/** @type {"failures" | "exceptions" | "cores"} */ field) =>
      (functions.get(tenant.name) ?? []).reduce((total, use) => total + use[field], 0);
    return { ...tenant, requests: requests.get(tenant.name) ?? 0, failures: sum("failures"), exceptions: sum("exceptions"), cores: sum("cores") };
  });
  /** @type {import("./dom.js").Column<Tenant & Use>[]} */
  const columns = [
    [
      "Tenant",
      "fill",
      ({ name, suspended, is_over_quota }) => [
        element("button", "", name),
        " ",
        suspended || is_over_quota ? element("span", "pill warn", suspended ? "suspended" : "over quota") : "",
      ],
    ],
    ["Group", "number quiet", (tenant) => String(tenant.group)],
    ["Functions", "number", (tenant) => count(tenant.functions)],
    ["Requests/s", "number", (tenant) => count(figures && tenant.requests)],
    ...useColumns(figures !== undefined),
  ];
  const listed = steady("tenants", ranked(tenants, "tenant-order"), ({ name }) => name).filter(({ name }) => name.includes(wanted));
  const rows = shortened(listed, "more-tenants").map((tenant) => choice(row(columns, tenant), tenant.name, chosen));
  const none = feed.value?.length ? "No tenant has that in its name." : "No tenant. `leasehold tenant create` makes one.";
  fillTable("tenants", columns, rows, feed.ifEmpty(none));
  byId("tenant-summary").textContent = feed.value ? count(feed.value.length) : "";
}

/**
 * @param {HTMLElement} made
 * @param {string} name
 * @param {string | undefined} chosen
 */
function choice(made, name, chosen) {
  made.dataset.name = name;
  made.classList.toggle("chosen", name === chosen);
  return made;
}

/**
 * @param {Feed<Figures>} feed
 * @param {string | undefined} tenant
 * @param {string | undefined} chosen
 */
export function showFunctions(feed, tenant, chosen) {
  /** @param {Use} use */
  const label = ({ name }) => {
    const [owner, own] = name.split("/");
    return [element("span", "quiet", `${owner || "no tenant"} / `), own ? element("button", "", own) : "no function"];
  };
  /** @type {import("./dom.js").Column<Use>[]} */
  const columns = [["Function", "fill", label], ...useColumns(true)];
  const uses = functionsOf(feed.current).filter((use) => !tenant || tenantOf(use) === tenant);
  const listed = steady("functions", ranked(uses, "function-order"), ({ name }) => name, (use) => ({ ...use, failures: 0, exceptions: 0, cores: 0 }));
  const rows = shortened(listed, "more-functions").map((use) => choice(row(columns, use), use.name, chosen));
  fillTable("functions", columns, rows, feed.ifEmpty("No function is failing or using the CPU."));
  byId("function-summary").textContent = tenant ? `of ${tenant}` : "";
}

/** @param {{ versions: [string, number][] }} deployment */
const versionsOf = ({ versions }) =>
  versions.map(([id, share]) => element("div", "", element("code", "", id.slice(0, 8)), share < 100 ? ` ${share}%` : ""));

/**
 * @param {Feed<Deployment[]>} feed
 * @param {Tenant[]} tenants
 * @param {string | undefined} tenant
 * @param {string | undefined} chosen
 */
export function showDeployments(feed, tenants, tenant, chosen) {
  /** @type {import("./dom.js").Column<Deployment>[]} */
  const columns = [
    ["Function", "fill", (item) => [element("div", "", element("button", "", item.function)), element("div", "quiet", [item.tenant, ...item.routes].join(" · "))]],
    ["Version", "", versionsOf],
    ["Changed", "number quiet", (item) => ago(item.modified_ms)],
  ];
  const nameOf = (/** @type {Deployment} */ item) => `${item.tenant}/${item.function}`;
  const listed = feed.value ? steady("deployments", feed.value, nameOf).filter((item) => !tenant || item.tenant === tenant) : [];
  const rows = listed.map((item) => choice(row(columns, item), nameOf(item), chosen));
  fillTable("deployments", columns, rows, feed.ifEmpty("Nothing is deployed."));
  const all = tenants.reduce((sum, { functions }) => sum + functions, 0);
  const latest = rows.length > 0 && all > rows.length ? `the latest ${rows.length} of ${count(all)}` : "latest first";
  byId("deployment-summary").textContent = tenant ? `of ${tenant}` : latest;
}

/**
 * @param {Feed<PastDeployment[]>} feed
 * @param {string | undefined} chosen
 */
export function showHistory(feed, chosen) {
  /** @type {import("./dom.js").Column<PastDeployment>[]} */
  const columns = [
    ["Deployed", "fill", (item) => twoLines(new Date(item.created_ms).toLocaleString("en-GB"), item.message ?? "")],
    ["Version", "", versionsOf],
    ["", "number", (item) => (item === feed.value?.[0] ? element("span", "pill good", "current") : "")],
  ];
  const rows = (feed.value ?? []).map((item) => row(columns, item));
  fillTable("history", columns, rows, chosen ? feed.ifEmpty("It has never been deployed.") : "Click a function.");
  byId("history-summary").textContent = chosen ? `of ${chosen.replace("/", " / ")}` : "";
}
