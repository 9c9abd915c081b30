// Tells what happened between two looks at the cluster.

import { byId, element, plural, timeOfDay } from "./dom.js";
import { conditionOf } from "./nodes.js";

const KEPT_EVENTS = 200;

/** @type {ClusterEvent[]} Newest first. */
export const events = [];

/**
 * @param {Tone} tone
 * @param {string} text
 */
export function report(tone, text) {
  const ms = Date.now();
  events.unshift({ ms, tone, text });
  events.splice(KEPT_EVENTS);
  byId("events").prepend(element("li", "", element("time", "", timeOfDay(ms)), element("span", tone, text)));
  byId("events").children[KEPT_EVENTS]?.remove();
}

/** @type {Record<string, string>} */
const NEWS = {
  serving: "is serving",
  silent: "has stopped renewing its lease",
  expired: "lost its lease; its log is being sealed",
  draining: "is draining",
  unreachable: "can't be reached by its peers, or has a defect such as a bad disk",
};

/**
 * Reports the differences, and returns the spans of shards that have a new owner.
 * @param {Status} before
 * @param {Status} after
 */
export function compare(before, after) {
  if (after.term !== before.term) report("warn", `${after.leader} now leads, in term ${after.term}`);
  const old = new Map(before.nodes.map((node) => [node.incarnation, node]));
  for (const node of after.nodes) {
    const [was, { word, tone }] = [old.get(node.incarnation), conditionOf(node)];
    if (!was || conditionOf(was).word !== word) report(tone, `${node.name} ${was ? NEWS[word] : "joined"}`);
    old.delete(node.incarnation);
  }
  for (const node of old.values()) {
    if (node.standing === "draining") report("plain", `${node.name} has left`);
    else report("bad", `${node.name} is out: its log is sealed`);
  }

  const changes = newEpochs(before.shards, after.shards);
  const shards = changes.reduce((sum, { span: [start, end] }) => sum + end - start, 0);
  const heirs = after.nodes.filter((node) => changes.some(({ owner }) => owner === node.incarnation));
  const names = heirs.length > 3 ? plural(heirs.length, "node") : heirs.map(({ name }) => name).join(", ");
  const failedOver = before.nodes.some(
    (node) => conditionOf(node).tone === "bad" || (old.has(node.incarnation) && node.standing !== "draining"),
  );
  if (shards > 0)
    report(
      failedOver ? "good" : "plain",
      `${plural(shards, "shard")} ${failedOver ? "failed over" : "moved"} to ${names}`,
    );
  return changes.map(({ span }) => span);
}

/**
 * @param {ShardRun[]} before In the order of their shards.
 * @param {ShardRun[]} after Likewise.
 */
function newEpochs(before, after) {
  /** @type {{ span: [number, number], owner: string | null }[]} */
  const changes = [];
  for (let [i, j] = [0, 0]; i < before.length && j < after.length;) {
    const [old, run] = [before[i], after[j]];
    const [start, end] = [Math.max(old.span[0], run.span[0]), Math.min(old.span[1], run.span[1])];
    if (start < end && run.epoch > old.epoch) changes.push({ span: [start, end], owner: run.owner });
    if (old.span[1] <= run.span[1]) i++;
    else j++;
  }
  return changes;
}
