// The text in which a workflow's values are saved, and its durations. Both the binding and the driver have a copy.
//
// workerd gives scripts no way to V8's serializer. What JSON can hold is saved as JSON. Anything else is a `~`, and then
// JSON in which `{ "$": type, "value": contents }` stands for what JSON lacks. This is a stored format.
//
// A service-worker script gets this on its first line, so comments here have lines to themselves.

const { parse, stringify } = JSON;
const ERRORS = ["EvalError", "RangeError", "ReferenceError", "SyntaxError", "TypeError", "URIError"];
const BOXES = ["Boolean", "Number", "BigInt", "String"];
const DAY_MS = 86_400_000;
/** @type {Record<string, number>} */
const UNITS_MS = { millisecond: 1, second: 1000, minute: 60_000, hour: 3_600_000, day: DAY_MS, week: 7 * DAY_MS, month: 30 * DAY_MS, year: 365 * DAY_MS };
/** @type {any} */
const builtIns = globalThis;

/** @typedef {{ name: string, message: string }} Fault */

/** @param {Fault} fault */
export function errorOf({ name, message }) {
  /** @type {Error} */
  const error = new builtIns[ERRORS.includes(name) ? name : "Error"](message);
  return error.name === name ? error : Object.defineProperty(error, "name", { value: name, writable: true, configurable: true });
}

/**
 * An error as a program catches it. In Cloudflare's engines it comes through an RPC, which moves an unusual name into the message.
 * @param {Fault} fault
 */
export function thrownAs({ name, message }) {
  const isKept = name === "Error" || ERRORS.includes(name);
  return errorOf(isKept ? { name, message } : { name: "Error", message: `${name}: ${message}` });
}

/**
 * Milliseconds, or NaN for what is no duration.
 * @param {unknown} duration
 */
export function durationMs(duration) {
  if (typeof duration === "number") return duration;
  if (typeof duration === "string" && /^\d+$/.test(duration)) return Number(duration);
  const [, count, unit] = (typeof duration === "string" && /^([\d.]+) *([a-z]+?)s?$/.exec(duration.trim())) || [];
  return Number(count) * UNITS_MS[unit];
}

/** @param {number} ms It is made to fit the node's integers. */
export const wholeMs = (ms) => Math.min(Math.ceil(ms), 2 ** 50);

/** @param {Uint8Array} bytes */
export const toBase64 = (bytes) => /** @type {string} */ (/** @type {any} */ (bytes).toBase64());
const fromBase64 = (/** @type {string} */ text) => /** @type {Uint8Array<ArrayBuffer>} */ (builtIns.Uint8Array.fromBase64(text));

/** @param {unknown[]} array Whether it has no holes and no other fields, so that JSON can hold it. */
function isList(array) {
  const keys = Object.keys(array);
  return keys.length === array.length && (keys.length === 0 || keys.at(-1) === `${keys.length - 1}`);
}

const typeOf = (/** @type {unknown} */ value) => Object.prototype.toString.call(value).slice(8, -1);

/**
 * Throws for what can't be saved, such as a function. An object that is reached twice is saved twice, unless it holds itself.
 * @param {unknown} whole
 */
export function encode(whole) {
  let isPlain = true;
  /** @type {unknown[]} */
  const parents = [];
  const tag = (/** @type {string} */ $, /** @type {unknown} */ value = undefined) => ((isPlain = false), { $, value });
  /** @type {(value: any) => unknown} */
  const spell = (value) => {
    if (value === null || typeof value === "string" || typeof value === "boolean") return value;
    if (typeof value === "number") return Object.is(value, -0) ? tag("number", "-0") : Number.isFinite(value) ? value : tag("number", `${value}`);
    if (value === undefined) return tag("undefined");
    if (typeof value === "bigint") return tag("bigint", `${value}`);
    if (parents.includes(value)) return tag("parent", parents.indexOf(value));
    parents.push(value);
    const spelt = spellObject(value, typeOf(value));
    parents.pop();
    return spelt;
  };
  const spellFields = (/** @type {any} */ value) => Object.fromEntries(Object.keys(value).map((key) => [key, spell(value[key])]));
  /** @type {(value: any, type: string) => unknown} */
  const spellObject = (value, type) => {
    if (Array.isArray(value) && isList(value)) return Array.from(value, spell);
    if (Array.isArray(value)) return tag("Array", { ...spellFields(value), length: value.length });
    if (BOXES.includes(type)) return tag("boxed", spell(value.valueOf()));
    if (type === "Date") return tag(type, value.toJSON());
    if (type === "RegExp") return tag(type, [value.source, value.flags]);
    if (type === "Headers") return tag(type, [...value]);
    if (type === "Set") return tag(type, [...value].map(spell));
    if (type === "Map") return tag(type, [...value].map((entry) => entry.map(spell)));
    if (type === "ArrayBuffer") return tag(type, toBase64(new Uint8Array(value)));
    if (ArrayBuffer.isView(value)) return tag(type, toBase64(new Uint8Array(value.buffer, value.byteOffset, value.byteLength)));
    if (value instanceof Error) return tag("Error", { name: `${value.name}`, message: `${value.message}` });
    // A program's own object may have a `Symbol.toStringTag` too, which its copy lacks.
    if (type !== "Object" && typeOf(structuredClone(value)) !== "Object") throw errorOf({ name: "DataCloneError", message: `A workflow can't save a value of type "${type}".` });
    const fields = spellFields(value);
    return "$" in fields ? tag("Object", fields) : fields;
  };
  const text = stringify(spell(whole));
  return isPlain ? text : `~${text}`;
}

/** @param {string | null | undefined} text */
export function decode(text) {
  if (text == null) return undefined;
  if (text[0] !== "~") return parse(text);
  /** @type {unknown[]} */
  const parents = [];
  /** @type {(made: any, parts: any[], add: (made: any, part: any) => void) => unknown} */
  const fill = (made, parts, add) => {
    parents.push(made);
    for (const part of parts) add(made, part);
    return parents.pop();
  };
  const fields = (/** @type {object} */ spelt, /** @type {object} */ into = {}) =>
    fill(into, Object.entries(spelt), (made, [key, part]) => Object.defineProperty(made, key, { value: read(part), writable: true, enumerable: true, configurable: true }));
  /** @type {(spelt: any) => any} */
  const read = (spelt) => {
    if (spelt === null || typeof spelt !== "object") return spelt;
    if (Array.isArray(spelt)) return fill([], spelt, (made, part) => made.push(read(part)));
    const { $: type, value } = spelt;
    switch (type) {
      case undefined: return fields(spelt);
      case "Object": return fields(value);
      case "Array": {
        const { length, ...rest } = value;
        return fields(rest, Object.assign([], { length }));
      }
      case "boxed": return Object(read(value));
      case "undefined": return undefined;
      case "number": return Number(value);
      case "bigint": return BigInt(value);
      case "parent": return parents[value];
      case "Date": return new Date(value ?? NaN);
      case "RegExp": return new RegExp(value[0], value[1]);
      case "Headers": return new Headers(value);
      case "Error": return errorOf(value);
      case "Set": return fill(new Set(), value, (made, part) => made.add(read(part)));
      case "Map": return fill(new Map(), value, (made, [key, part]) => made.set(read(key), read(part)));
      case "ArrayBuffer": return fromBase64(value).buffer;
      default: return new builtIns[type](fromBase64(value).buffer);
    }
  };
  return read(parse(text.slice(1)));
}

/**
 * A stream that a step returned. Its parts count from 1.
 * @param {number} parts
 * @param {(part: number) => Promise<string>} read
 */
export function savedStream(parts, read) {
  let part = 0;
  return byteStream(() => part < parts, async () => fromBase64(await read(++part)));
}

/**
 * @param {() => boolean} hasMore
 * @param {() => Promise<Uint8Array>} next
 */
export function byteStream(hasMore, next) {
  try {
    return new ReadableStream({
      type: "bytes",
      async pull(controller) {
        const piece = hasMore() ? await next() : undefined;
        if (piece?.length) controller.enqueue(piece);
        if (hasMore()) return;
        controller.close();
        controller.byobRequest?.respond(0);
      },
    });
  } catch {
    // Dates before 2022-11-30 have no such constructor. This stream reads one piece ahead.
    const { readable, writable } = new IdentityTransformStream();
    const writer = writable.getWriter();
    const write = async () => {
      while (hasMore()) await writer.write(await next());
      await writer.close();
    };
    write().catch((error) => writer.abort(error)).catch(() => {});
    return readable;
  }
}
