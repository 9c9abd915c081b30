// Carries a call's depth through an object, so that a loop which passes through one is counted.
//
// An object has one process for callers of every depth. So a call that comes with a depth runs in an async
// context, and whatever is called from that context is told.

import workers from "cloudflare-internal:workers";
import hooks from "node-internal:async_hooks";
import { DEPTH_HEADER, DEPTH_PROPERTY, findDepthWith, withDepth } from "leasehold:depth";
import { apply, defineProperty, getOwnPropertyDescriptor, getPrototypeOf } from "leasehold:primordials";

/** @type {ContextStore<number> | undefined} Made for the first call that has a depth. */
let context;
/** Any that this process hosts will do, to show the node that a header is the glue's. */
let ownNamespace = "";

/**
 * @param {number} depth
 * @param {() => unknown} call
 */
function runAt(depth, call) {
  if (!context) {
    const made = (context = new hooks.AsyncLocalStorage());
    findDepthWith(() => made.getStore() ?? 0);
  }
  return context.run(depth, call);
}

/**
 * Calls an object's `fetch` handler.
 * @param {string} namespace
 * @param {Function} handler
 * @param {object} instance
 * @param {[Request, ...unknown[]]} args
 */
export function fetchAtDepth(namespace, handler, instance, args) {
  const mark = args[0].headers.get(DEPTH_HEADER);
  if (!mark?.startsWith(namespace)) return apply(handler, instance, args);
  return runAt(Number(mark.slice(namespace.length)), () => apply(handler, instance, args));
}

/**
 * Shows workerd the same properties as the instance does, with methods that run at a depth.
 * @param {any} instance
 * @param {number} depth
 */
function atDepth(instance, depth) {
  return new Proxy(new workers.RpcTarget(), {
    getOwnPropertyDescriptor: (_, key) => getOwnPropertyDescriptor(instance, key) && { configurable: true },
    get(_, key) {
      const value = runAt(depth, () => instance[key]);
      if (typeof value !== "function" || value === Reflect.get(Object.prototype, key)) return value;
      return new Proxy(value, { apply: (method, __, args) => runAt(depth, () => apply(method, instance, args)) });
    },
  });
}

/** @param {string} namespace */
export function countLoops(namespace) {
  const isFirst = !ownNamespace;
  ownNamespace = namespace;
  if (!isFirst) return;
  defineProperty(workers.DurableObject.prototype, DEPTH_PROPERTY, {
    get() {
      return new Proxy(new workers.RpcTarget(), { get: (_, key) => atDepth(this, Number(String(key).slice("at ".length))) });
    },
  });
}

let holder = globalThis;
while (!Object.hasOwn(holder, "fetch")) holder = getPrototypeOf(holder);
holder.fetch = new Proxy(holder.fetch, {
  apply(fetch, receiver, args) {
    const depth = context?.getStore();
    return apply(fetch, receiver, depth ? withDepth(args, ownNamespace, depth) : args);
  },
});
