// Draws the next call. Keys range from hot to so cold that their objects are dropped between calls.

export const pick = (items) => items[Math.floor(Math.random() * items.length)];
const skewed = (count) => Math.floor(count ** Math.random()) - 1;
const chance = (odds) => Math.random() < odds;
const size = () => (chance(0.1) ? pick([9_000, 40_000, 100_000]) : pick([50, 700]));

/** Objects that pass calls on. Each stays busy, so it keeps whatever connection it has. */
const RELAYS = 12;
const WAYS_OUT = ["reply", "fetch", "stream", "error", "object", "kv", "r2", "queue", "caller kv"];

/**
 * The call to make when one has stalled. It has no bulk and needs no second object, whose outage would be added to the first one's.
 * A relay does need one, so it tries a different one each time.
 */
export function plainer(call) {
  if (call.by === "forwarded") return { ...call, key: `${call.run}/sql/${Math.floor(Math.random() * 30)}.` };
  return { ...call, by: call.by && "reply", size: call.size && Math.min(call.size, 700) };
}

const FINALS = { sql: ["dump"], kept: ["dump"], doomed: ["read"], pairs: ["dump"], facet: ["dump"], d1: ["dump"], swap: ["dump"], cell: ["get"], kv: ["list", "get"], r2: ["list", "get"] };

/** The calls that read the whole state of every key in a record. */
export function finalReads(events) {
  const keys = new Map(events.filter(({ store, key }) => key && store in FINALS).map(({ host, store, key, subject }) => [host + key, { host, store, key, subject }]));
  return [...keys.values()].flatMap((key) => FINALS[key.store].map((action) => ({ ...key, action })));
}

export function workload(run, witness) {
  const key = (store, count) => `${run}/${store}/${skewed(count)}.`;
  const log = (store, count, ways) => () => ({
    store,
    key: key(store, count),
    ...(chance(0.5) ? { action: "read" } : { action: "append", size: size(), by: pick(ways), witness }),
  });
  const register = (store, count, reads, large) => () => {
    const action = pick(["put", "put", "put", ...reads, ...reads, ...reads, ...(chance(0.5) ? ["remove"] : [])]);
    return { store, action, key: key(store, count), size: large && chance(0.01) ? large : size() };
  };
  const ways = witness ? [...WAYS_OUT, "outbound", "outbound", "caller outbound"] : WAYS_OUT;
  const mix = [
    [34, log("sql", 300, [...ways, "passed", "door", "lent", "service", "service fetch"])],
    [8, () => ({ store: "sql", key: key("sql", 300), action: "append", size: 50, by: "forwarded", relay: Math.floor(Math.random() * RELAYS) })],
    [2, (store = pick(["sql", "pairs"])) => ({ store, key: key(store, 60), size: 50, action: "burst", ways: Array.from({ length: 6 }, () => pick(["reply", "fetch"])) })],
    [4, log("facet", 12, ["reply"])],
    [14, () => ({ store: "kv", action: chance(0.08) ? "put" : "get", key: `${run}/kv/hot.`, size: 50 })],
    [6, () => ({ store: "r2", action: chance(0.3) ? "put" : "get", ranged: chance(0.5), key: `${run}/r2/hot.`, size: pick([700, 40_000, 100_000]) })],
    [12, log("pairs", 60, ways)],
    [5, log("d1", 4, ["reply"])],
    [5, log("swap", 12, ["reply"])],
    [8, register("cell", 30, ["get"], 4_000_000)],
    [12, register("kv", 200, ["get", "list"], 4_300_000)],
    [12, register("r2", 200, ["get", "get", "list"], 5_300_000)],
    [8, register("cache", 30, ["get"])],
    [3, () => ({ store: "timer", action: "arm", ...pick(TIMERS) })],
    [10, () => ({ store: "queue", action: "send", fate: pick(["ack", "ack", "ack", "retry", "poison", "once", "once", "once"]), delay: pick([0, 0, 0, 5000]) })],
    [3, () => ({ store: "plain", action: "ping" })],
  ].flatMap(([weight, draw]) => Array(weight).fill(draw));
  return () => pick(mix)();
}

const TIMERS = [
  { delay: 0, rounds: 3 },
  { delay: 1500, rounds: 4 },
  { delay: 12_000, rounds: 2 },
  { delay: 25_000, rounds: 1 },
  { delay: 20_000, rounds: 1, cancel: true },
];
