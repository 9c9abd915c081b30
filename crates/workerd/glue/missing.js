// A binding of a type that we lack. src/config/platform.rs is the other end.
//
// A service-worker script gets this on its first line, so comments here have lines to themselves.

const { Error, Proxy } = globalThis;

/** @param {{ message: string }} arguments */
export function make({ message }) {
  // What `await`, `JSON.stringify` and `console.log` look for, when they meet it in `env`.
  const isProbe = (/** @type {string | symbol} */ key) => typeof key === "symbol" || key === "then" || key === "toJSON" || key in {};
  return new Proxy({}, {
    get(target, key) {
      if (isProbe(key)) return /** @type {any} */ (target)[key];
      throw new Error(message);
    },
  });
}
