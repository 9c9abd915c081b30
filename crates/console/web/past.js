// How far back one tenant's classes and D1 databases can be restored.

import { byId, element, fillTable, row } from "./dom.js";
import { Feed } from "./feed.js";
import { bytes } from "./usage.js";

/** @type {string | undefined} */
let tenant;
/** @type {Feed<Past>} Each answer lists the tenant's history. */
const feed = new Feed(() => tenant && `past/${tenant}`, 60_000, showPast);

/** @param {string | undefined} name */
export function followPast(name) {
  tenant = name;
  feed.restart();
  showPast();
}

export function showPast() {
  const nameOf = (/** @type {Restorable} */ item) => (item.function ? `${item.function}/${item.name}` : item.name);
  /** @type {import("./dom.js").Column<Restorable>[]} */
  const columns = [
    ["Name", "", nameOf],
    ["Kind", "quiet", (item) => (item.function ? "Class" : "D1 database")],
    ["Earliest time", "", (item) => new Date(item.from_ms).toISOString()],
    ["To restore it", "fill", (item) => element("code", "", `leasehold revert --tenant ${tenant} --namespace ${nameOf(item)} --at TIME`)],
  ];
  const past = tenant ? feed.value : undefined;
  const rows = (past?.namespaces ?? []).map((item) => row(columns, item));
  fillTable("past", columns, rows, tenant ? feed.ifEmpty("It has no class and no D1 database.") : "Click a tenant.");
  const cost = past ? `, whose history takes ${bytes(past.bytes)}${past.is_shared ? " with that of the tenants that share its shards" : ""}` : "";
  byId("past-summary").textContent = tenant ? `for ${tenant}${cost}` : "";
}
