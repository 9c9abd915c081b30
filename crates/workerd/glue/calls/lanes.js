// Keeps the calls on one stub in order. crates/calls/src/order.rs is the other end.
//
// A run of RPCs that take the same way reaches the node in order, and is a lane. workerd keeps no
// order between those and a `fetch`, so each `fetch` is a lane of its own. Every lane names the
// one before it, and the node waits for that to end.
//
// An object's `fetch` sets out in a later turn, which a `blockConcurrencyWhile` puts off. A call in that block must go
// first, as in stock workerd, or each would wait for the other.

import { callOn, fetcher, fitsGateway, gateway, isObjectRunning, origin, runningTag } from "leasehold:ways";

/** Longer than the node holds a call, and shorter than it remembers a lane. */
const RECENT_MS = 15_000;
const REOPEN_MS = 1000;
/** Half as long as the node waits for a lane. */
const HELD_UP_MS = 2500;
/** Stands for the block of a `fetch` that a call has gone ahead of. */
const PASSED = Infinity;

const { now } = Date;
const { max } = Math;
const [startBlockTimer, stopBlockTimer] = [setTimeout.bind(globalThis), clearTimeout.bind(globalThis)];
const ignore = () => {};
/** It keeps up with the clock, since the node remembers the lanes of an isolate that workerd has replaced. */
let lastLane = 0;
let isGatewayOpen = false;
let nextOpening = 0;
let blocksBegun = 0;
/** @type {Blocks | undefined} Present where objects run. */
let blocks;
/** @type {(hasBody: boolean) => (() => void) | undefined} Keeps the running request from ending, and gives what lets it. */
let keepRequest = Reflect.get(globalThis, "__leasehold_keep") ?? (() => undefined);
// That is how a service-worker script's glue, which can't import, is given it.
Reflect.deleteProperty(globalThis, "__leasehold_keep");
/** @type {Map<Route, number>} Those on which an RPC waits for a `fetch` that may not have set out, with their objects' tags. */
const waiting = new Map();

/** Call it as a block begins. It gives the block's number. */
export const beginBlock = () => ++blocksBegun;

/**
 * Call it in a block that awaits something. That may be an RPC which waits for a `fetch` that the block holds up, or it may
 * outlast the node's patience with such an RPC. So those go ahead, but only once the block has lasted.
 * @param {number} block
 * @returns {() => void} Call it as the block ends.
 */
export function limitBlock(block) {
  const tag = waiting.size && runningTag();
  /** @type {ReturnType<typeof startBlockTimer>[]} */
  const timers = [];
  waiting.forEach((owner, route) => {
    const [oldest] = owner === tag ? (route.unsent?.entries().find(([, lastBlock]) => lastBlock < block) ?? []) : [];
    if (oldest) timers.push(startBlockTimer(() => passFetches(route, block), oldest.began + HELD_UP_MS - now()));
  });
  return () => timers.forEach((timer) => stopBlockTimer(timer));
}

/** @param {Blocks} given */
export function watchBlocksWith(given) {
  blocks = given;
}

/** @param {typeof keepRequest} keep */
export function keepRequestsWith(keep) {
  keepRequest = keep;
}

/**
 * @typedef {object} Blocks
 * @property {() => number} running The number of the block that the running code is in, or 0.
 * @property {() => Promise<unknown>} fetchesSent Settles once the running object's fetches so far have set out.
 */

/**
 * @typedef {object} Lane
 * @property {number} id
 * @property {number} stub
 * @property {number} after The lane that must end before this one starts, or 0. Its own id if that lane is
 *   too old to be waited for.
 * @property {number} began
 * @property {(address: string, route: Route) => any} [way] What its RPCs take, if more may follow.
 */

/**
 * @typedef {object} Route
 * @property {string} target
 * @property {number} stub Tells stubs apart. Zero for one whose calls keep no order.
 * @property {import("leasehold:retries").Retries} [retries] Present if its calls may be sent again.
 * @property {Lane | undefined} lane The latest, unless all its calls are known to have started.
 * @property {Map<Lane, number>} [unsent] Its fetches that may not have set out, each with the last block that it doesn't wait for.
 */

/** @param {Lane} lane */
const isRecent = (lane) => now() - lane.began < RECENT_MS;

/**
 * As crates/calls/src/address.rs reads it. A call in no lane keeps no order.
 * @param {string} target
 * @param {Lane} [lane]
 */
export function addressOf(target, lane, isLast = false) {
  if (!lane) return `0 0 0 false ${target}`;
  return `${lane.stub} ${lane.id} ${lane.after && (isRecent(lane) ? lane.after : lane.id)} ${isLast} ${target}`;
}

/** @param {Lane} [lane] */
const endOf = (lane) => addressOf("nowhere", lane, true);

/**
 * Tells the node not to wait for a lane's call. That still runs if it does arrive.
 * @param {Route} route
 * @param {Lane | undefined} lane
 * @param {boolean} [isProxy]
 */
function endEarly(route, lane, isProxy) {
  const end = endOf(lane);
  (gateway(end)?.nothing() ?? fetcher(end, route, isProxy).fetch("http://nowhere/")).then(ignore, ignore);
}

/**
 * @param {Route} route
 * @param {Lane} lane
 */
function noteUntilSent(route, lane) {
  const unsent = (route.unsent ??= new Map()).set(lane, blocksBegun);
  // Once its lane has been ended, only the connection that it takes keeps later fetches behind it.
  const forget = () => {
    if (unsent.get(lane) !== PASSED) unsent.delete(lane);
    if (!hasUnsent(route)) waiting.delete(route);
  };
  blocks?.fetchesSent().then(forget, forget);
}

/** @param {Route} route */
function hasUnsent({ unsent }) {
  if (unsent) for (const lastBlock of unsent.values()) if (lastBlock !== PASSED) return true;
  return false;
}

/**
 * Lets later calls go ahead of the fetches that this block holds up.
 * @param {Route} route
 * @param {number} block
 */
function passFetches(route, block) {
  route.unsent?.forEach((lastBlock, lane, unsent) => {
    if (block <= lastBlock) return;
    unsent.set(lane, PASSED);
    endEarly(route, lane);
  });
  if (!hasUnsent(route)) waiting.delete(route);
}

/** @param {Route} route */
function passBlockedFetches(route) {
  if (route.unsent?.size) passFetches(route, blocks?.running() ?? 0);
}

/**
 * Ends a route's lane and starts the next.
 * @param {Route} route
 * @param {Lane["way"]} way
 */
function change(route, way) {
  const last = route.lane;
  last?.way?.(endOf(last), route)?.nothing?.().then(ignore, ignore);
  const id = (lastLane = max(lastLane + 1, now() * 1000));
  const after = !last ? 0 : last.way || isRecent(last) ? last.id : id;
  return (route.lane = { id, stub: route.stub, after, began: now(), way });
}

/**
 * Each call that finds the gateway unconnected makes a connection of its own, which is never closed. So one that means
 * nothing goes first. It is repeated if its request ends before its answer, or the node has no room.
 */
function openGateway() {
  if (now() < nextOpening) return false;
  nextOpening = now() + REOPEN_MS;
  gateway(endOf())?.nothing().catch((/** @type {{ retryable?: boolean }} */ { retryable }) => (isGatewayOpen ||= !retryable));
  return false;
}

/** Compatibility dates from before RPC never open it. */
export const canUseGateway = () => isGatewayOpen || openGateway();

/**
 * A remote method or property, to be used at once: its lane may end with the stub's next call.
 * @param {Route} route
 * @param {string} key
 */
export function remoteProperty(route, key) {
  passBlockedFetches(route);
  if (hasUnsent(route)) waiting.set(route, runningTag());
  const way = fitsGateway(key) && canUseGateway() ? gateway : fetcher;
  const lane = route.lane?.way === way ? route.lane : change(route, way);
  return way(origin() + addressOf(route.target, lane), route)?.[key];
}

/**
 * The address for exactly one call.
 * @param {Route} route
 */
export function alone(route) {
  return addressOf(route.target, change(route, undefined), true);
}

/**
 * Makes a `fetch`, or another call that isn't RPC.
 * @param {Route} route
 * @param {(stub: any) => any} call
 * @param {"native" | "packed" | "proxied"} kind
 * @param {typeof callOn} way
 * @param {boolean} hasBody
 */
export function send(route, call, kind, way = callOn, hasBody = false) {
  passBlockedFetches(route);
  const [address, isProxy] = [alone(route), kind === "proxied"];
  const lane = /** @type {Lane} */ (route.lane);
  // An object's calls outlive the event that made them. A proxy's caller is kept by workerd until the proxy has read its body.
  const release = (isProxy ? hasBody : !isObjectRunning()) ? keepRequest(hasBody) : undefined;
  const settle = () => {
    release?.();
    route.unsent?.delete(lane);
  };
  /** The call may not have been sent, as when its URL is invalid. Its lane must end all the same. */
  const failed = (/** @type {unknown} */ error) => {
    settle();
    endEarly(route, lane, isProxy);
    throw error;
  };
  const answered = (/** @type {unknown} */ answer) => {
    settle();
    if (route.lane === lane) route.lane = undefined;
    return answer;
  };
  try {
    const result = way(address, call, route, isProxy);
    if (!result.then) {
      settle();
      return result;
    }
    if (kind === "native" && isObjectRunning()) noteUntilSent(route, lane);
    return result.then(answered, failed);
  } catch (error) {
    return failed(error);
  }
}
