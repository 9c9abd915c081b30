// Tells the capture library when an instance puts something in a stream that may be read inside this process: by a facet's
// parent, or by an entrypoint from `ctx.exports`. crates/capture/preload/listeners.rs says what it does about that.
//
// Streams themselves are left as they are. To say too much costs a restart, and only if the turn is lost. So any
// stream counts, whoever reads it.

import { mayBeIterated } from "leasehold:bodies";
import { ABORTING_FACETS, CHUNK, ENTRYPOINT, HIDDEN_SOURCE, LOADED_CODE, RESETTING, say } from "leasehold:library";
import { apply, construct, defineProperty, getOwnPropertyDescriptor, getPrototypeOf, ownKeys, sealed, uncurry } from "leasehold:primordials";

/** The methods by which JavaScript decides what a stream's reader gets. */
const TELLING = {
  ReadableStreamDefaultController: ["enqueue", "close", "error"],
  ReadableByteStreamController: ["enqueue", "close", "error"],
  ReadableStreamBYOBRequest: ["respond", "respondWithNewView"],
  TransformStreamDefaultController: ["enqueue", "terminate", "error"],
  WritableStreamDefaultController: ["error"],
  WritableStreamDefaultWriter: ["write", "close", "abort"],
  WritableStream: ["close", "abort"],
  ReadableStream: ["pipeTo", "pipeThrough"],
};

/** The callbacks that tell by ending: a reader then gets the stream's end, and a writer the word that all was taken. */
const ENDING = { TransformStream: ["transform", "flush"], WritableStream: ["write", "close"] };

/** Whether a writable is one of workerd's own. It is what `console.log` reads that by. */
export const EXPECTS_BYTES = /** @type {symbol} */ (ownKeys(WritableStream.prototype).find((key) => String(key) === "Symbol(expectsBytes)"));

/** The writers of workerd's own streams, which wait for the commit. */
const gatedWriters = sealed(new WeakSet());
let hasObjects = false;
let hasListeners = false;
let hasFacets = false;
let loadsCode = false;

const NativePromise = Promise;
const whenSettled = uncurry(Promise.prototype.then);
const tell = () => void say(CHUNK);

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
 * @param {(args: any[]) => void} note It may change them.
 */
function watchConstructor(name, note) {
  /** @type {any} */
  let scope = globalThis;
  while (!Object.hasOwn(scope, name)) scope = getPrototypeOf(scope);
  /** @type {Function} */
  const proxy = new Proxy(scope[name], {
    construct(native, args, target) {
      note(args);
      return construct(native, args, target === proxy ? native : target);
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

/**
 * Stands in for a transformer or a sink, whose members workerd reads once.
 * @param {any} given
 * @param {string[]} ending
 */
function withWatchedEnds(given, ending) {
  const get = (/** @type {unknown} */ _, /** @type {string} */ name) => {
    const member = given[name];
    if (typeof member !== "function") return member;
    const isWatched = ending.includes(name);
    return (/** @type {unknown[]} */ ...args) => {
      let result;
      try {
        return (result = apply(member, given, args));
      } finally {
        // This comes before workerd's own reaction, and doesn't delay it.
        if (isWatched && hasListeners) void (result instanceof NativePromise ? whenSettled(result, tell, tell) : tell());
      }
    };
  };
  return new Proxy({}, /** @type {ProxyHandler<object>} */ ({ __proto__: null, get }));
}

function watchEnds() {
  for (const [name, ending] of Object.entries(ENDING)) {
    watchConstructor(name, (args) => {
      if (hasObjects && args[0] && typeof args[0] === "object") args[0] = withWatchedEnds(args[0], ending);
    });
  }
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

/** A loaded Worker may read an object's stream, or run as a facet whose own streams nothing watches. */
export function expectLoadedCode() {
  loadsCode = true;
}

/**
 * Until some object has taken an entrypoint from `ctx.exports`, none has a stream to one.
 * @param {DurableObjectState} anyContext
 */
export function watchEntrypoints({ exports }) {
  if (hasObjects) return;
  hasObjects = true;
  hasListeners ||= loadsCode;
  if (loadsCode) say(LOADED_CODE);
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
  hasListeners = hasFacets = true;
}

/** A facet's turn that has ended, and awaits only its commit, need not be lost with the facet. */
export function spareTurnsOfFacets() {
  if (hasFacets) say(ABORTING_FACETS);
}

/**
 * The library must know a turn that its own instance cut short from one that a parent's abort found finished.
 * @param {any} contextPrototype
 * @param {any} facetsPrototype
 */
export function watchResets(contextPrototype, facetsPrototype) {
  const resetting = () => void (hasFacets && say(RESETTING));
  intercept(facetsPrototype, "abort", (native, facets, args) => (spareTurnsOfFacets(), apply(native, facets, args)));
  intercept(contextPrototype, "abort", (native, ctx, args) => (resetting(), apply(native, ctx, args)));
  intercept(contextPrototype, "blockConcurrencyWhile", (native, ctx, args) => {
    const [work] = args;
    const watched = (/** @type {unknown[]} */ ...given) => {
      try {
        const result = apply(work, undefined, given);
        if (result instanceof NativePromise) whenSettled(result, undefined, resetting);
        return result;
      } catch (error) {
        resetting();
        throw error;
      }
    };
    return apply(native, ctx, hasFacets && typeof work === "function" ? [watched] : args);
  });
}

// User code may keep a constructor or a method from its first line on.
watchChunks();
watchEnds();
watchHiddenSources();
