// Runs a function's `email` handler for one message. crates/services/src/email/delivery.rs is the other end.

import { talkThrough } from "../workflows/talk.js";
import { byteStream } from "../workflows/values.js";
import { Errands } from "./errands.js";
import { outgoing, receipt } from "./outgoing.js";

/**
 * @param {number} size
 * @param {(offset: number) => Promise<Uint8Array>} read
 */
function streamOf(size, read) {
  let offset = 0;
  const next = () => read(offset).then((piece) => ((offset += piece.length), piece));
  return byteStream(() => offset < size, next);
}

/**
 * @param {(question: object | string) => Promise<any>} ask
 * @param {(message: object) => unknown} handle
 * @param {ExecutionContext} ctx
 */
async function deliver(ask, handle, ctx) {
  const { from, to, size, fields } = await ask("open");
  const errands = new Errands();
  const waitUntil = ctx.waitUntil.bind(ctx);
  ctx.waitUntil = (work) => waitUntil(errands.add(work));
  /** @type {object | string} */
  let outcome = "accepted";

  class ForwardableEmailMessage {
    from = from;
    to = to;
    rawSize = size;
    canBeForwarded = true;
    headers = new Headers(fields);
    raw = streamOf(size, async (offset) => Uint8Array.fromBase64(await ask({ read: offset })));

    /** @param {string} reason */
    setReject(reason) {
      outcome = { rejected: String(reason) };
    }

    /**
     * @param {string} to
     * @param {HeadersInit} [headers]
     */
    forward(to, headers) {
      const address = String(to);
      const send = async () => ask({ forward: { to: address, headers: [...new Headers(headers)] } });
      return errands.addForward(address, send()).then(receipt);
    }

    /** @param {unknown} message */
    reply(message) {
      return errands.add(outgoing(message).then((reply) => ask({ reply })).then(receipt));
    }
  }

  try {
    await errands.run(() => handle(new ForwardableEmailMessage()));
    if (outcome === "accepted") {
      const ofErrands = await errands.outcome();
      // The later work may have called `setReject`.
      if (outcome === "accepted") outcome = ofErrands;
    }
  } catch (error) {
    console.error(`The email handler failed for a message to ${to}:`, error);
    outcome = "failed";
  }
  await ask({ outcome });
  await errands.finish();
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
