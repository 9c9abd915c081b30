// The `step` that a workflow's `run()` is given. The node decides what each step does next, and saves it first.

// @ts-expect-error The module is internal to workerd, and has no published types.
import hooks from "node-internal:async_hooks";
import { Limits, configOf, failureOf, fatal, faultOf, shownConfig } from "./attempts.js";
import { INSIDE } from "./past.js";
import { racing } from "./races.js";
import { decode, durationMs, encode, errorOf, savedStream, thrownAs, toBase64, wholeMs } from "./values.js";

/**
 * @typedef {{ kind: string, name: string, count: number }} StepName
 * @typedef {(ctx: import("./attempts.js").Context) => unknown} Callback
 * @typedef {Set<{ key: string }>} Callbacks Those that are running, each with its step. One may outlast its attempt's time limit.
 * @typedef {{ handler: Function, config: unknown, ctx: object, outcome: () => Promise<import("./past.js").Outcome | undefined> }} Undo
 */

const PART_BYTES = 512 << 10;
const KEPT_VALUE_LENGTH = 256;
/** How long a replay may take to reach a step that is to be rolled back. */
const REACH_MS = 30_000;
/** How long a rollback waits for an attempt that is past its time limit: to keep its error's fields, and to keep inner steps' rollbacks. */
const [LATE_MS, LATE_FOR_INNER_MS, LATE_LOOK_MS] = [30_000, 600_000, 100];
export const LOST = { name: "RollbackLost", message: "The step is inside another, which a later run skipped, so its rollback could not be found. Give the rollback to the outer step." };

const keyOf = (/** @type {StepName} */ { kind, count, name }) => `${kind}:${count}:${name}`;

/**
 * The attempt that code runs in. A replay skips the inside of a saved step, so steps in there are named and counted apart.
 * All of a step's attempts share `taken`, so a retry joins an inner step that is still running.
 * @typedef {{ prefix: string, counts: Map<string, number>, taken: Map<string, Promise<import("./past.js").Outcome>> }} Scope
 * @type {{ getStore(): Scope | undefined, run<T>(scope: Scope, work: () => T): T }}
 */
const scopes = new hooks.AsyncLocalStorage();

export class Steps {
  #ask;
  #past;
  #callbacks;
  #limits = new Limits();
  /** @type {Map<string, number>} */
  #counts = new Map();
  /** @type {Map<string, PromiseWithResolvers<Undo>>} */
  #undos = new Map();
  /** @type {Map<string, Promise<unknown>>} */
  #attempting = new Map();

  /**
   * @param {(question: object) => Promise<any>} ask
   * @param {import("./past.js").Past} past
   * @param {Callbacks} callbacks
   */
  constructor(ask, past, callbacks) {
    this.#callbacks = callbacks;
    this.#ask = async (/** @type {Record<string, any>} */ question) => {
      const answer = await ask(question);
      if (answer.refused) throw thrownAs(answer.refused);
      if (answer.ended) await past.inTurn(answer.ended, question.wait && (() => this.#read(question.wait.step, 0)));
      return answer === "parked" ? new Promise(() => {}) : answer;
    };
    this.#past = past;
  }

  forUser() {
    return {
      do: (/** @type {string} */ name, /** @type {any[]} */ ...rest) =>
        typeof rest[0] === "function" ? this.#do(name, {}, rest[0], rest[1]) : this.#do(name, rest[0], rest[1], rest[2]),
      sleep: (/** @type {string} */ name, /** @type {unknown} */ duration) => this.#wait("sleep", name, () => ({ ms: this.#span(duration) })),
      sleepUntil: (/** @type {string} */ name, /** @type {Date | number} */ time) =>
        this.#wait("sleep", name, () => ({ ms: this.#span(+new Date(time) - Date.now()), date: +new Date(time) })),
      waitForEvent: (/** @type {string} */ name, /** @type {{ type?: string, timeout?: unknown } | undefined} */ options) =>
        this.#wait("waitForEvent", name, () => ({ ms: this.#span(options?.timeout ?? "24 hours"), event: `${options?.type}`.slice(0, 1000) })),
    };
  }

  /** @param {unknown} duration */
  #span(duration) {
    const ms = durationMs(duration);
    if (Number.isNaN(ms)) throw new TypeError(`Invalid duration "${duration}"`);
    if (ms < 0) throw new Error("You can't sleep until a time in the past, time-traveler");
    return wholeMs(ms);
  }

  /**
   * @param {string} kind
   * @param {string} given
   */
  #name(kind, given) {
    if (typeof given !== "string" || given.length > 256 || [...given].some((character) => character < " ")) {
      throw thrownAs(fatal(`Step name "${given}" exceeds max length (256 chars) or invalid characters found`));
    }
    const { prefix, counts } = scopes.getStore() ?? { prefix: "", counts: this.#counts };
    const name = prefix + given.toWellFormed();
    const count = (counts.get(`${kind}:${name}`) ?? 0) + 1;
    counts.set(`${kind}:${name}`, count);
    return { kind, name, count };
  }

  /**
   * @param {StepName} step
   * @param {() => Promise<import("./past.js").Outcome>} take
   * @param {(outcome: Promise<import("./past.js").Outcome>) => void} [note] Called once the step is known to have ended.
   */
  async #once(step, take, note) {
    const [key, taken] = [keyOf(step), scopes.getStore()?.taken];
    const saved = taken?.has(key) ? undefined : this.#past.take(key, () => this.#read(step, 0));
    const taking = taken?.get(key) ?? saved ?? take();
    taken?.set(key, taking);
    if (saved) note?.(saved);
    const outcome = await taking;
    note?.(taking);
    if (outcome.error) throw thrownAs(outcome.error);
    const value = this.#valueOf(step, outcome);
    // A rollback, or an outer step's retry, keeps the outcome. It can read the value again.
    if ((outcome.value?.length ?? 0) > KEPT_VALUE_LENGTH) Object.assign(outcome, { value: undefined, isLarge: true });
    return { value: await value, outcome };
  }

  /**
   * @param {StepName} step
   * @param {import("./past.js").Outcome} outcome
   */
  async #valueOf(step, { value, isLarge, parts }) {
    const read = (/** @type {number} */ part) => this.#read(step, part);
    return parts == null ? decode(value ?? (isLarge ? await read(0) : undefined)) : savedStream(parts, read);
  }

  /**
   * @param {StepName} step
   * @param {number} part
   * @returns {Promise<string>}
   */
  async #read(step, part) {
    return (await this.#ask({ read: { step, part } })).text;
  }

  /**
   * @param {string} kind
   * @param {string} name
   * @param {() => { ms: number, date?: number, event?: string }} terms
   */
  async #wait(kind, name, terms) {
    const step = this.#name(kind, name);
    // A wait that has begun keeps its deadline, which may be past by now.
    const take = async () => (await this.#ask({ wait: { step, ...(this.#past.hasBegun(keyOf(step)) ? { ms: 0 } : terms()) } })).ended;
    const { value, outcome: { event } } = await this.#once(step, take);
    return event ? { type: event.type, payload: value, timestamp: new Date(event.sentMs) } : undefined;
  }

  /**
   * @param {string} name
   * @param {unknown} given
   * @param {Callback} callback
   * @param {{ rollback?: Function, rollbackConfig?: unknown }} [options]
   */
  async #do(name, given, callback, options) {
    if (typeof callback !== "function") throw thrownAs(fatal(`Step "${name}" requires a callback function`));
    const [config, handler] = [configOf(name, given), options?.rollback];
    const undoConfig = handler && configOf(name, options?.rollbackConfig);
    const step = this.#name("do", name);
    /** @type {Promise<import("./past.js").Outcome> | undefined} */
    let ended;
    if (handler) {
      const outcome = async () => /** @type {any} */ (await this.#attempting.get(keyOf(step))) ?? ended;
      this.#undoOf(step).resolve({ handler, config: undoConfig, ctx: { step: { name, count: step.count }, config: shownConfig(config) }, outcome });
    }
    const { value } = await this.#once(step, () => this.#attempts(step, config, callback, !!handler), (outcome) => handler && (ended = outcome));
    return value;
  }

  /**
   * @param {StepName} step
   * @param {import("./attempts.js").Config} config
   * @param {Callback} callback
   * @returns {Promise<import("./past.js").Outcome>}
   */
  async #attempts(step, config, callback, hasRollback = false) {
    const terms = { config: JSON.stringify(shownConfig(config, { delay: "[dynamic]" })), retries: wholeMs(config.retries.limit), hasRollback, isSensitive: !!config.sensitive };
    const taken = new Map();
    for (;;) {
      const { attempt, ended } = await this.#ask({ begin: { step, terms } });
      if (ended) return ended;
      const attempting = this.#attempt(step, config, callback, attempt, taken);
      this.#attempting.set(keyOf(step), attempting);
      const outcome = await attempting;
      if (!outcome || !hasRollback) this.#attempting.delete(keyOf(step));
      if (outcome) return outcome;
    }
  }

  /**
   * @param {StepName} step
   * @param {import("./attempts.js").Config} config
   * @param {Callback} callback
   * @param {number} attempt
   * @param {Scope["taken"]} taken
   * @returns {Promise<import("./past.js").Outcome | undefined>} Nothing if there will be another.
   */
  async #attempt(step, config, callback, attempt, taken) {
    const context = () => ({ step: { name: step.name.slice(step.name.lastIndexOf(INSIDE) + 1), count: step.count }, attempt, config: shownConfig(config) });
    const end = async (/** @type {object} */ how) => (await this.#ask({ end: { step, attempt, how } })).ended;
    const limitMs = durationMs(config.timeout);
    try {
      const lateness = () => errorOf({ name: "WorkflowTimeoutError", message: `Execution timed out after ${limitMs}ms` });
      const { result, parts } = await this.#limits.within(limitMs, lateness, async () => {
        const scope = { prefix: keyOf(step) + INSIDE, counts: new Map(), taken };
        const running = { key: keyOf(step) };
        this.#callbacks.add(running);
        try {
          const result = await scopes.run(scope, () => racing.run(undefined, () => callback(context())));
          return result instanceof ReadableStream ? { parts: await this.#saveStream(step, attempt, result) } : { result };
        } finally {
          this.#callbacks.delete(running);
        }
      });
      if (parts !== undefined) return await end({ streamed: parts });
      const value = await this.encodeOrEnd(result, `the step "${step.name}"`);
      return { ...(await end({ returned: value })), value };
    } catch (error) {
      return end({ threw: await failureOf(config, context(), error, this.#limits) });
    }
  }

  /**
   * @param {unknown} result
   * @param {string} source
   */
  async encodeOrEnd(result, source) {
    try {
      // The node refuses what is this long, and needn't be sent more.
      return result === undefined ? null : encode(result).slice(0, (2 << 20) + 1);
    } catch {
      const error = fatal(`The execution of the Workflow instance was terminated, as ${source} returned a value which is not serialisable`);
      return this.#ask({ abort: error });
    }
  }

  /**
   * @param {StepName} step
   * @param {number} attempt
   * @param {ReadableStream} stream
   */
  async #saveStream(step, attempt, stream) {
    const buffer = new Uint8Array(PART_BYTES);
    let [parts, filled] = [0, 0];
    const flush = async () => {
      await this.#ask({ write: { step, attempt, part: ++parts, text: toBase64(buffer.subarray(0, filled)) } });
      filled = 0;
    };
    for await (const chunk of stream) {
      const isView = ArrayBuffer.isView(chunk);
      if (!isView && !(chunk instanceof ArrayBuffer)) throw new TypeError("A stream that a step returns must be of bytes.");
      let rest = isView ? new Uint8Array(chunk.buffer, chunk.byteOffset, chunk.byteLength) : new Uint8Array(chunk);
      while (rest.length > 0) {
        const piece = rest.subarray(0, PART_BYTES - filled);
        buffer.set(piece, filled);
        [filled, rest] = [filled + piece.length, rest.subarray(piece.length)];
        if (filled === PART_BYTES) await flush();
      }
    }
    if (filled > 0) await flush();
    return parts;
  }

  /** @param {StepName} step */
  #undoOf(step) {
    const undo = this.#undos.get(keyOf(step)) ?? Promise.withResolvers();
    this.#undos.set(keyOf(step), undo);
    return undo;
  }

  /**
   * An attempt that is past its time limit would go on after its rollback. Only the run's end stops it, and then the next run
   * rolls back. But that has no inner step's rollback, and the error's fields only if it throws it again. Where that matters, it is waited for first.
   * @param {StepName} step
   * @param {any} error
   */
  async #endLateAttempts(step, error) {
    const isRunning = () => this.#callbacks.values().some(({ key }) => key === keyOf(step));
    if (!isRunning()) return;
    const isPlain = error?.constructor === Error && Object.keys(error).length === 0;
    const patienceMs = this.#undos.keys().some((key) => key.includes(INSIDE)) ? LATE_FOR_INNER_MS : isPlain ? 0 : LATE_MS;
    for (let ms = 0; ms < patienceMs && isRunning(); ms += LATE_LOOK_MS) await this.#past.pause(LATE_LOOK_MS);
    if (isRunning()) await this.#ask({ abort: faultOf(error) });
  }

  /**
   * Runs a step's rollback, as a step of its own, and gives its error if it has one.
   * @param {StepName} done
   * @param {() => Promise<unknown>} cause
   */
  async rollBack(done, cause) {
    const step = { ...done, kind: "rollback" };
    const take = async () => {
      // Only an attempt of its outer step reaches an inner one, and none begins any more.
      const isLost = done.name.includes(INSIDE) && this.#callbacks.size === 0;
      const missing = () => errorOf(done.name.includes(INSIDE) ? LOST : { name: "RollbackMissing", message: "Rollback function not available in registry" });
      /** @type {Undo | undefined} */
      const undo = await this.#limits.within(isLost ? 0 : REACH_MS, missing, () => this.#undoOf(done).promise).catch(() => undefined);
      if (!undo) return this.#attempts(step, configOf(step.name, { retries: { limit: 0, delay: 0 } }), () => Promise.reject(missing()));
      // An attempt that is in progress ends first.
      const [outcome, error] = [await undo.outcome(), await cause()];
      await this.#endLateAttempts(done, error);
      return this.#attempts(step, /** @type {any} */ (undo.config), async () => {
        const output = outcome && (await this.#valueOf(done, outcome));
        await undo.handler({ ctx: { ...undo.ctx, attempt: outcome?.attempts ?? 1 }, error, output, stepName: `${step.name}-${step.count}` });
      });
    };
    const { error } = await (this.#past.take(keyOf(step)) ?? take());
    this.#undos.delete(keyOf(done));
    return error;
  }
}
