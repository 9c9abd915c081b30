// The bindings that workerd has none of its own for. src/config/extras.rs is the other end.
//
// A service-worker script gets this on its first line, so comments here have lines to themselves.

const { ArrayBuffer, Error, JSON, Proxy, String, TypeError } = globalThis;

/** @type {{ waitUntil(work: Promise<unknown>): void } | undefined} */
let keeper;

/** @param {typeof keeper} it What keeps a request going until its data points are sent. */
export function keepAliveWith(it) {
  keeper = it;
}

/** @param {{ message: string }} arguments */
export function missing({ message }) {
  // What `await`, `JSON.stringify` and `console.log` look for, when they meet it in `env`.
  const isProbe = (/** @type {string | symbol} */ key) => typeof key === "symbol" || key === "then" || key === "toJSON" || key in {};
  return new Proxy({}, {
    get(target, key) {
      if (isProbe(key)) return /** @type {any} */ (target)[key];
      throw new Error(message);
    },
  });
}

/** @param {{ node: Fetcher }} arguments */
export function rateLimit({ node }) {
  return {
    /** @param {{ key?: unknown }} options */
    async limit(options) {
      if (typeof options !== "object" || options === null) throw new TypeError("invalid rate limit options");
      const { key = "" } = options;
      if (typeof key !== "string") throw new TypeError(`invalid key: ${String(key)}`);
      const response = await node.fetch("http://node/", { method: "POST", body: key });
      if (!response.ok) throw new Error(`limit(): ${response.statusText}`);
      return { success: response.status === 204 };
    },
  };
}

/** @param {{ node: Fetcher }} arguments */
export function analytics({ node }) {
  /** @param {any} blob */
  const text = (blob) => (blob instanceof ArrayBuffer || ArrayBuffer.isView(blob) ? new TextDecoder().decode(blob) : String(blob ?? ""));
  const size = (/** @type {string[]} */ texts) => new TextEncoder().encode(texts.join("")).length;
  /**
   * @param {boolean} holds
   * @param {string} rule
   */
  const check = (holds, rule) => {
    if (!holds) throw new TypeError(`writeDataPoint(): ${rule}.`);
  };
  return {
    /** @param {{ indexes?: unknown[], blobs?: unknown[], doubles?: unknown[] }} [point] */
    writeDataPoint(point) {
      const [indexes, blobs] = [point?.indexes, point?.blobs].map((list) => (list ?? []).map(text));
      const doubles = (point?.doubles ?? []).map(Number);
      check(indexes.length <= 1 && size(indexes) <= 96, "a point has one index at most, of up to 96 bytes");
      check(blobs.length <= 20 && size(blobs) <= 16384, "a point has 20 blobs at most, of up to 16 KiB together");
      check(doubles.length <= 20, "a point has 20 doubles at most");
      const sent = node.fetch("http://node/", { method: "POST", body: JSON.stringify({ indexes, blobs, doubles }) }).catch(() => {});
      keeper?.waitUntil(sent);
    },
  };
}
