// The badge. It is green only while fresh answers show that nothing is wrong, and otherwise says what is.

import { byId, count, duration, element, plural } from "./dom.js";
import { isTroubled } from "./nodes.js";

/** @import { Feed } from "./feed.js" */
/** @typedef {[tone: Tone, text: string]} Problem */

/** Shares of the last ten seconds' requests. */
const [SOME_FAIL, MANY_FAIL] = [0.01, 0.05];
/** The median time to answer, on any node. */
const SLOW_MS = 1000;
/** Longer than a change of leader takes. */
const LASTING_MS = 5000;

/**
 * @param {{ cluster: Feed<Cluster>, figures: Feed<Figures>, roster: Feed<Roster>, outages: Feed<Outage[]> }} feeds
 * @param {Process[]} processes
 * @returns {Problem[]} The worst first.
 */
export function problemsOf({ cluster, figures, roster, outages }, processes) {
  const silent = [cluster, figures, roster, outages].filter((feed) => feed.error || feed.isOverdue);
  if (silent.includes(cluster) && silent.includes(figures)) return [["bad", "No answer from this node"]];

  /** @type {Problem[]} */
  const problems = [];
  if (roster.current?.bucket_problem) problems.push(["bad", `The bucket fails: ${roster.current.bucket_problem}`]);
  if (silent.includes(cluster) || cluster.value?.coordinator === null)
    problems.push(["bad", "No coordinator answers: no failover or deploys"]);
  if ((cluster.current?.coordinator?.awaited?.waited_ms ?? 0) >= LASTING_MS)
    problems.push(["bad", "No change is confirmed: run leasehold doctor"]);
  const runs = cluster.current?.coordinator?.shards ?? [];
  const vacant = runs.reduce((sum, { owner, span: [start, end] }) => sum + (owner ? 0 : end - start), 0);
  if (vacant > 0) problems.push(["bad", `${plural(vacant, "shard")} without an owner`]);
  problems.push(...ofRequests(figures.current), ...ofProcesses(processes));
  // The signs above are quicker, and would mostly be repeated here.
  const [outage] = problems.some(([tone]) => tone === "bad") ? [] : (outages.current ?? []);
  if (outage) problems.push(["bad", `${outage.node || "Cluster"}: ${outage.detail}`]);
  if (silent.some((feed) => feed !== cluster)) problems.push(["warn", "This node's figures are out of date"]);
  if (problems.length === 0 && [cluster, figures, roster, outages].some((feed) => !feed.value)) return [["plain", "Connecting"]];
  return problems.toSorted(([a], [b]) => Number(b === "bad") - Number(a === "bad"));
}

/**
 * @param {Figures | undefined} figures
 * @returns {Problem[]}
 */
function ofRequests(figures) {
  let [all, failed, slowest] = [0, 0, 0];
  for (const node of Object.values(figures?.nodes ?? {})) {
    if (!node) continue;
    all += node.requests;
    failed += node.errors + node.shed;
    slowest = Math.max(slowest, node.request_time?.p50_ms ?? 0, node.write_time?.p50_ms ?? 0);
  }
  /** @type {Problem[]} */
  const problems = [];
  const share = failed / all;
  if (share >= SOME_FAIL) problems.push([share >= MANY_FAIL ? "bad" : "warn", `${count(100 * share)}% of requests fail`]);
  if (slowest >= SLOW_MS) problems.push(["warn", `Requests take ${duration(slowest)}`]);
  return problems;
}

/**
 * @param {Process[]} processes
 * @returns {Problem[]}
 */
function ofProcesses(processes) {
  const alike = Map.groupBy(processes.filter(isTroubled), ({ role, word }) => `${role} ${word}`);
  return [...alike.values()].map((members) => {
    const [{ role, name, word, tone }] = members;
    const all = processes.filter((process) => process.role === role).length;
    // The others have taken over from a dead one, but there is less to spare.
    const gravity = word === "dead" && 2 * members.length < all ? "warn" : tone;
    return [gravity, members.length === 1 ? `${name} is ${word}` : `${members.length} of ${plural(all, role)} are ${word}`];
  });
}

/** @param {Problem[]} problems */
export function showHealth(problems) {
  const [[tone, text] = ["good", "All nodes serving"], ...others] = problems;
  byId("health").className = `pill ${tone}`;
  // A screen reader says it again whenever it is set.
  if (byId("health").textContent !== text) byId("health").textContent = text;
  byId("problems").replaceChildren(...others.map(([gravity, words]) => element("span", `pill ${gravity}`, words)));
}
