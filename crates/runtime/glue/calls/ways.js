// The two ways from this process to its node.
//
// RPC goes through the gateway, which is one lasting connection. workerd can't send a `fetch` that
// way, so those use what it takes for a debug port, on a connection of the request's or object's own.

import { getPrototypeOf, sealed, uncurry } from "leasehold:primordials";

/** Connections that are remembered at once. When there are more, all are forgotten. */
const MAX_CONNECTIONS = 4096;
/** The longest WebSocket event timeout that workerd accepts. Tags lie just below it. */
const LAST_TAG = 604_800_000;
const TAGS = 1_000_000;

/** @type {NodeBindings} */
let node;
/** @type {Map<number, DebugPortClient>} */
const connections = sealed(new Map());
/** By route. User code can reach routes, so they can't hold connections themselves. */
const lastUsed = sealed(/** @type {WeakMap<object, DebugPortClient>} */ (new WeakMap()));
/** Names the object that is running, or gives 0 outside of one. */
let runningObject = () => 0;

/** @param {NodeBindings} bindings */
export function openWays(bindings) {
  node = bindings;
}

/**
 * Where the methods of `address` are. It travels as the first name in each method's path, and the
 * node takes it off again. Compatibility dates from before RPC have nothing here.
 * @param {string} address
 */
export function gateway(address) {
  return node.gateway[address];
}

/**
 * Whether the gateway can call this method. A path has `catch` and `finally` of its own.
 * @param {string} key
 */
export function fitsGateway(key) {
  return key !== "catch" && key !== "finally";
}

/**
 * A native stub for `address`.
 *
 * A connection belongs to the request or object that opened it, and only closes with it. An
 * object lives long, so it must keep to one. So must a route, whose calls would otherwise race.
 * @param {string} address
 * @param {object} [route]
 * @param {boolean} isProxy A proxy is no object, and workerd logs an error if it is asked which is running.
 * @returns {any}
 */
export function fetcher(address, route, isProxy = false) {
  const again = route && through(lastUsed.get(route), address);
  if (again) return again;
  const owner = isProxy ? 0 : runningObject();
  let connection = connections.get(owner);
  let stub = through(connection, address);
  if (!connection || !stub) {
    if (connections.size >= MAX_CONNECTIONS) connections.clear();
    connection = node.debugPort.connect(node.address);
    connections.set(owner, connection);
    stub = connection.getEntrypoint(address);
  }
  if (route) lastUsed.set(route, connection);
  return stub;
}

/**
 * Makes a call that isn't RPC, on a native stub for `address`.
 * @param {string} address
 * @param {(stub: any) => any} call
 * @param {object} [route]
 * @param {boolean} isProxy
 */
export function callOn(address, call, route, isProxy = false) {
  const result = call(fetcher(address, route, isProxy));
  if (!result.then) return result;
  return result.then(undefined, (/** @type {{ retryable?: boolean } | undefined} */ error) => {
    if (error?.retryable) forgetIfBroken(isProxy ? 0 : runningObject(), route);
    throw error;
  });
}

/**
 * A connection breaks if the node has no room for it, or if the annex that holds it dies. Its stubs then fail
 * just as calls to a lost object do. But the node never calls an empty address retryable.
 * @param {number} owner
 * @param {object} [route]
 */
function forgetIfBroken(owner, route) {
  const connection = (route && lastUsed.get(route)) ?? connections.get(owner);
  const refused = (/** @type {{ retryable?: boolean }} */ { retryable }) => {
    if (!retryable) return;
    if (route) lastUsed.delete(route);
    if (connections.get(owner) === connection) connections.delete(owner);
  };
  through(connection, "")?.fetch("http://nowhere/").catch(refused);
}

/**
 * @param {DebugPortClient | undefined} connection
 * @param {string} address
 */
function through(connection, address) {
  try {
    return connection?.getEntrypoint(address);
  } catch {
    // It belongs to another request, or to an earlier instance of this object.
    return undefined;
  }
}

let isTagging = false;

/**
 * Starts telling objects apart.
 *
 * workerd has no way to ask which object is running. But the WebSocket event timeout is read from
 * and written to the running object, whichever `ctx` is used, so an object that has set none is
 * given one of its own as a tag.
 * @param {DurableObjectState} anyContext
 */
export function tagObjects(anyContext) {
  if (isTagging) return;
  isTagging = true;
  const prototype = getPrototypeOf(anyContext);
  const read = uncurry(prototype.getHibernatableWebSocketEventTimeout);
  const write = uncurry(prototype.setHibernatableWebSocketEventTimeout);
  let tags = 0;
  runningObject = () => {
    try {
      if (read(anyContext) === null) write(anyContext, LAST_TAG - 1 - (tags++ % TAGS));
      return read(anyContext);
    } catch {
      // A stateless entrypoint is running, called through `ctx.exports`.
      return 0;
    }
  };
  prototype.getHibernatableWebSocketEventTimeout = function getHibernatableWebSocketEventTimeout() {
    const timeout = read(this);
    return timeout < LAST_TAG && timeout >= LAST_TAG - TAGS ? null : timeout;
  };
}
