// Tells a facet from an object. Both may have the same class and an id from its namespace, and workerd
// doesn't say which it is starting. But only a facet can have props, so each is given some.
// They say whose facet it is.

import { namedId } from "leasehold:namespaces";
import { apply, defineProperty, deleteProperty, getPrototypeOf, ownKeys } from "leasehold:primordials";
import { refuseIfStaged, stageChanges } from "leasehold:staging";
import { watchResets, watchStreamsOfFacets } from "leasehold:streams";
import { runningTag } from "leasehold:ways";

const MARK = "__leasehold_facet";

let isMarking = false;

/**
 * A `facets.get` that changes the options which a facet starts with.
 * @param {Function} native
 * @param {(options: any, facet: string) => unknown} change
 */
const changing = (native, change) =>
  /** @type {(this: object, facet: string, start: () => unknown) => unknown} */
  function get(facet, start) {
    refuseIfStaged(this, facet);
    const starting = async () => {
      // A stub starts its facet with its first call, and may be from before the change.
      refuseIfStaged(this, facet);
      return change(await start(), facet);
    };
    return apply(native, this, [facet, typeof start === "function" ? starting : start]);
  };

/** @param {DurableObjectState} anyContext */
export function markFacets(anyContext) {
  const { facets } = anyContext;
  if (isMarking || !facets) return;
  isMarking = true;
  const prototype = getPrototypeOf(facets);
  stageChanges(getPrototypeOf(anyContext.storage), prototype);
  watchResets(getPrototypeOf(anyContext), prototype);
  // Only a class that has a namespace is wrapped by the glue, which takes the mark off again.
  prototype.get = changing(prototype.get, (options, facet) => {
    watchStreamsOfFacets();
    const isWrapped = typeof options?.class === "function" && options.class.idFromName;
    return isWrapped ? { class: options.class({ props: { [MARK]: { parent: runningTag(), name: `${facet}` } } }), id: options.id } : options;
  });
}

/**
 * Call it once, before user code sees the context.
 * @param {DurableObjectState} ctx
 * @returns {{ parent?: number, name?: string } | undefined} For a facet, its parent's tag and its name there.
 */
export function takeFacetMark(ctx) {
  const props = /** @type {Record<string, object>} */ (ctx.props);
  if (ownKeys(props).length === 0) return undefined;
  const mark = props[MARK] ?? {};
  deleteProperty(props, MARK);
  return mark;
}

/**
 * A facet inherits its parent's id as workerd knows it, which is without a name. So it is started
 * with an equal id that has one.
 * @param {DurableObjectState} ctx
 * @param {string} namespace
 * @param {string} hex
 * @param {string} name
 */
export function nameFacets({ id, facets }, namespace, hex, name) {
  if (!facets) return;
  /** @param {FacetStartupOptions} options */
  const named = (options) =>
    options?.class && (options.id ?? id) === id ? { class: options.class, id: namedId(namespace, hex, name) } : options;
  defineProperty(facets, "get", { value: changing(facets.get, named), writable: true, configurable: true });
}
