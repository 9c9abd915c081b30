import { DurableObject } from "cloudflare:workers";

function checkOut(cart) {
  throw new RangeError(`no cart ${cart}`);
}

export class Till extends DurableObject {
  wind() {
    return this.ctx.storage.setAlarm(Date.now());
  }

  alarm({ isRetry }) {
    console.log("rang");
    if (!isRetry) checkOut("of the alarm");
  }
}

export default {
  async fetch(request, env, ctx) {
    const [, what, cart] = new URL(request.url).pathname.split("/");
    // Other requests run meanwhile.
    await scheduler.wait(Math.random() * 20);
    console.warn("cart %s is 100%", cart, { what });
    if (what === "throw") checkOut(cart);
    if (what === "later") ctx.waitUntil(scheduler.wait(20).then(() => checkOut(cart)));
    if (what === "unhandled") void (async () => checkOut(cart))();
    if (what === "object") throw { cart };
    if (what === "cause") throw new Error("unpaid", { cause: new Error(cart) });
    if (what === "503") console.error(new Error(cart));
    if (what === "wind") await env.TILL.getByName("till %s").wind();
    if (what === "send") await env.JOBS.send(cart);
    if (what === "spin") for (;;);
    if (what === "flood") for (let line = 0; line < 400; line++) console.log("x".repeat(8000));
    return new Response("", { status: Number(what) || 200 });
  },

  queue({ messages }) {
    console.info(messages[0].body);
  },
};
