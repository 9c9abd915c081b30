// Keeps a request that has been answered until its fetches with bodies have reached their objects, whichever client leaves
// meanwhile. unawaited.js must let all others go then, since it can't tell whose client that was.
//
// workerd reads an exported object's `fetch` once, as it starts, and an instance's as soon as it has made that. Only for that moment is ours in its place.

import workers from "cloudflare-internal:workers";
import hooks from "node-internal:async_hooks";
import util from "node-internal:util";
import { apply, defineProperty, getOwnPropertyDescriptor, uncurry } from "leasehold:primordials";
import { keepAnsweredRequest, keepRequest } from "leasehold:unawaited";

/** @typedef {{ bodies: number, isAnswered: boolean, release?: () => void }} Handling */

const handlings = /** @type {ContextStore<Handling>} */ (/** @type {unknown} */ (new hooks.AsyncLocalStorage()));
const { Promise: NativePromise, Proxy: Wrapper } = globalThis;
const { isExtensible } = Object;
const whenSettled = uncurry(Promise.prototype.then);

/**
 * @param {Function} handler
 * @param {object} receiver
 */
function watching(handler, receiver) {
  return (/** @type {unknown[]} */ ...args) => {
    /** @type {Handling} */
    const handling = { bodies: 0, isAnswered: false, release: undefined };
    const noteAnswer = () => {
      handling.isAnswered = true;
      if (handling.bodies > 0) handling.release = keepAnsweredRequest();
    };
    let answer;
    try {
      return (answer = handlings.run(handling, () => apply(handler, receiver, args)));
    } finally {
      void (answer instanceof NativePromise ? whenSettled(answer, noteAnswer, noteAnswer) : noteAnswer());
    }
  };
}

/**
 * @param {any} handlers A module's default export.
 * @returns {(() => void) | undefined} Puts its own `fetch` back.
 */
export function watchAnswers(handlers) {
  const own = handlers && typeof handlers === "object" && !util.isProxy(handlers) && getOwnPropertyDescriptor(handlers, "fetch");
  if (!own || !own.writable || typeof own.value !== "function") return undefined;
  const fetch = watching(own.value, handlers);
  defineProperty(handlers, "fetch", { value: fetch });
  return () => void (handlers.fetch === fetch && defineProperty(handlers, "fetch", own));
}

/**
 * What workerd is given in the place of a module's default export.
 * @param {any} exported
 */
export function watchClass(exported) {
  if (typeof exported !== "function" || util.isProxy(exported) || !(exported.prototype instanceof workers.WorkerEntrypoint)) return exported;
  return new Wrapper(exported, { construct: (_, args) => watchInstance(new exported(...args)) });
}

/** @param {any} instance */
function watchInstance(instance) {
  if (util.isProxy(instance) || !isExtensible(instance)) return instance;
  const own = getOwnPropertyDescriptor(instance, "fetch");
  if (own && !own.configurable) return instance;
  const get = () => {
    void (own ? defineProperty(instance, "fetch", own) : delete instance.fetch);
    const { fetch } = instance;
    return typeof fetch === "function" ? watching(fetch, instance) : fetch;
  };
  defineProperty(instance, "fetch", { get, configurable: true });
  return instance;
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
