// Runs a function's `email` handler for one message. crates/services/src/email/delivery.rs is the other end.

import { talkThrough } from "../workflows/talk.js";
import { outgoing, receipt } from "./outgoing.js";

/**
 * @param {(question: object | string) => Promise<any>} ask
 * @param {(message: object) => unknown} handle
 * @param {ExecutionContext} ctx
 */
async function deliver(ask, handle, ctx) {
  const { from, to, size, fields } = await ask("open");
  /** @type {unknown[]} The message can be used until these have settled. */
  const unfinished = [];
  const waitUntil = ctx.waitUntil.bind(ctx);
  ctx.waitUntil = (work) => {
    unfinished.push(work);
    waitUntil(work);
  };
  /** @type {Set<Promise<unknown>>} A forward may be the message's only copy, so one that is under way decides its outcome too. */
  const forwarding = new Set();
  let offset = 0;
  /** @type {object | string} */
  let outcome = "accepted";

  class ForwardableEmailMessage {
    from = from;
    to = to;
    rawSize = size;
    canBeForwarded = true;
    headers = new Headers(fields);
    raw = new ReadableStream({
      type: "bytes",
      async pull(controller) {
        const piece = Uint8Array.fromBase64(await ask({ read: offset }));
        offset += piece.length;
        if (piece.length) controller.enqueue(piece);
        if (offset < size) return;
        controller.close();
        controller.byobRequest?.respond(0);
      },
    });

    /** @param {string} reason */
    setReject(reason) {
      outcome = { rejected: String(reason) };
    }

    /**
     * @param {string} to
     * @param {HeadersInit} [headers]
     */
    async forward(to, headers) {
      const sent = ask({ forward: { to: String(to), headers: [...new Headers(headers)] } }).then(receipt);
      forwarding.add(sent);
      return sent.finally(() => forwarding.delete(sent));
    }

    /** @param {unknown} message */
    reply(message) {
      const sent = outgoing(message).then((reply) => ask({ reply })).then(receipt);
      unfinished.push(sent);
      return sent;
    }
  }

  try {
    await handle(new ForwardableEmailMessage());
    if (outcome === "accepted") await Promise.all(forwarding);
  } catch (error) {
    console.error(`The email handler failed for a message to ${to}:`, error);
    outcome = "failed";
  }
  await ask({ outcome });
  while (unfinished.length) await Promise.allSettled(unfinished.splice(0));
}

/** @param {Record<string, any>} exported The function's main module. */
export const driver = (exported) => ({
  /**
   * @param {Request} request
   * @param {unknown} env
   * @param {ExecutionContext} ctx
   */
  fetch(request, env, ctx) {
    const { ask, response } = talkThrough(request);
    const handler = () => (typeof exported.default === "function" ? new exported.default(ctx, env) : exported.default);
    void deliver(ask, (message) => handler().email(message, env, ctx), ctx).finally(() => ask("end"));
    return response;
  },
});
