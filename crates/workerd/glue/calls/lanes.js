// Keeps the calls on one stub in order. crates/calls/src/order.rs is the other end.
//
// A run of RPCs that take the same way reaches the node in order, and is a lane. workerd keeps no
// order between those and a `fetch`, so each `fetch` is a lane of its own. Every lane names the
// one before it, and the node waits for that to end.

import { callOn, fetcher, fitsGateway, gateway, origin } from "leasehold:ways";

/** Longer than the node holds a call, and shorter than it remembers a lane. */
const RECENT_MS = 15_000;
const REOPEN_MS = 1000;

const { now } = Date;
const { max } = Math;
const ignore = () => {};
/** It keeps up with the clock, since the node remembers the lanes of an isolate that workerd has replaced. */
let lastLane = 0;
let isGatewayOpen = false;
let nextOpening = 0;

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
 * @property {Lane | undefined} lane The latest, unless all its calls are known to have started.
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
 * @param {boolean} [isProxy]
 * @param {typeof callOn} way
 */
export function send(route, call, isProxy, way = callOn) {
  const address = alone(route);
  const { lane } = route;
  /** The call may not have been sent, as when its URL is invalid. Its lane must end all the same. */
  const failed = (/** @type {unknown} */ error) => {
    const end = endOf(lane);
    (gateway(end)?.nothing() ?? fetcher(end, route, isProxy).fetch("http://nowhere/")).then(ignore, ignore);
    throw error;
  };
  const answered = (/** @type {unknown} */ answer) => {
    if (route.lane === lane) route.lane = undefined;
    return answer;
  };
  try {
    const result = way(address, call, route, isProxy);
    return result.then ? result.then(answered, failed) : result;
  } catch (error) {
    return failed(error);
  }
}
