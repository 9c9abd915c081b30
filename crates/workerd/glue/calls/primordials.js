// The built-ins that the glue needs, taken before user code runs.
//
// User code shares this isolate and may replace any method of any prototype. So the glue never
// looks a method up on a value that it must keep to itself.

export const { apply, construct, defineProperty, deleteProperty, getOwnPropertyDescriptor, ownKeys } = Reflect;
export const { create, getPrototypeOf, setPrototypeOf } = Object;

/**
 * Turns a method into a function that takes its receiver first.
 * @param {Function} method
 * @returns {(receiver: unknown, ...args: any[]) => any}
 */
export function uncurry(method) {
  return Function.prototype.call.bind(method);
}

/**
 * A map whose methods are its own.
 * @template {object} Collection
 * @param {Collection} collection
 * @returns {Collection}
 */
export function sealed(collection) {
  const methods = Object.getOwnPropertyDescriptors(getPrototypeOf(collection));
  return Object.defineProperties(collection, methods);
}
