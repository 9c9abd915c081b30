// Counts the work that goes on after a response, of which workerd tells nobody.
// src/pool/afterwork.rs is the other end.
//
// A service-worker script gets this on its first line, so comments here have lines to themselves.

const QUESTION = "http://afterwork.leasehold.invalid/";

// A script's own declarations may hide these names, and `function fetch` would replace that one.
const { Object, Promise, Proxy, Reflect, Response, setTimeout } = globalThis;
const { apply } = Reflect;
const { then } = Promise.prototype;
const send = (Object.getPrototypeOf(globalThis).fetch ?? globalThis.fetch).bind(globalThis);

let unfinished = 0;
let hasBegunAny = false;
/** False in an isolate that workerd has put in place of one that ran out of memory. That counts nothing. */
let seesAll = false;

const finish = () => void unfinished--;

/**
 * Returns what `waitUntil` should get in place of `work`.
 * @param {any} work
 * @returns {any}
 */
function counted(work) {
  if (typeof work?.then !== "function") return work;
  try {
    apply(then, work, [finish, finish]);
    unfinished++;
    return work;
  } catch {
    // It only looks like a promise, as the result of an RPC does.
  }
  // Its `then` may be what starts it, so that is called once, and only if workerd would call it.
  // oxlint-disable-next-line no-thenable
  return { then: (/** @type {unknown[]} */ ...outcomes) => apply(then, counted(Promise.resolve(work)), outcomes) };
}

/**
 * @param {any} holder An object that has or inherits the method.
 * @param {string} name
 * @param {(native: Function, receiver: unknown, args: unknown[]) => unknown} call
 */
function intercept(holder, name, call) {
  if (!holder?.[name]) return;
  while (!Object.hasOwn(holder, name)) holder = Object.getPrototypeOf(holder);
  holder[name] = new Proxy(holder[name], { apply: call });
}

/** @param {object} holder */
export function watchWaitUntil(holder) {
  intercept(holder, "waitUntil", (native, receiver, args) => {
    if (args.length > 0) args[0] = counted(args[0]);
    apply(native, receiver, args);
    if (hasBegunAny) return;
    hasBegunAny = true;
    // The watchdog must allow for such work, and can't ask a process that is computing.
    apply(native, receiver, [send(QUESTION).catch(() => (hasBegunAny = false))]);
  });
}

// A beacon's end can't be seen, so it never finishes.
intercept(/** @type {any} */ (globalThis).navigator, "sendBeacon", (...call) => (unfinished++, apply(...call)));

/**
 * Answers the node, and gives nothing for anyone else's request. The node's first question comes
 * before any other request, since the prototype of a `ctx` can be had only from a `ctx`.
 * @param {Request} request
 * @param {object} context
 */
export function answer({ url }, context) {
  if (url === `${QUESTION}begin` && !seesAll) {
    watchWaitUntil(context);
    seesAll = true;
  }
  if (url === `${QUESTION}begin`) return new Response(null, { status: 204 });
  if (url !== QUESTION) return undefined;
  // The timer lets the handlers of clients that have just left run first.
  const status = () => (seesAll && unfinished === 0 ? 204 : 409);
  return new Promise((resolve) => setTimeout(() => resolve(new Response(null, { status: status() })), 0));
}
