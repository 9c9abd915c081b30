// What a handler has begun for one message and not awaited. The mail server deletes a message that is accepted, so the answer waits for these.

// @ts-expect-error The module is internal to workerd, and has no published types.
import hooks from "node-internal:async_hooks";
import { passWorkThrough } from "leasehold:watching";
import { WatchedPromise, awaitEmailHandler } from "./awaiters.js";

/** Cloudflare's time for work that was given to `waitUntil`. */
const AFTERWORK_MS = 30_000;
/** An async helper that has caught an error leaves no trail. So it gets one only once its handler waits for it, or after this long. */
const [WITHHELD_MS, LOOK_MS] = [2000, 10];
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

const pause = (/** @type {number} */ ms) => new Promise((resolve) => startTimer(resolve, ms));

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

/** @typedef {{ error: Error, forwardedBefore: number, mayBeUnseen: boolean, wasRaced: boolean, wasAwaited: boolean, isSpreading: boolean }} Failure */

export class Errands {
  /** @type {Promise<unknown>[]} */
  #unfinished = [];
  /** @type {Set<Promise<unknown>>} */
  #forwarding = new Set();
  /** @type {Failure[]} */
  #failedForwards = [];
  /** @type {Set<unknown>} What the work that was given to `waitUntil` threw. */
  #thrown = new Set();
  /** How many forwards have worked. */
  #forwarded = 0;
  #hasEnded = false;
  /** @type {number | undefined} Once for each message, or a list of dead addresses would run out of time. */
  #withheldUntilMs;

  /** @param {() => unknown} handler */
  async run(handler) {
    try {
      await awaitEmailHandler(() => running.run(this, handler));
    } finally {
      this.#hasEnded = true;
    }
    // A handler that ends at once when it is given an error was waiting for it, though it left no trail.
    for (const failure of this.#failedForwards) failure.wasAwaited ||= failure.isSpreading;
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
  addForward(sent) {
    const [earlier, forwardedBefore] = [[...this.#failedForwards], this.#forwarded];
    /** @type {Failure | undefined} */
    let failure;
    let wasRaced = false;
    // The handler has lent `forward` to an object, which calls it by RPC.
    const isRemote = running.getStore() !== this;
    const noteSuccess = (/** @type {unknown} */ receipt) => {
      this.#forwarded++;
      // This was the program's answer to them.
      for (const failure of earlier) failure.mayBeUnseen = false;
      return receipt;
    };
    const noteFailure = async (/** @type {Error} */ error) => {
      this.#failedForwards.push((failure = { error, forwardedBefore, mayBeUnseen: this.#hasEnded && !wasRaced, wasRaced, wasAwaited: false, isSpreading: false }));
      await this.#holdBack(failure, 0);
      // workerd takes an RPC's result without calling its `then`.
      if (isRemote) for (let held; (held = this.#look(failure, "remote")); ) await held;
      throw error;
    };
    this.#waitFor(sent);
    return WatchedPromise.of(sent.then(noteSuccess, noteFailure), (awaiter) => {
      // If it later fails with the handler not waiting, something else has won.
      wasRaced ||= awaiter === "handler";
      return failure && this.#look(failure, awaiter);
    });
  }

  /** @param {Promise<unknown>} part Of a forward. The answer waits for it with no limit, and for what follows from it at once. */
  #waitFor(part) {
    const done = part.then(afterChains, afterChains).then(() => void this.#forwarding.delete(done));
    this.#unfinished.push(done);
    this.#forwarding.add(done);
  }

  /**
   * Ends in a turn of its own, so whatever else happens in that turn follows from the error.
   * @param {Failure} failure
   * @param {number} ms
   */
  #holdBack(failure, ms) {
    const held = pause(ms).then(() => {
      failure.isSpreading = true;
      void afterChains().then(() => (failure.isSpreading = false));
    });
    this.#waitFor(held);
    return held;
  }

  /**
   * Gives a pause if this taker of a failed forward is not to be told yet.
   * @param {Failure} failure
   * @param {import("./awaiters.js").Awaiter | "remote"} awaiter
   */
  #look(failure, awaiter) {
    const mayWait = (awaiter === "other" || awaiter === "remote") && !this.#hasEnded;
    if (mayWait && Date.now() < (this.#withheldUntilMs ??= Date.now() + WITHHELD_MS)) return this.#holdBack(failure, LOOK_MS);
    // No trail leads through an RPC, so there a handler that has not ended by now is taken to wait.
    failure.wasAwaited ||= awaiter === "handler" || (awaiter === "remote" && mayWait);
    return undefined;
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
      if (this.#failedForwards.length) await pause(0);
    } while (this.#forwarding.size);
    const hasSeenOne = this.#failedForwards.some((failure) => failure.wasAwaited);
    for (const { error, forwardedBefore, mayBeUnseen, wasRaced, wasAwaited } of this.#failedForwards) {
      // `Promise.all` tells only of the first.
      const isKnown = wasAwaited || (wasRaced && hasSeenOne);
      // A handler may have raced it with a timer or with another forward.
      if ((!isKnown && this.#forwarded === forwardedBefore) || (mayBeUnseen && !wasAwaited) || this.#thrown.has(error) || isUncaught(error)) throw error;
    }
  }
}
