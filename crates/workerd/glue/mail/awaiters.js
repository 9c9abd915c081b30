// Tells whether a handler waits for a promise, which decides whether it can have dealt with that promise's failure.
//
// V8 ends a stack trace with the async functions that wait for the running one. It follows `await`, `then`, a promise's own
// `resolve`, and `Promise.all` and its like. It stops at a promise that has two takers, and at any other callback.

/**
 * @typedef {"handler" | "other" | "nobody"} Awaiter
 * @typedef {(awaiter: Awaiter) => Promise<void> | undefined} Watcher It is called when a taker has come, before that gets the outcome, and again after any pause that it gives.
 */

/** @param {() => unknown} handler */
export async function awaitEmailHandler(handler) {
  await handler();
}

const asyncNames = (/** @type {unknown} */ _, /** @type {any[]} */ sites) => sites.filter((site) => site.isAsync()).map((site) => site.getFunctionName());

/**
 * Who waits for the running async function, which must have awaited something already.
 * @returns {Awaiter}
 */
function awaiter() {
  const errors = /** @type {any} */ (Error);
  const { stackTraceLimit, prepareStackTrace } = errors;
  try {
    Reflect.set(errors, "stackTraceLimit", Infinity);
    Reflect.set(errors, "prepareStackTrace", asyncNames);
    const names = /** @type {any} */ (new Error().stack);
    if (!Array.isArray(names)) return "other";
    if (names.includes(awaitEmailHandler.name)) return "handler";
    return names.some((name) => name !== passOnForward.name) ? "other" : "nobody";
  } finally {
    Reflect.set(errors, "stackTraceLimit", stackTraceLimit);
    Reflect.set(errors, "prepareStackTrace", prepareStackTrace);
  }
}

/**
 * @param {Promise<() => unknown>} outcome It gives what returns or throws, so that no error is unhandled meanwhile.
 * @param {Watcher} watcher
 */
async function passOnForward(outcome, watcher) {
  // A taker that has only just come needs these steps to join its own chain.
  for (let step = 0; step < 3; step++) await undefined;
  void watcher(awaiter());
  const give = await outcome;
  for (let pause; (pause = watcher(awaiter())); ) await pause;
  return give();
}

/**
 * Each of its takers has a chain of its own, however late it comes. So has each of theirs.
 * @extends {Promise<any>}
 */
export class WatchedPromise extends Promise {
  /** @type {Watcher | undefined} */
  #watcher;

  /** @override */
  static get [Symbol.species]() {
    return Promise;
  }

  /**
   * @param {Promise<unknown>} source
   * @param {Watcher} watcher
   */
  static of(source, watcher) {
    const promise = new WatchedPromise((resolve) => resolve(source));
    promise.#watcher = watcher;
    return promise;
  }

  /**
   * @override
   * @param {any} [onValue]
   * @param {any} [onError]
   * @returns {Promise<any>}
   */
  // oxlint-disable-next-line unicorn/no-thenable
  then(onValue, onError) {
    if (!this.#watcher) return super.then(onValue, onError);
    const outcome = super.then((value) => () => value, (error) => () => { throw error; });
    return WatchedPromise.of(passOnForward(outcome, this.#watcher).then(onValue, onError), this.#watcher);
  }
}
