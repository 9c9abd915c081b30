// Remembers what `retryable()` has marked, since workerd doesn't tell. retries.js is the caller's end.

import workers from "cloudflare-internal:workers";
import { apply, defineProperty, sealed } from "leasehold:primordials";
import { MARK_QUESTION, NOT_MARKED, RETRY_HEADER, RETRY_METHOD, noteMarks } from "leasehold:retries";

const marked = sealed(new WeakSet());
const mark = workers.retryable;
const { Request: PlainRequest } = globalThis;

defineProperty(workers, "retryable", {
  value(/** @type {Function[]} */ ...methods) {
    apply(mark, workers, methods);
    for (const method of methods) marked.add(method);
    noteMarks();
  },
});

/**
 * @this {Record<string, Function>}
 * @param {string} name
 */
function answer(name) {
  return marked.has(this[name]) && MARK_QUESTION;
}

/**
 * @this {Record<string, Function>}
 * @param {string} name
 * @param {unknown[]} args
 */
function retry(name, ...args) {
  const method = this[name];
  if (!marked.has(method)) throw new Error(NOT_MARKED);
  return apply(method, this, args);
}

/**
 * Gives the request that an object's `fetch` handler is to see. It throws if that is a retry, and the handler is not marked.
 * @param {Request} request
 * @param {string} hex The object's id.
 * @param {Function} handler
 */
export function admitFetch(request, hex, handler) {
  if (request.headers.get(RETRY_HEADER) !== hex) return request;
  if (!marked.has(handler)) throw new Error(NOT_MARKED);
  const plain = new PlainRequest(request);
  plain.headers.delete(RETRY_HEADER);
  return plain;
}

/** Even a class with no marks answers, or the question would show in its logs as an exception. */
export function answerAboutMarks() {
  defineProperty(workers.DurableObject.prototype, MARK_QUESTION, { value: answer });
  defineProperty(workers.DurableObject.prototype, RETRY_METHOD, { value: retry });
}
