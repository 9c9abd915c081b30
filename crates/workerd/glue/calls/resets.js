// Carries `durableObjectReset` from a passed stub's proxy to its caller, who is in the same isolate.
//
// Of an error that JavaScript throws, workerd passes on the message, `retryable` and `overloaded`.
// It then assigns `remote` to the caller's copy, which is the one moment at which the glue can get
// at that. So the proxy ends the message with an invisible mark, and a setter trades the mark for the flag.

import { defineProperty } from "leasehold:primordials";

/** By whether the error came with `remote`. */
const MARKS = ["\u2063\u2060", "\u2063\u2064"];

const { prototype } = Error;

/**
 * @param {Error} error
 * @param {Record<string, unknown>} fields
 */
function define(error, fields, enumerable = true) {
  for (const [name, value] of Object.entries(fields)) defineProperty(error, name, { value, writable: true, enumerable, configurable: true });
}

/**
 * @this {Error}
 * @param {unknown} remote
 */
function arrive(remote) {
  const { message, stack } = this;
  const mark = MARKS.find((it) => `${message}`.endsWith(it));
  if (mark !== MARKS[0]) define(this, { remote });
  if (!mark) return;
  define(this, { durableObjectReset: true });
  define(this, { message: message.slice(0, -mark.length), stack: stack?.replaceAll(mark, "") }, false);
}

/** @param {any} error */
export function rethrow(error) {
  if (error?.durableObjectReset === true && defineProperty(prototype, "remote", { set: arrive, configurable: true })) {
    define(error, { message: error.message + MARKS[error.remote ? 1 : 0] }, false);
  }
  throw error;
}
