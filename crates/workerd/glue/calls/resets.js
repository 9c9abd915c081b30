// Carries `durableObjectReset` from a passed stub's proxy to its caller, who is in the same isolate.
//
// Of an error that JavaScript throws, workerd passes on the message, `retryable` and `overloaded`.
// It then assigns `remote` to the caller's copy, which is the one moment at which the glue can get
// at that. So while such an error is on its way, and only then, `Error.prototype` has a setter.

import { defineProperty, deleteProperty } from "leasehold:primordials";

/** An error arrives within the same turn of the event loop, or else its caller has gone. */
const TRAVEL_MS = 1000;

const { now } = Date;
const { prototype } = Error;

/** @type {{ message: unknown, remote: unknown, thrown: number }[]} */
let travelling = [];

const forgetLost = () => (travelling = travelling.filter(({ thrown }) => now() - thrown < TRAVEL_MS));

/**
 * @this {Error}
 * @param {unknown} remote
 */
function arrive(remote) {
  const index = forgetLost().findIndex(({ message }) => message === this.message);
  const [original] = index < 0 ? [] : travelling.splice(index, 1);
  if (travelling.length === 0) deleteProperty(prototype, "remote");
  const flags = { ...((!original || !!original.remote) && { remote }), ...(original && { durableObjectReset: true }) };
  for (const [name, value] of Object.entries(flags)) {
    defineProperty(this, name, { value, writable: true, enumerable: true, configurable: true });
  }
}

/** @param {any} error */
export function rethrow(error) {
  if (error?.durableObjectReset === true && defineProperty(prototype, "remote", { set: arrive, configurable: true })) {
    forgetLost().push({ message: error.message, remote: error.remote, thrown: now() });
  }
  throw error;
}
