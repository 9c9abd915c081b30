// One attempt at a step: its settings, its time limit, and what follows from its failure.

import { durationMs, errorOf, thrownAs, wholeMs } from "./values.js";

/**
 * @typedef {{ retries: { limit: number, delay?: any, backoff: string }, timeout: string | number, sensitive?: string }} Config
 * @typedef {{ step: { name: string, count: number }, attempt: number, config: Config }} Context
 */

const DELAY_FUNCTION_MS = 5000;
/** As it is before races.js counts its calls. */
const firstOf = Promise.race.bind(Promise);
/** @type {Record<string, (attempt: number) => number>} */
const BACKOFFS = { constant: () => 1, linear: (attempt) => attempt, exponential: (attempt) => 2 ** Math.min(attempt - 1, 64) };

export const fatal = (/** @type {string} */ message) => ({ name: "WorkflowFatalError", message });

/** @param {any} error It is cut to what the node takes. */
export function faultOf(error) {
  const text = (/** @type {() => unknown} */ read, /** @type {number} */ most) => {
    try {
      return String(read()).slice(0, most);
    } catch {
      return "Error";
    }
  };
  return { name: text(() => error?.name ?? "Error", 256), message: text(() => error?.message ?? error, 4096) };
}

/** @param {any} error One that has come through an RPC may have its name in its message. */
export function isFinal(error) {
  const { name, message } = faultOf(error);
  return [name, error?.constructor?.name].includes("NonRetryableError") || message.startsWith("NonRetryableError");
}

/**
 * How an error is shown. Older compatibility dates put other words in the place of a `NonRetryableError`.
 * @param {unknown} error
 * @param {(message: string) => string} instead
 */
export function shownFault(error, instead) {
  if (!isFinal(error)) return faultOf(error);
  const message = faultOf(error).message.replace(/^NonRetryableError:? */, "");
  const isKept = /** @type {any} */ (globalThis).Cloudflare?.compatibilityFlags?.workflows_preserve_non_retryable_error_message;
  return isKept ? { name: "NonRetryableError", message } : fatal(instead(message));
}

/**
 * @param {string} name
 * @param {any} given
 * @returns {Config}
 */
export function configOf(name, given = {}) {
  const { retries = { limit: 5, delay: 10_000 }, timeout = "10 minutes", sensitive, ...unknown } = given ?? {};
  const { limit, delay, backoff = "exponential", ...alsoUnknown } = retries ?? {};
  const rules = [
    typeof given === "object" && given !== null && Object.keys({ ...unknown, ...alsoUnknown }).length === 0,
    (Number.isInteger(limit) && limit >= 0) || limit === Infinity,
    typeof delay === "function" || durationMs(delay) >= 0,
    Object.hasOwn(BACKOFFS, backoff),
    durationMs(timeout) > 0,
    sensitive === undefined || sensitive === "output",
  ];
  if (rules.includes(false)) {
    throw thrownAs(fatal(`Step config for "${name}" is in a invalid format. See https://developers.cloudflare.com/workflows/build/sleeping-and-retrying/`));
  }
  return { retries: { limit, delay, backoff }, timeout, ...(sensitive && { sensitive }) };
}

/**
 * @param {Config} config
 * @param {object} [instead] The fields that stand for a delay that is a function.
 */
export function shownConfig(config, instead) {
  const { limit, delay, backoff } = config.retries;
  return { ...config, retries: { limit, ...(typeof delay === "function" ? instead : { delay }), backoff } };
}

/** The time limits of one run. They share a timer, since a request may have only so many. */
export class Limits {
  /** @type {Set<{ atMs: number, expire: () => void }>} */
  #open = new Set();
  #nextMs = Infinity;
  /** @type {any} */
  #timer;

  /**
   * @template T
   * @param {number} ms
   * @param {() => Error} lateness
   * @param {() => Promise<T>} work It can't be stopped, so it may go on.
   * @returns {Promise<T>}
   */
  async within(ms, lateness, work) {
    const late = Promise.withResolvers();
    const limit = { atMs: Date.now() + wholeMs(ms), expire: () => late.reject(lateness()) };
    try {
      if (limit.atMs < this.#nextMs) this.#wakeAt(limit.atMs);
      this.#open.add(limit);
      return await firstOf([late.promise, work()]);
    } finally {
      this.#open.delete(limit);
      if (this.#open.size === 0) this.#wakeAt(Infinity);
    }
  }

  /** @param {number} atMs */
  #wakeAt(atMs) {
    clearTimeout(this.#timer);
    if (atMs < Infinity) this.#timer = setTimeout(() => this.#expire(atMs), atMs - Date.now());
    this.#nextMs = atMs;
  }

  /** @param {number} nowMs */
  #expire(nowMs) {
    let nextMs = Infinity;
    for (const { atMs, expire } of this.#open) {
      if (atMs <= nowMs) expire();
      else nextMs = Math.min(nextMs, atMs);
    }
    this.#wakeAt(nextMs);
  }
}

/**
 * @param {Config} config
 * @param {Context} ctx
 * @param {unknown} error
 * @param {Limits} limits
 */
async function delayMs({ retries: { delay, backoff } }, ctx, error, limits) {
  if (typeof delay !== "function") return durationMs(delay) * BACKOFFS[backoff](ctx.attempt);
  const failure = (/** @type {string} */ what) =>
    errorOf({ name: "NonRetryableDelayError", message: `The delay function for step "${ctx.step.name}-${ctx.step.count}" ${what}` });
  const call = async () => delay({ ctx, error });
  const given = await limits.within(DELAY_FUNCTION_MS, () => failure("did not return within 5 seconds"), () =>
    call().catch((thrown) => Promise.reject(failure(`threw an error: ${faultOf(thrown).message}`))));
  const ms = durationMs(given);
  if (ms >= 0 && ms < Infinity) return ms;
  throw failure('returned an invalid delay value (expected a number of ms or a duration string like "30 seconds")');
}

/**
 * What to tell the node of an attempt that threw.
 * @param {Config} config
 * @param {Context} ctx
 * @param {unknown} error
 * @param {Limits} limits
 */
export async function failureOf(config, ctx, error, limits) {
  const shown = shownFault(error, (message) => `Step threw a NonRetryableError with message "${message}"`);
  try {
    const isLast = isFinal(error) || ctx.attempt > config.retries.limit;
    return { shown, error: faultOf(error), retryMs: isLast ? undefined : wholeMs(await delayMs(config, ctx, error, limits)) };
  } catch (thrown) {
    return { shown, error: faultOf(thrown) };
  }
}
