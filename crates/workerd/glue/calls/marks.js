// Remembers what `retryable()` has marked, since workerd doesn't tell. retries.js is the caller's end.

import workers from "cloudflare-internal:workers";
import { apply, defineProperty, sealed } from "leasehold:primordials";
import { MARK_QUESTION, noteMarks } from "leasehold:retries";

const marked = sealed(new WeakSet());
const mark = workers.retryable;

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

/** Even a class with no marks answers, or the question would show in its logs as an exception. */
export function answerAboutMarks() {
  defineProperty(workers.DurableObject.prototype, MARK_QUESTION, { value: answer });
}
