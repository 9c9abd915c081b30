// No chunk that a facet's JavaScript makes leaves it ahead of the commit of the writes before it.
//
// workerd waits for that commit before all other output, but pumps a stream's chunks out at once. No gate of the node's
// comes between a facet and its parent:
//
//   facet    put ── enqueue ───────────── reset
//   parent                     "SOLD"
//
// workerd doesn't say when it starts a pump. So a facet is given a *front* in place of the stream that it made. That
// holds each chunk for the commit, unless its reader is known to be the facet's own JavaScript.

import { apply, construct, defineProperty, getOwnPropertyDescriptor, getPrototypeOf, ownKeys, uncurry } from "leasehold:primordials";
import { isNamedObjectRunning, isObjectRunning } from "leasehold:ways";

const READ_BYTES = 16 << 10;
const [BATCH_BYTES, BATCH_CHUNKS] = [256 << 10, 1024];
const QUEUED_READ_MICROTASKS = 8;
/** Without these, no stream's chunks come straight from JavaScript. */
export const hasStreamConstructors = Cloudflare.compatibilityFlags.streams_enable_constructors;

const [Readable, Identity, Reply] = [ReadableStream, IdentityTransformStream, Response];
const getReader = uncurry(Readable.prototype.getReader);
/** Taken before it is watched, for a body that user code must not get at. */
export const readText = uncurry(Request.prototype.text);
const bodies = getPrototypeOf(Reply.prototype);
/** @type {(message: any) => any} A subclass may have a getter of its own. */
const bodyOf = (message) => (bodies.isPrototypeOf(message) ? Reflect.get(bodies, "body", message) : undefined);

/** @type {(prototype: object, name: string) => symbol} One by which `inspect` looks inside a stream. */
const inspector = (prototype, name) => /** @type {symbol} */ (ownKeys(prototype).find((key) => String(key) === `Symbol(${name})`));
const [LENGTH, STATE, SUPPORTS_BYOB] = ["length", "state", "supportsBYOB"].map((name) => inspector(Readable.prototype, name));
/** Whether a writable is one of workerd's own. */
export const EXPECTS_BYTES = inspector(WritableStream.prototype, "expectsBytes");

/**
 * Each front, and each branch of one, with the branches that it feeds. Those are none if JavaScript reads it.
 * @type {WeakMap<ReadableStream, ReadableStream[] | undefined>}
 */
const fronts = new WeakMap();
let hasFacets = false;
const isNeeded = () => hasFacets && isObjectRunning() && !isNamedObjectRunning();

/** @type {(stream: ReadableStream) => boolean} */
const isPumped = (stream) => stream.locked && (fronts.get(stream)?.some(isPumped) ?? true);

/** Closing one of workerd's own streams waits for the running instance's commit, and never ends if that is lost. */
const committed = () => new Identity().writable.close();

/**
 * Its source may fill the same buffer again while it waits.
 * @param {unknown} chunk
 */
function copyOf(chunk) {
  const view = chunk instanceof ArrayBuffer && !chunk.detached ? new Uint8Array(chunk) : chunk;
  if (!ArrayBuffer.isView(view) || /** @type {ArrayBuffer} */ (view.buffer).detached) return chunk;
  return new Uint8Array(view.buffer, view.byteOffset, view.byteLength).slice();
}

/** A read of a chunk that is queued settles before this does. */
async function shortly() {
  for (let step = 0; step < QUEUED_READ_MICROTASKS; step++) await undefined;
}

/**
 * @param {any} source
 * @param {Function} kind
 * @param {number} [autoAllocateChunkSize]
 * @returns {ReadableStream}
 */
function frontOf(source, kind = Readable, autoAllocateChunkSize) {
  const [isBytes, expectedLength] = [source[SUPPORTS_BYOB], source[LENGTH]];
  const reader = getReader(source, isBytes ? { mode: "byob" } : undefined);
  /** @type {any} */
  let controller;
  /** @type {Promise<ReadableStreamReadResult> | undefined} A read that the last batch didn't wait for. */
  let ahead;
  /** @type {Promise<void> | undefined} */
  let pulling;
  /** @type {ArrayBuffer | undefined} What a pump's last bytes were read into. */
  let spare;
  let isOver = false;

  /** @returns {Promise<ReadableStreamReadResult>} */
  async function read() {
    const wanted = isPumped(front) ? undefined : controller.byobRequest;
    const view = isBytes && (spare && !wanted ? new Uint8Array(spare) : new Uint8Array(wanted?.view.byteLength ?? autoAllocateChunkSize ?? READ_BYTES));
    spare = undefined;
    const next = await (isBytes ? reader.readAtLeast(wanted?.atLeast ?? 1, view) : reader.read());
    if (!isPumped(front)) return next;
    if (isBytes) spare = next.value?.buffer;
    // A clone's other branch may have a reader that cares what its chunks are.
    return isBytes || !fronts.get(front) ? { ...next, value: copyOf(next.value) } : next;
  }

  /** A pump sends all that is queued in one write. */
  async function readBatch() {
    const chunks = [];
    let bytes = 0;
    for (let next = await (ahead ?? read()); ; ) {
      ahead = undefined;
      if (isBytes ? next.value?.byteLength : !next.done) chunks.push(next.value);
      if (next.done || !isPumped(front)) return { chunks, done: next.done };
      bytes += next.value?.length || 1;
      if (bytes >= BATCH_BYTES || chunks.length >= BATCH_CHUNKS) return { chunks, done: false };
      ahead = read();
      const queued = await Promise.race([ahead.catch(() => {}), shortly()]);
      if (!queued) return { chunks, done: false };
      next = queued;
    }
  }

  /** @param {{ chunks: unknown[], done: boolean }} batch */
  async function pass({ chunks, done }) {
    if (isOver) return;
    isOver = done;
    if (isPumped(front)) await committed();
    for (const chunk of chunks) controller.enqueue(chunk);
    if (!done) return;
    controller.close();
    controller.byobRequest?.respond(0);
  }

  /** A source may end while nobody is reading. */
  async function followEnd() {
    const [end] = await Promise.allSettled([reader.closed]);
    while (pulling) await pulling;
    // While there are chunks to lose, the next read is left to find the end.
    if (ahead) return;
    if (end.status === "fulfilled") await pass({ chunks: [], done: true });
    else if (controller.desiredSize >= 0) controller.error(end.reason);
  }

  const behaviour = {
    type: isBytes ? "bytes" : undefined,
    expectedLength,
    autoAllocateChunkSize,
    start: (/** @type {unknown} */ given) => void (controller = given),
    pull: () => (pulling = readBatch().then(pass).finally(() => (pulling = undefined))),
    cancel: (/** @type {unknown} */ reason) => reader.cancel(reason),
  };
  const front = construct(Readable, [behaviour, { highWaterMark: 0 }], kind);
  fronts.set(front, undefined);
  // It fails only if the front has ended already.
  followEnd().catch(() => {});
  return front;
}

/**
 * @param {any} holder
 * @param {string | symbol} name
 * @param {(native: any, receiver: any, args: any[]) => unknown} call
 */
function intercept(holder, name, call) {
  // User code may give `Object.prototype` a method with the name of a trap.
  const traps = { __proto__: null, apply: call };
  if (holder[name]) defineProperty(holder, name, { value: new Proxy(holder[name], traps) });
}

/**
 * @param {string} name
 * @param {(made: any, args: any[], native: any, kind: Function) => object} change
 */
function interceptClass(name, change) {
  /** @type {any} */
  let scope = globalThis;
  while (!Object.hasOwn(scope, name)) scope = getPrototypeOf(scope);
  /** @type {Function} */
  const proxy = new Proxy(scope[name], {
    construct(native, args, target) {
      const kind = target === proxy ? native : target;
      return change(construct(native, args, kind), args, native, kind);
    },
  });
  scope[name] = proxy.prototype.constructor = proxy;
}

/** Covers each way to make a stream whose chunks come from JavaScript. */
function putFrontsOnSources() {
  /** @type {(made: any, kind?: Function, source?: any) => ReadableStream} */
  const withFront = (made, kind, source) => (isNeeded() && made[STATE] === "readable" ? frontOf(made, kind, source?.autoAllocateChunkSize) : made);
  interceptClass("ReadableStream", (made, [source], _, kind) => withFront(made, kind, source));
  intercept(Readable, "from", (native, receiver, args) => withFront(apply(native, receiver, args)));
  intercept(HTMLRewriter.prototype, "transform", (native, rewriter, args) => {
    const made = apply(native, rewriter, args);
    return isNeeded() && made.body ? new Reply(frontOf(made.body), made) : made;
  });

  /** @type {WeakMap<object, ReadableStream>} */
  const readables = new WeakMap();
  const getReadable = getOwnPropertyDescriptor(TransformStream.prototype, "readable")?.get;
  if (getReadable) {
    defineProperty(TransformStream.prototype, "readable", {
      get() {
        /** @type {any} */
        const made = apply(getReadable, this, []);
        // workerd's own transforms give bytes. Their writers wait, and so does a front that is piped to one.
        if (!readables.has(this)) readables.set(this, made[SUPPORTS_BYOB] ? made : withFront(made));
        return readables.get(this);
      },
    });
  }

  /** @type {(made: any, given: unknown) => boolean} */
  const isGenerated = (made, given) => given instanceof Object && !(given instanceof Readable) && bodyOf(made)?.[SUPPORTS_BYOB] === false;
  interceptClass("Response", (made, [body], native, kind) =>
    isNeeded() && isGenerated(made, body) ? construct(native, [frontOf(bodyOf(made)), made], kind) : made,
  );
  interceptClass("Request", (made, [input, init], native, kind) => {
    if (!isNeeded()) return made;
    if (isGenerated(made, init?.body)) return construct(native, [made, { body: frontOf(bodyOf(made)) }], kind);
    // A copy takes over its original's body, as a new stream.
    for (const original of [input, init]) {
      const [before, after] = [bodyOf(original), bodyOf(made)];
      if (fronts.has(before) && before.locked && !fronts.get(before) && after && after !== before && !fronts.has(after)) feed(before, [after]);
    }
    return made;
  });
}

/**
 * Notes that JavaScript reads a stream, or that it feeds `branches`.
 * @param {ReadableStream} stream
 * @param {ReadableStream[]} branches
 * @returns {() => void} Call it if the stream is released, since it may then be pumped.
 */
function feed(stream, branches = []) {
  for (const branch of branches) fronts.set(branch, undefined);
  fronts.set(stream, branches);
  return () => void (fronts.get(stream) === branches && fronts.set(stream, undefined));
}

/** Their chunks stay in the facet. A wait would split its turn, and let other events in. */
function noticeOwnReaders() {
  /**
   * @param {object} holder
   * @param {(string | symbol)[]} names
   * @param {(stream: ReadableStream, result: any, args: any[], receiver: any) => unknown} note Hears of a call that has locked a front, and may give it another result.
   */
  function watch(holder, names, note) {
    for (const name of names) {
      intercept(holder, name, (native, receiver, args) => {
        if (!hasFacets) return apply(native, receiver, args);
        const stream = holder === Readable.prototype ? receiver : bodyOf(receiver);
        const isFree = fronts.has(stream) && !stream.locked;
        const result = apply(native, receiver, args);
        return (isFree && stream.locked && note(stream, result, args, receiver)) || result;
      });
    }
  }
  const streams = Readable.prototype;
  watch(streams, ["getReader"], (stream, reader) => void reader.closed.catch(feed(stream)));
  for (const name of ["ReadableStreamDefaultReader", "ReadableStreamBYOBReader"]) {
    interceptClass(name, (reader, [stream]) => (fronts.has(stream) && reader.closed.catch(feed(stream)), reader));
  }
  watch(streams, ["values", Symbol.asyncIterator], (stream, iterator) => {
    const [release, leave] = [feed(stream), iterator.return.bind(iterator)];
    defineProperty(iterator, "return", { value: (/** @type {unknown} */ value) => leave(value).finally(release), writable: true, configurable: true });
  });
  watch(streams, ["pipeTo"], (stream, piped, [end]) => !end[EXPECTS_BYTES] && piped.finally(feed(stream)));
  watch(streams, ["pipeThrough"], (stream, _, [pair]) => void (pair.writable[EXPECTS_BYTES] || feed(stream)));
  // Each branch has a reader of its own.
  watch(streams, ["tee"], (stream, branches) => (feed(stream), branches.map((/** @type {unknown} */ branch) => frontOf(branch))));
  watch(bodies, ["arrayBuffer", "blob", "bytes", "formData", "json", "text"], (stream) => void feed(stream));
  for (const { prototype } of [Request, Reply]) watch(prototype, ["clone"], (stream, copy, _, original) => void feed(stream, [bodyOf(original), bodyOf(copy)]));
}

/** A pipe with `preventCancel` can let its source go, which may then be pumped. `pipeTo` tells of that by settling. */
function settlePipesOnRelease() {
  /** @type {(stream: any, options: any) => boolean} */
  const mayLetGo = (stream, options) => hasFacets && fronts.has(stream) && !stream.locked && options?.preventCancel;
  /** @type {(end: any) => boolean} */
  const isOwnEnd = (end) => end?.[EXPECTS_BYTES] === false && !end.locked;

  // After a signal, workerd's pipe settles only once its end has aborted, and that may take long.
  intercept(Readable.prototype, "pipeTo", (native, stream, args) => {
    if (!mayLetGo(stream, args[1]) || !isOwnEnd(args[0])) return apply(native, stream, args);
    const [end, { preventAbort, preventClose, signal }] = args;
    if (preventAbort || !(signal instanceof AbortSignal) || signal.aborted) return apply(native, stream, args);
    /** @type {Promise<void>} */
    const piped = apply(native, stream, [end, { preventAbort: true, preventCancel: true, preventClose, signal }]);
    return piped.catch((error) => end.abort(error).then(() => piped));
  });

  const pipeTo = uncurry(Readable.prototype.pipeTo);
  intercept(Readable.prototype, "pipeThrough", (native, stream, args) => {
    if (!mayLetGo(stream, args[1])) return apply(native, stream, args);
    const { readable, writable } = args[0] ?? {};
    if (readable instanceof Readable && isOwnEnd(writable)) pipeTo(stream, writable, args[1]).catch(() => {});
    // workerd has its own words for a pipe that couldn't start.
    return stream.locked ? readable : apply(native, stream, args);
  });
}

/** A parent's streams need none for its facets' sake, since its reset is theirs too. */
export function gateStreamsOfFacets() {
  hasFacets = true;
}

// User code may keep a constructor or a method from its first line on.
if (hasStreamConstructors) {
  putFrontsOnSources();
  noticeOwnReaders();
  settlePipesOnRelease();
}
