// Tells lanes.js which `blockConcurrencyWhile` a call is made in, and which fetches such a block may hold up.

import hooks from "node-internal:async_hooks";
import { countBlock, watchBlocksWith } from "leasehold:lanes";
import { apply, getPrototypeOf } from "leasehold:primordials";

const nativeFetch = globalThis.fetch.bind(globalThis);

/** @type {ContextStore<number> | undefined} */
let context;

/** @param {DurableObjectState} anyContext */
export function numberBlocks(anyContext) {
  if (context) return;
  const made = (context = new hooks.AsyncLocalStorage());
  watchBlocksWith({
    running: () => made.getStore() ?? 0,
    // It waits for the same gates as any other `fetch`, and goes nowhere.
    fetchesSent: () => nativeFetch("data:,", { method: "HEAD" }),
  });
  const prototype = getPrototypeOf(anyContext);
  prototype.blockConcurrencyWhile = new Proxy(prototype.blockConcurrencyWhile, {
    apply(native, receiver, args) {
      const work = args[0];
      return apply(native, receiver, typeof work === "function" ? [() => made.run(countBlock(), work)] : args);
    },
  });
}
