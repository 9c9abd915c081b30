// Point-in-time recovery. workerd's own methods are stand-ins, so each asks the node.
// crates/services/src/past.rs is the other end.

import { secrets } from "leasehold:namespaces";
import { getPrototypeOf, sealed } from "leasehold:primordials";

const send = globalThis.fetch.bind(globalThis);
/** The namespace and id of each object's storage. */
const owners = sealed(/** @type {WeakMap<object, string>} */ (new WeakMap()));
let isInstalled = false;

/**
 * The request leaves after the turn's writes, so a bookmark has them all.
 * @param {object} storage
 * @param {object} question
 * @returns {Promise<string>}
 */
async function ask(storage, question) {
  const object = owners.get(storage);
  if (!object) throw new Error("A facet has no bookmarks of its own. It is restored with its object.");
  const response = await send(`http://${secrets.bookmarks}/${object}`, { method: "POST", body: JSON.stringify(question) });
  const text = await response.text();
  if (response.ok) return text;
  throw Object.assign(new Error(text), response.status === 503 && { retryable: true });
}

const methods = {
  getCurrentBookmark() {
    return ask(this, { at_ms: null });
  },
  /** @param {unknown} time */
  async getBookmarkForTime(time) {
    const ms = time instanceof Date ? time.getTime() : time;
    if (typeof ms !== "number" || !Number.isFinite(ms)) throw new TypeError("getBookmarkForTime() takes a Date, or milliseconds since 1970.");
    return ask(this, { at_ms: Math.min(Math.max(Math.floor(ms), 0), Number.MAX_SAFE_INTEGER) });
  },
  /** @param {unknown} bookmark */
  async onNextSessionRestoreBookmark(bookmark) {
    return ask(this, { restore: String(bookmark).slice(0, 100).replace(/[^ -~]/g, "?") });
  },
};

/**
 * @param {DurableObjectStorage} storage
 * @param {string} namespace
 * @param {string | undefined} hex A facet has none.
 */
export function offerBookmarks(storage, namespace, hex) {
  if (hex !== undefined) owners.set(storage, `${namespace}/${hex}`);
  if (!isInstalled) Object.assign(getPrototypeOf(storage), methods);
  isInstalled = true;
}
