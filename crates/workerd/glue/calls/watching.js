// Sees work begin and end, without changing what the program sees.
//
// A service-worker script gets this on its first line, so comments here have lines to themselves.

const { Promise: NativePromise, Proxy: Wrapper } = globalThis;
const { then } = Promise.prototype;
const { apply: applyNative } = Reflect;

let workPass = (/** @type {unknown} */ work) => work;

/** @param {typeof workPass} pass Sees all that a handler gives to `waitUntil`, by `ctx` or by its import. */
export function passWorkThrough(pass) {
  workPass = pass;
}

/** @param {unknown} work */
export function passWork(work) {
  return workPass(work);
}

/**
 * Returns what `waitUntil` should get in place of `work`.
 * @param {any} work
 * @param {() => () => void} begin Gives what to call at the end.
 * @param {(error: unknown) => void} [failed]
 * @returns {any}
 */
export function watched(work, begin, failed) {
  if (typeof work?.then !== "function") return work;
  try {
    const finish = () => end();
    applyNative(then, work, [finish, (/** @type {unknown} */ error) => (finish(), failed?.(error))]);
    const end = begin();
    return work;
  } catch {
    // It only looks like a promise, as the result of an RPC does.
  }
  // Its `then` may be what starts it, so that is called once, and only if workerd would call it.
  // oxlint-disable-next-line no-thenable
  return { then: (/** @type {unknown[]} */ ...outcomes) => applyNative(then, watched(NativePromise.resolve(work), begin, failed), outcomes) };
}

/**
 * @param {any} holder An object that has or inherits the method.
 * @param {string} name
 * @param {(native: Function, receiver: unknown, args: unknown[]) => unknown} call
 */
export function intercept(holder, name, call) {
  if (!holder?.[name]) return;
  while (!Object.hasOwn(holder, name)) holder = Object.getPrototypeOf(holder);
  holder[name] = new Wrapper(holder[name], { apply: call });
}
