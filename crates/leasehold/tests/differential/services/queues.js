import { DurableObject } from "cloudflare:workers";
import { differs, outcome } from "../runner.js";

/** Carries what consumers saw back to the case that is waiting for it. */
export class Inbox extends DurableObject {
  add(item) {
    this.ctx.storage.kv.put("items", [...(this.ctx.storage.kv.get("items") ?? []), item]);
  }
  items() {
    return this.ctx.storage.kv.get("items") ?? [];
  }
}

/** A body names its inbox with its first 36 characters, or in a field. */
function inboxOf(body) {
  const text = body.byteLength === undefined ? body : new TextDecoder().decode(body);
  return text.inbox ?? text.slice(0, 36);
}

export async function consume(batch, env) {
  for (const { id, timestamp, attempts, body } of batch.messages) {
    const item = { queue: batch.queue, size: batch.messages.length, id, timestamp, attempts, body, at: Date.now() };
    await env.INBOXES.getByName(inboxOf(body)).add(item);
  }
  if (batch.queue === "dead") return;
  for (const message of batch.messages) {
    const steps = {
      ack: () => message.ack(),
      retry: () => message.retry(),
      retryLater: () => message.retry({ delaySeconds: 2 }),
      ackAll: () => batch.ackAll(),
      retryAll: () => batch.retryAll(),
      throw: () => JSON.parse("not JSON"),
    };
    for (const step of message.body.plan?.[message.attempts - 1] ?? []) steps[step]();
  }
}

/** Sends, waits for `count` deliveries, and waits a moment more for any that shouldn't come. */
async function deliveries(env, count, send) {
  const inbox = crypto.randomUUID();
  const sentAt = Date.now();
  await send(inbox);
  const items = () => env.INBOXES.getByName(inbox).items();
  while ((await items()).length < count) await scheduler.wait(100);
  await scheduler.wait(1000);
  return (await items()).map((item) => ({ ...item, after: item.at - sentAt }));
}

async function attempts(env, count, plan) {
  const items = await deliveries(env, count, (inbox) => env.JOBS.send({ inbox, plan }));
  const same = (field) => new Set(items.map((item) => `${+item[field] || item[field]}`)).size === 1;
  return [items.map((item) => `${item.queue} ${item.attempts}`), same("id"), same("timestamp")];
}

const withoutInbox = ({ body }) =>
  body.inbox ? { ...body, inbox: 0 } : [body.constructor.name, body.byteLength ?? body.length, body.slice(36)];

export default {
  async queueContentTypes({ env }) {
    const kinds = [
      (inbox) => env.JOBS.send({ inbox, when: new Date(5), text: "é" }),
      (inbox) => env.JOBS.send({ inbox, when: new Date(5), map: new Map([[1n, NaN]]) }, { contentType: "v8" }),
      (inbox) => env.JOBS.send(`${inbox}☃`, { contentType: "text" }),
      (inbox) => env.JOBS.sendBatch([{ body: { inbox, set: new Set([1]) }, contentType: "v8" }]),
      (inbox) => env.JOBS.sendBatch([{ body: `${inbox}!`, contentType: "text" }]),
    ];
    return Promise.all(kinds.map(async (send) => (await deliveries(env, 1, send)).map(withoutInbox)));
  },
  // workerd decodes these into a Uint8Array. Miniflare's queue goes around that, and hands over an ArrayBuffer.
  queueBytes: differs(["Uint8Array", [0, 195, 191]], async ({ env }) => {
    const send = (inbox) => env.JOBS.send(new TextEncoder().encode(`${inbox}\0\u00ff`), { contentType: "bytes" });
    const [{ body }] = await deliveries(env, 1, send);
    return [body.constructor.name, [...new Uint8Array(body).slice(36)]];
  }),
  async queueMessageFields({ env }) {
    const [{ id, timestamp, attempts, queue }] = await deliveries(env, 1, (inbox) => env.JOBS.send({ inbox }));
    return [/^[0-9a-f]{32}$/.test(id), Math.abs(Date.now() - timestamp) < 60_000, attempts, queue];
  },
  async queueBatches({ env }) {
    const send = (inbox) => env.BATCHES.sendBatch(Array.from({ length: 7 }, (_, n) => ({ body: { inbox, n } })));
    const items = await deliveries(env, 7, send);
    return [items.map(({ size, body }) => [size, body.n]), items[6].after >= 1900];
  },
  async queueDelays({ env }) {
    const sends = [
      (inbox) => env.JOBS.send({ inbox }, { delaySeconds: 2 }),
      (inbox) => env.JOBS.sendBatch([{ body: { inbox } }], { delaySeconds: 2 }),
      (inbox) => env.JOBS.sendBatch([{ body: { inbox }, delaySeconds: 2 }], { delaySeconds: 600 }),
    ];
    return Promise.all(sends.map(async (send) => (await deliveries(env, 1, send)).map(({ after }) => after >= 1900)));
  },
  queueRetries: ({ env }) => attempts(env, 3, [["retry"], ["retryAll"]]),
  queueRetriesAfterAThrow: ({ env }) => attempts(env, 2, [["throw"]]),
  queueFirstVerdictWins: ({ env }) => Promise.all([attempts(env, 1, [["ack", "retry"]]), attempts(env, 2, [["retry", "ack"]])]),
  queueMessageBeatsBatch: ({ env }) => Promise.all([attempts(env, 1, [["ack", "retryAll"]]), attempts(env, 2, [["retry", "ackAll"]])]),
  queueAckSurvivesAThrow: ({ env }) => Promise.all([attempts(env, 1, [["ack", "throw"]]), attempts(env, 1, [["ackAll", "throw"]])]),
  async queueRetryDelay({ env }) {
    const [first, second] = await deliveries(env, 2, (inbox) => env.JOBS.send({ inbox, plan: [["retryLater"]] }));
    return second.at - first.at >= 1900;
  },
  queueDeadLetters: ({ env }) => attempts(env, 4, [["retry"], ["throw"], ["retry"]]),
  async queueDropsWithNoDeadLetterQueue({ env }) {
    const plans = [[["ack"]], [], [["throw"], ["throw"], ["throw"]]];
    const send = (inbox) => env.FAILING.sendBatch(plans.map((plan, n) => ({ body: { inbox, n, plan } })));
    return (await deliveries(env, 5, send)).map(({ body, attempts }) => [body.n, attempts]);
  },
  async queueLimits({ env }) {
    const text = (length) => ({ body: "x".repeat(length), contentType: "text" });
    const sends = [128_000, 128_001].map((length) => () => env.IDLE.send(text(length).body, text(0)));
    const batches = [Array(100).fill(text(1)), Array(101).fill(text(1)), [text(128_001)], Array(3).fill(text(90_000))];
    const results = await Promise.all([...sends, ...batches.map((batch) => () => env.IDLE.sendBatch(batch))].map(outcome));
    const { backlogCount, backlogBytes, oldestMessageTimestamp } = await env.IDLE.metrics();
    // Stock workerd doesn't say why it refused, so the messages aren't compared.
    return [results.map((result) => "threw" in result), backlogCount, backlogBytes, oldestMessageTimestamp instanceof Date];
  },
};
