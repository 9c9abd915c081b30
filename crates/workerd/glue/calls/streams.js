// Tells the capture library when an instance puts something in a stream that may be read inside this process: by a facet's
// parent, or by an entrypoint from `ctx.exports`. crates/capture/preload/listeners.rs says what it does about that.
//
// Streams themselves are left as they are. To say too much costs a restart, and only if the turn is lost. So any
// stream counts, whoever reads it.

import { mayBeIterated } from "leasehold:bodies";
import { CHUNK, ENTRYPOINT, HIDDEN_SOURCE, say } from "leasehold:library";
import { apply, construct, defineProperty, getOwnPropertyDescriptor, getPrototypeOf, ownKeys, sealed } from "leasehold:primordials";

/** The methods by which JavaScript decides what a stream's reader gets. */
const TELLING = {
  ReadableStreamDefaultController: ["enqueue", "close", "error"],
  ReadableByteStreamController: ["enqueue", "close", "error"],
  ReadableStreamBYOBRequest: ["respond", "respondWithNewView"],
  TransformStreamDefaultController: ["enqueue", "terminate", "error"],
  WritableStreamDefaultWriter: ["write", "close", "abort"],
  WritableStream: ["close", "abort"],
  ReadableStream: ["pipeTo", "pipeThrough"],
};

/** Whether a writable is one of workerd's own. It is what `console.log` reads that by. */
export const EXPECTS_BYTES = /** @type {symbol} */ (ownKeys(WritableStream.prototype).find((key) => String(key) === "Symbol(expectsBytes)"));

/** The writers of workerd's own streams, which wait for the commit. */
const gatedWriters = sealed(new WeakSet());
let hasObjects = false;
let hasListeners = false;

/**
 * @param {any} holder Old compatibility dates lack some.
 * @param {string} name
 * @param {(native: any, receiver: any, args: any[]) => unknown} call
 */
function intercept(holder, name, call) {
  // User code may give `Object.prototype` a method with the name of a trap.
  const traps = { __proto__: null, apply: call };
  if (holder?.[name]) defineProperty(holder, name, { value: new Proxy(holder[name], traps) });
}

/**
 * @param {string} name
 * @param {(args: any[]) => void} note
 */
function watchConstructor(name, note) {
  /** @type {any} */
  let scope = globalThis;
  while (!Object.hasOwn(scope, name)) scope = getPrototypeOf(scope);
  /** @type {Function} */
  const proxy = new Proxy(scope[name], {
    construct(native, args, target) {
      const made = construct(native, args, target === proxy ? native : target);
      note(args);
      return made;
    },
  });
  scope[name] = proxy.prototype.constructor = proxy;
}

function watchChunks() {
  for (const [name, methods] of Object.entries(TELLING)) {
    for (const method of methods) {
      intercept(Reflect.get(globalThis, name)?.prototype, method, (native, receiver, args) => {
        if (hasListeners && !gatedWriters.has(receiver)) say(CHUNK);
        return apply(native, receiver, args);
      });
    }
  }
  intercept(WritableStream.prototype, "getWriter", (native, stream, args) => {
    const writer = apply(native, stream, args);
    if (stream[EXPECTS_BYTES]) gatedWriters.add(writer);
    return writer;
  });
}

/** An iterator's values and a rewriter's changes reach their stream by no method. */
function watchHiddenSources() {
  const note = () => void (hasObjects && say(HIDDEN_SOURCE));
  for (const [holder, name] of /** @type {const} */ ([[ReadableStream, "from"], [HTMLRewriter.prototype, "transform"]])) {
    intercept(holder, name, (native, receiver, args) => (note(), apply(native, receiver, args)));
  }
  watchConstructor("Response", (args) => mayBeIterated(args[0]) && note());
  watchConstructor("Request", (args) => mayBeIterated(args[1]?.body) && note());
}

/**
 * Until some object has taken an entrypoint from `ctx.exports`, none has a stream to one.
 * @param {DurableObjectState} anyContext
 */
export function watchEntrypoints({ exports }) {
  if (hasObjects) return;
  hasObjects = true;
  for (const [name, value] of Object.entries(exports)) {
    if (!("fetch" in value)) continue;
    const field = /** @type {PropertyDescriptor} */ (getOwnPropertyDescriptor(exports, name));
    defineProperty(exports, name, {
      get() {
        hasListeners = true;
        say(ENTRYPOINT);
        defineProperty(exports, name, field);
        return value;
      },
      set: (given) => void defineProperty(exports, name, { ...field, value: given }),
    });
  }
}

export function watchStreamsOfFacets() {
  hasListeners = true;
}

// User code may keep a constructor or a method from its first line on.
watchChunks();
watchHiddenSources();
