// The objects that this process hosts, and the node's orders about them.
//
// User code runs only in an object that the node has granted to this process. workerd may still
// construct others, for a stale alarm timer or a closing socket, and those are inert.

import { apply, construct, defineProperty, deleteProperty, getOwnPropertyDescriptor, getPrototypeOf, sealed, uncurry } from "leasehold:primordials";
import { digitsWithin, fetchLocally, label, namedId, secrets } from "leasehold:namespaces";
import { tagObjects } from "leasehold:ways";

/**
 * @typedef {object} Order
 * @property {"begin" | "check" | "grant" | "revoke" | "wake" | "abort"} do
 * @property {string} namespace
 * @property {string} id
 * @property {string | null} name
 */

const { Response } = globalThis;
const readText = uncurry(Request.prototype.text);
const promiseConstructor = { __proto__: null, value: Promise };
const { parse, stringify } = JSON;
const RESET = "Durable Object reset because it moved or its code was updated.";

/** The name of each granted object, or null if it has none. By namespace and id. */
const grants = sealed(/** @type {Map<string, string | null>} */ (new Map()));
/** Orders on their way into objects. While there are none, requests aren't even looked at. */
let travelling = 0;
/** False in an isolate that workerd has put in place of one that ran out of memory. That has lost the grants. */
let hasBegun = false;
/** Each renews the limit on CPU time. One that fails commits nothing, so the node learns of it only here. */
let alarmsEnded = 0;

/** @param {Order["do"]} order */
function orderUrl(order) {
  return `http://${order}/${secrets.objects}`;
}

/**
 * Wraps an exported class.
 * @param {string} namespace
 * @param {string} className
 * @param {unknown} exported
 */
export function host(namespace, className, exported) {
  const missing = class {
    constructor() {
      throw new TypeError(`This Worker does not export the Durable Object class "${className}".`);
    }
  };
  return new Proxy(typeof exported === "function" ? exported : missing, {
    construct(userClass, args) {
      const ctx = args[0];
      tagObjects(ctx);
      const hex = digitsWithin(namespace, ctx.id);
      // A facet has the id of its parent, or one that its parent chose.
      if (hex === undefined) return construct(userClass, args);
      const name = grants.get(namespace + hex);
      // The node is about to end the process. Calls then fail as retryable, and alarms lose no attempt.
      if (name === undefined && !hasBegun) void ctx.blockConcurrencyWhile(() => new Promise(() => {}));
      if (name === undefined) return obeying(ctx, inert());
      label(ctx.id, hex, name ?? undefined);
      if (name !== null) nameFacets(ctx, namespace, hex, name);
      return obeying(ctx, countingAlarms(construct(userClass, args)));
    },
  });
}

/**
 * A facet inherits its parent's id as workerd knows it, which is without a name. So it is started
 * with an equal id that has one.
 * @param {DurableObjectState} ctx
 * @param {string} namespace
 * @param {string} hex
 * @param {string} name
 */
function nameFacets({ id, facets }, namespace, hex, name) {
  if (!facets) return;
  const native = facets.get;
  /** @param {FacetStartupOptions} options */
  const named = (options) =>
    options?.class && (options.id ?? id) === id ? { class: options.class, id: namedId(namespace, hex, name) } : options;
  /** @type {(facet: string, start: () => FacetStartupOptions | Promise<FacetStartupOptions>) => unknown} */
  const get = (facet, start) => apply(native, facets, [facet, typeof start === "function" ? async () => named(await start()) : start]);
  defineProperty(facets, "get", { value: get, writable: true, configurable: true });
}

function inert() {
  const refuse = () => {
    throw new Error(RESET);
  };
  const ignore = () => {};
  return { fetch: refuse, alarm: refuse, webSocketMessage: ignore, webSocketClose: ignore, webSocketError: ignore };
}

/**
 * workerd reads an instance's handlers once, just after its constructor returns. That one read
 * gets the wrapper, and leaves the instance as it was, so user code sees no trace of it.
 *
 * A frozen instance is served through its nearest prototype that isn't, unless that would be shadowed.
 * @template {object} Instance
 * @param {Instance} instance
 * @param {string} name
 * @param {Function} wrapper
 */
function wrapHandler(instance, name, wrapper) {
  for (let holder = instance; holder; holder = getPrototypeOf(holder)) {
    const own = getOwnPropertyDescriptor(holder, name);
    const isWrapped = defineProperty(holder, name, {
      configurable: true,
      /** @this {Record<string, unknown>} */
      get() {
        if (own) defineProperty(holder, name, own);
        else deleteProperty(holder, name);
        // If workerd never made its read, the next may be for another instance.
        return this === instance ? wrapper : this[name];
      },
    });
    if (isWrapped || own) break;
  }
  return instance;
}

/** @param {{ alarm?: unknown, fetch?: unknown }} instance */
function countingAlarms(instance) {
  const handler = instance.alarm;
  if (typeof handler !== "function") return instance;
  return wrapHandler(instance, "alarm", async (/** @type {unknown[]} */ ...args) => {
    try {
      return await apply(handler, instance, args);
    } finally {
      alarmsEnded++;
    }
  });
}

/**
 * Makes an instance take orders through `fetch`, which unlike RPC reaches every kind of class.
 * @param {DurableObjectState} ctx
 * @param {{ fetch?: unknown }} instance
 */
function obeying(ctx, instance) {
  const handler = instance.fetch;

  /** @param {[Request, ...unknown[]]} args */
  function fetch(...args) {
    if (travelling > 0) {
      const { url } = args[0];
      if (url === orderUrl("abort")) ctx.abort(RESET);
      if (url === orderUrl("wake")) return new Response(null, { status: 204 });
    }
    if (typeof handler !== "function") throw new Error("Handler does not export a fetch() function.");
    return apply(handler, instance, args);
  }

  return wrapHandler(instance, "fetch", fetch);
}

/**
 * Grants and revocations take effect before this returns its promise, so they keep their order.
 * @param {Order} order
 * @returns {Promise<string | null>} What went wrong, if anything.
 */
async function obey({ do: order, namespace, id, name }) {
  if (order === "begin") hasBegun = true;
  if (order === "begin" || order === "check") return hasBegun ? null : "its isolate was replaced, as when it runs out of memory";
  if (order === "grant") grants.set(namespace + id, name);
  if (order === "revoke") grants.delete(namespace + id);
  if (order === "grant" || order === "revoke") return null;
  travelling++;
  try {
    await fetchLocally(namespace, id, orderUrl(order));
    return order === "wake" ? null : "the object answered instead of aborting";
  } catch (error) {
    return order === "wake" ? `${error}` : null;
  } finally {
    travelling--;
  }
}

/** The entrypoint that the node posts orders to. */
export const orders = {
  /**
   * @param {Request} request
   * @param {unknown} _env
   * @param {ExecutionContext<{ secret?: unknown, database?: boolean }>} ctx
   */
  async fetch(request, _env, ctx) {
    if (ctx.props.secret !== secrets.orders) return new Response(null, { status: 403 });
    // Only a D1 database's process, which runs no tenant's JavaScript, takes requests this way.
    const object = ctx.props.database ? request.headers.get("leasehold-object")?.split("/") : undefined;
    if (object) return fetchLocally(object[0], object[1], request);
    const body = readText(request);
    // Without this, `await` would let whatever user code put on `Promise.prototype` choose the orders.
    defineProperty(body, "constructor", promiseConstructor);
    /** @type {Order[]} */
    const given = parse(await body);
    const outcomes = [];
    for (let i = 0; i < given.length; i++) outcomes.push(obey(given[i]));
    return new Response(stringify([await Promise.all(outcomes), alarmsEnded]));
  },
};
