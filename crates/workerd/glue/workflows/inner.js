// The steps inside an attempt. A replay skips the inside of a saved step, so those are named and counted apart.
//
// It also loses the promise of one that the program has kept for later, as in `made ??= step.do(…)`. The program would then take
// that step again, and look just like one that uses a helper twice. Only the garbage collector can tell them apart.

// @ts-expect-error The module is internal to workerd, and has no published types.
import hooks from "node-internal:async_hooks";

/** @type {{ getStore(): Scope | undefined, run<T>(scope: Scope, work: () => T): T }} */
export const scopes = new hooks.AsyncLocalStorage();

const collect = /** @type {() => void} */ (/** @type {any} */ (globalThis).__leasehold_collect);
/** After a collection, the process works this many times as long before the next. */
const WORK_FACTOR = 4;
const LONGEST_WORK_MS = 1000;
let [collections, nextCollectionMs] = [0, 0];

globalThis.setTimeout = new Proxy(setTimeout, {
  apply(native, receiver, args) {
    scopes.getStore()?.noteTimer();
    return Reflect.apply(native, receiver, args);
  },
});

/** The attempt that code runs in. */
export class Scope {
  /** @type {Map<string, number>} */
  counts = new Map();
  /** @type {{ name: string, promise: WeakRef<object> }[]} */
  #saved = [];
  #hasTimers = false;

  /**
   * @param {string} prefix
   * @param {Map<string, Promise<import("./past.js").Outcome>>} taken All of a step's attempts share it, so a retry joins an inner step that is still running.
   */
  constructor(prefix, taken) {
    this.prefix = prefix;
    this.taken = taken;
  }

  /** Its callback may hold a promise that the program will never use again, as a helper for timeouts does. */
  noteTimer() {
    this.#hasTimers = true;
  }

  /**
   * @param {string} name
   * @param {WeakRef<object>} promise What `step.do` gave for an inner step, whose result is saved now.
   */
  noteSaved(name, promise) {
    this.#saved.push({ name, promise });
  }

  /**
   * The names of the saved steps whose promises outlive the attempt. Runs that ask together share a collection.
   * @param {(ms: number) => Promise<void>} pause
   */
  async keptNames(pause) {
    if (this.#saved.length === 0 || this.#hasTimers) return [];
    const before = collections;
    await pause(Math.max(0, Math.min(nextCollectionMs - Date.now(), LONGEST_WORK_MS)));
    if (collections === before) {
      const beganMs = Date.now();
      collections++;
      collect();
      // The clock stands still within a turn.
      await pause(0);
      nextCollectionMs = Date.now() + WORK_FACTOR * (Date.now() - beganMs);
    }
    return [...new Set(this.#saved.filter(({ promise }) => promise.deref()).map(({ name }) => name))];
  }
}
