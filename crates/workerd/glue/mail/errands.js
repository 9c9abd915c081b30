// What a handler has begun for one message and not awaited. The mail server deletes a message that is accepted, so the answer waits for these.

// @ts-expect-error The module is internal to workerd, and has no published types.
import hooks from "node-internal:async_hooks";
import { passWorkThrough } from "leasehold:watching";

/** Cloudflare's time for work that was given to `waitUntil`. */
const AFTERWORK_MS = 30_000;
/** A handler that returns within this time of a forward's failure, with no word of it, was not waiting for that forward. */
const WITHHELD_MS = 2000;
const [startTimer, stopTimer] = [setTimeout.bind(globalThis), clearTimeout.bind(globalThis)];

/**
 * The imported `waitUntil` doesn't say which message it is called for.
 * @type {{ getStore(): Errands | undefined, run<T>(errands: Errands, work: () => T): T }}
 */
const running = new hooks.AsyncLocalStorage();
passWorkThrough((work) => running.getStore()?.add(work) ?? work);

/** @type {WeakMap<object, Promise<unknown>>} For an error, a promise that it rejected with nobody to catch it. */
const uncaught = new WeakMap();
/** @type {WeakSet<Promise<unknown>>} */
const caughtLater = new WeakSet();
addEventListener("unhandledrejection", ({ reason, promise }) => void (reason instanceof Error && uncaught.set(reason, promise)));
addEventListener("rejectionhandled", ({ promise }) => void caughtLater.add(promise));

/** @param {Error} error */
function isUncaught(error) {
  const promise = uncaught.get(error);
  return promise !== undefined && !caughtLater.has(promise);
}

/** Outlasts any usual chain of promises that waits for nothing else, and ends before any timer or I/O can. */
async function afterChains() {
  for (let step = 0; step < 100; step++) await undefined;
}

/**
 * @param {Promise<unknown>} promise
 * @param {number} ms
 */
async function waitAtMost(promise, ms) {
  /** @type {any} */
  let timer;
  await Promise.race([promise, new Promise((resolve) => (timer = startTimer(resolve, ms)))]);
  stopTimer(timer);
}

export class Errands {
  /** @type {Promise<unknown>[]} */
  #unfinished = [];
  /** @type {Set<Promise<unknown>>} */
  #forwarding = new Set();
  /** @type {{ error: Error, mayBeUnseen: boolean, wasUnawaited: boolean, isSpreading: boolean }[]} */
  #failedForwards = [];
  /** @type {Set<unknown>} What the work that was given to `waitUntil` threw. */
  #thrown = new Set();
  #hasReturned = false;
  #hasForwarded = false;
  /** @type {Promise<void> | undefined} Once for each message, or a list of dead addresses would run out of time. */
  #withholding;
  /** @type {(value?: unknown) => void} */
  #noteEnd = () => {};
  #ended = new Promise((resolve) => (this.#noteEnd = resolve));

  /** @param {() => unknown} handler */
  async run(handler) {
    try {
      await running.run(this, handler);
      this.#hasReturned = true;
    } finally {
      this.#noteEnd();
    }
  }

  /**
   * Gives what `waitUntil` should get, since a `then` may be what starts the work.
   * @param {unknown} work
   */
  add(work) {
    const promise = Promise.resolve(work);
    const failedBefore = this.#failedForwards.length;
    // Work that ends at once when a forward fails was waiting for it, as `forward().catch(log)` is.
    const noteEnd = () => this.#failedForwards.slice(failedBefore).forEach((failure) => (failure.mayBeUnseen ||= failure.isSpreading));
    this.#unfinished.push(promise.catch((error) => this.#thrown.add(error)).then(noteEnd));
    return promise;
  }

  /** @param {Promise<unknown>} sent */
  addReply(sent) {
    this.#unfinished.push(sent);
    return sent;
  }

  /** @param {Promise<unknown>} sent */
  async addForward(sent) {
    const earlier = [...this.#failedForwards];
    this.#unfinished.push(sent);
    this.#forwarding.add(sent);
    try {
      const receipt = await sent;
      this.#hasForwarded = true;
      // This was the program's answer to them.
      for (const failure of earlier) failure.mayBeUnseen = false;
      return receipt;
    } catch (error) {
      const failure = { error: /** @type {Error} */ (error), mayBeUnseen: this.#hasReturned, wasUnawaited: false, isSpreading: false };
      this.#failedForwards.push(failure);
      await (this.#withholding ??= waitAtMost(this.#ended, WITHHELD_MS));
      [failure.wasUnawaited, failure.isSpreading] = [this.#hasReturned, true];
      void afterChains().then(() => (failure.isSpreading = false));
      throw error;
    } finally {
      this.#forwarding.delete(sent);
    }
  }

  async finish() {
    while (this.#unfinished.length) await Promise.allSettled(this.#unfinished.splice(0));
  }

  /** Waits as long as the work may go on. A forward may be the message's only copy, so this throws for one that the handler didn't see fail. */
  async confirm() {
    await waitAtMost(this.finish(), AFTERWORK_MS);
    do {
      await Promise.allSettled(this.#forwarding);
      // workerd reports an uncaught error only after the turn that made it.
      if (this.#failedForwards.length) await new Promise((resolve) => startTimer(resolve, 0));
    } while (this.#forwarding.size);
    for (const { error, mayBeUnseen, wasUnawaited } of this.#failedForwards) {
      // A handler may have raced it with a timer or with another forward.
      if ((wasUnawaited && !this.#hasForwarded) || mayBeUnseen || this.#thrown.has(error) || isUncaught(error)) throw error;
    }
  }
}
