// The nodes, region by region, the coordinators, and the colour and condition that the rest of the page shows them in.

import { bar, byId, count, duration, element, fillTable, plural, row, swatch } from "./dom.js";

/** A node renews its lease twice a second. */
const SILENT_MS = 1500;
/** A write that has waited this long is not merely slow. */
const STALLED_MS = 2000;
/** Longer than a change of leader takes. */
const UNRENEWED_SECONDS = 5;
/** No red or amber, which mean trouble. */
const HUES = [178, 258, 300, 140, 220, 335];

/** @type {Map<string, string>} */
const colours = new Map();

/**
 * A node keeps its colour across restarts, and while others come and go.
 * @param {string} name
 */
export function colourOf(name) {
  const index = colours.size;
  const round = Math.floor(index / HUES.length);
  const lightness = [0.7, 0.54, 0.82][round % 3];
  const colour =
    colours.get(name) ?? `oklch(${lightness} 0.115 ${HUES[index % HUES.length] + ((round * 7) % 20)})`;
  colours.set(name, colour);
  return colour;
}

/**
 * @param {NodeStatus} node
 * @returns {{ word: string, tone: Tone }}
 */
export function conditionOf(node) {
  if (node.standing === "expired") return { word: "expired", tone: "bad" };
  if (node.silent_ms > SILENT_MS) return { word: "silent", tone: "warn" };
  return { word: node.standing, tone: node.standing === "serving" ? "good" : "warn" };
}

/**
 * Every process that is known, in the state that the latest evidence gives it.
 * @param {Cluster} cluster
 * @param {Status | undefined} status Only while a coordinator answers.
 * @param {Figures | undefined} figures
 * @param {Roster | undefined} roster
 * @returns {Process[]}
 */
export function processesOf(cluster, status, figures, roster) {
  const mapped = status?.nodes.map((node) => ({ ...node, ...conditionOf(node) }));
  const unconfirmed = cluster.nodes.map(({ name, address, region, release }) => {
    return { name, address, region, release, word: figures ? "answering" : "unknown", tone: "plain" };
  });
  const processes = (mapped ?? unconfirmed).map((node) => {
    const process = /** @type {Process} */ ({ ...figures?.nodes[node.name], ...node, role: "node" });
    return ["serving", "answering"].includes(node.word) ? { ...process, ...troubleOf(process, figures) } : process;
  });

  const others = [...(roster?.processes ?? [])];
  const leads = (/** @type {Enrolled} */ { role, address }) => role === "coordinator" && address === status?.leader;
  if (status && !others.some(([process]) => leads(process)))
    others.push([{ role: "coordinator", name: "coordinator", address: status.leader, region: "" }, true]);
  for (const [process, answers] of others) {
    if (process.role === "node" && processes.some(({ name }) => name === process.name)) continue;
    if (leads(process)) processes.push({ ...process, word: "leading", tone: "good" });
    else if (!answers) processes.push({ ...process, word: "dead", tone: "bad" });
    else if (process.role === "node") processes.push({ ...process, word: "not joined", tone: "warn" });
    else processes.push({ ...process, word: status ? "standby" : "answering", tone: status ? "good" : "plain" });
  }
  return processes.toSorted((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
}

/**
 * What is wrong with a node that may well hold its lease.
 * @param {Process} node
 * @param {Figures | undefined} figures
 * @returns {{ word: string, tone: Tone } | undefined}
 */
function troubleOf(node, figures) {
  if (figures && !figures.nodes[node.name]) return { word: "not answering", tone: "bad" };
  if (Math.max(node.log_lag_ms ?? 0, 1000 * (node.unsaved_seconds ?? 0)) >= STALLED_MS)
    return { word: "not saving writes", tone: "bad" };
  if (node.word === "serving" && (node.unrenewed_seconds ?? 0) >= UNRENEWED_SECONDS)
    return { word: "without a lease", tone: "bad" };
  if (node.bad_disk) return { word: "on a bad disk", tone: "bad" };
  if (node.defect) return { word: `defective (${node.defect.replaceAll("_", " ")})`, tone: "bad" };
  return node.held_off_ms ? { word: "held off", tone: "warn" } : undefined;
}

/** @param {Process} process */
export const isTroubled = ({ tone }) => tone === "warn" || tone === "bad";

/** @param {Process[]} processes */
export function showNodes(processes) {
  const nodes = processes.filter(({ role }) => role === "node");
  const most = Math.max(...nodes.map((node) => node.shards ?? 0));
  /** @param {number | undefined} bytes */
  const megabytes = (bytes) => (bytes === undefined ? "–" : `${count(bytes / 2 ** 20)} MiB`);
  /** @param {Process} process */
  const state = ({ word, tone }) => [
    element("span", `pill ${tone}`, word),
    word === "dead" ? element("button", "forget", "Forget") : "",
  ];
  /** @param {Process} node */
  const shards = ({ shards, name }) => (shards === undefined ? "–" : [count(shards), bar(shards / most, colourOf(name))]);
  /** @type {import("./dom.js").Column<Process>[]} */
  const columns = [
    ["Name", "", ({ role, name }) => [swatch(role === "node" ? colourOf(name) : "none"), name]],
    ["State", "", state],
    ["Address", "quiet", (node) => node.address],
    ["Shards", "number", shards],
    ["Requests/s", "number", (node) => count(node.requests)],
    ["Writes/s", "number", (node) => count(node.writes)],
    ["Objects", "number", (node) => count(node.objects)],
    ["Processes", "number", (node) => count(node.processes)],
    ["Their memory", "number", (node) => megabytes(node.memory_bytes)],
    ["Lease renewed", "number", ({ silent_ms: ms }) => (ms === undefined ? "–" : `${(ms / 1000).toFixed(1)} s ago`)],
    ["Delay", "number", ({ delay_micros: micros }) => duration(micros === undefined ? undefined : micros / 1000)],
    ["Log lag", "number", (node) => duration(node.log_lag_ms)],
    ["Store p99", "number", (node) => duration(node.store_time?.p99_ms)],
    ["Release", "number quiet", (node) => node.release ?? "–"],
  ];
  /**
   * @param {string} title
   * @param {string} summary
   * @param {Process[]} members
   */
  const section = (title, summary, members) => {
    const heading = Object.assign(element("th", "", title, element("span", "quiet", summary)), {
      colSpan: columns.length,
      scope: "rowgroup",
    });
    const own = members
      .toSorted((a, b) => Number(isTroubled(b)) - Number(isTroubled(a)))
      .map((process) => {
        const made = row(process.role === "node" ? columns : columns.slice(0, 3), process);
        if (process.role !== "node") made.cells[2].colSpan = columns.length - 2;
        Object.assign(made.dataset, { role: process.role, name: process.name });
        return made;
      });
    return own.length > 0 ? [element("tr", "", heading), ...own] : [];
  };
  const regions = [...Map.groupBy(nodes, (node) => node.region)].toSorted(([a], [b]) => a.localeCompare(b));
  const coordinators = processes.filter(({ role }) => role === "coordinator");
  const rows = [
    ...regions.flatMap(([region, members]) => section(region, plural(members.length, "node"), members)),
    ...section("Coordinators", count(coordinators.length), coordinators),
  ];
  fillTable("nodes", columns, rows, "No node has joined.");
  const dead = nodes.filter(({ word }) => word === "dead").length;
  const ofWhich = dead > 0 ? `, ${count(dead)} of them dead` : "";
  byId("node-summary").textContent = `${count(nodes.length)} in ${plural(regions.length, "region")}${ofWhich}`;
}
