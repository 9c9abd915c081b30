// Gives a function `ctx.cache`, and the `cache` of `cloudflare:workers`, which stock workerd leaves undefined.
// services/src/cache/workers/asking.rs is the other end.

import workers from "cloudflare-internal:workers";
import { cacheFetchesWith } from "leasehold:entrypoints";
import { cachedFetch } from "leasehold:inner";
import { apply, defineProperty, getOwnPropertyDescriptor } from "leasehold:primordials";
import { NOTHING } from "leasehold:stubs";
import { intercept } from "leasehold:watching";

const { stringify } = JSON;

/** @type {Fetcher} */
let node;

/** @param {{ node: Fetcher, entrypoints: { named: Record<string, boolean>, others: boolean } }} bindings */
export function connect(bindings) {
  ({ node } = bindings);
  const { named, others } = bindings.entrypoints;
  cacheFetchesWith((name, props, stub) => ((Object.hasOwn(named, name) ? named[name] : others) ? cachedFetch(node, name, props, stub) : undefined));
  return NOTHING;
}

/**
 * @param {string} action
 * @param {any} options
 */
async function ask(action, options) {
  const { tags, pathPrefixes, purgeEverything } = options;
  const body = stringify({ tags, pathPrefixes, purgeEverything });
  /** @type {{ success: boolean, errors: object[] }} */
  const { success, errors } = await (await node.fetch(`http://cache/${action}`, { method: "POST", body })).json();
  return { success, errors };
}

class CacheContext {
  /** @param {unknown} options */
  purge(options) {
    return ask("purge", options);
  }

  /** @param {unknown} options */
  invalidate(options) {
    return ask("invalidate", options);
  }
}

const cache = new CacheContext();

/** @param {any} context Each has a property of its own, so no prototype can give it. */
function give(context) {
  if (typeof context === "object" && context && getOwnPropertyDescriptor(context, "cache")) context.cache ??= cache;
}

defineProperty(workers, "getCtxCache", { value: () => cache });

// Its constructor assigns this.
defineProperty(workers.WorkerEntrypoint.prototype, "ctx", {
  set(value) {
    give(value);
    defineProperty(this, "ctx", { value, writable: true, enumerable: true, configurable: true });
  },
});

/** @param {Record<string, unknown>} module */
export function offerCache(module) {
  for (const handlers of Object.values(module).filter((it) => typeof it === "object")) {
    for (const handler of ["fetch", "queue", "scheduled", "email"]) {
      try {
        intercept(handlers, handler, (native, receiver, args) => (give(args[2]), apply(native, receiver, args)));
      } catch {
        // It is frozen, or a Proxy. The import still works.
      }
    }
  }
}
