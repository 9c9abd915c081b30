// Whoever reads a request's body sees all of it, or an error.
//
// When the stream that a `fetch` is sending fails, workerd only drops the pipe that it was filling. The receiver
// takes that for the body's end, or waits for ever if it is in another process. What does reach a receiver as an error
// is the cancelling of its request. So the glue reads such a stream itself, and cancels the `fetch` if that fails.

import { apply, getPrototypeOf } from "leasehold:primordials";

/** Up to this length a body is watched through a copy, which holds whatever the receiver has yet to read. */
const MOST_COPIED_BYTES = 1 << 20;
/** crates/streams/src/vouched.rs is the other end. */
const LAST_WORD_HEADER = "leasehold-last-word";
/** Why workerd aborts the signal of a request that a handler was given. */
const CLIENT_LEFT = "The client has disconnected";

// A service-worker script's own declarations may hide these names.
const builtIns = /** @type {BodyBuiltIns} */ (/** @type {unknown} */ (globalThis));
const { AbortController: Canceller, FixedLengthStream: SizedPipe, IdentityTransformStream: PlainPipe } = builtIns;
const { ReadableStream: BodyStream, Request: SentRequest, Response: FetchedResponse, crypto: randomness } = builtIns;
/** What `console.log` reads a stream's length by. There is no other way to learn it. */
const LENGTH = Object.getOwnPropertySymbols(BodyStream.prototype).find(({ description }) => description === "length");
const obeysClients = Cloudflare.compatibilityFlags.request_signal_passthrough;

const lengthOf = (/** @type {ReadableStream} */ stream) => /** @type {bigint | undefined} */ (LENGTH && Reflect.get(stream, LENGTH));
const pipeFor = (/** @type {bigint | undefined} */ length) => (length === undefined ? new PlainPipe() : new SizedPipe(length));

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
  while (!Object.hasOwn(scope, "fetch")) scope = getPrototypeOf(scope);
  scope.fetch = withWholeBodies(scope.fetch, true);
}

/**
 * @param {any[]} args Those of a `fetch`.
 * @param {boolean} isGlobal
 * @param {(...args: any[]) => Promise<Response>} send
 */
function sendWatched(args, isGlobal, send) {
  const [input, init] = args;
  const given = init?.body;
  const body = given === undefined && input instanceof SentRequest ? input.body : given;
  if (!(body instanceof BodyStream) || body.locked) return send(...args);
  const length = lengthOf(body);
  let request;
  try {
    request = new SentRequest(input, init);
  } catch {
    // A native `fetch` has its own words for what is wrong.
    return send(...args);
  }
  const canceller = following(request.signal);
  const [{ signal }, cancel] = [canceller, (/** @type {unknown} */ error) => canceller.abort(error)];
  // A request's body looks the same if it was made from a string, which a redirect must be able to send again.
  const mayBeSentAgain = (given === undefined || init instanceof SentRequest) && request.redirect === "follow";
  // No new body can be given to a `GET`.
  if ((mayBeSentAgain && Number(length) <= MOST_COPIED_BYTES) || request.method === "GET" || request.method === "HEAD") {
    readToEnd(request.clone().body).catch(cancel);
    return send(request, { signal });
  }
  // A `fetcher` sends even a global `fetch` to a stub, unless it came with a handler's request, which follows no redirects.
  const goesOut = isGlobal && (!request.fetcher || request.redirect === "manual") && (init instanceof SentRequest || !init?.fetcher);
  const lastWord = goesOut && length === undefined ? randomness.randomUUID() : undefined;
  if (lastWord) request.headers.set(LAST_WORD_HEADER, lastWord);
  const { readable, writable } = pipeFor(length);
  let mayBeMisread = !goesOut && length === undefined;
  copy(request.body, writable, Number(length), lastWord).then(() => (mayBeMisread = false), cancel);
  return send(request, { body: readable, signal }).then((response) => (mayBeMisread ? tiedToRequest(response) : response));
}

/**
 * workerd may go on relaying a response after the request or object that fetched it has gone. The body that it was
 * sending would then just end. A response that passes through a pipe ends with it instead, and so cancels the `fetch`.
 * @param {Response} response
 */
function tiedToRequest(response) {
  const { body, url, redirected } = response;
  if (!body) return response;
  const tied = new FetchedResponse(body.pipeThrough(pipeFor(lengthOf(body))), response);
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

/** @param {ReadableStream | null} source */
async function readToEnd(source) {
  const reader = source?.getReader();
  while (reader && !(await reader.read()).done);
}

/**
 * Fails only if `source` does, and then leaves `sink` open. A receiver may stop reading and still answer.
 * @param {ReadableStream | null} source
 * @param {WritableStream} sink
 * @param {number} left The bytes that `source` has promised, or NaN.
 * @param {string} [lastWord]
 */
async function copy(source, sink, left, lastWord) {
  if (!source) return;
  const [reader, writer] = [source.getReader(), sink.getWriter()];
  for (let next = await reader.read(); !next.done; next = await reader.read()) {
    const { value } = next;
    const isBytes = ArrayBuffer.isView(value) || value instanceof ArrayBuffer || typeof value === "string";
    if (!isBytes) throw new TypeError("This ReadableStream did not return bytes.");
    left -= typeof value === "string" ? value.length : value.byteLength;
    try {
      await writer.write(value);
    } catch (error) {
      if (left < 0) throw error;
      return reader.cancel(error).catch(() => {});
    }
  }
  if (lastWord) await writer.write(Uint8Array.from(`\xff${lastWord}`, (it) => it.charCodeAt(0))).catch(() => {});
  await writer.close().catch((error) => (left > 0 ? Promise.reject(error) : undefined));
}
