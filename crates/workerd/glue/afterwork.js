// Counts the work that goes on after a response, of which workerd tells nobody.
// src/pool/afterwork.rs is the other end.
//
// A service-worker script gets this on its first line, so comments here have lines to themselves.

import { keepThrough, noteClientLeft } from "leasehold:unawaited";
import { intercept, passWork, watched } from "leasehold:watching";

const QUESTION = "http://afterwork.leasehold.invalid/";

const { Promise: Later, Response: Answer, setTimeout: defer } = globalThis;
const { apply } = Reflect;
// A script's own `function fetch` would replace the global one.
const send = (Object.getPrototypeOf(globalThis).fetch ?? globalThis.fetch).bind(globalThis);

let unfinished = 0;
let hasBegunAny = false;
/** False in an isolate that workerd has put in place of one that ran out of memory. That counts nothing. */
let seesAll = false;
/**
 * A module has its log told of work that fails, and its work put down to its requests.
 * @type {{ failed?: (error: unknown) => void, began?: () => (() => void) | undefined, report?: () => string }}
 */
const hearers = {};

const finish = () => void unfinished--;

function begin() {
  unfinished++;
  const end = hearers.began?.();
  return end ? () => (finish(), end()) : finish;
}

/** @param {Parameters<typeof keepThrough>[0]} holder */
export function watchWaitUntil(holder) {
  keepThrough(holder);
  intercept(holder, "waitUntil", (native, receiver, args) => {
    if (args.length > 0) args[0] = watched(passWork(args[0]), begin, hearers.failed);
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
 * @param {ExecutionContext} context
 */
export function answer({ url }, context) {
  if (url === `${QUESTION}begin` && !seesAll) {
    watchWaitUntil(context);
    seesAll = true;
  }
  if (url === `${QUESTION}left`) noteClientLeft();
  if (url === `${QUESTION}begin` || url === `${QUESTION}left`) return new Answer(null, { status: 204 });
  if (url === `${QUESTION}arrears`) return new Answer(hearers.report?.() ?? "[]");
  if (url !== QUESTION) return undefined;
  // The timer lets the handlers of clients that have just left run first.
  const status = () => (seesAll && unfinished === 0 ? 204 : 409);
  return new Later((resolve) => defer(() => resolve(new Answer(null, { status: status() })), 0));
}
