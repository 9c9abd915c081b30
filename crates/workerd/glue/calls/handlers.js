// Runs visitors' requests in a process that hosts objects, and points out those that had no need to be here.

import workers from "cloudflare-internal:workers";
import { objectCalls } from "leasehold:stubs";

/** crates/runtime/src/relay.rs takes it off again. */
const NO_OBJECTS = "leasehold-no-objects";

const { Promise, Response } = globalThis;

/** @type {((request: Request, env: unknown, ctx: unknown) => unknown) | undefined} */
let handler;

/** Whether the function has a `fetch` handler of a kind that can be called from here. */
export const hasHandler = () => handler !== undefined;

/** @param {Response} response */
function marked(response) {
  try {
    response.headers.set(NO_OBJECTS, "1");
    return response;
  } catch {
    // The headers of one that was fetched can't be changed.
    return marked(new Response(response.body, response));
  }
}

/**
 * The entrypoint that the node sends visitors' requests to.
 * @param {any} exported The function's default export.
 */
export function handlers(exported) {
  try {
    if (typeof exported !== "function") {
      const method = exported?.fetch;
      if (typeof method === "function") handler = (...args) => Reflect.apply(method, exported, args);
    } else if (exported.prototype instanceof workers.WorkerEntrypoint && typeof exported.prototype.fetch === "function") {
      handler = (request, env, ctx) => new exported(ctx, env).fetch(request);
    }
  } catch {
    // An export that resists being looked at runs apart, where workerd calls it itself.
  }
  return {
    /**
     * @param {Request} request
     * @param {unknown} env
     * @param {unknown} ctx
     */
    fetch(request, env, ctx) {
      const before = objectCalls();
      // A refusal says nothing of what the path's other requests do.
      const judge = (/** @type {unknown} */ response) =>
        objectCalls() === before && response instanceof Response && response.status >= 200 && response.status < 400 ? marked(response) : response;
      return Promise.resolve(handler?.(request, env, ctx)).then(judge);
    },
  };
}
