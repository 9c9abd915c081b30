// Sends every namespace's `get` to the node, and adds the jurisdictions that workerd lacks.
//
// The namespaces stay native, and so do their ids. Only their shared prototype changes, which
// covers `env.X`, `import { env }`, `ctx.exports.X` and a service worker's globals alike. The
// native `get` would start a second instance of an object in this process, so it is kept here and
// used only for the node's own orders, and for objects that are granted here.

import { hmac, sha256 } from "leasehold:digest";
import { create, defineProperty, getPrototypeOf, sealed, uncurry } from "leasehold:primordials";
import { retriesFor } from "leasehold:retries";
import { NOTHING, connectStubs, objectStub } from "leasehold:stubs";

/**
 * @typedef {object} Namespace
 * @property {string} id The namespace's id in the catalog, which is also its `uniqueKey`.
 * @property {DurableObjectNamespace} native
 * @property {boolean} isForeign Whether its class is another function's.
 * @property {string} [jurisdiction]
 */

/** An id is 16 bytes that identify the object, and then 16 that tie it to its namespace. */
const HALF_DIGITS = 32;

/** @type {Map<string, Namespace>} */
const byId = sealed(new Map());
/** By the id that each gives to the empty name, which is all that tells native namespaces apart. */
const byFingerprint = sealed(/** @type {Map<string, Namespace>} */ (new Map()));
/** @type {WeakMap<object, Namespace>} */
const known = sealed(new WeakMap());
/** The digits that start the ids of each jurisdiction. */
const prefixes = sealed(/** @type {Map<string, string>} */ (new Map()));
/** @type {Record<"get" | "idFromName" | "idFromString" | "newUniqueId" | "hex" | "fetch", ReturnType<typeof uncurry>>} */
let native;
/** @type {SetupBindings["secrets"]} */
export let secrets;
/** The tenant was restored for a drill, in which no alarm runs. */
export let isDrill = false;

/**
 * The wrapped binding that installs all this before user code runs.
 * @param {SetupBindings} bindings
 */
export function setUp(bindings) {
  connectStubs(bindings);
  ({ secrets, isDrill } = bindings);
  for (const [name, prefix] of Object.entries(bindings.jurisdictions)) prefixes.set(name, prefix);

  const sample = bindings[bindings.namespaces[0]];
  const prototype = getPrototypeOf(sample);
  native = {
    get: uncurry(prototype.get),
    idFromName: uncurry(prototype.idFromName),
    idFromString: uncurry(prototype.idFromString),
    newUniqueId: uncurry(prototype.newUniqueId),
    hex: uncurry(sample.idFromName("").toString),
    fetch: uncurry(bindings.gateway.fetch),
  };
  for (const id of bindings.namespaces) {
    const namespace = { id, native: bindings[id], isForeign: bindings.foreign.includes(id), jurisdiction: undefined };
    byId.set(id, namespace);
    byFingerprint.set(fingerprint(namespace.native), namespace);
  }
  Object.assign(prototype, methods);
  if (Object.hasOwn(prototype, "getExisting")) prototype.getExisting = methods.get;
  return NOTHING;
}

/** @param {object} namespace */
function fingerprint(namespace) {
  return native.hex(native.idFromName(namespace, ""));
}

/** @param {object} receiver */
function namespaceOf(receiver) {
  let namespace = known.get(receiver);
  if (!namespace) {
    namespace = byFingerprint.get(fingerprint(receiver));
    if (!namespace) throw new TypeError("This Durable Object namespace is not part of the deployment.");
    known.set(receiver, namespace);
  }
  return namespace;
}

/** @param {unknown} jurisdiction */
function checked(jurisdiction) {
  if (jurisdiction === undefined || jurisdiction === null) return undefined;
  const name = `${jurisdiction}`;
  if (!prefixes.has(name)) throw new TypeError(`Unsupported jurisdiction: "${name}"`);
  return name;
}

/** @param {string} hex */
function jurisdictionOf(hex) {
  for (const [name, prefix] of prefixes.entries()) {
    if (hex.startsWith(prefix)) return name;
  }
  return undefined;
}

/**
 * Gives a native id what workerd couldn't know about it.
 * @param {DurableObjectId} id
 * @param {string} hex
 * @param {string} [name]
 */
export function label(id, hex, name) {
  const jurisdiction = jurisdictionOf(hex);
  if (name !== undefined) defineProperty(id, "name", { value: name });
  if (jurisdiction !== undefined) defineProperty(id, "jurisdiction", { value: jurisdiction });
  return id;
}

/**
 * Makes an id start with its jurisdiction's prefix, and signs it again as workerd would.
 * @param {Namespace} namespace
 * @param {string | undefined} jurisdiction
 * @param {DurableObjectId} id
 */
function confine(namespace, jurisdiction, id) {
  const prefix = jurisdiction && prefixes.get(jurisdiction);
  if (!prefix) return id;
  const first = prefix + native.hex(id).slice(prefix.length, HALF_DIGITS);
  const key = sha256(Array.from(namespace.id, (character) => character.charCodeAt(0)));
  const signature = hmac(key, Array.from(first.matchAll(/../g), ([pair]) => parseInt(pair, 16)));
  const hex = first + signature.map((byte) => byte.toString(16).padStart(2, "0")).join("").slice(0, HALF_DIGITS);
  return label(native.idFromString(namespace.native, hex), hex, id.name);
}

/**
 * The digits of an id that `get` was given, if that id may be used with this namespace.
 * @param {Namespace} namespace
 * @param {unknown} id
 */
function digitsOf(namespace, id) {
  /** @type {string} */
  let hex;
  try {
    hex = native.hex(id);
  } catch {
    throw new TypeError(
      "Failed to execute 'get' on 'DurableObjectNamespace': parameter 1 is not of type 'DurableObjectId'.",
    );
  }
  native.idFromString(namespace.native, hex);
  if (namespace.jurisdiction && namespace.jurisdiction !== jurisdictionOf(hex)) {
    throw new TypeError("get called on jurisdictional subnamespace with an ID from a different jurisdiction");
  }
  return hex;
}

/**
 * @param {Namespace} namespace
 * @param {DurableObjectId} id
 * @param {string} hex
 * @param {any} options
 */
function stubFor(namespace, id, hex, options) {
  const retry = options?.retry;
  // workerd checks the limits. It starts no instance for a stub that is never called.
  if (retry !== undefined) native.get(namespace.native, id, { retry });
  return objectStub(namespace.id, id, hex, retriesFor(retry, namespace.isForeign));
}

const methods = {
  /**
   * @param {DurableObjectId} id
   * @param {unknown} [options]
   */
  get(id, options = undefined) {
    const namespace = namespaceOf(this);
    return stubFor(namespace, id, digitsOf(namespace, id), options);
  },

  /** @param {unknown[]} args */
  getByName(...args) {
    const namespace = namespaceOf(this);
    const id = confine(namespace, namespace.jurisdiction, native.idFromName(namespace.native, ...args));
    return stubFor(namespace, id, native.hex(id), args[1]);
  },

  /** @param {unknown[]} args */
  idFromName(...args) {
    const namespace = namespaceOf(this);
    return confine(namespace, namespace.jurisdiction, native.idFromName(namespace.native, ...args));
  },

  /** @param {string} text */
  idFromString(text) {
    const id = native.idFromString(namespaceOf(this).native, text);
    return label(id, native.hex(id));
  },

  /** @param {{ jurisdiction?: unknown }} [options] */
  newUniqueId(options) {
    const namespace = namespaceOf(this);
    const jurisdiction = namespace.jurisdiction ?? checked(options?.jurisdiction);
    return confine(namespace, jurisdiction, native.newUniqueId(namespace.native));
  },

  /** @param {unknown} jurisdiction */
  jurisdiction(jurisdiction) {
    const namespace = namespaceOf(this);
    const within = create(getPrototypeOf(namespace.native));
    known.set(within, { ...namespace, jurisdiction: checked(jurisdiction) });
    return within;
  },
};

/**
 * The digits of `id`, if it is an id of the given namespace.
 * @param {string} namespace
 * @param {unknown} id
 */
export function digitsWithin(namespace, id) {
  try {
    return digitsOf(/** @type {Namespace} */ (byId.get(namespace)), id);
  } catch {
    return undefined;
  }
}

/**
 * The id with these digits in which workerd itself knows the name. One in a jurisdiction has none.
 * @param {string} namespace
 * @param {string} hex
 * @param {string} name
 * @returns {DurableObjectId | undefined}
 */
export function namedId(namespace, hex, name) {
  const id = native.idFromName(byId.get(namespace)?.native, name);
  return native.hex(id) === hex ? id : undefined;
}

/**
 * Sends a request to the instance of an object in this very process.
 * @param {string} namespace
 * @param {string} hex
 * @param {string | Request} url
 * @returns {Promise<Response>}
 */
export function fetchLocally(namespace, hex, url) {
  const binding = byId.get(namespace)?.native;
  return native.fetch(native.get(binding, native.idFromString(binding, hex)), url);
}
