// The rate limit binding, which workerd lacks.

const { Error, String, TypeError } = globalThis;

/** @param {{ node: Fetcher }} arguments */
export function make({ node }) {
  return new (class Ratelimit {
    /** @param {{ key?: unknown }} options */
    async limit(options) {
      if (typeof options !== "object" || options === null) throw new TypeError("invalid rate limit options");
      const { key = "" } = options;
      if (typeof key !== "string") throw new TypeError(`invalid key: ${String(key)}`);
      const response = await node.fetch("http://node/", { method: "POST", body: key });
      if (!response.ok) throw new Error(`limit(): ${response.statusText}`);
      return { success: response.status === 204 };
    }
  })();
}
