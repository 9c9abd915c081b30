// Says what a module exports, without calling any handler.

import { WorkerEntrypoint, env } from "cloudflare:workers";

/**
 * The names of an object's methods, its ancestors' included.
 * @param {object} object
 */
function methods(object) {
  const names = new Set();
  for (let it = object; it && it !== Object.prototype; it = Object.getPrototypeOf(it)) {
    for (const [name, { value }] of Object.entries(Object.getOwnPropertyDescriptors(it))) {
      if (typeof value === "function" && name !== "constructor") names.add(name);
    }
  }
  return [...names];
}

/** @param {any} value */
function isConstructor(value) {
  try {
    return !!new new Proxy(value, { construct: () => ({}) })();
  } catch {
    return false;
  }
}

/**
 * A handler may be a field of the instance, or come from a getter or a Proxy. This runs at the top level,
 * where a constructor can do no I/O.
 * @param {any} exported
 */
function hiddenHandlers(exported) {
  try {
    const context = { props: {}, exports: {}, waitUntil() {}, passThroughOnException() {} };
    const instance = exported.prototype instanceof WorkerEntrypoint ? new exported(context, env) : exported;
    return ["fetch", "queue", "scheduled"].filter((name) => typeof instance[name] === "function");
  } catch {
    return [];
  }
}

/** @param {Record<string, any>} module */
export function describe(module) {
  const entries = Object.entries(module).map(([name, value]) => {
    // A class may be bound, and have no prototype, or behind a Proxy that refuses to get it.
    const prototype = typeof value === "function" ? Object.getOwnPropertyDescriptor(value, "prototype")?.value : undefined;
    // A class that extends nothing is an object class in the older style.
    const class_ = isConstructor(value) && !(prototype instanceof WorkerEntrypoint);
    const handlers = new Set([...(name === "default" ? hiddenHandlers(value) : []), ...methods(prototype ?? Object(value))]);
    return [name, { class: class_, handlers: [...handlers] }];
  });
  return { fetch: () => Response.json(Object.fromEntries(entries)) };
}
