// Tells an object how deep in a possible loop its caller is. loops.js is the object's end, and
// crates/runtime/src/nesting.rs says where a depth comes from. Most calls have none, and are left alone.

import { optionsBeside } from "leasehold:bodies";

/** The object's namespace and the depth. A client that lacks the namespace's id can't forge it. */
export const DEPTH_HEADER = "leasehold-object-depth";
/** An RPC goes through this property of the object, and then through `at <depth>`. */
export const DEPTH_PROPERTY = "__leasehold_depth";

const { Request: MarkedRequest } = globalThis;

let readDepth = () => 0;

/** The depth of the code that is running. */
export const currentDepth = () => readDepth();

/** @param {() => number} read */
export function findDepthWith(read) {
  readDepth = read;
}

/**
 * The arguments of a `fetch`, with the depth in its headers.
 * @param {any[]} args
 * @param {string} namespace
 * @param {number} depth
 */
export function withDepth(args, namespace, depth) {
  try {
    const request = new MarkedRequest(args[0], args[1]);
    request.headers.set(DEPTH_HEADER, `${namespace} ${depth}`);
    return [request, optionsBeside(args[1])];
  } catch {
    // A native `fetch` has its own words for what is wrong.
    return args;
  }
}
