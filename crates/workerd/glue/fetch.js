// Says why a `fetch` could not connect.
//
// The node makes the connection, and all that it can do to fail the request is close it, which
// reads as a lost connection that is worth another try. So after such an error the node is asked
// whether it was something else. crates/outbound/src/failures.rs is the other end.

const native = globalThis.fetch;

/**
 * @param {unknown} target What `fetch` was given.
 * @param {any} error
 */
async function explain(target, error) {
  if (error?.message !== "Network connection lost.") throw error;
  let cause;
  try {
    const { host } = new URL(target instanceof Request ? target.url : String(target));
    cause = await (await native(`http://failures.leasehold.invalid/${host}`)).text();
  } catch {
    // The first error will do.
  }
  throw cause ? new Error(`Network connection failed: ${cause}`) : error;
}

let holder = globalThis;
while (!Object.hasOwn(holder, "fetch")) holder = Object.getPrototypeOf(holder);
holder.fetch = new Proxy(native, {
  apply: (fetch, receiver, args) =>
    Reflect.apply(fetch, receiver, args).catch((/** @type {unknown} */ error) => explain(args[0], error)),
});
