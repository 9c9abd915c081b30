// Calls that need not leave this process: those on an object that is granted to it.
//
// The node allows them only once every output of the process waits for all of its commits, since it
// no longer sees which object has heard from which. Each call chooses anew, so a stub outlives a grant.

import { sealed } from "leasehold:primordials";
import { isObjectRunning } from "leasehold:ways";

/**
 * @typedef {object} Grant
 * @property {string} namespace
 * @property {string} id
 * @property {string | null} name
 * @property {() => any} stub Makes a native stub. One that has seen a reset stays broken, so none is kept.
 * @property {boolean} isReady Whether an instance has been made under it. Until then, any that it has is inert.
 * @property {boolean} isOpen False once the grant is about to end.
 * @property {boolean} isCrowded Whether the node has many calls on it too.
 * @property {boolean} isRevoked
 * @property {number} running Native calls with no result yet. One whose request was cancelled stays counted.
 * @property {number} calls Native calls since the node was last told.
 */

/** @typedef {import("leasehold:lanes").Route} Route */

/** Further calls go through the node, which decides when an object is overloaded. */
const MOST_RUNNING = 256;

export const RESET = "Durable Object reset because it moved or its code was updated.";

/** By namespace and id. */
export const grants = sealed(/** @type {Map<string, Grant>} */ (new Map()));
const called = sealed(/** @type {Set<Grant>} */ (new Set()));
let areAllowed = false;
let areHandlersHeld = false;

/** @param {boolean} allowed */
export function allowNativeCalls(allowed) {
  areAllowed = allowed;
}

/**
 * While a move holds outside calls, handlers' go through the node to be held too.
 * @param {boolean} held
 */
export function holdHandlers(held) {
  areHandlersHeld = held;
}

/** Each object's native calls since this was last asked, and whether any is still running. */
export function takeNativeCalls() {
  /** @type {[string, string, number, boolean][]} */
  const counts = [];
  called.forEach((grant) => {
    counts[counts.length] = [grant.namespace, grant.id, grant.calls, grant.running > 0];
    grant.calls = 0;
    if (grant.running === 0 || grant.isRevoked) called.delete(grant);
  });
  return counts;
}

/**
 * The grant under which the route's next call may be native.
 *
 * A native call arrives before any that is on its way through the node, so it must not follow one. workerd
 * also lets a native `fetch` and RPC overtake each other, so the later of those takes the longer way.
 * @param {Route} route
 * @param {"fetch" | "rpc"} kind
 */
export function nativeGrant(route, kind) {
  route.isFromHandler = areHandlersHeld && !isObjectRunning();
  if (!areAllowed || route.isFromHandler || route.lane || route.key === undefined) return undefined;
  const grant = grants.get(route.key);
  if (!grant?.isReady || !grant.isOpen || grant.isCrowded || grant.running >= MOST_RUNNING) return undefined;
  // Only the node can give an object its name.
  if (route.isNamed && grant.name === null) return undefined;
  return route.running && route.kind !== kind ? undefined : grant;
}

/**
 * @param {Grant} grant
 * @param {Route} route
 * @param {"fetch" | "rpc"} kind
 * @param {(stub: any) => any} call
 */
export function callNatively(grant, route, kind, call) {
  const result = call(grant.stub());
  const finish = () => {
    grant.running--;
    route.running = (route.running ?? 1) - 1;
  };
  const fail = (/** @type {any} */ error) => {
    finish();
    // This handler is the first, so the caller's own find the mark.
    if (typeof error === "object" && error && (grant.isRevoked || error.message === RESET)) error.retryable = true;
  };
  grant.running++;
  route.running = (route.running ?? 0) + 1;
  route.kind = kind;
  if (grant.calls++ === 0) called.add(grant);
  result.then(finish, fail);
  return result;
}
