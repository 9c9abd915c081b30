// Sends a call again if it was cut and its method is marked with `retryable()`. marks.js is the object's end.
//
// Only the object's own code can say what is marked, so it is asked before each retry. No answer means no retry.
// A deploy may come between that answer and the retry, so the retry says what it is, and the object looks again.
// A service-worker script gets this on its first line, so comments here have lines to themselves.

import { isInMemory, mayBeIterated, optionsBeside } from "leasehold:bodies";
import { apply, getPrototypeOf } from "leasehold:primordials";

/** An object's method that takes another's name, and gives back its own if that one is marked. */
export const MARK_QUESTION = "__leasehold_is_retryable";
/** An object's method that takes another's name and arguments, and calls that one only if it is marked. */
export const RETRY_METHOD = "__leasehold_retry";
/** The same for a `fetch`. It holds the object's id. */
export const RETRY_HEADER = "leasehold-retry";
/** The message with which either refuses. */
export const NOT_MARKED = "This call was not repeated, since its method is no longer marked with retryable().";
/** Cloudflare's. */
const USUAL_RETRIES = { maxRetries: 4, timeoutMs: 10_000 };
const FIRST_PAUSE_MS = 100;

const [SpareRequest, OneOffStream] = [Request, ReadableStream];
const [startRetryTimer, stopRetryTimer] = [setTimeout.bind(globalThis), clearTimeout.bind(globalThis)];
const [readClock, copyValue] = [Date.now, structuredClone.bind(globalThis)];

let hasMarks = false;
export const noteMarks = () => void (hasMarks = true);

/**
 * @typedef {object} Retries A stub's.
 * @property {number} maxRetries
 * @property {number} timeoutMs
 */

/**
 * Keeping a call costs a copy of its arguments, so a stub whose class can have no marks keeps none.
 * @param {Partial<Retries> | undefined} given
 * @param {boolean} isForeign Whether the class is another function's.
 * @returns {Retries | undefined}
 */
export function retriesFor(given, isForeign) {
  if (!hasMarks && !isForeign) return undefined;
  const { maxRetries = USUAL_RETRIES.maxRetries, timeoutMs = USUAL_RETRIES.timeoutMs } = given ?? {};
  return maxRetries ? { maxRetries, timeoutMs } : undefined;
}

/** @param {any} error One that the object's code threw has `remote`. */
const isPassing = (error) => error?.retryable === true && !error.overloaded && !error.remote;

/**
 * @param {PromiseLike<unknown>} first
 * @param {Retries} retries
 * @param {() => PromiseLike<unknown> | undefined} ask Puts `MARK_QUESTION`, unless the call may no longer be repeated.
 * @param {() => PromiseLike<unknown>} resend
 * @param {AbortSignal | null} [signal] The program's own. The error of its timeout is `retryable` too.
 */
function retrying(first, { maxRetries, timeoutMs }, ask, resend, signal) {
  const deadline = readClock() + timeoutMs;
  return first.then((value) => value, async (error) => {
    if (!isPassing(error) || signal?.aborted || readClock() >= deadline) throw error;
    /** @type {any[]} */
    const timers = [];
    const pause = (/** @type {number} */ ms) => new Promise((resolve) => timers.push(startRetryTimer(resolve, ms)));
    let isOver = false;
    const again = async () => {
      for (let retry = 0; retry < maxRetries; retry++) {
        await pause(FIRST_PAUSE_MS * 2 ** retry * Math.random());
        const answer = await Promise.resolve(ask()).catch((failure) => (isPassing(failure) ? "lost" : "refused"));
        if (answer === "lost") continue;
        if (answer !== MARK_QUESTION || isOver) break;
        try {
          return await resend();
        } catch (failure) {
          if (/** @type {any} */ (failure)?.message === NOT_MARKED) break;
          if (!isPassing(failure)) throw failure;
        }
      }
      throw error;
    };
    let abort = () => {};
    const aborted = new Promise((_, reject) => signal?.addEventListener("abort", (abort = () => reject(signal.reason))));
    try {
      return await Promise.race([again(), aborted, pause(deadline - readClock()).then(() => Promise.reject(error))]);
    } finally {
      isOver = true;
      signal?.removeEventListener("abort", abort);
      timers.forEach((timer) => stopRetryTimer(timer));
    }
  });
}

/**
 * Gives what stands for the RPC's promise.
 * @param {unknown[]} args
 * @param {Retries} retries
 * @param {() => PromiseLike<unknown>} ask
 * @param {(args: unknown[]) => any} call
 * @param {(args: unknown[]) => any} callIfMarked
 */
export function callWithRetries(args, retries, ask, call, callIfMarked) {
  /** @type {unknown[]} */
  let spare;
  try {
    spare = args.every((value) => Object(value) !== value) ? args : copyValue(args);
  } catch {
    // It passes a stream, a stub or a function.
    return call(args);
  }
  let [attempt, isLeftAlone] = [call(args), true];
  const outcome = /** @type {any} */ (retrying(attempt, retries, () => (isLeftAlone ? ask() : undefined), () => (attempt = callIfMarked(spare))));
  return new Proxy(attempt, {
    apply: (_, __, next) => ((isLeftAlone = false), outcome.catch(() => {}), apply(attempt, undefined, next)),
    get(_, key) {
      if (key === "then" || key === "catch" || key === "finally") return outcome[key].bind(outcome);
      const value = attempt[key];
      if (key !== Symbol.dispose && (typeof key === "symbol" || key in Object.prototype)) return value;
      // A call on the result, or its disposal, goes to this attempt. Its errors are then heard there.
      isLeftAlone = false;
      outcome.catch(() => {});
      return key === Symbol.dispose ? value?.bind(attempt) : value;
    },
  });
}

/**
 * A request like the one that `fetch` is about to make, unless its body or headers can be read only once.
 * @param {any[]} args
 */
function spareRequest([input, init]) {
  const { body, headers } = init instanceof SpareRequest ? {} : (init ?? {});
  if (body instanceof OneOffStream || mayBeIterated(body)) return undefined;
  if (headers && !(headers instanceof Headers || Array.isArray(headers) || getPrototypeOf(headers) === Object.prototype)) return undefined;
  const holder = [init, input].find((it) => it instanceof SpareRequest && it.body);
  // Looking at a stream takes its length from it, which a function that marks nothing must not pay for.
  if (holder && !(hasMarks && isInMemory(holder))) return undefined;
  const [ownInput, ownInit] = [input, init].map((it) => (it instanceof SpareRequest && it.body ? it.clone() : it));
  return new SpareRequest(ownInput, ownInit);
}

/**
 * @param {any[]} args
 * @param {Retries} retries
 * @param {() => PromiseLike<unknown>} ask
 * @param {(args: unknown[]) => Promise<Response>} send
 * @param {string} hex The object's id.
 */
export function fetchWithRetries(args, retries, ask, send, hex) {
  /** @type {Request | undefined} */
  let spare;
  try {
    spare = spareRequest(args);
  } catch {
    // A native `fetch` has its own words for what is wrong.
  }
  const [kept, options] = [spare, optionsBeside(args[1])];
  if (!kept) return send(args);
  const resend = () => {
    const request = new SpareRequest(kept.clone());
    request.headers.set(RETRY_HEADER, hex);
    return send([request, options]);
  };
  return retrying(send(args), retries, ask, resend, args[1]?.signal ?? (args[0] instanceof SpareRequest ? args[0].signal : null));
}
