// Tells the node which request or event printed a line, and how each event ended. runtime/src/output/marks.rs is the other end.
//
// A handler runs in an async context. Nothing else is done for a request until it prints or throws.

import workers from "cloudflare-internal:workers";
import hooks from "node-internal:async_hooks";
import { apply, defineProperty, getOwnPropertyDescriptor, getPrototypeOf, uncurry } from "leasehold:primordials";
import { showTicket } from "leasehold:tickets";
import { findRaysWith } from "leasehold:ways";

/** @typedef {Request | string} Running A request, or the ray that was made for another event. */

const MARK = "\x1e";
const LONGEST_STACK = 4096;
const MOST_CAUSES = 3;

const { Promise: NativePromise, Proxy: Wrapper, String: text } = globalThis;
const { stringify } = JSON;
const { now } = Date;
const randomUUID = crypto.randomUUID.bind(crypto);
const then = uncurry(Promise.prototype.then);
const isRay = RegExp.prototype.test.bind(/^[\da-f]{16}$/);
const print = console.log.bind(console);
/** @type {ContextStore<Running>} */
const context = new hooks.AsyncLocalStorage();

/** @type {() => string | undefined} */
let runningObject = () => undefined;

/** @param {typeof runningObject} read */
export function describeObjectsWith(read) {
  runningObject = read;
}

export const runningEvent = () => context.getStore();

/** @type {((request: Request) => void) | undefined} */
let hearAnswer;

/** @param {typeof hearAnswer} hear Is told when a `fetch` handler has given its answer. */
export function hearAnswersWith(hear) {
  hearAnswer = hear;
}

/** @type {Tracing | undefined} Set if the process exports spans. */
let spans;

/** @param {Tracing} tracing */
export function markSpansOf(tracing) {
  spans = tracing;
}

/** @param {Running | undefined} running */
const rayOf = (running) => (typeof running === "string" ? running : running?.headers.get("cf-ray"));

findRaysWith(() => {
  try {
    const ray = rayOf(context.getStore());
    // A caller on a service binding may have put anything in that header.
    return ray && isRay(ray) ? ray : undefined;
  } catch {
    return undefined;
  }
});

/** @param {Running} running */
function markSpan(running) {
  try {
    spans?.getActiveSpan()?.setAttributes({ "leasehold.ray": rayOf(running) ?? undefined });
  } catch {
    // The function has called its own handler, with something other than a request.
  }
}

/** See logbook/src/ray.rs. */
const newRay = () => (((now() / 60000) & 0xffff) + 0x10000).toString(16).slice(1) + randomUUID().slice(-12);

/**
 * It may begin a format, so it has no percent sign.
 * @param {Running | undefined} running
 * @param {object} [event]
 */
function mark(running, event) {
  return MARK + stringify({ ray: rayOf(running), object: runningObject(), event }).replaceAll("%", "\\u0025") + MARK;
}

for (const level of /** @type {const} */ (["debug", "error", "info", "log", "warn"])) {
  console[level] = new Wrapper(console[level], {
    apply(native, receiver, args) {
      try {
        const start = mark(context.getStore());
        args = typeof args[0] === "string" ? [`${start} ${args[0]}`, ...args.slice(1)] : [start, ...args];
      } catch {
        // The line matters more than its cause.
      }
      return apply(native, receiver, args);
    },
  });
}

/** @type {Record<string, (event: any) => string>} */
const DETAILS = {
  fetch: () => "",
  alarm: (alarm) => (alarm?.retryCount ? `retry ${alarm.retryCount}` : ""),
  queue: ({ queue, messages }) => `${queue}: ${messages.length} ${messages.length === 1 ? "message" : "messages"}`,
  scheduled: ({ cron }) => cron,
};

/**
 * An error's stack and those of its causes, or another value's fields.
 * @param {any} thrown
 * @returns {string}
 */
function describe(thrown, causes = MOST_CAUSES) {
  const cause = causes > 0 ? thrown?.cause : undefined;
  const more = cause === undefined ? "" : `\nCaused by: ${describe(cause, causes - 1)}`;
  return (text(thrown?.stack ?? fields(thrown)) + more).slice(0, LONGEST_STACK);
}

/** @param {unknown} value */
function fields(value) {
  try {
    return typeof value === "object" ? stringify(value) : value;
  } catch {
    return value;
  }
}

/**
 * Tells of an exception that no handler threw. Its context is that of the request that began the work.
 * @param {unknown} thrown
 */
export function logFailure(thrown) {
  try {
    print(mark(context.getStore(), { handler: "", detail: "", took_ms: 0, thrown: describe(thrown) }));
  } catch {
    // It can't be described.
  }
}

// Without the flag, workerd also reports rejections that are about to be handled.
if (Cloudflare.compatibilityFlags?.unhandled_rejection_after_microtask_checkpoint) {
  addEventListener("unhandledrejection", ({ reason }) => logFailure(reason));
}

/**
 * Calls a handler, and gives what it does. It sees no difference.
 * @param {string} handler
 * @param {any} event Its first argument.
 * @param {() => unknown} call
 */
export function logged(handler, event, call) {
  const [running, began] = [handler === "fetch" ? event : newRay(), now()];
  /** @param {any[]} thrown */
  const end = (...thrown) => {
    try {
      const stack = thrown.length > 0 ? describe(thrown[0]) : undefined;
      print(mark(running, { handler, detail: DETAILS[handler](event), took_ms: now() - began, thrown: stack }));
    } catch {
      // workerd prints an exception too.
    }
  };
  markSpan(running);
  let result;
  try {
    result = context.run(running, call);
  } catch (error) {
    end(error);
    throw error;
  }
  const succeed = handler === "fetch" ? () => hearAnswer?.(event) : () => end();
  if (result instanceof NativePromise && getPrototypeOf(result) === NativePromise.prototype) void then(result, succeed, end);
  else succeed();
  return result;
}

/**
 * Wraps the handlers of a module's default export where they are, so that `this` stays what it was.
 * @param {any} exported
 */
export function logHandlers(exported) {
  try {
    const prototype = typeof exported === "function" ? getOwnPropertyDescriptor(exported, "prototype")?.value : undefined;
    const instance = prototype instanceof workers.WorkerEntrypoint ? prototype : exported;
    for (const handler of ["fetch", "queue", "scheduled"]) wrap(instance, handler);
  } catch {
    // A Proxy may refuse to be looked at. Its lines then have no ray.
  }
}

/**
 * @param {any} holder
 * @param {string} handler
 */
function wrap(holder, handler) {
  while (holder && !getOwnPropertyDescriptor(holder, handler)) holder = getPrototypeOf(holder);
  const own = holder && getOwnPropertyDescriptor(holder, handler)?.value;
  if (typeof own !== "function") return;
  const value = new Wrapper(own, {
    // One handler may call another, as a router calls its own `fetch`.
    apply(native, receiver, args) {
      if (context.getStore()) return apply(native, receiver, args);
      const result = logged(handler, args[0], () => apply(native, receiver, args));
      return handler === "fetch" ? showTicket(args[0], result) : result;
    },
  });
  defineProperty(holder, handler, { value });
}
