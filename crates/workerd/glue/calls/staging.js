// A `storage.transaction()` that deletes or replaces a facet is saved whole or not at all.
//
// If it went on to start that facet, the facet would have commits and output that the transaction may await, and that
// can't be saved before the change to its file is. So that is refused. For a refusal to save nothing, the change
// is made only as the transaction ends. Until then a clone waits under a name of its own.

import hooks from "node-internal:async_hooks";
import { apply } from "leasehold:primordials";
import { intercept } from "leasehold:watching";

/**
 * @typedef {object} Stage One transaction's changes.
 * @property {Map<string, string | null>} changes For each facet, the one that waits to take its place, or null if it is to go.
 * @property {DurableObjectFacets} [facets] Once it has changed one.
 * @property {Error} [refusal]
 * @property {boolean} [isOver]
 */

const running = /** @type {ContextStore<Stage>} */ (/** @type {unknown} */ (new hooks.AsyncLocalStorage()));
/** @type {WeakMap<object, Stage>} By the `ctx.facets` whose transaction has made a change. */
const stages = new WeakMap();

/** @param {any} facets */
function stageOf(facets) {
  const stage = stages.get(facets) ?? running.getStore();
  if (!stage || stage.isOver || (stage.facets ??= facets) !== facets) return undefined;
  stages.set(facets, stage);
  return stage;
}

/**
 * The transaction fails even if it catches this.
 * @param {object} facets
 * @param {unknown} name
 */
export function refuseIfStaged(facets, name) {
  const stage = stages.get(facets);
  if (!stage?.changes.has(`${name}`)) return;
  throw (stage.refusal = new Error(
    `A transaction that has deleted or cloned over the facet "${name}" can't go on to use it, so none of it is saved. Get the facet after the transaction.`,
  ));
}

/**
 * @param {object} storagePrototype
 * @param {any} facetsPrototype
 */
export function stageChanges(storagePrototype, facetsPrototype) {
  const { abort, clone, delete: remove } = facetsPrototype;

  /**
   * @param {Stage} stage
   * @param {string} name
   * @param {string | null} source
   * @param {string} reason workerd's own words for those who are calling the facet.
   */
  function replace({ facets, changes }, name, source, reason) {
    apply(abort, facets, [name, new Error(reason)]);
    // Names are used again, since the index of an object's facets never forgets one.
    const waiting = `__leasehold_staged_${changes.has(name) ? [...changes.keys()].indexOf(name) : changes.size}`;
    if (source !== null) apply(clone, facets, [source, waiting]);
    else if (changes.get(name)) apply(remove, facets, [waiting]);
    changes.set(name, source === null ? null : waiting);
  }

  /** @param {Stage} stage */
  function finish(stage) {
    const { facets, changes, refusal } = stage;
    stage.isOver = true;
    if (facets) stages.delete(facets);
    for (const [name, waiting] of changes) {
      // A facet whose start was refused would stay broken.
      if (refusal) apply(abort, facets, [name, refusal]);
      else if (waiting) apply(clone, facets, [waiting, name]);
      else apply(remove, facets, [name]);
      if (waiting) apply(remove, facets, [waiting]);
    }
    if (refusal) throw refusal;
  }

  intercept(facetsPrototype, "delete", (native, facets, args) => {
    const stage = stageOf(facets);
    return stage && args.length > 0 ? replace(stage, `${args[0]}`, null, "Facet was deleted.") : apply(native, facets, args);
  });
  intercept(facetsPrototype, "clone", (native, facets, args) => {
    const stage = stageOf(facets);
    if (!stage || args.length < 2 || args[0] === args[1]) return apply(native, facets, args);
    const staged = stage.changes.get(`${args[0]}`);
    return replace(stage, `${args[1]}`, staged === undefined ? `${args[0]}` : staged, "Facet was cloned-over.");
  });
  intercept(storagePrototype, "transaction", (native, storage, args) => {
    const [work, ...rest] = args;
    const outer = running.getStore();
    if (typeof work !== "function" || (outer && !outer.isOver)) return apply(native, storage, args);
    const staging = async (/** @type {unknown[]} */ ...given) => {
      const stage = { changes: new Map() };
      try {
        return await running.run(stage, () => apply(work, undefined, given));
      } finally {
        finish(stage);
      }
    };
    return apply(native, storage, [staging, ...rest]);
  });
}
