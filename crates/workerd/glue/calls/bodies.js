// Whoever reads a request's body sees all of it, or an error.
//
// When the stream that a `fetch` is sending fails, workerd only drops the pipe that it was filling. The receiver
// takes that for the body's end, or waits for ever if it is in another process. What does reach a receiver as an error
// is the cancelling of its request. So the glue reads such a stream itself, and cancels the `fetch` if that fails.

import { apply, getPrototypeOf } from "leasehold:primordials";

/** Up to this length a body is watched through a copy, which holds whatever the receiver has yet to read. */
const MOST_COPIED_BYTES = 128 << 10;
/** Several copies of a chunk are held while its receiver isn't reading. So reads are small until a body has got this far. */
const WELL_UNDER_WAY_BYTES = 1 << 20;
const FIRST_READ_BYTES = 16 << 10;
const READ_BYTES = 64 << 10;
/** crates/streams/src/vouched.rs is the other end. */
const LAST_WORD_HEADER = "leasehold-last-word";
const WRONG_LENGTH = "The request's body does not have the length that its stream promised.";
/** Why workerd aborts the signal of a request that a handler was given. */
const CLIENT_LEFT = "The client has disconnected";

// A service-worker script's own declarations may hide these names.
const builtIns = /** @type {BodyBuiltIns} */ (/** @type {unknown} */ (globalThis));
const { AbortController: Canceller, FixedLengthStream: SizedPipe, IdentityTransformStream: PlainPipe } = builtIns;
const { ReadableStream: BodyStream, Request: SentRequest, Response: FetchedResponse, crypto: randomness } = builtIns;
const { FormData: Fields, URLSearchParams: Parameters } = builtIns;
/** What `console.log` reads these by. There is no other way to learn a stream's length. */
const [LENGTH, SUPPORTS_BYOB] = ["length", "supportsBYOB"].map((name) =>
  Object.getOwnPropertySymbols(BodyStream.prototype).find(({ description }) => description === name),
);
const chunkEncoder = new builtIns.TextEncoder();
const obeysClients = Cloudflare?.compatibilityFlags?.request_signal_passthrough;

const lengthOf = (/** @type {ReadableStream} */ stream) => /** @type {bigint | undefined} */ (LENGTH && Reflect.get(stream, LENGTH));
const pipeFor = (/** @type {bigint | undefined} */ length) => (length === undefined ? new PlainPipe() : new SizedPipe(length));

let isBesideObjects = false;

/** Only a body that goes through a writer waits for an object's commits, as puts.js explains. */
export const copyEveryBody = () => void (isBesideObjects = true);

/**
 * A stream like `source`, which is left alone until `start`. That fails if the source does.
 * @param {ReadableStream} source
 */
export function gatedCopy(source) {
  const length = lengthOf(source);
  const { readable, writable } = pipeFor(length);
  const writer = writable.getWriter();
  const fail = (/** @type {unknown} */ error) => {
    writer.abort(error).catch(() => {});
    throw error;
  };
  return { readable, start: () => copy(source, writer, Number(length)).catch(fail) };
}

/**
 * What must be given again beside a `Request` that was made with `init`.
 * @param {any} init
 */
export const optionsBeside = (init) => (init instanceof SentRequest ? undefined : { encodeResponseBody: init?.encodeResponseBody, fetcher: init?.fetcher });

/**
 * A `fetch` that is cancelled if its body's stream fails.
 * @template {Function} Fetch
 * @param {Fetch} fetch
 * @param {boolean} isGlobal
 */
export const withWholeBodies = (fetch, isGlobal) =>
  new Proxy(fetch, { apply: (_, receiver, args) => sendWatched(args, isGlobal, (...sent) => apply(fetch, receiver, sent)) });

export function watchGlobalFetch() {
  let scope = globalThis;
  // A script's own `var fetch` hides the real one.
  while ("fetch" in getPrototypeOf(scope)) scope = getPrototypeOf(scope);
  scope.fetch = withWholeBodies(scope.fetch, true);
}

/**
 * @param {any[]} args Those of a `fetch`.
 * @param {boolean} isGlobal
 * @param {(...args: any[]) => Promise<Response>} send
 * @returns {Promise<Response>}
 */
function sendWatched(args, isGlobal, send) {
  const [input, init] = args;
  const given = init?.body;
  if (mayBeIterated(given)) return sendIterated(args, isGlobal, send);
  const body = given === undefined && input instanceof SentRequest ? input.body : given;
  if (!(body instanceof BodyStream) || body.locked) return send(...args);
  const length = lengthOf(body);
  const hasOwnFetcher = !(init instanceof SentRequest) && init?.fetcher;
  // A server outside sees for itself that a body is short, and its connection is closed.
  if (isGlobal && length !== undefined && !hasOwnFetcher && !isBesideObjects) return send(...args);
  let request;
  try {
    request = new SentRequest(input, init);
  } catch {
    // A native `fetch` has its own words for what is wrong.
    return send(...args);
  }
  const canceller = following(request.signal);
  const [{ signal }, cancel] = [canceller, (/** @type {unknown} */ error) => canceller.abort(error)];
  // A request doesn't pass this option on.
  const options = { signal, encodeResponseBody: init?.encodeResponseBody };
  // A request's body looks the same if it was made from a string, which a redirect must be able to send again.
  const mayBeSentAgain = (given === undefined || init instanceof SentRequest) && request.redirect === "follow";
  // No new body can be given to a `GET`.
  const keepsBody = request.method === "GET" || request.method === "HEAD";
  const mostCopied = isBesideObjects ? 0 : MOST_COPIED_BYTES;
  if (keepsBody || (mayBeSentAgain && length !== undefined && (length <= mostCopied || isAtHand(request)))) {
    const twin = /** @type {ReadableStream} */ (request.clone().body);
    // Only a stream that the program made loses its length when it is cloned.
    if (keepsBody || lengthOf(twin) !== undefined) {
      readToEnd(twin).catch(cancel);
      return send(request, options);
    }
    twin.cancel().catch(() => {});
  }
  // A `fetcher` sends even a global `fetch` to a stub, unless it came with a handler's request, which follows no redirects.
  const goesOut = isGlobal && (!request.fetcher || request.redirect === "manual") && !hasOwnFetcher;
  const lastWord = goesOut && length === undefined ? randomness.randomUUID() : undefined;
  if (lastWord) request.headers.set(LAST_WORD_HEADER, lastWord);
  const { readable, writable } = pipeFor(length);
  let mayBeMisread = !goesOut && length === undefined;
  copy(request.body, writable.getWriter(), Number(length), lastWord).then(() => (mayBeMisread = false), cancel);
  return send(request, { ...options, body: readable }).then((response) => (mayBeMisread ? tiedToRequest(response, options.encodeResponseBody) : response));
}

/** @param {any} body */
export function mayBeIterated(body) {
  if (typeof body !== "object" || !body || body instanceof BodyStream || ArrayBuffer.isView(body)) return false;
  return !(body instanceof Fields || body instanceof Parameters) && (Symbol.asyncIterator in body || Symbol.iterator in body);
}

/**
 * A `Request` turns a generator into a stream, which can fail like any other.
 * @type {typeof sendWatched}
 */
function sendIterated([input, init], isGlobal, send) {
  let request;
  try {
    request = new SentRequest(input, init);
  } catch {
    // A native `fetch` has its own words for what is wrong.
    return send(input, init);
  }
  return sendWatched([request, optionsBeside(init)], isGlobal, send);
}

/**
 * Whether a request's body begins in memory. A string or buffer is shorter as soon as a read of it has begun, and a stream
 * only later. Nothing may be awaited here, since a later call on the same stub would then go first.
 * @param {Request} request
 */
function isAtHand(request) {
  const probe = /** @type {ReadableStream} */ (request.clone().body);
  const length = lengthOf(probe);
  const reader = length === undefined ? undefined : probe.getReader({ mode: "byob" });
  reader?.read(new Uint8Array(1)).catch(() => {});
  const isShorter = lengthOf(probe) !== length;
  (reader ?? probe).cancel().catch(() => {});
  return isShorter;
}

/** @param {Request} request It has a body. */
export const isInMemory = (request) => lengthOf(/** @type {ReadableStream} */ (request.body)) !== undefined && isAtHand(request);

/**
 * workerd may go on relaying a response after the request or object that fetched it has gone. The body that it was
 * sending would then just end. A response that passes through a pipe ends with it instead, and so cancels the `fetch`.
 * @param {Response} response
 * @param {"automatic" | "manual" | undefined} encodeBody
 */
function tiedToRequest(response, encodeBody) {
  const { body, url, redirected, status, statusText, headers } = response;
  if (!body) return response;
  const tied = new FetchedResponse(body.pipeThrough(pipeFor(lengthOf(body))), { status, statusText, headers, encodeBody });
  return Object.defineProperties(tied, { url: { value: url, configurable: true }, redirected: { value: redirected, configurable: true } });
}

/**
 * A controller that aborts whenever a `fetch` would obey `signal`.
 * @param {AbortSignal} signal
 */
function following(signal) {
  const canceller = new Canceller();
  const follow = () => {
    if (obeysClients || signal.reason?.message !== CLIENT_LEFT) canceller.abort(signal.reason);
  };
  if (signal.aborted) follow();
  else signal.addEventListener("abort", follow);
  return canceller;
}

/** @param {ReadableStream} source */
async function readToEnd(source) {
  let left = Number(lengthOf(source));
  const reader = readerOf(source);
  for (let next = await readOn(reader, left); !next.done; next = await readOn(reader, left)) left -= next.value.byteLength;
}

/**
 * A source that has given all that it promised is whole, even if it then fails. A handler's request does, once it has been answered.
 * @param {ReturnType<typeof readerOf>} reader
 * @param {number} left The bytes that are still to come, or NaN.
 * @returns {Promise<ReadableStreamReadResult>}
 */
const readOn = (reader, left) => (left === 0 ? reader.read().catch(() => ({ done: true })) : reader.read());

/**
 * A plain reader takes 4 KiB at a time, and each turn counts toward the function's CPU time.
 * @param {ReadableStream} source
 * @returns {{ read(): Promise<ReadableStreamReadResult>, cancel(reason: unknown): Promise<void> }} A chunk is valid until the next read.
 */
function readerOf(source) {
  if (!SUPPORTS_BYOB || !Reflect.get(source, SUPPORTS_BYOB)) return source.getReader();
  const reader = source.getReader({ mode: "byob" });
  let buffer = new ArrayBuffer(Math.min(Number(lengthOf(source) ?? READ_BYTES) || 1, FIRST_READ_BYTES));
  let bytes = 0;
  const read = async () => {
    if (bytes >= WELL_UNDER_WAY_BYTES && buffer.byteLength < READ_BYTES) buffer = new ArrayBuffer(READ_BYTES);
    const next = await reader.read(new Uint8Array(buffer));
    if (next.value) buffer = next.value.buffer;
    bytes += next.value?.byteLength ?? 0;
    return next;
  };
  return { read, cancel: (reason) => reader.cancel(reason) };
}

/**
 * Fails only if `source` does, and then leaves `writer` open. A receiver may stop reading and still answer.
 * @param {ReadableStream | null} source
 * @param {WritableStreamDefaultWriter} writer
 * @param {number} left The bytes that `source` has promised, or NaN.
 * @param {string} [lastWord]
 */
async function copy(source, writer, left, lastWord) {
  if (!source) return;
  const reader = readerOf(source);
  for (let next = await readOn(reader, left); !next.done; next = await readOn(reader, left)) {
    const value = typeof next.value === "string" ? chunkEncoder.encode(next.value) : next.value;
    const isBytes = ArrayBuffer.isView(value) || value instanceof ArrayBuffer;
    if (!isBytes) throw new TypeError("This ReadableStream did not return bytes.");
    left -= value.byteLength;
    if (left < 0) throw new TypeError(WRONG_LENGTH);
    try {
      await writer.write(value);
    } catch (error) {
      return reader.cancel(error).catch(() => {});
    }
  }
  if (left > 0) throw new TypeError(WRONG_LENGTH);
  if (lastWord) await writer.write(Uint8Array.from(`\xff${lastWord}`, (it) => it.charCodeAt(0))).catch(() => {});
  await writer.close().catch(() => {});
}
