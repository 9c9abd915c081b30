// Hands each finished event of the function to the node. src/tail.rs is the other end.

/**
 * @param {string} _
 * @param {unknown} value
 */
const printable = (_, value) => (typeof value === "bigint" ? `${value}n` : value);

/** Marks the lines of verdicts.js, and the batch that it is shown. */
const VERDICT = "__leasehold_verdict";
const isOwnLine = (/** @type {TraceLog} */ { message }) => typeof message?.[0] === "string" && message[0].startsWith(VERDICT);

export default {
  /**
   * @param {TraceItem[]} events
   * @param {{ NODE: Fetcher }} env
   */
  async tail(events, env) {
    const post = (/** @type {TraceItem} */ event) =>
      env.NODE.fetch("http://node/", { method: "POST", body: JSON.stringify({ ...event, logs: event.logs.filter((log) => !isOwnLine(log)) }, printable) });
    await Promise.all(events.filter(({ event }) => !(event && "queue" in event && event.queue === VERDICT)).map(post));
  },
};
