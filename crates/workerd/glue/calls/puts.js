// A stream that an object gives to KV, R2 or the cache tells of no write that is then lost.
//
// workerd pumps a chunk out without waiting for the commit of the writes before it. If that commit fails, the instance
// is stopped some turns of the loop later, which may be too late. A writer does wait, so each stream is copied through one.

import current from "cloudflare-internal:env";
import { copyEveryBody, gatedCopy } from "leasehold:bodies";
import { apply, getPrototypeOf } from "leasehold:primordials";
import { intercept } from "leasehold:watching";

const [Readable, Cached] = [ReadableStream, Response];
const startTimer = setTimeout.bind(globalThis);

/**
 * A native `put` has its own words for a stream that is locked.
 * @param {unknown} value
 * @returns {value is ReadableStream}
 */
const isFreeStream = (value) => value instanceof Readable && !value.locked;

/**
 * @param {ReadableStream} source
 * @param {(copy: ReadableStream) => Promise<unknown>} put
 */
async function putCopy(source, put) {
  const { readable, start } = gatedCopy(source);
  const outcome = put(readable);
  // A call whose arguments are refused leaves its stream unread.
  await Promise.race([outcome, new Promise((resolve) => startTimer(resolve, 0))]);
  const copying = start();
  try {
    return await Promise.race([outcome, copying.then(() => outcome)]);
  } finally {
    readable.cancel().catch(() => {});
  }
}

/** @type {Parameters<typeof intercept>[2]} */
function putValue(native, receiver, args) {
  const [key, value, ...rest] = args;
  return isFreeStream(value) ? putCopy(value, (copy) => apply(native, receiver, [key, copy, ...rest])) : apply(native, receiver, args);
}

/**
 * By the names of their classes, which are not global. Each is dropped once it has been used.
 * @type {Map<string, (binding: any) => void>}
 */
const ungated = new Map([
  ["KvNamespace", (namespace) => intercept(namespace, "put", putValue)],
  [
    "R2Bucket",
    (bucket) => {
      intercept(bucket, "put", putValue);
      intercept(bucket.resumeMultipartUpload("any", "any"), "uploadPart", putValue);
    },
  ],
]);

let hasSeenBindings = false;

/** @param {Record<string, any> | undefined} env */
export function gatePuts(env) {
  const bindings = hasSeenBindings ? [] : Object.values(env ?? {});
  for (const binding of bindings) {
    hasSeenBindings = true;
    const name = getPrototypeOf(binding ?? {})?.[Symbol.toStringTag];
    ungated.get(name)?.(binding);
    ungated.delete(name);
  }
}

// User code may keep a method from its first line on, unless a flag hides `env` until an instance is given it.
gatePuts(current.getCurrentEnv());
intercept(Cache.prototype, "put", (native, cache, args) => {
  const [key, response] = args;
  const isSent = response instanceof Cached && !response.bodyUsed;
  if (!isSent || !isFreeStream(response.body)) return apply(native, cache, args);
  return putCopy(response.body, (copy) => apply(native, cache, [key, new Cached(copy, response)]));
});
copyEveryBody();
