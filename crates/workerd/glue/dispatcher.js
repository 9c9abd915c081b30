// Turns the node's HTTP requests into `scheduled` and `queue` events. src/events.rs is the other end.

/**
 * @typedef {{ id: string, timestampMs: number, attempts: number, format: string, length: number }} Message
 * @typedef {{ queue: string, messages: Message[], backlogCount: number, backlogBytes: number, oldestMs: number }} Batch
 * @typedef {{ scheduled(event: object): Promise<object>, queue(...event: unknown[]): Promise<{ outcome: string }> }} Handlers
 * @typedef {{ FUNCTION: Handlers, VERDICTS?: Handlers }} Env
 */

const decoder = new TextDecoder("utf-8", { ignoreBOM: true });
/** Whether verdicts.js has been shown a batch. A failure may have replaced its isolate. */
let isWatched = false;

/**
 * @param {string} format
 * @param {ArrayBuffer} bytes
 */
function content(format, bytes) {
  switch (format) {
    case "text":
      return { body: decoder.decode(bytes) };
    case "json":
      return { body: JSON.parse(decoder.decode(bytes)) };
    case "bytes":
      return { body: new Uint8Array(bytes) };
    default:
      return { serializedBody: bytes };
  }
}

/**
 * Whether workerd can hand a message to a handler. One that is nested too deeply may be sent, and yet not be received.
 * @param {() => object} message
 * @param {Handlers} self
 */
async function isReadable(message, self) {
  try {
    return (await self.queue("trial", [message()])).outcome === "ok";
  } catch {
    return false;
  }
}

/**
 * @param {ArrayBuffer} bytes A batch: the length of its JSON head, the head, then each message's body.
 * @param {Env} env
 * @param {Handlers} self
 */
async function queue(bytes, env, self) {
  let at = 4;
  const take = (/** @type {number} */ length) => bytes.slice(at, (at += length));
  /** @type {Batch} */
  const batch = JSON.parse(decoder.decode(take(new DataView(bytes).getUint32(0, true))));
  const messages = batch.messages.map(({ id, timestampMs, attempts, format, length }) => {
    const body = take(length);
    return { id, make: () => ({ id, timestamp: new Date(timestampMs), attempts, ...content(format, body) }) };
  });
  const { backlogCount, backlogBytes, oldestMs } = batch;
  const metrics = { backlogCount, backlogBytes, oldestMessageTimestamp: oldestMs ? new Date(oldestMs) : undefined };
  const deliver = async () => env.FUNCTION.queue(batch.queue, messages.map(({ make }) => make()), { metrics });

  if (!isWatched) await env.VERDICTS?.queue("__leasehold_verdict", [{ id: "", timestamp: new Date(), attempts: 1, body: "" }]);
  isWatched = true;
  const delivery = deliver();
  if ((await delivery.catch(() => null))?.outcome === "ok") return delivery;
  isWatched = false;
  // One message that can't be read fails its batch before the handler runs, just as a handler that throws does.
  const readable = await Promise.all(messages.map(({ make }) => isReadable(make, self)));
  const unreadable = messages.filter((_, index) => !readable[index]).map(({ id }) => id);
  if (unreadable.length === 0) return delivery;
  return { outcome: "exception", ackAll: false, retryBatch: { retry: false }, explicitAcks: [], retryMessages: [], unreadable };
}

export default {
  /** Takes the trials of `isReadable`. */
  queue() {},

  /**
   * @param {Request} request
   * @param {Env} env
   * @param {{ exports: { default: Handlers } }} ctx
   */
  async fetch(request, env, ctx) {
    if (request.url.endsWith("/queue")) return Response.json(await queue(await request.arrayBuffer(), env, ctx.exports.default));
    /** @type {{ cron: string, timeMs: number }} */
    const { cron, timeMs } = await request.json();
    return Response.json(await env.FUNCTION.scheduled({ cron, scheduledTime: new Date(timeMs) }));
  },
};
