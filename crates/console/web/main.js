// Signs the operator in, and keeps the page up to date.

import { byId, plural } from "./dom.js";
import { compare, report } from "./events.js";
import { ask, Feed, signOut } from "./feed.js";
import { problemsOf, showHealth } from "./health.js";
import { colourOf, processesOf, showNodes } from "./nodes.js";
import { followPast, showPast } from "./past.js";
import { showPhases } from "./phases.js";
import { plottedThrough, showPlots } from "./plot.js";
import { sales, showSales } from "./sales.js";
import { showShards, spotlight } from "./shards.js";
import { showDeployments, showFunctions, showHistory, showHottest, showTenants } from "./tables.js";
import { followUsage, showUsage } from "./usage.js";

/** @type {Status | undefined} The last that a coordinator gave. */
let lastStatus;
/** @type {{ tenant?: string, function?: string }} The function is `tenant/function`. */
const chosen = {};

/** @type {Feed<Cluster>} */
const cluster = new Feed(() => "status", 400, followShards);
/** @type {Feed<Figures>} */
const figures = new Feed(() => `figures?since=${plottedThrough()}`, 1000, ({ seconds }) => {
  showPlots(seconds);
  showTables();
});
/** @type {Feed<Phases>} */
const phases = new Feed(() => "phases", 5000, showTables);
/** @type {Feed<Roster>} */
const roster = new Feed(() => "roster", 1000);
/** @type {Feed<Outage[]>} */
const outages = new Feed(() => "outages", 2000);
/** @type {Feed<Tenant[]>} */
const tenants = new Feed(() => "known-tenants", 5000, showTables);
/** @type {Feed<Deployment[]>} */
const deployments = new Feed(() => (chosen.tenant ? `deployments?tenant=${chosen.tenant}` : "deployments"), 5000, showTables);
/** @type {Feed<PastDeployment[]>} */
const history = new Feed(() => chosen.function && `deployments/${chosen.function}`, 5000, showTables);

/** @param {Cluster} answer */
function followShards({ coordinator: next, group_shards }) {
  if (!next) return;
  next.nodes.sort((a, b) => a.name.localeCompare(b.name, "en", { numeric: true }));
  next.nodes.forEach(({ name }) => colourOf(name));
  if (!lastStatus) report("plain", `Watching ${plural(next.nodes.length, "node")}`);
  showShards(next, group_shards, lastStatus ? compare(lastStatus, next) : []);
  lastStatus = next;
  showCondition();
}

/** It also runs on a timer, since the lack of an answer is news too. */
function showCondition() {
  const status = cluster.current?.coordinator ?? undefined;
  const isOutOfTouch = !cluster.current && !figures.current;
  const processes = cluster.value ? processesOf(cluster.value, status, figures.current, roster.current) : [];
  showHealth(problemsOf({ cluster, figures, roster, outages }, processes));
  if (cluster.value) showNodes(processes);
  document.querySelector("main")?.classList.toggle("stale", isOutOfTouch);
  byId("shards").classList.toggle("stale", !status);
  byId("leader").textContent = status ? `Coordinator ${status.leader} · term ${status.term}` : "";
  if (!status) byId("shard-summary").textContent = lastStatus ? "as a coordinator last reported them" : "not known until a coordinator answers";
}

function showTables() {
  showPhases(phases);
  showHottest(figures);
  showTenants(tenants, figures.current, chosen.tenant);
  showFunctions(figures, chosen.tenant, chosen.function);
  showDeployments(deployments, tenants.value ?? [], chosen.tenant, chosen.function);
  showHistory(history, chosen.function);
  showSales();
  showUsage();
  showPast();
}

/** @param {Event} event */
const rowOf = ({ target }) => (target instanceof Element ? target.closest("tr")?.dataset : undefined) ?? {};

/** @param {Event} event */
function chooseTenant(event) {
  const { name } = rowOf(event);
  if (!name) return;
  chosen.tenant = name === chosen.tenant ? undefined : name;
  deployments.restart();
  followUsage(chosen.tenant);
  followPast(chosen.tenant);
  showTables();
}

/** @param {Event} event */
function chooseFunction(event) {
  const { name } = rowOf(event);
  if (!name || name.endsWith("/")) return;
  chosen.function = name;
  history.restart();
  showTables();
}

/** @param {Event} event */
function forget(event) {
  const { role, name } = rowOf(event);
  if (!name || !(event.target instanceof HTMLButtonElement)) return;
  if (!confirm(`Forget ${name}? It is listed again if it starts again.`)) return;
  ask(`roster/${role}/${encodeURIComponent(name)}`, "DELETE").catch((error) => report("warn", `${name} is not forgotten: ${error.message}`));
}

function open() {
  byId("sign-in").hidden = true;
  byId("console").hidden = false;
  byId("sign-out").addEventListener("click", () => signOut(""));
  byId("nodes").addEventListener("pointermove", (event) => spotlight(rowOf(event).role === "node" ? rowOf(event).name : undefined));
  byId("nodes").addEventListener("pointerleave", () => spotlight(undefined));
  byId("nodes").addEventListener("click", forget);
  byId("tenants").addEventListener("click", chooseTenant);
  for (const id of ["functions", "deployments"]) byId(id).addEventListener("click", chooseFunction);
  for (const id of ["tenant-filter", "tenant-order", "function-order", "phase-kind"]) byId(id).addEventListener("input", showTables);
  for (const button of ["more-tenants", "more-functions"].map(byId)) {
    button.addEventListener("click", () => {
      button.ariaExpanded = String(button.ariaExpanded !== "true");
      showTables();
    });
  }
  for (const feed of [cluster, figures, phases, roster, outages, tenants, deployments, history, sales]) feed.restart();
  byId("usage-period").addEventListener("input", () => followUsage(chosen.tenant));
  followUsage(undefined);
  setInterval(showCondition, 500);
  setInterval(showTables, 2000);
  showTables();
}

if (sessionStorage.getItem("token")) {
  open();
} else {
  byId("sign-in").hidden = false;
  byId("refusal").textContent = sessionStorage.getItem("refusal");
  byId("token").focus();
  byId("sign-in").addEventListener("submit", (event) => {
    event.preventDefault();
    sessionStorage.setItem("token", /** @type {HTMLInputElement} */ (byId("token")).value.trim());
    open();
  });
}
