// Hands each finished event of the function to the node. src/tail.rs is the other end.

/**
 * @param {string} _
 * @param {unknown} value
 */
const printable = (_, value) => (typeof value === "bigint" ? `${value}n` : value);

/** Marks the lines of verdicts.js, and the batch that it is shown. */
const VERDICT = "__leasehold_verdict";
const isOwnLine = (/** @type {{ message: any }} */ { message }) => typeof message?.[0] === "string" && message[0].startsWith(VERDICT);
/** What calls/logs.js puts at the start of a line. */
// oxlint-disable-next-line no-control-regex
const MARK = /^\x1e([^\x1e]*)\x1e( ?)/;

/**
 * A line as the function printed it. The glue's own give nothing.
 * @param {TraceLog} log
 */
function unmarked({ level, timestamp, message }) {
  const [first, ...rest] = Array.isArray(message) ? message : [];
  const [mark, json, space] = (typeof first === "string" && MARK.exec(first)) || [];
  if (json?.includes('"event":{')) return [];
  return [{ level, timestamp, message: mark ? [...(space ? [first.slice(mark.length)] : []), ...rest] : message }];
}

/**
 * workerd gives every event times of zero. It hands one over as soon as that has ended, and knows no event's CPU time.
 * @param {TraceItem} event
 */
const timesOf = ({ eventTimestamp }) => ({ wallTime: eventTimestamp ? Math.max(0, Date.now() - eventTimestamp) : undefined, cpuTime: undefined });

export default {
  /**
   * @param {TraceItem[]} events
   * @param {{ NODE: Fetcher }} env
   */
  async tail(events, env) {
    const post = (/** @type {TraceItem} */ event) =>
      env.NODE.fetch("http://node/", { method: "POST", body: JSON.stringify({ ...event, ...timesOf(event), logs: event.logs.flatMap(unmarked).filter((log) => !isOwnLine(log)) }, printable) });
    await Promise.all(events.filter(({ event }) => !(event && "queue" in event && event.queue === VERDICT)).map(post));
  },
};
