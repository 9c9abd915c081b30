// The sales that have yet to open, and whether their regions have room for them.

import { byId, count, element, fillTable, row } from "./dom.js";
import { Feed } from "./feed.js";

/** Each answer reads a day of usage for each tenant that has a sale. */
const PAUSE_MS = 60_000;

/** @type {Feed<Room[]>} */
export const sales = new Feed(() => "room", PAUSE_MS, showSales);
sales.patienceMs = PAUSE_MS;

export function showSales() {
  /** @type {import("./dom.js").Column<Room>[]} */
  const columns = [
    ["Function", "fill", (sale) => `${sale.tenant}/${sale.function}`],
    ["Opens, UTC", "number", ({ at }) => at.slice(0, 16).replace("T", " ")],
    ["Requests/s", "number", ({ rate }) => count(rate)],
    ["CPU ms each", "number", (sale) => sale.request_cpu_ms.toFixed(1) + (sale.measured_requests ? "" : ", assumed")],
    ["Cores needed", "number", (sale) => sale.needed_cores.toFixed(1)],
    ["Other sales", "number", (sale) => sale.other_sales_cores.toFixed(1)],
    ["To spare", "number", (sale) => `${sale.free_cores.toFixed(1)} in ${sale.region}`],
    ["Room", "number", ({ fits }) => element("span", fits ? "pill good" : "pill bad", fits ? "yes" : "no")],
  ];
  byId("sales-panel").hidden = !sales.value?.length;
  fillTable("sales", columns, (sales.current ?? []).map((sale) => row(columns, sale)), sales.ifEmpty("No sale is announced."));
}
