// Waits for saving where workerd doesn't: in `storage.sync()` and in a pipe to a socket.

import { WHICH_TRANSACTION, say } from "leasehold:library";
import { apply, defineProperty, getOwnPropertyDescriptor, getPrototypeOf } from "leasehold:primordials";
import { EXPECTS_BYTES, spareTurnsOfFacets } from "leasehold:streams";

/** Any request that the node answers itself will do, since it passes the gate first. This one asks nothing. */
const SAVED = "http://failures.leasehold.invalid/";

const send = globalThis.fetch.bind(globalThis);
let isInstalled = false;
/** @type {WeakMap<object, number>} Each storage that was emptied, and has been given no key or alarm since, with the transaction that was in. */
const emptied = new WeakMap();

const [Readable, Transform, Writable] = [ReadableStream, TransformStream, WritableStream];

/**
 * A pipe sends a chunk to a socket at once, even if `ctx.abort()` then undoes the write before it.
 * A writer waits for the commit, so such a pipe is given one.
 */
function gatePipes() {
  const { pipeTo, pipeThrough } = Readable.prototype;
  /** These lead nowhere but to another pipe or a reader, and keep workerd's fast path. */
  const ofTransforms = new WeakSet();
  const getWritable = getOwnPropertyDescriptor(Transform.prototype, "writable")?.get;
  if (getWritable) {
    defineProperty(Transform.prototype, "writable", {
      get() {
        const writable = apply(getWritable, this, []);
        ofTransforms.add(writable);
        return writable;
      },
    });
  }
  const leadsOut = (/** @type {any} */ end) =>
    end instanceof Writable && /** @type {any} */ (end)[EXPECTS_BYTES] && !end.locked && !ofTransforms.has(end);

  /**
   * @param {ReadableStream} source
   * @param {WritableStream} end
   * @param {StreamPipeOptions} [options]
   */
  async function relay(source, end, options) {
    const writer = end.getWriter();
    let isClosing = false;
    /** @type {unknown} */
    let failure;
    const gated = new Writable({
      start(controller) {
        const fail = (/** @type {unknown} */ error) => {
          if (!isClosing) controller.error((failure = error ?? new TypeError("This socket has been closed.")));
        };
        writer.closed.then(fail, fail);
      },
      write: (chunk) => writer.write(chunk),
      close() {
        // workerd would leave the stream locked if the writer closed it.
        isClosing = true;
        writer.releaseLock();
        return end.close();
      },
      abort: (reason) => writer.abort(reason),
    });
    try {
      await apply(pipeTo, source, [gated, options]);
      // workerd resolves a pipe whose end fails while it awaits a chunk.
      if (failure) throw failure;
    } finally {
      writer.releaseLock();
    }
  }

  Object.assign(Readable.prototype, {
    /**
     * @this {ReadableStream}
     * @param {WritableStream} end
     * @param {StreamPipeOptions} [options]
     */
    pipeTo(end, options) {
      return leadsOut(end) ? relay(this, end, options) : apply(pipeTo, this, [end, options]);
    },
    /**
     * @this {ReadableStream}
     * @param {ReadableWritablePair} pair
     * @param {StreamPipeOptions} [options]
     */
    pipeThrough(pair, options) {
      if (pair instanceof Transform || this.locked || !leadsOut(pair?.writable)) return apply(pipeThrough, this, [pair, options]);
      // As in workerd's own, a failure shows on the two streams.
      relay(this, pair.writable, options).catch(() => {});
      return pair.readable;
    },
  });
}

/**
 * Under an old compatibility date `deleteAll()` writes the alarm back. An abort loses that write, and so the node
 * would undo the deletion. But `await deleteAll(); ctx.abort()` is how an object destroys itself, alarm and all.
 * Older code throws in `blockConcurrencyWhile` instead.
 * @param {any} storagePrototype
 * @param {any} contextPrototype
 */
function letObjectsDestroyThemselves(storagePrototype, contextPrototype) {
  const { deleteAlarm, deleteAll } = storagePrototype;
  const { abort, blockConcurrencyWhile } = contextPrototype;

  /** @param {DurableObjectStorage} storage */
  function hasData({ sql, kv }) {
    try {
      const tables = sql.exec("SELECT 1 FROM sqlite_master WHERE name NOT IN ('_cf_METADATA', '_cf_KV') LIMIT 1");
      return tables.toArray().length > 0 || [...kv.list({ limit: 1 })].length > 0;
    } catch {
      // Its class has no SQL.
      return false;
    }
  }

  /**
   * It acts only while that transaction is open, so it can't delete what has been committed since.
   * @param {DurableObjectState} ctx It is about to be reset.
   */
  function finishDeleting(ctx) {
    try {
      const { storage } = ctx;
      const transaction = emptied.get(storage);
      if (!transaction || transaction !== say(WHICH_TRANSACTION) || hasData(storage)) return;
      for (const remove of [deleteAlarm, deleteAll]) apply(remove, storage, []);
    } catch {
      // The storage is broken already.
    }
  }

  for (const name of ["put", "setAlarm", "transaction"]) {
    const native = storagePrototype[name];
    Object.assign(storagePrototype, {
      /** @param {unknown[]} args */
      [name](...args) {
        emptied.delete(this);
        return apply(native, this, args);
      },
    });
  }
  Object.assign(storagePrototype, {
    /** @param {unknown[]} args */
    deleteAll(...args) {
      const deleted = apply(deleteAll, this, args);
      emptied.set(this, say(WHICH_TRANSACTION));
      return deleted;
    },
  });
  Object.assign(contextPrototype, {
    /**
     * @this {DurableObjectState}
     * @param {unknown[]} args
     */
    abort(...args) {
      finishDeleting(this);
      return apply(abort, this, args);
    },
    /**
     * @this {DurableObjectState}
     * @param {unknown[]} args
     */
    blockConcurrencyWhile(...args) {
      const [work] = args;
      if (typeof work !== "function") return apply(blockConcurrencyWhile, this, args);
      const watched = async () => {
        try {
          return await work();
        } catch (error) {
          finishDeleting(this);
          throw error;
        }
      };
      return apply(blockConcurrencyWhile, this, [watched]);
    },
  });
}

/**
 * A reset that the object didn't ask for keeps its alarm.
 * @param {DurableObjectState} ctx
 * @param {string} reason
 */
export function abortByOrder(ctx, reason) {
  emptied.delete(ctx.storage);
  spareTurnsOfFacets();
  ctx.abort(reason);
}

/** @param {DurableObjectState} anyContext */
export function waitForSaving(anyContext) {
  if (isInstalled) return;
  isInstalled = true;
  if (Cloudflare.compatibilityFlags.streams_enable_constructors) gatePipes();
  const prototype = getPrototypeOf(anyContext.storage);
  if (!Cloudflare.compatibilityFlags.delete_all_deletes_alarm) letObjectsDestroyThemselves(prototype, getPrototypeOf(anyContext));
  const native = prototype.sync;
  prototype.sync = function sync() {
    return apply(native, this, []).then(async () => void (await send(SAVED)));
  };
}
