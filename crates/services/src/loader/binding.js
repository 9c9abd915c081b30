// The Worker Loader binding. It hides workerd's own, which would run Python, and would keep each named Worker for good,
// even one whose code could not be had.
//
// workerd reads a copy that has no getter and no prototype, so it sees what was checked.
// A service-worker script gets this on its first line, so comments here have lines to themselves.

const { Array, ArrayBuffer, Error, JSON, Map, Math, Object, Promise, Reflect } = globalThis;
const [{ isArray }, { setPrototypeOf }, { apply }, { includes, endsWith }] = [Array, Object, Reflect, ""];

const FIELDS = ["compatibilityDate", "compatibilityFlags", "allowExperimental", "limits", "mainModule", "modules", "env", "globalOutbound", "tails", "streamingTails"];
/** See workerd/glue/calls/entrypoints.js. */
const NATIVE = Symbol.for("leasehold.export");
const UNLOAD = "__leasehold_unload";
/** What the named Workers of one process may weigh together. */
const KEPT_BYTES = 128 << 20;
const ISOLATE_BYTES = 2 << 20;
/** A module's source is held several times over, and compiled. */
const BYTES_FOR_EACH_OF_SOURCE = 8;
const LARGEST_BUFFER_BYTES = 32 << 20;

/** @typedef {{ id: string, bytes: number, unload(): void }} Kept */
/** @type {Map<string, Kept>} By binding and name, the longest unused first. */
const kept = new Map();
let lastId = 0;

const noPython = () => new Error("Leasehold does not support Python Workers.");

/**
 * Whatever else is amiss, workerd has its own words for.
 * @param {any} given
 */
function checked(given) {
  if (given === null || (typeof given !== "object" && typeof given !== "function")) return given;
  /** @type {any} */
  const code = { __proto__: null };
  for (let i = 0; i < FIELDS.length; i++) code[FIELDS[i]] = given[FIELDS[i]];
  for (const field of ["tails", "streamingTails"]) {
    if (isArray(code[field])) code[field] = code[field].map((/** @type {any} */ tail) => tail?.[NATIVE] ?? tail);
  }
  if (code.mainModule !== undefined && apply(endsWith, (code.mainModule = `${code.mainModule}`), [".py"])) throw noPython();
  const flags = code.compatibilityFlags;
  if (flags === undefined) return code;
  if (!isArray(flags)) return { __proto__: null, ...code, compatibilityFlags: 0 };
  code.compatibilityFlags = setPrototypeOf([], null);
  for (let i = 0; i < flags.length; i++) {
    if (apply(includes, (code.compatibilityFlags[i] = `${flags[i]}`), ["python"])) throw noPython();
  }
  return code;
}

/**
 * Only a Worker itself can have workerd forget its name. It then lasts until its stubs and calls have ended.
 * It lets workerd take the response first, or that would log an error.
 * @param {any} code
 */
function addUnloading(code) {
  if (!code?.modules?.[code.mainModule]) return;
  const main = JSON.stringify(`./${code.mainModule}`);
  const entry = `import * as main from ${main}; export * from ${main}; export default main.default ?? {};` +
    `import { abortIsolate } from "cloudflare:workers"; const leave = async () => { for (let i = 0; i < 9; i++) await 0; abortIsolate(); };` +
    `export const ${UNLOAD} = { fetch: () => (leave(), new Response()) };`;
  code.modules = { ...code.modules, [`${UNLOAD}.js`]: entry };
  code.mainModule = `${UNLOAD}.js`;
}

/** @param {any} module */
function sourceBytes(module) {
  const source = module?.js ?? module?.cjs ?? module?.text ?? module?.data ?? module?.wasm ?? module;
  return source?.byteLength ?? source?.length ?? 0;
}

/**
 * A stub holds its Worker until it is collected, which V8 sees no reason to do. A buffer of the Worker's size gives it one.
 * @param {any} code
 */
function weigh(code) {
  const bytes = Object.values(code?.modules ?? {}).reduce((sum, it) => sum + sourceBytes(it) * BYTES_FOR_EACH_OF_SOURCE, ISOLATE_BYTES);
  void new ArrayBuffer(Math.min(bytes, LARGEST_BUFFER_BYTES));
  return bytes;
}

/** @param {unknown} given */
function unnamed(given) {
  const code = checked(given);
  weigh(code);
  return code;
}

/** @param {Kept} newest */
function makeRoomFor(newest) {
  let bytes = 0;
  for (const worker of kept.values()) bytes += worker.bytes;
  for (const [key, worker] of kept) {
    if (bytes <= KEPT_BYTES) return;
    if (worker === newest || worker.bytes === 0) continue;
    bytes -= worker.bytes;
    kept.delete(key);
    worker.unload();
  }
}

/**
 * @param {{ loader: any }} arguments
 * @param {(work: Promise<unknown>) => void} waitUntil
 */
export function make({ loader }, waitUntil) {
  const binding = ++lastId;
  let isUsed = false;

  /** The node allows for work after a response once it has heard of any, and it can't hear of a loaded Worker's. */
  function use() {
    if (!isUsed) waitUntil(Promise.resolve());
    isUsed = true;
  }

  /**
   * @param {string} key
   * @param {() => unknown} getCode
   */
  function named(key, getCode) {
    /** @type {Kept} */
    const worker = kept.get(key) ?? {
      id: `${++lastId}`,
      bytes: 0,
      unload: () => waitUntil(loader.get(worker.id, () => null).getEntrypoint(UNLOAD).fetch("http://unload/").catch(() => {})),
    };
    const stub = loader.get(worker.id, async () => {
      try {
        const code = checked(await getCode());
        addUnloading(code);
        worker.bytes = weigh(code);
        makeRoomFor(worker);
        return code;
      } catch (error) {
        if (kept.get(key) === worker) kept.delete(key);
        throw error;
      }
    });
    kept.delete(key);
    kept.set(key, worker);
    return stub;
  }

  return new (class WorkerLoader {
    /**
     * @param {unknown} name
     * @param {() => unknown} getCode
     */
    get(name, getCode) {
      if (typeof getCode !== "function") return loader.get(name, null);
      use();
      if (name === null || name === undefined) return loader.get(null, async () => unnamed(await getCode()));
      return named(`${binding} ${name}`, getCode);
    }

    /** @param {unknown} code */
    load(code) {
      use();
      return arguments.length > 0 ? loader.load(unnamed(code)) : loader.load();
    }
  })();
}
