// Keeps a request that has been answered until its fetches with bodies have reached their objects, whichever client leaves
// meanwhile. unawaited.js must let all others go then, since it can't tell whose client that was.
//
// workerd reads an exported object's `fetch` once, as it starts. Only for that moment is ours in its place.

import hooks from "node-internal:async_hooks";
import util from "node-internal:util";
import { apply, defineProperty, getOwnPropertyDescriptor, uncurry } from "leasehold:primordials";
import { keepAnsweredRequest, keepRequest } from "leasehold:unawaited";

/** @typedef {{ bodies: number, isAnswered: boolean, release?: () => void }} Handling */

const handlings = /** @type {ContextStore<Handling>} */ (/** @type {unknown} */ (new hooks.AsyncLocalStorage()));
const NativePromise = Promise;
const whenSettled = uncurry(Promise.prototype.then);

/**
 * @param {any} handlers A module's default export.
 * @returns {(() => void) | undefined} Puts its own `fetch` back.
 */
export function watchAnswers(handlers) {
  const own = handlers && typeof handlers === "object" && !util.isProxy(handlers) && getOwnPropertyDescriptor(handlers, "fetch");
  if (!own || !own.writable || typeof own.value !== "function") return undefined;
  const fetch = (/** @type {unknown[]} */ ...args) => {
    /** @type {Handling} */
    const handling = { bodies: 0, isAnswered: false, release: undefined };
    const noteAnswer = () => {
      handling.isAnswered = true;
      if (handling.bodies > 0) handling.release = keepAnsweredRequest();
    };
    let answer;
    try {
      return (answer = handlings.run(handling, () => apply(own.value, handlers, args)));
    } finally {
      void (answer instanceof NativePromise ? whenSettled(answer, noteAnswer, noteAnswer) : noteAnswer());
    }
  };
  defineProperty(handlers, "fetch", { value: fetch });
  return () => void (handlers.fetch === fetch && defineProperty(handlers, "fetch", own));
}

/** @type {typeof keepRequest} */
export function keepAnyRequest(hasBody) {
  const [handling, release] = [hasBody ? handlings.getStore() : undefined, keepRequest(hasBody)];
  if (!handling || handling.isAnswered) return release;
  handling.bodies++;
  return () => {
    release?.();
    if (--handling.bodies === 0) handling.release?.();
  };
}
