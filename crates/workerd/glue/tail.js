// Hands each finished event of the function to the node. src/tail.rs is the other end.

/**
 * @param {string} _
 * @param {unknown} value
 */
const printable = (_, value) => (typeof value === "bigint" ? `${value}n` : value);

export default {
  /**
   * @param {TraceItem[]} events
   * @param {{ NODE: Fetcher }} env
   */
  async tail(events, env) {
    const post = (/** @type {TraceItem} */ event) =>
      env.NODE.fetch("http://node/", { method: "POST", body: JSON.stringify(event, printable) });
    await Promise.all(events.map(post));
  },
};
