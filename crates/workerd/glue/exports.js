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
 * A handler may be a field of the instance, or come from a getter or a Proxy. Other fields may need a request, as
 * a random value does. The node takes no connection from this process, so a constructor's I/O goes nowhere.
 * @param {any} exported
 * @param {ExecutionContext} context
 */
function hiddenHandlers(exported, context) {
  try {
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
    return [name, { class: class_, handlers: methods(prototype ?? Object(value)) }];
  });
  return /** @type {ExportedHandler} */ ({
    fetch(_, __, context) {
      const all = Object.fromEntries(entries);
      if (all.default) all.default.handlers = [...new Set([...hiddenHandlers(module.default, context), ...all.default.handlers])];
      return Response.json(all);
    },
  });
}
