// Lets a stub from `ctx.exports` say which export it is for.
//
// workerd hides that, and asking the entrypoint itself won't do: two exports may make instances of one class. So the stub that
// user code gets is a proxy's (see passing.js), whose props have the name. Calls on it go straight to the export.

import { facade, readThrough } from "leasehold:facades";
import { apply, defineProperty, getOwnPropertyDescriptor, sealed, setPrototypeOf } from "leasehold:primordials";
import { proxyStub, toJsonOf } from "leasehold:stubs";

/** By this the Worker Loader gets a stub's export itself, for tails' events, which no proxy can pass on. */
const NATIVE = Symbol.for("leasehold.export");

/** What workerd put in `ctx.exports`, by target. */
const natives = sealed(/** @type {Map<string, Function>} */ (new Map()));

/** @type {((name: string, props: unknown, stub: any) => Function | undefined) | undefined} */
let cachedFetch;

/** @param {typeof cachedFetch} make Gives what stands for a stub's `fetch`, if its export has Workers Cache on. */
export function cacheFetchesWith(make) {
  cachedFetch = make;
}

/**
 * @param {string} target
 * @param {unknown} props
 * @param {any} stub
 */
export const fetchOf = (target, props, stub) => cachedFetch?.(target.slice("entrypoint ".length), props, stub);

/**
 * Call it once workerd has filled `ctx.exports`. A process's first event is the node's own, so no handler has run by then.
 * @param {Record<string, unknown>} exports
 */
export function nameEntrypoints(exports) {
  for (const name of Object.keys(exports)) {
    const native = getOwnPropertyDescriptor(exports, name)?.value;
    if (typeof native === "function" && "fetch" in native) exports[name] = naming(`entrypoint ${name}`, native);
  }
}

/**
 * @param {string} target
 * @param {Function} native
 */
function naming(target, native) {
  natives.set(target, native);
  const read = readerOf(native, fetchOf(target, {}, native));
  return new Proxy(native, {
    get: (_, key) => (key === NATIVE ? native : read(key)),
    apply(_, receiver, args) {
      const stub = apply(native, receiver, args);
      const options = { props: args[0]?.props ?? {}, version: args[0]?.version };
      return setPrototypeOf(proxyStub({ target, options }), prototypeFor(stub, fetchOf(target, options.props, stub)));
    },
  });
}

/**
 * @param {any} stub Each of its methods is the same function at every read.
 * @param {Function | undefined} fetch In place of its own.
 */
function readerOf(stub, fetch) {
  /** @type {Map<unknown, unknown> | undefined} */
  let methods;
  return (/** @type {string | symbol} */ key) => {
    if (fetch && key === "fetch") return fetch;
    const value = stub[key];
    if (!(value instanceof Function)) return value;
    methods ??= sealed(new Map());
    if (!methods.has(value)) methods.set(value, readThrough(stub, key));
    return methods.get(value);
  };
}

/**
 * @param {any} stub
 * @param {Function | undefined} fetch
 */
function prototypeFor(stub, fetch) {
  const read = readerOf(stub, fetch);
  const prototype = { __proto__: facade(stub, (key) => (key === NATIVE ? stub : key === "toJSON" ? toJsonOf(() => stub.toJSON) : read(key))) };
  // `for in` stops at a Proxy.
  for (const key in stub) defineProperty(prototype, key, { value: read(key), writable: true, enumerable: true, configurable: true });
  return prototype;
}

/**
 * The native stub that a proxy stands for, if that is for an export of this process.
 * @param {ProxyProps} props
 */
export const ownEntrypoint = ({ target, options }) => options && natives.get(target)?.(options);
