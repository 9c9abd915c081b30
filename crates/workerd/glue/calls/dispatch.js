// A dispatch namespace's binding. Its stubs are those of a service binding, with the script's name in their address.

import { connectStubs, stubForService } from "leasehold:stubs";

let hasWarnedOfLimits = false;

/**
 * Refuses what JSON would change without a word, such as a stub or a `Map`.
 * @this {any}
 * @param {string} key
 */
function onlyJson(key) {
  const value = this[key];
  const isPlain = value !== Object(value) || Array.isArray(value) || [Object.prototype, null].includes(Object.getPrototypeOf(value));
  if (!isPlain) throw new TypeError(`Leasehold can give a dispatched Worker only JSON as props, and "${key}" is not.`);
  return value;
}

/** @param {NodeBindings & { binding: string }} bindings */
export function dispatchNamespace(bindings) {
  connectStubs(bindings);
  const { binding } = bindings;
  return new (class DispatchNamespace {
    /**
     * @param {unknown} name
     * @param {{ props?: unknown }} [args]
     * @param {{ limits?: object }} [options]
     */
    get(name, args, options) {
      if (!hasWarnedOfLimits && Object.values(options?.limits ?? {}).some(Boolean)) {
        hasWarnedOfLimits = true;
        console.warn("Leasehold ignores the limits given to a dispatch namespace. Set limits.cpu_ms in each script's upload.");
      }
      return stubForService(`script ${JSON.stringify([binding, `${name}`.slice(0, 256).toWellFormed(), JSON.stringify(args?.props, onlyJson)])}`);
    }
  })();
}
