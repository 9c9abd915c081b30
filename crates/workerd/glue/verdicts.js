// Prints each `ack()` and `retry()` as it is made. workerd gives them only with their batch's outcome, which a process that is
// killed never has, and nothing but a printed line leaves before the code yields. crates/runtime/src/output/verdicts.rs is the other end.
//
// A service-worker script gets this on its first line, so comments here have lines to themselves.

import { intercept } from "leasehold:watching";

const { console: output } = /** @type {any} */ (globalThis);
const print = output.debug.bind(output);
const { apply } = Reflect;
let isWatching = false;
/** workerd heeds only the first word on a message, so no later one is printed. */
const decided = new WeakSet();

/**
 * @param {object} sample
 * @param {string} method
 * @param {string} verdict
 * @param {(receiver: any) => readonly Message[]} messagesOf
 */
function printAfter(sample, method, verdict, messagesOf) {
  intercept(sample, method, (native, receiver, args) => {
    apply(native, receiver, args);
    const messages = messagesOf(receiver).filter((message) => !decided.has(message) && decided.add(message));
    print(`__leasehold_verdict ${verdict} ${messages.map(({ id, attempts }) => `${id}:${attempts}`).join(" ")}`);
  });
}

/** @param {MessageBatch} sample The prototypes of a batch and of a message can be had only from one. */
export function watchVerdicts(sample) {
  if (isWatching || sample.messages.length === 0) return;
  isWatching = true;
  for (const verdict of ["ack", "retry"]) {
    printAfter(sample.messages[0], verdict, verdict, (message) => [message]);
    printAfter(sample, `${verdict}All`, verdict, (batch) => batch.messages);
  }
}

/** For a script. A listener of ours alone would have workerd take a batch for handled. */
export function listenBeforeScript() {
  let isListening = false;
  intercept(globalThis, "addEventListener", (native, receiver, args) => {
    if (args[0] === "queue" && args[1] && (receiver ?? globalThis) === globalThis && !isListening) {
      isListening = true;
      apply(native, receiver, ["queue", watchVerdicts, { once: true }]);
    }
    return apply(native, receiver, args);
  });
}
